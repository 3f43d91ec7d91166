//! The client's end, which receives nearly all the bytes.
//!
//! It uses rustls's *unbuffered* interface, which decrypts each record where the socket has put it. That saves the
//! receiver a copy, and would cost a sender one. journal/tls.md has the measurements.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::UnbufferedClientConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};

use super::headers::Headers;
use super::{WRITE_BYTES, check_progress, some, unless_blocked};
use crate::access::SERVER_NAME;
use crate::frames::{Malformed, TLS_PREAMBLE};

/// The most plaintext in one record.
const RECORD_BYTES: usize = 16 << 10;
/// The buffer for records begins with the first size, and doubles whenever a read fills it, up to the second.
const INCOMING_BYTES: (usize, usize) = (4 << 10, 128 << 10);
/// What encrypting one write may add to it, in headers, tags and key updates.
const OVERHEAD_BYTES: usize = 1 << 10;

/// An encrypted stream to a server, over a socket that may be blocking or not. The first reads and writes make
/// the handshake.
pub struct TlsClient<S> {
    socket: S,
    tls: UnbufferedClientConnection,
    /// What has come from the socket, and the part of it that rustls has not finished with.
    incoming: Vec<u8>,
    pending: Range<usize>,
    /// Whether rustls can do nothing more until further bytes come.
    is_waiting: bool,
    /// Plaintext for which a read had no room.
    unread: VecDeque<u8>,
    /// What is to be sent, and how much of it has been.
    outgoing: Vec<u8>,
    sent: usize,
    bytes_without_data: usize,
    headers: Headers,
    /// Why the stream has failed, if the server has sent anything wrong.
    failure: Option<String>,
}

impl<S: Read + Write> TlsClient<S> {
    pub(crate) fn connect(socket: S, config: Arc<ClientConfig>) -> io::Result<Self> {
        let name = SERVER_NAME.try_into().expect("the name is a valid one");
        let mut client = Self {
            socket,
            tls: UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?,
            incoming: vec![0; INCOMING_BYTES.0],
            pending: 0..0,
            is_waiting: false,
            unread: VecDeque::new(),
            outgoing: TLS_PREAMBLE.into(),
            sent: 0,
            bytes_without_data: 0,
            headers: Headers::default(),
            failure: None,
        };
        client.settle().map(|()| client)
    }

    /// The socket underneath.
    pub fn socket(&self) -> &S {
        &self.socket
    }

    /// Whether a read has bytes to work on that have already been taken from the socket. `poll` would
    /// not report those.
    pub fn has_more(&self) -> bool {
        !self.unread.is_empty() || !(self.is_waiting || self.pending.is_empty())
    }

    /// Whether to wait for the socket to be writable, given whether the caller has bytes to send.
    pub fn wants_write(&self, is_sending: bool) -> bool {
        !self.outgoing.is_empty() || (is_sending && !self.tls.is_handshaking())
    }

