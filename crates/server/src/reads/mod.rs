//! Answers the calls that make batches.
//!
//! A connection opens with a [`greeting`], which shows its token. From then on it is a task on a small
//! [`pool`] of threads. Each priority has its own pool, so the kernel lets a scorer's call interrupt a trainer's. The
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
mod lines;
mod link;
mod local_socket;
mod older;
mod piece;
mod pool;
mod sections;
mod shared;
mod socket;
mod stream;
mod turns;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use shoal_protocol::Priority;

use self::admission::Admission;
use self::connections::Connections;
pub use self::holdings::{At, Graphs, Holdings, PastRead};
use self::pool::Pool;
use self::shared::Shared;
use self::stream::{Stream, Transport};
use crate::budget::Budget;
use crate::keys::{Grant, Keys};
use crate::rooms::{Kind, Place, Room};

/// Serves readers' connections, for as long as the process lives.
#[derive(Clone)]
pub struct Reads {
    shared: Arc<Shared>,
    /// The pool of each priority that has been asked for, and the runtime whose timers they use.
    pools: Arc<Mutex<BTreeMap<Priority, Arc<Pool>>>>,
    timers: tokio::runtime::Handle,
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
            lines: lines::Lines::new(memory_bytes),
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
        let reads =
            Self { shared, pools: Arc::default(), timers: timers.handle().clone(), strangers };
        reads.pool(Priority::Normal)?;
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
        let (transport, grant) =
            place.on_probation(greeting::greet(&shared.keys, pass, socket)).await??;
        let counted = tokio::select! {
            counted = shared.connections.admit(is_local) => counted,
            () = place.must_close() => return Err(io::Error::other("too many readers are connected")),
        };
        // It can be closed from now on, so that no working client is closed while it waits for a thread.
        let new = shared.connections.idle(0);
        self.attend(Priority::Normal, (transport, grant), Some(new), counted)
    }

    /// Serves a connection in the pool of a priority, and passes it on if its client turns out to have another.
    #[expect(
        clippy::only_used_in_recursion,
        reason = "`counted` is held until the connection ends"
    )]
    fn attend(
        &self,
        priority: Priority,
        (transport, grant): (Transport, Arc<Grant>),
        new: Option<connections::Idle>,
        counted: impl Send + 'static,
    ) -> io::Result<()> {
        let (reads, socket) = (self.clone(), transport.socket().descriptor().clone());
        if priority == Priority::High {
            shoal_protocol::put_first(&socket);
        }
        // Under a limit on threads, the pool that exists serves everybody.
        let pool = self.pool(priority).or_else(|_| self.pool(Priority::Normal))?;
        pool.spawn(socket, |watch| async move {
            let mut stream = Stream::new(watch, transport, grant.clone());
            match crate::budget::audit::task(
                "a read",
                connection::run(&reads.shared, &mut stream, priority, new),
            )
            .await
            {
                Ok(None) => {}
                Ok(Some(own)) => {
                    // A new pool's threads must not inherit this one's nice value.
                    let (timers, transport) = (reads.timers.clone(), stream.into_transport());
                    timers
                        .spawn(async move { reads.attend(own, (transport, grant), None, counted) });
                }
                Err(error) => tracing::debug!(%error, "a reader's connection ended"),
            }
        })
    }

    fn pool(&self, priority: Priority) -> io::Result<Arc<Pool>> {
        Ok(match self.pools.lock().entry(priority) {
            Entry::Occupied(pool) => pool.get().clone(),
            Entry::Vacant(none) => none.insert(Pool::start(self.timers.clone(), priority)?).clone(),
        })
    }
}
