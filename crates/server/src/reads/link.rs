//! How the calls for rows divide the server's network link.
//!
//! Their bytes queue in the network, where the server cannot reorder them. But each connection gets
//! bandwidth in proportion to its bytes in flight, and its send buffer limits those. So each call has a
//! [weight](Urgency::weight), which is greater the further behind its trainer is, and sets its buffer
//! from its share of all the weights. No call waits for another, so a client that has stopped reading
//! blocks nobody.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_protocol::urgency::{Urgency, send_buffer_bytes};
use slab::Slab;

/// How often a call looks at its share again.
const REVIEW_EVERY: Duration = Duration::from_millis(10);

/// The weights of the calls that are sending rows over the network.
#[derive(Default)]
pub struct Link(Mutex<Slab<f64>>);

/// One call's place on the link, until it is dropped.
pub struct Share<'a> {
    link: &'a Link,
    key: usize,
    urgency: Urgency,
    answer_bytes: usize,
    arrived: Instant,
    next_review: Instant,
}

impl Link {
    pub fn join(&self, urgency: Urgency, answer_bytes: usize, arrived: Instant) -> Share<'_> {
        let key = self.0.lock().insert(0.0);
        Share { link: self, key, urgency, answer_bytes, arrived, next_review: arrived }
    }
}

impl Share<'_> {
    /// The size for the call's send buffer, if it is time to set that again.
    pub fn review(&mut self, now: Instant) -> Option<usize> {
        if now < self.next_review {
            return None;
        }
        self.next_review = now + REVIEW_EVERY;
        let weight = self.urgency.weight(self.answer_bytes, now - self.arrived);
        let mut weights = self.link.0.lock();
        weights[self.key] = weight;
        let all: f64 = weights.iter().map(|(_, weight)| weight).sum();
        Some(send_buffer_bytes(weight / all, weights.len(), self.answer_bytes))
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.link.0.lock().remove(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: usize = 20 << 20;

    /// The send buffers of two calls, each of an age in milliseconds and a size, beside six others.
    fn buffers(calls: [(u64, usize); 2]) -> [usize; 2] {
        let (link, now) = (Link::default(), Instant::now());
        let join = |(age, bytes)| {
            let urgency = Urgency { age: Duration::from_millis(age), ..Urgency::default() };
            let mut share = link.join(urgency, bytes, now - REVIEW_EVERY);
            share.review(now - REVIEW_EVERY);
            share
        };
        let _others = [(200, LARGE); 6].map(join);
        calls.map(join).each_mut().map(|share| share.review(now).expect("a review is due"))
    }

    #[test]
    fn an_older_batch_and_a_larger_answer_get_more_of_the_link() {
        let [older, younger] = buffers([(400, LARGE), (200, LARGE)]);
        assert!(older > 4 * younger, "{older} and {younger}");
        let [larger, smaller] = buffers([(200, 4 * LARGE), (200, LARGE)]);
        assert!(larger > 3 * smaller, "{larger} and {smaller}");
    }

    #[test]
    fn no_age_that_a_client_claims_leaves_another_without_a_buffer() {
        assert!(buffers([(u64::MAX, LARGE), (0, LARGE)])[1] >= 32 << 10);
    }
}
