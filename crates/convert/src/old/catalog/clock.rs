//! A graph's clock: the latest time that any committed edge or row has.

use serde::{Deserialize, Serialize};
use shoal_types::Time;

use crate::old::catalog::Refusal;
use crate::old::schema::Timed;

/// What the catalog needs to know of a write's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTimes {
    /// The earliest time that the writer gave.
    pub earliest: Time,
    /// The latest time that the writer gave.
    pub latest: Time,
    /// Set if the write creates a node and gives it an edge that is earlier than its first row. It is
    /// the latest time of such a row. A node must not have an edge before it has a row, so the write is
    /// valid only if the clock has reached that time. The row and the edge then both get the clock's
    /// time.
    pub first_row_after_edge: Option<Time>,
}

impl WriteTimes {
    /// Refuses a write that cannot be committed while the clock is at `clock`.
    pub fn check(&self, clock: Time, rules: &Timed) -> Result<(), Refusal> {
        let Self { earliest, latest, first_row_after_edge } = *self;
        let exceeds = |from: Time, to: Time, limit: i64| to.saturating_sub(from) > limit;
        let is_refused = first_row_after_edge.is_some_and(|row| row > clock)
            || rules.max_late.is_some_and(|it| exceeds(earliest, clock, it))
            || rules.max_jump.is_some_and(|it| clock > Time::MIN && exceeds(clock, latest, it));
        if is_refused {
            Err(Refusal::Time("the times do not fit the clock".into()))
        } else {
            Ok(())
        }
    }
}
