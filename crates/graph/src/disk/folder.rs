//! Naming, writing, mapping and verifying the files of one replica.
//!
//! A file is called `KIND.EPOCH.SERIAL`, is written once, and means nothing until a manifest names it.
//! One that would be empty is left out.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::machine::{HUGE_PAGE_BYTES, Mapping};
use crate::mix;
use crate::{Damage, Epoch, PartitionId, Schema, StoreError};

/// A durable file is flushed this often, so that no other fsync on the disk waits behind all of it.
const FLUSH_BYTES: u64 = 8 << 20;

/// What a file holds. Each module of `disk` explains its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Rows,
    Directory,
    Nodes,
    Lists,
    ListsWide,
    Members,
    MembersWide,
    Written,
    Past,
    Marks,
    Versions,
    Changes,
}

const KINDS: [(Kind, &str); 12] = [
    (Kind::Rows, "rows"),
    (Kind::Directory, "directory"),
    (Kind::Nodes, "nodes"),
    (Kind::Lists, "lists"),
    (Kind::ListsWide, "lists-wide"),
    (Kind::Members, "members"),
    (Kind::MembersWide, "members-wide"),
    (Kind::Written, "written"),
    (Kind::Past, "past"),
    (Kind::Marks, "marks"),
    (Kind::Versions, "versions"),
    (Kind::Changes, "changes"),
];

impl Kind {
    /// The kind of a file, if it has one of our names. Such a name cannot lead out of a folder.
    pub fn of(name: &str) -> Option<Self> {
        let (word, numbers) = name.split_once('.')?;
        let (epoch, serial) = numbers.split_once('.')?;
        let is_number = |text: &str| text.len() <= 20 && text.parse::<u64>().is_ok();
        let known = KINDS.iter().find(|(_, known)| *known == word)?;
        (is_number(epoch) && is_number(serial)).then_some(known.0)
    }
}

/// One file of a replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    /// Its name in the replica's folder.
    pub name: String,
    /// Its length, never zero.
    pub bytes: u64,
    /// The XXH3-64 of all of it.
    pub checksum: u64,
}

impl FileEntry {
    /// Reads the file in `dir` to see that it is whole.
    pub fn verify(&self, dir: &Path) -> Result<(), StoreError> {
        self.read(dir, &mut |_| Ok(()))
    }

    pub(crate) fn is(&self, kind: Kind) -> bool {
        Kind::of(&self.name) == Some(kind)
    }

    /// Opens the file, which must be there and of the right length.
    pub(crate) fn open(&self, dir: &Path) -> Result<File, StoreError> {
        let path = dir.join(&self.name);
        let file = File::open(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Damage::new(&path, "it is missing").into(),
            _ => StoreError::at(&path)(error),
        })?;
        let found = file.metadata().map_err(StoreError::at(&path))?.len();
        if found != self.bytes {
            return Err(Damage::new(&path, format!("{found} bytes, not {}", self.bytes)).into());
        }
        Ok(file)
    }

    /// Hands over the file piece by piece. The pieces are known to be right only once this succeeds.
    pub(crate) fn read(
        &self,
        dir: &Path,
        each: &mut dyn FnMut(&[u8]) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (mut file, path) = (self.open(dir)?, dir.join(&self.name));
        let (mut hasher, mut left) = (Xxh3Default::new(), self.bytes);
        let mut buffer = vec![0; left.min(256 << 10) as usize];
        while left > 0 {
            let length = left.min(buffer.len() as u64);
            let piece = &mut buffer[..length as usize];
            file.read_exact(piece).map_err(|error| Damage::new(&path, error))?;
            hasher.update(piece);
            each(piece)?;
            left -= length;
        }
        if hasher.digest() != self.checksum {
            return Err(Damage::new(&path, "its checksum is wrong").into());
        }
        Ok(())
    }
}

