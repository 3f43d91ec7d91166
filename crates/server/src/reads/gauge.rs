//! Counts calls and connections.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// A count of things that exist now, such as calls or connections.
#[derive(Default)]
pub struct Gauge(Arc<AtomicU32>);

/// Adds one to a [`Gauge`] until it is dropped.
pub struct Counted {
    gauge: Arc<AtomicU32>,
    /// How many there were before this one.
    pub others: u32,
}

impl Gauge {
    pub fn enter(&self) -> Counted {
        Counted { gauge: self.0.clone(), others: self.0.fetch_add(1, Relaxed) }
    }

    pub fn count(&self) -> u32 {
        self.0.load(Relaxed)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.gauge.fetch_sub(1, Relaxed);
    }
}
