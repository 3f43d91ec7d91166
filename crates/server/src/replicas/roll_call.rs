//! The work of a [teller](shoal_catalog::tellers), and a voter's answer to it.
//!
//! A teller holds one roll call at a time, for all that were waiting when it began. Whoever asks later waits for
//! the next. So every answer that a read gets was given while the read ran, and no clock is needed to show that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shoal_catalog::{State, tellers};
use shoal_protocol::hedging::Hedged;
use shoal_protocol::reads::Witness;
use shoal_protocol::{ServerId, majority};
use shoal_types::{Epoch, GraphId};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::Replicas;
use crate::peers::messages::{CallRoll, Testify};
use crate::shortage::Declined;

/// A roll call ends after this long, with the answers that it has.
const LONGEST: Duration = Duration::from_millis(500);
/// After asking the voters, a teller rests for this many times as long as that took, and at most this long for each
/// of them. So slow machines and busy voters get fewer roll calls.
const REST: (u32, Duration) = (4, Duration::from_millis(3));
/// The next teller is asked too after this many times the last wait, within these bounds.
const PATIENCE_FACTOR: u32 = 3;
const PATIENCE: (Duration, Duration) = (Duration::from_millis(150), LONGEST);
/// A teller that has answered in another's place is asked first for this long.
const DETOUR: Duration = Duration::from_secs(3);

/// Those who wait for the next roll call, each with the epoch that it needs.
#[derive(Default)]
pub(super) struct Waiting {
    callers: Mutex<Vec<(Epoch, oneshot::Sender<Vec<Witness>>)>>,
    arrival: Notify,
}

impl Replicas {
    /// What the voters say from now on. It has no majority for the partitions whose voters did not answer in time.
    pub(super) async fn call_roll(&self, epoch: Epoch) -> Vec<Witness> {
        let (caller, answer) = oneshot::channel();
        self.roll_call.callers.lock().push((epoch, caller));
        self.roll_call.arrival.notify_one();
        answer.await.unwrap_or_default()
    }

    /// Holds a roll call whenever anybody waits for one, for ever.
    pub(super) async fn hold_roll_calls(self: Arc<Self>) {
        let (mut last_wait, mut stand_in) = (LONGEST, None::<(ServerId, Instant)>);
        loop {
            self.roll_call.arrival.notified().await;
            let callers = std::mem::take(&mut *self.roll_call.callers.lock());
            let (state, began) = (self.ports.state(), Instant::now());
            let wanted = callers.iter().map(|it| it.0).max();
            let Some((schema, wanted)) = state.schema().zip(wanted) else { continue };
            // One caller that names an epoch which never comes must not hold up the others.
            let (graph, epoch) = (schema.graph, wanted.min(state.newest()));

            let mut above =
                tellers::above(&tellers::all(&state.layout), self.ports.me.server).to_vec();
            stand_in = stand_in.filter(|(_, since)| since.elapsed() < DETOUR);
            above.sort_by_key(|&teller| Some(teller) != stand_in.map(|it| it.0));
            let ask = |&teller| {
                let answer = self.ask(graph, teller, CallRoll(epoch));
                answer.map(move |answer| Some((Some(teller), answer.ok()?))).boxed()
            };
            let alone = self.ask_voters(&state, graph, epoch).map(|it| Some((None, it))).boxed();
            let patience = (last_wait * PATIENCE_FACTOR).clamp(PATIENCE.0, PATIENCE.1);
            let mut calls = Hedged::new(above.iter().map(ask).chain([alone]), patience, LONGEST);
            let (teller, witnesses) = loop {
                match calls.next().await {
                    Some(None) => calls.failed(),
                    answer => break answer.flatten().unwrap_or_default(),
                }
            };
            drop(calls);
            last_wait = began.elapsed();
            callers.into_iter().for_each(|(_, caller)| drop(caller.send(witnesses.clone())));
            match teller {
                None => sleep((last_wait * REST.0).min(REST.1 * witnesses.len() as u32)).await,
                Some(teller) if teller != above[0] => stand_in = Some((teller, Instant::now())),
                Some(_) => {}
            }
        }
    }

    /// Asks all voters, until a majority of each partition's has said that it holds `epoch`.
    async fn ask_voters(&self, state: &State, graph: GraphId, epoch: Epoch) -> Vec<Witness> {
        let (placements, until) = (state.layout.placements(), Instant::now() + LONGEST);
        let mut voters = BTreeSet::from_iter(placements.iter().flat_map(|it| it.replicas.clone()));
        voters.retain(|id| state.layout.servers[id].silent_since.is_none());
        let ask = |voter| self.ask(graph, voter, Testify(epoch));
        let mut answers = FuturesUnordered::from_iter(voters.into_iter().map(ask));
        let mut missing = Vec::from_iter(placements.iter().map(|it| majority(it.replicas.len())));
        let mut witnesses = Vec::new();
        while missing.iter().any(|&count| count > 0)
            && let Ok(Some(answer)) = timeout_at(until, answers.next()).await
        {
            let Ok(witness) = answer else { continue };
            for &(partition, _) in witness.held.iter().filter(|it| it.1 >= epoch) {
                if state
                    .placement(partition)
                    .is_some_and(|it| it.replicas.contains(&witness.server))
                {
                    missing[partition.index()] = missing[partition.index()].saturating_sub(1);
                }
            }
            witnesses.push(witness);
        }
        witnesses
    }

    pub(super) async fn testify(&self, Testify(epoch): Testify) -> Result<Witness, Declined> {
        if self.ports.catalog.is_stopped() {
            return Err("it has stopped, since the cluster has two histories".into());
        }
        let (state, until) = (self.ports.state(), Instant::now() + Testify::WAIT);
        for slot in self.slots().iter().filter(|it| !self.is_reader(&state, it.partition)) {
            slot.serving_at(epoch, until).await;
        }
        let (held, state) = (self.held(), self.ports.state());
        Ok(Witness {
            server: self.ports.me.server,
            lag: held.iter().map(|it| it.1).min().and_then(|it| self.ports.catalog.lag(it)),
            held,
            start_epoch: self.latest_start_epoch(),
            map_version: state.layout.version,
            newest: state.mark(),
        })
    }
}
