//! What the parts of one server's end of the group share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::answer::PartialSnapshot;
use crate::seal::{Seal, Sighting};
use crate::store::{Machine, Store};
use crate::timing::QUESTION_CALL;
use crate::types::{Ballot, LogId, MemberId, Raft};
use crate::wire::{self, Enlistment, Request, Response, Testimony};
use crate::{Config, Error, LogIndex, Standing, Status, Transport, Waiting};

/// A leader's request to enlist, and where to send the answer.
pub type Summons = (Enlistment, oneshot::Sender<Response>);

pub struct Member {
    pub config: Config,
    pub store: Store,
    pub machine: Arc<tokio::sync::Mutex<Machine>>,
    pub status: watch::Sender<Status>,
    pub summons: mpsc::Sender<Summons>,
    /// Held during a change of seats.
    pub seating: tokio::sync::Mutex<()>,
    pub memory: Mutex<Memory>,
    transport: Box<dyn Transport>,
    chance: Mutex<SmallRng>,
    life: u64,
}

/// What a member knows only until its process ends.
#[derive(Default)]
pub struct Memory {
    /// The disk has been read, so there is something to tell the others.
    pub loaded: bool,
    /// The best log that this member may once have held. `None` until it has found out.
    pub floor: Option<LogId>,
    /// The floor, if every voter was running on a copy of its disk when this member started.
    pub put_back_to: Option<LogId>,
    /// Its state machine has reached the floor.
    pub caught_up: bool,
    pub raft: Option<Raft>,
    /// The seal kept for each asker.
    pub seals: BTreeMap<MemberId, Seal>,
    /// The last seal seen from each peer.
    pub sightings: BTreeMap<MemberId, (Seal, Sighting<Option<Ballot>>)>,
    /// Members at whose address somebody else answers.
    pub vanished: BTreeSet<MemberId>,
    /// The last member to call. It may be the only one that an old disk has no address for.
    pub caller: Option<String>,
    pub partial_snapshot: Option<PartialSnapshot>,
}

impl Member {
    pub fn new(
        config: Config,
        store: Store,
        transport: impl Transport,
        machine: Machine,
        summons: mpsc::Sender<Summons>,
    ) -> Self {
        let mut chance = SmallRng::seed_from_u64(config.seed);
        let standing = Standing::Waiting(Waiting::CatchingUp);
        let status =
            Status { standing, leader: None, term: 0, seats: vec![], applied: LogIndex(0) };
        Self {
            config,
            store,
            machine: Arc::new(machine.into()),
            status: watch::Sender::new(status),
            summons,
            seating: tokio::sync::Mutex::default(),
            memory: Mutex::default(),
            transport: Box::new(transport),
            life: chance.random(),
            chance: Mutex::new(chance),
        }
    }

    pub fn random(&self) -> u64 {
        self.chance.lock().random()
    }

    /// Raft if it is running, or else why not.
    pub fn raft(&self) -> Result<Raft, Error> {
        let raft = self.memory.lock().raft.clone();
        raft.ok_or_else(|| match &self.status.borrow().standing {
            Standing::Waiting(why) => Error::Waiting(why.clone()),
            _ => Error::NotLeader { leader: None },
        })
    }

    /// What this member remembers, if it is one.
    pub fn testimony(&self) -> Option<Testimony> {
        let contents = self.store.contents();
        let identity = contents.identity.as_ref()?;
        Some(Testimony {
            member: identity.member,
            life: self.life,
            doubtful: identity.birthmark != self.store.birthmark(),
            charter: identity.charter.clone()?,
            vote: contents.vote,
            last_log_id: contents.last_log_id(),
            membership: contents.membership(),
        })
    }

    pub async fn call(
        &self,
        address: &str,
        request: &Request,
        limit: impl FnOnce(usize) -> Duration,
    ) -> Result<Response, String> {
        let request = wire::encode(request);
        let limit = limit(request.len());
        let response = timeout(limit, self.transport.call(address, request))
            .await
            .map_err(|_| format!("{address} did not answer in {limit:?}"))?
            .map_err(|error| format!("{address} cannot be reached: {error}"))?;
        match wire::decode(&response)? {
            Response::Declined(why) => Err(format!("{address} declined: {why}")),
            response => Ok(response),
        }
    }

    /// Asks several servers at once, and returns the answers that came, by address.
    pub async fn ask_all(
        &self,
        addresses: impl IntoIterator<Item = String>,
        request: &Request,
    ) -> BTreeMap<String, Response> {
        let others = addresses.into_iter().filter(|address| *address != self.config.address);
        let calls = others.map(async |address| {
            let response = self.call(&address, request, |_| QUESTION_CALL).await.ok()?;
            Some((address, response))
        });
        join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }
}
