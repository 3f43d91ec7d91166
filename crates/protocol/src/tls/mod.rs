//! TLS 1.3 for the read protocol, at both ends. Rustls does all of it, and this module only moves
//! bytes between rustls and a socket.
//!
//! A client first sends [`TLS_PREAMBLE`] in the clear, by which a server tells it from an HTTP client.

mod headers;
#[cfg(test)]
mod tests;

use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

use self::headers::Headers;
use crate::access::SERVER_NAME;
use crate::frames::{Malformed, TLS_PREAMBLE};

/// The most plaintext that one write takes. It is more than a chunk of rows.
const WRITE_BYTES: usize = 128 << 10;
/// The receive buffer starts at the first size, and grows to the second while reads keep filling it.
const RECEIVE_BYTES: (usize, usize) = (2 << 10, 128 << 10);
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
    /// `received[undecrypted]` has come from the socket and has not been given to rustls.
    received: Vec<u8>,
    undecrypted: Range<usize>,
    /// How many decrypted bytes rustls holds.
    unread_bytes: usize,
    bytes_without_data: usize,
    headers: Headers,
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
        let (received, undecrypted) = (Vec::new(), 0..0);
        Self {
            socket,
            tls,
            preamble,
            received,
            undecrypted,
            unread_bytes: 0,
            bytes_without_data: 0,
            headers: Headers::default(),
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
        self.unread_bytes > 0 || !self.undecrypted.is_empty()
    }

    /// Whether to wait for the socket to be writable, given whether the caller has bytes to send.
    pub fn wants_write(&self, is_sending: bool) -> bool {
        self.tls.wants_write() || (is_sending && !self.tls.is_handshaking())
    }

    /// Frees the receive buffer if it holds nothing, for a connection that may now be idle for long.
    pub fn shrink(&mut self) {
        if self.undecrypted.is_empty() {
            (self.received, self.undecrypted) = (Vec::new(), 0..0);
        }
    }

    /// Goes on with the handshake until it is done or the socket would block.
    fn finish_handshake(&mut self) -> io::Result<()> {
        while self.tls.is_handshaking() {
            // Rustls repeats the error of a handshake that has failed.
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.flush()?;
            self.receive().map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => {
                    io::Error::other("it hung up on TLS: was it started with --keys?")
                }
                _ => error,
            })?;
        }
        Ok(())
    }

    /// Gives rustls some more bytes, reading the socket once if none are waiting. The end of the stream
    /// is an error.
    fn receive(&mut self) -> io::Result<()> {
        let Self { socket, tls, received, undecrypted, headers, .. } = self;
        headers.verdict()?;
        if undecrypted.start == undecrypted.end {
            if undecrypted.end == received.len() {
                received.resize((4 * received.len()).clamp(RECEIVE_BYTES.0, RECEIVE_BYTES.1), 0);
            }
            *undecrypted = 0..socket.read(received)?;
            headers.follow(&received[undecrypted.clone()]);
            headers.verdict()?;
        }
        let bytes = tls.read_tls(&mut &received[undecrypted.clone()])?;
        if bytes == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        undecrypted.start += bytes;
        let state = tls.process_new_packets().map_err(io::Error::other)?;
        self.unread_bytes = state.plaintext_bytes_to_read();
        self.bytes_without_data =
            if self.unread_bytes > 0 { 0 } else { self.bytes_without_data + bytes };
        if self.bytes_without_data > MAX_BYTES_WITHOUT_DATA {
            return Err(Malformed("too many TLS records without data").into());
        }
        Ok(())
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
        let mut filled = 0;
        while filled < buffer.len() && (filled == 0 || self.has_more()) {
            if self.unread_bytes > 0 {
                let bytes = self.tls.reader().read(&mut buffer[filled..])?;
                (filled, self.unread_bytes) = (filled + bytes, self.unread_bytes - bytes);
                continue;
            }
            if !self.has_more() {
                self.send_what_fits()?;
            }
            match self.receive() {
                // What came before the failure is delivered, and the next read meets the failure again.
                Err(_) if filled > 0 => break,
                received => received?,
            }
        }
        Ok(filled)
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
