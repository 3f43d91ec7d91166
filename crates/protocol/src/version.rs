//! Versions of Shoal's formats, which let a cluster be upgraded one server at a time.
//!
//! One number covers every format: the messages between servers and to clients, the catalog's entries,
//! and the files. A release supports a range of versions. The catalog holds the one *in use*, which
//! rises when an operator runs `shoal upgrade`, and only to a version that every server supports. A server that finds
//! its cluster in a version below its range raises it to the range's oldest before it joins.
//!
//! Metadata is [protobuf](shoal_wire), so a field that an older program may ignore needs no version. A new
//! variant does, as does a field that changes what the catalog decides or what a replica stores:
//!
//! 1. Raise `newest` in [`SUPPORTED`].
//! 2. Send, propose or write the new thing only when `Layout::uses` the new version, and send it to a
//!    client only if its request asks for it.
//!
//! Only the last release talks to this one. So each release raises `oldest`, and deletes what only older *programs*
//! need. Whatever reads or replays older *data* stays, including the catalog's own uses of `Layout::uses`.
//!
//! # Levels
//!
//! The features of version 15 arrive in several releases, and each such release has a higher [`Level`]. The catalog holds the
//! level in use. A new cluster has that of its first server, and `shoal upgrade` raises it to what every server has. From then
//! on, servers and data folders refuse programs of a lower level. To add a feature, name a constant of `Level` for it,
//! and store or send the new thing only when `Layout::has` that. Replicas ask `Layout::has_at`, so that all switch at one epoch.
//!
//! # The tags of version 15
//!
//! Each feature has a block of ten tags, which is the same in every message, enum and `.proto` file. So
//! two features cannot give one tag two meanings. The table has the first tag of each block. A field that
//! a reader may ignore takes that tag or one of the next nine. A field without which it would answer wrongly
//! adds 1,000, and is then [refused](shoal_wire::ESSENTIAL) by a release that lacks the feature.
//!
//! | tag | feature | tag | feature |
//! | --- | --- | --- | --- |
//! | 200 | dating of rows, idleness and `superseded` | 280 | erasures |
//! | 210 | the columns of times, and their zone | 290 | weights and their sums |
//! | 220 | the time of a swap; changes of rules as differences | 300 | added node types and relations |
//! | 230 | records that wait for the clock | 310 | nodes that are saved by range |
//! | 240 | the import's workers | 320 | handles of 40 bits |
//! | 250, 260 | backups, and the catalog's notes for them | 330 | priorities, and reads through gRPC |
//! | 270 | removals, and the holes that they leave | 340 | the slices that loaders will read next |
//! | 350 | replicas whose origin is in doubt | 360 | tables of subgraphs, and the ends of versions |
//! | 370 | short times | | |
//! | 390 | levels | 410 | stand-ins for a keeper |
//! | 420 | the stores of backups, and restored lineages | 430 | whole records in proofs; removals and idle feeds |
//! | 440 | admission and turns | 450 | room for what is ahead of the clock |
//! | 460 | owners of erasures; strings within writes | 470 | listings and erased nodes in loaders |
//! | 500 | coded exponents, and packed numbers of subgraphs | 520 | late rows that wait for the clock |
//! | 530 | erasures across swaps and restores; late writers; removals that outlast their nodes | | |

use std::fmt;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// The versions in which this release works. The oldest is the newest of the last release.
const SUPPORTED: Versions = Versions { oldest: 14, newest: 15 };
/// The oldest version whose files are read as they are. Data folders of the versions 8 to 10 are converted to it.
const OLDEST_READABLE: u8 = 11;

// Posing tests an upgrade without a second build, and gains nothing that could be measured. It is
// off because the program then claims formats that it may not know. Set it only in tests. See
// journal/upgrades.md.
/// An environment variable for tests of upgrades. If it is set to a range such as `8-9`, a debug build
/// claims to support those versions instead of its own.
const POSE_AS: &str = "SHOAL_POSE_AS_VERSIONS";

/// The same for the [`Level`], which is a number.
const POSE_AS_LEVEL: &str = "SHOAL_POSE_AS_LEVEL";

