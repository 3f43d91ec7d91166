//! The file that `shoal import --schema` names. It has a table for each type of node and each relation.
//!
//! Its other keys are options of the command, and hold for every table that has their columns. A table's own option wins
//! over those, except in the file of an export, where each table has them all.

mod exported;

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use shoal_import::source::{
    Columns, DESCRIPTION, GroupColumns, Origin, RelationOptions, TableSpec, TypedTables,
    read_small_file,
};
use shoal_types::{Dtype, Repeats, TimeUnit};
use toml::{Spanned, Table, Value};

use super::dtypes::Dtypes;
use crate::export::SCHEMA;

#[derive(Deserialize)]
struct Contents {
    #[serde(default)]
    nodes: BTreeMap<String, Spanned<Nodes>>,
    #[serde(default)]
    edges: Vec<Edges>,
}

#[derive(Deserialize, Default)]
#[serde(deny_unknown_fields)]
struct Nodes {
    path: Option<String>,
    id: Option<String>,
    time: Option<String>,
    /// The columns of `x`, or a table of groups.
    features: Option<Value>,
    /// For all groups, or a table by group.
    dtype: Option<Value>,
    string_ids: Option<bool>,
    name_bytes: Option<u32>,
    round: Option<bool>,
    fill_nulls: Option<f64>,
    /// Further tables, with other groups of features for the same nodes.
    #[serde(default)]
    more: Vec<Nodes>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edges {
    r#type: [String; 3],
    path: Option<String>,
    src: Option<String>,
    dst: Option<String>,
    time: Option<String>,
    #[serde(default)]
    timeless: bool,
    edge_attr: Option<Value>,
    edge_id: Option<String>,
    window: Option<Value>,
    directed: Option<bool>,
    repeats: Option<Repeats>,
    weight: Option<String>,
    #[serde(default)]
    added: bool,
    round: Option<bool>,
    fill_nulls: Option<f64>,
}

impl Edges {
    /// Whether the command line may mean this relation, by its three names or by the middle one.
    fn is_called(&self, name: &str) -> bool {
        name == self.r#type.join(",") || name == self.r#type[1]
    }
}

pub struct SchemaFile {
    location: String,
    contents: Contents,
    options: Table,
    /// The export that wrote it, if one did.
    export: Option<Origin>,
}

impl SchemaFile {
    /// Reads it for an import that has been given this `--time-unit`.
    pub fn read(location: &str, unit: Option<TimeUnit>) -> Result<Self> {
        let beside =
            location.strip_suffix(SCHEMA).map(|it| Origin::read(&format!("{it}{DESCRIPTION}")));
        let export = beside.transpose()?.flatten();
        export.iter().try_for_each(|it| it.check_files(SCHEMA, location))?;
        let text =
            read_small_file(location)?.with_context(|| format!("there is no file {location}"))?;
        let parse = || -> Result<_> { Ok((toml::from_slice(&text)?, toml::from_slice(&text)?)) };
        let (contents, mut options): (Contents, Table) =
            parse().with_context(|| format!("{location} is not a graph's schema"))?;
        options.retain(|key, _| !["nodes", "edges"].contains(&key));
        ensure!(
            contents.nodes.len() + contents.edges.len() > 0,
            "{location} has no tables: add [nodes.NAME] for a type of node, or [[edges]] for a relation"
        );
        Ok(Self { location: location.into(), contents, options, export }.in_unit(unit))
    }

    /// The folder that the file is in, which its paths start from. It is empty or ends in a slash.
    pub fn folder(&self) -> &str {
        &self.location[..self.location.rfind('/').map_or(0, |slash| slash + 1)]
    }

    /// The path of each table, as the file has it.
    pub fn paths(&self) -> Vec<&str> {
        let nodes = self.contents.nodes.values().map(Spanned::get_ref);
        let nodes = nodes.flat_map(|it| [it].into_iter().chain(&it.more)).map(|it| &it.path);
        nodes
            .chain(self.contents.edges.iter().map(|it| &it.path))
            .flatten()
            .map(String::as_str)
            .collect()
    }

