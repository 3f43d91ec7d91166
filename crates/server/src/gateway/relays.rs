//! Sends a round's calls through *relays*, so that a gateway's calls grow only with the root of the servers.
//!
//! The servers are divided into groups of about that root. The gateway sends all of a group's questions to one
//! server in it, which [passes them on](crate::replicas) and gathers the answers. Groups follow the zones, so a
//! partition's replicas are seldom in one group, and a relay that dies costs a store only one of its three copies.
//! Each gateway chooses other relays.
//!
//! A relay is only a short cut. The questions that it does not get answered go to a second relay, and then straight
//! to their servers. That is safe because any question may be asked twice.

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
/// A relay is given up after this many times the usual wait for one, within these bounds.
const PATIENCE_FACTOR: u32 = 4;
const LEAST_PATIENCE: Duration = Relay::HOLD.saturating_mul(3);
const MOST_PATIENCE: Duration = Relay::LIFE;
/// A server that has failed as a relay is not used as one for this long.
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
        Self { replicas, usual_wait: Mutex::default(), shunned_until: Mutex::default() }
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
    pub async fn carry(&self, graph: GraphId, Group { candidates, mut parcels }: Group) {
        let is_trusted = |id: &ServerId| {
            self.shunned_until.lock().get(id).is_none_or(|&until| until <= Instant::now())
        };
        for relay in candidates.into_iter().filter(is_trusted).take(2) {
            if parcels.len() < LEAST_RELAYED {
                return;
            }
            let mut open = Vec::from_iter(parcels.into_iter().map(Some));
            if self.pass(graph, relay, &mut open).await.is_some() {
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
    ) -> Option<()> {
        let questions = open.iter().flatten().map(|it| (it.to, it.question.clone())).collect();
        let mut installment = self.ask(graph, relay, Relay { questions }).await?;
        loop {
            for (place, answer) in installment.answers {
                // A server that the relay cannot reach may still answer this one.
                if let Some(parcel) = open.get_mut(place as usize)?.take()
                    && !matches!(answer, Err(Declined::Failed(_)))
                {
                    let _ = parcel.answer.send(answer);
                }
            }
            let is_wanted = open.iter().flatten().any(|it| !it.answer.is_closed());
            let Some(ticket) = installment.ticket.filter(|_| is_wanted) else { return Some(()) };
            installment = self.ask(graph, relay, Collect { ticket }).await?;
        }
    }

    async fn ask(
        &self,
        graph: GraphId,
        relay: ServerId,
        question: impl Question<Answer = Relayed>,
    ) -> Option<Relayed> {
        let patience =
            (*self.usual_wait.lock() * PATIENCE_FACTOR).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        let began = Instant::now();
        let answer = timeout(patience, self.replicas.ask(graph, relay, question)).await;
        let mut usual = self.usual_wait.lock();
        *usual = (*usual * 63 + began.elapsed()) / 64;
        answer.ok()?.ok()
    }
}
