//! Fits a base's uploads to the link, and keeps them from taking the bandwidth that the log needs.
//!
//! A link is shared evenly among connections, so the more uploads are under way, the longer each takes. A base therefore
//! has only as many bytes under way as the link has lately carried in a few seconds.
//!
//! Even so, a base has many uploads and the log a few, so on a slow link the log would fall behind for as long as the
//! base takes. Once the log's uploads are slow, a process therefore has only one large piece of a base under way. It limits
//! bytes and not objects, since the store may just be slow to answer. And it never stops a base, since the log is of no use
//! without the first.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::objects::PIECE_BYTES;

/// An upload of the log is slow if it takes longer than this.
const SLOW: Duration = Duration::from_millis(1500);
/// The base gives way for this long after one.
const GIVING_WAY: Duration = Duration::from_secs(30);
/// An upload that takes less than the first of these lets more be under way, and one that takes more than the second fewer.
const BRISK: Duration = Duration::from_secs(5);
const SLUGGISH: Duration = Duration::from_secs(15);
/// The time of a smaller upload says little about the link.
const TELLING_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Precedence {
    link: Mutex<Link>,
    freed: Notify,
}

struct Link {
    /// When an upload of the log was last slow.
    last_slow: Option<Instant>,
    /// The bytes of a base that are under way, and how many may be.
    under_way: u64,
    most: u64,
    /// How long a byte of the last large upload took.
    seconds_a_byte: f64,
}

impl Default for Link {
    fn default() -> Self {
        Self { last_slow: None, under_way: 0, most: 4 * PIECE_BYTES, seconds_a_byte: 0.0 }
    }
}

/// Bytes that count as under way until this is dropped.
struct Turn<'a>(&'a Precedence, u64);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.link.lock().under_way -= self.1;
        self.0.freed.notify_waiters();
    }
}

impl Precedence {
    /// Notes how long an upload took.
    pub fn note(&self, bytes: u64, took: Duration) {
        let mut link = self.link.lock();
        if bytes >= TELLING_BYTES {
            link.seconds_a_byte = took.as_secs_f64() / bytes as f64;
        }
        if took > SLUGGISH {
            link.most = PIECE_BYTES.max(link.most / 2);
        } else if took < BRISK && 2 * link.under_way > link.most {
            link.most += bytes;
        }
    }

    /// Several times what an upload of this size would have taken lately.
    pub fn ample_time(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(3.0 * self.link.lock().seconds_a_byte * bytes as f64)
    }

    /// Runs an upload of the log.
    pub async fn log<T>(&self, upload: impl Future<Output = T>) -> T {
        let mut upload = pin!(upload);
        loop {
            match timeout(SLOW, &mut upload).await {
                Ok(outcome) => return outcome,
                Err(_) => self.link.lock().last_slow = Some(Instant::now()),
            }
        }
    }

    /// Runs an upload of a base.
    pub async fn base<T>(&self, bytes: u64, upload: impl Future<Output = T>) -> T {
        loop {
            let freed = self.freed.notified();
            if let Some(_turn) = self.turn(bytes) {
                return upload.await;
            }
            freed.await;
        }
    }

    fn turn(&self, bytes: u64) -> Option<Turn<'_>> {
        let mut link = self.link.lock();
        let gives_way = link.last_slow.is_some_and(|at| at.elapsed() < GIVING_WAY);
        let most = if gives_way { PIECE_BYTES } else { link.most };
        (link.under_way == 0 || link.under_way + bytes <= most).then(|| {
            link.under_way += bytes;
            Turn(self, bytes)
        })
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
            join_all(
                (0..4)
                    .map(|_| precedence.base(bytes, async { sleep(Duration::from_secs(1)).await })),
            )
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
