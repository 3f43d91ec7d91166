//! When a shelf is sealed, and where its segments end.
//!
//! Each segment costs four bytes of memory for every list of its shelf, and a read for every draw that spans it. But
//! a reader of one slice of time needs whole segments in memory, and the window frees only whole ones. So busy
//! shelves get about thirty segments, quiet ones few, and the quietest are never sealed. All sizes follow the size
//! of the partition's stripes, so that a small one has the shape of a large one.

use parking_lot::Mutex;

use super::format::{Edge, bytes_for};
use super::layout::{SegmentLayout, shelf_of, slots_of};
use crate::disk::folder::FileSetName;
use crate::lists::count::EntryCount;
use crate::{Epoch, Time, mix};

/// A shelf is sealed once it has this many unsealed entries for each list.
const LEAST_PER_LIST: u64 = 16;
/// A segment is complete once it has this many times as many, and spans this share of the history.
const COMPLETE: u64 = 4;
const SEGMENTS: u64 = 32;
/// It is also complete once it spans this share of the window.
const LEAST_SEGMENTS: u64 = 4;
/// Segments may be larger than usual, so that an import writes no more than about this many at once.
const MOST_SEGMENTS: u64 = 128;
/// Positions have 32 bits. More entries than this with one time stay in the stripes.
const MOST_ENTRIES: u64 = 1 << 31;
/// A survey keeps between half this many times and this many.
const SAMPLES: usize = 1 << 14;

/// What the rule needs to know of a relation.
#[derive(Clone, Copy)]
pub(crate) struct Rule {
    pub stripe_bytes: u64,
    pub data_bytes: usize,
    /// Where the weight is in those, if there is one.
    pub weight: Option<usize>,
    pub window: Option<i64>,
}

impl Rule {
    /// What a segment needs to know of its entries' ids and attributes.
    pub fn data(self) -> (usize, Option<usize>) {
        (self.data_bytes, self.weight)
    }

    /// About how many entries take as much as a stripe.
    fn stripe_entries(self) -> u64 {
        self.stripe_bytes / (8 + self.data_bytes as u64)
    }

    /// A shelf with this many lists is due for sealing once so many of its entries are unsealed.
    pub fn least(self, lists: u32) -> u64 {
        (self.stripe_entries() / 16).max(self.for_lists(lists)).max(1)
    }

    fn for_lists(self, lists: u32) -> u64 {
        u64::from(lists) * LEAST_PER_LIST.min(self.stripe_bytes >> 16)
    }

    /// Whether a segment with so many `entries`, over this `span` of a `history`, should take no more.
    fn is_complete(self, lists: u32, entries: u64, span: u64, history: u64) -> bool {
        let is_large = entries >= (self.stripe_entries() / 8).max(COMPLETE * self.for_lists(lists));
        let is_long = self.window.is_some_and(|window| span >= window as u64 / LEAST_SEGMENTS);
        (is_large && span >= history / SEGMENTS) || (is_long && entries >= self.least(lists))
    }

    /// A segment ends at about this many entries, however short its span.
    fn most(self, lists: u32) -> u64 {
        self.stripe_bytes.max(COMPLETE * self.for_lists(lists))
    }

    /// About how many segments a long history has, if its `entries` are spread evenly over it.
    pub fn usual_segments(self, lists: u32, entries: u64) -> u64 {
        (entries / (COMPLETE * self.for_lists(lists)).max(1)).clamp(LEAST_SEGMENTS, SEGMENTS)
    }

    /// Divides the entries of a survey into segments, which have no names yet and an estimate for a count.
    pub fn divide(self, lists: u32, survey: &Survey, history: u64) -> Vec<SegmentLayout> {
        let mut times = Vec::from_iter(survey.sample.iter().map(|it| it.1));
        times.sort_unstable();
        let entries = |samples: usize| survey.entries * samples as u64 / times.len() as u64;
        let most = self.most(lists).max(survey.entries / MOST_SEGMENTS).min(MOST_ENTRIES / 2);
        let (mut segments, mut first, mut begun) = (Vec::new(), survey.earliest, 0);
        for at in 1..=times.len() {
            let (next, count) = (times.get(at).copied(), entries(at - begun));
            let ends = next.is_none_or(|next| {
                next > times[at - 1]
                    && entries(times.len() - at) >= self.least(lists)
                    && (count >= most
                        || self.is_complete(lists, count, next.abs_diff(first), history))
            });
            if count > MOST_ENTRIES {
                break;
            } else if ends {
                let last = next.map_or(survey.latest, |next| next - 1);
                segments.push(SegmentLayout {
                    files: FileSetName::default(),
                    first,
                    last,
                    count: EntryCount { entries: count, self_loops: 0 },
                    width: bytes_for(survey.neighbor_bits).max(4),
                    delay_bytes: bytes_for(survey.delay_bits),
                    ties: survey.ties.filter(|_| last >= survey.earliest_tied),
                });
                (first, begun) = (last + 1, at);
            }
        }
        segments
    }

