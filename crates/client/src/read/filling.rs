//! Fills in the rows of a request that need not be fetched: those that a cache has, and the repeats of past rows.
//!
//! The same steps serve a matrix in this host's memory and one that a [device](super::device) will assemble.
//! A node's *place* is its row in that matrix.

use std::sync::{Arc, Mutex};

use itertools::izip;
use shoal_cache::{Cache, DeviceSlots, Output, Piece, Price, VersionCache, Visit};
use shoal_protocol::Error;
use shoal_protocol::columns::Table;
use shoal_protocol::reads::Work;
use shoal_types::{Handle, PartitionId, TableId, Time};

use super::hot::Demand;
use super::invalidations::Invalidations;
use super::past_rows::{Past, PastRows};
use super::pieces::{Numbering, Order, Pieces};
use super::session::{Session, Stop};
use super::tables::{self, Joined};
use super::task::{Section, Task};
use crate::caching::{Caching, LARGE_REQUEST};
use crate::process::lock;

/// The ids of some nodes of one type, and perhaps their rows in one group.
#[derive(Clone, Copy)]
pub struct Want<'a> {
    /// The group, or the type if only the ids are wanted.
    pub table: TableId,
    /// [`Work::Rows`] or [`Work::Ids`].
    pub work: Work,
    pub nodes: &'a [Handle],
    /// Either all of a request's wants have the same [`AsOf::times`], or none has any.
    pub as_of: Option<AsOf<'a>>,
}

/// The time as of which each node's row is wanted. A node that did not exist by then has zeros.
#[derive(Clone, Copy, Default)]
pub struct AsOf<'a> {
    pub times: &'a [Time],
    /// For each node, which of the times is its own. Without this there is a time for each node.
    pub which: Option<&'a [u32]>,
    /// The graph's clock at the request's epoch.
    pub clock: Time,
    /// The places, in ascending order, whose nodes get their first rows instead of zeros.
    pub newborn: &'a [u32],
}

impl AsOf<'_> {
    pub fn time_at(&self, place: usize) -> Time {
        self.times[self.number_at(place) as usize]
    }

    /// Which of the times a place has.
    pub fn number_at(&self, place: usize) -> u32 {
        self.which.map_or(place as u32, |which| which[place])
    }
}

/// Working memory for one [`Want`], which is kept from one request to the next.
#[derive(Default)]
pub struct Workspace {
    /// The nodes that have not been filled in yet.
    pub pieces: Pieces,
    visit: Visit,
    pub past: PastRows,
}

/// Deals the nodes of each want into the pieces of a workspace, and returns the section that would ask for them.
pub fn deal(
    session: &mut Session,
    wants: &[Want],
    spaces: &mut Vec<Workspace>,
) -> Result<Vec<Section>, Error> {
    spaces.resize_with(spaces.len().max(wants.len()), Workspace::default);
    let (mut sections, mut bytes) = (Vec::new(), 0_usize);
    for want in wants {
        session.look_at(want.table)?;
        let section = Section::new(want.table, session.schema.clone(), want.work, Vec::new());
        bytes = bytes.saturating_add(want.nodes.len().saturating_mul(section.row_bytes()));
        session.focus.check_row_bytes(bytes)?;
        sections.push(section);
    }
    // A server reads its disk for only a few hundred rows at a time. In the order of their handles, rows that lie
    // close together are among the same few hundred, and one read fetches them all.
    let needs_disk = session.is_any_server_short_of_memory() || session.expects_disk();
    let (partitions, team) =
        (session.schema.partitions, session.team(wants.iter().map(|it| it.nodes.len()).sum()));
    team.map(
        wants.iter().zip(&mut *spaces),
        |(want, Workspace { pieces, past, .. }), deadline| {
            let order =
                if want.work == Work::Rows && needs_disk { Order::ByRow } else { Order::Given };
            pieces.clear(partitions);
            past.numbers.iter_mut().for_each(Vec::clear);
            let numbering =
                want.as_of.map(|it| Numbering { which: it.which, numbers: &mut past.numbers });
            pieces.add_all((want.nodes, 0..want.nodes.len()), order, numbering, deadline).map(drop)
        },
    )?;
    // A partition must confirm the epoch even if all its rows come from a cache.
    spaces[..wants.len()].iter().for_each(|it| session.touch(&it.pieces.nodes));
    Ok(sections)
}

