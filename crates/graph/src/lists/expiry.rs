//! Counts the entries that are in the window, in a graph that has one.
//!
//! No write marks the moment at which an entry leaves the window, and compaction removes it much later.
//! So an [`Expiry`] keeps the time of the oldest entry that each list has in the window, and the earliest
//! of those times in each block of slots. When the window moves, only the lists that lose an entry are
//! searched, in order of slot. Sealed entries are counted [elsewhere](Shelves::count_since), so this never reads the disk.

use super::Lists;
use super::count::EntryCount;
use super::sealed::shelf::Shelves;
use crate::nodes::Nodes;
use crate::record::Record;
use crate::{Epoch, Schema, Time};

const BLOCK_SLOTS: usize = u64::BITS as usize;
/// A block gets room for this many more times at once.
const GROWTH: usize = 2;

#[derive(Default)]
pub(crate) struct Expiry {
    /// The start of the window that `held` is for.
    pub horizon: Time,
    /// The unsealed entries whose time is `horizon` or later.
    pub held: EntryCount,
    blocks: Vec<Block>,
    /// The least time in each block, or `Time::MAX` if it has none.
    due: Vec<Time>,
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
        nodes: &Nodes,
        schema: &Schema,
        epoch: Epoch,
    ) -> Option<Self> {
        if !has_window(schema) {
            return None;
        }
        let horizon = schema.horizon(epoch, nodes.timeline.last().clock);
        let mut expiry = Self { horizon, ..Self::default() };
        for slot in 0..nodes.slot_count {
            let list = lists.place(slot).newest();
            let first = list.count_before(horizon.max(shelves.through(slot)));
            if first < list.len {
                expiry.held += list.count(first..list.len, nodes.handle(slot));
                expiry.note(slot, list.time(first));
            }
        }

        for (slot, neighbor) in
            nodes.ahead[schema.relation().table].later_than(nodes.timeline.last().clock)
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
        let blocks = (0_u32..).step_by(BLOCK_SLOTS).zip(self.due.iter_mut().zip(&mut self.blocks));
        for (first, (due, block)) in blocks.filter(|(_, (due, _))| **due < horizon) {
            let mut left = block.slots;
            block.oldest.retain_mut(|oldest| {
                let place = left.trailing_zeros();
                left &= left - 1;
                if *oldest >= horizon {
                    return true;
                }
                let list = lists.place(first + place).newest();
                let sealed = shelves.through(first + place);
                let gone =
                    list.count_before(before.max(sealed))..list.count_before(horizon.max(sealed));
                self.held =
                    self.held.without(list.count(gone.clone(), nodes.handle(first + place)));
                match gone.end < list.len {
                    true => *oldest = list.time(gone.end),
                    false => (block.slots, self.lists) = (block.slots ^ 1 << place, self.lists - 1),
                }
                gone.end < list.len
            });
            block.oldest.shrink_to(block.oldest.len().next_multiple_of(GROWTH));
            *due = block.oldest.iter().copied().fold(Time::MAX, Time::min);
        }
    }

    /// Notes that a slot's list has got an entry, which is not earlier than its others.
    fn note(&mut self, slot: u32, time: Time) {
        let (at, bit) = (slot as usize / BLOCK_SLOTS, 1 << (slot as usize % BLOCK_SLOTS));
        if at >= self.due.len() {
            self.blocks.resize_with(at + 1, Block::default);
            self.due.resize(at + 1, Time::MAX);
        }
        let Block { slots, oldest } = &mut self.blocks[at];
        if *slots & bit == 0 {
            oldest.reserve_exact(GROWTH - oldest.len() % GROWTH);
            oldest.insert((*slots & (bit - 1)).count_ones() as usize, time);
            (*slots, self.lists) = (*slots | bit, self.lists + 1);
            self.due[at] = self.due[at].min(time);
        }
    }
}

fn has_window(schema: &Schema) -> bool {
    schema.timed.is_some_and(|timed| timed.window.is_some())
}
