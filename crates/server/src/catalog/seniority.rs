//! Decides which of two histories of the catalog gives way to the other.
//!
//! Images from before the cluster grew may be a majority of the members that they know of. They then elect
//! a leader, and may even seat more servers. So it is not enough that a history has a majority, nor that
//! its log is the longer one. A server takes no Raft message and no feed from a history that is *junior*
//! to its own, unless most of its own voters have turned out to be there. It keeps its log and its
//! replicas until its side has elected a leader, and then it is the junior side that gives way.
//!
//! A history that lacks one of this server's voters is junior unless it is shown to be the one from
//! which this server's own side has fallen back ([`Seniority::yields`]). If each of two histories takes the
//! other for junior, both keep their files, and an operator must choose.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_replication::{Group, Status, Voters};
use tokio::sync::watch;
use tokio::time::Instant;

use super::fence::LATEST_LEADERS;

const WARN_EVERY: Duration = Duration::from_secs(30);

/// What a server tells others of the committed part of its log. The default, which is all that an earlier
/// release tells, is junior to nothing.
#[derive(Default)]
pub(crate) struct Rank {
    voters: Voters,
    revision: u64,
    /// The first revision of each of the latest leaders, and that leader's random number.
    leaders: Vec<(u64, u64)>,
    /// How many servers have ever joined.
    servers: usize,
    /// The leaders that only the history had which the sender last gave up. The servers that it had seated
    /// there learn from this that it gave way, and did not go back to an image.
    renounced: Vec<u64>,
}
shoal_wire::message! { Rank { 1: voters, 2: revision, 3: leaders, 4: servers, 5: renounced } }

impl Rank {
    /// How many servers have ever joined, if the sender says.
    pub fn servers(&self) -> Option<usize> {
        Some(self.servers).filter(|&servers| servers > 0)
    }
}

/// Where another server's log stands to this one's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    /// As far as can be told, one of the logs continues the other.
    Same,
    /// This server must not follow it.
    Outranked,
    /// It is in another history, which this server joins once that has a majority.
    Prevailing,
}

