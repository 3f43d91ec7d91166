//! The part of a restore that falls to the server with the longest log.
//!
//! It writes the new Raft group's files beside the old ones, which changes nothing yet. Then it seals the
//! [`Hold`] on each server, which shows that no log has grown since it was read, and sees to it that none
//! will. The restore is made in one step, when the folder's identity is replaced. If that step fails it
//! is undone, so that a restore which was reported as failed is not carried out at some later start.

use std::collections::BTreeSet;
use std::io;

use futures::future::{join_all, try_join_all};
use shoal_catalog::ClusterId;
use shoal_replication::{Folder, SavedLog};
use shoal_types::GraphId;
use tokio::task::spawn_blocking;

use super::change::remove;
use super::choice::{Choice, Findings, GraphOutcome, Replay, Stock};
use super::step::{INTERRUPTED, READING, Step};
use super::survey::PAGE_PARTS;
use crate::catalog::{Hold, wire};
use crate::folder::{ClusterIdentity, Former, Pending};
use crate::replicas::Inventory;
use crate::server::Server;

/// What the chosen server is told.
pub(crate) struct Brief {
    /// The random number of the restore, or `None` for a plan.
    pub(super) restore: Option<u64>,
    /// Whether the catalog was working when the survey began.
    pub(super) works: bool,
    /// Where its log ended when it was chosen.
    pub(super) end: (u64, u64),
    /// The servers that answer, and the graphs that each has a folder for.
    pub(super) servers: Vec<(String, Vec<GraphId>)>,
    /// The other histories that it ends: those of the servers that answer, and earlier restores that may
    /// have been made by servers that have been silent since.
    pub(super) others: BTreeSet<ClusterId>,
    /// Whether the servers make it by themselves, so that no operator has agreed to lose any write.
    pub(super) is_automatic: bool,
}
shoal_wire::message! {
    Brief { 1: restore, 2: works, 3: end, 4: servers, 5: others, 6: is_automatic }
}

pub(super) struct Decision {
    pub graphs: Vec<GraphOutcome>,
    pub unknown_graphs: BTreeSet<GraphId>,
    pub made: Made,
}
shoal_wire::message! { Decision { 1: graphs, 2: unknown_graphs, 3: made } }

/// Whether the restore was made.
pub(super) enum Made {
    /// It was only a plan.
    No,
    Yes(ClusterIdentity),
    /// The identity could be neither replaced nor put back, for this reason.
    InDoubt(String),
}
shoal_wire::oneof! { Made { 1: No, 2: Yes(1: it), 3: InDoubt(1: it) } }

