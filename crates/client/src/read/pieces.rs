//! Groups nodes by the partition that owns them.

use std::ops::Range;

use shoal_memory::{fetch_ahead, fetch_following, fetched_ahead};
use shoal_protocol::Error;
use shoal_types::{Handle, Owners, PartitionId};

use crate::options::Deadline;

const PLACE_BITS: u32 = u64::BITS - Handle::BITS;
/// The most bits by which one pass sorts.
const DIGIT_BITS: u32 = 11;
/// This many nodes are dealt at a time.
const BLOCK: usize = 4 * Deadline::STEPS;

/// The order of the nodes within a piece.
#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    Given,
    /// By row number, which is mostly the order of their rows and lists on disk.
    ByRow,
}

/// A further column of the pieces, which says which of a request's seeds and times each node has.
pub struct Numbering<'a> {
    /// The number of each place. Without this, it is the place itself.
    pub which: Option<&'a [u32]>,
    /// For each partition, the numbers of its nodes.
    pub numbers: &'a mut Vec<Vec<u32>>,
}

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
            nodes.push(node);
            places.push(place);
        }
        Ok(starts.into_iter().zip(&self.nodes).map(|(start, nodes)| start..nodes.len()).collect())
    }

    /// As [`Pieces::add`], for some `runs` of consecutive places, given `all` nodes by place. It is the faster for many.
    pub fn add_all(
        &mut self,
        (all, runs): (&[Handle], &[Range<usize>]),
        order: Order,
        mut numbering: Option<Numbering>,
        deadline: &Deadline,
    ) -> Result<Vec<Range<usize>>, Error> {
        let starts = Vec::from_iter(self.nodes.iter().map(Vec::len));
        let owners = Owners::new(starts.len() as u32);
        numbering.iter_mut().for_each(|it| it.numbers.resize_with(starts.len(), Vec::new));
        let which = numbering.as_ref().and_then(|it| it.which).unwrap_or_default();
        let parts = |run: &Range<usize>| {
            let end = run.end;
            run.clone().step_by(BLOCK / 16).map(move |start| start..end.min(start + BLOCK / 16))
        };
        let mut parts = runs.iter().flat_map(parts).peekable();
        // Only the places are dealt one by one. The other columns follow them while a block is in the core's cache.
        while parts.peek().is_some() {
            let mut dealt = 0;
            while let Some(part) = parts.next_if(|_| dealt < BLOCK) {
                dealt += part.len();
                fetch_following(&all[part.clone()]);
                fetch_following(which.get(part.clone()).unwrap_or_default());
                deal_places((part.start as u32, &all[part]), owners, &mut self.places);
            }
            for (partition, (nodes, places)) in self.nodes.iter_mut().zip(&self.places).enumerate()
            {
                let new = &places[nodes.len()..];
                nodes.extend(new.iter().map(|&place| all[place as usize]));
                let numbering = numbering.iter_mut().filter(|_| order == Order::Given);
                numbering.for_each(|it| it.follow(partition, new));
            }
            deadline.check()?;
        }
        for (partition, &start) in starts.iter().enumerate().filter(|_| order == Order::ByRow) {
            deadline.check()?;
            self.sort(partition, start);
            numbering
                .iter_mut()
                .for_each(|it| it.follow(partition, &self.places[partition][start..]));
        }
        Ok(starts.into_iter().zip(&self.nodes).map(|(start, nodes)| start..nodes.len()).collect())
    }

    /// Adds once more the nodes that are at `first` in each piece, and returns where they are now.
    pub fn repeat(
        &mut self,
        first: &[Range<usize>],
        numbering: Option<Numbering>,
    ) -> Vec<Range<usize>> {
        let numbers = numbering.into_iter().flat_map(|it| it.numbers);
        numbers.zip(first).for_each(|(numbers, first)| numbers.extend_from_within(first.clone()));
        let pieces = self.nodes.iter_mut().zip(&mut self.places).zip(first);
        Vec::from_iter(pieces.map(|((nodes, places), first)| {
            nodes.extend_from_within(first.clone());
            places.extend_from_within(first.clone());
            nodes.len() - first.len()..nodes.len()
        }))
    }

    /// Puts a partition's nodes from `start` on in the order of their row numbers.
    fn sort(&mut self, partition: usize, start: usize) {
        // A piece's handles differ by multiples of the number of partitions.
        let lowest = PLACE_BITS + self.nodes.len().ilog2();
        let [pairs, spare] = &mut self.sorting;
        let (nodes, places) =
            (&mut self.nodes[partition][start..], &mut self.places[partition][start..]);
        let all = fetched_ahead(nodes).fold(0, |all, node| all | node.0);
        let are_narrow = places.iter().fold(0, |all, place| all | place) >> PLACE_BITS == 0;
        // A placeholder does not fit, and will fail the read anyway.
        if all >> Handle::BITS > 0 || !are_narrow {
            return;
        }
        pairs.clear();
        pairs
            .extend(nodes.iter().zip(&*places).map(|(it, &at)| it.0 << PLACE_BITS | u64::from(at)));
        sort_by_bits(pairs, spare, lowest..u64::BITS - (all << PLACE_BITS).leading_zeros());
        for ((node, place), pair) in nodes.iter_mut().zip(places).zip(&*pairs) {
            (*node, *place) = (Handle(pair >> PLACE_BITS), (pair % (1 << PLACE_BITS)) as u32);
        }
    }

    /// How many nodes these partitions have.
    pub fn count(&self, partitions: &[PartitionId]) -> usize {
        partitions.iter().map(|partition| self.nodes[partition.index()].len()).sum()
    }
}

