//! The allocator of the [index](super::index)'s arrays of versions.
//!
//! An array has room for a power of two of records, and one that is freed waits for another node that
//! needs that size or less. That alone would keep the memory of the longest histories there have ever been.
//! So the records are divided into *chunks*, and once many have been freed, the sparsest chunks are
//! *emptied*: their remaining arrays are moved elsewhere, and their memory goes back to the kernel.

use std::ops::{Add, Range, Sub};

/// A word describes an array of versions: this many bits hold its length, and the rest hold its start.
/// The start can then address eight times as many records as the 2^30 versions that a partition may
/// hold. That is enough, since arrays that grow by doubling waste at most three records for each one in
/// use.
pub(super) const LENGTH_BITS: u32 = 31;

/// A chunk has this many records, which take 2 MiB without their times. An array lies in one chunk, or
/// has several to itself.
pub(super) const CHUNK: u64 = 1 << 17;
/// A chunk is sparse if it has freed more than its size divided by this.
const SPARSE_SHARE: u64 = 4;
/// Emptying is due once it would give back a chunk, and the whole heap divided by this.
const GAIN_SHARE: u64 = 8;
/// The arrays that are moved at one time take up to a chunk, or the whole heap divided by this. Until
/// their readers have finished, they take that memory twice.
const MOVED_SHARE: u64 = 16;
/// The same for the arrays that are pruned at one time.
const PRUNED_SHARE: u64 = 32;

/// The range of records that holds one node's versions.
#[derive(Clone, Copy)]
pub(super) struct Array {
    pub start: u64,
    pub length: u32,
}

impl Array {
    #[inline(always)]
    pub fn record(self, at: u32) -> u64 {
        self.start + u64::from(at)
    }

    /// The chunk in which it starts.
    pub fn chunk(self) -> usize {
        (self.start / CHUNK) as usize
    }
}

/// An array with the number of records that are set aside for it. That *room* is its length rounded up to
/// a power of two, or [twice that](Allocation::shrunk_room).
#[derive(Clone, Copy)]
pub(super) struct Allocation {
    pub array: Array,
    pub room: u64,
}

impl Allocation {
    /// The least room for this many versions.
    pub fn least_room(length: u32) -> u64 {
        length.next_power_of_two().into()
    }

    /// The room for the `length` versions that stay of this array. A smaller array that is nearly full
    /// would [owe](Heap::owed_records) more than it saves, and expiry could then stop a server's writes.
    pub fn shrunk_room(self, length: u32) -> u64 {
        Self::room(length, Self::least_room(length) < self.room)
    }

    /// The room for this many versions. If they nearly fill the least, and `may_double`, it is twice that.
    pub fn room(length: u32, may_double: bool) -> u64 {
        let least = Self::least_room(length);
        let is_nearly_full = least >= 4 && u64::from(length) > least / 4 * 3;
        if is_nearly_full && may_double { 2 * least } else { least }
    }
}

#[derive(Clone, Copy, Default)]
struct Chunk {
    /// This many records, from its first on, have been given to arrays. With none it takes no memory.
    given: u64,
    /// How many of those are free again.
    freed: u64,
    /// Whether it gets no new arrays, and is given back once it has none left.
    is_emptying: bool,
}

/// Knows which records are free.
#[derive(Default)]
pub(super) struct Heap {
    chunks: Vec<Chunk>,
    /// The chunk that an array is added to if there is no free one of its size.
    open: Option<usize>,
    /// At `k`, the starts of free arrays of `2^k` records. None is in a chunk that is being emptied.
    free: [Vec<u64>; 32],
    /// At `k`, how many records the arrays with room for `2^k` hold beyond half of their room.
    past_half: [u64; 32],
    /// At `k`, how many nodes have an array with room for `2^k`.
    arrays: [u64; 32],
}

impl Heap {
    /// Makes an array that is to be a node's history.
    pub fn allocate(&mut self, length: u32, room: u64) -> Allocation {
        let start = self.take_free(room).unwrap_or_else(|| self.take_unused(room));
        let new = Allocation { array: Array { start, length }, room };
        self.count(new, u64::add);
        new
    }

    /// Notes that an array is no longer a node's history. It is [freed](Heap::free) later.
    pub fn retire(&mut self, old: Allocation) {
        self.count(old, u64::sub);
    }

    /// Adds a record to an array that has room for it.
    pub fn lengthen(&mut self, old: Allocation) -> Allocation {
        let new = Allocation { array: Array { length: old.array.length + 1, ..old.array }, ..old };
        self.count(old, u64::sub);
        self.count(new, u64::add);
        new
    }

    fn count(&mut self, Allocation { array, room }: Allocation, change: fn(u64, u64) -> u64) {
        let size = room.ilog2() as usize;
        let past_half = u64::from(array.length).saturating_sub(room / 2);
        self.past_half[size] = change(self.past_half[size], past_half);
        self.arrays[size] = change(self.arrays[size], 1);
    }

    /// Takes the beginning of the smallest free array that is large enough, and leaves the rest of it
    /// free. So histories that shrink together move into each other's old arrays.
    fn take_free(&mut self, room: u64) -> Option<u64> {
        let size = room.ilog2() as usize;
        let (found, start) =
            (size..self.free.len()).find_map(|size| Some((size, self.free[size].pop()?)))?;
        (size..found).for_each(|rest| self.free[rest].push(start + (1 << rest)));
        self.chunks[(start / CHUNK) as usize].freed -= room;
        Some(start)
    }

