//! Making applied epochs durable, at a cost that follows what they changed.
//!
//! A checkpoint adds one file of changes and one of row versions.
//! If nothing changed, it only replaces the manifest. So that
//! frequent checkpoints do not pile up files, a new file takes in the small ones just before it.

use std::sync::Arc;

use super::Replica;
use super::compact::{Compactor, Pacer, SMALL_FILE_BYTES};
use crate::disk::changes::Changes;
use crate::disk::folder::{FileSet, Kind};
use crate::state::State;
use crate::{FileEntry, Manifest, StoreError};

impl Replica {
    /// Checkpoints the last epoch applied, and returns the state at that epoch, with all its rows saved.
    pub(super) fn save(
        &self,
        compactor: &mut Compactor,
        pacer: &mut Pacer,
    ) -> Result<State, StoreError> {
        let (state, unsaved) = {
            let applier = self.applier.lock();
            (State::clone(&self.state.load()), applier.unsaved.clone())
        };
        let mut manifest = Manifest::clone(&self.manifest.load());
        if manifest.epoch == state.applied {
            return Ok(state);
        }
        let set = self.next_files(compactor, state.applied);
        (manifest.epoch, manifest.serial) = (set.epoch, set.serial);
        save_changes(&unsaved, &set, &mut manifest.files, pacer)?;
        let rows = self.rows.save(&set, &mut manifest, &mut |bytes| pacer.add(bytes))?;
        self.commit(compactor, manifest)?;
        self.rows.adopt(rows);

        let mut applier = self.applier.lock();
        let mut newest = State::clone(&self.state.load());
        applier.unsaved.drain(..unsaved.len());
        newest.unsaved_bytes -= state.unsaved_bytes;
        self.state.store(Arc::new(newest));
        Ok(state)
    }
}

fn save_changes(
    unsaved: &[Arc<Changes>],
    set: &FileSet,
    files: &mut Vec<FileEntry>,
    pacer: &mut Pacer,
) -> Result<(), StoreError> {
    let mut file = set.create(Kind::Changes);
    // Encoding takes about a third off.
    let bytes = unsaved.iter().map(|changes| changes.bytes() * 2 / 3).sum();
    for small in take_small(files, Kind::Changes, bytes) {
        small.read(&set.folder.dir, &mut |piece| file.write(piece))?;
        pacer.add(small.bytes as usize);
    }
    for changes in unsaved {
        let record = changes.encode();
        file.write(&record)?;
        pacer.add(record.len());
    }
    file.finish(files)
}

/// Removes the last files of a kind while they are small, and not much larger than the new file of
/// `bytes` that takes them in. A byte is thus copied a logarithmic number of times.
fn take_small(files: &mut Vec<FileEntry>, kind: Kind, mut bytes: u64) -> Vec<FileEntry> {
    let mut taken = Vec::new();
    while let Some(last) = files.iter().rposition(|file| file.is(kind))
        && files[last].bytes < SMALL_FILE_BYTES.min(2 * bytes)
    {
        bytes += files[last].bytes;
        taken.insert(0, files.remove(last));
    }
    taken
}
