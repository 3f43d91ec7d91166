//! Turns a process that is listening into a server of the cluster.
//!
//! Founding, restarting, coming back with an empty folder and joining are one procedure, so that
//! one command serves for all. The server learns which cluster this is, finds its address on the
//! roster or adds it, and takes the next incarnation. That cancels every receipt of the previous
//! process, whose disk may have been replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use shoal_catalog::repair::SEATS;
use shoal_catalog::{ClusterId, Command, Layout, Outcome, Receipt, Refusal, Standing};
use shoal_graph::Memory;
use shoal_protocol::version::{Level, Versions};
use shoal_replication::{Role, Waiting};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::StartError;
use crate::catalog::wire::{Greeting, Request};
use crate::catalog::{Peers, ProposeError};
use crate::folder::{ClusterIdentity, DataFolder, once_disk_works, retry_folder};
use crate::server::Server;

const ATTEMPT: Duration = Duration::from_secs(5);
/// How long another server has to answer a question that follows a greeting.
const QUESTION: Duration = Duration::from_secs(3);
/// How many servers are greeted besides the first founders.
const GREETED_AT_RANDOM: usize = 8;
/// A server that waits to start greets others again, but more seldom in a larger cluster, so
/// that the greetings do not keep the catalog's members from their work.
const GREETING_PAUSE_PER_SERVER: Duration = Duration::from_millis(200);
/// A cold start waits at most this long for servers that the folder does not know, and greets them this often.
const STRANGERS_PATIENCE: Duration = Duration::from_secs(30);
const STRANGERS_PAUSE: Duration = Duration::from_secs(2);

/// Asks the servers on the `list` and on the folder's saved roster which cluster they belong to. If the
/// data folder belongs to no cluster yet, it adopts that of a server which has started.
///
/// All servers may start at once, so each asks only the first founders and a few at random. Two kinds ask
/// everyone: a server that could found a cluster, since any sign of an existing one must stop that, and
/// one that has met a server of another cluster.
///
/// If some server has started in the folder's cluster, all is well, unless it knows that this one has
/// been removed. Servers of another cluster prove
/// little, since they may have been founded by mistake or at addresses that this cluster has given up.
/// So the server refuses to start only if [`is_wrong_folder`]. Otherwise it goes on, and waits for its
/// own cluster.
pub(crate) async fn greet(
    peers: &Peers,
    folder: &DataFolder,
    own: &str,
    list: &[String],
) -> Result<(), StartError> {
    let roster = folder.roster();
    let others = BTreeSet::from_iter(list.iter().chain(&roster).filter(|&peer| peer != own));
    let greet = async |peer: String| (peers.greet(&peer).await, peer);
    let founders = &list[..list.len().min(SEATS)];
    let may_found =
        peers.charter().is_none() && roster.is_empty() && founders.iter().any(|it| it == own);
    let (mut first, mut rest): (BTreeSet<_>, BTreeSet<_>) =
        others.into_iter().cloned().partition(|peer| may_found || founders.contains(peer));
    first.extend(rest.iter().cloned().choose_multiple(&mut rand::rng(), GREETED_AT_RANDOM));
    rest.retain(|peer| !first.contains(peer));
    let mut greetings: FuturesUnordered<_> = first.into_iter().map(greet).collect();
    let mut strangers = BTreeMap::new();
    while let Some((greeting, peer)) = greetings.next().await {
        let Some(Greeting { charter: Some(other), started: true, .. }) = greeting else { continue };
        let charter = peers.adopt(other.clone());
        if charter.has_the_origin_of(&other) {
            return match says_yes(peers.ask(&peer, &Request::IsRemoved(own.to_owned()))).await {
                true => Err(StartError::Removed(own.to_owned())),
                false => Ok(()),
            };
        }
        // The founders of a cluster that was founded by mistake leave it one by one (see `claims`).
        if folder.has_never_left(other.cluster) {
            strangers.insert(peer, other);
            greetings.extend(std::mem::take(&mut rest).into_iter().map(greet));
        }
    }
    let (Some(charter), Some((peer, other))) = (peers.charter(), strangers.first_key_value())
    else {
        return Ok(());
    };
    if !is_wrong_folder(own, &roster, &strangers) {
        tracing::warn!(
            "{peer} belongs to another cluster ({}) than this server's data folder ({}); this \
             server keeps the folder, and waits for the other servers of its own cluster",
            other.cluster,
            charter.cluster
        );
        return Ok(());
    }
    let own_servers = if roster.is_empty() { &charter.founders } else { &roster };
    if is_abandoned(peers, charter.cluster, own_servers, &strangers).await {
        tracing::warn!(
            "the other servers have given up cluster {}, which was founded by mistake, so this one \
             follows them to cluster {}",
            charter.cluster,
            other.cluster
        );
        peers.leave_for(other.clone());
        return Ok(());
    }
    Err(StartError::FolderOfAnotherCluster {
        path: folder.path().to_owned(),
        own: charter.cluster,
        peer: peer.clone(),
        other: other.cluster,
    })
}

