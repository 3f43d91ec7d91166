//! The figures of one phase.
//!
//! Rates and costs count the batches that *finished* while the phase was measured. Latencies count
//! the batches that were *due* then, however late they finished, so that the slowest ones are not
//! left out at the end.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::spread::Spread;
use super::trainers::Trainers;
use crate::logs::{Attempt, Held, Outcome, Run, TrainerPhase, Usage};
use crate::plan::Phase;
use crate::{Moment, PhaseKind, Writes};

#[derive(Clone, Debug, Serialize)]
pub(super) struct PhaseReport {
    pub(super) phase: PhaseKind,
    pub(super) from_s: f64,
    pub(super) seconds: f64,
    pub(super) due_per_s: Option<f64>,
    /// The raw throughput. It becomes the headline figure only if the run has no flaws.
    pub(super) delivered_per_s: f64,
    pub(super) steps_per_s: Option<f64>,
    pub(super) trainers: Option<Trainers>,
    pub(super) failed: usize,
    pub(super) skipped: usize,
    pub(super) wait_ms: Option<Spread>,
    pub(super) lag_ms: Option<Spread>,
    pub(super) per_batch: Option<PerBatch>,
    pub(super) busiest_server_over_mean: Option<f64>,
    pub(super) cores_busy: ByRole,
    pub(super) memory_gb: ByRole,
    pub(super) writes: Option<WriteReport>,
    pub(super) scoring: Option<ScoringReport>,
}

/// The payments that arrived while the phase was measured.
#[derive(Clone, Debug, Serialize)]
pub(super) struct ScoringReport {
    pub(super) scored_per_s: f64,
    pub(super) failed: usize,
    /// The time from a payment's arrival until its sample came, for those that got one.
    pub(super) wait_ms: Option<Spread>,
}

/// Means for one batch. In a balanced phase, where batches differ in size, they are for each 1,024
/// seeds.
#[derive(Clone, Debug, Serialize)]
pub(super) struct PerBatch {
    pub(super) nodes: f64,
    pub(super) edges: f64,
    /// The CPU time of the trainers, the writers and the servers that were watched.
    pub(super) cpu_s: f64,
    /// The same time, by what spent it.
    pub(super) cpu_ms: Cpu,
    /// The bytes sent and received.
    pub(super) bytes: f64,
    pub(super) bytes_sent: f64,
    pub(super) calls: f64,
    pub(super) disk_reads: f64,
    pub(super) hedges: f64,
    /// The share of rows that came from a cache.
    pub(super) cache_hits: f64,
}

/// Milliseconds of CPU time for one batch.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Cpu {
    /// Without the digest.
    pub(super) trainers: f64,
    /// With their work on the writes. It is `None` if no watcher process measured the servers.
    pub(super) servers: Option<f64>,
    /// The benchmark's own digest of the batch.
    pub(super) digest: f64,
    pub(super) writers: f64,
}

