//! Finding the rows of a node that has [begun again](crate::nodes::rebirths) in its slot.
//!
//! The store has its new rows after those of its earlier life, and does not know which of them is a first one.

use super::View;
use crate::Time;
use crate::nodes::gaps::FirstRow;
use crate::waitlist::Wait;

/// How a node's present life begins, in one group.
pub(super) struct Reborn<'a> {
    pub created: Time,
    /// A read as of an earlier time than this gets the first row.
    pub step_end: Time,
    /// Whether its creation is after the clock, so that none of its rows is stored yet.
    pub waits: bool,
    first: Option<&'a FirstRow>,
}

impl View {
    /// Whether a read of the newest rows, or one as of some times, may have to pass over what is stored.
    #[inline]
    pub(super) fn may_hide_stored(&self, as_of: Option<&[Time]>) -> bool {
        let rebirths = &self.nodes().rebirths;
        !rebirths.is_empty() && (as_of.is_some() || rebirths.reach_past(self.when.clock))
    }

    #[inline]
    pub(super) fn reborn(&self, slot: u32) -> Option<Reborn<'_>> {
        let gap = self.nodes().rebirths.last(slot, &self.when)?;
        let table =
            self.group.as_ref().map_or(self.nodes().of_type, |it| self.state.rows[it.0].table());
        let (created, step_end) = (gap.created, self.state.schema.row_steps().ceiling(gap.created));
        // Once its first step has left the window, a replica may have forgotten the gap.
        let matters = step_end >= self.when.horizon && !gap.kept.contains(&table);
        matters.then(|| Reborn {
            created,
            step_end,
            waits: created > self.when.clock,
            first: gap.first_row(table),
        })
    }
}

impl<'a> Reborn<'a> {
    /// Its first row, given its group's row of `zeros`.
    pub fn row(&self, zeros: &'a [u8]) -> &'a [u8] {
        self.first.map_or(zeros, |it| &it.bytes)
    }

    /// Whether the store would answer a read with a row of the earlier life.
    pub fn hides_stored(&self, as_of: Option<Time>) -> bool {
        self.waits || as_of.is_some_and(|time| time < self.step_end)
    }

    /// What an export says of the first row, if that waits.
    pub fn wait(&self) -> Option<Wait> {
        let (given, if_older) = self.first.map_or((None, None), |it| (it.given, it.if_older));
        self.waits.then_some(Wait { given, if_older })
    }
}
