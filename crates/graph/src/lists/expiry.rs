//! Counts the entries that are in the window, in a graph that has one.
//!
//! No write marks the moment at which an entry leaves the window, and compaction removes it much later.
//! So an [`Expiry`] keeps the time of the oldest entry that each list has in the window, and the earliest
//! of those times in each block of slots. When the window moves, only the lists that lose an entry are
//! searched, in order of slot.

use super::Lists;
use super::list::List;
use super::merge::EntryCount;
use crate::disk::log::Record;
use crate::nodes::Nodes;
use crate::{Schema, Time};

const BLOCK_SLOTS: usize = 64;

pub(crate) struct Expiry {
    /// The start of the window that `held` is for.
    horizon: Time,
    /// The entries whose time is `horizon` or later.
    pub held: EntryCount,
    /// For each slot, the earliest time among those entries, or `Time::MAX` if it has none.
    oldest: Vec<[Time; BLOCK_SLOTS]>,
    /// The least time in each block of `oldest`.
    due: Vec<Time>,
}

impl Expiry {
    /// The memory that it takes for each slot.
    pub fn slot_bytes(schema: &Schema) -> u64 {
        if has_window(schema) { size_of::<Time>() as u64 } else { 0 }
    }

    /// Counts the lists of a replica that has just been loaded, unless the graph has no window.
    pub fn new(lists: &Lists, nodes: &Nodes, schema: &Schema) -> Option<Self> {
        if !has_window(schema) {
            return None;
        }
        let horizon = schema.horizon(nodes.timeline.last().clock);
        let mut expiry =
            Self { horizon, held: EntryCount::default(), oldest: Vec::new(), due: Vec::new() };
        for slot in 0..nodes.slot_count {
            let list = lists.place(slot).newest();
            let first = list.count_before(horizon);
            if first < list.len {
                expiry.held += list.count(first..list.len, nodes.handle(slot));
                expiry.note(slot, list.time(first));
            }
        }

        for (slot, neighbor) in nodes.ahead.later_than(nodes.timeline.last().clock) {
            let self_loops = (nodes.handle(slot) == neighbor).into();
            expiry.held += EntryCount { entries: 1, self_loops };
        }
        Some(expiry)
    }

    /// Moves on to the epoch of `record`, which `lists` and `nodes` must already include. `added`
    /// counts the entries that the epoch committed.
    pub fn advance(
        &mut self,
        (record, added): (&Record, EntryCount),
        lists: &Lists,
        nodes: &Nodes,
        schema: &Schema,
    ) {
        self.held += added;
        record.lists.iter().zip(record.edges.known()).for_each(|(&slot, &at)| self.note(slot, at));
        let horizon = schema.horizon(record.clock);
        let before = std::mem::replace(&mut self.horizon, horizon);
        if before == horizon {
            return;
        }
        let blocks = self.due.iter_mut().zip(&mut self.oldest).enumerate();
        for (block, (due, times)) in blocks.filter(|(_, (due, _))| **due < horizon) {
            let slots = ((block * BLOCK_SLOTS) as u32..).zip(times.iter_mut());
            for (slot, oldest) in slots.filter(|(_, oldest)| **oldest < horizon) {
                let list = lists.place(slot).newest();
                let gone = list.count_before(before)..list.count_before(horizon);
                *oldest = time_or_never(&list, gone.end);
                self.held = self.held.without(list.count(gone, nodes.handle(slot)));
            }
            *due = times.iter().copied().fold(Time::MAX, Time::min);
        }
    }

    /// Notes that a slot's list has an entry of this time.
    fn note(&mut self, slot: u32, time: Time) {
        let (block, place) = (slot as usize / BLOCK_SLOTS, slot as usize % BLOCK_SLOTS);
        if block >= self.due.len() {
            self.oldest.resize(block + 1, [Time::MAX; _]);
            self.due.resize(block + 1, Time::MAX);
        }
        self.oldest[block][place] = self.oldest[block][place].min(time);
        self.due[block] = self.due[block].min(time);
    }
}

fn has_window(schema: &Schema) -> bool {
    schema.timed.is_some_and(|timed| timed.window.is_some())
}

fn time_or_never(list: &List, position: u64) -> Time {
    if position < list.len { list.time(position) } else { Time::MAX }
}
