//! The own times of a stripe's *late* entries.
//!
//! Lists are ordered by when each edge became known, and that is the time which lies beside each neighbor.
//! An edge that was written after the clock had passed it has an earlier time of its own. One column has
//! those times, and another has a bit for each entry that says whether it is late. Both end with the last
//! late entry, so a stripe that has none has neither.

use std::ops::Range;

use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::disk::loaded::Loaded;
use crate::{StoreError, Time};

/// The entries that one *block* of marks covers. A block is two words: a bit for each of those entries,
/// and the number of late entries before them.
const BLOCK_ENTRIES: u64 = u64::BITS as u64;
const BLOCK_BYTES: usize = 2 * size_of::<u64>();

pub(crate) struct Late {
    marks: Loaded,
    times: Loaded,
}

impl Late {
    pub fn new(marks: Loaded, times: Loaded) -> Self {
        Self { marks, times }
    }

    /// The most bytes that it takes to note `late` of so many `entries`.
    pub fn most_bytes(late: u64, entries: u64) -> u64 {
        let blocks = if late == 0 { 0 } else { entries.div_ceil(BLOCK_ENTRIES) };
        late * size_of::<Time>() as u64 + blocks * BLOCK_BYTES as u64
    }

    /// How many entries are late.
    #[inline(always)]
    pub fn count(&self) -> u64 {
        self.times.numbers::<8>().len() as u64
    }

    pub fn bytes(&self) -> u64 {
        (self.marks.bytes().len() + self.times.bytes().len()) as u64
    }

    /// Whether both columns are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.marks.is_intact() && self.times.is_intact()
    }

    /// Whether each mark has its time.
    pub fn is_sound(&self) -> bool {
        let counted =
            self.marks.numbers().iter().map(words).try_fold(0, |count, [bits, before]| {
                (before == count).then(|| count + u64::from(bits.count_ones()))
            });
        counted == Some(self.count())
    }

    /// Where the mark of the entry at a position is, unless it comes after the last late one.
    #[inline(always)]
    pub fn mark(&self, position: u64) -> Option<Mark<'_>> {
        let block = self.marks.numbers().get((position / BLOCK_ENTRIES) as usize)?;
        Some(Mark { block, bit: 1 << (position % BLOCK_ENTRIES), times: &self.times })
    }

    /// The late entries among some positions, each as its distance from the first position and its time.
    pub fn within(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, Time)> {
        let marked = self.marks.numbers::<BLOCK_BYTES>().len() as u64 * BLOCK_ENTRIES;
        (0..).zip(positions.start..positions.end.min(marked)).filter_map(|(at, position)| {
            Some((at, Time::from_le_bytes(*self.mark(position)?.time()?)))
        })
    }
}

/// The address of an entry's mark. Making one does not read the mark, so it can be prefetched first.
pub(crate) struct Mark<'a> {
    pub block: &'a [u8; BLOCK_BYTES],
    bit: u64,
    times: &'a Loaded,
}

impl<'a> Mark<'a> {
    /// Where the entry's own time is, if it is late. This does not read that time.
    #[inline(always)]
    pub fn time(&self) -> Option<&'a [u8; 8]> {
        let [bits, before] = words(self.block);
        let index = (bits & self.bit != 0).then(|| (bits & (self.bit - 1)).count_ones())?;
        self.times.numbers().get(before as usize + index as usize)
    }
}

#[inline(always)]
fn words(block: &[u8; BLOCK_BYTES]) -> [u64; 2] {
    let both = u128::from_le_bytes(*block);
    [both as u64, (both >> 64) as u64]
}

/// Writes the columns of a [`Late`].
pub(super) struct LateWriter {
    marks: FileWriter,
    times: FileWriter,
    /// The block that is being filled, its bits so far, and how many late entries come before it.
    block: u64,
    bits: u64,
    before: u64,
}

impl LateWriter {
    pub fn new(set: &FileSet) -> Self {
        let (marks, times) = (set.create(Kind::LateMarks), set.create(Kind::LateTimes));
        Self { marks, times, block: 0, bits: 0, before: 0 }
    }

    /// Notes the own time of a late entry. Positions must ascend.
    pub fn push(&mut self, position: u64, time: Time) -> Result<(), StoreError> {
        while self.block < position / BLOCK_ENTRIES {
            self.end_block()?;
        }
        self.bits |= 1 << (position % BLOCK_ENTRIES);
        self.times.write(&time.to_le_bytes())
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        if self.bits != 0 {
            self.end_block()?;
        }
        self.marks.finish(files)?;
        self.times.finish(files)
    }

    fn end_block(&mut self) -> Result<(), StoreError> {
        self.marks.write([self.bits, self.before].map(u64::to_le_bytes).as_flattened())?;
        self.before += u64::from(std::mem::take(&mut self.bits).count_ones());
        self.block += 1;
        Ok(())
    }
}
