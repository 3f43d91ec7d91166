//! Records from lines of JSON.

use std::io::{BufRead, BufReader, Read};
use std::slice::from_ref;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Map, Number, Value};
use shoal_client::Dtype;
use shoal_import::source::{Casts, Columns, Role, is_same_name};
use shoal_types::ColumnSet;

use super::input::{NO_HINT, Record};
use super::names::Registrar;
use super::target::Target;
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
    x: Option<Vec<Number>>,
    /// This field and the next two are ignored unless the graph stores them.
    time: Option<Value>,
    edge_attr: Option<Value>,
    e_id: Option<Value>,
    near: Option<Value>,
    src_near: Option<Value>,
    dst_near: Option<Value>,
}

const FORMS: &str = r#"write {"src": 1, "dst": 2} or {"id": 1, "x": [0.5, ...]}"#;

/// The fields of a line that give each of [`Line`]'s, if the user has named them otherwise.
struct Renames<'a> {
    fields: Vec<(&'static str, Vec<String>)>,
    schema: &'a Target,
}

impl<'a> Renames<'a> {
    fn new(columns: &Columns, schema: &'a Target) -> Result<Self> {
        ensure!(
            (columns.edge_attr.is_empty() || schema.attr_dim() > 0)
                && (columns.edge_id.is_none() || schema.edge_ids()),
            "this graph was imported without --edge-attr or --edge-id, so it cannot keep them"
        );
        let ordered = |role: Role, given: &[String], graph: &ColumnSet| {
            if let Some(name) =
                given.iter().find(|it| it.ends_with('*') && graph.named().is_empty())
            {
                bail!(
                    "the fields of JSON have no order, so {name} cannot stand for several: list them"
                );
            }
            if role.is_whole(given) {
                return Ok(Vec::new());
            }
            Ok(role.choose(given, &Vec::from_iter(graph.names()), graph)?)
        };
        ensure!(
            schema.groups().len() <= 1,
            "a line has one group of features: ingest each by itself"
        );
        let own = &schema.group().columns;
        let features = match &columns.groups[..] {
            [only] if only.columns == [only.name.clone()] && !own.named().is_empty() => {
                own.names().map(str::to_owned).collect()
            }
            [only] => ordered(Role::FEATURES, &only.columns, own)?,
            _ => ordered(Role::FEATURES, &columns.features, own)?,
        };
        let attributes =
            ordered(Role::ATTRIBUTES, &columns.edge_attr, &schema.relation().attributes)?;
        let given = [
            ("id", from_ref(&columns.id)),
            ("src", from_ref(&columns.src)),
            ("dst", from_ref(&columns.dst)),
            ("time", columns.time.as_slice()),
            ("e_id", columns.edge_id.as_slice()),
            ("x", &features),
            ("edge_attr", &attributes),
        ];
        let is_renamed = |(own, names): &(&str, &[String])| !names.is_empty() && *names != [*own];
        let fields = given.into_iter().filter(is_renamed).map(|(own, names)| (own, names.to_vec()));
        Ok(Self { fields: fields.collect(), schema })
    }

    fn parse(&self, line: &str) -> Result<Line> {
        if self.fields.is_empty() {
            return serde_json::from_str(line).context(FORMS);
        }
        let given: Map<String, Value> = serde_json::from_str(line).context(FORMS)?;
        let mut fields = given.clone();
        // `src` comes before the features and the attributes, which belong to one kind of line each.
        for &(own, ref names) in &self.fields {
            let is_edge = fields.get("src").is_some_and(|src| !src.is_null());
            let value = match (own, is_edge) {
                ("x", true) | ("edge_attr", false) => None,
                ("x", _) => Some(side_by_side(&given, names, &self.schema.group().columns)?),
                ("edge_attr", _) => {
                    Some(side_by_side(&given, names, &self.schema.relation().attributes)?)
                }
                // A row needs no time, so nothing else would show that the name is wrong.
                ("time", _) => Some(given.get(&names[0]).cloned().with_context(|| {
                    format!("it has no {:?}: give a row null to use the clock's time", names[0])
                })?),
                _ => given.get(&names[0]).cloned(),
            };
            fields.insert(own.into(), value.unwrap_or_default());
        }
        serde_json::from_value(fields.into()).context(FORMS)
    }
}

/// One list of the values of these fields. Each is a number or a list, as wide as the `graph`'s column.
fn side_by_side(line: &Map<String, Value>, names: &[String], graph: &ColumnSet) -> Result<Value> {
    let mut all = Vec::new();
    for (at, name) in names.iter().enumerate() {
        let alike = || line.iter().find(|(key, _)| is_same_name(key, name)).map(|(_, value)| value);
        let value = line.get(name).or_else(alike).with_context(|| format!("it has no {name:?}"))?;
        let values = value.as_array().map_or(from_ref(value), Vec::as_slice);
        let column = graph.named().get(at).filter(|_| graph.named().len() == names.len());
        let width = column.map_or(values.len(), |column| column.width as usize);
        ensure!(
            values.len() == width,
            "{name} has {} values, and in the graph {width}",
            values.len()
        );
        all.extend_from_slice(values);
    }
    Ok(all.into())
}

