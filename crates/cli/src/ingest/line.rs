//! The record in one line of JSON. Its fields are found and converted as the columns of a file are.

use std::borrow::Cow;
use std::fmt;
use std::slice::from_ref;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use shoal_client::{Dtype, Time};
use shoal_import::source::{
    Casts, Columns, KNOWN_AT, REMOVED_AT, Role, TIME, reads_as_id_or_time, whole_number,
};
use shoal_types::dating;
use shoal_types::{ColumnMatch, ColumnSet, Given, Group, Unfit, is_same_name};

use super::record::{NO_HINT, Record};
use super::removals::Unread;
use super::target::Target;
use crate::clock::parse_time;

const FORMS: &str = r#"write {"src": 1, "dst": 2} or {"id": 1, "x": [0.5, ...]}"#;

/// The fields of a line. A map would keep only the last of two with the same name.
/// A value is decoded only when it is asked for, so nothing in an unused field can stop a feed.
struct Fields<'a>(Vec<(Name<'a>, &'a RawValue)>);

#[derive(Deserialize)]
struct Name<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self(Vec::with_capacity(8)))
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<&RawValue, _>()? {
            // No option can ask for a name that is not Unicode.
            self.0.extend(serde_json::from_str(name.get()).map(|name| (name, value)));
        }
        Ok(self)
    }
}

impl Fields<'_> {
    fn find(&self, name: &str) -> ColumnMatch {
        ColumnMatch::of(name, self.0.iter().map(|(name, _)| &*name.0))
    }

    fn has(&self, name: &str) -> bool {
        self.find(name) != ColumnMatch::Missing
    }

    /// The value of a field, which may be null.
    fn get(&self, name: &str) -> Result<Option<Value>> {
        match self.find(name) {
            ColumnMatch::Missing => Ok(None),
            ColumnMatch::One(at) => serde_json::from_str(self.0[at].1.get())
                .map(Some)
                .with_context(|| format!("cannot read the field {name:?}")),
            ColumnMatch::Several(_) => bail!("several fields are called {name:?}"),
        }
    }

    /// A field as an integer, unless it is missing or null. As in CSV, `"17"` and `17.0` are 17.
    fn integer(&self, name: &str) -> Result<Option<i64>> {
        let Some((value, at)) = self.value(name)?.zip(self.find(name).first()) else {
            return Ok(None);
        };
        let text = self.0[at].1.get();
        let whole =
            value.as_i64().or_else(|| whole_number(value.as_str().unwrap_or(text).as_bytes()));
        whole.map(Some).with_context(|| format!("the {name} {text} is not an integer"))
    }

    /// The names of the fields that are not among those that are `read`.
    fn unread<'a>(
        &self,
        read: impl Iterator<Item = &'a str> + Clone,
    ) -> impl Iterator<Item = &str> {
        let names = self.0.iter().map(|(name, _)| &*name.0);
        names.filter(move |name| !read.clone().any(|it| is_same_name(it, name)))
    }

    /// Whether a field holds a number, or text with a digit.
    fn is_id_or_time(&self, name: &str) -> bool {
        match self.value(name) {
            Ok(Some(Value::Number(_))) => true,
            Ok(Some(Value::String(text))) => reads_as_id_or_time(&text),
            _ => false,
        }
    }

    /// The value of a field, unless it is missing or null.
    fn value(&self, name: &str) -> Result<Option<Value>> {
        Ok(self.get(name)?.filter(|it| !it.is_null()))
    }
}

/// The fields that hold a node's features, or an edge's attributes.
struct Numbers {
    /// The fields to put side by side.
    names: Vec<String>,
    /// The fields that may hold a whole row, in place of those.
    whole: Vec<String>,
    /// Whether they do so only if some of those are missing.
    prefers_names: bool,
    graph: ColumnSet,
    dtype: Dtype,
}

impl Numbers {
    /// `given` are the user's names. Only if there are none may one of `whole` stand for the `graph`'s.
    fn new(
        role: Role,
        given: &[String],
        whole: &[&str],
        graph: &ColumnSet,
        dtype: Dtype,
    ) -> Result<Self> {
        if let Some(name) = given.iter().find(|it| it.ends_with('*') && graph.named().is_empty()) {
            bail!(
                "the fields of JSON have no order, so {name} cannot stand for several: list them"
            );
        }
        let names = role.choose(given, &Vec::from_iter(graph.names()), graph)?;
        let names = if names.is_empty() { vec![role.whole.into()] } else { names };
        let whole = whole.iter().filter(|_| role.is_whole(given)).map(|&it| it.into()).collect();
        let prefers_names = role.prefers_own(given);
        Ok(Self { names, whole, prefers_names, graph: graph.clone(), dtype })
    }