/// How many of the features of version 15 a program has, or a cluster uses. The first release of that version has level 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);
shoal_wire::newtype! { Level(u8) }

impl Level {
    /// Edges can be removed.
    pub const REMOVALS: Self = Self(1);
    /// A relation can have a weight.
    pub const WEIGHTS: Self = Self(1);
    /// Nodes can be erased.
    pub const ERASURES: Self = Self(1);
    /// The catalog keeps an erasure that is between two steps, so that any server can finish it.
    pub const UNFINISHED_ERASURES: Self = Self(2);
    /// Nodes are saved by range.
    pub const NODE_RANGES: Self = Self(1);
    /// Handles may have 40 bits.
    pub const WIDE_HANDLES: Self = Self(1);
    /// Writes of high priority have room of their own ahead of the clock.
    pub const ROOM_FOR_SCORING: Self = Self(1);
    /// A node that is ahead of the clock begins with its oldest imported features, as others do.
    pub const FIRST_ROWS_AHEAD: Self = Self(1);
    /// A keeper may ask its peers for the reads that they answer in its place.
    pub const REHEARSALS: Self = Self(1);
    /// A small catalog soon forgets most of a burst of new nodes.
    pub const SHORT_BURSTS: Self = Self(1);
    /// Every server takes [tables of subgraphs](crate::columns).
    pub const TABLES: Self = Self(1);
    /// Types of node and relations can be added to a live graph.
    pub const ADDED_TYPES: Self = Self(2);
    /// The catalog keeps the state of a backup for each store, and a restored graph's lineage.
    pub const BACKUP_STORES: Self = Self(3);
    /// Proofs and bookmarks cover every field of a record, and removals outlast an idle feed.
    pub const WHOLE_RECORDS: Self = Self(3);
    /// An erasure has one owner, and spares a node that was created anew since its call.
    pub const OWNED_ERASURES: Self = Self(3);
    /// Writes that are ahead of the clock leave room for the slowest feed and for scoring.
    pub const ROOM_AHEAD: Self = Self(3);
    /// One server gives all turns, and hears from their holders.
    pub const SHARED_TURNS: Self = Self(3);
    /// A snapshot's listing keeps the places of erased nodes.
    pub const STEADY_LISTINGS: Self = Self(3);
    /// A swap heeds the order of its names, a restored graph that drops a group is no whole copy, and an import deletes stray strings.
    pub const CAREFUL_NAMES: Self = Self(3);
    /// The catalog knows until when late rows wait for the clock, so that a feed's write need not ask for its superseded rows.
    pub const LATE_ROWS: Self = Self(3);
    /// Every server takes [packed numbers](crate::columns) of subgraphs.
    pub const PACKED_NUMBERS: Self = Self(3);
    /// The level of this release.
    const SUPPORTED: Self = Self(3);

    /// The level of this program.
    pub fn own() -> Self {
        static OWN: LazyLock<Level> = LazyLock::new(|| {
            let pose = std::env::var(POSE_AS_LEVEL).ok().filter(|_| cfg!(debug_assertions));
            pose.and_then(|it| it.parse().ok()).map_or(Level::SUPPORTED, Level)
        });
        *OWN
    }

    /// Reads the field of a gRPC message.
    pub fn from_proto(level: u32) -> Self {
        Self(level.try_into().unwrap_or(u8::MAX))
    }

    /// What a cluster below this level says when it is asked for `what`.
    pub fn refuse(self, what: &str) -> String {
        format!("{what} needs {self}: run this release on every server, and then `shoal upgrade`")
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "format level {}", self.0)
    }
}

/// A range of versions, with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The first.
    pub oldest: u8,
    /// The last.
    pub newest: u8,
}
shoal_wire::message! { Versions { 1: oldest, 2: newest } }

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

    /// The versions whose data folders this program opens.
    pub fn readable() -> Self {
        Self { oldest: OLDEST_READABLE, ..Self::own() }
    }

    /// What a client of these versions says to a cluster that has the last release, but uses an older version.
    pub fn refuse_cluster(self) -> String {
        format!(
            "the cluster uses a format version before {}, which this release needs: run `shoal upgrade`",
            self.oldest
        )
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
