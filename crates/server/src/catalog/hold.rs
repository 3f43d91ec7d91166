//! Keeps a member out of its Raft group during a restore, so that no log grows meanwhile.
//!
//! While the restore only looks, the hold is a *lease*. That ends by itself unless it is renewed, in case
//! the server that runs the restore has died. Just before the restore is made, the hold is *sealed*, and
//! then no time ends it. The server that makes the restore may be away for long and come back with it
//! made, and whatever the old group had acknowledged meanwhile would be lost. For the same reason
//! the server keeps a seal in its folder, and starts with it.
//!
//! When two histories meet, the members of one are *paused* while its servers decide whether to give way. If
//! neither can give way, they are *stopped* until they change history.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::histories::Side;
use tokio::time::Instant;
use tonic::Status;

/// A restore is named by its random number. Clones share the hold.
#[derive(Clone, Default)]
pub(crate) struct Hold(Arc<Mutex<Holders>>, Arc<OnceLock<Side>>);

#[derive(Default)]
struct Holders {
    /// The restore that has the lease, and when that ends.
    lease: Option<(u64, Instant)>,
    /// The restore that has sealed the hold, and the address of the server that makes it.
    seal: Option<(u64, String)>,
    /// Whether the server is leaving its history, so that the hold lasts as long as the process.
    is_closed: bool,
    paused_until: Option<Instant>,
}

impl Holders {
    fn lessee(&self) -> Option<u64> {
        self.lease.filter(|&(_, until)| Instant::now() < until).map(|(restore, _)| restore)
    }
}

impl Hold {
    /// How long a lease lasts.
    pub const LEASE: Duration = Duration::from_secs(5);

    /// A hold with the seal and the stop that the server's previous process left, if any.
    pub fn recall(seal: Option<(u64, String)>, rival: Option<Side>) -> Self {
        let stop = rival.map(OnceLock::from).unwrap_or_default();
        Self(Arc::new(Mutex::new(Holders { seal, ..Holders::default() })), stop.into())
    }

    /// Holds the member for as long as a lease would, but without keeping a restore away.
    pub fn pause(&self) {
        self.0.lock().paused_until = Some(Instant::now() + Self::LEASE);
    }

    pub fn stop_for(&self, rival: Side) {
        self.1.get_or_init(|| rival);
    }

    /// The other history for which this server has stopped, if it has.
    pub fn stopped_for(&self) -> Option<&Side> {
        self.1.get()
    }

    /// Whether the server is leaving its history, or has promised to if a restore is made.
    pub fn is_leaving(&self) -> bool {
        let holders = self.0.lock();
        holders.is_closed || holders.seal.is_some()
    }

    /// Begins a lease. It fails if another restore has one. A seal is no obstacle, so that the cluster
    /// can be restored without a server that was lost as it made a restore.
    pub fn take(&self, restore: u64) -> bool {
        let mut holders = self.0.lock();
        let is_free = holders.lessee().is_none_or(|lessee| lessee == restore);
        if is_free {
            holders.lease = Some((restore, Instant::now() + Self::LEASE));
        }
        is_free
    }

    /// Extends a lease. It fails if that has ended, since the log may have grown since.
    pub fn renew(&self, restore: u64) -> bool {
        let mut holders = self.0.lock();
        let has_lasted = holders.lessee() == Some(restore);
        if has_lasted {
            holders.lease = Some((restore, Instant::now() + Self::LEASE));
        }
        has_lasted
    }

    /// Holds the member until it is released. It fails if the restore's lease has ended.
    pub fn seal(&self, restore: u64, maker: String) -> bool {
        let mut holders = self.0.lock();
        let has_lasted = holders.lessee() == Some(restore);
        if has_lasted {
            holders.seal = Some((restore, maker));
        }
        has_lasted
    }

    /// The restore that has sealed the hold, and the address of the server that makes it.
    pub fn sealed_by(&self) -> Option<(u64, String)> {
        self.0.lock().seal.clone()
    }

    /// Ends a restore's lease, but not its seal.
    pub fn end_lease(&self, restore: u64) {
        self.0.lock().lease.take_if(|(holder, _)| *holder == restore);
    }

    pub fn release(&self, restore: u64) {
        self.end_lease(restore);
        self.0.lock().seal.take_if(|(holder, _)| *holder == restore);
    }

    /// Holds the member for the rest of this process, whose log is about to be set aside.
    pub fn close(&self) {
        self.0.lock().is_closed = true;
    }

    /// Fails while the member is held.
    pub fn check(&self) -> Result<(), Status> {
        if self.stopped_for().is_some() {
            return Err(Status::unavailable("the cluster has stopped, since it has two histories"));
        }
        let holders = self.0.lock();
        let is_paused = holders.paused_until.is_some_and(|until| Instant::now() < until);
        match is_paused || holders.lessee().is_some() || holders.seal.is_some() || holders.is_closed
        {
            true => Err(Status::unavailable("a restore is under way")),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lease_that_has_ended_can_be_neither_renewed_nor_sealed() {
        let hold = Hold::default();
        assert!(hold.take(1) && !hold.take(2));
        sleep(Hold::LEASE).await;
        assert!(!hold.renew(1) && !hold.seal(1, "server:1".into()));
        assert!(hold.check().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_seal_outlasts_its_lease_and_another_restore_that_fails() {
        let hold = Hold::default();
        assert!(hold.take(1) && hold.seal(1, "server:1".into()));
        sleep(Hold::LEASE).await;
        assert!(hold.take(2));
        hold.release(2);
        assert!(hold.check().is_err());
        hold.release(1);
        assert!(hold.check().is_ok());
    }
}
