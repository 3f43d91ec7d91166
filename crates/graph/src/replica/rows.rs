//! The upkeep of a replica's feature rows: their memory, and the files of their versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Replica;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::work::RowJob;
use crate::disk::by_group::ByGroup;
use crate::rows::RowStore;
use crate::state::RowsState;
use crate::{
    Claimant, Damage, Epoch, Outlook, RowMemory, StoreError, TableId, Tier, Time, divide_memory,
};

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

    /// How many nodes loaders have read in about the last second, or `None` if none has announced its slices lately.
    pub fn latest_announced_reads(&self) -> Option<f64> {
        self.sealed.outlooks.latest_reads()
    }

    /// Sets how much memory the feature rows may take. Rows that do not fit are read from disk. Until
    /// this is called there is no limit. A lower limit takes effect through [`Replica::evict`].
    ///
    /// It is divided among the groups [by how often their rows are read](Tier).
    pub fn limit_row_memory(&self, bytes: u64) {
        let stores = Vec::from_iter(self.stores().map(|store| (store.memory(), store)));
        let has_past = stores.iter().any(|it| it.0.wanted_past_bytes > 0);
        let claimants = Vec::from_iter(stores.iter().map(|(own, _)| {
            let mut wishes = own.wishes;
            // A group that had exactly its size would count as crowded, and evict rows for the sake of another's past.
            if has_past && own.wanted_past_bytes == 0 {
                let tier = if wishes[Tier::Cold] > 0 { Tier::Cold } else { Tier::Hot };
                wishes[tier] += own.wanted_bytes / 8;
            }
            Claimant { wishes, ..Claimant::default() }
        }));
        let shares = divide_memory(bytes, &claimants);
        // Any surplus is room to grow, which a group without a past needs too.
        let surplus = (bytes - shares.iter().sum::<u64>()) / stores.len().max(1) as u64;
        stores.iter().zip(shares).for_each(|((_, store), share)| store.limit(share + surplus));
    }

    /// Gives every node its place in the index of the rows, if those take at most so many `bytes`. Reads then need one
    /// look-up less, until memory is short. Call it just after opening.
    pub fn wake_all_within(&mut self, bytes: u64) {
        if self.stores().map(|store| store.waking_bytes(u32::MAX.into())).sum::<u64>() <= bytes {
            self.stores().for_each(|store| store.make_direct());
        }
    }

    /// Sets how much the index may grow, until the next call, as reads bring the rows of quiet nodes into memory.
    /// As much again of their tables may come back [from the disk](Replica::page_out_nodes).
    pub fn limit_waking(&self, bytes: u64) {
        self.returning_bytes.store(bytes, std::sync::atomic::Ordering::Relaxed);
        let rows = &self.state.load().rows;
        rows.iter().for_each(|it| it.store.limit_waking(bytes / rows.len() as u64));
    }

    /// Notes that a loader is reading so many `nodes` of a group or a relation, and what it will read next. That decides
    /// what stays in memory if not all the history fits, and never changes an answer.
    pub fn expect(&self, table: TableId, outlook: &Outlook, window: Option<i64>, nodes: usize) {
        self.sealed.outlooks.renew(table, outlook, window, nodes);
    }

    /// Brings up to date how often its data is read, and which slices of time. Call it twice a second, and say whether
    /// any history on this server does not fit.
    pub fn count_tick(&self, is_contested: bool) {
        self.sealed.outlooks.tick();
        self.state.load().nodes.iter().for_each(|nodes| nodes.count_tick());
        self.sealed.cache.is_contested.store(is_contested, std::sync::atomic::Ordering::Relaxed);
        for rows in &self.state.load_full().rows {
            rows.store.count_tick(&self.sealed.outlooks.of(rows.table()), is_contested);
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
        self.evict_waited(in_use);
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
        self.stores().try_fold(bytes, |left, store| store.warm(left)).map(drop)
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

    /// The groups that the last checkpoint has.
    pub(super) fn saved_groups(&self) -> Vec<RowsState> {
        let (mut groups, saved) = (self.state.load().rows.clone(), self.manifest.load());
        groups.retain(|rows| saved.schema.group_of(rows.table()).is_some());
        groups
    }

    /// Rewrites or seals the rows of some groups, under one new manifest.
    pub(super) fn compact_rows(
        &self,
        saver: &mut Saver,
        order: &Pending,
        jobs: &BTreeMap<TableId, RowJob>,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (manifest, timeline) = (self.manifest_after(order), order.timeline());
        let (schema, mut manifest) = (manifest.schema.clone(), ByGroup::new(manifest));
        let horizon_at = &|epoch| schema.horizon(epoch, timeline.clock_by(epoch));
        let (groups, mut rewritten, mut sealed) = (self.saved_groups(), Vec::new(), Vec::new());
        for (rows, job) in groups.iter().filter_map(|it| Some((it, jobs.get(&it.table())?))) {
            let (store, pace) = (&rows.store, &mut |bytes| pacer.add(bytes));
            let next_set = &mut || saver.next_files().of_table(rows.table());
            match *job {
                RowJob::Rewrite { ref files } => {
                    let kept = self.manifest.load().kept_by(rows.schema.group());
                    self.epochs_in_use(order, &kept, || store.epochs_in_use())?;
                    if order.number.is_some() && !store.await_readers_of_steps() {
                        return Err(StoreError::InUse);
                    }
                    let rewrite =
                        |own: &mut _| store.rewrite((files, horizon_at), next_set, own, pace);
                    rewritten.push((store, manifest.change(&rows.schema, rewrite)?));
                }
                RowJob::Seal { through, is_span } => {
                    // A row may yet be written with the time of the clock.
                    let through = through.min(timeline.last().clock.saturating_sub(1));
                    let erased = &order.times[rows.of_type].erased;
                    let is_erased = &|id, stored| erased.has_id(id, stored..=order.epoch);
                    let seal = |own: &mut _| {
                        store.seal((through, is_span, horizon_at), is_erased, next_set, own, pace)
                    };
                    sealed.push((store, manifest.change(&rows.schema, seal)?));
                }
            }
        }
        self.commit(saver, manifest.finish())?;
        rewritten.into_iter().for_each(|(store, files)| store.adopt(files));
        sealed.into_iter().for_each(|(store, steps)| store.adopt_steps(steps));
        Ok(())
    }

    /// A lower bound on the start of the graph's window at `epoch`.
    pub(super) fn horizon_at(&self, epoch: Epoch) -> Time {
        let state = self.state.load();
        state.schema.horizon(epoch, state.timeline().clock_by(epoch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::folder::{FileSet, Kind};
    use crate::{Dtype, GraphId, Handle, NodeId, PartitionId, Schema, SegmentWriter, Timed};

    #[test]
    fn a_step_that_was_purged_later_still_loses_the_rows_of_a_slots_earlier_node() {
        let timed = Some(Timed { first_clock: 100, ..Timed::default() });
        let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
        let dir = tempfile::tempdir().unwrap();
        let mut writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
        for id in 0..200_000 {
            writer.push_node_versions(NodeId(id), (0..8).map(|time| (time, &[1; 4][..]))).unwrap();
            writer.push_list(&[]).unwrap();
        }
        let mut manifest = writer.finish().unwrap();
        manifest.install(dir.path()).unwrap();
        let replica = Replica::open(dir.path()).unwrap();
        let store = replica.stores().next().unwrap();

        // Node 1 is erased after slot 0 has passed to another node.
        let next_set = &mut || FileSet { epoch: Epoch(9), ..replica.saver.lock().next_files() };
        let mut blanked = Vec::new();
        for file in Vec::from_iter(manifest.files_of(Kind::Sealed).cloned()) {
            let is_erased = |id, _| id == NodeId(1);
            let new = store.blank(
                (&file, Kind::Sealed),
                (&|_| true, &is_erased),
                next_set,
                &mut manifest,
                &mut |_| (),
            );
            blanked.extend(new.unwrap());
        }
        assert!(!blanked.is_empty());
        let steps = store.relist(&blanked, next_set, &mut manifest).unwrap();
        store.adopt_blanked(blanked, steps);
        store.forget_earlier_nodes([(0, Epoch(5))].into_iter());

        let view = replica.view(Epoch::IMPORT).unwrap();
        let has_row = |node| view.rows_as_of(&[Handle(node)], &[3]).for_each(1, |_, _| ()).is_ok();
        assert_eq!([0, 2].map(has_row), [false, true]);
    }
}
