//! The steps of a request, each a round of calls.

use shoal_memory::fetched_ahead;
use shoal_protocol::limits::{MAX_BATCH_NODES, MAX_IDS};
use shoal_protocol::reads::{self, Work};
use shoal_protocol::{Error, handles};
use shoal_types::{Epoch, Fanout, Handle, NodeId};

use super::draws::Draws;
use super::edge_values::EdgeCollector;
use super::edges::Edges;
use super::fetch::Fetcher;
use super::invalidations::Invalidations;
use super::labels::Labels;
use super::pieces::Pieces;
use super::session::{Session, Stop};
use super::subgraphs::Forest;
use super::task::{Chunk, Task};
use crate::batch::{Batch, Rows};

/// The number of nodes whose samples are labelled at a time, so that they stay in the CPU cache.
const MERGED_NODES: usize = 256;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Scratch {
    /// The handles of the ids that the caller gave.
    pub given: Vec<Handle>,
    /// The place and id of each of those that can be located only once the epoch has been chosen.
    unlocated: Vec<(u32, NodeId)>,
    pub pieces: Pieces,
    pub fetcher: Fetcher,
    pub draws: Draws,
    labels: Labels,
    /// Some of a hop's neighbors, in the batch's order.
    neighbors: Vec<Handle>,
    pub edges: Edges,
    pub edge_values: EdgeCollector,
    pub forest: Forest,
}

pub struct Steps<'a> {
    pub session: Session<'a>,
    pub scratch: &'a mut Scratch,
}

