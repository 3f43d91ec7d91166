//! Seals a live shelf: copies its oldest unsealed entries into a segment, and leaves out what no epoch needs any more.
//!
//! Like a merge, it reads the lists at one epoch while later ones are being applied. One step writes one segment at
//! most, which may take in the small ones just before it.

use std::cell::Cell;
use std::ops::Range;

use super::Lists;
use super::count::EntryCount;
use super::list::{List, Visit};
use super::merge::Merger;
use super::sealed::format::Edge;
use super::sealed::layout::{SegmentLayout, ShelfLayout, shelf_of};
use super::sealed::rule::{Rule, Survey};
use super::sealed::segment::Scan;
use super::sealed::shelf::Shelf;
use super::sealed::writer::ShelfWriter;
use super::stripe::data_bytes;
use crate::disk::folder::FileEntry;
use crate::nodes::life::Readable;
use crate::nodes::timeline::Timeline;
use crate::{Epoch, Schema, StoreError, Time};

/// The rule for a relation, unless it has no times.
pub(crate) fn rule(schema: &Schema, stripe_bytes: u64) -> Option<Rule> {
    Some(Rule {
        stripe_bytes,
        data_bytes: data_bytes(schema),
        weight: super::weights::offset(schema),
        window: schema.timed?.window,
    })
}

/// What the readable epochs need of the shelves.
pub(crate) struct Needs<'a> {
    pub readable: Readable,
    pub timeline: &'a Timeline,
}

impl Needs<'_> {
    /// The pins that need a segment which has left the window.
    pub fn pins_of(&self, segment: &SegmentLayout) -> impl Iterator<Item = Epoch> {
        let pins = self.readable.epochs.pins().iter().zip(&self.readable.at_pins);
        let needs = |&(&pin, &horizon): &(&Epoch, &Time)| {
            (horizon..self.readable.at_oldest).contains(&segment.last)
                && segment.first <= self.clock(pin)
        };
        pins.filter(needs).map(|it| *it.0)
    }

    /// Whether a shelf has a segment that can go.
    pub fn has_needless(&self, shelf: &Shelf) -> bool {
        !shelf.layout.segments.iter().all(|it| self.segment(it))
    }

    fn segment(&self, segment: &SegmentLayout) -> bool {
        segment.last >= self.readable.at_oldest || self.pins_of(segment).next().is_some()
    }

    /// A segment's layout, without its ties if they make no difference any more.
    fn without_old_ties(&self, segment: SegmentLayout) -> SegmentLayout {
        let epochs = &self.readable.epochs;
        let is_pinned = epochs
            .pins()
            .iter()
            .any(|&it| (segment.first..=segment.last).contains(&self.clock(it)));
        SegmentLayout {
            ties: segment.ties.filter(|it| is_pinned || it.1 >= epochs.horizon()),
            ..segment
        }
    }

    fn clock(&self, epoch: Epoch) -> Time {
        self.timeline.at(epoch).clock
    }
}

/// The clocks of the epochs that were last asked about. Sealing asks for each entry, and the timeline is slow to search.
pub(crate) struct Clocks(Vec<Cell<Option<(Epoch, Time)>>>);

impl Clocks {
    const MOST: usize = 1 << 14;

    pub fn new(timeline: &Timeline) -> Self {
        Self(vec![
            Cell::new(None);
            (2 * timeline.moments().len()).min(Self::MOST).next_power_of_two()
        ])
    }

    fn get(&self, epoch: Epoch, search: impl FnOnce() -> Time) -> Time {
        let cell = &self.0[epoch.0 as usize & (self.0.len() - 1)];
        let clock = cell.get().filter(|it| it.0 == epoch).map_or_else(search, |it| it.1);
        cell.set(Some((epoch, clock)));
        clock
    }
}

/// One step of sealing.
pub(crate) struct Sealing<'a> {
    pub rule: Rule,
    pub lists: &'a Lists,
    pub epoch: Epoch,
    pub needs: Needs<'a>,
    pub clocks: Clocks,
    /// The shelf's slots, and the shelf as it is.
    pub slots: Range<u32>,
    pub old: Option<&'a Shelf>,
}

