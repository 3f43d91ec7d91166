//! The sending end of a mirror's stream of updates, which is a member or another mirror.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use parking_lot::Mutex;
use shoal_catalog::{Cursors, Layouts, States};

use super::moment::Moment;
use super::wire::{Confirmed, Feed, Newest, Seats};

/// A mirror is sent a message this often even if nothing has changed.
pub(super) const BEAT: Duration = Duration::from_millis(100);
/// The longest that a mirror's stream of updates lasts. This bounds what queues up for a paused mirror.
/// It also bounds the error from clock drift, since a stream's times are measured from its start.
const STREAM_LIFE: Duration = Duration::from_secs(5);
const KEPT_LAYOUTS: usize = 32;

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

/// A server's streams. They share the last few layouts that any of them has sent, so that even a stream's first
/// message has only differences. Mirrors change streams most often just when the roster changes, and sending all of it to
/// each would cost the square of the servers.
#[derive(Clone, Default)]
pub(super) struct Streams(Arc<Mutex<VecDeque<Layouts>>>);

impl Streams {
    /// The messages for a mirror at `cursors`. `next` waits until the mirror is due another.
    pub fn open<F: Future<Output = Offer>, N: FnMut(Cursors) -> F>(
        &self,
        cursors: Cursors,
        next: N,
    ) -> impl Stream<Item = Feed> + use<F, N> {
        let (arrived, all) = (Moment::now(), self.clone());
        let known = self.0.lock().iter().rfind(|it| it.are_those_of(&cursors)).cloned();
        futures::stream::unfold(Some((cursors, known, next, all)), move |going_on| async move {
            let (cursors, known, mut next, all) =
                going_on.filter(|_| arrived.elapsed() < STREAM_LIFE)?;
            let Offer { seats, states, round } = next(cursors.clone()).await;
            let mut update = states.as_ref().and_then(|states| states.updates_for(&cursors));
            if let Some((update, known)) = update.as_mut().zip(known) {
                update.leave_out(&known);
            }
            let sent = states.map(|it| it.layouts()).inspect(|it| all.remember(it));
            let going_on = update.as_ref().map(|it| (it.advance(&cursors), sent, next, all));
            let confirmed = round.map(|round| Confirmed::new(round, arrived));
            Some((Feed { seats, update, confirmed }, going_on))
        })
    }

    fn remember(&self, layouts: &Layouts) {
        let mut sent = self.0.lock();
        if sent.back().is_none_or(|last| last.versions().ne(layouts.versions())) {
            sent.push_back(layouts.clone());
        }
        while sent.len() * (1 + layouts.graphs.len()) > KEPT_LAYOUTS {
            sent.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use shoal_catalog::{Catalog, ClusterId, Command, Entry};

    use super::super::wire;
    use super::*;

    #[tokio::test]
    async fn a_mirror_that_changes_streams_is_sent_only_the_servers_that_have_changed() {
        let addresses = Vec::from_iter((0..500).map(|id| format!("graph{id}:1")));
        let (mut catalog, (elapsed, retention)) = (Catalog::default(), Default::default());
        let commands = vec![Command::Found { cluster: ClusterId(1), addresses }];
        catalog.apply(&Entry { elapsed, retention, leader: 1, commands });
        let mut states = States { root: catalog.state().clone().into(), ..States::default() };
        let (streams, mut mirror, mut sizes) = (Streams::default(), States::default(), Vec::new());
        for _ in 0..2 {
            let offer = Offer { states: Some(Arc::new(states.clone())), ..Offer::default() };
            let stream = streams.open(mirror.cursors(), |_| std::future::ready(offer.clone()));
            let update = std::pin::pin!(stream).next().await.unwrap().update.unwrap();
            sizes.push(wire::encode(&update).len());
            assert!(mirror.absorb(update) && mirror.root.layout == states.root.layout);

            let layout = Arc::make_mut(&mut Arc::make_mut(&mut states.root).layout);
            layout.servers.first_entry().unwrap().get_mut().short_of_space = true;
            layout.version += 1;
        }
        assert!(20 * sizes[1] < sizes[0], "{sizes:?}");
    }
}
