//! The shape of a graph.

use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use crate::names::NameTable;
use crate::{
    ColumnSet, Dtype, FormerRules, GraphId, Group, Handle, NodeId, NodeType, Owners, PartitionId,
    Relation, Repeats, TableId, Timed,
};

/// The shape of a graph: how it is partitioned, how it treats times, and its tables. A clone shares the
/// tables.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Which graph this is.
    pub graph: GraphId,
    /// The number of partitions, from one to [`Schema::MAX_PARTITIONS`].
    pub partitions: u32,
    /// How many *communities*, or groups of closely connected nodes, each partition is divided into. It
    /// is a power of two, up to [`Schema::MAX_COMMUNITIES`]. A node's community is its row number
    /// modulo this, and communities with close numbers are close in the graph.
    pub communities: u32,
    /// Set if edges and rows have times.
    pub timed: Option<Timed>,
    /// The types of node, each with its groups of features.
    pub node_types: Arc<Vec<NodeType>>,
    /// The types of edge.
    pub relations: Arc<Vec<Relation>>,
    /// What each change to its window or its `--row-step` replaced, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_rules: Arc<Vec<FormerRules>>,
}

shoal_wire::message! {
    Schema { 1: graph, 2: partitions, 3: communities, 4: timed, 5: node_types, 6: relations,
        20: former_rules }
}

impl Schema {
    /// The most partitions that a graph may have.
    pub const MAX_PARTITIONS: u32 = 4096;
    /// The most communities that a partition may have.
    pub const MAX_COMMUNITIES: u32 = 256;
    /// The most bytes that the names of all columns may have together. Every server and every client
    /// gets the schema.
    pub const MAX_NAME_BYTES: usize = 1 << 20;
    /// The most bytes that a schema may grow to. Its export must be imported in one command to the catalog.
    pub const MAX_BYTES: usize = 1408 << 10;
    /// The same for an import. The schema of a copy may be slightly larger than that of its original.
    pub const MAX_IMPORTED_BYTES: usize = Self::MAX_BYTES + (48 << 10);
    /// The most bytes of a row, and of an edge's attributes.
    pub const MAX_ROW_BYTES: usize = 64 << 20;
    /// The most types, groups and relations that a graph may have together, without the dropped groups.
    pub const MAX_TABLES: usize = 1024;

    /// The most nodes that a partition may hold at once. It is a little below `u32::MAX`, so that a
    /// count that goes slightly past it does not overflow.
    pub const MAX_PARTITION_NODES: u32 = u32::MAX - (1 << 16);

    /// An undirected graph without types. It keeps repeated edges, and has no times or edge data.
    pub fn plain(graph: GraphId, partitions: u32, dim: u32, dtype: Dtype) -> Self {
        let mut schema = Self::empty(graph, partitions);
        let nodes = schema.add_node_type("");
        schema.add_group(nodes, Group::DEFAULT, ColumnSet::unnamed(dim), dtype);
        schema.add_relation(Relation { directed: false, ..Relation::new(nodes, "", nodes) });
        schema
    }

    /// A graph to which tables have yet to be added.
    pub fn empty(graph: GraphId, partitions: u32) -> Self {
        let (node_types, relations, former_rules) = Default::default();
        Self { graph, partitions, communities: 1, timed: None, node_types, relations, former_rules }
    }

    /// Whether a node is dropped once its row and all its edges have left the window.
    pub fn drops_idle(&self) -> bool {
        self.timed.is_some_and(|timed| timed.drop_idle && timed.window.is_some())
    }

    /// The converter between this graph's handles and their partitions and row numbers.
    pub fn owners(&self) -> Owners {
        Owners::new(self.partitions)
    }

    /// Which of its partition's communities a node is in. The result is meaningless for a node that a
    /// write created, since only the import numbers rows by community.
    pub fn community_of(&self, node: Handle) -> u32 {
        (node.0 / u64::from(self.partitions) % u64::from(self.communities.max(1))) as u32
    }

    /// The partition that holds the directory's entry for `id`.
    pub fn shard_of(&self, id: NodeId) -> PartitionId {
        self.owners().shard_of(id)
    }
}