/// What a step is to write.
pub(crate) struct Step<'a> {
    /// The old segments that stay, and those that go into the new one.
    kept: Vec<(&'a Shelf, usize)>,
    absorbed: Vec<(&'a Shelf, usize)>,
    new: Option<SegmentLayout>,
    /// About how many entries it leaves for further steps.
    pub left: u64,
}

/// What a step has written.
pub(crate) struct Sealed {
    pub layout: ShelfLayout,
    /// The times of the entries that were not sealed before, and again those of the self-loops among them.
    times: [Vec<Time>; 2],
    /// The entries that it has taken over from the stripes, without those that a merge has counted as expired.
    pub moved: EntryCount,
}

impl Sealed {
    /// Counts the newly sealed entries from a time on.
    pub fn count_since(&self, time: Time) -> EntryCount {
        let [entries, self_loops] = self.times.each_ref().map(|times| match time {
            Time::MIN => times.len() as u64,
            _ => times.iter().filter(|&&it| it >= time).count() as u64,
        });
        EntryCount { entries, self_loops }
    }
}

impl Step<'_> {
    /// The memory that it takes, for a shelf with this many lists.
    pub fn bytes(&self, lists: u32) -> u64 {
        let index = (u64::from(lists) + 1) * (self.kept.len() as u64 + 1) * 4;
        let entries = self.new.map_or(0, |it| it.count.entries);
        let absorbed: u64 =
            self.absorbed.iter().map(|&(shelf, at)| shelf.layout.segments[at].count.entries).sum();
        index + ShelfWriter::bytes(entries) + (entries - absorbed) * size_of::<Time>() as u64
    }
}

impl<'a> Sealing<'a> {
    /// The time before which the shelf is sealed already.
    pub fn through(&self) -> Time {
        self.old.map_or(Time::MIN, |it| it.layout.through)
    }

