//! Fetches only the rows that a device, such as a GPU, does not have yet, and says how to assemble each matrix there.
//!
//! The device keeps hot rows in a cache of its own, which is looked in first, even for the partitions of this host.
//! What that lacks is [fetched](super::fetch) as usual, once for each distinct row, into a matrix of just those rows.

use std::collections::hash_map::Entry;
use std::fmt;
use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use itertools::izip;
use shoal_cache::{Borrower, Loan, Output};
use shoal_protocol::Error;
use shoal_protocol::reads::Work;
use shoal_types::{Handle, PartitionId, TableId};

use super::fetch::{Fetched, Fetcher};
use super::filling::{self, AsOf, Filling, Lookout, Want, Workspace};
use super::pieces::Pieces;
use super::session::{Session, Stop};
use crate::buffer::{Buffer, Writers};
use crate::caching::Caching;
use crate::options::Deadline;
use crate::process::{PerProcess, lock};

/// The caches that one loader has on its device, by group and type of feature.
pub struct DeviceCaches {
    /// Their size together.
    bytes: usize,
    caching: PerProcess<Mutex<ByGroup>>,
}

type ByGroup = HashMap<(TableId, u8), Arc<Caching>>;

impl DeviceCaches {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, caching: PerProcess::default() }
    }
}

/// How a device makes one group's matrix, whose rows are numbered by *place*, from its cache and the rows that the batch has.
///
/// 1. Each place is filled from the cache's slot in `sources`.
/// 2. Each of the batch's rows goes to its place.
/// 3. Each place that repeats another is filled from that one.
/// 4. Some slots of the cache are filled from places.
/// 5. The loan is settled, as soon as those copies are queued.
pub struct Assembly {
    /// It is 0 for the places that a later step fills.
    pub sources: Buffer<i64>,
    /// Five lists, end to end: the places of the batch's rows, the places that repeat, the places that they repeat, the
    /// slots to fill, and the places to fill them from.
    pub moves: Buffer<i64>,
    /// The length of each of those lists.
    pub lengths: [usize; 5],
    /// Without one there is no cache, and only steps 2 and 3 are taken.
    pub loan: Option<Loan>,
}

impl fmt::Debug for Assembly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Assembly").field("lengths", &self.lengths).finish_non_exhaustive()
    }
}

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct DeviceFetcher {
    /// If there are none, the present request's rows are fetched whole.
    pub caches: Option<Arc<DeviceCaches>>,
    spaces: Vec<Workspace>,
    first_places: HashMap<Handle, u32>,
}