    /// Joins to a `new` segment the last of the `old` ones, as far as those are incomplete and not much larger than
    /// it. So an entry is copied only a few times. Returns how many it took.
    pub fn absorb(
        self,
        lists: u32,
        old: &[SegmentLayout],
        new: &mut SegmentLayout,
        history: u64,
    ) -> usize {
        let absorbs = |it: &&SegmentLayout| {
            let entries = it.count.entries;
            let fits = entries <= (2 * new.count.entries).min(self.most(lists) / 2)
                && !self.is_complete(lists, entries, it.last.abs_diff(it.first), history)
                && self
                    .window
                    .is_none_or(|window| new.last.abs_diff(it.first) <= window as u64 / 3);
            if fits {
                new.ties = joined(new.ties, it.ties);
                (new.first, new.count.entries) = (it.first, new.count.entries + entries);
                (new.width, new.delay_bytes) =
                    (new.width.max(it.width), new.delay_bytes.max(it.delay_bytes));
            }
            fits
        };
        old.iter().rev().take_while(absorbs).count()
    }
}

fn joined(one: Option<(Epoch, Epoch)>, other: Option<(Epoch, Epoch)>) -> Option<(Epoch, Epoch)> {
    one.into_iter().chain(other).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}

/// What must be known of some entries before they are written.
pub(crate) struct Survey {
    pub entries: u64,
    pub earliest: Time,
    latest: Time,
    neighbor_bits: u64,
    delay_bits: u64,
    ties: Option<(Epoch, Epoch)>,
    earliest_tied: Time,
    /// The times of the entries whose number has a hash below `bound`, each with that hash.
    sample: Vec<(u64, Time)>,
    bound: u64,
}

impl Default for Survey {
    fn default() -> Self {
        let (earliest, latest, sample) = (Time::MAX, Time::MIN, Vec::new());
        Self {
            entries: 0,
            earliest,
            latest,
            neighbor_bits: 0,
            delay_bits: 0,
            ties: None,
            earliest_tied: Time::MAX,
            sample,
            bound: u64::MAX,
        }
    }
}

impl Survey {
    #[inline]
    pub fn add(&mut self, Edge { neighbor, known_at, delay, tied_until, .. }: Edge) {
        self.entries += 1;
        (self.earliest, self.latest) = (self.earliest.min(known_at), self.latest.max(known_at));
        self.neighbor_bits |= neighbor.0;
        self.delay_bits |= delay;
        if tied_until > Epoch(0) {
            self.ties = joined(self.ties, Some((tied_until, tied_until)));
            self.earliest_tied = self.earliest_tied.min(known_at);
        }
        if mix(self.entries) <= self.bound {
            self.sample.push((mix(self.entries), known_at));
            if self.sample.len() > SAMPLES {
                self.bound /= 2;
                self.sample.retain(|it| it.0 <= self.bound);
            }
        }
    }
}

/// About how many unsealed entries each shelf has. It only says when to try, so replicas may differ in it.
#[derive(Default)]
pub(crate) struct Backlog(Mutex<Vec<u64>>);

impl Backlog {
    /// Notes that each of some slots has got so many entries.
    pub fn add(&self, lists: impl Iterator<Item = (u32, u64)>) {
        let counts = &mut *self.0.lock();
        for (slot, entries) in lists {
            let at = shelf_of(slot) as usize;
            if at >= counts.len() {
                counts.resize(at + 1, 0);
            }
            counts[at] += entries;
        }
    }

    pub fn set(&self, shelf: u32, entries: u64) {
        self.0.lock().get_mut(shelf as usize).into_iter().for_each(|count| *count = entries);
    }

    /// The shelf that is most overdue, in a table with this many slots.
    pub fn due(&self, rule: Rule, slots: u32) -> Option<u32> {
        let counts = self.0.lock();
        let overdue = |(shelf, count): (u32, &u64)| {
            (count / rule.least(slots_of(shelf, slots).len() as u32), shelf)
        };
        (0..).zip(&*counts).map(overdue).max().filter(|it| it.0 > 0).map(|it| it.1)
    }
}
