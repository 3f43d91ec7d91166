//! Sealed steps on disk.
//!
//! A step has one file `sealed-slots`, with a bit for each slot, and one or more `sealed`, which are
//! [files of rows](crate::rows::file) with a version for each of those bits. A table's one file `sealed-steps`
//! lists its steps.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use zerocopy::IntoBytes;

use super::bitmap::Bitmap;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Folder, Kind};
use crate::rows::file::{Cell, Key, RowFile, RowFileWriter, Shape};
use crate::rows::files::file_at;
use crate::rows::version::Location;
use crate::{Damage, Epoch, Manifest, StoreError, Time};

/// The contents of `sealed-steps`.
#[derive(Clone)]
pub(in crate::rows) struct Listing {
    /// Every step that ends at or before this time has been sealed.
    pub through: Time,
    /// No version that ends after this time has been left out or deleted.
    pub complete_from: Time,
    /// In order of time. A step in which no version ended is left out.
    pub steps: Vec<Listed>,
}

#[derive(Clone)]
pub(in crate::rows) struct Listed {
    /// The first time for which its versions are not the answer. It is a multiple of `--row-step`.
    pub end: Time,
    /// Before this epoch none of its versions had been replaced, so earlier epochs do not need it.
    pub first_reader: Epoch,
    /// The latest epoch among its versions.
    pub newest: Epoch,
    /// The name of its bitmap, and then those of its files of rows.
    pub files: Vec<String>,
}

shoal_wire::message! {
    Listing { 1: through, 2: complete_from, 3: steps }
    Listed { 1: end, 2: first_reader, 3: newest, 4: files }
}

impl Default for Listing {
    fn default() -> Self {
        Self { through: Time::MIN, complete_from: Time::MIN, steps: Vec::new() }
    }
}

impl Listing {
    pub fn read(dir: &Path, manifest: &Manifest) -> Result<Self, StoreError> {
        let Some(entry) = manifest.files_of(Kind::SealedSteps).next() else {
            return Ok(Self::default());
        };
        let mut bytes = Vec::new();
        entry.read(dir, &mut |piece| {
            bytes.extend_from_slice(piece);
            Ok(())
        })?;
        let is_sound = |it: &Self| {
            it.steps.is_sorted_by(|a, b| a.end < b.end)
                && it.steps.iter().all(|step| step.end <= it.through)
        };
        let listing = shoal_wire::decode(&bytes).ok().filter(is_sound);
        Ok(listing.ok_or_else(|| Damage::new(&dir.join(&entry.name), "it is no list of steps"))?)
    }

    /// Puts it in `files`, in place of any earlier one.
    pub fn write(&self, set: &FileSet, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        files.retain(|file| !file.is(Kind::SealedSteps));
        let mut file = set.create(Kind::SealedSteps);
        file.write(&shoal_wire::encode(self))?;
        file.finish(files)
    }
}

/// A change to the sealed steps that has been written, and takes effect once its manifest is committed.
#[must_use]
pub(crate) struct NewSteps {
    pub(in crate::rows) listing: Listing,
    pub(in crate::rows) added: Vec<Arc<SealedStep>>,
}

/// One step, open for reading. A location in its files is the rank of a slot in its bitmap.
pub(in crate::rows) struct SealedStep {
    pub listed: Listed,
    pub slots: Bitmap,
    pub files: Vec<Arc<RowFile>>,
    /// A sample of the recent reads as of the times that lead to this step first.
    pub reads: AtomicU32,
    slots_checksum: u64,
}

impl SealedStep {
    /// Opens some of the steps whose files a manifest names.
    pub fn open_all(
        folder: &Folder,
        manifest: &Manifest,
        listed: &[Listed],
    ) -> Result<Vec<Arc<Self>>, StoreError> {
        let entries = HashMap::from_iter(manifest.files.iter().map(|it| (it.name.as_str(), it)));
        listed.iter().map(|it| Self::open(folder, manifest, &entries, it).map(Arc::new)).collect()
    }

