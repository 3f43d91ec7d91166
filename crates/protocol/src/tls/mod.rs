//! TLS 1.3 for the read protocol, at both ends. Rustls does all of it, and this module only moves
//! bytes between rustls and a socket.
//!
//! A client first sends [`TLS_PREAMBLE`] in the clear, by which a server tells it from an HTTP client.

mod headers;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

use self::headers::Headers;
use crate::access::SERVER_NAME;
use crate::frames::{Malformed, TLS_PREAMBLE};

/// The most plaintext that one write takes. It is more than a chunk of rows.
const WRITE_BYTES: usize = 128 << 10;
/// Rustls takes about this much from a socket at a time. A read that has room for more lends its own buffer.
const SMALL_READ_BYTES: usize = 4 << 10;
/// A peer may send this much in a row that holds no data, which is more than a handshake and the
/// largest record. Without a limit, it could keep one read from ever returning.
const MAX_BYTES_WITHOUT_DATA: usize = 48 << 10;

/// An encrypted stream over a socket, which may be blocking or not. The first reads and writes make
/// the handshake.
pub struct TlsStream<S> {
    socket: S,
    tls: Connection,
    /// What has yet to be sent of the preamble.
    preamble: &'static [u8],
    /// How many decrypted bytes rustls holds.
    unread_bytes: usize,
    bytes_without_data: usize,
    headers: Headers,
    /// Whether the peer has sent anything wrong.
    is_broken: bool,
}

impl<S: Read + Write> TlsStream<S> {
    /// The client's end.
    pub(crate) fn connect(socket: S, config: Arc<ClientConfig>) -> io::Result<Self> {
        let name = SERVER_NAME.try_into().expect("the name is a valid one");
        let tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Self::new(socket, tls.into(), &TLS_PREAMBLE))
    }

    /// The server's end, once it has read the preamble.
    pub fn accept(socket: S, config: Arc<ServerConfig>) -> io::Result<Self> {
        let tls = ServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Self::new(socket, tls.into(), &[]))
    }

    fn new(socket: S, mut tls: Connection, preamble: &'static [u8]) -> Self {
        tls.set_buffer_limit(Some(WRITE_BYTES));
        Self {
            socket,
            tls,
            preamble,
            unread_bytes: 0,
            bytes_without_data: 0,
            headers: Headers::default(),
            is_broken: false,
        }
    }

    /// The socket underneath.
    pub fn socket(&self) -> &S {
        &self.socket
    }

    /// The socket underneath. Reading or writing it breaks the stream.
    pub fn socket_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Whether a read has bytes to work on that have already been taken from the socket. `poll` would
    /// not report those.
    pub fn has_more(&self) -> bool {
        self.unread_bytes > 0
    }

    /// Whether to wait for the socket to be writable, given whether the caller has bytes to send.
    pub fn wants_write(&self, is_sending: bool) -> bool {
        self.tls.wants_write() || (is_sending && !self.tls.is_handshaking())
    }

    /// Goes on with the handshake until it is done or the socket would block.
    fn finish_handshake(&mut self) -> io::Result<()> {
        while self.tls.is_handshaking() {
            // Rustls repeats the error of a handshake that has failed.
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.flush()?;
            self.receive(&mut []).map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => {
                    io::Error::other("it hung up on TLS: was it started with --keys?")
                }
                _ => error,
            })?;
        }
        Ok(())
    }

    /// Reads the socket once, and says how many decrypted bytes that has put at the start of `buffer`.
    /// Rustls may hold more. The end of the stream is an error.
    fn receive(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.is_broken {
            return Err(Malformed("a TLS stream that has failed").into());
        }
        // The records arrive where their plaintext will go, so that every copy stays in the core's cache. They
        // start far enough on that it never overtakes them.
        let mut next = self.headers.bytes_of_record();
        if buffer.len() <= next + SMALL_READ_BYTES {
            let bytes = self.tls.read_tls(&mut self.headers.following(&mut self.socket))?;
            return self.decrypt(Ok(bytes)).and(Ok(0));
        }
        let (end, mut filled) = (next + self.socket.read(&mut buffer[next..])?, 0);
        loop {
            // Rustls moves whatever follows a record to the front of its own buffer, so it gets little of that.
            let record = &buffer[next..end.min(next + self.headers.bytes_to_next_body())];
            let taken = self.tls.read_tls(&mut self.headers.following(record));
            next += self.decrypt(taken)?;
            filled += self.take(&mut buffer[filled..next])?;
            if next == end {
                return Ok(filled);
            }
        }
    }

    /// Has rustls work on the bytes that it has just taken, and returns their number.
    fn decrypt(&mut self, taken: io::Result<usize>) -> io::Result<usize> {
        if matches!(taken, Ok(0)) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        self.is_broken = true;
        let bytes = taken?;
        self.headers.verdict()?;
        let state = self.tls.process_new_packets().map_err(io::Error::other)?;
        self.unread_bytes = state.plaintext_bytes_to_read();
        self.bytes_without_data =
            if self.unread_bytes > 0 { 0 } else { self.bytes_without_data + bytes };
        if self.bytes_without_data > MAX_BYTES_WITHOUT_DATA {
            return Err(Malformed("too many TLS records without data").into());
        }
        self.is_broken = false;
        Ok(bytes)
    }

    /// Moves decrypted bytes from rustls to `buffer`, and says how many.
    fn take(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.unread_bytes.min(buffer.len());
        self.tls.reader().read_exact(&mut buffer[..bytes])?;
        self.unread_bytes -= bytes;
        Ok(bytes)
    }

    /// Sends as much as the socket has room for.
    fn send_what_fits(&mut self) -> io::Result<()> {
        self.flush().or_else(|error| match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::Interrupted => Ok(()),
            _ => Err(error),
        })
    }
}

impl<S: Read + Write> Read for TlsStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        while !self.has_more() && !buffer.is_empty() {
            self.send_what_fits()?;
            if let filled @ 1.. = self.receive(buffer)? {
                return Ok(filled);
            }
        }
        self.take(buffer)
    }
}

impl<S: Read + Write> Write for TlsStream<S> {
    /// Accepts no bytes until the handshake has authenticated the server. Bytes that the socket has
    /// no room for are kept for the next write or flush.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        self.flush()?;
        let taken = self.tls.writer().write(bytes)?;
        self.send_what_fits().map(|()| taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.preamble.is_empty() {
            self.preamble = &self.preamble[some(self.socket.write(self.preamble)?)?..];
        }
        while self.tls.wants_write() {
            some(self.tls.write_tls(&mut self.socket)?)?;
        }
        Ok(())
    }
}

fn some(written_bytes: usize) -> io::Result<usize> {
    if written_bytes == 0 { Err(ErrorKind::WriteZero.into()) } else { Ok(written_bytes) }
}
