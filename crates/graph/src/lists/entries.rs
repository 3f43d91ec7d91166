//! A stripe's neighbors in memory, each with its time beside it if the graph has times.
//!
//! Reading a sampled entry costs a cache miss, and reading its time from a separate array would cost a
//! second one. So the files of neighbors and of times are interleaved as they are loaded. A time is
//! kept as its distance from the stripe's earliest, in as few bytes as the latest needs. An entry with
//! a time takes at least eight bytes, so that its neighbor can be read from its first eight and its
//! time from its last eight.

use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;

use crate::disk::loaded::Loaded;
use crate::{Handle, Time};

const WORD_BYTES: usize = size_of::<u64>();
/// A step of a search reads this many entries.
pub(crate) const WINDOW: u64 = 8;
/// A [glance](super::search::Glance) reads this many.
pub(crate) const GLANCE: u64 = 15;

pub(crate) struct Entries {
    memory: Loaded,
    packing: Packing,
    /// The latest of their times.
    pub latest: Option<Time>,
}

/// How the entries of one stripe are laid out.
struct Packing {
    /// The bytes that each takes.
    stride: usize,
    /// Which bits of an entry's first word are its neighbor.
    mask: u64,
    /// The offset of an entry's last eight bytes, and how many low bits of those are not part of its
    /// time.
    last_word: usize,
    time_shift: u32,
    earliest: Time,
}

/// The address of an entry. Making one does not touch the entry's memory, so it can be prefetched
/// first.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    bytes: &'a [u8; 2 * WORD_BYTES],
    packing: &'a Packing,
}

impl<'a> Entry<'a> {
    pub const NONE: Self = Self { bytes: &[0; _], packing: &Packing::untimed(1) };

    #[inline(always)]
    pub fn first_byte(&self) -> &'a u8 {
        &self.bytes[0]
    }

    /// The last byte of an entry that has a time. It may be in the next cache line.
    #[inline(always)]
    pub fn last_byte(&self) -> &'a u8 {
        &self.bytes[self.packing.last_word.min(WORD_BYTES) + WORD_BYTES - 1]
    }

    #[inline(always)]
    pub fn neighbor(&self) -> Handle {
        Handle(self.word(0) & self.packing.mask)
    }

    /// Its time, in a graph that has times.
    #[inline(always)]
    pub fn time(&self) -> Time {
        let Packing { last_word, time_shift, earliest, .. } = *self.packing;
        earliest.wrapping_add_unsigned(self.word(last_word.min(WORD_BYTES)) >> time_shift)
    }

    #[inline(always)]
    fn word(&self, at: usize) -> u64 {
        u64::from_le_bytes(*self.bytes[at..].first_chunk().expect("it has two words"))
    }
}

/// The ascending times of some entries. Each is its distance from `earliest`, in the high bits of a word.
#[derive(Clone, Copy, Default)]
pub(crate) struct PackedTimes<'a> {
    /// They begin with the first time's word, and the others follow after each `stride`.
    pub bytes: &'a [u8],
    pub stride: usize,
    /// How many low bits of a word are something else.
    pub shift: u32,
    pub earliest: Time,
}

impl PackedTimes<'_> {
    #[inline(always)]
    pub fn get(&self, index: u64) -> Time {
        self.earliest.wrapping_add_unsigned(self.word(index) >> self.shift)
    }

    /// How many of the first `count`, which are at most a [`WINDOW`], are before a time that they could have. It does not
    /// branch on a time, and reads no other entry.
    #[inline(always)]
    pub fn count_earlier(&self, count: u64, time: Time) -> u64 {
        let (sought, mut earlier) = ((time.wrapping_sub(self.earliest) as u64) << self.shift, 0);
        for step in [WINDOW / 2, WINDOW / 4, WINDOW / 8, 1] {
            let further = count.min(earlier + step);
            earlier = select_unpredictable(self.word(further - 1) < sought, further, earlier);
        }
        earlier
    }

    #[inline(always)]
    fn word(&self, index: u64) -> u64 {
        let at = index as usize * self.stride;
        u64::from_le_bytes(self.bytes[at..at + WORD_BYTES].try_into().expect("it is a word"))
    }
}

impl Packing {
    const fn untimed(width: usize) -> Self {
        let mask = u64::MAX >> (64 - 8 * width);
        Self { stride: width, mask, last_word: 0, time_shift: 0, earliest: 0 }
    }
}

/// The bytes that an entry takes among others with times from `earliest` to `latest`.
fn timed_stride(width: usize, earliest: Time, latest: Time) -> usize {
    let time_bytes = (latest.abs_diff(earliest) | 1).ilog2() as usize / 8 + 1;
    WORD_BYTES.max(width + time_bytes)
}

impl Entries {
    /// Takes a column of neighbors of `width` bytes each, and one that is empty or has a time for each.
    pub fn new(neighbors: Loaded, width: usize, times: &[[u8; 8]]) -> io::Result<Self> {
        let (times, untimed) =
            (times.iter().map(|time| Time::from_le_bytes(*time)), Packing::untimed(width));
        if times.len() == 0 {
            return Ok(Self { memory: neighbors, packing: untimed, latest: None });
        }
        let (earliest, latest) = (times.clone())
            .fold((Time::MAX, Time::MIN), |(least, most), it| (least.min(it), most.max(it)));
        let stride = timed_stride(width, earliest, latest);
        let time_shift = 8 * (WORD_BYTES - (stride - width)) as u32;
        let packing =
            Packing { stride, last_word: stride - WORD_BYTES, time_shift, earliest, ..untimed };
        // Each store may reach into the next entry, which is written after it.
        let memory = Loaded::filled(times.len() * stride, |padded| {
            for (at, time) in times.enumerate() {
                let entry = &mut padded[at * stride..][..2 * WORD_BYTES];
                entry[..WORD_BYTES].copy_from_slice(&neighbors.word_at(at * width).to_le_bytes());
                entry[width..][..WORD_BYTES]
                    .copy_from_slice(&time.abs_diff(earliest).to_le_bytes());
            }
        })?;
        Ok(Self { memory, packing, latest: Some(latest) })
    }