pub(crate) static NO_GROUP: LazyLock<Group> = LazyLock::new(|| Group {
    table: TableId(u32::MAX),
    name: String::new(),
    columns: ColumnSet::default(),
    dtype: Dtype::Float32,
    added: None,
    dropped: None,
    shown: None,
    columns_digest: None,
    is_filled_in_order: false,
    time_column: None,
});
static NO_RELATION: LazyLock<Relation> = LazyLock::new(|| Relation {
    table: TableId(u32::MAX),
    ..Relation::new(TableId::NODES, "", TableId::NODES)
});

/// These are for code that deals with one table of each kind: in a graph without types, or in what
/// [`Schema::only`] returns. They take the first of that kind, or an empty one if there is none.
impl Schema {
    /// Its nodes.
    #[inline]
    pub fn node_type(&self) -> &NodeType {
        &self.node_types[0]
    }

    /// Its features.
    #[inline]
    pub fn group(&self) -> &Group {
        self.node_type().groups.first().unwrap_or_else(|| &NO_GROUP)
    }

    /// Its edges.
    #[inline]
    pub fn relation(&self) -> &Relation {
        self.relations.first().unwrap_or_else(|| &NO_RELATION)
    }

    /// The same schema, with a change to its nodes.
    #[must_use]
    pub fn with_node_type(mut self, change: impl FnOnce(&mut NodeType)) -> Self {
        change(&mut Arc::make_mut(&mut self.node_types)[0]);
        self
    }

    /// The same schema, with a change to its features.
    #[must_use]
    pub fn with_group(self, change: impl FnOnce(&mut Group)) -> Self {
        self.with_node_type(|nodes| nodes.groups.first_mut().map_or((), change))
    }

    /// The same schema, with a change to its edges.
    #[must_use]
    pub fn with_relation(mut self, change: impl FnOnce(&mut Relation)) -> Self {
        change(&mut Arc::make_mut(&mut self.relations)[0]);
        self
    }

    /// See [`NodeType::names`]. All types that have string ids share one table of them.
    pub fn names(&self) -> Option<NameTable> {
        self.node_types.iter().find_map(|nodes| nodes.names)
    }

    /// How many nodes the import had, of all types.
    pub fn imported_nodes(&self) -> u64 {
        self.node_types.iter().map(|nodes| nodes.imported_nodes).sum()
    }

    /// Features in a row.
    #[inline]
    pub fn dim(&self) -> u32 {
        self.group().columns.dim()
    }

    /// The type of each feature.
    #[inline]
    pub fn dtype(&self) -> Dtype {
        self.group().dtype
    }

    /// The width of one row.
    #[inline]
    pub fn row_bytes(&self) -> usize {
        self.group().row_bytes()
    }

    /// The width of one row for a reader, who may ask for another type than the stored one.
    pub fn row_bytes_as(&self, dtype: Option<Dtype>) -> usize {
        self.dim() as usize * dtype.map_or(self.dtype(), |it| self.dtype().read_as(it)).bytes()
    }

    /// See [`Relation::directed`].
    #[inline]
    pub fn directed(&self) -> bool {
        self.relation().directed
    }

    /// See [`Relation::repeats`].
    #[inline]
    pub fn repeats(&self) -> Repeats {
        self.relation().repeats
    }

    /// See [`Relation::edge_ids`].
    #[inline]
    pub fn edge_ids(&self) -> bool {
        self.relation().edge_ids
    }

    /// How many attributes each edge has.
    #[inline]
    pub fn attr_dim(&self) -> u32 {
        self.relation().attributes.dim()
    }

    /// The width of one edge's attributes.
    #[inline]
    pub fn attr_bytes(&self) -> usize {
        self.relation().attr_bytes()
    }

    /// Checks the weights among the attributes of some edges, if the relation has any.
    pub fn check_weights(&self, attributes: &[u8]) -> Result<(), String> {
        let flaw = self
            .relation()
            .weight
            .as_ref()
            .and_then(|it| it.first_flaw(attributes, self.attr_bytes()));
        flaw.map_or(Ok(()), |it| Err(it.1))
    }

    /// Whether edges have any of times, attributes and ids.
    #[inline]
    pub fn has_edge_data(&self) -> bool {
        self.timed.is_some() || self.attr_dim() > 0 || self.edge_ids()
    }
}
