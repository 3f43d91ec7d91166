//! What can go wrong, sorted by what the caller should do about it.

use std::io;
use std::path::{Path, PathBuf};

use crate::Epoch;

/// A replica's file is not what was written. Copy the replica afresh from a peer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged ({problem}): this replica must be copied afresh from a peer", .path.display())]
pub struct Damage {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub problem: String,
}

impl Damage {
    #[cold]
    pub(crate) fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Why bytes are not a [`Part`](crate::Part) or a [`Manifest`](crate::Manifest).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated, damaged or of another kind.
    #[error("the bytes are cut short, changed, or of another kind")]
    Malformed,
    /// They are intact, but have fields that a later release has added.
    #[error("a later release wrote this: run that release")]
    Unknown,
    /// They are intact, but another release wrote them.
    #[error(
        "format version {found} is not this release's {expected}: run the release that wrote it"
    )]
    Version {
        /// The version in the bytes.
        found: u8,
        /// The version that this release reads.
        expected: u8,
    },
}

/// Why a replica could not be opened or changed. It is as it was before the call.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The folder has no manifest, so it is not a replica.
    #[error("{} holds no replica: import one, or copy one from a peer", .0.display())]
    Absent(PathBuf),
    /// A file is missing, cut short or changed.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// Another release wrote the folder.
    #[error("{}: {source}", .path.display())]
    Incompatible {
        /// The manifest.
        path: PathBuf,
        /// The two versions.
        source: DecodeError,
    },
    /// A merge was [refused](crate::Replica::ask_before_merging) its memory. The call can be tried again.
    #[error("a neighbor list cannot be compacted for lack of memory: {0}")]
    NoMemory(String),
    /// A reader still uses an epoch that has expired. The call can be tried again.
    #[error("a slow read still uses what compaction is to remove")]
    InUse,
    /// The disk is full or failing. The call can be tried again.
    #[error("{}: {source}: check the disk's space and health", .path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
}

/// Why an epoch was not applied. The replica is as it was before the call.
///
/// There is no way to refuse a write here. Every limit and every check on what a user sent comes before
/// the commit, since what one replica cannot apply, none can.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError {
    /// A step of compaction that had to come first met a failing disk, or lacked memory.
    #[error(transparent)]
    Disk(#[from] StoreError),
    /// The epoch could only have been committed through a bug.
    #[error(transparent)]
    Bug(#[from] BrokenInvariant),
}

/// A committed epoch contradicts the ones before it. The replica's files are not damaged, so copying
/// them from a peer would not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("epoch {epoch} cannot be applied: {problem}")]
pub struct BrokenInvariant {
    /// The epoch that was to be applied.
    pub epoch: Epoch,
    /// What does not hold.
    pub problem: String,
}

impl BrokenInvariant {
    /// The epoch just before, which is the last that can be read.
    pub fn last_sound_epoch(&self) -> Epoch {
        Epoch(self.epoch.0.saturating_sub(1))
    }
}

impl StoreError {
    /// For `map_err`: says where an I/O error happened.
    pub(crate) fn at(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        move |source| Self::Io { path: path.to_owned(), source }
    }
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        match &error {
            StoreError::Io { source, .. } => Self::new(source.kind(), error),
            _ => Self::new(io::ErrorKind::InvalidData, error),
        }
    }
}

/// Why a replica has no view at an epoch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// It is later than the last one applied.
    #[error("this replica has not reached that epoch yet: wait, or ask another")]
    NotYet,
    /// It is older than the retention time, and is not pinned.
    #[error("that epoch is past retention and not pinned")]
    Expired,
    /// A file that the epoch needs is damaged, or cannot be read just now.
    #[error("this replica cannot read what waited for the clock at that epoch: ask another")]
    Unreadable(Option<Damage>),
}

/// Why a read has no answer. The caller must discard whatever the read has appended to its outputs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The node at this place in the request is not in this partition at this epoch.
    #[error("node {0} of the request is not in this partition at this epoch")]
    Unknown(usize),
    /// The answer would pass the caller's limit.
    #[error("the answer is over the limit: ask for fewer nodes or a smaller fanout")]
    TooLarge,
    /// The request needs entries that have left the graph's window.
    #[error("the request reaches below the graph's horizon")]
    TimeExpired,
    /// The replica has been restarted since the epoch, and no longer knows this of it. Another may.
    #[error("the replica has forgotten the row times of that epoch")]
    Forgotten,
    /// The reader is of an earlier release, and would lose the past of removed edges.
    #[error("edges have been removed, which the reader does not know of")]
    HasRemovals,
    /// One of the nodes has been erased.
    #[error("a node has been erased")]
    Erased,
    /// The answer would have come from damaged bytes.
    #[error(transparent)]
    Damaged(#[from] Damage),
}

impl ReadError {
    /// Corrects an error that arose in a slice of a request, where `nodes` nodes come before that
    /// slice. The index in `Unknown` then counts from the start of the whole request.
    pub(crate) fn after(self, nodes: usize) -> Self {
        match self {
            Self::Unknown(at) => Self::Unknown(nodes + at),
            other => other,
        }
    }
}