impl Server {
    /// If it fails, nothing was changed.
    pub(super) async fn decide(&self, brief: &[u8]) -> Result<Decision, String> {
        let mut brief: Brief = wire::decode(brief).map_err(|error| error.to_string())?;
        let log = self.own_log().await?.filter(|log| log.end() >= brief.end);
        let log = log.ok_or("its log has changed; try again")?;
        // Nobody is told what an automatic restore would lose, so it must have seen every member's log.
        let seats = BTreeSet::from_iter(log.voters().iter().cloned());
        let is_silent = |seat: &&String| brief.servers.iter().all(|(address, _)| address != *seat);
        if let Some(seat) = seats.iter().find(is_silent).filter(|_| brief.is_automatic) {
            return Err(format!("the member {seat} does not answer"));
        }
        let (old, log) = match self.peers.charter() {
            Some(charter) => (charter.clone(), log),
            None => self.charter_in(log).await?,
        };
        // The last predecessor is the one whose log goes on.
        brief.others.remove(&old.cluster);
        let replaces = Vec::from_iter(brief.others.iter().copied().chain([old.cluster]));
        let earlier = old.predecessors.iter().filter(|it| !replaces.contains(it));
        let predecessors = earlier.chain(&replaces).copied().collect();
        let cluster = ClusterId(brief.restore.unwrap_or_default());
        let charter = ClusterIdentity { cluster, founders: old.founders.clone(), predecessors };
        let stocks = brief.servers.iter().map(async |(address, graphs)| {
            let mut stocks = Vec::new();
            for &graph in graphs {
                let inventory = self.inventory_of(address, old.cluster, graph).await?;
                stocks.push(Stock::new(address.clone(), graph, inventory));
            }
            Ok::<_, String>(stocks)
        });
        let stocks = Vec::from_iter(try_join_all(stocks).await?.into_iter().flatten());
        let answering = Vec::from_iter(brief.servers.iter().map(|(address, _)| address.clone()));
        let overruled = replaces.into_iter().filter(|_| !brief.is_automatic);
        let overruled = overruled.map(|it| (it, answering.clone())).collect();
        let is_running = brief.works && brief.restore.is_none();
        let found = Findings { answering, stocks, is_running };
        let choose = move || Choice::make(log, &found, cluster, overruled);
        let choice = spawn_blocking(choose).await.map_err(|panic| panic.to_string())??;
        let Choice { log, entries, graphs, unknown_graphs } = choice;
        let Some(restore) = brief.restore else {
            return Ok(Decision { graphs, unknown_graphs, made: Made::No });
        };

        let cannot_write = |error: io::Error| format!("it cannot write to its folder: {error}");
        let _deciding = self.deciding.lock().await;
        if !self.is_staying()? || !self.member.hold().renew(restore) {
            return Err(INTERRUPTED.to_owned());
        }
        let next = self.folder.next_catalog();
        let disk = remove(&next).and_then(|()| Folder::open(&next)).map_err(cannot_write)?;
        log.refound(disk, &self.address, entries).await.map_err(cannot_write)?;
        let seals = brief.servers.iter().map(async |(address, _)| {
            let seal = Step::Seal(restore, self.address.clone());
            self.ask_step::<()>(address, seal, Hold::LEASE).await?.map(|()| address)
        });
        let seals = join_all(seals).await;
        // No copy takes part in the old group, so one full disk need not keep the whole cluster down.
        let sealed = seals.iter().flatten().filter(|address| seats.contains(**address)).count();
        let is_own_sealed = seals.iter().flatten().any(|address| **address == self.address);
        if !(brief.is_automatic && is_own_sealed && 2 * sealed > seats.len()) {
            seals.into_iter().try_for_each(|seal| seal.map(drop))?;
        }
        let made = self.change_identity(&old, charter).map_err(cannot_write)?;
        if let Made::Yes(..) = made {
            for GraphOutcome { name, epoch, .. } in &graphs {
                tracing::warn!(graph = name, %epoch, "restored");
            }
        }
        Ok(Decision { graphs, unknown_graphs, made })
    }

    /// Whether this server is certain to stay in its history, as far as the restores go that have sealed
    /// a hold. Once it has started again in a new one, it does not answer those who are in the old.
    pub(super) async fn is_unmade(&self) -> Result<bool, String> {
        let _deciding = self.deciding.lock().await;
        self.is_staying()
    }

    /// Whether the folder has no order to change history. An identity that is missing or damaged has none.
    fn is_staying(&self) -> Result<bool, String> {
        let charter = self.folder.charter(&self.address).map_err(|error| error.to_string())?;
        Ok(charter.is_none() || self.folder.pending().map_err(|error| error.to_string())?.is_none())
    }

    /// The cluster that a log belongs to, for a server whose `identity` file is missing or damaged.
    async fn charter_in(&self, mut log: SavedLog) -> Result<(ClusterIdentity, SavedLog), String> {
        let founders = self.founders.clone();
        let replay = move || {
            let layout = Replay::of(&mut log)?.states().root.layout.clone();
            let cluster = layout.cluster.ok_or("no cluster was founded in its log")?;
            let predecessors = layout.predecessors.clone();
            Ok((ClusterIdentity { cluster, founders, predecessors }, log))
        };
        spawn_blocking(replay).await.map_err(|panic| panic.to_string())?
    }

    async fn inventory_of(
        &self,
        address: &str,
        cluster: ClusterId,
        graph: GraphId,
    ) -> Result<Inventory, String> {
        let mut parts = Vec::new();
        loop {
            let step = Step::Inventory(cluster, graph, parts.len());
            let mut page: Inventory = self.ask_step(address, step, READING).await??;
            let is_last = page.parts.len() < PAGE_PARTS;
            parts.append(&mut page.parts);
            if is_last {
                return Ok(Inventory { parts, ..page });
            }
        }
    }

    fn change_identity(&self, old: &ClusterIdentity, new: ClusterIdentity) -> io::Result<Made> {
        let change = Some((Pending::Refound, &Former::of(old)));
        let Err(error) = self.folder.claim(&self.address, &new, change) else {
            self.restoring.notify_one();
            return Ok(Made::Yes(new));
        };
        // The new identity may be on the disk all the same. Either of these makes it void.
        let unprepared = remove(&self.folder.next_catalog());
        match self.folder.claim(&self.address, old, None).or(unprepared) {
            Ok(()) => Err(error),
            Err(_) => Ok(Made::InDoubt(format!("its disk fails: {error}"))),
        }
    }
}
