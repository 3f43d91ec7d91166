//! The line in which a process's reads wait for one of a few places, in the order in which they came.
//!
//! With any number under way, the reads of an overloaded process would share its connections and all be late.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::Instant;

use shoal_protocol::Error;

use super::Estimate;
use crate::net::INSIST_AFTER;
use crate::options::Deadline;
use crate::process::lock;

/// There is a place for each server, and at least this many.
const LEAST_PLACES: usize = 16;

#[derive(Default)]
pub struct Line(Mutex<State>);

#[derive(Default)]
struct State {
    places: usize,
    taken: usize,
    /// Each with its number, and the means to wake it.
    waiting: VecDeque<(u64, Sender<()>)>,
    arrivals: u64,
    /// When a place was last taken.
    moved: Option<Instant>,
    time: Estimate,
}

/// A read's place, until it is dropped.
pub struct Place<'a> {
    line: &'a Line,
    began: Instant,
}

impl State {
    /// Gives places to the first who wait.
    fn advance(&mut self, now: Instant) {
        while (self.taken < self.places || self.time.has_stood_still(self.moved, now))
            && let Some((_, wake)) = self.waiting.pop_front()
        {
            (self.taken, self.moved) = (self.taken + 1, Some(now));
            wake.send(()).ok();
        }
    }
}

impl Line {
    /// Waits for a place, in a cluster of so many servers. A read that could not end in time is refused at once.
    pub fn enter(&self, servers: usize, deadline: &Deadline) -> Result<Place<'_>, Error> {
        let (mut state, began) = (lock(&self.0), Instant::now());
        state.places = servers.max(LEAST_PLACES);
        // A loader limits its own reads, and none of them may be refused.
        if (state.taken < state.places && state.waiting.is_empty()) || deadline.is_patient {
            (state.taken, state.moved) = (state.taken + 1, Some(began));
            return Ok(Place { line: self, began });
        }
        let mut slack = state.time.slack(state.waiting.len() / state.places, deadline)?;
        let ((wake, woken), number) = (channel(), state.arrivals);
        state.arrivals += 1;
        state.waiting.push_back((number, wake));
        loop {
            drop(state);
            let waited = deadline.within(slack.min(INSIST_AFTER)).receive(&woken);
            state = lock(&self.0);
            state.advance(Instant::now());
            let Ok(at) = state.waiting.binary_search_by_key(&number, |it| it.0) else {
                drop(state);
                let place = Place { line: self, began: Instant::now() };
                return waited.map(|_| place);
            };
            slack = (waited.and_then(|_| state.time.slack(0, deadline)))
                .inspect_err(|_| drop(state.waiting.remove(at)))?;
        }
    }
}

impl Place<'_> {
    /// Records that its read has succeeded.
    pub fn succeeded(self) {
        lock(&self.line.0).time.observe(self.began.elapsed());
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.line.0);
        state.taken -= 1;
        state.advance(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Call, Options};

    fn within(seconds: u64) -> Deadline<'static> {
        let call = Call { timeout: Some(Duration::from_secs(seconds)), interrupted: None };
        Deadline::new(&call, &Options::default())
    }

    #[test]
    fn a_read_that_would_wait_past_its_deadline_is_refused_and_one_with_time_gets_in()
    -> Result<(), Error> {
        let line = Line::default();
        let fill = (0..LEAST_PLACES).map(|_| line.enter(3, &within(600)));
        let _places = fill.collect::<Result<Vec<_>, _>>()?;
        let mut state = lock(&line.0);
        state.time = Estimate::of(Duration::from_secs(100));
        state.waiting.extend((0..2 * LEAST_PLACES as u64).map(|number| (number, channel().0)));
        state.arrivals = state.waiting.len() as u64;
        drop(state);
        assert!(matches!(line.enter(3, &within(250)), Err(Error::Unavailable { .. })));
        line.enter(3, &within(250).patient())?;
        // Nobody leaves, as if their threads were frozen.
        lock(&line.0).waiting.clear();
        lock(&line.0).time = Estimate::default();
        line.enter(3, &within(250)).map(drop)
    }
}
