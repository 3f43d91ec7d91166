//! One reader's connection. It opens with a *greeting*, which has the client's format versions and its
//! token, and then carries one call after another.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::access::Right;
use shoal_protocol::frames::{self, MAGIC, Malformed, PREFIX_BYTES, TLS_PREAMBLE};
use shoal_protocol::reads::{MAX_REQUEST_BYTES, Reply, Request};
use shoal_protocol::version::{UNCONFIRMED_MAPS, Versions};

use super::call::{Call, REQUEST_TIMEOUT};
use super::shared::Shared;
use super::stream::Stream;
use crate::keys::Shown;

/// A client has this long in all to finish its TLS handshake and to show its token.
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that has been idle for this long is closed. Its client reconnects when it needs to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The largest head of a request. It is enough for one that names every partition.
const MAX_HEAD_BYTES: usize = 256 << 10;
/// How much is read and dropped from a client that is turned away.
const MAX_DISCARDED_BYTES: usize = 4 << 20;

/// Serves a client until it leaves.
pub async fn run(shared: &Shared, stream: Stream) -> io::Result<()> {
    let (mut stream, versions) = greet(shared, stream).await?;
    loop {
        let until = Instant::now() + REQUEST_TIMEOUT;
        let mut prefix = [0; PREFIX_BYTES];
        stream.read_exact(&mut prefix, until).await?;
        let (head_bytes, body_bytes) = frames::lengths(prefix, MAX_HEAD_BYTES, MAX_REQUEST_BYTES)?;
        let mut head = vec![0; head_bytes];
        stream.read_exact(&mut head, until).await?;
        match frames::head(&head)? {
            Request::Read(read) => Call::new(shared, &mut stream, &read).answer(body_bytes).await?,
            Request::Map(..) if body_bytes > 0 => return Err(Malformed("a needless body").into()),
            Request::Map(name, history) => {
                let reply = match shared.graphs.find_map(&name, history).await {
                    // An older client takes the first map that it gets. This one is late, so the
                    // client has had time to get a confirmed one from another server.
                    Reply::Unconfirmed(it) if versions.newest < UNCONFIRMED_MAPS => {
                        Reply::Map(it.map)
                    }
                    reply => reply,
                };
                send(&mut stream, &reply, until).await?;
            }
        }
        drop(head);
        tokio::select! {
            biased;
            ready = tokio::time::timeout(IDLE_TIMEOUT, stream.idle()) => ready??,
            () = shared.admission.eviction() => return Ok(()),
        }
    }
}

/// Makes the TLS handshake if the client asks for one, and checks its version and its token.
async fn greet(shared: &Shared, mut stream: Stream) -> io::Result<(Stream, Versions)> {
    let mut is_private = stream.is_local();
    let until = Instant::now() + GREETING_TIMEOUT;
    let mut opening = [0; MAGIC.len() + 1];
    stream.read_exact(&mut opening, until).await?;
    if opening == TLS_PREAMBLE {
        let no_keys = || io::Error::other("TLS, but this server has no keys");
        (stream, is_private) =
            (stream.into_tls(shared.keys.reads_tls().ok_or_else(no_keys)?)?, true);
        stream.read_exact(&mut opening, until).await?;
    }
    let [magic @ .., oldest] = opening;
    if magic != MAGIC {
        return Err(Malformed("no greeting").into());
    }
    let mut newest = [0];
    stream.read_exact(&mut newest, until).await?;
    let (theirs, own) = (Versions { oldest, newest: newest[0] }, Versions::own());
    let refusal = if theirs.overlaps(own) {
        let mut length = [0];
        stream.read_exact(&mut length, until).await?;
        let mut token = vec![0; length[0].into()];
        stream.read_exact(&mut token, until).await?;
        let shown = if is_private { Shown::Token(&token) } else { Shown::InTheClear };
        match shared.keys.admit(shown, Right::Read) {
            Ok(()) => return Ok((stream, theirs)),
            Err(why) => Reply::Unauthorized(why.to_string()),
        }
    } else {
        Reply::Rejected(format!(
            "the client supports {theirs} and the server {own}: upgrade the older one"
        ))
    };
    send(&mut stream, &refusal, until).await?;
    // Closing with the client's request unread would reset the connection, and the client would never
    // see why it was refused.
    let (mut discarded, mut ignored) = (0, vec![0; 4096]);
    while discarded < MAX_DISCARDED_BYTES {
        discarded += stream.read(&mut ignored, until).await?;
    }
    Err(io::ErrorKind::PermissionDenied.into())
}

async fn send(stream: &mut Stream, reply: &Reply, until: Instant) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&mut &out[..], until).await
}