/// Gives the groups' caches of past rows the sizes that suit such requests as this, whose `remote` partitions would use them.
pub fn divide_caches(
    session: &Session,
    (wants, sections, spaces): (&[Want], &[Section], &[Workspace]),
    remote: &[PartitionId],
) {
    let all = izip!(wants, sections, spaces).filter(|it| it.0.work == Work::Rows);
    let all =
        all.filter_map(|(want, section, space)| Some((section, &space.pieces, want.as_of?.times)));
    let Some((first, ..)) = all.clone().find(|it| it.1.count(remote) > 0) else { return };
    // The caches are divided once any has been asked for.
    session.caching_of(first.table, first.schema.dtype());
    let is_large = all.clone().map(|it| it.1.count(remote)).sum::<usize>() >= LARGE_REQUEST;
    let demands = Vec::from_iter(all.filter(|_| is_large).map(|(section, pieces, times)| {
        (section.table, Demand::of((pieces, remote), &section.schema, times))
    }));
    let saved = |group, bytes| {
        demands.iter().filter(|it| it.0 == group).map(|it| it.1.saved_by(bytes)).sum()
    };
    session.process.caches.divide_past(is_large.then_some(&saved));
}

/// Where some partitions' rows are looked for before they are fetched.
pub struct Lookout {
    pub caching: Option<Arc<Caching>>,
    /// In ascending order.
    pub partitions: Vec<PartitionId>,
    newest: Option<Arc<Cache>>,
    past: Option<Arc<VersionCache>>,
}

impl Lookout {
    /// Opens the cache that suits a want, if it has rows in any of these `partitions`.
    pub fn new(
        session: &Session,
        (want, section, pieces): (&Want, &Section, &Pieces),
        mut partitions: Vec<PartitionId>,
        caching: impl FnOnce() -> Arc<Caching>,
    ) -> Self {
        partitions.retain(|it| want.work == Work::Rows && !pieces.nodes[it.index()].is_empty());
        let (map, options) = (session.cluster.map.load(), &session.cluster.options);
        let (reading, lookups) = ((&map.lineage, session.epoch), pieces.count(&partitions));
        let (caching, schema) = ((lookups > 0).then(caching), &section.schema);
        let (newest, past) = match (&caching, want.as_of) {
            (None, _) => (None, None),
            (Some(it), None) => (it.for_request(schema, options, reading, lookups), None),
            (Some(it), Some(_)) => (None, it.for_past_rows(schema, options, reading, lookups)),
        };
        Self { caching, partitions, newest, past }
    }

    /// The cache's slots, if its rows are on a device.
    pub fn device_slots(&self) -> Option<Arc<DeviceSlots>> {
        let of_past = || self.past.as_ref()?.device_slots();
        self.newest.as_ref().map_or_else(of_past, |it| it.device_slots())
    }
}

/// The arrays of one want, while they are being filled.
pub struct Filling<'f, X> {
    pub want: &'f Want<'f>,
    pub section: &'f Section,
    pub lookout: &'f Lookout,
    pub space: &'f mut Workspace,
    pub ids: &'f mut [i64],
    pub x: X,
}

/// The times that a request's calls have.
pub fn times_of<'f, X>(all: &[Filling<'f, X>]) -> Table<'f> {
    Table { seeds: None, times: all.first().and_then(|it| it.want.as_of).map(|it| it.times) }
}

/// Fills in what the caches have, and leaves in the pieces only what must be fetched.
pub fn reduce(session: &mut Session, all: &mut [Filling<impl Output>]) -> Result<(), Stop> {
    let caches = all.iter().filter_map(|Filling { want, lookout, .. }| {
        let (cache, partitions) = (lookout.newest.as_deref()?, &lookout.partitions);
        Some(Invalidations { group: want.table, cache, partitions })
    });
    for caches in Vec::from_iter(caches).chunks(Invalidations::MOST_IN_A_CALL) {
        catch_up(caches, session)?;
    }
    find_versions(session, all)?;
    for filling in all {
        filling.take_cached(session)?;
    }
    Ok(())
}

