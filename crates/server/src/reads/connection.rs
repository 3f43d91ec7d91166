//! One reader's connection: the greeting, then one call after another.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::net::sockopt::{self, Timeout};
use shoal_protocol::access::Right;
use shoal_protocol::frames::{self, Inbox, MAGIC, Malformed, VERSION};
use shoal_protocol::reads::{MAX_REQUEST_BYTES, Reply, Request};

use super::Reads;
use super::call::{Call, Scratch};
use crate::keys::Shown;

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that has gone quiet gives up its thread after this long. It reconnects when it wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A request that has begun has this long to arrive, and longer as it proves to be large.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_A_SECOND: usize = 10_000;
/// A client that has stopped reading gives up its view of an epoch after this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Left to itself TCP puts megabytes in flight for each reader, and writes and heartbeats queue behind
/// them. This is enough to fill a link within a data center.
const SEND_BUFFER_BYTES: usize = 256 << 10;
/// Buffers that one unusual call made larger than this are not kept for the next.
pub const KEPT_BYTES: usize = 4 << 20;

/// A way from a client.
pub trait Stream: Read + Write + AsFd + Send + 'static {
    /// Whether nobody else can see what is sent.
    const IS_PRIVATE: bool;

    /// Sets whatever this kind of socket needs.
    fn prepare(&self) -> io::Result<()>;

    /// The file that came beside the last request, if one did.
    fn take_file(&mut self) -> Option<OwnedFd> {
        None
    }
}

impl Stream for TcpStream {
    const IS_PRIVATE: bool = false;

    fn prepare(&self) -> io::Result<()> {
        self.set_nonblocking(false)?;
        sockopt::set_socket_send_buffer_size(self, SEND_BUFFER_BYTES)?;
        self.set_nodelay(true)
    }
}

pub fn run(reads: &Reads, mut stream: impl Stream) -> io::Result<()> {
    stream.prepare()?;
    sockopt::set_socket_timeout(&stream, Timeout::Send, Some(WRITE_TIMEOUT))?;
    greet(reads, &mut stream)?;
    sockopt::set_socket_timeout(&stream, Timeout::Recv, Some(IDLE_TIMEOUT))?;

    let mut inbox = Inbox::new(MAX_REQUEST_BYTES);
    let mut scratch = Scratch::default();
    let mut arrival = Arrival::default();
    loop {
        let request = inbox.take()?;
        if request.is_some() {
            arrival = Arrival::default();
        }
        match request {
            None => arrival.wait_for_more(|| inbox.fill(&mut stream))?,
            Some((Request::Map, _)) => {
                send(&mut stream, &Reply::Map((*reads.holdings.map()).clone()))?;
            }
            Some((Request::Read(read), body)) => {
                let array = stream.take_file().map(|file| reads.destinations.get(&file));
                Call::new(reads, &read, array.transpose()?.as_deref(), &mut scratch)
                    .answer(body, &mut stream)?;
                scratch.shrink();
                inbox.shrink_to(KEPT_BYTES);
            }
        }
    }
}

/// The coming of one request, which may not be dragged out.
#[derive(Default)]
struct Arrival {
    bytes: usize,
    began: Option<Instant>,
}

impl Arrival {
    fn wait_for_more(&mut self, receive: impl FnOnce() -> io::Result<usize>) -> io::Result<()> {
        if self.bytes > 0 {
            let allowed =
                REQUEST_TIMEOUT + Duration::from_secs((self.bytes / MIN_BYTES_A_SECOND) as u64);
            if self.began.get_or_insert_with(Instant::now).elapsed() > allowed {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        self.bytes += receive()?;
        Ok(())
    }
}

fn greet<S: Stream>(reads: &Reads, stream: &mut S) -> io::Result<()> {
    let mut stranger = Stranger { stream, until: Instant::now() + GREETING_TIMEOUT };
    let mut greeting = [0; MAGIC.len() + 1];
    stranger.read_exact(&mut greeting)?;
    let [magic @ .., version] = greeting;
    if magic != MAGIC {
        return Err(Malformed("no greeting").into());
    }
    if version != VERSION {
        return stranger.turn_away(&Reply::Rejected(format!(
            "the client speaks version {version} of the read protocol and the server {VERSION}: \
             install the same release of Shoal on both"
        )));
    }
    let mut length = [0];
    stranger.read_exact(&mut length)?;
    let mut token = vec![0; length[0].into()];
    stranger.read_exact(&mut token)?;
    let shown = if S::IS_PRIVATE { Shown::Token(&token) } else { Shown::InTheClear };
    let admitted = reads.keys.admit(shown, Right::Read);
    admitted.or_else(|why| stranger.turn_away(&Reply::Unauthorized(why.to_string())))
}

/// A client that has not been let in. It has one deadline, however slowly it sends.
struct Stranger<'a, S> {
    stream: &'a mut S,
    until: Instant,
}

impl<S: Stream> Stranger<'_, S> {
    fn turn_away(self, why: &Reply) -> io::Result<()> {
        send(self.stream, why)?;
        // Closing with the client's request unread would reset the connection, and lose the reason.
        io::copy(&mut self.take(KEPT_BYTES as u64), &mut io::sink())?;
        Err(io::ErrorKind::PermissionDenied.into())
    }
}

impl<S: Stream> Read for Stranger<'_, S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            // With no time left, setting the timeout fails.
            let left = self.until.saturating_duration_since(Instant::now());
            sockopt::set_socket_timeout(&*self.stream, Timeout::Recv, Some(left))?;
            match self.stream.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                read => return read,
            }
        }
    }
}

fn send(stream: &mut impl Write, reply: &Reply) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&out)
}
