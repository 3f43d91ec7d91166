//! Admission control for one process's reads. Each waits in the [`line`] before its first call, or here if it is a
//! large batch, and is refused once its [`estimate`] shows that it would be late.
//!
//! Having more batches in flight than cores to receive them only lengthens the queues between the
//! process and the servers, where writes wait too. And under overload, batches start with less and
//! less time left, do most of their work and then miss their deadline. It is cheapest to stop both
//! before the first call. So a batch waits here for its turn, and is refused once it would be late
//! anyway.
//!
//! A job's trainers all start together, with empty caches, so their first batches are the slowest that
//! they will ever ask for. A process's first batch therefore goes alone, and fills the cache for the rest.
//!
//! A loader's batch is *patient*. While it waits, here or for the cluster's [turn](shoal_protocol::turns),
//! its time starts afresh at every sign that the cluster works, and after its process has stood still.

mod estimate;
mod line;
mod vigils;

use std::num::NonZero;
use std::sync::{Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::Error;
use shoal_protocol::turns::Verdict;
use shoal_scheduler::{Entry, Pacing};

pub use self::estimate::Estimate;
use self::line::Line;
pub use self::vigils::Vigil;
use self::vigils::Vigils;
use crate::options::Deadline;
use crate::process::lock;

/// Batches of fewer nodes are not large.
const LARGE_BATCH: usize = 20_000;
/// The most recipes whose sizes are remembered.
const MOST_RECIPES: usize = 1024;
/// A batch waits for the process's first batch for at most this share of its timeout, and at most this
/// long. A patient one waits for as long as the first gets answers.
const RAMP_WAIT: (f32, Duration) = (0.4, Duration::from_secs(2));
/// The process has stood still if no waiting batch has run for a timeout divided by this, and at least this long.
const STANDSTILL: (u32, Duration) = (4, Deadline::TICK.saturating_mul(4));

/// One process's reads.
pub struct Admission {
    pub line: Line,
    pub vigils: Vigils,
    state: Mutex<State>,
    freed: Condvar,
    max_in_flight: usize,
}

#[derive(Default)]
struct State {
    start: Start,
    in_flight: usize,
    /// A hash of the last large batch's number of seeds, fanouts and kind. A batch with another hash
    /// resets the averages.
    shape: Option<u64>,
    time: Estimate,
    /// For each recipe, how many seeds and nodes its last batch had.
    sizes: HashMap<u64, (usize, usize)>,
    pacing: Pacing,
    /// When the cluster was last seen to work, or the process went on after standing still.
    progress: Option<Instant>,
    /// When a patient batch last looked at its deadline, which it does at every tick while it waits.
    looked: Option<Instant>,
}

impl State {
    fn renewed<'a>(&mut self, deadline: Deadline<'a>) -> Deadline<'a> {
        if !deadline.is_patient {
            return deadline;
        }
        let now = Instant::now();
        let looked = self.looked.replace(now).map_or(deadline.began, |it| it.max(deadline.began));
        if now - looked > (deadline.timeout / STANDSTILL.0).max(STANDSTILL.1) {
            self.progress = Some(now);
        }
        let later = self.progress.filter(|&it| it > deadline.began);
        later.map_or(deadline, |it| deadline.counted_from(it))
    }
}

/// How far the process's first batch that might be large has come.
#[derive(Clone, Copy, Default, PartialEq)]
enum Start {
    #[default]
    NotBegun,
    UnderWay,
    Over,
}

/// The first batch, which others wait for until this is dropped.
pub struct First<'a>(&'a Admission);

/// A batch that was let in, until it is dropped.
pub struct Admitted<'a> {
    admission: &'a Admission,
    pub shape: u64,
    counted: bool,
    pub began: Instant,
    entry: Entry,
}

impl Default for Admission {
    fn default() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let (line, vigils, state, freed) = Default::default();
        Self { line, vigils, state, freed, max_in_flight: cores + 1 }
    }
}

