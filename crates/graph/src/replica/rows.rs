//! The upkeep of a replica's feature rows: their memory, and the files of their versions.

use std::sync::Arc;

use super::Replica;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::schedule::Work;
use crate::disk::folder::table_of;
use crate::rows::RowStore;
use crate::state::RowsState;
use crate::{Damage, Epoch, Manifest, RowMemory, StoreError, TableId, Time};

impl Replica {
    /// A partition that holds this many unsealed versions of rows must be sent no more. Writes that are already
    /// committed are still applied. Versions on disk are numbered in 32 bits, which leaves room for
    /// those writes, and for as many expired versions as live ones.
    pub const MAX_ROW_VERSIONS: u64 = crate::History::MOST_UNSEALED;

    /// One epoch must give a node fewer rows than this, or it cannot be applied.
    pub const MAX_ROWS_IN_EPOCH: u64 = RowStore::MAX_ROWS_IN_EPOCH;

    /// The store of each group.
    pub(super) fn stores(&self) -> impl Iterator<Item = Arc<RowStore>> + use<> {
        Vec::from_iter(self.state.load().rows.iter().map(|rows| rows.store.clone())).into_iter()
    }

    /// How many old versions of rows it holds in sealed steps. There is no limit on those.
    pub fn sealed_versions(&self) -> u64 {
        self.stores().map(|store| store.sealed_versions()).sum()
    }

    /// How many other versions of rows it holds, in its largest group.
    pub fn row_versions(&self) -> u64 {
        self.stores().map(|store| store.versions()).max().unwrap_or(0)
    }

    /// The memory that the feature rows use, and what they would like to.
    pub fn row_memory(&self) -> RowMemory {
        self.stores().map(|store| store.memory()).sum()
    }

    /// Whether reads may need the disk, because the feature rows have filled the memory that they may
    /// take. Once there is room again, this stays true until nearly all evicted rows have been read back.
    pub fn has_evicted_rows(&self) -> bool {
        self.state.load().rows.iter().any(|rows| rows.store.has_evicted_rows())
    }

    /// Whether its sealed versions do not all fit in the memory that they may take.
    pub fn has_old_rows_on_disk(&self) -> bool {
        self.state.load().rows.iter().any(|rows| rows.store.is_past_short())
            || self.has_lists_on_disk()
    }

    /// How much its sealed versions have been read lately. It compares with that of other replicas.
    pub fn demand_for_old_rows(&self) -> f64 {
        self.stores().map(|store| store.past_demand()).sum()
    }

    /// Sets how much memory the feature rows may take. Rows that do not fit are read from disk. Until
    /// this is called there is no limit. A lower limit takes effect through [`Replica::evict`].
    ///
    /// Each group gets a share in proportion to what it wants. Sealed versions get only what the others leave.
    pub fn limit_row_memory(&self, bytes: u64) {
        let stores = Vec::from_iter(self.stores().map(|store| (store.memory(), store)));
        let all: RowMemory = stores.iter().map(|it| it.0).sum();
        let first = bytes.min(all.wanted_bytes);
        let share = |bytes: u64, own: u64, all: u64| {
            let all = u128::from(all) + stores.len() as u128;
            (u128::from(bytes) * (u128::from(own) + 1) / all) as u64
        };
        // Any surplus is room to grow, which a group without a past needs too.
        let past = (bytes - first).min(all.wanted_past_bytes);
        let surplus = (bytes - first - past) / stores.len().max(1) as u64;
        for (own, store) in &stores {
            let for_past = share(past, own.wanted_past_bytes, all.wanted_past_bytes);
            store.limit(share(first, own.wanted_bytes, all.wanted_bytes) + for_past + surplus);
        }
    }

    /// Frees memory. It evicts the rows that were already out of date at the epoch `in_use`. Few reads
    /// should be of an older epoch than that. If memory is short, it also evicts the least read rows.
    /// And it gradually returns to the kernel what was needed only at a past peak. Call it about twice
    /// a second.
    pub fn evict(&self, in_use: Epoch) {
        for store in self.stores() {
            store.expire(&self.state.load().readable.epochs);
            store.evict(in_use, &self.wanted.load());
            store.pack();
        }
        self.evict_lists();
    }

    /// Whether some rows have not been loaded since the replica was opened, and there is room for them.
    /// [`Replica::warm`] loads them.
    pub fn is_cold(&self) -> bool {
        self.stores().any(|store| store.is_cold()) || self.are_lists_cold()
    }

    /// Whether it is cold, apart from sealed versions that will never all fit. It need not wait for those.
    pub fn is_too_cold_to_serve(&self) -> bool {
        self.stores().any(|store| {
            if store.is_past_short() { store.are_others_cold() } else { store.is_cold() }
        }) || (self.are_lists_cold() && !self.has_lists_on_disk())
    }

