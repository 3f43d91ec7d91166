//! Answers the calls that make batches.
//!
//! A connection opens with a [`greeting`], which shows its token. From then on it is a task on a small
//! [`pool`] of threads, which have a lower priority than those that handle writes and heartbeats. The
//! task reads a request and waits until there is memory for it
//! ([`admission`]). It then samples or gathers one [`chunk`] of nodes after another, and sends each
//! while its bytes are still in the CPU cache. When it has to wait, it gives up its thread unless the
//! pool can spare one, so a slow or paused client holds up nobody else. The oldest batches get most of
//! the network [`link`]. Under overload, whole batches wait for their [`turns`].
//!
//! Reads change nothing and take no part in replication. They reach the rest of the server only
//! through [`Holdings`] and its budget of memory.

mod admission;
mod answer;
mod call;
mod chunk;
mod closer;
mod connection;
mod connections;
mod destinations;
mod gauge;
mod greeting;
mod holdings;
mod link;
mod local_socket;
mod piece;
mod pool;
mod sections;
mod shared;
mod socket;
mod stream;
mod turns;

use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use self::admission::Admission;
use self::connections::Connections;
pub use self::holdings::{At, Graphs, Holdings};
use self::pool::Pool;
use self::shared::Shared;
use self::stream::Stream;
use crate::budget::Budget;
use crate::keys::Keys;
use crate::rooms::{Kind, Place, Room};

/// Serves readers' connections, for as long as the process lives.
#[derive(Clone)]
pub struct Reads {
    shared: Arc<Shared>,
    pool: Arc<Pool>,
    /// The strangers that did not come through the server's port.
    strangers: Arc<Room>,
}

impl Reads {
    /// Starts to serve these graphs, in a server that has this budget and this much memory in all.
    /// Clients on this host can connect from now on.
    pub fn start(
        graphs: Arc<dyn Graphs>,
        keys: Keys,
        budget: Arc<Budget>,
        memory_bytes: u64,
    ) -> io::Result<Self> {
        // The pool gets its timers from a runtime of its own. It lasts as long as the process, and the
        // server's runtime ends sooner.
        let timers = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The runtime is leaked. An error below would otherwise drop it inside another runtime, which
        // panics.
        let timers: &_ = Box::leak(Box::new(timers));
        let _entered = timers.enter();
        let shared = Arc::new(Shared {
            graphs,
            keys,
            admission: Admission::new(budget, memory_bytes),
            connections: Connections::new(memory_bytes),
            calls: Default::default(),
            turns: Default::default(),
            link: Default::default(),
            host_pace: Default::default(),
            local_socket: Default::default(),
            closer: Default::default(),
            destinations: Default::default(),
            idle_buffers: Default::default(),
        });
        let strangers = Room::new(Kind::LocalStrangers, memory_bytes);
        let reads = Self { shared, pool: Pool::start(timers.handle().clone())?, strangers };
        timers.spawn(local_socket::serve(reads.clone(), local_socket::open(&reads.shared)));
        let shared = reads.shared.clone();
        timers.spawn(async move { destinations::sweep(&shared.destinations).await });
        let shared = reads.shared.clone();
        timers.spawn(async move { shared.admission.follow_limit().await });
        let keep_time = || timers.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("shoal-timers".into()).spawn(keep_time)?;
        Ok(reads)
    }

    /// Takes over a connection from which nothing has been read. It needs a tokio runtime.
    pub async fn serve(&self, stream: TcpStream) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        self.admit(stream.into(), false, self.strangers.enter()).await
    }

    /// Greets a stranger on the calling thread. If it shows a token, it is passed to the read threads
    /// once there is room for it.
    pub(crate) async fn admit(
        &self,
        socket: OwnedFd,
        is_local: bool,
        place: Place,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        let socket = socket::Socket::new(socket, is_local.then(|| shared.closer.clone()))?;
        let pass = shared.local_socket.lock().filter(|_| is_local).map(|(_, pass)| pass);
        let transport = place.on_probation(greeting::greet(&shared.keys, pass, socket)).await??;
        let counted = tokio::select! {
            counted = shared.connections.admit(is_local) => counted,
            () = place.must_close() => return Err(io::Error::other("too many readers are connected")),
        };
        // It can be closed from now on, so that no working client is closed while it waits for a thread.
        let idle = shared.connections.idle(0);
        self.pool.spawn(transport.socket().descriptor().clone(), |watch| async move {
            let _counted = counted;
            if let Err(error) = connection::run(&shared, Stream::new(watch, transport), idle).await
            {
                tracing::debug!(%error, "a reader's connection ended");
            }
        })
    }
}
