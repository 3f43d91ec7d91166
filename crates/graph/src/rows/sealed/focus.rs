//! Which sealed rows the [announced](crate::outlooks) slices of time need, when not all fit in memory.
//!
//! A node is *followed* by a cursor if one of its versions in the cursor's present slices is in memory and has been
//! read. The *focus* is all the versions that such nodes have in the present slices and the next. So the first read of
//! a node takes the disk, and from then on its new rows are loaded ahead of the cursor, day after day. A node that
//! nobody reads is never loaded, however many rows it has.

use std::cell::Cell;
use std::ops::Range;

use super::steps::Sealed;
use crate::Time;
use crate::outlooks::{Announced, merged, overlap};

/// This many slots are sampled to estimate how many rows a focus has.
const SAMPLES: u32 = 4096;
/// No further slot is sampled once this many versions have been looked at, since one node may have millions.
const SAMPLED_VERSIONS: u64 = 1 << 18;
/// Stepping by this prime visits the samples in a scattered order, so that the first of them stand for all.
const SCATTER: u64 = 2_654_435_761;

#[derive(Clone, Default, PartialEq, Eq)]
pub(in crate::rows) struct Focus(Vec<Cursor>);

/// All the announced cursors whose present times touch.
#[derive(Clone, PartialEq, Eq)]
struct Cursor {
    now: Range<Time>,
    next: Vec<Range<Time>>,
}

/// A version that is in the focus.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rows) struct Followed {
    pub step: usize,
    pub key: u32,
    /// Whether only the next slices have it.
    pub is_ahead: bool,
    pub slot: u32,
    /// The heat of the version by which it is followed.
    pub heat: u8,
}

impl Followed {
    pub fn is_missing(&self, sealed: &Sealed) -> bool {
        sealed.tables[self.step].heat(self.key).is_none()
    }
}

/// About how many rows a focus has.
#[derive(Clone, Copy, Default)]
pub(in crate::rows) struct Extent {
    pub now: u64,
    pub ahead: u64,
    /// How many of both are not in memory.
    pub missing: u64,
}

impl Focus {
    pub fn of(announced: &[Announced]) -> Self {
        let cursors = || announced.iter().map(|it| &it.cursor);
        let with_next = |now: Range<Time>| {
            let own = cursors().filter(|it| now.contains(&it.now.start));
            Cursor { next: merged(own.map(|it| it.next.clone())), now }
        };
        Self(merged(cursors().map(|it| it.now.clone())).into_iter().map(with_next).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A slot's versions that it has, each once and oldest first. It adds those that it looks at to `seen`.
    pub fn versions_of<'a>(
        &'a self,
        sealed: &'a Sealed,
        slot: u32,
        seen: &'a Cell<u64>,
    ) -> impl Iterator<Item = Followed> + 'a {
        let within = move |times| within(sealed, slot, times).inspect(|_| seen.set(seen.get() + 1));
        let (mut followers, mut heat) = (Vec::new(), 0);
        for cursor in &self.0 {
            let heats =
                within(cursor.now.clone()).filter_map(|(it, key)| sealed.tables[it].heat(key));
            if let Some(own @ 1..) = heats.max() {
                heat = heat.max(own);
                followers.push(cursor);
            }
        }
        let ranges = merged(followers.iter().flat_map(|it| it.times()).cloned());
        let versions = ranges.into_iter().flat_map(move |times| {
            let start = times.start;
            within(times).scan(start, |start, (step, key)| {
                let end = sealed.steps[step].end_of(key);
                Some((step, key, std::mem::replace(start, end)..end))
            })
        });
        // A version that outlasts the gap between two ranges is the last of one, and the first of the next.
        let mut last = None;
        let distinct = versions.filter(move |it| last.replace((it.0, it.1)) != Some((it.0, it.1)));
        distinct.map(move |(step, key, times)| {
            let is_ahead = followers.iter().all(|it| overlap(&it.now, &times).is_empty());
            Followed { step, key, is_ahead, slot, heat }
        })
    }

    /// Whether the version with this key in a step holds at any of its times, followed or not.
    pub fn has(&self, sealed: &Sealed, step: usize, key: u32) -> bool {
        let end = sealed.steps[step].end_of(key);
        // Of the ranges that begin before the version ends, the one that ends last has it, if any has.
        let last = self.times().filter(|it| it.start < end).map(|it| it.end).max();
        let start = || sealed.start(sealed.steps[step].slot_of(key), step, key);
        last.is_some_and(|last| end <= last || start().is_none_or(|start| start < last))
    }

    /// Whether it has any of the times for which a search begins at a step.
    pub fn reaches(&self, sealed: &Sealed, step: usize) -> bool {
        let own = sealed.start_of(sealed.end(step))..sealed.end(step);
        self.times().any(|it| !overlap(it, &own).is_empty())
    }

    pub fn extent(&self, sealed: &Sealed) -> Extent {
        let stride = sealed.slots().div_ceil(SAMPLES).max(1);
        let (samples, seen) = (u64::from(sealed.slots().div_ceil(stride)), Cell::new(0));
        let (mut found, mut taken) = (Extent::default(), 0);
        while taken < samples && seen.get() < SAMPLED_VERSIONS {
            let slot = (taken * SCATTER % samples) as u32 * stride;
            for version in self.versions_of(sealed, slot, &seen) {
                *if version.is_ahead { &mut found.ahead } else { &mut found.now } += 1;
                found.missing += u64::from(version.is_missing(sealed));
            }
            taken += 1;
        }
        // A few busy nodes may have ended the sample early, and they do not stand for all the others.
        let scaled = |count: u64| {
            (count * u64::from(stride) * samples / taken.max(1)).min(sealed.versions())
        };
        Extent {
            now: scaled(found.now),
            ahead: scaled(found.ahead),
            missing: scaled(found.missing),
        }
    }

    fn times(&self) -> impl Iterator<Item = &Range<Time>> {
        self.0.iter().flat_map(Cursor::times)
    }
}

impl Cursor {
    fn times(&self) -> impl Iterator<Item = &Range<Time>> {
        self.next.iter().chain([&self.now])
    }
}

/// The step and the key of each of a slot's sealed versions that hold at some of these `times`.
fn within(sealed: &Sealed, slot: u32, times: Range<Time>) -> impl Iterator<Item = (usize, u32)> {
    let (mut is_done, end) = (false, times.end);
    sealed.versions_after(slot, times.start).take_while(move |&(step, key)| {
        !std::mem::replace(&mut is_done, sealed.steps[step].end_of(key) >= end)
    })
}
