//! The Unix socket for clients on this host, through which rows go straight into their arrays.
//!
//! A client sends the file descriptor of its batch's array with each request for rows, and the server
//! copies the rows into it. That is one copy in all, as if the graph were in the client's own memory.
//! The client maps nothing of the server's, so it cannot see what it has no right to, and a frozen
//! client cannot keep the server from freeing memory.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::Shutdown;
use rustix::net::sockopt::set_socket_send_buffer_size;
use shoal_memory::Destination;
use shoal_protocol::limits::MAX_BATCH_ROW_BYTES;
use shoal_protocol::reads::{LocalSocket, Pass};
use tokio::time::{sleep, timeout};

use super::Reads;
use super::closer::Closer;
use super::shared::Shared;
use crate::rooms::max_descriptors;

/// A mapping of a client's array is dropped once it has not been used for this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// How often the server looks for arrays that their clients have freed.
const SWEEP_EVERY: Duration = Duration::from_millis(200);
/// The most arrays that stay mapped. Each keeps a descriptor open, so they are also limited to the
/// process's descriptors divided by the second number.
const MAX_KEPT: u64 = 1024;
const DESCRIPTORS_SHARE: u64 = 32;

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
            if let Ok(Err(error)) = timeout(KEPT_FOR / 4, accept(&reads, &listening)).await {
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
            sleep(KEPT_FOR / 4).await;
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

/// Unmaps, for ever, the arrays that clients have freed or stopped using.
pub async fn sweep(shared: Arc<Shared>) {
    // A stranger can keep all threads of the shared closer waiting, and the arrays would pile up behind them.
    let closer = Closer::default();
    loop {
        sleep(SWEEP_EVERY).await;
        // Freeing gigabytes takes a while, and this thread keeps the time for all calls.
        let gone = shared.destinations.take_unwanted();
        if !gone.is_empty() {
            closer.close(gone);
        }
    }
}

/// Clients' arrays, by device and inode. Clients use the same few again and again, and mapping one
/// afresh can cost more than filling it.
///
/// A mapping keeps the array's memory alive. So it stays only while its client has the array too, and
/// thus costs no memory of its own.
#[derive(Default)]
pub struct Destinations(Mutex<HashMap<(u64, u64), Kept>>);

struct Kept {
    array: Arc<Destination>,
    file: OwnedFd,
    used: Instant,
}

impl Destinations {
    pub fn get(&self, file: OwnedFd) -> io::Result<Arc<Destination>> {
        let facts = rustix::fs::fstat(&file)?;
        let (key, used) = ((facts.st_dev, facts.st_ino), Instant::now());
        if let Some(kept) = self.0.lock().get_mut(&key) {
            kept.used = used;
            return Ok(Arc::clone(&kept.array));
        }
        // The arrays that have been freed go first, so that they cannot pile up between two sweeps.
        drop(self.take_unwanted());
        let array = Arc::new(Destination::open(file.as_fd(), 2 * MAX_BATCH_ROW_BYTES)?);
        let (most, mut kept) = (MAX_KEPT.min(max_descriptors() / DESCRIPTORS_SHARE), self.0.lock());
        if (kept.len() as u64) < most {
            kept.entry(key).or_insert(Kept { array: Arc::clone(&array), file, used });
        }
        Ok(array)
    }

    /// Removes the arrays that are no longer worth keeping. Dropping the result unmaps them.
    fn take_unwanted(&self) -> Vec<Kept> {
        let is_unwanted = |kept: &Kept| {
            kept.used.elapsed() > KEPT_FOR || !Destination::is_owned(kept.file.as_fd())
        };
        self.0.lock().extract_if(|_, kept| is_unwanted(kept)).map(|(_, kept)| kept).collect()
    }
}