    /// Goes on with the handshake until it is done or the socket would block.
    fn finish_handshake(&mut self) -> io::Result<()> {
        if let Some(failure) = &self.failure {
            return Err(io::Error::other(failure.clone()));
        }
        while self.tls.is_handshaking() {
            self.flush()?;
            self.receive().map_err(|error| match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => {
                    io::Error::other("it hung up on TLS: was it started with --keys?")
                }
                _ => error,
            })?;
            self.settle()?;
        }
        Ok(())
    }

    /// Reads the socket once. The end of the stream is an error.
    fn receive(&mut self) -> io::Result<()> {
        let Self { incoming, pending, .. } = self;
        if pending.end == incoming.len() {
            incoming.resize(INCOMING_BYTES.1.min(2 * incoming.len()), 0);
        }
        incoming.copy_within(pending.clone(), 0);
        *pending = 0..pending.len();
        match self.headers.following(&mut self.socket).read(&mut incoming[pending.end..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            bytes => (pending.end, self.is_waiting) = (pending.end + bytes, false),
        }
        Ok(())
    }

    /// Has rustls finish with all the whole records that have come.
    fn settle(&mut self) -> io::Result<()> {
        while !self.is_waiting {
            self.step(&mut &mut [][..], &[])?;
        }
        Ok(())
    }

    /// Has rustls do the next thing, which may be to decrypt a record into the start of `room`. If it has nothing
    /// else to do, it encrypts `message`. An error ends the stream.
    fn step(&mut self, room: &mut &mut [u8], message: &[u8]) -> io::Result<()> {
        self.try_step(room, message).inspect_err(|error| self.failure = Some(error.to_string()))
    }

    fn try_step(&mut self, room: &mut &mut [u8], message: &[u8]) -> io::Result<()> {
        self.headers.verdict()?;
        let (records, end) = (&mut self.incoming[self.pending.clone()], self.outgoing.len());
        let UnbufferedStatus { discard, state } = self.tls.process_tls_records(records);
        self.pending.start += discard;
        self.bytes_without_data += discard;
        match state.map_err(io::Error::other)? {
            ConnectionState::WriteTraffic(mut state) if !message.is_empty() => {
                self.outgoing.resize(end + message.len() + OVERHEAD_BYTES, 0);
                let bytes = state.encrypt(message, &mut self.outgoing[end..]);
                self.outgoing.truncate(end + bytes.as_ref().unwrap_or(&0));
                bytes.map_err(io::Error::other)?;
            }
            _ if !message.is_empty() => return Err(Malformed("TLS that takes no data").into()),
            ConnectionState::WriteTraffic(_) | ConnectionState::BlockedHandshake => {
                self.is_waiting = true;
            }
            ConnectionState::ReadTraffic(mut state) => {
                while let Some(record) = state.next_record() {
                    let record = record.map_err(io::Error::other)?;
                    self.unread.extend(&record.payload[room.write(record.payload)?..]);
                    self.pending.start += record.discard;
                    self.bytes_without_data *= usize::from(record.payload.is_empty());
                }
            }
            ConnectionState::EncodeTlsData(mut state) => {
                if let Err(EncodeError::InsufficientSize(size)) = state.encode(&mut []) {
                    self.outgoing.resize(end + size.required_size, 0);
                    state.encode(&mut self.outgoing[end..]).map_err(io::Error::other)?;
                }
            }
            ConnectionState::TransmitTlsData(state) => state.done(),
            _ => return Err(ErrorKind::UnexpectedEof.into()),
        }
        check_progress(self.bytes_without_data)
    }
}

impl<S: Read + Write> Read for TlsClient<S> {
    fn read(&mut self, mut room: &mut [u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        let wanted = room.len();
        if !self.unread.is_empty() || wanted == 0 {
            return self.unread.read(room);
        }
        while room.len() == wanted {
            if !self.has_more() {
                unless_blocked(self.flush())?;
                self.receive()?;
            }
            self.step(&mut room, &[])?;
        }
        // A record that might not fit is left for the next read, so that none of it is copied twice.
        while room.len() >= RECORD_BYTES && self.has_more() {
            self.step(&mut room, &[])?;
        }
        Ok(wanted - room.len())
    }
}

impl<S: Read + Write> Write for TlsClient<S> {
    /// Accepts no bytes until the handshake has authenticated the server. Bytes that the socket has
    /// no room for are kept for the next write or flush.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        self.settle()?;
        self.flush()?;
        let taken = bytes.len().min(WRITE_BYTES);
        self.step(&mut &mut [][..], &bytes[..taken])?;
        unless_blocked(self.flush()).map(|()| taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.sent < self.outgoing.len() {
            self.sent += some(self.socket.write(&self.outgoing[self.sent..])?)?;
        }
        (self.outgoing, self.sent) = (Vec::new(), 0);
        Ok(())
    }
}
