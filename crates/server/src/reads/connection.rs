//! The connection of a reader that has shown its token. It carries one call after another.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::frames::{self, Malformed, PREFIX_BYTES};
use shoal_protocol::reads::{MAX_HEAD_BYTES, MAX_REQUEST_BYTES, Reply, Request};

use super::call::{Call, REQUEST_TIMEOUT};
use super::shared::Shared;
use super::stream::Stream;

/// A connection that has been idle for this long is closed. Its client reconnects when it needs to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Serves a client until it leaves.
pub async fn run(shared: &Shared, mut stream: Stream) -> io::Result<()> {
    loop {
        let until = Instant::now() + REQUEST_TIMEOUT;
        let mut prefix = [0; PREFIX_BYTES];
        stream.read_exact(&mut prefix, until).await?;
        let (head_bytes, body_bytes) = frames::lengths(prefix, MAX_HEAD_BYTES, MAX_REQUEST_BYTES)?;
        let reserved = shared.admission.head(head_bytes, until).await.map_err(io::Error::other)?;
        let mut head = vec![0; head_bytes];
        stream.read_exact(&mut head, until).await?;
        match frames::head(&head)? {
            Request::Read(read) => {
                Call::new(shared, &mut stream, &read).answer(body_bytes).await?;
            }
            Request::Map(..) if body_bytes > 0 => return Err(Malformed("a needless body").into()),
            Request::Map(name, history) => {
                let reply = shared.graphs.find_map(&name, history).await;
                send(&mut stream, &reply, until).await?;
            }
        }
        drop((head, reserved));
        tokio::select! {
            biased;
            ready = tokio::time::timeout(IDLE_TIMEOUT, stream.idle()) => ready??,
            () = shared.admission.eviction() => return Ok(()),
        }
    }
}

async fn send(stream: &mut Stream, reply: &Reply, until: Instant) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&mut &out[..], until).await
}
