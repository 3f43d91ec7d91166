//! Counts the entries that are in the window, in a graph that has one.
//!
//! No write marks the moment at which an entry leaves the window, and compaction removes it much later.
//! So an [`Expiry`] keeps the time of the oldest entry that each list has in the window, and the earliest
//! of those times in each block of slots, and in each run of blocks. When the window moves, only the lists that lose an entry are
//! searched, in order of slot. Sealed entries are counted [elsewhere](Shelves::count_since), so this never reads the disk.

use super::Lists;
use super::count::EntryCount;
use super::list::Place;
use super::sealed::shelf::Shelves;
use crate::machine::prefetch_all;
use crate::nodes::Nodes;
use crate::record::Record;
use crate::time::tables::TimeTables;
use crate::{Epoch, Schema, Time};

const BLOCK_SLOTS: usize = u64::BITS as usize;
/// So many blocks make a run.
const RUN_BLOCKS: usize = 256;
/// A block gets room for this many more times at once.
const GROWTH: usize = 2;
/// About this many lists are searched together.
const GROUP: usize = 128;
/// A search begins at its list's [cut](super::cuts), since a pin may keep many entries before the window. It leaves
/// the cut behind by one in this many of the entries, so that readers of slightly older epochs can use it too.
const CUT_LAG: u64 = 64;

#[derive(Default)]
pub(crate) struct Expiry {
    /// The start of the window that `held` is for.
    pub horizon: Time,
    /// The unsealed entries whose time is `horizon` or later.
    pub held: EntryCount,
    blocks: Vec<Block>,
    /// The least time in each block, or `Time::MAX` if it has none.
    due: Vec<Time>,
    /// The same for each run.
    runs_due: Vec<Time>,
    /// How many lists have an entry in the window.
    lists: u64,
}

#[derive(Default)]
struct Block {
    /// A bit for each slot whose list has an entry in the window.
    slots: u64,
    /// The time of the oldest such entry, for each of those slots.
    oldest: Vec<Time>,
}

impl Block {
    /// The place in the block and the oldest time of each of its lists.
    fn members(&self) -> impl Iterator<Item = (u32, Time)> {
        let left =
            std::iter::successors(Some(self.slots), |left| Some(left & left.wrapping_sub(1)));
        left.map(u64::trailing_zeros).zip(self.oldest.iter().copied())
    }

    /// Gives one of its lists another oldest time, or removes the list.
    fn set(&mut self, place: u32, oldest: Option<Time>) {
        let at = (self.slots & ((1 << place) - 1)).count_ones() as usize;
        if let Some(oldest) = oldest {
            return self.oldest[at] = oldest;
        }
        self.slots ^= 1 << place;
        self.oldest.remove(at);
        self.oldest.shrink_to(self.oldest.len().next_multiple_of(GROWTH));
    }
}

