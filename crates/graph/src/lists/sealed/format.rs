//! The bytes of a segment, which are the same on disk and in memory.
//!
//! A segment is a series of *pages*. Each has as many whole entries as fit, and ends with a checksum, so a page can
//! be checked and used by itself. An entry is its neighbor, the distance of its time from the segment's first, how
//! much earlier its own time is, its epoch if it is tied, its id and its attributes. So a pick costs one cache miss or one read. Each of the
//! first four takes as few bytes as the segment's largest needs, and the first two at least a word together.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::layout::SegmentLayout;
use crate::disk::loaded::Loaded;
use crate::lists::array::{EntryArray, PackedTimes, Packing};
use crate::lists::weights::Column;
use crate::{EdgeData, Epoch, Handle, PAGE_BYTES, Schema, Time};

const WORD_BYTES: usize = size_of::<u64>();
/// A page is longer than [`PAGE_BYTES`] only if that would hold fewer entries than this.
const LEAST_ENTRIES: usize = 8;

/// One entry, with all its values.
#[derive(Clone, Copy)]
pub(crate) struct Edge<'a> {
    pub neighbor: Handle,
    pub known_at: Time,
    /// How much earlier its own time is.
    pub delay: u64,
    /// The last epoch that lacks it, although that epoch's clock has reached it. It is zero if none that can be read does.
    pub tied_until: Epoch,
    /// Its id and then its attributes, as far as the graph has them.
    pub data: &'a [u8],
}

impl<'a> Edge<'a> {
    /// The entry whose values are the `index`th of `edges`.
    #[inline]
    pub fn of(
        neighbor: Handle,
        (edges, index): (&EdgeData, usize),
        schema: &Schema,
        data: &'a mut Vec<u8>,
    ) -> Self {
        let (known_at, width) = (edges.known()[index], schema.attr_bytes());
        data.clear();
        edges.ids.get(index).inspect(|id| data.extend(id.to_le_bytes()));
        data.extend_from_slice(&edges.attrs[index * width..][..width]);
        Self {
            neighbor,
            known_at,
            delay: known_at.abs_diff(edges.times[index]),
            tied_until: Epoch(0),
            data,
        }
    }

    #[inline(always)]
    pub fn own_time(&self) -> Time {
        self.known_at.wrapping_sub_unsigned(self.delay)
    }

    /// Appends all its values but the neighbor.
    pub fn append_to(&self, edges: &mut EdgeData, schema: &Schema) {
        let (id, attrs) = self.data.split_at(self.data.len() - schema.attr_bytes());
        edges.push_time(self.own_time(), self.known_at);
        edges.ids.extend(id.first_chunk().copied().map(i64::from_le_bytes));
        edges.attrs.extend_from_slice(attrs);
    }
}

/// The bytes that it takes to store numbers up to this one.
pub(crate) fn bytes_for(largest: u64) -> u8 {
    (u64::BITS - largest.leading_zeros()).div_ceil(8) as u8
}

/// How the entries of one segment are laid out.
#[derive(Clone, Copy)]
pub(crate) struct Format {
    /// No entry is earlier than `first` or later than `last`.
    pub first: Time,
    pub last: Time,
    /// Times are stored as distances from this one. It is `first`, unless the segment has been trimmed.
    origin: Time,
    /// Multiplying by this, and dropping 64 bits, divides by `page_entries`.
    reciprocal: u64,
    /// Which bits of a word are the neighbor, the time, the delay and the tie.
    masks: [u64; 4],
    /// A tie is stored as its distance from the first of these, and is no later than the second.
    pub ties: [Epoch; 2],
    pub page_entries: u32,
    page_bytes: u32,
    stride: u32,
    /// Where in an entry its time, its delay, its tie and its data begin.
    offsets: [u8; 4],
}

