//! The sending end of a mirror's stream of updates, which is a member or another mirror.

use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use shoal_catalog::{Cursors, States};

use super::moment::Moment;
use super::wire::{Confirmed, Feed, Newest, Seats};

/// A mirror is sent a message this often even if nothing has changed.
pub(super) const BEAT: Duration = Duration::from_millis(100);
/// The longest that a mirror's stream of updates lasts. This bounds what queues up for a paused mirror.
/// It also bounds the error from clock drift, since a stream's times are measured from its start.
const STREAM_LIFE: Duration = Duration::from_secs(5);

/// What a server has for the mirrors that it feeds.
#[derive(Clone, Default)]
pub(super) struct Offer {
    pub seats: Seats,
    /// `None` ends the stream.
    pub states: Option<Arc<States>>,
    /// The latest confirmation by a majority, and when it was asked for at the latest, by this server's clock.
    /// The time that it has spent on its way here thus counts towards the receiver's lag.
    pub round: Option<(Newest, Moment)>,
}

/// The messages for a mirror at `cursors`. `next` waits until the mirror is due another.
pub(super) fn stream<F: Future<Output = Offer>, N: FnMut(Cursors) -> F>(
    cursors: Cursors,
    next: N,
) -> impl Stream<Item = Feed> + use<F, N> {
    let arrived = Moment::now();
    futures::stream::unfold(Some((cursors, None, next)), move |going_on| async move {
        let (cursors, known, mut next): (_, Option<Arc<States>>, _) =
            going_on.filter(|_| arrived.elapsed() < STREAM_LIFE)?;
        let Offer { seats, states, round } = next(cursors.clone()).await;
        let mut update = states.as_ref().and_then(|states| states.updates_for(&cursors));
        if let Some((update, known)) = update.as_mut().zip(known) {
            update.leave_out(&known);
        }
        let going_on = update.as_ref().map(|update| (update.advance(&cursors), states, next));
        let confirmed = round.map(|round| Confirmed::new(round, arrived));
        Some((Feed { seats, update, confirmed }, going_on))
    })
}
