//! This server's end of the Raft group. It sends updates to mirrors, and as the leader takes commands.
//!
//! It also tells mirrors how fresh they are. Ten times a second, in a *round*, the leader has a
//! majority confirm that it still leads, and notes the newest epoch and the moment when it *asked*.
//! That epoch holds every write that was acknowledged before that moment, however long the answer took
//! and even if the leader has been deposed since. The other members get each round's result from the
//! leader, and mirrors get it from them.

use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use shoal_catalog::{Command, Cursors, Fingerprints, Order, States, Verdict};
use shoal_protocol::Resends;
use shoal_protocol::proto::Envelope;
use shoal_replication::{Folder, Group, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Status;

use super::Peers;
use super::agreement::{self, LogEnd, Recent};
use super::committer::Committer;
use super::fence::Fence;
use super::hold::Hold;
use super::loss::is_losing_packets;
use super::machine::Machine;
use super::moment::Moment;
use super::past::Past;
use super::sending::{BEAT, Offer, stream};
use super::wire::{Confirmed, Feed, Led, Newest, Request, Seats, Undecided};

const ROUND: Duration = Duration::from_millis(100);
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader passes on the lead once no majority has asked for the result of this many of its rounds in a row.
const UNASKED_ROUNDS: u32 = 8;
/// If no other member takes the lead, it waits this long before it tries again.
const HAND_OVER_RETRY: Duration = Duration::from_secs(3);
/// A round that comes this long after the last may have waited for packets to be sent again.
const LATE_ROUND: Duration = Duration::from_millis(250);
/// A leader that loses packets passes on the lead only after it has had it for this long, since all may be losing them.
const LEAST_LEAD: Duration = Duration::from_secs(2);

/// This server's part in the Raft group. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Member {
    group: Group,
    state: watch::Receiver<Arc<States>>,
    recent: Recent,
    committer: Committer,
    /// The latest round whose result this member holds, and when its question was asked.
    round: watch::Sender<Option<(Newest, Moment)>>,
    fence: Fence,
}

impl Member {
    /// The member, and the loops that do its work.
    pub fn start(
        config: shoal_replication::Config,
        disk: Folder,
        retention: Duration,
        peers: &Peers,
        hold: Hold,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let (recent, round) = (Recent::default(), watch::Sender::default());
        let (machine, state) = Machine::new(recent.clone(), peers.known().clone());
        let resends = Resends::default();
        let fence = Fence { peers: peers.apart(resends.clone()), hold };
        let group = Group::start(config, disk, fence.clone(), machine);
        let (committer, committing) = Committer::new(group.clone(), retention, state.clone());
        let comparing = agreement::keep_comparing(group.clone(), state.clone(), peers.clone());
        let member = Self { group, state, recent, committer, round, fence };
        let confirming = member.clone().keep_confirming(peers.clone());
        let watching = member.clone().watch_link(resends);
        (member, async {
            tokio::join!(committing, confirming, comparing, watching);
        })
    }

    pub fn group(&self) -> &Group {
        &self.group
    }

    /// Answers another member's Raft message.
    pub async fn answer(&self, request: Envelope) -> Result<Envelope, Status> {
        // A sender that names no cluster may be founding a second one. It must not get a member that
        // belongs to the first, and is waiting to be seated there. Its questions are answered, since
        // it may also be a member whose file `identity` is damaged.
        let is_waiting = self.fence.peers.charter().is_some() && self.group.last_entry().is_none();
        if is_waiting && request.cluster.is_none() && Group::is_admission(&request.body) {
            return Err(Status::failed_precondition("this server's cluster exists already"));
        }
        let past = Past::of(&request);
        let reply = self.group.handle(self.fence.unseal(request)?).await;
        // A restore that began meanwhile may have read the log before this message's entries came.
        self.fence.hold.check()?;
        Ok(self.fence.seal(reply, past?.trail.revision))
    }

    pub fn hold(&self) -> &Hold {
        &self.fence.hold
    }

    /// What this member has applied.
    pub fn state(&self) -> Arc<States> {
        self.state.borrow().clone()
    }

    /// The hashes of this member's states at a point of the Raft log, which members compare with each
    /// other. It waits a moment if it has not reached that point yet.
    pub async fn fingerprints(&self, at: LogEnd) -> Option<Fingerprints> {
        let mut states = self.state.clone();
        drop(timeout(agreement::PATIENCE, states.wait_for(|it| it.root.revision >= at.0)).await);
        self.recent.at(at)
    }