impl Admission {
    /// Makes a batch of up to `most_nodes` wait while the process's first large batch is under way. If
    /// this is the first, it returns a guard that holds the others back.
    pub fn ramp_up(
        &self,
        most_nodes: usize,
        deadline: &Deadline,
    ) -> Result<Option<First<'_>>, Error> {
        if most_nodes < LARGE_BATCH {
            return Ok(None);
        }
        let most = deadline.timeout.mul_f32(RAMP_WAIT.0).min(RAMP_WAIT.1);
        let patience = deadline.within(most);
        loop {
            let mut state = lock(&self.state);
            let patience = state.renewed(patience);
            if state.start == Start::NotBegun {
                state.start = Start::UnderWay;
                return Ok(Some(First(self)));
            }
            if state.start == Start::Over || patience.passed() {
                return Ok(None);
            }
            let wait = Deadline::TICK.min(patience.left());
            drop(self.freed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner));
            deadline.check_interrupted()?;
        }
    }

    /// Notes the size of a batch. `recipe` is the same for batches that differ only in their seeds.
    pub fn note_size(&self, recipe: u64, seeds: usize, nodes: usize) {
        let sizes = &mut lock(&self.state).sizes;
        if sizes.len() >= MOST_RECIPES {
            sizes.clear();
        }
        sizes.insert(recipe, (seeds, nodes));
    }

    /// Whether a batch of at most about `bound` nodes counts as large, going by the last of its recipe. It is `None` if it may
    /// be, and there has been none. Few nodes fill their fanouts in every relation, so the `bound` alone would have a
    /// scorer's handful of pairs wait for a turn among the trainers.
    pub fn is_large(
        &self,
        (recipe, shape): (u64, u64),
        seeds: usize,
        bound: usize,
    ) -> Option<bool> {
        let state = lock(&self.state);
        let likely = match state.sizes.get(&recipe) {
            Some(&(last_seeds, nodes)) if last_seeds == seeds => nodes,
            Some(&(last_seeds, nodes)) => {
                bound.min(seeds.saturating_mul(nodes + nodes / 2) / last_seeds.max(1))
            }
            None if bound >= LARGE_BATCH => return None,
            None => bound,
        };
        Some(likely >= LARGE_BATCH || state.shape == Some(shape))
    }

    /// Whether a large batch must also wait for the cluster's turn.
    pub fn needs_turn(&self) -> bool {
        lock(&self.state).pacing.needs_turn(Instant::now())
    }

    /// See [`Terms::is_straggler`](shoal_protocol::turns::Terms::is_straggler).
    pub fn is_straggler(&self) -> bool {
        lock(&self.state).pacing.is_straggler
    }

    /// Notes a sign that the cluster works.
    pub fn note_progress(&self) {
        lock(&self.state).progress = Some(Instant::now());
    }

    /// A patient deadline, counted from the last sign that the cluster works.
    pub fn renewed<'a>(&self, deadline: Deadline<'a>) -> Deadline<'a> {
        lock(&self.state).renewed(deadline)
    }

    /// Waits until a batch may start. `shape` is the same for batches that should take about
    /// equally long.
    pub fn admit(&self, shape: u64, deadline: &Deadline) -> Result<Admitted<'_>, Error> {
        loop {
            let mut state = lock(&self.state);
            let deadline = state.renewed(*deadline);
            let counted = state.shape == Some(shape);
            let full = state.in_flight >= self.max_in_flight;
            if counted && state.in_flight > 0 {
                state.time.slack(0, &deadline)?;
            }
            if !(counted && full) {
                state.in_flight += usize::from(counted);
                let began = Instant::now();
                return Ok(Admitted {
                    admission: self,
                    shape,
                    counted,
                    began,
                    entry: Entry::WithoutTurn,
                });
            }
            let wait = Deadline::TICK.min(deadline.left());
            drop(self.freed.wait_timeout(state, wait).unwrap_or_else(PoisonError::into_inner));
            deadline.check_interrupted()?;
        }
    }
}

impl Drop for First<'_> {
    fn drop(&mut self) {
        lock(&self.0.state).start = Start::Over;
        self.0.freed.notify_all();
    }
}

