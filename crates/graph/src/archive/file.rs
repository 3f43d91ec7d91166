//! One file of the archive: entries in order of key, which are read a block at a time.
//!
//! A file is a series of blocks of about 2 KiB, each of which ends with a checksum. In a block, an entry
//! has the differences of its key and its epoch from those of the entry before, and then its value. The
//! blocks are followed by the *index*, which has the first key and the end of each. Only the index is kept
//! in memory. Last come the greatest key, the number of blocks, and a checksum of these and the index.

use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::IntoBytes;

use crate::disk::descriptor::Descriptor;
use crate::disk::folder::{FileEntry, FileWriter, Folder, Salt};
use crate::{Damage, Epoch, StoreError};

/// A block ends with the first entry that brings it to this size.
pub(crate) const BLOCK_BYTES: u64 = 2 << 10;

/// The size of the three numbers at the end of a file.
const FOOTER_BYTES: u64 = 24;

/// A value, with its key and the epoch that added it.
pub(super) struct Entry<V> {
    pub key: u64,
    pub born: Epoch,
    pub value: V,
}

/// A checksum covers the graph, the partition, the file and the block's number. The index counts as the
/// block after the last.
fn checksum(bytes: &[u8], salt: Salt, block: usize) -> u64 {
    xxh3_64_with_seed(bytes, salt.seed(block).into())
}

pub(super) struct SortedWriter {
    file: FileWriter,
    block: Vec<u8>,
    index: Vec<[u64; 2]>,
    written: u64,
    /// The key and the epoch of the last entry.
    last: (u64, Epoch),
}

impl SortedWriter {
    pub fn new(file: FileWriter) -> Self {
        Self { file, block: Vec::new(), index: Vec::new(), written: 0, last: (0, Epoch(0)) }
    }

    /// Adds an entry whose key is greater than all before it.
    pub fn push(&mut self, entry: &Entry<Vec<u8>>) -> Result<(), StoreError> {
        let (mut key, mut born) = std::mem::replace(&mut self.last, (entry.key, entry.born));
        if self.block.is_empty() {
            self.index.push([entry.key, 0]);
            (key, born) = (0, Epoch(0));
        }
        let later = entry.born.0.wrapping_sub(born.0) as i64;
        let fields = (entry.key - key, later, serde_bytes::Bytes::new(&entry.value));
        self.block = postcard::to_extend(&fields, std::mem::take(&mut self.block))
            .expect("plain data always serializes");
        if self.block.len() as u64 >= BLOCK_BYTES { self.end_block() } else { Ok(()) }
    }

    /// Adds the file to `files`, unless it has no entry.
    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        if self.index.is_empty() {
            return Ok(());
        } else if !self.block.is_empty() {
            self.end_block()?;
        }
        let blocks = self.index.len();
        self.index.push([self.last.0, blocks as u64]);
        self.file.write(self.index.as_bytes())?;
        self.file.write(checksum(self.index.as_bytes(), self.file.salt, blocks).as_bytes())?;
        self.file.finish(files)
    }

    fn end_block(&mut self) -> Result<(), StoreError> {
        let number = self.index.len() - 1;
        self.block.extend(checksum(&self.block, self.file.salt, number).to_le_bytes());
        self.file.write(&self.block)?;
        self.written += self.block.len() as u64;
        self.index[number][1] = self.written;
        self.block.clear();
        Ok(())
    }
}

pub(super) struct SortedFile {
    pub entry: FileEntry,
    path: PathBuf,
    descriptor: Descriptor,
    salt: Salt,
    /// The first key and the end of each block, and then the greatest key and the number of blocks.
    index: Vec<[u64; 2]>,
    checksum: u64,
}

impl SortedFile {
    /// Reads and checks the index, and no block.
    pub fn open(folder: &Folder, entry: &FileEntry) -> Result<Self, StoreError> {
        let (file, path) = (entry.open(&folder.dir)?, folder.dir.join(&entry.name));
        let nonsense = || Damage::new(&path, "its index makes no sense");
        let read_end = |bytes: &mut [u8], before: u64| {
            let at = entry.bytes.checked_sub(bytes.len() as u64 + before).ok_or_else(nonsense)?;
            file.read_exact_at(bytes, at).map_err(|error| Damage::new(&path, error))
        };
        let mut footer = [0u64; 3];
        read_end(footer.as_mut_bytes(), 0)?;
        let [_, blocks, checksum] = footer;
        if !(1..=entry.bytes / BLOCK_BYTES + 1).contains(&blocks) {
            return Err(nonsense().into());
        }
        let mut index = vec![[0; 2]; blocks as usize + 1];
        read_end(index.as_mut_bytes(), 8)?;
        let of_blocks = &index[..blocks as usize];
        let is_sound = of_blocks.is_sorted_by(|a, b| a[0] < b[0] && a[1] < b[1])
            && of_blocks[of_blocks.len() - 1][1] == entry.bytes - FOOTER_BYTES - 16 * blocks;
        let (descriptor, salt) = (Descriptor::new(file), Salt(entry.salt));
        let file = Self { entry: entry.clone(), path, descriptor, salt, index, checksum };
        file.check_index()?;
        if is_sound { Ok(file) } else { Err(file.damage("its index makes no sense").into()) }
    }

