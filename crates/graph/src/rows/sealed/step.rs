//! Sealed steps on disk.
//!
//! A step has one file `sealed-slots`, with a bit for each slot, and one or more `sealed`, which are
//! [files of rows](crate::rows::file) with a version for each of those bits. A table's one file `sealed-steps`
//! lists its steps. A [span](super::span) counts as one step, and has two more files.
//!
//! Within a step, a version is known by its *key*. That is its slot or, in a span, its location.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use super::bitmap::{Bitmap, BitmapWriter};
use super::span::{Span, SpanWriter};
use crate::disk::folder::{FileEntry, FileSet, Folder, Kind};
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
    /// The first time for which none of its versions is the answer. A step of `--row-step` begins there.
    pub end: Time,
    /// Before this epoch none of its versions had been replaced, so earlier epochs do not need it.
    pub first_reader: Epoch,
    /// The latest epoch among its versions.
    pub newest: Epoch,
    /// The name of its bitmap, then those of a span's index, and then those of its files of rows.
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

/// One step, open for reading.
pub(in crate::rows) struct SealedStep {
    pub listed: Listed,
    pub slots: Bitmap,
    pub span: Option<Span>,
    pub files: Vec<Arc<RowFile>>,
    /// The epoch at which it was sealed, unless its files are gone. Those of its rows may have been written again since.
    pub sealed_at: Option<Epoch>,
    /// A sample of the recent reads as of the times that lead to this step first.
    pub reads: AtomicU32,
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
        let (bitmap, rest) = named.split_first().ok_or_else(wrong)?;
        let (index, rows) = match rest.split_first_chunk() {
            Some((index @ [first, _], rows)) if first.is(Kind::SealedFirsts) => {
                (Some(*index), rows)
            }
            _ => (None, rest),
        };
        let slots = Bitmap::read(&folder.dir, bitmap, manifest.slots().into())?;
        let shape = Shape::new(manifest.schema.row_bytes(), true);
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
        let read = |index| Span::read(folder, index, listed.end, (&slots, end));
        let span = index.map(read).transpose()?;
        if span.is_none() && end != slots.count() {
            return Err(wrong().into());
        }
        let sealed_at = Some(bitmap.set().epoch);
        Ok(Self { listed: listed.clone(), slots, span, files, sealed_at, reads: 0.into() })
    }

    /// What takes its place once its files are gone.
    pub fn emptied(&self) -> Self {
        let listed = Listed { files: Vec::new(), ..self.listed };
        let (slots, span, files, reads) = Default::default();
        Self { listed, slots, span, files, sealed_at: None, reads }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn versions(&self) -> u32 {
        self.files.last().map_or(0, |file| file.locations.end)
    }

    /// The keys of the versions of one of its slots that end after a time, which is before its own end.
    pub fn keys_after(&self, slot: u32, time: Time) -> Range<u32> {
        let in_span =
            |span: &Span| span.after(span.versions(span.rank(&self.slots, slot)), time, 0);
        self.span.as_ref().map_or(slot..slot + 1, in_span)
    }

    /// The slot and the key of each version, from a location on.
    pub fn keys_from(&self, first: Location) -> impl Iterator<Item = (u32, u32)> {
        let rank = self.span.as_ref().map_or(first, |span| span.rank_at(first));
        self.slots.members_from(rank).flat_map(move |slot| {
            let Range { start, end } = self.keys_after(slot, Time::MIN);
            let start = if self.span.is_some() { start.max(first) } else { start };
            (start..end).map(move |key| (slot, key))
        })
    }

    pub fn slot_of(&self, key: u32) -> u32 {
        self.span.as_ref().map_or(key, |span| self.slots.select(span.rank_at(key)))
    }

    /// The first time for which a version is not the answer.
    pub fn end_of(&self, key: u32) -> Time {
        self.span.as_ref().map_or(self.listed.end, |span| span.end(key))
    }

    #[inline]
    pub fn location_of(&self, key: u32) -> Location {
        if self.span.is_some() { key } else { self.slots.rank(key) }
    }

    pub fn locate(&self, key: u32) -> (&RowFile, Location) {
        let location = self.location_of(key);
        (file_at(&self.files, location), location)
    }

    /// The memory that it takes to find its versions.
    pub fn index_bytes(&self) -> u64 {
        self.slots.bytes() + self.span.as_ref().map_or(0, Span::bytes)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.entry.bytes).sum()
    }

    pub fn is_intact(&self) -> bool {
        self.is_empty()
            || (self.slots.is_intact()
                && self.span.as_ref().is_none_or(|it| it.is_intact(&self.slots)))
    }
}

/// Writes the files of one step.
pub(in crate::rows) struct StepWriter {
    listed: Listed,
    file_bytes: u64,
    slots: BitmapWriter,
    span: Option<SpanWriter>,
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
            slots: BitmapWriter::new(set.create(Kind::SealedSlots)),
            span: None,
            rows: RowFileWriter::new(set.create(Kind::Sealed), shape),
            full: Vec::new(),
        }
    }

    /// Makes it a span, of the versions that end after a time.
    pub fn spanning(self, after: Time, set: &FileSet) -> Self {
        Self { span: Some(SpanWriter::new(after, self.listed.end, set)), ..self }
    }

    /// Adds the next version, which has this `end`. `first_reader` is the first readable epoch that has its successor.
    pub fn push(
        &mut self,
        (key, cell): (Key, Cell),
        (end, first_reader): (Time, Epoch),
        next_set: &mut dyn FnMut() -> FileSet,
    ) -> Result<(), StoreError> {
        let is_new = self.slots.push(key.slot)?;
        match &mut self.span {
            Some(span) => span.push(end, is_new)?,
            None => assert!(is_new && end == self.listed.end),
        }
        self.listed.first_reader = self.listed.first_reader.min(first_reader);
        self.listed.newest = self.listed.newest.max(key.stamp.epoch());
        if self.rows.bytes() >= self.file_bytes {
            let next = RowFileWriter::new(next_set().create(Kind::Sealed), self.rows.shape);
            self.full.extend(std::mem::replace(&mut self.rows, next).finish()?);
        }
        self.rows.push(key, cell)
    }

    /// Adds its files to `files`.
    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<Listed, StoreError> {
        let first = files.len();
        self.slots.finish(files)?;
        self.span.map_or(Ok(()), |span| span.finish(files))?;
        files.extend(self.full.into_iter().chain(self.rows.finish()?));
        Ok(Listed {
            files: files[first..].iter().map(|it| it.name.clone()).collect(),
            ..self.listed
        })
    }
}
