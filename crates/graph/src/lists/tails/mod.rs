//! The *tail* of each of a stripe's lists: the entries that were written since the stripe was made.
//!
//! One thread appends and any number read, with no lock between them. Nothing here is ever moved or
//! changed. Each entry carries its epoch, and a reader ignores those that are later than its own.
//!
//! A tail is made of blocks of 4, 8, 16... entries, so an append takes the same time at any degree and
//! a position leads to its entry by arithmetic. Each tail has a record of 32 bytes, which holds its
//! count, the epoch of its last entry, and the places of its first five blocks. The places of later
//! blocks lie in a separate table, the tail's *spine*.
//!
//! A list gets its tail with its first new entry, and its [link](super::starts) then has the record's number.
//! A list that the stripe does not list has its link here, in a cache line that is made for eight nodes when
//! the first of them needs it.

mod scan;

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use self::scan::Digest;
use super::sealed::layout::{NARROW_SHELVES, shelf_of, slots_of};
use super::starts::Bounds;
use super::stripe::data_bytes;
use super::weights::{self, Units, units};
use crate::machine::{Prefetcher, Words};
use crate::{EdgeData, Epoch, Handle, Schema, Time, mix};

/// The entries in the first block, and the unit in which the places of blocks are counted.
const UNIT: u64 = 4;
const RECORD_WORDS: usize = 4;
const INLINE_BLOCKS: u32 = 5;
const INLINE_ENTRIES: u64 = UNIT * ((1 << INLINE_BLOCKS) - 1);

/// The length of a spine. It has a word for every block after the fifth that the longest possible tail
/// could have.
const SPINE_WORDS: u64 = 32;

/// A *stamp* is an epoch in fewer bits. It counts from the epoch just before that of the first entry in
/// any of the stripe's tails. It takes the bits of a word from this one up. In an entry's first word,
/// the bits below hold the neighbor. In a record's first word, they hold the count, and the stamp is
/// that of the last entry.
const STAMP_SHIFT: u32 = Handle::BITS;
const BELOW_STAMP: u64 = (1 << STAMP_SHIFT) - 1;

/// The limit on the epochs that one stripe's tails can span, since a stamp must fit in its bits. It is
/// six days at the highest rate of epochs.
pub(crate) const MOST_EPOCHS: u64 = 1 << (u64::BITS - STAMP_SHIFT);

/// As long as the tails have no more entries than this, the next epoch's entries are sure to fit,
/// however they fall into tails and blocks.
pub(crate) const MOST_ENTRIES: u64 = 1 << 29;

/// The writer prefetches this many words beyond the blocks and the records that it has made.
const FRESH_WORDS: [u64; 2] = [24, 32];

/// The links in a cache line.
const LINE_LINKS: u32 = 8;

pub(crate) type TailRecord = [AtomicU64; RECORD_WORDS];

static NO_LINK: AtomicU64 = AtomicU64::new(0);
static NO_RECORD: TailRecord = [const { AtomicU64::new(0) }; RECORD_WORDS];

pub(crate) struct Tails {
    /// The record of each tail, from number one on: a word for the stamp and the count, and then six
    /// addresses of 32 bits. Five are those of its first blocks, and the last is that of its spine.
    records: Words,
    /// For each eight nodes, 32 bits with the number of their line of `links`, from one on.
    lines: Words,
    links: Words,
    /// The blocks. An entry is its first word, then its time, its id and its attributes, if it has any. With
    /// weights, it ends with the sum of those in its tail up to itself.
    entries: Words,
    spines: Words,
    /// For each place in the blocks, how much earlier the entry's own time is than its time. Only late
    /// entries are written here, so it takes no memory until there is one.
    delays: Words,
    has_late: AtomicBool,
    /// The epoch that has the stamp zero.
    origin: AtomicU64,
    /// In a graph with times, no entry is earlier.
    earliest: AtomicI64,
    is_timed: bool,
    has_sums: bool,
    entry_words: u64,
}

