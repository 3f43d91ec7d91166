//! What a server tells a restore, or another history, about its own folder.
//!
//! It needs no catalog for this, and answers also while it waits to start. What it cannot read, it
//! reports as an error and never as missing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::histories::Side;
use shoal_catalog::{ClusterId, Standing, State};
use shoal_replication::SavedLog;
use shoal_types::GraphId;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::choice::Replay;
use crate::folder::ClusterIdentity;
use crate::graph_folders::GraphFolders;
use crate::replicas::Inventory;
use crate::server::Server;

/// How long a server that has just started has to read its log.
const LOADING: Duration = Duration::from_secs(2);
/// How long the catalog has to confirm that it works.
const CONFIRMING: Duration = Duration::from_secs(1);
/// An inventory comes in pages of this many parts, which fit in a message.
pub(super) const PAGE_PARTS: usize = 500_000;
/// On a server that runs, a file may be deleted while the inventory is taken.
const INVENTORY_ATTEMPTS: usize = 3;

/// What one server has.
pub(super) struct Account {
    pub side: Side,
    pub charter: Option<ClusterIdentity>,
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
    /// Whether `shoal restore` has just called it.
    pub is_attended: bool,
}
shoal_wire::message! {
    Account {
        1: side, 2: known, 3: graphs, 4: log, 5: is_damaged, 6: in_doubt, 7: charter,
        8: is_attended
    }
}

impl Account {
    /// Whether it was the only member, and its log is damaged. What it remembers beyond that log is then in no other.
    pub fn has_lost_the_only_log(&self) -> bool {
        self.is_damaged && self.side.members == [self.side.address.as_str()]
    }
}

pub(super) struct LogSummary {
    /// The term and index of its last entry.
    pub end: (u64, u64),
    /// The addresses of the servers that had been removed by then.
    pub removed: Vec<String>,
    /// The history in it. A server that has lost its seat may know of more.
    pub side: Side,
}
shoal_wire::message! { LogSummary { 1: end, 2: removed, 3: side } }

impl LogSummary {
    /// Whether this is the log of one of the `later` one's members, and ends before that log's server got its seat.
    pub fn predates_the_seat_of(&self, later: &Self) -> bool {
        let (own, later) = (&self.side, &later.side);
        later.members.contains(&own.address)
            && !own.members.contains(&later.address)
            && !own.covers(later)
    }
}

/// A member's whole log, committed or not.
pub(super) struct Logged {
    end: (u64, u64),
    voters: Vec<String>,
    /// The root catalog after its last entry.
    root: Arc<State>,
    /// The last revision that is known to be committed, unless the server knows of entries that it lacks.
    committed: Option<u64>,
}

impl Server {
    /// Whether a restore that a server of this cluster runs is to include this server. It leaves alone a
    /// history that works under another identity, as the live cluster does when a backup is tried out.
    pub(super) async fn is_concerned(&self, with: Option<ClusterIdentity>) -> bool {
        let Some((own, other)) = self.peers.charter().zip(with) else { return true };
        own.cluster == other.cluster
            || (own.has_the_origin_of(&other) && self.working_root().await.is_none())
    }

    /// The root catalog, if a majority confirms it now.
    async fn working_root(&self) -> Option<Arc<State>> {
        self.member.hold().check().ok().filter(|()| self.proposer.has_majority())?;
        self.proposer.newest_state(Instant::now() + CONFIRMING).await.ok()
    }

