//! Has the small writes of several feeds set out together, so that they share their calls and their epoch.
//!
//! A feed has one write in flight, so its writes are urgent. Each would then have [rounds](super::rounds) and an epoch to
//! itself, which every replica must apply. Yet the clock moves only once all feeds have written. So while their writes
//! overlap, those wait for each other. They leave as soon as every feed has one waiting, so feeds that are all catching up lose
//! nothing. A write leaves in any case when twice the time of its feed's last one has passed since any did, but no sooner than
//! [`LEAST_INTERVAL`]. So a feed that is held up cannot slow one that is not. A feed that writes alone never waits. journal/feeds-together.md has the other designs.
//!
//! Writes that have left together are a [`Company`]. They meet again before each step that calls other servers, and then
//! have a round at once. No feed can send more until they are done, so a gap between rounds would gather nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};

/// No write waits for longer than this, before it leaves and before its steps together.
const LONGEST_WAIT: Duration = Duration::from_millis(60);
/// While some feed has yet to come, the others set out at most this often. Otherwise quicker writes would only make more epochs.
const LEAST_INTERVAL: Duration = Duration::from_millis(40);
/// A feed is expected for this long after its last write, and writes wait for this long after two have overlapped.
/// Twice the time of that feed's last write is added.
const MEMORY: Duration = Duration::from_millis(300);
/// A slower write counts as taking this long.
const LONGEST_TRIP: Duration = Duration::from_secs(1);
/// How long a write waits for the rest of its company before a step.
const PATIENCE: Duration = Duration::from_millis(10);

/// The steps before which a company meets, in order.
#[derive(Clone, Copy)]
pub(super) enum Step {
    LookUp,
    Store,
}

/// One write's part in those that have left together. Once this is dropped, the others no longer wait for it.
#[derive(Clone)]
pub(super) struct Company {
    /// Each step's channel closes when all the writes have reached it.
    steps: Arc<[watch::Sender<()>; 2]>,
    ahead: [Option<watch::Receiver<()>>; 2],
    /// How long this write has waited for others.
    waited: Duration,
}

impl Company {
    fn new() -> Self {
        let steps = Arc::new([(); 2].map(watch::Sender::new));
        let ahead = steps.each_ref().map(|it| Some(it.subscribe()));
        Self { steps, ahead, waited: Duration::ZERO }
    }

    /// Waits a moment for the others. It returns false at once if this write has been at the step before.
    pub async fn meet(&mut self, step: Step) -> bool {
        let is_first_time = self.ahead[step as usize].is_some();
        self.ahead[..=step as usize].fill(None);
        if is_first_time {
            let (began, left) = (Instant::now(), LONGEST_WAIT.saturating_sub(self.waited));
            timeout(PATIENCE.min(left), self.steps[step as usize].closed()).await.ok();
            self.waited += began.elapsed();
        }
        is_first_time
    }
}

#[derive(Default)]
pub(super) struct Together(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each feed's last write was acknowledged, and how long after it had left.
    feeds: BTreeMap<String, (Instant, Duration)>,
    /// When those that had stopped were last forgotten.
    tidied: Option<Instant>,
    waiting: Vec<oneshot::Sender<Company>>,
    /// How many writes are waiting or under way, and when two last were.
    writes: usize,
    overlapped: Option<Instant>,
    departed: Option<Instant>,
}

/// One write, until this is dropped.
pub(super) struct Trip<'a> {
    together: &'a Together,
    bookmark: String,
    began: Instant,
    /// Set if it has waited for others, or they for it.
    pub company: Option<Company>,
}

/// What a write does when it arrives.
enum Arrival {
    Leaves(Option<Company>),
    /// It gets its company when that leaves, and has all leave at this time otherwise.
    Waits(oneshot::Receiver<Company>, Instant),
}

