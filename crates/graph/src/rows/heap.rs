//! The allocator of the [index](super::index)'s pages of versions.
//!
//! A page has room for one, two, four or eight records, and one that is freed waits for another node that
//! needs that size or less. That alone would keep the memory of the longest histories there have ever been.
//! So the records are divided into *chunks*, and once many have been freed, the sparsest chunks are
//! *emptied*: their remaining pages are moved elsewhere, and their memory goes back to the kernel.

use std::ops::Range;

/// A full page has `1 << PAGE_BITS` records. Their times fill one cache line.
pub(super) const PAGE_BITS: u32 = 3;
pub(super) const PAGE: u32 = 1 << PAGE_BITS;

/// A record's number has this many bits. That is eight times the 2^30 versions that a table may hold.
pub(super) const RECORD_BITS: u32 = 33;

/// A chunk has this many records, which take 2 MiB without their times.
pub(super) const CHUNK: u64 = 1 << 17;
/// A chunk is sparse if it has freed more than its size divided by this.
const SPARSE_SHARE: u64 = 4;
/// Emptying is due once it would give back a chunk, and the whole heap divided by this.
const GAIN_SHARE: u64 = 8;
/// The pages that are moved at one time take up to a chunk, or the whole heap divided by this. Until
/// their readers have finished, they take that memory twice.
const MOVED_SHARE: u64 = 16;
/// The same for the histories that are pruned at one time.
const PRUNED_SHARE: u64 = 32;

/// Some consecutive records. `room` is a power of two up to [`PAGE`], and `start` is a multiple of it.
#[derive(Clone, Copy)]
pub(super) struct Page {
    pub start: u64,
    pub room: u32,
}

impl Page {
    fn chunk(self) -> usize {
        (self.start / CHUNK) as usize
    }
}

#[derive(Clone, Copy, Default)]
struct Chunk {
    /// This many records, from its first on, have been given to pages. With none it takes no memory.
    given: u64,
    /// How many of those are free again.
    freed: u64,
    /// Whether it gets no new pages, and is given back once it has none left.
    is_emptying: bool,
}

/// Knows which records are free.
#[derive(Default)]
pub(super) struct Heap {
    chunks: Vec<Chunk>,
    /// The chunk that a page is added to if there is no free one.
    open: Option<usize>,
    /// At `k`, the starts of free pages of `2^k` records. None is in a chunk that is being emptied.
    free: [Vec<u64>; PAGE_BITS as usize + 1],
}

impl Heap {
    /// Takes the beginning of the smallest free page that is large enough, and leaves the rest of it free.
    pub fn allocate(&mut self, room: u32) -> Page {
        let size = room.ilog2() as usize;
        let free = (size..self.free.len()).find_map(|size| Some((size, self.free[size].pop()?)));
        let (found, start) = free.unwrap_or_else(|| (PAGE_BITS as usize, self.add_free_page()));
        (size..found).for_each(|rest| self.free[rest].push(start + (1 << rest)));
        let page = Page { start, room };
        self.chunks[page.chunk()].freed -= u64::from(room);
        page
    }

    /// Finds a full page that takes no memory yet, and returns its start.
    fn add_free_page(&mut self) -> u64 {
        let open = self.open.filter(|&open| self.chunks[open].given < CHUNK);
        let open = open.or_else(|| self.chunks.iter().position(|chunk| chunk.given == 0));
        let open = open.unwrap_or_else(|| {
            self.chunks.push(Chunk::default());
            self.chunks.len() - 1
        });
        assert!((open as u64) < (1 << RECORD_BITS) / CHUNK, "writes are refused long before");
        self.open = Some(open);
        let (chunk, page) = (&mut self.chunks[open], u64::from(PAGE));
        (chunk.given, chunk.freed) = (chunk.given + page, chunk.freed + page);
        open as u64 * CHUNK + chunk.given - page
    }

    /// Frees a page that no reader can be in any more.
    pub fn free(&mut self, page: Page) {
        self.chunks[page.chunk()].freed += u64::from(page.room);
        if !self.must_move(page) {
            self.free[page.room.ilog2() as usize].push(page.start);
        }
    }

    /// Whether [`Heap::begin_emptying`] would give back a useful amount of memory. It never is while
    /// other chunks are being emptied, so a slow reader cannot make the moved pages pile up.
    pub fn is_emptying_due(&self) -> bool {
        self.gain() > 0 && !self.chunks.iter().any(|chunk| chunk.is_emptying)
    }

    /// How many records emptying will give back. It is zero while they are too few for that.
    pub fn gain(&self) -> u64 {
        let gain: u64 = self.sparse().map(|at| self.chunks[at].freed).sum();
        if gain >= CHUNK.max(self.records() / GAIN_SHARE) { gain } else { 0 }
    }

    fn sparse(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|&at| self.chunks[at].freed > CHUNK / SPARSE_SHARE)
    }

    /// Chooses the sparsest chunks. The caller must then move every page that [`Heap::must_move`].
    pub fn begin_emptying(&mut self) {
        let in_use = |chunk: &Chunk| chunk.given - chunk.freed;
        let mut sparse = Vec::from_iter(self.sparse());
        sparse.sort_by_key(|&at| in_use(&self.chunks[at]));
        let mut movable = CHUNK.max(self.records() / MOVED_SHARE);
        for at in sparse {
            let Some(left) = movable.checked_sub(in_use(&self.chunks[at])) else { break };
            (movable, self.chunks[at].is_emptying) = (left, true);
        }
        self.open = self.open.filter(|&open| !self.chunks[open].is_emptying);
        for starts in &mut self.free {
            starts.retain(|start| !self.chunks[(start / CHUNK) as usize].is_emptying);
            starts.shrink_to_fit();
        }
    }

    /// Whether a page lies in a chunk that is being emptied.
    pub fn must_move(&self, page: Page) -> bool {
        self.chunks[page.chunk()].is_emptying
    }

    /// Calls `give_back` with each run of records whose chunks have been emptied, and then counts those
    /// as unused.
    pub fn end_emptying(&mut self, mut give_back: impl FnMut(Range<u64>)) {
        let is_empty = |chunk: &Chunk| chunk.is_emptying && chunk.freed == chunk.given;
        // Chunks do not begin with a page, and the kernel fills a huge page again if any of it is left.
        let is_unused = |chunk: &Chunk| is_empty(chunk) || chunk.given == 0;
        let mut end = 0;
        for run in self.chunks.chunk_by_mut(|a, b| is_unused(a) == is_unused(b)) {
            let start = end;
            end += run.len() as u64 * CHUNK;
            if run.iter().any(is_empty) {
                give_back(start..end);
                run.fill(Chunk::default());
            }
        }
    }

    /// How many records pruning may give to new pages before it waits for the old ones to be freed.
    pub fn most_copied_records(&self) -> u64 {
        CHUNK.max(self.records() / PRUNED_SHARE)
    }

    /// How many records take memory, whether or not they are free.
    pub fn records(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.given).sum()
    }
}
