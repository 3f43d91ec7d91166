//! Runs a restore: it stops the old Raft group, surveys the servers, and lets the one with the longest log
//! decide. A plan takes the same steps, but stops nothing and changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use shoal_protocol::Error;
use shoal_protocol::history::AFTER_A_RESTORE_IN_DOUBT;
use shoal_protocol::proto::{PlanRestoreReply, RestoredGraph};
use tokio::time::{Instant, sleep, timeout};

use super::Step;
use super::copies::Copies;
use super::decide::{Brief, Decision, Made};
use super::survey::Account;
use crate::catalog::Hold;
use crate::catalog::wire::Request;
use crate::server::Server;

/// How long a server has for a step that takes no work. One that misses it counts as silent.
const PROMPT: Duration = Duration::from_secs(2);
/// How long a server has for a step in which it reads its files.
pub(super) const READING: Duration = Duration::from_secs(120);
const DECIDING: Duration = Duration::from_secs(300);
const RENEWAL: Duration = Duration::from_millis(500);

/// One run of `shoal restore` on the server that it was sent to.
struct Attempt<'a> {
    server: &'a Server,
    /// The random number of the restore. A plan has none.
    restore: Option<u64>,
    /// What the members have found, if the restore is automatic.
    copies: Option<Copies>,
    /// The servers that it holds out of their Raft group.
    held: Mutex<BTreeSet<String>>,
}

/// Why an attempt ended without a restore.
enum Failure {
    /// Nothing was changed, and nothing will be.
    Refused(String),
    InDoubt(String),
}

impl Server {
    /// Says what a restore would do now. `addresses` are servers that the operator knows of.
    pub(crate) async fn plan_restore(
        &self,
        addresses: Vec<String>,
    ) -> Result<PlanRestoreReply, Error> {
        let attempt = Attempt { server: self, restore: None, copies: None, held: Mutex::default() };
        self.attend(attempt.run(addresses)).await.map_err(Error::from)
    }

    /// Starts a new history, and says where each graph goes on.
    pub(crate) async fn restore(&self, addresses: Vec<String>) -> Result<PlanRestoreReply, Error> {
        self.attend(self.make_restore(addresses, None)).await
    }

    /// As [`Server::restore`]. With `copies` the restore is automatic, and keeps all of their log.
    pub(super) async fn make_restore(
        &self,
        addresses: Vec<String>,
        copies: Option<Copies>,
    ) -> Result<PlanRestoreReply, Error> {
        let restore = rand::random();
        let attempt =
            Attempt { server: self, restore: Some(restore), copies, held: Mutex::default() };
        let done = tokio::select! {
            done = attempt.run(addresses) => done,
            never = attempt.renew_holds(restore) => match never {},
        };
        if let Err(Failure::Refused(_)) = done {
            let held = attempt.held.lock().clone();
            attempt.tell(&held, || Step::Release(restore)).await;
        }
        done.map_err(Error::from)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(why) => Self::unavailable(format!("nothing was changed: {why}")),
            Failure::InDoubt(why) => Self::change_in_doubt(why, AFTER_A_RESTORE_IN_DOUBT),
        }
    }
}

