//! The rows that are still to be loaded from disk since the replica was opened. They are loaded one
//! block of a file at a time, which is about 2 MiB.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::file::RowFile;
use super::version::Location;

pub(super) struct ColdBlock {
    pub file: Arc<RowFile>,
    pub locations: Range<Location>,
    /// Whether to load the older versions in the block too, which reads as of a time use.
    pub is_for_old_versions: bool,
}

/// The blocks wait here in the order in which they are to be loaded.
pub(super) struct ColdBlocks {
    queue: Mutex<VecDeque<ColdBlock>>,
    /// In a graph with times, every block is listed twice: for the newest rows, and later for the others.
    is_timed: bool,
}

impl ColdBlocks {
    pub fn new(is_timed: bool) -> Self {
        Self { queue: Mutex::default(), is_timed }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().is_empty()
    }

    pub fn take_next(&self) -> Option<ColdBlock> {
        self.queue.lock().pop_front()
    }

    /// Lists every block of these files to be loaded, the last file first.
    pub fn list(&self, files: &[Arc<RowFile>]) {
        let mut queue = self.queue.lock();
        for is_for_old_versions in [false].into_iter().chain(self.is_timed.then_some(true)) {
            for file in files.iter().rev() {
                let block =
                    |locations| ColdBlock { file: file.clone(), locations, is_for_old_versions };
                queue.extend(file.blocks().map(block));
            }
        }
    }

    /// Lists new files in place of those that they replace, if they had not been loaded yet. A file
    /// that stayed listed would stay open, and so keep its space on disk.
    pub fn replace(&self, old: &[Arc<RowFile>], new: &[Arc<RowFile>]) {
        let mut queue = self.queue.lock();
        let listed = queue.len();
        queue.retain(|block| !old.iter().any(|file| Arc::ptr_eq(file, &block.file)));
        if queue.len() < listed {
            drop(queue);
            self.list(new);
        }
    }
}
