//! The index of a *span*: many short steps that were sealed as one.
//!
//! A node may have any number of versions in a span. They lie together, oldest first. `sealed-firsts` has a bit for
//! each version, which is set at each node's first. `sealed-ends` says how long before the span's end each version
//! ended, in as few bytes as the span's length needs.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::bitmap::{Bitmap, BitmapWriter};
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Folder, Kind};
use crate::rows::version::Location;
use crate::{Damage, StoreError, Time};

/// The file of ends has this many more bytes, so that a whole word can be read at each.
const PADDING: usize = size_of::<u64>();

pub(in crate::rows) struct Span {
    end: Time,
    /// It has one more member, after the last version.
    firsts: Bitmap,
    ends: Vec<u8>,
    ends_checksum: u64,
    width: usize,
}

impl Span {
    /// The bytes that a version's end takes in a span of this length.
    pub fn width(length: u64) -> usize {
        length.max(1).ilog2() as usize / 8 + 1
    }

    /// Reads the index of a span that has this `end`, and this many `nodes` and `versions`.
    pub fn read(
        folder: &Folder,
        [firsts, file]: [&FileEntry; 2],
        end: Time,
        [nodes, versions]: [u32; 2],
    ) -> Result<Self, StoreError> {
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
        Ok(Self { end, firsts, ends, ends_checksum: file.checksum, width })
    }

    pub fn bytes(&self) -> u64 {
        self.firsts.bytes() + self.ends.len() as u64
    }

    /// The versions of the node that has this rank among the span's.
    #[inline]
    pub fn versions(&self, rank: u32) -> Range<Location> {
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
    #[inline]
    pub fn end(&self, location: Location) -> Time {
        let word = self.ends[location as usize * self.width..].first_chunk().expect("it is padded");
        let before = u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * self.width);
        self.end.wrapping_sub_unsigned(before)
    }

    /// Leaves out those of a node's `versions` that end at or before a time.
    #[inline]
    pub fn after(&self, versions: Range<Location>, time: Time) -> Range<Location> {
        let Range { mut start, mut end } = versions;
        while start < end {
            let middle = start.midpoint(end);
            (start, end) =
                if self.end(middle) <= time { (middle + 1, end) } else { (start, middle) };
        }
        start..versions.end
    }

    pub fn is_intact(&self) -> bool {
        self.firsts.is_intact() && xxh3_64(&self.ends) == self.ends_checksum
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
