//! Answers the calls that make batches.
//!
//! Each connection is a task on a small [`pool`] of threads, which have a lower priority than those
//! that handle writes and heartbeats. The task reads a request and waits until there is memory for it
//! ([`admission`]). It then samples or gathers one [`chunk`] of nodes after another, and sends each
//! while its bytes are still in the CPU cache. When it has to wait, it gives up its thread unless the
//! pool can spare one, so a slow or paused client holds up nobody else. The oldest batches get most of
//! the network [`link`].
//!
//! Reads change nothing and take no part in replication. They reach the rest of the server only
//! through [`Holdings`].

mod admission;
mod call;
mod chunk;
mod connection;
mod holdings;
mod link;
mod local_socket;
mod pool;
mod shared;
mod stream;

use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt::set_socket_send_buffer_size;
use tokio::net::UnixListener;

use self::admission::Admission;
pub(crate) use self::admission::max_descriptors;
pub use self::holdings::{At, Graphs, Holdings};
use self::pool::Pool;
use self::shared::Shared;
use self::stream::Stream;
use crate::keys::Keys;

/// The send buffer of a Unix socket. It holds a whole reply, so that the call seldom waits for its
/// client.
const LOCAL_SEND_BUFFER_BYTES: usize = 2 << 20;
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

/// Serves readers' connections, for as long as the process lives.
#[derive(Clone)]
pub struct Reads {
    shared: Arc<Shared>,
    pool: Arc<Pool>,
}

impl Reads {
    /// Starts to serve these graphs, in a server that has this much memory in all. Clients on this host
    /// can connect from now on.
    pub fn start(graphs: Arc<dyn Graphs>, keys: Keys, memory_bytes: u64) -> io::Result<Self> {
        // The pool gets its timers from a runtime of its own. It lasts as long as the process, and the
        // server's runtime ends sooner.
        let timers = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The runtime is leaked. An error below would otherwise drop it inside another runtime, which
        // panics.
        let timers: &_ = Box::leak(Box::new(timers));
        let _entered = timers.enter();
        let opened = local_socket::open()
            .inspect_err(|error| tracing::warn!(%error, "clients on this host must use TCP"));
        let shared = Arc::new(Shared {
            graphs,
            keys,
            admission: Admission::new(memory_bytes),
            calls: Default::default(),
            link: Default::default(),
            host_pace: Default::default(),
            local_socket: opened.as_ref().ok().map(|(local_socket, _)| *local_socket),
            destinations: Default::default(),
            idle_buffers: Default::default(),
        });
        let reads = Self { shared, pool: Pool::start(timers.handle().clone())? };
        if let Ok((_, listener)) = opened {
            timers.spawn(reads.clone().accept_local(listener));
        }
        let keep_time = || timers.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name("shoal-timers".into()).spawn(keep_time)?;
        Ok(reads)
    }

    /// Takes over a connection from which nothing has been read, once there is room for it.
    pub async fn serve(&self, stream: TcpStream) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        self.spawn(stream.into(), false).await
    }

    /// Accepts clients on this host, and between them unmaps the arrays of those that have gone.
    async fn accept_local(self, listener: UnixListener) {
        let accept = async || {
            let stream = listener.accept().await?.0.into_std()?;
            set_socket_send_buffer_size(&stream, LOCAL_SEND_BUFFER_BYTES)?;
            io::Result::Ok(stream)
        };
        loop {
            if let Ok(accepted) = tokio::time::timeout(local_socket::KEPT_FOR / 4, accept()).await
                && let Err(error) = async { self.spawn(accepted?.into(), true).await }.await
            {
                tracing::debug!(%error, "cannot accept a client on this host");
                tokio::time::sleep(AFTER_FAILED_ACCEPT).await;
            }
            self.shared.destinations.expire();
        }
    }

    async fn spawn(&self, socket: OwnedFd, is_local: bool) -> io::Result<()> {
        let (shared, counted) = (self.shared.clone(), self.shared.admission.connection().await);
        self.pool.spawn(socket, |watch| async move {
            let _counted = counted;
            if let Err(error) = connection::run(&shared, Stream::new(watch, is_local)).await {
                tracing::debug!(%error, "a reader's connection ended");
            }
        })
    }
}
