//! Finishes an [erasure](super::erasing) whose gateway has stopped between two steps, as when it died or its caller gave up.
//!
//! The catalog has the order from the first step on. Once no step has been taken for a while, the servers take over one
//! after another. Each traces the edges anew, and the replicas pass over those that are hidden.

use std::time::Duration;

use shoal_catalog::{ErasureOrder, State};
use shoal_protocol::Error;
use tokio::time::{Instant, timeout};

use super::Gateway;

/// Each server takes over this much later than the one before it.
const TURN: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(600);

impl Gateway {
    /// This server's number among those that are available, from one.
    pub(super) fn place_in_line(&self, state: &State) -> u32 {
        let me = self.ports().me.server;
        1 + state.layout.roster().filter(|(id, it)| it.is_available() && *id < me).count() as u32
    }

    /// Waits for as long as another gateway is erasing all the nodes of an order, and keeps taking steps.
    pub(super) async fn await_others(&self, order: &ErasureOrder) {
        self.await_halt(TURN, |it| it.layout.is_erasing(order)).await;
    }

    /// Waits until no erasure has taken a step for a `pause`, and returns true, or until nothing `is_left`.
    async fn await_halt(&self, pause: Duration, is_left: impl Fn(&State) -> bool + Sync) -> bool {
        let stepped = |state: &State| state.layout.erasures.as_ref().map(|it| it.stepped);
        let mut state = self.ports().state();
        while is_left(&state) {
            let last = stepped(&state);
            let moved = self.ports().state_where(|it| !is_left(it) || stepped(it) != last);
            let Ok(later) = timeout(pause, moved).await else { return true };
            state = later;
        }
        false
    }

    /// Takes over the erasures that have stopped, for ever.
    pub(crate) async fn finish_erasures(&self) {
        let has_any = |state: &State| !state.layout.unfinished_erasures().is_empty();
        loop {
            let state = self.ports().state_where(has_any).await;
            if self.await_halt(TURN * self.place_in_line(&state), has_any).await {
                for order in self.ports().state().layout.unfinished_erasures() {
                    if let Err(error) = Box::pin(self.finish(&order.key)).await {
                        tracing::warn!(%error, "cannot finish an erasure yet");
                    }
                }
            }
        }
    }

    async fn finish(&self, key: &str) -> Result<(), Error> {
        let deadline = Instant::now() + TIMEOUT;
        let mut losses = super::losses::Losses::default();
        loop {
            let (began, schema) = (Instant::now(), self.schema(true, deadline).await?);
            // The ids are those of this very state, so an erasure that takes one of them later is noticed.
            let state = self.ports().state();
            let mut orders = state.layout.unfinished_erasures().iter();
            let Some(order) = orders.find(|it| it.key == key) else { return Ok(()) };
            if self.try_to_erase((order, &mut true), (schema, &state), deadline).await?.is_some() {
                return Ok(());
            }
            losses.note(began, deadline)?;
        }
    }
}
