//! The reasons for which a run is invalid and reports no headline throughput.
//!
//! The oracle shows that each batch is right for its epoch. That alone would pass a cluster that
//! always answered at the import's epoch, so epochs and lags are also checked against the writers'
//! acknowledgements.

use std::time::Duration;

use super::phase::PhaseReport;
use crate::Moment;
use crate::logs::{Attempt, Run};

/// Writes have fallen behind if, at the end of a phase, more than this many seconds' worth are due and
/// not acknowledged.
const MAX_BACKLOG_S: f64 = 1.0;
/// How far a trainer's and a writer's copies of the conductor's clock may differ. Each was set by a
/// message that took some time, and has drifted since.
const CLOCK_SLACK: Duration = Duration::from_millis(500);

pub(super) fn of(run: &Run, phases: &[PhaseReport]) -> Vec<String> {
    let unfinished =
        (phases.len() < run.plan().phases.len()).then(|| "the run was cut short".to_owned());
    let abandoned = run.streams().find_map(|stream| stream.abandoned.as_ref());
    let abandoned = abandoned.map(|why| format!("a write was never acknowledged: {why}"));
    let behind = phases.iter().find_map(|phase| {
        let backlog_s = phase.writes.as_ref()?.backlog_s;
        (backlog_s > MAX_BACKLOG_S)
            .then(|| format!("writes were {backlog_s:.1} s behind after {}", phase.phase))
    });
    [unfinished, run.missing_logs(), wrong(run), went_back(run), hidden_lag(run), abandoned, behind]
        .into_iter()
        .flatten()
        .collect()
}

fn wrong(run: &Run) -> Option<String> {
    let Some(verdicts) = run.full_verdict() else {
        return Some("the batches have not been checked".to_owned());
    };
    if verdicts.iter().all(|verdict| verdict.checked == 0) {
        return Some("there is no batch to check the writes by".to_owned());
    }
    let first = verdicts.iter().find_map(|verdict| verdict.first_wrong.as_ref())?;
    let count: u64 = verdicts.iter().map(|verdict| verdict.wrong).sum();
    Some(format!(
        "wrong batches: {count}, unless the logs lack an earlier run's writes. The first is {first}"
    ))
}

/// Epochs that were seen at various moments. It gives the newest one that was seen before any moment.
struct Newest(Vec<(Moment, u64)>);

impl Newest {
    fn new(events: impl Iterator<Item = (Moment, u64)>) -> Self {
        let mut events: Vec<_> = events.collect();
        events.sort_unstable();
        for at in 1..events.len() {
            events[at].1 = events[at].1.max(events[at - 1].1);
        }
        Self(events)
    }

    fn before(&self, moment: Moment) -> u64 {
        self.0[..self.0.partition_point(|&(at, _)| at < moment)]
            .last()
            .map_or(0, |&(_, epoch)| epoch)
    }
}

fn went_back(run: &Run) -> Option<String> {
    run.trainers.values().find_map(|trainer| {
        let attempts = || trainer.phases.iter().flat_map(|phase| &phase.attempts);
        let seen = Newest::new(attempts().filter_map(|one| Some((one.done, one.held()?.epoch))));
        let older =
            |one: &&Attempt| one.held().is_some_and(|held| held.epoch < seen.before(one.asked));
        let Attempt { number, .. } = attempts().find(older)?;
        Some(format!(
            "batch {number} of trainer {} is older than one that it already had",
            trainer.rank
        ))
    })
}

fn hidden_lag(run: &Run) -> Option<String> {
    let acknowledged = Newest::new(run.acks().map(|ack| (ack.done, ack.epoch)));
    run.attempts().find_map(|(rank, _, attempt)| {
        let held = attempt.held()?;
        let promised_up_to = attempt.done - Moment(0);
        let promised_up_to = promised_up_to.checked_sub(held.lag)?.checked_sub(CLOCK_SLACK)?;
        (held.epoch < acknowledged.before(Moment(0) + promised_up_to)).then(|| {
            format!(
                "batch {} of trainer {rank} lacks a write older than its lag of {:?}",
                attempt.number, held.lag
            )
        })
    })
}
