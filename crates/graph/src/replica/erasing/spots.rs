//! Finds where a partition has the entries that were written to some nodes' edges after those were traced.
//!
//! They are in the replica's log, but compaction may cut that while a long erasure takes its steps. So from the first step on the
//! replica *watches* the nodes, and notes each such entry as it is applied. The gateway fetches those and hides them in further
//! steps, until few are left for the last. A watch is only in memory: the log, or else a search of all lists, gives the same.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::disk::folder::Kind;
use crate::disk::log::LogFile;
use crate::removed::sieve::Sieve;
use crate::replica::removing::keep_unhidden;
use crate::state::State;
use crate::{
    Epoch, Erasure, Handle, Manifest, ReadError, Record, Replica, Spot, StoreError, TableId, Time,
    Trail, View,
};

/// One answer ends with the epoch in which it reaches this many spots.
const ENOUGH: usize = 1 << 15;

/// Some nodes of a type, ascending.
type Nodes<'a> = (TableId, &'a [Handle]);

/// The nodes of the erasures that have taken a step here, and not yet their last.
#[derive(Default)]
pub(in crate::replica) struct Watches(Mutex<Vec<Watch>>);

struct Watch {
    table: TableId,
    nodes: Vec<Handle>,
    sieve: Sieve,
    /// It has the spots of all later epochs, in order.
    since: Epoch,
    spots: Vec<(Epoch, Spot)>,
}

impl Watch {
    fn new((table, nodes): Nodes, since: Epoch) -> Self {
        let sieve = Sieve::new(nodes.len(), nodes.iter().copied());
        Self { table, nodes: nodes.to_vec(), sieve, since, spots: Vec::new() }
    }

    fn covers(&self, (table, nodes): Nodes, since: Epoch) -> bool {
        let has = |node| self.nodes.binary_search(node).is_ok();
        self.table == table && self.since <= since && nodes.iter().all(has)
    }

    /// Adds the spots of a record's entries.
    fn note(&mut self, state: &State, record: &Record) {
        let is_watched = |table, node| {
            table == self.table
                && self.sieve.passes(node)
                && self.nodes.binary_search(&node).is_ok()
        };
        for lists in state.lists.iter().filter(|_| record.epoch > self.since) {
            let (relation, nodes) = (lists.schema.relation(), &state.nodes[lists.of_type]);
            let written = record.lists.get(lists.table()).into_iter();
            for new in written.flat_map(|it| [&it.appended, &it.ahead]) {
                for (at, (&slot, &neighbor)) in new.lists.iter().zip(&new.neighbors).enumerate() {
                    let own = nodes.handle(slot);
                    if is_watched(relation.target, own) || is_watched(relation.source, neighbor) {
                        let time = new.edges.known().get(at).copied().unwrap_or(Time::MIN);
                        self.spots.push((record.epoch, (lists.table(), own, time)));
                    }
                }
            }
        }
    }
}

impl Watches {
    /// Call it for each epoch that has been applied, with its `record` if it has one, and the step that it is.
    pub fn follow(&self, state: &State, record: Option<&Record>, step: Option<&Erasure>) {
        let mut all = self.0.lock();
        record.inspect(|record| all.iter_mut().for_each(|it| it.note(state, record)));
        let Some(Erasure { table, nodes, is_last, .. }) = step else { return };
        if *is_last {
            let erased = state.schema.type_index(*table).map(|at| &state.times[at].erased);
            let is_erased = |&node: &Handle| erased.is_some_and(|it| it.has(node));
            all.retain(|it| it.table != *table || !it.nodes.iter().all(is_erased));
        } else if !all.iter().any(|it| it.covers((*table, nodes), state.applied)) {
            all.push(Watch::new((*table, nodes), state.applied));
        }
    }

    /// The spots after an epoch, if a watch has them all. It stops at the end of an epoch once it has `enough`.
    fn after(&self, nodes: Nodes, since: Epoch, enough: usize) -> Option<Vec<(Epoch, Spot)>> {
        let all = self.0.lock();
        let spots = &all.iter().find(|it| it.covers(nodes, since))?.spots;
        Some(page(&spots[spots.partition_point(|it| it.0 <= since)..], enough).to_vec())
    }
}

