//! A reader's bytes: over TCP, under TLS, or over a Unix socket that also carries file descriptors.
//!
//! The socket never blocks: all waiting is left to the thread pool. Each wait for the client has a
//! deadline.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use rustix::event::epoll::EventFlags;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::sockopt::set_socket_send_buffer_size;
use shoal_protocol::tls::TlsStream;

use super::pool::{TIME_SLICE, Watch};
use super::socket::Socket;
use crate::keys::Grant;

/// The largest send buffer for a client on the loopback address. There is no link to fill, and with more in flight the
/// bytes leave the processor's cache between their two copies.
const LOOPBACK_SEND_BYTES: usize = 256 << 10;

pub struct Stream {
    pub watch: Watch,
    /// What the client's token allows.
    pub grant: Arc<Grant>,
    transport: Transport,
    is_loopback: bool,
    /// When the task last gave up its thread here.
    slice_began: Instant,
}

/// A socket, with or without TLS.
pub enum Transport {
    Plain(Socket),
    Tls(Box<TlsStream<Socket>>),
}

impl Transport {
    pub fn socket(&self) -> &Socket {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => tls.socket(),
        }
    }

    pub fn socket_mut(&mut self) -> &mut Socket {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => tls.socket_mut(),
        }
    }

    /// Whether TLS has bytes of its own to send, so that even a read waits for room to write.
    pub fn wants_write(&self) -> bool {
        matches!(self, Self::Tls(tls) if tls.wants_write(false))
    }

    /// Reads at least one byte. The end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = match self {
            Self::Plain(socket) => socket.read(buffer)?,
            Self::Tls(tls) => tls.read(buffer)?,
        };
        if bytes == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(bytes) }
    }

    /// Sends all of `bytes`, and leaves there what an error kept it from sending.
    pub fn write_all(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        let stream: &mut dyn Write = match self {
            Self::Plain(socket) => socket,
            Self::Tls(tls) => tls,
        };
        while !bytes.is_empty() {
            *bytes = &bytes[stream.write(bytes)?..];
        }
        stream.flush()
    }
}

impl Stream {
    pub fn new(watch: Watch, transport: Transport, grant: Arc<Grant>) -> Self {
        let peer = rustix::net::getpeername(watch.socket()).ok().flatten();
        let peer = peer.and_then(|it| SocketAddr::try_from(it).ok());
        let is_loopback = peer.is_some_and(|it| it.ip().to_canonical().is_loopback());
        Self { watch, grant, transport, is_loopback, slice_began: Instant::now() }
    }

    /// Leaves the pool.
    pub fn into_transport(self) -> Transport {
        self.transport
    }

    /// Whether the client is on this host, so that no network carries what is sent.
    pub fn is_local(&self) -> bool {
        self.transport.socket().is_local()
    }

    /// Limits the bytes that this connection has in flight on the network.
    pub fn set_send_buffer(&self, bytes: usize) -> io::Result<()> {
        let bytes = if self.is_loopback { bytes.min(LOOPBACK_SEND_BYTES) } else { bytes };
        Ok(set_socket_send_buffer_size(self.watch.socket(), bytes)?)
    }

    /// As [`Socket::set_more_follows`].
    pub fn set_more_follows(&mut self, follows: bool) {
        self.transport.socket_mut().set_more_follows(follows);
    }

    /// The file descriptors that came with the last request.
    pub fn take_files(&mut self) -> Vec<OwnedFd> {
        self.transport.socket_mut().take_files()
    }

    /// Whether the client has closed its end, which is how it cancels a call.
    pub fn is_closed(&self) -> bool {
        let mut polled = [PollFd::new(self.watch.socket(), PollFlags::RDHUP)];
        rustix::event::poll(&mut polled, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
    }

    /// Waits until the client may have sent something.
    pub async fn idle(&mut self) -> io::Result<()> {
        let has_more = match &self.transport {
            Transport::Plain(socket) => socket.has_more(),
            Transport::Tls(tls) => tls.has_more() || tls.socket().has_more(),
        };
        if has_more { Ok(()) } else { self.ready(EventFlags::IN).await }
    }

    /// Reads at least one byte. The end of the stream is an error.
    pub async fn read(&mut self, buffer: &mut [u8], until: Instant) -> io::Result<usize> {
        self.retry(EventFlags::IN, until, |transport| transport.read(buffer)).await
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
        self.retry(EventFlags::OUT, until, |transport| transport.write_all(bytes)).await
    }

    /// Repeats `attempt` whenever the socket is ready, until it no longer would block.
    async fn retry<T>(
        &mut self,
        events: EventFlags,
        until: Instant,
        mut attempt: impl FnMut(&mut Transport) -> io::Result<T>,
    ) -> io::Result<T> {
        // A client that never makes the task wait must not keep its thread.
        if self.slice_began.elapsed() >= 4 * TIME_SLICE {
            self.watch.share_thread().await;
            self.slice_began = Instant::now();
        }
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
            let events =
                if self.transport.wants_write() { events | EventFlags::OUT } else { events };
            tokio::time::timeout_at(until.into(), self.ready(events)).await??;
        }
    }

    async fn ready(&mut self, events: EventFlags) -> io::Result<()> {
        self.watch.ready(events).await?;
        self.slice_began = Instant::now();
        Ok(())
    }
}
