//! Feature rows on disk.
//!
//! A file is a series of blocks of about 2 MiB. A block holds *cells*, and then a *key* for each of
//! them. A cell is a node's id, one row and a checksum. A key says which version of which slot the cell
//! is, so opening a replica reads only the keys. The imported files of a graph without times need no
//! keys, since their cells are in the order of their slots.
//!
//! A cell's *location* is its number among the cells of all the replica's row files.
//!
//! These files are never mapped. Bytes are read into a buffer and checked there, once.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::version::{Location, Stamp};
use crate::disk::folder::{FileEntry, FileWriter, Folder, Salt};
use crate::disk::scattered::{self, ScatteredFile};
use crate::machine::HUGE_PAGE_BYTES;
use crate::mix;
use crate::{Damage, Epoch, NodeId, StoreError};

const MAX_BLOCK_CELLS: usize = 4096;

/// What a cell holds.
#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    pub id: NodeId,
    pub row: &'a [u8],
    /// A hash of the id and the row, from which the checksums on disk and in memory are both made.
    pub digest: u64,
}

impl<'a> Cell<'a> {
    pub fn new(id: NodeId, row: &'a [u8]) -> Self {
        Self { id, row, digest: xxh3_64(row) ^ mix(id.0 as u64) }
    }

    /// The cell that these bytes hold, and the checksum that is stored with it.
    fn decode(bytes: &'a [u8]) -> (Self, u64) {
        let (id, rest) = bytes.split_first_chunk().expect("a cell has an id");
        let (row, stored) = rest.split_last_chunk().expect("a cell has a checksum");
        (Self::new(NodeId(i64::from_le_bytes(*id)), row), u64::from_le_bytes(*stored))
    }
}

/// Which version a cell is.
#[derive(Clone, Copy)]
pub(super) struct Key {
    pub slot: u32,
    pub stamp: Stamp,
    pub time: i64,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct StoredKey {
    stamp: u64,
    time: i64,
    slot: u32,
    checksum: u32,
}

/// A checksum covers the graph, the partition, the file and the place in it, so a misplaced page fails too.
fn checksum(digest: u64, salt: Salt, index: u32) -> u64 {
    mix(digest ^ (u64::from(salt.seed(0)) << 32 | u64::from(index)))
}

impl StoredKey {
    fn new(Key { slot, stamp, time }: Key, salt: Salt, index: u32) -> Self {
        let digest = mix(mix(stamp.0) ^ time as u64).wrapping_add(mix(slot.into()));
        Self { stamp: stamp.0, time, slot, checksum: checksum(digest, salt, index) as u32 }
    }

    /// The key that these bytes hold, if they are the ones that were written in this place.
    fn decode(bytes: &[u8], salt: Salt, index: u32) -> Option<Key> {
        let stored = Self::read_from_bytes(bytes).expect("it has a key's size");
        let key = Key { slot: stored.slot, stamp: Stamp(stored.stamp), time: stored.time };
        (Self::new(key, salt, index).checksum == stored.checksum).then_some(key)
    }
}

/// The sizes of the cells, keys and blocks in one file.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub cell_bytes: usize,
    key_bytes: usize,
    block_cells: u32,
}

impl Shape {
    pub fn new(row_bytes: usize, has_keys: bool) -> Self {
        let cell_bytes = row_bytes + 16;
        let block_cells = (HUGE_PAGE_BYTES / cell_bytes).clamp(1, MAX_BLOCK_CELLS) as u32;
        let key_bytes = if has_keys { size_of::<StoredKey>() } else { 0 };
        Self { cell_bytes, key_bytes, block_cells }
    }

    /// The room that one version takes in a file.
    pub fn version_bytes(self) -> u64 {
        (self.cell_bytes + self.key_bytes) as u64
    }

    fn offset(self, index: u32) -> u64 {
        let within = index % self.block_cells;
        u64::from(index - within) * self.version_bytes()
            + u64::from(within) * self.cell_bytes as u64
    }
}

pub(super) struct RowFile {
    pub entry: FileEntry,
    /// The locations of its cells.
    pub locations: Range<Location>,
    shape: Shape,
    file: ScatteredFile,
    salt: Salt,
}

