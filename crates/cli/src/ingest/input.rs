//! An input as a sequence of records, the same every time that it is read.

use std::io::{BufRead, Read};
use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use shoal_client::{Dtype, Schema, Time};
use shoal_import::source::{Source, Tables, push_rounded};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::order::{File, Table};
use crate::clock::parse_time;

const MAX_LINE_BYTES: u64 = 16 << 20;

/// How many rows are read ahead of the edges that they are merged with.
const ROWS_AHEAD: usize = 1024;

pub enum Record {
    Edge { src: i64, dst: i64, time: Option<Time>, attr: Box<[u8]>, e_id: Option<i64> },
    Row { id: i64, x: Box<[u8]>, time: Option<Time> },
}

impl Record {
    /// The digest of an input that ends with this record, from that of all before it.
    pub fn chain(&self, before: u64) -> u64 {
        let (numbers, bytes) = match self {
            Self::Edge { src, dst, time, attr, e_id } => {
                ([Some(*src), Some(*dst), *time, *e_id], attr)
            }
            Self::Row { id, x, time } => ([Some(*id), *time, None, None], x),
        };
        let add = |digest, number: i64| xxh3_64_with_seed(&number.to_le_bytes(), digest);
        xxh3_64_with_seed(bytes, numbers.into_iter().flatten().fold(before, add))
    }

    pub fn time(&self) -> Option<Time> {
        let (Self::Edge { time, .. } | Self::Row { time, .. }) = self;
        *time
    }
}

/// The records of `files`, in that order. In a graph with times, rows and the edges that follow them
/// are merged by time, since otherwise the last row would move the clock past all the edges.
pub fn read_files(
    source: &Tables,
    files: &[File],
    schema: &Schema,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let shape = source.shape();
    ensure!(
        shape.nodes == 0 || shape.dim == schema.dim,
        "the rows have {} features, and the graph's {}: name the graph's columns with --features",
        shape.dim,
        schema.dim,
    );
    ensure!(
        shape.edges == 0 || shape.edge_data.attr_dim == schema.attr_dim,
        "the edges have {} attributes, and the graph's {}: name the graph's columns with --edge-attr",
        shape.edge_data.attr_dim,
        schema.attr_dim,
    );
    if schema.timed.is_none() {
        return read_in_order(source, files, schema, each);
    }
    for group in files.chunk_by(|a, b| !matches!((a.table, b.table), (Table::Edges, Table::Nodes)))
    {
        let (nodes, edges) =
            group.split_at(group.partition_point(|it| matches!(it.table, Table::Nodes)));
        std::thread::scope(|scope| {
            // A failure comes in its place among the rows, so that no edge is taken past it.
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
    for file in files {
        for chunk in file.chunks.clone() {
            match file.table {
                Table::Nodes => source.read_nodes(chunk, &mut |run| {
                    for (at, &id) in run.ids.iter().enumerate() {
                        let x = &run.x[at * schema.row_bytes()..][..schema.row_bytes()];
                        let time = Some(run.time_of(at)).filter(|&time| time != Time::MIN);
                        each(Record::Row { id, x: x.into(), time });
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
                        each(Record::Edge { src, dst, time, attr, e_id });
                    }
                    Ok(())
                }),
            }?;
        }
    }
    Ok(())
}

#[derive(Deserialize)]
struct Line {
    src: Option<i64>,
    dst: Option<i64>,
    /// An edge may carry an id of any type, which is ignored.
    id: Option<Value>,
    x: Option<Vec<f64>>,
    /// These three are ignored unless the graph has them.
    time: Option<Value>,
    edge_attr: Option<Value>,
    e_id: Option<Value>,
}

/// One JSON object a line. Other fields, and blank lines, are passed over.
pub fn read_lines(
    mut input: impl BufRead,
    schema: &Schema,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let mut line = String::new();
    for number in 1u64.. {
        line.clear();
        let place = || format!("standard input, line {number}");
        if input.by_ref().take(MAX_LINE_BYTES).read_line(&mut line).with_context(place)? == 0 {
            break;
        }
        if !line.trim().is_empty() {
            each(parse(&line, schema).with_context(place)?);
        }
    }
    Ok(())
}

fn parse(line: &str, schema: &Schema) -> Result<Record> {
    const FORMS: &str = r#"write {"src": 1, "dst": 2} or {"id": 1, "x": [0.5, ...]}"#;
    let line: Line = serde_json::from_str(line).context(FORMS)?;
    let time = match (&line.time, schema.timed) {
        (Some(Value::String(text)), Some(timed)) => Some(parse_time(text, timed.unit)?),
        (Some(number), Some(_)) => Some(integer("time", Some(number))?),
        (None, _) | (_, None) => None,
    };
    match line {
        Line { src: Some(src), dst: Some(dst), x: None, edge_attr, e_id, .. } => {
            ensure!(time.is_some() || schema.timed.is_none(), "the edge has no \"time\"");
            let values = match edge_attr.filter(|_| schema.attr_dim > 0) {
                Some(Value::Number(one)) => Vec::from_iter(one.as_f64()),
                Some(list) => {
                    serde_json::from_value(list).context("edge_attr is not a list of numbers")?
                }
                None => Vec::new(),
            };
            let attr = floats("edge_attr", values, schema.attr_dim, Dtype::Float32)?;
            let e_id = schema.edge_ids.then(|| integer("e_id", e_id.as_ref())).transpose()?;
            Ok(Record::Edge { src, dst, time, attr, e_id })
        }
        Line { id: Some(id), x: Some(values), src: None, dst: None, .. } => {
            let x = floats("x", values, schema.dim, schema.dtype)?;
            Ok(Record::Row { id: integer("id", Some(&id))?, x, time })
        }
        _ => bail!("it is neither an edge nor a row: {FORMS}"),
    }
}

fn integer(name: &str, value: Option<&Value>) -> Result<i64> {
    let value = value.with_context(|| format!("the edge has no {name:?}"))?;
    value.as_i64().with_context(|| format!("the {name} {value} is not an integer"))
}

fn floats(name: &str, values: Vec<f64>, dim: u32, dtype: Dtype) -> Result<Box<[u8]>> {
    let given = values.len();
    ensure!(given == dim as usize, "{name} has {given} features, and the graph's rows {dim}");
    let mut bytes = Vec::with_capacity(given * dtype.bytes());
    for value in values {
        ensure!(
            push_rounded(value, dtype, &mut bytes).is_finite(),
            "{value:e} is too large for the graph's {dtype:?} features: scale or clip it"
        );
    }
    Ok(bytes.into())
}
