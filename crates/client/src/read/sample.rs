//! Samples a batch, one hop after another, and then fetches its rows.

use std::iter::repeat_n;
use std::ops::Range;

use shoal_protocol::Error;
use shoal_protocol::columns::Table;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_protocol::reads::Work;
use shoal_types::{Handle, NodeId, Time, subgraph_seed};

use super::edges::{Edges, widen};
use super::erased::Spares;
use super::filling::{AsOf, Want};
use super::invalidations::Invalidations;
use super::labels::Labels;
use super::pieces::{Numbering, Order};
use super::plan::{Plan, Sampled};
use super::session::Stop;
use super::steps::{Scratch, Steps};
use super::subgraphs::Forest;
use super::task::Task;
use super::{draws, existing, induced};
use crate::batch::{Subgraphs, TimeRules};
use crate::buffer::{Buffer, Writers};
use crate::typed::{BatchEdges, BatchNodes, TypedBatch, TypedSample};

/// What sets the subgraphs apart in a batch that has one for each seed node.
struct Disjoint {
    /// The random seed of each subgraph.
    seeds: Vec<u64>,
    /// The time as of which each subgraph is read, if the batch is about the past.
    until: Option<Vec<Time>>,
    time_rules: TimeRules,
    /// With `until`, when each seed node was created.
    created: Vec<Time>,
}

impl Disjoint {
    /// An end of a labelled edge may have been created at the label's time, and then gets its first row. Returns
    /// the places of such seeds, given the subgraph of each seed of their type.
    fn newborn(&self, subgraphs: &[u32]) -> Vec<u32> {
        let is_new = |at: usize| self.until.as_ref().is_some_and(|it| self.created[at] > it[at]);
        (0..).zip(subgraphs).filter(|it| is_new(*it.1 as usize)).map(|it| it.0).collect()
    }
}

/// One hop of a batch.
struct Hop<'a> {
    plan: &'a Plan,
    number: usize,
    seed: u64,
    disjoint: Option<&'a Disjoint>,
    /// For each type, the labels of the nodes that the hop before has reached.
    frontiers: Vec<Range<usize>>,
}

impl Hop<'_> {
    fn samples(&self, relation: &Sampled) -> bool {
        relation.fanouts[self.number].0 > 0 && !self.frontiers[relation.target].is_empty()
    }

    /// The time of each subgraph, if a relation's edges depend on when their ends were created.
    fn times_for(&self, relation: &Sampled) -> Option<(&[u64], &[Time])> {
        let disjoint = self.disjoint.filter(|_| relation.schema.timed.is_none())?;
        Some((&disjoint.seeds, disjoint.until.as_ref()?))
    }
}

