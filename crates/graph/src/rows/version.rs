//! One version of a node's row, and the rules for which version answers a read.

use std::ops::{Deref, RangeInclusive};

use crate::machine::Frame;
use crate::retention::Retention;
use crate::{Epoch, RowSteps, Schema};

/// Where a version is on disk, as its number among the versions in all the row files. It is given out
/// anew each time a replica is opened.
pub(super) type Location = u32;

/// Names a version among those of its node, and orders them: its epoch, then its place in that epoch.
/// Place zero is kept for the first version that the node ever had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp(pub u64);

impl Stamp {
    const PLACE_BITS: u32 = 24;
    /// The most versions that one node can get in one epoch, or in an import.
    pub const MAX_PLACE: u32 = (1 << Self::PLACE_BITS) - 1;
    /// A thousand epochs a second would reach this after 34 years.
    pub const MAX_EPOCH: Epoch = Epoch(u64::MAX >> Self::PLACE_BITS);

    pub fn new(epoch: Epoch, place: u32) -> Self {
        Self(epoch.0 << Self::PLACE_BITS | u64::from(place))
    }

    /// The stamp of the version that is written in `epoch`, after this one.
    pub fn next(self, epoch: Epoch) -> Self {
        Self::new(epoch, 1).max(Self(self.0 + 1))
    }

    #[inline(always)]
    pub fn epoch(self) -> Epoch {
        Epoch(self.0 >> Self::PLACE_BITS)
    }

    pub fn is_first(self) -> bool {
        self.0 & u64::from(Self::MAX_PLACE) == 0
    }
}

/// A version is in a file, in memory, or both.
#[derive(Clone, Copy, Debug)]
pub(super) struct Version {
    pub stamp: Stamp,
    /// The row's time, or `i64::MIN` if it has none. A node's times never decrease.
    pub time: i64,
    pub location: Option<Location>,
    pub frame: Option<Frame>,
}

/// A graph's `--row-step`. Time is divided into steps of this length, and a read as of a time sees the
/// rows as they were at the start of that time's step.
#[derive(Clone)]
pub(super) struct Step {
    steps: RowSteps,
    /// The graph's present window.
    pub window: Option<i64>,
}

impl Deref for Step {
    type Target = RowSteps;

    #[inline(always)]
    fn deref(&self) -> &RowSteps {
        &self.steps
    }
}

impl Step {
    /// Only a graph with times has steps.
    pub fn of(schema: &Schema) -> Option<Self> {
        schema.timed.map(|timed| Self { steps: schema.row_steps(), window: timed.window })
    }

    /// The times for which `version` is the answer, given the one after it. The range may be empty.
    #[inline]
    pub fn range(&self, version: &Version, next: Option<&Version>) -> RangeInclusive<i64> {
        let is_at_once = version.stamp.is_first() || version.time == i64::MIN;
        let from = if is_at_once { version.time } else { self.ceiling(version.time) };
        from..=next.map_or(i64::MAX, |next| self.ceiling(next.time).saturating_sub(1))
    }

    /// Whether a version that `next` has replaced can still be returned by a read as of `horizon` or
    /// later.
    ///
    /// A node's first row is kept for as long as its time is in the window, even if it was replaced at
    /// once, because a link loader reads that row for a node that was created at the time of the
    /// labelled edge.
    pub fn shows(&self, version: &Version, next: &Version, horizon: i64) -> bool {
        let range = self.range(version, Some(next));
        // Rows have no time while the graph has no clock yet, and such a row hides all before it.
        (next.time > i64::MIN && !range.is_empty() && horizon <= *range.end())
            || (version.stamp.is_first() && horizon <= version.time)
    }

    /// Whether it [shows](Step::shows), and such a read must find it in the index, when the steps have been
    /// [sealed](super::sealed) `through` a time.
    pub fn shows_unsealed(
        &self,
        [version, next]: [&Version; 2],
        horizon: i64,
        through: i64,
    ) -> bool {
        (through == i64::MIN || self.ceiling(next.time) > through)
            && self.shows(version, next, horizon)
    }
}

/// Gives the start of the graph's window at a readable epoch, or `i64::MIN` if it has no window.
pub(crate) type HorizonAt<'a> = &'a dyn Fn(Epoch) -> i64;

/// What readers may ask of the index.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Needs {
    pub epochs: Retention,
    /// They all know the steps that have been sealed through this time.
    pub sealed: i64,
}

/// Whether a read can look in the index for a version that `next` has replaced.
pub(super) fn is_needed(
    [version, next]: [&Version; 2],
    needs: &Needs,
    step: Option<&Step>,
    horizon_at: HorizonAt,
) -> bool {
    let oldest_reader = needs.epochs.first_from(version.stamp.epoch());
    oldest_reader < next.stamp.epoch()
        || step.is_some_and(|step| {
            step.shows_unsealed([version, next], horizon_at(oldest_reader), needs.sealed)
        })
}
