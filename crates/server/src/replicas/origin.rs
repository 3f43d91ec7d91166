//! Notes in a replica's folder which branch its checkpoint came from.
//!
//! The server's record of the [lineage](super::lineage) does not cover a folder that an operator has brought
//! from elsewhere. The note travels with the folder, in the file `origin`.
//!
//! It can only count against a folder. So it is not synced, and one that is missing or damaged is ignored.
//! Its checksum covers the manifest, so one that is left from another checkpoint is ignored too.

use std::fs;

use shoal_catalog::State;
use shoal_graph::Checkpoint;
use shoal_protocol::history::{BranchId, Mark};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NAME: &str = "origin";

fn contents(branch: &BranchId, checkpoint: &Checkpoint) -> Vec<u8> {
    let body = shoal_wire::encode(branch);
    let checksum = xxh3_64_with_seed(&body, checkpoint.manifest().digest());
    [&body[..], &checksum.to_le_bytes()].concat()
}

/// Notes the branch of a checkpoint that is of the history of `state`, if that can be done. Blocks.
pub(super) fn note(checkpoint: &Checkpoint, state: &State) {
    let (path, epoch) = (checkpoint.dir().join(NAME), checkpoint.manifest().epoch);
    let branch = state.layout.lineage.branch_of(epoch).filter(|_| epoch <= state.newest());
    let Some(contents) = branch.map(|branch| contents(&branch, checkpoint)) else { return };
    if !fs::read(&path).is_ok_and(|old| old == contents) {
        // The old file may have a hard link among the files that a restore has set aside.
        fs::remove_file(&path).ok();
        fs::write(&path, contents).ok();
    }
}

/// Whether the note shows a checkpoint to be of a history that `state` has lost. Blocks.
pub(super) fn is_lost(checkpoint: &Checkpoint, state: &State) -> bool {
    let noted = || {
        let bytes = fs::read(checkpoint.dir().join(NAME)).ok()?;
        let branch = shoal_wire::decode(bytes.split_last_chunk::<8>()?.0).ok()?;
        (contents(&branch, checkpoint) == bytes).then_some(branch)
    };
    let (lineage, epoch) = (&state.layout.lineage, checkpoint.manifest().epoch);
    noted().is_some_and(|branch| {
        let mark = Mark { history: lineage.history(), branch, epoch };
        lineage.has_lost(mark) || lineage.has_passed_by(mark, state.newest())
    })
}
