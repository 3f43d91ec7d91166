//! Writing and deleting the files of one replica.
//!
//! Any table may use a [`FileWriter`], and gets a file that is copied, scrubbed and repaired like all others.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::companions::main_name;
pub(crate) use super::entry::{FileEntry, FileSetName, Kind, drop_from_cache, table_of};
use super::pages::PagesWriter;
use super::parity::ParityWriter;
use crate::{Epoch, StoreError, TableId};

/// A file is written this much at a time, from a buffer that stays in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;

/// A durable file is flushed this often, so that no other fsync on the disk waits behind all of it.
const FLUSH_BYTES: u64 = 8 << 20;

/// A value that is mixed into a file's checksums together with each one's position, so that intact
/// bytes in the wrong file or place fail their check too.
#[derive(Clone, Copy)]
pub(crate) struct Salt(pub u32);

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
    /// The names of the files that compaction has replaced, each with what its readers hold.
    retired: Arc<Mutex<HashMap<String, User>>>,
}

type User = Weak<dyn Send + Sync>;

impl Folder {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), retired: Arc::default() }
    }

    /// Keeps a file that is about to leave the manifest from being deleted until `user` has been dropped. Its readers
    /// then need no descriptor of their own to go on, however many files one step replaces.
    pub fn keep_while_used(&self, file: &FileEntry, user: &Arc<impl Send + Sync + 'static>) {
        self.retired.lock().insert(file.name.clone(), Arc::downgrade(user) as User);
    }

    /// Whether any such file has lost its last reader since the last sweep.
    pub fn has_unused_files(&self) -> bool {
        self.retired.lock().values().any(|user| user.strong_count() == 0)
    }

    /// Removes the files that are named like a replica's and are neither `needed` nor in use, with their companions.
    pub fn sweep(&self, needed: impl Fn(&str) -> bool) -> Result<(), StoreError> {
        self.retired.lock().retain(|_, user| user.strong_count() > 0);
        let needed = |name: &str| needed(name) || self.retired.lock().contains_key(name);
        for file in fs::read_dir(&self.dir).map_err(StoreError::at(&self.dir))? {
            let file = file.map_err(StoreError::at(&self.dir))?;
            let name = file.file_name();
            let name = main_name(&name);
            if name.is_some_and(|name| Kind::of(name).is_some() && !needed(name)) {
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
    /// It counts the replica's sets.
    pub serial: u64,
    /// See [`FileSet::of_table`].
    pub table: Option<TableId>,
    /// What the files' salts are made from. It differs wherever files of the same name may differ.
    pub seed: u64,
    /// Whether each file is fsynced as it is finished, and gets its [companions](super::companions).
    pub durable: bool,
}

impl FileSet {
    pub fn name(&self) -> FileSetName {
        FileSetName { epoch: self.epoch, serial: self.serial, table: self.table }
    }

    /// The same set, whose files belong to a table.
    #[must_use]
    pub fn of_table(&self, table: TableId) -> Self {
        Self { table: Some(table), ..self.clone() }
    }

    pub fn create(&self, kind: Kind) -> FileWriter {
        let name = self.name().of(kind);
        let salt = xxh3_64_with_seed(name.as_bytes(), self.seed) as u32;
        FileWriter {
            salt: Salt(salt),
            path: self.folder.dir.join(&name),
            companions: self
                .durable
                .then(|| (PagesWriter::default(), ParityWriter::new(&self.folder.dir, &name))),
            entry: FileEntry { name, bytes: 0, checksum: 0, salt },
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
    /// Most calls bring one number, which then takes a few instructions.
    #[inline(always)]
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        if self.buffer.len() + bytes.len() >= PIECE_BYTES {
            return self.write_pieces(bytes);
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    #[inline(never)]
    fn write_pieces(&mut self, mut bytes: &[u8]) -> Result<(), StoreError> {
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
