//! Groups nodes by the partition that owns them.

use std::ops::Range;

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_protocol::Error;
use shoal_types::{Handle, Owners, PartitionId};

use crate::options::Deadline;

/// Some nodes, by partition, each in the order given.
#[derive(Default)]
pub struct Pieces {
    /// For each partition, its nodes.
    pub nodes: Vec<Vec<Handle>>,
    /// For each partition, the position of each of its nodes in the input.
    pub places: Vec<Vec<u32>>,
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

    /// Puts each partition's nodes in the order of their row numbers, which is mostly that of their rows
    /// on disk.
    pub fn sort(&mut self, deadline: &Deadline) -> Result<(), Error> {
        for (nodes, places) in self.nodes.iter_mut().zip(&mut self.places) {
            deadline.check()?;
            let mut pairs = Vec::from_iter(nodes.drain(..).zip(places.drain(..)));
            pairs.sort_unstable_by_key(|pair| pair.0);
            (*nodes, *places) = pairs.into_iter().unzip();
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