impl State {
    /// Lets the waiting writes go. If there are any, it returns a further place in their company.
    fn depart(&mut self, now: Instant) -> Option<Company> {
        self.departed = Some(now);
        let company = (!self.waiting.is_empty()).then(Company::new)?;
        self.waiting.drain(..).for_each(|it| drop(it.send(company.clone())));
        Some(company)
    }

    fn arrive(&mut self, bookmark: &str, now: Instant, deadline: Instant) -> Arrival {
        self.writes += 1;
        let Some(&(_, took)) = self.feeds.get(bookmark) else { return Arrival::Leaves(None) };
        self.overlapped = if self.writes > 1 { Some(now) } else { self.overlapped };
        let interval = LEAST_INTERVAL.max(2 * took);
        let mut longest = LONGEST_WAIT.min(deadline.saturating_duration_since(now) / 8);
        if took > LONGEST_WAIT {
            // Slow feeds can drift further apart than a write may wait. A larger group waits less, and so gains on a smaller.
            let feeds = self.feeds.len() as u32;
            longest = longest * feeds.saturating_sub(self.waiting.len() as u32) / feeds;
        }
        let due = self.departed.map_or(now, |it| it + interval).min(now + longest);
        let is_alone = self.overlapped.is_none_or(|it| it + MEMORY + 2 * took <= now);
        if is_alone || due <= now || self.waiting.len() + 1 >= self.feeds.len() {
            return Arrival::Leaves(self.depart(now));
        }
        let (sender, signal) = oneshot::channel();
        self.waiting.push(sender);
        Arrival::Waits(signal, due)
    }
}

impl Together {
    /// Waits until a write that moves this bookmark may set out, but only for a small part of the time that it has left.
    pub async fn join(&self, bookmark: String, deadline: Instant) -> Trip<'_> {
        let arrival = self.0.lock().arrive(&bookmark, Instant::now(), deadline);
        let mut trip = Trip { together: self, bookmark, began: Instant::now(), company: None };
        trip.company = match arrival {
            Arrival::Leaves(company) => company,
            Arrival::Waits(mut signal, due) => match timeout_at(due, &mut signal).await {
                Ok(company) => company.ok(),
                Err(_) => {
                    let state = &mut *self.0.lock();
                    signal.try_recv().ok().or_else(|| state.depart(Instant::now()))
                }
            },
        };
        let arrived = std::mem::replace(&mut trip.began, Instant::now());
        if let Some(company) = &mut trip.company {
            company.waited = trip.began - arrived;
        }
        trip
    }
}

impl Trip<'_> {
    /// Notes that the write has been acknowledged by a graph that has feeds.
    pub fn end_as_feed(mut self) {
        let (mut state, now) = (self.together.0.lock(), Instant::now());
        if state.tidied.is_none_or(|it| it + LONGEST_WAIT <= now) {
            state.feeds.retain(|_, &mut (last, took)| now < last + MEMORY + 2 * took);
            state.tidied = Some(now);
        }
        state.feeds.insert(
            std::mem::take(&mut self.bookmark),
            (now, (now - self.began).min(LONGEST_TRIP)),
        );
    }
}