    fn open(
        folder: &Folder,
        manifest: &Manifest,
        entries: &HashMap<&str, &FileEntry>,
        listed: &Listed,
    ) -> Result<Self, StoreError> {
        let wrong = || Damage::new(&folder.dir, "the files of a sealed step do not agree");
        let named = listed.files.iter().map(|name| entries.get(name.as_str()).copied());
        let named: Vec<_> = named.collect::<Option<_>>().ok_or_else(wrong)?;
        let most_bytes = 8 * u64::from(manifest.slots().div_ceil(64));
        let fits = |(bitmap, _): &(&&FileEntry, _)| bitmap.bytes <= most_bytes;
        let (bitmap, rows) = named.split_first().filter(fits).ok_or_else(wrong)?;
        let mut words = vec![0_u64; bitmap.bytes.div_ceil(8) as usize];
        let mut unread = words.as_mut_bytes();
        bitmap.read(&folder.dir, &mut |piece| {
            unread.split_off_mut(..piece.len()).expect("it has room").copy_from_slice(piece);
            Ok(())
        })?;
        let (slots, shape) = (Bitmap::new(words), Shape::new(manifest.schema.row_bytes(), true));
        let (mut files, mut end) = (Vec::new(), 0);
        for &entry in rows {
            // The rows' own checksums would pass in another file of the same name.
            if !entry.was_ever_verified(&folder.dir) {
                entry.verify(&folder.dir)?;
            }
            let (start, count) = (end, entry.bytes / shape.version_bytes());
            end = Location::try_from(u64::from(start) + count).map_err(|_| wrong())?;
            files.push(Arc::new(RowFile::open(folder, entry, shape, start..end)?));
        }
        if end != slots.count() {
            return Err(wrong().into());
        }
        let (listed, slots_checksum) = (listed.clone(), bitmap.checksum);
        Ok(Self { listed, slots, files, reads: 0.into(), slots_checksum })
    }

    /// What takes its place once its files are gone.
    pub fn emptied(&self) -> Self {
        let listed = Listed { files: Vec::new(), ..self.listed };
        let (slots, files, reads, slots_checksum) = Default::default();
        Self { listed, slots, files, reads, slots_checksum }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Where the version of one of its slots is.
    pub fn locate(&self, slot: u32) -> (&RowFile, Location) {
        let location = self.slots.rank(slot);
        (file_at(&self.files, location), location)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.entry.bytes).sum()
    }

    pub fn is_intact(&self) -> bool {
        self.is_empty() || self.slots.is_intact(self.slots_checksum)
    }
}

/// Writes the files of one step.
pub(in crate::rows) struct StepWriter {
    listed: Listed,
    file_bytes: u64,
    slots: FileWriter,
    /// The number of the bitmap's first word that has not been written, and its bits so far.
    word: (u32, u64),
    rows: RowFileWriter,
    full: Vec<FileEntry>,
}

impl StepWriter {
    /// A file of rows ends at about `file_bytes`.
    pub fn new(end: Time, shape: Shape, file_bytes: u64, set: &FileSet) -> Self {
        let (first_reader, newest) = (Epoch(u64::MAX), Epoch::IMPORT);
        Self {
            listed: Listed { end, first_reader, newest, files: Vec::new() },
            file_bytes,
            slots: set.create(Kind::SealedSlots),
            word: (0, 0),
            rows: RowFileWriter::new(set.create(Kind::Sealed), shape),
            full: Vec::new(),
        }
    }

    /// Adds the version of a later slot. `first_reader` is the first readable epoch that has its successor.
    pub fn push(
        &mut self,
        (key, cell): (Key, Cell),
        first_reader: Epoch,
        next_set: &mut dyn FnMut() -> FileSet,
    ) -> Result<(), StoreError> {
        while self.word.0 < key.slot / 64 {
            self.slots.write(&self.word.1.to_le_bytes())?;
            self.word = (self.word.0 + 1, 0);
        }
        assert!(self.word.0 == key.slot / 64 && self.word.1 >> (key.slot % 64) == 0);
        self.word.1 |= 1 << (key.slot % 64);
        self.listed.first_reader = self.listed.first_reader.min(first_reader);
        self.listed.newest = self.listed.newest.max(key.stamp.epoch());
        if self.rows.bytes() >= self.file_bytes {
            let next = RowFileWriter::new(next_set().create(Kind::Sealed), self.rows.shape);
            self.full.extend(std::mem::replace(&mut self.rows, next).finish()?);
        }
        self.rows.push(key, cell)
    }

    /// Adds its files to `files`.
    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<Listed, StoreError> {
        let first = files.len();
        self.slots.write(&self.word.1.to_le_bytes())?;
        self.slots.finish(files)?;
        files.extend(self.full.into_iter().chain(self.rows.finish()?));
        Ok(Listed {
            files: files[first..].iter().map(|it| it.name.clone()).collect(),
            ..self.listed
        })
    }
}
