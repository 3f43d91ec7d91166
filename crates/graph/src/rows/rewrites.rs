//! Chooses the files of one group that a [rewrite](super::compaction) should take.
//!
//! A rewrite either frees the space of pruned versions, or *joins* small files, of which each checkpoint adds one.

use std::collections::HashSet;

use super::ledger::{FileUse, Ledger};
use super::output::file_bytes;
use super::store::RowStore;
use crate::Epoch;

/// A rewrite is not worth its fsyncs for less space than this.
const LEAST_GAIN_BYTES: u64 = 4 << 20;
/// Files of which nothing is needed cost less to be rid of.
const LEAST_UNUSED_BYTES: u64 = 1 << 20;
/// A thorough rewrite takes a file that has one pruned version for this many live ones.
const THOROUGH: u32 = 16;
/// Files are joined once this many have about the same size, so a version is copied a logarithmic number of times.
const JOINED_FILES: usize = 4;
/// Files are joined if they are smaller than this, or if there are more than `MANY_FILES`.
const SMALL_FILE_BYTES: u64 = 4 << 20;
const MANY_FILES: usize = 64;
/// A rewrite takes at most this many files, since its order names each of them.
const MOST_FILES: usize = 1024;

/// The files that can be rewritten, from that with the fewest live versions on.
fn by_size(ledger: &Ledger) -> Vec<&FileUse> {
    let mut files = Vec::from_iter(ledger.files.values().filter(|it| it.file.has_keys()));
    files.sort_by_key(|usage| usage.live);
    files
}

fn dead(usage: &FileUse) -> u32 {
    usage.file.locations.len() as u32 - usage.live
}

fn names(files: &[&FileUse]) -> Vec<String> {
    files.iter().map(|usage| usage.file.entry.name.clone()).collect()
}

impl RowStore {
    /// The fewest files that a join removes.
    pub const LEAST_JOINED_AWAY: usize = JOINED_FILES - 1;

    /// The files that are mostly pruned, if rewriting them frees enough in a replica of this size. With
    /// `is_thorough`, it is enough that about a sixteenth of a file has been pruned.
    pub fn files_to_free(&self, replica_bytes: u64, is_thorough: bool) -> Vec<String> {
        let ledger = self.ledger.lock();
        let is_sparse =
            |it: &&FileUse| dead(it) > if is_thorough { it.live / THOROUGH } else { it.live };
        let sparse = by_size(&ledger).into_iter().filter(is_sparse);
        let chosen = self.first_of(sparse, file_bytes(replica_bytes) / 2);
        let gain = |usage: &&FileUse| self.bytes_of(dead(usage));
        let is_worth = is_thorough
            || chosen.iter().map(gain).sum::<u64>() >= LEAST_GAIN_BYTES
            || chosen.iter().filter(|it| it.live == 0).map(gain).sum::<u64>() >= LEAST_UNUSED_BYTES;
        if is_worth { names(&chosen) } else { Vec::new() }
    }

    /// How much less memory is [owed](RowStore::owed) after a thorough rewrite, which a full server makes.
    pub fn passing_bytes(&self) -> u64 {
        let ledger = self.ledger.lock();
        let sparse =
            ledger.files.values().filter(|it| it.file.has_keys() && dead(it) > it.live / THOROUGH);
        2 * sparse.map(|it| u64::from(dead(it))).sum::<u64>() * self.index.record_bytes()
    }

    /// The small files of which several have about the same size, in a replica of this size.
    pub fn files_to_join(&self, replica_bytes: u64) -> Vec<String> {
        let (ledger, full) = (self.ledger.lock(), file_bytes(replica_bytes));
        let mut files = by_size(&ledger);
        let small = if files.len() > MANY_FILES { full / 4 } else { SMALL_FILE_BYTES };
        files.retain(|usage| self.bytes_of(usage.live) < small);
        let tier = |usage: &FileUse| usage.live.max(1).ilog(JOINED_FILES as u32);
        let tiers = files.chunk_by(|a, b| tier(a) == tier(b)).filter(|it| it.len() >= JOINED_FILES);
        names(&self.first_of(tiers.flatten().copied(), full))
    }

    /// The size of those of its files that have these names.
    pub fn size_of_files(&self, names: &[String]) -> u64 {
        let (names, files) = (HashSet::<_>::from_iter(names), self.files.current());
        files.iter().filter(|it| names.contains(&it.entry.name)).map(|it| it.entry.bytes).sum()
    }

    /// Whether any row has been written to it since the import.
    pub fn has_written_rows(&self) -> bool {
        let ledger = self.ledger.lock();
        !ledger.unsaved.is_empty() || ledger.files.values().any(|it| it.newest > Epoch::IMPORT)
    }

    /// Takes files until their live versions have this many bytes.
    fn first_of<'a>(
        &self,
        files: impl Iterator<Item = &'a FileUse>,
        bytes: u64,
    ) -> Vec<&'a FileUse> {
        let mut taken = 0;
        let has_room = |usage: &&FileUse| {
            let has_room = taken < bytes;
            taken += self.bytes_of(usage.live);
            has_room
        };
        files.take(MOST_FILES).take_while(has_room).collect()
    }

    fn bytes_of(&self, versions: u32) -> u64 {
        u64::from(versions) * self.shape.version_bytes()
    }
}
