//! The index of a *span*: many short steps that were sealed as one.
//!
//! A node may have any number of versions in a span. They lie together, oldest first. `sealed-firsts` has a bit for
//! each version, which is set at each node's first. `sealed-ends` says how long before the span's end each version
//! ended, in as few bytes as the span's length needs.
//!
//! To find a node's versions in those bitmaps takes a search. So two *shortcuts* are made as a span is read: the number of
//! nodes before each word of the bitmap of slots, and where the versions of each node end.

use std::hint::select_unpredictable;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::bitmap::{Bitmap, BitmapWriter};
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Folder, Kind};
use crate::rows::version::Location;
use crate::{Damage, StoreError, Time};

/// The file of ends has this many more bytes, so that a whole word can be read at each.
const PADDING: usize = size_of::<u64>();

/// Where the versions of some consecutive nodes are.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, align(16))]
struct Stride {
    first: Location,
    /// How far from there each node's versions end, up to `u8::MAX`.
    ends: [u8; Self::NODES],
}

impl Stride {
    const NODES: usize = 12;
}

#[derive(PartialEq)]
struct Shortcuts {
    ranks: Vec<u32>,
    strides: Vec<Stride>,
}

impl Shortcuts {
    fn new(slots: &Bitmap, firsts: &Bitmap) -> Self {
        let mut rank = 0;
        let mut advance = |word: &u64| {
            rank += word.count_ones();
            rank - word.count_ones()
        };
        let ranks = slots.words().iter().map(&mut advance).collect();
        let (mut firsts, count) = (firsts.members_from(0), slots.count() as usize);
        let mut last = firsts.next().unwrap_or(0);
        let stride = |_| {
            let (first, mut ends) = (last, [u8::MAX; Stride::NODES]);
            for (end, next) in ends.iter_mut().zip(&mut firsts) {
                (*end, last) = ((next - first).try_into().unwrap_or(u8::MAX), next);
            }
            Stride { first, ends }
        };
        Self { ranks, strides: (0..count.div_ceil(Stride::NODES)).map(stride).collect() }
    }
}

pub(in crate::rows) struct Span {
    end: Time,
    /// It has one more member, after the last version.
    firsts: Bitmap,
    shortcuts: Shortcuts,
    ends: Vec<u8>,
    ends_checksum: u64,
    width: usize,
}

impl Span {
    /// The bytes that a version's end takes in a span of this length.
    pub fn width(length: u64) -> usize {
        length.max(1).ilog2() as usize / 8 + 1
    }

    /// Reads the index of a span that has this `end`, these `slots` and this many `versions`.
    pub fn read(
        folder: &Folder,
        [firsts, file]: [&FileEntry; 2],
        end: Time,
        (slots, versions): (&Bitmap, u32),
    ) -> Result<Self, StoreError> {
        let nodes = slots.count();
        let wrong = || Damage::new(&folder.dir.join(&file.name), "it does not fit its rows").into();
        let fits = |width: &usize| (width * versions as usize + PADDING) as u64 == file.bytes;
        let width = (1..=PADDING).find(fits).ok_or_else(wrong)?;
        let firsts = Bitmap::read(&folder.dir, firsts, u64::from(versions) + 1)?;
        if firsts.count().checked_sub(1) != Some(nodes)
            || [firsts.select(0), firsts.select(nodes)] != [0, versions]
        {
            return Err(wrong());
        }
        let mut ends = Vec::with_capacity(file.bytes as usize);
        file.read(&folder.dir, &mut |piece| {
            ends.extend_from_slice(piece);
            Ok(())
        })?;
        let shortcuts = Shortcuts::new(slots, &firsts);
        Ok(Self { end, firsts, shortcuts, ends, ends_checksum: file.checksum, width })
    }

    pub fn bytes(&self) -> u64 {
        let Shortcuts { ranks, strides } = &self.shortcuts;
        self.firsts.bytes()
            + (self.ends.len() + size_of_val(&ranks[..]) + size_of_val(&strides[..])) as u64
    }

    /// The most memory that the shortcuts take in spans with so many slots and nodes together.
    pub fn shortcut_bytes(slots: u64, nodes: u64) -> u64 {
        slots.div_ceil(64) * 4 + nodes.div_ceil(Stride::NODES as u64) * size_of::<Stride>() as u64
    }

    /// The rank of one of its `slots`.
    #[inline(always)]
    pub fn rank(&self, slots: &Bitmap, slot: u32) -> u32 {
        let word = slot as usize / 64;
        self.shortcuts.ranks[word] + (slots.words()[word] & ((1 << (slot % 64)) - 1)).count_ones()
    }

    /// The versions of the node that has this rank among the span's.
    #[inline(always)]
    pub fn versions(&self, rank: u32) -> Range<Location> {
        let (Stride { first, ends }, at) =
            (&self.shortcuts.strides[rank as usize / Stride::NODES], rank as usize % Stride::NODES);
        if ends[at] == u8::MAX {
            return self.search_versions(rank);
        }
        let start = select_unpredictable(at > 0, ends[at.saturating_sub(1)], 0);
        first + u32::from(start)..first + u32::from(ends[at])
    }

