//! Sends a round's calls through *relays*, so that a gateway's calls grow only with the root of the servers.
//!
//! The servers are divided into groups of about that root. The gateway sends all of a group's questions to one
//! server in it, which [passes them on](crate::replicas) and gathers the answers. Groups follow the zones, so a
//! partition's replicas are seldom in one group, and a relay that dies costs a store only one of its three copies.
//! Each gateway chooses other relays.
//!
//! A relay is only a short cut. The questions that it does not get answered go to a second relay, and then straight
//! to their servers. That is safe because any question may be asked twice. When every server is slow, asking
//! again would only add to the load, so a gateway's patience follows its relays' usual waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_protocol::ServerId;
use shoal_types::{GraphId, mix};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::peers::messages::{Collect, Question, Relay, Relayed};
use crate::replicas::Replicas;
use crate::shortage::Declined;

/// A round of up to this many calls needs no relays.
pub(super) const MOST_DIRECT: usize = 24;
/// A relay saves nothing for fewer questions than this.
const LEAST_RELAYED: usize = 3;
/// A relay is given up after this many times the usual wait for one, and no sooner than this.
const PATIENCE_FACTOR: u32 = 4;
const LEAST_PATIENCE: Duration = Relay::HOLD.saturating_mul(3);
const MOST_USUAL: Duration = Duration::from_secs(1);
/// A relay that answers, but has heard from no other server, gets this many times that patience. So does the second
/// relay, since the first may not have been at fault.
const FURTHER_PATIENCE: u32 = 3;
/// Only this many of a group's servers are ever its relay, since each one needs connections to all the others.
const CANDIDATES: usize = 3;
/// A server that has failed as a relay comes last for this long.
const SHUNNED: Duration = Duration::from_secs(5);

/// An encoded question for a relay to pass on. If this is dropped, its caller asks the server itself.
pub(super) struct Parcel {
    pub to: ServerId,
    pub question: Bytes,
    pub answer: oneshot::Sender<Result<Bytes, Declined>>,
}

/// What a gateway has learned of its relays.
pub(super) struct Relays {
    replicas: Arc<Replicas>,
    usual_wait: Mutex<Duration>,
    /// The same, without the calls that got no answer.
    usual_answer: Mutex<Duration>,
    shunned_until: Mutex<BTreeMap<ServerId, Instant>>,
}

/// Some servers, and the questions for them.
pub(super) struct Group {
    /// Those that can be the relay, best first.
    candidates: Vec<ServerId>,
    parcels: Vec<Parcel>,
}

impl Relays {
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let (usual_wait, usual_answer, shunned_until) = Default::default();
        Self { replicas, usual_wait, usual_answer, shunned_until }
    }

    /// How long a relay that works takes to answer, up to a second.
    pub fn usual_answer(&self) -> Duration {
        *self.usual_answer.lock()
    }

    /// Sorts questions into groups. Those for silent servers are dropped, since a relay would wait for them in vain.
    pub fn group(&self, state: &State, parcels: Vec<Parcel>) -> Vec<Group> {
        let (me, members) =
            (self.replicas.ports().me.server, self.replicas.ports().catalog.members());
        let mut servers = Vec::from_iter(state.layout.roster());
        servers.sort_by_cached_key(|&(id, server)| (server.zone.as_deref(), mix(id.0.into())));
        let size = servers.len().div_ceil(servers.len().isqrt().max(1)).max(1);
        let mut group_of =
            vec![None; servers.iter().map(|it| it.0.0 as usize + 1).max().unwrap_or(0)];
        let mut groups = Vec::new();
        for servers in servers.chunks(size) {
            let mut candidates = Vec::new();
            for &(id, server) in servers.iter().filter(|it| it.1.silent_since.is_none()) {
                group_of[id.0 as usize] = Some(groups.len());
                candidates.extend((id != me && !members.contains(&server.address)).then_some(id));
            }
            candidates.sort_by_cached_key(|id| mix(u64::from(me.0) << 32 | u64::from(id.0)));
            candidates.truncate(CANDIDATES);
            groups.push(Group { candidates, parcels: Vec::new() });
        }
        for parcel in parcels {
            if let Some(&Some(group)) = group_of.get(parcel.to.0 as usize) {
                groups[group].parcels.push(parcel);
            }
        }
        groups
    }

    /// Gets as many of a group's questions answered as two relays can.
    pub async fn carry(&self, graph: GraphId, Group { mut candidates, mut parcels }: Group) {
        let now = Instant::now();
        candidates
            .sort_by_key(|id| self.shunned_until.lock().get(id).copied().filter(|&it| it > now));
        for (relay, factor) in candidates.into_iter().zip([1, FURTHER_PATIENCE]) {
            if parcels.len() < LEAST_RELAYED {
                return;
            }
            let patience = (*self.usual_wait.lock() * PATIENCE_FACTOR).max(LEAST_PATIENCE) * factor;
            let mut open = Vec::from_iter(parcels.into_iter().map(Some));
            if self.pass(graph, relay, &mut open, patience).await.is_some() {
                return;
            }
            self.shunned_until.lock().insert(relay, Instant::now() + SHUNNED);
            let is_wanted = |parcel: &Parcel| parcel.to != relay && !parcel.answer.is_closed();
            parcels = open.into_iter().flatten().filter(is_wanted).collect();
        }
    }

    /// Takes out each parcel that the relay has dealt with. It returns `None` if the relay fails.
    async fn pass(
        &self,
        graph: GraphId,
        relay: ServerId,
        open: &mut [Option<Parcel>],
        patience: Duration,
    ) -> Option<()> {
        let questions = open.iter().flatten().map(|it| (it.to, it.question.clone())).collect();
        let (began, mut reaches_others) = (Instant::now(), false);
        let mut installment = self.ask(graph, relay, Relay { questions }, patience).await?;
        loop {
            for (place, answer) in installment.answers {
                // A server that the relay cannot reach may still answer this one.
                if let Some(parcel) = open.get_mut(place as usize)?.take()
                    && !matches!(answer, Err(Declined::Failed(_)))
                {
                    reaches_others |= parcel.to != relay;
                    let _ = parcel.answer.send(answer);
                }
            }
            let is_wanted = open.iter().flatten().any(|it| !it.answer.is_closed());
            let Some(ticket) = installment.ticket else { return reaches_others.then_some(()) };
            if !reaches_others && began.elapsed() > patience * FURTHER_PATIENCE {
                return None;
            }
            if !is_wanted {
                return Some(());
            }
            installment = self.ask(graph, relay, Collect { ticket }, patience).await?;
        }
    }

    async fn ask(
        &self,
        graph: GraphId,
        relay: ServerId,
        question: impl Question<Answer = Relayed>,
        patience: Duration,
    ) -> Option<Relayed> {
        let began = Instant::now();
        let answer = timeout(patience, self.replicas.ask(graph, relay, question)).await;
        // A wait counts only up to a bound, or a dead zone would raise the patience without end.
        let note =
            |usual: &mut Duration| *usual = (*usual * 31 + began.elapsed().min(MOST_USUAL)) / 32;
        note(&mut self.usual_wait.lock());
        answer.ok()?.ok().inspect(|_| note(&mut self.usual_answer.lock()))
    }
}
