//! One connection to one server, called a *link*. Nothing here blocks but [`wait`].
//!
//! A link opens with a *greeting*, which has the client's token and the format versions that it
//! supports. It carries one call at a time. If that is cancelled, the link can be kept: the next request then stays here
//! until the server has ended its reply. So a slow server never has more than one call on each link.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::socket::{getsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use shoal_protocol::Dialer;
use shoal_protocol::access::Token;
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{LocalSocket, MAX_ARRAYS, MAX_FRAME_BYTES, Pass, Reply, Request};
use shoal_protocol::tls::TlsStream;
use socket2::{Domain, SockAddr, Socket, Type};

/// The send buffer of a Unix socket. It holds a whole request, so that the server need not wait for
/// the client to be scheduled.
const LOCAL_SEND_BUFFER_BYTES: usize = 1 << 20;
/// Buffers that one unusual call made larger than this are not kept for the next.
const KEPT_BYTES: usize = 4 << 20;
/// A link whose server has owed it a handshake or a reply for this long is not worth keeping: its packets may have been lost.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

/// The process that listens on a Unix socket.
#[derive(Clone, Copy, PartialEq)]
pub enum Listener {
    /// Its process id.
    Visible(i32),
    /// All processes in other containers have the id 0. Since Linux 6.9, the inode of a *pidfd* tells them
    /// apart.
    Hidden { inode: Option<u64> },
}

impl Listener {
    fn of(socket: &Socket, id: i32) -> io::Result<Self> {
        if id != 0 {
            return Ok(Self::Visible(id));
        }
        let inode = match getsockopt(socket, sockopt::PeerPidfd) {
            Ok(pidfd) => Some(File::from(pidfd).metadata()?.ino()),
            Err(error @ (Errno::EMFILE | Errno::ENFILE | Errno::ENOMEM)) => {
                return Err(error.into());
            }
            Err(_) => None,
        };
        Ok(Self::Hidden { inode })
    }
}

pub struct Link {
    socket: Arc<Socket>,
    /// The TLS state. A Unix socket never has any, since its bytes do not cross a network.
    tls: Option<Box<TlsStream<Unsignalled>>>,
    /// Whether this is a Unix socket to a server on the same host.
    local: bool,
    /// Whether it is over TCP to a loopback address.
    pub is_loopback: bool,
    /// The file descriptors to send with the next bytes.
    files: Vec<Arc<OwnedFd>>,
    outbox: Vec<u8>,
    /// How much of `outbox` the socket has taken.
    sent: usize,
    /// Where the last request starts in `outbox`, until all of it has been sent.
    request_start: Option<usize>,
    opened: Instant,
    /// Set while the reply to a cancelled call has yet to end. It is when that was cancelled, or last heard from.
    owed_since: Option<Instant>,
    /// Whether any call has been answered on it.
    pub is_proved: bool,
    /// What the last report on this connection said. The server may be of another release by the next connection.
    pub takes_tables: bool,
    is_first: bool,
    pub inbox: Inbox,
}

