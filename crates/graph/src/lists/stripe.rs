//! A stripe: the neighbor lists of a range of slots, as they were at one epoch.
//!
//! Its *columns* are arrays such as the neighbors, their times and their attributes. Each is a file of
//! its own, and all are in memory. `docs/storage.md` describes them.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use super::array::are_inline;
use super::cuts::Ticks;
use super::entries::Entries;
use super::late::Late;
use super::past::Past;
use super::starts::{Bounds, MOST_START, Starts};
use super::weights;
use crate::disk::folder::{FileEntry, FileSetName, Kind};
use crate::disk::loaded::Loaded;
use crate::machine::prefetch;
use crate::nodes::life::Readable;
use crate::retention::Retention;
use crate::{Damage, Epoch, Handle, Repeats, Schema, StoreError, Time};

/// The fewest bytes that a neighbor takes.
pub(super) const NARROW_BYTES: u8 = 4;

/// To find a repeated edge, a list no longer than this is scanned. A longer one is searched in a sorted
/// copy.
const SCAN_ENTRIES: u64 = 16;

/// What the manifest says of a stripe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StripeLayout {
    /// The epoch and serial number in the names of its files. They hold the lists as of that epoch.
    pub files: FileSetName,
    /// Its first slot.
    pub first: u32,
    /// How many lists it has.
    pub nodes: u32,
    /// The bytes that each neighbor takes.
    pub width: u8,
    /// The earlier epochs that it can answer for.
    pub kept: Retention,
    /// The start of the graph's window at the stripe's epoch. Entries before it have been counted as
    /// expired.
    pub horizon: Time,
    /// The time of the stripe's oldest entry, leaving out those that are kept only for pinned epochs.
    pub oldest: Time,
    /// For each pin that needs entries which have left the window, the bytes that those take.
    pub held: Vec<(Epoch, u64)>,
}

pub(crate) struct Stripe {
    /// Once a merge has replaced it, this has the room that the merge was granted. It is the first field,
    /// so that the room ends before the stripe's memory shows as free.
    pub successor: OnceLock<Arc<dyn Send + Sync>>,
    pub layout: StripeLayout,
    pub past: Past,
    pub starts: Starts,
    pub entries: Entries,
    pub late: Late,
    /// In a graph that merges repeated edges, a copy of each list that is sorted by handle.
    members: Loaded,
    mask: u64,
    /// The size of its files.
    pub bytes: u64,
}

/// The width of an entry's id and attributes together.
pub(crate) fn data_bytes(schema: &Schema) -> usize {
    usize::from(schema.edge_ids()) * size_of::<i64>() + schema.attr_bytes()
}

/// The bytes that an entry takes in all the columns of a stripe.
pub(crate) fn entry_bytes(schema: &Schema, width: u8) -> u64 {
    let copies = if schema.repeats() == Repeats::Merge { 2 } else { 1 };
    let time_bytes = if schema.timed.is_some() { size_of::<Time>() } else { 0 };
    (copies * usize::from(width) + time_bytes + data_bytes(schema)) as u64
}

/// The most memory that a node takes while its stripe is loaded: its start in the file and in memory, its
/// place in the window, and where its earlier degrees are.
pub(crate) const LOADING_NODE_BYTES: u64 = 4 * 8;

/// The same for an entry. If it has a time, it is copied from its columns into `stride` further bytes. An id and attributes
/// that are inline are there twice for a moment, after the other columns have been freed.
pub(crate) fn loading_bytes(schema: &Schema, width: u8, stride: usize) -> u64 {
    let inline = if are_inline(schema) { data_bytes(schema) } else { 0 };
    entry_bytes(schema, width)
        + inline.saturating_sub(usize::from(width) + size_of::<Time>()) as u64
        + weights::entry_bytes(schema)
        + if schema.timed.is_some() { stride as u64 } else { 0 }
}

fn total_bytes<const N: usize>(columns: [&Loaded; N]) -> u64 {
    columns.iter().map(|column| column.bytes().len() as u64).sum()
}

