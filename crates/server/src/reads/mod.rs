//! Answering the calls that make batches.
//!
//! Each connection has a thread that blocks: it reads a call, draws or gathers a chunk, writes it,
//! and goes on to the next while the bytes are still in its core's cache. A page fault or a slow
//! client then stalls nobody else, and the async runtime is left to writes and heartbeats. Reads
//! change nothing and take no part in replication: all that they know comes through [`Holdings`].

mod call;
mod connection;
mod door;
mod encrypted;

use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use shoal_graph::View;
use shoal_protocol::reads::{Door, Refusal};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_types::{Epoch, PartitionId};

use self::connection::Stream;
use self::door::Destinations;
use self::encrypted::Encrypted;
use crate::keys::Keys;

/// Each is a thread. A trainer with two batches in flight holds two.
const MAX_CONNECTIONS: u32 = 8192;

/// Which epoch a read will accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// This one.
    Exactly(Epoch),
    /// The newest here, once it is no older than this one.
    AtLeast(Epoch),
}

/// What a server holds, as reads see it.
pub trait Holdings: Send + Sync + 'static {
    /// This server.
    fn server(&self) -> ServerId;
    /// The newest map.
    fn map(&self) -> Arc<ClusterMap>;
    /// Each replica that has caught up and is serving, with the newest epoch that it has applied.
    fn held(&self) -> Vec<(PartitionId, Epoch)>;
    /// The newest epoch when this server started, or last opened a replica.
    fn floor(&self) -> Epoch;
    /// A view of a serving replica, blocking no later than `until` for it to reach the epoch.
    fn view(&self, partition: PartitionId, at: At, until: Instant) -> Result<View, Refusal>;
    /// An instant such that no write acknowledged before it is missing from `epoch`.
    fn confirmed(&self, epoch: Epoch) -> Option<Instant>;
    /// A read met bytes that fail their checksum.
    fn damaged(&self, partition: PartitionId, damage: &str);
    /// The writes that are passing through this server. They count towards how busy it says it is,
    /// since each waits several times behind what it sends to readers.
    fn writes(&self) -> u32;
}

/// Serves readers' connections.
#[derive(Clone)]
pub struct Reads {
    holdings: Arc<dyn Holdings>,
    keys: Keys,
    connections: Gauge,
    calls: Gauge,
    door: Option<Door>,
    destinations: Arc<Destinations>,
}

impl Reads {
    /// Reads of these holdings. Clients on this host are let in from now on.
    pub fn new(holdings: Arc<dyn Holdings>, keys: Keys) -> Self {
        let opened = door::open()
            .inspect_err(|error| tracing::warn!(%error, "clients on this host must use sockets"));
        let reads = Self {
            holdings,
            keys,
            connections: Gauge::default(),
            calls: Gauge::default(),
            door: opened.as_ref().ok().map(|(door, _)| *door),
            destinations: Arc::default(),
        };
        if let Ok((_, listener)) = opened {
            door::attend(listener, reads.clone());
        }
        reads
    }

    /// Takes over a connection whose greeting is still unread.
    pub fn serve(&self, stream: TcpStream) {
        self.spawn(stream);
    }

    /// Takes over a connection whose TLS handshake is done.
    pub(crate) fn serve_encrypted(&self, session: rustls::ServerConnection, stream: TcpStream) {
        self.spawn(Encrypted::new(session, stream));
    }

    fn spawn(&self, stream: impl Stream) {
        let counted = self.connections.enter();
        if counted.others >= MAX_CONNECTIONS {
            return tracing::warn!("refused a reader: {MAX_CONNECTIONS} are connected already");
        }
        let reads = self.clone();
        let spawned = std::thread::Builder::new().name("shoal-read".into()).spawn(move || {
            let counted = counted;
            crate::priority::lower(crate::priority::of_reader(counted.others));
            if let Err(error) = connection::run(&reads, stream) {
                tracing::debug!(%error, "a reader's connection ended");
            }
        });
        if let Err(error) = spawned {
            tracing::warn!(%error, "refused a reader: no thread could be started");
        }
    }
}

/// How many of something are under way.
#[derive(Clone, Default)]
struct Gauge(Arc<AtomicU32>);

/// One of them, until it is dropped.
struct Counted {
    gauge: Gauge,
    /// How many there were when this one began.
    others: u32,
}

impl Gauge {
    fn enter(&self) -> Counted {
        Counted { gauge: self.clone(), others: self.0.fetch_add(1, Ordering::Relaxed) }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.gauge.0.fetch_sub(1, Ordering::Relaxed);
    }
}
