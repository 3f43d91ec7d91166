//! What one write changes in one partition.

use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;
use crate::{DecodeError, Handle, packed};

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
}

impl Part {
    /// Of the encoding.
    pub const VERSION: u8 = 2;

    /// Whether it changes nothing.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.nodes.is_empty()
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