    fn read(&self, line: &Fields, casts: Casts) -> Result<Box<[u8]>> {
        let has_own = || self.prefers_names && self.names.iter().all(|it| line.has(it));
        let whole = self.whole.iter().find(|it| line.has(it) && !has_own());
        let (names, dim) = (whole.map_or(&self.names[..], from_ref), self.graph.dim() as usize);
        let columns = Some(self.graph.named()).filter(|it| it.len() == names.len());
        let mut bytes = Vec::with_capacity(dim * self.dtype.bytes());
        for (at, name) in names.iter().enumerate().filter(|(_, name)| dim > 0 || line.has(name)) {
            let value = line.get(name)?.with_context(|| format!("it has no {name:?}"))?;
            let values = value.as_array().map_or(from_ref(&value), Vec::as_slice);
            let (given, width) = (values.len(), columns.map(|it| it[at].width as usize));
            if let Some(width) = width.filter(|&it| it != given) {
                bail!("{name} has {given} values, and in the graph {width}");
            }
            for value in values {
                let given =
                    number(value).with_context(|| format!("{name} is not a list of numbers"))?;
                let pushed = casts.push(given, self.dtype, &mut bytes);
                pushed.map_err(|Unfit { problem, remedy }| {
                    anyhow!("{name} has {problem}. {remedy}.")
                })?;
            }
        }
        let given = bytes.len() / self.dtype.bytes();
        ensure!(
            given == dim,
            "{} has {given} features, and the graph's rows {dim}",
            names.join(" with ")
        );
        Ok(bytes.into())
    }
}

fn number(value: &Value) -> Option<Given<'_>> {
    match value {
        Value::Null => Some(Given::Null),
        Value::Bool(it) => Some(Given::Integer((*it).into())),
        Value::Number(it) => {
            let large = it.as_i128().filter(|&it| it.unsigned_abs() as f64 > Given::MOST_AMOUNT);
            large.map(Given::Integer).or(it.as_f64().map(Given::Float))
        }
        Value::String(it) => Some(Given::Text(it)),
        Value::Array(_) | Value::Object(_) => None,
    }
}

/// Makes records of lines.
pub struct Parser<'a> {
    schema: &'a Target,
    columns: &'a Columns,
    features: Option<Numbers>,
    attributes: Option<Numbers>,
    /// In a graph with string ids, a record holds the positions of its strings here.
    pub strings: Vec<String>,
    /// How many of the next records are in the graph already. An earlier release may have taken values that this one refuses.
    pub written: u64,
}

impl<'a> Parser<'a> {
    pub fn new(schema: &'a Target, columns: &'a Columns) -> Result<Self> {
        ensure!(
            schema.groups().len() <= 1,
            "a line has one group of features: ingest each by itself"
        );
        let features = schema.groups().first().map(|group| {
            let given = columns.groups.first().map_or(&columns.features, |it| &it.columns);
            let mut whole = vec![group.name.as_str()];
            whole.retain(|it| columns.may_be_whole(it));
            let role = Role::group(&group.name, columns.groups.iter().any(|it| it.is_explicit));
            Numbers::new(role, given, &whole, &group.columns, group.dtype)
        });
        let attributes = (schema.attr_dim() > 0).then(|| {
            let (role, graph) = (Role::ATTRIBUTES, &schema.relation().attributes);
            Numbers::new(role, &columns.edge_attr, &[role.whole], graph, Dtype::Float32)
        });
        let (features, attributes) = (features.transpose()?, attributes.transpose()?);
        Ok(Self { schema, columns, features, attributes, strings: Vec::new(), written: 0 })
    }

    pub fn record(&mut self, line: &str) -> Result<Record> {
        let line: Fields = serde_json::from_str(line).context(FORMS)?;
        let Columns { id, src, dst, .. } = self.columns;
        let has_row = || {
            line.0.iter().any(|(name, it)| name.0 == Group::DEFAULT && it.get().starts_with('['))
        };
        let is_attribute = |it: &Numbers| it.names.iter().any(|name| name == Group::DEFAULT);
        let expects_row = self.features.iter().any(|it| !it.whole.is_empty())
            && !self.attributes.iter().any(is_attribute);
        match (line.value(src)?, line.value(dst)?) {
            // An edge may have an `id` too, which is ignored. A row beside it would be lost.
            (Some(_), Some(_)) if !(expects_row && has_row()) => self.edge(&line),
            (None, None) if line.has(id) => self.row(&line),
            _ => bail!("it is neither an edge nor a row: {FORMS}"),
        }
    }