impl Steps<'_> {
    /// Samples a batch around the seed nodes of `sample`, whose handles have been looked up already.
    ///
    /// The seeds may be those of several `reads`, each given by its number of seeds and its random seed. No two of
    /// those then share a subgraph.
    pub fn sample(
        &mut self,
        sample: &TypedSample,
        plan: &Plan,
        reads: &[(usize, u64)],
    ) -> Result<TypedBatch, Stop> {
        let disjoint = self.begin(sample, plan, reads)?;
        let (disjoint, seed) = (disjoint.as_ref(), sample.seed);
        let known = self.session.cluster.erased();
        let _in_flight = self.session.process.cores.begin_batch();

        // The last hop reaches nearly every partition, so it also asks which cached rows have changed.
        let (map, mut caches) = (self.session.cluster.map.load_full(), Vec::new());
        for &group in &sample.groups {
            self.session.look_at(group)?;
            let cache = || self.session.caching().in_use((&map.lineage, self.session.epoch));
            caches.extend(
                disjoint
                    .is_none_or(|it| it.until.is_none())
                    .then(cache)
                    .flatten()
                    .map(|it| (group, it)),
            );
        }
        let partitions = &self.session.remote_partitions();
        let caches =
            caches.iter().map(|(group, cache)| Invalidations { group: *group, cache, partitions });
        let caches = Vec::from_iter(caches.take(Invalidations::MOST_IN_A_CALL));

        let frontiers = self.node_counts(disjoint).map(|count| 0..count).collect();
        let mut hop = Hop { plan, number: 0, seed, disjoint, frontiers };
        let mut node_counts = Vec::from_iter(hop.frontiers.iter().map(|it| vec![it.len()]));
        let mut edge_counts = vec![Vec::new(); plan.relations.len()];
        while hop.number < plan.hops {
            self.draw(&hop, if hop.number + 1 == plan.hops { &caches } else { &[] })?;
            self.take_blanks(&hop)?;
            self.label(&hop, &mut edge_counts)?;
            let ends = self.node_counts(disjoint);
            for ((frontier, counts), end) in
                hop.frontiers.iter_mut().zip(&mut node_counts).zip(ends)
            {
                *frontier = frontier.end..end;
                counts.push(frontier.len());
            }
            hop.number += 1;
        }
        if sample.induced {
            let Scratch { labels, relations, .. } = &mut *self.scratch;
            let mut edges = 0;
            for (relation, all) in plan.relations.iter().zip(relations) {
                let ends = [relation.source, relation.target].map(|at| labels[at].nodes());
                induced::collect(&mut self.session, relation, ends, edges, all)?;
                edges += all.draws.edges();
            }
            // One of the batch's own nodes may have been erased meanwhile, whose row a cache would still give.
            if self.session.has_blanks && self.session.cluster.erased() > known {
                return Err(Error::Erased { ids: Vec::new() }.into());
            }
            edge_counts.iter_mut().for_each(Vec::clear);
        }

        let nodes = self.fetch_nodes(sample, disjoint, node_counts)?;
        let edges = self.finish_edges(plan, edge_counts)?;
        self.scratch.fetcher.buffers.note_batch(mapped_arrays(&nodes, &edges));
        let (epoch, lag) = (self.session.epoch, self.session.lag());
        Ok(TypedBatch {
            nodes,
            edges,
            epoch,
            seed,
            missing: Vec::new(),
            erased: self.scratch.blanks.nodes(),
            lag,
            stats: std::mem::take(&mut self.session.stats),
        })
    }

    /// Starts a batch that has only its seeds. Returns `None` if they share one subgraph.
    fn begin(
        &mut self,
        sample: &TypedSample,
        plan: &Plan,
        reads: &[(usize, u64)],
    ) -> Result<Option<Disjoint>, Stop> {
        let (until, time_rules, created) = match sample.subgraphs {
            Subgraphs::AsOf(times, rules) => {
                let [until, created] =
                    self.check_times(&sample.seeds, times, (rules, &plan.reach))?;
                (Some(until), rules, created)
            }
            _ => Default::default(),
        };
        let Scratch { given, lists, labels, forests, relations, .. } = &mut *self.scratch;
        relations.resize_with(plan.relations.len(), Edges::default);
        relations.iter_mut().for_each(Edges::clear);
        let types = &self.session.tables.node_types;
        let seeds_of = |table| {
            let own = lists.iter().filter(move |list| list.0 == table);
            own.flat_map(|list| list.1.clone()).map(|at| (at, given[at]))
        };
        let is_shared = matches!(sample.subgraphs, Subgraphs::Shared);
        if is_shared && reads.len() == 1 {
            labels.resize_with(types.len(), Labels::default);
            for (nodes, labels) in types.iter().zip(labels) {
                let seeds = Vec::from_iter(seeds_of(nodes.table).map(|it| it.1));
                labels.begin(&seeds, &self.session.process.buffers)?;
            }
            return Ok(None);
        }
        forests.resize_with(types.len(), Forest::default);
        let read_of = reads.iter().enumerate().flat_map(|(at, it)| repeat_n(at, it.0));
        let read_of = Vec::from_iter(read_of);
        let ids = sample.seeds.iter().flat_map(|&(table, ids)| {
            let salt = self.session.tables.type_of(table).map_or(0, |nodes| nodes.salt());
            ids.iter().map(move |&id| (salt, NodeId(id)))
        });
        let seed_of = |(at, (salt, id)): (usize, (u64, _))| {
            subgraph_seed(reads[read_of[at]].1 ^ salt, id, until.as_ref().map(|it| it[at]))
        };
        let seeds: Vec<u64> = match is_shared {
            true => reads.iter().map(|it| it.1).collect(),
            false => ids.enumerate().map(seed_of).collect(),
        };
        let in_subgraph = |(at, node): (usize, _)| (if is_shared { read_of[at] } else { at }, node);
        for (nodes, forest) in types.iter().zip(forests) {
            forest.begin(seeds.len(), seeds_of(nodes.table).map(in_subgraph));
        }
        Ok(Some(Disjoint { seeds, until, time_rules, created }))
    }

    /// How many nodes of each type the batch has so far.
    fn node_counts(&self, disjoint: Option<&Disjoint>) -> impl Iterator<Item = usize> {
        let Scratch { labels, forests, .. } = &*self.scratch;
        (0..self.session.tables.node_types.len())
            .map(move |at| nodes(labels, forests, disjoint, at).len())
    }

    /// Has the servers sample neighbors for a hop's frontiers, along every relation in one round.
    fn draw(&mut self, hop: &Hop, invalidations: &[Invalidations]) -> Result<(), Stop> {
        let Scratch { pieces, numbers, labels, forests, relations, .. } = &mut *self.scratch;
        let (session, mut sections, mut outputs) = (&mut self.session, vec![], vec![]);
        // For each type, where its frontier is in the pieces, once a relation has dealt it.
        let mut dealt_at: Vec<Option<Vec<_>>> = vec![None; hop.frontiers.len()];
        let (deadline, mut earlier) =
            (session.deadline, relations.iter().map(|it| it.draws.edges()).sum());
        // A server reads its disk for a few hundred nodes at a time. In the order of their handles, the nodes that need
        // the same page or neighboring ones are among the same few hundred. So a hop reads each page about once.
        let order = if session.expects_disk() { Order::ByRow } else { Order::Given };
        pieces.clear(session.schema.partitions);
        numbers.iter_mut().for_each(Vec::clear);
        for (relation, all) in
            hop.plan.relations.iter().zip(relations).filter(|it| hop.samples(it.0))
        {
            let (range, fanout) =
                (hop.frontiers[relation.target].clone(), relation.fanouts[hop.number]);
            let nodes = nodes(labels, forests, hop.disjoint, relation.target);
            let subgraph_of = hop.disjoint.map(|_| forests[relation.target].subgraph_of());
            all.draws.extend_to(range.end);
            if let Some(((seeds, until), subgraphs)) = hop.times_for(relation).zip(subgraph_of) {
                let asker =
                    |(&node, &at)| (node, seeds[at as usize] ^ relation.salt, until[at as usize]);
                let askers = nodes[range.clone()].iter().zip(&subgraphs[range.clone()]).map(asker);
                let (before, output) = (all.draws.edges(), (&mut all.draws, range.start));
                existing::draw(
                    session,
                    (relation, fanout),
                    &Vec::from_iter(askers),
                    earlier,
                    output,
                )?;
                earlier += all.draws.edges() - before;
                continue;
            }
            // A node's place is its label.
            let numbering = subgraph_of.map(|which| Numbering { which: Some(which), numbers });
            let dealt = match &dealt_at[relation.target] {
                Some(first) => pieces.repeat(first, numbering),
                None => pieces.add_all((nodes, range), order, numbering, &deadline)?,
            };
            dealt_at[relation.target] = Some(dealt.clone());
            let work = Work::Draw { seed: hop.seed ^ relation.salt, fanout };
            sections.push(session.section(relation.table(), work, dealt)?);
            outputs.push(&mut all.draws);
        }
        let Some(first) = sections.first() else { return Ok(()) };
        let mut task =
            Task { invalidations, sections: &sections, ..Task::new(first.work, &pieces.nodes) };
        task.by_weight = hop.plan.relations.iter().any(|it| it.by_weight);
        let seeds;
        if let Some(disjoint) = hop.disjoint {
            // Each section's seed puts back the batch's, and adds its relation's salt.
            seeds = Vec::from_iter(disjoint.seeds.iter().map(|seed| seed ^ hop.seed));
            task.subgraphs = Table { seeds: Some(&seeds), times: disjoint.until.as_deref() };
            (task.numbers, task.time_rules) = (numbers, disjoint.time_rules);
        }
        draws::fetch(session, (task, &pieces.places), earlier, &mut outputs)
    }

    /// Takes the erased nodes out of what a hop has drawn, or fails if the read does not allow that.
    fn take_blanks(&mut self, hop: &Hop) -> Result<(), Stop> {
        if !std::mem::take(&mut self.session.has_blanks) {
            return Ok(());
        }
        let Scratch { relations, blanks, .. } = &mut *self.scratch;
        for (relation, all) in
            hop.plan.relations.iter().zip(relations).filter(|it| hop.samples(it.0))
        {
            let frontier = hop.frontiers[relation.target].clone();
            blanks.take_from(&mut all.draws, frontier, &relation.schema);
        }
        match self.session.spares == Spares::None && blanks.nodes() > 0 {
            true => Err(Error::Erased { ids: Vec::new() }.into()),
            false => Ok(()),
        }
    }

    /// Labels the neighbors that a hop has drawn, and appends how many they are to each relation's `counts`.
    fn label(&mut self, hop: &Hop, counts: &mut [Vec<usize>]) -> Result<(), Stop> {
        let Scratch { labels, forests, relations, .. } = &mut *self.scratch;
        let (buffers, deadline) = (&self.session.process.buffers, &self.session.deadline);
        let mut by_source = Vec::from_iter(hop.frontiers.iter().map(|_| Vec::new()));
        for ((relation, all), counts) in hop.plan.relations.iter().zip(relations).zip(counts) {
            let growth = all.growth(relation.target, hop.frontiers[relation.target].clone());
            counts.push(growth.labels.len());
            by_source[relation.source].extend((!growth.labels.is_empty()).then_some(growth));
        }
        for (source, own) in by_source.iter_mut().enumerate() {
            let team = || self.session.team(own.iter().map(|it| it.labels.len()).sum());
            match hop.disjoint.map(|_| team()) {
                Some(team) => Forest::grow((forests, source), own, team)?,
                None => own
                    .iter_mut()
                    .try_for_each(|growth| labels[source].grow(growth, buffers, deadline))?,
            }
        }
        match self.node_counts(hop.disjoint).sum() {
            ..=MAX_BATCH_NODES => Ok(()),
            _ => Err(Error::too_large().into()),
        }
    }

    /// Fetches each type's ids and groups. `counts` has each type's `num_sampled_nodes`.
    fn fetch_nodes(
        &mut self,
        sample: &TypedSample,
        disjoint: Option<&Disjoint>,
        counts: Vec<Vec<usize>>,
    ) -> Result<Vec<BatchNodes>, Stop> {
        let Scratch { labels, forests, fetcher, device, clock, .. } = &mut *self.scratch;
        let (session, mut wants, mut all) = (&mut self.session, Vec::new(), Vec::new());
        let (schema, until) = (session.tables.clone(), disjoint.and_then(|it| it.until.as_deref()));
        let subgraph_of = |at: usize| disjoint.map(|_| forests[at].subgraph_of());
        let newborn = Vec::from_iter(counts.iter().enumerate().map(|(at, counts)| {
            disjoint
                .map(|it| it.newborn(&forests[at].subgraph_of()[..counts[0]]))
                .unwrap_or_default()
        }));
        let groups_of = |at| {
            Vec::from_iter(
                sample.groups.iter().copied().filter(|&it| schema.type_index(it) == Some(at)),
            )
        };
        for (at, own) in schema.node_types.iter().enumerate() {
            let (nodes, groups) = (nodes(labels, forests, disjoint, at), groups_of(at));
            let as_of = until.map(|times| AsOf {
                times,
                which: subgraph_of(at),
                clock: *clock,
                newborn: &newborn[at],
            });
            let ids = Want { table: own.table, work: Work::Ids, nodes, as_of };
            wants.extend(groups.is_empty().then_some(ids));
            wants.extend(groups.into_iter().map(|table| Want { table, work: Work::Rows, ..ids }));
        }
        let (fetched, assemblies) =
            device.fetch_all((session, fetcher), &wants, disjoint.is_some())?;
        let (mut fetched, mut assemblies) = (fetched.into_iter(), assemblies.into_iter());
        for ((at, own), num_sampled_nodes) in schema.node_types.iter().enumerate().zip(counts) {
            let groups = groups_of(at);
            let assemblies = assemblies.by_ref().take(groups.len()).collect();
            let (mut ids, rows): (Vec<_>, Vec<_>) =
                fetched.by_ref().take(groups.len().max(1)).unzip();
            let (n_id, features) = (ids.remove(0), groups.into_iter().zip(rows).collect());
            let widened = |narrow: &[u32]| {
                let mut batch: Buffer<i64> = fetcher.buffers.take(narrow.len(), Writers::Client)?;
                widen(narrow, &mut batch, &session.deadline).map(|()| batch)
            };
            let batch = subgraph_of(at).map(widened).transpose()?;
            all.push(BatchNodes {
                table: own.table,
                n_id,
                features,
                assemblies,
                batch,
                num_sampled_nodes,
            });
        }
        // No server was asked for the groups of a type without nodes. The replies have brought word of any drop.
        let newest = session.cluster.newest_schema.load();
        let mut groups = sample.groups.iter().filter_map(|&it| newest.group_of(it));
        match groups.find(|it| !it.is_in(session.epoch)) {
            Some(group) => Err(Error::no_features(&group.name, session.epoch).into()),
            None => Ok(all),
        }
    }

    /// Each relation's edges, in the schema's order. `counts` has their `num_sampled_edges`, in the plan's.
    fn finish_edges(&self, plan: &Plan, counts: Vec<Vec<usize>>) -> Result<Vec<BatchEdges>, Error> {
        let Scratch { relations, fetcher, .. } = &*self.scratch;
        let mut all = Vec::from_iter(plan.relations.iter().zip(relations).zip(counts));
        all.sort_by_key(|((relation, _), _)| relation.place);
        let (team, buffers) = (
            self.session.team(relations.iter().map(|it| it.draws.edges()).sum()),
            &fetcher.buffers,
        );
        team.map(all, |((relation, edges), num_sampled_edges), deadline| {
            let (edge_index, values) = edges.finish(&relation.schema, buffers, deadline)?;
            Ok(BatchEdges { table: relation.table(), edge_index, values, num_sampled_edges })
        })
    }
}

/// How many of a batch's arrays are large enough to have mappings.
fn mapped_arrays(nodes: &[BatchNodes], edges: &[BatchEdges]) -> usize {
    let of_nodes = nodes.iter().flat_map(|it| it.batch.iter().chain([&it.n_id]));
    let values = edges.iter().flat_map(|it| [&it.values.time, &it.values.e_id]).flatten();
    let integers = of_nodes.chain(values).chain(edges.iter().map(|it| &it.edge_index));
    let rows = nodes.iter().flat_map(|it| &it.features).map(|it| &it.1);
    let bytes = rows.chain(edges.iter().flat_map(|it| &it.values.edge_attr));
    integers.filter(|it| it.is_mapped()).count() + bytes.filter(|it| it.is_mapped()).count()
}

/// A batch's nodes of one type so far, by label.
fn nodes<'a>(
    labels: &'a [Labels],
    forests: &'a [Forest],
    disjoint: Option<&Disjoint>,
    at: usize,
) -> &'a [Handle] {
    if disjoint.is_some() { forests[at].nodes() } else { labels[at].nodes() }
}
