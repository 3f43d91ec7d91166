//! The last step of a request, which puts each node's id and rows into the arrays that the caller gets.
//!
//! A row comes by the cheapest of three ways. If a server on this host holds its partition, that server
//! writes it in place. Otherwise the [cache](super::filling) may have it. Failing that, it comes over the network.
//! All types and groups share one round of calls.
//!
//! A node's *place* is its position in those arrays.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use itertools::izip;
use prefetch_index::prefetch_index;
use shoal_memory::{Matrix, fetch_ahead, fetch_following};
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::packing::{MAX_ROW_BYTES, Packer, exponents};
use shoal_protocol::reads::Work;
use shoal_types::{Handle, NodeId};
use zerocopy::{FromBytes, IntoBytes};

use super::filling::{self, AsOf, Filling, Lookout, Want, Workspace};
use super::session::{Session, Stop};
use super::tables::{self, Asked, Joined};
use super::task::{Chunk, Task};
use crate::batch::TimeRules;
use crate::buffer::{Buffer, Pool, Writers};

/// While ids are being stored, the place of the one this many nodes ahead is prefetched.
const AHEAD: usize = 32;

/// The id of each node, and the matrix of their rows.
pub type Fetched = (Buffer<i64>, Buffer<u8>);

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Fetcher {
    /// Where the arrays of the present request's result come from.
    pub buffers: Arc<Pool>,
    spaces: Vec<Workspace>,
    joined: Joined,
}

impl Fetcher {
    /// The ids of `nodes`, and if `features` their newest rows in the group that the session is looking at.
    pub fn fetch(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        features: bool,
    ) -> Result<Fetched, Stop> {
        let work = if features { Work::Rows } else { Work::Ids };
        let want = Want { table: session.table, work, nodes, as_of: None };
        Ok(self.fetch_all(session, &[want])?.remove(0))
    }

    /// The ids of `nodes`, and the row of each as of its time.
    pub fn fetch_as_of(
        &mut self,
        session: &mut Session,
        nodes: &[Handle],
        as_of: AsOf,
    ) -> Result<Fetched, Stop> {
        let want = Want { table: session.table, work: Work::Rows, nodes, as_of: Some(as_of) };
        Ok(self.fetch_all(session, &[want])?.remove(0))
    }

    /// The arrays of each want. It also confirms the epoch for the whole read, even if there are no nodes.
    pub fn fetch_all(
        &mut self,
        session: &mut Session,
        wants: &[Want],
    ) -> Result<Vec<Fetched>, Stop> {
        let mut fetched = self.fetch_by(session, wants, TimeRules::default())?;
        for (want, (_, rows)) in wants.iter().zip(&mut fetched).filter(|it| !it.1.1.is_empty()) {
            let Some(as_of) = want.as_of.filter(|it| !it.newborn.is_empty()) else { continue };
            let places = as_of.newborn.iter().map(|&place| place as usize);
            let (nodes, times): (Vec<_>, Vec<_>) =
                places.clone().map(|at| (want.nodes[at], as_of.time_at(at))).unzip();
            let as_of = Some(AsOf { times: &times, ..AsOf::default() });
            let rules = TimeRules { just_before: true, ..TimeRules::default() };
            let first = self.fetch_by(session, &[Want { nodes: &nodes, as_of, ..*want }], rules)?;
            let width = rows.len() / want.nodes.len();
            for (at, row) in places.zip(first[0].1.chunks(width)) {
                rows[at * width..][..width].copy_from_slice(row);
            }
        }
        Ok(fetched)
    }

    /// With [`TimeRules::just_before`], a node has its first row before it is created, which no cache knows of.
    fn fetch_by(
        &mut self,
        session: &mut Session,
        wants: &[Want],
        rules: TimeRules,
    ) -> Result<Vec<Fetched>, Stop> {
        let Self { buffers, spaces, joined } = self;
        let mut sections = filling::deal(session, wants, spaces)?;
        let remote = if rules.just_before { Vec::new() } else { session.remote_partitions() };
        filling::divide_caches(session, (wants, &sections, spaces), &remote);
        let (mut lookouts, mut fetched, halftime) = (Vec::new(), Vec::new(), session.halftime());
        for (want, section, Workspace { pieces, .. }) in izip!(wants, &mut sections, &*spaces) {
            let caching = || session.caching_of(section.table, section.schema.dtype());
            let lookout = Lookout::new(session, (want, section, pieces), remote.clone(), caching);
            section.usual = lookout.caching.as_ref().and_then(|it| it.usual.get());
            let count = want.nodes.len();
            let any_local = want.work == Work::Rows && pieces.count(&lookout.partitions) < count;
            let is_shared = any_local && session.may_share(count);
            let writers = if is_shared { Writers::Servers(halftime) } else { Writers::Client };
            let rows: Buffer<u8> = buffers.take(count * section.row_bytes(), writers)?;
            fetched.push((buffers.take(count, Writers::Client)?, rows));
            lookouts.push(lookout);
        }

        let all = izip!(wants, &mut sections, &lookouts, &mut *spaces, &mut fetched);
        let all = all.map(|(want, section, lookout, space, (ids, rows))| {
            let (x, array) = rows.fill(section.row_bytes());
            section.array = array.cloned();
            Filling { want, section, lookout, space, ids, x }
        });
        let outcome = fill(session, (&mut Vec::from_iter(all), joined), rules);
        let stragglers = std::mem::take(&mut session.stragglers);
        let ended = Vec::from_iter(fetched.iter_mut().map(|it| it.1.filled(stragglers.clone())));
        ended.into_iter().collect::<Result<(), _>>()?;
        outcome?;

        for (section, lookout, space, (_, rows)) in izip!(sections, lookouts, spaces, &fetched) {
            let Some(caching) = lookout.caching else { continue };
            let places = lookout.partitions.iter().map(|it| &space.pieces.places[it.index()][..]);
            let x = (&rows[..], section.row_bytes());
            caching.usual.observe(x, section.schema.dtype(), &Vec::from_iter(places));
        }
        Ok(fetched)
    }
}

