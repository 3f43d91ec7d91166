//! The state that all the modules of one member share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::ports::ASTRAY;
use crate::room::{Abstention, copy_bytes, shortfall};
use crate::store::{Applier, Machine, Store};
use crate::timing::QUESTION_CALL;
use crate::token::{FirstSeen, Token};
use crate::types::{Ballot, LogId, MemberId, Types, Vote};
use crate::wire::{self, Admission, MemberState, Request, Response};
use crate::{Config, Error, LogIndex, Role, Status, Transport, Waiting};

pub type Raft = openraft::Raft<Types, Applier>;

/// A leader's request to admit this server, and where to send the answer.
pub type AdmissionRequest = (Admission, oneshot::Sender<Response>);

pub struct Member {
    pub config: Config,
    pub store: Store,
    pub machine: Arc<tokio::sync::Mutex<Machine>>,
    pub status: watch::Sender<Status>,
    /// Set to the reason once this member must take no further part.
    pub halt: watch::Sender<Option<String>>,
    /// Set once this server knows that its group exists, and so must not found one.
    pub forgoes_founding: watch::Sender<bool>,
    pub admissions: mpsc::Sender<AdmissionRequest>,
    /// Held during a change of seats.
    pub changing_seats: tokio::sync::Mutex<()>,
    pub memory: Mutex<Memory>,
    pub transport: Box<dyn Transport>,
    rng: Mutex<SmallRng>,
    process_id: u64,
}

/// The state of a member that is not saved to disk.
#[derive(Default)]
pub struct Memory {
    /// The disk has been read, so there is something to tell the others.
    pub loaded: bool,
    /// This process began as a founder without a charter, and has since written or learned one.
    pub is_new_founder: bool,
    /// The end of the *required log*, which is the longest log that this member may have held before it
    /// restarted. `None` until it has found that out from the others.
    pub required_log: Option<LogId>,
    /// Equal to `required_log` if every voter was running on a copy of its disk when this member
    /// started, and otherwise `None`.
    pub put_back_to: Option<LogId>,
    /// Whether its state machine has applied all of the required log.
    pub caught_up: bool,
    pub raft: Option<Raft>,
    /// The [token](crate::token) that this member puts in its replies to each other member. It is a
    /// random number, and a change of it warns that some member has restarted and may have forgotten
    /// its replies.
    pub tokens: BTreeMap<MemberId, Token>,
    /// The last token seen from each peer, with this member's vote and log length when it first saw
    /// that token.
    pub first_seen: BTreeMap<MemberId, (Token, FirstSeen<Option<Ballot>>)>,
    /// Members whose address is now answered by a server with another member id, as after a lost disk.
    pub replaced: BTreeSet<MemberId>,
    /// The address of the last member that called. After a restart on an old disk, this may be the only
    /// way to find the present members.
    pub caller: Option<String>,
    pub partial_snapshot: Option<PartialSnapshot>,
    pub abstention: Abstention,
}

/// The pieces of a snapshot received so far.
pub struct PartialSnapshot {
    /// The sender and the last entry, which identify the snapshot.
    pub of: (Vote, Option<LogId>),
    pub parts: Vec<Vec<u8>>,
}

impl Member {
    pub fn new(
        config: Config,
        store: Store,
        transport: impl Transport,
        machine: Machine,
        admissions: mpsc::Sender<AdmissionRequest>,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let role = Role::Waiting(Waiting::CatchingUp);
        let (seats, applied) = (Vec::new(), LogIndex(0));
        let status = Status { role, leader: None, term: 0, seats, has_tried_disk: false, applied };
        Self {
            config,
            store,
            machine: Arc::new(machine.into()),
            status: watch::Sender::new(status),
            halt: watch::Sender::default(),
            forgoes_founding: watch::Sender::default(),
            admissions,
            changing_seats: tokio::sync::Mutex::default(),
            memory: Mutex::default(),
            transport: Box::new(transport),
            process_id: rng.random(),
            rng: Mutex::new(rng),
        }
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    /// Raft if it is running, or else why not.
    pub fn raft(&self) -> Result<Raft, Error> {
        let raft = self.memory.lock().raft.clone();
        raft.ok_or_else(|| match &self.status.borrow().role {
            Role::Waiting(why) => Error::Waiting(why.clone()),
            _ => Error::NotLeader { leader: None },
        })
    }

    /// What this server tells a starting member about its own vote and log, if it is a member itself.
    pub fn state(&self) -> Option<MemberState> {
        let lacks_memory = shortfall(&self.config, copy_bytes(&self.store)).is_some();
        let contents = self.store.contents();
        let identity = contents.identity.as_ref()?;
        Some(MemberState {
            member: identity.member,
            process_id: self.process_id,
            is_copy: identity.disk_id != self.store.disk_id(),
            charter: identity.charter.clone()?,
            vote: contents.vote,
            last_log_id: contents.last_log_id(),
            membership: contents.membership(),
            lacks_memory,
        })
    }

    pub async fn call(
        &self,
        address: &str,
        request: &Request,
        limit: impl FnOnce(usize) -> Duration,
    ) -> Result<Response, String> {
        let bytes = wire::encode(request);
        let limit = limit(bytes.len());
        let response = timeout(limit, self.transport.call(address, bytes))
            .await
            .map_err(|_| format!("{address} did not answer in {limit:?}"))?;
        let is_question = matches!(request, Request::Hello | Request::Recover { .. });
        let response = match response {
            Err(error) if is_question && error.kind() == ASTRAY => return Ok(Response::Astray),
            response => {
                response.map_err(|error| format!("{address} cannot be reached: {error}"))?
            }
        };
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
        self.ask_all_within(addresses, request, QUESTION_CALL).await
    }

    /// As [`Member::ask_all`], with another timeout.
    pub async fn ask_all_within(
        &self,
        addresses: impl IntoIterator<Item = String>,
        request: &Request,
        limit: Duration,
    ) -> BTreeMap<String, Response> {
        let others = addresses.into_iter().filter(|address| *address != self.config.address);
        let calls = others.map(async |address| {
            let response = self.call(&address, request, |_| limit).await.ok()?;
            Some((address, response))
        });
        join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }
}
