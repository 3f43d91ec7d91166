//! Keeps the mirror up to date.
//!
//! A mirror streams updates from one member, for as long as they come on time and that member has
//! recently heard from a majority. Otherwise it asks the other members, a moment apart, and stays with
//! whichever answers first. So a paused member delays its mirrors by only 0.1 to 0.2 seconds, and no
//! timeout has to tell a slow member from a dead one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use rand::seq::{IteratorRandom, SliceRandom};
use shoal_catalog::States;
use shoal_protocol::hedging::Hedged;
use tokio::time::{sleep, timeout};

use super::member::BEAT;
use super::moment::Moment;
use super::seniority::{Seniority, Side};
use super::wire::{Feed, STALE};
use super::{Mirror, Peers, Recollection};

const LATE: Duration = BEAT.saturating_mul(2);
/// How long to wait after every member has been asked, before asking them all again.
const GRACE: Duration = Duration::from_secs(1);
const PAUSE_PER_SERVER: Duration = Duration::from_millis(2);
/// If no known member answers, up to this many other servers are asked who the members are.
const MAX_BYSTANDERS: usize = 2;

/// What feeds a mirror.
pub(crate) struct Feeder {
    pub mirror: Mirror,
    pub peers: Peers,
    /// This server's address.
    pub own: String,
    /// Whom to ask when no known member answers.
    pub contacts: Vec<String>,
    pub seniority: Seniority,
    pub recollection: Recollection,
}

/// A stream that has brought its first message.
struct Source {
    address: String,
    sent: Moment,
    first: Feed,
    rest: BoxStream<'static, Feed>,
}

/// The member that last fed the mirror, and whether its stream stayed healthy.
type Last = Option<(String, bool)>;

impl Feeder {
    /// Feeds the mirror. It returns only if the catalog has lost entries that the mirror has seen.
    pub async fn run(self) {
        tokio::select! {
            () = self.feed() => {}
            () = self.meet_strangers() => {}
        }
    }

    /// While this server is the catalog's only member, looks at the logs of servers that claim it although
    /// it has never heard of them. It may run on an image from before it lost its seat, and the real leader
    /// then sends it no Raft message. This never returns.
    async fn meet_strangers(&self) {
        loop {
            sleep(GRACE).await;
            let (root, claimants) = (self.mirror.state(), self.peers.claimants_within(3 * GRACE));
            let strangers = claimants.into_iter().filter(|it| root.layout.server_at(it).is_none());
            let is_alone = self.mirror.seats().borrow().members == [self.own.as_str()];
            let stranger = strangers.choose(&mut rand::rng()).filter(|_| is_alone);
            let Some(address) = stranger else { continue };
            let first = async {
                self.peers.feed(&address, States::default().cursors()).await.ok()?.next().await
            };
            if let Ok(Some(first)) = timeout(GRACE, first).await {
                self.seniority.meet(&first.rank, is_fresh(&first), false);
            }
        }
    }

    async fn feed(&self) {
        let (mut state, mut last, mut changed) = (States::default(), None, Moment::now());
        let mut failures = 0;
        self.seniority.known().await;
        loop {
            if failures > 1 {
                sleep(self.retry_pause()).await;
            }
            failures += 1;
            match self.connect(self.candidates(last.take()), &state, changed).await {
                Some(source) if source.first.update.is_none() => return,
                Some(source) => {
                    let (address, revision) = (source.address.clone(), state.root.revision);
                    let was_fresh = is_fresh(&source.first);
                    failures = if was_fresh { 1 } else { failures };
                    last = Some((address, self.absorb_stream(source, &mut state).await));
                    if state.root.revision != revision {
                        changed = Moment::now();
                    }
                }
                None => sleep(BEAT).await,
            }
        }
    }

    /// The wait between attempts while no member is up to date. It grows with the cluster, so that
    /// the mirrors' retries do not keep the members from holding an election.
    fn retry_pause(&self) -> Duration {
        let known = self.mirror.map().servers.len();
        let servers = if known > 0 { known } else { self.contacts.len() };
        (PAUSE_PER_SERVER * servers as u32).mul_f64(rand::random_range(0.5..1.5))
    }