/// Reads one JSON object from each line. Unknown fields and blank lines are skipped.
pub fn read(
    input: impl Read,
    schema: &Target,
    columns: &Columns,
    registrar: Option<&Registrar>,
    mut each: impl FnMut(Record),
) -> Result<()> {
    let (mut input, mut line) = (BufReader::with_capacity(BUFFER_BYTES, input), String::new());
    let (mut records, mut names) = (Vec::<Record>::new(), Vec::new());
    let renames = Renames::new(columns, schema)?;
    for number in 1u64.. {
        line.clear();
        let mut read_one = || -> Result<bool> {
            let has_ended = input.by_ref().take(MAX_LINE_BYTES).read_line(&mut line)? == 0;
            if !line.trim().is_empty() {
                records.push(record(renames.parse(&line)?, schema, columns.casts, &mut names)?);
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
            let places = records.iter_mut().flat_map(|it| it.strings(schema.strings));
            for place in places.filter(|it| **it != NO_HINT) {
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

/// The record in one line. In a graph with string ids, the strings are appended to `names` and the record
/// holds their indexes there.
fn record(line: Line, schema: &Target, casts: Casts, names: &mut Vec<String>) -> Result<Record> {
    let time = match (&line.time, schema.timed) {
        (Some(Value::String(text)), Some(timed)) => {
            Some(parse_time(text, timed.unit, casts.round)?)
        }
        (Some(number), Some(_)) => Some(integer("time", Some(number))?),
        (None, _) | (_, None) => None,
    };
    let table_for = |field: &str| {
        let at =
            ["src", "dst"].iter().position(|end| field.starts_with(end)).map_or(0, |end| end + 1);
        schema.names().filter(|_| schema.strings[at])
    };
    let mut node = |field: &str, value: Value| match (value, table_for(field)) {
        (Value::String(name), Some(table)) => {
            let width = table.width as usize;
            ensure!(
                name.len() <= width,
                "the {field} {name:?} is longer than the {width} bytes that this graph was imported with: \
                 shorten it"
            );
            names.push(name);
            Ok(names.len() as i64 - 1)
        }
        (value, Some(_)) => {
            bail!("the {field} {value} is not a string, as this graph's ids are")
        }
        (value, None) => integer(field, Some(&value)),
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
            ensure!(schema.edge_type.is_some(), "it is an edge: say its type with --edge-type");
            ensure!(time.is_some() || schema.timed.is_none(), "the edge has no \"time\"");
            let values = match edge_attr.filter(|_| schema.attr_dim() > 0) {
                Some(Value::Number(one)) => vec![one],
                Some(list) => {
                    serde_json::from_value(list).context("edge_attr is not a list of numbers")?
                }
                None => Vec::new(),
            };
            let attr = floats("edge_attr", values, schema.attr_dim(), Dtype::Float32, casts)?;
            let e_id = schema.edge_ids().then(|| integer("e_id", e_id.as_ref())).transpose()?;
            let (src, dst) = (node("src", src)?, node("dst", dst)?);
            let mut hint =
                |field, value: Option<_>| value.map_or(Ok(NO_HINT), |it| node(field, it));
            let near = [hint("src_near", src_near)?, hint("dst_near", dst_near)?];
            Ok(Record::Edge { src, dst, time, known_at: None, attr, e_id, near })
        }
        Line { id: Some(id), x, src: None, dst: None, near, .. }
            if x.is_some() || schema.groups().is_empty() =>
        {
            ensure!(schema.node_type.is_some(), "it is a node: say its type with --node-type");
            let x = floats("x", x.unwrap_or_default(), schema.dim(), schema.dtype(), casts)?;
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

fn floats(
    name: &str,
    values: Vec<Number>,
    dim: u32,
    dtype: Dtype,
    casts: Casts,
) -> Result<Box<[u8]>> {
    let given = values.len();
    ensure!(given == dim as usize, "{name} has {given} features, and the graph's rows {dim}");
    let mut bytes = Vec::with_capacity(given * dtype.bytes());
    for number in values {
        if dtype.is_integer() {
            let fits = |&it: &i64| dtype == Dtype::Int64 || i32::try_from(it).is_ok();
            let integer = number.as_i64().filter(fits);
            let integer =
                integer.with_context(|| format!("{name} has {number}, which is no {dtype}"))?;
            bytes.extend_from_slice(&integer.to_le_bytes()[..dtype.bytes()]);
            continue;
        }
        let value = number.as_f64().unwrap_or(f64::INFINITY);
        let stored = casts.push_rounded(value, dtype, &mut bytes);
        ensure!(
            stored.is_finite(),
            "{value:e} is too large for the graph's {dtype:?} features: scale or clip it"
        );
        ensure!(
            casts.round || number.as_i128().map_or(stored == value, |it| it == stored as i128),
            "{name} has {number}, which {dtype} cannot hold exactly: allow rounding with --round"
        );
    }
    Ok(bytes.into())
}
