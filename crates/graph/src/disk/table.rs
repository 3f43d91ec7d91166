//! An array on disk in which every cache line checks itself.
//!
//! A line is as many records as fit in 60 bytes, and their CRC. Fetching a record fetches its line, so
//! checking it costs eight instructions and no further miss.

use std::marker::PhantomData;
use std::ops::Range;
use std::path::Path;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::folder::{FileEntry, FileWriter, MappedFile};
use crate::machine::{LINE_BYTES, crc};
use crate::{Damage, StoreError};

const PAYLOAD_BYTES: usize = LINE_BYTES - 4;

/// Plain bytes, at most 60 of them. A table's last line is padded with records of zeros.
pub(crate) trait Record: FromBytes + IntoBytes + Immutable + Copy {
    const PER_LINE: u64 = (PAYLOAD_BYTES / size_of::<Self>()) as u64;
}

impl<T: FromBytes + IntoBytes + Immutable + Copy> Record for T {}

pub(crate) struct Table<T> {
    file: MappedFile,
    records: PhantomData<T>,
}

impl<T: Record> Table<T> {
    pub fn new(file: MappedFile) -> Self {
        Self { file, records: PhantomData }
    }

    /// How many records there are, with the padding.
    pub fn capacity(&self) -> u64 {
        (self.file.mapping.len() / LINE_BYTES) as u64 * T::PER_LINE
    }

    /// Lets what has been read so far leave memory.
    pub fn release(&self) {
        self.file.mapping.release();
    }

    #[inline(always)]
    pub fn prefetch(&self, index: u64) {
        self.file.mapping.prefetch(((index / T::PER_LINE) as usize).wrapping_mul(LINE_BYTES));
    }

    #[inline(always)]
    pub fn get(&self, index: u64) -> Result<T, Damage> {
        self.field(index, 0)
    }

    /// Appends a stretch of records, checking each line once.
    #[inline]
    pub fn read(&self, mut indices: Range<u64>, out: &mut Vec<T>) -> Result<(), Damage> {
        while !indices.is_empty() {
            let first = indices.start % T::PER_LINE;
            let count = (indices.end - indices.start).min(T::PER_LINE - first);
            let line: [u8; PAYLOAD_BYTES] = self.field(indices.start - first, 0)?;
            let records = line[first as usize * size_of::<T>()..].chunks_exact(size_of::<T>());
            let record = |bytes| T::read_from_bytes(bytes).expect("it has a record's size");
            out.extend(records.take(count as usize).map(record));
            indices.start += count;
        }
        Ok(())
    }

    /// One field of a record, by its offset.
    #[inline(always)]
    pub fn field<F: FromBytes>(&self, index: u64, offset: usize) -> Result<F, Damage> {
        let line = (index / T::PER_LINE) as usize;
        let offset = (index % T::PER_LINE) as usize * size_of::<T>() + offset;
        match self.file.mapping.checked(line, offset, self.file.salt.seed(line)) {
            Some(field) => Ok(field),
            None => Err(self.file.damage_at(line.wrapping_mul(LINE_BYTES))),
        }
    }
}

pub(crate) struct TableWriter<T> {
    file: FileWriter,
    /// The line being filled.
    line: [u64; 8],
    count: u64,
    records: PhantomData<T>,
}

impl<T: Record> TableWriter<T> {
    pub fn new(file: FileWriter) -> Self {
        Self { file, line: [0; 8], count: 0, records: PhantomData }
    }

    pub fn path(&self) -> &Path {
        &self.file.path
    }

    /// How many records have been pushed.
    pub fn count(&self) -> u64 {
        self.count
    }

    #[inline]
    pub fn push(&mut self, record: T) -> Result<(), StoreError> {
        let offset = (self.count % T::PER_LINE) as usize * size_of::<T>();
        self.line.as_mut_bytes()[offset..][..size_of::<T>()].copy_from_slice(record.as_bytes());
        self.count += 1;
        if self.count.is_multiple_of(T::PER_LINE) { self.seal() } else { Ok(()) }
    }

    #[inline]
    pub fn extend(&mut self, records: &[T]) -> Result<(), StoreError> {
        records.iter().try_for_each(|&record| self.push(record))
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        if !self.count.is_multiple_of(T::PER_LINE) {
            self.seal()?;
        }
        self.file.finish(files)
    }

    fn seal(&mut self) -> Result<(), StoreError> {
        let seed = self.file.salt.seed(((self.count - 1) / T::PER_LINE) as usize);
        let mut line = std::mem::take(&mut self.line);
        line[7] |= u64::from(crc::line(seed, |at| line[at])) << 32;
        self.file.write(line.as_bytes())
    }
}
