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

/// An installment waits this long for further answers, once it has one. When it has three in four, it waits only half as
/// long again as those have taken, since the slowest server's answer is seldom needed.
const LINGER: Duration = Duration::from_millis(20);
/// Answers that a gateway has not asked for in this time are given up.
const KEPT: Duration = Duration::from_secs(2);
/// So are the servers that have not answered in this time.
const LIFE: Duration = Duration::from_secs(10);

/// The answers that are yet to be passed on.
struct Answers {
    coming: mpsc::UnboundedReceiver<RelayedAnswer>,
    count: usize,
}

impl Answers {
    /// Takes an installment, and says whether any may follow.
    async fn take(&mut self) -> (Vec<RelayedAnswer>, bool) {
        let began = Instant::now();
        let (mut answers, mut due) = (Vec::new(), began + Relay::HOLD);
        while let Ok(answer) = timeout_at(due, self.coming.recv()).await {
            let Some(answer) = answer else { return (answers, false) };
            answers.push(answer);
            let has_most = 4 * answers.len() >= 3 * self.count;
            let linger = if has_most { LINGER.min(began.elapsed() / 2) } else { LINGER };
            due = due.min(Instant::now() + linger);
        }
        self.count -= answers.len();
        (answers, self.count > 0)
    }
}

/// The answers that gateways have yet to collect, by ticket, and until when they are kept.
#[derive(Default)]
pub(super) struct Uncollected(Mutex<BTreeMap<u64, (Answers, Instant)>>);

impl Replicas {
    pub(super) async fn relay(self: &Arc<Self>, relay: Relay) -> Result<Relayed, Declined> {
        let now = Instant::now();
        self.uncollected.0.lock().retain(|_, (_, until)| now < *until);
        // Each question is copied to its connection.
        let room = self.room(relay.questions.iter().map(|(_, it)| 2 * it.len()).sum()).await?;
        let ((answered, coming), this) = (mpsc::unbounded_channel(), self.clone());
        let answers = Answers { coming, count: relay.questions.len() };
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
        let (answers, has_more) = rest.take().await;
        if !has_more {
            return Relayed { answers, ticket: None };
        }
        self.uncollected.0.lock().insert(ticket, (rest, Instant::now() + KEPT));
        Relayed { answers, ticket: Some(ticket) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When each installment leaves and how many answers it has, if they come after these many milliseconds.
    async fn installments(delays: &[u64]) -> Vec<(u128, usize)> {
        let ((answered, coming), began) = (mpsc::unbounded_channel(), Instant::now());
        for (&ms, answered) in delays.iter().zip(std::iter::repeat_n(answered, delays.len())) {
            tokio::spawn(async move {
                sleep(Duration::from_millis(ms)).await;
                answered.send((0, Ok(Default::default())))
            });
        }
        let (mut rest, mut all) = (Answers { coming, count: delays.len() }, Vec::new());
        loop {
            let (answers, has_more) = rest.take().await;
            all.push((began.elapsed().as_millis(), answers.len()));
            if !has_more {
                return all;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_holds_up_the_answers_of_the_others_for_half_of_their_time() {
        assert_eq!(installments(&[2, 4, 6, 8]).await, [(8, 4)]);
        assert_eq!(installments(&[2, 4, 6, 50]).await, [(9, 3), (50, 1)]);
        assert_eq!(installments(&[2, 4, 40, 50]).await, [(22, 2), (50, 2)]);
    }
}