    /// Whether the graph is replicated but the catalog is on one disk, as it is just after a restore.
    fn is_unreplicated(&self) -> bool {
        let voters = self.group.watch().borrow().seats.iter().filter(|seat| seat.voter).count();
        let is_replicated = |graph: &Arc<shoal_catalog::State>| {
            graph.layout.placements().iter().any(|it| it.replicas.len() > 1)
        };
        voters == 1 && self.state().graphs.values().any(is_replicated)
    }

    /// Has the Raft group decide a command. It fails unless this member leads.
    pub async fn propose(&self, command: Order) -> Led<Verdict> {
        if command.command().and_then(Command::commit).is_some() && self.is_unreplicated() {
            return Err(Undecided::Declined("it is waiting for a second member".into()));
        }
        // A group of one sends no messages, so a restore must also stop its proposals.
        let is_free = || self.hold().check().map_err(|status| status.message().to_owned());
        is_free().map_err(Undecided::Declined)?;
        let verdict = self.committer.propose(command).await?;
        is_free().map_err(Undecided::InDoubt)?;
        Ok(verdict)
    }

    /// Has a majority confirm the newest epochs. It fails unless this member leads.
    pub async fn confirm(&self) -> Led<Newest> {
        self.group.read_index().await?;
        self.hold().check().map_err(|status| Undecided::Declined(status.message().to_owned()))?;
        let state = self.state();
        let epochs = state.graphs.iter().map(|(&id, graph)| (id, graph.newest())).collect();
        Ok(Newest { revision: state.root.revision, leader: state.root.layout.leader(), epochs })
    }

    /// The result of the next round, or of the last if the next is late.
    pub async fn next_round(&self) -> Option<Confirmed> {
        let (arrived, mut rounds) = (Moment::now(), self.round.subscribe());
        timeout(2 * ROUND, rounds.changed()).await.ok();
        self.round.borrow().clone().map(|round| Confirmed::new(round, arrived))
    }

    /// The stream of updates for a mirror at `cursor`, whose server knows of this `past`. It is `None` if
    /// this server is not a member of the group, or is not proved to be in that history.
    pub fn feed(&self, cursor: Cursors, past: &Past) -> Option<impl Stream<Item = Feed> + use<>> {
        let (member, root) = (self.clone(), self.state().root.clone());
        // A cursor says which history it is in, unless its mirror is still empty.
        let is_proved = cursor.root.revision > 0
            || (root.revision >= past.trail.revision && !past.has_parted_from(&root));
        let messages = stream(cursor, move |cursor| member.clone().next_offer(cursor));
        (is_proved && self.group.status().role.is_serving()).then_some(messages)
    }

    async fn next_offer(mut self, cursor: Cursors) -> Offer {
        let has_news = |states: &Arc<States>| states.has_news_for(&cursor);
        timeout(BEAT, self.state.wait_for(has_news)).await.ok();
        let status = self.group.status();
        let members = status.seats.into_iter().map(|seat| seat.address).collect();
        let seats = Seats { term: status.term, leader: status.leader, members };
        let round = self.round.borrow().clone();
        Offer { seats, states: status.role.is_serving().then(|| self.state()), round }
    }

