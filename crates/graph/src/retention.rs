//! Which epochs can be read.

use crate::Epoch;

/// A set of epochs: all from `horizon` on, and some pinned ones before it. Here `horizon` is the oldest
/// retained epoch, and has nothing to do with a graph's window.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Retention {
    /// Ascending, distinct and before `horizon`.
    pins: Vec<Epoch>,
    horizon: Epoch,
}
shoal_wire::message! { Retention { 1: pins, 2: horizon } }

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

    /// The pinned epochs that are older than all the other retained ones.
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

    /// The epochs that are both in this set and `wanted`, together with `newest` and all later ones.
    pub fn narrowed(&self, wanted: &Self, newest: Epoch) -> Self {
        let pins = self.pins.iter().chain(&wanted.pins).copied();
        let horizon = self.horizon.max(wanted.horizon).min(newest);
        Self::new(horizon, pins.filter(|&pin| self.holds(pin) && wanted.holds(pin)))
    }

    /// These epochs, and also all from `epoch` on.
    pub fn up_to(&self, epoch: Epoch) -> Self {
        self.narrowed(self, epoch)
    }
}
