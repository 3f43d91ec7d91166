//! What one epoch changed in a partition, after its parts were checked and their repeats dropped.
//!
//! A checkpoint writes these end to end, and opening a replica replays them into the delta. Rows are
//! not here: the row store has files of its own.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::folder::FileEntry;
use super::manifest::{MAX_COUNT, Tally};
use crate::{Damage, Epoch, Handle, NodeId, StoreError, packed};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub epoch: Epoch,
    /// The nodes that take the next slots.
    #[serde(with = "packed::numbers")]
    pub created: Vec<NodeId>,
    /// The slot of each new entry's list.
    #[serde(with = "packed::numbers")]
    pub lists: Vec<u32>,
    /// The neighbor in each new entry.
    #[serde(with = "packed::handles")]
    pub neighbors: Vec<Handle>,
    /// How many of the entries name their own node.
    pub self_loops: u32,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.created.is_empty() && self.lists.is_empty()
    }

    /// Whether it can follow what `tally` counts: every slot exists, and no count overflows.
    pub fn fits(&self, tally: Tally) -> bool {
        let nodes = tally.nodes as usize + self.created.len();
        nodes <= MAX_COUNT as usize
            && self.lists.len() == self.neighbors.len()
            && self.lists.iter().all(|&slot| (slot as usize) < nodes)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let items = self.created.len() * 8 + self.lists.len() * 12;
        (size_of::<Self>() + items) as u64
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data always serializes")
    }

    /// Hands over each record of a file, in order, until one is refused as making no sense.
    pub fn replay(
        dir: &Path,
        file: &FileEntry,
        mut each: impl FnMut(&Self) -> bool,
    ) -> Result<(), StoreError> {
        let mut bytes = Vec::new();
        file.read(dir, &mut |piece| {
            bytes.extend_from_slice(piece);
            Ok(())
        })?;
        let mut left = &bytes[..];
        while !left.is_empty() {
            left = match postcard::take_from_bytes(left) {
                Ok((changes, rest)) if each(&changes) => rest,
                _ => {
                    return Err(
                        Damage::new(&dir.join(&file.name), "a record makes no sense").into()
                    );
                }
            };
        }
        Ok(())
    }
}
