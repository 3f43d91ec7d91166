//! An input as a sequence of records, the same every time that it is read.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use shoal_client::{Dtype, Schema};
use shoal_import::source::{Parquet, Source};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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

/// The nodes, and then the edges, each in the order of their files' names.
pub fn read_parquet(
    nodes: Option<&str>,
    edges: Option<&str>,
    schema: &Schema,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let source = Parquet::open_any(nodes, edges, Default::default())?;
    let shape = source.shape();
    ensure!(
        shape.nodes == 0 || (shape.dim, shape.dtype) == (schema.dim, schema.dtype),
        "the rows have {} {:?} features, and the graph's {} {:?}: write them as the graph has them",
        shape.dim,
        shape.dtype,
        schema.dim,
        schema.dtype
    );
    for chunk in 0..shape.node_chunks {
        source.read_nodes(chunk, &mut |run| {
            let rows = run.ids.iter().zip(run.x.chunks(schema.row_bytes()));
            rows.for_each(|(&id, x)| each(Record::Row { id, x: x.into() }));
            Ok(())
        })?;
    }
    for chunk in 0..shape.edge_chunks {
        source.read_edges(chunk, &mut |run| {
            run.src.iter().zip(run.dst).for_each(|(&src, &dst)| each(Record::Edge { src, dst }));
            Ok(())
        })?;
    }
    Ok(())
}

#[derive(Deserialize)]
struct Line {
    src: Option<i64>,
    dst: Option<i64>,
    id: Option<i64>,
    x: Option<Vec<f32>>,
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
            let mut x = Vec::with_capacity(schema.row_bytes());
            for value in values {
                match schema.dtype {
                    Dtype::Float32 => x.extend(value.to_le_bytes()),
                    Dtype::Float16 => x.extend(half::f16::from_f32(value).to_le_bytes()),
                    Dtype::Bfloat16 => x.extend(half::bf16::from_f32(value).to_le_bytes()),
                }
            }
            Ok(Record::Row { id, x: x.into() })
        }
        _ => bail!("it is neither an edge nor a row: {FORMS}"),
    }
}
