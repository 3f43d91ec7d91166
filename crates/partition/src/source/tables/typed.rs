//! The tables of a graph with types: one for each relation, and any number for each type of node.

use std::collections::BTreeSet;

use shoal_types::is_same_name;

use super::columns::{Columns, expand};
use super::description::Description;
use super::table::{Table, folder_value};
use super::whole::Whole;
use super::{Tables, finding};
use crate::source::input::{title_of_edges, title_of_nodes};
use crate::source::{Input, RelationOptions};
use crate::{Error, Result};

/// Where the nodes of one type are, or the edges of one relation.
#[derive(Clone, Debug, Default)]
pub struct TableSpec {
    /// A file, a folder or a URL. Without it, the nodes are the ends of their edges, and a relation is empty.
    pub location: Option<String>,
    /// The columns to read.
    pub columns: Columns,
    /// The columns among those that were named for all tables at once. This table may lack any of them.
    pub shared: Vec<String>,
}

/// The open tables of a graph with types.
pub struct TypedTables {
    /// The type of each table of nodes. Those of one type come together.
    node_types: Vec<String>,
    relations: Vec<([String; 3], RelationOptions)>,
    /// The tables of nodes, and then one for each relation.
    tables: Vec<Tables>,
}

impl TypedTables {
    /// Opens all tables. Both ends of each relation must be among `nodes`. A type's first table says
    /// which nodes it has, and any others hold further groups of features.
    /// A graph that `is_empty` gets their columns and none of their rows.
    pub fn open(
        nodes: Vec<(String, Vec<TableSpec>)>,
        edges: Vec<([String; 3], TableSpec, RelationOptions)>,
        is_empty: bool,
    ) -> Result<Self> {
        let nodes = nodes
            .into_iter()
            .flat_map(|(name, specs)| specs.into_iter().map(move |it| (name.clone(), it)));
        let nodes = Vec::from_iter(nodes);
        let specs = nodes.iter().map(|it| &it.1).chain(edges.iter().map(|it| &it.1));
        let has_times = specs.into_iter().any(|it| it.columns.time.is_some());
        let node_types = Vec::from_iter(nodes.iter().map(|it| it.0.clone()));
        let relations = Vec::from_iter(edges.iter().map(|it| (it.0.clone(), it.2.clone())));
        let titles = Vec::from_iter(node_types.iter().map(|name| title_of_nodes(name)));
        let nodes = nodes.into_iter().map(|(name, spec)| (title_of_nodes(&name), spec, true));
        let edges =
            edges.into_iter().map(|(key, spec, _)| (title_of_edges(strs(&key)), spec, false));

        let (mut tables, mut shared, mut found) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (title, mut spec, is_of_nodes) in nodes.chain(edges) {
            spec.columns.graph_has_times = has_times;
            spec.columns.needs_time &= has_times;
            shared.extend(spec.shared.clone());
            let opened = spec.open(is_of_nodes, &mut found);
            tables.push(opened.map_err(|error| error.within(&title))?);
        }
        if let Some(name) = shared.difference(&found).next() {
            return Err(Error::input(
                format!("the column {name}"),
                "no table has it",
                "Check its name",
            ));
        }
        let mut opened = Self { node_types, relations, tables };
        let (input, names) = (opened.input(), &opened.node_types);
        let first = |name: &str| names.iter().position(|it| it == name).unwrap_or_default();
        let ends = input
            .relations
            .iter()
            .map(|it| input.ends_of(it).map(|_| [it.key[0], it.key[2]].map(first)));
        let relations = (names.len()..).zip(ends.collect::<Result<Vec<_>>>()?).collect();
        let firsts = Vec::from_iter(names.iter().map(|name| first(name)));
        let node_types = titles.into_iter().enumerate().filter(|it| firsts[it.0] == it.0).collect();
        Whole { tables: &mut opened.tables, node_types, relations, is_empty }.settle()?;
        for (at, first) in firsts.into_iter().enumerate() {
            opened.tables[at].nodes.naming = opened.tables[first].nodes.naming.clone();
            opened.tables[at].leave_out_overtaken_rows()?;
        }
        Ok(opened)
    }

