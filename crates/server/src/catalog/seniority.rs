//! Keeps old disks of a minority from overruling the voters that were seated later.
//!
//! Images from before the cluster grew may be a majority of the members that they know of, and then elect
//! a leader. A server whose own log names later voters takes no Raft message and no feed from that side,
//! unless most of those voters are on it. So it keeps its log and its replicas until the others have
//! elected a leader, and then it is the old side that gives way.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use shoal_replication::{Group, Status, Voters};
use tokio::sync::watch;

/// What this server knows of its log's voters. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Seniority {
    status: Arc<OnceLock<watch::Receiver<Status>>>,
    /// The addresses whose last answer came from another history, or from a majority of earlier voters.
    apart: Arc<Mutex<BTreeSet<String>>>,
}

impl Seniority {
    /// Takes the voters from this group from now on.
    pub fn follow(&self, group: &Group) {
        self.status.get_or_init(|| group.watch());
    }

    /// Returns once this server has tried to read its log.
    pub async fn known(&self) {
        if let Some(mut status) = self.status.get().cloned() {
            drop(status.wait_for(|status| status.voters.is_some()).await);
        }
    }

    /// The voters that this server's log names.
    pub fn voters(&self) -> Voters {
        self.status.get().and_then(|status| status.borrow().voters.clone()).unwrap_or_default()
    }

    /// Notes on which side the server at `address` has just answered.
    pub fn note(&self, address: &str, is_apart: bool) {
        match is_apart {
            true => self.apart.lock().insert(address.to_owned()),
            false => self.apart.lock().remove(address),
        };
    }

    /// Whether this server must not follow a member whose log names these voters.
    pub fn outranks(&self, other: &Voters) -> bool {
        let own = self.voters();
        other.predate(&own) && !own.are_mostly(|address| self.apart.lock().contains(address))
    }
}
