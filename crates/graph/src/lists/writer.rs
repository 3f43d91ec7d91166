//! Writing lists, in order of slot, as one stripe after another.

use std::ops::Range;

use zerocopy::IntoBytes;

use super::begins_bucket;
use super::late::LateWriter;
use super::past::PastWriter;
use super::stripe::{Stripe, StripeLayout, data_bytes, entry_bytes};
use super::tails::Tail;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::retention::Retention;
use crate::{EdgeData, Epoch, Handle, Schema, StoreError, Time};

/// What the stripes that one writer makes have in common.
pub(crate) struct Plan {
    pub schema: Schema,
    /// A stripe ends once it has reached this many bytes, at the next slot where [`begins_bucket`] lets
    /// a new one begin.
    pub stripe_bytes: u64,
    /// The bytes that each neighbor takes.
    pub width: u8,
    pub kept: Retention,
    pub horizon: Time,
}

/// The stripe that is being written.
struct Open {
    layout: StripeLayout,
    entries: u64,
    starts: FileWriter,
    neighbors: FileWriter,
    times: FileWriter,
    data: FileWriter,
    members: FileWriter,
    late: LateWriter,
    past: PastWriter,
}

pub(crate) struct ListsWriter {
    plan: Plan,
    open: Open,
    done: Vec<StripeLayout>,
    files: Vec<FileEntry>,
}

impl Open {
    fn new(plan: &Plan, first: u32, set: &FileSet) -> Result<Self, StoreError> {
        let mut starts = set.create(Kind::Starts);
        starts.write(&0_u64.to_le_bytes())?;
        Ok(Self {
            layout: StripeLayout {
                files: set.name(),
                first,
                nodes: 0,
                width: plan.width,
                kept: plan.kept.clone(),
                horizon: plan.horizon,
                oldest: Time::MAX,
                held: plan.kept.pins().iter().map(|&pin| (pin, 0)).collect(),
            },
            entries: 0,
            starts,
            neighbors: set.create(Kind::Neighbors),
            times: set.create(Kind::EdgeTimes),
            data: set.create(Kind::EdgeData),
            members: set.create(Kind::Members),
            late: LateWriter::new(set),
            past: PastWriter::new(set),
        })
    }

    fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<StripeLayout, StoreError> {
        for column in [self.starts, self.neighbors, self.times, self.data, self.members] {
            column.finish(files)?;
        }
        self.late.finish(files)?;
        self.past.finish(files)?;
        self.layout.held.retain(|&(_, bytes): &(Epoch, u64)| bytes > 0);
        Ok(self.layout)
    }
}

impl ListsWriter {
    /// Begins a stripe at the slot `first`, in the files of `set`.
    pub fn new(plan: Plan, first: u32, set: &FileSet) -> Result<Self, StoreError> {
        Ok(Self { open: Open::new(&plan, first, set)?, plan, done: Vec::new(), files: Vec::new() })
    }

    /// Changes the bytes that each neighbor takes. No list may have been written yet.
    pub fn set_width(&mut self, width: u8) {
        (self.plan.width, self.open.layout.width) = (width, width);
    }

    /// The slot of the next list.
    pub fn slot(&self) -> u32 {
        self.open.layout.first + self.open.layout.nodes
    }

    /// Begins the next list. If the stripe is full, this first begins a new stripe, in the files that
    /// `next_files` gives.
    #[inline]
    pub fn begin_list(&mut self, next_files: impl FnOnce() -> FileSet) -> Result<(), StoreError> {
        let Self { plan, open, .. } = &*self;
        if open.layout.nodes > 0 && begins_bucket(self.slot()) {
            let bytes = open.entries * entry_bytes(&plan.schema, plan.width)
                + u64::from(open.layout.nodes) * 8
                + open.past.bytes();
            if bytes >= plan.stripe_bytes {
                let next = Open::new(plan, self.slot(), &next_files())?;
                self.done.push(std::mem::replace(&mut self.open, next).finish(&mut self.files)?);
            }
        }
        Ok(())
    }

