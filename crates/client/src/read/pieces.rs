//! Dealing nodes out to their owners, and putting the answers back in order.

use shoal_graph::{Handle, Owners, PartitionId};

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
            self.nodes[partition].push(node);
            self.places[partition].push(place);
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

    /// Appends the neighbors in the order of `frontier`, the nodes that were dealt, and for each the
    /// label of the node that drew it. The frontier's labels start at `first`.
    pub fn merge(
        &self,
        frontier: &[Handle],
        first: u32,
        neighbors: &mut Vec<Handle>,
        drawn_by: &mut Vec<u32>,
    ) {
        let owners = Owners::new(self.0.len() as u32);
        let mut rest: Vec<_> = self.0.iter().map(|d| (d.counts.iter(), &d.neighbors[..])).collect();
        for (label, &node) in (first..).zip(frontier) {
            let (counts, left) = &mut rest[owners.of(node).index()];
            let count = *counts.next().expect("a round answers for every node") as usize;
            neighbors.extend_from_slice(left.split_off(..count).expect("counts match neighbors"));
            drawn_by.extend(std::iter::repeat_n(label, count));
        }
    }
}
