//! What one epoch adds to a relation's [removed](super) entries. A file of them is a series of the same.

use super::holes::Hole;
use super::marks::Mark;
use crate::{Epoch, NodeId, Time};

/// The holes and the marks come with their slots, in order of slot.
#[derive(Default, Hash)]
pub(crate) struct Changes {
    pub by_time: Vec<(u32, Hole)>,
    pub by_commit: Vec<(u32, Hole)>,
    pub marks: Vec<(u32, Mark)>,
    pub pending: Vec<Pending>,
    /// The entries that it is the first to remove: when they became known, their number, and that of the self-loops.
    pub counts: Vec<(Time, u64, u64)>,
    /// At least one more than the position of each of `by_time`.
    pub next_position: u64,
    /// From each of these epochs on, the pending removals after this time stay pending, although the clock has reached
    /// them. [`Time::MAX`] ends that.
    pub floors: Vec<(Epoch, Time)>,
    /// The slots for which [`Removed::counted_before`](super::Removed::counted_before) changes. `None` forgets it.
    pub counted: Vec<(u32, Option<Time>)>,
}
shoal_wire::message! {
    Changes { 1: by_time, 2: by_commit, 3: marks, 4: pending, 5: counts, 6: next_position, 430: floors, 1460: counted }
}

/// A removal that takes the earlier entries which are written until every feed has reached it.
///
/// It names its ends by their ids, since a slower feed may be yet to create them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pending {
    /// The node that has the list, and the neighbor.
    pub ends: (NodeId, NodeId),
    /// When the removal became known.
    pub known_at: Time,
    /// The id and the time that an entry must have, if they were given.
    pub e_id: Option<i64>,
    /// See `e_id`.
    pub time: Option<Time>,
    /// The epoch that committed it.
    pub epoch: Epoch,
}
shoal_wire::message! { Pending { 1: ends, 2: known_at, 3: e_id, 4: time, 5: epoch } }

impl Pending {
    /// What comes before any other with these ends.
    pub(crate) fn least(ends: (NodeId, NodeId)) -> Self {
        Self { ends, known_at: Time::MIN, e_id: None, time: None, epoch: Epoch(0) }
    }
}

impl Changes {
    pub fn len(&self) -> usize {
        let Self { by_time, by_commit, marks, pending, counts, counted, floors, next_position: _ } =
            self;
        by_time.len()
            + by_commit.len()
            + marks.len()
            + pending.len()
            + counts.len()
            + counted.len()
            + floors.len()
    }

    /// The most memory that they take.
    pub fn bytes(&self) -> u64 {
        (self.len() * size_of::<Pending>().max(size_of::<(u32, Hole)>())) as u64
    }

    /// Whether they can be those of a partition that has this many slots.
    pub fn fits(&self, slots: u32) -> bool {
        let holes = self.by_time.iter().chain(&self.by_commit).map(|it| it.0);
        let others = self.marks.iter().map(|it| it.0).chain(self.counted.iter().map(|it| it.0));
        holes.chain(others).all(|slot| slot < slots)
    }
}