impl<'f, X: Output> Filling<'f, X> {
    /// What is known of its times, if it has those and any remote rows.
    fn past(&self) -> Option<Past<'f>> {
        let (AsOf { times, clock, .. }, caching) =
            (self.want.as_of?, self.lookout.caching.as_ref()?);
        let (cache, schema) = (self.lookout.past.as_deref(), &self.section.schema);
        Some(Past { cache, thrift: &caching.counting, schema, times, clock })
    }

    fn take_cached(&mut self, session: &mut Session) -> Result<(), Error> {
        let times = self.past();
        let Self { lookout, space: Workspace { pieces, visit, past }, ids, x, .. } = self;
        if let Some(times) = times {
            return past.reduce((session, times), pieces, (ids, x));
        }
        let Some((cache, caching)) = lookout.newest.as_ref().zip(lookout.caching.as_ref()) else {
            return Ok(());
        };
        let lookups = pieces.count(&lookout.partitions);
        cache.begin(visit, session.epoch, lookups);
        let map = session.cluster.map.load();
        for &partition in &lookout.partitions {
            session.deadline.check()?;
            let nodes = &mut pieces.nodes[partition.index()];
            let places = &mut pieces.places[partition.index()];
            let crowding = lock(&session.process.health).crowding(map.replicas(partition));
            let piece = Piece { partition, price: Price::of_crowding(crowding), nodes, places };
            cache.serve(visit, piece, ids, x);
        }
        let hits = lookups - pieces.count(&lookout.partitions);
        session.stats.rows_from_cache += hits as u64;
        caching.observe(lookups, hits);
        Ok(())
    }

    /// Once the rest has been fetched, fills in the repeats, and offers the new rows to the cache.
    pub fn complete(&mut self, session: &Session) -> Result<(), Error> {
        let is_past = self.past().is_some();
        let Self { lookout, space, ids, x, .. } = self;
        x.publish();
        if is_past {
            space.past.complete(lookout.past.as_deref(), ids, x, &session.deadline)?;
        } else if let Some(cache) = &lookout.newest {
            cache.keep(&space.visit, ids, x);
        }
        Ok(())
    }
}

/// Learns which rows have changed, for each partition whose changes a cache still lacks. Only a call
/// with nodes asks for changes, so each call looks up one placeholder node.
fn catch_up(invalidations: &[Invalidations], session: &mut Session) -> Result<(), Stop> {
    let mut pieces = vec![Vec::new(); session.cluster.schema.partitions as usize];
    for cache in invalidations {
        for &partition in cache.partitions {
            if cache.unheard(partition, session.epoch).is_some() {
                pieces[partition.index()] = vec![Handle::imported(0)];
            }
        }
    }
    let task = Task { invalidations, ..Task::new(Work::Locate { or_newer: false }, &pieces) };
    session.round(task, &mut |_| Ok(()))
}

/// Sets aside the hot ones of the rows that are wanted as of a time, and learns the version of each that the cache does not give at once.
fn find_versions(session: &mut Session, all: &mut [Filling<impl Output>]) -> Result<(), Stop> {
    let (task, mut questions) =
        (Task { subgraphs: times_of(all), ..Task::new(Work::RowStarts, &[]) }, Vec::new());
    for filling in all {
        let Some(times) = filling.past() else { continue };
        let Filling { section, lookout, space: Workspace { pieces, past, .. }, ids, x, .. } =
            filling;
        past.set_aside((session, times), (pieces, &lookout.partitions), (ids, x))?;
        questions.extend(past.question(section));
    }
    let (asked, answers): (Vec<_>, Vec<_>) =
        questions.into_iter().map(|(asked, spans)| (asked, Mutex::new(spans))).unzip();
    tables::ask(session, &task, (&asked, &mut Joined::default()), |chunk| {
        lock(&answers[chunk.section]).take(chunk)
    })
}
