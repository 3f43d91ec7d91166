//! A server's one port.
//!
//! The first byte of a connection tells a *reader*, which is a client that reads batches, from everyone
//! else. The rest speak HTTP, which carries gRPC and the pages for monitoring. A server that is
//! configured for TLS still answers without it, but only to say whether it is healthy, to send a browser
//! to HTTPS, or to say why it refuses.
//!
//! Until a connection has shown a token it is a *stranger*. Two threads, the *doors*, do all the work for strangers,
//! including their TLS handshakes. So however much they send, they take no time from the threads that run Raft, writes
//! or reads. The first door takes connections in, and serves the HTTP that comes from the servers' own hosts. It passes the
//! rest to the second, so that Raft never waits behind a crowd of clients. Neither shakes hands with a caller that has left.

use std::collections::HashSet;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use shoal_graph::Memory;
use shoal_protocol::Names;
use shoal_protocol::frames::MAGIC;
use shoal_protocol::priority::go_ahead;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::{Builder, Handle};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::caller::Callers;
use crate::keys::Keys;
use crate::rooms::{Kind, Place, Room};
use crate::server::Server;
use crate::serving::Serving;

/// The first byte of a reader's connection and of a TLS handshake. No HTTP method that is served
/// here begins with either.
const READER: u8 = MAGIC[0];
const TLS_HANDSHAKE: u8 = 22;
const PAUSE: Duration = Duration::from_millis(20);
/// For how long the addresses of the servers' hosts are taken to be the same.
const HOSTS_KNOWN_FOR: Duration = Duration::from_secs(1);

/// Every trainer may connect at the same moment. Linux lowers this to `net.core.somaxconn`.
pub(crate) const BACKLOG: u32 = 65_535;

/// Claims the port. Connections are refused until it is listened on.
pub(crate) async fn bind(address: &str) -> io::Result<TcpSocket> {
    let address = lookup_host(address).await?.min_by_key(|address| address.is_ipv6());
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv6() { TcpSocket::new_v6()? } else { TcpSocket::new_v4()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Answers connections for ever.
pub(crate) async fn serve(listener: TcpListener, server: Arc<Server>, keys: Keys) {
    let answer = async {
        let (memory_bytes, address) = (Memory::now().total_bytes, listener.local_addr()?);
        let routes = crate::routes::of(&server, keys.clone(), address);
        let callers = Arc::new(Callers::new(routes, keys, memory_bytes));
        let strangers = Room::new(Kind::Strangers, memory_bytes);
        let (second, names, hosts) = (start_door(false)?, Names::default(), Mutex::default());
        let doors = Arc::new(Doors { server, callers, second, names, hosts });
        let accepting = accept(listener.into_std()?, strangers, doors);
        AbortOnDropHandle::new(start_door(true)?.spawn(accepting)).await?
    };
    let ended: io::Result<()> = answer.await;
    tracing::error!(?ended, "cannot answer any more");
}

/// Starts a thread for strangers. It lasts as long as the process, since connections keep the timers
/// that they got there. The one that Raft reconnects through must not starve beside threads that score, and so `is_prompt`.
fn start_door(is_prompt: bool) -> io::Result<Handle> {
    let runtime: &_ = Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
    let run = move || {
        is_prompt.then(go_ahead);
        runtime.block_on(std::future::pending::<()>())
    };
    std::thread::Builder::new().name("shoal-door".into()).spawn(run)?;
    Ok(runtime.handle().clone())
}

async fn accept(
    listener: std::net::TcpListener,
    strangers: Arc<Room>,
    doors: Arc<Doors>,
) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                let limit = crate::rooms::max_descriptors();
                tracing::warn!(%error, limit, "cannot accept a connection; is the limit on open files too low?");
                sleep(PAUSE).await;
                continue;
            }
        };
        tokio::spawn(logged(doors.clone().sort(stream, strangers.enter())));
        // While there are too many strangers, further ones wait in the listen backlog.
        strangers.make_space().await;
    }
}

struct Doors {
    server: Arc<Server>,
    callers: Arc<Callers>,
    second: Handle,
    names: Names,
    /// The addresses of the servers' hosts, and when they were looked up.
    hosts: Mutex<Option<(HashSet<IpAddr>, Instant)>>,
}

impl Doors {
    /// Has a stranger served on the right thread.
    async fn sort(self: Arc<Self>, stream: TcpStream, place: Place) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        place.on_probation(stream.peek(&mut first)).await??;
        let is_peer = first[0] != READER && self.is_servers_host(stream.peer_addr()?.ip());
        let (second, admitting) =
            (self.second.clone(), self.admit(stream.into_std()?, first[0], place));
        if is_peer {
            return admitting.await;
        }
        second.spawn(logged(admitting));
        Ok(())
    }

    /// Passes a stranger to the code for the protocol that begins with this byte.
    async fn admit(
        self: Arc<Self>,
        stream: std::net::TcpStream,
        first: u8,
        place: Place,
    ) -> io::Result<()> {
        // Plain HTTP may close its own side and still want the answer.
        if matches!(first, READER | TLS_HANDSHAKE) && has_hung_up(&stream) {
            return Err(io::Error::other("the caller has left"));
        }
        if first == READER {
            let not_started = || io::Error::other("this server has not started yet");
            let reads = self.server.serving.get().map(Serving::reads).ok_or_else(not_started)?;
            return reads.admit(stream.into(), false, place).await;
        }
        self.callers.clone().admit(stream, first == TLS_HANDSHAKE, place).await
    }

    /// This decides only in which line a caller waits, and gives it no right.
    fn is_servers_host(&self, host: IpAddr) -> bool {
        let mut known = self.hosts.lock();
        known.take_if(|(_, since)| since.elapsed() > HOSTS_KNOWN_FOR);
        let (hosts, _) = known.get_or_insert_with(|| {
            let state = self.server.mirror.state();
            let roster = state.layout.servers.values().map(|it| &it.address);
            let found = roster.chain(&self.server.contacts).flat_map(|it| self.names.known(it));
            (found.map(|it| it.ip().to_canonical()).collect(), Instant::now())
        });
        hosts.contains(&host.to_canonical())
    }
}

fn has_hung_up(stream: &std::net::TcpStream) -> bool {
    let mut polled = [PollFd::new(stream, PollFlags::RDHUP)];
    rustix::event::poll(&mut polled, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

async fn logged(admitting: impl Future<Output = io::Result<()>>) {
    admitting.await.unwrap_or_else(|error| tracing::debug!(%error, "dropped a connection"));
}