impl DeviceFetcher {
    /// As [`Fetcher::fetch_all`]. If there is a device, each want of rows also gets an assembly. `may_repeat` says whether a
    /// want can have a node twice.
    pub fn fetch_all(
        &mut self,
        (session, fetcher): (&mut Session, &mut Fetcher),
        wants: &[Want],
        may_repeat: bool,
    ) -> Result<(Vec<Fetched>, Vec<Assembly>), Stop> {
        let Self { caches: Some(caches), spaces, first_places } = self else {
            return Ok((fetcher.fetch_all(session, wants)?, Vec::new()));
        };
        let sections = filling::deal(session, wants, spaces)?;
        let (buffers, groups) =
            (fetcher.buffers.clone(), Vec::from_iter(wants.iter().map(|it| it.table)));
        let numbers = |count| buffers.take::<i64>(count, Writers::Client);
        let (mut lookouts, mut arrays) = (Vec::new(), Vec::new());
        for (want, section, Workspace { pieces, .. }) in izip!(wants, &sections, &*spaces) {
            let new = || Caching::on_device(&session.tables, (want.table, &groups), caches.bytes);
            let key = (want.table, section.schema.dtype() as u8);
            let caching =
                || lock(&caches.caching.get()).entry(key).or_insert_with(|| new().into()).clone();
            let partitions = (0..session.schema.partitions).map(PartitionId).collect();
            lookouts.push(Lookout::new(session, (want, section, pieces), partitions, caching));
            arrays.push((numbers(want.nodes.len())?, numbers(want.nodes.len())?));
        }
        let all = izip!(wants, &sections, &lookouts, spaces, &mut arrays);
        let mut all = Vec::from_iter(all.map(|(want, section, lookout, space, (ids, sources))| {
            sources[..].fill(0);
            leave_out(newborn(want), space);
            let x = Borrower::new(lookout.device_slots(), sources);
            Filling { want, section, lookout, space, ids, x }
        }));
        filling::reduce(session, &mut all)?;

        let mut lacking = Vec::new();
        for Filling { want, space: Workspace { pieces, past, .. }, .. } in &mut all {
            let repeats = match may_repeat && want.as_of.is_none() {
                true => take_repeats(pieces, first_places, &session.deadline)?,
                false => Vec::new(),
            };
            let (mut nodes, mut which) = (pieces.nodes.concat(), Vec::new());
            let first_newborn = nodes.len() as u32;
            if let Some(as_of) = want.as_of {
                which = past.numbers.concat();
                which.extend(as_of.newborn.iter().map(|&at| as_of.number_at(at as usize)));
                nodes.extend(as_of.newborn.iter().map(|&at| want.nodes[at as usize]));
            }
            lacking.push((
                Vec::from_iter(first_newborn..nodes.len() as u32),
                nodes,
                which,
                repeats,
            ));
        }
        let rest = wants.iter().zip(&lacking).map(|(want, (newborn, nodes, which, _))| {
            let as_of = want.as_of.map(|it| AsOf { which: Some(which), newborn, ..it });
            Want { nodes, as_of, ..*want }
        });
        let sent = fetcher.fetch_all(session, &Vec::from_iter(rest))?;

        let mut plans = Vec::new();
        for (mut filling, (sent_ids, _), (.., repeats)) in izip!(all, &sent, lacking) {
            let mut places = filling.space.pieces.places.concat();
            places.extend(newborn(filling.want));
            izip!(&places, &sent_ids[..])
                .for_each(|(&place, &id)| filling.ids[place as usize] = id);
            for (place, first) in repeats {
                filling.ids[place] = filling.ids[first];
                filling.x.repeat(place, first);
            }
            filling.complete(session)?;
            let (loan, repeats) = filling.x.finish();
            let (later, firsts) = repeats.into_iter().unzip();
            let (slots, kept) = loan.iter().flat_map(Loan::fills).copied().unzip();
            let lists: [Vec<u32>; 5] = [places, later, firsts, slots, kept];
            let lengths = lists.each_ref().map(Vec::len);
            let mut moves = numbers(lengths.iter().sum())?;
            izip!(&mut moves[..], lists.concat()).for_each(|(wide, at)| *wide = at.into());
            plans.push((moves, lengths, loan));
        }
        let (mut fetched, mut assemblies) = (Vec::new(), Vec::new());
        for (want, (ids, sources), (_, rows), plan) in izip!(wants, arrays, sent, plans) {
            let (moves, lengths, loan) = plan;
            fetched.push((ids, rows));
            if want.work == Work::Rows {
                assemblies.push(Assembly { sources, moves, lengths, loan });
            }
        }
        Ok((fetched, assemblies))
    }
}

/// The places whose rows no cache has, and no other place shares.
fn newborn<'a>(want: &Want<'a>) -> &'a [u32] {
    want.as_of.map_or(&[], |it| it.newborn)
}

/// Takes some places, which are in ascending order, out of pieces that have times.
fn leave_out(unwanted: &[u32], Workspace { pieces, past, .. }: &mut Workspace) {
    if unwanted.is_empty() {
        return;
    }
    for (nodes, places, numbers) in izip!(&mut pieces.nodes, &mut pieces.places, &mut past.numbers)
    {
        let rows = izip!(nodes.drain(..), places.drain(..), numbers.drain(..));
        (*nodes, *places, *numbers) =
            rows.filter(|it| unwanted.binary_search(&it.1).is_err()).collect();
    }
}

/// Leaves only the first place of each node in the pieces. Returns each other place, with that first one.
fn take_repeats(
    pieces: &mut Pieces,
    first_places: &mut HashMap<Handle, u32>,
    deadline: &Deadline,
) -> Result<Vec<(usize, usize)>, Error> {
    let mut repeats = Vec::new();
    for (nodes, places) in pieces.nodes.iter_mut().zip(&mut pieces.places) {
        first_places.clear();
        for at in 0..nodes.len() {
            deadline.check_at(at)?;
            let kept = first_places.len();
            match first_places.entry(nodes[at]) {
                Entry::Occupied(first) => {
                    repeats.push((places[at] as usize, *first.get() as usize))
                }
                Entry::Vacant(first) => {
                    (nodes[kept], places[kept]) = (nodes[at], *first.insert(places[at]));
                }
            }
        }
        nodes.truncate(first_places.len());
        places.truncate(first_places.len());
    }
    Ok(repeats)
}
