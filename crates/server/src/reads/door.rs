//! The way in for clients on this host, which lets rows go straight into their arrays.
//!
//! A client sends its batch's array beside each request for rows, and the server gathers into it: one
//! copy in all, as if the graph were in the client's own memory. The client maps nothing of the
//! server's, so it can neither see what it has no right to, nor hold anything back by freezing.

use std::collections::HashMap;
use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use shoal_memory::Destination;
use shoal_protocol::limits::MAX_BATCH_ROW_BYTES;
use shoal_protocol::reads::Door;

use super::Reads;
use super::connection::Stream;

/// A mapping keeps its client's memory alive, so one that has not been used for this long is dropped.
const KEPT_FOR: Duration = Duration::from_secs(10);
const MAX_KEPT: usize = 1024;
/// Enough for a whole reply, so that the server seldom waits for the client to be scheduled.
const SEND_BUFFER_BYTES: usize = 2 << 20;
const AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

pub fn open() -> io::Result<(Door, UnixListener)> {
    let door = Door { number: rand::random(), user: rustix::process::geteuid().as_raw() };
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(door.name())?)?;
    sockopt::set_socket_timeout(&listener, Timeout::Recv, Some(KEPT_FOR / 4))?;
    Ok((door, listener))
}

/// Lets clients in, and between them drops the mappings of those that have gone.
pub fn attend(listener: UnixListener, reads: Reads) {
    let attending = move || {
        loop {
            match listener.accept() {
                Ok((stream, _)) => reads.spawn(Local { stream, file: None }),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => std::thread::sleep(AFTER_FAILED_ACCEPT),
            }
            reads.destinations.expire();
        }
    };
    if let Err(error) = std::thread::Builder::new().name("shoal-door".into()).spawn(attending) {
        tracing::warn!(%error, "clients on this host must use sockets");
    }
}

/// Clients' arrays, by device and inode. Clients use the same few again and again, and mapping one
/// afresh can cost more than filling it.
#[derive(Default)]
pub struct Destinations(Mutex<HashMap<(u64, u64), Kept>>);

struct Kept {
    array: Arc<Destination>,
    used: Instant,
}

impl Destinations {
    pub fn get(&self, file: &OwnedFd) -> io::Result<Arc<Destination>> {
        let facts = rustix::fs::fstat(file)?;
        let (key, used) = ((facts.st_dev, facts.st_ino), Instant::now());
        if let Some(kept) = self.0.lock().get_mut(&key) {
            kept.used = used;
            return Ok(Arc::clone(&kept.array));
        }
        let array = Arc::new(Destination::open(file.as_fd(), 2 * MAX_BATCH_ROW_BYTES)?);
        let mut kept = self.0.lock();
        if kept.len() < MAX_KEPT {
            kept.insert(key, Kept { array: Arc::clone(&array), used });
        }
        Ok(array)
    }

    fn expire(&self) {
        let _unmapped_after_unlocking: Vec<_> =
            self.0.lock().extract_if(|_, kept| kept.used.elapsed() > KEPT_FOR).collect();
    }
}

/// A connection through the door.
struct Local {
    stream: UnixStream,
    file: Option<OwnedFd>,
}

impl Stream for Local {
    const IS_PRIVATE: bool = true;

    fn prepare(&self) -> io::Result<()> {
        Ok(sockopt::set_socket_send_buffer_size(self, SEND_BUFFER_BYTES)?)
    }

    fn take_file(&mut self) -> Option<OwnedFd> {
        self.file.take()
    }
}

impl Read for Local {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut beside = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(buffer)];
        let received =
            rustix::net::recvmsg(&self.stream, buffers, &mut beside, RecvFlags::CMSG_CLOEXEC)?;
        for message in beside.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = message {
                self.file = files.last();
            }
        }
        Ok(received.bytes)
    }
}

impl Write for Local {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Local {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}