    /// The options at the top of the file, as they would be typed.
    pub fn flags(&self) -> Vec<String> {
        let mut flags = Vec::new();
        for (key, value) in &self.options {
            let flag = format!("--{}", key.replace('_', "-"));
            let is_of_columns = ["features", "edge_attr"].contains(&key.as_str());
            // The command splits its lists at commas, and a name that is in a list here must stay whole.
            let texts = |value: &Value| match value.as_array().filter(|_| is_of_columns) {
                Some(names) => names.iter().map(|it| crate::columns::escaped(&text(it))).collect(),
                None => texts(value),
            };
            match (key.as_str(), value) {
                ("directed", Value::Boolean(false)) => flags.push("--undirected".into()),
                (_, Value::Boolean(is_set)) => flags.extend(is_set.then_some(flag)),
                (_, Value::Table(groups)) => flags.extend(groups.iter().map(|(name, value)| {
                    let flag = if key == "features" { "--group" } else { &flag };
                    format!("{flag}={name}={}", texts(value).join(","))
                })),
                _ => flags.extend(texts(value).iter().map(|text| format!("{flag}={text}"))),
            }
        }
        flags
    }

    /// Opens the tables. `shared` and `dtypes` are what was chosen for all of them, and `timeless` names the
    /// relations that are to have no times.
    pub fn open(
        &self,
        (shared, dtypes): (&Columns, &Dtypes),
        timeless: &[String],
        is_empty: bool,
    ) -> Result<TypedTables> {
        if let Some(name) =
            timeless.iter().find(|name| !self.contents.edges.iter().any(|it| it.is_called(name)))
        {
            bail!(
                "--timeless names {name}, which is no relation: write it as in account,uses,device"
            );
        }
        let mut declared = Vec::from_iter(&self.contents.nodes);
        declared.sort_by_key(|(_, nodes)| nodes.span().start);
        let mut types = Vec::from_iter(declared.into_iter().map(|(name, it)| (name, it.get_ref())));
        let without_table = Nodes::default();
        for end in self.contents.edges.iter().flat_map(|it| [&it.r#type[0], &it.r#type[2]]) {
            if types.iter().all(|(name, _)| *name != end) {
                types.push((end, &without_table));
            }
        }
        let nodes = types.into_iter().map(|(name, own)| {
            let specs = [own].into_iter().chain(&own.more).map(|it| self.nodes(it, shared, dtypes));
            let specs = specs.collect::<Result<Vec<_>>>();
            Ok((name.clone(), specs.with_context(|| format!("the node type {name}"))?))
        });
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        dtypes.check(nodes.iter().flat_map(|it| &it.1).flat_map(|it| &it.columns.groups))?;
        let edges = self.contents.edges.iter().map(|own| {
            let window = own.window.as_ref().map(|it| text(it).parse()).transpose();
            let window = window.map_err(|it| anyhow!("the window of {}: {it}", own.r#type[1]))?;
            let options = RelationOptions {
                directed: own.directed,
                repeats: own.repeats,
                weight: own.weight.clone(),
                window,
                is_added: own.added,
            };
            let is_timeless = own.timeless || timeless.iter().any(|it| own.is_called(it));
            ensure!(
                !is_timeless || own.time.as_ref().is_none_or(String::is_empty),
                "the relation {} has both --time and --timeless: leave one out",
                own.r#type[1]
            );
            Ok((own.r#type.clone(), self.edges(own, shared, is_timeless), options))
        });
        Ok(TypedTables::open(nodes, edges.collect::<Result<_>>()?, is_empty)?)
    }

    fn nodes(&self, own: &Nodes, shared: &Columns, dtypes: &Dtypes) -> Result<TableSpec> {
        let mut spec = self.spec(own.path.as_deref(), shared, own.round, own.fill_nulls);
        let TableSpec { columns, shared: inherited, .. } = &mut spec;
        columns.string_ids = own.string_ids.unwrap_or(shared.string_ids);
        columns.name_bytes = own.name_bytes.or(shared.name_bytes);
        columns.id = choose_key(&own.id, &shared.id, "id", inherited);
        columns.time = choose(&own.time, &shared.time, inherited);
        match &own.features {
            None => {
                (columns.features, columns.groups) =
                    (shared.features.clone(), shared.groups.clone());
                let of_groups = shared.groups.iter().flat_map(|it| &it.columns);
                inherited.extend(shared.features.iter().chain(of_groups).cloned());
            }
            Some(Value::Table(groups)) => {
                columns
                    .set_groups(groups.iter().map(|(name, it)| GroupColumns::new(name, texts(it))));
            }
            Some(names) => columns.features = texts(names),
        }
        dtypes.apply(columns);
        let own_dtypes = match &own.dtype {
            Some(Value::Table(by_group)) => {
                Vec::from_iter(by_group.iter().map(|(name, it)| (Some(name.clone()), it)))
            }
            all => all.iter().map(|it| (None, it)).collect(),
        };
        let parsed = own_dtypes.into_iter().map(|(name, it)| match text(it).parse::<Dtype>() {
            Ok(dtype) => Ok((name, dtype)),
            Err(why) => bail!(why),
        });
        let own_dtypes = Dtypes(parsed.collect::<Result<_>>()?);
        own_dtypes.check(columns.groups.iter())?;
        own_dtypes.apply(columns);
        if self.export.is_some() && !self.options.contains_key("dtype") {
            dtypes.apply(columns);
        }
        Ok(spec)
    }

    fn edges(&self, own: &Edges, shared: &Columns, is_timeless: bool) -> TableSpec {
        let mut spec = self.spec(own.path.as_deref(), shared, own.round, own.fill_nulls);
        let TableSpec { columns, shared: inherited, .. } = &mut spec;
        columns.src = choose_key(&own.src, &shared.src, "src", inherited);
        columns.dst = choose_key(&own.dst, &shared.dst, "dst", inherited);
        if !is_timeless {
            columns.time = choose(&own.time, &shared.time, inherited);
            columns.needs_time = own.time.is_none();
        }
        columns.edge_id = choose(&own.edge_id, &shared.edge_id, inherited);
        columns.edge_attr = own.edge_attr.as_ref().map(texts).unwrap_or_else(|| {
            inherited.extend(shared.edge_attr.clone());
            shared.edge_attr.clone()
        });
        spec
    }

    fn spec(
        &self,
        path: Option<&str>,
        shared: &Columns,
        round: Option<bool>,
        fill: Option<f64>,
    ) -> TableSpec {
        let mut columns = Columns {
            time_unit: shared.time_unit,
            casts: shared.casts,
            description: shared.description.clone(),
            scratch: shared.scratch.clone(),
            ..Columns::default()
        };
        columns.casts.round = round.unwrap_or(shared.casts.round);
        columns.casts.fill_nulls = fill.or(shared.casts.fill_nulls);
        let start = |path: &str| {
            if path.starts_with('/') || path.contains("://") { "" } else { self.folder() }
        };
        let location = path.map(|path| format!("{}{path}", start(path)));
        TableSpec { location, columns, shared: Vec::new() }
    }
}

/// A table's `own` column, which is none if its name is empty. Otherwise it is the `shared` one, which is
/// then noted as `inherited`.
fn choose(
    own: &Option<String>,
    shared: &Option<String>,
    inherited: &mut Vec<String>,
) -> Option<String> {
    inherited.extend(shared.clone().filter(|_| own.is_none()));
    own.clone().or_else(|| shared.clone()).filter(|name| !name.is_empty())
}

/// The same for a column that every table needs, and that has a `usual` name.
fn choose_key(
    own: &Option<String>,
    shared: &str,
    usual: &str,
    inherited: &mut Vec<String>,
) -> String {
    let shared = (shared != usual).then(|| shared.to_owned());
    choose(own, &shared, inherited).unwrap_or_else(|| usual.into())
}

fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

fn texts(value: &Value) -> Vec<String> {
    value.as_array().map_or_else(|| vec![text(value)], |all| all.iter().map(text).collect())
}
