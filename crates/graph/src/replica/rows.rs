//! The upkeep of a replica's feature rows: their memory, and the files of their versions.

use super::Replica;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::schedule::Work;
use crate::rows::RowStore;
use crate::{Damage, Epoch, RowMemory, StoreError, Time};

impl Replica {
    /// A partition that holds this many unsealed versions of rows must be sent no more. Writes that are already
    /// committed are still applied. Versions on disk are numbered in 32 bits, which leaves room for
    /// those writes, and for as many expired versions as live ones.
    pub const MAX_ROW_VERSIONS: u64 = 1 << 30;

    /// One epoch must give a node fewer rows than this, or it cannot be applied.
    pub const MAX_ROWS_IN_EPOCH: u64 = RowStore::MAX_ROWS_IN_EPOCH;

    /// How many old versions of rows it holds in sealed steps. There is no limit on those.
    pub fn sealed_versions(&self) -> u64 {
        self.rows.sealed_versions()
    }

    /// How many other versions of rows it holds. Each node has at least one.
    pub fn row_versions(&self) -> u64 {
        self.rows.versions()
    }

    /// The memory that the feature rows use, and what they would like to.
    pub fn row_memory(&self) -> RowMemory {
        self.rows.memory()
    }

    /// Whether reads may need the disk, because the feature rows have filled the memory that they may
    /// take. Once there is room again, this stays true until nearly all evicted rows have been read back.
    pub fn has_evicted_rows(&self) -> bool {
        self.rows.has_evicted_rows()
    }

    /// Sets how much memory the feature rows may take. Rows that do not fit are read from disk. Until
    /// this is called there is no limit. A lower limit takes effect through [`Replica::evict`].
    pub fn limit_row_memory(&self, bytes: u64) {
        self.rows.limit(bytes);
    }

    /// Frees memory. It evicts the rows that were already out of date at the epoch `in_use`. Few reads
    /// should be of an older epoch than that. If memory is short, it also evicts the least read rows.
    /// And it gradually returns to the kernel what was needed only at a past peak. Call it about twice
    /// a second.
    pub fn evict(&self, in_use: Epoch) {
        self.rows.expire(&self.state.load().readable.epochs);
        self.rows.evict(in_use, &self.wanted.load());
        self.rows.pack();
    }

    /// Whether some rows have not been loaded since the replica was opened, and there is room for them.
    /// [`Replica::warm`] loads them.
    pub fn is_cold(&self) -> bool {
        self.rows.is_cold()
    }

    /// Loads rows into memory, so that reads need not fetch them one by one. It stops when
    /// [`Replica::is_cold`] is false, or after reading about `bytes`. Several threads may call it at
    /// once.
    pub fn warm(&self, bytes: u64) -> Result<(), Damage> {
        self.rows.warm(bytes)
    }

    /// Drops from memory the row versions that had expired by the last checkpoint.
    pub(super) fn prune_rows(&self, _: &Saver, is_thorough: bool, pacer: &mut Pacer) {
        let pace = &mut |bytes| pacer.add(bytes);
        self.rows.expire(&self.manifest.load().lists.kept);
        self.rows.prune(is_thorough, &|epoch| self.horizon_at(epoch), pace);
        self.rows.pack_index(pace);
    }

    pub(super) fn rows_to_rewrite(&self, is_thorough: bool) -> Option<Work> {
        let manifest = self.manifest.load();
        if self.rows.has_needless_steps(&manifest.lists.kept, &|epoch| self.horizon_at(epoch)) {
            return Some(Work::Seal { through: Time::MIN });
        }
        let files = self.rows.files_to_rewrite(&manifest, is_thorough);
        (!files.is_empty()).then_some(Work::Rows { files })
    }

    pub(super) fn rewrite_rows(
        &self,
        saver: &mut Saver,
        order: &Pending,
        names: &[String],
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        self.epochs_in_use(order, || self.rows.epochs_in_use())?;
        if order.number.is_some() && !self.rows.await_readers_of_steps() {
            return Err(StoreError::InUse);
        }
        let mut manifest = self.manifest_after(order);
        let horizon_at = &|epoch| self.schema.horizon(order.nodes.timeline.clock_by(epoch));
        let (next_set, pace) = (&mut || saver.next_files(), &mut |bytes| pacer.add(bytes));
        let files = self.rows.rewrite((names, horizon_at), next_set, &mut manifest, pace)?;
        self.commit(saver, manifest)?;
        self.rows.adopt(files);
        Ok(())
    }

    pub(super) fn due_sealing(&self) -> Option<Work> {
        let clock = self.state.load().nodes.timeline.last().clock;
        self.rows.due_sealing(&self.manifest.load(), clock).map(|through| Work::Seal { through })
    }

    pub(super) fn seal_rows(
        &self,
        saver: &mut Saver,
        order: &Pending,
        through: Time,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut manifest, timeline) = (self.manifest_after(order), &order.nodes.timeline);
        // A row may yet be written with the time of the clock.
        let through = through.min(timeline.last().clock.saturating_sub(1));
        let horizon_at = &|epoch| self.schema.horizon(timeline.clock_by(epoch));
        let (next_set, pace) = (&mut || saver.next_files(), &mut |bytes| pacer.add(bytes));
        let steps = self.rows.seal((through, horizon_at), next_set, &mut manifest, pace)?;
        self.commit(saver, manifest)?;
        self.rows.adopt_steps(steps);
        Ok(())
    }

    /// A lower bound on the start of the graph's window at `epoch`.
    pub(super) fn horizon_at(&self, epoch: Epoch) -> Time {
        self.schema.horizon(self.state.load().nodes.timeline.clock_by(epoch))
    }
}
