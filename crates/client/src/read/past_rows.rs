//! Fetches rows as of a time, so that a popular node's version crosses the network at most once.
//!
//! The [hot](super::hot) rows are first looked for in the cache, by their nodes and times. A trainer that keeps to one
//! partition and one day finds nearly all of them there, and asks no server about them.
//!
//! Of those that are left, only the owners know which share a version. So they are asked when each version starts and ends.
//! Each version is then taken from the cache or fetched once, and copied to its other *places*,
//! which are the positions in the batch that want it. Other rows seldom repeat, and are simply fetched.
//!
//! None of this is needed for a server on this host, which writes every row in place.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use itertools::izip;
use prefetch_index::prefetch_index;
use shoal_cache::{Output, PastPiece, Shelf, Version, VersionCache};
use shoal_protocol::Error;
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::reads::Work;
use shoal_types::{Handle, PartitionId, Schema, Time};

use super::hot::{Hot, Rule, Sieve, Spread};
use super::pieces::Pieces;
use super::session::Session;
use super::tables::Asked;
use super::task::{Chunk, Section};
use crate::options::Deadline;
use crate::thrift::Thrift;

/// How many rows ahead memory is prefetched.
const AHEAD: usize = 12;

/// What the owners have said of the hot rows' versions.
#[derive(Default)]
pub struct Spans {
    /// For each partition, when the version of each row starts, and when it ends if its server has said so.
    rows: Vec<Vec<(Time, Option<Time>)>>,
}

impl Spans {
    /// Takes a chunk of the answer to [`PastRows::question`].
    pub fn take(
        &mut self,
        Chunk { partition, nodes, mut body, .. }: Chunk,
    ) -> Result<(), Malformed> {
        let starts = &take_array(&mut body, 1 + nodes.len())?[1..];
        let ends = if body.is_empty() { &[] } else { take_array(&mut body, nodes.len())? };
        let span =
            |at| (Time::from_le_bytes(starts[at]), ends.get(at).copied().map(Time::from_le_bytes));
        self.rows[partition.index()].extend((0..nodes.len()).map(span));
        Ok(())
    }
}

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct PastRows {
    /// Which of the request's times each row has, grouped by partition as the nodes are.
    pub numbers: Vec<Vec<u32>>,
    spread: Spread,
    rule: Rule,
    sieve: Sieve,
    /// The hot rows of the remote partitions that the cache has not given yet.
    hot: Hot,
    spans: Spans,
    /// The distinct versions of one partition, and where each is among them.
    distinct: Vec<Distinct>,
    seen: HashMap<(Handle, Time), u32>,
    /// The rows to offer the cache, and where it is to keep them.
    offers: Vec<(Distinct, Shelf)>,
    /// Pairs of positions in the batch that get the same row: a later one, and the first.
    repeats: Vec<(u32, u32)>,
}

#[derive(Clone, Copy)]
struct Distinct {
    /// It has no times if it cannot be cached.
    version: Version,
    /// The first place that wants it, which time that has, and how many places want it.
    place: u32,
    number: u32,
    uses: u32,
}

/// Stands for the start of the zeros that a node has before it is created.
const BEFORE_CREATION: Time = Time::MAX;

/// The cache and the times of one request.
#[derive(Clone, Copy)]
pub struct Past<'a> {
    pub cache: Option<&'a VersionCache>,
    /// Says whether a search for repeats pays.
    pub thrift: &'a Thrift,
    pub schema: &'a Schema,
    pub times: &'a [Time],
    /// The graph's clock at the request's epoch. A row as of that time or later may yet be replaced by a write.
    pub clock: Time,
}

impl PastRows {
    /// Takes the hot rows of these `partitions` out of the pieces, and fills in those that the cache has for their times.
    pub fn set_aside(
        &mut self,
        (session, past): (&mut Session, Past),
        (pieces, partitions): (&mut Pieces, &[PartitionId]),
        (ids, x): (&mut [i64], &impl Output),
    ) -> Result<(), Error> {
        let Self { numbers, spread, rule, sieve, hot, .. } = self;
        spread.measure(past.schema, past.times, past.clock);
        let cached = past.cache.map_or(0, VersionCache::rows);
        *rule = spread.rule((pieces, partitions), cached, past.thrift);
        hot.reset(pieces.nodes.len());
        for partition in partitions.iter().map(|it| it.index()) {
            sieve.take_hot(rule, (pieces, numbers), hot, partition, &session.deadline)?;
            let Some(cache) = past.cache else { continue };
            let (count, _turn) = (hot.nodes[partition].len(), x.taking());
            for starts in spread.guesses() {
                session.deadline.check()?;
                let (nodes, places) = (&mut hot.nodes[partition], &mut hot.places[partition]);
                let piece = PastPiece { nodes, places, numbers: &mut hot.numbers[partition] };
                cache.serve(piece, (spread.settled(), starts), (ids, x));
            }
            session.stats.rows_from_cache += (count - hot.nodes[partition].len()) as u64;
        }
        if !spread.is_worth_asking(hot.nodes.iter().map(Vec::len).sum(), rule) {
            for partition in partitions.iter().map(|it| it.index()) {
                pieces.nodes[partition].append(&mut hot.nodes[partition]);
                pieces.places[partition].append(&mut hot.places[partition]);
                numbers[partition].append(&mut hot.numbers[partition]);
            }
            hot.sifted = 0;
        }
        Ok(())
    }

