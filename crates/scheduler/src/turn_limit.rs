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

    /// In the time that one batch takes, about as many verdicts arrive as there are turns. So the limit doubles in that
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
            _ if took <= fair.mul_f32(ROOMY_SHARE) => (fair.div_duration_f32(took) - 1.0).clamp(1.0, crate::knob!("GROW", 3.0)),
            _ => (0.25 / self.turns).max(0.1),
        };
        self.turns = (self.turns + change).max(1.0);
    }
}
