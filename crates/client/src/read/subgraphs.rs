//! Numbers the nodes of one type, in a batch in which each seed has a subgraph of its own.
//!
//! A node of the graph may be in many of the subgraphs, and is a node of the batch once for each.
//! Neighbors are sampled in the order of the nodes' labels, so the nodes that one subgraph gains come
//! in a few long *runs*. Each subgraph is therefore labelled by itself, with a table that fits in
//! the core's cache.

use std::iter::successors;
use std::ops::Range;

use shoal_protocol::Error;
use shoal_types::Handle;

use super::buckets::{Bucket, MAX_LOAD, find_or_put};
use super::draws::Draws;
use super::edges::Edges;
use crate::options::Deadline;

/// The subgraphs of a batch so far.
#[derive(Default)]
pub struct Forest {
    /// By label, each node and the subgraph that it is in.
    nodes: Vec<Handle>,
    subgraph_of: Vec<u32>,
    /// In order of label.
    runs: Vec<Run>,
    /// For each subgraph, the index of its latest run.
    latest: Vec<Option<u32>>,
    table: Vec<Bucket>,
}

/// Some nodes of one subgraph, with consecutive labels.
struct Run {
    labels: Range<usize>,
    subgraph: u32,
    /// The index of the subgraph's run before it.
    earlier: Option<u32>,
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

    /// Starts a batch of this many `subgraphs`, that has only its seeds. Those of this type come with their subgraphs.
    pub fn begin(&mut self, subgraphs: usize, seeds: impl Iterator<Item = (usize, Handle)>) {
        self.nodes.clear();
        self.subgraph_of.clear();
        self.runs.clear();
        self.latest.clear();
        self.latest.resize(subgraphs, None);
        for (subgraph, seed) in seeds {
            self.nodes.push(seed);
            self.end_run(subgraph as u32);
        }
    }

    /// Labels what a `frontier` of the type `target` has drawn, which is nodes of the type `source`. `all` has the
    /// nodes of each type, and `neighbors` is working memory.
    pub fn grow(
        all: &mut [Self],
        (source, target, frontier): (usize, usize, Range<usize>),
        (draws, edges): (&Draws, &mut Edges),
        neighbors: &mut Vec<Handle>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let run_at = |label| all[target].runs.partition_point(|run| run.labels.start < label);
        let mut merged = draws.merged();
        for at in run_at(frontier.start)..run_at(frontier.end) {
            deadline.check_at(at)?;
            neighbors.clear();
            let Run { ref labels, subgraph, .. } = all[target].runs[at];
            merged.take(&all[target].nodes[labels.clone()], &mut edges.counts, neighbors);
            if !neighbors.is_empty() {
                all[source].label(subgraph, neighbors, &mut edges.neighbors, deadline)?;
            }
        }
        Ok(())
    }

    /// Appends the label that each of `neighbors` has in a subgraph, giving the next one to each that has none.
    fn label(
        &mut self,
        subgraph: u32,
        neighbors: &[Handle],
        labels: &mut Vec<u32>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let Self { nodes, runs, latest, table, .. } = self;
        let run = |at: Option<u32>| at.map(|at| &runs[at as usize]);
        let known =
            successors(run(latest[subgraph as usize]), |it| run(it.earlier)).map(|it| &it.labels);
        // The table is small, so it is kept half as full, and a search seldom goes on to a second bucket.
        let buckets =
            (known.clone().map(Range::len).sum::<usize>() + neighbors.len()).div_ceil(MAX_LOAD / 2);
        table.clear();
        table.reserve(buckets);
        // One subgraph may be most of the batch, since it may hold every neighbor of a hub.
        while table.len() < buckets {
            deadline.check()?;
            table.resize(buckets.min(table.len() + Deadline::STEPS), Bucket::default());
        }
        for (step, label) in (1..).zip(known.cloned().flatten()) {
            deadline.check_at(step)?;
            // A seed that the look-up did not find is nobody's neighbor.
            if nodes[label] < Handle::MAX {
                find_or_put(table, nodes[label], label as u32);
            }
        }
        for (step, some) in (0..).step_by(Deadline::STEPS).zip(neighbors.chunks(Deadline::STEPS)) {
            deadline.check_at(step.max(1))?;
            let (mut count, start) = (nodes.len(), labels.len());
            nodes.resize(count + some.len(), Handle::default());
            labels.resize(start + some.len(), 0);
            let (table, known) = (&mut table[..], &mut nodes[..]);
            for (&neighbor, label) in some.iter().zip(&mut labels[start..]) {
                let is_new;
                (*label, is_new) = find_or_put(table, neighbor, count as u32);
                known[count] = neighbor;
                count += usize::from(is_new);
            }
            nodes.truncate(count);
        }
        self.end_run(subgraph);
        Ok(())
    }

    /// Gives a subgraph the nodes that have been added since the last run.
    fn end_run(&mut self, subgraph: u32) {
        let labels = self.subgraph_of.len()..self.nodes.len();
        if !labels.is_empty() {
            self.subgraph_of.resize(labels.end, subgraph);
            let earlier = self.latest[subgraph as usize].replace(self.runs.len() as u32);
            self.runs.push(Run { labels, subgraph, earlier });
        }
    }
}
