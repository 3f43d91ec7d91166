//! The *table of contents* of a file of versions, from which a lost one can be [salvaged](super::salvage).
//!
//! Beside a file `NAME` lies `contents.NAME`. It has each version's key and the digest of its row, and
//! ends with a checksum of all that and of the file's own checksum. So it says exactly what went missing
//! with the file, in a way that does not depend on where another replica keeps the same rows.
//!
//! As with parity, no manifest names it, it is not synced, and a failure to write it is not an error. One
//! that is missing or damaged is [written again](renew).

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use super::file::{Key, Shape};
use super::files::Files;
use super::version::Stamp;
use crate::disk::folder::{CONTENTS, FileEntry, Folder, Kind, drop_from_cache};
use crate::{Schema, StoreError};

/// One version. Its stamp and time are stored as differences from those of the version before.
#[derive(Serialize, Deserialize)]
struct Line {
    slot: u32,
    stamp: i64,
    time: i64,
    digest: [u8; 8],
}

const BEFORE_FIRST: Key = Key { slot: 0, stamp: Stamp(0), time: 0 };
const BUFFER_BYTES: usize = 64 << 10;

fn path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{CONTENTS}{name}"))
}

/// The last bytes of a table of `file`, given a `hasher` that has had all the others.
fn seal(hasher: &mut Xxh3Default, file: &FileEntry) -> [u8; 8] {
    hasher.update(&file.checksum.to_le_bytes());
    hasher.digest().to_le_bytes()
}

/// Writes one table. If it is dropped before it is finished, it removes what it wrote.
pub(super) struct ContentsWriter {
    path: PathBuf,
    /// It is `None` once the table is finished.
    file: Option<BufWriter<File>>,
    hasher: Box<Xxh3Default>,
    last: Key,
}

impl ContentsWriter {
    pub fn create(dir: &Path, name: &str) -> io::Result<Self> {
        let path = path(dir, name);
        // An old table may be linked into another folder, so it is not written over.
        let _ = fs::remove_file(&path);
        let file = BufWriter::with_capacity(BUFFER_BYTES, File::create_new(&path)?);
        Ok(Self { path, file: Some(file), hasher: Box::default(), last: BEFORE_FIRST })
    }

    pub fn push(&mut self, key: Key, digest: u64) -> io::Result<()> {
        let last = std::mem::replace(&mut self.last, key);
        let line = Line {
            slot: key.slot,
            stamp: key.stamp.0.wrapping_sub(last.stamp.0) as i64,
            time: key.time.wrapping_sub(last.time),
            digest: digest.to_le_bytes(),
        };
        let mut buffer = [0; 40];
        let bytes = postcard::to_slice(&line, &mut buffer).expect("a line has at most 33 bytes");
        self.hasher.update(bytes);
        self.file.iter_mut().try_for_each(|file| file.write_all(bytes))
    }

    pub fn finish(mut self, of: &FileEntry) -> io::Result<()> {
        let seal = seal(&mut self.hasher, of);
        self.file.iter_mut().try_for_each(|file| file.write_all(&seal).and(file.flush()))?;
        self.file = None;
        Ok(())
    }
}

impl Drop for ContentsWriter {
    fn drop(&mut self) {
        if self.file.is_some() {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// The key and the digest of each version in `file`, if `dir` has a sound table of them.
pub(super) fn read(dir: &Path, file: &FileEntry) -> Option<Vec<(Key, u64)>> {
    let (bytes, mut hasher) = (fs::read(path(dir, &file.name)).ok()?, Xxh3Default::new());
    let (mut lines, stored) = bytes.split_last_chunk()?;
    hasher.update(lines);
    if seal(&mut hasher, file) != *stored {
        return None;
    }
    let (mut versions, mut key) = (Vec::new(), BEFORE_FIRST);
    while !lines.is_empty() {
        let line: Line;
        (line, lines) = postcard::take_from_bytes(lines).ok()?;
        let stamp = Stamp(key.stamp.0.wrapping_add(line.stamp as u64));
        key = Key { slot: line.slot, stamp, time: key.time.wrapping_add(line.time) };
        versions.push((key, u64::from_le_bytes(line.digest)));
    }
    Some(versions)
}

/// Whether `dir` has a sound table of `file`.
pub(crate) fn is_in(dir: &Path, file: &FileEntry) -> bool {
    matches!(is_sound(dir, file, &mut |_| true), Ok(true))
}

/// Reads a file's table from the disk, and writes it again unless it is sound. Only a file of versions
/// has one. `goes_on` is as in [`FileEntry::verify_on_disk`].
pub(crate) fn renew(
    folder: &Folder,
    schema: &Schema,
    entry: &FileEntry,
    goes_on: &mut dyn FnMut(u64) -> bool,
) -> Result<(), StoreError> {
    let dir = &folder.dir;
    if !entry.is(Kind::Versions) {
        return Ok(());
    }
    match is_sound(dir, entry, goes_on) {
        Ok(true) => return Ok(()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        // A table that could not be read just now may be the last record of a damaged file.
        _ => entry.verify_on_disk(dir, goes_on)?,
    }
    let file = Files::new(folder.clone()).open(entry, Shape::new(schema.row_bytes(), true), &[])?;
    let Ok(mut writer) = ContentsWriter::create(dir, &entry.name) else { return Ok(()) };
    let mut buffer = Vec::new();
    for block in file.blocks() {
        let mut versions =
            file.keys(block.clone())?.into_iter().zip(file.cells(block, &mut buffer)?);
        let written = versions.try_for_each(|(key, cell)| writer.push(key, cell.digest));
        if written.is_err() || !goes_on(buffer.len() as u64) {
            return Ok(());
        }
    }
    let _ = writer.finish(entry);
    Ok(())
}

fn is_sound(dir: &Path, of: &FileEntry, goes_on: &mut dyn FnMut(u64) -> bool) -> io::Result<bool> {
    let mut file = File::open(path(dir, &of.name))?;
    drop_from_cache(&file);
    let (mut hasher, mut stored) = (Xxh3Default::new(), [0; 8]);
    let mut left = file.metadata()?.len().saturating_sub(stored.len() as u64);
    let mut buffer = vec![0; BUFFER_BYTES];
    while left > 0 {
        let piece = &mut buffer[..left.min(BUFFER_BYTES as u64) as usize];
        file.read_exact(piece)?;
        hasher.update(piece);
        left -= piece.len() as u64;
        if !goes_on(piece.len() as u64) {
            return Err(io::ErrorKind::Interrupted.into());
        }
    }
    file.read_exact(&mut stored)?;
    Ok(stored == seal(&mut hasher, of))
}
