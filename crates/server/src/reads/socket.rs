//! A reader's socket, and the file descriptors that come through it.
//!
//! A client on this host sends shared memory through its Unix socket, but it could send any descriptor.
//! Closing the last descriptor of a socket can block for as long as its sender likes, and so can closing
//! a Unix socket in which such a descriptor is waiting. So a read first peeks, and takes bytes only if
//! they come with nothing but shared memory. Everything else is left to the [`Closer`].

use std::io::{self, BufReader, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, Shutdown,
};
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::MAX_ARRAYS;
use tokio::io::unix::AsyncFd;

use super::closer::Closer;
use crate::rooms::max_descriptors;

/// The size of the read buffer, which takes a small request in one system call. Larger reads bypass
/// it.
const BUFFER_BYTES: usize = 1024;

/// A socket's descriptor, which never blocks the thread that drops it.
pub struct Descriptor {
    /// It is taken only on drop.
    socket: Option<OwnedFd>,
    /// A Unix socket has one.
    closer: Option<Closer>,
}

impl AsFd for Descriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_ref().expect("the socket is open").as_fd()
    }
}

impl AsRawFd for Descriptor {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let Some((socket, closer)) = self.socket.take().zip(self.closer.as_ref()) else { return };
        // Nothing can arrive after the shutdown, and a descriptor never comes without a byte.
        let is_shut = rustix::net::shutdown(&socket, Shutdown::Both).is_ok();
        if !is_shut || rustix::io::ioctl_fionread(&socket) != Ok(0) {
            closer.close(socket);
        }
    }
}

/// A socket that never blocks.
pub struct Socket(BufReader<Receiver>, SendFlags);

struct Receiver {
    socket: Arc<Descriptor>,
    /// The shared memory that the client sent, until a call takes it.
    files: Files,
    /// How many more bytes the client may send, if there is a limit.
    allowed_bytes: Option<usize>,
}

impl Socket {
    /// A Unix socket needs a `closer`, and a TCP socket has none.
    pub fn new(socket: OwnedFd, closer: Option<Closer>) -> io::Result<Self> {
        let socket = Arc::new(Descriptor { socket: Some(socket), closer });
        if socket.closer.is_some() {
            // A read would otherwise discard an out-of-band byte, and close what came with it.
            rustix::net::sockopt::set_socket_oobinline(&socket, true)?;
        }
        let receiver = Receiver { socket, files: Files::default(), allowed_bytes: None };
        Ok(Self(BufReader::with_capacity(BUFFER_BYTES, receiver), SendFlags::NOSIGNAL))
    }

    pub fn descriptor(&self) -> &Arc<Descriptor> {
        &self.0.get_ref().socket
    }

    /// Has the current tokio runtime watch the socket, for as long as the result is kept.
    #[allow(unsafe_code)]
    pub fn watched(&self) -> io::Result<AsyncFd<Arc<Descriptor>>> {
        // SAFETY: a `Descriptor` keeps the same socket open until it is dropped.
        Ok(unsafe { AsyncFd::register(self.descriptor().clone()) }?)
    }

    pub fn is_local(&self) -> bool {
        self.descriptor().closer.is_some()
    }

    /// Makes reads fail once the client has sent more than this many further bytes.
    pub fn allow(&mut self, bytes: Option<usize>) {
        self.0.get_mut().allowed_bytes = bytes;
    }

    /// While more is to follow, TCP holds back a packet that is not full.
    pub fn set_more_follows(&mut self, follows: bool) {
        self.1.set(SendFlags::MORE, follows);
    }

    /// Whether a read can return bytes that have already been taken from the socket.
    pub fn has_more(&self) -> bool {
        !self.0.buffer().is_empty()
    }

    pub fn take_files(&mut self) -> Vec<OwnedFd> {
        self.0.get_mut().files.take()
    }
}

/// The arrays of one call. A connection's share of the descriptors has room for one, and the rest are counted here.
#[derive(Default)]
struct Files(Vec<OwnedFd>);

static MORE_FILES: AtomicUsize = AtomicUsize::new(0);

impl Files {
    /// The rest may be the process's descriptors divided by this.
    const DESCRIPTORS_SHARE: u64 = 32;

    /// Takes these files, unless it has some already, or there is no room for them.
    fn keep(&mut self, files: &mut Vec<OwnedFd>) -> bool {
        let Some(more) = files.len().checked_sub(1) else { return true };
        let fits = |all: &usize| *all as u64 <= max_descriptors() / Self::DESCRIPTORS_SHARE;
        let count =
            || MORE_FILES.fetch_update(Relaxed, Relaxed, |all| Some(all + more).filter(fits));
        let has_room = self.0.is_empty() && (more == 0 || count().is_ok());
        if has_room {
            self.0.append(files);
        }
        has_room
    }

    fn take(&mut self) -> Vec<OwnedFd> {
        if self.0.len() > 1 {
            MORE_FILES.fetch_sub(self.0.len() - 1, Relaxed);
        }
        std::mem::take(&mut self.0)
    }
}

impl Receiver {
    /// Says how many bytes can safely be read, and keeps the shared memory that comes with them.
    fn peek(&mut self, buffer: &mut [u8], closer: &Closer) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ARRAYS))];
        let mut beside = RecvAncillaryBuffer::new(&mut space);
        let (buffers, flags) = (&mut [IoSliceMut::new(buffer)], RecvFlags::CMSG_CLOEXEC);
        let peeked =
            rustix::net::recvmsg(&self.socket, buffers, &mut beside, flags | RecvFlags::PEEK)?;
        let mut files = Vec::new();
        for message in beside.drain() {
            if let RecvAncillaryMessage::ScmRights(sent) = message {
                files.extend(sent);
            }
        }
        // Only shared memory has seals.
        let is_memory = |file| rustix::fs::fcntl_get_seals(file).is_ok();
        if peeked.flags.contains(ReturnFlags::CTRUNC)
            || !files.iter().all(is_memory)
            || !self.files.keep(&mut files)
        {
            closer.close(files);
            return Err(Malformed("descriptors that are not one call's arrays").into());
        }
        Ok(peeked.bytes)
    }
}

impl Read for Receiver {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        if self.allowed_bytes == Some(0) {
            return Err(Malformed("too many bytes before a token").into());
        }
        if let Some(closer) = &self.socket.clone().closer {
            match self.peek(buffer, closer)? {
                0 => return Ok(0),
                bytes => buffer = &mut buffer[..bytes],
            }
        }
        let (bytes, _) = rustix::net::recv(&self.socket, buffer, RecvFlags::empty())?;
        self.allowed_bytes = self.allowed_bytes.map(|allowed| allowed.saturating_sub(bytes));
        Ok(bytes)
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        // Freeing gigabytes of shared memory takes a while.
        if let Some(closer) = self.socket.closer.as_ref().filter(|_| !self.files.0.is_empty()) {
            closer.close(self.files.take());
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(self.descriptor(), bytes, self.1)?)
    }

    fn write_vectored(&mut self, bytes: &[IoSlice]) -> io::Result<usize> {
        let beside = &mut Default::default();
        Ok(rustix::net::sendmsg(self.descriptor(), bytes, beside, self.1)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
