//! The files of an input, and their records, which are the same every time that they are read.

use std::ops::Range;
use std::time::SystemTime;

use anyhow::Result;
use shoal_client::Time;
use shoal_import::source::{Source, Tables};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::contents::Contents;
use super::record::{Digests, NO_HINT, Record};
use super::target::Target;

/// A hash of a file's table and of its path within that table's folder. It is never zero.
pub type Tag = u64;

#[derive(Clone, Copy, PartialEq)]
pub enum Table {
    Nodes,
    Edges,
}

/// One file of the input.
#[derive(Clone)]
pub struct File {
    pub name: String,
    pub table: Table,
    pub modified: Option<u32>,
    pub chunks: Range<usize>,
    pub records: u64,
    pub tag: Tag,
}

/// Where a run finds some consecutive records of one file.
#[derive(Default)]
pub struct PieceSource {
    /// `None` if it has been deleted.
    pub file: Option<File>,
    /// Which of the file's records the piece has.
    pub rows: Range<u64>,
    pub standing: Standing,
    /// Its records, up to any that is at `fault`.
    pub contents: Contents,
    pub fault: Option<anyhow::Error>,
    /// Whether a record that cannot be read may follow the piece.
    pub ends_at_fault: bool,
}

/// How a piece compares with the saved order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    #[default]
    Same,
    /// It was not wholly written, and has other records now.
    Changed,
    New,
}

impl PieceSource {
    pub fn gone(records: u64) -> Self {
        Self { rows: 0..records, ..Self::default() }
    }

    pub fn unread(file: &File, rows: Range<u64>, standing: Standing) -> Self {
        Self { file: Some(file.clone()), rows, standing, ..Self::default() }
    }

    pub fn records(&self) -> u64 {
        self.rows.end - self.rows.start
    }

    /// Whether its file is there, and belongs to this table.
    pub fn is_of(&self, table: Table) -> bool {
        self.file.as_ref().is_some_and(|it| it.table == table)
    }

    /// Reads it up to any record that is at fault, and notes its contents and that fault. A file that cannot be
    /// fetched is an error, since nothing is then known of its contents.
    pub fn survey(&mut self, source: &Tables, schema: &Target) -> Result<()> {
        let (mut contents, digests) = (Contents::default(), Digests::of(schema));
        match read_piece(source, self, schema, |record| {
            contents.add(record.hash(), record, digests)
        }) {
            Err(error) if is_unreadable(&error) => return Err(error),
            read => (self.contents, self.fault) = (contents, read.err()),
        }
        Ok(())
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
            let records = group.iter().map(|&(_, rows)| rows).sum();
            let about = std::fs::metadata(group[0].0).ok();
            files.push(File {
                name: group[0].0.into(),
                table,
                modified: about.and_then(|it| it.modified().ok()).map(hash_of_time),
                chunks: start..start + group.len(),
                records,
                tag: tag_of(table, path),
            });
            start += group.len();
        }
    }
    files
}

pub fn tag_of(table: Table, path: &str) -> Tag {
    xxh3_64_with_seed(path.trim_start_matches('/').as_bytes(), table as u64).max(1)
}

fn hash_of_time(time: SystemTime) -> u32 {
    let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    xxh3_64_with_seed(&time.as_nanos().to_le_bytes(), 0) as u32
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
                });
            }
            Ok(())
        }),
        Table::Edges => source.read_edges(chunk, &mut |run| {
            run.check_weights(schema.relation())?;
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