    /// Adds entries to the list.
    #[inline]
    pub fn push(
        &mut self,
        neighbors: impl ExactSizeIterator<Item = Handle>,
        edges: &EdgeData,
    ) -> Result<(), StoreError> {
        let (open, attr_bytes) = (&mut self.open, self.plan.schema.attr_bytes());
        edges.late().try_for_each(|(at, time)| open.late.push(open.entries + at, time))?;
        open.entries += neighbors.len() as u64;
        write_handles(&mut open.neighbors, self.plan.width, neighbors)?;
        open.times.write(edges.known().as_bytes())?;
        if edges.ids.is_empty() {
            return open.data.write(&edges.attrs);
        }
        for (index, id) in edges.ids.iter().enumerate() {
            open.data.write(id.as_bytes())?;
            open.data.write(&edges.attrs[index * attr_bytes..][..attr_bytes])?;
        }
        Ok(())
    }

    /// Adds entries of an older stripe to the list.
    #[inline]
    pub fn copy(&mut self, from: &Stripe, positions: Range<u64>) -> Result<(), StoreError> {
        let (open, width) = (&mut self.open, self.plan.width);
        let mut late = from.late.within(positions.clone());
        late.try_for_each(|(at, time)| open.late.push(open.entries + at, time))?;
        open.entries += positions.end - positions.start;
        let mut entries = positions.clone().map(|it| from.entries.at(it));
        match from.entries.as_in_file(positions.clone(), width.into()) {
            Some(bytes) => open.neighbors.write(bytes)?,
            None => {
                let neighbors = positions.clone().map(|it| from.entries.at(it));
                write_handles(&mut open.neighbors, width, neighbors.map(|it| it.neighbor()))?;
            }
        }
        if self.plan.schema.timed.is_some() {
            entries.try_for_each(|entry| open.times.write(&entry.time().to_le_bytes()))?;
        }
        from.entries.all_values(positions).try_for_each(|values| open.data.write(values))
    }

    /// Adds entries of a tail to the list.
    #[inline]
    pub fn copy_tail(&mut self, from: Tail, positions: Range<u64>) -> Result<(), StoreError> {
        let (open, width, bytes) = (&mut self.open, self.plan.width, data_bytes(&self.plan.schema));
        from.scan(positions, |entry| {
            write_handles(&mut open.neighbors, width, std::iter::once(entry.neighbor()))?;
            if let Some(time) = entry.time() {
                open.times.write(&time.to_le_bytes())?;
                if entry.delay > 0 {
                    open.late.push(open.entries, time.wrapping_sub_unsigned(entry.delay))?;
                }
            }
            open.entries += 1;
            let mut words = entry.data();
            words.by_ref().take(bytes / 8).try_for_each(|word| open.data.write(&word))?;
            let rest = words.next().filter(|_| bytes % 8 > 0);
            rest.map_or(Ok(()), |word| open.data.write(&word[..bytes % 8]))
        })
    }

    /// Adds a sorted copy of the list. A graph that merges repeated edges needs one, to look for
    /// repeats in.
    pub fn push_members(
        &mut self,
        members: impl Iterator<Item = Handle>,
    ) -> Result<(), StoreError> {
        write_handles(&mut self.open.members, self.plan.width, members)
    }

    /// Notes the time of the list's oldest entry, apart from those that only pins need.
    #[inline]
    pub fn note_oldest(&mut self, time: Time) {
        self.open.layout.oldest = self.open.layout.oldest.min(time);
    }

    /// Notes that the `pin`th pin needs this many of the list's entries, which have left the window.
    #[inline]
    pub fn note_held(&mut self, pin: usize, entries: u64) {
        self.open.layout.held[pin].1 += entries * entry_bytes(&self.plan.schema, self.plan.width);
    }

    /// Ends the list. `marks` has its degrees at pinned epochs and `recent` the epochs of its recent
    /// entries, from which its [earlier degrees](super::past) are worked out.
    #[inline]
    pub fn end_list(&mut self, marks: &[(u32, u64)], recent: &[u32]) -> Result<(), StoreError> {
        self.open.layout.nodes += 1;
        self.open.starts.write(&self.open.entries.to_le_bytes())?;
        self.open.past.push(marks, recent)
    }

    /// Completes the files, adds them to `files`, and returns the stripes.
    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<Vec<StripeLayout>, StoreError> {
        self.done.push(self.open.finish(&mut self.files)?);
        files.append(&mut self.files);
        Ok(self.done)
    }
}

#[inline(always)]
fn write_handles(
    file: &mut FileWriter,
    width: u8,
    mut handles: impl Iterator<Item = Handle>,
) -> Result<(), StoreError> {
    match width {
        4 => handles.try_for_each(|handle| file.write(&(handle.0 as u32).to_le_bytes())),
        _ => handles.try_for_each(|handle| file.write(&handle.0.to_le_bytes()[..width.into()])),
    }
}
