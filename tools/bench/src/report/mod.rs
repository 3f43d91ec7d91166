//! From a run's logs to its figures. The names of the fields are the keys of the JSON.

mod flaws;
mod phase;
mod spread;
mod summary;
mod trainers;

use std::io::Write;

use phase::PhaseReport;
use serde::Serialize;
use shoal_workload::Shape;
use spread::Spread;

use crate::logs::{Held, Machine, Messages, Outcome, Run};
use crate::{PhaseKind, SeedKind, Size};

/// All that is reported of one run. It displays as a summary, and serializes in full.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    label: String,
    commit: String,
    began_unix_s: f64,
    graph: Shape,
    /// Which of the benchmark's standard sizes the graph has, if any.
    size: Option<Size>,
    nodes: u64,
    edges: u64,
    dim: u32,
    seed: u64,
    timed: Option<crate::Timed>,
    typed: bool,
    servers: u32,
    partitions: u32,
    trainers: u32,
    python: bool,
    writers: u32,
    seeds: SeedKind,
    feeds: Option<FeedsReport>,
    same_host: bool,
    tls: bool,
    dtype: shoal_types::Dtype,
    stored_dtype: shoal_types::Dtype,
    cache_bytes: u64,
    cache_pool: u32,
    machines: Vec<Machine>,

    /// The headline throughput, and the figures reported with it. Each is `None` if the run has
    /// flaws.
    batches_per_s: Option<f64>,
    /// The nodes in those batches, by which variants whose batches differ in size can be compared.
    nodes_per_s: Option<f64>,
    /// What one of those batches cost the trainers and the servers, without the benchmark's digest.
    cpu_ms_a_batch: Option<f64>,
    /// The bytes over sockets for one of them, in millions.
    mb_a_batch: Option<f64>,
    /// How long they took, and how long the writes beside them did.
    full_load_wait_ms: Option<Spread>,
    full_load_write_ms: Option<Spread>,
    steps_per_s: Option<f64>,
    wait_ms: Option<Spread>,
    /// The reasons for which the run is invalid.
    pub flaws: Vec<String>,

    /// This and the following counts cover all phases, warm-up included.
    batches: u64,
    batches_checked: u64,
    /// Whether the checked batches are only a random sample.
    check_is_sample: bool,
    batches_wrong: u64,
    read_errors: u64,
    read_error_messages: Messages,
    write_errors: u64,
    /// The written edges and rows whose times were before the graph's clock.
    late_records: u64,
    phases: Vec<PhaseReport>,
}

/// How far the last feed stayed behind, and for how long it stopped.
#[derive(Clone, Copy, Debug, Serialize)]
struct FeedsReport {
    lag_s: f64,
    stop_s: f64,
}

