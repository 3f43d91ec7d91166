//! Keeps the members of two histories from running Raft together.
//!
//! When most members' disks are restored from older images, they go on from an earlier log and commit
//! other entries under the same numbers. A member whose disk was not restored still has the lost
//! entries. Raft assumes that this cannot happen, so it would let that member win an election and
//! overwrite acknowledged writes, or would mix the two logs.
//!
//! So each leader draws a random number for its term, and every Raft message says which leaders made
//! the entries that its sender has applied. A message that disagrees with the receiver's own entries is
//! dropped. The side without a majority then sets its log aside and restarts. If both sides have one,
//! [`Seniority`] decides.
//!
//! A message names only the latest leaders. A receiver that has applied no entry of theirs cannot tell,
//! and has the message sent again with all of them.
//!
//! A restore stops the old group in the same place: a member that it [holds](Hold) drops every message.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use shoal_catalog::{State, States};
use shoal_protocol::proto::Envelope;
use tokio::sync::watch;
use tonic::{Code, Status};

use super::moment::Moment;
use super::seniority::{Rank, Seniority, Side, have_forked};
use super::wire::{self, Newest, STALE};
use super::{Hold, Peers};

/// How many leaders a message names, unless its receiver needs more.
pub(super) const LATEST_LEADERS: usize = 64;

/// What a Raft message says about its sender's history.
pub(crate) struct Past {
    /// The last revision that the sender has applied.
    revision: u64,
    /// The first revision of each of the latest leaders, and that leader's random number.
    leaders: Vec<(u64, u64)>,
    /// Whether a majority has just confirmed the sender's leader.
    has_majority: bool,
    /// Whether the sender remembers earlier leaders than these.
    knows_more: bool,
    /// What the sender's log holds, which may be more than it has applied.
    rank: Rank,
}
shoal_wire::message! { Past { 1: revision, 2: leaders, 3: has_majority, 4: knows_more, 5: rank } }

impl Past {
    /// Encodes this sender's history. `root` is the state of the catalog that is for the whole cluster,
    /// rather than for one graph.
    pub fn encode(root: &State, has_majority: bool) -> Bytes {
        Self::encode_since(root.revision, root, has_majority, Rank::default())
    }

    /// As [`Past::encode`], for a receiver that may have applied nothing after the revision `since`.
    fn encode_since(since: u64, root: &State, has_majority: bool, rank: Rank) -> Bytes {
        let all = &root.layout.leaders;
        let needless = all.partition_point(|&(first, _)| first <= since).saturating_sub(1);
        let skipped = needless.min(all.len().saturating_sub(LATEST_LEADERS));
        let (leaders, knows_more) = (all[skipped..].to_vec(), skipped > 0);
        wire::encode(&Some(Self {
            revision: root.revision,
            leaders,
            has_majority,
            knows_more,
            rank,
        }))
    }

    /// A message with no bytes for it says nothing of its sender's history.
    fn decode(bytes: &[u8]) -> io::Result<Option<Self>> {
        wire::decode(bytes)
    }

    /// The last revision that the sender of a message has applied, if it says.
    pub fn revision_in(envelope: &Envelope) -> Option<u64> {
        Self::decode(&envelope.past).ok()?.map(|past| past.revision)
    }

    /// Whether a message leaves out the leader that made the receiver's last entry.
    fn is_too_short(envelope: &Envelope, root: &State) -> bool {
        Self::decode(&envelope.past).ok().flatten().is_some_and(|past| {
            let is_later = past.leaders.first().is_some_and(|&(first, _)| first > root.revision);
            past.knows_more && is_later && root.revision > 0
        })
    }

    /// Returns the sender's history from a message, if that differs from the receiver's, whose state is
    /// `root`.
    pub fn if_foreign(envelope: &Envelope, root: &State) -> Option<Self> {
        let past = Self::decode(&envelope.past).ok()??;
        have_forked(root, past.revision, &past.leaders).then_some(past)
    }

    /// The error with which a message of another history is answered.
    pub fn refusal(&self) -> Status {
        Status::aborted("the two servers hold different histories of the catalog")
    }
}

/// The Raft transport, which adds this member's history to each message that leaves, and checks that of
/// each one that arrives. Clones share it.
#[derive(Clone)]
pub(crate) struct Fence {
    pub(super) peers: Peers,
    pub(super) state: watch::Receiver<Arc<States>>,
    /// The last time that a majority confirmed the leader: what it confirmed, and when it was asked.
    pub(super) round: watch::Sender<Option<(Newest, Moment)>>,
    pub(super) hold: Hold,
    pub(super) seniority: Seniority,
}

