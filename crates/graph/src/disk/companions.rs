//! A file's *companions*: the checksums of its [pages], and its [parity].
//!
//! They lie beside the file only to repair it. No manifest names them, and either can be made again from the
//! sound file, so one that is missing or damaged is not damage to the replica.

use std::ffi::OsStr;
use std::path::Path;
use std::{fs, io};

use super::entry::FileEntry;
use super::pages::{self, PAGE_BYTES, PagesWriter};
use super::parity::{self, ParityWriter};
use crate::StoreError;

const PREFIXES: [&str; 2] = [pages::PREFIX, parity::PREFIX];

/// The name of the file that a companion belongs to. Any other name is returned as it is.
pub(crate) fn main_name(name: &OsStr) -> Option<&str> {
    let name = name.to_str()?;
    Some(PREFIXES.iter().find_map(|prefix| name.strip_prefix(prefix)).unwrap_or(name))
}

impl FileEntry {
    /// The size of the file's companions.
    pub fn companion_bytes(&self) -> u64 {
        let checksums =
            self.bytes.div_ceil(PAGE_BYTES as u64) * size_of::<pages::Checksum>() as u64;
        checksums + parity::length(self.bytes) + 2 * size_of::<u64>() as u64
    }

    /// Whether a name in a folder is that of this file or of a companion.
    pub fn goes_by(&self, name: &OsStr) -> bool {
        main_name(name) == Some(&self.name)
    }

    /// Whether `dir` has checksums of the file's pages. They are written only for a file that is sound.
    pub(crate) fn was_ever_verified(&self, dir: &Path) -> bool {
        pages::path(dir, self).is_file()
    }

    /// Links the file's companions into another folder, as far as it has them.
    pub fn link_companions(&self, from: &Path, to: &Path) {
        for name in PREFIXES.map(|prefix| format!("{prefix}{}", self.name)) {
            let _ = fs::hard_link(from.join(&name), to.join(&name));
        }
    }

    /// Writes the companions that are not sound, if the file is, and returns whether it had to verify the file
    /// for that. `goes_on` is as in [`FileEntry::verify_on_disk`]. A failure to write is left to the next call.
    pub fn renew_companions(
        &self,
        dir: &Path,
        goes_on: &mut dyn FnMut(u64) -> bool,
    ) -> Result<bool, StoreError> {
        let has_pages = matches!(pages::are_sound(dir, self), Ok(true));
        let has_parity = matches!(parity::is_sound(dir, self, goes_on), Ok(true));
        if has_pages && has_parity {
            return Ok(false);
        }
        // Damaged parity is still of use to a damaged file, so it stays until the file has proved sound.
        if !has_parity && !matches!(fs::exists(parity::path(dir, &self.name)), Ok(false)) {
            self.verify_on_disk(dir, goes_on)?;
        }
        let mut pages = (!has_pages).then(PagesWriter::default);
        let mut parity = (!has_parity).then(|| ParityWriter::new(dir, &self.name));
        self.read(dir, &mut |piece| {
            pages.iter_mut().for_each(|pages| pages.add(piece));
            parity.iter_mut().for_each(|parity| parity.add(piece));
            match goes_on(piece.len() as u64) {
                true => Ok(()),
                false => Err(StoreError::at(dir)(io::ErrorKind::Interrupted.into())),
            }
        })
        .inspect_err(|_| parity.iter_mut().for_each(ParityWriter::abandon))?;
        let _ = pages.map(|pages| pages.finish(dir, self));
        parity.into_iter().for_each(|parity| parity.finish(self));
        Ok(true)
    }
}
