//! Writes a file of rows again under a new name, with zeros in place of the erased rows.
//!
//! Every version keeps its location, so neither the index nor the rows in memory change.

use std::sync::Arc;

use super::RowStore;
use super::file::{Cell, RowFile, RowFileWriter};
use super::sealed::SealedStep;
use crate::disk::folder::{FileSet, Kind};
use crate::{Epoch, FileEntry, Manifest, NodeId, StoreError};

/// Whether the row that an epoch stored for an id is erased.
pub(crate) type IsErased<'a> = &'a (dyn Fn(NodeId, Epoch) -> bool + Sync);

/// A file that has been written again, and takes effect once its manifest is committed.
#[must_use]
pub(crate) struct Blanked {
    old: Arc<RowFile>,
    new: Arc<RowFile>,
}

impl RowStore {
    /// Writes one of its files again if that has erased rows, and changes `manifest` to match. Only the rows of the
    /// slots that are `suspects` can be erased.
    pub fn blank(
        &self,
        (entry, kind): (&FileEntry, Kind),
        (is_suspect, is_erased): (&dyn Fn(u32) -> bool, IsErased),
        next_set: &mut dyn FnMut() -> FileSet,
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<Option<Blanked>, StoreError> {
        let (unsealed, sealed, mut buffer) = (self.files.current(), self.sealed(), Vec::new());
        let mut all = unsealed.iter().chain(sealed.held().flat_map(|it| &it.files));
        let old = all
            .find(|it| it.entry == *entry)
            .ok_or_else(|| self.files.damage("a file of rows is not open"))?;
        let mut has_erased = false;
        for block in old.blocks() {
            let keys = old.keys(block.clone())?;
            pace(keys.len() * size_of_val(&keys[0]));
            if keys.iter().any(|it| is_suspect(it.slot)) {
                let mut cells = old.cells(block, &mut buffer)?.into_iter().zip(keys);
                has_erased = cells.any(|(cell, key)| {
                    is_erased(cell.id, key.stamp.epoch()) && cell.row.iter().any(|&it| it != 0)
                });
                pace(buffer.len());
            }
            if has_erased {
                break;
            }
        }
        if !has_erased {
            return Ok(None);
        }

        let (mut writer, zeros) = (
            RowFileWriter::new(next_set().create(kind), old.shape()),
            vec![0; manifest.schema.row_bytes()],
        );
        for block in old.blocks() {
            for (key, cell) in
                old.keys(block.clone())?.into_iter().zip(old.cells(block, &mut buffer)?)
            {
                writer.push(
                    key,
                    if is_erased(cell.id, key.stamp.epoch()) {
                        Cell::new(cell.id, &zeros)
                    } else {
                        cell
                    },
                )?;
            }
            pace(buffer.len());
        }
        let entry = writer.finish()?.expect("it has rows");
        let new = Arc::new(RowFile::open(
            &self.files.folder,
            &entry,
            old.shape(),
            old.locations.clone(),
        )?);
        manifest.files.iter_mut().filter(|it| **it == old.entry).for_each(|it| *it = entry.clone());
        self.files.folder.keep_while_used(&old.entry, old);
        Ok(Some(Blanked { old: old.clone(), new }))
    }

    /// Gives `manifest` a list of the sealed steps that names the files which have been `blanked`, if it needs one.
    /// Returns the steps that have changed.
    pub fn relist(
        &self,
        blanked: &[Blanked],
        next_set: &mut dyn FnMut() -> FileSet,
        manifest: &mut Manifest,
    ) -> Result<BlankedSteps, StoreError> {
        let (mut listing, mut changed) = (self.sealed().listing(), Vec::new());
        for step in &mut listing.steps {
            let before = step.files.clone();
            for (name, it) in step.files.iter_mut().filter_map(|name| {
                blanked.iter().find(|it| it.old.entry.name == *name).map(|it| (name, it))
            }) {
                name.clone_from(&it.new.entry.name);
            }
            changed.extend((step.files != before).then(|| step.clone()));
        }
        if !changed.is_empty() {
            listing.write(&next_set(), &mut manifest.files)?;
        }
        SealedStep::open_all(&self.files.folder, manifest, &changed).map(BlankedSteps)
    }

    /// Starts to use the files of a manifest that has been committed.
    pub fn adopt_blanked(&self, blanked: Vec<Blanked>, BlankedSteps(steps): BlankedSteps) {
        let ledger = &mut *self.ledger.lock();
        for Blanked { old, new } in blanked {
            if let Some(usage) =
                ledger.files.get_mut(&old.locations.start).filter(|it| Arc::ptr_eq(&it.file, &old))
            {
                usage.file = new.clone();
                self.files.replace(&old, &new);
                self.cold.replace(&[old], &[new]);
            }
        }
        if !steps.is_empty() {
            let mut sealed = super::sealed::Sealed::clone(&self.sealed());
            for step in steps {
                let at = sealed.index_of(step.listed.end).expect("it was listed");
                sealed.steps[at] = step;
            }
            ledger.garbage.publish(&self.generation, sealed);
        }
        self.recycle(ledger);
    }
}

/// The sealed steps that have files which were written again.
#[must_use]
pub(crate) struct BlankedSteps(Vec<Arc<SealedStep>>);