    /// Takes records that take no memory yet, and returns the first.
    fn take_unused(&mut self, room: u64) -> u64 {
        if room >= CHUNK {
            let chunks = self.unused_chunks((room / CHUNK) as usize);
            self.chunks[chunks.clone()].fill(Chunk { given: CHUNK, ..Chunk::default() });
            return chunks.start as u64 * CHUNK;
        }
        let open = self.open.filter(|&open| self.chunks[open].given + room <= CHUNK);
        let open = open.unwrap_or_else(|| self.unused_chunks(1).start);
        self.open = Some(open);
        self.chunks[open].given += room;
        open as u64 * CHUNK + self.chunks[open].given - room
    }

    /// The first run of this many unused chunks.
    fn unused_chunks(&mut self, count: usize) -> Range<usize> {
        let first = self.chunks.windows(count).position(|run| run.iter().all(|it| it.given == 0));
        let first = first.unwrap_or(self.chunks.len());
        let end = first + count;
        assert!(end as u64 * CHUNK <= 1 << (64 - LENGTH_BITS), "writes are refused long before");
        self.chunks.resize(self.chunks.len().max(end), Chunk::default());
        first..end
    }

    /// Frees an array that no reader can be in any more.
    pub fn free(&mut self, Allocation { array, room }: Allocation) {
        let first = array.chunk();
        if room >= CHUNK {
            let empty = Chunk { given: CHUNK, freed: CHUNK, is_emptying: true };
            return self.chunks[first..][..(room / CHUNK) as usize].fill(empty);
        }
        self.chunks[first].freed += room;
        if !self.chunks[first].is_emptying {
            self.free[room.ilog2() as usize].push(array.start);
        }
    }

    /// Whether [`Heap::begin_emptying`] would give back a useful amount of memory. It never is while
    /// other chunks are being emptied, so a slow reader cannot make the moved arrays pile up.
    pub fn is_emptying_due(&self) -> bool {
        let gain: u64 = self.sparse().map(|at| self.chunks[at].freed).sum();
        gain >= CHUNK.max(self.records() / GAIN_SHARE)
            && !self.chunks.iter().any(|chunk| chunk.is_emptying)
    }

    fn sparse(&self) -> impl Iterator<Item = usize> {
        (0..self.chunks.len()).filter(|&at| self.chunks[at].freed > CHUNK / SPARSE_SHARE)
    }

    /// Chooses the sparsest chunks, and says for each chunk whether it is one of them. The caller must
    /// then move every array out of those.
    pub fn begin_emptying(&mut self) -> Vec<bool> {
        let in_use = |chunk: &Chunk| chunk.given - chunk.freed;
        let mut sparse = Vec::from_iter(self.sparse());
        sparse.sort_by_key(|&at| in_use(&self.chunks[at]));
        let mut movable = CHUNK.max(self.records() / MOVED_SHARE);
        for at in sparse {
            let Some(left) = movable.checked_sub(in_use(&self.chunks[at])) else { break };
            (movable, self.chunks[at].is_emptying) = (left, true);
        }
        let chosen = Vec::from_iter(self.chunks.iter().map(|chunk| chunk.is_emptying));
        self.open = self.open.filter(|&open| !chosen[open]);
        for starts in &mut self.free {
            starts.retain(|start| !chosen[(start / CHUNK) as usize]);
            starts.shrink_to_fit();
        }
        chosen
    }

    /// Calls `give_back` with each run of records whose chunks have been emptied, and then counts those
    /// as unused.
    pub fn end_emptying(&mut self, mut give_back: impl FnMut(Range<u64>)) {
        let is_empty = |chunk: &Chunk| chunk.is_emptying && chunk.freed == chunk.given;
        let mut end = 0;
        for run in self.chunks.chunk_by_mut(|a, b| is_empty(a) == is_empty(b)) {
            let start = end;
            end += run.len() as u64 * CHUNK;
            if is_empty(&run[0]) {
                give_back(start..end);
                run.fill(Chunk::default());
            }
        }
    }

    /// How many records the arrays will take when they next double, as far as past versions have
    /// brought them towards that. Nodes that are rewritten together all double in the same write.
    ///
    /// An array that is full has half of its room past the half, and will take twice its room. So with
    /// four records for each further version, the heap never grows by more than this foretells.
    ///
    /// An array also takes its memory twice while it is pruned. That matters only for a very long one.
    pub fn owed_records(&self) -> u64 {
        let reusable = |size: usize| (self.free[size].len() as u64) << size;
        let doubling = |size: usize| {
            // Of many chunks, those at the end take no memory until they are written.
            let records = if 1 << size >= 8 * CHUNK { 2 } else { 4 };
            (records * self.past_half[size]).saturating_sub(reusable(size + 1))
        };
        let longest = (CHUNK.ilog2() as usize..31).rfind(|&size| self.arrays[size] > 0);
        let copying = longest.map_or(0, |size| {
            let half = 1 << (size - 1);
            (half + self.past_half[size].min(half)).saturating_sub(doubling(size))
        });
        (2..31).map(doubling).sum::<u64>() + copying
    }

    /// How many records pruning may give to new arrays before it waits for the old ones to be freed.
    pub fn most_copied_records(&self) -> u64 {
        CHUNK.max(self.records() / PRUNED_SHARE)
    }

    /// How many records take memory, whether or not they are free.
    pub fn records(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.given).sum()
    }
}
