//! Gives an [erasure](super::erasing) one owner, and finishes one whose owner has stopped, as when it died or its caller gave up.
//!
//! A gateway works on an erasure only while it has the catalog's lease on it. The catalog has the order from the first step on,
//! and any server that finds one without an owner takes it over. That traces the edges anew, and the replicas pass over those
//! that are hidden.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, ErasureOrder, Notice, Owner, State};
use shoal_protocol::Error;
use shoal_protocol::version::Level;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::Gateway;
use super::erasing::Spares;
use crate::catalog::ProposeError;
use crate::replicas::Replicas;

/// Each server looks for an erasure without an owner this much later than the one before it. An owner renews its lease as often.
const TURN: Duration = Duration::from_secs(5);
/// An erasure that has been taken over has no caller, and so no deadline to speak of.
const FOR_EVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// Gives up a lease when it is dropped.
struct Release(Arc<Replicas>, Notice);

impl Drop for Release {
    fn drop(&mut self) {
        let (replicas, command) = (self.0.clone(), Command::Erasing(self.1.clone()));
        let release =
            async move { replicas.ports().catalog.propose(command, Instant::now() + TURN).await };
        drop(tokio::runtime::Handle::try_current().map(|it| it.spawn(release)));
    }
}

impl Gateway {
    /// This server's number among those that are available, from one.
    pub(super) fn place_in_line(&self, state: &State) -> u32 {
        let me = self.ports().me.server;
        1 + state.layout.roster().filter(|(id, it)| it.is_available() && *id < me).count() as u32
    }

    /// Waits until an erasure has no other owner, and then does some `work` on it. It gives `None` if another took it meanwhile.
    pub(super) async fn as_owner<T>(
        &self,
        order: &ErasureOrder,
        work: impl Future<Output = Result<T, Error>>,
        deadline: Instant,
    ) -> Result<Option<T>, Error> {
        if !self.ports().state().layout.has(Level::OWNED_ERASURES) {
            let _ =
                timeout_at(deadline, self.await_halt(TURN, |it| it.layout.is_erasing(order))).await;
            return work.await.map(Some);
        }
        let owner = Owner { run: self.ports().me, nonce: rand::random() };
        let own = async |deadline| {
            let command = Command::Erasing(Notice::Own(order.contents, owner));
            self.ports().catalog.propose(command, deadline).await
        };
        let _release = Release(self.replicas.clone(), Notice::Release(order.contents, owner));
        while let Err(error) = own(deadline).await {
            let ProposeError::Refused(_) = error else {
                return Err(Error::unavailable(format!("nothing was erased: {error}")));
            };
            let is_free = |it: &State| it.layout.owner_of(order.contents, it.now).is_none();
            let waiting =
                async { tokio::join!(sleep(super::RETRY), self.ports().state_where(is_free)) };
            let cause = "another call is still erasing these nodes";
            let late = |_| Error::change_in_doubt(cause, "Erase the same nodes again");
            timeout_at(deadline, waiting).await.map_err(late)?;
        }
        let keep = async {
            loop {
                sleep(TURN).await;
                if let Err(ProposeError::Refused(_)) = own(Instant::now() + TURN).await {
                    return Ok(None);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome.map(Some),
            lost = keep => lost,
        }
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
        let orphans = |state: &State| {
            let orders = state.layout.unfinished_erasures().iter();
            let orphans =
                orders.filter(|it| state.layout.owner_of(it.contents, state.now).is_none());
            Vec::from_iter(orphans.cloned())
        };
        let has_any = |state: &State| !orphans(state).is_empty();
        loop {
            let state = self.ports().state_where(has_any).await;
            if self.await_halt(TURN * self.place_in_line(&state), has_any).await {
                for order in orphans(&self.ports().state()) {
                    let deadline = Instant::now() + FOR_EVER;
                    let finishing = Box::pin(self.finish(&order.key, deadline));
                    if let Err(error) = self.as_owner(&order, finishing, deadline).await {
                        tracing::warn!(%error, "cannot finish an erasure yet");
                    }
                }
            }
        }
    }

    async fn finish(&self, key: &str, deadline: Instant) -> Result<(), Error> {
        loop {
            let schema = self.schema(true, deadline).await?;
            // The ids are those of this very state, so an erasure that takes one of them later is noticed.
            let state = self.ports().state();
            let mut orders = state.layout.unfinished_erasures().iter();
            let Some(order) = orders.find(|it| it.key == key) else { return Ok(()) };
            tracing::info!(nodes = order.ids.len(), "taking over an erasure");
            let mut has_hidden = true;
            let task = (order, Spares::Nothing, &mut has_hidden);
            if self.try_to_erase(task, (schema, &state), deadline).await?.is_some() {
                return Ok(());
            }
        }
    }
}