    fn edge(&mut self, line: &Fields) -> Result<Record> {
        let Self { schema, columns, .. } = *self;
        ensure!(schema.edge_type.is_some(), "it is an edge: say its type with --edge-type");
        ensure!(
            line.value(REMOVED_AT)?.is_none(),
            "the edge was removed in the past, and no write can add such a one: load it with `shoal import`"
        );
        let missing = |name: &str| format!("the edge has no {name:?}");
        let name =
            columns.times_of_edges().find(|it| line.has(it)).or(columns.times_of_edges().next());
        let name = name.or_else(|| schema.removals.as_ref()?.time(|it| line.has(it)));
        let time =
            name.map(|name| self.time(line, name)?.with_context(|| missing(name))).transpose()?;
        let heeds_known_at = columns.heeds_known_at_of_edges(name.map(String::as_str));
        let known_at = if heeds_known_at {
            self.known_at(line, name.map(String::as_str).zip(time))?
        } else {
            None
        };
        let e_id = columns
            .edge_id
            .as_ref()
            .map(|it| line.integer(it)?.with_context(|| missing(it)))
            .transpose()?;
        if let Some(removals) = &schema.removals {
            let read = [Some(&columns.src), Some(&columns.dst), columns.edge_id.as_ref(), name];
            let read = read.into_iter().flatten().map(String::as_str);
            let unread = line.unread(read.chain(heeds_known_at.then_some(KNOWN_AT)));
            let unread =
                unread.map(|name| Unread { name, may_name_an_edge: line.is_id_or_time(name) });
            removals.check(
                name.map(String::as_str),
                known_at.is_some(),
                &Vec::from_iter(unread),
            )?;
        }
        let attr = self.attributes.as_ref().map(|it| self.values(it, line)).transpose()?;
        let [_, of_src, of_dst] = schema.strings;
        let (src, dst) =
            (self.node(line, &columns.src, of_src)?, self.node(line, &columns.dst, of_dst)?);
        let near = [self.hint(line, "src_near", of_src)?, self.hint(line, "dst_near", of_dst)?];
        let (attr, first_rows) = (attr.unwrap_or_default(), Vec::new());
        Ok(Record::Edge { src, dst, time, known_at, attr, e_id, near, first_rows })
    }

    fn row(&mut self, line: &Fields) -> Result<Record> {
        let Self { schema, columns, .. } = *self;
        ensure!(
            !schema.removes(),
            "it is a node, and --remove takes only edges: see `shoal erase`"
        );
        ensure!(schema.node_type.is_some(), "it is a node: say its type with --node-type");
        let name = columns.times_of_rows().find(|it| line.has(it)).map(String::as_str);
        let heeds_known_at = columns.heeds_known_at_of_rows(name);
        let read = [Some(&columns.id[..]), name, heeds_known_at.then_some(KNOWN_AT), Some("near")];
        schema.check_unread(line.unread(read.into_iter().flatten()))?;
        let x = self.features.as_ref().map(|it| self.values(it, line)).transpose()?;
        // A row needs no time, so nothing else would show that the name is wrong.
        if let Some(named) = columns.time.as_ref().filter(|it| name.is_none() && *it != TIME) {
            bail!("it has no {named:?}: give a row null to use the graph's latest time");
        }
        let time = name.map(|name| self.time(line, name)).transpose()?.flatten();
        let known_at = if heeds_known_at { self.known_at(line, name.zip(time))? } else { None };
        let id = self.node(line, &columns.id, schema.strings[0])?;
        let near = self.hint(line, "near", schema.strings[0])?;
        Ok(Record::Row { id, x: x.unwrap_or_default(), time, known_at, near, is_first: false })
    }

    fn values(&self, numbers: &Numbers, line: &Fields) -> Result<Box<[u8]>> {
        let read = |is_lenient| numbers.read(line, Casts { is_lenient, ..self.columns.casts });
        read(false).or_else(|error| if self.written > 0 { read(true) } else { Err(error) })
    }

    fn time(&self, line: &Fields, name: &str) -> Result<Option<Time>> {
        let unit = self.schema.graph_times.and_then(|timed| timed.unit);
        line.integer(name).or_else(|error| match line.value(name)? {
            Some(Value::String(text)) => {
                parse_time(&text, unit, self.columns.casts.round).map(Some)
            }
            _ => Err(error),
        })
    }

    /// When a record became known, if the line says so. `own` is the field of its time, and that time.
    fn known_at(&self, line: &Fields, own: Option<(&str, Time)>) -> Result<Option<Time>> {
        let Some(given) = self.time(line, KNOWN_AT)? else { return Ok(None) };
        let Some((name, time)) = own else { return Ok(Some(given)) };
        let is_number = |name| line.integer(name).is_ok();
        let known_at = dating::read_known_at(time, given, is_number(KNOWN_AT) && !is_number(name));
        known_at.map(Some).map_err(|Unfit { problem, remedy }| anyhow!("{problem}. {remedy}."))
    }

    fn hint(&mut self, line: &Fields, field: &str, is_string: bool) -> Result<i64> {
        let given = line.value(field)?.filter(|it| !is_string || *it != "");
        given.map_or(Ok(NO_HINT), |_| self.node(line, field, is_string))
    }

    fn node(&mut self, line: &Fields, field: &str, is_string: bool) -> Result<i64> {
        let Some(table) = self.schema.names().filter(|_| is_string) else {
            return line
                .integer(field)?
                .with_context(|| format!("the {field} null is not an integer"));
        };
        let name = match line.get(field)?.unwrap_or_default() {
            Value::String(name) => name,
            value => bail!("the {field} {value} is not a string, as this graph's ids are"),
        };
        ensure!(!name.is_empty(), "the {field} is an empty string");
        let width = table.width as usize;
        ensure!(
            name.len() <= width,
            "the {field} {name:?} is longer than the {width} bytes that this graph was imported with: \
             shorten it"
        );
        self.strings.push(name);
        Ok(self.strings.len() as i64 - 1)
    }
}
