//! An input as a sequence of records, the same every time that it is read.

use std::sync::mpsc::sync_channel;

use anyhow::{Result, ensure};
use shoal_client::{Schema, Time};
use shoal_import::source::{Source, Tables};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::order::{File, Group, Table};

/// How many rows are read ahead of the edges that they are merged with.
const ROWS_AHEAD: usize = 1024;

/// The value that stands for no placement hint.
pub const NO_HINT: i64 = -1;

/// An edge or a row. For each node that the record names, `near` may give a placement hint: an existing
/// node beside which to store that node, if it is new.
pub enum Record {
    Edge {
        src: i64,
        dst: i64,
        time: Option<Time>,
        attr: Box<[u8]>,
        e_id: Option<i64>,
        near: [i64; 2],
    },
    Row {
        id: i64,
        x: Box<[u8]>,
        time: Option<Time>,
        near: i64,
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
        let add = |digest, number: i64| xxh3_64_with_seed(&number.to_le_bytes(), digest);
        xxh3_64_with_seed(bytes, numbers.into_iter().flatten().fold(before, add))
    }

    /// Every node that the record names, and its hints.
    pub fn nodes(&mut self) -> impl Iterator<Item = &mut i64> {
        let nodes = match self {
            Self::Edge { src, dst, near: [src_near, dst_near], .. } => {
                [Some(src), Some(dst), Some(src_near), Some(dst_near)]
            }
            Self::Row { id, near, .. } => [Some(id), Some(near), None, None],
        };
        nodes.into_iter().flatten()
    }

    pub fn time(&self) -> Option<Time> {
        let (Self::Edge { time, .. } | Self::Row { time, .. }) = self;
        *time
    }
}

/// Reads the records of one group of files after another (see `order.rs`). In a graph with times, a
/// group's rows and edges are merged by time. If all the rows came first, the last of them would move
/// the graph's clock past the edges, which would then lose their own times.
pub fn read_files(
    source: &Tables,
    groups: &[Group],
    schema: &Schema,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let shape = source.shape();
    ensure!(
        shape.nodes == 0 || shape.dim == schema.dim(),
        "the rows have {} features, and the graph's {}: name the graph's columns with --features",
        shape.dim,
        schema.dim(),
    );
    ensure!(
        shape.edges == 0 || shape.edge_data.attr_dim == schema.attr_dim(),
        "the edges have {} attributes, and the graph's {}: name the graph's columns with --edge-attr",
        shape.edge_data.attr_dim,
        schema.attr_dim(),
    );
    for Group { nodes, edges } in groups {
        if schema.timed.is_none() {
            read_in_order(source, nodes, schema, &mut each)?;
            read_in_order(source, edges, schema, &mut each)?;
            continue;
        }
        std::thread::scope(|scope| {
            // Errors go through the same channel as rows, so that no edge after a failed row is
            // written.
            let (send, rows) = sync_channel(ROWS_AHEAD);
            scope.spawn(move || {
                let outcome = read_in_order(source, nodes, schema, |row| drop(send.send(Ok(row))));
                outcome.or_else(|error| send.send(Err(error))).ok()
            });
            let mut rows = rows.into_iter().peekable();
            read_in_order(source, edges, schema, |edge| {
                let is_due =
                    |row: &Result<Record>| row.as_ref().is_ok_and(|row| row.time() <= edge.time());
                while let Some(Ok(row)) = rows.next_if(is_due) {
                    each(row);
                }
                if !matches!(rows.peek(), Some(Err(_))) {
                    each(edge);
                }
            })?;
            rows.try_for_each(|row| row.map(&mut each))
        })?;
    }
    Ok(())
}

fn read_in_order(
    source: &Tables,
    files: &[File],
    schema: &Schema,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let hint = |hints: &[i64], at: usize| hints.get(at).copied().unwrap_or(NO_HINT);
    for file in files {
        for chunk in file.chunks.clone() {
            match file.table {
                Table::Nodes => source.read_nodes(chunk, &mut |run| {
                    for (at, &id) in run.ids.iter().enumerate() {
                        let x = &run.x[at * schema.row_bytes()..][..schema.row_bytes()];
                        let time = Some(run.time_of(at)).filter(|&time| time != Time::MIN);
                        each(Record::Row { id, x: x.into(), time, near: hint(run.near, at) });
                    }
                    Ok(())
                }),
                Table::Edges => source.read_edges(chunk, &mut |run| {
                    for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
                        let attr = run.data.attrs[at * schema.attr_bytes()..]
                            [..schema.attr_bytes()]
                            .into();
                        let (time, e_id) =
                            (run.data.times.get(at).copied(), run.data.ids.get(at).copied());
                        let near = run.near.map(|hints| hint(hints, at));
                        each(Record::Edge { src, dst, time, attr, e_id, near });
                    }
                    Ok(())
                }),
            }?;
        }
    }
    Ok(())
}