fn fill(
    session: &mut Session,
    (all, joined): (&mut [Filling<Matrix>], &mut Joined),
    time_rules: TimeRules,
) -> Result<(), Stop> {
    filling::reduce(session, all)?;
    let subgraphs = filling::times_of(all);
    let is_empty = all.iter().all(|it| it.want.nodes.is_empty());
    let (mut asked, mut outputs) = (Vec::new(), Vec::new());
    for Filling { want, section, space, ids, x, .. } in &mut *all {
        if !want.nodes.is_empty() || (is_empty && asked.is_empty()) {
            let (nodes, places) = (&space.pieces.nodes, &space.pieces.places);
            let numbers = &space.past.numbers;
            asked.push(Asked { section: section.clone(), nodes, places, numbers });
            let ids = <[AtomicI64]>::mut_from_bytes(ids.as_mut_bytes()).expect("they are alike");
            outputs.push((&*ids, &*x));
        }
    }
    let task = Task { confirm: true, subgraphs, time_rules, ..Task::new(Work::Rows, &[]) };
    tables::ask(session, &task, (&asked, joined), |chunk| {
        let (ids, x) = outputs[chunk.section];
        scatter(&chunk, &asked[chunk.section], ids, x)
    })?;
    Ok(all.iter_mut().try_for_each(|it| it.complete(session))?)
}

/// A value that starts a cache line.
#[repr(align(64))]
struct Line<T>(T);

/// Puts the ids from one chunk of a server's reply in their places, and the rows too if it carries any.
fn scatter(
    chunk: &Chunk,
    Asked { section, places, .. }: &Asked,
    ids: &[AtomicI64],
    x: &Matrix,
) -> Result<(), Malformed> {
    const WRONG_WIDTH: Malformed = Malformed("rows of another width");
    let places = &places[chunk.partition.index()];
    let row_bytes = if chunk.work == Work::Rows { section.row_bytes() } else { 0 };
    if row_bytes == 0 {
        let (given, rest) = chunk.body.as_chunks();
        let fits = given.len() == chunk.nodes.len() && rest.is_empty();
        return fits.then(|| put_ids(given, &places[chunk.nodes.start..], ids)).ok_or(WRONG_WIDTH);
    }
    let usual = section.usual.as_ref().filter(|_| chunk.is_packed);
    let packer = |usual| (Packer::new(usual, section.schema.dtype()), Line([0; MAX_ROW_BYTES]));
    let mut packer = usual.map(|usual| packer(&usual.row));
    let (mut body, count) = (chunk.body, chunk.nodes.len());
    let put_id = |at: usize, id: [u8; 8]| {
        fetch_ahead(places, at);
        if let Some(&later) = places.get(at + AHEAD) {
            prefetch_index(ids, later as usize);
            x.prefetch_for_put(later as usize);
        }
        let place = places[at] as usize;
        ids[place].store(i64::from_le_bytes(id), Relaxed);
        place
    };
    if packer.is_none() && body.len() < count * (size_of::<NodeId>() + row_bytes) {
        let mut nodes = chunk.nodes.clone();
        return exponents::take_rows(body, (count, row_bytes), |ids, rows| {
            for (&id, row, at) in izip!(ids, rows.chunks_exact(row_bytes), &mut nodes) {
                x.put(put_id(at, id), row);
            }
        });
    }
    for at in chunk.nodes.clone() {
        let place = put_id(at, take_array(&mut body, 1)?[0]);
        if let Some((packer, Line(unpacked))) = &mut packer {
            packer.unpack(&mut body, &mut unpacked[..row_bytes])?;
            x.put(place, &unpacked[..row_bytes]);
        } else {
            x.put(place, body.split_off(..row_bytes).ok_or(WRONG_WIDTH)?);
        }
    }
    body.is_empty().then_some(()).ok_or(WRONG_WIDTH)
}

/// Puts each `given` id at the next of the `places`. The rows are not touched, since a server on this host may be writing them.
fn put_ids(given: &[[u8; 8]], places: &[u32], ids: &[AtomicI64]) {
    fetch_following(&places[..given.len()]);
    let later = places.get(AHEAD..).unwrap_or_default();
    for (at, (&id, &place)) in given.iter().zip(places).enumerate() {
        prefetch_index(ids, *later.get(at).unwrap_or(&place) as usize);
        ids[place as usize].store(i64::from_le_bytes(id), Relaxed);
    }
}
