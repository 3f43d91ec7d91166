//! A server's one port.
//!
//! The first byte of a connection tells a *reader*, which is a client that reads batches, from everyone
//! else. A reader is passed to the read threads, which also make its TLS handshake. The rest speak
//! HTTP, which carries gRPC and the pages for monitoring. A server that is configured for TLS still
//! answers without it, but only to say whether it is healthy, to serve the status page's static files,
//! or to say why it refuses.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt::set_tcp_user_timeout;
use shoal_protocol::UNDELIVERED;
use shoal_protocol::frames::MAGIC;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout_at};
use tokio_rustls::TlsAcceptor;

use crate::caller::{Caller, Probation};
use crate::keys::Keys;
use crate::reads::max_descriptors;
use crate::server::Server;
use crate::serving::Serving;

/// How many connections may be waiting to be authorized, and for how long. Any more wait in the
/// listen backlog.
const MAX_ON_PROBATION: usize = 4_096;
const PROBATION: Duration = Duration::from_secs(10);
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
    let (http, mut connections) = mpsc::channel::<io::Result<Caller>>(MAX_ON_PROBATION);
    let answering = tonic::transport::Server::builder()
        .accept_http1(true)
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(32 << 20)
        .max_concurrent_streams(4_096)
        // A caller that gives up resets its HTTP/2 stream. A server that was paused finds many such
        // resets at once, and must not take them for an attack.
        .http2_max_pending_accept_reset_streams(Some(4_096))
        .http2_keepalive_interval(Some(Duration::from_secs(30)))
        .add_routes(crate::routes::of(&server, keys.clone()))
        .serve_with_incoming(futures::stream::poll_fn(move |context| {
            connections.poll_recv(context)
        }));
    tokio::select! {
        ended = answering => tracing::error!(?ended, "cannot answer any more"),
        () = accept(listener, server, keys, http) => {}
    }
}

async fn accept(
    listener: TcpListener,
    server: Arc<Server>,
    keys: Keys,
    http: mpsc::Sender<io::Result<Caller>>,
) {
    let places = Arc::new(Semaphore::new(MAX_ON_PROBATION));
    while let Ok(_place) = places.clone().acquire_owned().await {
        // Unauthorized connections may have a quarter of the file descriptors, and readers a half.
        // The rest are for files.
        while (MAX_ON_PROBATION - places.available_permits()) as u64 > max_descriptors() / 4 {
            sleep(Duration::from_millis(1)).await;
        }
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
                sleep(PAUSE).await;
                continue;
            }
        };
        let probation = Probation { ends: Box::pin(sleep(PROBATION)), _place };
        let (server, keys, http) = (server.clone(), keys.clone(), http.clone());
        tokio::spawn(async move {
            let ends = probation.ends.deadline();
            match timeout_at(ends, sort(stream, &server, &keys, probation)).await {
                Ok(Ok(Some(caller))) => drop(http.send(Ok(caller)).await),
                Ok(Ok(None)) => {}
                Ok(Err(error)) => tracing::debug!(%error, "dropped a connection"),
                Err(_) => tracing::debug!("dropped a connection that sent no request"),
            }
        });
    }
}

/// Passes a connection that reads batches to the read threads. Any other connection is returned.
async fn sort(
    stream: TcpStream,
    server: &Server,
    keys: &Keys,
    probation: Probation,
) -> io::Result<Option<Caller>> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    stream.peek(&mut first).await?;
    if first[0] == READER {
        let not_started = || io::Error::other("this server has not started yet");
        let reads = server.serving.get().map(Serving::reads).ok_or_else(not_started)?;
        return reads.serve(stream.into_std()?).await.map(|()| None);
    }
    limit_silence(&stream)?;
    if first[0] != TLS_HANDSHAKE {
        return Ok(Some(Caller::new(stream, false, probation)));
    }
    let tls = keys.tls().ok_or_else(|| io::Error::other("TLS, but this server has no keys"))?;
    Ok(Some(Caller::new(TlsAcceptor::from(tls).accept(stream).await?, true, probation)))
}

/// Sets the timeouts of an HTTP connection. Readers get none, since they may leave a long answer
/// unread while they work on another.
fn limit_silence(stream: &TcpStream) -> io::Result<()> {
    Ok(set_tcp_user_timeout(stream, UNDELIVERED.as_millis() as u32)?)
}
