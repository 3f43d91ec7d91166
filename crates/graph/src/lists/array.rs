//! The entries of a stripe or of a segment, as reads find them in memory.
//!
//! The two differ only in some numbers: a segment is divided into pages, and a stripe's ids and attributes may lie in a
//! column of their own. So one loop searches both, or reads the picks from both, and never branches on which it has.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::stripe::data_bytes;
use crate::disk::loaded::{Loaded, PADDING};
use crate::machine::LINE_BYTES;
use crate::{Handle, Schema, Time};

pub(crate) const WORD_BYTES: usize = size_of::<u64>();
/// A step of a search reads this many entries.
pub(crate) const WINDOW: u64 = 8;

/// The most bytes of id and attributes that are [inline](are_inline).
const MOST_INLINE: usize = 16;

/// Whether every entry of a relation has its id and attributes among its first [`PADDING`] bytes, in stripes too.
pub(crate) fn are_inline(schema: &Schema) -> bool {
    schema.timed.is_some() && data_bytes(schema) <= MOST_INLINE
}

/// Where the parts of an entry are.
#[derive(Clone, Copy)]
pub(crate) struct Packing {
    /// The bytes from one entry to the next, and from its id and attributes to those of the next.
    pub stride: usize,
    pub value_stride: usize,
    /// A page has so many entries, and then a `gap` of so many bytes.
    pub page_entries: u64,
    pub gap: usize,
    /// Multiplying a position by this gives its page, times 2⁶⁴.
    pub reciprocal: u64,
    /// Which bits of an entry's first word are its neighbor.
    pub neighbor_mask: u64,
    /// Its time is kept as the distance from `origin`, in the word at this offset and above so many other bits.
    pub time_word: u8,
    pub time_shift: u32,
    pub origin: Time,
    /// These bits of the word at this offset say how much earlier its own time is.
    pub delay_word: u8,
    pub delay_mask: u64,
    /// The offset of the first entry's id and attributes, in the memory that has those.
    pub first_value: u8,
}

impl Packing {
    /// That of entries which are only a neighbor, in one long page.
    pub const fn plain(width: usize) -> Self {
        Self {
            stride: width,
            value_stride: 0,
            page_entries: u64::MAX,
            gap: 0,
            reciprocal: 0,
            neighbor_mask: u64::MAX >> (64 - 8 * width),
            time_word: 0,
            time_shift: 0,
            origin: 0,
            delay_word: 0,
            delay_mask: 0,
            first_value: 0,
        }
    }
}

/// A clone shares the memory, and keeps it from being freed.
#[derive(Clone)]
pub(crate) struct EntryArray {
    /// The entries, and then [`PADDING`].
    bytes: Bytes,
    /// The same from the first entry's id and attributes on.
    values: Bytes,
    pub packing: Packing,
    /// No entry is earlier than the first of these, or later than the second.
    pub times: (Time, Time),
}

struct Padded(Arc<Loaded>);

impl AsRef<[u8]> for Padded {
    fn as_ref(&self) -> &[u8] {
        self.0.padded()
    }
}

/// An array that has no entries in memory. Any position in it reads as zeros.
pub(crate) static NO_ENTRIES: EntryArray = EntryArray {
    bytes: Bytes::from_static(&[0; PADDING]),
    values: Bytes::new(),
    packing: Packing { stride: 0, ..Packing::plain(1) },
    times: (Time::MAX, Time::MIN),
};

impl EntryArray {
    /// The entries in `memory`, whose ids and attributes are in `values`. That may be the same.
    pub fn new(
        memory: &Arc<Loaded>,
        values: &Arc<Loaded>,
        packing: Packing,
        times: (Time, Time),
    ) -> Self {
        let [bytes, values] = [memory, values].map(|it| Bytes::from_owner(Padded(it.clone())));
        Self { bytes, values: values.slice(usize::from(packing.first_value)..), packing, times }
    }

    /// Stands for entries with these times that are only on disk.
    pub fn on_disk(times: (Time, Time)) -> Self {
        Self { times, ..NO_ENTRIES.clone() }
    }

    #[inline(always)]
    pub fn is_in_memory(&self) -> bool {
        self.packing.stride > 0
    }

    #[inline(always)]
    fn page(&self, position: u64) -> u64 {
        ((u128::from(self.packing.reciprocal) * u128::from(position)) >> 64) as u64
    }

    /// Where the entry at a position begins, and how many its page has from there on.
    #[inline(always)]
    pub fn place(&self, position: u64) -> (usize, u64) {
        let (Packing { stride, gap, page_entries, .. }, page) = (self.packing, self.page(position));
        (position as usize * stride + page as usize * gap, (page + 1) * page_entries - position)
    }