    /// Loads rows into memory, so that reads need not fetch them one by one. It stops when
    /// [`Replica::is_cold`] is false, or after reading about `bytes`. Several threads may call it at
    /// once.
    pub fn warm(&self, bytes: u64) -> Result<(), Damage> {
        self.warm_lists(bytes)?;
        self.stores().try_for_each(|store| store.warm(bytes))
    }

    /// Drops from memory the row versions that had expired by the last checkpoint.
    pub(super) fn prune_rows(&self, _: &Saver, is_thorough: bool, pacer: &mut Pacer) {
        let pace = &mut |bytes| pacer.add(bytes);
        for store in self.stores() {
            store.expire(&self.manifest.load().layout.kept);
            store.prune(is_thorough, &|epoch| self.horizon_at(epoch), pace);
            store.pack_index(pace);
        }
    }

    pub(super) fn rows_to_rewrite(&self, is_thorough: bool) -> Option<Work> {
        self.find_work(|rows, own| {
            if rows.store.has_needless_steps(&own.layout.kept, &|epoch| self.horizon_at(epoch)) {
                return Some(Work::Seal { table: rows.table(), through: Time::MIN });
            }
            let files = rows.store.files_to_rewrite(own, is_thorough);
            (!files.is_empty()).then_some(Work::Rows { files })
        })
    }

    /// The first work that `find` sees in a saved group, which it gets with the manifest as that group sees it.
    fn find_work(&self, find: impl Fn(&RowsState, &Manifest) -> Option<Work>) -> Option<Work> {
        let (groups, manifest) = (self.state.load().rows.clone(), self.manifest.load());
        let mut saved = groups.iter().filter(|it| manifest.schema.group_of(it.table()).is_some());
        saved.find_map(|rows| find(rows, &manifest.of_group(&rows.schema)))
    }

    /// A group, if the last checkpoint has it.
    fn saved_group(&self, table: TableId) -> Option<RowsState> {
        self.manifest.load().schema.group_of(table)?;
        let state = self.state.load();
        state.rows_index(table).map(|at| state.rows[at].clone())
    }

    pub(super) fn rewrite_rows(
        &self,
        saver: &mut Saver,
        order: &Pending,
        names: &[String],
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut manifest = self.manifest_after(order);
        let Some(rows) = names.first().and_then(|name| self.saved_group(table_of(name)?)) else {
            return self.commit(saver, manifest);
        };
        self.epochs_in_use(order, || rows.store.epochs_in_use())?;
        if order.number.is_some() && !rows.store.await_readers_of_steps() {
            return Err(StoreError::InUse);
        }
        let schema = manifest.schema.clone();
        let horizon_at = &|epoch| schema.horizon(epoch, order.timeline().clock_by(epoch));
        let next_set = &mut || saver.next_files().of_table(rows.table());
        let files = manifest.change_group(&rows.schema, |own| {
            rows.store.rewrite((names, horizon_at), next_set, own, &mut |bytes| pacer.add(bytes))
        })?;
        self.commit(saver, manifest)?;
        rows.store.adopt(files);
        Ok(())
    }

    pub(super) fn due_sealing(&self, has_spans: bool) -> Option<Work> {
        let clock = self.state.load().timeline().last().clock;
        self.find_work(|rows, own| {
            // A sealed step takes no more rows, and a group's past may still be coming.
            let table = rows.schema.group().is_in(own.epoch).then(|| rows.table())?;
            let steps =
                rows.store.due_sealing(own, clock).map(|through| Work::Seal { table, through });
            let span = || rows.store.due_span(clock).filter(|_| has_spans);
            steps.or_else(|| span().map(|through| Work::SealSpan { table, through }))
        })
    }

    pub(super) fn seal_rows(
        &self,
        saver: &mut Saver,
        order: &Pending,
        (table, through, is_span): (TableId, Time, bool),
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut manifest, timeline) = (self.manifest_after(order), order.timeline());
        let Some(rows) = self.saved_group(table) else { return self.commit(saver, manifest) };
        // A row may yet be written with the time of the clock.
        let through = through.min(timeline.last().clock.saturating_sub(1));
        let schema = manifest.schema.clone();
        let horizon_at = &|epoch| schema.horizon(epoch, timeline.clock_by(epoch));
        let next_set = &mut || saver.next_files().of_table(table);
        let steps = manifest.change_group(&rows.schema, |own| {
            rows.store
                .seal((through, is_span, horizon_at), next_set, own, &mut |bytes| pacer.add(bytes))
        })?;
        self.commit(saver, manifest)?;
        rows.store.adopt_steps(steps);
        Ok(())
    }

    /// A lower bound on the start of the graph's window at `epoch`.
    pub(super) fn horizon_at(&self, epoch: Epoch) -> Time {
        let state = self.state.load();
        state.schema.horizon(epoch, state.timeline().clock_by(epoch))
    }
}
