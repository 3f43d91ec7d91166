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
//! A [hint](crate::urgency) at the very end of a frame's head needs no version, since either side can do
//! without it.
//!
//! A later release may raise `oldest`, and delete what only older versions need.

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// What this release supports. Builds from before versions were negotiated used the numbers below 8.
const SUPPORTED: Versions = Versions { oldest: 8, newest: 9 };

/// From this version on, a commit settles the races for a write's nodes, where it used to refuse the write.
pub const SETTLED_RACES: u8 = 9;
/// From this version on, every server takes a write that is a sequence of records.
pub const SEQUENCES: u8 = 9;
/// A server that supports this version can send 8-bit rows. Nothing of them is stored, so it need not
/// wait for the cluster to use the version.
pub const FLOAT8_ROWS: u8 = 9;
/// From this version on, the catalog lists a graph's bookmarks.
pub const LISTED_BOOKMARKS: u8 = 9;
/// From this version on, a server's report has the memory of its whole process.
pub const WHOLE_MEMORY: u8 = 9;
/// From this version on, the members of the catalog compare their states.
pub const COMPARED_STATES: u8 = 9;
/// From this version on, the catalog itself keeps a graph from losing the table of its string ids.
pub const GUARDED_NAMES: u8 = 9;

/// With this variable, as in `8-9`, a debug build poses as another release, for tests of upgrades.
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
