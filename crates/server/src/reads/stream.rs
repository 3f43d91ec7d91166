//! A reader's bytes: over TCP, under TLS, or over a Unix socket that also carries file descriptors.
//!
//! The socket never blocks: all waiting is left to the thread pool. Each wait for the client has a
//! deadline.

use std::io::{self, BufReader, ErrorKind, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use rustix::event::epoll::EventFlags;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags};
use shoal_protocol::tls::TlsStream;

use super::pool::Watch;

/// The size of the read buffer, which takes a small request in one system call. Larger reads bypass
/// it.
const BUFFER_BYTES: usize = 1024;

pub struct Stream {
    pub watch: Watch,
    transport: Transport,
    is_local: bool,
}

enum Transport {
    Plain(Socket),
    Tls(Box<TlsStream<Socket>>),
}

struct Socket(BufReader<Receiver>);

struct Receiver {
    socket: Arc<OwnedFd>,
    /// The last file that the client sent.
    file: Option<OwnedFd>,
}

impl Stream {
    pub fn new(watch: Watch, is_local: bool) -> Self {
        let receiver = Receiver { socket: watch.socket().clone(), file: None };
        let socket = Socket(BufReader::with_capacity(BUFFER_BYTES, receiver));
        Self { watch, transport: Transport::Plain(socket), is_local }
    }

    /// Whether the client is on this host, so that no network carries what is sent.
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// Limits the bytes that this connection has in flight on the network.
    pub fn set_send_buffer(&self, bytes: usize) -> io::Result<()> {
        Ok(set_socket_send_buffer_size(self.watch.socket(), bytes)?)
    }

    /// From here on the client speaks TLS.
    pub fn into_tls(self, config: Arc<rustls::ServerConfig>) -> io::Result<Self> {
        let Transport::Plain(socket) = self.transport else { return Ok(self) };
        let transport = Transport::Tls(Box::new(TlsStream::accept(socket, config)?));
        Ok(Self { transport, ..self })
    }

    /// The file descriptor that came with the last request, if one did.
    pub fn take_file(&mut self) -> Option<OwnedFd> {
        match &mut self.transport {
            Transport::Plain(socket) => socket.0.get_mut().file.take(),
            Transport::Tls(_) => None,
        }
    }

    /// Whether the client has closed its end, which is how it cancels a call.
    pub fn is_closed(&self) -> bool {
        let mut polled = [PollFd::new(self.watch.socket(), PollFlags::RDHUP)];
        rustix::event::poll(&mut polled, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// Waits until the client may have sent something, and holds no buffers meanwhile.
    pub async fn idle(&mut self) -> io::Result<()> {
        let is_buffered = |socket: &Socket| !socket.0.buffer().is_empty();
        let has_more = match &mut self.transport {
            Transport::Plain(socket) => is_buffered(socket),
            Transport::Tls(tls) => {
                tls.shrink();
                tls.has_more() || is_buffered(tls.socket())
            }
        };
        if has_more { Ok(()) } else { self.watch.ready(EventFlags::IN).await }
    }

    /// Reads at least one byte. The end of the stream is an error.
    pub async fn read(&mut self, buffer: &mut [u8], until: Instant) -> io::Result<usize> {
        let read = |transport: &mut Transport| match transport {
            Transport::Plain(socket) => socket.read(buffer),
            Transport::Tls(tls) => tls.read(buffer),
        };
        match self.retry(EventFlags::IN, until, read).await? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            bytes => Ok(bytes),
        }
    }

    pub async fn read_exact(&mut self, mut buffer: &mut [u8], until: Instant) -> io::Result<()> {
        while !buffer.is_empty() {
            let bytes = self.read(buffer, until).await?;
            buffer = &mut buffer[bytes..];
        }
        Ok(())
    }

    /// Sends all of `bytes`, and leaves there what a timeout kept it from sending.
    pub async fn write_all(&mut self, bytes: &mut &[u8], until: Instant) -> io::Result<()> {
        let write = |transport: &mut Transport| {
            let stream: &mut dyn Write = match transport {
                Transport::Plain(socket) => socket,
                Transport::Tls(tls) => tls,
            };
            while !bytes.is_empty() {
                *bytes = &bytes[stream.write(bytes)?..];
            }
            stream.flush()
        };
        self.retry(EventFlags::OUT, until, write).await
    }

    /// Repeats `attempt` whenever the socket is ready, until it no longer would block.
    async fn retry<T>(
        &mut self,
        events: EventFlags,
        until: Instant,
        mut attempt: impl FnMut(&mut Transport) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match attempt(&mut self.transport) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            // A client that sends a byte just in time, again and again, must still meet the deadline.
            if Instant::now() >= until {
                return Err(ErrorKind::TimedOut.into());
            }
            let events = match &self.transport {
                Transport::Tls(tls) if tls.wants_write(false) => events | EventFlags::OUT,
                _ => events,
            };
            tokio::time::timeout_at(until.into(), self.watch.ready(events)).await??;
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Read for Receiver {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut beside = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(buffer)];
        let received =
            rustix::net::recvmsg(&self.socket, buffers, &mut beside, RecvFlags::CMSG_CLOEXEC)?;
        for message in beside.drain() {
            if let RecvAncillaryMessage::ScmRights(files) = message {
                self.file = files.last();
            }
        }
        Ok(received.bytes)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.0.get_ref().socket, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
