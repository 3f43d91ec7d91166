//! Recomputes every logged batch with the oracle.
//!
//! The oracle is built from the graph's generator and from every write that was acknowledged since the
//! import, including those of earlier runs. So a run can be checked only together with the logs of
//! those before it. The work can be split over several machines, each of which checks a [`Share`] of
//! the batches and saves its verdict among the logs. Or only a random sample of the batches is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use shoal_balance::Piece;
use shoal_types::Dtype;
use shoal_workload::{Graph, Seeds};

use crate::logs::{Log, Run, Verdict};
use crate::plan::BATCH_SIZE;
use crate::recompute::{Case, Written, recompute};
use crate::share::Share;

impl Run {
    /// A set of verdicts that together cover every share, or `None` if some share has not been checked. Of
    /// several sets it is one that found a wrong batch, or else the one that checked the most.
    pub(crate) fn full_verdict(&self) -> Option<Vec<&Verdict>> {
        let all_of =
            |count| (0..count).map(|index| self.verdicts.get(&Share { count, index })).collect();
        self.verdicts.keys().filter_map(|share| all_of(share.count)).max_by_key(
            |set: &Vec<&Verdict>| {
                (set.iter().any(|it| it.wrong > 0), set.iter().map(|it| it.checked).sum::<u64>())
            },
        )
    }

    /// Whether `share` has been checked whole, or by a `sample` of this size. A check that found a wrong batch is
    /// final, so that another sample cannot hide it.
    fn is_checked(&self, share: Share, sample: Option<u64>) -> bool {
        let suffices = |it: &Verdict| {
            it.left_out == 0 || it.wrong > 0 || sample.is_some_and(|size| it.checked >= size)
        };
        self.verdicts.get(&share).is_some_and(suffices)
            || self.full_verdict().is_some_and(|set| set.into_iter().all(suffices))
    }

    /// Says how many logs of a role there are, if some are missing.
    pub(crate) fn missing_logs(&self) -> Option<String> {
        let (trainers, writers) = (self.plan().trainers, self.plan().writers());
        let found = (self.trainers.len() as u32, self.writers.len() as u32);
        let (scorers, scored) = (self.plan().scorers(), self.scorers.len() as u32);
        if scored != scorers {
            return Some(format!("there are logs of {scored} of {scorers} scorers"));
        }
        (found != (trainers, writers)).then(|| {
            format!(
                "there are logs of {} of {trainers} trainers and {} of {writers} writers",
                found.0, found.1
            )
        })
    }
}

/// Checks `share` of each run that has not been checked, and saves the verdicts in `logs`. With a `sample`, it
/// checks only so many batches of each.
pub fn check(runs: &mut [Run], share: Share, sample: Option<u64>, logs: &Path) -> Result<()> {
    let wanted = |run: &Run| {
        run.writers.len() as u32 == run.plan().writers()
            && !run.trainers.is_empty()
            && !run.is_checked(share, sample)
    };
    let kind = |run: &Run| (run.conductor.graph, run.plan().dtype as usize);
    let kinds: BTreeSet<_> = runs.iter().filter(|run| wanted(run)).map(kind).collect();
    for (import, dtype) in kinds {
        let dtype = Dtype::ALL[dtype];
        let mut runs: Vec<&mut Run> =
            runs.iter_mut().filter(|run| run.conductor.graph == import).collect();
        let graph = Graph::new(runs[0].plan().spec)?;
        eprintln!("check: building the oracle");
        let (writes, plan) = (acknowledged(&runs)?, runs[0].plan().clone());
        runs.retain(|run| wanted(run) && run.plan().dtype == dtype);
        let (mut cases, mut left_out) = (Vec::new(), Vec::new());
        for (index, run) in runs.iter().enumerate() {
            let all = cases_of(run, index, share, &graph)?;
            let size = sample.map_or(all.len(), |size| all.len().min(size as usize));
            left_out.push((all.len() - size) as u64);
            // The generator is seeded by the system, so nothing in the run can foresee the sample.
            cases.extend(fastrand::choose_multiple(all, size));
        }
        // Payments are small, so the first share checks them all.
        let scored = runs.iter().enumerate().filter(|_| share.index == 0);
        let scores = Vec::from_iter(scored.flat_map(|(index, run)| {
            run.scorers.values().flatten().flatten().map(move |score| (index, score))
        }));
        let wrong = recompute(&graph, &plan, dtype, &writes, &mut cases, &scores)?;
        for (index, run) in runs.into_iter().enumerate() {
            let mut own = wrong.iter().filter(|(run, _)| *run == index).map(|(_, what)| what);
            let checked = cases.iter().filter(|case| case.run == index).count() as u64;
            let verdict = Verdict {
                share,
                checked,
                left_out: left_out[index],
                wrong: own.clone().count() as u64,
                first_wrong: own.next().cloned(),
            };
            Log::Verdict(verdict.clone()).save(run.plan().run, logs)?;
            run.verdicts.insert(share, verdict);
        }
    }
    Ok(())
}