/// What this server knows of its own log, and of its voters' logs. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Seniority {
    status: Arc<OnceLock<watch::Receiver<Status>>>,
    /// The root catalog after the last entry that is known to be committed. A member that is starting
    /// has applied nothing yet, and then this is only an outline.
    root: Arc<Mutex<Arc<State>>>,
    /// Whether the member has applied anything. By then it has asked its voters for their logs.
    has_applied: Arc<AtomicBool>,
    /// The addresses whose last answer came from another history, and whether that history is junior.
    apart: Arc<Mutex<BTreeMap<String, bool>>>,
    /// See [`Rank::renounced`].
    renounced: Arc<Mutex<Vec<u64>>>,
    /// Set once this server's log is known to hold entries that the prevailing history has lost.
    has_given_way: watch::Sender<bool>,
    warned: Arc<Mutex<Option<Instant>>>,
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

    /// Notes the state of the root catalog that the member has just reached.
    pub fn note_applied(&self, root: Arc<State>) {
        self.has_applied.store(true, Ordering::Relaxed);
        self.advance_to(root);
    }

    /// Notes a committed state of the root catalog, unless a later one is known.
    pub fn advance_to(&self, root: Arc<State>) {
        let mut known = self.root.lock();
        if root.revision >= known.revision {
            *known = root;
        }
    }

    pub fn rank(&self) -> Rank {
        let root = self.root.lock().clone();
        let (all, servers) = (&root.layout.leaders, root.layout.servers.len());
        let leaders = all[all.len().saturating_sub(LATEST_LEADERS)..].to_vec();
        Rank {
            voters: self.voters(),
            revision: root.revision,
            leaders,
            servers,
            renounced: self.renounced(),
        }
    }

    /// Whether the other server is known to be in this one's Raft group.
    pub fn is_of_own_group(&self, other: &Rank) -> bool {
        other.voters.are_of_the_group_of(&self.voters())
    }

    fn voters(&self) -> Voters {
        self.status.get().and_then(|status| status.borrow().voters.clone()).unwrap_or_default()
    }

    /// Notes on which side the server at `address` has just answered. The other arguments are as for
    /// [`Seniority::meet`].
    pub fn note(&self, address: &str, other: &Rank, has_majority: bool, is_foreign: bool) {
        let (has_forked, is_junior) = self.compare(other, is_foreign);
        // Without a majority, a log that merely lacks later voters may be that of a member which lags.
        match has_forked || (is_junior && has_majority) {
            true => self.apart.lock().insert(address.to_owned(), is_junior),
            false => self.apart.lock().remove(address),
        };
    }

    /// Whether the last answer from `address` came from a junior history.
    pub fn is_junior(&self, address: &str) -> bool {
        self.apart.lock().get(address) == Some(&true)
    }

    /// Says on which side another server is, and gives way if that side prevails and has a majority.
    /// `is_foreign` says that the server is already known to be in another history.
    pub fn meet(&self, other: &Rank, has_majority: bool, is_foreign: bool) -> Side {
        let (has_forked, is_junior) = self.compare(other, is_foreign);
        if is_junior && !self.voters().are_mostly(|it| self.apart.lock().contains_key(it)) {
            if has_forked && has_majority {
                self.warn_of(other);
            }
            return Side::Outranked;
        }
        if has_forked && has_majority {
            let own = self.rank().leaders.into_iter();
            let since = other.leaders.first().map_or(u64::MAX, |&(first, _)| first);
            let only_own = own.filter(|it| it.0 >= since && !other.leaders.contains(it));
            *self.renounced.lock() = only_own.map(|(_, leader)| leader).collect();
            self.has_given_way.send_replace(true);
        }
        if has_forked { Side::Prevailing } else { Side::Same }
    }

    /// Whether the other log has forked from this server's, and whether it is junior.
    fn compare(&self, other: &Rank, is_foreign: bool) -> (bool, bool) {
        let (own, root) = (self.voters(), self.root.lock().clone());
        if !other.voters.are_of_the_group_of(&own) {
            return (is_foreign, false);
        }
        if is_foreign || have_forked(&root, other.revision, &other.leaders) {
            (true, !self.yields(&own, &root, other))
        } else {
            (false, other.voters.predate(&own))
        }
    }

    /// Whether this log, with the `own` voters and this `root`, is to give way to an `other` from which it
    /// has forked, once that one has a majority.
    ///
    /// The logs alone cannot say which side went on from images, but the members that both sides name can.
    /// Most of them must have gone back for a fork to happen, so the side that holds them is the one on
    /// images. They give way first. The servers that they have seated follow once the other side has
    /// seated those members anew, and one of them says that it gave way.
    fn yields(&self, own: &Voters, root: &State, other: &Rank) -> bool {
        if other.voters.include(own) {
            return true;
        }
        let shared = own.shared_with(&other.voters);
        let elsewhere = shared.iter().filter(|&&it| self.apart.lock().contains_key(it)).count();
        let has_gone_back = other.voters.include_owner_of(own)
            && self.has_applied.load(Ordering::Relaxed)
            && 2 * elsewhere <= shared.len();
        let servers = root.layout.servers.len();
        if other.voters.addresses().all(|address| root.layout.server_at(address).is_some()) {
            return has_gone_back && other.servers >= servers && own.predate(&other.voters);
        }
        // Nobody can vouch for the image of an only member. It has never heard of any later voter.
        let knows_a_voter = other.voters.addresses().any(|it| root.layout.server_at(it).is_some());
        let is_given_up = (own.addresses().count() == 1 && !knows_a_voter)
            || root.layout.leaders.iter().any(|(_, leader)| other.renounced.contains(leader));
        // The other side has seated a server that this one has never heard of. Images lack all that joined
        // after they were taken, so they are expected to know of fewer servers.
        other.servers > servers && (has_gone_back || (shared.is_empty() && is_given_up))
    }

    fn warn_of(&self, other: &Rank) {
        let mut warned = self.warned.lock();
        if warned.is_none_or(|then| then.elapsed() >= WARN_EVERY) {
            *warned = Some(Instant::now());
            tracing::warn!(
                "{} run another history of this cluster, as after a start on old disk images, and this \
                 server keeps its own. If this lasts, stop all the servers of the history that you can \
                 do without, move their data folders away, and start them on empty ones",
                Vec::from_iter(other.voters.addresses()).join(", ")
            );
        }
    }

    /// See [`Rank::renounced`].
    pub fn renounced(&self) -> Vec<u64> {
        self.renounced.lock().clone()
    }

    /// Takes up what an earlier process of this server has [renounced](Self::renounced).
    pub fn recall(&self, renounced: Vec<u64>) {
        *self.renounced.lock() = renounced;
    }

    /// Returns once this server is to set its log aside.
    pub async fn has_given_way(&self) {
        drop(self.has_given_way.subscribe().wait_for(|&it| it).await);
    }
}

/// Whether the history of `root` differs from one that ends at `revision` and had these latest `leaders`.
pub(super) fn have_forked(root: &State, revision: u64, leaders: &[(u64, u64)]) -> bool {
    let shared = revision.min(root.revision);
    let leader = leaders.iter().rfind(|&&(first, _)| first <= shared);
    leader.is_some_and(|&(_, leader)| root.has_diverged(shared, leader))
}
