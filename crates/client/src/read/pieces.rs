//! Groups nodes by the partition that owns them.

use std::ops::Range;

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_protocol::Error;
use shoal_types::{Handle, Owners, PartitionId};

use crate::options::Deadline;

const PLACE_BITS: u32 = u64::BITS - Handle::BITS;
/// The most bits by which one pass sorts.
const DIGIT_BITS: u32 = 11;

/// Some nodes, by partition, each in the order given.
#[derive(Default)]
pub struct Pieces {
    /// For each partition, its nodes.
    pub nodes: Vec<Vec<Handle>>,
    /// For each partition, the position of each of its nodes in the input.
    pub places: Vec<Vec<u32>>,
    /// Working memory.
    pub sorting: [Vec<u64>; 2],
}

impl Pieces {
    /// Groups these nodes by partition, in place of whatever it held. Each comes with its position in
    /// the input.
    pub fn deal(
        &mut self,
        partitions: u32,
        nodes: impl IntoIterator<Item = (u32, Handle)>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        self.clear(partitions);
        self.add(nodes, deadline).map(drop)
    }

    pub fn clear(&mut self, partitions: u32) {
        self.nodes.resize_with(partitions as usize, Vec::new);
        self.places.resize_with(partitions as usize, Vec::new);
        self.nodes.iter_mut().for_each(Vec::clear);
        self.places.iter_mut().for_each(Vec::clear);
    }

    /// As [`Pieces::deal`], after the nodes that it holds. Returns where the new ones are in each piece.
    pub fn add(
        &mut self,
        nodes: impl IntoIterator<Item = (u32, Handle)>,
        deadline: &Deadline,
    ) -> Result<Vec<Range<usize>>, Error> {
        let starts = Vec::from_iter(self.nodes.iter().map(Vec::len));
        let owners = Owners::new(starts.len() as u32);
        for (step, (place, node)) in (1..).zip(nodes) {
            deadline.check_at(step)?;
            let partition = owners.of(node).index();
            let (nodes, places) = (&mut self.nodes[partition], &mut self.places[partition]);
            fetch_ahead(nodes, nodes.len());
            fetch_ahead(places, places.len());
            nodes.push(node);
            places.push(place);
        }
        Ok(starts.into_iter().zip(&self.nodes).map(|(start, nodes)| start..nodes.len()).collect())
    }

    /// Adds once more the nodes that are at `first` in each piece, and returns where they are now.
    pub fn repeat(&mut self, first: &[Range<usize>]) -> Vec<Range<usize>> {
        let pieces = self.nodes.iter_mut().zip(&mut self.places).zip(first);
        Vec::from_iter(pieces.map(|((nodes, places), first)| {
            nodes.extend_from_within(first.clone());
            places.extend_from_within(first.clone());
            nodes.len() - first.len()..nodes.len()
        }))
    }

    /// Puts each partition's nodes in the order of their row numbers, which is mostly that of their rows
    /// on disk.
    pub fn sort(&mut self, deadline: &Deadline) -> Result<(), Error> {
        // A piece's handles differ by multiples of the number of partitions.
        let lowest = PLACE_BITS + self.nodes.len().max(1).ilog2();
        let [pairs, spare] = &mut self.sorting;
        for (nodes, places) in self.nodes.iter_mut().zip(&mut self.places) {
            deadline.check()?;
            let all = fetched_ahead(nodes).fold(0, |all, node| all | node.0);
            let are_narrow = places.iter().fold(0, |all, place| all | place) >> PLACE_BITS == 0;
            // A placeholder does not fit, and will fail the read anyway.
            if all >> Handle::BITS > 0 || !are_narrow {
                continue;
            }
            pairs.clear();
            pairs.extend(
                nodes.iter().zip(&*places).map(|(it, &at)| it.0 << PLACE_BITS | u64::from(at)),
            );
            sort_by_bits(pairs, spare, lowest..u64::BITS - (all << PLACE_BITS).leading_zeros());
            for ((node, place), pair) in nodes.iter_mut().zip(places).zip(&*pairs) {
                (*node, *place) = (Handle(pair >> PLACE_BITS), (pair % (1 << PLACE_BITS)) as u32);
            }
        }
        Ok(())
    }

    /// How many nodes these partitions have.
    pub fn count(&self, partitions: &[PartitionId]) -> usize {
        partitions.iter().map(|partition| self.nodes[partition.index()].len()).sum()
    }

    /// Replaces `column` with a value for each node, looked up by the node's position in the input.
    pub fn fill_beside<'c, T>(
        &self,
        column: &'c mut Vec<Vec<T>>,
        value_at: impl Fn(usize) -> T,
        deadline: &Deadline,
    ) -> Result<&'c [Vec<T>], Error> {
        column.resize_with(self.places.len(), Vec::new);
        for (values, places) in column.iter_mut().zip(&self.places) {
            values.clear();
            values.reserve(places.len());
            for some in places.chunks(Deadline::STEPS) {
                deadline.check()?;
                values.extend(fetched_ahead(some).map(|place| value_at(place as usize)));
            }
        }
        Ok(column)
    }
}

/// A radix sort of `values` by some of their bits.
fn sort_by_bits(values: &mut Vec<u64>, spare: &mut Vec<u64>, bits: Range<u32>) {
    if values.len() < 1 << (DIGIT_BITS - 3) {
        return values.sort_unstable();
    }
    spare.resize(values.len(), 0);
    for shift in bits.step_by(DIGIT_BITS as usize) {
        let digit = |value: u64| (value >> shift) as usize % (1 << DIGIT_BITS);
        let (mut next, mut sum) = ([0_u32; 1 << DIGIT_BITS], 0);
        values.iter().for_each(|&value| next[digit(value)] += 1);
        next.iter_mut().for_each(|count| (*count, sum) = (sum, sum + *count));
        let sorted = &mut spare[..];
        for &value in &*values {
            sorted[next[digit(value)] as usize] = value;
            next[digit(value)] += 1;
        }
        std::mem::swap(values, spare);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorting_keeps_each_node_with_its_place() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        for (partitions, bits) in [(1, 8), (7, 23), (24, 31), (300, 20)] {
            let mut random = fastrand::Rng::with_seed(bits);
            let nodes = Vec::from_iter((0..20_000).map(|_| Handle(random.u64(..1 << bits))));
            let mut pieces = Pieces::default();
            pieces.deal(partitions, (0..).zip(nodes.iter().copied()), deadline)?;
            let mut expected = pieces.places.clone();
            expected.iter_mut().for_each(|it| it.sort_by_key(|&place| nodes[place as usize]));
            pieces.sort(deadline)?;
            assert_eq!(pieces.places, expected);
            let own = expected.iter().flatten().map(|&place| &nodes[place as usize]);
            assert!(pieces.nodes.iter().flatten().eq(own));
        }
        Ok(())
    }
}
