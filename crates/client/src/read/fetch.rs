//! The last step of a request, which puts each node's id and row into the arrays that the caller gets.
//!
//! A row comes by the cheapest of three ways. If a server on this host holds its partition, that server
//! writes it in place. Otherwise the cache may have it. Failing that, it comes over the network.
//!
//! A node's *place* is its position in those arrays.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use prefetch_index::prefetch_index;
use shoal_cache::{Cache, Piece, Price, Visit};
use shoal_memory::{Matrix, fetch_ahead, fetched_ahead};
use shoal_protocol::Error;
use shoal_protocol::frames::Malformed;
use shoal_protocol::limits::MAX_BATCH_ROW_BYTES;
use shoal_protocol::reads::Work;
use shoal_types::{Handle, NodeId, PartitionId, Time};

use super::invalidations::Invalidations;
use super::past_rows::PastRows;
use super::pieces::Pieces;
use super::session::{Session, Stop};
use super::task::{Chunk, Task};
use crate::batch::TimeRules;
use crate::buffer::{Buffer, Pool, Writers};
use crate::process::lock;

/// While ids are being stored, the place of the one this many nodes ahead is prefetched.
const AHEAD: usize = 32;

/// The id of each node, and the matrix of their rows.
type Fetched = (Buffer<i64>, Buffer<u8>);

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Fetcher {
    /// Where the arrays of the present request's result come from.
    pub buffers: Arc<Pool>,
    pieces: Pieces,
    visit: Visit,
    pub past: PastRows,
}

impl Fetcher {
    /// The ids and the rows of no nodes.
    pub fn nothing(&self) -> Result<Fetched, Stop> {
        Ok((self.buffers.take(0, Writers::Client)?, self.buffers.take(0, Writers::Client)?))
    }

    /// The ids of `nodes`, and if `features` their newest rows in the group that the session is looking at.
    pub fn fetch(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        features: bool,
    ) -> Result<Fetched, Stop> {
        let Self { pieces, visit, .. } = self;
        Filling::run(session, &self.buffers, pieces, nodes, features, |filling| {
            let (session, lookups) = (&*filling.session, filling.remote_rows());
            let map = session.cluster.map.load();
            let reading = (&map.lineage, session.epoch);
            let options = &session.cluster.options;
            let caching = (lookups > 0).then(|| session.caching());
            match caching.and_then(|it| it.for_request(&session.schema, options, reading, lookups))
            {
                None => filling.ask_servers(None),
                Some(cache) => {
                    filling.take_cached(&cache, visit)?;
                    filling.ask_servers(None)?;
                    filling.x.publish();
                    cache.keep(visit, filling.ids, filling.x);
                    Ok(())
                }
            }
        })
    }

    /// The ids of `nodes`, and the row of each as of the time that `time_at` gives for its place. A node that
    /// did not exist by then has zeros.
    pub fn fetch_as_of(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        time_at: impl Fn(usize) -> Time,
    ) -> Result<Fetched, Stop> {
        let Self { pieces, past, .. } = self;
        Filling::run(session, &self.buffers, pieces, nodes, true, |filling| {
            let Filling { session, pieces, remote, ids, x, .. } = filling;
            let map = session.cluster.map.load();
            let (reading, options) = ((&map.lineage, session.epoch), &session.cluster.options);
            let open = || session.caching().for_past_rows(&session.schema, options, reading);
            let cache = if remote.is_empty() { None } else { open() };
            pieces.fill_beside(&mut past.times, time_at, &session.deadline)?;
            past.reduce(session, pieces, remote, cache.as_deref(), (ids, x))?;
            filling.ask_servers(Some((&past.times, TimeRules::default())))?;
            Ok(past.complete(
                cache.as_deref(),
                filling.ids,
                filling.x,
                &filling.session.deadline,
            )?)
        })
    }

    /// The first rows of `nodes`, each of which was created just after the time that `time_at` gives for its place.
    pub fn fetch_first(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        time_at: impl Fn(usize) -> Time,
    ) -> Result<Fetched, Stop> {
        let Self { pieces, past, .. } = self;
        Filling::run(session, &self.buffers, pieces, nodes, true, |filling| {
            filling.pieces.fill_beside(&mut past.times, time_at, &filling.session.deadline)?;
            filling.ask_servers(Some((
                &past.times,
                TimeRules { just_before: true, ..TimeRules::default() },
            )))
        })
    }
}

/// The arrays of one request, while they are being filled.
struct Filling<'f, 's> {
    session: &'f mut Session<'s>,
    /// The nodes that have not been filled in yet.
    pieces: &'f mut Pieces,
    /// The partitions whose rows are wanted, and that no server on this host holds.
    remote: &'f [PartitionId],
    ids: &'f mut [i64],
    x: &'f Matrix<'f>,
    /// The bytes of a row of `x`, which is 0 if only ids are wanted.
    row_bytes: usize,
    work: Work,
    /// The shared memory behind `x`, if a server on this host is to write into it.
    file: Option<&'f Arc<OwnedFd>>,
}

