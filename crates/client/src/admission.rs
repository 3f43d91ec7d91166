//! Refusing a batch that would miss its deadline anyway.
//!
//! Under overload, batches start with less and less of their time left. Each one then does most of its
//! work and is thrown away, and nothing is delivered by a cluster that is fully busy. The cheapest place
//! to stop that is before the first call, and only the client knows how long its batches are taking.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use shoal_protocol::Error;

use crate::options::Deadline;
use crate::process::lock;

/// A batch needs this many deviations more time than the mean to be let in.
const DEVIATIONS: f32 = 4.0;
/// The weight of one batch in the moving averages.
const GAIN: f32 = 0.125;
/// Fewer batches in flight than this are no overload, and are always let in. So what was learnt during
/// a fault is soon corrected.
const ALWAYS_LET_IN: usize = 2;

/// Nothing is refused unless a batch was late, or was refused, as lately as this.
const WARY_FOR: Duration = Duration::from_secs(2);

/// How long one process's batches have been taking.
#[derive(Default)]
pub struct Admission(Mutex<State>);

#[derive(Default)]
struct State {
    in_flight: usize,
    /// What the averages are of. A batch of another shape starts them afresh.
    shape: u64,
    mean_s: f32,
    deviation_s: f32,
    last_trouble: Option<Instant>,
}

/// A batch that was let in, until it is dropped.
pub struct Admitted<'a> {
    admission: &'a Admission,
    shape: u64,
    began: Instant,
    deadline: Instant,
}

impl Admission {
    /// `shape` is the same for batches that should take about as long.
    pub fn admit(&self, shape: u64, deadline: &Deadline) -> Result<Admitted<'_>, Error> {
        let mut state = lock(&self.0);
        let needed = Duration::from_secs_f32(state.mean_s + DEVIATIONS * state.deviation_s);
        let wary = state.last_trouble.is_some_and(|trouble| trouble.elapsed() < WARY_FOR);
        if wary
            && state.in_flight >= ALWAYS_LET_IN
            && state.shape == shape
            && deadline.left() < needed
        {
            state.last_trouble = Some(Instant::now());
            return Err(Error::unavailable(format!(
                "overloaded: with {} in flight a batch may take {needed:.1?}, and this one has {:.1?}: \
                 ask for fewer at a time, or allow each longer",
                state.in_flight, deadline.timeout
            )));
        }
        state.in_flight += 1;
        Ok(Admitted { admission: self, shape, began: Instant::now(), deadline: deadline.at })
    }
}

impl Admitted<'_> {
    /// The batch came.
    pub fn delivered(self) {
        let (mut state, took_s) = (lock(&self.admission.0), self.began.elapsed().as_secs_f32());
        if state.shape != self.shape {
            (state.shape, state.mean_s, state.deviation_s) = (self.shape, took_s, 0.0);
        }
        state.deviation_s += GAIN * ((took_s - state.mean_s).abs() - state.deviation_s);
        state.mean_s += GAIN * (took_s - state.mean_s);
    }
}

impl Drop for Admitted<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (lock(&self.admission.0), Instant::now());
        state.in_flight -= 1;
        if now >= self.deadline {
            state.last_trouble = Some(now);
        }
    }
}