/// How far the writer has filled a [`Tails`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Filled {
    pub entries: u64,
    /// How many of the entries are late.
    pub late: u64,
    /// The bitwise OR of all the neighbors, from which compaction learns how many bytes each needs.
    pub neighbor_bits: u64,
    /// The sum of the [`Digest`] of every entry, for each of the first shelves and then for all the rest. The first
    /// are sealed most often, and that checks only their own lists.
    checksums: [u64; NARROW_SHELVES as usize],
    units: u64,
    spines: u64,
    tails: u64,
    /// How many lines of links there are, and how many words say where they are.
    lines: u64,
    line_words: u64,
}

impl Filled {
    /// Makes every later [check](Tails::is_intact) of the tails fail.
    pub fn spoil(&mut self) {
        self.checksums = self.checksums.map(|it| mix(it ^ 1));
    }

    /// All the slots that share a checksum with any of these.
    pub fn checked_with(slots: Range<u32>) -> Range<u32> {
        let [first, last] = [slots.start, slots.end.saturating_sub(1)].map(checksum_of);
        let of = |checksum: usize| slots_of(checksum as u32, u32::MAX);
        of(first).start..if last == checksum_of(u32::MAX) { u32::MAX } else { of(last).end }
    }
}

/// Which of the checksums covers a slot.
#[inline(always)]
fn checksum_of(slot: u32) -> usize {
    shelf_of(slot).min(NARROW_SHELVES - 1) as usize
}

/// The block that holds a position, and how far into it.
#[inline(always)]
fn block_of(position: u64) -> (u32, u64) {
    let shifted = position + UNIT;
    let top = shifted.ilog2();
    (top - UNIT.ilog2(), shifted ^ (1 << top))
}

impl Tails {
    /// The bytes of a tail's record.
    pub const RECORD_BYTES: u64 = RECORD_WORDS as u64 * 8;
    /// The bytes of a line of links.
    pub const LINE_BYTES: u64 = LINE_LINKS as u64 * 8;

    pub fn new(schema: &Schema) -> Self {
        let (records, lines, links, entries, spines, delays, has_late) = Default::default();
        let (origin, earliest) = (AtomicU64::new(u64::MAX), AtomicI64::new(Time::MAX));
        let (is_timed, entry_words) = (schema.timed.is_some(), Self::entry_bytes(schema) / 8);
        Self {
            records,
            lines,
            links,
            entries,
            spines,
            delays,
            has_late,
            origin,
            earliest,
            is_timed,
            has_sums: schema.relation().weight.is_some(),
            entry_words,
        }
    }

    /// The room that one entry takes in a block.
    pub fn entry_bytes(schema: &Schema) -> u64 {
        let values = data_bytes(schema) + weights::offset(schema).map_or(0, |_| size_of::<Units>());
        8 * (1 + u64::from(schema.timed.is_some()) + values.div_ceil(8) as u64)
    }

    /// The memory that the tails take.
    pub fn bytes(&self, filled: &Filled) -> u64 {
        self.block_bytes(filled)
            + filled.tails * Self::RECORD_BYTES
            + filled.lines * Self::LINE_BYTES
            + (filled.spines * SPINE_WORDS + filled.line_words) * 8
    }

    /// The part of that which their blocks of entries take.
    pub fn block_bytes(&self, filled: &Filled) -> u64 {
        filled.units * UNIT * (self.entry_words + u64::from(filled.late > 0)) * 8
    }

    /// The stamp of an epoch, which is also how many epochs the tails would span if they had an entry
    /// of it.
    #[inline(always)]
    pub fn stamp(&self, epoch: Epoch) -> u64 {
        epoch.0.saturating_sub(self.origin.load(Acquire))
    }

