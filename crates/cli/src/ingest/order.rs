//! The order in which an ingest reads its files.
//!
//! Progress is a count of records, so every run must begin with the files that earlier runs read, in
//! the same order. The names alone cannot give that order, because a new file may sort before an old
//! one. So each run [saves its order](super::saved) in the catalog, and the next run puts new files last.
//!
//! In a graph with times, the rows and edges of the new files that one run finds are merged by time.
//! Those files form a group, which later runs merge in the same way and add nothing to. Otherwise the
//! records of a new file would be merged in among the old ones, and change their order.
//!
//! A wrong saved order cannot harm the graph: the digest of the records then does not match, and the
//! ingest stops.

use std::collections::HashMap;
use std::ops::Range;

use shoal_import::source::Tables;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of a file's table and of its path within that table's folder.
type Tag = u64;

/// Stands between two groups in the saved order. No file has this tag.
const BETWEEN_GROUPS: Tag = 0;

/// A saved order, as the bytes of its tags.
pub enum Tags {
    Whole(Vec<u8>),
    /// Earlier releases saved only the low half of each tag.
    Short(Vec<u8>),
}

impl Tags {
    fn list(&self) -> Vec<Tag> {
        match self {
            Self::Whole(bytes) => {
                bytes.as_chunks().0.iter().map(|&it| Tag::from_le_bytes(it)).collect()
            }
            Self::Short(bytes) => {
                bytes.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it).into()).collect()
            }
        }
    }

    /// The tag under which a file would be in the list.
    fn of(&self, file: &File) -> Tag {
        match self {
            Self::Whole(_) => file.tag,
            Self::Short(_) => (file.tag as u32).max(1).into(),
        }
    }
}

#[derive(Clone, Copy)]
pub enum Table {
    Nodes,
    Edges,
}

/// One file of the input.
pub struct File {
    pub table: Table,
    pub chunks: Range<usize>,
    records: u64,
    tag: Tag,
}

/// Files that are read together.
#[derive(Default)]
pub struct Group {
    pub nodes: Vec<File>,
    pub edges: Vec<File>,
}

impl Group {
    fn files(&self) -> impl Iterator<Item = &File> {
        self.nodes.iter().chain(&self.edges)
    }

    fn push(&mut self, file: File) {
        match file.table {
            Table::Nodes => self.nodes.push(file),
            Table::Edges => self.edges.push(file),
        }
    }
}

/// The files of nodes and then the files of edges, each in the order of their names.
pub fn list(source: &Tables, nodes_at: &str, edges_at: &str) -> Vec<File> {
    let mut files = Vec::new();
    let tables: [(_, _, Vec<_>); 2] = [
        (Table::Nodes, nodes_at, source.node_chunks().collect()),
        (Table::Edges, edges_at, source.edge_chunks().collect()),
    ];
    for (table, folder, chunks) in tables {
        let mut start = 0;
        for group in chunks.chunk_by(|a, b| a.0 == b.0) {
            let path = group[0].0.strip_prefix(folder).unwrap_or(group[0].0);
            let hash = xxh3_64_with_seed(path.trim_start_matches('/').as_bytes(), table as u64);
            files.push(File {
                table,
                chunks: start..start + group.len(),
                records: group.iter().map(|&(_, rows)| rows).sum(),
                tag: hash.max(1),
            });
            start += group.len();
        }
    }
    files
}

/// Orders the files for reading. Those that hold the first `written` records come first, in the `saved`
/// order, and all the others follow as one new group. If `is_merged`, a group that has been partly
/// written is kept whole, because merging by time makes its first records depend on all of its files.
pub fn arrange(files: Vec<File>, saved: &Tags, written: u64, is_merged: bool) -> Vec<Group> {
    let mut places: HashMap<Tag, Vec<usize>> = HashMap::new();
    for (place, file) in files.iter().enumerate().rev() {
        places.entry(saved.of(file)).or_default().push(place);
    }
    let mut rest: Vec<_> = files.into_iter().map(Some).collect();
    let (mut groups, mut group, mut records) = (Vec::new(), Group::default(), 0);
    for tag in &saved.list() {
        let place = places.get_mut(tag).and_then(Vec::pop);
        // Earlier releases saved no `BETWEEN_GROUPS`. In their orders, a group ends wherever a file of
        // nodes follows a file of edges.
        let goes_back = place
            .and_then(|place| rest[place].as_ref())
            .is_some_and(|file| matches!(file.table, Table::Nodes) && !group.edges.is_empty());
        if *tag == BETWEEN_GROUPS || goes_back {
            groups.push(std::mem::take(&mut group));
        }
        if records >= written && (!is_merged || group.files().next().is_none()) {
            break;
        }
        if let Some(file) = place.and_then(|place| rest[place].take()) {
            records += file.records;
            group.push(file);
        }
    }
    let mut new = Group::default();
    rest.into_iter().flatten().for_each(|file| new.push(file));
    groups.extend([group, new]);
    groups.retain(|group| group.files().next().is_some());
    groups
}

/// The order of the files, as it is saved.
pub fn encode(groups: &[Group]) -> Vec<u8> {
    let tags =
        |group: &Group| Vec::from_iter(group.files().flat_map(|file| file.tag.to_le_bytes()));
    Vec::from_iter(groups.iter().map(tags)).join(&BETWEEN_GROUPS.to_le_bytes()[..])
}
