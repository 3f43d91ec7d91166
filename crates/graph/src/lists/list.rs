//! One node's list at one epoch: its entries in the stripe, and then those in its tail.

use super::LiveStripe;
use super::search::Search;
use super::stripe::Stripe;
use super::tails::Tail;
use crate::{Epoch, Handle, Time};

/// If a list has at most this many entries in the stripe, a search will probably continue into its
/// tail.
const SHORT_ENTRIES: u64 = 4;

/// Positions count from the first entry that is stored, which may have left the window.
#[derive(Clone, Copy)]
pub(crate) struct List<'a> {
    pub stripe: &'a Stripe,
    pub tail: Tail<'a>,
    /// Where it starts among the stripe's entries.
    pub start: u64,
    /// How many of its entries are in the stripe.
    pub in_stripe: u64,
    pub len: u64,
}

impl LiveStripe {
    /// Prefetches the first things that [`LiveStripe::list`] reads.
    #[inline(always)]
    pub fn prefetch(&self, node: u32, epoch: Epoch) {
        self.stripe.prefetch_positions(node);
        if epoch < self.stripe.epoch() {
            self.stripe.past.prefetch(node);
        }
        self.tails.prefetch(node);
    }

    /// Prefetches the rest, once those have arrived.
    #[inline(always)]
    pub fn prefetch_more(&self, node: u32, epoch: Epoch) {
        if epoch < self.stripe.epoch() {
            self.stripe.past.prefetch_words(node);
        } else {
            self.tails.of(node).prefetch_index(epoch);
        }
    }

    /// Prefetches where a search of the list's times begins, once its records have arrived.
    #[inline(always)]
    pub fn prefetch_first_time(&self, node: u32) {
        let positions = self.stripe.positions(node);
        self.stripe.prefetch_time(positions.start);
        if positions.end - positions.start <= SHORT_ENTRIES {
            self.tails.of(node).prefetch_start();
        }
    }

    /// The list of the stripe's `node`th slot, at an epoch that can be read.
    #[inline(always)]
    pub fn list(&self, node: u32, epoch: Epoch) -> List<'_> {
        let (stripe, tail) = (&*self.stripe, self.tails.of(node));
        let positions = stripe.positions(node);
        let (start, mut in_stripe) = (positions.start, positions.end - positions.start);
        let len = if epoch < stripe.epoch() {
            in_stripe = stripe.past.of(node).degree_at(epoch, &stripe.layout.kept, in_stripe);
            in_stripe
        } else {
            in_stripe + tail.count_at(epoch)
        };
        List { stripe, tail, start, in_stripe, len }
    }
}

impl<'a> List<'a> {
    pub fn neighbor(&self, position: u64) -> Handle {
        match position.checked_sub(self.in_stripe) {
            None => self.stripe.neighbor(self.start + position),
            Some(in_tail) => self.tail.tails.neighbor(self.tail.address(in_tail)),
        }
    }

    /// The time of an entry, in a graph that has times.
    #[inline(always)]
    pub fn time(&self, position: u64) -> Time {
        match position.checked_sub(self.in_stripe) {
            None => Time::from_le_bytes(self.times_in_stripe()[position as usize]),
            Some(in_tail) => self.tail.tails.time(self.tail.address(in_tail)),
        }
    }

    /// How many entries are earlier than `time`.
    #[inline]
    pub fn count_before(&self, time: Time) -> u64 {
        if time == Time::MIN {
            return 0;
        }
        let mut search = self.search(time);
        while search.step() {}
        self.finish(&search)
    }

    /// Begins [`List::count_before`], for a caller that takes the steps of many searches in turn.
    #[inline(always)]
    pub fn search(&self, time: Time) -> Search<'a> {
        Search::new(self.times_in_stripe(), time)
    }

    /// The answer of a search that has no step left. It goes on into the tail if it must.
    #[inline(always)]
    pub fn finish(&self, search: &Search) -> u64 {
        let (mut low, mut high) = (search.found(), self.len);
        if low < self.in_stripe || low == high || self.time(low) >= search.time {
            return low;
        }
        while low < high {
            let probe = low.midpoint(high);
            (low, high) =
                if self.time(probe) < search.time { (probe + 1, high) } else { (low, probe) };
        }
        low
    }

    #[inline(always)]
    fn times_in_stripe(&self) -> &'a [[u8; 8]] {
        self.stripe.times(self.start..self.start + self.in_stripe)
    }
}
