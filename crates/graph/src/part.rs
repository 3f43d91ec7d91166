//! What one write changes in one partition.

use serde::{Deserialize, Serialize};
use shoal_types::{Position, Settlement};

use crate::envelope::Envelope;
use crate::{DecodeError, EdgeData, Handle, NodeId, PartitionId, Schema, Time, packed};

const ENVELOPE: Envelope = Envelope { magic: *b"SHpt", version: Part::VERSION };
/// The envelope of a part that is followed by its [`Contingent`]. Servers of the cluster's format
/// version 8 know only parts without one.
const CONTINGENT: Envelope = Envelope { version: Part::VERSION + 1, ..ENVELOPE };

/// What one write changes in one partition. Its rows take effect before its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The new entries, in the order of the write's edges. Each is a node of this partition, and the
    /// neighbor to append to its list.
    #[serde(with = "packed::pairs")]
    pub entries: Vec<(Handle, Handle)>,
    /// The nodes that get a row, among which are all that are `created`.
    #[serde(with = "packed::handles")]
    pub nodes: Vec<Handle>,
    /// A row for each of `nodes`, end to end.
    #[serde(with = "serde_bytes")]
    pub rows: Vec<u8>,
    /// The time, attributes and id of each of `entries`.
    pub edges: EdgeData,
    /// When each row became known, if the graph has times.
    #[serde(with = "packed::numbers")]
    pub row_times: Vec<Time>,
    /// The ids of the nodes that the write creates in this partition. They get its next row numbers, in
    /// this order.
    #[serde(with = "packed::numbers")]
    pub created: Vec<NodeId>,
    /// The new nodes whose ids are in this partition's share of the directory. The nodes themselves may
    /// be in any partition.
    pub named: Vec<(NodeId, Handle)>,
    /// If the graph drops idle nodes: the ids in this share of the directory whose nodes get a row or
    /// an edge, each with the time of that row or edge.
    pub active_ids: Vec<(NodeId, Time)>,
    /// If such a graph is directed: this partition's nodes that are an edge's source, each with the
    /// edge's time.
    pub active_sources: Vec<(Handle, Time)>,
    /// The `row_time` that the writer gave each row, or [`Time::MIN`] if it gave none. It may be empty if
    /// no row was given one.
    #[serde(with = "packed::numbers")]
    pub given_row_times: Vec<Time>,
    /// The write's place in the order of all writes, which is known only after its commit.
    #[serde(skip)]
    pub position: Position,
    /// What depends on whether the nodes that the write is to create exist already.
    #[serde(skip)]
    pub contingent: Contingent,
}

/// A write that creates a node may find at its commit that another write has created it first. This
/// says what the part must then do differently, besides not creating the node. [`Part::place`] applies
/// it to the rest of the part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contingent {
    /// For each node that may turn out to exist, the time that its row then gets instead, or `None` if
    /// the row is then left out. They are in the order of [`Part::nodes`], and each concerns the first
    /// row of its node.
    pub rows: Vec<(Handle, Option<Time>)>,
    /// More [`Part::active_ids`], each of which counts only if the node with that handle is new.
    pub active_if_new: Vec<(Handle, NodeId, Time)>,
    /// More [`Part::active_ids`], each of which counts only if the node turns out to exist already.
    pub active_if_existing: Vec<(Handle, NodeId, Time)>,
}

