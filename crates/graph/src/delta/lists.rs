//! The *tail* of each list: the entries written since the base.
//!
//! A tail is blocks of 4, 8, 16... entries, which never move, so an append takes the same time at any
//! degree and a position leads to its entry by arithmetic. Each node has a record of 32 bytes: its
//! count, the tick of its last entry, and the first five blocks. The places of later blocks lie in a
//! *spine*. A reader whose tick is not behind the last entry's, as most are, needs only the record to
//! know the degree; the others search back from the end.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Acquire;

use crate::Handle;
use crate::machine::Words;
use crate::retention::Tick;

/// The size of the first block, and the unit in which the places of blocks are counted.
const UNIT_WORDS: u64 = 4;
const RECORD_WORDS: usize = 4;
const INLINE_BLOCKS: u32 = 5;
const INLINE_ENTRIES: u32 = (UNIT_WORDS as u32) * ((1 << INLINE_BLOCKS) - 1);

/// A word for each further block of a tail of 2^32 entries, in whole units.
const SPINE_WORDS: u64 = 28;

/// An entry is its tick, this flag, and 32 bits: an index or, with the flag, a place among the wide handles.
const WIDE: u64 = 1 << 32;
const TICK_SHIFT: u32 = 33;

static NO_RECORD: [AtomicU64; RECORD_WORDS] = [const { AtomicU64::new(0) }; RECORD_WORDS];

#[derive(Default)]
pub(crate) struct Tails {
    /// By slot: `tick << 32 | count`, then six places of 32 bits, the last of them the spine's.
    records: Words,
    blocks: Words,
    /// The written handles that entries name.
    wide: Words,
}

/// How far the writer has filled a [`Tails`].
#[derive(Default)]
pub(crate) struct TailsUsed {
    block_words: u64,
    wide: u64,
}

impl TailsUsed {
    pub fn bytes(&self) -> u64 {
        (self.block_words + self.wide) * 8
    }

    fn take(&mut self, words: u64) -> u64 {
        let place = self.block_words / UNIT_WORDS;
        self.block_words += words;
        assert!(place <= u32::MAX.into(), "128 GiB of entries were written without a compaction");
        place
    }
}

/// The block that holds a position, and how far into it.
#[inline(always)]
fn block_of(position: u32) -> (u32, u64) {
    let shifted = u64::from(position) + UNIT_WORDS;
    let top = shifted.ilog2();
    (top - UNIT_WORDS.ilog2(), shifted ^ (1 << top))
}

impl Tails {
    /// What the records take for each node, written to or not.
    pub const NODE_BYTES: u64 = RECORD_WORDS as u64 * 8;

    #[inline(always)]
    pub fn prefetch(&self, slot: u32) {
        self.records.prefetch(u64::from(slot) * RECORD_WORDS as u64);
    }

    pub fn reserve(&self, nodes: u32) {
        self.records.reserve(u64::from(nodes) * RECORD_WORDS as u64);
    }

