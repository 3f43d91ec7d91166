//! Naming, writing and verifying the files of one replica.
//!
//! A file is called `KIND.EPOCH.SERIAL`, is written once, and means nothing until a manifest names it.
//! One that would be empty is left out.
//!
//! A file of rows is too large to be read whole at each start, so each row has a checksum of its own,
//! which covers the file's name. Epoch numbers are used again after a restore, so the name must tell
//! the files of two histories apart. [`next_serial`] sees to that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::companions::main_name;
use super::entry::parse;
pub(crate) use super::entry::{FileEntry, FileSetName, Kind, drop_from_cache};
use super::pages::PagesWriter;
use super::parity::ParityWriter;
use crate::mix;
use crate::{Epoch, PartitionId, Schema, StoreError};

/// A file is written this much at a time, from a buffer that stays in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;

/// A durable file is flushed this often, so that no other fsync on the disk waits behind all of it.
const FLUSH_BYTES: u64 = 8 << 20;

/// How many of a serial number's lowest bits are a hash. The others count.
const SERIAL_HASH_BITS: u32 = 26;

/// The serial number after `last`, for files of this epoch. `rows` is a digest of the rows that are
/// saved for the first time in them.
///
/// Its hash covers the last one's, and so every row that the replica has saved. Replicas that save the
/// same rows in the same steps still choose the same names, and can lend each other those files.
pub(crate) fn next_serial(last: u64, epoch: Epoch, rows: u64) -> u64 {
    let hash = mix(mix(last) ^ mix(epoch.0).wrapping_add(rows)) >> (64 - SERIAL_HASH_BITS);
    ((last >> SERIAL_HASH_BITS) + 1) << SERIAL_HASH_BITS | hash
}

/// A value that is mixed into a file's checksums together with each one's position, so that intact
/// bytes in the wrong file or place fail their check too.
#[derive(Clone, Copy)]
pub(crate) struct Salt(u32);

impl Salt {
    /// The seed for the `index`th checksum. It is odd, so that zeros are never valid.
    #[inline(always)]
    pub fn seed(self, index: usize) -> u32 {
        (self.0 ^ (index as u32) << 1) | 1
    }
}

/// Where a replica lives.
#[derive(Clone)]
pub(crate) struct Folder {
    pub dir: PathBuf,
    /// A hash of the graph's id and the partition's number, which goes into every checksum.
    identity: u64,
}

impl Folder {
    pub fn new(dir: &Path, schema: &Schema, partition: PartitionId) -> Self {
        Self { dir: dir.to_owned(), identity: mix(schema.graph.0) ^ u64::from(partition.0) }
    }

    pub fn salt(&self, name: &str) -> Salt {
        Salt(xxh3_64_with_seed(name.as_bytes(), self.identity) as u32)
    }

    /// Removes the files that are named like a replica's and are not `needed`, with their companions.
    pub fn sweep(&self, needed: impl Fn(&str, FileSetName) -> bool) -> Result<(), StoreError> {
        for file in fs::read_dir(&self.dir).map_err(StoreError::at(&self.dir))? {
            let file = file.map_err(StoreError::at(&self.dir))?;
            let name = file.file_name();
            let name = main_name(&name);
            if name.is_some_and(|name| parse(name).is_some_and(|(_, set)| !needed(name, set))) {
                fs::remove_file(file.path()).map_err(StoreError::at(&file.path()))?;
            }
        }
        Ok(())
    }
}

/// The files that one import, checkpoint or step of compaction makes.
#[derive(Clone)]
pub(crate) struct FileSet {
    pub folder: Folder,
    pub epoch: Epoch,
    /// A number that tells apart two sets of the same epoch, such as a failed attempt and the next.
    pub serial: u64,
    /// Whether each file is fsynced as it is finished, and gets its [companions](super::companions).
    pub durable: bool,
}

impl FileSet {
    pub fn name(&self) -> FileSetName {
        FileSetName { epoch: self.epoch, serial: self.serial }
    }

    pub fn create(&self, kind: Kind) -> FileWriter {
        let name = self.name().of(kind);
        FileWriter {
            salt: self.folder.salt(&name),
            path: self.folder.dir.join(&name),
            companions: self
                .durable
                .then(|| (PagesWriter::default(), ParityWriter::new(&self.folder.dir, &name))),
            entry: FileEntry { name, bytes: 0, checksum: 0 },
            file: None,
            buffer: Vec::new(),
            hasher: Box::default(),
            durable: self.durable,
        }
    }
}

/// Writes one file, and works out its checksum.
pub(crate) struct FileWriter {
    pub salt: Salt,
    path: PathBuf,
    entry: FileEntry,
    file: Option<File>,
    buffer: Vec<u8>,
    hasher: Box<Xxh3Default>,
    companions: Option<(PagesWriter, ParityWriter)>,
    durable: bool,
}

impl FileWriter {
    #[inline]
    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), StoreError> {
        while let Some((fits, rest)) = bytes.split_at_checked(PIECE_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(fits);
            self.drain().map_err(StoreError::at(&self.path))?;
            bytes = rest;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    /// Adds the file to `files`, unless it is empty.
    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        if !self.buffer.is_empty() {
            self.drain().map_err(StoreError::at(&self.path))?;
        }
        if let Some(file) = &self.file {
            if self.durable {
                file.sync_all().map_err(StoreError::at(&self.path))?;
            }
            let entry = FileEntry { checksum: self.hasher.digest(), ..self.entry };
            if let Some((pages, parity)) = self.companions {
                let dir = self.path.parent().expect("a file is in a folder");
                pages.finish(dir, &entry).map_err(StoreError::at(&self.path))?;
                parity.finish(&entry);
            }
            files.push(entry);
        }
        Ok(())
    }

    #[inline(never)]
    fn drain(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(File::create(&self.path)?),
        };
        file.write_all(&self.buffer)?;
        self.hasher.update(&self.buffer);
        if let Some((pages, parity)) = &mut self.companions {
            pages.add(&self.buffer);
            parity.add(&self.buffer);
        }
        self.entry.bytes += self.buffer.len() as u64;
        self.buffer.clear();
        if self.durable && self.entry.bytes.is_multiple_of(FLUSH_BYTES) {
            file.sync_data()?;
        }
        Ok(())
    }
}
