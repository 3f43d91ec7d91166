//! Naming, writing and verifying the files of one replica.
//!
//! A file is called `KIND.EPOCH.SERIAL`, is written once, and means nothing until a manifest names it.
//! One that would be empty is left out.
//!
//! A file of rows is too large to be read whole at each start, so each row has a checksum of its own,
//! which covers the file's name. Epoch numbers are used again after a restore, so the name must tell
//! the files of two histories apart. [`next_serial`] sees to that.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::parity::{self, ParityWriter};
use crate::mix;
use crate::{Damage, Epoch, PartitionId, Schema, StoreError};

/// A file is written this much at a time, from a buffer that stays in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;

/// A durable file is flushed this often, so that no other fsync on the disk waits behind all of it.
const FLUSH_BYTES: u64 = 8 << 20;

/// What the name of a file's table of contents has before the name of the file.
pub(crate) const CONTENTS: &str = "contents.";

/// The prefixes of a file's *companions*, which lie beside it only to repair it. No manifest names them.
const COMPANIONS: [&str; 2] = [parity::PREFIX, CONTENTS];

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

/// What a file holds. The module that reads a kind explains it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Rows,
    Versions,
    Ids,
    Directory,
    Slots,
    Names,
    Timeline,
    Ahead,
    RowTimes,
    Starts,
    Neighbors,
    EdgeTimes,
    EdgeData,
    LateMarks,
    LateTimes,
    Members,
    PastStarts,
    PastDegrees,
    Log,
    Strings,
    NewStrings,
}

const KINDS: [(Kind, &str); 21] = [
    (Kind::Rows, "rows"),
    (Kind::Versions, "versions"),
    (Kind::Ids, "ids"),
    (Kind::Directory, "directory"),
    (Kind::Slots, "slots"),
    (Kind::Names, "names"),
    (Kind::Timeline, "timeline"),
    (Kind::Ahead, "ahead"),
    (Kind::RowTimes, "row-times"),
    (Kind::Starts, "starts"),
    (Kind::Neighbors, "neighbors"),
    (Kind::EdgeTimes, "edge-times"),
    (Kind::EdgeData, "edge-data"),
    (Kind::LateMarks, "late-marks"),
    (Kind::LateTimes, "late-times"),
    (Kind::Members, "members"),
    (Kind::PastStarts, "past-starts"),
    (Kind::PastDegrees, "past-degrees"),
    (Kind::Log, "log"),
    (Kind::Strings, "strings"),
    (Kind::NewStrings, "new-strings"),
];

impl Kind {
    /// The kinds of file that a stripe of neighbor lists is made of.
    pub const OF_STRIPE: [Self; 9] = [
        Self::Starts,
        Self::Neighbors,
        Self::EdgeTimes,
        Self::EdgeData,
        Self::LateMarks,
        Self::LateTimes,
        Self::Members,
        Self::PastStarts,
        Self::PastDegrees,
    ];

    /// The kind of a file, if its name is one that a replica uses. Such a name has no `/` or `..`, so
    /// it is safe to join to a path.
    pub fn of(name: &str) -> Option<Self> {
        parse(name).map(|(kind, _)| kind)
    }
}

/// What the names of the files of one [`FileSet`] have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileSetName {
    pub epoch: Epoch,
    pub serial: u64,
}

impl FileSetName {
    /// The name of the set's file of one kind.
    pub fn of(self, kind: Kind) -> String {
        let (_, word) =
            KINDS.iter().find(|(known, _)| *known == kind).expect("every kind has a name");
        format!("{word}.{}.{}", self.epoch, self.serial)
    }

    /// That file among `files`, unless it was left out.
    pub fn find(self, kind: Kind, files: &[FileEntry]) -> Option<&FileEntry> {
        let name = self.of(kind);
        files.iter().find(|file| file.name == name)
    }
}

/// The name of the file that a companion belongs to. Any other name is returned as it is.
fn main_name(name: &OsStr) -> Option<&str> {
    let name = name.to_str()?;
    Some(COMPANIONS.iter().find_map(|prefix| name.strip_prefix(prefix)).unwrap_or(name))
}