impl Filling<'_, '_> {
    /// Makes the arrays for `nodes`, and has `fill` fill them.
    fn run(
        session: &mut Session,
        buffers: &Arc<Pool>,
        pieces: &mut Pieces,
        nodes: &[Handle],
        features: bool,
        fill: impl FnOnce(&mut Filling) -> Result<(), Stop>,
    ) -> Result<Fetched, Stop> {
        let (work, row_bytes) =
            if features { (Work::Rows, session.schema.row_bytes()) } else { (Work::Ids, 0) };
        if nodes.len().saturating_mul(row_bytes) > MAX_BATCH_ROW_BYTES {
            return Err(Error::too_large().into());
        }
        pieces.deal(
            session.schema.partitions,
            (0..).zip(fetched_ahead(nodes)),
            &session.deadline,
        )?;
        // A server reads its disk for only a few hundred rows at a time. In this order, rows that lie
        // close together are among the same few hundred, and one read fetches them all.
        if features && session.is_any_server_short_of_memory() {
            pieces.sort(&session.deadline)?;
        }
        // A partition must confirm the epoch even if all its rows come from the cache.
        session.touch(&pieces.nodes);
        let mut remote = session.remote_partitions();
        remote.retain(|partition| features && !pieces.nodes[partition.index()].is_empty());
        let any_local = features && pieces.count(&remote) < nodes.len();
        let writers =
            if any_local { Writers::Servers(session.halftime()) } else { Writers::Client };
        let mut ids = buffers.take(nodes.len(), Writers::Client)?;
        let mut rows = buffers.take(nodes.len() * row_bytes, writers)?;

        let outcome = {
            let ((x, file), ids, remote) = (rows.fill(row_bytes), &mut *ids, &remote);
            fill(&mut Filling { session, pieces, remote, ids, x: &x, row_bytes, work, file })
        };
        rows.filled(std::mem::take(&mut session.stragglers))?;
        outcome.map(|()| (ids, rows))
    }

    /// How many of the rows that are still missing would have to cross the network.
    fn remote_rows(&self) -> usize {
        self.pieces.count(self.remote)
    }

    /// Fills in the rows of remote partitions that the cache has.
    fn take_cached(&mut self, cache: &Cache, visit: &mut Visit) -> Result<(), Stop> {
        let lookups = self.remote_rows();
        catch_up(
            Invalidations { group: self.session.table, cache, partitions: self.remote },
            self.session,
        )?;
        cache.begin(visit, self.session.epoch, lookups);
        let map = self.session.cluster.map.load();
        for &partition in self.remote {
            self.session.deadline.check()?;
            let nodes = &mut self.pieces.nodes[partition.index()];
            let places = &mut self.pieces.places[partition.index()];
            let crowding = lock(&self.session.process.health).crowding(map.replicas(partition));
            let piece = Piece { partition, price: Price::of_crowding(crowding), nodes, places };
            cache.serve(visit, piece, self.ids, self.x);
        }
        let hits = lookups - self.remote_rows();
        self.session.stats.rows_from_cache += hits as u64;
        self.session.caching().observe(lookups, hits);
        Ok(())
    }

    /// Fills in all that is still missing. The servers on this host write their rows in place.
    fn ask_servers(&mut self, as_of: Option<(&[Vec<Time>], TimeRules)>) -> Result<(), Stop> {
        let (times, time_rules) = (as_of.map(|it| it.0), as_of.unwrap_or_default().1);
        let Pieces { nodes, places } = &*self.pieces;
        let in_place = self.file.map(|file| (file, &places[..]));
        let task =
            Task { confirm: true, times, time_rules, in_place, ..Task::new(self.work, nodes) };
        self.session.round(task, &mut |chunk| {
            let places = &places[chunk.partition.index()][chunk.nodes.clone()];
            scatter(&chunk, places, self.row_bytes, self.ids, self.x)
        })
    }
}

/// Learns which rows have changed, for each partition whose changes the cache still lacks. Only a call
/// with nodes asks for changes, so each call looks up one placeholder node.
fn catch_up(invalidations: Invalidations, session: &mut Session) -> Result<(), Stop> {
    let mut pieces = vec![Vec::new(); session.cluster.schema.partitions as usize];
    for &partition in invalidations.partitions {
        if invalidations.unheard(partition, session.epoch).is_some() {
            pieces[partition.index()].push(Handle::imported(0));
        }
    }
    let task = Task {
        invalidations: &[invalidations],
        ..Task::new(Work::Locate { or_newer: false }, &pieces)
    };
    session.round(task, &mut |_| Ok(()))
}

/// Puts the ids from one chunk of a server's reply in their places, and the rows too if it carries any.
fn scatter(
    chunk: &Chunk,
    places: &[u32],
    row_bytes: usize,
    ids: &mut [i64],
    x: &Matrix,
) -> Result<(), Malformed> {
    let record_bytes = size_of::<NodeId>() + if chunk.work == Work::Rows { row_bytes } else { 0 };
    if chunk.body.len() != places.len() * record_bytes {
        return Err(Malformed("rows of another width"));
    }
    for (at, (&place, record)) in
        places.iter().zip(chunk.body.chunks_exact(record_bytes)).enumerate()
    {
        fetch_ahead(places, at);
        if let Some(&later) = places.get(at + AHEAD) {
            prefetch_index(&*ids, later as usize);
        }
        let (id, row) = record.split_first_chunk().expect("a record starts with an id");
        ids[place as usize] = i64::from_le_bytes(*id);
        if !row.is_empty() {
            x.put(place as usize, row);
        }
    }
    Ok(())
}
