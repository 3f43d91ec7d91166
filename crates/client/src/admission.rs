//! Keeping one process's large batches from drowning each other.
//!
//! More batches in flight than a process has cores to receive only lengthen every queue between it and
//! the servers, where writes wait too. And under overload, batches start with less and less of their
//! time left, do most of their work and are thrown away. The cheapest place to stop both is before the
//! first call: a batch waits here for its turn, and is refused once it would be late anyway.

use std::num::NonZero;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use shoal_protocol::Error;

use crate::options::Deadline;
use crate::process::lock;

/// Batches of fewer nodes are never held back.
const LARGE_BATCH: usize = 20_000;
/// A batch needs this many deviations more time than the mean to be let in.
const DEVIATIONS: f32 = 4.0;
/// The weight of one batch in the moving averages.
const GAIN: f32 = 0.125;

/// One process's large batches.
pub struct Admission {
    state: Mutex<State>,
    freed: Condvar,
    max_in_flight: usize,
}

#[derive(Default)]
struct State {
    in_flight: usize,
    /// That of the last large batch. One of another shape starts the averages afresh.
    shape: Option<u64>,
    mean_s: f32,
    deviation_s: f32,
}

/// A batch that was let in, until it is dropped.
pub struct Admitted<'a> {
    admission: &'a Admission,
    shape: u64,
    counted: bool,
    began: Instant,
}

impl Default for Admission {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { state: Mutex::default(), freed: Condvar::new(), max_in_flight: cores + 1 }
    }
}

impl Admission {
    /// `shape` is the same for batches that should take about as long.
    pub fn admit(&self, shape: u64, deadline: &Deadline) -> Result<Admitted<'_>, Error> {
        loop {
            let mut state = lock(&self.state);
            let counted = state.shape == Some(shape);
            let needed = Duration::from_secs_f32(state.mean_s + DEVIATIONS * state.deviation_s);
            // What was learnt during a fault must not refuse a batch that has most of the usual time.
            let late = deadline.left() <= needed.min(deadline.usual / 2);
            let full = state.in_flight >= self.max_in_flight;
            if counted && late && state.in_flight > 0 {
                return Err(Error::unavailable(format!(
                    "overloaded: a batch may take {needed:.1?} while others are in flight, and this \
                     one has {:.1?} left: ask for fewer at a time, or allow each longer",
                    deadline.left()
                )));
            }
            if !(counted && full) {
                state.in_flight += usize::from(counted);
                return Ok(Admitted { admission: self, shape, counted, began: Instant::now() });
            }
            let wait = Deadline::TICK.min(deadline.left());
            drop(self.freed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner));
            deadline.check_interrupted()?;
        }
    }
}

impl Admitted<'_> {
    /// The batch came, with so many nodes.
    pub fn delivered(self, nodes: usize) {
        if nodes < LARGE_BATCH {
            return;
        }
        let (mut state, took_s) = (lock(&self.admission.state), self.began.elapsed().as_secs_f32());
        if state.shape.replace(self.shape) != Some(self.shape) {
            (state.mean_s, state.deviation_s) = (took_s, 0.0);
        }
        state.deviation_s += GAIN * ((took_s - state.mean_s).abs() - state.deviation_s);
        state.mean_s += GAIN * (took_s - state.mean_s);
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        if self.counted {
            lock(&self.admission.state).in_flight -= 1;
            self.admission.freed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Call, Options};

    const SHAPE: u64 = 7;

    fn within(timeout: Duration) -> Deadline<'static> {
        let options = Options { timeout: Duration::from_secs(600), ..Options::default() };
        Deadline::new(&Call { timeout: Some(timeout), interrupted: None }, &options)
    }

    /// It has learnt that a batch of [`SHAPE`] takes so long.
    fn knowing(mean_s: f32, max_in_flight: usize) -> Admission {
        let state = State { shape: Some(SHAPE), mean_s, ..State::default() };
        Admission { state: Mutex::new(state), freed: Condvar::new(), max_in_flight }
    }

    #[test]
    fn a_batch_that_would_be_late_is_refused_unless_it_is_alone() -> Result<(), Error> {
        let (admission, short) = (knowing(100.0, 8), within(Duration::from_secs(60)));
        let _alone = admission.admit(SHAPE, &short)?;
        assert!(matches!(admission.admit(SHAPE, &short), Err(Error::Unavailable { .. })));
        admission.admit(SHAPE, &within(Duration::from_secs(200)))?;
        admission.admit(SHAPE + 1, &short).map(drop)
    }

    #[test]
    fn a_batch_waits_for_its_turn_until_its_deadline() -> Result<(), Error> {
        let (admission, brief) = (knowing(0.0, 1), Duration::from_millis(100));
        let first = admission.admit(SHAPE, &within(brief))?;
        assert!(admission.admit(SHAPE, &within(brief)).is_err());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                std::thread::sleep(brief);
                drop(first);
            });
            admission.admit(SHAPE, &within(Duration::from_secs(60))).map(drop)
        })
    }
}
