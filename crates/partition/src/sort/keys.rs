//! The key that identifies a row of the input.

use serde::{Deserialize, Serialize};
use shoal_types::Time;

use crate::source::NodeRun;

/// A row's id, time and [tie-break](NodeRun::tie_break), packed into one number that sorts by those three.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RowKey(pub u128);

impl RowKey {
    /// The id must not be negative.
    pub fn new(id: i64, time: Time, tie_break: u8) -> Self {
        let since_min = time.abs_diff(Time::MIN);
        Self((id as u128) << 65 | u128::from(since_min) << 1 | u128::from(tie_break))
    }

    pub fn of(run: &NodeRun<'_>, at: usize) -> Self {
        Self::new(run.ids[at], run.time_of(at), run.tie_break(at))
    }

    pub fn id(self) -> i64 {
        (self.0 >> 65) as i64
    }

    pub fn time(self) -> Time {
        Time::MIN.wrapping_add_unsigned((self.0 >> 1) as u64)
    }
}
