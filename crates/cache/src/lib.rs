//! Hot rows, exact at every epoch, shared by all the trainers on a host.
//!
//! **Exactness.** A cached row carries the epoch at which it was fetched, and is *open* until news
//! comes that it changed. For each partition the cache knows the span of epochs over which it has
//! heard all such news. A row answers for its own epoch and, while it is open, for any later one in
//! that span. A gap in the news starts the span afresh: a miss, never a guess.
//!
//! **Sharing.** All of the state is in one [`Segment`], and nobody ever waits for anybody. Readers
//! check a version after they copy; a writer that finds a [set](set) taken goes on without it; news
//! needs no lock, and may be told twice. A process killed or frozen in the middle of a write costs
//! the others the four rows of one set.
//!
//! **What is kept** is whatever is expected to be read most often: see [`heat`].

mod heat;
mod newest;
mod set;
mod versions;

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use prefetch_index::prefetch_index;
use shoal_memory::{HUGE_PAGE_BYTES, Matrix, Segment};
use shoal_types::mix;
use shoal_types::{Dtype, Epoch, Handle, Owners, PartitionId, Schema};
use strength_reduce::StrengthReducedU32;

pub use self::heat::Price;
use self::heat::{Heat, Prospect, Score};
pub use self::newest::{Agreement, Newest};
use self::set::{Entry, SET_WORDS, Set, WAYS};
pub use self::versions::{Version, VersionCache};

/// Part of a shared cache's name, so that releases which lay it out differently keep apart.
const LAYOUT_VERSION: u64 = 4;
/// How many nodes ahead sets and rows are prefetched.
const AHEAD: usize = 12;
/// A reader this many epochs behind a cached row is on a snapshot, and may put its own in its place.
const FAR_BEHIND: u64 = 256;

/// A cache of one graph's rows.
pub struct Cache {
    segment: Segment,
    sets: StrengthReducedU32,
    partitions: usize,
    owners: Owners,
    row_bytes: usize,
}

/// The nodes of one request that belong to one partition, and their places in its arrays.
pub struct Piece<'a> {
    /// Their owner.
    pub partition: PartitionId,
    /// What a miss costs now.
    pub price: Price,
    /// The nodes.
    pub nodes: &'a mut Vec<Handle>,
    /// Where each one's id and row go.
    pub places: &'a mut Vec<u32>,
}

/// One request's dealings with the cache. It can be used again, to save allocating.
#[derive(Default)]
pub struct Visit {
    epoch: Epoch,
    hits: Vec<Hit>,
    /// Rows that were missed and are worth keeping.
    wanted: Vec<Wanted>,
    reads: Vec<(PartitionId, usize)>,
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

/// The segment's words, taken apart.
struct Words<'a> {
    sets: &'a [[AtomicU64; SET_WORDS]],
    ids: &'a [AtomicU64],
    /// For each partition, the first and last epoch of the span over which all news has been heard.
    spans: &'a [[AtomicU64; 2]],
    newest: &'a AtomicU64,
    heat: Heat<'a>,
}

