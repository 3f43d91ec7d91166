//! Fetches rows as of a time, so that a popular node's version crosses the network at most once.
//!
//! A popular node is in many of a batch's subgraphs, at different times, and only its owner knows which
//! of those share a version of its row. So for the [hot](super::hot) rows, the owners are first asked when each
//! version starts. Each version is then taken from the cache or fetched once, and copied to its other *places*,
//! which are the positions in the batch that want it. Other rows seldom repeat, and are simply fetched.
//!
//! If the times lie in one or two steps of `--row-step`, the step names the version, and the owners are asked only
//! when each node was created. None of this is needed for a server on this host, which writes every row in place.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use prefetch_index::prefetch_index;
use shoal_cache::{Output, Version, VersionCache};
use shoal_protocol::Error;
use shoal_protocol::reads::Work;
use shoal_types::{Handle, PartitionId, Schema, Time};

use super::hot::{Hot, Rule, Sieve, Spread};
use super::pieces::Pieces;
use super::session::Session;
use super::tables::Asked;
use super::task::Section;
use crate::options::Deadline;

/// How many rows ahead memory is prefetched.
const AHEAD: usize = 12;

/// For each partition, when the version of each hot row starts.
type Starts = Vec<Vec<Time>>;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct PastRows {
    /// The time as of which each row is wanted, grouped by partition as the nodes are.
    pub times: Vec<Vec<Time>>,
    rule: Rule,
    sieve: Sieve,
    /// The hot rows of the remote partitions, and when their versions start.
    hot: Hot,
    starts: Starts,
    /// What their owners have yet to be asked.
    question: Option<Work>,
    /// Each partition's distinct versions, and where those of one are among them.
    seen: HashMap<Version, u32>,
    distinct: Vec<Vec<Distinct>>,
    distinct_nodes: Vec<Vec<Handle>>,
    /// The rows that were fetched, and that may be cached.
    fetched: Vec<Distinct>,
    /// Pairs of positions in the batch that get the same row: a later one, and the first.
    repeats: Vec<(u32, u32)>,
}

#[derive(Clone, Copy)]
struct Distinct {
    version: Version,
    /// The earliest time and the first place at which it is wanted, and how many places want it.
    time: Time,
    place: u32,
    uses: u32,
}

/// Stands for the start of the zeros that a node has before it is created.
const BEFORE_CREATION: Time = Time::MAX;

impl PastRows {
    /// Sets aside the hot rows of these `partitions`, given that the cache has room for `cached` rows.
    pub fn pick_hot(
        &mut self,
        schema: &Schema,
        (pieces, partitions): (&mut Pieces, &[PartitionId]),
        cached: usize,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let Self { times, sieve, hot, starts, .. } = self;
        let spread = Spread::of(schema, partitions.iter().map(|it| &times[it.index()][..]));
        self.rule = spread.rule(pieces.count(partitions), cached);
        hot.reset(pieces.nodes.len());
        for partition in partitions {
            sieve.take_hot(self.rule, (pieces, times), hot, partition.index(), deadline)?;
        }
        starts.resize_with(hot.times.len(), Vec::new);
        self.question = (!partitions.is_empty()).then_some(Work::RowStarts);
        self.distinct.iter_mut().for_each(Vec::clear);
        self.repeats.clear();
        if let Some(step) = self.question.and(spread.naming_step()) {
            for (starts, times) in starts.iter_mut().zip(&hot.times) {
                starts.clear();
                starts.extend(times.iter().map(|&time| step.floor(time)));
            }
            self.group(deadline)?;
            let nodes = |rows: &Vec<Distinct>| rows.iter().map(|it| it.version.node).collect();
            self.distinct_nodes = self.distinct.iter().map(nodes).collect();
            self.question = Some(Work::Created);
        }
        Ok(())
    }

    /// If the owners of the hot rows must be asked for this `work`: the nodes and the times to ask about, and where the answers go.
    pub fn question(&mut self, work: Work, of: &Section) -> Option<(Asked<'_>, &mut Starts)> {
        let (nodes, times) = match self.question.filter(|&it| it == work)? {
            Work::Created => (&self.distinct_nodes, None),
            _ => (&self.hot.nodes, Some(&self.hot.times[..])),
        };
        self.starts.iter_mut().for_each(Vec::clear);
        let section = Section::new(of.table, of.schema.clone(), work, Vec::new());
        Some((Asked { section, nodes, places: &[], times }, &mut self.starts))
    }

