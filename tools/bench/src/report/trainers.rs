//! The slowest trainer of a phase, beside the mean of all.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::Moment;
use crate::logs::{Attempt, Run};

#[derive(Clone, Debug, Serialize)]
pub(super) struct Trainers {
    /// The trainer that needed the most time for each seed.
    pub(super) slowest_rank: u32,
    pub(super) slowest: Pace,
    pub(super) mean: Pace,
    /// Each trainer's figures, in order of rank.
    each: Vec<Pace>,
}

/// One trainer's figures, over the batches that it got while the phase was measured.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Pace {
    batches_per_s: f64,
    /// The mean number of seeds in a batch.
    seeds: f64,
    /// The mean time from asking for a batch until it had arrived.
    fetch_ms: f64,
    /// With a barrier: how long it waited in each step for its own batch, and then for the others.
    waited_for_batch_ms: Option<f64>,
    waited_for_others_ms: Option<f64>,
}

impl Trainers {
    /// The figures for the run's phase with this index. Returns `None` if some trainer asked for no
    /// batch in it.
    pub(super) fn new(run: &Run, index: usize) -> Option<Self> {
        let phase = &run.conductor.phases[index];
        let in_order = run.trainers.values().map(|trainer| {
            let mut attempts = Vec::from_iter(&trainer.phases.get(index)?.attempts);
            attempts.sort_by_key(|attempt| (attempt.number, attempt.asked));
            Some((trainer.rank, attempts))
        });
        let trainers: Vec<(u32, Vec<&Attempt>)> = in_order.flatten().collect();
        if trainers.iter().any(|(_, attempts)| attempts.is_empty()) {
            return None;
        }
        let meetings = if phase.kind.has_barrier() { meetings(&trainers) } else { Vec::new() };

        let pace = |(rank, attempts): &(u32, Vec<&Attempt>)| {
            let held = || attempts.iter().filter(|it| it.held().is_some() && phase.covers(it.done));
            let steps = || {
                let steps = meetings.windows(2).zip(&attempts[1..]);
                steps.filter(|(met, _)| phase.covers(met[1]))
            };
            Pace {
                batches_per_s: held().map(|it| run.batches_in(*rank, it)).sum::<f64>()
                    / phase.seconds(),
                seeds: mean(held().map(|it| run.seeds_in(*rank, it).into())).unwrap_or(0.0),
                fetch_ms: mean(held().map(|it| ms(it.done - it.asked))).unwrap_or(0.0),
                waited_for_batch_ms: mean(steps().map(|(met, it)| ms(it.done - met[0]))),
                waited_for_others_ms: mean(
                    steps().map(|(met, it)| ms(met[1] - it.done.max(met[0]))),
                ),
            }
        };
        let each: Vec<Pace> = trainers.iter().map(pace).collect();
        let speed = |at: usize| each[at].seeds / each[at].fetch_ms.max(f64::MIN_POSITIVE);
        let slowest = (0..each.len()).min_by(|&a, &b| speed(a).total_cmp(&speed(b)))?;
        let of_all = |figure: fn(&Pace) -> Option<f64>| mean(each.iter().filter_map(figure));
        let mean = Pace {
            batches_per_s: of_all(|it| Some(it.batches_per_s))?,
            seeds: of_all(|it| Some(it.seeds))?,
            fetch_ms: of_all(|it| Some(it.fetch_ms))?,
            waited_for_batch_ms: of_all(|it| it.waited_for_batch_ms),
            waited_for_others_ms: of_all(|it| it.waited_for_others_ms),
        };
        Some(Self { slowest_rank: trainers[slowest].0, slowest: each[slowest], mean, each })
    }
}

/// When all trainers had completed each step.
fn meetings(trainers: &[(u32, Vec<&Attempt>)]) -> Vec<Moment> {
    let steps = trainers.iter().map(|(_, attempts)| attempts.len()).min().unwrap_or(0);
    let mut met = Moment(0);
    let meet = |step: usize| {
        met = trainers.iter().map(|(_, attempts)| attempts[step].done).fold(met, Moment::max);
        met
    };
    (0..steps).map(meet).collect()
}

fn mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0_u32), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { batches_per_s, seeds, fetch_ms, .. } = self;
        write!(f, "{batches_per_s:.2} batches/s, {seeds:.0} seeds in {fetch_ms:.0} ms")?;
        if let Some((own, others)) = self.waited_for_batch_ms.zip(self.waited_for_others_ms) {
            write!(f, ", waited {own:.0} ms for its batch and {others:.0} ms for the others")?;
        }
        Ok(())
    }
}
