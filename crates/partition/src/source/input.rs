//! A whole graph to import: a source for the nodes of each type, and one for the edges of each relation.

use std::sync::Arc;

use shoal_types::{Repeats, Schema, Time, TimeUnit, mix};
use xxhash_rust::xxh3::xxh3_64;

use super::{Names, Source, Span, format_id};
use crate::{Error, Result};

/// The nodes and edges of a graph. A single [`Source`] converts to a graph without types, which has one
/// node type and one relation, both without a name.
#[derive(Clone, Default)]
pub struct Input<'a> {
    /// Its types of node.
    pub node_types: Vec<NodeInput<'a>>,
    /// Its relations, without their reverses.
    pub relations: Vec<RelationInput<'a>>,
}

/// The nodes of one type.
#[derive(Clone)]
pub struct NodeInput<'a> {
    /// The type's name.
    pub name: &'a str,
    /// Only its nodes are read.
    pub nodes: &'a dyn Source,
    /// Further groups of features, each source with times of its own. A node has zeros before its first row
    /// in one of them, and a row without a time holds from its node's creation.
    pub more: Vec<&'a dyn Source>,
}

/// The edges of one relation.
#[derive(Clone)]
pub struct RelationInput<'a> {
    /// The type of `src`, the relation's name and the type of `dst`.
    pub key: [&'a str; 3],
    /// Only its edges are read.
    pub edges: &'a dyn Source,
    /// Where it differs from the import's options.
    pub options: RelationOptions,
}

/// What a user may choose for one relation. Each replaces the [option](crate::Options) of its name.
#[derive(Clone, Debug, Default)]
pub struct RelationOptions {
    /// Whether it gets no reverse.
    pub directed: Option<bool>,
    /// What becomes of repeated edges.
    pub repeats: Option<Repeats>,
    /// The attribute by which its edges can be drawn. An empty one means none.
    pub weight: Option<String>,
    /// How far back from the clock its edges are kept.
    pub window: Option<Span>,
    /// Whether it counts as [added](shoal_types::Relation::added), and so is sampled only by name.
    pub is_added: bool,
}

impl<'a> From<&'a dyn Source> for Input<'a> {
    fn from(source: &'a dyn Source) -> Self {
        Self::default().with_nodes("", source).with_edges([""; 3], source)
    }
}

impl<'a, S: Source> From<&'a S> for Input<'a> {
    fn from(source: &'a S) -> Self {
        Self::from(source as &dyn Source)
    }
}

impl<'a> Input<'a> {
    /// Adds a type of node.
    #[must_use]
    pub fn with_nodes(mut self, name: &'a str, nodes: &'a dyn Source) -> Self {
        self.node_types.push(NodeInput { name, nodes, more: Vec::new() });
        self
    }

    /// Adds a relation that has no options of its own.
    #[must_use]
    pub fn with_edges(mut self, key: [&'a str; 3], edges: &'a dyn Source) -> Self {
        self.relations.push(RelationInput { key, edges, options: RelationOptions::default() });
        self
    }

    /// Whether its nodes and edges have types.
    pub fn is_typed(&self) -> bool {
        self.node_types.iter().any(|it| !it.name.is_empty())
    }

    /// The string ids of all types that have any. Those types share one table of them.
    pub fn names(&self) -> Option<&'a Names> {
        self.node_types.iter().find_map(|it| it.nodes.names())
    }

    /// Formats a node for a message, with its type if it has one. `name` is its string id.
    pub fn format_node(&self, node_type: usize, id: i64, name: Option<&str>) -> String {
        let of = self.node_types[node_type].name;
        format!("{} {}", if of.is_empty() { "node" } else { of }, format_id(id, name))
    }

    /// How many rows its tables of nodes have, and how many edges.
    pub(crate) fn size(&self) -> [u64; 2] {
        let nodes = self.node_types.iter().map(|it| it.nodes.shape().nodes).sum();
        [nodes, self.relations.iter().map(|it| it.edges.shape().edges).sum()]
    }