    /// Checks the copy of the index that is in memory.
    pub fn check_index(&self) -> Result<(), Damage> {
        let found = checksum(self.index.as_bytes(), self.salt, self.blocks().len());
        if found == self.checksum { Ok(()) } else { Err(self.damage("its index has changed")) }
    }

    /// It holds no entry of a later epoch.
    pub fn epoch(&self) -> Epoch {
        self.entry.set().epoch
    }

    /// Its least and its greatest key.
    pub fn keys(&self) -> RangeInclusive<u64> {
        self.index[0][0]..=self.index[self.blocks().len()][0]
    }

    /// The first key of each block.
    pub fn first_keys(&self) -> impl Iterator<Item = u64> {
        self.blocks().iter().map(|block| block[0])
    }

    pub fn memory_bytes(&self) -> u64 {
        self.index.as_bytes().len() as u64
    }

    /// Calls `each` with the entries that have these keys, which must be ascending.
    pub fn find(&self, keys: &[u64], mut each: impl FnMut(Entry<&[u8]>)) -> Result<(), Damage> {
        let (first, last) = self.keys().into_inner();
        let keys = &keys[..keys.partition_point(|&key| key <= last)];
        let keys = &keys[keys.partition_point(|&key| key < first)..];
        let by_block = || keys.chunk_by(|&a, &b| self.block_of(a) == self.block_of(b));
        by_block().skip(1).for_each(|keys| self.prefetch(self.block_of(keys[0])));
        let mut buffer = Vec::new();
        for mut keys in by_block() {
            self.read_block(self.block_of(keys[0]), &mut buffer, |entry| {
                while keys.first().is_some_and(|&key| key < entry.key) {
                    keys = &keys[1..];
                }
                if keys.first() == Some(&entry.key) {
                    each(entry);
                }
                !keys.is_empty()
            })?;
        }
        Ok(())
    }

    /// Its entries in a range of keys, in order.
    pub fn entries(
        &self,
        keys: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Result<Entry<Vec<u8>>, Damage>> {
        let blocks = self.block_of(*keys.start())..=self.block_of(*keys.end());
        blocks.flat_map(move |block| {
            let mut entries = Vec::new();
            let read = self.read_block(block, &mut Vec::new(), |Entry { key, born, value }| {
                let entry = || Ok(Entry { key, born, value: value.to_vec() });
                entries.extend(keys.contains(&key).then(entry));
                true
            });
            entries.into_iter().chain(read.err().map(Err))
        })
    }

    fn blocks(&self) -> &[[u64; 2]] {
        &self.index[..self.index.len() - 1]
    }

    /// The only block that can have this key.
    fn block_of(&self, key: u64) -> usize {
        self.blocks().partition_point(|block| block[0] <= key).saturating_sub(1)
    }

    fn span(&self, block: usize) -> Range<u64> {
        block.checked_sub(1).map_or(0, |before| self.index[before][1])..self.index[block][1]
    }

    /// Has the kernel begin to read a block that it has not cached, so that the reads of one look-up overlap.
    fn prefetch(&self, block: usize) {
        #[cfg(target_os = "linux")]
        if let Some(file) = self.descriptor.kept() {
            let Range { start, end } = self.span(block);
            let bytes = std::num::NonZeroU64::new(end.saturating_sub(start));
            let _ = rustix::fs::fadvise(file, start, bytes, rustix::fs::Advice::WillNeed);
        }
        let _ = block;
    }

    /// Checks a block, and calls `each` with its entries until that returns false.
    fn read_block(
        &self,
        block: usize,
        buffer: &mut Vec<u8>,
        mut each: impl FnMut(Entry<&[u8]>) -> bool,
    ) -> Result<(), Damage> {
        let span = self.span(block);
        buffer.resize(span.end.min(self.entry.bytes).saturating_sub(span.start) as usize, 0);
        let read = self.descriptor.with(&self.path, |file| file.read_exact_at(buffer, span.start));
        read.map_err(|error| self.damage(error))?;
        let is_whole = |(bytes, sum): &(&[u8], &[u8; 8])| {
            checksum(bytes, self.salt, block) == u64::from_le_bytes(**sum)
        };
        let whole = buffer.split_last_chunk().filter(is_whole);
        let (mut left, _) = whole.ok_or_else(|| self.damage("a block's checksum is wrong"))?;
        let (mut key, mut born) = (0u64, Epoch(0));
        while !left.is_empty() {
            let (greater, later, value): (u64, i64, &[u8]);
            ((greater, later, value), left) =
                postcard::take_from_bytes(left).map_err(|error| self.damage(error))?;
            (key, born) = (key.wrapping_add(greater), Epoch(born.0.wrapping_add_signed(later)));
            if !each(Entry { key, born, value }) {
                break;
            }
        }
        Ok(())
    }

    fn damage(&self, problem: impl ToString) -> Damage {
        Damage::new(&self.path, problem)
    }
}
