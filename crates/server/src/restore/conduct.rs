//! Runs a restore: it stops the old Raft group, surveys the servers, and lets the one with the longest log
//! decide. A plan takes the same steps, but stops nothing and changes nothing.
//!
//! The servers may be in several histories. The log must then be of one that has the writes of all the others,
//! or of the one that the operator has said to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use shoal_catalog::histories::Point;
use shoal_protocol::Error;
use shoal_protocol::history::AFTER_A_RESTORE_IN_DOUBT;
use shoal_protocol::proto::{PlanRestoreReply, RestoredGraph};
use tokio::time::{Instant, sleep};

use super::decide::{Brief, Decision, Made};
use super::step::{PROMPT, READING, Step};
use super::survey::{Account, LogSummary};
use crate::catalog::{Hold, wire};
use crate::server::Server;

const DECIDING: Duration = Duration::from_secs(300);
const RENEWAL: Duration = Duration::from_millis(500);

/// Who wants a restore, and from which log.
#[derive(Clone)]
pub(super) enum Wish {
    /// An operator, who may have named a server whose history is to be kept.
    Operator { keep: Option<String> },
    /// The members, which all run on copies. This is the term and index at which their longest log ends.
    Copies { log_end: (u64, u64) },
}

/// One run of `shoal restore` on the server that it was sent to.
struct Attempt<'a> {
    server: &'a Server,
    /// The random number of the restore. A plan has none.
    restore: Option<u64>,
    wish: Wish,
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
        keep: Option<String>,
    ) -> Result<PlanRestoreReply, Error> {
        self.attend(self.make_plan(addresses, Wish::Operator { keep })).await
    }

    /// Starts a new history, and says where each graph goes on.
    pub(crate) async fn restore(
        &self,
        addresses: Vec<String>,
        keep: Option<String>,
    ) -> Result<PlanRestoreReply, Error> {
        self.attend(self.make_restore(addresses, Wish::Operator { keep })).await
    }

    pub(super) async fn make_plan(
        &self,
        addresses: Vec<String>,
        wish: Wish,
    ) -> Result<PlanRestoreReply, Error> {
        let attempt = Attempt { server: self, restore: None, wish, held: Mutex::default() };
        Ok(attempt.run(addresses).await?)
    }

    pub(super) async fn make_restore(
        &self,
        addresses: Vec<String>,
        wish: Wish,
    ) -> Result<PlanRestoreReply, Error> {
        let restore = rand::random();
        let attempt =
            Attempt { server: self, restore: Some(restore), wish, held: Mutex::default() };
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
        let is_automatic = matches!(self.wish, Wish::Copies { .. });
        let working = match is_automatic {
            false => self.server.proposer.newest_state(Instant::now() + PROMPT).await.ok(),
            true => None,
        };
        let (accounts, mut silent) = self.survey(addresses).await.map_err(Failure::Refused)?;
        let log = self.choose(&accounts).map_err(Failure::Refused)?;
        let chosen = &log.side.address;
        let works = working.is_some_and(|root| {
            let confirmed = Point { revision: root.revision, leader: root.layout.leader() };
            root.layout.cluster.is_some() && log.side.trail.has(confirmed)
        });
        silent.retain(|address| !log.removed.contains(address));

        // An automatic restore looks at no replica, and so takes no write out of the log. A partition's
        // only replicas may be on servers that have not started yet.
        let graphs = |it: &Account| if is_automatic { Vec::new() } else { it.graphs.clone() };
        let servers = accounts.iter().map(|(address, it)| (address.clone(), graphs(it)));
        let (origin, charters) =
            (&accounts[chosen].charter, accounts.values().flat_map(|it| &it.charter));
        let related =
            charters.filter(|it| origin.as_ref().is_some_and(|own| own.has_the_origin_of(it)));
        let in_doubt = accounts.values().filter_map(|it| it.in_doubt);
        let brief = wire::encode(&Brief {
            restore: self.restore,
            works,
            end: log.end,
            servers: servers.collect(),
            others: related.map(|it| it.cluster).chain(in_doubt).collect(),
            is_automatic,
        });
        let decision = match self.server.ask_step(chosen, Step::Decide(brief), DECIDING).await {
            Ok(decision) => decision.map_err(Failure::Refused)?,
            Err(why) if self.restore.is_some() => return Err(Failure::InDoubt(why)),
            Err(why) => return Err(Failure::Refused(why)),
        };
        let Decision { graphs, unknown_graphs, made } = decision;
        match made {
            Made::No => {}
            Made::InDoubt(why) => return Err(Failure::InDoubt(format!("{chosen}: {why}"))),
            Made::Yes(charter) => {
                // This server is told last, since it restarts a moment later.
                let is_own = |address: &String| *address == self.server.address;
                let (own, others): (BTreeSet<_>, _) = accounts.keys().cloned().partition(is_own);
                let follow = || Step::Follow(charter.clone());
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
                .map(|it| it.side.address.clone())
                .collect(),
            answering: accounts.keys().cloned().collect(),
            graphs,
            unknown_graphs: unknown_graphs.iter().map(|id| format!("{:016x}", id.0)).collect(),
        })
    }

    /// The log to go on from.
    fn choose<'a>(
        &self,
        accounts: &'a BTreeMap<String, Account>,
    ) -> Result<&'a LogSummary, String> {
        let logs = || accounts.values().filter_map(|it| it.log.as_ref());
        if logs().next().is_none() {
            let remedy = "put back a copy of a member's folder and start that server";
            return Err(format!("no server that answers has a copy of the catalog: {remedy}"));
        }
        match &self.wish {
            Wish::Operator { keep: Some(address) } => {
                let kept =
                    accounts.get(address).map(|it| &it.side).filter(|it| it.cluster.is_some());
                let kept = kept.ok_or_else(|| {
                    format!(
                        "no server with a history answers as {address}: `shoal status` lists them"
                    )
                })?;
                let fitting = logs().filter(|log| !log.side.has_parted_from(kept));
                let best =
                    fitting.max_by_key(|log| (log.side.trail.has(kept.last_change), log.end));
                best.ok_or_else(|| {
                    format!("no server that answers has a log of the history of {address}")
                })
            }
            Wish::Operator { keep: None } => {
                let rival_of = |log: &LogSummary| {
                    logs()
                        .find(|it| it.side.has_parted_from(&log.side) && !log.side.covers(&it.side))
                };
                let best = logs().filter(|log| rival_of(log).is_none()).max_by_key(|log| log.end);
                best.ok_or_else(|| {
                    let pair = logs().take(1).flat_map(|log| [Some(log), rival_of(log)]).flatten();
                    let pair = Vec::from_iter(pair.map(|log| &*log.side.address)).join(" and ");
                    format!(
                        "{pair} are in two histories, and each has writes that the other lacks: say \
                         which is to go on with --keep ADDRESS"
                    )
                })
            }
            Wish::Copies { log_end } => {
                // It is tried again if it fails, and then perhaps on a server whose disk works.
                let best = logs().max_by_key(|log| (log.end, rand::random::<u32>()));
                let best = best.filter(|log| log.end >= *log_end);
                let best = best.ok_or("the members with the longest log do not answer")?;
                if let Some(stranger) = logs().find(|it| it.predates_the_seat_of(best)) {
                    return Err(format!(
                        "the longest log is that of {}, which is no member in the copy on {}, so it may be left from \
                         after the backup. To go back to the backup, stop the servers, empty each folder, and copy \
                         it again. To go on from that log, run `shoal restore`",
                        best.side.address, stranger.side.address
                    ));
                }
                let mut sides =
                    accounts.values().filter(|it| !it.has_lost_the_only_log()).map(|it| &it.side);
                let later = sides.find(|side| !best.side.covers(side));
                match later.or((best.end > *log_end).then_some(&best.side)) {
                    _ if accounts.values().any(|it| it.is_attended) => {
                        Err("`shoal restore` is being run".into())
                    }
                    Some(later) => Err(format!(
                        "{} has more of the catalog's log, or later writes, than they have; if the \
                         cluster does not go on from that, run `shoal restore`",
                        later.address
                    )),
                    None => Ok(best),
                }
            }
        }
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
                Some(account) => drop(accounts.insert(account.side.address.clone(), account)),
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
            Err(why) if self.answers(address).await => Err(with_remedy(why)),
            Err(_) => Ok(None),
        }
    }

    /// Whether the server is up, and is concerned with this restore.
    async fn answers(&self, address: &str) -> bool {
        let step = Step::IsConcerned(self.server.peers.charter().cloned());
        matches!(self.server.ask_step(address, step, PROMPT).await, Ok(Ok(true)))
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