    /// Takes in the answers to its question, if that was for this `work`.
    pub fn answered(&mut self, work: Work, clock: Time, deadline: &Deadline) -> Result<(), Error> {
        match self.question.take_if(|it| *it == work) {
            None => {}
            // A step names no version for a row that is wanted from before its node's creation, since that step has
            // both zeros and the first row. Nor does it while a slower feed may yet give the node another first row.
            Some(Work::Created) => {
                let mut rows = self.distinct.iter().flatten().zip(self.starts.iter().flatten());
                let is_any_unborn = rows.any(|(row, &created)| row.time.min(clock) < created);
                self.question = is_any_unborn.then_some(Work::RowStarts);
                // A node that has begun again after a gap keeps its handle, and may have had another row in that step.
                let rows = self.distinct.iter_mut().flatten().zip(self.starts.iter().flatten());
                rows.for_each(|(row, &created)| row.version.start = row.version.start.max(created));
            }
            Some(_) => self.group(deadline)?,
        }
        Ok(())
    }

    /// Puts the hot rows back into the pieces, but for those that appear earlier in the batch, and those that
    /// the cache can put in `x`. `clock` is the graph's at the request's epoch.
    pub fn reduce(
        &mut self,
        session: &mut Session,
        pieces: &mut Pieces,
        (cache, clock): (Option<&VersionCache>, Time),
        (ids, x): (&mut [i64], &impl Output),
    ) -> Result<(), Error> {
        let (Self { times, rule, distinct, fetched, .. }, _turn) = (self, x.taking());
        fetched.clear();
        for (partition, distinct) in distinct.iter().enumerate() {
            let (places, times) = (&mut pieces.places[partition], &mut times[partition]);
            for (at, &row) in distinct.iter().enumerate() {
                session.deadline.check_at(at)?;
                // A version that starts at the graph's clock or later may yet be replaced by a write,
                // so it is not cached.
                if let Some(cache) = cache.filter(|_| row.version.start < clock) {
                    if let Some([soon, .., later]) = distinct.get(at + AHEAD..at + 2 * AHEAD) {
                        cache.prefetch(later.version);
                        cache.prefetch_row(soon.version, x);
                        prefetch_index(&*ids, soon.place as usize);
                    }
                    if let Some(id) = cache.get(row.version, row.uses, x, row.place as usize) {
                        ids[row.place as usize] = id;
                        session.stats.rows_from_cache += u64::from(row.uses);
                        continue;
                    }
                    fetched
                        .extend(rule.is_worth_caching(row.version.node, row.uses).then_some(row));
                }
                pieces.nodes[partition].push(row.version.node);
                places.push(row.place);
                times.push(row.time);
            }
        }
        // A read of the cache that raced with a write to it counts as a miss, but may have left bytes
        // on their way to `x`. Flush them now, so that they cannot overwrite the right row later.
        x.publish();
        Ok(())
    }

    /// Finds the distinct versions among the hot rows, and their repeats, by their `starts`.
    fn group(&mut self, deadline: &Deadline) -> Result<(), Error> {
        let Self { hot, starts, seen, distinct, repeats, .. } = self;
        repeats.clear();
        distinct.resize_with(hot.nodes.len(), Vec::new);
        for (partition, distinct) in distinct.iter_mut().enumerate() {
            seen.clear();
            distinct.clear();
            for (at, (&node, &start)) in
                hot.nodes[partition].iter().zip(&starts[partition]).enumerate()
            {
                deadline.check_at(at)?;
                let (time, place) = (hot.times[partition][at], hot.places[partition][at]);
                let version =
                    Version { node, start: if start > time { BEFORE_CREATION } else { start } };
                match seen.entry(version) {
                    Entry::Occupied(first) => {
                        let first = &mut distinct[*first.get() as usize];
                        (first.uses, first.time) = (first.uses + 1, first.time.min(time));
                        repeats.push((place, first.place));
                    }
                    Entry::Vacant(entry) => {
                        entry.insert(distinct.len() as u32);
                        distinct.push(Distinct { version, time, place, uses: 1 });
                    }
                }
            }
        }
        Ok(())
    }

    /// Once the remaining rows have arrived, fills in the repeats, and offers the new rows to the cache.
    pub fn complete(
        &self,
        cache: Option<&VersionCache>,
        ids: &mut [i64],
        x: &impl Output,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        for (at, &(place, first)) in self.repeats.iter().enumerate() {
            deadline.check_at(at)?;
            if let Some(&(place, first)) = self.repeats.get(at + AHEAD) {
                x.prefetch_place(first as usize);
                [place, first].into_iter().for_each(|at| prefetch_index(&*ids, at as usize));
            }
            ids[place as usize] = ids[first as usize];
            x.repeat(place as usize, first as usize);
        }
        let Some(cache) = cache else { return Ok(()) };
        let _turn = x.giving();
        for (at, row) in self.fetched.iter().enumerate() {
            deadline.check_at(at)?;
            if let Some(later) = self.fetched.get(at + AHEAD) {
                cache.prefetch(later.version);
                x.prefetch_place(later.place as usize);
            }
            let place = row.place as usize;
            cache.offer(row.version, row.uses, ids[place], x, place);
        }
        Ok(())
    }
}
