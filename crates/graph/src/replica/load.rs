//! Loading a replica's lists and nodes, and replaying into them the replica's log, which has a record
//! of what each epoch changed since they were saved.
//!
//! The stripes are independent of each other, so a large partition divides them among several threads.
//! Each reads its own stripes and then goes through the whole log, taking the entries that are for
//! them.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::folder::Kind;
use crate::disk::log::LogFile;
use crate::lists::Lists;
use crate::lists::appender::Appender;
use crate::lists::expiry::Expiry;
use crate::lists::list::Place;
use crate::lists::sealed::cache::PageCache;
use crate::lists::sealed::layout::shelf_of;
use crate::lists::sealed::rule::Backlog;
use crate::lists::sealed::shelf::{Shelf, Shelves};
use crate::lists::stripe::{Stripe, data_bytes};
use crate::nodes::Nodes;
use crate::nodes::loading::Loading;
use crate::parallel;
use crate::record::Record;
use crate::time::tables::TimeTables;
use crate::{Damage, Epoch, Manifest, Schema, StoreError, TableId, Time};

/// The most threads that load stripes. Each of them reads the whole log, so more would gain little.
const MOST_SHARES: usize = 8;
/// The same for the directories.
const MOST_DIRECTORY_SHARES: usize = 6;

/// The nodes of each type, and its tables of times.
type Types = (Vec<Nodes>, Vec<TimeTables>);

/// What else is known of a relation's lists.
type Survey = (Shelves, Option<Expiry>, Backlog);

/// The tables of each type and the lists of each relation, in the schema's order. What has waited for the clock has
/// been `moved` to the disk up to this time.
pub(super) fn load(
    dir: &Path,
    manifest: &Manifest,
    moved: Time,
    cache: &Arc<PageCache>,
) -> Result<(Types, Vec<(Appender, Survey)>), StoreError> {
    let ((nodes, mut times), appenders) = load_tables(dir, manifest)?;
    for (times, nodes) in times.iter_mut().zip(&nodes) {
        times.forget_waited(&manifest.layout.kept, &nodes.timeline, moved);
        times.update_indexes(nodes.timeline.last().clock);
    }
    let relations = Vec::from_iter(manifest.schema.relations.iter().zip(&appenders));
    let bytes = 8 * u64::from(manifest.slots()) * relations.len() as u64;
    let surveys = parallel::map(&relations, bytes, |(relation, Appender { lists, .. })| {
        let (own, of_type) = own_schema(&manifest.schema, relation.table);
        let (shelves, nodes) = (shelves(dir, manifest, &own, cache)?, &nodes[of_type]);
        let expiry = Expiry::new(lists, &shelves, (nodes, &times[of_type]), &own, manifest.epoch);
        Ok((shelves, expiry, backlog(lists, nodes, &own)))
    });
    let surveys: Vec<_> = surveys.into_iter().collect::<Result<_, StoreError>>()?;
    Ok(((nodes, times), appenders.into_iter().zip(surveys).collect()))
}

fn load_tables(dir: &Path, manifest: &Manifest) -> Result<(Types, Vec<Appender>), StoreError> {
    let (loader, layout) = (Loader::new(dir, manifest)?, &manifest.layout);
    let each = layout.stripes().count().div_ceil(MOST_SHARES);
    let shares_of = |table| {
        let count = layout.lists[table].stripes.len();
        (0..count).step_by(each).map(move |first| (table, first..count.min(first + each)))
    };
    let tables = manifest.schema.relations.iter().map(|relation| relation.table);
    let shares = Vec::from_iter(tables.clone().flat_map(shares_of));
    let bytes = manifest.files_of(Kind::Neighbors).chain(manifest.files_of(Kind::Starts));
    let bytes = bytes.map(|file| file.bytes).sum();
    let (loaded, nodes) = parallel::join(
        bytes,
        || parallel::map(&shares, bytes, |(table, share)| loader.stripes(*table, share.clone())),
        || loader.nodes(),
    );
    let mut loaded = loaded.into_iter();
    let join = |table| {
        loaded.by_ref().take(shares_of(table).count()).collect::<Result<_, _>>().map(Appender::join)
    };
    Ok((nodes?, tables.map(join).collect::<Result<_, _>>()?))
}

