//! A server's one port.
//!
//! The first bytes of a connection tell a reader of batches from everyone else. A reader gets a
//! thread of its own; the rest speak HTTP, which carries gRPC and the pages for monitoring.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::frames::MAGIC;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::server::Server;

/// How many connections may have said too little to be told apart, and for how long.
const MAX_UNDECIDED: usize = 4_096;
const FIRST_BYTES_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(20);

/// Every trainer may connect at the same moment.
pub(crate) const BACKLOG: u32 = 4_096;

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
pub(crate) async fn serve(listener: TcpListener, server: Arc<Server>) {
    let (http, mut connections) = mpsc::channel::<io::Result<TcpStream>>(MAX_UNDECIDED);
    let answering = tonic::transport::Server::builder()
        .accept_http1(true)
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(32 << 20)
        .max_concurrent_streams(4_096)
        // A caller that gives up resets its stream, and many do at once when a server was paused.
        .http2_max_pending_accept_reset_streams(Some(4_096))
        .http2_keepalive_interval(Some(Duration::from_secs(30)))
        .add_routes(crate::routes::of(&server))
        .serve_with_incoming(futures::stream::poll_fn(move |context| {
            connections.poll_recv(context)
        }));
    tokio::select! {
        ended = answering => tracing::error!(?ended, "cannot answer any more"),
        () = accept(listener, server, http) => {}
    }
}

async fn accept(
    listener: TcpListener,
    server: Arc<Server>,
    http: mpsc::Sender<io::Result<TcpStream>>,
) {
    let undecided = Arc::new(Semaphore::new(MAX_UNDECIDED));
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
                sleep(PAUSE).await;
                continue;
            }
        };
        let Ok(permit) = undecided.clone().try_acquire_owned() else { continue };
        let (server, http) = (server.clone(), http.clone());
        tokio::spawn(async move {
            if let Err(error) = hand_over(stream, &server, &http).await {
                tracing::debug!(%error, "dropped a connection");
            }
            drop(permit);
        });
    }
}

async fn hand_over(
    stream: TcpStream,
    server: &Server,
    http: &mpsc::Sender<io::Result<TcpStream>>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    if !timeout(FIRST_BYTES_TIMEOUT, is_reader(&stream)).await?? {
        return http.send(Ok(stream)).await.map_err(|_| io::ErrorKind::ConnectionAborted.into());
    }
    let serving =
        server.serving.get().ok_or_else(|| io::Error::other("this server has not started yet"))?;
    let stream = stream.into_std()?;
    stream.set_nonblocking(false)?;
    serving.read(stream);
    Ok(())
}

async fn is_reader(stream: &TcpStream) -> io::Result<bool> {
    let mut first = [0; MAGIC.len()];
    loop {
        match stream.peek(&mut first).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            seen if first[..seen] != MAGIC[..seen] => return Ok(false),
            seen if seen == MAGIC.len() => return Ok(true),
            // Peeking leaves the socket readable, so there is no event to wait for.
            _ => sleep(PAUSE).await,
        }
    }
}
