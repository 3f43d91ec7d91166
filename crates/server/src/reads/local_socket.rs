//! The Unix socket for clients on this host, through which rows go straight into their arrays.
//!
//! A client sends the file descriptor of its batch's array with each request for rows, and the server
//! copies the rows into it. That is one copy in all, as if the graph were in the client's own memory.
//! The client maps nothing of the server's, so it cannot see what it has no right to, and a frozen
//! client cannot keep the server from freeing memory.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::time::Duration;

use rustix::net::Shutdown;
use rustix::net::sockopt::set_socket_send_buffer_size;
use shoal_protocol::reads::{LocalSocket, Pass};
use tokio::time::{sleep, timeout};

use super::Reads;
use super::shared::Shared;

/// How often the server looks whether connections are stuck in closing.
const CHECK_EVERY: Duration = Duration::from_millis(2500);
/// The send buffer of a Unix socket. It holds a whole reply, so that the call seldom waits for its
/// client.
const SEND_BUFFER_BYTES: usize = 2 << 20;
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

/// Listens on a new name, and offers it to clients. Needs a tokio runtime.
pub fn open(shared: &Shared) -> Option<tokio::net::UnixListener> {
    let open = || {
        let local_socket = LocalSocket::new(rand::random(), rustix::process::geteuid().as_raw())?;
        let address = SocketAddr::from_abstract_name(local_socket.name())?;
        let listener = UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true)?;
        let listener = listener.try_into()?;
        *shared.local_socket.lock() = Some((local_socket, Pass(rand::random())));
        io::Result::Ok(listener)
    };
    open().inspect_err(|error| tracing::warn!(%error, "clients on this host must use TCP")).ok()
}

/// Accepts clients on this host for ever.
///
/// While too many earlier connections are [stuck in closing](super::socket), the socket is withdrawn,
/// and clients use TCP.
pub async fn serve(reads: Reads, mut listener: Option<tokio::net::UnixListener>) {
    let shared = &reads.shared;
    while let Some(listening) = listener {
        while !shared.closer.is_jammed() {
            if let Ok(Err(error)) = timeout(CHECK_EVERY, accept(&reads, &listening)).await {
                tracing::debug!(%error, "cannot accept a client on this host");
                sleep(AFTER_FAILED_ACCEPT).await;
            }
        }
        tracing::warn!(
            "a process on this host sends sockets that do not close, so clients use TCP"
        );
        *shared.local_socket.lock() = None;
        // This refuses new clients at once, though closing may have to wait its turn.
        rustix::net::shutdown(&listening, Shutdown::Both).ok();
        shared.closer.close(listening);
        while !shared.closer.is_idle() {
            shared.closer.add_thread();
            sleep(CHECK_EVERY).await;
        }
        listener = open(shared);
    }
}

async fn accept(reads: &Reads, listener: &tokio::net::UnixListener) -> io::Result<()> {
    reads.strangers.make_space().await;
    let stream = listener.accept().await?.0.into_std()?;
    let (reads, place) = (reads.clone(), reads.strangers.enter());
    tokio::spawn(async move {
        set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES).ok();
        if let Err(error) = reads.admit(stream.into(), true, place).await {
            tracing::debug!(%error, "dropped a connection from this host");
        }
    });
    Ok(())
}