impl Report {
    /// The report of a run, which has a headline throughput only if the run has been
    /// [checked](crate::check()).
    pub fn new(run: &Run) -> Self {
        let (plan, conductor) = (run.plan(), &run.conductor);
        let phases: Vec<_> =
            (0..conductor.phases.len()).map(|index| PhaseReport::new(run, index)).collect();
        let flaws = flaws::of(run, &phases);
        let first = |kind| phases.iter().find(|phase| phase.phase == kind && flaws.is_empty());
        let full_load = first(PhaseKind::Throughput);
        let per_batch = full_load.and_then(|phase| phase.per_batch.as_ref());
        let verdicts = run.full_verdict().unwrap_or_default();
        let outcomes = || run.attempts().map(|(.., attempt)| &attempt.outcome);
        let mut read_error_messages = Messages::default();
        for log in run.trainers.values().flat_map(|trainer| &trainer.phases) {
            log.errors.0.iter().for_each(|message| read_error_messages.note(message));
        }
        Self {
            label: plan.label.clone(),
            commit: plan.commit.clone(),
            began_unix_s: conductor.began_unix.as_secs_f64(),
            graph: plan.spec.shape,
            size: Size::of(&plan.spec),
            nodes: plan.spec.nodes,
            edges: plan.spec.edges,
            dim: plan.spec.dim,
            seed: plan.spec.seed,
            timed: plan.timed,
            typed: plan.typed,
            servers: conductor.servers,
            partitions: conductor.partitions,
            trainers: plan.trainers,
            python: plan.python.is_some(),
            writers: plan.writers(),
            seeds: plan.seeds,
            feeds: plan.feeds().map(|it| FeedsReport {
                lag_s: it.lag.as_secs_f64(),
                stop_s: it.stop.as_secs_f64(),
            }),
            same_host: plan.same_host,
            tls: conductor.tls,
            dtype: plan.dtype,
            stored_dtype: plan.stored_dtype(),
            cache_bytes: plan.cache_bytes(),
            cache_pool: plan.cache_pool,
            machines: conductor.machines.clone(),
            batches_per_s: full_load.map(|phase| phase.delivered_per_s),
            nodes_per_s: full_load
                .zip(per_batch)
                .map(|(phase, batch)| phase.delivered_per_s * batch.nodes),
            cpu_ms_a_batch: per_batch.and_then(|batch| batch.cpu_ms.of_service()),
            mb_a_batch: per_batch.map(|batch| batch.bytes / 1e6),
            full_load_wait_ms: full_load.and_then(|phase| phase.wait_ms),
            full_load_write_ms: full_load
                .and_then(|phase| phase.writes.as_ref()?.acknowledgement_ms),
            steps_per_s: first(PhaseKind::Barrier)
                .or(first(PhaseKind::Balanced))
                .and_then(|phase| phase.steps_per_s),
            wait_ms: first(PhaseKind::Waits).and_then(|phase| phase.wait_ms),
            batches: outcomes().filter(|outcome| matches!(outcome, Outcome::Held(_))).count()
                as u64,
            batches_checked: verdicts.iter().map(|verdict| verdict.checked).sum(),
            check_is_sample: verdicts.iter().any(|verdict| verdict.left_out > 0),
            batches_wrong: verdicts.iter().map(|verdict| verdict.wrong).sum(),
            read_errors: outcomes().filter(|outcome| matches!(outcome, Outcome::Failed)).count()
                as u64,
            read_error_messages,
            write_errors: run.streams().map(|stream| stream.errors).sum(),
            late_records: run.streams().map(|stream| stream.late).sum(),
            flaws,
            phases,
        }
    }
}

/// Writes a line of CSV for each batch and write, for plotting waits through a fault.
pub fn timeline(run: &Run, mut out: impl Write) -> std::io::Result<()> {
    writeln!(
        out,
        "what,trainer,due_s,done_s,outcome,epoch,nodes,edges,bytes,calls,hedges,rows_from_cache"
    )?;
    for (rank, phase, attempt) in run.attempts() {
        let what = if attempt.done < phase.measured_from {
            "warm-up".to_owned()
        } else {
            phase.kind.to_string()
        };
        let outcome = match &attempt.outcome {
            Outcome::Held(
                held @ Held { epoch, nodes, edges, calls, hedges, rows_from_cache, .. },
            ) => {
                let bytes = held.bytes_received + held.bytes_sent;
                format!("ok,{epoch},{nodes},{edges},{bytes},{calls},{hedges},{rows_from_cache}")
            }
            Outcome::Failed => "failed,,,,,,,".to_owned(),
            Outcome::Skipped => "skipped,,,,,,,".to_owned(),
        };
        writeln!(
            out,
            "{what},{rank},{:.4},{:.4},{outcome}",
            attempt.due.seconds(),
            attempt.done.seconds()
        )?;
    }
    for ack in run.acks() {
        writeln!(
            out,
            "write,,{:.4},{:.4},ok,{},,,,,,",
            ack.due.seconds(),
            ack.done.seconds(),
            ack.epoch
        )?;
    }
    out.flush()
}
