//! Exports a graph that has types or several groups of features.
//!
//! Each group and each relation gets a folder, since each has times of its own. `graph.toml` lists them for
//! `shoal import --schema`. A relation's reverse is left out, and so every edge keeps its `src` and `dst`.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use shoal_client::{Epoch, Schema};
use shoal_types::{Group, NodeType, Relation, Repeats, TableId};

use super::folder::{EDGES, NODES};
use crate::tables::{EDGE_ATTR, EDGE_ID, TIME};

/// One table of the export.
pub struct Part<'a> {
    /// Its folder within the export.
    pub path: String,
    pub content: Content<'a>,
}

pub enum Content<'a> {
    /// The first part of a type says which nodes there are. It has no group if none is as old as the nodes.
    Nodes(&'a NodeType, Option<&'a Group>),
    Edges(&'a Relation),
}

/// Whether the graph fits one table of nodes and one of edges.
pub fn is_simple(schema: &Schema, epoch: Epoch) -> bool {
    let groups = Vec::from_iter(schema.groups().map(|it| it.1).filter(|it| it.is_in(epoch)));
    !schema.is_typed()
        && matches!(groups[..], [only] if only.name == Group::DEFAULT && only.added.is_none())
}

/// The tables of an epoch.
pub fn parts(schema: &Schema, epoch: Epoch) -> Vec<Part<'_>> {
    let mut parts = Vec::<Part>::new();
    let mut add = |within: &str, names: &[&str], content| {
        let plain = |it: char| if it.is_alphanumeric() || it == '-' { it } else { '_' };
        let names = names.iter().filter(|it| !it.is_empty());
        let names =
            Vec::from_iter(names.map(|it| String::from_iter(it.chars().take(20).map(plain))));
        let mut path =
            format!("{within}/{}", if names.is_empty() { "all".into() } else { names.join(".") });
        if parts.iter().any(|it| it.path.to_lowercase() == path.to_lowercase()) {
            path += &format!("+{}", parts.len());
        }
        parts.push(Part { path, content });
    };
    for nodes in schema.node_types.iter() {
        let mut groups = nodes.groups.iter().filter(|it| it.is_in(epoch)).peekable();
        let first = groups.next_if(|it| it.added.is_none());
        add(NODES, &[&nodes.name], Content::Nodes(nodes, first));
        groups.for_each(|it| add(NODES, &[&nodes.name, &it.name], Content::Nodes(nodes, Some(it))));
    }
    for relation in schema.relations.iter().filter(|it| it.reverse_of.is_none()) {
        add(EDGES, &<[&str; 3]>::from(schema.triple(relation)), Content::Edges(relation));
    }
    parts
}

impl Part<'_> {
    pub fn table(&self) -> TableId {
        match self.content {
            Content::Nodes(nodes, group) => group.map_or(nodes.table, |it| it.table),
            Content::Edges(relation) => relation.table,
        }
    }

    /// The column that its times were imported from.
    pub fn time_column(&self) -> Option<&str> {
        match self.content {
            Content::Nodes(nodes, group) => {
                group.and_then(|it| it.time_column.as_deref()).or(nodes.time_column.as_deref())
            }
            Content::Edges(relation) => relation.time_column.as_deref(),
        }
    }

    /// What `export.json` says of it.
    pub fn describe(&self, rows: u64) -> Value {
        let columns = match self.content {
            Content::Nodes(_, group) => group.map(|it| (it.name.as_str(), it.columns.named())),
            Content::Edges(relation) => Some((EDGE_ATTR, relation.attributes.named())),
        };
        let mut about = json!({"rows": rows, "columns": BTreeMap::from_iter(columns)});
        if let Content::Nodes(nodes, _) = self.content
            && nodes.groups.iter().any(|it| it.name == Group::DEFAULT && it.dropped.is_some())
        {
            about["has_dropped_x"] = true.into();
        }
        about
    }
}

/// A name as a key of TOML. Unlike a value, that must be on one line.
fn key(name: &str) -> String {
    let line = toml::Table::from_iter([(name.to_owned(), 0.into())]).to_string();
    line.trim_end_matches(" = 0\n").to_owned()
}

/// The text of `graph.toml`.
pub fn schema_file(schema: &Schema, parts: &[Part<'_>]) -> String {
    let (mut text, mut types) = (String::new(), Vec::new());
    let line = |key: &str, value: toml::Value| format!("{key} = {value}\n");
    if let Some(timed) = schema.timed {
        let limits = [
            ("row_step", Some(timed.row_step)),
            ("max_late", timed.max_late),
            ("max_jump", timed.max_jump),
            ("max_future", timed.max_future),
        ];
        text.extend(limits.into_iter().filter_map(|(key, value)| Some(line(key, value?.into()))));
        text += &line("drop_idle", timed.drop_idle.into());
    }
    for Part { path, content } in parts {
        let mut lines = vec![line("path", path.as_str().into())];
        let header = match *content {
            Content::Nodes(nodes, group) => {
                lines.extend(schema.timed.map(|_| line("time", TIME.into())));
                for Group { name, dtype, .. } in group.filter(|it| it.row_bytes() > 0).into_iter() {
                    lines.push(line(
                        "features",
                        toml::Table::from_iter([(name.clone(), "x".into())]).into(),
                    ));
                    lines.push(line("dtype", dtype.to_string().into()));
                }
                let name = key(&nodes.name);
                if types.contains(&nodes.table) {
                    format!("[[nodes.{name}.more]]")
                } else {
                    types.push(nodes.table);
                    lines.extend(nodes.names.map(|_| line("string_ids", true.into())));
                    lines.extend(nodes.names.map(|it| line("name_bytes", it.width.into())));
                    format!("[nodes.{name}]")
                }
            }
            Content::Edges(relation) => {
                let timed = schema.only(relation.table).and_then(|own| own.timed);
                let is_directed = relation.directed && schema.reverse_of(relation.table).is_none();
                lines.insert(
                    0,
                    line("type", <[&str; 3]>::from(schema.triple(relation)).to_vec().into()),
                );
                lines.push(line("directed", is_directed.into()));
                lines.extend(timed.map(|_| line("time", TIME.into())));
                lines.extend(timed.and_then(|it| it.window).map(|it| line("window", it.into())));
                lines.extend(
                    (relation.attr_bytes() > 0).then(|| line("edge_attr", EDGE_ATTR.into())),
                );
                lines.extend(relation.edge_ids.then(|| line("edge_id", EDGE_ID.into())));
                lines.extend(
                    relation.weight.as_ref().map(|it| line("weight", it.to_string().into())),
                );
                lines.extend(
                    (relation.repeats == Repeats::Merge).then(|| line("repeats", "merge".into())),
                );
                lines.extend(relation.added.map(|_| line("added", true.into())));
                "[[edges]]".into()
            }
        };
        text += &format!("\n{header}\n{}", lines.concat());
    }
    text
}
