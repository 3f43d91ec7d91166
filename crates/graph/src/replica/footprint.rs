//! The memory that a replica will need, as far as that can be told before it is opened.

use std::path::Path;

use crate::disk::folder::Folder;
use crate::rows::RowStore;
use crate::{Manifest, StoreError};

/// An estimate of the memory that a replica needs besides its feature rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// What opening it takes.
    pub fixed_bytes: u64,
    /// What its index of row versions then [owes](super::Owed) to its next doubling.
    pub owed_bytes: u64,
}

/// The two sizes at which a replica can be opened, without its feature rows.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The memory that it cannot do without.
    pub tight_bytes: u64,
    /// The memory that it takes if its nearly full histories of rows get room to grow. That is more, but
    /// less than it would otherwise [owe](super::Owed).
    pub roomy_bytes: u64,
}

impl Manifest {
    /// An estimate of the memory that opening these files takes, without the feature rows. It counts the
    /// least that the index of row versions can take. [`Manifest::footprint`] may find up to twice that.
    pub fn fixed_bytes(&self) -> u64 {
        self.list_and_node_bytes() + RowStore::least_array_bytes(self)
    }

    /// What can be told without the files.
    pub fn least_footprint(&self) -> Footprint {
        Footprint { fixed_bytes: self.fixed_bytes() + self.interleaving_bytes(), owed_bytes: 0 }
    }

    /// The most that [`Sizes::tight_bytes`] can turn out to be.
    pub fn most_tight_bytes(&self) -> u64 {
        self.least_footprint().fixed_bytes + RowStore::least_array_bytes(self)
    }

    /// The replica's sizes, given those of its arrays of row versions.
    pub(super) fn sizes(&self, array_bytes: [u64; 2]) -> Sizes {
        let others = self.list_and_node_bytes() + self.interleaving_bytes();
        let [tight_bytes, roomy_bytes] = array_bytes.map(|bytes| others + bytes);
        Sizes { tight_bytes, roomy_bytes }
    }

    /// Counts each node's row versions in the files, which must be in `dir`.
    pub fn footprint(&self, dir: &Path) -> Result<Footprint, StoreError> {
        let folder = Folder::new(dir, &self.schema, self.partition);
        let [array_bytes, owed_bytes] = RowStore::measure_arrays(&folder, self)?;
        Ok(Footprint {
            fixed_bytes: self.list_and_node_bytes() + self.interleaving_bytes() + array_bytes,
            owed_bytes,
        })
    }
}
