//! Asks the graph whether it already has the edges of new files.
//!
//! The saved order has only samples of a file, and in the end forgets it. The graph has every edge. So the edges of
//! a new file are looked up, if their ids or times tell them apart. One that is later than all that the feed has
//! written is new, and needs no look.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use anyhow::Result;
use shoal_client::{Call, Client, Error, Source, Subgraphs, Time, TimeRules, TypedSample};
use shoal_import::source::Tables;

use super::input::{PieceSource, Standing, read_piece};
use super::order::Placed;
use super::record::{NO_HINT, Record};
use super::repeats::{Latest, latest, repeated};
use super::tally::FEW_EDGES;
use super::target::Target;
use crate::patience::patiently;

/// About the most files and the most edges that one run looks for in whole lists. Beyond that it takes a sample.
const MOST_FILES: usize = 256;
const MOST_EDGES: usize = 1024;
/// The most neighbors that are read of one list, and about the most in one run.
const MOST_NEIGHBORS: usize = 1 << 20;
const MOST_IN_ALL: usize = 8 << 20;

pub struct Lookup<'a> {
    pub client: &'a Client,
    pub patience: Duration,
}

/// Edges, by their [hashes](Record::hash).
type Edges = BTreeMap<u64, Record>;

impl Lookup<'_> {
    /// Fails if a new piece repeats edges of the graph. Of the `groups`, so many records are `written`.
    pub fn check(
        &self,
        source: &Tables,
        schema: &Target,
        groups: &[Placed],
        written: u64,
    ) -> Result<()> {
        let latest = latest(schema, groups);
        let unwritten = groups.iter().filter(|it| written > 0 && it.start >= written);
        let pieces = Vec::from_iter(unwritten.flat_map(|it| &it.sources).filter(|it| {
            let (has_ids, earliest) = (it.contents.has_ids(), it.contents.earliest);
            let may_be_old = earliest <= latest.time && (has_ids || earliest < latest.known_at);
            it.standing == Standing::New && it.contents.is_of_edges() && may_be_old
        }));
        if pieces.is_empty() {
            return Ok(());
        }
        let all =
            pieces.iter().copied().filter(|it| schema.timed.is_some() && it.contents.has_ids());
        let pieces = pieces.iter().step_by(pieces.len().div_ceil(MOST_FILES));
        let share = MOST_EDGES / pieces.len();
        let suspects = pieces.map(|&it| Ok((it, suspects(source, schema, it, latest, share)?)));
        let suspects = suspects.collect::<Result<Vec<_>>>()?;
        let found = self.find(schema, &suspects.iter().flat_map(|it| it.1.clone()).collect())?;
        let old = suspects.iter().find(|(from, edges)| are_old(from, edges, &found, latest));
        let mut old = old.map(|it| it.0);
        for from in all {
            if old.is_none() && self.has_any_on_time(source, schema, from, latest)? {
                old = Some(from);
            }
        }
        old.and_then(|it| it.file.as_ref()).map_or(Ok(()), |file| Err(repeated(file)))
    }

    /// Whether the graph has any edge of a piece with ids at that edge's own time. Those are cheap to find, so it takes no sample.
    fn has_any_on_time(
        &self,
        source: &Tables,
        schema: &Target,
        from: &PieceSource,
        latest: Latest,
    ) -> Result<bool> {
        let (mut edges, mut has_any) = (Edges::new(), Ok(false));
        let mut look_up = |edges: &Edges| {
            if has_any == Ok(false) && have_own_ids(edges) {
                has_any = patiently(self.patience, || self.has_any_of(schema, edges));
            }
        };
        read_piece(source, from, schema, |edge| {
            if edge.time() <= latest.time {
                edges.insert(edge.hash(), edge);
            }
            if edges.len() == MOST_EDGES {
                look_up(&std::mem::take(&mut edges));
            }
        })?;
        look_up(&edges);
        Ok(has_any?)
    }

    fn has_any_of(&self, schema: &Target, edges: &Edges) -> Result<bool, Error> {
        let lists = BTreeSet::from_iter(edges.values().filter_map(|edge| match *edge {
            Record::Edge { dst, .. } => Some((edge.known_at()?, dst)),
            Record::Row { .. } => None,
        }));
        let (mut times, mut ends): (Vec<_>, Vec<_>) = lists.into_iter().unzip();
        while !ends.is_empty() {
            let most = MOST_NEIGHBORS.min(MOST_IN_ALL / ends.len());
            match self.sample(schema, &ends, &times, most as i32) {
                // The earliest have left the window.
                Err(Error::TimeExpired(_)) => {
                    let horizon = self.horizon(schema)?;
                    let expired = times.partition_point(|&it| Some(it) < horizon).max(1);
                    (times, ends) = (times.split_off(expired), ends.split_off(expired));
                }
                found => return Ok(found?.iter().any(|hash| edges.contains_key(hash))),
            }
        }
        Ok(false)
    }

    fn horizon(&self, schema: &Target) -> Result<Option<Time>, Error> {
        let clock = Source::Live(self.client.clone()).clock(&Call::default())?;
        Ok(schema.timed.map(|_| schema.next_horizon(clock)))
    }

    /// The hashes of those `edges` that the graph has.
    fn find(&self, schema: &Target, edges: &Edges) -> Result<HashSet<u64>> {
        patiently(self.patience, || self.client.catch_up(&Call::default()))?;
        let mut found = HashSet::new();
        // An edge lies at its own time in its list, unless it was late.
        let times: [fn(&Record) -> Option<Time>; 2] =
            [Record::time, |it| it.known_at().filter(|_| it.known_at() != it.time())];
        for time_of in times.map(Some).into_iter().chain([None]) {
            let missing = edges.iter().filter(|it| !found.contains(it.0));
            let lists = BTreeSet::from_iter(missing.filter_map(|(_, edge)| match *edge {
                Record::Edge { dst, .. } => {
                    time_of.map_or(Some((dst, None)), |it| Some((dst, Some(it(edge)?))))
                }
                Record::Row { .. } => None,
            }));
            let most = MOST_NEIGHBORS.min(MOST_IN_ALL / lists.len().max(1));
            for (dst, time) in lists {
                let list = patiently(self.patience, || self.read(schema, dst, time, most as i32))?;
                found.extend(list.into_iter().filter(|hash| edges.contains_key(hash)));
            }
        }
        Ok(found)
    }

    /// The hashes of at `most` so many edges that end at `dst`, and that became known at `time` if that is given.
    fn read(
        &self,
        schema: &Target,
        dst: i64,
        time: Option<Time>,
        most: i32,
    ) -> Result<Vec<u64>, Error> {
        match self.sample(schema, &[dst], time.as_slice(), most) {
            Err(Error::TimeExpired(_)) => Ok(Vec::new()),
            hashes => hashes,
        }
    }

    /// The same for several `seeds`, each at one of the `times` unless there are none.
    fn sample(
        &self,
        schema: &Target,
        seeds: &[i64],
        times: &[Time],
        most: i32,
    ) -> Result<Vec<u64>, Error> {
        let (relation, fanouts) = (schema.relation(), [most]);
        let at_its_time = TimeRules { window: Some(0), ..TimeRules::default() };
        let sample = TypedSample {
            seeds: vec![(relation.target, seeds)],
            fanouts: vec![(relation.table, &fanouts)],
            subgraphs: if times.is_empty() {
                Subgraphs::Shared
            } else {
                Subgraphs::AsOf(times, at_its_time)
            },
            zeros_for_missing: true,
            ..TypedSample::default()
        };
        let batch = Source::Live(self.client.clone()).sample_typed(&sample, &Call::default())?;
        let nodes = |table| batch.nodes.iter().find(|it| it.table == table);
        let edges = batch.edges.iter().find(|it| it.table == relation.table);
        let ((sources, targets), edges) = nodes(relation.source)
            .zip(nodes(relation.target))
            .zip(edges)
            .expect("a batch has every table");
        let ((ends, lists), values) =
            (edges.edge_index.split_at(edges.edge_index.len() / 2), &edges.values);
        let width = schema.attr_bytes();
        let edges = ends.iter().enumerate().map(|(at, &end)| Record::Edge {
            src: sources.n_id[end as usize],
            dst: targets.n_id[lists[at] as usize],
            time: schema.timed.and(values.time.as_ref()).map(|it| it[at]),
            known_at: None,
            attr: values
                .edge_attr
                .as_ref()
                .map(|it| it[at * width..][..width].into())
                .unwrap_or_default(),
            e_id: values.e_id.as_ref().map(|it| it[at]),
            near: [NO_HINT; 2],
            first_rows: Vec::new(),
        });
        Ok(edges.map(|it| it.hash()).collect())
    }
}

