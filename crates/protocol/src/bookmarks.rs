//! The bookmarks that Shoal itself keeps. All others mean something only to their writers.

use shoal_types::{GraphId, mix};
use xxhash_rust::xxh3::xxh3_64;

use crate::history::Mark;

/// Begins the name of a bookmark that stands for all of one graph's writes that have no bookmark of their
/// own. Its value is the [`Mark`] of the last of them. Like any other bookmark it goes
/// into an export, and from there into a copy, where it proves that the copy has those writes.
pub const WRITES_PREFIX: &str = "writes to graph ";
/// Begins the names of the bookmarks in which `shoal ingest` lists its files. They stand for no records.
pub const FILES_PREFIX: &str = "files of ingest ";

/// Begins the names of the bookmarks in which the ingest of this `name` lists its files.
pub fn files_of(name: &str) -> String {
    format!("{FILES_PREFIX}{:016x}, ", xxh3_64(name.as_bytes()))
}

/// The name of the bookmark for this graph's own writes.
pub fn writes_of(graph: GraphId) -> String {
    format!("{WRITES_PREFIX}{graph}")
}

/// Begins the names of the bookmarks that say how a graph is related to others. They stand for no writes.
pub const KINSHIP_PREFIX: &str = "writes to graph of kin: ";
/// Holds the id of the graph that this one descends from, by copies that lost nothing. A graph without it is its
/// own origin.
pub const ORIGIN: &str = "writes to graph of kin: origin";
/// A listing of bookmarks has the graph's origin under this name, which proves nothing. Earlier importers hand on
/// every bookmark unchecked, so only one that has found its copy whole renames this to [`ORIGIN`].
pub const EXPORTED_ORIGIN: &str = "writes to graph of kin: exported origin";
/// Holds the [`Parent`] of a graph that was made from an export, even if it is not a whole copy.
pub const PARENT: &str = "writes to graph of kin: parent";
/// A listing of bookmarks has the graph's [clock and feeds](crate::status::ClockStatus) at the same epoch, cut into
/// values whose names begin with this. They are not stored.
pub const FEEDS_PREFIX: &str = "writes to graph of kin: feeds ";
/// Holds a digest of the name of the bookmark under which the graph was given its latest time.
pub const LATEST_WRITER: &str = "writes to graph of kin: latest writer";
/// Begins the names that [`passed`] gives.
const PASSED_PREFIX: &str = "writes to graph of kin: passed ";
/// Holds a digest of the times that the graph gave to records without one, where other writers decided those.
pub const GIVEN_TIMES: &str = "writes to graph without times";
/// Holds a digest of how far the other writers had come at each removal, in a graph without feeds.
pub const REMOVAL_ORDER: &str = "writes to graph beside removals";
/// Holds the counts that this digest is made from.
pub const EDGE_COUNTS: &str = "writes to graph of kin: counts of edges";
/// Holds the last epoch in which the graph took records under an ingest's bookmark from before [`WHOLE_INGEST`].
pub const PARTIAL_INGEST: &str = "writes to graph of kin: partial ingest";

/// Begins the names that [`overtaken`] gives.
pub const OVERTAKEN_PREFIX: &str = "writes to graph of kin: overtaken ";

/// Holds two times: the earliest with which another writer has made one late that is no feed, and the last clock at which one has.
pub const LATE_WRITERS: &str = "writes to graph of kin: late writers";
/// Holds the latest of the copies that this graph descends from in which a feed was [`overtaken`]: for each, its id and the earliest such time.
pub const LATE_COPIES: &str = "writes to graph of kin: late copies";

/// The first version of an ingest's bookmark whose digest covers `known_at`.
pub const WHOLE_INGEST: u8 = 4;

/// A refusal of a swap or a drop has these words if a running ingest may be about to give the proof.
pub const NOT_YET_PASSED: &str = "has not shown that it passed the same records";

/// The name of the bookmark which says that a swap has proved a graph to have all the writes of this one.
pub fn all_of(graph: GraphId) -> String {
    format!("{KINSHIP_PREFIX}all of {graph}")
}

/// The name of the bookmark in which an ingest notes a value that its own, `name`, has in the graph's parent. It
/// does so once it has written exactly those records, and more.
pub fn passed(name: &str) -> String {
    format!("{PASSED_PREFIX}{:016x}", digest_of_name(name))
}

/// The name of the bookmark that holds two times: the earliest with which a copy's `feed` was late because it had been
/// idle, and the clock up to which it would have been late in the parent too.
pub fn overtaken(feed: &str) -> String {
    format!("{OVERTAKEN_PREFIX}{:016x}", digest_of_name(feed))
}

/// Whether only an operator may move this bookmark, since a swap takes it as proof of what other writers did.
pub fn is_for_operators(name: &str) -> bool {
    name.starts_with(WRITES_PREFIX) && !name.starts_with(PASSED_PREFIX)
}

/// Catalogs keep these digests, so this function must never change.
pub fn digest_of_name(name: &str) -> u64 {
    name.bytes().fold(1, |digest, byte| mix(digest ^ u64::from(byte)))
}

/// The graph and the epoch that were exported.
pub struct Parent(pub GraphId, pub Mark);

impl Parent {
    /// The value of the bookmark [`PARENT`].
    pub fn encode(&self) -> Vec<u8> {
        format!("{} {}", self.0.0, self.1).into()
    }

    /// Reads such a value.
    pub fn decode(value: &[u8]) -> Option<Self> {
        let (graph, mark) = std::str::from_utf8(value).ok()?.split_once(' ')?;
        Some(Self(GraphId(graph.parse().ok()?), mark.parse().ok()?))
    }
}

/// Whether this is the value of an ingest's bookmark whose digest leaves out `known_at`.
pub fn is_partial_ingest(value: &[u8]) -> bool {
    ingested_records(value).is_some() && value[0] < WHOLE_INGEST
}

/// How many records an ingest has written, and their digest, if this is the value of its bookmark. That is a
/// version, those two and perhaps more numbers.
pub fn ingested_records(value: &[u8]) -> Option<(u64, u64)> {
    let (2..=7, fields) = value.split_first()? else { return None };
    let ([records, digest, ..], []) = fields.as_chunks() else { return None };
    Some((u64::from_le_bytes(*records), u64::from_le_bytes(*digest)))
}
