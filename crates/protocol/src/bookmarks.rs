//! The bookmarks that Shoal itself keeps. All others mean something only to their writers.

use shoal_types::GraphId;

/// Begins the name of a bookmark that stands for all of one graph's writes that have no bookmark of their
/// own. Its value is the [`Mark`](crate::history::Mark) of the last of them. Like any other bookmark it goes
/// into an export, and from there into a copy, where it proves that the copy has those writes.
pub const WRITES_PREFIX: &str = "writes to graph ";
/// Begins the names of the bookmarks in which `shoal ingest` lists its files. They stand for no records.
pub const FILES_PREFIX: &str = "files of ingest ";

/// The name of the bookmark for this graph's own writes.
pub fn writes_of(graph: GraphId) -> String {
    format!("{WRITES_PREFIX}{graph}")
}

/// How many records an ingest has written, if this is the value of its bookmark. That is a version, the
/// count, a digest and perhaps more numbers.
pub fn ingested_records(value: &[u8]) -> Option<u64> {
    let (2..=7, fields) = value.split_first()? else { return None };
    let ([records, _digest, ..], []) = fields.as_chunks() else { return None };
    Some(u64::from_le_bytes(*records))
}
