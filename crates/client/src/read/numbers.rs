//! Numbers the distinct nodes of one subgraph after another.
//!
//! Unlike a whole batch's [table](super::buckets), a subgraph's fits in the core's cache. So it is kept nearly empty, and most
//! searches read one word. It is not cleared for the next subgraph either: the numbers only grow, so those of
//! earlier subgraphs can be told by their size.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use shoal_protocol::Error;
use shoal_types::Handle;

use crate::options::Deadline;

/// A table has at least two words for each node, and up to this many if it is small.
const SPARSE_WORDS: usize = 8192;

#[derive(Default)]
pub struct Numbers {
    /// The hash table, whose words are numbers.
    words: Vec<u32>,
    /// The node that has each number. The rest is room.
    nodes: Vec<Handle>,
    /// The present subgraph's numbers, and how many of the words it uses, which is a power of two.
    own: Range<u32>,
    length: usize,
}

impl Numbers {
    pub fn clear(&mut self) {
        self.words.clear();
        self.own = 1..1;
    }

    /// Begins a subgraph that has some `known` nodes, which must be [put](Self::put), and may get so many `more`. Returns its first number.
    pub fn begin(&mut self, known: u32, more: usize, deadline: &Deadline) -> Result<u32, Error> {
        let (first, most) = (self.own.end, (known as usize + more).max(1));
        self.own = first..first + known;
        self.length = (2 * most).max((16 * most).min(SPARSE_WORDS)).next_power_of_two();
        lengthen(&mut self.words, self.length, deadline)?;
        lengthen(&mut self.nodes, first as usize + most, deadline)?;
        Ok(first)
    }

    /// Gives some of the known nodes their numbers, of which this is the `first`.
    pub fn put(&mut self, first: u32, nodes: &[Handle]) {
        let (words, least) = (&mut self.words[..self.length], self.own.start);
        let last = words.len().checked_sub(1).expect("a subgraph has begun");
        self.nodes[first as usize..][..nodes.len()].copy_from_slice(nodes);
        for (number, &node) in (first..).zip(nodes) {
            let mut at = home(node, last);
            while words[at & last] >= least {
                at += 1;
            }
            words[at & last] = number;
        }
    }

    /// Writes the number of each of `nodes`, giving the next one to each that the subgraph does not have yet.
    #[inline(never)]
    pub fn number(&mut self, nodes: &[Handle], numbers: &[AtomicU32]) {
        let (words, known) = (&mut self.words[..self.length], &mut self.nodes[..]);
        let (least, mut next) = (self.own.start, self.own.end);
        let last = words.len().checked_sub(1).expect("a subgraph has begun");
        for (&node, given) in nodes.iter().zip(numbers) {
            // Whether a node is new is unpredictable. So a free word leads to the node too, and no branch asks.
            known[next as usize] = node;
            let mut at = home(node, last);
            loop {
                let word = &mut words[at & last];
                let number = select_unpredictable(*word < least, next, *word);
                if known[number as usize] == node {
                    *word = number;
                    given.store(number, Relaxed);
                    next += u32::from(number == next);
                    break;
                }
                at += 1;
            }
        }
        self.own.end = next;
    }

    /// Gives back the table that an unusually large subgraph took.
    pub fn shrink(&mut self) {
        self.words.clear();
        self.words.shrink_to(16 * SPARSE_WORDS);
    }

    /// The number that the next new node gets.
    pub fn next(&self) -> u32 {
        self.own.end
    }

    /// The nodes that have some numbers.
    pub fn nodes(&self, numbers: Range<u32>) -> &[Handle] {
        &self.nodes[numbers.start as usize..numbers.end as usize]
    }
}

/// Where the search for a node begins, in a table whose `last` index is this.
#[inline(always)]
fn home(node: Handle, last: usize) -> usize {
    (node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (last as u64).leading_zeros()) as usize
}

/// One subgraph may be most of the batch, since it may hold every neighbor of a hub.
fn lengthen<T: Copy + Default>(
    all: &mut Vec<T>,
    least: usize,
    deadline: &Deadline,
) -> Result<(), Error> {
    const STEP: usize = 8 * Deadline::STEPS;
    all.reserve(least.saturating_sub(all.len()));
    while all.len() + STEP < least {
        deadline.check()?;
        all.resize(all.len() + STEP, T::default());
    }
    all.resize(all.len().max(least), T::default());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_differ_only_in_their_upper_bits_keep_their_numbers() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        let lows = (0..40).chain([u64::from(u32::MAX) - 1]);
        let nodes = lows.flat_map(|low| (0..256).map(move |it| Handle(it << 32 | low)));
        let (mut nodes, mut table) = (Vec::from_iter(nodes), Numbers::default());
        table.clear();
        for known in [0, 100, nodes.len()] {
            let first = table.begin(known as u32, 2 * nodes.len(), deadline)?;
            table.put(first, &nodes[..known]);
            for _ in 0..2 {
                let given = Vec::from_iter(nodes.iter().map(|_| AtomicU32::new(0)));
                table.number(&nodes, &given);
                assert!(given.into_iter().map(AtomicU32::into_inner).eq(first..table.next()));
                assert_eq!(table.nodes(first..table.next()), nodes);
            }
            nodes.reverse();
        }
        Ok(())
    }
}