impl RowFile {
    pub fn open(
        folder: &Folder,
        entry: &FileEntry,
        shape: Shape,
        locations: Range<Location>,
    ) -> Result<Self, StoreError> {
        let (file, path) = (entry.open(&folder.dir)?, folder.dir.join(&entry.name));
        if locations.len() as u64 * shape.version_bytes() != entry.bytes {
            return Err(Damage::new(&path, "its length does not fit the width of the rows").into());
        }
        let (entry, salt) = (entry.clone(), Salt(entry.salt));
        Ok(Self { entry, locations, shape, file: ScatteredFile::new(file, path), salt })
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// Whether it says which version each cell is.
    pub fn has_keys(&self) -> bool {
        self.shape.key_bytes > 0
    }

    /// The locations in each block.
    pub fn blocks(&self) -> impl Iterator<Item = Range<Location>> + use<> {
        let (end, cells) = (self.locations.end, self.shape.block_cells);
        let starts = self.locations.clone().step_by(cells as usize);
        starts.map(move |start| start..end.min(start.saturating_add(cells)))
    }

    /// The locations in the block that has this one.
    pub fn block_at(&self, location: Location) -> Range<Location> {
        let start = location - (location - self.locations.start) % self.shape.block_cells;
        start..self.locations.end.min(start.saturating_add(self.shape.block_cells))
    }

    /// The key of one cell, checked.
    pub fn key(&self, location: Location) -> Result<Key, Damage> {
        let (block, mut bytes) = (self.block_at(location), [0; size_of::<StoredKey>()]);
        let within = self.cells_bytes(&block) + (location - block.start) as usize * bytes.len();
        self.file.read_at(&mut bytes, self.offset(block.start) + within as u64)?;
        let index = location - self.locations.start;
        StoredKey::decode(&bytes, self.salt, index)
            .ok_or_else(|| self.damage(format!("key {index} is wrong")))
    }

    /// The keys of a block, checked.
    pub fn keys(&self, block: Range<Location>) -> Result<Vec<Key>, Damage> {
        let indices = block.start - self.locations.start..block.end - self.locations.start;
        if self.shape.key_bytes == 0 {
            let stamp = Stamp::new(Epoch::IMPORT, 0);
            return Ok(block.map(|slot| Key { slot, stamp, time: i64::MIN }).collect());
        }
        let mut bytes = vec![0; block.len() * self.shape.key_bytes];
        self.file
            .read_at(&mut bytes, self.offset(block.start) + self.cells_bytes(&block) as u64)?;
        let key = |(index, bytes): (u32, &[u8])| {
            StoredKey::decode(bytes, self.salt, index)
                .ok_or_else(|| self.damage(format!("key {index} is wrong")))
        };
        indices.zip(bytes.chunks_exact(self.shape.key_bytes)).map(key).collect()
    }

    /// Reads the cells of a block into `buffer`, and checks them.
    pub fn cells<'a>(
        &self,
        block: Range<Location>,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Vec<Cell<'a>>, Damage> {
        buffer.resize(self.cells_bytes(&block), 0);
        self.read(block.start, buffer)?;
        let cells = block.zip(buffer.chunks_exact(self.shape.cell_bytes));
        cells.map(|(location, bytes)| self.check(location, bytes)).collect()
    }

    /// Reads cells of one block, without checking them.
    pub fn read(&self, location: Location, cells: &mut [u8]) -> Result<(), Damage> {
        self.file.read_at(cells, self.offset(location))
    }

    /// What the bytes of a cell hold, if they are the ones that were written at this location.
    pub fn check<'a>(&self, location: Location, bytes: &'a [u8]) -> Result<Cell<'a>, Damage> {
        let (cell, stored) = Cell::decode(bytes);
        let expected = checksum(cell.digest, self.salt, location - self.locations.start);
        if expected != stored {
            return Err(
                self.damage(format!("the checksum fails at byte {}", self.offset(location)))
            );
        }
        Ok(cell)
    }

    pub fn damage(&self, problem: impl ToString) -> Damage {
        self.file.damage(problem)
    }

    fn offset(&self, location: Location) -> u64 {
        self.shape.offset(location - self.locations.start)
    }

    fn cells_bytes(&self, block: &Range<Location>) -> usize {
        block.len() * self.shape.cell_bytes
    }
}

/// Reads cells into their buffers, without checking them, as [`scattered::read`] does.
pub(super) fn read_cells<'a>(
    cells: impl Iterator<Item = (&'a RowFile, Location, &'a mut [u8])>,
    is_direct: bool,
    rows: usize,
) -> Result<(), Damage> {
    let pieces = cells.map(|(file, location, cell)| (&file.file, file.offset(location), cell));
    scattered::read(pieces.collect(), is_direct, rows)
}

pub(super) struct RowFileWriter {
    file: FileWriter,
    pub shape: Shape,
    count: u32,
    /// The keys of the block that is being written.
    keys: Vec<StoredKey>,
}

impl RowFileWriter {
    pub fn new(file: FileWriter, shape: Shape) -> Self {
        Self { file, shape, count: 0, keys: Vec::new() }
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.count) * self.shape.version_bytes()
    }

    pub fn push(&mut self, key: Key, cell: Cell) -> Result<(), StoreError> {
        self.file.write(&cell.id.0.to_le_bytes())?;
        self.file.write(cell.row)?;
        self.file.write(&checksum(cell.digest, self.file.salt, self.count).to_le_bytes())?;
        if self.shape.key_bytes > 0 {
            self.keys.push(StoredKey::new(key, self.file.salt, self.count));
        }
        self.count += 1;
        if self.count.is_multiple_of(self.shape.block_cells) { self.end_block() } else { Ok(()) }
    }

    /// Completes the file, unless it is empty.
    pub fn finish(mut self) -> Result<Option<FileEntry>, StoreError> {
        let mut files = Vec::new();
        self.end_block()?;
        self.file.finish(&mut files)?;
        Ok(files.pop())
    }

    fn end_block(&mut self) -> Result<(), StoreError> {
        self.file.write(self.keys.as_bytes())?;
        self.keys.clear();
        Ok(())
    }
}