impl Expiry {
    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (size_of_val(&self.blocks[..]) + size_of_val(&self.due[..])) as u64
            + self.lists * size_of::<Time>() as u64
    }

    /// Counts the lists of a replica whose last epoch is this one, unless the graph has no window.
    pub fn new(
        lists: &Lists,
        shelves: &Shelves,
        (nodes, times): (&Nodes, &TimeTables),
        schema: &Schema,
        epoch: Epoch,
    ) -> Option<Self> {
        if !has_window(schema) {
            return None;
        }
        let horizon = schema.horizon(epoch, nodes.timeline.last().clock);
        let mut expiry = Self { horizon, ..Self::default() };
        let of_stripe = |lists: &mut dyn Iterator<Item = (u32, Place)>| {
            let (mut held, mut oldest) = (EntryCount::default(), Vec::new());
            for (slot, list) in
                lists.map(|(slot, it)| (slot, it.newest())).filter(|it| it.1.len > 0)
            {
                let first = list.count_before(horizon.max(shelves.through(slot)));
                if first < list.len {
                    held += list.count(first..list.len, nodes.handle(slot));
                    oldest.push((slot, list.time(first)));
                }
            }
            (held, oldest)
        };
        for (held, oldest) in lists.survey(nodes.slot_count, of_stripe) {
            expiry.held += held;
            oldest.into_iter().for_each(|(slot, time)| expiry.note(slot, time));
        }

        for (slot, neighbor) in
            times.ahead[schema.relation().table].later_than(nodes.timeline.last().clock)
        {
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
        (lists, shelves): (&Lists, &Shelves),
        nodes: &Nodes,
        schema: &Schema,
    ) {
        self.held += added;
        let new = &record.lists[schema.relation().table].appended;
        new.lists.iter().zip(new.edges.known()).for_each(|(&slot, &at)| self.note(slot, at));
        let horizon = schema.horizon(record.epoch, record.clock);
        let before = std::mem::replace(&mut self.horizon, horizon);
        if before == horizon {
            return;
        }
        let mut slots = Vec::new();
        for run in 0..self.runs_due.len() {
            if self.runs_due[run] >= horizon {
                continue;
            }
            let blocks = run * RUN_BLOCKS..self.due.len().min((run + 1) * RUN_BLOCKS);
            for at in blocks.clone() {
                if self.due[at] < horizon {
                    let members = self.blocks[at].members().filter(|&(_, oldest)| oldest < horizon);
                    slots.extend(members.map(|(place, _)| (at * BLOCK_SLOTS) as u32 + place));
                }
                if slots.len() >= GROUP || at + 1 == blocks.end {
                    self.expire(&slots, [before, horizon, record.clock], (lists, shelves), nodes);
                    slots.clear();
                }
            }
            self.runs_due[run] = self.due[blocks].iter().copied().fold(Time::MAX, Time::min);
        }
    }

    /// Moves the start of the window in some lists, from `before` to `horizon`. Their cache misses overlap.
    fn expire(
        &mut self,
        slots: &[u32],
        [before, horizon, clock]: [Time; 3],
        (lists, shelves): (&Lists, &Shelves),
        nodes: &Nodes,
    ) {
        let places = Vec::from_iter(slots.iter().map(|&slot| lists.place(slot)));
        prefetch_all(&places, |place, fetch| place.prefetch(fetch));
        prefetch_all(&places, |place, fetch| fetch.add(Some(place.record())));
        let starts = Vec::from_iter(places.iter().zip(slots).map(|(place, &slot)| {
            let before = before.max(shelves.through(slot));
            (place.newest(), before, place.cut().map_or(0, |cut| cut.expired(before).0))
        }));
        prefetch_all(&starts, |(list, _, from), fetch| list.prefetch_first(*from, fetch));
        for ((&slot, place), (list, before, from)) in slots.iter().zip(&places).zip(starts) {
            let first = list.count_from(from, before);
            let end = list.count_from(first, horizon.max(before));
            self.held = self.held.without(list.count(first..end, nodes.handle(slot)));
            let oldest = (end < list.len).then(|| list.time(end));
            self.blocks[slot as usize / BLOCK_SLOTS].set(slot % BLOCK_SLOTS as u32, oldest);
            self.lists -= u64::from(oldest.is_none());
            let behind = first.saturating_sub((list.len - first) / CUT_LAG);
            if let Some(cut) = place.cut().filter(|_| behind > from) {
                list.note_expired(cut, behind, clock);
            }
        }
        for run in slots.chunk_by(|a, b| a / BLOCK_SLOTS as u32 == b / BLOCK_SLOTS as u32) {
            let at = run[0] as usize / BLOCK_SLOTS;
            self.due[at] = self.blocks[at].oldest.iter().copied().fold(Time::MAX, Time::min);
        }
    }

    /// Notes that a slot's list has got an entry, which is not earlier than its others.
    fn note(&mut self, slot: u32, time: Time) {
        let (at, bit) = (slot as usize / BLOCK_SLOTS, 1 << (slot as usize % BLOCK_SLOTS));
        if at >= self.due.len() {
            self.blocks.resize_with(at + 1, Block::default);
            self.due.resize(at + 1, Time::MAX);
            self.runs_due.resize(at / RUN_BLOCKS + 1, Time::MAX);
        }
        let Block { slots, oldest } = &mut self.blocks[at];
        if *slots & bit == 0 {
            oldest.reserve_exact(GROWTH - oldest.len() % GROWTH);
            oldest.insert((*slots & (bit - 1)).count_ones() as usize, time);
            (*slots, self.lists) = (*slots | bit, self.lists + 1);
            self.due[at] = self.due[at].min(time);
            self.runs_due[at / RUN_BLOCKS] = self.runs_due[at / RUN_BLOCKS].min(time);
        }
    }
}

fn has_window(schema: &Schema) -> bool {
    schema.timed.is_some_and(|timed| timed.window.is_some())
}
