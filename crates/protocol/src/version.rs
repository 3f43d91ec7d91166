//! Versions of Shoal's formats, which let a cluster be upgraded one server at a time.
//!
//! One number covers every format: the messages between servers and to clients, the catalog's entries,
//! and the files. A release supports a range of versions. The catalog holds the one *in use*, which
//! rises only when an operator runs `shoal upgrade`, and only to a version that every server supports.
//!
//! To change a format:
//!
//! 1. Raise `newest` in [`SUPPORTED`].
//! 2. Leave every existing encoding as it is. Postcard has no optional fields, so add a new variant at
//!    the end of an enum, or a new kind of file.
//! 3. Send, propose or write the new variant only when the catalog's version is at least the new one,
//!    and send it to a client only if its greeting has that version too.
//!
//! A frame may end its head with an optional hint of how [urgent](crate::urgency) the call is. That needs
//! no version, since either side works without it.
//!
//! A later release may raise `oldest`, and delete what only older versions need.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// What this release supports. Builds from before versions were negotiated used the numbers below 8.
const SUPPORTED: Versions = Versions { oldest: 8, newest: 10 };

/// From this version on, a write commits even if another write has meanwhile created one of its new
/// nodes, or one of its nodes has been dropped as idle. In earlier versions the catalog refuses such a
/// write.
pub const SETTLED_RACES: u8 = 9;
/// From this version on, every server understands a write that is a *sequence*. Such a write puts its
/// rows and edges in one order, and has the same effect as if each had been written by itself in that
/// order.
pub const SEQUENCES: u8 = 9;
/// A server that supports this version can send 8-bit rows. No file or catalog entry changes for them,
/// so it need not wait until the cluster uses this version.
pub const FLOAT8_ROWS: u8 = 9;
/// From this version on, the catalog can list a graph's bookmarks, which are the positions that writers
/// have reached in their inputs.
pub const LISTED_BOOKMARKS: u8 = 9;
/// From this version on, the status that a server reports includes the memory of its whole process.
pub const WHOLE_MEMORY: u8 = 9;
/// From this version on, the members of the catalog compare their states, to notice if one has
/// diverged.
pub const COMPARED_STATES: u8 = 9;
/// From this version on, the catalog itself refuses a change that would leave a graph without the table
/// of its string ids.
pub const GUARDED_NAMES: u8 = 9;
/// A client that supports this version can be told that the catalog did not confirm a graph's name. No
/// file or catalog entry changes for that, so it need not wait until the cluster uses this version.
pub const UNCONFIRMED_MAPS: u8 = 10;
/// A client that supports this version can be told that one server lacks the memory for an answer. No
/// file or catalog entry changes for that, so it need not wait until the cluster uses this version.
pub const NO_ROOM_REFUSALS: u8 = 10;
/// From this version on, the catalog knows which graphs were imported from exports of others, and
/// refuses a swap or a drop that would lose writes or that was meant for other graphs.
pub const GUARDED_SWAPS: u8 = 10;
/// From this version on, a server that has no memory for the log of epochs can have the catalog cut it.
pub const BOUNDED_LOG: u8 = 10;
/// From this version on, the log of epochs may have gaps, behind the writes that a partition without a
/// majority still needs.
pub const THINNED_LOG: u8 = 10;
/// From this version on, a writer can withdraw a call that a silent server may still hold.
pub const WITHDRAWALS: u8 = 10;
/// From this version on, the catalog keeps the key of a committed write for as long as servers turn its
/// repeats away.
pub const PROLONGED_KEYS: u8 = 10;
/// From this version on, the catalog remembers which nodes were created for as long as a write may take.
pub const SLOW_WRITES: u8 = 10;
/// From this version on, an import replaces the string ids that an unfinished import has left.
pub const REPLACED_NAMES: u8 = 10;
/// From this version on, the catalog can take the partitions of an unfinished import off a server that is
/// being drained.
pub const DRAINED_IMPORTS: u8 = 10;
/// From this version on, the catalog has only three members if more would not survive the loss of a zone.
/// A server of an earlier release would report that as unhealthy, and so hold up a rolling upgrade.
pub const SEATS_BY_ZONE: u8 = 10;
/// From this version on, the string ids that are written to a graph that drops idle nodes are kept in files
/// of their own, and not in memory.
pub const ARCHIVED_NAMES: u8 = 10;
/// From this version on, an import can be given its bookmarks before it is committed.
pub const IMPORTED_BOOKMARKS: u8 = 10;

// Posing tests an upgrade without a second build, and gains nothing that could be measured. It is
// off because the program then claims formats that it may not know. Set it only in tests. See
// journal/upgrades.md.
/// An environment variable for tests of upgrades. If it is set to a range such as `8-9`, a debug build
/// claims to support those versions instead of its own.
const POSE_AS: &str = "SHOAL_POSE_AS_VERSIONS";

/// A range of versions, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first.
    pub oldest: u8,
    /// The last.
    pub newest: u8,
}

impl Versions {
    /// The versions that this program supports.
    pub fn own() -> Self {
        static OWN: LazyLock<Versions> = LazyLock::new(|| {
            let pose = std::env::var(POSE_AS).ok().filter(|_| cfg!(debug_assertions));
            let parse = |text: String| {
                let (oldest, newest) = text.split_once('-')?;
                Some(Versions { oldest: oldest.parse().ok()?, newest: newest.parse().ok()? })
            };
            pose.and_then(parse).unwrap_or(SUPPORTED)
        });
        *OWN
    }

    /// Whether the range has this version.
    pub fn contains(self, version: u8) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }

    /// Whether the two ranges have a version in common.
    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "format version {}", self.oldest),
            false => write!(f, "format versions {} to {}", self.oldest, self.newest),
        }
    }
}
