//! Keeping the mirror fed.
//!
//! A mirror stays with one member, drawn at random, for as long as that one answers promptly and has
//! lately heard from a majority. When an answer is late the mirror asks the next member as well, and
//! stays with whichever answers first. So a paused member delays its mirrors by a tenth of a second,
//! and no timeout has to tell a slow member from a dead one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::{IteratorRandom, SliceRandom};
use shoal_catalog::{Cursor, State};
use tokio::time::{sleep, timeout};

use super::member::HOLD;
use super::wire::{Feed, Request};
use super::{Mirror, Peers};

const HEDGE_AFTER: Duration = HOLD.saturating_mul(2);
/// How long the late members still have once all have been asked. Then all are asked afresh.
const GRACE: Duration = Duration::from_secs(1);
/// A member whose last confirmation is older may be cut off from the others.
const STALE: Duration = Duration::from_millis(400);
/// How many servers without a seat are asked where the seats are, once no member has answered.
const MAX_BYSTANDERS: usize = 2;

/// Feeds the mirror of the server at `own` for ever. `contacts` are asked when no known member answers.
pub(crate) async fn follow(mirror: Mirror, peers: Peers, own: String, contacts: Vec<String>) {
    let mut state = State::default();
    let (mut favourite, mut stale) = (Some(own), None);
    loop {
        let sources = sources(&mirror, &contacts, favourite.take(), stale.take());
        let Some((source, sent, feed)) =
            first_answer(&mirror, &peers, sources, state.cursor()).await
        else {
            sleep(HOLD).await;
            continue;
        };
        (favourite, stale) =
            if is_fresh(&feed) { (Some(source), None) } else { (None, Some(source)) };
        let whole = feed.update.is_some_and(|update| state.absorb(update));
        if whole && state.revision > mirror.state().revision {
            mirror.show(state.clone());
        }
        // The answer was made no earlier than `sent + held`, whatever the network did.
        if let Some((epoch, age)) = feed.confirmed
            && let Some(asked) = sent.checked_add(feed.held).and_then(|made| made.checked_sub(age))
        {
            mirror.confirm(epoch, asked.min(Instant::now()));
        }
    }
}

fn is_fresh(feed: &Feed) -> bool {
    feed.confirmed.is_some_and(|(_, age)| age < STALE)
}

/// Whom to ask, in order.
fn sources(
    mirror: &Mirror,
    contacts: &[String],
    favourite: Option<String>,
    stale: Option<String>,
) -> Vec<String> {
    let mut members = mirror.seats().borrow().members.clone();
    members.shuffle(&mut rand::rng());
    members
        .sort_by_key(|member| (Some(member) != favourite.as_ref(), Some(member) == stale.as_ref()));

    let map = mirror.map();
    let others = map.servers.values().chain(contacts).filter(|address| !members.contains(address));
    let others =
        BTreeSet::from_iter(others).into_iter().choose_multiple(&mut rand::rng(), MAX_BYSTANDERS);
    members.extend(others.into_iter().cloned().collect::<Vec<_>>());
    members
}

/// The first answer that brings an update, with who gave it and when it was asked for.
async fn first_answer(
    mirror: &Mirror,
    peers: &Peers,
    sources: Vec<String>,
    cursor: Cursor,
) -> Option<(String, Instant, Feed)> {
    let ask = |source: String| async move {
        let sent = Instant::now();
        let feed = peers.ask::<Feed>(&source, &Request::Feed(cursor)).await;
        let feed = feed.inspect_err(|error| tracing::debug!(%error, "no feed")).ok()?;
        mirror.hear_of(feed.seats.clone(), is_fresh(&feed));
        feed.update.is_some().then_some((source, sent, feed))
    };
    let mut calls = FuturesUnordered::new();
    for source in sources {
        calls.push(ask(source));
        if let Ok(Some(Some(answer))) = timeout(HEDGE_AFTER, calls.next()).await {
            return Some(answer);
        }
    }
    let late = calls.filter_map(std::future::ready);
    timeout(GRACE, std::pin::pin!(late).next()).await.ok()?
}