    /// A node's tail as it is now.
    #[inline(always)]
    pub fn of(&self, slot: u32) -> Tail<'_> {
        let record = self.records.group(slot.into()).unwrap_or(&NO_RECORD);
        let head = record[0].load(Acquire);
        Tail { tails: self, record, count: head as u32, last_tick: (head >> 32) as Tick }
    }

    #[inline(always)]
    pub fn prefetch_entry(&self, address: u64) {
        self.blocks.prefetch(address);
    }

    /// The neighbor at an address that [`Tail::address`] gave.
    #[inline(always)]
    pub fn neighbor(&self, address: u64) -> Handle {
        let entry = self.blocks.get(address);
        if entry & WIDE == 0 {
            Handle::imported(entry as u32)
        } else {
            Handle(self.wide.get((entry as u32).into()))
        }
    }

    #[inline(always)]
    pub fn tick(&self, address: u64) -> Tick {
        (self.blocks.get(address) >> TICK_SHIFT) as Tick
    }

    /// Appends an entry. The count is stored last, so whoever sees it sees the entry and its block.
    #[inline]
    pub fn push(&self, used: &mut TailsUsed, slot: u32, tick: Tick, neighbor: Handle) {
        let (tail, record) = (self.of(slot), u64::from(slot) * RECORD_WORDS as u64);
        let address = match block_of(tail.count) {
            (block, 0) => self.add_block(used, slot, block),
            _ => tail.address(tail.count),
        };
        let payload = neighbor.index().map(u64::from).unwrap_or_else(|| {
            assert!(used.wide < WIDE, "2^32 entries were written without a compaction");
            self.wide.set(used.wide, neighbor.0);
            used.wide += 1;
            WIDE | (used.wide - 1)
        });
        self.blocks.set(address, u64::from(tick) << TICK_SHIFT | payload);
        let count = tail.count.checked_add(1).expect("a list has fewer than 2^32 entries");
        self.records.set(record, u64::from(tick) << 32 | u64::from(count));
    }

    /// Gives a tail its next block, and returns the block's address.
    fn add_block(&self, used: &mut TailsUsed, slot: u32, block: u32) -> u64 {
        let set_inline = |index: u32, place: u64| {
            let word = u64::from(slot) * RECORD_WORDS as u64 + 1 + u64::from(index / 2);
            self.records.set(word, self.records.get(word) | place << (index % 2 * 32));
        };
        if block == INLINE_BLOCKS {
            set_inline(INLINE_BLOCKS, used.take(SPINE_WORDS));
        }
        let place = used.take(UNIT_WORDS << block);
        match block.checked_sub(INLINE_BLOCKS) {
            None => set_inline(block, place),
            Some(further) => {
                let spine = self.of(slot).inline(INLINE_BLOCKS);
                self.blocks.set(spine + u64::from(further), place * UNIT_WORDS);
            }
        }
        place * UNIT_WORDS
    }
}

/// One node's written entries at some moment.
#[derive(Clone, Copy)]
pub(crate) struct Tail<'a> {
    tails: &'a Tails,
    record: &'a [AtomicU64; RECORD_WORDS],
    count: u32,
    last_tick: Tick,
}

impl Tail<'_> {
    /// How many of the entries existed at `tick`.
    #[inline(always)]
    pub fn count_at(&self, tick: Tick) -> u32 {
        if self.last_tick <= tick { self.count } else { self.search(tick) }
    }

    /// Where the entry at a position below the count is.
    #[inline(always)]
    pub fn address(&self, position: u32) -> u64 {
        let (block, offset) = block_of(position);
        offset
            + match block.checked_sub(INLINE_BLOCKS) {
                None => self.inline(block),
                Some(further) => {
                    self.tails.blocks.get(self.inline(INLINE_BLOCKS) + u64::from(further))
                }
            }
    }

    /// Prefetches what [`Tail::count_at`] and [`Tail::address`] will need beyond the record.
    #[inline(always)]
    pub fn prefetch_index(&self, tick: Tick) {
        if self.count > INLINE_ENTRIES {
            self.tails.blocks.prefetch(self.inline(INLINE_BLOCKS));
        } else if self.last_tick > tick {
            self.prefetch_end();
        }
    }

    /// Prefetches the last entry, beside which the next one most likely goes.
    #[inline(always)]
    pub fn prefetch_end(&self) {
        if let Some(last) = self.count.checked_sub(1) {
            self.tails.prefetch_entry(self.address(last));
        }
    }

    /// Prefetches the start of each of the first blocks.
    pub fn prefetch_blocks(&self) {
        (0..INLINE_BLOCKS).for_each(|block| self.tails.prefetch_entry(self.inline(block)));
    }

    #[inline(always)]
    fn inline(&self, index: u32) -> u64 {
        let word = self.record[1 + index as usize / 2].load(Acquire);
        u64::from((word >> (index % 2 * 32)) as u32) * UNIT_WORDS
    }

    /// Gallops back from the end, so the cost follows how far behind the reader is, not the degree.
    fn search(&self, tick: Tick) -> u32 {
        let is_later = |position| self.tails.tick(self.address(position)) > tick;
        // Entries from `high` on are later than `tick`, and those before `low` are not.
        let (mut low, mut high, mut step) = (0, self.count - 1, 1_u32);
        while low < high {
            let probe = high.saturating_sub(step).max(low + (high - low) / 2);
            if is_later(probe) {
                (high, step) = (probe, step.saturating_mul(2));
            } else {
                low = probe + 1;
            }
        }
        high
    }
}
