//! Merging the tails of some stripes into new stripes, without the entries that are sealed or that no readable
//! epoch holds.
//!
//! A merge reads the lists at one epoch, as any reader would, while later epochs are being applied.
//!
//! In a graph with a window, each readable epoch holds one range of a list. The merge keeps the union
//! of those ranges. So an old pinned epoch keeps only the entries of its own window, and not everything
//! that was written after it.

use std::ops::Range;

use super::LiveStripe;
use super::blanking::Blanking;
use super::count::EntryCount;
use super::list::{List, Visit};
use super::sealed::shelf::Shelves;
use super::stripe::NARROW_BYTES;
use super::writer::{ListsWriter, Plan};
use crate::disk::folder::FileSet;
use crate::erased::blanks::Blanks;
use crate::nodes::life::Readable;
use crate::{Epoch, Handle, Repeats, StoreError};

/// A long list is copied this many entries at a time.
const PIECE_ENTRIES: u64 = 1 << 14;

/// The bytes needed to store a neighbor, given the bitwise OR of all the handles.
pub(crate) fn width_for(neighbor_bits: u64) -> u8 {
    NARROW_BYTES.max((u64::BITS - neighbor_bits.leading_zeros()).div_ceil(8) as u8)
}

pub(crate) struct Merge<'a> {
    /// The epoch of the new stripes.
    epoch: Epoch,
    plan: &'a Plan,
    /// The epochs that must stay readable, each with the start of its window.
    readable: &'a Readable,
    /// What they have is left out.
    shelves: &'a Shelves,
    /// The entries that have left the window since the old stripes were made.
    pub expired: EntryCount,
    /// Set if the old stripes may have erased edges.
    pub blanks: Option<Blanks<'a>>,
    /// Set if the present list has.
    blanking: Option<Blanking<'a>>,
    marks: Vec<(u32, u64)>,
    recent: Vec<u32>,
    neighbors: Vec<Handle>,
}

/// What a merge needs from its replica.
pub(crate) trait Merger {
    /// The files for a further stripe.
    fn next_files(&mut self) -> FileSet;
    /// The handle of the node in a slot.
    fn handle(&self, slot: u32) -> Handle;
    /// Reports each amount of work done, in bytes. It may sleep to limit the rate.
    fn pace(&mut self, bytes: usize);
}

/// The most entries that a merge at `epoch` keeps of the first `nodes` lists of a stripe.
pub(crate) fn most_kept(
    old: &LiveStripe,
    nodes: u32,
    epoch: Epoch,
    readable: &Readable,
    shelves: &Shelves,
) -> u64 {
    let kept = |node| {
        let list = old.list(node, epoch);
        let sealed = shelves.through(old.stripe.layout.first + node);
        let expired = list.count_before(readable.at_oldest.max(sealed));
        let pins = readable.epochs.pins().iter().zip(readable.at_pins.iter());
        let held = pins.filter(|_| expired > 0).map(|(&pin, &start)| {
            let then = old.list(node, pin);
            then.len.min(expired).saturating_sub(then.count_before(start.max(sealed)))
        });
        list.len - expired + held.sum::<u64>().min(expired)
    };
    old.walk(0..nodes, Visit::Count).map(kept).sum()
}

impl<'a> Merge<'a> {
    pub fn new(epoch: Epoch, plan: &'a Plan, readable: &'a Readable, shelves: &'a Shelves) -> Self {
        Self {
            epoch,
            plan,
            readable,
            shelves,
            expired: EntryCount::default(),
            blanks: None,
            blanking: None,
            marks: Vec::new(),
            recent: Vec::new(),
            neighbors: Vec::new(),
        }
    }

    /// Writes the lists of one old stripe, up to the slot `end`.
    pub fn add(
        &mut self,
        old: &LiveStripe,
        end: u32,
        writer: &mut ListsWriter,
        merger: &mut impl Merger,
    ) -> Result<(), StoreError> {
        let first = old.stripe.layout.first;
        for node in old.walk(0..end - first, Visit::Scan) {
            self.add_list(old, node, &old.list(node, self.epoch), writer, merger)?;
        }
        Ok(())
    }

    /// Writes the `node`th list of an old stripe as the writer's next. The stripe may be of a later epoch, but
    /// `list` must be as of that of the merge.
    #[inline]
    pub fn add_list(
        &mut self,
        old: &LiveStripe,
        node: u32,
        list: &List,
        writer: &mut ListsWriter,
        merger: &mut impl Merger,
    ) -> Result<(), StoreError> {
        writer.begin_list(|| merger.next_files())?;
        self.blanking =
            self.blanks.and_then(|it| Blanking::of(list, it, merger.handle(writer.slot())));
        self.write_list(old, node, list, writer, merger)?;
        if self.plan.schema.repeats() == Repeats::Merge {
            self.write_members(list, writer)?;
        }
        self.count_expired(list, writer.slot(), || merger.handle(writer.slot()));
        writer.end_list(&self.marks, &self.recent)?;
        merger.pace(16 + 4 * self.recent.len());
        Ok(())
    }

