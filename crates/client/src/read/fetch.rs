//! The last step of a request: each node's id and row, into the arrays that the caller gets.
//!
//! A row comes by the cheapest of three ways. A server on this host writes it in place. Failing
//! that, the cache may have it. Failing that, it comes over the network.

use prefetch_index::prefetch_index;
use shoal_cache::{Piece, Price, Visit};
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
use crate::buffer::{Buffer, Writers};
use crate::process::lock;

/// How many nodes ahead the place of an id is prefetched.
const AHEAD: usize = 32;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Fetcher {
    pieces: Pieces,
    visit: Visit,
    past: PastRows,
}

impl Fetcher {
    /// The ids of `nodes`, and their rows if `features`.
    pub fn fetch(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        features: bool,
    ) -> Result<(Buffer<i64>, Buffer<u8>), Stop> {
        self.fetch_as_of(session, nodes, features, None::<fn(usize) -> Time>)
    }

    /// As [`Fetcher::fetch`]. With `time_at`, the row at each place is as of that place's time.
    pub fn fetch_as_of(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        features: bool,
        time_at: Option<impl Fn(usize) -> Time>,
    ) -> Result<(Buffer<i64>, Buffer<u8>), Stop> {
        let (schema, process) = (session.schema, session.process);
        let row_bytes = if features { schema.row_bytes() } else { 0 };
        if nodes.len().saturating_mul(row_bytes) > MAX_BATCH_ROW_BYTES {
            return Err(Error::too_large().into());
        }
        self.pieces.deal(schema.partitions, (0..).zip(fetched_ahead(nodes)));
        // A partition must confirm the epoch even if all its rows come from the cache.
        session.touch(&self.pieces.nodes);
        let has_rows =
            |partition: &PartitionId| features && !self.pieces.nodes[partition.index()].is_empty();
        let remote: Vec<_> = session.remote_partitions().into_iter().filter(has_rows).collect();
        let any_local = features && self.count(&remote) < nodes.len();
        let writers = if any_local { Writers::Servers } else { Writers::Client };
        let mut ids = process.buffers.take(nodes.len(), Writers::Client)?;
        let mut x = process.buffers.take(nodes.len() * row_bytes, writers)?;

        let (matrix, file) = x.fill(row_bytes);
        let (options, map) = (&session.cluster.options, session.cluster.map.load_full());
        let reading = (&map.lineage, session.epoch);
        let is_past = time_at.is_some();
        let open_past = || session.caching().for_past_rows(&schema, options, reading);
        let past_cache = (is_past && !remote.is_empty()).then(open_past).flatten();
        let past_cache = past_cache.as_deref();
        if let Some(time_at) = time_at {
            self.pieces.fill_beside(&mut self.past.times, time_at);
            let arrays = (&mut *ids, &matrix);
            self.past.reduce(session, &mut self.pieces, &remote, past_cache, arrays)?;
        }
        let lookups = if is_past { 0 } else { self.count(&remote) };
        let cache = session.caching().for_request(&schema, options, reading, lookups);
        let cache = cache.as_deref();
        if let Some(cache) = cache {
            catch_up(&Invalidations { cache, partitions: &remote }, session)?;
            cache.begin(&mut self.visit, session.epoch, lookups);
            let map = session.cluster.map.load();
            for &partition in &remote {
                let nodes = &mut self.pieces.nodes[partition.index()];
                let places = &mut self.pieces.places[partition.index()];
                let price =
                    Price::of_crowding(lock(&process.health).crowding(map.replicas(partition)));
                let piece = Piece { partition, price, nodes, places };
                cache.serve(&mut self.visit, piece, &mut ids, &matrix);
            }
            let hits = lookups - self.count(&remote);
            session.stats.rows_from_cache = hits as u64;
            session.caching().observe(lookups, hits);
        }
        let Pieces { nodes, places } = &self.pieces;
        let task = Task {
            confirm: true,
            times: is_past.then_some(&self.past.times),
            in_place: file.map(|file| (file, &places[..])),
            ..Task::new(if features { Work::Rows } else { Work::Ids }, nodes)
        };
        let outcome = session.round(task, &mut |chunk| {
            let places = &places[chunk.partition.index()][chunk.nodes.clone()];
            scatter(&chunk, places, row_bytes, &mut ids, &matrix)
        });
        if let (Some(cache), Ok(())) = (cache, &outcome) {
            matrix.publish();
            cache.keep(&self.visit, &ids, &matrix);
        }
        if is_past && outcome.is_ok() {
            self.past.complete(past_cache, &mut ids, &matrix);
        }
        drop(matrix);
        x.filled(std::mem::take(&mut session.stragglers))?;
        outcome.map(|()| (ids, x))
    }

    fn count(&self, partitions: &[PartitionId]) -> usize {
        partitions.iter().map(|partition| self.pieces.nodes[partition.index()].len()).sum()
    }
}

/// Fetches the invalidations that the cache still lacks, with calls that do as little else as
/// possible.
fn catch_up(invalidations: &Invalidations, session: &mut Session) -> Result<(), Stop> {
    let mut pieces = vec![Vec::new(); session.cluster.schema.partitions as usize];
    for &partition in invalidations.partitions {
        if invalidations.unheard(partition, session.epoch).is_some() {
            pieces[partition.index()].push(Handle::imported(0));
        }
    }
    let task = Task {
        invalidations: Some(invalidations),
        ..Task::new(Work::Locate { or_newer: false }, &pieces)
    };
    session.round(task, &mut |_| Ok(()))
}

/// Puts a chunk's ids, and its rows if it carries any, in their places.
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
