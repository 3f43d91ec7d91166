//! What a replica does with a committed epoch that it cannot apply.
//!
//! Only a bug leads here, and the partition's other replicas will most likely meet the same one. So
//! unlike a damaged replica, a *halted* one is not thrown away, and its process does not end. It keeps
//! its files as they are, answers for the epochs before, and counts towards no write's majority. It
//! pins the last of those epochs, so that the other partitions keep it too, and the whole graph can
//! still be exported at that epoch.
//!
//! If a peer does get past the epoch, the fault was this server's own. The replica is then replaced by
//! a copy of that peer's, as if it had fallen behind the log. The pin stays until an operator removes
//! it, since another partition may need it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::Command;
use shoal_graph::{ApplyError, BrokenInvariant, Replica};
use shoal_protocol::status::halt_pin;
use shoal_types::{Epoch, mix};
use tokio::time::Instant;

use super::Replicas;
use super::slot::Slot;

const PIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Treats a panic while `epoch` is applied like any other broken invariant. Readers see nothing of an
/// epoch until its last step, so whatever is left half done is hidden from them.
pub(super) fn catching_panics(
    epoch: Epoch,
    apply: impl FnOnce() -> Result<(), ApplyError>,
) -> Result<(), ApplyError> {
    catch_unwind(AssertUnwindSafe(apply)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("it panicked");
        Err(BrokenInvariant { epoch, problem: message.to_owned() }.into())
    })
}

impl Replicas {
    /// Halts a replica at the epoch just before the one that it cannot apply.
    pub(super) async fn halt(&self, slot: &Slot, replica: &Arc<Replica>, broken: BrokenInvariant) {
        let (behind, last) = (replica.clone(), broken.last_sound_epoch());
        if replica.applied() < last {
            // The epochs in between changed nothing in this partition.
            let skip = move || catching_panics(last, || behind.apply(last, []));
            if let Err(error) = self.ports.disk.run(skip).await {
                tracing::warn!(partition = %slot.partition, %error, "cannot reach epoch {last}");
            }
        }
        slot.halt(replica, broken);
    }

    /// Makes one attempt to pin the last epoch of a halted replica, unless it is pinned or has expired.
    pub(super) async fn keep_readable(&self, broken: &BrokenInvariant) {
        let (state, epoch) = (self.ports.state(), broken.last_sound_epoch());
        let name = halt_pin(epoch);
        if !state.is_expired(epoch) && !state.layout.pins.contains_key(&name) {
            // The nonce is not random, so replicas that act on the same state send the same one, and
            // the catalog takes their calls as one.
            let pin = Command::Pin {
                name,
                epoch,
                nonce: mix(state.revision ^ mix(epoch.0)),
                known_version: None,
            };
            let _ = self.ports.catalog.propose(pin, Instant::now() + PIN_TIMEOUT).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_while_applying_is_reported_as_a_broken_invariant() {
        let slot = 7;
        let ended = catching_panics(Epoch(3), || panic!("slot {slot} is vacant"));
        let expected = BrokenInvariant { epoch: Epoch(3), problem: "slot 7 is vacant".into() };
        assert!(matches!(ended, Err(ApplyError::Bug(broken)) if broken == expected));
    }
}
