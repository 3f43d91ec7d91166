//! Room for the large replies of gRPC's reads.
//!
//! Such a call reserves its reply's memory before it samples, and waits while other replies have it. The only
//! connection that is closed for it is one that has stopped taking its own large replies.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_protocol::{Error, Priority};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Place, Room};

/// A reply is sent in pieces of this size. A connection has stopped reading once it has taken none for this long.
const PIECE_BYTES: usize = 64 << 10;
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// A reply of up to this size never waits behind a larger one.
const MODEST_BYTES: usize = 4 << 20;

/// A room's three shares for replies, each with its size: for those of high priority, for modest ones, and for the rest.
pub(super) struct Replies([(Arc<Semaphore>, u32); 3]);

impl Replies {
    pub fn new(room_bytes: u32) -> Self {
        let sizes = [room_bytes / 2, room_bytes / 4, room_bytes];
        Self(sizes.map(|bytes| (Semaphore::new(bytes as usize).into(), bytes)))
    }
}

/// What one call has reserved for its reply, which at first is nothing.
pub(crate) struct Reservation {
    place: Arc<Place>,
    held: Mutex<Option<OwnedSemaphorePermit>>,
}

impl Reservation {
    pub fn new(place: Arc<Place>) -> Arc<Self> {
        Arc::new(Self { place, held: Mutex::default() })
    }

    /// Waits until the reply may have this many bytes. One that is larger than its whole share goes alone.
    pub async fn grow_to(
        &self,
        bytes: usize,
        priority: Priority,
        deadline: Instant,
    ) -> Result<(), Error> {
        let room = self.place.room();
        *self.held.lock() = None;
        let share =
            if priority == Priority::High { 0 } else { 1 + usize::from(bytes > MODEST_BYTES) };
        let (free, share_bytes) = &room.replies.0[share];
        let wait = async {
            // One call of each connection waits at a time, so that connections take turns.
            let _first = self.place.reply_lines[share].lock().await;
            let bytes = bytes.min(*share_bytes as usize) as u32;
            tokio::select! {
                biased;
                permit = free.clone().acquire_many_owned(bytes) => permit.ok(),
                () = room.close_stalled() => None,
            }
        };
        let full = "this server has too many large replies to send: try again, or ask for less";
        let permit = timeout_at(deadline, wait).await.ok().flatten();
        *self.held.lock() = Some(permit.ok_or_else(|| Error::unavailable(full))?);
        Ok(())
    }

    /// The pieces of a reply for which room was reserved. The room is free once the last of them has been sent.
    pub fn pieces(&self, reply: &Bytes) -> Option<impl Iterator<Item = Bytes> + use<>> {
        let mut permit = self.held.lock().take()?;
        drop(permit.split(permit.num_permits().saturating_sub(reply.len())));
        let place = self.place.clone();
        place.note_taking(1);
        let sending = Sending { reply: reply.clone(), place: place.clone(), _permit: permit };
        let mut rest = Bytes::from_owner(sending);
        Some(std::iter::from_fn(move || {
            place.note_taking(0);
            (!rest.is_empty()).then(|| rest.split_to(rest.len().min(PIECE_BYTES)))
        }))
    }
}

struct Sending {
    reply: Bytes,
    place: Arc<Place>,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Sending {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for Sending {
    fn drop(&mut self) {
        self.place.note_taking(-1);
    }
}

impl Place {
    /// Notes a change in how many large replies it has yet to take, or with zero that it has taken a piece.
    fn note_taking(&self, more: isize) {
        let own = &mut self.room.state.lock().occupants[self.key];
        if more == 0 || own.large_replies == 0 {
            own.took_piece = Instant::now();
        }
        own.large_replies += more;
    }
}

impl Room {
    /// Keeps closing the connections that hold large replies and take none of them.
    async fn close_stalled(&self) {
        loop {
            sleep(STALLED_AFTER / 8).await;
            let mut state = self.state.lock();
            let holders = state.occupants.iter().filter(|(_, it)| it.large_replies > 0);
            let stalled = holders.filter(|(_, it)| it.took_piece.elapsed() >= STALLED_AFTER);
            for key in Vec::from_iter(stalled.map(|(key, _)| key)) {
                state.close(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Kind, ROOM_BYTES};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_reply_waits_for_a_slow_reader_and_closes_only_one_that_has_stopped() {
        let (room, reply) =
            (Room::new(Kind::Readers, 0), Bytes::from(vec![0; ROOM_BYTES.0 as usize]));
        let (holder, next) = (Arc::new(room.enter()), Reservation::new(room.enter().into()));
        let (first, soon) =
            (Reservation::new(holder.clone()), || Instant::now() + 5 * STALLED_AFTER);
        first.grow_to(4 * reply.len(), Priority::Low, soon()).await.unwrap();
        let mut pieces = first.pieces(&reply).unwrap();
        next.grow_to(MODEST_BYTES, Priority::Low, soon()).await.unwrap();
        next.grow_to(reply.len(), Priority::High, soon()).await.unwrap();
        let read_slowly = async {
            while pieces.next().is_some() {
                sleep(STALLED_AFTER / 2).await;
            }
        };
        tokio::select! {
            waited = next.grow_to(reply.len(), Priority::Low, soon()) => assert!(waited.is_err() && !holder.is_closed()),
            () = read_slowly => panic!("the reply has ended"),
        }
        let close = async {
            holder.must_close().await;
            drop(pieces);
        };
        tokio::join!(next.grow_to(reply.len(), Priority::Low, soon()), close).0.unwrap();
    }
}
