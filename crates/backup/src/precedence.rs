//! Keeps a base from taking the bandwidth that the log needs.
//!
//! A link is shared evenly among connections. A base has sixteen uploads under way and the log a few, so on a slow link
//! the log would fall behind for as long as the base takes. Once the log's uploads are slow, a process therefore has only
//! one large piece of a base under way. It limits bytes and not objects, since the store may just be slow to answer. And
//! it never stops a base, since the log is of no use without the first.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::objects::PIECE_BYTES;

/// An upload of the log is slow if it takes longer than this.
const SLOW: Duration = Duration::from_millis(1500);
/// The base gives way for this long after one.
const GIVING_WAY: Duration = Duration::from_secs(30);

pub struct Precedence {
    last_slow: Mutex<Option<Instant>>,
    base_bytes: Semaphore,
}

impl Default for Precedence {
    fn default() -> Self {
        Self { last_slow: Mutex::default(), base_bytes: Semaphore::new(PIECE_BYTES as usize) }
    }
}

impl Precedence {
    /// Runs an upload of the log.
    pub async fn log<T>(&self, upload: impl Future<Output = T>) -> T {
        let mut upload = pin!(upload);
        loop {
            match timeout(SLOW, &mut upload).await {
                Ok(outcome) => return outcome,
                Err(_) => *self.last_slow.lock() = Some(Instant::now()),
            }
        }
    }

    /// Runs an upload of a base.
    pub async fn base<T>(&self, bytes: usize, upload: impl Future<Output = T>) -> T {
        let gives_way = self.last_slow.lock().is_some_and(|at| at.elapsed() < GIVING_WAY);
        let limited = if gives_way { bytes.min(PIECE_BYTES as usize) as u32 } else { 0 };
        let _turn = self.base_bytes.acquire_many(limited).await;
        upload.await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_pieces_go_in_single_file_only_while_the_log_is_slow() {
        let precedence = Precedence::default();
        let seconds_for_four = async |bytes: u64| {
            let began = Instant::now();
            join_all((0..4).map(|_| {
                precedence.base(bytes as usize, async { sleep(Duration::from_secs(1)).await })
            }))
            .await;
            began.elapsed().as_secs()
        };
        precedence.log(sleep(SLOW / 2)).await;
        assert_eq!(seconds_for_four(PIECE_BYTES).await, 1);
        precedence.log(sleep(SLOW * 2)).await;
        assert_eq!(seconds_for_four(PIECE_BYTES).await, 4);
        assert_eq!(seconds_for_four(1000).await, 1);
        sleep(GIVING_WAY).await;
        assert_eq!(seconds_for_four(PIECE_BYTES).await, 1);
    }
}
