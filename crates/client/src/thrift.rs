//! Remembers whether some optional work has paid, so that the next requests can do without it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Work that did not pay is still tried in one request of this many, in case things change.
const TRIED_ONCE_IN: u32 = 16;

/// How many requests are yet to go without the work.
#[derive(Default)]
pub struct Thrift(AtomicU32);

impl Thrift {
    /// Whether the next request is to do the work.
    pub fn is_due(&self) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
    }

    /// Notes how the work has gone for a request.
    pub fn observe(&self, has_paid: bool) {
        self.0.store(if has_paid { 0 } else { TRIED_ONCE_IN - 1 }, Relaxed);
    }
}
