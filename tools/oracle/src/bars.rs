//! Which rows are superseded.
//!
//! A row never replaces one that was given a later `row_time`, or holds from a later time without one. One that is written for a time before a row which is
//! still ahead of the clock replaces nothing: it holds until then.

use std::collections::BTreeSet;

/// The latest `row_time` that each node has been given in one group, as far as the clock has got.
#[derive(Clone, Default)]
pub(crate) struct Bars {
    reached: Vec<i64>,
    ahead: BTreeSet<(i64, u32)>,
}

impl Bars {
    /// Notes a row that counts at once, as an imported one does.
    pub fn raise(&mut self, node: u32, given: i64) {
        self.reached.resize(self.reached.len().max(node as usize + 1), i64::MIN);
        self.reached[node as usize] = self.reached[node as usize].max(given);
    }

    /// A node's latest `row_time`, as far as the clock had got at the last write.
    pub fn of(&self, node: u32) -> i64 {
        self.reached.get(node as usize).copied().unwrap_or(i64::MIN)
    }

    /// Whether a row of this `time` is kept, if it is written when the clock is at `clock`. Notes it if it `is_given`.
    pub fn admit(&mut self, node: u32, (time, is_given): (i64, bool), clock: i64) -> bool {
        while let Some(&(time, node)) = self.ahead.first().filter(|it| it.0 <= clock) {
            self.ahead.pop_first();
            self.raise(node, time);
        }
        let is_kept = self.of(node) <= time;
        self.ahead.extend((is_kept && is_given).then_some((time, node)));
        is_kept
    }
}