impl Fence {
    /// Wraps a Raft message for a receiver that has applied the revision `applied`, if that is known.
    pub fn seal(&self, message: Bytes, applied: Option<u64>) -> Envelope {
        let has_majority = self.round.borrow().as_ref().is_some_and(|it| it.1.elapsed() < STALE);
        let since = applied.unwrap_or(u64::MAX);
        let rank = self.seniority.rank();
        let past = Past::encode_since(since, &self.state.borrow().root, has_majority, rank);
        Envelope { past, ..self.peers.seal(message) }
    }

    /// Unwraps a Raft request. That of an outranked majority is refused even while this member has
    /// applied too little to tell the histories apart, since it could overwrite the log.
    pub fn unseal_request(&self, envelope: Envelope) -> Result<Bytes, Status> {
        self.unseal(envelope, None)
    }

    /// Unwraps a Raft message, unless it comes from another history. If it is a reply, `replier` is the
    /// address that was called.
    fn unseal(&self, envelope: Envelope, replier: Option<&str>) -> Result<Bytes, Status> {
        self.hold.check()?;
        let root = self.state.borrow().root.clone();
        let (foreign, is_too_short) =
            (Past::if_foreign(&envelope, &root), Past::is_too_short(&envelope, &root));
        let past = Past::decode(&envelope.past);
        let message = self.peers.unseal(envelope, false)?;
        if is_too_short {
            return Err(Status::out_of_range("the message names too few of the catalog's leaders"));
        }
        let Some(Past { has_majority, rank, .. }) = past? else { return Ok(message) };
        if let Some(address) = replier {
            self.seniority.note(address, &rank, has_majority, foreign.is_some());
        }
        let side = self.seniority.meet(&rank, has_majority, foreign.is_some());
        if let Some(past) = foreign {
            // The caller may hear from this history in no other way.
            let (refusal, own) = (past.refusal(), self.seal(Bytes::new(), None).past);
            return Err(Status::with_details(refusal.code(), refusal.message(), own));
        }
        if replier.is_none() && has_majority && side != Side::Same {
            return Err(Status::failed_precondition("the catalog has had other members since"));
        }
        Ok(message)
    }

    /// Acts on the answer of the member at `address` that it is in another history.
    fn note_refusal(&self, address: &str, refusal: &Status) {
        let past = Past::decode(refusal.details()).ok().flatten();
        let (has_majority, rank) = past.map(|it| (it.has_majority, it.rank)).unwrap_or_default();
        self.seniority.note(address, &rank, has_majority, true);
        // A group that was founded by mistake also refuses, and may have a majority.
        if self.hold.check().is_ok() && self.seniority.is_of_own_group(&rank) {
            self.seniority.meet(&rank, has_majority, true);
        }
    }
}

impl shoal_replication::Transport for Fence {
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        let (fence, client) = (self.clone(), self.peers.client(address));
        let address = address.to_owned();
        let call = async move {
            let mut client = client?;
            let reply = match client.raft(fence.seal(request.clone(), None)).await {
                Err(status) if status.code() == Code::OutOfRange => {
                    client.raft(fence.seal(request, Some(0))).await
                }
                reply => reply,
            };
            if let Some(refusal) = reply.as_ref().err().filter(|it| it.code() == Code::Aborted) {
                fence.note_refusal(&address, refusal);
            }
            fence.unseal(reply?.into_inner(), Some(&address))
        };
        Box::pin(async {
            call.await.map_err(|status| io::Error::other(status.message().to_owned()))
        })
    }

    fn has_gone_astray(&self, address: &str) -> bool {
        self.seniority.is_junior(address)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shoal_catalog::{Catalogs, Entry};

    use super::*;

    /// The state after one entry from each of these leaders.
    fn after(leaders: impl Iterator<Item = u64>) -> State {
        let mut catalogs = Catalogs::default();
        for leader in leaders {
            let (elapsed, retention) = (Duration::ZERO, Duration::MAX);
            catalogs.apply(Entry { elapsed, retention, leader, commands: Vec::new() });
        }
        State::clone(&catalogs.states().root)
    }

    #[test]
    fn histories_are_told_apart_however_many_leaders_one_has_had_since() {
        let (lost, lagging, restored) =
            (after(1..1000), after(1..5), after([1, 2, 5000].into_iter()));
        let from = |sender: &State, since| Envelope {
            past: Past::encode_since(since, sender, true, Rank::default()),
            ..Envelope::default()
        };
        for (other, is_foreign) in [(&lagging, false), (&restored, true)] {
            assert_eq!(Past::if_foreign(&from(other, u64::MAX), &lost).is_some(), is_foreign);
            assert!(Past::is_too_short(&from(&lost, u64::MAX), other));
            for since in [0, other.revision] {
                assert!(!Past::is_too_short(&from(&lost, since), other));
                assert_eq!(Past::if_foreign(&from(&lost, since), other).is_some(), is_foreign);
            }
        }
        assert!(!Past::is_too_short(&from(&lost, u64::MAX), &State::default()));
        assert!(!Past::is_too_short(&from(&lost, u64::MAX), &after(1..990)));
    }
}
