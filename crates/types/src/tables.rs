//! The three kinds of table that a graph is made of: the nodes of a type, the rows of a group of
//! features, and the neighbor lists of a relation.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shoal_wire::{Malformed, Wire};

use crate::names::NameTable;
use crate::{Added, Dtype, Epoch, NodeId, Weight};

/// A table's number in its graph's schema. Tables of all kinds share one sequence, and no number is
/// used twice. Parts, log records and manifests tag their sections with it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TableId(pub u32);

impl TableId {
    /// The nodes of a graph without types.
    pub const NODES: Self = Self(0);
    /// The group `x` of a graph without types.
    pub const ROWS: Self = Self(1);
    /// The edges of a graph without types.
    pub const LISTS: Self = Self(2);
}

impl fmt::Display for TableId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A node as users name it: its type's table, and its id within that type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    /// The table of its type.
    pub table: TableId,
    /// Its id.
    pub id: NodeId,
}

/// A type of node, such as accounts. Ids and handles are numbered within a type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeType {
    /// Its table of nodes.
    pub table: TableId,
    /// It is empty in a graph without types.
    pub name: String,
    /// Set if its nodes have string ids.
    pub names: Option<NameTable>,
    /// How many nodes the import had.
    pub imported_nodes: u64,
    /// Its features, with the groups that have been dropped.
    pub groups: Vec<Group>,
    /// The column that its nodes' times were imported from. From format version 15 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_column: Option<String>,
    /// Set if it was added to the live graph.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added: Option<Added>,
}

impl NodeType {
    /// The groups that the newest epoch has.
    pub fn live_groups(&self) -> impl Iterator<Item = &Group> + Clone {
        self.groups.iter().filter(|group| group.dropped.is_none() && !group.is_hidden())
    }

    /// The group of this name that the newest epoch has, or an error that names it.
    pub fn group_named(&self, name: &str) -> Result<&Group, String> {
        self.group_at(name, Epoch(u64::MAX))
    }

    /// The group of this name that an epoch has, or an error that names it.
    pub fn group_at(&self, name: &str, epoch: Epoch) -> Result<&Group, String> {
        let groups = self.groups.iter().filter(|group| group.is_in(epoch));
        groups.clone().find(|group| group.name == name).ok_or_else(|| {
            let (who, known) = (self.description(), Vec::from_iter(groups.map(|it| &it.name)));
            format!("{who} has no features named {name:?}: it has {known:?}")
        })
    }

    /// How an error refers to it.
    pub fn description(&self) -> String {
        match self.name.is_empty() {
            true => "the graph".into(),
            false => format!("the node type {:?}", self.name),
        }
    }

    /// What is mixed into the random seed of a subgraph whose seed node has this type.
    pub fn salt(&self) -> u64 {
        salt(&[&self.name])
    }
}

/// The 64-bit FNV-1a hash of some names, each followed by a zero byte. Empty names give zero, so that a
/// graph without types mixes nothing into its random seeds. `docs/draw.md` states it, and it never changes.
pub(crate) fn salt(names: &[&str]) -> u64 {
    if names.iter().all(|name| name.is_empty()) {
        return 0;
    }
    fnv(names.iter().flat_map(|name| name.bytes().chain([0])))
}

/// The 64-bit FNV-1a hash.
fn fnv(bytes: impl Iterator<Item = u8>) -> u64 {
    bytes.fold(0xcbf2_9ce4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
    })
}

/// Features that are written, versioned, cached and sent together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Its table of rows.
    pub table: TableId,
    /// The name that reads and writes give.
    pub name: String,
    /// The features in a row.
    pub columns: ColumnSet,
    /// The type of each feature.
    pub dtype: Dtype,
    /// The first epoch that has it, unless it is as old as its type.
    #[serde(default)]
    pub added: Option<Epoch>,
    /// The first epoch that no longer has it.
    #[serde(default)]
    pub dropped: Option<Epoch>,
    /// Set if it was added to be *backfilled*: to get its past, with true times, before anybody can read it. This is
    /// the first epoch that shows it, or [`Group::NOT_YET`].
    #[serde(default)]
    pub shown: Option<Epoch>,
    /// A digest of its columns, if it was added in format 13 or later. Only such a group may
    /// [forget their names](Group::forget_names).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns_digest: Option<u64>,
    /// Whether the catalog keeps its backfill in order of time, so that replicas can seal its past as it arrives.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_filled_in_order: bool,
    /// The column that its rows' times were imported from, if that was in a table of its own. From format
    /// version 15 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_column: Option<String>,
}

impl Group {
    /// Stands for the epoch that will show a group which is being backfilled.
    pub const NOT_YET: Epoch = Epoch(u64::MAX);

    /// Whether a reader of an epoch has it.
    pub fn is_in(&self, epoch: Epoch) -> bool {
        self.is_stored_in(epoch) && self.shown.is_none_or(|it| it <= epoch && it != Self::NOT_YET)
    }

    /// Whether an epoch may write to it.
    pub fn is_stored_in(&self, epoch: Epoch) -> bool {
        self.added.is_none_or(|added| added <= epoch) && self.dropped.is_none_or(|it| epoch < it)
    }

    /// Whether it is being backfilled.
    pub fn is_hidden(&self) -> bool {
        self.shown == Some(Self::NOT_YET) && self.dropped.is_none()
    }

    /// The same for two groups if they have, or once had, the same columns.
    pub fn digest_of_columns(&self) -> u64 {
        self.columns_digest.unwrap_or_else(|| fnv(shoal_wire::encode(&self.columns).into_iter()))
    }

