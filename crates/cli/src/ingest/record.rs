//! An edge or a row of an input, and the hashes by which it is known again.

use shoal_client::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::target::Target;

/// The value that stands for no placement hint.
pub const NO_HINT: i64 = -1;

/// An edge or a row. For each node that the record names, `near` may give a placement hint: an existing
/// node beside which to store that node, if it is new.
#[derive(Clone)]
pub enum Record {
    Edge {
        src: i64,
        dst: i64,
        time: Option<Time>,
        /// When it became known, if the input says so.
        known_at: Option<Time>,
        attr: Box<[u8]>,
        e_id: Option<i64>,
        near: [i64; 2],
        /// Rows with which to create its ends, if those do not exist. 0 stands for `src`, and 1 for `dst`.
        first_rows: Vec<(usize, Box<[u8]>)>,
    },
    Row {
        id: i64,
        x: Box<[u8]>,
        time: Option<Time>,
        /// When it became known, if the input says so.
        known_at: Option<Time>,
        near: i64,
        /// Whether it is older than its node's other rows, since an export marks it so or it has no time and is put first.
        is_first: bool,
    },
}

/// Makes the digests by which a bookmark knows its records.
#[derive(Clone, Copy)]
pub struct Digests {
    /// Sets them apart from those of the same records in other tables.
    salt: u64,
    /// Whether the records are removals, whose edges' times earlier releases did not read.
    omits_times: bool,
}

impl Digests {
    pub fn of(target: &Target) -> Self {
        let omits_times = target.removals.as_ref().is_some_and(|it| !it.is_time_named);
        Self { salt: target.salt(), omits_times }
    }

    /// Extends `before`, the digest of all earlier records, with every field of a record that changes the graph. The
    /// patterns name all fields, so a new one does not compile until it has a place here.
    pub fn whole(self, record: &Record, before: u64) -> u64 {
        // Hints change nothing that a read returns, and the first rows of an edge are records of their own too.
        let (numbers, bytes) = match record {
            Record::Edge { src, dst, time, known_at, attr, e_id, near: _, first_rows: _ } => {
                ([Some(*src), Some(*dst), *time, known_at.or(*time), *e_id], attr)
            }
            Record::Row { id, x, time, known_at, near: _, is_first: _ } => {
                ([Some(*id), None, *time, known_at.or(*time), None], x)
            }
        };
        let given = numbers.iter().fold(0, |bits, it| 2 * bits + i64::from(it.is_some()));
        digest(digest(before ^ self.salt, &[Some(given)], &[]), &numbers, bytes)
    }

    /// The same as releases before format level 3 did it, without `known_at`.
    pub fn partial(self, record: &Record, before: u64) -> u64 {
        match record {
            Record::Edge { src, dst, attr, e_id, .. } if self.omits_times => {
                digest(before ^ self.salt, &[Some(*src), Some(*dst), *e_id], attr)
            }
            _ => record.chain(before ^ self.salt),
        }
    }

    /// The same for a file, whose `known_at` has a digest of its own.
    pub fn of_file(self, record: &Record, before: u64) -> u64 {
        record.chain(before ^ self.salt)
    }
}

impl Record {
    /// Extends a digest with what the graph stores of this record, which leaves out when it became known.
    fn chain(&self, before: u64) -> u64 {
        let (numbers, bytes) = match self {
            Self::Edge { src, dst, time, attr, e_id, .. } => {
                ([Some(*src), Some(*dst), *time, *e_id], attr)
            }
            Self::Row { id, x, time, .. } => ([Some(*id), *time, None, None], x),
        };
        digest(before, &numbers, bytes)
    }

    /// A hash of this record alone.
    pub fn hash(&self) -> u64 {
        self.chain(0)
    }

    /// A hash of what tells an edge from others between its ends: its id and its time, or without those all of it.
    pub fn mark(&self) -> u64 {
        match [self.e_id(), self.time()] {
            [None, None] => self.hash(),
            numbers => digest(0, &numbers, &[]),
        }
    }

    /// A hash of the nodes that it names.
    pub fn ends(&self) -> u64 {
        match *self {
            Self::Edge { src, dst, .. } => digest(0, &[Some(src), Some(dst)], &[]),
            Self::Row { id, .. } => digest(0, &[Some(id)], &[]),
        }
    }

    /// A hash of an edge's id and its ends, which a correction of its time leaves as they are.
    pub fn id_and_ends(&self) -> Option<u64> {
        Some(digest(self.ends(), &[Some(self.e_id()?)], &[]))
    }

    /// When it became known, if the input says so beside its time.
    pub fn arrival(&self) -> Option<Time> {
        match *self {
            Self::Edge { known_at, .. } => known_at,
            Self::Row { time, known_at, .. } => known_at.filter(|_| known_at != time),
        }
    }

    pub fn e_id(&self) -> Option<i64> {
        if let Self::Edge { e_id, .. } = self { *e_id } else { None }
    }

    /// Every node and hint that the record names by a string. See [`Target::strings`](super::target::Target::strings).
    pub fn strings(
        &mut self,
        [of_rows, of_src, of_dst]: [bool; 3],
    ) -> impl Iterator<Item = &mut i64> {
        let nodes = match self {
            Self::Edge { src, dst, near: [src_near, dst_near], .. } => {
                [of_src.then_some([src, src_near]), of_dst.then_some([dst, dst_near])]
            }
            Self::Row { id, near, .. } => [of_rows.then_some([id, near]), None],
        };
        nodes.into_iter().flatten().flatten()
    }

    /// For each of its [`Record::strings`], whether it may create that node.
    pub fn creations(
        &self,
        [of_rows, of_src, of_dst]: [bool; 3],
        create_missing: bool,
    ) -> impl Iterator<Item = bool> + use<> {
        let nodes = match self {
            Self::Edge { first_rows, .. } => {
                let creates = |end| create_missing || first_rows.iter().any(|it| it.0 == end);
                [of_src.then(|| creates(0)), of_dst.then(|| creates(1))]
            }
            Self::Row { .. } => [of_rows.then_some(true), None],
        };
        nodes.into_iter().flatten().flat_map(|creates| [creates, false])
    }

    pub fn time(&self) -> Option<Time> {
        let (Self::Edge { time, .. } | Self::Row { time, .. }) = self;
        *time
    }

    /// When it became known, as far as the input says.
    pub fn known_at(&self) -> Option<Time> {
        let (Self::Edge { time, known_at, .. } | Self::Row { time, known_at, .. }) = self;
        known_at.or(*time)
    }
}

fn digest(before: u64, numbers: &[Option<i64>], bytes: &[u8]) -> u64 {
    let add = |digest, number: &i64| xxh3_64_with_seed(&number.to_le_bytes(), digest);
    xxh3_64_with_seed(bytes, numbers.iter().flatten().fold(before, add))
}
