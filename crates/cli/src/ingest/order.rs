//! The order in which an ingest reads its files.
//!
//! Progress is a count of records, so a run must know which files earlier runs read, and in which order.
//! The names alone cannot say, because a new file may sort before an old one, and an old one may have been
//! deleted. So each run [saves its order](super::saved) in the catalog, with each file's number of records
//! and their digest, and the next run puts new files last.
//!
//! The new files that one run finds form a *group*. In a graph with times a group's records are sorted
//! together, so later runs add nothing to it. A group that is wholly written is not read in order again: those
//! of its files that are still there are only compared with their digests.

use std::collections::HashMap;
use std::ops::Range;
use std::time::SystemTime;

use shoal_client::Time;
use shoal_import::source::Tables;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A hash of a file's table and of its path within that table's folder. It is never zero.
type Tag = u64;

/// The order names at least this many of the files that were deleted. Older ones are only counted, as a piece
/// with the tag [`FORGOTTEN`], so that a feed can go on for ever.
const REMEMBERED_FILES: usize = 2048;
const FORGOTTEN: Tag = 0;

/// What a saved order begins with. That of an earlier release is a bare list of tags.
const HEAD: [u8; 8] = [0; 8];

/// A file with no more records than this is small.
const FEW_RECORDS: u64 = 1000;

#[derive(Clone, Copy, PartialEq)]
pub enum Table {
    Nodes,
    Edges,
}

/// One file of the input.
#[derive(Clone)]
pub struct File {
    pub table: Table,
    modified: Option<u32>,
    pub chunks: Range<usize>,
    pub records: u64,
    tag: Tag,
}

/// A file's share of a group. That is the whole file, unless it has grown since it was first read.
#[derive(Clone, Default)]
pub struct Piece {
    tag: Tag,
    pub records: u64,
    /// The digest of those records, if they could all be read.
    pub digest: Option<u64>,
    /// How many of its group's records come no later than its own last one.
    pub end: u64,
    /// A hash of when the file was last modified, if it is a small one on this machine.
    modified: Option<u32>,
}

shoal_wire::message! { Piece { 1: tag, 2: records, 3: digest, 4: end, 5: modified } }

/// Files that are read together.
#[derive(Clone, Default)]
pub struct Group {
    pub pieces: Vec<Piece>,
    /// Whether its records are sorted by time. Earlier releases only merged the rows with the edges.
    pub is_sorted: bool,
    /// The digest of all the records before it, if that was known when it was formed.
    pub digest_before: Option<u64>,
    /// The latest time of its records.
    pub latest: Option<Time>,
}

shoal_wire::message! { Group { 1: pieces, 2: is_sorted, 3: digest_before, 4: latest } }

#[derive(Default)]
pub struct Order {
    groups: Vec<Group>,
    /// Whether it has only the low half of each tag, as the earliest releases saved them.
    has_short_tags: bool,
}

shoal_wire::message! { Order { 1: groups, 2: has_short_tags } }

impl Order {
    pub fn encode(placed: &[Placed]) -> Vec<u8> {
        let is_gone = |placed: &Placed| placed.files().next().is_none();
        let gone: usize = placed.iter().filter(|it| is_gone(it)).map(|it| it.sources.len()).sum();
        // Forgetting changes every later page of the order, so it is done seldom.
        let mut surplus = if gone > 2 * REMEMBERED_FILES { gone - REMEMBERED_FILES } else { 0 };
        let mut groups = Vec::<Group>::new();
        for placed in placed {
            let mut group = placed.group.clone();
            if surplus > 0 && is_gone(placed) {
                surplus = surplus.saturating_sub(group.pieces.len());
                let earlier = groups.pop_if(|last| last.pieces[0].tag == FORGOTTEN);
                let both = || earlier.iter().chain([&group]);
                let records = both().flat_map(|it| &it.pieces).map(|it| it.records).sum();
                let piece = Piece {
                    tag: FORGOTTEN,
                    records,
                    end: records,
                    digest: Some(0),
                    modified: None,
                };
                let latest = both().filter_map(|it| it.latest).max();
                group = Group { pieces: vec![piece], latest, ..Group::default() };
            }
            groups.push(group);
        }
        [&HEAD[..], &shoal_wire::encode(&Self { groups, has_short_tags: false })].concat()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        match bytes.strip_prefix(&HEAD) {
            Some(message) => Ok(shoal_wire::decode(message)?),
            None => Ok(Self::of_tags(bytes.as_chunks().0.iter().map(|&it| Tag::from_le_bytes(it)))),
        }
    }

