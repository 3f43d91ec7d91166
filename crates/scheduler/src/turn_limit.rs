//! Decides how many [turns](shoal_protocol::turns) the giver lets batches hold at once.
//!
//! A batch's work is spread over the whole cluster, so a server cannot tell from its own load how many
//! turns to give. It learns that from the batches' verdicts, as TCP learns its window.

use std::collections::HashMap;
use std::time::Duration;

use shoal_protocol::turns::{Verdict, fair_time};

/// A job begins with a turn for this many servers.
const SERVERS_FOR_A_TURN: usize = 4;
/// A batch that took at most this share of its fair time shows that twice as many could be in flight.
const ROOMY_SHARE: f32 = 0.65;
/// With some multiple of the batches in flight, each takes at most that multiple of its time. So a far quicker batch adds
/// more turns, up to this many.
const MOST_ADDED: f32 = 3.0;
/// The most shapes whose fastest batch is remembered.
const MOST_SHAPES: usize = 1024;

/// A batch that has had its turn.
pub struct Ended {
    /// What its client made of it.
    pub verdict: Verdict,
    /// The same for batches that should take about equally long.
    pub shape: u64,
    /// How long it held its turn.
    pub took: Duration,
    /// How long it could have taken.
    pub timeout: Duration,
}

/// What a giver has learned of the load that the cluster carries.
#[derive(Default)]
pub struct TurnLimit {
    turns: f32,
    /// The least time that a batch of each shape has taken.
    fastest: HashMap<u64, Duration>,
}

impl TurnLimit {
    /// The turns with which a job begins, on so many servers.
    pub fn first(servers: usize) -> u32 {
        servers.div_ceil(SERVERS_FOR_A_TURN) as u32
    }

    /// Begins with so many turns, and at least one.
    pub fn new(turns: u32) -> Self {
        Self { turns: turns.max(1) as f32, ..Self::default() }
    }

    /// How many turns may be held at once.
    pub fn turns(&self) -> usize {
        self.turns as usize
    }

    /// In the time that one batch takes, about as many verdicts arrive as there are turns. So the limit at least doubles in that
    /// time while batches have room to spare and others wait, and falls to 1 if all are late. One client's verdicts count
    /// for no more than its share.
    pub fn learn(&mut self, Ended { verdict, shape, took, timeout }: Ended, others_wait: bool) {
        if self.fastest.len() >= MOST_SHAPES {
            self.fastest.clear();
        }
        let fastest = self.fastest.entry(shape).or_insert(Duration::MAX);
        *fastest = if verdict == Verdict::Late { *fastest } else { took.min(*fastest) };
        // A client that began under load takes a slow batch for an ordinary one, and the server knows better.
        let fair = fair_time(timeout, took.min(*fastest));
        let change = match verdict {
            Verdict::Late => -1.0,
            Verdict::Slow => -0.33,
            _ if !others_wait || took > fair => 0.0,
            _ if took <= fair.mul_f32(ROOMY_SHARE) => {
                (fair.div_duration_f32(took) - 1.0).clamp(1.0, MOST_ADDED)
            }
            _ => (0.25 / self.turns).max(0.1),
        };
        self.turns = (self.turns + change).max(1.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, Pacing};

    /// The limit after each round of batches of 400 trainers, on 64 servers that deliver `per_s` when they are full.
    fn limits(timeout_s: u64, alone_s: f32, per_s: f32) -> Vec<usize> {
        let (mut limit, mut pacing) = (TurnLimit::new(TurnLimit::first(64)), Pacing::default());
        let round = |_| {
            let (held, timeout) = (limit.turns().min(400), Duration::from_secs(timeout_s));
            let took = Duration::from_secs_f32(alone_s.max(held as f32 / per_s));
            assert!(took < timeout, "{held} batches were late");
            for _ in 0..held {
                let verdict =
                    pacing.delivered(0, took, timeout, Entry::Queued, std::time::Instant::now());
                limit.learn(Ended { verdict, shape: 0, took, timeout }, limit.turns() < 400);
            }
            limit.turns()
        };
        (0..30).map(round).collect()
    }

    #[test]
    fn a_job_that_fills_its_cluster_in_a_quarter_of_its_timeout_soon_has_all_its_turns() {
        let limits = limits(20, 1.5, 80.0);
        assert!(limits[2..].iter().all(|&turns| turns >= 400), "{limits:?}");
    }

    #[test]
    fn a_job_that_overloads_its_cluster_gets_enough_turns_to_fill_it_and_no_late_batch() {
        for alone_s in [0.1, 0.5, 1.0] {
            let limits = limits(5, alone_s, 40.0);
            assert!(limits[5..].iter().all(|turns| (40..120).contains(turns)), "{limits:?}");
        }
    }
}
