//! One reader's connection: the greeting, then one call after another.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use rustix::net::sockopt::{self, Timeout};
use shoal_protocol::frames::{self, Inbox, MAGIC, Malformed, VERSION};
use shoal_protocol::reads::{MAX_REQUEST_BYTES, Reply, Request};

use super::Reads;
use super::call::{Call, Scratch};

const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that has gone quiet gives up its thread after this long. It reconnects when it wakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A client that has stopped reading gives up its view of an epoch after this long.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Buffers that one unusual call made larger than this are not kept for the next.
pub const KEPT_BYTES: usize = 4 << 20;

/// A way from a client.
pub trait Stream: Read + Write + AsFd + Send + 'static {
    /// Sets whatever this kind of socket needs.
    fn prepare(&self) -> io::Result<()>;

    /// The file that came beside the last request, if one did.
    fn take_file(&mut self) -> Option<OwnedFd> {
        None
    }
}

impl Stream for TcpStream {
    fn prepare(&self) -> io::Result<()> {
        self.set_nonblocking(false)?;
        self.set_nodelay(true)
    }
}

pub fn run(reads: &Reads, mut stream: impl Stream) -> io::Result<()> {
    stream.prepare()?;
    sockopt::set_socket_timeout(&stream, Timeout::Send, Some(WRITE_TIMEOUT))?;
    sockopt::set_socket_timeout(&stream, Timeout::Recv, Some(GREETING_TIMEOUT))?;
    greet(&mut stream)?;
    sockopt::set_socket_timeout(&stream, Timeout::Recv, Some(IDLE_TIMEOUT))?;

    let mut inbox = Inbox::new(MAX_REQUEST_BYTES);
    let mut scratch = Scratch::default();
    loop {
        match inbox.take()? {
            None => drop(inbox.fill(&mut stream)?),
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

fn greet(stream: &mut impl Stream) -> io::Result<()> {
    let mut greeting = [0; MAGIC.len() + 1];
    stream.read_exact(&mut greeting)?;
    let [magic @ .., version] = greeting;
    if magic != MAGIC {
        return Err(Malformed("no greeting").into());
    }
    if version != VERSION {
        let why = format!(
            "the client speaks version {version} of the read protocol and the server {VERSION}: \
             install the same release of Shoal on both"
        );
        send(stream, &Reply::Rejected(why))?;
        // Closing with the client's request unread would reset the connection, and lose the reason.
        io::copy(&mut Read::take(stream, KEPT_BYTES as u64), &mut io::sink())?;
        return Err(Malformed("another version").into());
    }
    Ok(())
}

fn send(stream: &mut impl Write, reply: &Reply) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&out)
}
