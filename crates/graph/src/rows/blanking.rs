//! Overwrites the rows of erased nodes with zeros, in the files where they lie.
//!
//! This is the one exception to the rule that a file never changes. A copy would need as much free disk as the largest
//! file takes, and an imported one may be most of the disk. The cells to overwrite are listed in a file of *patches*,
//! which is committed together with the new checksums. So a crash only means that they are written again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::file::{Key, OVERWRITING, RowFile, Shape};
use super::store::imported_shape;
use crate::disk::folder::{FileEntry, Folder, Kind};
use crate::disk::loaded::Loaded;
use crate::nodes::files::items;
use crate::{Damage, Epoch, Manifest, NodeId, Schema, StoreError};

/// The cells of one file that are to have rows of zeros.
pub(crate) struct Patch {
    file: String,
    /// The place of each, and the id that it has.
    cells: Vec<(u32, NodeId)>,
}
shoal_wire::message! { Patch { 1: file, 2: cells } }

fn open(dir: &Path, entry: &FileEntry, schema: &Schema) -> Result<RowFile, StoreError> {
    let own = entry.table().and_then(|table| schema.only(table));
    let own = own.ok_or_else(|| Damage::new(dir, "a file of rows belongs to no group"))?;
    let shape = match entry.is(Kind::Rows) {
        true => imported_shape(&own),
        false => Shape::new(own.row_bytes(), true),
    };
    let cells = (entry.bytes / shape.version_bytes()) as u32;
    RowFile::open(&Folder::new(dir), entry, shape, 0..cells)
}

impl Patch {
    /// Finds the rows of a file for which `is_erased` holds, given their ids and epochs. If any is not yet zeros, it gives
    /// the `entry` the checksum that the file will have. It reads no rows if the file says that none is in a `suspect` slot.
    pub fn find(
        (dir, schema): (&Path, &Schema),
        entry: &mut FileEntry,
        (is_suspect, is_erased): (impl Fn(u32) -> bool, impl Fn(NodeId, Epoch) -> bool),
        pace: &mut dyn FnMut(usize),
    ) -> Result<Option<Self>, StoreError> {
        let file = open(dir, entry, schema)?;
        let (mut blocks, mut may_have) = (file.blocks(), !file.has_keys());
        while let Some(block) = blocks.next().filter(|_| !may_have) {
            pace(block.len() * size_of::<Key>());
            may_have = file.keys(block)?.iter().any(|key| is_suspect(key.slot));
        }
        if !may_have {
            return Ok(None);
        }
        let mut cells = Vec::new();
        let checksum = file.checksum_with_zeros(pace, |location, key, cell| {
            let is_due = is_erased(cell.id, key.stamp.epoch()) && cell.row.iter().any(|&it| it > 0);
            cells.extend(is_due.then_some((location, cell.id)));
            is_due
        })?;
        if cells.is_empty() {
            return Ok(None);
        }
        entry.checksum = checksum;
        Ok(Some(Self { file: entry.name.clone(), cells }))
    }

    /// Carries out the patches that a manifest names, unless that has been done, and renews the companions of their files.
    pub fn apply_all(
        dir: &Path,
        manifest: &Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<(), StoreError> {
        let patches = Loaded::read(dir, manifest.files_of(Kind::Patches).next())?;
        for patch in items::<Self>(patches.bytes()) {
            let patch = patch.ok_or_else(|| Damage::new(dir, "its patches make no sense"))?;
            // The file may have been rewritten since, into one that is yet to be checked.
            let Some(entry) = manifest.files.iter().find(|it| it.name == patch.file) else {
                continue;
            };
            if !entry.has_sound_pages(dir) {
                let (file, path) = (open(dir, entry, &manifest.schema)?, dir.join(&entry.name));
                patch.write(&file, &path).map_err(StoreError::at(&path))?;
                entry.remove_companions(dir)?;
                entry.renew_companions(dir, &mut |bytes| {
                    pace(bytes as usize);
                    true
                })?;
            }
        }
        Ok(())
    }

    fn write(&self, rows: &RowFile, path: &Path) -> std::io::Result<()> {
        let file = File::options().write(true).open(path)?;
        for &(location, id) in &self.cells {
            let ((offset, bytes), _no_check) = (rows.zeros_at(location, id), OVERWRITING.lock());
            file.write_all_at(&bytes, offset)?;
        }
        file.sync_data()
    }
}