    #[inline(never)]
    fn search_versions(&self, rank: u32) -> Range<Location> {
        let first = self.firsts.select(rank);
        let later = self.firsts.words()[first as usize / 64] >> (first % 64) >> 1;
        first..if later == 0 {
            self.firsts.select(rank + 1)
        } else {
            first + 1 + later.trailing_zeros()
        }
    }

    /// The rank of the node that has a version.
    pub fn rank_at(&self, location: Location) -> u32 {
        self.firsts.rank(location + 1) - 1
    }

    /// Where a version's end is stored. This does not read it.
    #[inline]
    pub fn home(&self, location: Location) -> Option<&u8> {
        self.ends.get(location as usize * self.width)
    }

    /// The first time for which a version is not the answer.
    #[inline(always)]
    pub fn end(&self, location: Location) -> Time {
        let word = self.ends[location as usize * self.width..].first_chunk().expect("it is padded");
        let before = u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * self.width);
        self.end.wrapping_sub_unsigned(before)
    }

    /// Leaves out those of a node's `versions` that end at or before a time. It takes at least so many `steps` of bisection,
    /// so a caller that gives enough for nearly all its nodes has no branch to mispredict.
    #[inline(always)]
    pub fn after(&self, versions: Range<Location>, time: Time, steps: u32) -> Range<Location> {
        let (Range { mut start, end }, mut left) = (versions.clone(), versions.len() as u32);
        // Its versions are stored with their distances from the span's end.
        let (least, mask) =
            (self.end.abs_diff(time.min(self.end)), u64::MAX >> (64 - 8 * self.width));
        let has_ended = |location: Location| {
            let word = self.ends[location as usize * self.width..].first_chunk();
            u64::from_le_bytes(*word.expect("it is padded")) & mask >= least
        };
        for _ in 0..steps.max(left.next_power_of_two().ilog2()) {
            let further = start + left / 2;
            (start, left) =
                (select_unpredictable(has_ended(further), further, start), left - left / 2);
        }
        end.min(start + u32::from(has_ended(start)))..end
    }

    pub fn is_intact(&self, slots: &Bitmap) -> bool {
        self.firsts.is_intact()
            && xxh3_64(&self.ends) == self.ends_checksum
            && self.shortcuts == Shortcuts::new(slots, &self.firsts)
    }
}

pub(super) struct SpanWriter {
    end: Time,
    width: usize,
    count: Location,
    firsts: BitmapWriter,
    ends: FileWriter,
}

impl SpanWriter {
    /// For the versions that end after one time, and at or before another.
    pub fn new(after: Time, end: Time, set: &FileSet) -> Self {
        let firsts = BitmapWriter::new(set.create(Kind::SealedFirsts));
        let (width, ends) = (Span::width(end.abs_diff(after)), set.create(Kind::SealedEnds));
        Self { end, width, count: 0, firsts, ends }
    }

    pub fn push(&mut self, end: Time, is_nodes_first: bool) -> Result<(), StoreError> {
        if is_nodes_first {
            self.firsts.push(self.count)?;
        }
        self.count += 1;
        self.ends.write(&self.end.abs_diff(end).to_le_bytes()[..self.width])
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.firsts.push(self.count)?;
        self.firsts.finish(files)?;
        self.ends.write(&[0; PADDING])?;
        self.ends.finish(files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn the_shortcuts_lead_to_the_versions_of_nodes_with_few_or_many() {
        let slots = Vec::from_iter((0..3000).filter(|&it| mix(it.into()).is_multiple_of(3)));
        let count = |slot: u32| 1 + mix(slot.into()) as u32 % if slot < 300 { 400 } else { 9 };
        let mut firsts = vec![0];
        slots.iter().for_each(|&it| firsts.push(firsts[firsts.len() - 1] + count(it)));
        // A node's versions end one apart, and its last at the time 0.
        let before = slots.iter().flat_map(|&it| (0..count(it) as u16).rev());
        let ends = before.flat_map(u16::to_le_bytes).chain([0; PADDING]).collect();
        let (all, bitmap) = (Bitmap::of(&slots), Bitmap::of(&firsts));
        let shortcuts = Shortcuts::new(&all, &bitmap);
        let span = Span { end: 0, firsts: bitmap, shortcuts, ends, ends_checksum: 0, width: 2 };
        for (&slot, own) in slots.iter().zip(firsts.windows(2)) {
            assert_eq!(span.versions(span.rank(&all, slot)), own[0]..own[1]);
            for later in 0..count(slot) + 2 {
                let found = span.after(own[0]..own[1], -Time::from(later), later % 4);
                assert_eq!(found, own[1] - later.min(count(slot))..own[1]);
            }
        }
    }
}