    /// The bounds of the stripe's `node`th list, if the stripe does not list it.
    #[inline(always)]
    pub fn unlisted(&self, node: u32) -> Bounds<'_> {
        let group = node / LINE_LINKS;
        let line = (self.lines.get((group / 2).into()) >> (group % 2 * 32)) as u32;
        let link = u64::from(line) * u64::from(LINE_LINKS) + u64::from(node % LINE_LINKS);
        Bounds::empty(self.links.word(link).filter(|_| line > 0).unwrap_or(&NO_LINK))
    }

    /// What [`Tails::unlisted`] reads. This does not read it.
    #[inline(always)]
    pub fn line_word(&self, node: u32) -> Option<&AtomicU64> {
        self.lines.word((node / LINE_LINKS / 2).into())
    }

    /// Where the record of a list's tail is. This reads the list's link, but not the record.
    #[inline(always)]
    pub fn record(&self, list: Bounds) -> &TailRecord {
        self.records.group(list.tail()).unwrap_or(&NO_RECORD)
    }

    /// As [`Tails::record`], but it gives that of an empty tail if all entries are later than a time.
    #[inline(always)]
    pub fn record_until(&self, list: Bounds, until: Time) -> &TailRecord {
        let number = select_unpredictable(until < self.earliest(), 0, list.tail());
        self.records.group(number).unwrap_or(&NO_RECORD)
    }

    /// In a graph with times, no entry is earlier than this.
    #[inline(always)]
    pub fn earliest(&self) -> Time {
        self.earliest.load(Acquire)
    }

    /// A list's tail, as it is now.
    #[inline(always)]
    pub fn of(&self, list: Bounds) -> Tail<'_> {
        self.with(self.record(list))
    }

    /// The tail that has this record, as it is now.
    #[inline(always)]
    pub fn with<'a>(&'a self, record: &'a TailRecord) -> Tail<'a> {
        Tail { tails: self, record, head: record[0].load(Acquire) }
    }

    #[inline(always)]
    pub fn neighbor(&self, address: u64) -> Handle {
        Handle(self.entries.get(address) & BELOW_STAMP)
    }

    pub fn epoch(&self, address: u64) -> Epoch {
        Epoch(self.origin.load(Acquire) + (self.entries.get(address) >> STAMP_SHIFT))
    }

    /// The time of an entry, in a graph that has times.
    #[inline(always)]
    pub fn time(&self, address: u64) -> Time {
        self.entries.get(address + 1) as Time
    }

    /// The time that an entry's edge was written with.
    #[inline(always)]
    pub fn own_time(&self, address: u64) -> Time {
        self.time(address).wrapping_sub_unsigned(self.delay(address))
    }

    #[inline(always)]
    fn delay(&self, address: u64) -> u64 {
        if self.has_late.load(Acquire) { self.delays.get(address / self.entry_words) } else { 0 }
    }

    /// The first word of an entry. This does not read it.
    #[inline(always)]
    pub fn word(&self, address: u64) -> Option<&AtomicU64> {
        self.entries.word(address)
    }

    /// Appends an entry's attributes and id.
    #[inline]
    pub fn values(&self, address: u64, schema: &Schema, out: &mut EdgeData) {
        let first = address + 1 + u64::from(schema.timed.is_some());
        let mut words = (first..address + self.entry_words).map(|at| self.entries.get(at));
        out.ids.extend(schema.edge_ids().then(|| words.next()).flatten().map(|word| word as i64));
        let end = out.attrs.len() + schema.attr_bytes();
        words.for_each(|word| out.attrs.extend_from_slice(&word.to_le_bytes()));
        out.attrs.truncate(end);
    }

    /// Appends an entry to the `list` of a slot, which is the stripe's `node`th. Its other values are the `index`th of
    /// `edges`. The count is stored last, so whoever sees it sees the entry and its block.
    #[inline]
    pub fn push(
        &self,
        filled: &mut Filled,
        (slot, node, list): (u32, u32, Bounds),
        (epoch, neighbor): (Epoch, Handle),
        (edges, index, schema): (&EdgeData, usize, &Schema),
    ) {
        if filled.entries == 0 {
            self.origin.store(epoch.0 - 1, Release);
        }
        let (tail, stamp, is_new) = (self.of(list), self.stamp(epoch), list.tail() == 0);
        filled.tails += u64::from(is_new);
        let number = if is_new { filled.tails } else { list.tail() };
        assert!(stamp < MOST_EPOCHS, "the tails were not merged in time");
        let place = match block_of(tail.count()) {
            (block, 0) => self.add_block(filled, (number, tail), block),
            _ => tail.place(tail.count()),
        };
        let time = edges.known().get(index).copied();
        if let Some(time) = time.filter(|&it| it < self.earliest.load(Acquire)) {
            self.earliest.store(time, Release);
        }
        let delay = edges.delay(index);
        if delay > 0 {
            self.delays.set(place, delay);
            if filled.late == 0 {
                self.has_late.store(true, Release);
            }
            filled.late += 1;
        }
        let mut digest = Digest::new(slot, tail.count(), self.origin.load(Acquire), delay);
        let mut address = place * self.entry_words;
        let mut add = |word| {
            self.entries.set(address, word);
            digest.add(word);
            address += 1;
        };
        add(stamp << STAMP_SHIFT | neighbor.0);
        if self.entry_words > 1 {
            time.into_iter().for_each(|time| add(time as u64));
            edges.ids.get(index).into_iter().for_each(|&id| add(id as u64));
            let attrs = &edges.attrs[index * schema.attr_bytes()..][..schema.attr_bytes()];
            let (words, rest) = attrs.as_chunks();
            words.iter().for_each(|&word| add(u64::from_le_bytes(word)));
            if !rest.is_empty() {
                add(rest.iter().rfold(0, |word, &it| word << 8 | u64::from(it)));
            }
            if let Some(weight) = &schema.relation().weight {
                let sum = tail.sum_before(tail.count()) + units(weight.of(attrs));
                [sum as u64, (sum >> 64) as u64].into_iter().for_each(add);
            }
        }
        let head = stamp << STAMP_SHIFT | (tail.count() + 1);
        self.records.set(number * RECORD_WORDS as u64, head);
        if is_new {
            self.records.prefetch(number * RECORD_WORDS as u64 + FRESH_WORDS[0]);
            (if Self::has_link(list) { list } else { self.add_line(filled, node) })
                .set_tail(number);
        }
        filled.entries += 1;
        filled.neighbor_bits |= neighbor.0;
        let checksum = &mut filled.checksums[checksum_of(slot)];
        *checksum = checksum.wrapping_add(digest.0);
    }

    /// Whether a list has a link of its own. One that has none gets it with its first entry, or a neighbor's.
    #[inline(always)]
    pub fn has_link(list: Bounds) -> bool {
        !std::ptr::eq(list.link, &NO_LINK)
    }

    /// Makes the line that has the link of an unlisted list.
    fn add_line(&self, filled: &mut Filled, node: u32) -> Bounds<'_> {
        let (word, shift) = (u64::from(node / LINE_LINKS / 2), node / LINE_LINKS % 2 * 32);
        (filled.lines, filled.line_words) = (filled.lines + 1, filled.line_words.max(word + 1));
        self.links.set(filled.lines * u64::from(LINE_LINKS), 0);
        self.lines.set(word, self.lines.get(word) | filled.lines << shift);
        self.unlisted(node)
    }

    /// Gives a tail its next block, and returns the place of the block's first entry.
    fn add_block(&self, filled: &mut Filled, (number, tail): (u64, Tail), block: u32) -> u64 {
        let set_inline = |index: u32, place: u64| {
            let word = number * RECORD_WORDS as u64 + 1 + u64::from(index / 2);
            // To read a fresh page before it is written would take a second fault, which interrupts every core of the process.
            let is_first = index.is_multiple_of(2);
            self.records
                .set(word, if is_first { place } else { self.records.get(word) | place << 32 });
        };
        if block == INLINE_BLOCKS {
            set_inline(INLINE_BLOCKS, filled.spines);
            filled.spines += 1;
        }
        let place = filled.units;
        assert!(place <= u32::MAX.into(), "the tails were not merged in time");
        filled.units += 1 << block;
        match block.checked_sub(INLINE_BLOCKS) {
            None => set_inline(block, place),
            Some(further) => self.spines.set(tail.spine() + u64::from(further), place),
        }
        let end = filled.units * UNIT;
        FRESH_WORDS.iter().for_each(|ahead| self.entries.prefetch(end * self.entry_words + ahead));
        if filled.late > 0 {
            self.delays.prefetch(end + FRESH_WORDS[0]);
        }
        place * UNIT
    }
}

