//! The memory and disk that a replica has yet to take for the writes that it has already applied.

use super::Replica;
use crate::disk::folder::Kind;
use crate::lists::stripe::entry_bytes;
use crate::{Cost, FileEntry};

/// The bytes that a replica will need to save, compact and reload what it holds. They look free to the
/// kernel, but must not be given to further writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owed {
    /// Of memory. It includes the rows that cannot be evicted until they have been saved.
    pub memory: u64,
    /// Of disk.
    pub disk: u64,
}

impl Replica {
    /// What an [encoded part](crate::Part::encode) would cost this replica.
    pub fn cost_of(&self, part: &[u8]) -> Cost {
        Cost::of(part, &self.schema, self.state.load().totals.slots.into())
    }

    /// What it has yet to take for the writes that it has applied.
    pub fn owed(&self) -> Owed {
        let (state, manifest) = (self.state.load(), self.manifest.load());
        let sizes = |kind| manifest.files_of(kind).map(|file: &FileEntry| file.bytes);
        let unsaved = self.unsaved_bytes();
        // A restart reads the whole log, and decodes one large record at a time.
        let reopening = sizes(Kind::Log).sum::<u64>() + 2 * sizes(Kind::Log).max().unwrap_or(0);
        // Compaction copies the tails into a new stripe before it frees them. And the next block of a tail
        // is as large as all before it. Either takes no more than the tails do. The rest of the new stripe
        // is counted by `largest_merge_bytes`.
        let in_stripes: u64 =
            state.lists.stripes.iter().map(|it| u64::from(it.stripe.layout.nodes)).sum();
        let new_nodes = u64::from(state.totals.slots).saturating_sub(in_stripes);
        let merging = state.tail_bytes + new_nodes * 16;

        let entries: u64 = state.filled.iter().map(|filled| filled.entries).sum();
        let saved_nodes: u64 = sizes(Kind::Slots).chain(sizes(Kind::Names)).sum();
        // A run of string ids is deleted only once all of it has been merged into the archive's stripes.
        let runs: u64 = sizes(Kind::NewStrings).sum();
        Owed {
            memory: unsaved + reopening + merging + self.rows.owed_bytes(),
            disk: unsaved
                + runs
                + entries * entry_bytes(&self.schema, 4)
                + state.nodes.saved_bytes().saturating_sub(saved_nodes),
        }
    }
}
