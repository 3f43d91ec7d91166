//! Learns which workers are slow, from the stages so far.

/// A stage counts this much less with each later one in which the worker has tasks, or in which it has none. So a worker
/// that was left out is tried again in the end.
const FADING: f64 = 0.6;
const IDLE_FADING: f64 = 0.95;
/// Every worker is taken to have kept the usual pace for this long besides, so that short stages prove nothing.
const PRIOR_SECONDS: f64 = 0.25;

/// What some tasks take on one worker.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// The sum of their [costs](shoal_partition::Chore::cost), and the greatest.
    sum: f64,
    most: f64,
}

impl Load {
    pub fn with(self, cost: f64) -> Self {
        Self { sum: self.sum + cost, most: self.most.max(cost) }
    }

    /// The time on so many cores, in units of the usual task's. A task uses one core.
    pub fn time(self, cores: usize) -> f64 {
        self.most.max(self.sum / cores as f64)
    }
}

/// For each worker, the seconds that it has taken lately, and those that the median worker would have taken for that work.
pub(super) struct Paces(Vec<[f64; 2]>);

impl Paces {
    pub fn new(workers: usize) -> Self {
        Self(vec![[0.0; 2]; workers])
    }

    /// The time that each worker needs, if the usual one needs 1. Nobody counts as faster, so that chance moves nothing.
    pub fn all(&self) -> Vec<f64> {
        let pace = |[taken, due]: &[f64; 2]| (taken + PRIOR_SECONDS) / (due + PRIOR_SECONDS);
        self.0.iter().map(|it| pace(it).max(1.0)).collect()
    }

    /// Takes in a stage. For each worker it has the seconds that it was busy, and the [time](Load::time) of its work.
    pub fn learn(&mut self, stage: &[(f64, f64)]) {
        let mut rates = Vec::from_iter(stage.iter().filter(|it| it.1 > 0.0).map(|it| it.0 / it.1));
        rates.sort_by(f64::total_cmp);
        let Some(usual) = rates.get(rates.len().saturating_sub(1) / 2) else { return };
        for ([taken, due], &(seconds, work)) in self.0.iter_mut().zip(stage) {
            let fading = if seconds > 0.0 { FADING } else { IDLE_FADING };
            (*taken, *due) = (*taken * fading + seconds, *due * fading + work * usual);
        }
    }
}
