//! A network that cuts, loses, delays, reorders and repeats.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use shoal_replication::{MAX_MESSAGE_BYTES, Transport};
use tokio::sync::oneshot;

/// Dropping it leaves the caller waiting, as a lost packet does.
pub type Caller = oneshot::Sender<io::Result<Bytes>>;

pub enum Cargo {
    Request(Bytes, Caller),
    Response(io::Result<Bytes>, Caller),
}

pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub cargo: Cargo,
}

/// What servers have sent since the last tick.
pub type Outbox = Arc<Mutex<Vec<Packet>>>;

pub struct Socket {
    pub server: usize,
    pub outbox: Outbox,
}

impl Transport for Socket {
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        assert!(request.len() <= MAX_MESSAGE_BYTES);
        let (caller, response) = oneshot::channel();
        let cargo = Cargo::Request(request, caller);
        self.outbox.lock().push(Packet { from: self.server, to: address.parse().unwrap(), cargo });
        Box::pin(async {
            let Ok(response) = response.await else { return std::future::pending().await };
            response
        })
    }
}

#[derive(Default)]
pub struct Network {
    pub outbox: Outbox,
    /// Nothing gets from the first of a pair to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Packets on these links wait until the link is taken out of this set.
    pub stalls: BTreeSet<(usize, usize)>,
    pub loss: f64,
    pub delay_ms: Range<u64>,
    /// The share of requests that arrive a second time, seconds later.
    pub echo: f64,
    /// By time of arrival, then order of sending.
    under_way: BTreeMap<(u64, u64), Packet>,
    sent: u64,
}

impl Network {
    pub fn heal(&mut self) {
        self.cuts.clear();
        self.stalls.clear();
        (self.loss, self.echo, self.delay_ms) = (0.0, 0.0, 0..1);
    }

    /// Takes what was sent, and returns what arrives by `now_ms`.
    pub fn exchange(&mut self, now_ms: u64, chance: &mut SmallRng) -> Vec<Packet> {
        let sent = std::mem::take(&mut *self.outbox.lock());
        for packet in sent {
            if self.stalls.contains(&(packet.from, packet.to)) {
                self.outbox.lock().push(packet);
                continue;
            }
            if self.cuts.contains(&(packet.from, packet.to)) || chance.random_bool(self.loss) {
                continue;
            }
            if let Cargo::Request(bytes, _) = &packet.cargo
                && chance.random_bool(self.echo)
            {
                let cargo = Cargo::Request(bytes.clone(), oneshot::channel().0);
                self.send(now_ms + chance.random_range(0..8000), Packet { cargo, ..packet });
            }
            self.send(now_ms + chance.random_range(self.delay_ms.clone()), packet);
        }
        let mut arrived = Vec::new();
        while let Some(first) = self.under_way.first_entry().filter(|e| e.key().0 <= now_ms) {
            arrived.push(first.remove());
        }
        arrived
    }

    fn send(&mut self, arrival_ms: u64, packet: Packet) {
        self.sent += 1;
        self.under_way.insert((arrival_ms, self.sent), packet);
    }
}