impl Numbering<'_> {
    /// Appends the numbers of some places to a partition's.
    fn follow(&mut self, partition: usize, places: &[u32]) {
        match self.which {
            Some(which) => {
                self.numbers[partition].extend(places.iter().map(|&it| which[it as usize]))
            }
            None => self.numbers[partition].extend_from_slice(places),
        }
    }
}

/// Appends the place of each node, of which this is the `first`, to those of its partition.
#[inline(never)]
fn deal_places((first, nodes): (u32, &[Handle]), owners: Owners, places: &mut [Vec<u32>]) {
    for (place, node) in (first..).zip(nodes.iter().copied()) {
        let own = &mut places[owners.of(node).index()];
        fetch_ahead(own, own.len());
        own.push(place);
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
    fn each_node_keeps_its_place_and_number_in_either_order() -> Result<(), Error> {
        let deadline = &Deadline::new(&crate::Call::default(), &crate::Options::default());
        for (partitions, bits) in [(1, 8), (7, 23), (24, 31), (300, 20)] {
            let mut random = fastrand::Rng::with_seed(bits);
            let nodes = Vec::from_iter((0..20_000).map(|_| Handle(random.u64(..1 << bits))));
            let which = Vec::from_iter((0..20_000).map(|_| random.u32(..)));
            for order in [Order::Given, Order::ByRow] {
                let (mut plain, mut pieces, mut numbers) =
                    (Pieces::default(), Pieces::default(), Vec::new());
                plain.clear(partitions);
                pieces.clear(partitions);
                for runs in [[500..700, 0..500], [19_990..20_000, 700..19_990]] {
                    let places = runs.iter().cloned().flatten();
                    let added = plain.add(places.map(|at| (at as u32, nodes[at])), deadline)?;
                    for (places, added) in
                        plain.places.iter_mut().zip(added.clone()).filter(|_| order == Order::ByRow)
                    {
                        places[added].sort_by_key(|&place| nodes[place as usize]);
                    }
                    let numbering = Numbering { which: Some(&which), numbers: &mut numbers };
                    assert_eq!(
                        pieces.add_all((&nodes, &runs), order, Some(numbering), deadline)?,
                        added
                    );
                }
                assert_eq!(pieces.places, plain.places);
                let places = || plain.places.iter().flatten().map(|&place| place as usize);
                assert!(pieces.nodes.iter().flatten().eq(places().map(|at| &nodes[at])));
                assert!(numbers.iter().flatten().eq(places().map(|at| &which[at])));
            }
        }
        Ok(())
    }
}