impl Cpu {
    /// What a batch costs the trainers and the servers, if both are known.
    pub(super) fn of_service(&self) -> Option<f64> {
        Some(self.trainers + self.servers?)
    }
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct ByRole {
    /// `None` if no watcher process measured the servers.
    pub(super) servers: Option<f64>,
    pub(super) trainers: f64,
    pub(super) writers: f64,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct WriteReport {
    pub(super) acknowledged_per_s: f64,
    pub(super) edges_per_s: f64,
    /// The writes due but not acknowledged at the phase's end, in seconds of the write load.
    pub(super) backlog_s: f64,
    /// The time from when a write was due until it was acknowledged.
    pub(super) acknowledgement_ms: Option<Spread>,
    /// The time from a write's acknowledgement until some trainer had a batch that includes it.
    pub(super) readable_ms: Option<Spread>,
}

impl PhaseReport {
    pub(super) fn new(run: &Run, index: usize) -> Self {
        let phase = &run.conductor.phases[index];
        let logs: Vec<&TrainerPhase> =
            run.trainers.values().filter_map(|log| log.phases.get(index)).collect();
        let attempts = || logs.iter().flat_map(|log| &log.attempts);
        let due = || attempts().filter(|attempt| phase.covers(attempt.due));
        let done: Vec<&Held> =
            attempts().filter(|one| phase.covers(one.done)).filter_map(Attempt::held).collect();

        let by_role = |figure: &dyn Fn(&Usage) -> f64| {
            let total = |usage: &Vec<Usage>| usage.get(index).map_or(0.0, figure);
            ByRole {
                servers: run.watchers.values().map(total).reduce(|sum, more| sum + more),
                trainers: logs.iter().map(|log| figure(&log.usage)).sum(),
                writers: run.writers.values().fold(0.0, |sum, log| sum + total(&log.usage)),
            }
        };
        let cores_busy = by_role(&|usage| usage.cpu.as_secs_f64() / phase.seconds());
        let batches = run
            .attempts()
            .filter(|&(_, of, one)| of == phase && phase.covers(one.done) && one.held().is_some());
        let batches = batches.fold(0.0, |sum, (rank, _, one)| sum + run.batches_in(rank, one));
        let delivered_per_s = batches / phase.seconds();
        let mean = |figure: fn(&Held) -> u64| {
            done.iter().map(|held| figure(held) as f64).sum::<f64>() / batches
        };
        let ms_a_batch = |cores: f64| 1e3 * cores / delivered_per_s;
        let digest = mean(|held| held.digest_cpu.as_micros() as u64) / 1e3;
        let steps = run.conductor.steps.get(index).filter(|_| phase.kind.has_barrier());
        Self {
            phase: phase.kind,
            from_s: phase.measured_from.seconds(),
            seconds: phase.seconds(),
            due_per_s: phase.rate,
            delivered_per_s,
            steps_per_s: steps.map(|&steps| steps as f64 / phase.seconds()),
            trainers: Trainers::new(run, index),
            failed: due().filter(|attempt| matches!(attempt.outcome, Outcome::Failed)).count(),
            skipped: due().filter(|attempt| matches!(attempt.outcome, Outcome::Skipped)).count(),
            wait_ms: Spread::of(
                due().filter(|one| one.held().is_some()).map(|one| one.done - one.due),
            ),
            lag_ms: Spread::of(done.iter().map(|held| held.lag)),
            per_batch: (!done.is_empty()).then(|| PerBatch {
                nodes: mean(|held| held.nodes),
                edges: mean(|held| held.edges),
                cpu_s: cores_busy.total() / delivered_per_s,
                cpu_ms: Cpu {
                    trainers: (ms_a_batch(cores_busy.trainers) - digest).max(0.0),
                    servers: cores_busy.servers.map(ms_a_batch),
                    digest,
                    writers: ms_a_batch(cores_busy.writers),
                },
                bytes: mean(|held| held.bytes_received + held.bytes_sent),
                bytes_sent: mean(|held| held.bytes_sent),
                calls: mean(|held| held.calls),
                disk_reads: mean(|held| held.disk_reads),
                hedges: mean(|held| held.hedges),
                cache_hits: mean(|held| held.rows_from_cache) / mean(|held| held.nodes),
            }),
            busiest_server_over_mean: busiest_over_mean(&logs, run.conductor.servers),
            cores_busy,
            memory_gb: by_role(&|usage| usage.memory_bytes as f64 / 1e9),
            writes: run.plan().writes.map(|writes| WriteReport::new(run, phase, writes)),
            scoring: phase.kind.has_scoring().then(|| ScoringReport::new(run, phase)),
        }
    }
}

impl ScoringReport {
    fn new(run: &Run, phase: &Phase) -> Self {
        let due = || run.scorers.values().flatten().flatten().filter(|it| phase.covers(it.due));
        let waits = || due().filter_map(|it| it.took);
        Self {
            scored_per_s: waits().count() as f64 / phase.seconds(),
            failed: due().count() - waits().count(),
            wait_ms: Spread::of(waits()),
        }
    }
}

impl ByRole {
    pub(super) fn total(&self) -> f64 {
        self.servers.unwrap_or(0.0) + self.trainers + self.writers
    }
}

fn busiest_over_mean(logs: &[&TrainerPhase], servers: u32) -> Option<f64> {
    let mut sent = BTreeMap::<u32, f64>::new();
    for (&server, &bytes) in logs.iter().flat_map(|log| &log.bytes_by_server) {
        *sent.entry(server).or_default() += bytes as f64;
    }
    let busiest = sent.values().copied().reduce(f64::max)?;
    Some(busiest * f64::from(servers) / sent.values().sum::<f64>())
}

impl WriteReport {
    fn new(run: &Run, phase: &Phase, writes: Writes) -> Self {
        let due = || run.acks().filter(|ack| phase.covers(ack.due));
        let acknowledged_per_s =
            run.acks().filter(|ack| phase.covers(ack.done)).count() as f64 / phase.seconds();
        let elapsed = phase.ends - run.conductor.phases[0].begins;
        let places = 0..(elapsed.as_secs_f64() * f64::from(writes.per_second)).ceil() as u64;
        let were_due = places.filter(|&place| run.plan().due(writes, place) < elapsed).count();
        let backlog =
            were_due.saturating_sub(run.acks().filter(|ack| ack.done < phase.ends).count());

        let first_held = first_held(run);
        let readable = |epoch: u64, acknowledged: Moment| -> Option<Duration> {
            first_held.range(epoch..).next().map(|(_, &held)| held - acknowledged)
        };
        Self {
            acknowledged_per_s,
            edges_per_s: acknowledged_per_s * f64::from(writes.mix.edges),
            backlog_s: backlog as f64 / f64::from(writes.per_second),
            acknowledgement_ms: Spread::of(due().map(|ack| ack.done - ack.due)),
            readable_ms: Spread::of(due().filter_map(|ack| readable(ack.epoch, ack.done)))
                .filter(|_| !matches!(phase.kind, PhaseKind::Writes | PhaseKind::Scoring)),
        }
    }
}

/// For each epoch that some batch was read at, the first moment at which any trainer had a batch of
/// that epoch or a later one.
fn first_held(run: &Run) -> BTreeMap<u64, Moment> {
    let mut batches: Vec<_> =
        run.attempts().filter_map(|(.., one)| Some((one.done, one.held()?.epoch))).collect();
    batches.sort_unstable();
    let mut first = BTreeMap::new();
    for (done, epoch) in batches {
        if first.last_key_value().is_none_or(|(&newest, _)| epoch > newest) {
            first.insert(epoch, done);
        }
    }
    first
}
