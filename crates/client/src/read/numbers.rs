//! The hash table from one subgraph's nodes to their local numbers.
//!
//! Unlike a whole batch's [table](super::buckets), it fits in the core's cache. So it is kept nearly empty, and most
//! searches read one word.

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_types::Handle;

use crate::options::Deadline;

const NUMBER_BITS: u32 = u64::BITS - Handle::BITS;
const _: () = assert!(MAX_BATCH_NODES <= 1 << NUMBER_BITS);
/// A table has two words for each node, and up to this many more if it is small.
const SPARE_WORDS: usize = 4096;

/// Each word is zero, or else has a handle plus one, above its number.
pub struct Numbers<'a>(&'a mut [u64]);

impl<'a> Numbers<'a> {
    /// An empty table for at `most` so many nodes.
    pub fn new(room: &'a mut Vec<u64>, most: usize, deadline: &Deadline) -> Result<Self, Error> {
        let words = 2 * most + (6 * most).min(SPARE_WORDS);
        room.clear();
        room.reserve(words);
        // One subgraph may be most of the batch, since it may hold every neighbor of a hub.
        while room.len() < words {
            deadline.check_at(room.len().max(1))?;
            room.resize(words.min(room.len() + 8 * Deadline::STEPS), 0);
        }
        Ok(Self(room))
    }

    /// The node's number, and whether it has only now been given `new`. Its handle must be below [`Handle::MAX`].
    #[inline(always)]
    pub fn find_or_put(&mut self, node: Handle, new: u32) -> (u32, bool) {
        let (key, hash) = (node.0 + 1, node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut at = (((hash >> 32) * self.0.len() as u64) >> 32) as usize;
        // The compiler would make two unpredictable branches of `&`.
        while self.0[at].min((self.0[at] >> NUMBER_BITS) ^ key) != 0 {
            at = if at + 1 == self.0.len() { 0 } else { at + 1 };
        }
        let is_new = self.0[at] == 0;
        self.0[at] |= (key << NUMBER_BITS | u64::from(new)) * u64::from(is_new);
        ((self.0[at] % (1 << NUMBER_BITS)) as u32, is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_differ_only_in_their_upper_bits_keep_their_numbers() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        let lows = (0..40).chain([u64::from(u32::MAX) - 1]);
        let nodes = Vec::from_iter(lows.flat_map(|low| (0..256).map(move |it| it << 32 | low)));
        let room = &mut vec![u64::MAX; 100];
        let mut table = Numbers::new(room, nodes.len(), deadline)?;
        for (is_new, offset) in [(true, 0), (false, 7)] {
            for (number, &node) in (0..).zip(&nodes) {
                assert_eq!(table.find_or_put(Handle(node), number + offset), (number, is_new));
            }
        }
        Ok(())
    }
}
