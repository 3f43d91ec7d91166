//! The entries of one list whose removals were ahead of the clock.

use std::sync::Arc;

use super::Place;
use super::table::Stored;
use crate::{Epoch, Time};

/// An entry may have several, since a slower feed may remove it sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Mark {
    pub place: Place,
    /// The epoch that made it.
    pub epoch: Epoch,
    /// The time from which it hides its entry.
    pub removed_at: Time,
}
shoal_wire::message! { Mark { 1: place, 2: epoch, 3: removed_at } }

/// In order of epoch, each with the latest time up to it. There is at least one, and a clone is cheap.
#[derive(Clone, Hash)]
pub(crate) struct Marks(Arc<[(Mark, Time)]>);

impl Marks {
    pub fn new(marks: impl Iterator<Item = Mark>) -> Option<Self> {
        let with_latest = marks.scan(Time::MIN, |latest, it| {
            *latest = it.removed_at.max(*latest);
            Some((it, *latest))
        });
        Some(Self(with_latest.collect())).filter(|it| !it.0.is_empty())
    }

    pub fn iter(&self) -> impl Iterator<Item = Mark> {
        self.0.iter().map(|it| it.0)
    }

    /// No more than this many are later than a clock.
    pub fn most_after(&self, clock: Time) -> usize {
        self.0.len() - self.0.partition_point(|it| it.1 <= clock)
    }

    /// Those that are later than a clock.
    pub fn after(&self, clock: Time) -> impl Iterator<Item = Mark> {
        let rest = &self.0[self.0.len() - self.most_after(clock)..];
        rest.iter().map(|it| it.0).filter(move |it| it.removed_at > clock)
    }

    /// The earliest of each entry, among those that are ahead at an epoch with this clock. They are in the list's order.
    pub fn at(&self, epoch: Epoch, clock: Time) -> Vec<Mark> {
        let mut all = Vec::from_iter(self.after(clock).take_while(|it| it.epoch <= epoch));
        all.sort_unstable_by_key(|it| (it.place, it.removed_at));
        all.dedup_by_key(|it| it.place);
        all
    }
}

impl Stored for Marks {
    fn bytes(&self) -> u64 {
        (size_of::<Self>() + 24 + size_of_val(&*self.0)) as u64
    }
}