/// The acknowledged writes of all the runs, in the order in which they were committed.
pub(crate) fn acknowledged(runs: &[&mut Run]) -> Result<Vec<Written>> {
    let mut writes = Vec::new();
    for run in runs {
        let streams = run.plan().streams();
        for log in run.streams() {
            let stream =
                *streams.get(log.stream).context("a writer's log does not fit its plan")?;
            writes.extend(log.acks.iter().zip(0..).map(|(&ack, number)| Written {
                ack,
                stream,
                feed: run.plan().feeds().map(|_| log.stream),
                number,
                place: run.plan().earlier_writes()
                    + number * streams.len() as u64
                    + log.stream as u64,
            }));
        }
    }
    // The sort is stable, so the writes that a feed sent in one call stay in order.
    writes.sort_by_key(|write| write.ack.position);
    for pair in writes.windows(2) {
        let (earlier, later) = (pair[0].ack, pair[1].ack);
        let is_one_call = pair[0].feed.is_some()
            && (pair[0].stream, earlier.done) == (pair[1].stream, later.done);
        ensure!(
            (earlier.position < later.position || is_one_call) && earlier.epoch <= later.epoch,
            "the cluster acknowledged writes out of order: {earlier:?} and {later:?}"
        );
    }
    ensure!(
        writes.first().is_none_or(|write| write.ack.epoch > 1),
        "a write was acknowledged in the import's epoch"
    );

    Ok(writes)
}

/// The batches that `share` must check, of the run with this `index`. A share takes batches of
/// consecutive epochs, so that for a graph with a window, the oracle is needed only at those epochs.
fn cases_of(run: &Run, index: usize, share: Share, graph: &Graph) -> Result<Vec<Case>> {
    let mut seeds = BTreeMap::new();
    for (&rank, trainer) in &run.trainers {
        let own = Seeds::new(graph, &trainer.pool, BATCH_SIZE, run.plan().trainer_key(rank));
        seeds.insert(rank, Arc::new(own.context("a trainer's log does not fit its plan")?));
    }
    let cases = run.attempts().filter_map(|(rank, phase, attempt)| {
        let (held, number) = (attempt.held()?.clone(), attempt.number);
        let whole = [Piece { of: rank, seeds: 0..phase.seeds() }];
        // In a balanced phase, a batch may have seeds of other trainers. If one of those left no log,
        // its seeds cannot be generated again, and the batch is skipped.
        let pieces = run.pieces(rank, attempt).unwrap_or(&whole).iter();
        let pieces = pieces.map(|piece| Some((seeds.get(&piece.of)?.clone(), piece.seeds.clone())));
        Some(Case {
            run: index,
            fanouts: run.plan().fanouts(),
            timed: run.plan().timed,
            rank,
            number,
            time_seed: seeds[&rank].seed(number),
            pieces: pieces.collect::<Option<_>>()?,
            held,
        })
    });
    let mut cases: Vec<_> = cases.collect();
    cases.sort_by_key(|case| (case.held.epoch, case.rank, case.number));
    Ok(cases.drain(share.of(cases.len())).collect())
}
