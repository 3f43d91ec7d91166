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
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::descriptor::Descriptor;
#[cfg(target_os = "linux")]
use super::descriptor::Permit;
use super::version::{Location, Stamp};
use crate::disk::folder::{FileEntry, FileWriter, Folder, Salt};
use crate::machine::HUGE_PAGE_BYTES;
#[cfg(target_os = "linux")]
use crate::machine::direct;
use crate::mix;
use crate::{Damage, Epoch, NodeId, StoreError};

const MAX_BLOCK_CELLS: usize = 4096;
/// Cells with at most this much between them are fetched by one direct read, of at most the second size.
/// A disk limits the number of its reads as well as their bytes.
#[cfg(target_os = "linux")]
const MAX_GAP_BYTES: u64 = 16 << 10;
pub(super) const MAX_RUN_BYTES: u64 = 256 << 10;
/// The largest gap on a disk that [is slow](is_disk_slow). Such a disk is usually one with a quota, to which
/// one read costs about as much as this many bytes.
pub(super) const SLOW_GAP_BYTES: u64 = 32 << 10;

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
    file: Descriptor,
    /// The same file, opened for direct I/O when rows first do not fit in memory.
    #[cfg(target_os = "linux")]
    direct: std::sync::OnceLock<Option<(Permit, direct::DirectFile)>>,
    salt: Salt,
    path: PathBuf,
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
        Ok(Self {
            entry,
            locations,
            shape,
            file: Descriptor::new(file),
            #[cfg(target_os = "linux")]
            direct: Default::default(),
            salt,
            path,
        })
    }

    /// Makes sure that readers can go on after the file has been deleted.
    pub fn keep_open(&self) -> Result<(), StoreError> {
        self.file.keep_open(&self.path).map_err(StoreError::at(&self.path))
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
        self.read_at(&mut bytes, self.offset(block.start) + within as u64)?;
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
        self.read_at(&mut bytes, self.offset(block.start) + self.cells_bytes(&block) as u64)?;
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

    /// Reads a cell if the kernel has it cached. Otherwise it starts the disk read without waiting for
    /// it, and returns false.
    fn read_or_request(&self, location: Location, cell: &mut [u8]) -> bool {
        #[cfg(target_os = "linux")]
        if let Some(file) = self.file.kept() {
            use rustix::io::{ReadWriteFlags, preadv2};
            let (offset, bytes) = (self.offset(location), cell.len());
            let buffers = &mut [std::io::IoSliceMut::new(cell)];
            if preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(bytes) {
                return true;
            }
            let bytes = std::num::NonZeroU64::new(bytes as u64);
            let _ = rustix::fs::fadvise(file, offset, bytes, rustix::fs::Advice::WillNeed);
        }
        let _ = (location, cell);
        false
    }

    /// Reads cells of one block, without checking them.
    pub fn read(&self, location: Location, cells: &mut [u8]) -> Result<(), Damage> {
        self.read_at(cells, self.offset(location))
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
        Damage::new(&self.path, problem)
    }

    fn offset(&self, location: Location) -> u64 {
        self.shape.offset(location - self.locations.start)
    }

    fn cells_bytes(&self, block: &Range<Location>) -> usize {
        block.len() * self.shape.cell_bytes
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<(), Damage> {
        let read = self.file.with(&self.path, |file| file.read_exact_at(bytes, offset));
        read.map_err(|error| self.damage(error))
    }
}

/// Whether direct reads have lately had to wait for each other.
pub(super) fn is_disk_slow() -> bool {
    #[cfg(target_os = "linux")]
    return direct::is_slow();
    #[cfg(not(target_os = "linux"))]
    false
}

/// Reads cells into their buffers, without checking them. All are requested before the first is
/// waited for.
///
/// With `is_direct` it bypasses the page cache where it can. Its share of a busy disk then depends on how
/// many `rows` the reader needs from the disk, counting these.
///
/// Returns how many reads it asked of the disk, which leaves out those that the page cache answered.
pub(super) fn read_cells(
    mut cells: Vec<(&RowFile, Location, &mut [u8])>,
    is_direct: bool,
    rows: usize,
) -> Result<u64, Damage> {
    let direct = if is_direct { read_directly(&mut cells, rows) } else { 0 };
    cells.retain_mut(|(file, location, cell)| !file.read_or_request(*location, cell));
    let reads = (direct + cells.len()) as u64;
    cells.into_iter().try_for_each(|(file, location, cell)| file.read(location, cell))?;
    Ok(reads)
}

/// Reads cells with direct I/O. Those that it could not read are left in `cells`. Returns its number of reads.
#[cfg(target_os = "linux")]
fn read_directly(cells: &mut Vec<(&RowFile, Location, &mut [u8])>, rows: usize) -> usize {
    cells.sort_unstable_by_key(|cell| (std::ptr::from_ref(cell.0), cell.1));
    let gap_bytes = if is_disk_slow() { SLOW_GAP_BYTES } else { MAX_GAP_BYTES };
    // Each read is for a run of cells, which begins at the index in `firsts`.
    let (mut reads, mut firsts) = (Vec::<(&_, Range<u64>)>::new(), Vec::new());
    for (at, (file, location, cell)) in cells.iter().enumerate() {
        let open = || Some((Permit::new()?, direct::DirectFile::open(&file.path)?));
        let Some((_, direct)) = file.direct.get_or_init(open) else { return 0 };
        let start = file.offset(*location);
        let end = start + cell.len() as u64;
        match reads.last_mut() {
            Some((last, run))
                if std::ptr::eq(*last, direct)
                    && start <= run.end + gap_bytes
                    && end <= run.start + MAX_RUN_BYTES =>
            {
                run.end = end;
            }
            _ => {
                reads.push((direct, start..end));
                firsts.push(at);
            }
        }
    }
    firsts.push(cells.len());
    direct::read_many(&reads, rows, |read, bytes| {
        for (file, location, cell) in &mut cells[firsts[read]..firsts[read + 1]] {
            let (within, cell) =
                (file.offset(*location) - reads[read].1.start, std::mem::take(cell));
            cell.copy_from_slice(&bytes[within as usize..][..cell.len()]);
        }
    });
    cells.retain(|cell| !cell.2.is_empty());
    reads.len()
}

#[cfg(not(target_os = "linux"))]
fn read_directly(_: &mut Vec<(&RowFile, Location, &mut [u8])>, _: usize) -> usize {
    0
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
