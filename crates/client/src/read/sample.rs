//! Samples a batch, one hop after another, and then fetches its rows.

use shoal_memory::fetched_ahead;
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle, NodeId, Time, subgraph_seed};

use super::invalidations::Invalidations;
use super::session::Stop;
use super::steps::{Scratch, Steps};
use super::task::Task;
use crate::batch::{Batch, Sample, Subgraphs, TimeRules};
use crate::buffer::{Buffer, Writers};

/// What sets the subgraphs apart in a batch that has one for each seed node.
struct Disjoint {
    /// The random seed of each subgraph.
    seeds: Vec<u64>,
    /// The time as of which each subgraph is read, if the batch is about the past.
    until: Option<Vec<Time>>,
    time_rules: TimeRules,
}

impl Steps<'_> {
    /// Samples a batch around the seed nodes of `sample`, whose handles have been looked up already.
    pub fn sample(&mut self, sample: &Sample, fanouts: &[Fanout]) -> Result<Batch, Stop> {
        let disjoint = self.begin(sample)?;
        let (disjoint, seed) = (disjoint.as_ref(), sample.seed);
        let until = disjoint.and_then(|it| it.until.as_deref());

        // The last hop reaches nearly every partition, so it also asks which cached rows have changed.
        let map = self.session.cluster.map.load_full();
        let in_use = || self.session.caching().in_use((&map.lineage, self.session.epoch));
        let cache = if sample.features && until.is_none() { in_use() } else { None };
        let partitions = &self.session.remote_partitions();
        let invalidations = cache.as_deref().map(|cache| Invalidations { cache, partitions });

        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![sample.seeds.len()], Vec::new());
        let mut first = 0;
        for (hop, &fanout) in (1..).zip(fanouts) {
            let reached = self.nodes(disjoint).len();
            let invalidations = invalidations.as_ref().filter(|_| hop == fanouts.len());
            self.hop(first, (seed, fanout), disjoint, invalidations)?;
            num_sampled_nodes.push(self.nodes(disjoint).len() - reached);
            num_sampled_edges.push(self.scratch.draws.edges());
            first = reached;
        }

        let Scratch { labels, forest, fetcher, edges, edge_values, .. } = &mut *self.scratch;
        let (session, subgraph_of) = (&mut self.session, forest.subgraph_of());
        let nodes = if disjoint.is_some() { forest.nodes() } else { labels.nodes() };
        let (n_id, x) = match until.filter(|_| sample.features) {
            Some(until) => {
                fetcher.fetch_as_of(session, nodes, |at| until[subgraph_of[at] as usize])
            }
            None => fetcher.fetch(session, nodes, sample.features),
        }?;
        let (buffers, deadline) = (&fetcher.buffers, &session.deadline);
        let widen = |_| {
            let mut batch: Buffer<i64> = buffers.take(nodes.len(), Writers::Client)?;
            batch.iter_mut().zip(subgraph_of).for_each(|(wide, &seed)| *wide = seed.into());
            Ok::<_, Error>(batch)
        };
        Ok(Batch {
            n_id,
            edge_index: edges.index(buffers, deadline)?,
            x: sample.features.then_some(x),
            edges: edge_values.finish(
                &session.cluster.schema,
                nodes,
                &edges.counts,
                buffers,
                deadline,
            )?,
            batch: disjoint.map(widen).transpose()?,
            num_sampled_nodes,
            num_sampled_edges,
            epoch: session.epoch,
            seed,
            lag: session.lag(),
            stats: std::mem::take(&mut session.stats),
        })
    }

    /// Starts a batch that has only its seeds. Returns `None` if they share one subgraph.
    fn begin(&mut self, sample: &Sample) -> Result<Option<Disjoint>, Stop> {
        self.scratch.edges.clear();
        self.scratch.edge_values.reset(&self.session.cluster.schema);
        let (until, time_rules) = match sample.subgraphs {
            Subgraphs::Shared => {
                self.scratch.labels.begin(&self.scratch.given, &self.session.process.buffers)?;
                return Ok(None);
            }
            Subgraphs::Disjoint => (None, TimeRules::default()),
            Subgraphs::AsOf(times, rules) => {
                (Some(self.check_times(sample.seeds, times, rules)?), rules)
            }
        };
        self.scratch.forest.begin(&self.scratch.given);
        let seed_of = |(at, &id): (usize, &i64)| {
            subgraph_seed(sample.seed, NodeId(id), until.as_ref().map(|until| until[at]))
        };
        let seeds = sample.seeds.iter().enumerate().map(seed_of).collect();
        Ok(Some(Disjoint { seeds, until, time_rules }))
    }

    /// The batch's nodes so far, by label.
    fn nodes(&self, disjoint: Option<&Disjoint>) -> &[Handle] {
        if disjoint.is_some() { self.scratch.forest.nodes() } else { self.scratch.labels.nodes() }
    }

    /// Has the servers sample neighbors for the nodes from label `first` on, and labels those
    /// neighbors.
    fn hop(
        &mut self,
        first: usize,
        (seed, fanout): (u64, Fanout),
        disjoint: Option<&Disjoint>,
        invalidations: Option<&Invalidations>,
    ) -> Result<(), Stop> {
        let Scratch {
            pieces,
            seeds,
            times,
            draws,
            labels,
            forest,
            handles,
            edges,
            edge_values,
            ..
        } = &mut *self.scratch;
        let frontier = &if disjoint.is_some() { forest.nodes() } else { labels.nodes() }[first..];
        let deadline = self.session.deadline;
        pieces.deal(
            self.session.schema.partitions,
            (0..).zip(fetched_ahead(frontier)),
            &deadline,
        )?;
        let work = Work::Draw { seed, fanout };
        let mut task = Task { invalidations, ..Task::new(work, &pieces.nodes) };
        if let Some(disjoint) = disjoint {
            let subgraph = |at: usize| forest.subgraph_of()[first + at] as usize;
            task.seeds =
                Some(pieces.fill_beside(seeds, |at| disjoint.seeds[subgraph(at)], &deadline)?);
            if let Some(until) = &disjoint.until {
                task.times =
                    Some(pieces.fill_beside(times, |at| until[subgraph(at)], &deadline)?);
            }
            task.time_rules = disjoint.time_rules;
        }
        draws.fetch(&mut self.session, task, fanout, edges.neighbors.len(), edge_values)?;
        let buffers = &self.session.process.buffers;
        match disjoint {
            Some(_) => forest.grow(draws, edges, handles, &deadline)?,
            None => labels.grow(draws, edges, handles, buffers, &deadline)?,
        }
        match self.nodes(disjoint).len() {
            ..=MAX_BATCH_NODES => Ok(()),
            _ => Err(Error::too_large().into()),
        }
    }
}