impl Format {
    pub fn new(
        &SegmentLayout { first, last, width, delay_bytes, ties, .. }: &SegmentLayout,
        data_bytes: usize,
    ) -> Self {
        let time_bytes = bytes_for(last.abs_diff(first) | 1).max(WORD_BYTES as u8 - width);
        let ties = ties.map_or([Epoch(0); 2], |(least, most)| [Epoch(least.0 - 1), most]);
        let widths = [width, time_bytes, delay_bytes, bytes_for(ties[1].0 - ties[0].0)];
        let offsets: [u8; 4] = std::array::from_fn(|at| widths[..=at].iter().sum());
        let stride = usize::from(offsets[3]) + data_bytes;
        let page_bytes = (LEAST_ENTRIES * stride + WORD_BYTES).next_multiple_of(PAGE_BYTES);
        let page_entries = (page_bytes - WORD_BYTES) / stride;
        Self {
            first,
            last,
            origin: first,
            reciprocal: u64::MAX / page_entries as u64 + 1,
            masks: widths.map(|bytes| u64::MAX.unbounded_shr(64 - 8 * u32::from(bytes))),
            ties,
            page_entries: page_entries as u32,
            page_bytes: page_bytes as u32,
            stride: stride as u32,
            offsets,
        }
    }

    /// The bytes from one entry to the next.
    #[inline(always)]
    pub fn stride(&self) -> usize {
        self.stride as usize
    }

    #[inline(always)]
    pub fn page_bytes(&self) -> usize {
        self.page_bytes as usize
    }

    /// The size of a segment with this many entries.
    pub fn bytes(&self, entries: u64) -> u64 {
        entries.div_ceil(self.page_entries.into()) * u64::from(self.page_bytes)
    }

    /// The page that has a position, and how many of its entries come before that.
    #[inline(always)]
    pub fn place(&self, position: u32) -> (u32, u32) {
        let page = ((u128::from(self.reciprocal) * u128::from(position)) >> 64) as u32;
        (page, position - page * self.page_entries)
    }

    /// Where the `index`th entry of a page begins.
    #[inline(always)]
    pub fn offset(&self, page: u32, index: u32) -> usize {
        page as usize * self.page_bytes() + index as usize * self.stride()
    }

    /// The time of the entry with which `bytes` begin. They must go on to the end of its page.
    #[inline(always)]
    pub fn time(&self, bytes: &[u8]) -> Time {
        self.origin.wrapping_add_unsigned(word(bytes, self.offsets[0].into()) & self.masks[1])
    }

    /// The same for all the entries from there on.
    #[inline(always)]
    pub fn times<'a>(&self, bytes: &'a [u8]) -> PackedTimes<'a> {
        let [start, end, ..] = self.offsets.map(usize::from);
        let shift = 8 * (WORD_BYTES + start - end) as u32;
        PackedTimes {
            bytes: &bytes[end - WORD_BYTES..],
            stride: self.stride(),
            shift,
            origin: self.origin,
        }
    }

    /// The entries of a segment, given its `memory` if it has any.
    pub(super) fn array(&self, memory: Option<&Arc<Loaded>>) -> EntryArray {
        let Some(memory) = memory else { return EntryArray::on_disk((self.first, self.last)) };
        let [time, delay, tie, data] = self.offsets;
        let packing = Packing {
            stride: self.stride(),
            value_stride: self.stride(),
            page_entries: self.page_entries.into(),
            gap: (self.page_bytes - self.page_entries * self.stride) as usize,
            reciprocal: self.reciprocal,
            neighbor_mask: self.masks[0],
            time_word: delay - WORD_BYTES as u8,
            time_shift: 8 * u32::from(WORD_BYTES as u8 + time - delay),
            origin: self.origin,
            // Without delays, that word could lie in a cache line that nothing else needs.
            delay_word: if tie > delay { delay } else { 0 },
            delay_mask: self.masks[2],
            first_value: data,
        };
        EntryArray::new(memory, memory, packing, (self.first, self.last))
    }

    /// The weights in some pages, if they are at this `offset` in an entry's data.
    #[inline(always)]
    pub fn weights<'a>(&self, pages: &'a [u8], offset: usize) -> Column<'a> {
        let bytes = pages.get(usize::from(self.offsets[3]) + offset..).unwrap_or_default();
        let gap = self.page_bytes - self.page_entries * self.stride;
        Column { bytes, stride: self.stride, gap, reciprocal: self.reciprocal }
    }

    /// The entry with which `bytes` begin. They must go on to the end of its page.
    #[inline(always)]
    pub fn edge<'a>(&self, bytes: &'a [u8]) -> Edge<'a> {
        let data = &bytes[self.offsets[3].into()..self.stride()];
        let tie = word(bytes, self.offsets[2].into()) & self.masks[3];
        Edge {
            neighbor: Handle(word(bytes, 0) & self.masks[0]),
            known_at: self.time(bytes),
            delay: word(bytes, self.offsets[1].into()) & self.masks[2],
            tied_until: Epoch(if tie == 0 { 0 } else { self.ties[0].0.saturating_add(tie) }),
            data,
        }
    }

    /// Stores the `index`th entry of a page. The later ones must not have been stored yet.
    #[inline]
    pub(super) fn put(&self, page: &mut [u8], index: u32, edge: Edge) {
        let bytes = &mut page[index as usize * self.stride()..];
        let [time, delay, tie, data] = self.offsets.map(usize::from);
        let numbers = [
            edge.neighbor.0,
            edge.known_at.abs_diff(self.origin),
            edge.delay,
            if edge.tied_until > self.ties[1] {
                0
            } else {
                edge.tied_until.0.saturating_sub(self.ties[0].0)
            },
        ];
        for (at, number) in [0, time, delay, tie].into_iter().zip(numbers) {
            bytes[at..][..WORD_BYTES].copy_from_slice(&number.to_le_bytes());
        }
        bytes[data..self.stride()].copy_from_slice(edge.data);
    }
}

