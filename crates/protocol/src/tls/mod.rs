//! TLS 1.3 for the read protocol, at both ends.
//!
//! Every byte of every batch passes through here, so it must cost little more than the cipher does.
//! Rustls makes the handshake and derives all keys. It then hands over the traffic keys, as it would
//! to the kernel's TLS, and [`records`] passes each record through a [`cipher`] between the
//! caller's buffer and the socket's. Rustls's own record layer would copy each byte twice more.
//!
//! A client first sends [`TLS_PREAMBLE`] in the clear. That lets a server pass the connection to its
//! read threads before the handshake, so a crowd of new trainers cannot delay its writes.

mod cipher;
mod records;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, ServerConfig};

use self::records::{KeySchedule, MAX_RECORD_BYTES, Records, plaintext_room, record_bytes};
use crate::access::SERVER_NAME;
use crate::frames::TLS_PREAMBLE;

/// The most plaintext that one write takes. It is more than a chunk of rows.
const WRITE_BYTES: usize = 128 << 10;
/// The receive buffer starts at the first size, and grows to the second while reads keep filling it.
const RECEIVE_BYTES: (usize, usize) = (2 << 10, 8 * MAX_RECORD_BYTES);

thread_local! {
    /// Records are encrypted into one buffer for each thread, which therefore stays in its cache.
    static SEALED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// An encrypted stream over a socket, which may be blocking or not. The first reads and writes make
/// the handshake.
pub struct TlsStream<S> {
    socket: S,
    state: State,
    /// Encrypted bytes that the socket has not taken yet.
    unsent: Vec<u8>,
    /// `received[undecrypted]` has come from the socket and has not been decrypted.
    received: Vec<u8>,
    undecrypted: Range<usize>,
    /// `plaintext[unread]` is the rest of a record that did not fit the caller's buffer.
    plaintext: Vec<u8>,
    unread: Range<usize>,
}

enum State {
    Connecting(Box<UnbufferedClientConnection>),
    Accepting(Box<UnbufferedServerConnection>),
    Open(Box<Records>),
    Failed,
}

/// What the handshake needs next.
enum Need {
    AnotherStep,
    Input,
    Nothing,
}

impl<S: Read + Write> TlsStream<S> {
    /// The client's end.
    pub(crate) fn connect(socket: S, config: Arc<ClientConfig>) -> io::Result<Self> {
        let name = SERVER_NAME.try_into().expect("the name is a valid one");
        let handshake = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        let mut stream = Self::new(socket, State::Connecting(Box::new(handshake)));
        stream.unsent.extend(TLS_PREAMBLE);
        stream.step()?;
        Ok(stream)
    }

    /// The server's end, once it has read the preamble. `config` must allow secret extraction.
    pub fn accept(socket: S, config: Arc<ServerConfig>) -> io::Result<Self> {
        let handshake = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Self::new(socket, State::Accepting(Box::new(handshake))))
    }

    fn new(socket: S, state: State) -> Self {
        let (unsent, received, plaintext) = Default::default();
        Self { socket, state, unsent, received, undecrypted: 0..0, plaintext, unread: 0..0 }
    }

    /// The socket underneath.
    pub fn socket(&self) -> &S {
        &self.socket
    }

    /// Whether a read can return bytes that have already been taken from the socket. `poll` would not
    /// report those.
    pub fn has_more(&self) -> bool {
        let is_open = matches!(self.state, State::Open(_));
        !self.unread.is_empty()
            || (is_open && record_bytes(&self.received[self.undecrypted.clone()]) != Ok(None))
    }

    /// Whether to wait for the socket to be writable, given whether the caller has bytes to send.
    pub fn wants_write(&self, is_sending: bool) -> bool {
        !self.unsent.is_empty() || (is_sending && matches!(self.state, State::Open(_)))
    }

    /// Frees the buffers that hold nothing, for a connection that may now be idle for long.
    pub fn shrink(&mut self) {
        self.unsent.shrink_to_fit();
        if self.undecrypted.is_empty() && self.unread.is_empty() {
            (self.received, self.plaintext) = Default::default();
            (self.undecrypted, self.unread) = (0..0, 0..0);
        }
    }

    /// Goes on with the handshake until it is done or the socket would block.
    fn finish_handshake(&mut self) -> io::Result<()> {
        while !self.step()? {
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

    /// Gives rustls what has come and queues its answer. Returns whether the handshake is done.
    fn step(&mut self) -> io::Result<bool> {
        loop {
            let Self { state, unsent, received, undecrypted, plaintext, .. } = self;
            let input = &mut received[undecrypted.clone()];
            let (used, need) = match state {
                State::Connecting(tls) => answer(tls.process_tls_records(input), unsent, plaintext),
                State::Accepting(tls) => answer(tls.process_tls_records(input), unsent, plaintext),
                State::Open(_) => return Ok(true),
                State::Failed => return Err(io::Error::other("TLS has failed")),
            };
            undecrypted.start += used;
            match need.inspect_err(|_| *state = State::Failed)? {
                Need::AnotherStep => {}
                Need::Input => return Ok(false),
                Need::Nothing => self.take_keys().map_err(io::Error::other)?,
            }
        }
    }

    fn take_keys(&mut self) -> Result<(), rustls::Error> {
        let (secrets, schedule) = match std::mem::replace(&mut self.state, State::Failed) {
            State::Connecting(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Client(schedule))
            }
            State::Accepting(tls) => {
                let (secrets, schedule) = tls.dangerous_into_kernel_connection()?;
                (secrets, KeySchedule::Server(schedule))
            }
            State::Open(_) | State::Failed => return Err(rustls::Error::HandshakeNotComplete),
        };
        self.state = State::Open(Box::new(Records::new(secrets, schedule)?));
        self.unread = 0..self.plaintext.len();
        Ok(())
    }

    /// Reads once from the socket. The end of the stream is an error.
    fn receive(&mut self) -> io::Result<()> {
        let Self { socket, received, undecrypted, .. } = self;
        if undecrypted.end == received.len() {
            received.resize((4 * received.len()).clamp(RECEIVE_BYTES.0, RECEIVE_BYTES.1), 0);
        }
        received.copy_within(undecrypted.clone(), 0);
        *undecrypted = 0..undecrypted.len();
        match socket.read(&mut received[undecrypted.end..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            bytes => undecrypted.end += bytes,
        }
        Ok(())
    }

    /// Fills `buffer` from the records that have come, without reading the socket.
    fn decrypt(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Self { state, received, undecrypted, plaintext, unread, .. } = self;
        let State::Open(records) = state else { return Ok(0) };
        let mut filled = 0;
        while filled < buffer.len() {
            let room = &mut buffer[filled..];
            if unread.start < unread.end {
                let bytes = (&plaintext[unread.clone()]).read(room)?;
                (unread.start, filled) = (unread.start + bytes, filled + bytes);
                continue;
            }
            let waiting = &received[undecrypted.clone()];
            let Some(bytes) = record_bytes(waiting)? else { break };
            let record = &waiting[..bytes];
            undecrypted.start += bytes;
            if room.len() >= plaintext_room(record) {
                filled += records.open(record, room)?;
            } else {
                plaintext.resize(plaintext.len().max(plaintext_room(record)), 0);
                *unread = 0..records.open(record, plaintext)?;
            }
        }
        Ok(filled)
    }
}

impl<S: Read + Write> Read for TlsStream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        loop {
            let filled = self.decrypt(buffer).inspect_err(|_| self.state = State::Failed)?;
            if filled > 0 || buffer.is_empty() {
                return Ok(filled);
            }
            match self.flush() {
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                _ => self.receive()?,
            }
        }
    }
}

