//! A cache of node features that is exact at every epoch and shared by all the trainers on a host.
//!
//! **Exactness.** A cached row carries the epoch at which it was fetched. It is *open* until a server
//! reports that the row has changed, which is called an invalidation. For each partition the cache
//! knows the span of epochs for which it has received every invalidation. A row is valid at its own
//! epoch and, while it is open, at any later epoch in that span. If invalidations are missed, the span
//! starts again, so the result is a cache miss and never a stale row.
//!
//! **Sharing.** All of the state is in one [`Segment`] of shared memory, and no process ever waits for
//! another. Each node maps to one [*set*](set) of four places for rows. After copying a row, a reader
//! checks that its set has not been written to meanwhile. A writer that finds a set locked skips it.
//! Invalidations need no lock, and may be applied twice. A process that is killed or frozen in the
//! middle of a write costs the others the four rows of one set.
//!
//! **Eviction.** The cache keeps the rows that are expected to be read most often: see [`heat`].
//!
//! **On a device.** One process may keep the rows in a GPU's memory, and only the rest here: see [`device`].

mod device;
mod favour;
mod heat;
mod newest;
mod output;
mod set;
mod versions;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use prefetch_index::prefetch_index;
use shoal_memory::{HUGE_PAGE_BYTES, Segment, fetch_ahead, fetched_ahead};
use shoal_types::mix;
use shoal_types::{Dtype, Epoch, Handle, Owners, PartitionId, Schema};
use strength_reduce::StrengthReducedU32;

pub use self::device::{Borrower, DeviceSlots, Loan};
pub use self::favour::Favour;
pub use self::heat::Price;
use self::heat::{Heat, Prospect, Score};
pub use self::newest::{Agreement, Newest};
pub use self::output::Output;
use self::set::{Entry, SET_WORDS, Set, WAYS};
pub use self::versions::{PastPiece, Shelf, Version, VersionCache};

/// Part of a shared cache's name, so that releases which lay it out differently keep apart.
const LAYOUT_VERSION: u64 = 5;
/// How many nodes ahead sets and rows are prefetched.
const AHEAD: usize = 12;
/// This many nodes are looked up together, so that their sets stay in the core's first cache.
const BLOCK: usize = 128;
/// Usually a cached row is not replaced by one from an earlier epoch. But a reader that is more than
/// this many epochs behind the cached row is taken to be reading a snapshot, and may replace it.
const FAR_BEHIND: u64 = 256;

/// A cache of one graph's rows.
pub struct Cache {
    segment: Segment,
    sets: StrengthReducedU32,
    partitions: usize,
    owners: Owners,
    /// It is 0 if the rows are on a device.
    row_bytes: usize,
    device_slots: Option<Arc<DeviceSlots>>,
}

/// The nodes of one request that belong to one partition, and their places in the request's output
/// arrays.
pub struct Piece<'a> {
    /// The partition that holds them.
    pub partition: PartitionId,
    /// How costly it is at present to fetch a row of this partition.
    pub price: Price,
    /// The nodes.
    pub nodes: &'a mut Vec<Handle>,
    /// Where each one's id and row go.
    pub places: &'a mut Vec<u32>,
}

/// The cache's state for one request. It can be reused, to avoid allocating.
#[derive(Default)]
pub struct Visit {
    epoch: Epoch,
    keys: Vec<Key>,
    hits: Vec<Hit>,
    /// Rows that were missed and are worth keeping.
    wanted: Vec<Wanted>,
    reads: Vec<(PartitionId, usize)>,
}

/// Where a node is looked for, and its degree class.
#[derive(Clone, Copy)]
struct Key {
    set: u32,
    tag: u32,
    class: u8,
}

struct Hit {
    node: Handle,
    place: u32,
    slot: u32,
    version: u64,
}

struct Wanted {
    node: Handle,
    place: u32,
    score: Score,
}

/// The shared segment's words, divided into their fields.
struct Words<'a> {
    sets: &'a [[AtomicU64; SET_WORDS]],
    ids: &'a [AtomicU64],
    /// For each partition, the first and last epoch of the span for which every invalidation has
    /// been received.
    spans: &'a [[AtomicU64; 2]],
    newest: &'a AtomicU64,
    heat: Heat<'a>,
}

