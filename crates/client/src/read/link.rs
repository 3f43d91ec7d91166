//! One connection to one server. Nothing here blocks but [`wait`].

use std::io::{self, ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use shoal_protocol::frames::{self, Inbox, MAGIC, VERSION};
use shoal_protocol::reads::{MAX_REPLY_BYTES, Request};
use socket2::{Domain, Socket, Type};

/// Buffers that one unusual call made larger than this are not kept for the next.
const KEPT_BYTES: usize = 4 << 20;

pub struct Link {
    stream: TcpStream,
    outbox: Vec<u8>,
    /// How much of `outbox` the socket has taken.
    sent: usize,
    pub inbox: Inbox,
}

impl Link {
    /// Starts to connect. A failure may show only at the first [`Link::flush`] or [`Link::receive`].
    pub fn open(address: &str) -> io::Result<Self> {
        // A name such as `localhost` often has both kinds of address, and servers listen on the first.
        let peer = address.to_socket_addrs()?.min_by_key(|peer| peer.is_ipv6());
        let peer = peer.ok_or_else(|| io::Error::other("the name has no address"))?;
        let socket = Socket::new(Domain::for_address(peer), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        match socket.connect(&peer.into()) {
            Err(error) if error.raw_os_error() != Some(IN_PROGRESS) => return Err(error),
            _ => {}
        }
        let outbox = [&MAGIC[..], &[VERSION]].concat();
        Ok(Self { stream: socket.into(), outbox, sent: 0, inbox: Inbox::new(MAX_REPLY_BYTES) })
    }

    /// Queues a request, and says how long it is.
    pub fn queue(&mut self, request: &Request, body: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.inbox.shrink_to(KEPT_BYTES);
        let before = self.outbox.len();
        frames::put(&mut self.outbox, request, body);
        self.outbox.len() - before
    }

    /// Sends as much as the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.sent < self.outbox.len() {
            match if_ready(self.stream.write(&self.outbox[self.sent..]))? {
                Some(bytes) => self.sent += bytes,
                None => return Ok(()),
            }
        }
        self.outbox.clear();
        self.outbox.shrink_to(KEPT_BYTES);
        self.sent = 0;
        Ok(())
    }

    /// Reads once into the inbox, and says how much came, if anything did.
    pub fn receive(&mut self) -> io::Result<Option<usize>> {
        if_ready(self.inbox.fill(&mut self.stream))
    }
}

const IN_PROGRESS: i32 = rustix::io::Errno::INPROGRESS.raw_os_error();

fn if_ready(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Blocks until some of the links can make progress, and says which.
pub fn wait<'a>(links: impl Iterator<Item = &'a Link>, timeout: Duration) -> Vec<bool> {
    let interest = |link: &'a Link| {
        let writing = if link.outbox.is_empty() { PollFlags::empty() } else { PollFlags::OUT };
        PollFd::new(&link.stream, PollFlags::IN | writing)
    };
    let mut polled: Vec<_> = links.map(interest).collect();
    // After a signal, nothing is ready and the caller comes round again.
    rustix::event::poll(&mut polled, Timespec::try_from(timeout).ok().as_ref()).ok();
    polled.iter().map(|polled| !polled.revents().is_empty()).collect()
}
