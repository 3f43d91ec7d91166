//! What all of a server's readers share.

use std::sync::Arc;

use parking_lot::Mutex;
use shoal_protocol::reads::{LocalSocket, Pass};
use shoal_protocol::urgency::HostPace;
use shoal_types::Handle;

use super::admission::Admission;
use super::closer::Closer;
use super::connections::Connections;
use super::destinations::Destinations;
use super::gauge::Gauge;
use super::holdings::Graphs;
use super::lines::Lines;
use super::link::Link;
use super::turns::Queues;
use crate::keys::Keys;

/// How many sets of buffers are kept for later calls, and how large one may be.
const KEPT_BUFFERS: usize = 16;
const KEPT_BYTES: usize = 4 << 20;

pub struct Shared {
    pub graphs: Arc<dyn Graphs>,
    pub keys: Keys,
    pub admission: Admission,
    pub connections: Arc<Connections>,
    pub lines: Lines,
    /// The calls that are running or waiting for their turn.
    pub calls: Gauge,
    pub turns: Queues,
    pub link: Link,
    pub host_pace: Mutex<HostPace>,
    /// The Unix socket, while it is open.
    pub local_socket: Mutex<Option<(LocalSocket, Pass)>>,
    pub closer: Closer,
    pub destinations: Destinations,
    /// The most recently used buffers come last, since they are the likeliest to be in a CPU cache.
    pub idle_buffers: Mutex<Vec<Buffers>>,
}

/// A call's working memory. Calls pass it on, so they allocate nothing and an idle connection holds none.
#[derive(Default)]
pub struct Buffers {
    /// The request's body, followed by whatever an earlier call left there.
    pub body: Vec<u8>,
    /// The nodes of the current piece, and their positions in the client's array.
    pub nodes: Vec<Handle>,
    pub places: Vec<u32>,
    /// The numbers of their subgraphs, if those came packed.
    pub numbers: Vec<[u8; 2]>,
    /// Frames that have not been sent yet.
    pub out: Vec<u8>,
}

impl Shared {
    pub fn take_buffers(&self) -> Buffers {
        self.idle_buffers.lock().pop().unwrap_or_default()
    }

    pub fn keep_buffers(&self, buffers: Buffers) {
        let Buffers { body, nodes, places, numbers, out } = &buffers;
        let piece = nodes.capacity() * size_of::<Handle>()
            + places.capacity() * size_of::<u32>()
            + numbers.capacity() * size_of::<u16>();
        let mut idle = self.idle_buffers.lock();
        if idle.len() < KEPT_BUFFERS && body.capacity() + piece + out.capacity() <= KEPT_BYTES {
            idle.push(buffers);
        }
    }
}