impl Cache {
    /// A cache that takes no more than `bytes` in all, or `None` if no row fits in that. This user's
    /// processes share one cache if they give the same graph, size and `shared_as`.
    pub fn open(schema: &Schema, bytes: usize, shared_as: Option<u64>) -> io::Result<Option<Self>> {
        Self::with_rows(schema, bytes, shared_as, false)
    }

    /// The same for one process, with the rows on a device. Its [`Output`] is a [`Borrower`].
    pub fn on_device(schema: &Schema, bytes: usize) -> io::Result<Option<Self>> {
        Self::with_rows(schema, bytes, None, true)
    }

    /// The state of its slots, if its rows are on a device.
    pub fn device_slots(&self) -> Option<Arc<DeviceSlots>> {
        self.device_slots.clone()
    }

    fn with_rows(
        schema: &Schema,
        bytes: usize,
        shared_as: Option<u64>,
        is_on_device: bool,
    ) -> io::Result<Option<Self>> {
        let (partitions, row_bytes) = (schema.partitions as usize, schema.row_bytes());
        let fixed_words = 1 + 2 * partitions + Heat::words(partitions);
        let set_bytes = size_of::<u64>() * (SET_WORDS + WAYS) + WAYS * row_bytes;
        // A segment is rounded up to whole huge pages. A large one really uses them, so its size is
        // rounded down to stay within `bytes`. In a small one the excess is never touched.
        let usable =
            if bytes < 16 * HUGE_PAGE_BYTES { bytes } else { bytes - bytes % HUGE_PAGE_BYTES };
        let fit = usable.saturating_sub(size_of::<u64>() * fixed_words + 256) / set_bytes;
        // A node's set is its handle modulo the number of sets, and the handles of one partition differ
        // by multiples of the number of partitions. So they reach every set only if those two numbers
        // have no common factor.
        let mut counts = (1..=fit.min(u32::MAX as usize / WAYS)).rev();
        let Some(sets) = counts.find(|&sets| coprime(sets, partitions)) else { return Ok(None) };
        let row_bytes = if is_on_device { 0 } else { row_bytes };
        let device_slots = is_on_device.then(|| DeviceSlots::new(sets * WAYS));
        let (words, rows) = (sets * (SET_WORDS + WAYS) + fixed_words, sets * WAYS * row_bytes);
        let segment = if let Some(history) = shared_as {
            let shape = (sets * Dtype::ALL.len() + schema.dtype() as usize) as u64;
            let name = mix(mix(mix(schema.graph.0 ^ LAYOUT_VERSION) ^ history) ^ shape) | 1;
            Segment::named(name, words, rows)?
        } else {
            Segment::private(words, rows)?
        };
        let sets = StrengthReducedU32::new(sets as u32);
        Ok(Some(Self {
            segment,
            sets,
            partitions,
            owners: schema.owners(),
            row_bytes,
            device_slots,
        }))
    }

