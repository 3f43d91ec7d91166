//! Reads an export with types or groups as one sequence of records, in order of time.
//!
//! Such an export has a table for each group and each relation. They share one clock, so none can be written ahead
//! of the others. `rows` and `edges` turn the tables into sorted streams, which `stream` merges.

mod edges;
mod rows;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use shoal_client::{Schema, Time};
use shoal_import::source::{Columns, GroupColumns, Source as _, Tables};
use shoal_types::{Group, NodeType, Relation};

use self::stream::Stream;
use super::input::Record;
use super::names::Registrar;
use super::replay::{Window, check_export_clock};
use crate::bookmarks::Export;
use crate::export::SCHEMA;
use crate::import::SchemaFile;
use crate::tables::{EDGE_ATTR, EDGE_ID, TIME};

const REMEDY: &str =
    "make the graph with the `shoal import` command that the export printed, and --empty";

pub struct TypedExport {
    schema: Schema,
    /// Each type with its tables, and the group that each fills. The first says which nodes there are.
    nodes: Vec<(NodeType, Vec<GroupTable>)>,
    edges: Vec<(Relation, Tables)>,
    /// The windows that the exported graph had.
    pub windows: Vec<Window>,
}

type GroupTable = (Option<Group>, Tables);

/// The records of a [`TypedExport`], sorted.
pub struct Records(Vec<Stream>);

impl TypedExport {
    /// Opens the tables of an export, and checks that a graph with this `schema` can hold all that they have.
    pub fn open(
        export: &Export,
        schema: &Schema,
        registrar: Option<&Arc<Registrar>>,
    ) -> Result<Self> {
        let file = SchemaFile::read(&format!("{}{SCHEMA}", export.origin.folder()))?;
        let opener = Opener { folder: file.folder(), schema, registrar };
        let (mut nodes, mut edges, mut windows) = (Vec::new(), Vec::new(), Vec::new());
        for (name, tables) in file.tables_of_nodes() {
            let own = schema.type_named(name).map_err(unfit)?;
            let tables = tables.into_iter().map(|(path, group)| opener.nodes(path, own, group));
            nodes.push((own.clone(), tables.collect::<Result<_>>()?));
        }
        for (names, path, window) in file.tables_of_edges() {
            let relation = schema.relation_named(names.into()).map_err(unfit)?;
            edges.push((relation.clone(), opener.edges(path, relation)?));
            windows.extend(window.map(|length| (relation.table, length)));
        }
        ensure!(
            nodes.len() == schema.node_types.len(),
            unfit("the graph has other types than the export")
        );
        Ok(Self { schema: schema.clone(), nodes, edges, windows })
    }

    /// Any of its tables. Each knows what the export says of its clock.
    fn any_table(&self) -> Option<&Tables> {
        self.nodes.iter().flat_map(|it| &it.1).map(|it| &it.1).next()
    }

    /// The exported clock.
    pub fn clock(&self) -> Option<Time> {
        self.any_table()?.clock()
    }

    /// Sorts all its records, with none that makes a node active after `last_activity`. Those up to `harmless` do
    /// not move the graph's clock past the exported one.
    pub fn sort(&self, last_activity: Option<Time>, harmless: Time) -> Result<Records> {
        let (mut streams, mut creations) = (Vec::new(), BTreeMap::new());
        let last_activity = last_activity.unwrap_or(Time::MIN);
        for (own, tables) in &self.nodes {
            creations.insert(
                own.table,
                rows::sort(&self.schema, own, tables, last_activity, &mut streams)?,
            );
        }
        for (relation, table) in &self.edges {
            streams.push(edges::sort(&self.schema, relation, table, &creations)?);
        }
        let latest = streams.iter().map(|it| it.latest).max();
        self.any_table()
            .map_or(Ok(()), |it| check_export_clock(it, &self.schema, latest, harmless))?;
        Ok(Records(streams))
    }
}

impl Records {
    /// Passes on the records in order.
    pub fn read(self, each: impl FnMut(Record)) -> Result<()> {
        stream::merge(self.0, each)
    }
}

fn unfit(problem: impl std::fmt::Display) -> anyhow::Error {
    anyhow!("nothing was written: {problem}. To load this export, {REMEDY}")
}

struct Opener<'a> {
    folder: &'a str,
    schema: &'a Schema,
    registrar: Option<&'a Arc<Registrar>>,
}

impl Opener<'_> {
    fn nodes(&self, path: &str, own: &NodeType, group: Option<&str>) -> Result<GroupTable> {
        let group = group.map(|name| own.group_named(name)).transpose().map_err(unfit)?;
        let mut columns =
            Columns { time: self.schema.timed.map(|_| TIME.into()), ..Columns::default() };
        columns.set_groups(group.map(|it| GroupColumns {
            dtype: Some(it.dtype),
            ..GroupColumns::new(&it.name, vec![Group::DEFAULT.to_owned()])
        }));
        columns.dtype = group.map(|it| it.dtype);
        let table = self.open([Some(path), None], columns, [own.names.is_some(), false, false])?;
        let read = table.groups().pop().map(|it| it.columns);
        let fits =
            table.shape().nodes == 0 || group.is_none_or(|it| Some(&it.columns) == read.as_ref());
        ensure!(fits, unfit(format_args!("the graph has other features than {path}")));
        Ok((group.cloned(), table))
    }

    fn edges(&self, path: &str, relation: &Relation) -> Result<Tables> {
        let columns = Columns {
            time: self.schema.timed.filter(|_| !relation.is_untimed).map(|_| TIME.into()),
            edge_attr: Vec::from_iter((relation.attr_bytes() > 0).then(|| EDGE_ATTR.into())),
            edge_id: relation.edge_ids.then(|| EDGE_ID.into()),
            ..Columns::default()
        };
        let has_strings = |end| self.schema.type_of(end).is_some_and(|it| it.names.is_some());
        let strings = [false, has_strings(relation.source), has_strings(relation.target)];
        let table = self.open([None, Some(path)], columns, strings)?;
        let fits = table.shape().edges == 0 || table.attributes() == relation.attributes;
        ensure!(fits, unfit(format_args!("the graph has other attributes than {path}")));
        Ok(table)
    }

    fn open(
        &self,
        paths: [Option<&str>; 2],
        columns: Columns,
        strings: [bool; 3],
    ) -> Result<Tables> {
        let [nodes, edges] = paths.map(|path| Some(format!("{}{}", self.folder, path?)));
        let timed = self.schema.timed;
        let columns = Columns {
            graph_has_times: timed.is_some(),
            time_unit: timed.and_then(|it| it.unit),
            ..columns
        };
        let mut table = Tables::open_any(nodes.as_deref(), edges.as_deref(), columns)
            .context("nothing was written")?;
        if let Some(name) = [table.unread_node_columns(), table.unread_edge_columns()]
            .concat()
            .iter()
            .find(|it| [TIME, EDGE_ATTR, EDGE_ID].contains(it))
        {
            return Err(unfit(format_args!("the graph cannot keep the export's column {name}")));
        }
        if let Some(registrar) = self.registrar.cloned() {
            let register =
                move |names: &[&str]| registrar.register(names).map_err(|it| it.to_string());
            table.look_up_with(strings, Box::new(register));
        }
        Ok(table)
    }
}
