//! Reading whole tails in order, as compaction does, and checking that they are unchanged.
//!
//! A scan takes a block's entries as one slice, and fetches each piece while it works on the one before.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use super::{BELOW_STAMP, Filled, STAMP_SHIFT, Tail, Tails, UNIT, block_of, checksum_of};
use crate::lists::starts::Bounds;
use crate::machine::{LINE_BYTES, Prefetcher, prefetch};
use crate::{Epoch, Handle, Time};

/// A scan leaves it to its caller to [prefetch](Tail::prefetch_start) this many entries. They are the first three blocks.
const START_ENTRIES: u64 = 7 * UNIT;
/// The most entries in a piece.
const PIECE_ENTRIES: u64 = 64;
const LINE_WORDS: usize = LINE_BYTES / size_of::<u64>();

/// One entry of a tail.
#[derive(Clone, Copy)]
pub(crate) struct TailEntry<'a> {
    words: &'a [AtomicU64],
    is_timed: bool,
    /// How much earlier its own time is than its time.
    pub delay: u64,
}

impl TailEntry<'_> {
    #[inline(always)]
    pub fn neighbor(&self) -> Handle {
        Handle(self.words[0].load(Relaxed) & BELOW_STAMP)
    }

    /// Its time, in a graph that has times.
    #[inline(always)]
    pub fn time(&self) -> Option<Time> {
        self.is_timed.then(|| self.words[1].load(Relaxed) as Time)
    }

    /// Its id and then its attributes, as in a stripe's column. Other bytes may follow.
    #[inline(always)]
    pub fn data(&self) -> impl Iterator<Item = [u8; 8]> {
        self.words[1 + usize::from(self.is_timed)..].iter().map(|it| it.load(Relaxed).to_le_bytes())
    }
}

/// The digest of an entry. It changes whenever any one of the words that go into it does.
pub(super) struct Digest(pub u64);

impl Digest {
    /// Begins with the entry's place, and the epoch from which its stamp counts.
    #[inline(always)]
    pub fn new(slot: u32, position: u64, origin: u64, delay: u64) -> Self {
        let mut digest = Self(origin.rotate_left(24));
        digest.add(u64::from(slot) << 32 ^ position);
        Self(digest.0.wrapping_add(delay.wrapping_mul(0x94d0_49bb_1331_11eb)))
    }

    #[inline(always)]
    pub fn add(&mut self, word: u64) {
        let product = (self.0 ^ word).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        self.0 = product ^ product >> 29;
    }
}

impl<'a> Tail<'a> {
    /// Prefetches the entries with which a scan begins.
    #[inline(always)]
    pub fn prefetch_start(&self, fetch: &mut Prefetcher<'_, 'a>) {
        for piece in self.pieces(0..self.count().min(START_ENTRIES)) {
            self.tails.lines_of(piece, |word| fetch.add(Some(word)));
        }
    }

    /// Gives `each` the entries at some positions below the count, in order, until it fails.
    #[inline(always)]
    pub fn scan<E>(
        &self,
        positions: Range<u64>,
        mut each: impl FnMut(TailEntry) -> Result<(), E>,
    ) -> Result<(), E> {
        let (tails, mut reached) = (self.tails, positions.start);
        let (width, has_late) = (tails.entry_words as usize, tails.has_late.load(Acquire));
        let mut pieces = self.pieces(positions).peekable();
        while let Some(Range { start, end }) = pieces.next() {
            reached += end - start;
            if let Some(next) = pieces.peek().filter(|_| reached >= START_ENTRIES) {
                tails.lines_of(next.clone(), |word| prefetch(word));
            }
            let (first, count) = (start * tails.entry_words, (end - start) as usize * width);
            let copy;
            let words = match tails.entries.run(first, count) {
                Some(words) => words,
                None => {
                    copy = tails.copy_words(first, count);
                    &copy
                }
            };
            for (place, at) in (start..end).zip((0..).step_by(width)) {
                let delay = if has_late { tails.delays.get(place) } else { 0 };
                each(TailEntry { words: &words[at..at + width], is_timed: tails.is_timed, delay })?;
            }
        }
        Ok(())
    }

    /// The places in the blocks of the entries at some positions.
    #[inline(always)]
    fn pieces(&self, Range { mut start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        std::iter::from_fn(move || {
            (start < end).then(|| {
                let (block, offset) = block_of(start);
                let count = ((UNIT << block) - offset).min(end - start).min(PIECE_ENTRIES);
                let place = self.place(start);
                start += count;
                place..place + count
            })
        })
    }
}

impl Tails {
    /// Gives `each` a word in every cache line of the entries at some places, and of their delays.
    #[inline(always)]
    fn lines_of<'a>(&'a self, places: Range<u64>, mut each: impl FnMut(&'a AtomicU64)) {
        let mut lines = |words: Option<&'a [AtomicU64]>| {
            let Some(words @ [first, ..]) = words else { return };
            each(first);
            let in_first = LINE_WORDS - std::ptr::from_ref(first).addr() / 8 % LINE_WORDS;
            (in_first..words.len()).step_by(LINE_WORDS).for_each(|at| each(&words[at]));
        };
        let (count, width) = ((places.end - places.start) as usize, self.entry_words);
        lines(self.entries.run(places.start * width, count * width as usize));
        if self.has_late.load(Acquire) {
            lines(self.delays.run(places.start, count));
        }
    }

    /// A copy of some words of the blocks, for the few pieces that lie in two mappings.
    #[cold]
    fn copy_words(&self, first: u64, count: usize) -> Vec<AtomicU64> {
        (first..).take(count).map(|at| self.entries.get(at).into()).collect()
    }

    /// Whether a reader of `epoch` finds exactly what was appended, in the tails of the `lists` of some slots. Those
    /// must include all of the stripe's that are [checked with](Filled::checked_with) them. `filled` must be as it was at
    /// that epoch. Appending may go on meanwhile.
    pub fn is_intact<'a>(
        &self,
        lists: impl Iterator<Item = (u32, Bounds<'a>)>,
        epoch: Epoch,
        filled: &Filled,
    ) -> bool {
        let (mut entries, mut checksums) = (0, filled.checksums.map(|_| None));
        for (slot, list) in lists {
            let checksum: &mut u64 = checksums[checksum_of(slot)].get_or_insert(0);
            if list.tail() == 0 {
                continue;
            }
            let tail = self.of(list);
            let last = tail.last_word().map_or(0, |word| word.load(Acquire));
            if tail.count() == 0 || last >> STAMP_SHIFT != tail.head >> STAMP_SHIFT {
                return false;
            }
            let (count, origin) = (tail.count_at(epoch), self.origin.load(Acquire));
            if count > filled.entries - entries
                || (self.is_timed && self.time(tail.address(0)) < self.earliest.load(Acquire))
            {
                return false;
            }
            let (mut position, mut sum) = (0, *checksum);
            let Ok(()) = tail.scan(0..count, |entry| {
                let mut digest = Digest::new(slot, position, origin, entry.delay);
                entry.words.iter().for_each(|word| digest.add(word.load(Relaxed)));
                (position, sum) = (position + 1, sum.wrapping_add(digest.0));
                Ok::<_, Infallible>(())
            });
            (entries, *checksum) = (entries + count, sum);
        }
        let mut pairs = checksums.iter().zip(filled.checksums);
        // Every list without a tail has the record with the number zero.
        self.records.get(0) == 0 && pairs.all(|(found, own)| found.is_none_or(|it| it == own))
    }
}
