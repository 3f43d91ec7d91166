//! Keeps the mirror up to date.
//!
//! A mirror streams updates from one member, for as long as they come on time and that member has
//! recently heard from a majority. Otherwise it asks the other members, a moment apart, and stays with
//! whichever answers first. So a paused member delays its mirrors by only 0.1 to 0.2 seconds, and no
//! timeout has to tell a slow member from a dead one.
//!
//! In a large cluster a mirror first asks those above it in the [`tree`], and treats them just as it does members.
//! But if they answer and are stale, the catalog probably has no leader. The mirror then seldom asks the members,
//! since they would otherwise all be feeding every mirror just after each election.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::BoxStream;
use rand::seq::{IteratorRandom, SliceRandom};
use shoal_catalog::States;
use shoal_protocol::hedging::Hedged;
use tokio::time::{Instant, sleep, timeout};

use super::moment::Moment;
use super::past::Past;
use super::sending::{BEAT, Offer};
use super::wire::{self, Feed, STALE};
use super::{Member, Mirror, Peers, tree};

const LATE: Duration = BEAT.saturating_mul(2);
/// How long to wait after every member has been asked, before asking them all again.
const GRACE: Duration = Duration::from_secs(1);
const PAUSE_PER_SERVER: Duration = Duration::from_millis(2);
/// Where mirrors feed each other, no server is asked by many, so that pause need be no longer than this.
const PAUSE_IN_TREE: Duration = Duration::from_millis(250);
/// How long a mirror waits for stale ones above it: at least the first of these, or the second for each server.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(20));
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
    pub member: Member,
}

/// A stream that has brought its first message.
struct Source {
    address: String,
    sent: Moment,
    first: Feed,
    rest: BoxStream<'static, Feed>,
}

/// How a stream ended.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Healthy,
    /// Its sender had not heard from a majority lately.
    Stale,
    Broken,
}

/// The server that last fed the mirror.
type Last = Option<(String, Ending)>;

/// Why a server gave no stream.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Miss {
    Silent,
    Declined,
}

impl Feeder {
    /// Feeds the mirror, for ever.
    pub async fn run(self) {
        let (mut state, mut last, mut failures) = (States::default(), None, 0);
        // The member's log says which history this server is in.
        drop(self.member.group().watch().wait_for(|status| status.has_tried_disk).await);
        let mut patient_until = None;
        loop {
            if failures > 1 {
                sleep(self.retry_pause()).await;
            }
            failures += 1;
            let is_patient = patient_until.take_if(|until| *until <= Instant::now()).is_none();
            patient_until.get_or_insert_with(|| Instant::now() + self.patience());
            match self.find_source(last.take(), is_patient, &state).await {
                Ok(source) => {
                    let address = source.address.clone();
                    if is_fresh(&source.first) {
                        (failures, patient_until) = (1, None);
                    }
                    last = Some((address, self.absorb_stream(source, &mut state).await));
                }
                Err(_) => sleep(BEAT).await,
            }
        }
    }

    async fn find_source(
        &self,
        last: Last,
        is_patient: bool,
        state: &States,
    ) -> Result<Source, Miss> {
        let is_patient = is_patient && last.as_ref().is_none_or(|it| it.1 != Ending::Healthy);
        let has_failed =
            |ending| ending == Ending::Broken || (ending == Ending::Stale && !is_patient);
        let failed = last.as_ref().filter(|it| has_failed(it.1)).map(|it| &it.0);
        match self.connect(self.above(failed), Duration::ZERO, state).await {
            Err(miss) if miss == Miss::Silent || !is_patient => {
                self.connect(self.members(last), GRACE, state).await
            }
            outcome => outcome,
        }
    }

    fn patience(&self) -> Duration {
        let servers = self.mirror.map().servers.len() as u32;
        (PATIENCE.1 * servers).max(PATIENCE.0).mul_f64(rand::random_range(0.5..1.5))
    }

    /// The wait between attempts while no member is up to date. It grows with the cluster, so that
    /// the mirrors' retries do not keep the members from holding an election.
    fn retry_pause(&self) -> Duration {
        let known = self.mirror.map().servers.len();
        let servers = if known > 0 { known } else { self.contacts.len() };
        let most = if known > 0 { PAUSE_IN_TREE } else { Duration::MAX };
        (PAUSE_PER_SERVER * servers as u32).min(most).mul_f64(rand::random_range(0.5..1.5))
    }