    /// Decides what to write, if anything.
    pub fn plan(&self, merger: &mut impl Merger) -> Result<Option<Step<'a>>, StoreError> {
        let (clock, lists) = (self.needs.clock(self.epoch), self.slots.len() as u32);
        // The entries of retained epochs may be tied, which widens all others. So they wait, unless they are many.
        let settled = self.needs.clock(self.needs.readable.epochs.horizon());
        let mut counts = [0, 0];
        for slot in self.lists.walk(self.slots.clone(), Visit::Count) {
            let (list, Range { start, end }) = self.unsealed(slot, clock);
            counts[0] += list.count_before(settled).saturating_sub(start);
            counts[1] += end.saturating_sub(start);
        }
        let before = if 4 * counts[0] >= 3 * counts[1] { settled } else { clock };
        let (mut survey, mut scratch) = (Survey::default(), Default::default());
        for slot in self.lists.walk(self.slots.clone(), Visit::Scan) {
            let (list, positions) = self.unsealed(slot, before);
            merger.pace(16);
            self.for_each((slot, &list), positions, &mut scratch, |edge| {
                survey.add(edge);
                Ok(())
            })?;
        }
        let old =
            self.old.iter().flat_map(|&shelf| (0..shelf.segments.len()).map(move |at| (shelf, at)));
        let layout_of = |&(shelf, at): &(&Shelf, usize)| shelf.layout.segments[at];
        let mut kept = Vec::from_iter(old.filter(|it| self.needs.segment(&layout_of(it))));
        let layouts =
            Vec::from_iter(kept.iter().map(|it| self.needs.without_old_ties(layout_of(it))));
        let earliest = layouts.first().map_or(survey.earliest, |it| it.first);
        let history = self.rule.window.map_or(clock.abs_diff(earliest), |window| window as u64);
        let new = self.rule.divide(lists, &survey, history).into_iter().next();
        let mut new = new.filter(|_| 2 * survey.entries >= self.rule.least(lists));
        let left = new.map_or(0, |it| survey.entries - it.count.entries);
        let absorbed =
            new.as_mut().map_or(0, |new| self.rule.absorb(lists, &layouts, new, history));
        let absorbed = kept.split_off(kept.len() - absorbed);
        let is_due = new.is_some() || self.old.is_some_and(|it| self.needs.has_needless(it));
        Ok(is_due.then_some(Step { kept, absorbed, new, left }))
    }

    /// Writes the shelf's new files, and adds them to `files`.
    pub fn write(
        &self,
        Step { kept, absorbed, new, .. }: Step,
        merger: &mut impl Merger,
        files: &mut Vec<FileEntry>,
    ) -> Result<Sealed, StoreError> {
        let (set, through) = (merger.next_files(), new.map_or(self.through(), |it| it.last + 1));
        let mut writer =
            ShelfWriter::new(&set, kept, new.map(|it| (it, set.clone())), self.rule.data())?;
        let mut scans =
            Vec::from_iter(absorbed.iter().map(|&(shelf, at)| Scan::new(&shelf.segments[at])));
        let (mut moved, mut times, mut scratch) = <(EntryCount, [Vec<_>; 2], _)>::default();
        for (node, slot) in (0..).zip(self.lists.walk(self.slots.clone(), Visit::Scan)) {
            let own = merger.handle(slot);
            let mut push = |edge: Edge| {
                merger.pace(8 + edge.data.len());
                writer.push(edge, own)
            };
            for (&(shelf, at), scan) in absorbed.iter().zip(&mut scans) {
                let run = shelf.runs(node, at..at + 1);
                let [start, end] = run.map(|it| it.first().copied().map_or(0, u32::from_le_bytes));
                (start..end).try_for_each(|_| push(scan.next()?))?;
            }
            let (list, positions) = self.unsealed(slot, through);
            self.for_each((slot, &list), positions, &mut scratch, |edge| {
                times[0].push(edge.known_at);
                times[1].extend((edge.neighbor == own).then_some(edge.known_at));
                if edge.known_at >= list.stripe.layout.horizon {
                    moved += EntryCount { entries: 1, self_loops: (edge.neighbor == own).into() };
                }
                push(edge)
            })?;
            writer.end_list()?;
        }
        let layout = ShelfLayout {
            number: shelf_of(self.slots.start),
            files: set.name(),
            nodes: self.slots.len() as u32,
            through,
            sealed_by: self
                .old
                .filter(|_| new.is_none())
                .map_or(set.name(), |it| it.layout.sealed_by),
            segments: writer.finish(files)?,
        };
        Ok(Sealed { layout, times, moved })
    }

    /// A slot's list, and the positions of its unsealed entries before a time.
    fn unsealed(&self, slot: u32, before: Time) -> (List<'a>, Range<u64>) {
        let list = self.lists.place(slot).at(self.epoch);
        (list, list.count_before(self.through())..list.count_before(before))
    }

    fn for_each(
        &self,
        (slot, list): (u32, &List),
        Range { start, end }: Range<u64>,
        data: &mut Vec<u8>,
        mut each: impl FnMut(Edge) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if start >= end {
            return Ok(());
        }
        let (stripe, mut tie) = (list.stripe, self.ties(slot, list, start));
        let mut each = |edge: Edge| each(Edge { tied_until: tie(edge.known_at), ..edge });
        for at in list.start + start..list.start + end.min(list.in_stripe) {
            let (entry, own) =
                (stripe.entries.at(at), stripe.late.mark(at).and_then(|it| it.time()));
            let (known_at, data) = (entry.time(), stripe.entries.values(at));
            let delay = own.map_or(0, |&own| known_at.abs_diff(Time::from_le_bytes(own)));
            each(Edge { neighbor: entry.neighbor(), known_at, delay, tied_until: Epoch(0), data })?;
        }
        let [start, end] = [start, end].map(|it| it.saturating_sub(list.in_stripe));
        list.tail.scan(start..end, |entry| {
            data.clear();
            entry.data().for_each(|word| data.extend_from_slice(&word));
            let (neighbor, known_at) = (entry.neighbor(), entry.time().unwrap_or_default());
            let (delay, data) = (entry.delay, &data[..self.rule.data_bytes]);
            each(Edge { neighbor, known_at, delay, tied_until: Epoch(0), data })
        })
    }

    /// Returns a function that takes the time of each of a list's entries from a position on, and gives its
    /// [`Edge::tied_until`].
    fn ties(&self, slot: u32, list: &List, from: u64) -> impl FnMut(Time) -> Epoch {
        let ((live, node), kept) = (self.lists.find(slot), &self.needs.readable.epochs);
        let (settled, mut positions) = (live.list(node, kept.horizon()).len, from..);
        let mut epochs = live
            .epochs_after(node, list, kept.horizon())
            .skip(from.saturating_sub(settled) as usize);
        let mut pins =
            kept.pins().iter().map(move |&pin| (pin, live.list(node, pin).len)).peekable();
        // The last readable epoch that lacks the entry, and its clock.
        let mut lacking = (Epoch(0), Time::MIN);
        move |time| {
            let position = positions.next().unwrap_or_default();
            let retained =
                (position >= settled).then(|| epochs.next()).flatten().map(|it| Epoch(it.0 - 1));
            let pin =
                std::iter::from_fn(|| pins.next_if(|it| it.1 <= position)).last().map(|it| it.0);
            if let Some(epoch) = retained.or(pin).filter(|&it| it != lacking.0) {
                lacking = (epoch, self.clocks.get(epoch, || self.needs.clock(epoch)));
            }
            if lacking.1 == time { lacking.0 } else { Epoch(0) }
        }
    }
}