/// One node's written entries at some moment.
#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    pub tails: &'a Tails,
    record: &'a TailRecord,
    head: u64,
}

impl<'a> Tail<'a> {
    #[inline(always)]
    pub fn count(&self) -> u64 {
        self.head & BELOW_STAMP
    }

    /// How many of the entries existed at `epoch`.
    #[inline(always)]
    pub fn count_at(&self, epoch: Epoch) -> u64 {
        if self.has_grown(epoch) { self.search(self.tails.stamp(epoch)) } else { self.count() }
    }

    /// Whether it has an entry of a later epoch.
    #[inline(always)]
    pub fn has_grown(&self, epoch: Epoch) -> bool {
        self.head >> STAMP_SHIFT > self.tails.stamp(epoch)
    }

    /// Where the entry at a position below the count is.
    #[inline(always)]
    pub fn address(&self, position: u64) -> u64 {
        self.place(position) * self.tails.entry_words
    }

    /// The same, counted in entries.
    #[inline(always)]
    fn place(&self, position: u64) -> u64 {
        let (block, offset) = block_of(position);
        let place = match block.checked_sub(INLINE_BLOCKS) {
            None => self.inline(block),
            // A place has 32 bits. Damage to the others must not make the address overflow.
            Some(further) => {
                u64::from(self.tails.spines.get(self.spine() + u64::from(further)) as u32)
            }
        };
        place * UNIT + offset
    }

