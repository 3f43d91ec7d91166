//! The hash table from one subgraph's nodes to their local numbers.
//!
//! Unlike a whole batch's [table](super::buckets), it fits in the core's cache. So it is kept nearly empty, and most
//! searches read one word. It is not cleared for the next subgraph either: the numbers in it only grow, so those of
//! earlier subgraphs can be told by their size.

use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_types::Handle;

use crate::options::Deadline;

/// What a word gains with each number.
const ONE: u64 = 1 << Handle::BITS;
const NUMBERS: usize = 1 << (u64::BITS - Handle::BITS);
const _: () = assert!(MAX_BATCH_NODES <= NUMBERS);
/// A table has two words for each node, and up to this many more if it is small.
const SPARE_WORDS: usize = 8192;
/// Room for more words than this is not kept for the next batch.
const KEPT_WORDS: usize = 1 << 17;

/// The memory of one table after another.
#[derive(Default)]
pub struct Room {
    /// Each is zero, or else has a number above a handle plus one.
    words: Vec<u64>,
    /// No word has this number, or a greater one.
    unused: usize,
}

/// The nodes of one subgraph.
pub struct Numbers<'a> {
    words: &'a mut [u64],
    /// Only greater words are this subgraph's.
    floor: u64,
    /// The next number, in its place in a word.
    next: u64,
}

impl Room {
    /// An empty table for at `most` so many nodes.
    pub fn table(&mut self, most: usize, deadline: &Deadline) -> Result<Numbers<'_>, Error> {
        if self.unused + most > NUMBERS {
            self.words.clear();
            self.unused = 0;
        }
        let length = 2 * most + (14 * most).min(SPARE_WORDS);
        self.words.reserve(length.saturating_sub(self.words.len()));
        // One subgraph may be most of the batch, since it may hold every neighbor of a hub.
        while self.words.len() < length {
            deadline.check()?;
            self.words.resize(length.min(self.words.len() + 8 * Deadline::STEPS), 0);
        }
        let floor = (self.unused as u64).wrapping_mul(ONE);
        self.unused += most;
        Ok(Numbers { words: &mut self.words[..length], floor, next: floor })
    }

    /// Gives back the memory that an unusually large subgraph took.
    pub fn shrink(&mut self) {
        if self.words.len() > KEPT_WORDS {
            *self = Self::default();
        }
    }
}

impl Numbers<'_> {
    /// The node's number, and whether it has only now been given the next one. Its handle must be below [`Handle::MAX`].
    /// The numbers mean nothing once there are more nodes than a batch may have.
    #[inline(always)]
    pub fn find_or_put(&mut self, node: Handle) -> (u32, bool) {
        let (key, hash) =
            (node.0.wrapping_add(1) % ONE, node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut at = ((u128::from(hash) * self.words.len() as u128) >> u64::BITS) as usize;
        loop {
            let is_free = self.words[at] <= self.floor;
            let word = select_unpredictable(is_free, self.next | key, self.words[at]);
            if word % ONE == key {
                self.words[at] = word;
                self.next = self.next.wrapping_add(u64::from(is_free) * ONE);
                return ((word.wrapping_sub(self.floor) / ONE) as u32, is_free);
            }
            at = if at + 1 == self.words.len() { 0 } else { at + 1 };
        }
    }

    /// Numbers each of `nodes`, and notes in `found` those that were new. Returns how many they are.
    #[inline(never)]
    pub fn number_all(
        &mut self,
        nodes: &[Handle],
        numbers: &[AtomicU32],
        found: &[AtomicU64],
    ) -> usize {
        // The copy stays in registers.
        let (mut own, mut count) = (Numbers { words: self.words, ..*self }, 0);
        for (&node, number) in nodes.iter().zip(numbers) {
            let (given, is_new) = own.find_or_put(node);
            number.store(given, Relaxed);
            found[count].store(node.0, Relaxed);
            count += usize::from(is_new);
        }
        self.next = own.next;
        count
    }

    /// Makes this the next number.
    #[inline(always)]
    pub fn go_to(&mut self, number: u32) {
        self.next = self.floor.wrapping_add(u64::from(number).wrapping_mul(ONE));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_differ_only_in_their_upper_bits_keep_their_numbers() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        let lows = (0..40).chain([u64::from(u32::MAX) - 1]);
        let mut nodes = Vec::from_iter(lows.flat_map(|low| (0..256).map(move |it| it << 32 | low)));
        // The third table has the greatest numbers, and the fourth must begin again.
        let mut room = Room { words: Vec::new(), unused: NUMBERS - 3 * nodes.len() };
        for _ in 0..5 {
            let mut table = room.table(nodes.len(), deadline)?;
            for is_new in [true, false] {
                for (number, &node) in (0..).zip(&nodes) {
                    assert_eq!(table.find_or_put(Handle(node)), (number, is_new));
                }
            }
            nodes.reverse();
        }
        Ok(())
    }
}