impl<S: Read + Write> Write for TlsStream<S> {
    /// Accepts no bytes until the handshake has authenticated the server. Bytes that the socket has
    /// no room for are kept for the next write or flush.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.finish_handshake()?;
        self.flush()?;
        let State::Open(records) = &mut self.state else { return Ok(0) };
        let taken = &bytes[..bytes.len().min(WRITE_BYTES)];
        SEALED.with_borrow_mut(|buffer| {
            let sealed = records.seal(taken, buffer).map_err(io::Error::other)?;
            let sent = match self.socket.write(sealed) {
                Err(error) if is_transient(&error) => 0,
                sent => sent?,
            };
            self.unsent.extend_from_slice(&sealed[sent..]);
            Ok(taken.len())
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.socket.write(&self.unsent)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                sent => drop(self.unsent.drain(..sent)),
            }
        }
        Ok(())
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted)
}

/// Does what one step of the handshake asks. Returns how much input it used, and what comes next.
fn answer<Side>(
    UnbufferedStatus { discard, state }: UnbufferedStatus<Side>,
    unsent: &mut Vec<u8>,
    plaintext: &mut Vec<u8>,
) -> (usize, io::Result<Need>) {
    let need = || match state.map_err(io::Error::other)? {
        ConnectionState::EncodeTlsData(mut message) => {
            let start = unsent.len();
            while let Err(error) = message.encode(&mut unsent[start..]) {
                let EncodeError::InsufficientSize(short) = error else {
                    return Err(io::Error::other(error));
                };
                unsent.resize(start + short.required_size, 0);
            }
            Ok(Need::AnotherStep)
        }
        ConnectionState::TransmitTlsData(messages) => {
            messages.done();
            Ok(Need::AnotherStep)
        }
        // The client's first data may have arrived together with its last handshake message.
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record() {
                plaintext.extend_from_slice(record.map_err(io::Error::other)?.payload);
            }
            Ok(Need::AnotherStep)
        }
        ConnectionState::BlockedHandshake => Ok(Need::Input),
        ConnectionState::WriteTraffic(_) => Ok(Need::Nothing),
        _ => Err(ErrorKind::UnexpectedEof.into()),
    };
    (discard, need())
}
