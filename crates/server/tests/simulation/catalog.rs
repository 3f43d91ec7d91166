//! The real state machine, behind a simulated consensus that is sometimes unavailable but never
//! wrong.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_catalog::{Catalog, Command, Entry, Outcome, State, Verdict};
use shoal_protocol::Error;
use shoal_server::ports::{CatalogLink, ProposeError};
use shoal_types::Epoch;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::async_trait;

use crate::network::CATALOG;
use crate::world::{Process, World};

pub const RETENTION: Duration = Duration::from_secs(20);
const SPACING: Duration = Duration::from_millis(25);
const TICK: Duration = Duration::from_secs(1);

type Pick = fn(&Command) -> bool;

#[derive(Default)]
pub struct Consensus {
    catalog: Mutex<Catalog>,
    queue: Mutex<Vec<(Command, oneshot::Sender<Verdict>)>>,
    proposed: Notify,
    decided: Notify,
    /// While this is set there is no majority.
    pub is_away: Mutex<bool>,
    /// A script may set this in place of [`RETENTION`].
    pub retention: Mutex<Option<Duration>>,
    /// The commands that this picks stay on their way.
    holds: Mutex<Option<Pick>>,
    /// Every commit's verdict, in order.
    pub commits: Mutex<Vec<Verdict>>,
}

impl Consensus {
    pub fn hold(&self, holds: Pick) {
        *self.holds.lock() = Some(holds);
    }

    pub fn is_holding(&self) -> bool {
        self.holds.lock().is_some_and(|holds| self.queue.lock().iter().any(|(it, _)| holds(it)))
    }

    /// Changes the commands that are on their way.
    pub fn alter(&self, change: fn(&mut Command)) {
        self.queue.lock().iter_mut().for_each(|(command, _)| change(command));
    }

    /// Puts a catalog that has no cluster in place of this one.
    pub fn forget_all(&self) {
        *self.catalog.lock() = Catalog::default();
    }

    pub fn release(&self) {
        *self.holds.lock() = None;
        self.proposed.notify_one();
    }
}

impl World {
    pub fn state(&self) -> State {
        self.consensus.catalog.lock().state().clone()
    }

    pub async fn decide(&self, command: Command) -> Verdict {
        let (answer, verdict) = oneshot::channel();
        self.consensus.queue.lock().push((command, answer));
        self.consensus.proposed.notify_one();
        verdict.await.unwrap()
    }

    pub async fn run_catalog(self: Arc<Self>) {
        let consensus = &self.consensus;
        loop {
            let previous = Instant::now();
            sleep(SPACING).await;
            let _ = timeout(TICK, consensus.proposed.notified()).await;
            if *consensus.is_away.lock() {
                continue;
            }
            let holds = consensus.holds.lock().unwrap_or(|_| false);
            let (commands, answers): (Vec<_>, Vec<_>) =
                consensus.queue.lock().extract_if(.., |(command, _)| !holds(command)).unzip();
            let retention = consensus.retention.lock().unwrap_or(RETENTION);
            let entry = Entry { elapsed: previous.elapsed(), retention, leader: 0, commands };
            let verdicts = consensus.catalog.lock().apply(&entry);
            for ((command, verdict), answer) in entry.commands.iter().zip(verdicts).zip(answers) {
                self.witness(command, &verdict);
                let _ = answer.send(verdict);
            }
            consensus.decided.notify_waiters();
        }
    }
}

impl Process {
    pub async fn follow_catalog(self: Arc<Self>) {
        let mut state = State::default();
        loop {
            let (world, cursor) = (self.world.clone(), state.cursor());
            let poll = async move {
                if world.state().revision <= cursor.revision {
                    world.consensus.decided.notified().await;
                }
                Ok(world.state().update_for(cursor).unwrap())
            };
            // A silent member is dropped for another.
            if let Ok(Ok(update)) = timeout(3 * TICK, self.round_trip(CATALOG, poll)).await
                && state.absorb(update)
            {
                *self.mirror.lock() = Arc::new(state.clone());
                self.mirror_changed.notify_waiters();
            }
        }
    }
}

#[async_trait]
impl CatalogLink for Process {
    /// The simulated catalog runs on none of the servers.
    fn members(&self) -> Vec<String> {
        Vec::new()
    }

    fn state(&self) -> Arc<State> {
        self.mirror.lock().clone()
    }

    async fn state_after(&self, revision: u64) -> Arc<State> {
        while self.state().revision <= revision {
            self.mirror_changed.notified().await;
        }
        self.state()
    }

    /// Like the real proposer, it sends a command again while earlier copies may still be on their way.
    async fn propose(&self, command: Command, deadline: Instant) -> Result<Outcome, ProposeError> {
        let mut error = ProposeError::Unavailable("it has no majority".to_owned());
        while Instant::now() < deadline {
            if !*self.world.consensus.is_away.lock() {
                let (world, command) = (self.world.clone(), command.clone());
                let trip = self.round_trip(CATALOG, async move { Ok(world.decide(command).await) });
                if let Ok(Ok(verdict)) = timeout_at(deadline.min(Instant::now() + TICK), trip).await
                {
                    return verdict.map_err(ProposeError::Refused);
                }
                error = ProposeError::InDoubt("its leader is silent".to_owned());
            }
            let _ = timeout_at(deadline, sleep(2 * SPACING)).await;
        }
        Err(error)
    }

    async fn is_agreed(&self, _: &State) -> bool {
        true
    }

    async fn newest_epoch(&self, deadline: Instant) -> Result<Epoch, Error> {
        let world = self.world.clone();
        let ask = async move {
            let is_away = *world.consensus.is_away.lock();
            if is_away { Err("it has no majority".to_owned()) } else { Ok(world.state().newest()) }
        };
        let answer = timeout_at(deadline, self.round_trip(CATALOG, ask)).await;
        answer.unwrap_or(Err("it is silent".to_owned())).map_err(Error::unavailable)
    }
}
