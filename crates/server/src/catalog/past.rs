//! Keeps the servers of two histories from talking to each other about the catalog.
//!
//! When members go on from old disk images, they commit other entries under numbers that were used before.
//! Raft assumes that this cannot happen, so it would overwrite acknowledged writes, or mix the two logs.
//!
//! So each leader draws a random number for its term, and every message says which leaders made the last
//! entries that its sender knows to be committed. A message that disagrees with what its receiver knows is
//! refused. What becomes of the two histories is decided in `restore::meeting`.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_catalog::histories::Trail;
use shoal_protocol::proto::Envelope;
use tonic::Status;

use super::wire;

/// How many leaders a message names, unless its receiver needs more.
const LATEST_LEADERS: usize = 8;

/// What a message says about its sender's history. One that says nothing is at revision zero.
#[derive(Default)]
pub(crate) struct Past {
    pub trail: Trail,
    /// Whether the sender remembers earlier leaders than these.
    knows_more: bool,
}
shoal_wire::message! { Past { 1: trail, 2: knows_more } }

impl Past {
    pub fn of(envelope: &Envelope) -> io::Result<Self> {
        wire::decode(&envelope.past)
    }

    /// Whether this is proved to be another history than that of `root`.
    pub fn has_parted_from(&self, root: &State) -> bool {
        let shared = self.trail.revision.min(root.revision);
        self.trail.leader_at(shared).is_some_and(|leader| root.has_diverged(shared, leader))
    }
}

/// The latest root catalog that this server knows to be committed, from its member, its mirror or its folder.
/// Only the revision and the leaders are sure to be filled in. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Known(Arc<Mutex<Arc<State>>>);

impl Known {
    pub fn root(&self) -> Arc<State> {
        self.0.lock().clone()
    }

    /// Notes a committed state, if it continues the known one.
    pub fn advance_to(&self, root: Arc<State>) {
        let mut known = self.0.lock();
        if root.continues(&known) {
            *known = root;
        }
    }

    /// The encoded [`Past`] for a receiver that may know of nothing after the revision `since`.
    pub fn encode(&self, since: u64) -> Bytes {
        let root = self.root();
        let all = &root.layout.leaders;
        let needless = all.partition_point(|&(first, _)| first <= since).saturating_sub(1);
        let trail = root.trail(LATEST_LEADERS.max(all.len() - needless));
        wire::encode(&Past { knows_more: trail.leaders.len() < all.len(), trail })
    }

    /// Fails with `Aborted` if a message comes from another history.
    pub fn check(&self, past: &Past) -> Result<(), Status> {
        match past.has_parted_from(&self.root()) {
            true => Err(Status::aborted("the two servers hold different histories of the catalog")),
            false => Ok(()),
        }
    }

    /// Whether a message leaves out the leader that made the last known entry, so that it cannot be checked.
    pub fn needs_more_than(&self, past: &Past) -> bool {
        let revision = self.root().revision;
        let is_later = past.trail.leaders.first().is_some_and(|&(first, _)| first > revision);
        past.knows_more && is_later && revision > 0
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shoal_catalog::{Catalogs, Entry};

    use super::*;

    /// What is known after one entry from each of these leaders.
    fn after(leaders: impl Iterator<Item = u64>) -> Known {
        let mut catalogs = Catalogs::default();
        for leader in leaders {
            let (elapsed, retention) = (Duration::ZERO, Duration::MAX);
            catalogs.apply(Entry { elapsed, retention, leader, commands: Vec::new() });
        }
        Known(Arc::new(Mutex::new(catalogs.states().root)))
    }

    #[test]
    fn histories_are_told_apart_however_many_leaders_one_has_had_since() {
        let (lost, lagging, restored) =
            (after(1..1000), after(1..5), after([1, 2, 5000].into_iter()));
        let from = |sender: &Known, since| wire::decode::<Past>(&sender.encode(since)).unwrap();
        for (other, is_foreign) in [(&lagging, false), (&restored, true)] {
            assert_eq!(lost.check(&from(other, u64::MAX)).is_err(), is_foreign);
            assert!(other.needs_more_than(&from(&lost, u64::MAX)));
            for since in [0, other.root().revision] {
                assert!(!other.needs_more_than(&from(&lost, since)));
                assert_eq!(other.check(&from(&lost, since)).is_err(), is_foreign);
            }
        }
        assert!(!Known::default().needs_more_than(&from(&lost, u64::MAX)));
        assert!(!after(1..995).needs_more_than(&from(&lost, u64::MAX)));
    }
}