fn parse(name: &str) -> Option<(Kind, FileSetName)> {
    let (word, numbers) = name.split_once('.')?;
    let (epoch, serial) = numbers.split_once('.')?;
    let number = |text: &str| text.parse().ok().filter(|_| text.len() <= 20);
    let (kind, _) = KINDS.iter().find(|(_, known)| *known == word)?;
    Some((*kind, FileSetName { epoch: Epoch(number(epoch)?), serial: number(serial)? }))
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
shoal_wire::message! { FileEntry { 1: name, 2: bytes, 3: checksum } }

impl FileEntry {
    /// Reads the file in `dir` to see that it is whole.
    pub fn verify(&self, dir: &Path) -> Result<(), StoreError> {
        self.read(dir, &mut |_| Ok(()))
    }

    /// Like [`FileEntry::verify`], but reads the disk itself and not the kernel's cache of it. `goes_on`
    /// is told each amount read, and may sleep. If it returns false, this fails as interrupted.
    pub fn verify_on_disk(
        &self,
        dir: &Path,
        goes_on: &mut dyn FnMut(u64) -> bool,
    ) -> Result<(), StoreError> {
        drop_from_cache(&self.open(dir)?);
        self.read(dir, &mut |piece| match goes_on(piece.len() as u64) {
            true => Ok(()),
            false => Err(StoreError::at(dir)(io::ErrorKind::Interrupted.into())),
        })
    }

    /// The epoch in a file's name, if the name is one that a replica uses. The file holds no later write.
    pub fn epoch_in(name: &str) -> Option<Epoch> {
        parse(name).map(|(_, set)| set.epoch)
    }

    /// Whether a name in a folder is that of this file, of its parity or of its table of contents.
    pub fn goes_by(&self, name: &OsStr) -> bool {
        main_name(name) == Some(&self.name)
    }

    /// Links the file's parity and table of contents into another folder, as far as it has them.
    pub fn link_companions(&self, from: &Path, to: &Path) {
        for name in COMPANIONS.map(|prefix| format!("{prefix}{}", self.name)) {
            let _ = fs::hard_link(from.join(&name), to.join(&name));
        }
    }

    /// Whether it holds feature rows, and not lists or nodes.
    pub fn has_rows(&self) -> bool {
        self.is(Kind::Rows) || self.has_versions()
    }

    /// Whether it holds rows that were written, or older versions of imported ones.
    pub fn has_versions(&self) -> bool {
        self.is(Kind::Versions)
    }

    /// Whether it is a file of the replica's log.
    pub fn is_log(&self) -> bool {
        self.is(Kind::Log)
    }

    /// Whether it is one of the files of a stripe of neighbor lists.
    pub fn is_of_stripe(&self) -> bool {
        Kind::OF_STRIPE.into_iter().any(|kind| self.is(kind))
    }

    pub(crate) fn is(&self, kind: Kind) -> bool {
        Kind::of(&self.name) == Some(kind)
    }

    pub(crate) fn set(&self) -> FileSetName {
        parse(&self.name).map(|(_, set)| set).unwrap_or_default()
    }

    /// Whether another file of the same replica may have had this name. Earlier releases only counted in
    /// their serial numbers. The import's files are the same in every history.
    pub(crate) fn has_ambiguous_name(&self) -> bool {
        let FileSetName { epoch, serial } = self.set();
        epoch > Epoch::IMPORT && serial >> SERIAL_HASH_BITS == 0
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

    /// Passes the file's contents to the caller piece by piece. The checksum is compared only at the
    /// end, so the pieces can be trusted only once this succeeds.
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

/// Makes the kernel forget its copy of a file that has been synced, so that the next read is from the disk.
pub(crate) fn drop_from_cache(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    let _ = file;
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
    /// Whether each file is fsynced as it is finished, and gets its [parity].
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
            parity: self.durable.then(|| ParityWriter::new(&self.folder.dir, &name)),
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
    parity: Option<ParityWriter>,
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
            if let Some(parity) = self.parity {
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
        if let Some(parity) = &mut self.parity {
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