    async fn keep_confirming(self, peers: Peers) {
        let mut statuses = self.group.watch();
        let (mut unasked, mut next_hand_over) = (0_u32, Instant::now());
        let mut predecessor = None::<String>;
        loop {
            let (began, asked, status) = (Instant::now(), Moment::now(), self.group.status());
            let round = async {
                match (&status.role, &status.leader) {
                    (Role::Leader, _) => Some((self.confirm().await.ok()?, asked)),
                    (_, Some(leader)) => self.follow_round(&peers, leader).await,
                    (_, None) => std::future::pending().await,
                }
            };
            let round = tokio::select! {
                round = timeout(ROUND_TIMEOUT, round) => round.ok().flatten(),
                _ = statuses.wait_for(|new| (&new.leader, &new.role) != (&status.leader, &status.role)) => continue,
            };
            // A follower needs no timer, since the leader answers only after its next round.
            let follows = round.is_some() && status.role != Role::Leader;
            if follows {
                predecessor.clone_from(&status.leader);
            }
            // Raft needs only the leader's own calls, so it keeps a leader that no gateway can call.
            let voters = status.seats.iter().filter(|seat| seat.voter).count();
            let is_asked = 1 + self.round.receiver_count() >= shoal_protocol::majority(voters);
            let leads = round.is_some() && !follows;
            unasked = if leads && !is_asked { unasked.saturating_add(1) } else { 0 };
            if round.is_some() {
                self.round.send_replace(round);
            }
            if unasked >= UNASKED_ROUNDS && Instant::now() >= next_hand_over {
                tracing::warn!("the other members cannot call this one, so it passes on the lead");
                let state = self.state();
                let servers = state.root.layout.servers.values();
                let zones = Vec::from_iter(
                    servers.filter_map(|it| Some((&*it.address, it.zone.as_deref()?))),
                );
                let avoided =
                    likely_cut_off(&zones, status.leader.as_deref(), predecessor.as_deref());
                self.group.hand_over(&avoided).await;
                next_hand_over = Instant::now() + HAND_OVER_RETRY;
            }
            sleep_until(began + if follows { ROUND / 2 } else { ROUND }).await;
        }
    }

    /// Passes on the lead while this machine loses packets. Raft keeps a leader that is answered now and then, and
    /// every write would wait for what must be sent again.
    async fn watch_link(self, resends: Resends) {
        let mut statuses = self.group.watch();
        while statuses.wait_for(|it| it.role == Role::Leader).await.is_ok() {
            sleep(LEAST_LEAD).await;
            while self.group.status().role == Role::Leader {
                if self.is_round_late().await && is_losing_packets(&resends).await {
                    tracing::warn!("this machine is losing packets, so it passes on the lead");
                    self.group.hand_over(&[]).await;
                }
            }
        }
    }

    /// Waits for a moment, and says whether the last round is then long ago.
    async fn is_round_late(&self) -> bool {
        sleep(ROUND).await;
        let asked = self.round.borrow().as_ref().and_then(|it| it.1.to_instant());
        asked.is_none_or(|it| it.elapsed() > LATE_ROUND)
    }

    async fn follow_round(&self, peers: &Peers, leader: &str) -> Option<(Newest, Moment)> {
        let sent = Moment::now();
        let confirmed =
            peers.ask::<Option<Confirmed>>(leader, &Request::NextRound).await.ok()??;
        // Pass a confirmation on only once this member has the state that it confirms. A member that
        // falls behind then looks stale, and mirrors switch to another.
        let holds = |state: &Arc<States>| state.root.revision >= confirmed.newest.revision;
        let mut states = self.state.clone();
        // The leader must meanwhile see that it can be called.
        while timeout(ROUND, states.wait_for(holds)).await.is_err() {
            peers.ask::<Option<Confirmed>>(leader, &Request::NextRound).await.ok()?;
        }
        states.wait_for(holds).await.ok()?;
        // An old disk image may have taken the leader's place.
        if self.state().root.has_diverged(confirmed.newest.revision, confirmed.newest.leader) {
            return None;
        }
        let asked = confirmed.asked(sent)?;
        Some((confirmed.newest, asked))
    }
}

/// The addresses that may be behind the same cut as the server at `own`: those of its zone, and that of the last
/// leader, which may have passed on the lead for the same reason. `zones` has the zone of each address.
fn likely_cut_off(
    zones: &[(&str, &str)],
    own: Option<&str>,
    predecessor: Option<&str>,
) -> Vec<String> {
    let zone = zones.iter().rfind(|it| Some(it.0) == own).map(|it| it.1);
    let beside = zones.iter().filter(|it| Some(it.1) == zone).map(|it| it.0);
    beside.chain(predecessor).map(String::from).collect()
}

#[cfg(test)]
mod tests {
    use super::likely_cut_off;

    #[test]
    fn a_leader_that_nobody_can_call_avoids_its_zone_and_its_predecessor() {
        let zones = [("a", "east"), ("b", "west"), ("c", "east")];
        assert_eq!(likely_cut_off(&zones, Some("a"), None), ["a", "c"]);
        assert_eq!(likely_cut_off(&zones, Some("b"), Some("d")), ["b", "d"]);
        assert_eq!(likely_cut_off(&zones, Some("d"), Some("e")), ["e"]);
    }
}