    /// The earliest and the latest of their times.
    #[inline(always)]
    pub fn times(&self) -> (Time, Time) {
        (self.packing.earliest, self.latest.unwrap_or(Time::MIN))
    }

    /// Their times, from a position on.
    #[inline(always)]
    pub fn times_from(&self, position: u64) -> PackedTimes<'_> {
        let Packing { stride, last_word, time_shift, earliest, .. } = self.packing;
        let bytes = &self.memory.padded()[position as usize * stride + last_word..];
        PackedTimes { bytes, stride, shift: time_shift, earliest }
    }

    /// How many of the `count` entries from a position on are before any time. They must be no more than a [`GLANCE`].
    /// It does not branch on a time or on their number.
    #[inline(always)]
    pub fn count_earlier(&self, (first, count): (u64, u64), time: Time) -> u64 {
        let PackedTimes { bytes, stride, shift, earliest } = self.times_from(first);
        let (sought, mut earlier) =
            ((time.max(earliest).wrapping_sub(earliest) as u64) << shift, 0);
        let last = bytes.len().checked_sub(WORD_BYTES).expect("it is padded");
        for step in [8, 4, 2, 1] {
            // The compiler would make a branch of `min`.
            let (further, is_inside) = (earlier + step, earlier + step <= count);
            let at = select_unpredictable(is_inside, (further - 1) as usize * stride, 0);
            assert!(at <= last);
            let word = u64::from_le_bytes(*bytes[at..].first_chunk().expect("it is a word"));
            earlier = select_unpredictable(is_inside & (word < sought), further, earlier);
        }
        select_unpredictable(time > self.times().1, count, earlier)
    }

    /// The bytes of some of them. This does not read them.
    #[inline(always)]
    pub fn bytes_of(&self, Range { start, end }: Range<u64>) -> &[u8] {
        &self.memory.padded()[start as usize * self.stride()..end as usize * self.stride()]
    }

    /// The bytes from one entry to the next.
    #[inline(always)]
    pub fn stride(&self) -> usize {
        self.packing.stride
    }

    /// The most that the stride can be, in a graph with times, once entries up to `clock` have been added.
    pub fn stride_until(&self, clock: Time, width: usize) -> usize {
        match self.latest {
            Some(latest) => timed_stride(width, self.packing.earliest, latest.max(clock)),
            None => timed_stride(width, Time::MIN, Time::MAX),
        }
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.bytes() / self.stride() as u64
    }

    /// Whether they are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.memory.is_intact()
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        self.memory.bytes().len() as u64
    }

    /// The entry at a position. The position just after the last entry may be given too.
    #[inline(always)]
    pub fn at(&self, position: u64) -> Entry<'_> {
        self.finder()(position)
    }

    /// Returns a function that does what [`Entries::at`] does, with the set-up done once for a whole
    /// loop.
    #[inline(always)]
    pub fn finder<'a>(&'a self) -> impl Fn(u64) -> Entry<'a> {
        let (bytes, packing, stride) = (self.memory.padded(), &self.packing, self.packing.stride);
        let last = bytes.len().checked_sub(2 * WORD_BYTES).expect("it is padded");
        move |position| {
            let bytes = bytes[last.min(position as usize * stride)..].first_chunk();
            Entry { bytes: bytes.expect("it is padded"), packing }
        }
    }

    /// The bytes of a run of entries, if they can be copied as they are into a file whose neighbors
    /// have this width.
    #[inline]
    pub fn as_in_file(&self, positions: Range<u64>, width: usize) -> Option<&[u8]> {
        let bytes = positions.start as usize * width..positions.end as usize * width;
        (self.latest.is_none() && self.stride() == width).then(|| &self.memory.bytes()[bytes])
    }

    #[cfg(test)]
    pub(crate) fn of(entries: &[(u64, Time)], width: usize) -> Self {
        let bytes = entries.iter().flat_map(|it| it.0.to_le_bytes().into_iter().take(width));
        let fill = |memory: &mut [u8]| memory.iter_mut().zip(bytes).for_each(|(to, it)| *to = it);
        let neighbors = Loaded::filled(entries.len() * width, fill).unwrap();
        let times = Vec::from_iter(entries.iter().map(|it| it.1.to_le_bytes()));
        Self::new(neighbors, width, &times).unwrap()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_come_back_at_any_width_and_any_range_of_times(
            entries in prop::collection::vec(any::<(u64, Time)>(), 0..40),
            width in 1..=8usize,
            shift in 0..64,
        ) {
            let narrowed = |&(neighbor, time): &(u64, Time)| (neighbor >> (64 - 8 * width), time >> shift);
            let entries = Vec::from_iter(entries.iter().map(narrowed));
            let packed = Entries::of(&entries, width);
            let read = (0..entries.len() as u64).map(|at| packed.at(at));
            prop_assert_eq!(Vec::from_iter(read.map(|it| (it.neighbor().0, it.time()))), entries);
        }
    }
}
