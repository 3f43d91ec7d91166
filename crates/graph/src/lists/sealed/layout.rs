//! Which slots a shelf has, and what the manifest says of it.

use std::ops::Range;

use crate::disk::folder::{FileSetName, Kind};
use crate::lists::count::EntryCount;
use crate::{Epoch, Time};

/// The widest shelves have `1 << WIDE_BITS` slots. Before those come narrower ones, each eight times as wide as the
/// last, since an import gives the first slots to the longest lists.
const WIDE_BITS: u32 = 18;
pub(crate) const NARROW_SHELVES: u32 = WIDE_BITS / 3;

#[inline(always)]
pub(crate) fn shelf_of(slot: u32) -> u32 {
    ((slot | 1).ilog2() / 3).min(NARROW_SHELVES - 1) + (slot >> WIDE_BITS)
}

/// The slots of a shelf, in a table that has this many.
pub(crate) fn slots_of(shelf: u32, slots: u32) -> Range<u32> {
    let first = |shelf: u64| match shelf.checked_sub(NARROW_SHELVES.into()) {
        None => (1 << (3 * shelf)) & !1,
        Some(wide) => (wide + 1) << WIDE_BITS,
    };
    let [start, end] = [0, 1].map(|it| u64::min(first(u64::from(shelf) + it), slots.into()) as u32);
    start..end
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ShelfLayout {
    pub number: u32,
    /// The name of its index.
    pub files: FileSetName,
    /// How many lists its index has.
    pub nodes: u32,
    /// The entries before this time are sealed.
    pub through: Time,
    /// The files of the step that last moved that time. Stripes that were written before them have copies.
    pub sealed_by: FileSetName,
    /// In order of time.
    pub segments: Vec<SegmentLayout>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentLayout {
    pub files: FileSetName,
    /// No entry is earlier than `first` or later than `last`.
    pub first: Time,
    pub last: Time,
    pub count: EntryCount,
    /// The bytes that each neighbor takes.
    pub width: u8,
    /// The bytes that say how late each entry is.
    pub delay_bytes: u8,
    /// If it has tied entries, the least and the greatest of their epochs.
    pub ties: Option<(Epoch, Epoch)>,
}

shoal_wire::message! {
    ShelfLayout { 1: number, 2: files, 3: nodes, 4: through, 5: sealed_by, 7: segments }
    SegmentLayout { 1: files, 2: first, 3: last, 4: count, 5: width, 6: delay_bytes, 7: ties }
}

impl ShelfLayout {
    /// A shelf of which nothing is sealed.
    pub fn unsealed(number: u32) -> Self {
        let (files, through) = (FileSetName::default(), Time::MIN);
        Self { number, files, nodes: 0, through, sealed_by: files, segments: Vec::new() }
    }

    /// Whether the stripe with these files, or its tails, may have entries that are sealed here.
    #[inline(always)]
    pub fn has_copies_in(&self, stripe: FileSetName) -> bool {
        stripe.is_before(self.sealed_by)
    }

    /// The names of all the files that it may have.
    pub fn names(&self) -> impl Iterator<Item = String> {
        let of_segment = |it: &SegmentLayout| {
            [Kind::Segment, Kind::Tally, Kind::Sums].map(|kind| it.files.of(kind))
        };
        self.segments.iter().flat_map(of_segment).chain([self.files.of(Kind::Runs)])
    }

    /// Whether the numbers agree well enough that nothing computed from them overflows.
    pub fn is_sound(&self, slots: u32) -> bool {
        let fits = |it: &SegmentLayout| {
            it.first <= it.last
                && it.last < self.through
                && (1..=u32::MAX.into()).contains(&it.count.entries)
                && (1..=8).contains(&it.width)
                && it.delay_bytes <= 8
                && it.ties.is_none_or(|(least, most)| (Epoch::IMPORT..=most).contains(&least))
        };
        (1..=slots_of(self.number, slots).len()).contains(&(self.nodes as usize))
            && self.segments.iter().all(fits)
            && self.segments.is_sorted_by(|earlier, later| earlier.last < later.first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shelves_cover_all_slots() {
        let mut next = 0;
        for shelf in 0..=shelf_of(u32::MAX) {
            let Range { start, end } = slots_of(shelf, u32::MAX);
            assert_eq!((start, shelf_of(start), shelf_of(end - 1)), (next, shelf, shelf));
            next = end;
        }
        assert_eq!(next, u32::MAX);
    }
}
