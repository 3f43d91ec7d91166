//! The slots of a cache whose rows are in the memory of a device, such as a GPU.
//!
//! The cache decides as ever which row each slot has, and whether that row is valid at an epoch. But no row is copied here.
//! A request only notes which slots it wants to read and fill, and the device does that later, when the trainer takes the batch.
//! Batches finish in any order, and some are thrown away. So each has a [`Loan`] of its slots until then, and two rules keep
//! the rows exact:
//!
//! - A slot gets no other row while a loan that has read it may still be out.
//! - A slot that a loan is to fill is not read until that loan is settled. If the loan is dropped instead, the slot is *lost*,
//!   and is filled by the next request that fetches the row which it should have had.
//!
//! The device must do its copies in the order in which they were queued. A loan is then settled as soon as its own are queued, and
//! nothing waits for the device.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use prefetch_index::prefetch_index;
use shoal_memory::Matrix;

use crate::Output;

/// The states of a slot whose row is not on the device. Any other state is the generation in which it was last read.
const AWAITED: u64 = u64::MAX;
const LOST: u64 = u64::MAX - 1;

/// The state of each slot of one cache.
pub struct DeviceSlots {
    states: Box<[AtomicU64]>,
    /// Requests read slots together, and fill them alone.
    turns: RwLock<()>,
    /// It rises each time that a request has its turn alone.
    generation: AtomicU64,
    /// The generation in which each loan that is out began.
    loans: Mutex<Vec<u64>>,
    /// Whoever makes the copies keeps the rows here, so that they are freed with the cache.
    pub rows: OnceLock<Box<dyn Any + Send + Sync>>,
}

impl DeviceSlots {
    pub(crate) fn new(count: usize) -> Arc<Self> {
        let states = (0..count).map(|_| AtomicU64::new(0)).collect();
        let (turns, loans, rows) = Default::default();
        Arc::new(Self { states, turns, generation: 1.into(), loans, rows })
    }

    /// How many rows the device must have room for.
    pub fn count(&self) -> usize {
        self.states.len()
    }
}

/// The slots that one request reads and fills.
pub struct Loan {
    slots: Arc<DeviceSlots>,
    generation: u64,
    /// Each slot that it is to fill, and from which place.
    fills: Vec<(u32, u32)>,
    process: u32,
}

impl Loan {
    /// The cache that it is of.
    pub fn slots(&self) -> &DeviceSlots {
        &self.slots
    }

    /// Each slot that it is to fill, and from which place.
    pub fn fills(&self) -> &[(u32, u32)] {
        &self.fills
    }

    /// Ends the loan, once all of its copies have been queued.
    pub fn settle(mut self) {
        for (slot, _) in self.fills.drain(..) {
            self.slots.states[slot as usize].store(0, Release);
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        // The child of a fork has a cache of its own, and this one's lock may be held there for ever.
        if self.process == std::process::id() {
            for &(slot, _) in &self.fills {
                self.slots.states[slot as usize].store(LOST, Release);
            }
            let mut loans = self.slots.loans.lock();
            let own = loans.iter().position(|&it| it == self.generation);
            loans.swap_remove(own.expect("a loan is listed while it is out"));
        }
    }
}

/// Notes the copies that a device is to make for one request.
pub struct Borrower<'a> {
    /// Without a cache, there are only repeats.
    slots: Option<Arc<DeviceSlots>>,
    loan: RefCell<Option<Loan>>,
    /// For each place, the slot that it is filled from, if it is.
    sources: &'a [Cell<i64>],
    repeats: RefCell<Vec<(u32, u32)>>,
    /// During its turn alone, the generation of the oldest loan.
    oldest: Cell<u64>,
}

impl<'a> Borrower<'a> {
    /// Begins a request. For each place that is filled from the cache, `sources` will get the slot.
    pub fn new(slots: Option<Arc<DeviceSlots>>, sources: &'a mut [i64]) -> Self {
        let loan = slots.clone().map(|slots| {
            let generation = slots.generation.load(Relaxed);
            slots.loans.lock().push(generation);
            Loan { slots, generation, fills: Vec::new(), process: std::process::id() }
        });
        let sources = Cell::from_mut(sources).as_slice_of_cells();
        Self { slots, loan: loan.into(), sources, repeats: RefCell::default(), oldest: 0.into() }
    }

    /// The loan, and each place that repeats another, with that other.
    pub fn finish(self) -> (Option<Loan>, Vec<(u32, u32)>) {
        (self.loan.into_inner(), self.repeats.into_inner())
    }

    fn slots(&self) -> &DeviceSlots {
        self.slots.as_ref().expect("only a cache names a slot")
    }

    fn fill(&self, slot: usize, place: usize) {
        let mut loan = self.loan.borrow_mut();
        loan.iter_mut().for_each(|loan| loan.fills.push((slot as u32, place as u32)));
    }
}

impl Output for Borrower<'_> {
    fn taking(&self) -> impl Sized {
        self.slots.as_ref().map(|slots| slots.turns.read())
    }

    fn giving(&self) -> impl Sized {
        let turn = self.slots().turns.write();
        self.slots().generation.fetch_add(1, Relaxed);
        self.oldest.set(self.slots().loans.lock().iter().copied().min().unwrap_or(0));
        turn
    }

    #[inline]
    fn prefetch_slot(&self, _: &Matrix, slot: usize) {
        prefetch_index(&self.slots().states, slot);
    }

    #[inline]
    fn take(&self, _: &Matrix, slot: usize, place: usize) -> bool {
        let state = &self.slots().states[slot];
        let is_there = state.load(Acquire) < LOST;
        if is_there {
            state.store(self.slots().generation.load(Relaxed), Release);
            self.sources[place].set(slot as i64);
        } else if state.compare_exchange(LOST, AWAITED, Acquire, Relaxed).is_ok() {
            self.fill(slot, place);
        }
        is_there
    }

    #[inline]
    fn give(&self, _: &Matrix, slot: usize, place: usize) -> bool {
        let state = &self.slots().states[slot];
        let last_read = state.load(Acquire);
        let is_free = last_read < self.oldest.get() || last_read == LOST;
        if is_free {
            state.store(AWAITED, Relaxed);
            self.fill(slot, place);
        }
        is_free
    }

    fn repeat(&self, place: usize, first: usize) {
        self.repeats.borrow_mut().push((place as u32, first as u32));
    }
}