/// The first spots, up to the end of the epoch in which they are `enough`.
fn page(spots: &[(Epoch, Spot)], enough: usize) -> &[(Epoch, Spot)] {
    let last = spots.get(enough - 1).map_or(Epoch(u64::MAX), |it| it.0);
    &spots[..spots.partition_point(|it| it.0 <= last)]
}

impl Replica {
    /// The spots of the entries that this partition was given after the epoch `since` for some nodes of a type, which must be
    /// ascending, and the epoch up to which those are all. It is `None` if only a new [trace](View::trace) can tell.
    pub fn spots_after(
        &self,
        nodes: (TableId, &[Handle]),
        since: Epoch,
    ) -> Result<Option<(Vec<Spot>, Epoch)>, StoreError> {
        let applier = self.applier.lock();
        let (state, manifest) = (self.state.load_full(), self.manifest.load_full());
        let (watched, unsaved) =
            (self.watches.after(nodes, since, ENOUGH), applier.unsaved.clone());
        drop(applier);
        let spots = match watched {
            None => self.logged_spots((&state, &manifest, &unsaved), nodes, since)?,
            watched => watched,
        };
        Ok(spots.map(|spots| {
            let spots = page(&spots, ENOUGH);
            let through = spots.get(ENOUGH - 1).map_or(state.applied, |it| it.0);
            (spots.iter().map(|it| it.1).collect(), through.max(since))
        }))
    }

    /// The spots after an epoch, in order of epoch, unless the log has been cut since.
    fn logged_spots(
        &self,
        (state, manifest, unsaved): (&State, &Manifest, &[Arc<Record>]),
        nodes: Nodes,
        since: Epoch,
    ) -> Result<Option<Vec<(Epoch, Spot)>>, StoreError> {
        if since < manifest.layout.oldest().epoch {
            return Ok(None);
        }
        let watch = Mutex::new(Watch::new(nodes, since));
        for file in manifest.files_of(Kind::Log).filter(|it| it.set().epoch > since) {
            LogFile::read(&self.folder.dir, file)?.replay(&Mutex::default(), |record| {
                watch.lock().note(state, record);
                true
            })?;
        }
        let mut watch = watch.into_inner();
        unsaved.iter().for_each(|record| watch.note(state, record));
        watch.spots.sort_by_key(|it| it.0);
        Ok(Some(watch.spots))
    }

    /// All the spots of a step, ascending. `unsaved` has the records since the last checkpoint.
    pub(in crate::replica) fn spots(
        &self,
        state: &Arc<State>,
        unsaved: &[Arc<Record>],
        erasure: &Erasure,
    ) -> Result<Vec<Spot>, StoreError> {
        let (mut spots, nodes) = (erasure.spots.clone(), (erasure.table, &erasure.nodes[..]));
        if erasure.is_last && !erasure.nodes.is_empty() {
            let manifest = self.manifest.load_full();
            let later = match self.watches.after(nodes, erasure.traced, usize::MAX) {
                None => self.logged_spots((state, &manifest, unsaved), nodes, erasure.traced)?,
                watched => watched,
            };
            match later {
                Some(later) => spots.extend(later.into_iter().map(|it| it.1)),
                None => self.search_all_lists(state, erasure, &mut spots)?,
            }
            let untimed = state.lists.iter().filter(|it| it.schema.timed.is_none());
            for lists in untimed.filter(|it| it.schema.relation().target == erasure.table) {
                spots.extend(erasure.nodes.iter().map(|&node| (lists.table(), node, Time::MIN)));
            }
        }
        spots.sort_unstable();
        spots.dedup();
        Ok(spots)
    }

    /// The last resort of a replica without a watch, all of whose lists have been written again since the gateway last asked.
    /// That was as much work as this.
    fn search_all_lists(
        &self,
        state: &Arc<State>,
        erasure: &Erasure,
        spots: &mut Vec<Spot>,
    ) -> Result<(), StoreError> {
        let (view, mut trail) = (View::for_erasing(state.clone()), Some(Trail::START));
        while let Some(from) = trail {
            let mut more = Vec::new();
            trail = view
                .trace_in((erasure.table, &erasure.nodes), from, true, &mut more)
                .and_then(|next| keep_unhidden(state, erasure, &mut more).map(|()| next))
                .map_err(|error| match error {
                    ReadError::Damaged(damage) => damage.into(),
                    other => StoreError::at(&self.folder.dir)(std::io::Error::other(other)),
                })?;
            spots.append(&mut more);
        }
        Ok(())
    }
}