#[inline(always)]
fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + WORD_BYTES].try_into().expect("it is a word"))
}

/// The checksum of a page. It covers the page's number and its file's salt, so it fails in any other place.
fn checksum(page: &[u8], salt: u32, number: u32) -> [u8; WORD_BYTES] {
    let seed = u64::from(salt) << 32 | u64::from(number);
    xxh3_64_with_seed(&page[..page.len() - WORD_BYTES], seed).to_le_bytes()
}

/// Gives a page its checksum.
pub(super) fn close_page(page: &mut [u8], salt: u32, number: u32) {
    *page.last_chunk_mut().expect("a page is long") = checksum(page, salt, number);
}

pub(super) fn is_intact(page: &[u8], salt: u32, number: u32) -> bool {
    page.ends_with(&checksum(page, salt, number))
}

/// Appends a number, seven bits to a byte.
#[inline]
pub(super) fn put_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Takes such a number from the start of `bytes`. It is zero if there are none left.
#[inline]
pub(super) fn take_varint(bytes: &mut &[u8]) -> u64 {
    let (mut number, mut shift) = (0, 0);
    while let Some(&byte) = bytes.split_off_first() {
        number |= u64::from(byte & 0x7f).unbounded_shl(shift);
        shift += 7;
        if byte < 0x80 {
            break;
        }
    }
    number
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn entries_come_back_at_any_widths(
            numbers in prop::collection::vec(any::<(u64, Time, u64)>(), 1..9),
            shifts in prop::array::uniform3(0..64),
            data in prop::collection::vec(any::<u8>(), 0..700),
            position: u32,
        ) {
            let narrowed = |it: &(u64, Time, u64)| (it.0 >> shifts[0], it.1 >> shifts[1], it.2 >> shifts[2] >> 1);
            let numbers: Vec<(u64, Time, u64)> = numbers.iter().map(narrowed).collect();
            let layout = SegmentLayout {
                files: Default::default(),
                first: numbers.iter().map(|it| it.1).min().unwrap(),
                last: numbers.iter().map(|it| it.1).max().unwrap(),
                count: Default::default(),
                ties: Some((Epoch(1), Epoch(u64::from(position) + 1))),
                width: bytes_for(numbers.iter().fold(1, |bits, it| bits | it.0)),
                delay_bytes: bytes_for(numbers.iter().fold(0, |bits, it| bits | it.2)),
            };
            let format = Format::new(&layout, data.len());
            let mut page = vec![0; format.page_bytes()];
            for (index, &(neighbor, known_at, delay)) in (0..).zip(&numbers) {
                format.put(&mut page, index, Edge { neighbor: Handle(neighbor), known_at, delay, tied_until: Epoch(position.into()), data: &data });
            }
            close_page(&mut page, 1, 2);
            prop_assert!(is_intact(&page, 1, 2) && !is_intact(&page, 1, 3) && !is_intact(&page, 2, 2));
            for (index, &expected) in numbers.iter().enumerate() {
                let edge = format.edge(&page[index * format.stride()..]);
                prop_assert_eq!(edge.tied_until.0, u64::from(position));
                prop_assert_eq!(((edge.neighbor.0, edge.known_at, edge.delay), edge.data), (expected, &data[..]));
            }
            prop_assert_eq!(format.place(position), (position / format.page_entries, position % format.page_entries));
        }
    }
}
