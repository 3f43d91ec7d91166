//! What a process may spend on work that lateness causes: hedges, further connections, and reads that try again alone.
//!
//! Each of those helps against one slow server. But when all are slow, each makes them slower still, and the overload then
//! outlasts its cause. So they are paid from one budget, which only calls that end in good time refill.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// So many calls that end in good time pay for one expense.
const PRICE: u32 = 10;
/// A read that tries again alone counts as this many expenses, so that its own calls do not earn its price.
const RETRY_EXPENSES: u32 = 8;
/// The most expenses that are saved up: the first of these, and the second for each server. That is enough for
/// a zone to fall silent while every connection to it has a call.
const SAVINGS: (u32, u32) = (32, 1);

/// One process's budget. It starts full.
#[derive(Default)]
pub struct Credit {
    debt: AtomicU32,
    servers: AtomicU32,
}

impl Credit {
    /// Notes how many servers the process calls.
    pub fn allow_for(&self, servers: usize) {
        self.servers.store(servers as u32, Relaxed);
    }

    /// Whether one more expense could be paid.
    pub fn has_some(&self) -> bool {
        self.debt.load(Relaxed) + PRICE <= self.most_debt()
    }

    /// Pays for one expense, and says whether that was possible.
    pub fn spend(&self) -> bool {
        self.pay(PRICE)
    }

    /// The same, for a read that tries again alone.
    pub fn spend_on_retry(&self) -> bool {
        self.pay(RETRY_EXPENSES * PRICE)
    }

    fn pay(&self, price: u32) -> bool {
        let pay = |debt| Some(debt + price).filter(|&it| it <= self.most_debt());
        self.debt.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }

    /// Notes a call that has ended in good time.
    pub(crate) fn earn(&self) {
        self.debt.fetch_update(Relaxed, Relaxed, |debt| debt.checked_sub(1)).ok();
    }

    fn most_debt(&self) -> u32 {
        PRICE * (SAVINGS.0 + SAVINGS.1 * self.servers.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_successes_refill_it_and_only_up_to_its_savings() {
        let credit = Credit::default();
        let spend_all = || (0..).take_while(|_| credit.spend()).count();
        assert_eq!((spend_all(), credit.has_some()), (32, false));
        (0..25).for_each(|_| credit.earn());
        assert_eq!(spend_all(), 2);
        (0..10_000).for_each(|_| credit.earn());
        credit.allow_for(8);
        assert_eq!(spend_all(), 40);
    }
}
