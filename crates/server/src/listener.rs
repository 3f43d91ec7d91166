//! A server's one port.
//!
//! The first byte of a connection tells a *reader*, which is a client that reads batches, from everyone
//! else. The rest speak HTTP, which carries gRPC and the pages for monitoring. A server that is
//! configured for TLS still answers without it, but only to say whether it is healthy, to send a browser
//! to HTTPS, or to say why it refuses.
//!
//! Until a connection has shown a token it is a *stranger*. One thread, the *door*, does all the work
//! for strangers, including their TLS handshakes. So however much they send, they take no time from the
//! threads that run Raft, writes or reads.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shoal_graph::Memory;
use shoal_protocol::frames::MAGIC;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;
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
        let accepting = accept(listener.into_std()?, strangers, server, callers);
        AbortOnDropHandle::new(start_door()?.spawn(accepting)).await?
    };
    let ended: io::Result<()> = answer.await;
    tracing::error!(?ended, "cannot answer any more");
}

/// Starts the thread for strangers. It lasts as long as the process, since connections keep the timers
/// that they got there.
fn start_door() -> io::Result<Handle> {
    let door: &_ = Box::leak(Box::new(Builder::new_current_thread().enable_all().build()?));
    let run = || door.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("shoal-door".into()).spawn(run)?;
    Ok(door.handle().clone())
}

async fn accept(
    listener: std::net::TcpListener,
    strangers: Arc<Room>,
    server: Arc<Server>,
    callers: Arc<Callers>,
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
        let (place, server, callers) = (strangers.enter(), server.clone(), callers.clone());
        tokio::spawn(async move {
            if let Err(error) = sort(stream, place, &server, callers).await {
                tracing::debug!(%error, "dropped a connection");
            }
        });
        // While there are too many strangers, further ones wait in the listen backlog.
        strangers.make_space().await;
    }
}

/// Passes a stranger to the code for its protocol.
async fn sort(
    stream: TcpStream,
    place: Place,
    server: &Server,
    callers: Arc<Callers>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    place.on_probation(stream.peek(&mut first)).await??;
    if first[0] == READER {
        let not_started = || io::Error::other("this server has not started yet");
        let reads = server.serving.get().map(Serving::reads).ok_or_else(not_started)?;
        return reads.admit(stream.into_std()?.into(), false, place).await;
    }
    callers.admit(stream.into_std()?, first[0] == TLS_HANDSHAKE, place).await
}