    /// Applies a stream's updates, and returns whether the stream stayed healthy to its end.
    async fn absorb_stream(&self, source: Source, state: &mut States) -> bool {
        let Source { sent, first: mut feed, mut rest, .. } = source;
        loop {
            let (fresh, Some(update)) = (is_fresh(&feed), feed.update) else { return false };
            if state.absorb(update) && state.root.revision > self.mirror.state().revision {
                self.mirror.show(state);
            }
            if let Some(confirmed) = feed.confirmed
                && let Some(asked) = confirmed.asked(sent)
            {
                self.mirror.confirm(&confirmed.newest, asked);
            }
            self.mirror.hear_of(feed.seats, fresh);
            if !fresh {
                return false;
            }
            match timeout(LATE, rest.next()).await {
                Ok(Some(next)) => feed = next,
                ended => return ended.is_ok(),
            }
        }
    }

    /// The members to ask, in order: this server's own, then the last one used if it was healthy,
    /// then the others. The leader comes last, since it is the busiest.
    fn candidates(&self, last: Last) -> Vec<String> {
        let seats = self.mirror.seats().borrow().clone();
        let mut members = seats.members;
        if self.mirror.state().revision == 0 {
            let recalled = self.recollection.members().iter().filter(|it| !members.contains(it));
            members.extend(Vec::from_iter(recalled.cloned()));
        }
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|member| {
            let did_well = last.as_ref().filter(|(last, _)| last == member).map(|&(_, well)| well);
            (
                did_well == Some(false),
                *member != self.own,
                Some(member) == seats.leader.as_ref(),
                did_well.is_none(),
            )
        });

        let (map, claimants) = (self.mirror.map(), self.peers.claimants());
        let others = map.servers.values().chain(&self.contacts).chain(&claimants);
        let others = BTreeSet::from_iter(others.filter(|other| !members.contains(other)).cloned());
        members.extend(others.into_iter().choose_multiple(&mut rand::rng(), MAX_BYSTANDERS));
        // A server with an empty folder may have been made a member before it knows of any other.
        if map.servers.is_empty() && !members.contains(&self.own) {
            members.push(self.own.clone());
        }
        members
    }

    /// Returns the first stream that brings an update, or proof that the catalog has lost part of
    /// `state`. `changed` is when `state` last changed.
    async fn connect(
        &self,
        candidates: Vec<String>,
        state: &States,
        changed: Moment,
    ) -> Option<Source> {
        let open = |address| self.open(address, state, changed);
        let mut calls = Hedged::new(candidates.into_iter().map(open), LATE, GRACE);
        loop {
            match calls.next().await? {
                Some(source) => return Some(source),
                None => calls.failed(),
            }
        }
    }

    async fn open(&self, address: String, state: &States, changed: Moment) -> Option<Source> {
        let sent = Moment::now();
        let stream = self.peers.feed(&address, state.cursors()).await;
        let mut rest =
            stream.inspect_err(|error| tracing::debug!(address, %error, "no feed")).ok()?;
        let first = rest.next().await?;
        if self.seniority.meet(&first.rank, is_fresh(&first), false) == Side::Outranked {
            tracing::debug!(address, "its log has not gone on from this server's");
            return None;
        }
        if state.root.revision == 0
            && first.update.is_some()
            && !self.recollection.admits(&address, first.rank.servers(), is_fresh(&first))
        {
            return None;
        }
        let went_back = first.confirmed.as_ref().is_some_and(|confirmed| {
            confirmed.newest.revision < state.root.revision && confirmed.asked(sent) > Some(changed)
        });
        if first.update.is_none() && !(is_fresh(&first) && (first.diverged || went_back)) {
            self.mirror.hear_of(first.seats, false);
            return None;
        }
        Some(Source { address, sent, first, rest })
    }
}

fn is_fresh(feed: &Feed) -> bool {
    feed.confirmed.as_ref().is_some_and(|confirmed| confirmed.age < STALE)
}
