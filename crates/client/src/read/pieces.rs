//! Dealing nodes out to their owners, and putting the answers back in order.

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_types::{Handle, Owners, PartitionId};

/// Some nodes, by partition, each in the order given.
#[derive(Default)]
pub struct Pieces {
    /// For each partition, its nodes.
    pub nodes: Vec<Vec<Handle>>,
    /// For each partition, where each of its nodes stood.
    pub places: Vec<Vec<u32>>,
}

impl Pieces {
    /// Starts again, with nodes and their places.
    pub fn deal(&mut self, partitions: u32, nodes: impl IntoIterator<Item = (u32, Handle)>) {
        self.nodes.resize_with(partitions as usize, Vec::new);
        self.places.resize_with(partitions as usize, Vec::new);
        self.nodes.iter_mut().for_each(Vec::clear);
        self.places.iter_mut().for_each(Vec::clear);
        let owners = Owners::new(partitions);
        for (place, node) in nodes {
            let partition = owners.of(node).index();
            let (nodes, places) = (&mut self.nodes[partition], &mut self.places[partition]);
            fetch_ahead(nodes, nodes.len());
            fetch_ahead(places, places.len());
            nodes.push(node);
            places.push(place);
        }
    }
}

/// The draws of one hop, by partition, in the order of its [`Pieces`].
#[derive(Default)]
pub struct Draws(Vec<Drawn>);

#[derive(Default)]
pub struct Drawn {
    pub counts: Vec<u32>,
    pub neighbors: Vec<Handle>,
}

impl Draws {
    pub fn reset(&mut self, partitions: u32) {
        self.0.resize_with(partitions as usize, Drawn::default);
        for drawn in &mut self.0 {
            drawn.counts.clear();
            drawn.neighbors.clear();
        }
    }

    pub fn of(&mut self, partition: PartitionId) -> &mut Drawn {
        &mut self.0[partition.index()]
    }

    /// The draws in the order of the nodes that were dealt.
    pub fn merged(&self) -> Merged<'_> {
        let left = self.0.iter().map(|drawn| (&drawn.counts[..], &drawn.neighbors[..])).collect();
        Merged { owners: Owners::new(self.0.len() as u32), left }
    }
}

/// What is left of each partition's counts and neighbors.
pub struct Merged<'a> {
    owners: Owners,
    left: Vec<(&'a [u32], &'a [Handle])>,
}

impl Merged<'_> {
    /// Appends the draws of the next `nodes`: how many each made, and their neighbors.
    pub fn take(&mut self, nodes: &[Handle], counts: &mut Vec<u32>, neighbors: &mut Vec<Handle>) {
        for node in fetched_ahead(nodes) {
            let (counts_left, left) = &mut self.left[self.owners.of(node).index()];
            fetch_ahead(counts_left, 0);
            fetch_ahead(left, 0);
            let count = *counts_left.split_off_first().expect("a round answers for every node");
            counts.push(count);
            let drawn = left.split_off(..count as usize).expect("counts match neighbors");
            neighbors.extend_from_slice(drawn);
        }
    }
}