impl Attempt<'_> {
    async fn run(&self, addresses: Vec<String>) -> Result<PlanRestoreReply, Failure> {
        // If the catalog works, this is an entry that it has committed. A member with the log of a lost
        // history may have a later term than all the others, and must not be chosen for that.
        let working = match self.copies {
            None => self.server.proposer.newest_state(Instant::now() + PROMPT).await.ok(),
            Some(_) => None,
        };
        let working = working.filter(|root| root.layout.cluster.is_some());
        let (accounts, mut silent) = self.survey(addresses).await.map_err(Failure::Refused)?;
        let logs = accounts.iter().filter_map(|(address, account)| {
            let log = account.log.as_ref()?;
            let works = working.as_ref().is_some_and(|it| log.has(it.revision, it.layout.leader()));
            Some((works, address, log))
        });
        // An automatic restore is tried again if it fails, and then perhaps on a server whose disk works.
        let chance = || self.copies.as_ref().map(|_| rand::random::<u32>());
        let (works, chosen, log) = logs
            .max_by_key(|(works, _, log)| (*works, log.end, chance()))
            .ok_or_else(|| {
            let remedy = "put back a copy of a member's folder and start that server";
            Failure::Refused(format!("no server that answers has a copy of the catalog: {remedy}"))
        })?;
        silent.retain(|address| !log.has_removed(address));

        // An automatic restore looks at no replica, and so takes no write out of the log. A partition's
        // only replicas may be on servers that have not started yet.
        let is_automatic = self.copies.is_some();
        let graphs = |it: &Account| if is_automatic { Vec::new() } else { it.graphs.clone() };
        let servers = accounts.iter().map(|(address, it)| (address.clone(), graphs(it)));
        let in_doubt = accounts.values().filter_map(|it| it.in_doubt).collect();
        let brief = Brief {
            restore: self.restore,
            works,
            end: log.end,
            servers: servers.collect(),
            in_doubt,
            is_automatic,
        };
        if let Some(copies) = &self.copies {
            copies.check_chosen(chosen, log.end).map_err(Failure::Refused)?;
        }
        let decision = match self.server.ask_step(chosen, Step::Decide(brief), DECIDING).await {
            Ok(decision) => decision.map_err(Failure::Refused)?,
            Err(why) if self.restore.is_some() => return Err(Failure::InDoubt(why)),
            Err(why) => return Err(Failure::Refused(why)),
        };
        let Decision { graphs, unknown_graphs, made } = decision;
        match made {
            Made::No => {}
            Made::InDoubt(why) => return Err(Failure::InDoubt(format!("{chosen}: {why}"))),
            Made::Yes(charter, terms) => {
                // This server is told last, since it restarts a moment later.
                let is_own = |address: &String| *address == self.server.address;
                let (own, others): (BTreeSet<_>, _) = accounts.keys().cloned().partition(is_own);
                let follow = || Step::Follow(charter.clone(), terms.clone());
                self.tell(&others, follow).await;
                self.tell(&own, follow).await;
            }
        }
        let graphs = Vec::from_iter(graphs.into_iter().map(RestoredGraph::from));
        Ok(PlanRestoreReply {
            server: chosen.clone(),
            majority: works && graphs.iter().all(|graph| graph.epoch == graph.logged_epoch),
            silent,
            damaged: accounts
                .values()
                .filter(|it| it.is_damaged)
                .map(|it| it.address.clone())
                .collect(),
            answering: accounts.keys().cloned().collect(),
            graphs,
            unknown_graphs: unknown_graphs.iter().map(|id| format!("{:016x}", id.0)).collect(),
        })
    }

    /// Asks these servers, all that this one knows of, and all that those who answer know of. Returns
    /// the accounts by address, and the servers that are silent.
    async fn survey(
        &self,
        addresses: Vec<String>,
    ) -> Result<(BTreeMap<String, Account>, Vec<String>), String> {
        let (mut accounts, mut silent, mut asked) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let (mut heard_of, mut calls) = (self.server.everyone(), FuturesUnordered::new());
        heard_of.extend(addresses);
        loop {
            let new = heard_of.into_iter().filter(|address| asked.insert(address.clone()));
            calls.extend(new.map(async |address| (self.account_of(&address).await, address)));
            let Some((account, address)) = calls.next().await else { break };
            let account = account?;
            heard_of = account.as_ref().map(|it| it.known.clone()).unwrap_or_default();
            match account {
                Some(account) => drop(accounts.insert(account.address.clone(), account)),
                None => silent.push(address),
            }
        }
        silent.sort();
        Ok((accounts, silent))
    }

    /// Holds a server, unless this is a plan, and then asks for its account. It is `None` if the server
    /// is silent. One that answers and cannot tell is an error, since it may have the longest log.
    async fn account_of(&self, address: &str) -> Result<Option<Account>, String> {
        if !self.answers(address).await {
            return Ok(None);
        }
        let with_remedy =
            |why| format!("{why}. Mend that, or stop that server to restore without what it holds");
        let account = async {
            if let Err(why) = self.hold(address).await? {
                return Ok(Err(why));
            }
            let account = self.server.ask_step(address, Step::Account, READING).await?;
            Ok::<_, String>(account.map_err(with_remedy))
        };
        match account.await {
            Ok(account) => account.map(Some),
            Err(why) if self.answers(address).await => {
                Err(with_remedy(format!("{why}; it may run an earlier release")))
            }
            Err(_) => Ok(None),
        }
    }

    /// Every release answers this question at once, but only to a server of its own cluster.
    async fn answers(&self, address: &str) -> bool {
        let answer = self.server.peers.ask::<Option<(u64, u64)>>(address, &Request::LogEnd);
        matches!(timeout(PROMPT, answer).await, Ok(Ok(_)))
    }

    /// It waits for the hold of a restore that was interrupted to run out.
    async fn hold(&self, address: &str) -> Result<Result<(), String>, String> {
        let Some(restore) = self.restore else { return Ok(Ok(())) };
        self.held.lock().insert(address.to_owned());
        let deadline = Instant::now() + Hold::LEASE + PROMPT;
        loop {
            match self.server.ask_step(address, Step::Hold(restore), PROMPT).await? {
                Err(_) if Instant::now() < deadline => sleep(RENEWAL).await,
                held => return Ok(held),
            }
        }
    }

    async fn renew_holds(&self, restore: u64) -> Infallible {
        loop {
            sleep(RENEWAL).await;
            let held = self.held.lock().clone();
            self.tell(&held, || Step::Renew(restore)).await;
        }
    }

    async fn tell(&self, addresses: &BTreeSet<String>, step: impl Fn() -> Step) {
        join_all(addresses.iter().map(|it| self.server.ask_step::<()>(it, step(), PROMPT))).await;
    }
}
