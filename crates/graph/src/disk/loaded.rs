//! A file that was read whole into memory, and checked once on the way.
//!
//! It is copied into anonymous memory and not mapped, so the kernel never reads it from the disk again,
//! and reads need no checksum. The checksum is kept, so that damage to the memory can be found.

use std::io::{self, Read};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::folder::{FileEntry, drop_from_cache};
use crate::lists::weights::{Column, Sum, sums_bytes};
use crate::machine::{Mapping, prefetch};
use crate::{Damage, StoreError};

/// Zeros after the file's end, so that ten words can be read from any byte of it.
pub(crate) const PADDING: usize = 80;

/// This much is read at a time, so that it is still in the processor's cache when it is checked.
const PIECE_BYTES: usize = 256 << 10;

pub(crate) struct Loaded {
    memory: Mapping,
    checksum: u64,
    /// If it has entries with weights, the [sums](crate::lists::weights) of those.
    sums: Option<Box<Self>>,
}

impl Loaded {
    /// Reads a file in `dir`. An empty file is never written or listed in the manifest, so `None` gives
    /// no bytes.
    pub fn read(dir: &Path, entry: Option<&FileEntry>) -> Result<Self, StoreError> {
        Self::read_telling(dir, entry, &|_| ())
    }

    /// As [`Loaded::read`], and tells `filled` each number of bytes of memory that it has filled.
    pub fn read_telling(
        dir: &Path,
        entry: Option<&FileEntry>,
        filled: &dyn Fn(usize),
    ) -> Result<Self, StoreError> {
        let Some(entry) = entry else {
            return Self::filled(0, |_| ()).map_err(StoreError::at(dir));
        };
        let (mut file, path) = (entry.open(dir)?, dir.join(&entry.name));
        let bytes = entry.bytes as usize;
        let mut memory = Mapping::new(bytes + PADDING).map_err(StoreError::at(&path))?;
        let mut hasher = Xxh3Default::new();
        for piece in memory[..bytes].chunks_mut(PIECE_BYTES) {
            file.read_exact(piece).map_err(|error| Damage::new(&path, error))?;
            hasher.update(piece);
            filled(piece.len());
        }
        if hasher.digest() != entry.checksum {
            return Err(Damage::new(&path, "its checksum is wrong").into());
        }
        // The kernel's copy of the file would only double the memory.
        drop_from_cache(&file);
        Ok(Self { memory, checksum: entry.checksum, sums: None })
    }

    /// Makes this many bytes that no file holds. `fill` is given them as zeros, with the padding after them.
    pub fn filled(bytes: usize, fill: impl FnOnce(&mut [u8])) -> io::Result<Self> {
        let mut memory = Mapping::new(bytes + PADDING)?;
        fill(&mut memory);
        Ok(Self { checksum: xxh3_64(&memory[..bytes]), memory, sums: None })
    }

    /// Makes a part of the file at `path`, of about the `likely` size. `fill` is given the `most` that it can be, as
    /// zeros, and returns how much of that it has used.
    pub fn filled_up_to(
        [likely, most]: [usize; 2],
        path: &Path,
        fill: impl FnOnce(&mut [u8]) -> Result<usize, Damage>,
    ) -> Result<Self, StoreError> {
        let mut memory =
            Mapping::with_huge_pages(most + PADDING, likely).map_err(StoreError::at(path))?;
        let bytes = fill(&mut memory[..most])?;
        memory.truncate(bytes + PADDING);
        Ok(Self { checksum: xxh3_64(&memory[..bytes]), memory, sums: None })
    }

    /// Adds the sums of the weights that its `entries` have, in the `column` of its bytes.
    pub fn with_sums(self, entries: u64, column: impl FnOnce(&[u8]) -> Column) -> io::Result<Self> {
        let bytes = sums_bytes(entries) as usize;
        let fill = |sums: &mut [u8]| {
            column(self.padded()).add_up(entries, sums[..bytes].as_chunks_mut().0)
        };
        Ok(Self { sums: Some(Self::filled(bytes, fill)?.into()), ..self })
    }

    #[inline(always)]
    pub fn sums(&self) -> &[Sum] {
        self.sums.as_ref().map_or(&[], |it| it.numbers())
    }

    /// The memory that it takes, with its sums.
    pub fn memory_bytes(&self) -> u64 {
        (self.bytes().len() + size_of_val(self.sums())) as u64
    }

    /// Whether the bytes are still those that were read or made.
    pub fn is_intact(&self) -> bool {
        xxh3_64(self.bytes()) == self.checksum && self.sums.as_ref().is_none_or(|it| it.is_intact())
    }

    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        &self.memory[..self.memory.len() - PADDING]
    }

    /// The file, and enough zeros after it to read ten words from its end.
    #[inline(always)]
    pub fn padded(&self) -> &[u8] {
        &self.memory
    }

    /// The file as little-endian numbers of `N` bytes.
    #[inline(always)]
    pub fn numbers<const N: usize>(&self) -> &[[u8; N]] {
        self.bytes().as_chunks().0
    }

    /// The eight bytes from `offset` on, which must be inside the file.
    #[inline(always)]
    pub fn word_at(&self, offset: usize) -> u64 {
        u64::from_le_bytes(*self.memory[offset..].first_chunk().expect("the file is padded"))
    }

    #[inline(always)]
    pub fn prefetch(&self, offset: usize) {
        prefetch(self.memory.as_ptr().wrapping_add(offset));
    }
}
