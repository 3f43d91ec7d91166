//! Samples the neighbors for one hop, and puts the servers' answers back in the order of the nodes.

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_protocol::limits::MAX_BATCH_EDGES;
use shoal_protocol::{Error, reads};
use shoal_types::{Fanout, Handle, Owners};

use super::edge_values::EdgeCollector;
use super::hubs::run_or_page;
use super::session::{Session, Stop};
use super::task::{Chunk, Sink, Task};

/// The sampled neighbors of one hop, for each partition, in the order in which its nodes were sent.
#[derive(Default)]
pub struct Draws(Vec<Drawn>);

#[derive(Default)]
struct Drawn {
    counts: Vec<u32>,
    neighbors: Vec<Handle>,
}

impl Draws {
    /// Has the servers sample one hop's neighbors, for a batch that has `earlier` edges so far.
    pub fn fetch(
        &mut self,
        session: &mut Session,
        task: Task,
        fanout: Fanout,
        earlier: usize,
        values: &mut EdgeCollector,
    ) -> Result<(), Stop> {
        let schema = &session.cluster.schema;
        self.0.resize_with(schema.partitions as usize, Drawn::default);
        for drawn in &mut self.0 {
            drawn.counts.clear();
            drawn.neighbors.clear();
        }
        let room = MAX_BATCH_EDGES.min(EdgeCollector::max_edges(schema)) - earlier;
        let mut total = 0;
        let sink: &mut Sink = &mut |Chunk { partition, nodes, body, .. }| {
            // Once the batch is over its limit of edges, further answers are thrown away as they come.
            if total > room {
                return Ok(());
            }
            let Drawn { counts, neighbors } = &mut self.0[partition.index()];
            let before = neighbors.len();
            reads::take_drawn(body, fanout, nodes.len(), counts, neighbors)
                .and_then(|()| values.take(schema, partition, body, neighbors.len() - before))
                .inspect_err(|_| {
                    counts.truncate(nodes.start);
                    neighbors.truncate(before);
                })?;
            total += neighbors.len() - before;
            Ok(())
        };
        session.in_slices(task, sink, run_or_page)?;
        if total > room { Err(Error::too_large().into()) } else { Ok(()) }
    }

    /// How many edges were drawn.
    pub fn edges(&self) -> usize {
        self.0.iter().map(|drawn| drawn.neighbors.len()).sum()
    }

    /// Returns a cursor that gives the sampled neighbors in the order that the nodes had before they
    /// were grouped by partition.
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
    /// Appends what was sampled for the next `nodes`: the number of neighbors of each, and those
    /// neighbors.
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
