//! Keeps the mirror up to date.
//!
//! A mirror streams updates from one member, for as long as they come on time and that member has
//! recently heard from a majority. Otherwise it asks the other members, a moment apart, and stays with
//! whichever answers first. So a paused member delays its mirrors by only 0.1 to 0.2 seconds, and no
//! timeout has to tell a slow member from a dead one.
//!
//! In a large cluster a mirror first asks those above it in the [`tree`], and treats them just as it does members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use rand::seq::{IteratorRandom, SliceRandom};
use shoal_catalog::States;
use shoal_protocol::hedging::Hedged;
use shoal_replication::Group;
use tokio::time::{sleep, timeout};

use super::moment::Moment;
use super::sending::{BEAT, Offer};
use super::wire::{Feed, STALE};
use super::{Mirror, Peers, tree};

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
    pub group: Group,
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
    /// Feeds the mirror, for ever.
    pub async fn run(self) {
        let (mut state, mut last, mut failures) = (States::default(), None, 0);
        // The member's log says which history this server is in.
        drop(self.group.watch().wait_for(|status| status.has_tried_disk).await);
        loop {
            if failures > 1 {
                sleep(self.retry_pause()).await;
            }
            failures += 1;
            match self.connect(self.candidates(last.take()), &state).await {
                Some(source) => {
                    let address = source.address.clone();
                    failures = if is_fresh(&source.first) { 1 } else { failures };
                    last = Some((address, self.absorb_stream(source, &mut state).await));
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
                return false;
            }
            match timeout(LATE, rest.next()).await {
                Ok(Some(next)) => feed = next,
                ended => return ended.is_ok(),
            }
        }
    }

    /// The servers to ask, in order: this server's own member or those above it in the tree, then the last member
    /// used if it was healthy, then the others. The leader comes last, since it is the busiest.
    fn candidates(&self, last: Last) -> Vec<String> {
        let seats = self.mirror.seats().borrow().clone();
        let mut members = seats.members;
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

        if !members.contains(&self.own) {
            let (state, failed) = (self.mirror.state(), last.filter(|it| !it.1).map(|it| it.0));
            let above = tree::ancestors(&state.layout, &self.own).into_iter();
            let above = above.filter(|it| it.silent_since.is_none()).map(|it| &it.address);
            let is_fit =
                |it: &&String| Some(*it) != seats.leader.as_ref() && Some(*it) != failed.as_ref();
            let above = Vec::from_iter(above.filter(is_fit).cloned());
            members.retain(|member| !above.contains(member));
            members.splice(..0, above);
        }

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
    async fn connect(&self, candidates: Vec<String>, state: &States) -> Option<Source> {
        let open = |address| self.open(address, state);
        let mut calls = Hedged::new(candidates.into_iter().map(open), LATE, GRACE);
        loop {
            match calls.next().await? {
                Some(source) => return Some(source),
                None => calls.failed(),
            }
        }
    }

    async fn open(&self, address: String, state: &States) -> Option<Source> {
        let sent = Moment::now();
        let stream = self.peers.feed(&address, state.cursors()).await;
        let mut rest =
            stream.inspect_err(|error| tracing::debug!(address, %error, "no feed")).ok()?;
        let first = rest.next().await?;
        if first.update.is_none() {
            self.mirror.hear_of(first.seats, false);
            return None;
        }
        Some(Source { address, sent, first, rest })
    }
}

fn is_fresh(feed: &Feed) -> bool {
    feed.confirmed.as_ref().is_some_and(|confirmed| confirmed.age < STALE)
}
