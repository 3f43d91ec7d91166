//! Gives compaction its share of a core, however many threads compete for it.
//!
//! Compaction runs behind the reads, which on busy cores could leave it a tenth of one. So it keeps account of how much
//! longer it has waited for a core than it has had one. While that *debt* is large it has the priority that
//! the server was started with, which is no lower than that of the reads. It aims at half of a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use parking_lot::Mutex;

use crate::priority;

/// Compaction goes ahead once its debt is the first of these. The debt grows to no more than the second.
const DEBT: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

/// A thread may not be allowed to raise its priority again, so the next job inherits what the last was owed.
static ACCOUNT: Mutex<Account> = Mutex::new(Account { debt: Duration::ZERO, is_due: false });

struct Account {
    debt: Duration,
    /// Whether the debt is being paid.
    is_due: bool,
}

impl Account {
    fn add(&mut self, ran: Duration, waited: Duration) {
        self.debt = (self.debt + waited).saturating_sub(ran).min(DEBT.1);
        self.is_due = self.debt >= DEBT.0 || (self.is_due && !self.debt.is_zero());
    }
}

/// The priority of the thread that has made it.
pub(super) struct Share {
    /// The kernel's counts of the thread's time. Without them there is never a debt.
    counts: Option<File>,
    counted: [Duration; 2],
    is_ahead: Option<bool>,
}

impl Share {
    pub fn new() -> Self {
        let counts = File::open("/proc/thread-self/schedstat").ok();
        Self { counts, counted: Default::default(), is_ahead: None }
    }

    /// Sets the thread's priority. If it `is_hurried`, it goes ahead whatever its debt.
    pub fn adjust(&mut self, is_hurried: bool) {
        let is_ahead = self.settle() || is_hurried;
        if self.is_ahead.replace(is_ahead) != Some(is_ahead) {
            priority::lower(if is_ahead { 0 } else { priority::UPKEEP });
        }
    }

    /// Adds the time since the last call to the account, and returns whether the debt is being paid.
    fn settle(&mut self) -> bool {
        let now = self.read().unwrap_or(self.counted);
        let before = std::mem::replace(&mut self.counted, now);
        let mut account = ACCOUNT.lock();
        account.add(now[0].saturating_sub(before[0]), now[1].saturating_sub(before[1]));
        account.is_due
    }

    /// How long the thread has run, and how long it has waited for a core.
    fn read(&self) -> Option<[Duration; 2]> {
        let mut text = [0; 64];
        let length = self.counts.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut words = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || words.next()?.parse().ok().map(Duration::from_nanos);
        Some([next()?, next()?])
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.settle();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of a core that compaction gets, if the kernel gives it these percentages behind and ahead of the reads.
    fn share(behind: u64, ahead: u64) -> u64 {
        let mut account = Account { debt: Duration::ZERO, is_due: false };
        let tick = |_| {
            let ran = if account.is_due { ahead } else { behind };
            account.add(Duration::from_millis(ran), Duration::from_millis(100 - ran));
            ran
        };
        (0..1000).map(tick).sum::<u64>().div_ceil(1000)
    }

    #[test]
    fn compaction_gets_half_of_a_busy_core_and_goes_ahead_only_for_that() {
        let shares = [share(5, 75), share(30, 90), share(60, 90), share(2, 40)];
        assert!(matches!(shares, [50..55, 50..55, 60, 40]), "{shares:?}");
    }
}
