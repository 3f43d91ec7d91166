//! A replica's own log, which has a record of what each epoch changed in its lists and nodes.
//!
//! A checkpoint appends the records of its epochs. Opening a replica replays the records that its
//! stripes and its table of nodes do not include yet. A file of the log is deleted once they all
//! include it.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::folder::FileEntry;
use super::loaded::Loaded;
use crate::packed::frames;
use crate::record::Record;
use crate::{Damage, Epoch, StoreError};

/// Threads that replay the log take turns at a record that is larger than this on disk.
const LARGE_RECORD_BYTES: usize = 4 << 20;

/// A file of the log, in memory.
pub(crate) struct LogFile {
    /// It has no record of a later epoch.
    pub epoch: Epoch,
    path: PathBuf,
    loaded: Loaded,
}

impl LogFile {
    pub fn read(dir: &Path, file: &FileEntry) -> Result<Self, StoreError> {
        let loaded = Loaded::read(dir, Some(file))?;
        Ok(Self { epoch: file.set().epoch, path: dir.join(&file.name), loaded })
    }

    /// Passes each record to `each` in order, and stops if one is rejected as invalid.
    ///
    /// Each thread decodes a copy of its own. It holds `turn` while it has a large record, so that there
    /// is only one copy of that at a time.
    pub fn replay(
        &self,
        turn: &Mutex<()>,
        mut each: impl FnMut(&Record) -> bool,
    ) -> Result<(), Damage> {
        let mut is_taken = |bytes: &[u8]| {
            let _turn = (bytes.len() > LARGE_RECORD_BYTES).then(|| turn.lock());
            shoal_wire::decode(bytes).is_ok_and(|record| each(&record))
        };
        match frames(self.loaded.bytes()).all(|record| record.is_ok_and(&mut is_taken)) {
            true => Ok(()),
            false => Err(Damage::new(&self.path, "a record makes no sense")),
        }
    }
}
