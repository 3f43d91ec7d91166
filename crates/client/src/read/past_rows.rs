//! Fetches rows as of a time, so that a popular node's version crosses the network at most once.
//!
//! A popular node is in many of a batch's subgraphs, at different times, and only its owner knows which
//! of those share a version of its row. So for the [hot](super::hot) rows, the owners are first asked when each
//! version starts. Each version is then taken from the cache or fetched once, and copied to its other *places*,
//! which are the positions in the batch that want it. Other rows seldom repeat, and are simply fetched.
//!
//! If the times lie in one or two steps of `--row-step`, the step names the version, and nobody is asked. None
//! of this is needed for a server on this host, which writes every row in place.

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
    /// One partition's distinct versions, and where each is in `distinct`.
    seen: HashMap<Version, u32>,
    distinct: Vec<Distinct>,
    /// The rows that were fetched, and that may be cached.
    fetched: Vec<Distinct>,
    /// Pairs of positions in the batch that get the same row: a later one, and the first.
    repeats: Vec<(u32, u32)>,
}

#[derive(Clone, Copy)]
struct Distinct {
    version: Version,
    /// A time and a place at which it is wanted, and how many places want it.
    time: Time,
    place: u32,
    uses: u32,
}

/// Stands for the start of a node's first row, when that row is read as of a time before the node was
/// created. That can happen to a seed node of a `LinkNeighborLoader`. The real start would not identify
/// the row, since the second version may start at the same time as the first.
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
        let Self { times, clock, sieve, hot, starts, seen, distinct, fetched, repeats } = self;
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
        if let Some(step) = spread.naming_step() {
            starts.resize_with(hot.times.len(), Vec::new);
            for (starts, times) in starts.iter_mut().zip(&hot.times) {
                starts.clear();
                starts.extend(times.iter().map(|time| time.saturating_sub(time.rem_euclid(step))));
            }
        } else {
            row_starts(session, Task::new(Work::RowStarts, &hot.nodes), &hot.times, starts)?;
        }

        for partition in remote.iter().map(|partition| partition.index()) {
            seen.clear();
            distinct.clear();
            for (at, (&node, &start)) in
                hot.nodes[partition].iter().zip(&starts[partition]).enumerate()
            {
                session.deadline.check_at(at)?;
                let (time, place) = (hot.times[partition][at], hot.places[partition][at]);
                let version =
                    Version { node, start: if start > time { BEFORE_CREATION } else { start } };
                match seen.entry(version) {
                    Entry::Occupied(first) => {
                        let first = &mut distinct[*first.get() as usize];
                        first.uses += 1;
                        repeats.push((place, first.place));
                    }
                    Entry::Vacant(entry) => {
                        entry.insert(distinct.len() as u32);
                        distinct.push(Distinct { version, time, place, uses: 1 });
                    }
                }
            }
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

/// Asks when the version of each node's row that is valid at its time began. Leaves the answers in
/// `starts`, and returns the graph's clock at this epoch, or [`Time::MIN`] if there are no nodes to ask
/// about.
pub fn row_starts(
    session: &mut Session,
    task: Task,
    times: &[Vec<Time>],
    starts: &mut Vec<Vec<Time>>,
) -> Result<Time, Stop> {
    starts.resize_with(times.len(), Vec::new);
    starts.iter_mut().for_each(Vec::clear);
    let mut clock = Time::MIN;
    session.round(
        Task { times: Some(times), ..task },
        &mut |Chunk { partition, nodes, mut body, .. }| {
            let numbers = take_array(&mut body, 1 + nodes.len())?;
            clock = Time::from_le_bytes(numbers[0]);
            starts[partition.index()].extend(numbers[1..].iter().copied().map(Time::from_le_bytes));
            Ok(())
        },
    )?;
    Ok(clock)
}
