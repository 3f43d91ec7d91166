//! A checksum for each page of a file, whatever the file holds.
//!
//! Beside a file `NAME` lies `pages.NAME`, with four bytes for every 4 KiB. Each checksum also covers the page's
//! number and the checksum of the whole file, which the manifest has. So a page that matches its checksum is
//! the right one, wherever either of them was found. A last checksum of all the others lets the scrub tell
//! whether they are sound.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::entry::{FileEntry, drop_from_cache};
use crate::mix;

/// The unit in which damage is found and mended.
pub const PAGE_BYTES: usize = 4 << 10;

pub(super) const PREFIX: &str = "pages.";

pub(super) type Checksum = [u8; 4];

pub(super) fn checksum(page: &[u8], number: u64, file: &FileEntry) -> Checksum {
    place(xxh3_64(page) as u32, number, file)
}

fn place(hash: u32, number: u64, file: &FileEntry) -> Checksum {
    (hash ^ mix(file.checksum.wrapping_add(number)) as u32).to_le_bytes()
}

pub(super) fn path(dir: &Path, file: &FileEntry) -> PathBuf {
    dir.join(format!("{PREFIX}{}", file.name))
}

/// Whether the disk has the checksums of a file's pages as they were written.
pub(super) fn are_sound(dir: &Path, file: &FileEntry) -> io::Result<bool> {
    let (mut stored, mut bytes) = (File::open(path(dir, file))?, Vec::new());
    drop_from_cache(&stored);
    stored.read_to_end(&mut bytes)?;
    let Some((checksums, last)) = bytes.split_last_chunk() else { return Ok(false) };
    Ok(xxh3_64_with_seed(checksums, file.checksum).to_le_bytes() == *last)
}

/// Writes the checksums of one file's pages.
#[derive(Default)]
pub(super) struct PagesWriter(Vec<u8>);

impl PagesWriter {
    /// Takes the file's next bytes. Only the last call may end within a page.
    pub fn add(&mut self, bytes: &[u8]) {
        self.0.extend(bytes.chunks(PAGE_BYTES).flat_map(|it| (xxh3_64(it) as u32).to_le_bytes()));
    }

    pub fn finish(mut self, dir: &Path, file: &FileEntry) -> io::Result<()> {
        for (number, hash) in (0..).zip(self.0.as_chunks_mut().0) {
            *hash = place(u32::from_le_bytes(*hash), number, file);
        }
        self.0.extend(xxh3_64_with_seed(&self.0, file.checksum).to_le_bytes());
        // An old file may be linked into another folder, so it is not written over.
        let _ = fs::remove_file(path(dir, file));
        let mut stored = File::create_new(path(dir, file))?;
        stored.write_all(&self.0)?;
        stored.sync_all()
    }
}