/// Ties checksums to a file and a place in it, so that right bytes in the wrong place fail too.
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
    /// Stands for the graph and the partition.
    identity: u64,
}

impl Folder {
    pub fn new(dir: &Path, schema: &Schema, partition: PartitionId) -> Self {
        Self { dir: dir.to_owned(), identity: mix(schema.graph.0) ^ u64::from(partition.0) }
    }

    pub fn salt(&self, name: &str) -> Salt {
        Salt(xxh3_64_with_seed(name.as_bytes(), self.identity) as u32)
    }

    /// Maps a file; one that was left out reads as empty.
    pub fn map(&self, entry: Option<&FileEntry>) -> Result<MappedFile, StoreError> {
        let Some(entry) = entry else {
            return Ok(MappedFile {
                mapping: Mapping::default(),
                salt: Salt(0),
                path: self.dir.clone(),
            });
        };
        let path = self.dir.join(&entry.name);
        let mapping = Mapping::new(&entry.open(&self.dir)?, entry.bytes as usize);
        let mapping = mapping.map_err(StoreError::at(&path))?;
        Ok(MappedFile { mapping, salt: self.salt(&entry.name), path })
    }

    /// Removes the files with our kind of name that are not `needed`.
    pub fn sweep(&self, needed: impl Fn(&str) -> bool) -> Result<(), StoreError> {
        for file in fs::read_dir(&self.dir).map_err(StoreError::at(&self.dir))? {
            let file = file.map_err(StoreError::at(&self.dir))?;
            if file
                .file_name()
                .to_str()
                .is_some_and(|name| Kind::of(name).is_some() && !needed(name))
            {
                fs::remove_file(file.path()).map_err(StoreError::at(&file.path()))?;
            }
        }
        Ok(())
    }
}

/// A file to read in place.
pub(crate) struct MappedFile {
    pub mapping: Mapping,
    pub salt: Salt,
    path: PathBuf,
}

impl MappedFile {
    #[cold]
    #[inline(never)]
    pub fn damage_at(&self, offset: usize) -> Damage {
        Damage::new(&self.path, format!("the checksum fails at byte {offset}"))
    }
}

/// The files that one import, checkpoint or fold makes.
#[derive(Clone)]
pub(crate) struct FileSet {
    pub folder: Folder,
    pub epoch: Epoch,
    /// Tells apart sets of one epoch, and a second try from the first.
    pub serial: u64,
    /// Whether each file is fsynced as it is finished.
    pub durable: bool,
}

impl FileSet {
    pub fn create(&self, kind: Kind) -> FileWriter {
        let (_, word) =
            KINDS.iter().find(|(known, _)| *known == kind).expect("every kind has a name");
        let name = format!("{word}.{}.{}", self.epoch, self.serial);
        FileWriter {
            salt: self.folder.salt(&name),
            path: self.folder.dir.join(&name),
            entry: FileEntry { name, bytes: 0, checksum: 0 },
            file: None,
            buffer: Vec::new(),
            hasher: Box::default(),
            durable: self.durable,
        }
    }
}

/// Writes a huge page at a time, which is what makes the kernel cache, and later map, the file in them.
pub(crate) struct FileWriter {
    pub salt: Salt,
    pub path: PathBuf,
    entry: FileEntry,
    file: Option<File>,
    buffer: Vec<u8>,
    hasher: Box<Xxh3Default>,
    durable: bool,
}

impl FileWriter {
    #[inline]
    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), StoreError> {
        while let Some((fits, rest)) = bytes.split_at_checked(HUGE_PAGE_BYTES - self.buffer.len()) {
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
            files.push(FileEntry { checksum: self.hasher.digest(), ..self.entry });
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
        self.entry.bytes += self.buffer.len() as u64;
        self.buffer.clear();
        if self.durable && self.entry.bytes.is_multiple_of(FLUSH_BYTES) {
            file.sync_data()?;
        }
        Ok(())
    }
}
