//! Recomputing every logged batch.
//!
//! Runs against the same import share one oracle, made from the generator and from the acknowledged
//! writes of all of them, so a run can be checked only with the logs of those before it. Each machine
//! of several can take a [`Share`] of the batches, and leave its verdicts among the logs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shoal_oracle::{History, Oracle, Write, rounded};
use shoal_types::Dtype;
use shoal_workload::{Graph, Seeds};

use crate::logs::{Log, Run, Verdict};
use crate::plan::{BATCH_SIZE, FANOUTS};

/// Writes that are made again at once, on all cores, before they are applied in order.
const WRITES_AT_ONCE: usize = 256;

/// One of several equal parts of a run's batches, written as `2/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// How many parts there are.
    pub count: u32,
    /// Which this is, from zero.
    pub index: u32,
}

impl Share {
    /// Every batch.
    pub const ALL: Self = Self { count: 1, index: 0 };
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers =
            text.split_once('/').and_then(|(nth, count)| nth.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((nth, count)) if (1..=count).contains(&nth) => Ok(Self { count, index: nth - 1 }),
            _ => bail!("write a share as 1/8, 2/8 and so on up to 8/8"),
        }
    }
}

impl Run {
    /// Verdicts that together cover every batch, if there are such.
    pub(crate) fn full_verdict(&self) -> Option<Vec<&Verdict>> {
        let all_of =
            |count| (0..count).map(|index| self.verdicts.get(&Share { count, index })).collect();
        self.verdicts.keys().find_map(|share| all_of(share.count))
    }

    /// Why the logs of this run cannot be all that it left, if they cannot.
    pub(crate) fn missing_logs(&self) -> Option<String> {
        let (trainers, writers) = (self.plan().trainers, self.plan().writers());
        let found = (self.trainers.len() as u32, self.writers.len() as u32);
        (found != (trainers, writers)).then(|| {
            format!(
                "there are logs of {} of {trainers} trainers and {} of {writers} writers",
                found.0, found.1
            )
        })
    }
}

/// Checks `share` of each run that has not been checked, and saves the verdicts in `logs`.
pub fn check(runs: &mut [Run], share: Share, logs: &Path) -> Result<()> {
    let wanted = |run: &Run| {
        run.writers.len() as u32 == run.plan().writers()
            && !run.trainers.is_empty()
            && run.full_verdict().is_none()
            && !run.verdicts.contains_key(&share)
    };
    let kind = |run: &Run| (run.conductor.graph, run.plan().dtype as usize);
    let kinds: BTreeSet<_> = runs.iter().filter(|run| wanted(run)).map(kind).collect();
    for (import, dtype) in kinds {
        let dtype = Dtype::ALL[dtype];
        let mut runs: Vec<&mut Run> =
            runs.iter_mut().filter(|run| run.conductor.graph == import).collect();
        let graph = Graph::new(runs[0].plan().spec)?;
        eprintln!("check: building the oracle");
        let oracle = Oracle::new(history(&graph, &runs, dtype)?);
        for run in runs.iter_mut().filter(|run| wanted(run) && run.plan().dtype == dtype) {
            let verdict = judge(run, share, &graph, &oracle)?;
            Log::Verdict(verdict.clone()).save(run.plan().run, logs)?;
            run.verdicts.insert(share, verdict);
        }
    }
    Ok(())
}

fn history(graph: &Graph, runs: &[&mut Run], dtype: Dtype) -> Result<History> {
    let mut writes = Vec::new();
    for run in runs {
        let streams = run.plan().streams();
        for log in run.streams() {
            let stream =
                *streams.get(log.stream).context("a writer's log does not fit its plan")?;
            writes.extend(log.acks.iter().zip(0..).map(|(&ack, number)| (ack, stream, number)));
        }
    }
    writes.sort_by_key(|(ack, ..)| ack.position);
    for pair in writes.windows(2) {
        let (earlier, later) = (pair[0].0, pair[1].0);
        ensure!(
            earlier.position < later.position && earlier.epoch <= later.epoch,
            "the cluster acknowledged writes out of order: {earlier:?} and {later:?}"
        );
    }
    ensure!(
        writes.first().is_none_or(|(ack, ..)| ack.epoch > 1),
        "a write was acknowledged in the import's epoch"
    );

    let mut history = History::generated_as(graph, dtype);
    for chunk in writes.chunks(WRITES_AT_ONCE) {
        let made = chunk.par_iter().map(|(ack, stream, number)| {
            let write = stream.write(graph, *number);
            (ack, rounded(write.rows(graph), dtype), write)
        });
        for (ack, x, write) in made.collect::<Vec<_>>() {
            history
                .apply(
                    ack.epoch,
                    &Write { src: &write.src, dst: &write.dst, ids: &write.ids, x: &x },
                )
                .with_context(|| {
                    format!("write {} was put before one acknowledged earlier", write.key)
                })?;
        }
    }
    Ok(history)
}

fn judge(run: &Run, share: Share, graph: &Graph, oracle: &Oracle) -> Result<Verdict> {
    let mut seeds = BTreeMap::new();
    for (&rank, trainer) in &run.trainers {
        let own = Seeds::new(graph, &trainer.pool, BATCH_SIZE, run.plan().trainer_key(rank));
        seeds.insert(rank, own.context("a trainer's log does not fit its plan")?);
    }
    let held = run
        .attempts()
        .filter_map(|(rank, phase, one)| Some((rank, phase, one.number, one.held()?)));
    let batches: Vec<_> = held.skip(share.index as usize).step_by(share.count as usize).collect();

    eprintln!("check: recomputing {} batches of {}", batches.len(), run.plan().label);
    let style = ProgressStyle::with_template("{bar:40} {pos}/{len}, {eta} left")?;
    let bar = ProgressBar::new(batches.len() as u64).with_style(style);
    let wrong = batches.par_iter().filter_map(|&(rank, phase, number, held)| {
        let mut ids = seeds[&rank].ids(graph, number);
        ids.truncate(phase.seeds());
        let right = oracle.sample(held.epoch, &ids, &FANOUTS, held.seed);
        bar.inc(1);
        let difference = match right {
            Ok(right) if right.digest().0 == held.digest => return None,
            Ok(right) => format!(
                "it has {} nodes and {} edges, and should have {} and {}",
                held.nodes,
                held.edges,
                right.n_id.len(),
                right.edge_index.len() / 2
            ),
            Err(unknown) => unknown.to_string(),
        };
        Some(format!("batch {number} of trainer {rank}, at epoch {}: {difference}", held.epoch))
    });
    let wrong: Vec<String> = wrong.collect();
    bar.finish_and_clear();
    Ok(Verdict {
        share,
        checked: batches.len() as u64,
        wrong: wrong.len() as u64,
        first_wrong: wrong.into_iter().next(),
    })
}