impl Drop for Trip<'_> {
    fn drop(&mut self) {
        self.together.0.lock().writes -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const WRITE: Duration = Duration::from_millis(20);
    const RUN: Duration = Duration::from_secs(4);

    /// Runs a feed for each period, which writes that often or as soon as it can. Returns how many writes each has
    /// made, and at how many moments any set out.
    async fn run(periods_ms: &[u64], are_feeds: bool) -> (Vec<u32>, usize) {
        run_with(WRITE, periods_ms, are_feeds).await
    }

    async fn run_with(write: Duration, periods_ms: &[u64], are_feeds: bool) -> (Vec<u32>, usize) {
        let (together, departures) = (&Together::default(), &Mutex::new(BTreeSet::new()));
        let start = Instant::now();
        let feed = async |(number, &period): (u64, &u64)| {
            let (mut due, mut writes) = (start + Duration::from_millis(7 * number), 0);
            while Instant::now() < start + RUN {
                sleep_until(due).await;
                let trip = together.join(number.to_string(), start + 2 * RUN).await;
                departures.lock().insert(Instant::now());
                sleep(write).await;
                are_feeds.then(|| trip.end_as_feed());
                (due, writes) = (due + Duration::from_millis(period), writes + 1);
            }
            writes
        };
        let writes = join_all((0..).zip(periods_ms).map(feed)).await;
        (writes, departures.lock().len())
    }

    #[tokio::test(start_paused = true)]
    async fn feeds_that_keep_up_share_their_departures() {
        let (writes, departures) = run(&[40; 4], true).await;
        assert!(writes.iter().all(|&it| it >= 98) && departures < 125, "{writes:?} {departures}");
        assert!(run_with(WRITE / 2, &[40; 4], true).await.1 < 125);
        assert!(run(&[40; 4], false).await.1 >= 400);
    }

    #[tokio::test(start_paused = true)]
    async fn a_feed_that_catches_up_keeps_half_its_calls_and_all_if_the_others_do_too() {
        assert!(run(&[0, 100, 100, 100], true).await.0[0] >= 100);
        assert!(run(&[0; 4], true).await.0.iter().all(|&it| it >= 195));
        assert_eq!(run(&[0], true).await.0, [200]);
    }

    #[tokio::test(start_paused = true)]
    async fn feeds_come_together_when_writes_are_slow() {
        let (writes, departures) = run_with(10 * WRITE, &[0; 4], true).await;
        assert!(writes.iter().all(|&it| it >= 17) && departures < 28, "{writes:?} {departures}");
    }

    #[tokio::test(start_paused = true)]
    async fn no_write_waits_for_over_60_ms_in_all_however_slow_writes_are() {
        let (together, start) = (&Together::default(), Instant::now());
        let feed = async |(number, pause): (usize, u64)| {
            let mut longest = Duration::ZERO;
            while Instant::now() < start + 2 * RUN {
                let arrived = Instant::now();
                let mut trip = together.join(number.to_string(), start + 9 * RUN).await;
                // The first feed is stuck before every step.
                if let Some(company) = trip.company.as_mut().filter(|_| number > 0) {
                    company.meet(Step::LookUp).await;
                    company.meet(Step::Store).await;
                }
                longest = longest.max(arrived.elapsed());
                sleep(20 * WRITE).await;
                trip.end_as_feed();
                sleep(Duration::from_millis(pause)).await;
            }
            longest
        };
        let longest = join_all([0, 45, 170, 290].into_iter().enumerate().map(feed)).await;
        assert_eq!(longest.into_iter().max(), Some(Duration::from_millis(60)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_company_meets_once_before_each_step_and_leaves_without_one_that_is_stuck_or_gone() {
        let meetings = async |ready: [Option<u64>; 3]| {
            let (company, start) = (Company::new(), Instant::now());
            let writes = ready.map(|ms| {
                let mut own = company.clone();
                async move {
                    sleep(Duration::from_millis(ms?)).await;
                    assert!(own.meet(Step::Store).await);
                    assert!(!own.meet(Step::LookUp).await && !own.meet(Step::Store).await);
                    Some(start.elapsed().as_millis())
                }
            });
            drop(company);
            join_all(writes).await
        };
        assert_eq!(meetings([Some(1), Some(7), None]).await, [Some(7), Some(7), None]);
        assert_eq!(meetings([Some(1), Some(7), Some(900)]).await, [11, 17, 900].map(Some));
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_that_takes_the_feeds_in_turn_never_waits() {
        let (together, start) = (Together::default(), Instant::now());
        for number in 0..100 {
            let trip = together.join((number % 4).to_string(), start + RUN).await;
            sleep(WRITE).await;
            trip.end_as_feed();
        }
        assert_eq!(start.elapsed(), 100 * WRITE);
    }
}
