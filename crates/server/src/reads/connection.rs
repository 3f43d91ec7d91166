//! The connection of a reader that has shown its token. It carries one call after another.

use std::io;
use std::time::{Duration, Instant};

use futures::future::join;
use shoal_protocol::Priority;
use shoal_protocol::frames::{self, Malformed, PREFIX_BYTES};
use shoal_protocol::reads::{MAX_HEAD_BYTES, MAX_REQUEST_BYTES, Reply, Request, UnconfirmedMap};
use shoal_protocol::turns::{STANDING_EVERY, Standing, Terms};
use shoal_scheduler::Ended;

use super::call::{Call, REQUEST_TIMEOUT};
use super::connections::Idle;
use super::older;
use super::shared::Shared;
use super::stream::Stream;

/// A connection that has been idle for this long is closed. Its client reconnects when it needs to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// A new connection is not closed for another during this time, in which its first request may be on its way.
const FIRST_REQUEST_GRACE: Duration = Duration::from_millis(500);
const LONGEST_TURN: Duration = Duration::from_secs(20);
/// A client that should show that it is alive is taken to be frozen after this long.
const FROZEN_AFTER: Duration = STANDING_EVERY.saturating_mul(3);

/// Serves a client in the `pool` of a priority, until it leaves. If it has another priority, that is returned.
/// `new` marks the connection as idle until its first request.
pub async fn run(
    shared: &Shared,
    stream: &mut Stream,
    pool: Priority,
    mut new: Option<Idle>,
) -> io::Result<Option<Priority>> {
    let grant = stream.grant.clone();
    let denial = |graph| {
        let why = grant.cover(|| shared.graphs.name_of(graph)).err()?;
        Some(Reply::Unauthorized(why.to_string()))
    };
    let mut reads = u32::from(new.is_none());
    loop {
        let patience = if new.is_some() { REQUEST_TIMEOUT } else { IDLE_TIMEOUT };
        let new = new.take();
        let eviction = async {
            match new {
                Some(new) => {
                    drop(join(new.eviction(), tokio::time::sleep(FIRST_REQUEST_GRACE)).await)
                }
                None => drop(shared.connections.idle(reads).eviction().await),
            }
        };
        tokio::select! {
            biased;
            ready = tokio::time::timeout(patience, stream.idle()) => ready??,
            () = eviction => return Ok(None),
        }
        let until = Instant::now() + REQUEST_TIMEOUT;
        let (request, body_bytes, reserved) = receive(shared, stream, until).await?;
        match request {
            Request::Read(mut read) => {
                let priority = grant.priority(read.urgency.priority);
                read.urgency.priority = Some(priority);
                crate::priority::note_call(priority);
                let mut call = Call::new(shared, stream, &read);
                if let Some(denial) = denial(read.graph) {
                    call.receive(&mut Vec::new(), body_bytes, false).await?;
                    drop(call);
                    return send(stream, &denial, until).await.map(|()| None);
                }
                call.answer(body_bytes).await?;
                if priority != pool {
                    return Ok(Some(priority));
                }
                reads = reads.saturating_add(1);
            }
            _ if body_bytes > 0 => return Err(Malformed("a needless body").into()),
            Request::Map(name, history, level) => {
                let reply = shared.graphs.find_map(&name, history).await;
                let denial = match &reply {
                    Reply::Map(map) | Reply::Unconfirmed(UnconfirmedMap { map, .. }) => {
                        map.schema.as_ref().and_then(|schema| denial(schema.graph))
                    }
                    _ => None,
                };
                let Some(reply) = denial.or(older::answer_for(level, history.is_some(), reply))
                else {
                    let refusal = frames::rejection(older::REFUSAL);
                    return stream.write_all(&mut &refusal[..], until).await.map(|()| None);
                };
                send(stream, &reply, until).await?;
            }
            Request::Turn { timeout, priority, terms } => {
                drop(reserved);
                let batch = (timeout.min(IDLE_TIMEOUT), grant.priority(priority), terms);
                tokio::select! {
                    biased;
                    ended = give_turn(shared, stream, batch) => ended?,
                    _ = shared.connections.idle(reads.max(1)).eviction() => return Ok(None),
                }
                reads = reads.saturating_add(1);
            }
            Request::KeepTurn | Request::EndTurn(_) => return Err(Malformed("no turn").into()),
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
async fn give_turn(
    shared: &Shared,
    stream: &mut Stream,
    (timeout, priority, terms): (Duration, Priority, Option<Terms>),
) -> io::Result<()> {
    let turns = shared.turns.of(terms);
    let mut ticket = turns.ask(priority, terms);
    loop {
        if stream.is_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let standing = ticket.standing();
        send(stream, &Reply::Turn(standing), Instant::now() + STANDING_EVERY).await?;
        if matches!(standing, Standing::Given { .. }) {
            break;
        }
        if terms.is_some() {
            receive(shared, stream, Instant::now() + FROZEN_AFTER).await?;
        }
        tokio::time::timeout(STANDING_EVERY, ticket.given()).await.ok();
    }
    let (began, mut ticket) = (Instant::now(), Some(ticket));
    loop {
        // A trainer that is frozen, or has had all its time, holds up nobody. Its verdict still counts.
        let left = timeout.min(LONGEST_TURN).saturating_sub(began.elapsed());
        let patience = if terms.is_some() { left.min(FROZEN_AFTER) } else { left };
        if left.is_zero() || tokio::time::timeout(patience, stream.idle()).await.is_err() {
            ticket.take();
            tokio::time::timeout(IDLE_TIMEOUT, stream.idle()).await??;
        }
        match receive(shared, stream, Instant::now() + REQUEST_TIMEOUT).await? {
            (Request::KeepTurn, 0, _) => {}
            (Request::EndTurn(verdict), 0, _) => {
                let (shape, took) = (terms.map_or(0, |it| it.shape), began.elapsed());
                turns.learn(Ended { verdict, shape, took, timeout });
                return Ok(());
            }
            _ => return Err(Malformed("a call during a turn").into()),
        }
    }
}

async fn send(stream: &mut Stream, reply: &Reply, until: Instant) -> io::Result<()> {
    let mut out = Vec::new();
    frames::put(&mut out, reply, |_| ());
    stream.write_all(&mut &out[..], until).await
}
