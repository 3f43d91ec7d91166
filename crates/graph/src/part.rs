//! What one write changes in one partition.

use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{DecodeError, EdgeData, Handle, NodeId, PartitionId, Schema, Time, packed};

const ENVELOPE: Envelope = Envelope { magic: *b"SHpt", version: Part::VERSION };

/// What one write changes in one partition. Its rows take effect before its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// `(list, neighbor)`, in the order of the write's edges. This partition owns each `list`.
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
    /// The time of each row, if the graph has times.
    #[serde(with = "packed::numbers")]
    pub row_times: Vec<Time>,
    /// The ids of the nodes that the write creates in this partition. They get its next rows, in this order.
    #[serde(with = "packed::numbers")]
    pub created: Vec<NodeId>,
    /// The ids of this partition's shard of the directory that the write creates, here or elsewhere.
    pub named: Vec<(NodeId, Handle)>,
    /// If the graph drops idle nodes: the ids of this shard that get a row or an edge, and its time.
    pub active_ids: Vec<(NodeId, Time)>,
    /// If such a graph is directed: this partition's nodes that are an edge's source, and its time.
    pub active_sources: Vec<(Handle, Time)>,
}

impl Part {
    /// The version of the encoding.
    pub const VERSION: u8 = 2;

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
            && ids.into_iter().all(|id| id.0 >= 0)
            && self.named.iter().all(|&(_, handle)| handle <= Handle::MAX)
    }

    /// Gives the nodes that its write creates their handles. `first_rows` is as for [`Owners::born`].
    ///
    /// [`Owners::born`]: crate::Owners::born
    pub fn place(&mut self, first_rows: &[(PartitionId, u64)], schema: &Schema) {
        if first_rows.is_empty() {
            return;
        }
        let owners = schema.owners();
        let ends = self.entries.iter_mut().flat_map(|(list, neighbor)| [list, neighbor]);
        let named = self.named.iter_mut().map(|(_, node)| node);
        let sources = self.active_sources.iter_mut().map(|(node, _)| node);
        for node in ends.chain(&mut self.nodes).chain(named).chain(sources) {
            *node = owners.born(*node, first_rows);
        }
    }

    /// Replaces each time that is earlier than `clock`, the clock just before this write, by
    /// `clock`. Then sorts the entries by time, with ties in the write's order.
    pub fn stamp(&mut self, clock: Time, schema: &Schema) {
        let of_ids = self.active_ids.iter_mut().map(|(_, time)| time);
        let active = of_ids.chain(self.active_sources.iter_mut().map(|(_, time)| time));
        for time in self.edges.times.iter_mut().chain(&mut self.row_times).chain(active) {
            *time = clock.max(*time);
        }
        // A part that does not fit the schema is left for the replica to refuse.
        if self.edges.times.is_sorted() || !self.edges.fits(self.entries.len(), schema) {
            return;
        }
        let mut order: Vec<usize> = (0..self.entries.len()).collect();
        order.sort_by_key(|&entry| self.edges.times[entry]);
        let unsorted = std::mem::take(&mut self.edges);
        order.iter().for_each(|&entry| self.edges.push_from(&unsorted, entry, schema));
        self.entries = order.iter().map(|&entry| self.entries[entry]).collect();
    }

    /// The bytes that are sent and stored, with a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.seal(self)
    }

    /// The inverse of [`Part::encode`]. It allocates no more than a small multiple of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        ENVELOPE.open(bytes)
    }
}
