//! Groups nodes by the partition that owns them.

use std::ops::Range;

use shoal_memory::{fetch_following, fetched_ahead};
use shoal_protocol::Error;
use shoal_types::{Handle, Owners, PartitionId};

use super::trays::{Columns, TRAY, Trays};
use crate::options::Deadline;

const PLACE_BITS: u32 = u64::BITS - Handle::BITS;
/// The most bits by which one pass sorts.
const DIGIT_BITS: u32 = 11;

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

    /// As [`Pieces::add`], for a range of `places`, given `all` nodes by place. It is the faster for many.
    pub fn add_all(
        &mut self,
        (all, places): (&[Handle], Range<usize>),
        order: Order,
        mut numbering: Option<Numbering>,
        deadline: &Deadline,
    ) -> Result<Vec<Range<usize>>, Error> {
        let starts = Vec::from_iter(self.nodes.iter().map(Vec::len));
        numbering.iter_mut().for_each(|it| it.numbers.resize_with(starts.len(), Vec::new));
        let mut has_numbers = false;
        if places.len() < 2 * TRAY * starts.len() {
            self.add(places.map(|at| (at as u32, all[at])), deadline)?;
        } else {
            let own = numbering.as_mut().filter(|it| it.which.is_some() && order == Order::Given);
            has_numbers = own.is_some();
            let (which, numbers) =
                own.map(|it| (it.which, &mut it.numbers[..])).unwrap_or_default();
            let columns = Columns { nodes: &mut self.nodes, places: &mut self.places, numbers };
            deal_by_trays((all, which, places), columns, deadline)?;
        }
        for (partition, &start) in starts.iter().enumerate() {
            if order == Order::ByRow {
                deadline.check()?;
                self.sort(partition, start);
            }
            for numbering in numbering.iter_mut().filter(|_| !has_numbers) {
                numbering.follow(partition, &self.places[partition][start..], deadline)?;
            }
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
    fn follow(
        &mut self,
        partition: usize,
        places: &[u32],
        deadline: &Deadline,
    ) -> Result<(), Error> {
        for (step, places) in places.chunks(Deadline::STEPS).enumerate() {
            deadline.check_at((step * Deadline::STEPS).max(1))?;
            let number = |&place: &u32| self.which.map_or(place, |which| which[place as usize]);
            self.numbers[partition].extend(places.iter().map(number));
        }
        Ok(())
    }
}

/// Deals the nodes at some `places`, and their numbers if those are given.
fn deal_by_trays(
    (all, which, places): (&[Handle], Option<&[u32]>, Range<usize>),
    columns: Columns,
    deadline: &Deadline,
) -> Result<(), Error> {
    const PART: usize = 128;
    let partitions = columns.nodes.len();
    let (owners, mask, mut trays) =
        (Owners::new(partitions as u32), partitions - 1, Trays::new(columns));
    for first in places.clone().step_by(PART) {
        deadline.check_at(first - places.start)?;
        let part = first..places.end.min(first + PART);
        let (nodes, numbers) = (&all[part.clone()], which.map_or(&[0; PART][..], |it| &it[part]));
        fetch_following(nodes);
        which.inspect(|_| fetch_following(numbers));
        // The usual counts of partitions need no division, unless there is a placeholder.
        match partitions.is_power_of_two() {
            true => trays.deal(first as u32, (nodes, numbers), move |it| match it <= Handle::MAX {
                true => it.0 as usize & mask,
                false => placeholder_owner(owners, it),
            }),
            false => trays.deal(first as u32, (nodes, numbers), move |it| owners.of(it).index()),
        }
    }
    trays.finish();
    Ok(())
}

#[cold]
fn placeholder_owner(owners: Owners, node: Handle) -> usize {
    owners.of(node).index()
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
        for (partitions, bits) in [(1, 8), (7, 23), (8, 40), (24, 31), (300, 20)] {
            let mut random = fastrand::Rng::with_seed(bits);
            let mut nodes = Vec::from_iter((0..20_000).map(|_| Handle(random.u64(..1 << bits))));
            let which = Vec::from_iter((0..20_000).map(|_| random.u32(..)));
            for order in [Order::ByRow, Order::Given] {
                for at in (0..20_000).step_by(999).filter(|_| order == Order::Given) {
                    nodes[at] = Handle::unlocated(shoal_types::NodeId(at as i64));
                }
                let (mut plain, mut pieces, mut numbers) =
                    (Pieces::default(), Pieces::default(), Vec::new());
                plain.clear(partitions);
                pieces.clear(partitions);
                for part in [0..700, 700..20_000] {
                    let added =
                        plain.add(part.clone().map(|at| (at as u32, nodes[at])), deadline)?;
                    for (places, added) in
                        plain.places.iter_mut().zip(added.clone()).filter(|_| order == Order::ByRow)
                    {
                        places[added].sort_by_key(|&place| nodes[place as usize]);
                    }
                    let numbering = Numbering { which: Some(&which), numbers: &mut numbers };
                    assert_eq!(
                        pieces.add_all((&nodes, part), order, Some(numbering), deadline)?,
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
