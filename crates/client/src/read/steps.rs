//! The steps of a request, each a round of calls.

use std::time::Duration;

use shoal_memory::fetched_ahead;
use shoal_protocol::limits::{MAX_BATCH_EDGES, MAX_BATCH_NODES, MAX_IDS};
use shoal_protocol::reads::{self, Work};
use shoal_protocol::{Error, handles};
use shoal_types::{Epoch, Fanout, Handle, NodeId, PartitionId};

use super::edges::Edges;
use super::fetch::Fetcher;
use super::labels::Labels;
use super::news::News;
use super::pieces::{Drawn, Draws, Pieces};
use super::round::{Chunk, Task};
use super::session::{Session, Stop};
use super::{PROBE_PATIENCE, Wanted, too_large};
use crate::process::lock;
use crate::{Batch, Rows};

/// The draws of so many nodes are labelled at a time, while they are in the core's cache.
const MERGED_NODES: usize = 256;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Scratch {
    /// The handles of the ids that the caller gave.
    given: Vec<Handle>,
    pieces: Pieces,
    fetcher: Fetcher,
    draws: Draws,
    labels: Labels,
    /// Some of a hop's neighbors, in the batch's order.
    neighbors: Vec<Handle>,
    edges: Edges,
}

pub struct Steps<'a> {
    pub session: Session<'a>,
    pub scratch: &'a mut Scratch,
}