    /// Writes the entries of one list that some readable epoch holds, and works out the list's length
    /// at each of those epochs.
    fn write_list(
        &mut self,
        old: &LiveStripe,
        node: u32,
        list: &List,
        writer: &mut ListsWriter,
        merger: &mut impl Merger,
    ) -> Result<(), StoreError> {
        self.marks.clear();
        self.recent.clear();
        if list.len == 0 {
            return Ok(());
        }
        let (kept, sealed) = (&self.plan.kept, self.shelves.through(writer.slot()));
        let live = list.count_before(self.readable.at_oldest.max(sealed));
        // The old positions below `passed` have been dealt with, and `count` of them were kept.
        let (mut passed, mut count) = (0, 0);
        for (index, &pin) in kept.pins().iter().enumerate() {
            let then = old.list(node, pin);
            let start = then.count_before(self.readable.at_pins[index].max(sealed));
            writer.note_held(index, then.len.min(live).saturating_sub(start));
            let range = start.max(passed)..then.len.max(passed);
            (passed, count) = (range.end, count + range.end - range.start);
            self.copy(list, range, writer, merger)?;
            self.mark(index as u32, count);
        }
        let range = live.max(passed)..list.len;
        count += range.end - range.start;
        self.copy(list, range, writer, merger)?;
        if self.plan.schema.timed.is_some() && live < list.len {
            writer.note_oldest(list.time(live));
        }

        let horizon = kept.horizon();
        let epochs = old.epochs_after(node, list, horizon).take_while(|&epoch| epoch <= self.epoch);
        self.recent.extend(epochs.map(|epoch| (epoch.0 - horizon.0) as u32));
        self.recent.drain(..self.recent.len().saturating_sub(count as usize));
        // A *mark* stores the list's degree at a pin. For a pin with no mark at or after it, a reader
        // uses the degree at the oldest retained epoch that is not a pin. So a last mark with that same
        // degree can be left out.
        let at_horizon = count.saturating_sub(self.recent.len() as u64);
        self.marks.pop_if(|&mut (_, degree)| degree == at_horizon);
        Ok(())
    }

    /// Records the list's degree at the `pin`th pinned epoch. If several pins in a row have the same
    /// degree, it is stored only for the last, since a reader takes the first stored degree at or after
    /// its pin.
    fn mark(&mut self, pin: u32, degree: u64) {
        self.marks.pop_if(|&mut (_, earlier)| earlier == degree);
        self.marks.push((pin, degree));
    }

    #[inline]
    fn copy(
        &mut self,
        list: &List,
        mut range: Range<u64>,
        writer: &mut ListsWriter,
        merger: &mut impl Merger,
    ) -> Result<(), StoreError> {
        let schema = &self.plan.schema;
        while !range.is_empty() {
            let mut end = range.end.min(range.start + PIECE_ENTRIES);
            if let Some(blanking) = self.blanking {
                blanking.copy(list, range.start..end, schema, writer)?;
            } else if range.start < list.in_stripe {
                end = end.min(list.in_stripe);
                writer.copy(list.stripe, list.start + range.start..list.start + end)?;
            } else {
                writer.copy_tail(list.tail, range.start - list.in_stripe..end - list.in_stripe)?;
            }
            let bytes = (end - range.start) * super::stripe::entry_bytes(schema, self.plan.width);
            merger.pace(bytes as usize);
            range.start = end;
        }
        Ok(())
    }

    /// In a graph that merges repeated edges, each list has a sorted copy in which repeats are looked
    /// up. This writes the new copy, by merging the old one with the tail.
    fn write_members(&mut self, list: &List, writer: &mut ListsWriter) -> Result<(), StoreError> {
        if let Some(blanking) = self.blanking {
            return blanking.write_members(list, writer);
        }
        // The copy in a stripe of a later epoch may have entries that the list does not have yet.
        let sorted = if list.stripe.epoch() <= self.epoch { list.in_stripe } else { 0 };
        self.neighbors.clear();
        self.neighbors.extend((sorted..list.len).map(|position| list.neighbor(position)));
        self.neighbors.sort_unstable();
        let mut new = self.neighbors.iter().copied().peekable();
        let positions = list.start..list.start + sorted;
        let mut old = positions.map(|position| list.stripe.member(position)).peekable();
        writer.push_members(std::iter::from_fn(|| match (old.peek(), new.peek()) {
            (Some(earlier), Some(later)) if earlier < later => old.next(),
            _ => new.next().or_else(|| old.next()),
        }))
    }

    fn count_expired(&mut self, list: &List, slot: u32, own: impl FnOnce() -> Handle) {
        let end = list.count_before(self.plan.horizon);
        if end > 0 {
            let counted = list.stripe.layout.horizon.max(self.shelves.through(slot));
            self.expired += list.count(list.count_before(counted)..end, own());
        }
    }
}
