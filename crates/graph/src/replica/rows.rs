//! The upkeep of a replica's feature rows: their memory, and the files of their versions.

use super::Replica;
use super::compact::{Pacer, Saver};
use crate::rows::RowStore;
use crate::{Damage, Epoch, Manifest, RowMemory, StoreError, Time};

impl Replica {
    /// A partition that holds this many versions of rows must be sent no more. Writes that are already
    /// committed are still applied. Versions on disk are numbered in 32 bits, which leaves room for
    /// those writes, and for as many expired versions as live ones.
    pub const MAX_ROW_VERSIONS: u64 = 1 << 30;

    /// One epoch must give a node fewer rows than this, or it cannot be applied.
    pub const MAX_ROWS_IN_EPOCH: u64 = RowStore::MAX_ROWS_IN_EPOCH;

    /// How many versions of rows it holds. Each node has at least one.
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
        let wanted = self.wanted.load();
        self.rows.expire(&wanted);
        self.rows.evict(in_use, &wanted);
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

    /// Drops the row versions that have expired, and takes one step of rewriting.
    pub(super) fn compact_rows(
        &self,
        saver: &mut Saver,
        is_thorough: bool,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let pace = &mut |bytes| pacer.add(bytes);
        self.rows.expire(&self.wanted.load());
        self.rows.prune(is_thorough, &|epoch| self.horizon_at(epoch), pace);
        self.rows.pack_index(pace);
        self.rewrite_rows(saver, is_thorough, pacer).map(drop)
    }

    /// Rewrites some of the files in which few versions are left, and says whether there were any.
    pub(super) fn rewrite_rows(
        &self,
        saver: &mut Saver,
        is_thorough: bool,
        pacer: &mut Pacer,
    ) -> Result<bool, StoreError> {
        let mut manifest = Manifest::clone(&self.manifest.load());
        let next_set = &mut || self.next_files(self.checkpointed());
        let pace = &mut |bytes| pacer.add(bytes);
        let Some(files) = self.rows.rewrite(is_thorough, next_set, &mut manifest, pace)? else {
            return Ok(false);
        };
        self.commit(saver, manifest)?;
        self.rows.adopt(files);
        Ok(true)
    }

    /// A lower bound on the start of the graph's window at `epoch`.
    pub(super) fn horizon_at(&self, epoch: Epoch) -> Time {
        self.schema.horizon(self.state.load().nodes.timeline.clock_by(epoch))
    }
}