impl Link {
    /// Starts to connect. A failure may show only at the first [`Link::flush`] or [`Link::receive`].
    pub fn open(peer: SocketAddr, dialer: &Dialer) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(peer), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_nodelay(true)?;
        match socket.connect(&peer.into()) {
            Err(error) if error.raw_os_error() != Some(IN_PROGRESS) => return Err(error),
            _ => {}
        }
        let mut link = Self::over(socket, false, dialer.token().cloned());
        link.is_loopback = peer.ip().to_canonical().is_loopback();
        if dialer.is_secure() {
            link.tls = Some(Box::new(dialer.encrypt(Unsignalled(link.socket.clone()))?));
        }
        Ok(link)
    }

    /// Connects to a server if it is on this host, and says which process it is. Once the server has
    /// ended, any process can take its socket's name, so later connections must name that `process`.
    pub fn open_local(
        (local_socket, pass): (LocalSocket, Pass),
        process: Option<Listener>,
    ) -> io::Result<(Self, Listener)> {
        if process.is_none() && !local_socket.is_on_this_host()? {
            return Err(ErrorKind::NotFound.into());
        }
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        socket.set_send_buffer_size(LOCAL_SEND_BUFFER_BYTES)?;
        socket.connect(&SockAddr::unix(format!("\0{}", local_socket.name()))?)?;
        // A process in another container has the number 0, which rustix cannot represent.
        let peer = getsockopt(&socket, sockopt::PeerCredentials)?;
        let listener = Listener::of(&socket, peer.pid())?;
        if peer.uid() != local_socket.user || process.is_some_and(|it| it != listener) {
            return Err(ErrorKind::PermissionDenied.into());
        }
        Ok((Self::over(socket, true, Some(pass.token())), listener))
    }

    fn over(socket: Socket, local: bool, token: Option<Token>) -> Self {
        let outbox = frames::greeting(token.as_ref());
        Self {
            socket: Arc::new(socket),
            tls: None,
            local,
            is_loopback: false,
            files: Vec::new(),
            outbox,
            sent: 0,
            request_start: None,
            opened: Instant::now(),
            owed_since: None,
            is_proved: false,
            takes_tables: false,
            is_first: false,
            inbox: Inbox::new(MAX_FRAME_BYTES),
        }
    }

    pub fn is_local(&self) -> bool {
        self.local
    }

    /// Has its packets [leave this host first](shoal_protocol::put_first).
    pub fn put_first(&mut self) {
        if !std::mem::replace(&mut self.is_first, true) {
            shoal_protocol::put_first(&self.socket);
        }
    }

    /// Leaves the call under way to end unheard. That fails if only a part of its request has been sent.
    pub fn disown(&mut self) -> bool {
        self.owed_since = Some(Instant::now());
        self.outbox.is_empty()
    }

    /// Throws away what has come of the reply to a cancelled call, and says whether none is left to come.
    pub fn catch_up(&mut self) -> io::Result<bool> {
        while self.owed_since.is_some() && self.fill()?.is_some() {
            self.owed_since = Some(Instant::now());
            while let Some((reply, _)) = self.inbox.take()? {
                if let Reply::Done(_) = reply {
                    self.owed_since = None;
                }
            }
        }
        Ok(self.owed_since.is_none())
    }

    /// Whether a request would have to wait, for a handshake or for the reply to a cancelled call.
    pub fn is_behind(&self) -> bool {
        self.owed_since.is_some() || !self.outbox.is_empty()
    }

    /// Whether it is behind, and a new connection would probably be ready sooner.
    pub fn is_hopeless(&self) -> bool {
        self.is_behind()
            && (self.owed_since.unwrap_or(self.opened).elapsed() >= LONGEST_SILENCE
                || self.socket.peer_addr().is_err())
    }

    /// Attaches file descriptors to the next request, if the link can carry any. Returns how many it has.
    pub fn attach<'a>(&mut self, files: impl Iterator<Item = &'a Arc<OwnedFd>>) -> usize {
        self.files = files.take(if self.local { MAX_ARRAYS } else { 0 }).cloned().collect();
        self.files.len()
    }

    /// Abandons the call in flight. The returned value can tell when the server has stopped working on
    /// it.
    pub fn abandon(self) -> Straggler {
        self.socket.shutdown(Shutdown::Write).ok();
        Straggler(self.socket)
    }

    /// Gives back the memory that an unusually large answer took.
    pub fn shrink(&mut self) {
        self.inbox.shrink_to(KEPT_BYTES);
    }

    /// Queues a request, and says how long it is.
    pub fn queue(&mut self, request: &Request, body: impl FnOnce(&mut Vec<u8>)) -> usize {
        let before = self.outbox.len();
        self.request_start = Some(before);
        frames::put(&mut self.outbox, request, body);
        self.outbox.len() - before
    }

    /// Takes back the queued request if none of it has been sent, and returns whether it did.
    pub fn withdraw(&mut self) -> bool {
        let Some(start) = self.request_start.take_if(|start| self.sent <= *start) else {
            return false;
        };
        self.outbox.truncate(start);
        self.files.clear();
        true
    }

    /// Sends as much as the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        if self.owed_since.is_some() {
            return self.flush_tls();
        }
        while self.sent < self.outbox.len() {
            let rest = &self.outbox[self.sent..];
            let sent =
                if let Some(tls) = &mut self.tls { tls.write(rest) } else { self.send(rest) };
            match if_ready(sent)? {
                Some(bytes) => (self.sent, self.files) = (self.sent + bytes, Vec::new()),
                None => return Ok(()),
            }
        }
        self.outbox.clear();
        self.outbox.shrink_to(KEPT_BYTES);
        (self.sent, self.request_start) = (0, None);
        self.flush_tls()
    }

    fn flush_tls(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| if_ready(tls.flush()).map(drop))
    }

    /// Reads once into the inbox, and says how much came of the present call's reply, if anything did.
    pub fn receive(&mut self) -> io::Result<Option<usize>> {
        if self.owed_since.is_some() {
            self.catch_up()?;
            return self.flush().map(|()| None);
        }
        self.fill()
    }

    fn fill(&mut self) -> io::Result<Option<usize>> {
        if_ready(match &mut self.tls {
            Some(tls) => self.inbox.fill(tls),
            None => self.inbox.fill(&mut &*self.socket),
        })
    }

    fn wants_write(&self) -> bool {
        let is_sending = !self.outbox.is_empty() && self.owed_since.is_none();
        self.tls.as_ref().map_or(is_sending, |tls| tls.wants_write(is_sending))
    }

    fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ARRAYS))];
        let mut beside = SendAncillaryBuffer::new(&mut space);
        let files = Vec::from_iter(self.files.iter().map(|file| file.as_fd()));
        if !files.is_empty() {
            beside.push(SendAncillaryMessage::ScmRights(&files));
        }
        Ok(rustix::net::sendmsg(
            &self.socket,
            &[IoSlice::new(bytes)],
            &mut beside,
            SendFlags::NOSIGNAL,
        )?)
    }
}