    /// The newest epoch that has been read through this cache.
    pub fn newest(&self) -> Newest<'_> {
        Newest(self.words().newest)
    }

    /// How many rows it can hold.
    pub fn capacity(&self) -> usize {
        self.sets.get() as usize * WAYS
    }

    /// Commits all of the memory, on huge pages if the system will. It takes a while.
    pub fn use_huge_pages(&self) {
        self.segment.use_huge_pages();
    }

    /// The last epoch for which a partition's invalidations have been received, if any have.
    pub fn invalidated_through(&self, partition: PartitionId) -> Option<Epoch> {
        Some(Epoch(self.words().spans[partition.index()][1].load(SeqCst))).filter(|e| e.0 > 0)
    }

    /// Invalidates the `changed` rows of a partition. They must include every row that changed up
    /// to `epoch` and after the value that [`Cache::invalidated_through`] had when they were requested.
    pub fn invalidate(&self, partition: PartitionId, epoch: Epoch, changed: &[Handle]) {
        let words = self.words();
        for (at, node) in changed.iter().enumerate() {
            self.prefetch_set(&words, changed.get(at + AHEAD));
            let (tag, set) = self.split(*node);
            Set(&words.sets[set]).close(tag, epoch);
        }
        words.spans[partition.index()][1].fetch_max(epoch.0, SeqCst);
    }

    /// Gives up on a partition's invalidations up to `epoch`, which have been missed. Its rows from
    /// before that epoch are then no longer used for later epochs.
    pub fn start_afresh(&self, partition: PartitionId, epoch: Epoch) {
        // Store the start first. A reader loads the end first, so it never sees a new end with an
        // old start.
        for bound in &self.words().spans[partition.index()] {
            bound.fetch_max(epoch.0, SeqCst);
        }
    }

    /// Begins a request that will look up `lookups` rows.
    pub fn begin(&self, visit: &mut Visit, epoch: Epoch, lookups: usize) {
        visit.epoch = epoch;
        visit.wanted.clear();
        let words = self.words();
        visit.reads.clear();
        let mut forecasts: Vec<_> = (0..self.partitions).map(|_| None).collect();
        for turn in words.heat.advance(lookups, WAYS) {
            let set = (turn % u64::from(self.sets.get())) as u32;
            Set(&words.sets[set as usize]).age(|tag| {
                let (partition, row) = self.locate(set, tag);
                let forecast = forecasts[partition.index()]
                    .get_or_insert_with(|| words.heat.forecast(partition));
                Prospect { score: forecast.of(row), price: words.heat.price(partition) }
            });
        }
    }

    /// Copies the cached rows of a piece into `ids` and `x`. Only the misses remain in the piece.
    pub fn serve(&self, visit: &mut Visit, piece: Piece, ids: &mut [i64], x: &impl Output) {
        let _turn = x.taking();
        let Piece { partition, price, nodes, places } = piece;
        let words = self.words();
        visit.keys.clear();
        visit.keys.extend(fetched_ahead(nodes).map(|node| {
            let (tag, set) = self.split(node);
            Key { set: set as u32, tag, class: heat::class(self.row_of(node)) as u8 }
        }));
        words.heat.observe(partition, price, visit.keys.iter().map(|key| key.class));
        visit.reads.push((partition, nodes.len()));
        let forecast = words.heat.forecast(partition);
        let [first, last] = &words.spans[partition.index()];
        let (last, first) = (Epoch(last.load(SeqCst)), Epoch(first.load(SeqCst)));
        let epoch = visit.epoch;
        let answers = |entry: Entry| {
            let known = entry.is_open() && epoch <= last && (first..epoch).contains(&entry.epoch());
            known || entry.epoch() == epoch
        };

        visit.hits.clear();
        let mut missed = 0;
        let (keys, mut notable) = (&visit.keys[..], [(0, Handle(0), 0); BLOCK]);
        let (all_nodes, all_places) = (&mut nodes[..keys.len()], &mut places[..keys.len()]);
        for first in (0..keys.len()).step_by(BLOCK) {
            // Most nodes are plain misses, but which ones is unpredictable. So each is written to both sides, and
            // only one side advances.
            let mut count = 0;
            for at in first..keys.len().min(first + BLOCK) {
                fetch_ahead(all_places, at);
                if let Some(later) = keys.get(at + 2 * AHEAD) {
                    prefetch_index(words.sets, later.set as usize);
                }
                let (Key { set, tag, class }, node, place) =
                    (keys[at], all_nodes[at], all_places[at]);
                let is_plain =
                    Set(&words.sets[set as usize]).pass_over(tag, forecast.of_class(class), place);
                (notable[count % BLOCK], all_nodes[missed], all_places[missed]) =
                    ((at, node, place), node, place);
                (count, missed) = (count + usize::from(!is_plain), missed + usize::from(is_plain));
            }
            for &(at, node, place) in &notable[..count] {
                let Key { set: number, tag, class } = keys[at];
                let set = Set(&words.sets[number as usize]);
                let version = set.version();
                if let Some((way, entry)) = set.find(tag) {
                    set.count_hit(way);
                    if let Some(version) = version.filter(|_| answers(entry)) {
                        let slot = number * WAYS as u32 + way as u32;
                        visit.hits.push(Hit { node, place, slot, version });
                        continue;
                    }
                    if !(epoch.0..epoch.0 + FAR_BEHIND).contains(&entry.epoch().0) {
                        visit.wanted.push(Wanted { node, place, score: Score::default() });
                    }
                } else {
                    let score =
                        forecast.of_class(class).given_sightings(set.count_miss(tag, place));
                    if set.victim(score).is_some() {
                        visit.wanted.push(Wanted { node, place, score });
                    }
                }
                (all_nodes[missed], all_places[missed]) = (node, place);
                missed += 1;
            }
        }
        nodes.truncate(missed);
        places.truncate(missed);

        let rows = self.segment.matrix(self.row_bytes);
        for (at, hit) in visit.hits.iter().enumerate() {
            if let Some(ahead) = visit.hits.get(at + AHEAD) {
                x.prefetch_slot(&rows, ahead.slot as usize);
                prefetch_index(&*ids, ahead.place as usize);
                prefetch_index(words.ids, ahead.slot as usize);
                prefetch_index(words.sets, ahead.slot as usize / WAYS);
            }
            let (slot, place) = (hit.slot as usize, hit.place as usize);
            ids[place] = words.ids[slot].load(SeqCst) as i64;
            if !x.take(&rows, slot, place) || !Set(&words.sets[slot / WAYS]).is_still(hit.version) {
                nodes.push(hit.node);
                places.push(hit.place);
            }
        }
        // Rows are written with non-temporal stores, which may land late. A hit that was found to be
        // torn has left such stores to `x`. Flush them now, so that they cannot overwrite the right row
        // once a server has written it.
        x.publish();
    }

    /// Ends a request whose `ids` and `x` are now complete, and caches the rows that are worth
    /// keeping.
    pub fn keep(&self, visit: &Visit, ids: &[i64], x: &impl Output) {
        let _turn = x.giving();
        let (words, rows) = (self.words(), self.segment.matrix(self.row_bytes));
        for (at, wanted) in visit.wanted.iter().enumerate() {
            if let Some(ahead) = visit.wanted.get(at + AHEAD) {
                self.prefetch_set(&words, Some(&ahead.node));
                x.prefetch_place(ahead.place as usize);
            }
            let (tag, number) = self.split(wanted.node);
            let Some(entry) = Entry::new(tag, visit.epoch) else { continue };
            Set(&words.sets[number]).put(entry, wanted.score, |way| {
                let (slot, place) = (number * WAYS + way, wanted.place as usize);
                let is_given = x.give(&rows, slot, place);
                if is_given {
                    words.ids[slot].store(ids[place] as u64, std::sync::atomic::Ordering::Relaxed);
                }
                is_given
            });
        }
        if let Some(moved) = words.heat.finish(&visit.reads) {
            for (number, set) in (0..).zip(words.sets) {
                Set(set).rescore(|tag, score| moved.rescore(self.locate(number, tag).0, score));
            }
        }
    }

    /// The partition and row number of the node with this set and tag. It is the inverse of
    /// [`Cache::split`].
    fn locate(&self, set: u32, tag: u32) -> (PartitionId, u32) {
        let node = Handle(u64::from(tag) * u64::from(self.sets.get()) + u64::from(set));
        (self.owners.of(node), self.row_of(node))
    }

    /// Divides a node's handle by the number of sets. The remainder is its set, and the quotient is its
    /// *tag*, which tells it apart from that set's other nodes. Rows are numbered by descending degree,
    /// so a remainder spreads the popular ones more evenly than a hash would. A node whose tag is too
    /// large for an [`Entry`] is never cached.
    #[inline]
    fn split(&self, node: Handle) -> (u32, usize) {
        let Some(index) = node.index() else {
            let sets = u64::from(self.sets.get());
            return ((node.0 / sets).min((u32::MAX - 1).into()) as u32, (node.0 % sets) as usize);
        };
        let (tag, set) = StrengthReducedU32::div_rem(index, self.sets);
        (tag, set as usize)
    }

    /// A node's row number in its partition, capped at the largest that [`heat`] distinguishes.
    #[inline]
    fn row_of(&self, node: Handle) -> u32 {
        self.owners.place(node).1.min((u32::MAX - 1).into()) as u32
    }

    #[inline]
    fn prefetch_set(&self, words: &Words, node: Option<&Handle>) {
        if let Some(node) = node {
            prefetch_index(words.sets, self.split(*node).1);
        }
    }

    fn words(&self) -> Words<'_> {
        let (sets, rest) = self.segment.words().split_at(self.sets.get() as usize * SET_WORDS);
        let (ids, rest) = rest.split_at(self.capacity());
        let (spans, rest) = rest.split_at(2 * self.partitions);
        let (newest, heat) = (&rest[0], &rest[1..]);
        Words {
            sets: sets.as_chunks().0,
            ids,
            spans: spans.as_chunks().0,
            newest,
            heat: Heat::new(heat, self.capacity()),
        }
    }
}

fn coprime(a: usize, b: usize) -> bool {
    if b == 0 { a == 1 } else { coprime(b, a % b) }
}
