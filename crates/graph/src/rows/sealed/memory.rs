//! The frames of the sealed rows that are in memory, how much they are read, and how far their loading and
//! eviction have come.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;

use super::focus::{Extent, Focus};
use super::steps::Sealed;
use crate::Time;
use crate::outlooks::FADING;
use crate::rows::arena::Arena;
use crate::rows::version::Location;

pub(in crate::rows) struct Past {
    pub arena: Arena,
    /// Whether not all the sealed rows fit.
    is_short: AtomicBool,
    /// How many sealed rows have been read since the last tick, and the bits of a float that adds up the
    /// earlier counts as they fade.
    reads: AtomicU64,
    demand: AtomicU64,
    /// How many have come from the disk since then, and how many of those found no frame.
    pub missed: AtomicU64,
    pub turned_away: AtomicU64,
    needs: Mutex<Needs>,
    /// Only its holder may change the sealed steps or their tables. It is taken before the ledger's lock.
    pub work: Mutex<Work>,
}

#[derive(Default)]
pub(in crate::rows) struct Work {
    /// The end of each step that has not been loaded yet, and the first location to load. The last goes first.
    pub cold: Vec<(Time, Location)>,
    pub focus: Focus,
    pub extent: Extent,
    /// The slot at which loading the focus goes on, round all slots, and how many are left.
    pub ahead: (u32, u32),
    /// Whether that has run out of frames since the last tick.
    pub is_waiting: bool,
    /// How many rows reads have fetched since it last began.
    pub missed: u64,
    /// How many rows have lately been read as of times outside the focus.
    pub others: f64,
    /// The step and the turn at which eviction goes on.
    pub hand: (usize, usize),
    /// How far it must go on until it has seen every row since the focus last moved.
    pub unswept: usize,
    /// Which share of the rows was last cooled.
    pub cooling: usize,
}

impl Work {
    pub fn is_loading_ahead(&self) -> bool {
        self.ahead.1 > 0 && !self.is_waiting
    }
}

/// The frames that the present slices could use, the next ones, and the reads that were not announced.
#[derive(Clone, Copy, Default)]
pub(in crate::rows) struct Needs {
    pub now: u64,
    pub ahead: u64,
    pub others: u64,
}

impl Past {
    pub fn new(row_bytes: usize) -> Self {
        let (is_short, reads, demand, missed, turned_away, needs, work) = Default::default();
        Self {
            arena: Arena::new(row_bytes),
            is_short,
            reads,
            demand,
            missed,
            turned_away,
            needs,
            work,
        }
    }

    pub fn needs(&self) -> Needs {
        *self.needs.lock()
    }

    pub fn set_needs(&self, needs: Needs) {
        *self.needs.lock() = needs;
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

    /// Call it about twice a second. Returns how many rows have been read since the last call.
    pub fn fade(&self) -> u64 {
        let reads = self.reads.swap(0, Relaxed);
        self.demand.store((FADING * self.demand() + reads as f64).to_bits(), Relaxed);
        reads
    }

    pub fn set_short(&self, is_short: bool) {
        self.is_short.store(is_short, Relaxed);
    }

    #[inline]
    pub fn is_short(&self) -> bool {
        self.is_short.load(Relaxed)
    }
}
