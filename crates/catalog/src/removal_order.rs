//! Proves that a copy has had each removal after the same edges of other writers as its original.
//!
//! A bookmark shows which records its own writer has given, which is enough while writers commute. Without feeds, a removal
//! and another writer's edge do not: the edge stays if it comes second. So the catalog digests how many edges each other
//! writer had given before each removal. That does not depend on how records are cut into writes.

use shoal_protocol::bookmarks::{EDGE_COUNTS, REMOVAL_ORDER};
use shoal_types::mix;

use crate::bookmarks::Bookmarks;

/// A graph's removals, as *runs* between which other writers gave edges.
#[derive(Clone, Copy, Default)]
struct Order {
    removals: u64,
    /// A digest of where each run began, and of what its removals came after.
    digest: u64,
    /// What those of the last run came after.
    after: u64,
    /// The count and the digest as they were before that run.
    earlier: (u64, u64),
}
shoal_wire::message! { Order { 1: removals, 2: digest, 3: after, 4: earlier } }

/// Two numbers that stand for a writer in the sums of all writers' edges.
fn weights(writer: u64) -> (u64, u64) {
    (mix(writer ^ 1) | 1, mix(mix(writer) ^ 2) | 1)
}

impl Bookmarks {
    /// Notes that the writer with this digest of its name has removed so many edges, and then added so many.
    pub(crate) fn note_order(&mut self, writer: u64, removals: u64, edges: u64) {
        let ((a, b), (of_a, of_b)) = (
            weights(writer),
            shoal_wire::decode::<(u64, u64)>(self.get(EDGE_COUNTS)).unwrap_or_default(),
        );
        if removals > 0 {
            // The writer's own edges cancel out, since its own bookmark has their order.
            let after = mix(a.wrapping_mul(of_b).wrapping_sub(b.wrapping_mul(of_a)) ^ writer) | 1;
            let mut order =
                shoal_wire::decode::<Order>(self.get(REMOVAL_ORDER)).unwrap_or_default();
            if after != order.after {
                let (digest, earlier) = (
                    mix(mix(order.digest ^ order.removals) ^ after),
                    (order.removals, order.digest),
                );
                order = Order { digest, after, earlier, ..order };
            }
            order.removals = order.removals.wrapping_add(removals);
            self.set(REMOVAL_ORDER, shoal_wire::encode(&order));
        }
        if edges > 0 {
            let add = |sum: u64, weight: u64| sum.wrapping_add(weight.wrapping_mul(edges));
            self.set(EDGE_COUNTS, shoal_wire::encode(&(add(of_a, a), add(of_b, b))));
        }
    }
}

/// Whether a graph whose [`REMOVAL_ORDER`] is `own` has had the `wanted` removals in the same places, and perhaps more.
pub(crate) fn has_reached(own: &[u8], wanted: &[u8]) -> bool {
    let [own, wanted] = [own, wanted].map(|it| shoal_wire::decode::<Order>(it).ok());
    own.zip(wanted).is_some_and(|(own, wanted)| {
        let states = [(own.removals, own.digest), own.earlier];
        states
            .iter()
            .any(|&(removals, digest)| digest == wanted.digest && removals >= wanted.removals)
    })
}
