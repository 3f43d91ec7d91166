//! Admission control for one process's large batches.
//!
//! Having more batches in flight than cores to receive them only lengthens the queues between the
//! process and the servers, where writes wait too. And under overload, batches start with less and
//! less time left, do most of their work and then miss their deadline. It is cheapest to stop both
//! before the first call. So a batch waits here for its turn, and is refused once it would be late
//! anyway.

use std::num::NonZero;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use shoal_protocol::Error;

use crate::options::Deadline;
use crate::process::lock;

/// Batches of fewer nodes are never held back.
const LARGE_BATCH: usize = 20_000;
/// A batch is admitted only if its time left exceeds the mean duration by this many deviations.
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
    /// The shape of the last large batch. A batch of another shape resets the averages.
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
    /// Waits until a batch may start. `shape` is the same for batches that should take about
    /// equally long.
    pub fn admit(&self, shape: u64, deadline: &Deadline) -> Result<Admitted<'_>, Error> {
        loop {
            let mut state = lock(&self.state);
            let counted = state.shape == Some(shape);
            let needed = Duration::from_secs_f32(state.mean_s + DEVIATIONS * state.deviation_s);
            // Cap the estimate, so that slow batches during a fault do not get a batch with a
            // nearly full timeout refused.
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
    /// Records that the batch was delivered with this many nodes.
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

    /// An `Admission` that has learned that a batch of [`SHAPE`] takes `mean_s` seconds.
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