impl Cache {
    /// A cache that takes no more than `bytes` in all, or `None` if no row fits in that. This user's
    /// processes share one cache if they give the same graph, size and `shared_as`.
    pub fn open(schema: &Schema, bytes: usize, shared_as: Option<u64>) -> io::Result<Option<Self>> {
        let (partitions, row_bytes) = (schema.partitions as usize, schema.row_bytes());
        let fixed_words = 1 + 2 * partitions + Heat::words(partitions);
        let set_bytes = size_of::<u64>() * (SET_WORDS + WAYS) + WAYS * row_bytes;
        // A segment is a whole number of huge pages, though only a large one is put on them.
        let usable =
            if bytes < 16 * HUGE_PAGE_BYTES { bytes } else { bytes - bytes % HUGE_PAGE_BYTES };
        let fit = usable.saturating_sub(size_of::<u64>() * fixed_words + 256) / set_bytes;
        // Indexes step by the number of partitions, and must still reach every set.
        let mut counts = (1..=fit.min(u32::MAX as usize / WAYS)).rev();
        let Some(sets) = counts.find(|&sets| coprime(sets, partitions)) else { return Ok(None) };
        let (words, rows) = (sets * (SET_WORDS + WAYS) + fixed_words, sets * WAYS * row_bytes);
        let segment = if let Some(history) = shared_as {
            let shape = (sets * Dtype::ALL.len() + schema.dtype as usize) as u64;
            let name = mix(mix(mix(schema.graph.0 ^ LAYOUT_VERSION) ^ history) ^ shape) | 1;
            Segment::named(name, words, rows)?
        } else {
            Segment::private(words, rows)?
        };
        let sets = StrengthReducedU32::new(sets as u32);
        Ok(Some(Self { segment, sets, partitions, owners: schema.owners(), row_bytes }))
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

    /// The last epoch whose changes to a partition's rows have been heard, if any have.
    pub fn heard_through(&self, partition: PartitionId) -> Option<Epoch> {
        Some(Epoch(self.words().spans[partition.index()][1].load(SeqCst))).filter(|e| e.0 > 0)
    }

    /// Takes the news of every row of a partition that changed after [`Cache::heard_through`], as it
    /// was when the news was asked for, and up to `epoch`.
    pub fn hear(&self, partition: PartitionId, epoch: Epoch, changed: &[Handle]) {
        let words = self.words();
        for (at, node) in changed.iter().enumerate() {
            self.prefetch_set(&words, changed.get(at + AHEAD));
            let (tag, set) = self.split(*node);
            Set(&words.sets[set]).close(tag, epoch);
        }
        words.spans[partition.index()][1].fetch_max(epoch.0, SeqCst);
    }

    /// Gives up on the news of a partition up to `epoch`, and so on its rows from before that.
    pub fn start_afresh(&self, partition: PartitionId, epoch: Epoch) {
        // The start first: a reader loads the end first, so never pairs a new end with an old start.
        for bound in &self.words().spans[partition.index()] {
            bound.fetch_max(epoch.0, SeqCst);
        }
    }

    /// Begins a request that will look for so many rows.
    pub fn begin(&self, visit: &mut Visit, epoch: Epoch, lookups: usize) {
        visit.epoch = epoch;
        visit.wanted.clear();
        let words = self.words();
        visit.reads.clear();
        let mut forecasts: Vec<_> = (0..self.partitions).map(|_| None).collect();
        for turn in words.heat.advance(lookups) {
            let set = (turn % u64::from(self.sets.get())) as u32;
            Set(&words.sets[set as usize]).age(|tag| {
                let (partition, row) = self.locate(set, tag);
                let forecast = forecasts[partition.index()]
                    .get_or_insert_with(|| words.heat.forecast(partition));
                Prospect { score: forecast.of(row), price: words.heat.price(partition) }
            });
        }
    }

    /// Copies what it holds of a piece into `ids` and `x`, and leaves in the piece what it does not.
    pub fn serve(&self, visit: &mut Visit, piece: Piece, ids: &mut [i64], x: &Matrix) {
        let Piece { partition, price, nodes, places } = piece;
        let words = self.words();
        let rows = nodes.iter().map(|&node| self.row_of(node));
        words.heat.observe(partition, price, rows);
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
        for at in 0..nodes.len() {
            self.prefetch_set(&words, nodes.get(at + 2 * AHEAD));
            let (node, place) = (nodes[at], places[at]);
            let (tag, number) = self.split(node);
            let set = Set(&words.sets[number]);
            let version = set.version();
            match set.find(tag) {
                Some((way, entry)) => {
                    set.count_hit(way);
                    if let Some(version) = version.filter(|_| answers(entry)) {
                        let slot = (number * WAYS + way) as u32;
                        visit.hits.push(Hit { node, place, slot, version });
                        continue;
                    }
                    if !(epoch.0..epoch.0 + FAR_BEHIND).contains(&entry.epoch().0) {
                        visit.wanted.push(Wanted { node, place, score: Score::default() });
                    }
                }
                None => {
                    let sightings = set.count_miss(tag);
                    let score = forecast.of(self.row_of(node)).given_sightings(sightings);
                    if set.victim(score).is_some() {
                        visit.wanted.push(Wanted { node, place, score });
                    }
                }
            }
            (nodes[missed], places[missed]) = (node, place);
            missed += 1;
        }
        nodes.truncate(missed);
        places.truncate(missed);

        let rows = self.segment.matrix(self.row_bytes);
        for (at, hit) in visit.hits.iter().enumerate() {
            if let Some(ahead) = visit.hits.get(at + AHEAD) {
                rows.prefetch(ahead.slot as usize);
                prefetch_index(words.ids, ahead.slot as usize);
                prefetch_index(words.sets, ahead.slot as usize / WAYS);
            }
            let (slot, place) = (hit.slot as usize, hit.place as usize);
            ids[place] = words.ids[slot].load(SeqCst) as i64;
            x.put_from(place, &rows, slot);
            if !Set(&words.sets[slot / WAYS]).is_still(hit.version) {
                nodes.push(hit.node);
                places.push(hit.place);
            }
        }
        // A torn copy must not land after the true row that a server writes in its place.
        x.publish();
    }

    /// Ends a request whose `ids` and `x` are now whole, keeping the rows that are worth it.
    pub fn keep(&self, visit: &Visit, ids: &[i64], x: &Matrix) {
        let (words, rows) = (self.words(), self.segment.matrix(self.row_bytes));
        for (at, wanted) in visit.wanted.iter().enumerate() {
            if let Some(ahead) = visit.wanted.get(at + AHEAD) {
                self.prefetch_set(&words, Some(&ahead.node));
                x.prefetch(ahead.place as usize);
            }
            let (tag, number) = self.split(wanted.node);
            let Some(entry) = Entry::new(tag, visit.epoch) else { continue };
            Set(&words.sets[number]).put(entry, wanted.score, |way| {
                let (slot, place) = (number * WAYS + way, wanted.place as usize);
                words.ids[slot].store(ids[place] as u64, std::sync::atomic::Ordering::Relaxed);
                rows.put_from(slot, x, place);
                rows.publish();
            });
        }
        if let Some(moved) = words.heat.finish(&visit.reads) {
            for (number, set) in (0..).zip(words.sets) {
                Set(set).rescore(|tag, score| moved.rescore(self.locate(number, tag).0, score));
            }
        }
    }

    /// The partition and row number of what a set holds under a tag.
    fn locate(&self, set: u32, tag: u32) -> (PartitionId, u32) {
        let node = Handle(u64::from(tag) * u64::from(self.sets.get()) + u64::from(set));
        (self.owners.of(node), self.row_of(node))
    }

    /// A node's tag and set. Rows are numbered hottest first, so taking the remainder deals the hot
    /// ones out more evenly than any hash would. A node whose tag does not fit an entry is never kept.
    #[inline]
    fn split(&self, node: Handle) -> (u32, usize) {
        let Some(index) = node.index() else {
            let sets = u64::from(self.sets.get());
            return ((node.0 / sets).min((u32::MAX - 1).into()) as u32, (node.0 % sets) as usize);
        };
        let (tag, set) = StrengthReducedU32::div_rem(index, self.sets);
        (tag, set as usize)
    }

    /// A node's row in its partition, or the greatest row that the estimates of heat tell apart.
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
