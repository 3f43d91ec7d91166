//! How a reader's connection opens: with a TLS handshake if the client asks for one, and then a
//! *greeting*, which has the client's format versions and its token.
//!
//! The client is still a [stranger](crate::rooms), so none of this runs on the read threads.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rustix::net::Shutdown;
use shoal_protocol::access::Right;
use shoal_protocol::frames::{self, MAGIC, Malformed, TLS_PREAMBLE};
use shoal_protocol::reads::{Pass, Reply};
use shoal_protocol::tls::TlsStream;
use shoal_protocol::version::Versions;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::socket::{Descriptor, Socket};
use super::stream::Transport;
use crate::keys::{Grant, Keys, Shown};
use crate::rooms::STRANGER_BYTES;

/// Checks a client's version and token, and returns its connection if it may read. The
/// `pass` of a Unix socket does as well as a token. The caller limits how long this takes.
pub async fn greet(
    keys: &Keys,
    pass: Option<Pass>,
    mut socket: Socket,
) -> io::Result<(Transport, Arc<Grant>)> {
    socket.allow(Some(STRANGER_BYTES));
    let (watched, mut is_private) = (socket.watched()?, socket.is_local());
    let mut stranger = Stranger { watched, transport: Transport::Plain(socket) };
    let mut opening = [0; MAGIC.len() + 1];
    stranger.read_exact(&mut opening).await?;
    if opening == TLS_PREAMBLE {
        (stranger, is_private) = (stranger.into_tls(keys)?, true);
        stranger.read_exact(&mut opening).await?;
    }
    let [magic @ .., oldest] = opening;
    if magic != MAGIC {
        return Err(Malformed("no greeting").into());
    }
    let (theirs, own) = (Versions { oldest, newest: stranger.byte().await? }, Versions::own());
    if !theirs.overlaps(own) {
        let why =
            format!("the client supports {theirs} and the server {own}: upgrade the older one");
        return stranger.refuse(&frames::rejection(&why)).await;
    }
    let mut token = vec![0; stranger.byte().await?.into()];
    stranger.read_exact(&mut token).await?;
    let shown = if is_private { Shown::Token(&token) } else { Shown::InTheClear };
    let redeemed = pass.and_then(|pass| keys.redeem(pass, &token));
    let grant = match redeemed.map_or_else(|| keys.admit(shown, Right::Read), Ok) {
        Ok(grant) => grant,
        Err(why) => {
            let mut frame = Vec::new();
            frames::put(&mut frame, &Reply::Unauthorized(why.to_string()), |_| ());
            return stranger.refuse(&frame).await;
        }
    };
    stranger.transport.socket_mut().allow(None);
    Ok((stranger.transport, grant))
}

struct Stranger {
    watched: AsyncFd<Arc<Descriptor>>,
    transport: Transport,
}

impl Stranger {
    fn into_tls(self, keys: &Keys) -> io::Result<Self> {
        let Transport::Plain(socket) = self.transport else { return Ok(self) };
        let no_keys = || io::Error::other("TLS, but this server has no keys");
        let tls = TlsStream::accept(socket, keys.reads_tls().ok_or_else(no_keys)?)?;
        Ok(Self { transport: Transport::Tls(Box::new(tls)), ..self })
    }

    async fn byte(&mut self) -> io::Result<u8> {
        let mut byte = [0];
        self.read_exact(&mut byte).await.map(|()| byte[0])
    }

    async fn read_exact(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let bytes = self.retry(Interest::READABLE, |transport| transport.read(buffer)).await?;
            buffer = &mut buffer[bytes..];
        }
        Ok(())
    }

    /// Tells the client why it may not read, and always fails.
    async fn refuse<T>(mut self, mut frame: &[u8]) -> io::Result<T> {
        self.retry(Interest::WRITABLE, |transport| transport.write_all(&mut frame)).await?;
        rustix::net::shutdown(self.watched.get_ref(), Shutdown::Write)?;
        // Closing now, with the client's request unread, would reset the connection, and the client
        // would never see why it was refused.
        loop {
            let mut event = self.watched.readable().await?;
            if event.ready().is_read_closed() {
                return Err(ErrorKind::PermissionDenied.into());
            }
            event.clear_ready();
        }
    }

    /// Repeats `attempt` whenever the socket is ready, until it no longer would block.
    async fn retry<T>(
        &mut self,
        interest: Interest,
        mut attempt: impl FnMut(&mut Transport) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match attempt(&mut self.transport) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            let wants_write = self.transport.wants_write();
            let interest = if wants_write { interest | Interest::WRITABLE } else { interest };
            self.watched.ready(interest).await?.clear_ready();
        }
    }
}