/// The shelves of the relation that sees this `schema`. It reads none of their segments.
fn shelves(
    dir: &Path,
    manifest: &Manifest,
    schema: &Schema,
    cache: &Arc<PageCache>,
) -> Result<Shelves, StoreError> {
    let files = HashMap::from_iter(manifest.files.iter().map(|it| (&*it.name, it)));
    let layouts = &manifest.layout.lists[schema.relation().table].shelves;
    let bytes = layouts.iter().map(|it| 4 * u64::from(it.nodes) * it.segments.len() as u64).sum();
    let opened = parallel::map(layouts, bytes, |it| {
        Shelf::open(
            dir,
            it.clone(),
            (data_bytes(schema), crate::lists::weights::offset(schema)),
            &files,
            None,
        )
        .map(Arc::new)
    });
    Ok(Shelves::new(opened.into_iter().collect::<Result<Vec<_>, _>>()?, cache.clone()))
}

/// At least as many entries as each shelf has unsealed.
fn backlog(lists: &Lists, nodes: &Nodes, schema: &Schema) -> Backlog {
    let (backlog, slots) = (Backlog::default(), schema.timed.map_or(0, |_| nodes.slot_count));
    let of_stripe = |lists: &mut dyn Iterator<Item = (u32, Place)>| {
        let mut shelves = Vec::<(u32, u64)>::new();
        for (slot, place) in lists {
            match shelves.last_mut().filter(|it| shelf_of(it.0) == shelf_of(slot)) {
                Some((_, entries)) => *entries += place.newest().len,
                None => shelves.push((slot, place.newest().len)),
            }
        }
        shelves
    };
    backlog.add(lists.survey(slots, of_stripe).flatten());
    backlog
}

/// The schema as one of its tables sees it, and the place of that table's type.
pub(super) fn own_schema(schema: &Schema, table: TableId) -> (Schema, usize) {
    schema.only(table).zip(schema.type_index(table)).expect("the schema has been checked")
}

struct Loader<'a> {
    dir: &'a Path,
    manifest: &'a Manifest,
    log: Vec<LogFile>,
    /// See [`LogFile::replay`].
    turn: Mutex<()>,
}

impl<'a> Loader<'a> {
    fn new(dir: &'a Path, manifest: &'a Manifest) -> Result<Self, StoreError> {
        let log = manifest.files_of(Kind::Log).map(|file| LogFile::read(dir, file));
        Ok(Self { dir, manifest, log: log.collect::<Result<_, _>>()?, turn: Mutex::default() })
    }

    fn nodes(&self) -> Result<Types, StoreError> {
        let Manifest { schema, layout, .. } = self.manifest;
        let all = schema.node_types.iter().map(|own| Loading::new(self.dir, self.manifest, own));
        let mut all: Vec<_> = all.collect::<Result<_, _>>()?;
        self.catch_up(&mut all)?;
        let all = all.into_iter().map(|nodes| nodes.finish(self.dir, self.manifest));
        let mut all: Vec<_> = all.collect::<Result<_, _>>()?;
        let times = schema.node_types.iter().zip(&all);
        let times =
            times.map(|(own, it)| TimeTables::load(self.dir, self.manifest, own, it.slot_count));
        let mut times: Vec<_> = times.collect::<Result<_, _>>()?;
        self.replay(layout.nodes_saved.epoch, |record| {
            all.iter_mut().for_each(|nodes| nodes.apply_to_slots(record, schema));
            times.iter_mut().for_each(|times| times.apply(record, schema));
            super::erasing::apply(record, &all, &mut times, schema);
            true
        })?;
        for (nodes, times) in all.iter_mut().zip(&mut times) {
            times.expire_removed((self.manifest.epoch, nodes.timeline.last().clock), schema);
            if nodes.slot_count != layout.nodes[nodes.of_type].slots {
                return Err(Damage::new(self.dir, "its log and its nodes do not agree").into());
            }
            nodes.recount(0..nodes.slot_count, self.manifest.epoch, schema);
        }
        Ok((all, times))
    }

