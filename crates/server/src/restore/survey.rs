//! What a server tells a restore about its own folder.
//!
//! It needs no catalog for this, and answers also while it waits to start. What it cannot read, it
//! reports as an error and never as missing.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_catalog::{ClusterId, Layout, Standing};
use shoal_replication::SavedLog;
use shoal_types::GraphId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::choice::Replay;
use crate::graph_folders::GraphFolders;
use crate::replicas::Inventory;
use crate::server::Server;

/// How long a server that has just started has to read its log.
const LOADING: Duration = Duration::from_secs(2);
/// An inventory comes in pages of this many parts, which fit in a message.
pub(super) const PAGE_PARTS: usize = 500_000;
/// On a server that runs, a file may be deleted while the inventory is taken.
const INVENTORY_ATTEMPTS: usize = 3;

/// What one server has.
pub(super) struct Account {
    /// The address under which the cluster lists it.
    pub address: String,
    /// The other servers that it has heard of, in any way.
    pub known: BTreeSet<String>,
    /// The graphs that it has a folder for.
    pub graphs: Vec<GraphId>,
    /// It is `None` also for a log in which no cluster was ever founded.
    pub log: Option<LogSummary>,
    /// Whether damage to its files has cost it its log, or may have cost it the end of it.
    pub is_damaged: bool,
    /// An earlier restore whose outcome it has not learned.
    pub in_doubt: Option<ClusterId>,
}
shoal_wire::message! {
    Account { 1: address, 2: known, 3: graphs, 4: log, 5: is_damaged, 6: in_doubt }
}

pub(super) struct LogSummary {
    /// The term and index of its last entry.
    pub end: (u64, u64),
    revision: u64,
    /// The root catalog's layout at that entry.
    layout: Layout,
}
shoal_wire::message! { LogSummary { 1: end, 2: revision, 3: layout } }

impl LogSummary {
    /// Whether the log has the entry that the leader with this random tag made at this revision.
    pub fn has(&self, revision: u64, leader: u64) -> bool {
        revision <= self.revision && self.layout.leader_at(revision) == Some(leader)
    }

    pub fn has_removed(&self, address: &str) -> bool {
        let server = self.layout.server_at(address);
        server.is_some_and(|id| self.layout.servers[&id].standing == Standing::Removed)
    }
}

impl Server {
    pub(super) async fn account(&self) -> Result<Account, String> {
        let (log, folders) = (self.own_log().await?, GraphFolders::new(self.folder.path()));
        let (address, mut known) = (self.address.clone(), self.everyone());
        let is_damaged = self.member.group().was_damaged();
        let in_doubt = self.member.hold().sealed_by().map(|(restore, _)| ClusterId(restore));
        let summarize = move || {
            let graphs = folders.list();
            let graphs = graphs.map_err(|error| format!("it cannot list its graphs: {error}"))?;
            let Some(mut log) = log else {
                return Ok(Account { address, known, graphs, log: None, is_damaged, in_doubt });
            };
            let root = Replay::of(&mut log)?.states().root;
            known.extend(log.seats().iter().cloned());
            known.extend(root.layout.roster().map(|(_, server)| server.address.clone()));
            let layout = Layout::clone(&root.layout);
            let log = Some(LogSummary { end: log.end(), revision: root.revision, layout });
            Ok(Account {
                address,
                known,
                graphs,
                log: log.filter(|it| it.layout.cluster.is_some()),
                is_damaged,
                in_doubt,
            })
        };
        spawn_blocking(summarize).await.map_err(|panic| panic.to_string())?
    }

    pub(super) async fn own_log(&self) -> Result<Option<SavedLog>, String> {
        let deadline = Instant::now() + LOADING;
        loop {
            match self.member.group().saved_log() {
                Ok(log) => return Ok(log),
                Err(_) if Instant::now() < deadline => sleep(LOADING / 20).await,
                Err(why) => return Err(format!("it has not read its log of the catalog: {why}")),
            }
        }
    }

    pub(super) async fn inventory(&self, graph: GraphId, skip: usize) -> Result<Inventory, String> {
        let folder = GraphFolders::new(self.folder.path()).of(graph);
        let take = move || {
            let again = |taken: Result<_, _>, _| taken.or_else(|_| Inventory::take(&folder));
            (1..INVENTORY_ATTEMPTS).fold(Inventory::take(&folder), again)
        };
        let taken = spawn_blocking(take).await.map_err(|panic| panic.to_string())?;
        let mut page = taken.map_err(|error| format!("it cannot read its replicas: {error}"))?;
        page.parts = page.parts.into_iter().skip(skip).take(PAGE_PARTS).collect();
        Ok(page)
    }
}