    /// The nodes whose owners must be asked for [`Work::RowStarts`], if there are any, and where the answers go.
    pub fn question(&mut self, of: &Section) -> Option<(Asked<'_>, &mut Spans)> {
        let Self { hot: Hot { nodes, numbers, .. }, spans, .. } = self;
        spans.rows.resize_with(nodes.len(), Vec::new);
        spans.rows.iter_mut().for_each(Vec::clear);
        let section = Section::new(of.table, of.schema.clone(), Work::RowStarts, Vec::new());
        let asked = Asked { section, nodes, places: &[], numbers };
        nodes.iter().any(|it| !it.is_empty()).then_some((asked, spans))
    }

    /// Puts the hot rows back into the pieces, but for those that appear earlier in the batch, and those that
    /// the cache can put in `x`.
    pub fn reduce(
        &mut self,
        (session, past): (&mut Session, Past),
        pieces: &mut Pieces,
        (ids, x): (&mut [i64], &impl Output),
    ) -> Result<(), Error> {
        self.offers.clear();
        self.repeats.clear();
        let horizon = session.tables.horizon(session.epoch, past.clock);
        let (mut saved, _turn) = (self.hot.sifted, x.taking());
        for partition in 0..self.hot.nodes.len() {
            self.group(partition, (past, horizon), &session.deadline)?;
            let Self { numbers, spread, rule, distinct, offers, .. } = self;
            for (at, &row) in distinct.iter().enumerate() {
                session.deadline.check_at(at)?;
                let Version { node, start, end } = row.version;
                if let Some(cache) = past.cache.filter(|_| start <= end) {
                    if let Some([soon, .., later]) = distinct.get(at + AHEAD..at + 2 * AHEAD) {
                        cache.prefetch(later.version);
                        cache.prefetch_row(soon.version, x);
                        prefetch_index(&*ids, soon.place as usize);
                    }
                    let offer =
                        |was_hidden| (row, spread.shelf(row.version, row.number, was_hidden));
                    if let Some(id) = cache.get(row.version, row.uses, x, row.place as usize) {
                        ids[row.place as usize] = id;
                        session.stats.rows_from_cache += u64::from(row.uses);
                        offers.extend(
                            (spread.recurs() && rule.is_low(partition, node)).then(|| offer(true)),
                        );
                        continue;
                    }
                    offers.extend(
                        rule.is_worth_caching(partition, node, row.uses).then(|| offer(false)),
                    );
                }
                saved = saved.saturating_sub(usize::from(!rule.is_low(partition, node)));
                pieces.nodes[partition].push(node);
                pieces.places[partition].push(row.place);
                numbers[partition].push(row.number);
            }
        }
        self.rule.learn(past.thrift, (self.hot.sifted, saved), past.schema.row_bytes());
        // A read of the cache that raced with a write to it counts as a miss, but may have left bytes
        // on their way to `x`. Flush them now, so that they cannot overwrite the right row later.
        x.publish();
        Ok(())
    }

    /// Finds the distinct versions among a partition's hot rows, and their repeats.
    fn group(
        &mut self,
        partition: usize,
        (past, horizon): (Past, Time),
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let Self { hot, spans, seen, distinct, repeats, .. } = self;
        seen.clear();
        distinct.clear();
        let may_begin_again = past.schema.all_rules().any(|it| it.drop_idle);
        let rows = izip!(&hot.nodes[partition], &hot.places[partition], &hot.numbers[partition]);
        for (at, ((&node, &place, &number), &(start, end))) in
            rows.zip(&spans.rows[partition]).enumerate()
        {
            deadline.check_at(at)?;
            let time = past.times[number as usize];
            let start = if start > time { BEFORE_CREATION } else { start };
            match seen.entry((node, start)) {
                Entry::Occupied(first) => {
                    let first = &mut distinct[*first.get() as usize];
                    first.uses += 1;
                    repeats.push((place, first.place));
                }
                Entry::Vacant(entry) => {
                    entry.insert(distinct.len() as u32);
                    // A node that was idle may begin again with the same handle, and the spans of its two lives must not
                    // meet. Only a server that gives an end sees to that, and only from the horizon on.
                    let end = end.or((!may_begin_again).then_some(time));
                    let version = match end.zip(past.clock.checked_sub(1)) {
                        Some((end, last)) if may_begin_again => {
                            Version { node, start: start.max(horizon), end: end.min(last) }
                        }
                        Some((end, last)) => Version { node, start, end: end.min(last) },
                        None => Version { node, start: Time::MAX, end: Time::MIN },
                    };
                    distinct.push(Distinct { version, place, number, uses: 1 });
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
        for (at, &(row, shelf)) in self.offers.iter().enumerate() {
            deadline.check_at(at)?;
            if let Some((later, _)) = self.offers.get(at + AHEAD) {
                cache.prefetch(later.version);
                x.prefetch_place(later.place as usize);
            }
            let place = row.place as usize;
            cache.offer((row.version, shelf), row.uses, ids[place], x, place);
        }
        Ok(())
    }
}