impl Steps<'_> {
    pub fn sample(&mut self, fanouts: &[Fanout], seed: u64, features: bool) -> Result<Batch, Stop> {
        let Scratch { given, labels, edges, edge_values, .. } = &mut *self.scratch;
        let schema = &self.session.cluster.schema;
        edge_values.reset(schema);
        labels.clear();
        labels.reserve(given.len(), &self.session.process.buffers)?;
        labels.label(given, &mut edges.neighbors);
        edges.clear();
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![given.len()], Vec::new());
        let mut first = 0;
        let partitions = &self.session.remote_partitions();
        let map = self.session.cluster.map.load_full();
        let cache =
            self.session.caching().in_use((&map.lineage, self.session.epoch)).filter(|_| features);
        let cache = cache.as_deref();
        let invalidations = cache.map(|cache| Invalidations { cache, partitions });
        for (hop, &fanout) in (1..).zip(fanouts) {
            let invalidations = invalidations.as_ref().filter(|_| hop == fanouts.len());
            let reached = self.scratch.labels.nodes().len();
            num_sampled_edges.push(self.hop(first, seed, fanout, invalidations)?);
            num_sampled_nodes.push(self.scratch.labels.nodes().len() - reached);
            first = reached;
        }

        let Scratch { labels, fetcher, edges, edge_values, .. } = &mut *self.scratch;
        let (n_id, x) = fetcher.fetch(&mut self.session, labels.nodes(), features)?;
        let edge_index = edges.index(&self.session.process.buffers)?;
        let buffers = &self.session.process.buffers;
        Ok(Batch {
            edges: edge_values.finish(schema, labels.nodes(), &edges.counts, buffers)?,
            batch: None,
            n_id,
            edge_index,
            x: features.then_some(x),
            num_sampled_nodes,
            num_sampled_edges,
            epoch: self.session.epoch,
            seed,
            lag: self.session.lag(),
            stats: std::mem::take(&mut self.session.stats),
        })
    }

    pub fn rows(&mut self) -> Result<Rows, Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        let (_, x) = fetcher.fetch(&mut self.session, given, true)?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.lag(), stats })
    }

    pub fn degrees(&mut self) -> Result<Vec<u64>, Stop> {
        let Scratch { given, pieces, .. } = &mut *self.scratch;
        pieces.deal(self.session.cluster.schema.partitions, (0..).zip(given.iter().copied()));
        let mut degrees = vec![0; given.len()];
        let task = Task { confirm: true, ..Task::new(Work::Degrees, &pieces.nodes) };
        self.session.round(task, &mut |Chunk { partition, nodes, mut body, .. }| {
            let answers = reads::take_array(&mut body, nodes.len())?;
            for (&place, &degree) in pieces.places[partition.index()][nodes].iter().zip(answers) {
                degrees[place as usize] = u64::from_le_bytes(degree);
            }
            Ok(())
        })?;
        Ok(degrees)
    }

    pub fn handles(&mut self) -> Result<(Epoch, Vec<Handle>), Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        // Only its owner can say that a node exists.
        fetcher.fetch(&mut self.session, given, false)?;
        Ok((self.session.epoch, given.clone()))
    }

    /// Finds the handles of the caller's ids.
    pub fn locate(&mut self, work: Work, ids: &[i64]) -> Result<(), Stop> {
        if ids.len() > MAX_IDS {
            let problem = format!("{} ids are over the limit of {MAX_IDS}: split them", ids.len());
            return Err(Error::InvalidArgument(problem).into());
        }
        if let Some(id) = ids.iter().find(|&&id| id < 0) {
            let problem = format!("{id} is not a node's id: ids are never negative");
            return Err(Error::InvalidArgument(problem).into());
        }
        let Scratch { given, unlocated, .. } = &mut *self.scratch;
        given.resize(ids.len(), Handle::default());
        unlocated.clear();
        unlocated.extend((0..).zip(ids.iter().map(|&id| NodeId(id))));
        self.look_up(work)?;
        let Scratch { given, unlocated, .. } = &mut *self.scratch;
        let may_come = work == Work::Locate { or_newer: true };
        unlocated.retain(|&(place, _)| may_come && given[place as usize].unlocated_id().is_some());
        Ok(())
    }

    /// Finds the handles that depend on the epoch, which has now been chosen. They are those of nodes that
    /// were written recently, and all in a graph that drops idle nodes. The next step reports any that is left.
    pub fn locate_at_epoch(&mut self) -> Result<(), Stop> {
        if self.scratch.unlocated.is_empty() {
            return Ok(());
        }
        self.look_up(Work::Locate { or_newer: false })
    }

    fn look_up(&mut self, work: Work) -> Result<(), Stop> {
        let Scratch { given, unlocated, pieces, neighbors: located, .. } = &mut *self.scratch;
        let nodes = unlocated.iter().map(|&(place, id)| (place, Handle::unlocated(id)));
        pieces.deal(self.session.cluster.schema.partitions, nodes);
        self.session.round(
            Task::new(work, &pieces.nodes),
            &mut |Chunk { partition, nodes, mut body, .. }| {
                located.clear();
                handles::take(&mut body, nodes.len(), located)?;
                for (&place, &node) in pieces.places[partition.index()][nodes].iter().zip(&*located)
                {
                    given[place as usize] = node;
                }
                Ok(())
            },
        )
    }

    /// Expands the nodes from label `first` on, and says how many edges that made.
    fn hop(
        &mut self,
        first: usize,
        seed: u64,
        fanout: Fanout,
        invalidations: Option<&Invalidations>,
    ) -> Result<usize, Stop> {
        let Scratch { pieces, draws, labels, neighbors, edges, edge_values, .. } =
            &mut *self.scratch;
        let partitions = self.session.cluster.schema.partitions;
        let frontier = &labels.nodes()[first..];
        pieces.deal(partitions, (0..).zip(fetched_ahead(frontier)));
        let task = Task { invalidations, ..Task::new(Work::Draw { seed, fanout }, &pieces.nodes) };
        let total =
            draws.fetch(&mut self.session, task, fanout, edges.neighbors.len(), edge_values)?;
        labels.reserve(total, &self.session.process.buffers)?;
        let (mut merged, end) = (draws.merged(), labels.nodes().len());
        for first in (first..end).step_by(MERGED_NODES) {
            neighbors.clear();
            let nodes = &labels.nodes()[first..end.min(first + MERGED_NODES)];
            merged.take(nodes, &mut edges.counts, neighbors);
            labels.label(neighbors, &mut edges.neighbors);
        }
        if labels.nodes().len() > MAX_BATCH_NODES {
            return Err(Error::too_large().into());
        }
        Ok(total)
    }
}