    /// Keeps only the width of a row, if the group has a digest to stand for its columns.
    pub fn forget_names(&mut self) {
        if self.columns_digest.is_some() {
            self.columns = ColumnSet::unnamed(self.columns.dim());
        }
    }

    /// The group that a read or a write means if it names none.
    pub const DEFAULT: &str = "x";

    /// The width of one row.
    #[inline]
    pub fn row_bytes(&self) -> usize {
        self.columns.dim() as usize * self.dtype.bytes()
    }
}

/// A type of edge, such as an account paying a merchant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relation {
    /// Its table of neighbor lists.
    pub table: TableId,
    /// The type of the neighbors in the lists.
    pub source: TableId,
    /// It is empty in a graph without types.
    pub name: String,
    /// The type of the nodes that have the lists.
    pub target: TableId,
    /// Whether an edge appears only in the neighbor list of `dst`, rather than in those of both ends. In a
    /// graph with types it always does, and the list of `src` is in the relation's reverse.
    pub directed: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// The attributes of each edge, which are float32.
    pub attributes: ColumnSet,
    /// Whether each edge has an id of the user's.
    pub edge_ids: bool,
    /// Set if it keeps its edges for less than [the graph's window](crate::Timed::window), or if the graph has
    /// none.
    pub window: Option<i64>,
    /// Set if it has the edges of another relation, each the other way round. Writes name only that one.
    #[serde(default)]
    pub reverse_of: Option<TableId>,
    /// Whether its edges have no times, although the graph has. They never leave a window.
    #[serde(default)]
    pub is_untimed: bool,
    /// The column that its edges' times were imported from. From format version 15 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_column: Option<String>,
    /// Whether it was imported with edges that had been removed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub began_with_removals: bool,
    /// The attribute by which its edges can be drawn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<Weight>,
    /// Set if it was added to the live graph, or to the one that this is a copy of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub added: Option<Added>,
}

impl Relation {
    /// What the name of a relation's reverse begins with.
    pub const REVERSE_PREFIX: &str = "rev_";

    /// A directed relation that keeps repeated edges, and has no attributes or ids. It has no table yet.
    pub fn new(source: TableId, name: &str, target: TableId) -> Self {
        Self {
            table: TableId::LISTS,
            source,
            name: name.into(),
            target,
            directed: true,
            repeats: Repeats::Keep,
            attributes: ColumnSet::default(),
            edge_ids: false,
            window: None,
            reverse_of: None,
            is_untimed: false,
            began_with_removals: false,
            weight: None,
            time_column: None,
            added: None,
        }
    }

    /// The width of one edge's attributes.
    #[inline]
    pub fn attr_bytes(&self) -> usize {
        self.attributes.dim() as usize * size_of::<f32>()
    }
}

/// What becomes of a second edge between the same two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Repeats {
    /// The neighbor appears once more in the neighbor list.
    Keep,
    /// The second edge is ignored, so a list has each neighbor once.
    Merge,
}

/// A column of the input that a graph was imported from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: String,
    /// How many numbers it holds: one, or the length of its lists.
    pub width: u32,
}

/// The numbers of a row of features, or of an edge's attributes: how many there are, and which columns
/// they came from, if that is known. Arrays, and graphs of earlier releases, have no names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSet {
    dim: u32,
    /// Either it is empty, or its widths add up to `dim`.
    named: Arc<Vec<Column>>,
}

impl ColumnSet {
    /// So many numbers, without names.
    pub fn unnamed(dim: u32) -> Self {
        Self { dim, named: Arc::default() }
    }

    /// The numbers of these columns, side by side.
    pub fn of(columns: impl IntoIterator<Item = Column>) -> Self {
        let named = Arc::new(Vec::from_iter(columns));
        Self { dim: total_width(&named), named }
    }

    /// How many numbers there are.
    #[inline]
    pub fn dim(&self) -> u32 {
        self.dim
    }

    /// The columns in order. There are none if the numbers have no names.
    pub fn named(&self) -> &[Column] {
        &self.named
    }

    /// The names of the columns, in order.
    pub fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.named.iter().map(|column| column.name.as_str())
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.named.is_empty() || total_width(&self.named) == self.dim
    }
}

shoal_wire::newtype! { TableId(u32) }
shoal_wire::oneof! { Repeats { 1: Keep, 2: Merge } }
shoal_wire::message! {
    NodeType { 1: table, 2: name, 3: names, 4: imported_nodes, 5: groups, 210: time_column, 1300: added }
    Group {
        1: table, 2: name, 3: columns, 4: dtype, 5: added, 6: dropped, 7: shown, 8: columns_digest,
        9: is_filled_in_order, 210: time_column
    }
    Relation {
        1: table, 2: source, 3: name, 4: target, 5: directed, 6: repeats, 7: attributes, 8: edge_ids,
        9: window, 10: reverse_of, 11: is_untimed, 210: time_column,
        270: began_with_removals, 1290: weight, 1300: added,
    }
    Column { 1: name, 2: width }
    ColumnSet { 1: dim, 2: named }
}

fn total_width(columns: &[Column]) -> u32 {
    columns.iter().fold(0, |sum, column| sum.saturating_add(column.width))
}

/// The catalog's members hold millions of these, so lists of them are packed.
impl Wire for Node {
    const IS_PACKED: bool = true;

    fn put(&self, out: &mut Vec<u8>) {
        (self.table, self.id).put_packed(out);
    }

    fn take(mut bytes: &[u8]) -> Result<Self, Malformed> {
        Self::take_packed(&mut bytes)
    }

    fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        Wire::take_packed(bytes).map(|(table, id)| Self { table, id })
    }
}

/// A node of a graph without types.
impl From<NodeId> for Node {
    fn from(id: NodeId) -> Self {
        Self { table: TableId::NODES, id }
    }
}
