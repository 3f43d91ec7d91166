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

use shoal_client::Time;
use shoal_import::source::Past;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::contents::{Contents, FEW_RECORDS, Sketch};
use super::input::{File, PieceSource, Standing, Table, Tag, tag_of};

/// The order names at least this many of the files that were deleted. Older ones are only counted, as a piece
/// with the tag [`FORGOTTEN`], so that a feed can go on for ever.
const REMEMBERED_FILES: usize = 2048;
const FORGOTTEN: Tag = 0;
/// The order has sketches of at least this many of the latest pieces, and of at most twice as many.
const SKETCHED_FILES: usize = 256;
/// The same for the tallies in those sketches.
const TALLIED_FILES: usize = 128;

/// What a saved order begins with. That of an earlier release is a bare list of tags.
const HEAD: [u8; 8] = [0; 8];

/// A file's share of a group. That is the whole file, unless it has grown since it was first read.
#[derive(Clone, Default)]
pub struct Piece {
    pub tag: Tag,
    pub records: u64,
    /// The digest of those records, if they could all be read.
    pub digest: Option<u64>,
    /// See [`Contents::arrivals`]. Earlier releases saved none.
    pub arrivals: Option<u64>,
    /// How many of its group's records come no later than its own last one.
    pub end: u64,
    /// A hash of when the file was last modified, if it is on this machine, and is small or has rows.
    pub modified: Option<u32>,
    /// See [`Contents::sum`]. It is saved while the piece has a sketch, or its group may be unfinished.
    pub sum: u64,
    pub sketch: Option<Sketch>,
    /// Whether it is known to begin at its file's first record. Earlier pieces with its tag are then of other files.
    pub begins_file: bool,
    /// Whether its file was not found.
    pub is_gone: bool,
    /// Whether that is only because this run was not given its table. It is then not saved as gone.
    pub is_unlisted: bool,
}

shoal_wire::message! { Piece { 1: tag, 2: records, 3: digest, 4: end, 5: modified, 6: sum, 7: sketch, 8: begins_file, 70: arrivals; is_gone, is_unlisted } }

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
    /// The latest of their own times, if that is earlier, since they became known after it.
    pub latest_own: Option<Time>,
    /// Whether the first rows of an export come before other rows of their time.
    pub first_rows_lead: bool,
    /// Whether its rows without times follow its other records, since they may reflect any of them.
    pub rows_come_last: bool,
}

shoal_wire::message! {
    Group { 1: pieces, 2: is_sorted, 3: digest_before, 4: latest, 5: first_rows_lead, 6: rows_come_last, 70: latest_own }
}

#[derive(Default)]
pub struct Order {
    pub groups: Vec<Group>,
    /// Whether it has only the low half of each tag, as the earliest releases saved them.
    has_short_tags: bool,
    /// The pieces, counted through all groups, whose `is_gone` differs from that of the one before. It is saved
    /// at the end, so that a deletion changes only the last pages.
    gone_changes_at: Vec<u64>,
    /// A hash of each path that the command was given.
    locations: Vec<u32>,
    /// The sums of the last pieces that have no sketch, while their groups may be unfinished.
    sums: Vec<u64>,
}

shoal_wire::message! { Order { 1: groups, 2: has_short_tags, 3: gone_changes_at, 4: locations, 5: sums } }

impl Order {
    pub fn encode(placed: &[Placed], locations: &[String]) -> Vec<u8> {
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
                    is_gone: true,
                    ..Piece::default()
                };
                let latest = both().filter_map(|it| it.latest).max();
                group = Group { pieces: vec![piece], latest, ..Group::default() };
            }
            groups.push(group);
        }
        let count: usize = groups.iter().map(|it| it.pieces.len()).sum();
        let first_sketched = first_of_latest(count, SKETCHED_FILES);
        let first_tallied = first_of_latest(count, TALLIED_FILES);
        let is_new = |it: &&Placed| it.sources.iter().any(|it| it.standing == Standing::New);
        let unfinished = 1 + placed.iter().filter(is_new).count().max(1);
        let first_unfinished =
            count - groups.iter().rev().take(unfinished).map(|it| it.pieces.len()).sum::<usize>();
        let (mut gone_changes_at, mut sums) = (Vec::new(), Vec::new());
        for (at, piece) in groups.iter_mut().flat_map(|it| &mut it.pieces).enumerate() {
            piece.sketch.take_if(|_| at < first_sketched);
            if let Some(sketch) = piece.sketch.as_mut().filter(|_| at < first_tallied) {
                (sketch.marks, sketch.ends, sketch.ids) = (None, None, None);
            }
            sums.extend((first_unfinished..first_sketched).contains(&at).then_some(piece.sum));
            if at < first_sketched || piece.sum_of_samples().is_some() {
                piece.sum = 0;
            }
            if (piece.is_gone && !piece.is_unlisted) != (gone_changes_at.len() % 2 == 1) {
                gone_changes_at.push(at as u64);
            }
        }
        let locations = locations.iter().map(|it| hash_of_location(it)).collect();
        let order = Self { groups, has_short_tags: false, gone_changes_at, locations, sums };
        [&HEAD[..], &shoal_wire::encode(&order)].concat()
    }

    pub fn decode(bytes: &[u8]) -> anyhow::Result<Self> {
        match bytes.strip_prefix(&HEAD) {
            Some(message) => {
                let mut order: Self = shoal_wire::decode(message)?;
                let mut pieces =
                    Vec::from_iter(order.groups.iter_mut().flat_map(|it| &mut it.pieces));
                for (at, piece) in (0..).zip(&mut pieces) {
                    piece.is_gone = order.gone_changes_at.partition_point(|&it| it <= at) % 2 == 1;
                    piece.sum = piece.sum_of_samples().unwrap_or(piece.sum);
                }
                pieces.truncate(first_of_latest(pieces.len(), SKETCHED_FILES));
                for (piece, &sum) in pieces.into_iter().rev().zip(order.sums.iter().rev()) {
                    piece.sum = sum;
                }
                Ok(order)
            }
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
        Self { groups: pieces.split(|it| it.tag == 0).map(group).collect(), ..Self::default() }
    }

    /// The tag that a file's pieces have in this order.
    pub fn tag_of(&self, file: &File) -> Tag {
        if self.has_short_tags { (file.tag as u32).max(1).into() } else { file.tag }
    }
}

