//! A reader's connection under TLS.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};

use rustls::ServerConnection;

use super::connection::Stream;

/// More than a chunk of rows, so that each goes out in one call to the system.
const SEND_BYTES: usize = 512 << 10;
const RECEIVE_BYTES: usize = 64 << 10;

pub struct Encrypted {
    session: ServerConnection,
    socket: BufReader<TcpStream>,
}

impl Encrypted {
    pub fn new(mut session: ServerConnection, socket: TcpStream) -> Self {
        session.set_buffer_limit(Some(SEND_BYTES));
        Self { session, socket: BufReader::with_capacity(RECEIVE_BYTES, socket) }
    }
}

impl Stream for Encrypted {
    const IS_PRIVATE: bool = true;

    fn prepare(&self) -> io::Result<()> {
        self.socket.get_ref().prepare()
    }
}

impl Read for Encrypted {
    /// Waits for the socket at most once, and is "interrupted" if that brought no whole record. A
    /// client that drips bytes thus cannot keep its caller from looking at the clock.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.session.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.session.read_tls(&mut self.socket)?;
                self.session.process_new_packets().map_err(io::Error::other)?;
                Err(ErrorKind::Interrupted.into())
            }
            read => read,
        }
    }
}

impl Write for Encrypted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = self.session.writer().write(bytes)?;
        self.flush().map(|()| taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.session.wants_write() {
            match self.session.write_tls(self.socket.get_mut()) {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}

impl AsFd for Encrypted {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.get_ref().as_fd()
    }
}
