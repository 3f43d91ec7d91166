//! Has a stream's small writes commit in the order in which they arrived.
//!
//! A write with times that overtakes an earlier one moves the clock past it, and so makes all of that one's records
//! late. Those cost more to apply, compact and read, and its acknowledgement must wait for a count of its
//! [superseded](super::superseded) rows. So a write that is ready first gives the one before it a moment to catch up.
//! Nothing depends on that order, and a write whose writer is waiting takes no part. See journal/cheap-writes.md.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// This is enough for a write that has just missed a [round](super::rounds) of stores.
const PATIENCE: Duration = Duration::from_millis(60);

/// It has the signal that the write which came last has gone on.
#[derive(Default)]
pub(super) struct Procession(Mutex<Option<oneshot::Receiver<()>>>);

/// One write's place. Dropping it lets the next write go.
pub(super) struct Place {
    ahead: Option<oneshot::Receiver<()>>,
    _behind: oneshot::Sender<()>,
}

impl Procession {
    pub fn join(&self) -> Place {
        let (sender, signal) = oneshot::channel();
        Place { ahead: self.0.lock().replace(signal), _behind: sender }
    }
}

impl Place {
    /// Waits until the write before has been proposed or has failed, but only for a small part of the time that is left.
    pub async fn leave(mut self, deadline: Instant) {
        let left = deadline.saturating_duration_since(Instant::now());
        if let Some(ahead) = &mut self.ahead {
            timeout(PATIENCE.min(left / 8), ahead).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// When each write goes on, if they arrive together and are ready after these many milliseconds.
    async fn departures<const N: usize>(ready: [u64; N]) -> Vec<u128> {
        let (procession, began) = (Procession::default(), Instant::now());
        let writes = ready.map(|ms| {
            let place = procession.join();
            async move {
                sleep(Duration::from_millis(ms)).await;
                place.leave(began + Duration::from_secs(10)).await;
                began.elapsed().as_millis()
            }
        });
        futures::future::join_all(writes).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_waits_for_the_one_before_it_but_not_for_one_that_is_stuck() {
        assert_eq!(departures([30, 10, 20, 40]).await, [30, 30, 30, 40]);
        assert_eq!(departures([5000, 10, 20, 100]).await, [5000, 70, 70, 100]);
    }
}