    /// Applies a stream's updates.
    async fn absorb_stream(&self, source: Source, state: &mut States) -> Ending {
        let Source { sent, first: mut feed, mut rest, .. } = source;
        loop {
            let (fresh, Some(update)) = (is_fresh(&feed), feed.update) else {
                return Ending::Broken;
            };
            let is_whole = state.absorb(update);
            if is_whole && state.root.revision > self.mirror.state().revision {
                self.peers.known().advance_to(state.root.clone());
                self.mirror.show(state);
            }
            let round = feed.confirmed.and_then(|it| Some((it.asked(sent)?, it.newest)));
            if let Some((asked, newest)) = &round {
                self.mirror.confirm(newest, *asked);
            }
            if is_whole && tree::has_branches(&state.root.layout) {
                let (states, round) = (Some(Arc::new(state.clone())), round.map(|it| (it.1, it.0)));
                self.mirror.pass_on(Offer { seats: feed.seats.clone(), states, round });
            }
            self.mirror.hear_of(feed.seats, fresh);
            if !fresh {
                return Ending::Stale;
            }
            match timeout(LATE, rest.next()).await {
                Ok(Some(next)) => feed = next,
                Ok(None) => return Ending::Healthy,
                Err(_) => return Ending::Broken,
            }
        }
    }

    /// The servers above this one in the tree that are fit to ask, nearest first.
    fn above(&self, failed: Option<&String>) -> Vec<String> {
        let (state, seats) = (self.mirror.state(), self.mirror.seats().borrow().clone());
        if seats.members.contains(&self.own) {
            return Vec::new();
        }
        let above = tree::ancestors(&state.layout, &self.own).into_iter();
        let above = above.filter(|it| it.silent_since.is_none()).map(|it| &it.address);
        above
            .filter(|&it| Some(it) != seats.leader.as_ref() && Some(it) != failed)
            .cloned()
            .collect()
    }

    /// The members to ask, in order: this server's own, then the last one used if it was healthy, then the others.
    /// The leader comes last, since it is the busiest.
    fn members(&self, last: Last) -> Vec<String> {
        let seats = self.mirror.seats().borrow().clone();
        let mut members = seats.members;
        members.shuffle(&mut rand::rng());
        members.sort_by_key(|member| {
            let did_well =
                last.as_ref().filter(|(last, _)| last == member).map(|it| it.1 == Ending::Healthy);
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
        // Each is a new connection. A mirror below others has asked those, and so seldom needs one.
        if !tree::has_branches(&self.mirror.state().layout) || rand::random_ratio(1, 8) {
            members.extend(others.into_iter().choose_multiple(&mut rand::rng(), MAX_BYSTANDERS));
        }
        // A server with an empty folder may have been made a member before it knows of any other.
        if map.servers.is_empty() && !members.contains(&self.own) {
            members.push(self.own.clone());
        }
        members
    }

    /// Returns the first stream that brings an update.
    async fn connect(
        &self,
        servers: Vec<String>,
        grace: Duration,
        state: &States,
    ) -> Result<Source, Miss> {
        let open = |address| self.open(address, state);
        let (mut calls, mut best) =
            (Hedged::new(servers.into_iter().map(open), LATE, grace), Miss::Silent);
        loop {
            match calls.next().await.ok_or(best)? {
                Ok(source) => return Ok(source),
                Err(miss) => best = best.max(miss),
            }
            calls.failed();
        }
    }

    async fn open(&self, address: String, state: &States) -> Result<Source, Miss> {
        let sent = Moment::now();
        let stream = match self.own_feed(state).filter(|_| address == self.own) {
            Some(stream) => Ok(stream),
            None => self.peers.feed(&address, state.cursors()).await,
        };
        let mut rest = stream
            .inspect_err(|error| tracing::debug!(address, %error, "no feed"))
            .or(Err(Miss::Silent))?;
        let first = rest.next().await.ok_or(Miss::Silent)?;
        if first.update.is_none() {
            self.mirror.hear_of(first.seats, false);
            return Err(Miss::Declined);
        }
        Ok(Source { address, sent, first, rest })
    }

    /// The stream of this server's own member, without the network. Each message is still encoded, so that all mirrors
    /// hold the same. An empty mirror must make a call, which checks its history.
    fn own_feed(&self, state: &States) -> Option<BoxStream<'static, Feed>> {
        let cursors = Some(state.cursors()).filter(|it| it.root.revision > 0)?;
        let messages = self.member.feed(cursors, &Past::default())?;
        Some(messages.scan((), |(), it| ready(wire::decode(&wire::encode(&it)).ok())).boxed())
    }
}

fn is_fresh(feed: &Feed) -> bool {
    feed.confirmed.as_ref().is_some_and(|confirmed| confirmed.age < STALE)
}
