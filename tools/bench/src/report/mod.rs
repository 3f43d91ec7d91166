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
    same_host: bool,
    dtype: shoal_types::Dtype,
    cache_bytes: u64,
    cache_pool: u32,
    machines: Vec<Machine>,

    /// The headline throughput, and the figures reported with it. Each is `None` if the run has
    /// flaws.
    batches_per_s: Option<f64>,
    /// The nodes in those batches, by which variants whose batches differ in size can be compared.
    nodes_per_s: Option<f64>,
    steps_per_s: Option<f64>,
    wait_ms: Option<Spread>,
    /// The reasons for which the run is invalid.
    pub flaws: Vec<String>,

    /// This and the following counts cover all phases, warm-up included.
    batches: u64,
    batches_checked: u64,
    batches_wrong: u64,
    read_errors: u64,
    read_error_messages: Messages,
    write_errors: u64,
    phases: Vec<PhaseReport>,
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
            same_host: plan.same_host,
            dtype: plan.dtype,
            cache_bytes: plan.cache_bytes(),
            cache_pool: plan.cache_pool,
            machines: conductor.machines.clone(),
            batches_per_s: first(PhaseKind::Throughput).map(|phase| phase.delivered_per_s),
            nodes_per_s: first(PhaseKind::Throughput)
                .and_then(|it| Some(it.delivered_per_s * it.per_batch.as_ref()?.nodes)),
            steps_per_s: first(PhaseKind::Barrier)
                .or(first(PhaseKind::Balanced))
                .and_then(|phase| phase.steps_per_s),
            wait_ms: first(PhaseKind::Waits).and_then(|phase| phase.wait_ms),
            batches: outcomes().filter(|outcome| matches!(outcome, Outcome::Held(_))).count()
                as u64,
            batches_checked: verdicts.iter().map(|verdict| verdict.checked).sum(),
            batches_wrong: verdicts.iter().map(|verdict| verdict.wrong).sum(),
            read_errors: outcomes().filter(|outcome| matches!(outcome, Outcome::Failed)).count()
                as u64,
            read_error_messages,
            write_errors: run.streams().map(|stream| stream.errors).sum(),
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
