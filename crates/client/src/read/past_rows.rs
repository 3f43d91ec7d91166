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
use shoal_cache::{Version, VersionCache};
use shoal_memory::Matrix;
use shoal_protocol::Error;
use shoal_protocol::frames::take_array;
use shoal_protocol::reads::Work;
use shoal_types::{PartitionId, Time};

use super::hot::{Hot, Sieve, Spread};
use super::pieces::Pieces;
use super::session::{Session, Stop};
use super::task::{Chunk, Task};
use crate::options::Deadline;

/// How many rows ahead memory is prefetched.
const AHEAD: usize = 12;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct PastRows {
    /// The time as of which each row is wanted, grouped by partition as the nodes are.
    pub times: Vec<Vec<Time>>,
    /// The graph's clock at the request's epoch.
    pub clock: Time,
    sieve: Sieve,
    /// The hot rows of the remote partitions, and when their versions start.
    hot: Hot,
    starts: Vec<Vec<Time>>,
    /// Each partition's distinct versions, and where those of one are among them.
    seen: HashMap<Version, u32>,
    distinct: Vec<Vec<Distinct>>,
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
    /// Removes from the `remote` partitions' requests every hot row that appears earlier in the batch,
    /// and every one that the cache can put in `x`.
    pub fn reduce(
        &mut self,
        session: &mut Session,
        pieces: &mut Pieces,
        remote: &[PartitionId],
        cache: Option<&VersionCache>,
        (ids, x): (&mut [i64], &Matrix),
    ) -> Result<(), Stop> {
        let Self { times, sieve, hot, fetched, repeats, .. } = self;
        fetched.clear();
        repeats.clear();
        if remote.is_empty() {
            return Ok(());
        }
        let spread = Spread::of(&session.schema, remote.iter().map(|it| &times[it.index()][..]));
        let rule = spread.rule(pieces.count(remote), cache.map_or(0, VersionCache::rows));
        hot.reset(pieces.nodes.len());
        for partition in remote.iter().map(|partition| partition.index()) {
            sieve.take_hot(rule, (pieces, times), hot, partition, &session.deadline)?;
        }
        if !spread.naming_step().map_or(Ok(false), |step| self.group_by_step(session, step))? {
            let Self { hot, starts, .. } = self;
            row_starts(session, Task::new(Work::RowStarts, &hot.nodes), Some(&hot.times), starts)?;
            self.group(&session.deadline)?;
        }

        let Self { times, clock, distinct, fetched, .. } = self;
        for (partition, distinct) in distinct.iter().enumerate() {
            let (places, times) = (&mut pieces.places[partition], &mut times[partition]);
            for (at, &row) in distinct.iter().enumerate() {
                session.deadline.check_at(at)?;
                // A version that starts at the graph's clock or later may yet be replaced by a write,
                // so it is not cached.
                if let Some(cache) = cache.filter(|_| row.version.start < *clock) {
                    distinct.get(at + AHEAD).inspect(|later| cache.prefetch(later.version));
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

    /// Groups the hot rows by their steps. Returns false if one is wanted as of a time before its node's creation,
    /// since a step then has both zeros and the first row.
    fn group_by_step(
        &mut self,
        session: &mut Session,
        step: &shoal_types::RowSteps,
    ) -> Result<bool, Stop> {
        self.starts.resize_with(self.hot.times.len(), Vec::new);
        for (starts, times) in self.starts.iter_mut().zip(&self.hot.times) {
            starts.clear();
            starts.extend(times.iter().map(|&time| step.floor(time)));
        }
        self.group(&session.deadline)?;
        let nodes =
            self.distinct.iter().map(|rows| rows.iter().map(|it| it.version.node).collect());
        let (nodes, created) = (Vec::from_iter(nodes), &mut self.starts);
        row_starts(session, Task::new(Work::Created, &nodes), None, created)?;
        Ok(self
            .distinct
            .iter()
            .flatten()
            .zip(created.iter().flatten())
            .all(|(row, &at)| at <= row.time))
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
        x: &Matrix,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        x.publish();
        for (at, &(place, first)) in self.repeats.iter().enumerate() {
            deadline.check_at(at)?;
            self.repeats.get(at + AHEAD).inspect(|later| x.prefetch(later.1 as usize));
            ids[place as usize] = ids[first as usize];
            x.put_from(place as usize, x, first as usize);
        }
        let Some(cache) = cache else { return Ok(()) };
        for (at, row) in self.fetched.iter().enumerate() {
            deadline.check_at(at)?;
            self.fetched.get(at + AHEAD).inspect(|later| cache.prefetch(later.version));
            let place = row.place as usize;
            cache.offer(row.version, row.uses, ids[place], x, place);
        }
        Ok(())
    }
}

/// Asks when the version of each node's row that is valid at its time began, or when each node was created.
fn row_starts(
    session: &mut Session,
    task: Task,
    times: Option<&[Vec<Time>]>,
    starts: &mut Vec<Vec<Time>>,
) -> Result<(), Stop> {
    starts.resize_with(session.schema.partitions as usize, Vec::new);
    starts.iter_mut().for_each(Vec::clear);
    session.round(Task { times, ..task }, &mut |Chunk { partition, nodes, mut body, .. }| {
        let numbers = take_array(&mut body, 1 + nodes.len())?;
        starts[partition.index()].extend(numbers[1..].iter().copied().map(Time::from_le_bytes));
        Ok(())
    })
}
