//! Which sealed rows the [announced](crate::outlooks) slices of time need, when not all fit in memory.
//!
//! A node is *followed* by a cursor if one of its versions in the cursor's present slices is in memory and has been
//! read. The *focus* is all the versions that such nodes have in the present slices and the next. So the first read of
//! a node takes the disk, and from then on its new rows are loaded ahead of the cursor, day after day. A node that
//! nobody reads is never loaded, however many rows it has.

use std::ops::Range;

use super::steps::Sealed;
use crate::Time;
use crate::outlooks::{Announced, merged, overlap};

/// This many slots are sampled to estimate how many rows a focus has.
const SAMPLES: u32 = 4096;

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

    /// Appends a slot's versions that it has, each once.
    pub fn versions_of(&self, sealed: &Sealed, slot: u32, found: &mut Vec<Followed>) {
        let first = found.len();
        for Cursor { now, next } in &self.0 {
            let heats =
                within(sealed, slot, now).filter_map(|(it, key)| sealed.tables[it].heat(key));
            let Some(heat @ 1..) = heats.max() else { continue };
            for (times, is_ahead) in next.iter().map(|it| (it, true)).chain([(now, false)]) {
                for (step, key) in within(sealed, slot, times) {
                    match found[first..].iter_mut().find(|it| (it.step, it.key) == (step, key)) {
                        Some(same) => same.is_ahead &= is_ahead,
                        None => found.push(Followed { step, key, is_ahead, slot, heat }),
                    }
                }
            }
        }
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
        let (stride, mut found) = (sealed.slots().div_ceil(SAMPLES).max(1), Vec::new());
        for slot in (0..sealed.slots()).step_by(stride as usize) {
            self.versions_of(sealed, slot, &mut found);
        }
        let count = |test: &dyn Fn(&Followed) -> bool| {
            found.iter().filter(|it| test(it)).count() as u64 * u64::from(stride)
        };
        Extent {
            now: count(&|it| !it.is_ahead),
            ahead: count(&|it| it.is_ahead),
            missing: count(&|it| it.is_missing(sealed)),
        }
    }

    fn times(&self) -> impl Iterator<Item = &Range<Time>> {
        self.0.iter().flat_map(|it| it.next.iter().chain([&it.now]))
    }
}

/// The step and the key of each of a slot's sealed versions that hold at some of these `times`.
fn within(sealed: &Sealed, slot: u32, times: &Range<Time>) -> impl Iterator<Item = (usize, u32)> {
    let (mut is_done, end) = (false, times.end);
    sealed.versions_after(slot, times.start).take_while(move |&(step, key)| {
        !std::mem::replace(&mut is_done, sealed.steps[step].end_of(key) >= end)
    })
}