    pub fn decode_short(bytes: &[u8]) -> Self {
        let tags = bytes.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it).into());
        Self { has_short_tags: true, ..Self::of_tags(tags) }
    }

    /// An order of an earlier release, which has a zero between two groups.
    fn of_tags(tags: impl Iterator<Item = Tag>) -> Self {
        let pieces = Vec::from_iter(tags.map(|tag| Piece { tag, ..Piece::default() }));
        let group = |pieces: &[Piece]| Group { pieces: pieces.to_vec(), ..Group::default() };
        Self { groups: pieces.split(|it| it.tag == 0).map(group).collect(), has_short_tags: false }
    }

    /// Orders the `files` for reading. The groups that hold the first `written` records come first, and all else
    /// follows as one new group. `digest` is that of the written records. A file that is missing keeps its place
    /// if it is wholly written and files `may_be_gone`.
    pub fn arrange(
        &self,
        files: &[File],
        (written, digest): (u64, u64),
        has_times: bool,
        may_be_gone: bool,
    ) -> Vec<Placed> {
        let mut places: HashMap<Tag, Vec<usize>> = HashMap::new();
        for (place, &File { tag, .. }) in files.iter().enumerate() {
            let tag = if self.has_short_tags { (tag as u32).max(1).into() } else { tag };
            places.entry(tag).or_default().push(place);
        }
        // How many records of each file are in a group, if the file is in any.
        let mut taken = vec![None; files.len()];
        let (mut groups, mut records) = (Vec::<Placed>::new(), 0);
        for saved in &self.groups {
            let start = records;
            let is_finished =
                saved.pieces.iter().all(|it| it.is_within(written.saturating_sub(start)));
            groups.push(Placed::new(Group { pieces: Vec::new(), ..*saved }, start));
            for piece in &saved.pieces {
                // Sorting makes a group's first records depend on all of its files.
                if (if has_times { start } else { records }) >= written {
                    break;
                }
                let found = places.get(&piece.tag).into_iter().flatten();
                let place = found.copied().min_by_key(|&place| taken[place]);
                let file = place.map(|place| &files[place]);
                // The earliest releases did not mark where a group ends, but none has nodes after edges.
                if file.is_some_and(|it| it.table == Table::Nodes)
                    && groups.last().is_some_and(Placed::has_edges)
                {
                    groups.push(Placed::new(Group::default(), records));
                }
                let first = place.and_then(|place| taken[place]).unwrap_or(0);
                let count = match file {
                    Some(file) if is_finished => piece.records.min(file.records - first),
                    Some(file) => file.records - first,
                    None if may_be_gone && piece.is_within(written - start) => piece.records,
                    None => {
                        groups.last_mut().into_iter().for_each(|it| it.lacks_a_file = true);
                        continue;
                    }
                };
                groups
                    .last_mut()
                    .into_iter()
                    .for_each(|it| it.push(file, first..first + count, Some(piece)));
                place.into_iter().for_each(|place| taken[place] = Some(first + count));
                records += count;
            }
        }
        let digest_before =
            if records == 0 { Some(0) } else { (records == written).then_some(digest) };
        let mut new =
            Placed::new(Group { is_sorted: has_times, digest_before, ..Group::default() }, records);
        for (file, taken) in
            files.iter().zip(taken).filter(|(file, taken)| *taken != Some(file.records))
        {
            new.push(Some(file), taken.unwrap_or(0)..file.records, None);
        }
        groups.push(new);
        groups.retain(|it| !it.sources.is_empty());
        groups
    }
}

impl Piece {
    /// Whether this may be the same file as `other` under another name, given that their records are the same.
    /// Two small files without times may well be equal by chance, but renaming keeps the time of modification.
    pub fn may_be(&self, other: &Self) -> bool {
        self.modified.zip(other.modified).is_none_or(|(own, others)| own == others)
    }

    /// Whether it is known to lie within the first so many records of its group.
    pub fn is_within(&self, records: u64) -> bool {
        self.digest.is_some() && self.end <= records
    }
}

/// A group, as this run finds it.
pub struct Placed {
    pub group: Group,
    /// How many records come before it.
    pub start: u64,
    /// Where each of its pieces is.
    pub sources: Vec<PieceSource>,
    /// Whether a file is missing from it that was not wholly written.
    pub lacks_a_file: bool,
}

pub struct PieceSource {
    /// `None` if it has been deleted.
    pub file: Option<File>,
    /// Which of the file's records the piece has.
    pub rows: Range<u64>,
    /// What an earlier run saved of the piece.
    pub saved: Option<Piece>,
    /// Whether the piece ends at a record that cannot be read.
    pub ends_at_fault: bool,
}

impl Placed {
    fn new(group: Group, start: u64) -> Self {
        Self { group, start, sources: Vec::new(), lacks_a_file: false }
    }

    /// Its files that are still there.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.sources.iter().flat_map(|source| &source.file)
    }

    fn has_edges(&self) -> bool {
        self.sources
            .iter()
            .rev()
            .find_map(|it| it.file.as_ref())
            .is_some_and(|it| it.table == Table::Edges)
    }

    fn push(&mut self, file: Option<&File>, rows: Range<u64>, saved: Option<&Piece>) {
        let (records, old) = (rows.end - rows.start, saved.cloned().unwrap_or_default());
        let in_turn = self.group.pieces.last().map_or(0, |last| last.end) + records;
        let end = if file.is_none() || self.group.latest.is_some() { old.end } else { in_turn };
        let (tag, modified) = file.map_or((old.tag, old.modified), |it| (it.tag, it.modified));
        self.group.pieces.push(Piece { tag, records, end, modified, ..old });
        self.sources.push(PieceSource {
            file: file.cloned(),
            rows,
            saved: saved.cloned(),
            ends_at_fault: false,
        });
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
            let records = group.iter().map(|&(_, rows)| rows).sum();
            files.push(File {
                table,
                modified: (records <= FEW_RECORDS).then(|| modified(group[0].0)).flatten(),
                chunks: start..start + group.len(),
                records,
                tag: hash.max(1),
            });
            start += group.len();
        }
    }
    files
}

fn modified(path: &str) -> Option<u32> {
    let time =
        std::fs::metadata(path).ok()?.modified().ok()?.duration_since(SystemTime::UNIX_EPOCH);
    Some(xxh3_64_with_seed(&time.ok()?.as_nanos().to_le_bytes(), 0) as u32)
}
