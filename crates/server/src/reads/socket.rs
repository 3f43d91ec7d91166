//! A reader's socket, and the file descriptors that come through it.
//!
//! A client on this host sends shared memory through its Unix socket, but it could send any descriptor.
//! Closing the last descriptor of a socket can block for as long as its sender likes, and so can closing
//! a Unix socket in which such a descriptor is waiting. So a read first peeks, and takes bytes only if
//! they come with nothing but one piece of shared memory. Everything else is left to the [`Closer`].

use std::io::{self, BufReader, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendFlags, Shutdown,
};
use shoal_protocol::frames::Malformed;
use tokio::io::unix::AsyncFd;

use super::closer::Closer;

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
pub struct Socket(BufReader<Receiver>);

struct Receiver {
    socket: Arc<Descriptor>,
    /// The shared memory that the client sent, until a call takes it.
    file: Option<OwnedFd>,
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
        let receiver = Receiver { socket, file: None, allowed_bytes: None };
        Ok(Self(BufReader::with_capacity(BUFFER_BYTES, receiver)))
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

    /// Whether a read can return bytes that have already been taken from the socket.
    pub fn has_more(&self) -> bool {
        !self.0.buffer().is_empty()
    }

    pub fn take_file(&mut self) -> Option<OwnedFd> {
        self.0.get_mut().file.take()
    }
}

impl Receiver {
    /// Says how many bytes can safely be read, and keeps the shared memory that comes with them.
    fn peek(&mut self, buffer: &mut [u8], closer: &Closer) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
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
            || files.len() > usize::from(self.file.is_none())
            || !files.iter().all(is_memory)
        {
            closer.close(files);
            return Err(Malformed("a descriptor that is not one shared array").into());
        }
        self.file = self.file.take().or(files.pop());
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
        if let Some((file, closer)) = self.file.take().zip(self.socket.closer.as_ref()) {
            closer.close(file);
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
        Ok(rustix::net::send(self.descriptor(), bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, bytes: &[IoSlice]) -> io::Result<usize> {
        let beside = &mut Default::default();
        Ok(rustix::net::sendmsg(self.descriptor(), bytes, beside, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