/// A socket that is written without raising SIGPIPE, which a host program may not ignore.
struct Unsignalled(Arc<Socket>);

impl Read for Unsignalled {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&*self.0).read(buffer)
    }
}

impl Write for Unsignalled {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(&self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn write_vectored(&mut self, bytes: &[IoSlice]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(&self.0, bytes, &mut Default::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The connection of a cancelled call, whose server may still be writing rows into the client's array.
#[derive(Clone)]
pub struct Straggler(Arc<Socket>);

impl Straggler {
    /// Whether the server has closed its end, which it does only after it has stopped writing, or by
    /// dying.
    pub fn has_finished(&mut self) -> bool {
        loop {
            match if_ready((&*self.0).read(&mut [0; 1 << 16])) {
                Ok(None) => return false,
                Ok(Some(1..)) => {}
                Ok(Some(0)) | Err(_) => return true,
            }
        }
    }
}

const IN_PROGRESS: i32 = rustix::io::Errno::INPROGRESS.raw_os_error();

fn if_ready<T>(result: io::Result<T>) -> io::Result<Option<T>> {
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
        let writing = if link.wants_write() { PollFlags::OUT } else { PollFlags::empty() };
        let has_more = link.tls.as_ref().is_some_and(|tls| tls.has_more());
        (PollFd::new(&link.socket, PollFlags::IN | writing), has_more)
    };
    let (mut polled, mut ready): (Vec<_>, Vec<_>) = links.map(interest).unzip();
    let timeout = if ready.contains(&true) { Duration::ZERO } else { timeout };
    // After a signal, nothing is ready and the caller comes round again.
    rustix::event::poll(&mut polled, Timespec::try_from(timeout).ok().as_ref()).ok();
    ready.iter_mut().zip(polled).for_each(|(ready, polled)| *ready |= !polled.revents().is_empty());
    ready
}
