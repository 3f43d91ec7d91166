//! The frames of the sealed rows that are in memory, how much they are read, and how far their loading and
//! eviction have come.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;

use super::focus::Focus;
use super::steps::Sealed;
use crate::Time;
use crate::rows::arena::Arena;
use crate::rows::version::Location;

/// The demand fades to this share each time, so it halves in about ten seconds.
const FADING: f64 = 31.0 / 32.0;

pub(in crate::rows) struct Past {
    pub arena: Arena,
    /// Whether not all the sealed rows fit.
    is_short: AtomicBool,
    /// How many sealed rows have been read since the last eviction, and the bits of a float that adds up the
    /// earlier counts as they fade.
    reads: AtomicU64,
    demand: AtomicU64,
    /// The capacity with which the whole focus would fit.
    pub focus_rows: AtomicU64,
    /// Only its holder may change the sealed steps or their tables. It is taken before the ledger's lock.
    pub work: Mutex<Work>,
}

#[derive(Default)]
pub(in crate::rows) struct Work {
    /// The end of each step that has not been loaded yet, and the first location to load. The last goes first.
    pub cold: Vec<(Time, Location)>,
    pub focus: Option<Focus>,
    /// The slot at which loading the focus goes on, round all slots, and how many are left.
    pub ahead: (u32, u32),
    /// Whether some rows of the focus have found no frame or lost it, so that it must be loaded again.
    pub has_gaps: bool,
    /// The step and the turn at which eviction goes on.
    pub hand: (usize, usize),
}

impl Past {
    pub fn new(row_bytes: usize) -> Self {
        let (is_short, reads, demand, focus_rows, work) = Default::default();
        Self { arena: Arena::new(row_bytes), is_short, reads, demand, focus_rows, work }
    }

    /// Notes that this many sealed rows are being read, one of them as of this time.
    pub fn count_reads(&self, sealed: &Sealed, rows: usize, time: Time) {
        self.reads.fetch_add(rows as u64, Relaxed);
        if let Some(step) = sealed.steps.get(sealed.after(time)).filter(|_| self.is_short()) {
            step.reads.fetch_add(1, Relaxed);
        }
    }

    /// How much has been read lately.
    pub fn demand(&self) -> f64 {
        f64::from_bits(self.demand.load(Relaxed))
    }

    /// Call it about twice a second.
    pub fn fade(&self) {
        let demand = FADING * self.demand() + self.reads.swap(0, Relaxed) as f64;
        self.demand.store(demand.to_bits(), Relaxed);
    }

    pub fn set_short(&self, is_short: bool) {
        self.is_short.store(is_short, Relaxed);
    }

    #[inline]
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }
}
