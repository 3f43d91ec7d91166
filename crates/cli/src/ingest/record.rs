//! An edge or a row of an input, and the hashes by which it is known again.

use shoal_client::Time;
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
        /// Whether an export marks it as its node's first.
        is_first: bool,
    },
}

impl Record {
    /// Extends `before`, the digest of all earlier records, with this record. Hints are left out,
    /// since they change nothing that a read returns.
    pub fn chain(&self, before: u64) -> u64 {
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