    /// Where in `node_types` the types of a relation's `src` and `dst` are.
    pub(crate) fn ends_of(&self, relation: &RelationInput<'_>) -> Result<[usize; 2]> {
        let find = |name| {
            self.node_types.iter().position(|it| it.name == name).ok_or_else(|| {
                let problem = format!("there is no type of node called {name:?}");
                Error::input(relation.title(), problem, "Check the names of its ends")
            })
        };
        Ok([find(relation.key[0])?, find(relation.key[2])?])
    }

    fn sources(&self) -> impl Iterator<Item = &'a dyn Source> {
        self.node_types
            .iter()
            .flat_map(NodeInput::sources)
            .chain(self.relations.iter().map(|it| it.edges))
    }

    /// See [`Source::identity`].
    pub(crate) fn identity(&self) -> Option<u64> {
        let types = Vec::from_iter(self.node_types.iter().map(|it| it.name));
        let relations = Vec::from_iter(self.relations.iter().map(|it| (it.key, &it.options)));
        let names = xxh3_64(format!("{types:?} {relations:?}").as_bytes());
        self.sources().try_fold(names, |digest, source| Some(mix(digest) ^ source.identity()?))
    }

    /// Makes its `schema` remember which columns its times came from, and whether they had a zone.
    pub(crate) fn name_times(&self, schema: &mut Schema) {
        let Some(timed) = &mut schema.timed else { return };
        timed.has_zone = timed.unit.is_some() && self.sources().any(Source::has_zone);
        let column = |source: &dyn Source, at: usize| source.time_columns()[at].map(str::to_owned);
        for (own, input) in Arc::make_mut(&mut schema.node_types).iter_mut().zip(&self.node_types) {
            own.time_column = column(input.nodes, 0);
            for &more in &input.more {
                let groups = more.groups();
                let is_its =
                    |name: &str| groups.iter().any(|it| it.name == name && it.row_bytes() > 0);
                for group in own.groups.iter_mut().filter(|it| is_its(&it.name)) {
                    group.time_column = column(more, 0);
                }
            }
        }
        let mut inputs = self.relations.iter();
        let mut last = None;
        for own in Arc::make_mut(&mut schema.relations) {
            if own.reverse_of.is_none() {
                last = inputs.next().and_then(|it| column(it.edges, 1));
            }
            own.time_column.clone_from(&last);
        }
    }

    /// See [`Source::last_row_ahead`].
    pub(crate) fn last_row_ahead(&self) -> Option<Time> {
        self.sources().filter_map(Source::last_row_ahead).max()
    }

    /// See [`Source::is_users_own`].
    pub(crate) fn is_users_own(&self) -> bool {
        self.sources().all(Source::is_users_own)
    }

    /// See [`Source::clock`].
    pub(crate) fn clock(&self) -> Option<Time> {
        self.sources().filter_map(Source::clock).max()
    }

    /// `None` if nothing has times, and otherwise their unit, which plain integers lack.
    pub(crate) fn time_unit(&self) -> Option<Option<TimeUnit>> {
        let columns = self.sources().map(|source| source.shape().edge_data);
        columns.filter(|it| it.time).map(|it| it.time_unit).next()
    }
}

impl<'a> NodeInput<'a> {
    /// Its nodes, and then its further features.
    pub(crate) fn sources(&self) -> impl Iterator<Item = &'a dyn Source> {
        [self.nodes].into_iter().chain(self.more.iter().copied())
    }

    /// Makes an error name this type.
    pub(crate) fn blame(&self, error: Error) -> Error {
        error.within(&title_of_nodes(self.name))
    }
}

impl RelationInput<'_> {
    pub(crate) fn title(&self) -> String {
        title_of_edges(self.key)
    }

    /// Makes an error name this relation.
    pub(crate) fn blame(&self, error: Error) -> Error {
        error.within(&self.title())
    }
}

/// What an error calls the nodes of a type. It is empty in a graph without types.
pub(super) fn title_of_nodes(name: &str) -> String {
    if name.is_empty() { String::new() } else { format!("the node type {name}") }
}

/// The same for the edges of a relation.
pub(super) fn title_of_edges(key: [&str; 3]) -> String {
    if key[1].is_empty() { String::new() } else { format!("the relation ({})", key.join(", ")) }
}