impl Admitted<'_> {
    /// Whether it has one of the places for large batches.
    pub fn has_place(&self) -> bool {
        self.counted
    }

    /// Records that the batch has waited for the cluster's turn until now.
    pub fn was_queued(&mut self) {
        (self.began, self.entry) = (Instant::now(), Entry::Queued);
    }

    /// Records that the batch has been given its turn.
    pub fn got_turn(&mut self) {
        if self.entry == Entry::WithoutTurn {
            (self.began, self.entry) = (Instant::now(), Entry::AtOnce);
        }
    }

    /// Records that the batch was unavailable.
    pub fn failed(self) -> Option<Verdict> {
        lock(&self.admission.state).pacing.failed(self.began.elapsed())
    }

    /// Records that the batch, which had this timeout, was delivered with this many nodes.
    pub fn delivered(self, nodes: usize, timeout: Duration) -> Verdict {
        let (mut state, took) = (lock(&self.admission.state), self.began.elapsed());
        if nodes < LARGE_BATCH {
            return Verdict::Fair;
        }
        state.progress = Some(Instant::now());
        if state.shape.replace(self.shape) != Some(self.shape) {
            state.time = Estimate::of(took);
        }
        state.time.observe(took);
        state.pacing.delivered(self.shape, took, timeout, self.entry, Instant::now())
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
        let time = Estimate::of(Duration::from_secs_f32(mean_s));
        let state = State { shape: Some(SHAPE), time, ..State::default() };
        Admission { state: Mutex::new(state), max_in_flight, ..Admission::default() }
    }

    #[test]
    fn a_batch_that_would_be_late_is_refused_unless_it_is_alone() -> Result<(), Error> {
        let (admission, seconds) = (knowing(100.0, 8), Duration::from_secs);
        let short = within(seconds(600)).within(seconds(60));
        let _alone = admission.admit(SHAPE, &short)?;
        assert!(matches!(admission.admit(SHAPE, &short), Err(Error::Unavailable { .. })));
        admission.admit(SHAPE, &within(seconds(600)).within(seconds(200)))?;
        admission.admit(SHAPE + 1, &short).map(drop)
    }

    #[test]
    fn a_patient_batch_is_not_refused_for_the_time_that_its_process_stood_still()
    -> Result<(), Error> {
        let (admission, timeout) = (knowing(100.0, 8), Duration::from_secs(20));
        let _other = admission.admit(SHAPE, &within(timeout))?;
        let paused = within(timeout).counted_from(Instant::now().checked_sub(timeout).unwrap());
        assert!(admission.admit(SHAPE, &paused).is_err());
        admission.admit(SHAPE, &paused.patient())?;
        assert!(!admission.renewed(paused.patient()).passed());
        Ok(())
    }

    #[test]
    fn a_patient_batch_that_has_waited_awake_gets_no_more_time() {
        let (admission, timeout) = (Admission::default(), Duration::from_secs(20));
        admission.renewed(within(timeout).patient());
        let late = within(timeout).counted_from(Instant::now().checked_sub(timeout).unwrap());
        assert!(admission.renewed(late.patient()).passed());
    }

    #[test]
    fn a_batch_that_has_its_whole_timeout_left_is_not_refused() -> Result<(), Error> {
        let (admission, short) = (knowing(100.0, 8), within(Duration::from_secs(60)));
        let _other = admission.admit(SHAPE, &short)?;
        admission.admit(SHAPE, &short).map(drop)
    }

    #[test]
    fn only_large_batches_wait_for_the_first_and_only_for_part_of_their_time() -> Result<(), Error>
    {
        let (admission, options) = (Admission::default(), Options::default());
        // If a batch has to wait, this call reports an interruption, so the test can tell that it
        // waited.
        let call = Call { timeout: Some(Duration::from_secs(600)), interrupted: Some(&|| true) };
        let ramp_up = |nodes| admission.ramp_up(nodes, &Deadline::new(&call, &options));
        assert!(ramp_up(LARGE_BATCH - 1)?.is_none());
        let first = ramp_up(LARGE_BATCH)?.expect("a small batch is not the first");
        assert!(ramp_up(LARGE_BATCH - 1)?.is_none());
        assert!(matches!(ramp_up(LARGE_BATCH), Err(Error::Interrupted)));
        assert!(admission.ramp_up(LARGE_BATCH, &within(Duration::from_millis(50)))?.is_none());
        drop(first);
        assert!(ramp_up(LARGE_BATCH)?.is_none());
        Ok(())
    }

    #[test]
    fn a_patient_batch_waits_for_the_first_while_that_gets_answers() -> Result<(), Error> {
        let (admission, began) = (Admission::default(), Instant::now());
        let _first = admission.ramp_up(LARGE_BATCH, &within(Duration::from_secs(600)))?;
        let answered_until = Duration::from_millis(600);
        let answers = || {
            if began.elapsed() < answered_until {
                admission.note_progress();
            }
            false
        };
        let call = Call { timeout: Some(Duration::from_millis(500)), interrupted: Some(&answers) };
        admission.ramp_up(LARGE_BATCH, &Deadline::new(&call, &Options::default()).patient())?;
        assert!(began.elapsed() >= answered_until);
        Ok(())
    }

    #[test]
    fn a_few_seeds_need_no_turn_however_their_number_varies() {
        let admission = Admission::default();
        let is_large = |recipe, seeds| admission.is_large((recipe, SHAPE), seeds, 2500 * seeds);
        assert_eq!(is_large(1, 10), None);
        admission.note_size(1, 10, 1800);
        admission.note_size(3, 10, 1500);
        assert_eq!([is_large(1, 12), is_large(1, 64), is_large(3, 10)], [Some(false); 3]);
        assert_eq!([is_large(1, 1024), is_large(2, 12)], [Some(true), None]);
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