impl Part {
    /// The version of the encoding of a part that has no [`Contingent`].
    pub(crate) const VERSION: u8 = 2;

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
            && self.nodes.is_empty()
            && self.named.is_empty()
            && self.active_ids.is_empty()
            && self.active_sources.is_empty()
    }

    /// Whether its columns are those of the schema, and agree with each other.
    pub(crate) fn fits(&self, schema: &Schema) -> bool {
        let ids = self.created.iter().chain(self.named.iter().map(|(id, _)| id));
        self.edges.fits(self.entries.len(), schema)
            && Some(self.rows.len()) == self.nodes.len().checked_mul(schema.row_bytes())
            && self.row_times.len() == if schema.timed.is_some() { self.nodes.len() } else { 0 }
            && [0, self.row_times.len()].contains(&self.given_row_times.len())
            && ids.into_iter().all(|id| id.0 >= 0)
            && self.named.iter().all(|&(_, handle)| handle <= Handle::MAX)
    }

    /// Until the commit, the write's new nodes have placeholders for handles. This replaces those by
    /// the handles that the catalog chose, which `settlement` gives. A node that turned out to exist
    /// already is not created again.
    pub fn place(&mut self, settlement: &Settlement, partition: PartitionId, schema: &Schema) {
        if settlement.is_empty() {
            return;
        }
        let owners = schema.owners();
        let existed = |node| settlement.existed(node, owners);
        let Contingent { rows, active_if_new, active_if_existing } =
            std::mem::take(&mut self.contingent);
        let if_new = active_if_new.into_iter().filter(|it| !existed(it.0));
        let active = if_new.chain(active_if_existing.into_iter().filter(|it| existed(it.0)));
        self.active_ids.extend(active.map(|(_, id, time)| (id, time)));
        let mut places = 0..;
        self.created
            .retain(|_| places.next().is_some_and(|it| !existed(Handle::unborn(partition, it))));
        self.named.retain(|&(_, node)| !existed(node));
        self.change_rows(rows.into_iter().filter(|it| existed(it.0)), schema);

        let ends = self.entries.iter_mut().flat_map(|(list, neighbor)| [list, neighbor]);
        let named = self.named.iter_mut().map(|(_, node)| node);
        let sources = self.active_sources.iter_mut().map(|(node, _)| node);
        for node in ends.chain(&mut self.nodes).chain(named).chain(sources) {
            *node = settlement.handle(*node, owners);
        }
    }

    /// Gives some rows another time, and removes those that have `None`.
    fn change_rows(
        &mut self,
        changes: impl Iterator<Item = (Handle, Option<Time>)>,
        schema: &Schema,
    ) {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return;
        }
        let (nodes, rows) = (std::mem::take(&mut self.nodes), std::mem::take(&mut self.rows));
        let (times, width) = (std::mem::take(&mut self.row_times), schema.row_bytes());
        let given = std::mem::take(&mut self.given_row_times);
        for (at, node) in nodes.into_iter().enumerate() {
            let time = match changes.next_if(|change| change.0 == node) {
                Some((_, None)) => continue,
                Some((_, time)) => time,
                None => times.get(at).copied(),
            };
            self.nodes.push(node);
            self.row_times.extend(time);
            self.given_row_times.extend(given.get(at));
            // A part that does not fit the schema is left for the replica to refuse.
            self.rows.extend_from_slice(rows.get(at * width..(at + 1) * width).unwrap_or_default());
        }
    }

    /// Makes every edge and row known no earlier than `clock`, the clock just before this write. Then
    /// sorts the entries by when they became known, with ties in the write's order.
    pub fn stamp(&mut self, clock: Time, schema: &Schema) {
        let of_ids = self.active_ids.iter_mut().map(|(_, time)| time);
        let active = of_ids.chain(self.active_sources.iter_mut().map(|(_, time)| time));
        for time in self.row_times.iter_mut().chain(active) {
            *time = clock.max(*time);
        }
        self.edges.delay_until(clock);
        // A part that does not fit the schema is left for the replica to refuse.
        if self.edges.known().is_sorted() || !self.edges.fits(self.entries.len(), schema) {
            return;
        }
        let mut order: Vec<usize> = (0..self.entries.len()).collect();
        order.sort_by_key(|&entry| self.edges.known()[entry]);
        let unsorted = std::mem::take(&mut self.edges);
        order.iter().for_each(|&entry| self.edges.push_from(&unsorted, entry, schema));
        self.entries = order.iter().map(|&entry| self.entries[entry]).collect();
    }

    /// The bytes that are sent and stored, with a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        if self.contingent == Contingent::default() {
            ENVELOPE.seal(self)
        } else {
            CONTINGENT.seal(&(self, &self.contingent))
        }
    }

    /// The inverse of [`Part::encode`]. It allocates no more than a small multiple of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if ENVELOPE.heads(bytes) {
            return ENVELOPE.open(bytes);
        }
        CONTINGENT.open(bytes).map(|(part, contingent)| Self { contingent, ..part })
    }
}