    pub(super) async fn account(&self) -> Result<Account, String> {
        let (logged, folders) = (self.logged().await?, GraphFolders::new(self.folder.path()));
        let graphs = spawn_blocking(move || folders.list()).await.map_err(|it| it.to_string())?;
        let (side, mut known) = (self.side_with(logged.as_ref())?, self.everyone());
        known.extend(side.members.iter().chain(&side.roster).cloned());
        let summarize = |Logged { end, voters, root, .. }| {
            let removed =
                root.layout.servers.values().filter(|it| it.standing == Standing::Removed);
            let removed = removed.map(|it| it.address.clone()).collect();
            let committed = side.committed.min(root.revision);
            LogSummary {
                end,
                removed,
                side: Side { committed, ..root.side(&self.address, voters) },
            }
        };
        Ok(Account {
            log: logged.filter(|it| it.root.layout.cluster.is_some()).map(summarize),
            side,
            charter: self.peers.charter().cloned(),
            known,
            graphs: graphs.map_err(|error| format!("it cannot list its graphs: {error}"))?,
            is_damaged: self.member.group().was_damaged(),
            in_doubt: self.member.hold().sealed_by().map(|(restore, _)| ClusterId(restore)),
            is_attended: self.is_attended(),
        })
    }

    /// All that this server knows of its history.
    pub(super) async fn side(&self) -> Result<Side, String> {
        if let Some(root) = self.working_root().await {
            return Ok(Side { works: true, ..root.side(&self.address, self.mirror.members()) });
        }
        self.side_with(self.logged().await?.as_ref())
    }

    /// The same without the catalog's word: from the log, the mirror or the folder's note, whichever goes
    /// furthest.
    pub(super) fn side_with(&self, logged: Option<&Logged>) -> Result<Side, String> {
        let mirrored = self.mirror.state();
        let side = match logged.and_then(|it| Some((it, it.committed?))) {
            Some((Logged { root, voters, .. }, committed)) => {
                Side { committed, ..root.side(&self.address, voters.clone()) }
            }
            None if mirrored.revision > 0 => mirrored.side(&self.address, self.mirror.members()),
            None => {
                let seen =
                    self.folder.seen().map_err(|it| format!("it cannot read its folder: {it}"))?;
                let (address, roster) = (self.address.clone(), self.folder.roster());
                Side { address, roster, works: false, ..seen.unwrap_or_default() }
            }
        };
        Ok(Side { is_stopped: self.member.hold().stopped_for().is_some(), ..side })
    }

    async fn logged(&self) -> Result<Option<Logged>, String> {
        let known = self.own_log().await.map(|_| self.peers.known().root())?;
        let Some(mut log) = self.own_log().await? else { return Ok(None) };
        let (end, voters) = (log.end(), log.voters().to_vec());
        // A replay takes as much memory as the catalog, and many servers may ask at once.
        let mut last = self.replayed.lock().await;
        let root = match last.clone().filter(|it| it.0 == end) {
            Some((_, root)) => root,
            None => {
                let replay =
                    spawn_blocking(move || Replay::of(&mut log).map(|it| it.states().root));
                last.insert((end, replay.await.map_err(|panic| panic.to_string())??)).1.clone()
            }
        };
        let committed = root.continues(&known).then_some(known.revision);
        Ok(Some(Logged { end, voters, root, committed }))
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

    pub(super) async fn inventory(
        &self,
        cluster: ClusterId,
        graph: GraphId,
        skip: usize,
    ) -> Result<Inventory, String> {
        let unread = |error| format!("it cannot read its replicas: {error}");
        // A server that has left that cluster will take up the files that it had in it.
        let has_left = self.peers.charter().is_some_and(|own| own.cluster != cluster);
        let kept = if has_left { self.folder.kept_of(cluster).map_err(unread)? } else { None };
        let folder = match kept.map(|kept| GraphFolders::new(&kept).of(graph)) {
            Some(kept) if std::fs::exists(&kept).map_err(unread)? => kept,
            _ => GraphFolders::new(self.folder.path()).of(graph),
        };
        let take = move || {
            let again = |taken: Result<_, _>, _| taken.or_else(|_| Inventory::take(&folder));
            (1..INVENTORY_ATTEMPTS).fold(Inventory::take(&folder), again)
        };
        let taken = spawn_blocking(take).await.map_err(|panic| panic.to_string())?;
        let mut page = taken.map_err(unread)?;
        page.parts = page.parts.into_iter().skip(skip).take(PAGE_PARTS).collect();
        Ok(page)
    }
}
