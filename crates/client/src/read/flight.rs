//! One call in flight, and when to stop counting on it.
//!
//! Silence is measured on the round's *idle clock*, which runs only while the client has nothing to
//! do but wait. So a client that is itself the bottleneck never blames a server, and hedges only
//! with time that it would have wasted.

use std::time::{Duration, Instant};

use shoal_protocol::ServerId;
use shoal_protocol::reads::Work;
use shoal_types::PartitionId;

use super::link::Link;

/// A call that has done less than this share, when most others have ended, is handed over.
const CRAWLING: f32 = 0.5;

pub struct Flight {
    pub server: ServerId,
    pub link: Link,
    /// The link had served an earlier call, so its failure may mean only that it was idle too long.
    pub reused: bool,
    pub work: Work,
    pub sent: Instant,
    pub asks: Vec<Ask>,
    /// The round no longer counts on it, though it may still win.
    pub overdue: bool,
    pub received_bytes: usize,
    /// On the idle clock.
    began: Duration,
    last_heard: Duration,
    longest_silence: Duration,
}

/// What a call asks of one partition: the nodes `first..end` of its piece, which may be none.
pub struct Ask {
    pub partition: PartitionId,
    pub first: usize,
    /// Where the next chunk will start.
    pub next: usize,
    pub end: usize,
    pub refused: bool,
}

impl Ask {
    pub fn expects_chunks(&self) -> bool {
        !self.refused && self.next < self.end
    }
}

impl Flight {
    pub fn new(
        server: ServerId,
        link: Link,
        reused: bool,
        work: Work,
        asks: Vec<Ask>,
        idle: Duration,
    ) -> Self {
        Self {
            server,
            link,
            reused,
            work,
            sent: Instant::now(),
            asks,
            overdue: false,
            received_bytes: 0,
            began: idle,
            last_heard: idle,
            longest_silence: Duration::ZERO,
        }
    }

    pub fn ask(&self, partition: PartitionId) -> Option<&Ask> {
        self.asks.iter().find(|ask| ask.partition == partition && !ask.refused)
    }

    pub fn heard(&mut self, bytes: usize, idle: Duration) {
        self.longest_silence = self.longest_silence(idle);
        self.last_heard = idle;
        self.received_bytes += bytes;
    }

    pub fn longest_silence(&self, idle: Duration) -> Duration {
        self.longest_silence.max(self.silence(idle))
    }

    pub fn silence(&self, idle: Duration) -> Duration {
        idle - self.last_heard
    }

    /// Whether others have brought all that it has yet to send or, if it is overdue, are ahead of it.
    /// `done` is how much of each partition's piece has come.
    pub fn has_lost(&self, done: &[usize]) -> bool {
        let lost = |ask: &Ask| {
            let done = done[ask.partition.index()];
            done == ask.end || (self.overdue && done > ask.next)
        };
        let mut expected = self.asks.iter().filter(|ask| ask.expects_chunks()).peekable();
        expected.peek().is_some() && expected.all(lost)
    }

    /// How many nodes it asks about.
    pub fn nodes(&self) -> usize {
        self.asks.iter().map(|ask| ask.end - ask.first).sum()
    }

    /// The share of its nodes that it has answered for.
    pub fn progress(&self) -> f32 {
        let done: usize = self.asks.iter().map(|ask| ask.next - ask.first).sum();
        let all = self.nodes();
        if all == 0 { 1.0 } else { done as f32 / all as f32 }
    }

    /// Whether it is answering, but has kept the client waiting and is far from done.
    pub fn crawls(&self, idle: Duration, hedge_delay: Duration) -> bool {
        idle - self.began > 2 * hedge_delay && self.progress() < CRAWLING
    }
}
