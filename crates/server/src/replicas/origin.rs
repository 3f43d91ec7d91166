//! Notes in a replica's folder which branch its checkpoint came from.
//!
//! The server's record of the [lineage](super::lineage) does not cover a folder that an operator has brought
//! from elsewhere. The note travels with the folder, in the file `origin`.
//!
//! Its checksum covers the manifest, so one that is left from another checkpoint counts as missing. A folder without a note
//! is in [doubt](Doubt) only once the graph has been restored, so only then is the note synced.

use std::{fmt, fs, io};

use shoal_catalog::State;
use shoal_graph::Checkpoint;
use shoal_protocol::history::{BranchId, Mark};
use shoal_replication::durable::replace_file;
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
    if fs::read(&path).is_ok_and(|old| old == contents) {
        return;
    }
    if state.layout.lineage.is_restored() {
        replace_file(&path, &contents).ok();
    } else {
        // The old file may have a hard link among the files that a restore has set aside.
        fs::remove_file(&path).ok();
        fs::write(&path, contents).ok();
    }
}

/// Why a checkpoint is not known to be of the present history.
pub(super) enum Doubt {
    /// The note is missing, damaged, or of another checkpoint.
    Unnoted,
    Unreadable(io::Error),
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unnoted => write!(f, "it has no sound file `{NAME}`"),
            Self::Unreadable(error) => write!(f, "its file `{NAME}` cannot be read ({error})"),
        }
    }
}

/// What the note says of a checkpoint.
pub(super) enum Origin {
    /// Nothing speaks against it.
    Present,
    /// It is of a history that the catalog has lost.
    Lost,
    InDoubt(Doubt),
}

fn read(checkpoint: &Checkpoint) -> Result<BranchId, Doubt> {
    let bytes = fs::read(checkpoint.dir().join(NAME)).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Doubt::Unnoted,
        _ => Doubt::Unreadable(error),
    })?;
    let branch = bytes.split_last_chunk::<8>().and_then(|it| shoal_wire::decode(it.0).ok());
    branch.filter(|branch| contents(branch, checkpoint) == bytes).ok_or(Doubt::Unnoted)
}

/// Compares the note of a checkpoint with the history of `state`. Blocks.
pub(super) fn judge(checkpoint: &Checkpoint, state: &State) -> Origin {
    let (lineage, epoch) = (&state.layout.lineage, checkpoint.manifest().epoch);
    match read(checkpoint).map(|branch| Mark { history: lineage.history(), branch, epoch }) {
        Ok(mark) if lineage.has_lost(mark) || lineage.has_passed_by(mark, state.newest()) => {
            Origin::Lost
        }
        // All histories of a graph begin with its import.
        Err(doubt) if lineage.is_restored() && epoch > state.layout.imported_epoch() => {
            Origin::InDoubt(doubt)
        }
        _ => Origin::Present,
    }
}

/// Whether the note shows a checkpoint to be of a history that `state` has lost. Blocks.
pub(super) fn is_lost(checkpoint: &Checkpoint, state: &State) -> bool {
    matches!(judge(checkpoint, state), Origin::Lost)
}
