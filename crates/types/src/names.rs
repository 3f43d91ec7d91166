//! String ids, which are called names here.
//!
//! Each name hashes to a sequence of [candidate] integer ids, and gets the first that no other name
//! has. The graph's *table of names* records which name has which id. It is a hidden companion graph
//! without edges, in which the row of a node is its name. A row is written once and never changes, and
//! every look-up compares the whole name. So two names never get one id, however their hashes collide.
//! Only an erasure removes a name, so the table of a graph that drops idle nodes is kept on disk.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Dtype, GraphId, Schema};

/// Fills a row after the name. No UTF-8 text contains this byte.
pub const PADDING: u8 = 0xff;

/// Describes a table of names. It is in the schemas of both the graph and its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameTable {
    /// A digest of the names that were imported.
    pub digest: u64,
    /// The most bytes that a name may have. It is a multiple of four.
    pub width: u32,
    /// Whether it was imported from a graph that had erased names. It does not know which, and their ids are free.
    // An import's workers may be of another release, and have it from the schema.
    #[serde(skip)]
    pub lacks_erased: bool,
}
shoal_wire::message! { NameTable { 1: digest, 2: width, 460: lacks_erased } }

impl NameTable {
    /// The width of a table whose names are no longer, unless the user chooses another.
    pub const USUAL_WIDTH: u32 = 64;
    /// The most that the user may choose.
    pub const MAX_WIDTH: u32 = 4096;

    /// The schema of the graph that it is, if that is imported with so many `names`.
    pub fn schema(self, graph: GraphId, partitions: u32, names: u64) -> Schema {
        Schema::plain(graph, partitions, self.width / 4, Dtype::Float32)
            .with_node_type(|it| (it.names, it.imported_nodes) = (Some(self), names))
    }

    /// Appends the row for a name, which must fit.
    pub fn push_row(self, name: &str, rows: &mut Vec<u8>) {
        let end = rows.len() + self.width as usize;
        assert!(name.len() <= self.width as usize, "a name is longer than its table allows");
        rows.extend_from_slice(name.as_bytes());
        rows.resize(end, PADDING);
    }

    /// The name in a row.
    pub fn name_in(row: &[u8]) -> &[u8] {
        &row[..row.iter().position(|&byte| byte == PADDING).unwrap_or(row.len())]
    }
}

/// The integer id that is tried for a name at this attempt, counted from zero. It is never 0, so that
/// callers can use 0 for a name that has no id. This function must never change, since stored graphs
/// depend on it.
pub fn candidate(name: &str, attempt: u64) -> i64 {
    (xxh3_64_with_seed(name.as_bytes(), attempt) >> 1).max(1) as i64
}
