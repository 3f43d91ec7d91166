//! Tracks one call in flight, so that its round can decide when to ask another replica as well (to
//! *hedge*).
//!
//! A call's silence is measured on its round's *idle clock*, which runs only while the client has
//! nothing to do but wait. So a client that is too busy to read its replies does not take a server for
//! slow, and it hedges only in time that it would otherwise waste.

use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

/// What a call asks of one partition.
#[derive(Clone, Debug)]
pub struct Ask {
    /// The partition.
    pub partition: PartitionId,
    /// The nodes that are asked for, as positions in the partition's piece. If there are none, the call
    /// asks only whether the server holds the epoch.
    pub nodes: Range<usize>,
    /// A reply arrives in chunks. This is the position in the piece at which the next chunk will start.
    pub(crate) next: usize,
    pub(crate) refused: bool,
}

impl Ask {
    pub(crate) fn new(partition: PartitionId, nodes: Range<usize>) -> Self {
        Self { partition, next: nodes.start, nodes, refused: false }
    }

    pub(crate) fn expects_chunks(&self) -> bool {
        !self.refused && self.next < self.nodes.end
    }
}

pub struct Call {
    pub server: ServerId,
    pub asks: Vec<Ask>,
    pub sent: Instant,
    /// The bytes that this call counts against the round's limit on reply bytes in flight.
    pub window_bytes: usize,
    /// Whether the call has been hedged: other replicas have been asked for its pieces, though it may
    /// still finish first.
    pub late: bool,
    /// Whether it waits for a teller's roll call.
    pub is_roll_call: bool,
    pub received_bytes: usize,
    /// Whether it is expected to wait for the server's disk.
    pub is_at_disk: bool,
    /// When the call was sent, when it last received anything, and its longest wait so far. All three
    /// are measured on the idle clock.
    began: Duration,
    last_heard: Duration,
    longest_silence: Duration,
}

impl Call {
    pub fn new(server: ServerId, asks: Vec<Ask>, sent: Instant, idle: Duration) -> Self {
        Self {
            server,
            asks,
            sent,
            window_bytes: 0,
            late: false,
            is_roll_call: false,
            received_bytes: 0,
            is_at_disk: false,
            began: idle,
            last_heard: idle,
            longest_silence: Duration::ZERO,
        }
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

    /// How long the client has waited since the call was sent.
    pub fn age(&self, idle: Duration) -> Duration {
        idle - self.began
    }

    /// Whether the call has not been hedged and has received all its chunks. All that is still to come
    /// is then the *report* that ends every reply, in which the server says which epochs it holds.
    pub fn is_ending(&self) -> bool {
        !self.late && self.received_bytes > 0 && !self.asks.iter().any(Ask::expects_chunks)
    }

    /// Whether the call is no longer needed. That is so if other calls have delivered every node that
    /// it still awaits or, once it has been hedged, if they have merely got further than it. `done`
    /// says for how many nodes of each partition's piece the answer has come.
    pub fn is_overtaken(&self, done: &[usize]) -> bool {
        let overtaken = |ask: &Ask| {
            let done = done[ask.partition.index()];
            done == ask.nodes.end || (self.late && done > ask.next)
        };
        let mut expected = self.asks.iter().filter(|ask| ask.expects_chunks()).peekable();
        expected.peek().is_some() && expected.all(overtaken)
    }

    /// Whether it is late at a disk, and other calls are delivering all its pieces. If it went on, each read would
    /// be made on two disks.
    pub fn is_relieved(&self, calls: &[Self]) -> bool {
        let is_delivered = |ask: &Ask| {
            let sending = calls.iter().filter(|call| !call.late).flat_map(|call| &call.asks);
            sending
                .filter(|it| it.partition == ask.partition)
                .any(|it| it.expects_chunks() && it.next > it.nodes.start)
        };
        let mut expected = self.asks.iter().filter(|ask| ask.expects_chunks()).peekable();
        self.late && self.is_at_disk && expected.peek().is_some() && expected.all(is_delivered)
    }

    /// How many of the call's nodes still await an answer, not counting pieces that the server refused.
    pub fn nodes_left(&self) -> usize {
        self.asks.iter().filter(|ask| !ask.refused).map(|ask| ask.nodes.end - ask.next).sum()
    }

    /// The share of the call's nodes that no longer await an answer.
    pub fn progress(&self) -> f32 {
        let all: usize = self.asks.iter().map(|ask| ask.nodes.len()).sum();
        if all == 0 { 1.0 } else { 1.0 - self.nodes_left() as f32 / all as f32 }
    }
}
