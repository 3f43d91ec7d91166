//! Who waits behind whom for [memory](super::admission).
//!
//! Calls get their memory in order of asking. Small calls of high priority have a little of their own, and so pass that
//! line. Only a few calls of low priority may be in the line or past it, so that the others never wait behind many.

use std::time::Instant;

use shoal_protocol::Priority;
use shoal_protocol::reads::Refusal;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::admission::{Admission, Reservation};

/// Calls of high priority have the server's memory divided by this to themselves, within these bounds. Calls of low
/// priority may hold four times as much of what all share.
const SHARE: u64 = 256;
const BYTES: (u64, u64) = (1 << 20, 64 << 20);

pub struct Lines {
    /// In kibibytes.
    size: u32,
    high: Semaphore,
    low: Semaphore,
}

impl Lines {
    /// For a server that has this much memory in all.
    pub fn new(memory_bytes: u64) -> Self {
        let size = ((memory_bytes / SHARE).clamp(BYTES.0, BYTES.1) >> 10) as usize;
        Self { size: size as u32, high: Semaphore::new(size), low: Semaphore::new(4 * size) }
    }

    /// Waits for a call's memory, which is its own until the result is dropped.
    pub async fn enter<'a>(
        &'a self,
        admission: &'a Admission,
        priority: Priority,
        bytes: usize,
        until: Instant,
    ) -> Result<(Option<SemaphorePermit<'a>>, Option<Reservation<'a>>), Refusal> {
        let kibibytes = (bytes >> 10).min(4 * self.size as usize) as u32;
        let own = match priority {
            Priority::High => match self.high.try_acquire_many(kibibytes) {
                Ok(own) => return Ok((Some(own), None)),
                Err(_) => None,
            },
            Priority::Normal => None,
            // A frozen client may hold the share. So after half its time, a call joins the line without it.
            Priority::Low => {
                let patience = until.saturating_duration_since(Instant::now()) / 2;
                let turn = tokio::time::timeout(patience, self.low.acquire_many(kibibytes));
                turn.await.ok().and_then(Result::ok)
            }
        };
        Ok((own, Some(admission.call(bytes, until).await?)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_high_call_passes_a_full_line_and_low_ones_cannot_fill_it() {
        let (lines, admission) =
            (Lines::new(400 << 20), Admission::new(Default::default(), 400 << 20));
        let until = Instant::now() + Duration::from_secs(3600);
        let enter = |priority, mib: usize| {
            lines.enter(&admission, priority, mib << 20, until).now_or_never()
        };
        let low = enter(Priority::Low, 5);
        assert!(low.is_some() && enter(Priority::Low, 5).is_none());
        let normal = enter(Priority::Normal, 20);
        assert!(normal.is_some() && enter(Priority::Normal, 1).is_none());
        assert!(enter(Priority::High, 1).is_some());
    }
}
