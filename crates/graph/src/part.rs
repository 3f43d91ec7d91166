//! What one write changes in one partition.

use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{DecodeError, EdgeData, Handle, Schema, Time, packed};

const ENVELOPE: Envelope = Envelope { magic: *b"SHpt", version: Part::VERSION };

/// What one write changes in one partition. Its rows take effect before its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// `(list, neighbor)`, in the order of the write's edges. This partition owns each `list`.
    #[serde(with = "packed::pairs")]
    pub entries: Vec<(Handle, Handle)>,
    /// The nodes that get a row. A written handle that is new here creates its node.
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
}

impl Part {
    /// Of the encoding.
    pub const VERSION: u8 = 2;

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.nodes.is_empty()
    }

    /// Gives whatever is late the time at which it arrived, which is the `clock` just before its write.
    /// Then puts the entries in order of time, with ties in the write's order.
    pub fn stamp(&mut self, clock: Time, schema: &Schema) {
        for time in self.edges.times.iter_mut().chain(&mut self.row_times) {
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
