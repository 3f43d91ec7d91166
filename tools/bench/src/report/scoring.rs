//! The figures of the payments that were due while one phase was measured.

use serde::Serialize;

use super::spread::Spread;
use crate::Scoring;
use crate::logs::{Held, Phase, Run};

#[derive(Clone, Debug, Serialize)]
pub(super) struct ScoringReport {
    pub(super) asked: Scoring,
    /// The samples that ended during the phase.
    pub(super) delivered_per_s: f64,
    /// The payments that failed, or were skipped because their deadlines had passed.
    pub(super) lost: usize,
    /// The time from when a payment was due until it had its sample, and until its write was acknowledged.
    pub(super) wait_ms: Option<Spread>,
    pub(super) acknowledgement_ms: Option<Spread>,
    /// Means for one sample. The calls that a server makes for a gRPC caller are not counted.
    pub(super) nodes: f64,
    pub(super) calls: f64,
    pub(super) hedges: f64,
}

impl ScoringReport {
    pub(super) fn new(run: &Run, phase: &Phase) -> Self {
        let due = run.scores().filter(|it| phase.covers(it.sample.due));
        let sampled = due.clone().map(|it| &it.sample).filter(|it| it.held().is_some());
        let (count, held) = (sampled.clone().count(), sampled.clone().filter_map(|it| it.held()));
        let mean = |figure: fn(&Held) -> u64| {
            held.clone().map(figure).sum::<u64>() as f64 / count.max(1) as f64
        };
        let done =
            run.scores().filter(|it| phase.covers(it.sample.done) && it.sample.held().is_some());
        let acks = due.clone().filter_map(|it| it.written.as_ref()?.as_ref().ok());
        Self {
            asked: run.plan().scoring,
            delivered_per_s: done.count() as f64 / phase.seconds(),
            lost: due.count() - count,
            wait_ms: Spread::of(sampled.map(|it| it.done - it.due)),
            acknowledgement_ms: Spread::of(acks.map(|it| it.done - it.due)),
            nodes: mean(|it| it.nodes),
            calls: mean(|it| it.calls),
            hedges: mean(|it| it.hedges),
        }
    }
}