    /// Brings all ranges of slots up to the newest, and the directories up to the checkpoint. The slots and each share of
    /// the directories have a thread.
    fn catch_up(&self, all: &mut [Loading]) -> Result<(), Damage> {
        let Manifest { schema, layout, .. } = self.manifest;
        let (saved, ranges) = (layout.nodes_saved.epoch, layout.node_ranges.iter());
        let oldest = ranges.map(|range| range.progress.epoch).min().unwrap_or(saved);
        let directories = Vec::from_iter(all.iter().map(Loading::directory));
        // Each share goes through the whole log.
        let bytes = self.manifest.files_of(Kind::Log).map(|file| file.bytes).sum();
        let shares = Vec::from_iter(0..parallel::threads_for(2 * bytes).min(MOST_DIRECTORY_SHARES));
        let of_slots = || {
            self.replay_up_to(oldest, saved, |record| {
                all.iter_mut().for_each(|nodes| nodes.catch_up(record, schema));
                true
            })
        };
        let of_share = |&share: &usize| {
            self.replay(oldest, |record| {
                directories.iter().for_each(|it| it.catch_up(record, saved, share, shares.len()));
                true
            })
        };
        let (of_slots, others) =
            parallel::join(bytes, of_slots, || parallel::map(&shares, 2 * bytes, of_share));
        others.into_iter().chain([of_slots]).collect()
    }

    fn stripes(&self, table: TableId, run: Range<usize>) -> Result<Appender, StoreError> {
        let Manifest { schema, layout, files, .. } = self.manifest;
        let (schema, lists) = (&own_schema(schema, table).0, &layout.lists[table]);
        let (own, end) = (&lists.stripes[run.clone()], lists.stripes.get(run.end));
        let load = |layout| Stripe::load(self.dir, schema, layout, files, &|_| ());
        let stripes = own.iter().map(|(layout, _)| load(layout)).collect::<Result<_, _>>()?;
        let mut appender = Appender::new(schema, stripes, end.map(|(next, _)| next.first));
        let held = own.iter().map(|(_, progress)| progress.epoch).min().unwrap_or_default();
        self.replay(held, |record| {
            let has_room = appender.has_room(record);
            if has_room {
                appender.replay(record);
            }
            has_room
        })?;
        Ok(appender)
    }

    /// Passes each record after an epoch to `each` in order, and stops if one is rejected as
    /// invalid.
    fn replay(&self, after: Epoch, each: impl FnMut(&Record) -> bool) -> Result<(), Damage> {
        self.replay_up_to(after, Epoch(u64::MAX), each)
    }

    fn replay_up_to(
        &self,
        after: Epoch,
        until: Epoch,
        mut each: impl FnMut(&Record) -> bool,
    ) -> Result<(), Damage> {
        let (Manifest { schema, layout, epoch, .. }, mut last) = (self.manifest, Epoch::IMPORT);
        let mut reached = after;
        let files = self.log.iter().filter(|file| file.epoch > after);
        files.take_while(|file| std::mem::replace(&mut reached, file.epoch) < until).try_for_each(
            |file| {
                file.replay(&self.turn, |record| {
                    std::mem::replace(&mut last, record.epoch) < record.epoch
                        && record.epoch <= *epoch
                        && (record.epoch <= after
                            || record.epoch > until
                            || (record.fits(|table| layout.nodes[table].slots, schema)
                                && each(record)))
                })
            },
        )
    }
}