impl Stripe {
    /// Reads the stripe's files, which are among `files`, and checks them. `filled` is told each number
    /// of bytes that has been read.
    pub fn load(
        dir: &Path,
        schema: &Schema,
        layout: &StripeLayout,
        files: &[FileEntry],
        filled: &dyn Fn(usize),
    ) -> Result<Self, StoreError> {
        let load = |kind| Loaded::read_telling(dir, layout.files.find(kind, files), filled);
        let mut past = Past::new(load(Kind::PastStarts)?, load(Kind::PastDegrees)?);
        let late = Late::new(load(Kind::LateMarks)?, load(Kind::LateTimes)?);
        let starts = match layout.files.find(Kind::Starts, files) {
            // The first stripe of an added relation has no files and no lists.
            None => Loaded::filled(size_of::<u64>(), |_| ()).map_err(StoreError::at(dir))?,
            Some(_) => load(Kind::Starts)?,
        };
        let neighbors = load(Kind::Neighbors)?;
        let (times, members) = (load(Kind::EdgeTimes)?, load(Kind::Members)?);
        let (width, data_bytes) = (usize::from(layout.width), data_bytes(schema));
        let all_data = layout.files.find(Kind::EdgeData, files).map_or(0, |it| it.bytes);

        // Every list must lie inside every column, so that no read can fail.
        let bounds = starts.numbers().iter().map(|start| u64::from_le_bytes(*start));
        let count = bounds.clone().next_back().unwrap_or_default();
        let holds = |column: &Loaded, is_used: bool, bytes: usize| {
            count.checked_mul(if is_used { bytes as u64 } else { 0 })
                == Some(column.bytes().len() as u64)
        };
        let is_sound = bounds.len() == layout.nodes as usize + 1
            && bounds.is_sorted()
            && count <= MOST_START
            && holds(&neighbors, true, width)
            && holds(&times, schema.timed.is_some(), size_of::<Time>())
            && count.checked_mul(data_bytes as u64) == Some(all_data)
            && holds(&members, schema.repeats() == Repeats::Merge, width)
            && late.is_sound()
            && past.is_sound(layout.nodes);
        if !is_sound {
            let path = dir.join(layout.files.of(Kind::Starts));
            return Err(Damage::new(&path, "the columns of its stripe do not agree").into());
        }

        let bytes = total_bytes([&starts, &neighbors, &times, &members])
            + all_data
            + past.bytes()
            + late.bytes();
        let entries =
            Entries::new((neighbors, width), times, || load(Kind::EdgeData), (schema, dir))?;
        let (window, latest) =
            (schema.timed.and_then(|it| it.window), entries.latest.unwrap_or(layout.horizon));
        let ticks = window.map(|window| Ticks::new(window, latest));
        let starts = Starts::new(starts.numbers(), |node| past.has(node), ticks);
        let starts = starts.map_err(StoreError::at(dir))?;
        past.keep(starts.listed_and_end(layout.nodes)).map_err(StoreError::at(dir))?;
        Ok(Self {
            successor: OnceLock::new(),
            layout: layout.clone(),
            starts,
            mask: u64::MAX >> (64 - 8 * width),
            past,
            entries,
            late,
            members,
            bytes,
        })
    }

    #[inline(always)]
    pub fn epoch(&self) -> Epoch {
        self.layout.files.epoch
    }

    /// Whether it holds anything that none of the `readable` epochs needs.
    pub fn has_needless(&self, readable: &Readable) -> bool {
        let StripeLayout { kept, oldest, held, .. } = &self.layout;
        *oldest < readable.at_oldest
            || held.iter().any(|&(pin, _)| !readable.epochs.holds(pin))
            || (self.past.bytes() > 0 && *kept != readable.epochs.up_to(self.epoch()))
    }

    /// Whether all its columns are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.starts.is_intact()
            && self.entries.is_intact()
            && self.late.is_intact()
            && self.members.is_intact()
            && self.past.is_intact()
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> u64 {
        self.members.memory_bytes()
            + self.entries.bytes()
            + self.late.bytes()
            + self.past.bytes()
            + self.starts.bytes()
    }

    #[inline(always)]
    pub fn prefetch_positions(&self, node: u32) {
        if let Some(Bounds { link, next }) = self.starts.bounds(self.starts.rank(node)) {
            prefetch(link);
            prefetch(next);
        }
    }

    /// The positions of the stripe's `node`th list. They are empty for a node that was created after
    /// the stripe was written.
    #[inline(always)]
    pub fn positions(&self, node: u32) -> Range<u64> {
        self.starts.bounds(self.starts.rank(node)).map_or(0..0, Bounds::positions)
    }

    #[inline(always)]
    pub fn neighbor(&self, position: u64) -> Handle {
        self.entries.at(position).neighbor()
    }

    #[inline(always)]
    pub(super) fn member(&self, position: u64) -> Handle {
        Handle(self.members.word_at(self.offset(position)) & self.mask)
    }

    /// Prefetches what the next [`Stripe::seek`] in these positions reads.
    #[inline(always)]
    pub(super) fn prefetch_seek(&self, positions: &Range<u64>, is_first: bool) {
        if is_first && positions.end - positions.start <= SCAN_ENTRIES {
            prefetch(self.entries.at(positions.start).first_byte());
            prefetch(self.entries.at(positions.end).first_byte());
        } else {
            self.members.prefetch(self.offset(positions.start.midpoint(positions.end)));
        }
    }

    /// Takes one step of a binary search for the neighbor `wanted` in a list, to find out whether an
    /// edge is a repeat. `positions` begins as the whole list, and each step narrows it. Returns true,
    /// and empties it, if the neighbor is found.
    #[inline(always)]
    pub(super) fn seek(&self, positions: &mut Range<u64>, is_first: bool, wanted: Handle) -> bool {
        if is_first && positions.end - positions.start <= SCAN_ENTRIES {
            return std::mem::take(positions).any(|position| self.neighbor(position) == wanted);
        }
        let probe = positions.start.midpoint(positions.end);
        let order = self.member(probe).cmp(&wanted);
        positions.start = if order.is_le() { probe + 1 } else { positions.start };
        positions.end = if order.is_ge() { probe } else { positions.end };
        order.is_eq()
    }

    #[inline(always)]
    fn offset(&self, position: u64) -> usize {
        position as usize * usize::from(self.layout.width)
    }
}
