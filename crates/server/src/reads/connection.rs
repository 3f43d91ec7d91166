//! The connection of a reader that has shown its token. It carries one call after another.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::frames::{self, Malformed, PREFIX_BYTES};
use shoal_protocol::reads::{MAX_HEAD_BYTES, MAX_REQUEST_BYTES, Reply, Request};
use shoal_protocol::turns::{STANDING_EVERY, Standing};

use super::call::{Call, REQUEST_TIMEOUT};
use super::connections::Idle;
use super::shared::Shared;
use super::stream::Stream;

/// A connection that has been idle for this long is closed. Its client reconnects when it needs to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A new connection is not closed for another during this time, in which its first request may be on its way.
const FIRST_REQUEST_GRACE: Duration = Duration::from_millis(500);
const LONGEST_TURN: Duration = Duration::from_secs(20);

/// Serves a client until it leaves. `new` marks the connection as idle until its first request.
pub async fn run(shared: &Shared, mut stream: Stream, new: Idle) -> io::Result<()> {
    let grace = tokio::time::sleep(FIRST_REQUEST_GRACE);
    tokio::select! {
        biased;
        ready = tokio::time::timeout(REQUEST_TIMEOUT, stream.idle()) => ready??,
        _ = futures::future::join(new.eviction(), grace) => return Ok(()),
    }
    let mut reads: u32 = 0;
    loop {
        let until = Instant::now() + REQUEST_TIMEOUT;
        let (request, body_bytes, reserved) = receive(shared, &mut stream, until).await?;
        match request {
            Request::Read(read) => {
                Call::new(shared, &mut stream, &read).answer(body_bytes).await?;
                reads = reads.saturating_add(1);
            }
            _ if body_bytes > 0 => return Err(Malformed("a needless body").into()),
            Request::Map(name, history) => {
                let reply = shared.graphs.find_map(&name, history).await;
                send(&mut stream, &reply, until).await?;
            }
            Request::Turn { timeout } => {
                drop(reserved);
                return tokio::select! {
                    biased;
                    ended = give_turn(shared, &mut stream, timeout) => ended,
                    _ = shared.connections.idle(reads.max(1)).eviction() => Ok(()),
                };
            }
            Request::EndTurn(_) => return Err(Malformed("the end of no turn").into()),
        }
        drop(reserved);
        tokio::select! {
            biased;
            ready = tokio::time::timeout(IDLE_TIMEOUT, stream.idle()) => ready??,
            _ = shared.connections.idle(reads).eviction() => return Ok(()),
        }
    }
}

/// Reads the head of a request. Also returns the length of its body, and the memory for the head.
async fn receive<'a>(
    shared: &'a Shared,
    stream: &mut Stream,
    until: Instant,
) -> io::Result<(Request, usize, impl Sized + use<'a>)> {
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix, until).await?;
    let (head_bytes, body_bytes) = frames::lengths(prefix, MAX_HEAD_BYTES, MAX_REQUEST_BYTES)?;
    let reserved = shared.admission.head(head_bytes, until).await.map_err(io::Error::other)?;
    let mut head = vec![0; head_bytes];
    stream.read_exact(&mut head, until).await?;
    Ok((frames::head(&head)?, body_bytes, reserved))
}

/// Queues a batch that has this timeout, and keeps its turn until it ends.
async fn give_turn(shared: &Shared, stream: &mut Stream, timeout: Duration) -> io::Result<()> {
    let mut ticket = shared.turns.ask();
    loop {
        if stream.is_closed() {
            return Ok(());
        }
        if shared.calls.enter().others == 0 {
            shared.turns.unblock();
        }
        let standing = ticket.standing();
        send(stream, &Reply::Turn(standing), Instant::now() + STANDING_EVERY).await?;
        if standing == Standing::Given {
            break;
        }
        tokio::time::timeout(STANDING_EVERY, ticket.given()).await.ok();
    }
    // A trainer that is frozen keeps its turn no longer than its batch may take.
    let until = Instant::now() + timeout.min(LONGEST_TURN);
    if let (Request::EndTurn(verdict), ..) = receive(shared, stream, until).await? {
        ticket.end(verdict);
    }
    Ok(())
}

async fn send(stream: &mut Stream, reply: &Reply, until: Instant) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&mut &out[..], until).await
}