    /// Prefetches what it takes to append an entry, which may be late.
    #[inline(always)]
    pub fn prefetch_end(&self, is_late: bool, fetch: &mut Prefetcher<'_, 'a>) {
        let (Tails { entries, delays, entry_words, has_sums, .. }, count) =
            (self.tails, self.count());
        if *has_sums && count > 0 {
            fetch.add(self.sum_word(count - 1));
        }
        if block_of(count).1 > 0 {
            let place = self.place(count);
            fetch.add(entries.word(place * entry_words));
            if *entry_words > 1 {
                fetch.add(entries.word((place + 1) * entry_words - 1));
            }
            if is_late {
                fetch.add(delays.word(place));
            }
        }
    }

    /// In a relation with weights, the sum of those before a position.
    #[inline(always)]
    pub fn sum_before(&self, position: u64) -> Units {
        let Some(last) = position.checked_sub(1) else { return 0 };
        let (end, words) = (self.address(last) + self.tails.entry_words, &self.tails.entries);
        Units::from(words.get(end - 1)) << 64 | Units::from(words.get(end - 2))
    }

    /// The last word of the sum that includes the entry at a position. This does not read it.
    #[inline(always)]
    pub fn sum_word(&self, position: u64) -> Option<&'a AtomicU64> {
        self.tails.entries.word(self.address(position) + self.tails.entry_words - 1)
    }

    /// Whether it is long enough to have a spine.
    #[inline(always)]
    pub fn has_spine(&self) -> bool {
        self.count() > INLINE_ENTRIES
    }

    /// The first word of the spine, if it has one. This does not read it.
    #[inline(always)]
    pub fn spine_word(&self) -> Option<&'a AtomicU64> {
        self.tails.spines.word(self.spine()).filter(|_| self.has_spine())
    }

    /// The first word of the entry at a position, if there is one. This does not read it.
    #[inline(always)]
    pub fn entry_word(&self, position: u64) -> Option<&'a AtomicU64> {
        (position < self.count()).then(|| self.tails.entries.word(self.address(position)))?
    }

    /// The first word of the last entry. This does not read it.
    #[inline(always)]
    pub fn last_word(&self) -> Option<&'a AtomicU64> {
        self.entry_word(self.count().wrapping_sub(1))
    }

    #[inline(always)]
    fn inline(&self, index: u32) -> u64 {
        let word = self.record[1 + index as usize / 2].load(Acquire);
        u64::from((word >> (index % 2 * 32)) as u32)
    }

    #[inline(always)]
    fn spine(&self) -> u64 {
        self.inline(INLINE_BLOCKS) * SPINE_WORDS
    }

    /// Counts the entries up to a stamp. It searches back from the end in doubling steps, so the cost
    /// depends on how many entries are newer than the reader, and not on the degree.
    fn search(&self, stamp: u64) -> u64 {
        if stamp == 0 {
            return 0;
        }
        let is_later = |at| self.tails.entries.get(self.address(at)) >> STAMP_SHIFT > stamp;
        // The entries from `high` on are later than the reader, and those before `low` are not.
        let (mut low, mut high, mut step) = (0, self.count() - 1, 1_u64);
        while low < high {
            let probe = high.saturating_sub(step).max(low.midpoint(high));
            if is_later(probe) {
                (high, step) = (probe, step.saturating_mul(2));
            } else {
                low = probe + 1;
            }
        }
        high
    }
}