async fn says_yes<E>(answer: impl Future<Output = Result<bool, E>>) -> bool {
    matches!(timeout(QUESTION, answer).await, Ok(Ok(true)))
}

/// Whether so many of a cluster's `servers` have left it for an unrelated one that the rest are no
/// majority of its members. Each left only while the cluster had no graph (see `claims`), so it has none.
async fn is_abandoned(
    peers: &Peers,
    cluster: ClusterId,
    servers: &[String],
    strangers: &BTreeMap<String, ClusterIdentity>,
) -> bool {
    let request = Request::HasLeft(cluster);
    let elsewhere = servers.iter().filter(|&it| strangers.contains_key(it));
    let answers = join_all(elsewhere.map(|it| says_yes(peers.ask_anyone(it, &request)))).await;
    let staying = servers.len() - answers.into_iter().filter(|&has_left| has_left).count();
    2 * staying <= servers.len().min(SEATS)
}

/// Whether the `strangers`, which have started in another cluster, show that the server at `own` is
/// meant to be one of them. At least two must have it among their founders. And either their cluster
/// could not have been founded without this server, or they are all that is on the folder's `roster`.
fn is_wrong_folder(
    own: &str,
    roster: &[String],
    strangers: &BTreeMap<String, ClusterIdentity>,
) -> bool {
    let place = |other: &ClusterIdentity| other.founders.iter().position(|it| it == own);
    let places = Vec::from_iter(strangers.values().filter_map(place));
    let is_deserted = roster.iter().all(|peer| peer == own || strangers.contains_key(peer));
    places.len() >= 2 && (is_deserted || places.iter().all(|&place| place < SEATS))
}

impl Server {
    /// Returns once this process has an incarnation and its mirror shows that.
    pub(crate) async fn join(
        &self,
        founders: &[String],
        list: &[String],
    ) -> Result<Receipt, StartError> {
        timeout(STRANGERS_PATIENCE, self.await_unknown_servers(founders, list)).await.ok();
        let mut next_greeting = Instant::now();
        loop {
            let attempt = Instant::now() + ATTEMPT;
            if let Some(joined) = self.try_to_join(founders, attempt).await? {
                return Ok(joined);
            }
            if Instant::now() >= attempt {
                match self.member_waits() {
                    Some(why) => tracing::warn!("waiting: {why}"),
                    None if self.peers.charter().is_none() => tracing::warn!(
                        "waiting: no server on the --cluster list has started. If they have all been \
                         replaced, put a present one on the list, or run `shoal server add {}`",
                        self.address
                    ),
                    None => tracing::warn!("waiting for a majority of the catalog's members"),
                }
                if self.peers.charter().is_some() && Instant::now() >= next_greeting {
                    greet(&self.peers, &self.folder, &self.address, list).await?;
                    let servers = self.contacts.len() as u32;
                    next_greeting = Instant::now() + GREETING_PAUSE_PER_SERVER * servers;
                }
            }
        }
    }

    /// Waits for the servers on the `list` that the folder has never heard of, unless some server has started. The
    /// folder may be an image from before they joined, which they can tell and it cannot.
    async fn await_unknown_servers(&self, founders: &[String], list: &[String]) {
        let roster = self.folder.roster();
        let others = || list.iter().filter(|&it| *it != self.address);
        let is_unknown = |it: &&String| !roster.contains(it) && !founders.contains(it);
        let unknown = Vec::from_iter(others().filter(is_unknown).take(GREETED_AT_RANDOM));
        if !roster.contains(&self.address) || unknown.is_empty() {
            return;
        }
        loop {
            let known = others().filter(|it| !is_unknown(it)).take(GREETED_AT_RANDOM);
            let asked = unknown.iter().copied().chain(known);
            let greetings = join_all(asked.map(|it| self.peers.greet(it))).await;
            if greetings.iter().flatten().any(|it| it.started) {
                return;
            }
            let silent = unknown.iter().zip(&greetings).find(|it| it.1.is_none());
            if let Some((address, _)) = silent {
                tracing::warn!(
                    "waiting up to {STRANGERS_PATIENCE:?} for {address}, which is on the --cluster list \
                     but unknown to the data folder, in case that is an old image"
                );
            }
            // This also gives those that answer the time to call this server.
            sleep(STRANGERS_PAUSE).await;
            if silent.is_none() {
                return;
            }
        }
    }

    /// Whether a majority of the catalog confirms that the server at `address` has been removed.
    pub(crate) async fn is_removed(&self, address: &str) -> bool {
        let has_removed = |layout: &Layout| {
            let server = layout.server_at(address);
            server.is_some_and(|id| layout.servers[&id].standing == Standing::Removed)
        };
        let confirmed = self.proposer.newest_state(Instant::now() + QUESTION);
        has_removed(&self.mirror.state().layout)
            && confirmed.await.is_ok_and(|state| has_removed(&state.layout))
    }

