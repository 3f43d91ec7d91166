//! Which epochs can be read, and their short names.
//!
//! Every written entry and row must say when it appeared. An epoch takes 64 bits, and a pin may be
//! years old, so they carry a *tick* instead: the number of readable epochs before theirs. Changes
//! that no readable epoch tells apart get the same tick, which is how a fold knows what to forget.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// An epoch's place among those that a base, and the delta above it, can answer for.
pub(crate) type Tick = u32;

/// Ticks stay below this, which leaves a delta's entry room for a flag.
pub(crate) const TICK_LIMIT: Tick = 1 << 31;

/// A set of epochs: the pins, and everything from the horizon on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Retention {
    /// Ascending, distinct and before the horizon.
    pins: Vec<Epoch>,
    horizon: Epoch,
}

impl Retention {
    pub fn new(horizon: Epoch, pins: impl IntoIterator<Item = Epoch>) -> Self {
        let mut pins: Vec<_> = pins.into_iter().filter(|&pin| pin < horizon).collect();
        pins.sort_unstable();
        pins.dedup();
        Self { pins, horizon }
    }

    /// Whether a decoded value keeps the invariants that [`Retention::new`] gives.
    pub fn is_sound(&self) -> bool {
        *self == Self::new(self.horizon, self.pins.iter().copied())
    }

    pub fn horizon(&self) -> Epoch {
        self.horizon
    }

    /// The kept epochs before the horizon.
    pub fn pins(&self) -> &[Epoch] {
        &self.pins
    }

    /// The first epoch in the set that is not before `epoch`.
    pub fn first_from(&self, epoch: Epoch) -> Epoch {
        let pin = self.pins.get(self.pins.partition_point(|&pin| pin < epoch));
        pin.copied().unwrap_or(epoch.max(self.horizon))
    }

    pub fn holds(&self, epoch: Epoch) -> bool {
        epoch >= self.horizon || self.pins.binary_search(&epoch).is_ok()
    }

    /// What a fold at `newest` keeps of these epochs: those that are `wanted`, and `newest` itself.
    pub fn narrowed(&self, wanted: &Self, newest: Epoch) -> Self {
        let pins = self.pins.iter().chain(&wanted.pins).copied();
        let horizon = self.horizon.max(wanted.horizon).min(newest);
        Self::new(horizon, pins.filter(|&pin| self.holds(pin) && wanted.holds(pin)))
    }

    /// The tick of the first epoch in the set that is not before `epoch`, or [`TICK_LIMIT`].
    #[inline]
    pub fn tick(&self, epoch: Epoch) -> Tick {
        let tick = match epoch.0.checked_sub(self.horizon.0) {
            Some(after) => after.saturating_add(self.pins.len() as u64),
            None => self.pins.partition_point(|&pin| pin < epoch) as u64,
        };
        tick.min(TICK_LIMIT.into()) as Tick
    }

    /// The epoch that has this tick.
    #[inline]
    pub fn epoch(&self, tick: Tick) -> Epoch {
        match (tick as usize).checked_sub(self.pins.len()) {
            Some(after) => Epoch(self.horizon.0.saturating_add(after as u64)),
            None => self.pins[tick as usize],
        }
    }
}
