//! Passes a gateway's questions on to other servers, as its [relay](crate::gateway).
//!
//! The answers go back in installments, so that a slow server does not hold up the others' answers. The gateway
//! gets the first installment in answer to its [`Relay`], and asks for each further one with [`Collect`]. Every
//! such call is answered soon, even with nothing, which shows the gateway that its relay is alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::Replicas;
use crate::peers::messages::{Addressed, Collect, Relay, Relayed, RelayedAnswer};
use crate::ports::Lane;
use crate::shortage::Declined;

/// An installment waits this long for further answers, once it has one.
const LINGER: Duration = Duration::from_millis(20);
/// Answers that a gateway has not asked for in this time are given up.
const KEPT: Duration = Duration::from_secs(2);
/// So are the servers that have not answered in this time.
const LIFE: Duration = Duration::from_secs(10);

type Answers = mpsc::UnboundedReceiver<RelayedAnswer>;

/// The answers that gateways have yet to collect, by ticket, and until when they are kept.
#[derive(Default)]
pub(super) struct Uncollected(Mutex<BTreeMap<u64, (Answers, Instant)>>);

impl Replicas {
    pub(super) async fn relay(self: &Arc<Self>, relay: Relay) -> Result<Relayed, Declined> {
        let now = Instant::now();
        self.uncollected.0.lock().retain(|_, (_, until)| now < *until);
        // Each question is copied to its connection.
        let room = self.room(relay.questions.iter().map(|(_, it)| 2 * it.len()).sum()).await?;
        let ((answered, answers), this) = (mpsc::unbounded_channel(), self.clone());
        tokio::spawn(timeout(LIFE, async move {
            let this = &this;
            let ask = |(place, (to, question))| async move {
                if to != this.ports.me.server {
                    return (place, this.ports.peers.call(to, Lane::Writes, question).await);
                }
                (place, async { this.dispatch(Addressed::decode(&question)?).await }.await)
            };
            let mut calls = FuturesUnordered::from_iter((0..).zip(relay.questions).map(ask));
            let mut abandoned = std::pin::pin!(answered.closed());
            while let Either::Left((Some(answer), _)) = select(calls.next(), &mut abandoned).await {
                let _ = answered.send(answer);
            }
            drop(room);
        }));
        // A ticket is random, so that a restarted relay cannot take an old one for another gateway's.
        let ticket = rand::random::<u64>() | 1 << 63;
        Ok(self.installment(ticket, answers).await)
    }

    pub(super) async fn collect(&self, Collect { ticket }: Collect) -> Relayed {
        let kept = self.uncollected.0.lock().remove(&ticket);
        match kept {
            Some((answers, _)) => self.installment(ticket, answers).await,
            None => Relayed { answers: Vec::new(), ticket: None },
        }
    }

    async fn installment(&self, ticket: u64, mut rest: Answers) -> Relayed {
        let (mut answers, mut due) = (Vec::new(), Instant::now() + Relay::HOLD);
        while let Ok(answer) = timeout_at(due, rest.recv()).await {
            let Some(answer) = answer else { return Relayed { answers, ticket: None } };
            answers.push(answer);
            due = due.min(Instant::now() + LINGER);
        }
        self.uncollected.0.lock().insert(ticket, (rest, Instant::now() + KEPT));
        Relayed { answers, ticket: Some(ticket) }
    }
}