    /// Why this server's member of the catalog takes no part, unless it is simply not needed.
    pub(crate) fn member_waits(&self) -> Option<Waiting> {
        let Role::Waiting(why) = self.member.group().status().role else { return None };
        if why != Waiting::NoSeat {
            return Some(why);
        }
        // A member without a log cannot know whether it had a seat, but the mirror may.
        let had_seat = self.mirror.seats().borrow().members.contains(&self.address);
        let has_log = self.member.group().last_entry().is_some();
        (had_seat && !has_log && !self.proposer.has_majority()).then_some(Waiting::Reseating)
    }

    async fn try_to_join(
        &self,
        founders: &[String],
        deadline: Instant,
    ) -> Result<Option<Receipt>, StartError> {
        let Ok(state) = self.proposer.newest_state(deadline).await else { return Ok(None) };
        let Some(cluster) = state.layout.cluster else {
            sleep(Duration::from_millis(50)).await;
            return Ok(None);
        };
        let (founders, predecessors) = (founders.to_vec(), state.layout.predecessors.clone());
        let charter = self.peers.adopt(ClusterIdentity { cluster, founders, predecessors });
        if retry_folder(self.folder.path(), || self.folder.charter(&self.address)).await?.is_none()
        {
            let claim = || async { self.folder.claim(&self.address, charter, None) };
            once_disk_works(self.folder.path(), claim).await?;
        }
        let server = state.layout.server_at(&self.address);
        let command = match server {
            Some(server) if state.layout.servers[&server].standing == Standing::Removed => {
                return Err(StartError::Removed(self.address.clone()));
            }
            Some(server) if state.layout.format.is_some_and(|it| it < Versions::own().oldest) => {
                self.raise_format(&state.layout, server, deadline).await;
                return Ok(None);
            }
            Some(server) => {
                let after = state.layout.servers[&server].incarnation;
                let (zone, memory_bytes) = (self.zone.clone(), Memory::now().total_bytes);
                let (versions, level) =
                    (Versions::own(), state.layout.level_to_declare(Level::own()));
                Command::Start { server, after, zone, versions, memory_bytes, level }
            }
            None => Command::Add { address: self.address.clone() },
        };
        match (server, self.proposer.propose(command, deadline).await) {
            (Some(server), Ok(Outcome::Started { incarnation, .. })) => {
                let me = Receipt { server, incarnation };
                self.mirror
                    .wait_for(|state| {
                        state
                            .layout
                            .servers
                            .get(&server)
                            .is_some_and(|own| own.incarnation >= incarnation)
                    })
                    .await;
                Ok(Some(me))
            }
            (_, Err(ProposeError::Refused(refusal @ Refusal::Invalid(_)))) => Err(refusal.into()),
            _ => Ok(None),
        }
    }

    /// Keeps the roster's addresses in the folder, for the next start.
    pub(crate) async fn remember_roster(self: Arc<Self>) {
        let (mut remembered, mut version) = (self.folder.roster(), 0);
        loop {
            let layout =
                self.mirror.wait_for(|it| it.layout.version > version).await.layout.clone();
            let now = Vec::from_iter(layout.roster().map(|(_, it)| it.address.clone()));
            let (server, addresses) = (self.clone(), now.clone());
            let save = move || server.folder.remember_roster(&addresses);
            match now == remembered || matches!(spawn_blocking(save).await, Ok(Ok(()))) {
                true => (remembered, version) = (now, layout.version),
                false => sleep(ATTEMPT).await,
            }
        }
    }

    /// Follows the format version and the level that the cluster uses, and keeps them in the folder.
    pub(crate) async fn remember_version(self: Arc<Self>) {
        let mut remembered = self.folder.version().ok().flatten();
        loop {
            let in_use = |layout: &Layout| Some((layout.format?, layout.level()));
            let state = self.mirror.wait_for(|state| in_use(&state.layout) > remembered).await;
            let version = in_use(&state.layout).unwrap_or_default();
            self.peers.require_version(version);
            let server = self.clone();
            match spawn_blocking(move || server.folder.remember_version(version)).await {
                Ok(Ok(())) => remembered = Some(version),
                _ => sleep(ATTEMPT).await,
            }
        }
    }

    /// Returns when this process is no longer a server of the cluster.
    pub(crate) async fn dismissal(&self, me: Receipt) -> Result<(), StartError> {
        let removed = |layout: &Layout| layout.servers[&me.server].standing == Standing::Removed;
        let state = self
            .mirror
            .wait_for(|state| removed(&state.layout) || !state.layout.is_current(me))
            .await;
        if !removed(&state.layout) {
            return Err(StartError::Superseded(self.address.clone()));
        }
        tracing::info!("this server has been removed from the cluster; its folder can be deleted");
        Ok(())
    }
}
