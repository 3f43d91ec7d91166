//! Finds a node's *place*, which is its position among its shard's nodes, by type and then by id.

use std::ops::Range;

use shoal_types::mix;

/// A hash table from the ids of one type in one shard to their places, with open addressing. Its slots hold
/// only places.
pub(crate) struct Places<'a> {
    ids: &'a [i64],
    slots: Vec<u32>,
}

impl<'a> Places<'a> {
    /// Marks an empty slot, and stands for the place of an id that is not a node's.
    pub const NONE: u32 = u32::MAX;

    /// A table of the ids at these `places`.
    pub fn new(ids: &'a [i64], places: Range<usize>) -> Self {
        let mut table = Self { ids, slots: vec![Self::NONE; 3 * places.len() + 1] };
        for place in places {
            let slot = table.slot_of(ids[place]);
            table.slots[slot] = place as u32;
        }
        table
    }

    /// Replaces the contents of `places` with the places of `ids`.
    pub fn find(&self, ids: &[i64], places: &mut Vec<u32>) {
        // The look-up is split into three loops: read each id's first slot, find the ids that are not
        // in it, and probe for those. Within a loop the reads are independent, so the processor
        // overlaps their cache misses.
        const GROUP: usize = 256;
        places.clear();
        places.extend(ids.iter().map(|&id| self.slots[self.home(id)]));
        let mut displaced = [0; GROUP];
        for start in (0..ids.len()).step_by(GROUP) {
            let mut count = 0;
            for at in start..ids.len().min(start + GROUP) {
                displaced[count] = at;
                count += usize::from(self.ids.get(places[at] as usize) != Some(&ids[at]));
            }
            displaced[..count].iter().for_each(|&at| places[at] = self.of(ids[at]));
        }
    }

    pub fn of(&self, id: i64) -> u32 {
        self.slots[self.slot_of(id)]
    }

    /// The slot that has an id, or the empty one where it would go. The loop always ends, because most slots
    /// are empty.
    fn slot_of(&self, id: i64) -> usize {
        let mut slot = self.home(id);
        while self.ids.get(self.slots[slot] as usize).is_some_and(|&other| other != id) {
            slot = if slot + 1 == self.slots.len() { 0 } else { slot + 1 };
        }
        slot
    }

    /// This uses the lower half of the hash, since the upper half has chosen the shard.
    fn home(&self, id: i64) -> usize {
        ((u128::from(mix(id as u64).rotate_left(32)) * self.slots.len() as u128) >> 64) as usize
    }
}
