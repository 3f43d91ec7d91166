//! Shares a process's network link among its batches, with the earliest deadline served first.
//!
//! The *window* is the number of bytes that the process lets servers have in flight to it. Two batches
//! that share the link equally both arrive late, and the link then idles while the next two are being
//! sampled. If the older one has the link to itself, it arrives in half the time, and the next batch is
//! sampled while the other one's rows are coming. So a round *claims* what it wants of the window, and
//! younger rounds get what is left.

use std::time::{Duration, Instant};

/// The most that a round lets servers put on the network at once. More would not come sooner, and
/// would queue ahead of writes and small calls.
pub const WINDOW_BYTES: usize = 3 << 20;
/// A claim lapses unless it is renewed this often, so that a frozen thread cannot hold up the rest.
const CLAIM_LASTS: Duration = Duration::from_millis(250);

/// A read's place in line: its deadline, and a random number that breaks ties. The least goes first.
pub type Rank = (Instant, u64);

/// The claims of a process's rounds.
#[derive(Default)]
pub struct Window(Vec<Claim>);

struct Claim {
    rank: Rank,
    bytes: usize,
    until: Instant,
}

impl Window {
    /// What the reads that are ahead of this one have left of the window.
    pub fn room(&self, rank: Rank, now: Instant) -> usize {
        let ahead = self.0.iter().filter(|claim| claim.rank < rank && now < claim.until);
        WINDOW_BYTES.saturating_sub(ahead.map(|claim| claim.bytes).sum())
    }

    /// Replaces a read's claim.
    pub fn claim(&mut self, rank: Rank, bytes: usize, now: Instant) {
        self.0.retain(|claim| claim.rank != rank && now < claim.until);
        self.0.extend((bytes > 0).then(|| Claim { rank, bytes, until: now + CLAIM_LASTS }));
    }
}
