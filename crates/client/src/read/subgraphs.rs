//! A batch in which each seed has a subgraph of its own, as of a time or not.
//!
//! A node of the graph may be in many of the subgraphs, and is a node of the batch once for each. Nodes
//! are expanded in the order of their labels, so those that one subgraph gains in a hop are next to each
//! other. Each subgraph is therefore labelled by itself, with a table that fits in the core's cache.

use std::ops::Range;

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle, NodeId, Time, subgraph_seed};

use super::draws::Draws;
use super::edges::Edges;
use super::session::Stop;
use super::steps::{Scratch, Steps};
use super::task::Task;
use crate::batch::{Batch, Sample, Subgraphs, TimeRules};
use crate::buffer::Writers;

/// The subgraphs of a batch so far.
#[derive(Default)]
pub struct Forest {
    /// By label, each node and the subgraph that it is in.
    nodes: Vec<Handle>,
    subgraph_of: Vec<u32>,
    /// The labels that each subgraph gained: all the subgraphs for the seeds, then for each hop.
    gained: Vec<Range<usize>>,
    subgraphs: usize,
    table: Table,
    neighbors: Vec<Handle>,
    /// What is sent beside a hop's pieces.
    seeds: Vec<Vec<u64>>,
    times: Vec<Vec<Time>>,
}

impl Forest {
    fn begin(&mut self, seeds: &[Handle]) {
        seeds.clone_into(&mut self.nodes);
        self.subgraphs = seeds.len();
        self.subgraph_of.clear();
        self.subgraph_of.extend(0..seeds.len() as u32);
        self.gained.clear();
        self.gained.extend((0..seeds.len()).map(|seed| seed..seed + 1));
    }

    /// Labels what the nodes of the last hop have drawn.
    fn grow(&mut self, draws: &Draws, edges: &mut Edges) {
        let Self { nodes, subgraph_of, gained, subgraphs, table, neighbors, .. } = self;
        let (mut merged, last_hop) = (draws.merged(), gained.len() - *subgraphs);
        for subgraph in 0..*subgraphs {
            neighbors.clear();
            merged.take(&nodes[gained[last_hop + subgraph].clone()], &mut edges.counts, neighbors);
            let known = || gained[subgraph..].iter().step_by(*subgraphs).cloned().flatten();
            table.clear(known().count() + neighbors.len());
            for label in known() {
                table.find_or_put(nodes[label], label as u32);
            }
            let first_new = nodes.len();
            edges.neighbors.extend(neighbors.iter().map(|&neighbor| {
                let label = table.find_or_put(neighbor, nodes.len() as u32);
                nodes.extend((label as usize == nodes.len()).then_some(neighbor));
                label
            }));
            subgraph_of.resize(nodes.len(), subgraph as u32);
            gained.push(first_new..nodes.len());
        }
    }
}

/// The labels of one subgraph's nodes. It is emptied by beginning a new generation.
#[derive(Default)]
struct Table {
    /// A node, its label, and the generation that put it there.
    slots: Vec<(Handle, u32, u32)>,
    /// Only the first `1 << bits` slots are in use.
    bits: u32,
    generation: u32,
}

impl Table {
    fn clear(&mut self, nodes: usize) {
        let slots = (4 * nodes).max(2).next_power_of_two();
        if self.generation == u32::MAX {
            *self = Self::default();
        }
        self.slots.resize(self.slots.len().max(slots), Default::default());
        (self.bits, self.generation) = (slots.ilog2(), self.generation + 1);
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

impl Steps<'_> {
    /// Samples a subgraph for each seed.
    pub fn sample_subgraphs(&mut self, sample: &Sample, fanouts: &[Fanout]) -> Result<Batch, Stop> {
        let (until, time_rules) = match sample.subgraphs {
            Subgraphs::AsOf(times, rules) => {
                (Some(self.check_times(sample.seeds, times, rules)?), rules)
            }
            Subgraphs::Shared | Subgraphs::Disjoint => (None, TimeRules::default()),
        };
        let seed_of = |(at, &id): (usize, &i64)| {
            subgraph_seed(sample.seed, NodeId(id), until.as_ref().map(|until| until[at]))
        };
        let seeds: Vec<u64> = sample.seeds.iter().enumerate().map(seed_of).collect();

        let Scratch { given, pieces, draws, edges, edge_values, forest, fetcher, .. } =
            &mut *self.scratch;
        let session = &mut self.session;
        let (schema, buffers) = (&session.cluster.schema, &session.process.buffers);
        forest.begin(given);
        edges.clear();
        edge_values.reset(schema);
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![given.len()], Vec::new());
        let mut first = 0;
        for &fanout in fanouts {
            pieces.deal(
                schema.partitions,
                (first as u32..).zip(forest.nodes[first..].iter().copied()),
            );
            let subgraph = |label: usize| forest.subgraph_of[label] as usize;
            pieces.fill_beside(&mut forest.seeds, |label| seeds[subgraph(label)]);
            if let Some(until) = &until {
                pieces.fill_beside(&mut forest.times, |label| until[subgraph(label)]);
            }
            let task = Task {
                seeds: Some(&forest.seeds),
                times: until.is_some().then_some(&forest.times),
                time_rules,
                ..Task::new(Work::Draw { seed: sample.seed, fanout }, &pieces.nodes)
            };
            num_sampled_edges.push(draws.fetch(
                session,
                task,
                fanout,
                edges.neighbors.len(),
                edge_values,
            )?);
            first = forest.nodes.len();
            forest.grow(draws, edges);
            num_sampled_nodes.push(forest.nodes.len() - first);
            if forest.nodes.len() > MAX_BATCH_NODES {
                return Err(Error::too_large().into());
            }
        }

        let (n_id, x) = match &until {
            Some(until) if sample.features => {
                let time_at = |label: usize| until[forest.subgraph_of[label] as usize];
                fetcher.fetch_as_of(session, &forest.nodes, true, Some(time_at))?
            }
            _ => fetcher.fetch(session, &forest.nodes, sample.features)?,
        };
        let mut batch = buffers.take::<i64>(forest.nodes.len(), Writers::Client)?;
        batch.iter_mut().zip(&forest.subgraph_of).for_each(|(wide, &seed)| *wide = seed.into());
        Ok(Batch {
            n_id,
            edge_index: edges.index(buffers)?,
            x: sample.features.then_some(x),
            edges: edge_values.finish(schema, &forest.nodes, &edges.counts, buffers)?,
            batch: Some(batch),
            num_sampled_nodes,
            num_sampled_edges,
            epoch: session.epoch,
            seed: sample.seed,
            lag: session.lag(),
            stats: std::mem::take(&mut session.stats),
        })
    }
}