    /// The entry that begins at an offset, which may be just after the last.
    #[inline(always)]
    pub fn entry(&self, offset: usize) -> Entry<'_> {
        let bytes = self.bytes[offset..].first_chunk().expect("it is padded");
        Entry { bytes, packing: &self.packing }
    }

    /// The bytes from the id and attributes of the entry at a position on. This does not read them.
    #[inline(always)]
    pub fn values(&self, position: u64) -> &[u8] {
        let Packing { value_stride, gap, .. } = self.packing;
        &self.values[position as usize * value_stride + self.page(position) as usize * gap..]
    }

    /// The bytes of `count` entries of one page, from an offset on. This does not read them.
    #[inline(always)]
    pub fn bytes_of(&self, offset: usize, count: u64) -> &[u8] {
        &self.bytes[offset..offset + count as usize * self.packing.stride]
    }

    /// The times of the entries from an offset on, as far as their page goes.
    #[inline(always)]
    pub fn times_from(&self, offset: usize) -> PackedTimes<'_> {
        let Packing { stride, time_word, time_shift: shift, origin, .. } = self.packing;
        PackedTimes { bytes: &self.bytes[offset + usize::from(time_word)..], stride, shift, origin }
    }

    /// Which of the `count` entries from an offset on are from one time to just before another. They must lie in one page,
    /// and be from one to `1 << STEPS`. It does not branch on a time or on their number.
    #[inline(always)]
    pub fn between<const STEPS: u32>(
        &self,
        (offset, count): (usize, u64),
        times: [Time; 2],
    ) -> Range<u64> {
        let all @ PackedTimes { origin, shift, .. } = self.times_from(offset);
        let sought = times.map(|it| (it.max(origin).wrapping_sub(origin) as u64) << shift);
        let (mut found, mut left) = ([0; 2], count);
        for _ in 0..STEPS {
            let half = left / 2;
            for (found, sought) in found.iter_mut().zip(sought) {
                let further = *found + half;
                *found = select_unpredictable(all.word(further) < sought, further, *found);
            }
            left -= half;
        }
        // A time after the last may have lost its high bits.
        let earlier = |it: usize| {
            let found = found[it] + u64::from(all.word(found[it]) < sought[it]);
            select_unpredictable(times[it] > self.times.1, count, found)
        };
        earlier(0)..earlier(1)
    }
}

/// The address of an entry. Making one does not touch the entry's memory, so it can be prefetched first.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    bytes: &'a [u8; PADDING],
    packing: &'a Packing,
}

impl<'a> Entry<'a> {
    pub const NONE: Self = Self { bytes: &[0; _], packing: &Packing::plain(1) };

    #[inline(always)]
    pub fn first_byte(&self) -> &'a u8 {
        &self.bytes[0]
    }

    /// Its last byte, or one of those if it is wide. It may be in the next cache line.
    #[inline(always)]
    pub fn last_byte(&self) -> &'a u8 {
        &self.bytes[self.packing.stride.wrapping_sub(1) % LINE_BYTES]
    }

    /// The bytes from its id and attributes on, if those are [inline](are_inline).
    #[inline(always)]
    pub fn values(&self) -> &'a [u8; MOST_INLINE] {
        self.part(self.packing.first_value)
    }

    #[inline(always)]
    pub fn neighbor(&self) -> Handle {
        Handle(self.word(0) & self.packing.neighbor_mask)
    }

    /// When it became known, in a graph that has times.
    #[inline(always)]
    pub fn time(&self) -> Time {
        let Packing { time_word, time_shift, origin, .. } = *self.packing;
        origin.wrapping_add_unsigned(self.word(time_word) >> time_shift)
    }

    /// Its own time, unless it is a [late](super::late) entry of a stripe.
    #[inline(always)]
    pub fn own_time(&self) -> Time {
        let Packing { delay_word, delay_mask, .. } = *self.packing;
        self.time().wrapping_sub_unsigned(self.word(delay_word) & delay_mask)
    }

    #[inline(always)]
    fn word(&self, at: u8) -> u64 {
        u64::from_le_bytes(*self.part(at))
    }

    /// No offset is over 32. The remainder tells the compiler that the bytes are there.
    #[inline(always)]
    fn part<const N: usize>(&self, at: u8) -> &'a [u8; N] {
        self.bytes[usize::from(at) % (PADDING - MOST_INLINE)..].first_chunk().expect("it is padded")
    }
}

/// The ascending times of some entries. Each is its distance from `origin`, in the high bits of a word.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedTimes<'a> {
    /// They begin with the first time's word, and the others follow after each `stride`.
    pub bytes: &'a [u8],
    pub stride: usize,
    /// How many low bits of a word are something else.
    pub shift: u32,
    pub origin: Time,
}

impl PackedTimes<'_> {
    #[inline(always)]
    pub fn get(&self, index: u64) -> Time {
        self.origin.wrapping_add_unsigned(self.word(index) >> self.shift)
    }

    /// How many of the first `count`, which are from one to a [`WINDOW`], are before a time that they could have. It does not
    /// branch on a time, and reads no other entry.
    #[inline(always)]
    pub fn count_earlier(&self, count: u64, time: Time) -> u64 {
        let sought = (time.wrapping_sub(self.origin) as u64) << self.shift;
        let (mut found, mut left) = (0, count);
        for _ in 0..WINDOW.ilog2() {
            let further = found + left / 2;
            found = select_unpredictable(self.word(further) < sought, further, found);
            left -= left / 2;
        }
        found + u64::from(self.word(found) < sought)
    }

    #[inline(always)]
    fn word(&self, index: u64) -> u64 {
        // In this form a loop over many words checks each with one comparison.
        let (at, last) = (index as usize * self.stride, self.bytes.len().checked_sub(WORD_BYTES));
        assert!(at <= last.expect("it has a word"));
        u64::from_le_bytes(*self.bytes[at..].first_chunk().expect("it is a word"))
    }
}
