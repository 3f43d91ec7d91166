//! An input as a sequence of records, the same every time that it is read.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use shoal_client::Schema;
use shoal_import::source::{Source, Tables, push_rounded};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::order::{File, Table};

const MAX_LINE_BYTES: u64 = 16 << 20;

pub enum Record {
    Edge { src: i64, dst: i64 },
    Row { id: i64, x: Box<[u8]> },
}

impl Record {
    /// The digest of an input that ends with this record, from that of all before it.
    pub fn chain(&self, before: u64) -> u64 {
        match self {
            Self::Edge { src, dst } => {
                xxh3_64_with_seed([src.to_le_bytes(), dst.to_le_bytes()].as_flattened(), before)
            }
            Self::Row { id, x } => {
                xxh3_64_with_seed(x, xxh3_64_with_seed(&id.to_le_bytes(), before))
            }
        }
    }
}

/// The records of `files`, in that order.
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
    for file in files {
        for chunk in file.chunks.clone() {
            match file.table {
                Table::Nodes => source.read_nodes(chunk, &mut |run| {
                    for (at, &id) in run.ids.iter().enumerate() {
                        let x = &run.x[at * schema.row_bytes()..][..schema.row_bytes()];
                        each(Record::Row { id, x: x.into() });
                    }
                    Ok(())
                }),
                Table::Edges => source.read_edges(chunk, &mut |run| {
                    let edges = run.src.iter().zip(run.dst);
                    edges.for_each(|(&src, &dst)| each(Record::Edge { src, dst }));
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
    id: Option<serde_json::Value>,
    x: Option<Vec<f64>>,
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
    match serde_json::from_str(line).context(FORMS)? {
        Line { src: Some(src), dst: Some(dst), x: None, .. } => Ok(Record::Edge { src, dst }),
        Line { id: Some(id), x: Some(values), src: None, dst: None } => {
            let (given, dim) = (values.len(), schema.dim as usize);
            ensure!(given == dim, "x has {given} features, and the graph's rows {dim}");
            let id = id.as_i64().with_context(|| format!("the id {id} is not an integer"))?;
            let mut x = Vec::with_capacity(schema.row_bytes());
            for value in values {
                let dtype = schema.dtype;
                ensure!(
                    push_rounded(value, dtype, &mut x).is_finite(),
                    "{value:e} is too large for the graph's {dtype:?} features: scale or clip it"
                );
            }
            Ok(Record::Row { id, x: x.into() })
        }
        _ => bail!("it is neither an edge nor a row: {FORMS}"),
    }
}
