//! TLS over a socket that never blocks.
//!
//! Rustls reads a few kilobytes at a time, so the socket is read in large steps into a buffer in
//! front of it. Bytes that wait there, or in rustls, wake no `poll`: ask [`Tls::has_more`].

use std::io::{self, BufReader, ErrorKind, IoSlice, Read, Write};

use rustix::net::SendFlags;
use rustls::ClientConnection;
use socket2::Socket;

/// About a chunk of rows.
const BUFFER_BYTES: usize = 256 << 10;

pub struct Tls {
    session: ClientConnection,
    socket: BufReader<Socket>,
    has_more: bool,
}

impl Tls {
    pub fn new(mut session: ClientConnection, socket: &Socket) -> io::Result<Self> {
        session.set_buffer_limit(Some(BUFFER_BYTES));
        let socket = BufReader::with_capacity(BUFFER_BYTES, socket.try_clone()?);
        Ok(Self { session, socket, has_more: false })
    }

    /// Whether the last read stopped before the socket ran dry.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    /// Whether there is something to write now, given whether the caller has bytes to send.
    pub fn wants_write(&self, is_sending: bool) -> bool {
        self.session.wants_write() || (is_sending && !self.session.is_handshaking())
    }

    /// Sends what was taken before, as far as the socket allows.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            self.session.write_tls(&mut Unsignalled(self.socket.get_ref()))?;
        }
        Ok(())
    }

    /// Takes some of `bytes`, once the server has proved itself.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        if self.session.is_handshaking() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.session.writer().write(bytes)
    }

    /// Decrypts one more helping of what has come.
    fn decrypt(&mut self) -> io::Result<()> {
        let read = self.session.read_tls(&mut self.socket);
        let hung_up =
            read.as_ref().map_or_else(|e| e.kind() == ErrorKind::ConnectionReset, |n| *n == 0);
        if hung_up && self.session.is_handshaking() {
            return Err(io::Error::other("it hung up on TLS: was it started with --keys?"));
        }
        if read? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.session.process_new_packets().map(drop).map_err(io::Error::other)
    }
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        self.has_more = true;
        while filled < buffer.len() {
            let step = match self.session.reader().read(&mut buffer[filled..]) {
                Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.decrypt().map(|()| 0),
                read => read,
            };
            match step {
                Ok(bytes) => filled += bytes,
                Err(error) => {
                    // Any other error comes again with the next read, after these bytes are used.
                    self.has_more = error.kind() != ErrorKind::WouldBlock;
                    return if filled > 0 { Ok(filled) } else { Err(error) };
                }
            }
        }
        Ok(filled)
    }
}

/// Writes without raising SIGPIPE, which a host program may not ignore.
struct Unsignalled<'a>(&'a Socket);

impl Write for Unsignalled<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, bytes: &[IoSlice]) -> io::Result<usize> {
        Ok(rustix::net::sendmsg(self.0, bytes, &mut Default::default(), SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
