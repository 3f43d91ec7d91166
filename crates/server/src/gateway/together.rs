//! Has the small writes of several feeds set out together, so that they share their calls and their epoch.
//!
//! A feed has one write in flight, so its writes are urgent. Each would then have [rounds](super::rounds) and an epoch to
//! itself, which every replica must apply. Yet the clock moves only once all feeds have written. So while their writes
//! overlap, those wait for each other. They leave as soon as every feed has one waiting, so feeds that are all catching up lose
//! nothing. They leave in any case when twice the usual time of a write has passed since the last ones did, so no
//! feed loses more than half of its calls. A feed that writes alone never waits. journal/feeds-together.md has the other designs.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// No write waits for longer than this.
const LONGEST_WAIT: Duration = Duration::from_millis(60);
/// A feed is expected for this long after its last write. Writes wait for this long after two have overlapped.
const MEMORY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Together(Mutex<State>);

#[derive(Default)]
struct State {
    /// When each feed's last write was acknowledged.
    feeds: BTreeMap<String, Instant>,
    /// When those that had stopped were last forgotten.
    tidied: Option<Instant>,
    /// Dropping a sender lets its write go.
    waiting: Vec<oneshot::Sender<()>>,
    /// How many writes are waiting or under way, and when two last were.
    writes: usize,
    overlapped: Option<Instant>,
    departed: Option<Instant>,
    /// A moving average of how long a write takes once it has left.
    usual: Duration,
}

/// One write, until this is dropped.
pub(super) struct Trip<'a> {
    together: &'a Together,
    bookmark: String,
    began: Instant,
    /// Whether it has waited for others, or they for it.
    pub has_company: bool,
}

impl State {
    fn depart(&mut self, now: Instant) {
        self.departed = Some(now);
        self.waiting.clear();
    }

    /// Adds a write. If it must wait, this gives the signal to leave, and when it may do so without.
    fn arrive(&mut self, bookmark: &str, now: Instant) -> Option<(oneshot::Receiver<()>, Instant)> {
        self.writes += 1;
        self.feeds.get(bookmark)?;
        self.overlapped = if self.writes > 1 { Some(now) } else { self.overlapped };
        let due = self.departed.map_or(now, |it| it + LONGEST_WAIT.min(2 * self.usual));
        let is_alone = self.overlapped.is_none_or(|it| it + MEMORY <= now);
        if is_alone || due <= now || self.waiting.len() + 1 >= self.feeds.len() {
            self.depart(now);
            return None;
        }
        let (sender, signal) = oneshot::channel();
        self.waiting.push(sender);
        Some((signal, due))
    }
}

impl Together {
    /// Waits until a write that moves this bookmark may set out.
    pub async fn join(&self, bookmark: String) -> Trip<'_> {
        let (wait, has_company) = {
            let state = &mut *self.0.lock();
            let others_wait = !state.waiting.is_empty();
            let wait = state.arrive(&bookmark, Instant::now());
            let has_company = wait.is_some() || (others_wait && state.waiting.is_empty());
            (wait, has_company)
        };
        let mut trip = Trip { together: self, bookmark, began: Instant::now(), has_company };
        if let Some((signal, due)) = wait
            && timeout_at(due, signal).await.is_err()
        {
            self.0.lock().depart(Instant::now());
        }
        trip.began = Instant::now();
        trip
    }
}

impl Trip<'_> {
    /// Notes that the write has been acknowledged by a graph that has feeds.
    pub fn end_as_feed(mut self) {
        let (mut state, now) = (self.together.0.lock(), Instant::now());
        state.usual = (7 * state.usual + (now - self.began).min(LONGEST_WAIT)) / 8;
        if state.tidied.is_none_or(|it| it + LONGEST_WAIT <= now) {
            state.feeds.retain(|_, last| now < *last + MEMORY);
            state.tidied = Some(now);
        }
        state.feeds.insert(std::mem::take(&mut self.bookmark), now);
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
        let (together, departures) = (&Together::default(), &Mutex::new(BTreeSet::new()));
        let start = Instant::now();
        let feed = async |(number, &period): (u64, &u64)| {
            let (mut due, mut writes) = (start + Duration::from_millis(7 * number), 0);
            while Instant::now() < start + RUN {
                sleep_until(due).await;
                let trip = together.join(number.to_string()).await;
                departures.lock().insert(Instant::now());
                sleep(WRITE).await;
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
        assert!(run(&[40; 4], false).await.1 >= 400);
    }

    #[tokio::test(start_paused = true)]
    async fn a_feed_that_catches_up_keeps_half_its_calls_and_all_if_the_others_do_too() {
        assert!(run(&[0, 100, 100, 100], true).await.0[0] >= 100);
        assert!(run(&[0; 4], true).await.0.iter().all(|&it| it >= 195));
        assert_eq!(run(&[0], true).await.0, [200]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_that_takes_the_feeds_in_turn_never_waits() {
        let (together, start) = (Together::default(), Instant::now());
        for number in 0..100 {
            let trip = together.join((number % 4).to_string()).await;
            sleep(WRITE).await;
            trip.end_as_feed();
        }
        assert_eq!(start.elapsed(), 100 * WRITE);
    }
}
