//! Records from lines of JSON.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use shoal_client::{Dtype, Schema};
use shoal_import::source::push_rounded;

use super::input::{NO_HINT, Record};
use super::names::Registrar;
use crate::clock::parse_time;

const MAX_LINE_BYTES: u64 = 16 << 20;
/// The size of the input buffer. The string ids of the lines in it are looked up together.
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
struct Line {
    src: Option<Value>,
    dst: Option<Value>,
    /// The node that a row belongs to. A line for an edge may have an `id` field too, of any type,
    /// which is ignored.
    id: Option<Value>,
    x: Option<Vec<f64>>,
    /// This field and the next two are ignored unless the graph stores them.
    time: Option<Value>,
    edge_attr: Option<Value>,
    e_id: Option<Value>,
    near: Option<Value>,
    src_near: Option<Value>,
    dst_near: Option<Value>,
}

/// Reads one JSON object from each line. Unknown fields and blank lines are skipped.
pub fn read(
    input: impl Read,
    schema: &Schema,
    registrar: Option<&Registrar>,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let (mut input, mut line) = (BufReader::with_capacity(BUFFER_BYTES, input), String::new());
    let (mut records, mut names) = (Vec::new(), Vec::new());
    for number in 1u64.. {
        line.clear();
        let mut read_one = || -> Result<bool> {
            let has_ended = input.by_ref().take(MAX_LINE_BYTES).read_line(&mut line)? == 0;
            if !line.trim().is_empty() {
                records.push(parse(&line, schema, &mut names)?);
            }
            Ok(has_ended)
        };
        let has_ended = read_one().with_context(|| format!("standard input, line {number}"));
        let is_more_at_hand = matches!(has_ended, Ok(false)) && input.buffer().contains(&b'\n');
        if let Some(registrar) = registrar {
            if is_more_at_hand {
                continue;
            }
            let ids = registrar.ids(&Vec::from_iter(names.iter().map(String::as_str)))?;
            for place in records.iter_mut().flat_map(Record::nodes).filter(|it| **it != NO_HINT) {
                *place = ids[*place as usize];
            }
            names.clear();
        }
        records.drain(..).for_each(&mut each);
        if has_ended? {
            break;
        }
    }
    Ok(())
}

/// Parses one line. In a graph with string ids, the strings are appended to `names` and the record
/// holds their indexes there.
fn parse(line: &str, schema: &Schema, names: &mut Vec<String>) -> Result<Record> {
    const FORMS: &str = r#"write {"src": 1, "dst": 2} or {"id": 1, "x": [0.5, ...]}"#;
    let line: Line = serde_json::from_str(line).context(FORMS)?;
    let time = match (&line.time, schema.timed) {
        (Some(Value::String(text)), Some(timed)) => Some(parse_time(text, timed.unit)?),
        (Some(number), Some(_)) => Some(integer("time", Some(number))?),
        (None, _) | (_, None) => None,
    };
    let mut node = |field: &str, value: Value| match value {
        Value::String(name) if let Some(table) = schema.names => {
            let width = table.width as usize;
            ensure!(
                name.len() <= width,
                "the {field} {name:?} is longer than the {width} bytes that this graph was imported with: \
                 shorten it"
            );
            names.push(name);
            Ok(names.len() as i64 - 1)
        }
        _ if schema.names.is_some() => {
            bail!("the {field} {value} is not a string, as this graph's ids are")
        }
        _ => integer(field, Some(&value)),
    };
    match line {
        Line {
            src: Some(src),
            dst: Some(dst),
            x: None,
            edge_attr,
            e_id,
            src_near,
            dst_near,
            ..
        } => {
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
            let (src, dst) = (node("src", src)?, node("dst", dst)?);
            let mut hint =
                |field, value: Option<_>| value.map_or(Ok(NO_HINT), |it| node(field, it));
            let near = [hint("src_near", src_near)?, hint("dst_near", dst_near)?];
            Ok(Record::Edge { src, dst, time, attr, e_id, near })
        }
        Line { id: Some(id), x: Some(values), src: None, dst: None, near, .. } => {
            let x = floats("x", values, schema.dim, schema.dtype)?;
            let id = node("id", id)?;
            let near = near.map_or(Ok(NO_HINT), |it| node("near", it))?;
            Ok(Record::Row { id, x, time, near })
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
