//! Samples the neighbors for one hop, along all its relations in one round, and puts the servers' answers back in the order of the nodes.

use shoal_memory::{fetch_ahead, fetched_ahead};
use shoal_protocol::Error;
use shoal_protocol::reads::{self, Work};
use shoal_types::{Handle, Owners};

use super::edge_values::EdgeCollector;
use super::erased::has_blank;
use super::hubs::run_or_page;
use super::session::{Session, Stop};
use super::task::{Chunk, Section, Sink, Task};

/// Most nodes of a batch's last hop have drawn no more neighbors than this.
const FEW_NEIGHBORS: usize = 8;

/// One relation's sampled neighbors of one hop, for each partition, in the order in which its nodes were sent.
#[derive(Default)]
pub struct Draws(pub Vec<Drawn>);

#[derive(Default)]
pub struct Drawn {
    pub counts: Vec<u32>,
    pub neighbors: Vec<Handle>,
}

/// Has the servers sample one hop's neighbors, for a batch that has `earlier` edges so far. Each of the task's
/// sections has its place in `outputs`.
pub fn fetch(
    session: &mut Session,
    task: Task,
    earlier: usize,
    outputs: &mut [(&mut Draws, &mut EdgeCollector)],
) -> Result<(), Stop> {
    outputs.iter_mut().for_each(|(draws, _)| draws.clear(session.schema.partitions));
    let most = task.sections.iter().map(|it| session.focus.most_edges(&it.schema)).min();
    let room = most.unwrap_or(0).saturating_sub(earlier);
    let (sections, mut total, mut has_blanks) = (task.sections, 0, false);
    let sink: &mut Sink = &mut |Chunk { partition, section, nodes, body, .. }| {
        let (Section { schema, work, .. }, (draws, values)) =
            (&sections[section], &mut outputs[section]);
        // Once the batch is over its limit of edges, further answers are thrown away as they come.
        let (Work::Draw { fanout, .. }, true) = (*work, total <= room) else { return Ok(()) };
        let Drawn { counts, neighbors } = &mut draws.0[partition.index()];
        let (lists, before) = (counts.len(), neighbors.len());
        reads::take_drawn(body, fanout, nodes.len(), counts, neighbors)
            .and_then(|rest| values.take(schema, partition, rest, neighbors.len() - before))
            .inspect_err(|_| {
                counts.truncate(lists);
                neighbors.truncate(before);
            })?;
        total += neighbors.len() - before;
        has_blanks |= has_blank(&neighbors[before..]);
        Ok(())
    };
    session.in_slices(task, sink, run_or_page)?;
    session.has_blanks |= has_blanks;
    if total > room { Err(Error::too_large().into()) } else { Ok(()) }
}

impl Draws {
    pub fn clear(&mut self, partitions: u32) {
        self.0.resize_with(partitions as usize, Drawn::default);
        for drawn in &mut self.0 {
            drawn.counts.clear();
            drawn.neighbors.clear();
        }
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
            let (count, end) = (count as usize, neighbors.len() + count as usize);
            fetch_ahead(neighbors, end);
            // A fixed size is copied without a call to `memcpy`, whose branches on the size are unpredictable.
            match left.first_chunk::<FEW_NEIGHBORS>().filter(|_| count <= FEW_NEIGHBORS) {
                Some(few) => neighbors.extend_from_slice(few),
                None => neighbors.extend_from_slice(&left[..count]),
            }
            neighbors.truncate(end);
            *left = &left[count..];
        }
    }
}