impl Past for Order {
    fn has_found(&self, path: &str) -> bool {
        let tags = [Table::Nodes, Table::Edges].map(|table| tag_of(table, path));
        self.groups.iter().flat_map(|it| &it.pieces).any(|it| tags.contains(&it.tag))
    }

    /// Earlier releases saved no locations.
    fn has_read(&self, location: &str) -> bool {
        self.locations.contains(&hash_of_location(location))
            || (self.locations.is_empty() && self.groups.iter().any(|it| !it.pieces.is_empty()))
    }
}

/// The first of so many pieces that is among the latest, of which at least `kept` are wanted. It moves seldom, since
/// that changes every later page.
fn first_of_latest(pieces: usize, kept: usize) -> usize {
    (pieces / kept).saturating_sub(1) * kept
}

fn hash_of_location(location: &str) -> u32 {
    xxh3_64_with_seed(location.trim_end_matches('/').as_bytes(), 0) as u32
}

impl Piece {
    /// Its sum, if all of its records are samples. That is then not saved twice.
    fn sum_of_samples(&self) -> Option<u64> {
        let sketch = self.sketch.as_ref().filter(|it| it.samples.len() as u64 == self.records)?;
        sketch.samples.iter().copied().reduce(u64::wrapping_add)
    }

    /// Whether a file that begins with this deleted piece's `contents` is another, and not the old one come back.
    /// Moving a file keeps its time of modification. If that is unknown, only rows get the benefit of the doubt.
    pub fn is_sent_again(&self, file: &File, contents: &Contents) -> bool {
        let times = self.modified.zip(file.modified);
        contents.may_recur() && times.map_or(!contents.is_of_edges(), |(old, new)| old != new)
    }

    /// Whether these are its records.
    pub fn has(&self, contents: &Contents) -> bool {
        self.records == contents.records
            && self
                .digest
                .is_some_and(|it| [contents.digest, contents.partial_digest].contains(&it))
            && self.arrivals.is_none_or(|it| Some(it) == contents.arrivals)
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

impl Placed {
    pub fn new(group: Group, start: u64) -> Self {
        Self { group, start, sources: Vec::new(), lacks_a_file: false }
    }

    pub fn pieces(&self) -> impl Iterator<Item = (&Piece, &PieceSource)> {
        self.group.pieces.iter().zip(&self.sources)
    }

    /// How many records come no later than its last.
    pub fn end(&self) -> u64 {
        self.start + self.sources.iter().map(PieceSource::records).sum::<u64>()
    }

    /// Its files that are still there.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.sources.iter().flat_map(|source| &source.file)
    }

    pub fn ends_with_edges(&self) -> bool {
        self.sources
            .iter()
            .rev()
            .find_map(|it| it.file.as_ref())
            .is_some_and(|it| it.table == Table::Edges)
    }

    /// Adds a piece, of which `saved` is what an earlier run knew.
    pub fn push(&mut self, from: PieceSource, saved: Piece) {
        let in_turn = self.group.pieces.last().map_or(0, |last| last.end) + from.records();
        self.group.pieces.push(match &from.file {
            None => Piece { is_gone: true, ..saved },
            Some(file) => Piece {
                tag: file.tag,
                records: from.records(),
                digest: Some(from.contents.digest),
                arrivals: from.contents.arrivals,
                end: if self.group.latest.is_some() { saved.end } else { in_turn },
                modified: file
                    .modified
                    .filter(|_| from.records() <= FEW_RECORDS || file.table == Table::Nodes),
                sum: from.contents.sum,
                sketch: from.contents.sketch(),
                begins_file: from.rows.start == 0,
                is_gone: false,
                is_unlisted: false,
            },
        });
        self.sources.push(from);
    }
}
