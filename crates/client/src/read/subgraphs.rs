//! Numbers the nodes of a batch in which each seed has a subgraph of its own.
//!
//! A node of the graph may be in many of the subgraphs, and is a node of the batch once for each.
//! Neighbors are sampled in the order of the nodes' labels, so the nodes that one subgraph gains in a
//! hop are next to each other. Each subgraph is therefore labelled by itself, with a table that fits in
//! the core's cache.

use std::ops::Range;

use shoal_protocol::Error;
use shoal_types::Handle;

use super::draws::Draws;
use super::edges::Edges;
use crate::options::Deadline;

/// The subgraphs of a batch so far.
#[derive(Default)]
pub struct Forest {
    /// By label, each node and the subgraph that it is in.
    nodes: Vec<Handle>,
    subgraph_of: Vec<u32>,
    /// For the seeds and then for each hop, the range of labels that each subgraph gained.
    gained: Vec<Range<usize>>,
    subgraphs: usize,
    table: Table,
}

impl Forest {
    /// The batch's nodes, by label.
    pub fn nodes(&self) -> &[Handle] {
        &self.nodes
    }

    /// By label, the number of the seed in whose subgraph each node is.
    pub fn subgraph_of(&self) -> &[u32] {
        &self.subgraph_of
    }

    /// Starts a batch that has only its seeds.
    pub fn begin(&mut self, seeds: &[Handle]) {
        seeds.clone_into(&mut self.nodes);
        self.subgraphs = seeds.len();
        self.subgraph_of.clear();
        self.subgraph_of.extend(0..seeds.len() as u32);
        self.gained.clear();
        self.gained.extend((0..seeds.len()).map(|seed| seed..seed + 1));
    }

    /// Labels what the nodes of the last hop have drawn. `neighbors` is working memory.
    pub fn grow(
        &mut self,
        draws: &Draws,
        edges: &mut Edges,
        neighbors: &mut Vec<Handle>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let Self { nodes, subgraph_of, gained, subgraphs, table } = self;
        let (mut merged, last_hop) = (draws.merged(), gained.len() - *subgraphs);
        for subgraph in 0..*subgraphs {
            deadline.check_at(subgraph)?;
            neighbors.clear();
            merged.take(&nodes[gained[last_hop + subgraph].clone()], &mut edges.counts, neighbors);
            let known = || gained[subgraph..].iter().step_by(*subgraphs).cloned().flatten();
            table.clear(known().count() + neighbors.len(), deadline)?;
            // One subgraph may be most of the batch, since it may hold every neighbor of a hub.
            for (step, label) in (1..).zip(known()) {
                deadline.check_at(step)?;
                table.find_or_put(nodes[label], label as u32);
            }
            let first_new = nodes.len();
            for some in neighbors.chunks(Deadline::STEPS) {
                deadline.check()?;
                edges.neighbors.extend(some.iter().map(|&neighbor| {
                    let label = table.find_or_put(neighbor, nodes.len() as u32);
                    nodes.extend((label as usize == nodes.len()).then_some(neighbor));
                    label
                }));
            }
            subgraph_of.resize(nodes.len(), subgraph as u32);
            gained.push(first_new..nodes.len());
        }
        Ok(())
    }
}

/// A hash table from one subgraph's nodes to their labels. Each entry records a generation, so raising
/// the generation empties the table at no cost.
#[derive(Default)]
struct Table {
    /// A hash table slot: a node, its label, and the generation that put it there.
    slots: Vec<(Handle, u32, u32)>,
    /// Only the first `1 << bits` slots are in use.
    bits: u32,
    generation: u32,
}

impl Table {
    fn clear(&mut self, nodes: usize, deadline: &Deadline) -> Result<(), Error> {
        let slots = (4 * nodes).max(2).next_power_of_two();
        if self.generation == u32::MAX {
            *self = Self::default();
        }
        self.slots.reserve(slots.saturating_sub(self.slots.len()));
        while self.slots.len() < slots {
            deadline.check()?;
            self.slots.resize(slots.min(self.slots.len() + Deadline::STEPS), Default::default());
        }
        (self.bits, self.generation) = (slots.ilog2(), self.generation + 1);
        Ok(())
    }

    #[inline]
    fn find_or_put(&mut self, node: Handle, new_label: u32) -> u32 {
        let mut at =
            (node.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - self.bits)) as usize;
        loop {
            let slot = &mut self.slots[at];
            if slot.2 != self.generation {
                *slot = (node, new_label, self.generation);
            }
            if slot.0 == node {
                return slot.1;
            }
            at = (at + 1) & ((1 << self.bits) - 1);
        }
    }
}
