//! Making applied epochs durable, at a cost that follows what they changed.
//!
//! A checkpoint adds one file of changes and one of row versions, and from then on those rows are read
//! from the file and take no memory of ours. If nothing changed, it only replaces the manifest. So that
//! frequent checkpoints do not pile up files, a new file takes in the small ones just before it.

use std::sync::Arc;

use super::Replica;
use super::compact::{Compactor, Pacer, SMALL_FILE_BYTES};
use crate::disk::changes::Changes;
use crate::disk::folder::{FileSet, Kind};
use crate::disk::rows::RowWriter;
use crate::state::State;
use crate::{FileEntry, Manifest, StoreError};

impl Replica {
    /// Checkpoints the last epoch applied, and returns the state at that epoch, with all its rows saved.
    pub(super) fn save(
        &self,
        compactor: &mut Compactor,
        pacer: &mut Pacer,
    ) -> Result<State, StoreError> {
        let (mut state, unsaved) = {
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
        save_rows(&state, &set, &mut manifest.files, pacer)?;
        let saved = Arc::new(state.saved.reopened(
            &self.folder,
            &self.schema,
            manifest.files_of(Kind::Versions),
        )?);
        self.commit(compactor, manifest)?;

        let mut applier = self.applier.lock();
        let mut newest = State::clone(&self.state.load());
        applier.unsaved.drain(..unsaved.len());
        newest.unsaved_bytes -= state.unsaved_bytes;
        newest.fresh.skip(state.fresh.len());
        newest.saved = saved.clone();
        self.state.store(Arc::new(newest));
        drop(applier);

        self.leave(state.saved);
        state.saved = saved;
        state.fresh.skip(state.fresh.len());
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

fn save_rows(
    state: &State,
    set: &FileSet,
    files: &mut Vec<FileEntry>,
    pacer: &mut Pacer,
) -> Result<(), StoreError> {
    let (mut file, cell_bytes) =
        (RowWriter::new(set.create(Kind::Versions)), state.base.cells.bytes);
    let small = take_small(files, Kind::Versions, state.fresh.len() as u64);
    let again = (small.iter().map(|file| file.bytes).sum::<u64>() / cell_bytes as u64) as u32;
    for version in state.saved.last() - again + 1..=state.tally.versions {
        file.push(|cell| state.place_of_written(version).append(cell))?;
        pacer.add(cell_bytes);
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
