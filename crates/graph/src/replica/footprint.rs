//! The memory that a replica will need, as far as that can be told before it is opened.

use std::path::Path;

use crate::disk::folder::Folder;
use crate::rows::RowStore;
use crate::{Manifest, StoreError};

impl Manifest {
    /// An estimate of the memory that opening these files takes, without the feature rows. It counts the
    /// least that the index of row versions can take. [`Manifest::footprint`] may find up to twice that.
    pub fn least_footprint(&self) -> u64 {
        self.list_and_node_bytes() + self.interleaving_bytes() + RowStore::least_page_bytes(self)
    }

    /// The same, once each node's row versions have been counted in the files, which must be in `dir`.
    pub fn footprint(&self, dir: &Path) -> Result<u64, StoreError> {
        let pages = RowStore::measure_pages(&Folder::new(dir), self)?;
        Ok(self.list_and_node_bytes() + self.interleaving_bytes() + pages)
    }
}