    /// The graph that they hold.
    pub fn input(&self) -> Input<'_> {
        let (mut input, (nodes, edges)) =
            (Input::default(), self.tables.split_at(self.node_types.len()));
        for (name, tables) in self.node_types.iter().zip(nodes) {
            match input.node_types.last_mut().filter(|it| it.name == name) {
                Some(same) => same.more.push(tables),
                None => input = input.with_nodes(name, tables),
            }
        }
        for (at, ((key, options), tables)) in self.relations.iter().zip(edges).enumerate() {
            input = input.with_edges(strs(key), tables);
            input.relations[at].options = options.clone();
        }
        input
    }

    /// Each table, with what a message calls it.
    pub fn tables(&self) -> impl Iterator<Item = (String, &Tables)> {
        let nodes = self.node_types.iter().map(|name| title_of_nodes(name));
        let edges = self.relations.iter().map(|(key, _)| title_of_edges(strs(key)));
        nodes.chain(edges).zip(&self.tables)
    }
}

fn strs(key: &[String; 3]) -> [&str; 3] {
    key.each_ref().map(String::as_str)
}

impl TableSpec {
    /// Opens the table, and adds those of its shared columns that it has to `found`.
    fn open(mut self, is_of_nodes: bool, found: &mut BTreeSet<String>) -> Result<Tables> {
        let (own, usual) = (&self.columns, Columns::default());
        let [key, usual_key] =
            if is_of_nodes { [&own.id, &usual.id] } else { [&own.src, &usual.src] };
        let open = |at, key| Table::open_files(at, finding::find(at)?, key);
        let table = match self.location.as_deref() {
            Some(at) if self.shared.contains(key) => match open(at, key) {
                Ok(table) if table.has(key) => table,
                _ => open(at, usual_key)?,
            },
            Some(at) => open(at, key)?,
            None => Table::default(),
        };
        self.leave_out_absent(&table, found);

        let Self { location, columns, .. } = self;
        let has_features = !columns.features.is_empty() || !columns.groups.is_empty();
        if is_of_nodes && location.is_none() && has_features {
            return Err(Error::input("--features", "there is no table of nodes", "Give one"));
        }
        let description = match Description::check(location.as_deref(), &table)? {
            Some(own) => own,
            None => Description::named(columns.description.as_deref())?.without_tables(),
        };
        let [nodes, edges] =
            if is_of_nodes { [table, Table::default()] } else { [Table::default(), table] };
        let tables = Tables::new([nodes, edges], location.as_deref(), columns, description)?;
        match &tables.columns.time {
            Some(time) if is_of_nodes && tables.nodes.time.is_none() => {
                let place = location.unwrap_or_else(|| "--time".into());
                Err(Error::input(place, format!("there is no column {time}"), "Check its name"))
            }
            _ => Ok(tables),
        }
    }

    fn leave_out_absent(&mut self, table: &Table, found: &mut BTreeSet<String>) {
        let Self { location, columns, shared } = self;
        let mut keeps = |name: &String| {
            let matches = expand(std::slice::from_ref(name), table.unread());
            let is_there = table.unread().any(|it| is_same_name(it, &matches[0]))
                || location.as_ref().is_some_and(|at| {
                    table.has_folder_of(at, name) || folder_value(at, name).is_some()
                });
            found.extend(is_there.then(|| name.clone()));
            is_there || !shared.contains(name)
        };
        let Columns { id, src, dst, .. } = Columns::default();
        for (key, usual) in
            [(&mut columns.id, id), (&mut columns.src, src), (&mut columns.dst, dst)]
        {
            if !keeps(key) {
                *key = usual;
            }
        }
        columns.time.take_if(|name| !keeps(name));
        columns.edge_id.take_if(|name| !keeps(name));
        columns.features.retain(&mut keeps);
        columns.edge_attr.retain(&mut keeps);
        columns.groups.iter_mut().for_each(|group| group.columns.retain(&mut keeps));
        columns.groups.retain(|group| !group.columns.is_empty());
    }
}