/// The edges of a piece that are no later than the feed's `latest`: its samples, and `share` with the least hashes.
fn suspects(
    source: &Tables,
    schema: &Target,
    from: &PieceSource,
    latest: Latest,
    share: usize,
) -> Result<Edges> {
    let mut edges = Edges::new();
    read_piece(source, from, schema, |edge| {
        if edge.time() <= latest.time {
            edges.insert(edge.hash(), edge);
        }
        if edges.len() > share {
            edges.pop_last();
        }
    })?;
    edges.extend(from.contents.samples().filter(|it| it.1.time() <= latest.time).cloned());
    Ok(edges)
}

/// Whether enough of a piece's `suspects` were `found` to show that it repeats old edges. With ids, one is enough.
/// Without them two payments may look alike, so it takes the whole piece, or most of its late edges.
fn are_old(from: &PieceSource, suspects: &Edges, found: &HashSet<u64>, latest: Latest) -> bool {
    if from.contents.has_ids() && have_own_ids(suspects) {
        return suspects.keys().any(|it| found.contains(it));
    }
    let late = Vec::from_iter(suspects.iter().filter(|it| latest.is_past(it.1)));
    let repeats = late.iter().filter(|it| found.contains(it.0)).count();
    let mut all = suspects.keys().chain(from.contents.samples().map(|it| &it.0));
    (repeats > 0 && all.all(|it| found.contains(it)))
        || (repeats > FEW_EDGES as usize && 4 * repeats >= 3 * late.len())
}

/// A payment may share its id with its fee. Ids that more edges share are only labels.
fn have_own_ids(edges: &Edges) -> bool {
    2 * HashSet::<_>::from_iter(edges.values().map(Record::e_id)).len() >= edges.len()
}
