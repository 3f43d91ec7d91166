//! An input as a sequence of records, the same every time that it is read.

use std::sync::Arc;

use anyhow::Result;
use shoal_client::Time;
use shoal_import::source::{Source, Tables};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::order::{PieceSource, Table};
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
        /// Its relation, if the input has several.
        target: Option<Arc<Target>>,
    },
    Row {
        id: i64,
        x: Box<[u8]>,
        time: Option<Time>,
        /// When it became known, if an export says so.
        known_at: Option<Time>,
        near: i64,
        /// Whether an export marks it as its node's first.
        is_first: bool,
        /// Whether an export says that it is left out if a slower feed creates its node sooner.
        only_creates: bool,
        /// When its node was last active, if an export says so.
        last_active: Option<Time>,
        /// Whether it is a [reminder](super::activity), and so is not counted.
        is_reminder: bool,
        /// If an edge has [brought it along](super::brought) already, the time at which that may have created its
        /// node.
        brought_at: Option<Time>,
        /// Its type and its groups, if the input has several.
        target: Option<Arc<Target>>,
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

    /// Every node and hint that the record names by a string. See [`Target::strings`].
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

/// Whether a file could not be listed or fetched, as when it is deleted meanwhile.
pub fn is_unreadable(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(shoal_import::partition::Error::Unreadable { .. }))
}

/// Passes on the records of one piece of a file, in the file's order.
pub fn read_piece(
    source: &Tables,
    piece: &PieceSource,
    schema: &Target,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let (Some(file), mut row) = (piece.file.as_ref().filter(|_| !piece.rows.is_empty()), 0) else {
        return Ok(());
    };
    let hint = |hints: &[i64], at: usize| hints.get(at).copied().unwrap_or(NO_HINT);
    let mut each = |record| {
        if piece.rows.contains(&row) {
            each(record);
        }
        row += 1;
    };
    let read = file.chunks.clone().try_for_each(|chunk| match file.table {
        Table::Nodes => source.read_nodes(chunk, &mut |run| {
            for (at, &id) in run.ids.iter().enumerate() {
                let x = &run.x[at * schema.row_bytes()..][..schema.row_bytes()];
                // No version gets a later `row_time` than its node had last.
                let [time, known_at] = [run.time_of(at).min(run.row_time_of(at)), run.time_of(at)]
                    .map(|it| Some(it).filter(|&time| time != Time::MIN));
                let is_first = run.is_first.get(at) == Some(&true);
                each(Record::Row {
                    id,
                    x: x.into(),
                    time,
                    known_at,
                    near: hint(run.near, at),
                    is_first,
                    only_creates: run.only_creates(at),
                    last_active: run.last_active.get(at).copied(),
                    is_reminder: false,
                    brought_at: None,
                    target: None,
                });
            }
            Ok(())
        }),
        Table::Edges => source.read_edges(chunk, &mut |run| {
            for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
                let attr = run.data.attrs[at * schema.attr_bytes()..][..schema.attr_bytes()].into();
                let [time, known_at, e_id] = [&run.data.times, &run.data.known_at, &run.data.ids]
                    .map(|it| it.get(at).copied());
                let known_at = known_at.filter(|&it| it != Time::MIN);
                let near = run.near.map(|hints| hint(hints, at));
                each(Record::Edge {
                    src,
                    dst,
                    time,
                    known_at,
                    attr,
                    e_id,
                    near,
                    first_rows: Vec::new(),
                    target: None,
                });
            }
            Ok(())
        }),
    });
    // A fault after the piece's last record belongs to a later piece.
    if piece.rows.end <= row && (piece.ends_at_fault || piece.rows.end < file.records) {
        Ok(())
    } else {
        Ok(read?)
    }
}
