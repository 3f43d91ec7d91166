//! How calls are repeated, so that a backup goes on within a second or two once a server or the store can answer.
//!
//! The rule for both is that no call waits for an earlier one that is silent. That one may hang on a dead connection,
//! or in a library's ever longer pauses, long after a new call would succeed.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_protocol::hedging::Attempts;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::{Code, Status};

/// Another server is asked once those that have been asked have been silent for this long.
pub const HEDGE: Duration = Duration::from_secs(1);
pub const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(500);

/// An answer that would be the same next time.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

/// Something that a majority of the servers that should have it do not.
#[derive(Debug, thiserror::Error)]
#[error("the backup fell behind, and the servers no longer have the writes that it lacks ({0})")]
pub struct Lacking(String);

/// Asks the servers in turn until one answers, or until each has failed and `patience` has passed. The call is [`Refused`] once
/// `refusals` of them have refused it. Also returns the servers that were asked earlier, and were still silent.
pub async fn ask_any<T, F: Future<Output = Result<T, Status>>>(
    servers: &[String],
    (patience, refusals): (Duration, usize),
    call: impl Fn(&str) -> Result<F>,
) -> Result<(T, Vec<String>)> {
    let (began, count) = (Instant::now(), servers.len());
    let mut attempts = Attempts::among(count, HEDGE, began.into_std());
    let (mut calls, mut silent) = (FuturesUnordered::new(), Vec::new());
    let (mut failures, mut problem) = (vec![None; count], anyhow!("no server answers"));
    let count_of = |all: &[Option<Code>], code| all.iter().filter(|&&it| it == Some(code)).count();
    while failures.contains(&None) || (count > 0 && began.elapsed() < patience) {
        if count_of(&failures, Code::NotFound) == count && began.elapsed() >= 2 * HEDGE {
            break;
        }
        if let Some(at) = attempts.next_in_turn(count, Instant::now().into_std()) {
            let call = timeout(CALL_TIMEOUT, call(&servers[at])?);
            calls.push(async move { (at, call.await) });
            silent.push(at);
        }
        let (at, answer) = tokio::select! {
            biased;
            Some(answer) = calls.next() => answer,
            () = sleep_until(attempts.next_at().into()) => continue,
        };
        let status = match answer.unwrap_or_else(|_| Err(Status::unavailable("no answer"))) {
            Ok(answer) => {
                let slower = silent.into_iter().take_while(|&it| it != at);
                return Ok((answer, slower.map(|it| servers[it].clone()).collect()));
            }
            Err(status) => status,
        };
        silent.retain(|&it| it != at);
        attempts.failed(at, Instant::now().into_std());
        failures[at] = Some(status.code());
        // One server's list of tokens may be out of date.
        let is_denial = |it: &&Code| matches!(it, Code::Unauthenticated | Code::PermissionDenied);
        let is_denied = failures.iter().flatten().filter(is_denial).count() > count / 2;
        match status.code() {
            Code::Unimplemented => {
                Err(Refused("backups need a later release on the servers".into()))?
            }
            _ if count_of(&failures, Code::InvalidArgument) >= refusals || is_denied => {
                Err(Refused(status.message().into()))?
            }
            _ => problem = anyhow!("{}: {}", servers[at], status.message()),
        }
    }
    match count_of(&failures, Code::NotFound) > count / 2 {
        true => Err(Lacking(problem.to_string()).into()),
        false => Err(problem),
    }
}

/// Repeats a call to a store until it succeeds, or fails after `patience`. If it is `due` within some time, a second
/// call runs beside it from then on, and is begun afresh each time that has passed. The first may merely be slow,
/// so the second is made only while the store `has_time`. Otherwise it would add to an overload.
pub async fn insist<T, F: Future<Output = Result<T>>, G: Future<Output = bool>>(
    patience: Duration,
    due: Option<Duration>,
    has_time: impl Fn() -> G,
    call: impl Fn() -> F,
) -> Result<T> {
    let began = Instant::now();
    let first = async {
        loop {
            match call().await {
                Err(_) if began.elapsed() < patience => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    };
    let fresh = async {
        let Some(due) = due else { return pending().await };
        let mut turn = pin!(sleep(due));
        loop {
            turn.as_mut().await;
            while !has_time().await {
                sleep(RETRY).await;
            }
            turn.set(sleep(due));
            if let Ok(Ok(answer)) = timeout(due, call()).await {
                return Ok(answer);
            }
        }
    };
    tokio::select! { biased; outcome = first => outcome, outcome = fresh => outcome }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const PATIENCE: Duration = Duration::from_secs(60);

    fn servers() -> Vec<String> {
        ["paused", "second", "third"].map(String::from).into()
    }

    #[tokio::test(start_paused = true)]
    async fn servers_that_failed_during_an_election_are_asked_again_while_another_is_silent() {
        for tenths in 0..100 {
            let elected = Instant::now() + SECOND * tenths / 10;
            let call = |server: &str| {
                let is_paused = server == "paused";
                Ok(async move {
                    match (is_paused, Instant::now() < elected) {
                        (true, _) => pending().await,
                        (_, true) => Err(Status::unavailable("no leader")),
                        (_, false) => Ok(()),
                    }
                })
            };
            let ((), silent) = ask_any(&servers(), (PATIENCE, 1), call).await.unwrap();
            assert_eq!(silent, ["paused"]);
            assert!(elected.elapsed() <= SECOND, "{tenths}: {:?}", elected.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_is_waited_for_and_only_a_majority_can_deny() {
        let call = |server: &str| {
            let (is_slow, is_strict) = (server == "paused", server == "second");
            Ok(async move {
                sleep(10 * SECOND * is_slow.into()).await;
                let failure = if is_strict { Code::Unauthenticated } else { Code::Unavailable };
                is_slow.then_some(()).ok_or(Status::new(failure, "no"))
            })
        };
        assert!(ask_any(&servers(), (SECOND, 1), call).await.is_ok());
        assert!(!ask_any(&servers()[1..], (SECOND, 1), call).await.unwrap_err().is::<Refused>());
        assert!(ask_any(&servers()[1..2], (SECOND, 1), call).await.unwrap_err().is::<Refused>());
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_is_back_is_noticed_however_long_the_earlier_calls_hang() {
        for tenths in 0..300 {
            let back = Instant::now() + SECOND * tenths / 10;
            let call = || async { if Instant::now() < back { pending().await } else { Ok(()) } };
            insist(PATIENCE, Some(SECOND), || ready(true), call).await.unwrap();
            assert!(back.elapsed() <= SECOND, "{tenths}: {:?}", back.elapsed());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_store_is_sent_nothing_twice() {
        let calls = Cell::new(0);
        let slow = || async {
            sleep(20 * SECOND * (calls.replace(calls.get() + 1) + 1)).await;
            Ok(())
        };
        insist(PATIENCE, Some(SECOND), || ready(false), slow).await.unwrap();
        assert_eq!(calls.get(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_succeeds_and_a_broken_one_fails() {
        let slow = || async { timeout(20 * SECOND, pending::<()>()).await.or(Ok(())) };
        insist(SECOND, Some(SECOND), || ready(true), slow).await.unwrap();
        let (began, broken) = (Instant::now(), || async { Err::<(), _>(anyhow!("full")) });
        assert!(insist(PATIENCE, Some(SECOND), || ready(true), broken).await.is_err());
        assert_eq!(began.elapsed(), PATIENCE);
    }
}