impl Steps<'_> {
    /// Locates the caller's ids and chooses the epoch.
    pub fn begin(&mut self, ids: &[i64], wanted: Wanted) -> Result<(), Stop> {
        let work = Work::Locate { or_newer: matches!(wanted, Wanted::Newest(_)) };
        self.locate(work, ids)?;
        if ids.is_empty() {
            self.probe(work)?;
        }
        if let Wanted::Newest(floor) = wanted {
            // The few servers asked so far may be cut off from the catalog.
            if self.session.evidence.all_stale() {
                self.hear_majority()?;
            }
            let mut health = lock(&self.session.process.health);
            let now = std::time::Instant::now();
            let newest = self.session.evidence.widely_held(|server| health.strike(server, now));
            drop(health);
            self.choose(newest.unwrap_or(floor).max(floor));
        }
        Ok(())
    }

    pub fn choose(&mut self, epoch: Epoch) {
        self.session.epoch = epoch;
        self.session.evidence.choose(epoch);
    }

    pub fn sample(&mut self, fanouts: &[Fanout], seed: u64, features: bool) -> Result<Batch, Stop> {
        let Scratch { given, labels, edges, .. } = &mut *self.scratch;
        labels.clear();
        labels.reserve(given.len(), &self.session.process.buffers)?;
        labels.label(given, &mut edges.neighbors);
        edges.clear();
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![given.len()], Vec::new());
        let mut first = 0;
        let partitions = &self.session.remote_partitions();
        let cache = self.session.process.caching.in_use().filter(|_| features);
        let news = cache.map(|cache| News { cache, partitions });
        for (hop, &fanout) in (1..).zip(fanouts) {
            let news = news.as_ref().filter(|_| hop == fanouts.len());
            let reached = self.scratch.labels.nodes().len();
            num_sampled_edges.push(self.hop(first, seed, fanout, news)?);
            num_sampled_nodes.push(self.scratch.labels.nodes().len() - reached);
            first = reached;
        }

        let Scratch { labels, fetcher, edges, .. } = &mut *self.scratch;
        let (n_id, x) = fetcher.fetch(&mut self.session, labels.nodes(), features)?;
        let edge_index = edges.index(&self.session.process.buffers)?;
        Ok(Batch {
            n_id,
            edge_index,
            x: features.then_some(x),
            num_sampled_nodes,
            num_sampled_edges,
            epoch: self.session.epoch,
            seed,
            lag: self.session.evidence.lag,
            stats: std::mem::take(&mut self.session.stats),
        })
    }

    pub fn rows(&mut self) -> Result<Rows, Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        let (_, x) = fetcher.fetch(&mut self.session, given, true)?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.evidence.lag, stats })
    }

    pub fn owners(&mut self) -> Result<(Epoch, Vec<PartitionId>), Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        // Only its owner can say that a node exists.
        fetcher.fetch(&mut self.session, given, false)?;
        let owners = self.session.cluster.schema.owners();
        Ok((self.session.epoch, given.iter().map(|&node| owners.of(node)).collect()))
    }

    fn locate(&mut self, work: Work, ids: &[i64]) -> Result<(), Stop> {
        if ids.len() > MAX_IDS {
            let problem = format!("{} ids are over the limit of {MAX_IDS}: split them", ids.len());
            return Err(Error::InvalidArgument(problem).into());
        }
        if let Some(id) = ids.iter().find(|&&id| id < 0) {
            let problem = format!("{id} is not a node's id: ids are never negative");
            return Err(Error::InvalidArgument(problem).into());
        }
        let Scratch { given, pieces, neighbors: located, .. } = &mut *self.scratch;
        given.clear();
        given.extend(ids.iter().map(|&id| Handle::written(NodeId(id))));
        pieces.deal(self.session.cluster.schema.partitions, (0..).zip(given.iter().copied()));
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

    /// With no ids to locate, asks any partition at all about the epoch.
    fn probe(&mut self, work: Work) -> Result<(), Stop> {
        let (deadline, partitions) =
            (self.session.deadline, self.session.cluster.schema.partitions);
        let mut partition = PartitionId(fastrand::u32(..partitions));
        loop {
            let outcome = self.within(PROBE_PATIENCE, |steps| {
                let pieces = &steps.scratch.pieces.nodes;
                let task = Task { probe: Some(partition), ..Task::new(work, pieces) };
                steps.session.round(task, &mut |_| Ok(()))
            });
            match outcome {
                Err(Stop::Failed(Error::Unavailable { .. })) if !deadline.passed() => {
                    partition = PartitionId((partition.0 + 1) % partitions);
                }
                outcome => return outcome,
            }
        }
    }

    /// Waits until a majority of each partition touched so far has said that it holds the epoch.
    pub fn hear_majority(&mut self) -> Result<(), Stop> {
        self.hear(false)
    }

    /// The epoch at which a finished read must begin again, if its majorities need a server that has
    /// returned since. The replicas that have not spoken yet are asked first, as that is far cheaper.
    pub fn floor_above(&mut self) -> Result<Option<Epoch>, Error> {
        let above = |Session { evidence, cluster, epoch, .. }: &Session| {
            evidence.floor_above(&cluster.map.load(), *epoch)
        };
        if above(&self.session).is_some() {
            // A silent one must not take the time that beginning again needs.
            let patience = PROBE_PATIENCE.min(self.session.deadline.left() / 4);
            let heard = self.within(patience, |steps| steps.hear(true));
            if let Err(Stop::Failed(Error::Interrupted)) = heard {
                return Err(Error::Interrupted);
            }
        }
        Ok(above(&self.session))
    }

    /// Takes a step that may use no more than `span` of the request's time.
    fn within<T>(&mut self, span: Duration, step: impl FnOnce(&mut Self) -> T) -> T {
        let deadline = self.session.deadline;
        self.session.deadline = deadline.within(span);
        let outcome = step(self);
        self.session.deadline = deadline;
        outcome
    }

    fn hear(&mut self, steady: bool) -> Result<(), Stop> {
        let work = Work::Locate { or_newer: true };
        let Scratch { pieces, .. } = &mut *self.scratch;
        pieces.deal(self.session.cluster.schema.partitions, []);
        let task = Task { confirm: true, steady, ..Task::new(work, &pieces.nodes) };
        self.session.round(task, &mut |_| Ok(()))
    }

    /// Expands the nodes from label `first` on, and says how many edges that made.
    fn hop(
        &mut self,
        first: usize,
        seed: u64,
        fanout: Fanout,
        news: Option<&News>,
    ) -> Result<usize, Stop> {
        let Scratch { pieces, draws, labels, neighbors, edges, .. } = &mut *self.scratch;
        let partitions = self.session.cluster.schema.partitions;
        let frontier = &labels.nodes()[first..];
        pieces.deal(partitions, (0..).zip(fetched_ahead(frontier)));
        draws.reset(partitions);
        let task = Task { news, ..Task::new(Work::Draw { seed, fanout }, &pieces.nodes) };
        let room = MAX_BATCH_EDGES - edges.neighbors.len();
        let mut total = 0;
        self.session.round(task, &mut |Chunk { partition, nodes, body, .. }| {
            // Past the limit the rest is thrown away as it comes.
            if total > room {
                return Ok(());
            }
            let Drawn { counts, neighbors } = draws.of(partition);
            let before = neighbors.len();
            reads::take_drawn(body, fanout, nodes.len(), counts, neighbors).inspect_err(|_| {
                counts.truncate(nodes.start);
                neighbors.truncate(before);
            })?;
            total += neighbors.len() - before;
            Ok(())
        })?;
        if total > room {
            return Err(too_large().into());
        }
        labels.reserve(total, &self.session.process.buffers)?;
        let (mut merged, end) = (draws.merged(), labels.nodes().len());
        for first in (first..end).step_by(MERGED_NODES) {
            neighbors.clear();
            let nodes = &labels.nodes()[first..end.min(first + MERGED_NODES)];
            merged.take(nodes, &mut edges.counts, neighbors);
            labels.label(neighbors, &mut edges.neighbors);
        }
        if labels.nodes().len() > MAX_BATCH_NODES {
            return Err(too_large().into());
        }
        Ok(total)
    }
}
