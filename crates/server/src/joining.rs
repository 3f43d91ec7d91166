//! Turns a process that is listening into a server of the cluster.
//!
//! Founding, restarting, coming back with an empty folder and joining are one procedure, so that
//! one command serves for all. The server learns which cluster this is, finds its address on the
//! roster or adds it, and takes the next incarnation. That cancels every receipt of the previous
//! process, whose disk may have been replaced.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::{Command, Outcome, Receipt, Refusal, Standing};
use shoal_protocol::version::Versions;
use shoal_replication::Waiting;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use crate::StartError;
use crate::catalog::wire::Greeting;
use crate::catalog::{Peers, ProposeError};
use crate::folder::{ClusterIdentity, DataFolder, once_disk_works};
use crate::server::Server;

const ATTEMPT: Duration = Duration::from_secs(5);

/// Asks the listed servers which cluster they belong to. If the data folder belongs to no cluster yet,
/// it adopts theirs. If it belongs to another, the server refuses to start.
///
/// It refuses only if some server that has started disagrees with the folder, and none agrees. Servers
/// that are themselves starting are ignored. So a server with the wrong folder stops, and cannot make
/// the others stop.
pub(crate) async fn greet(
    peers: &Peers,
    folder: &DataFolder,
    own: &str,
    list: &[String],
) -> Result<(), StartError> {
    let greet = async |peer| (peer, peers.greet(peer).await);
    let others = list.iter().map(String::as_str).filter(|&peer| peer != own);
    let mut greetings: FuturesUnordered<_> = others.map(greet).collect();
    let mut verdict = Ok(());
    while let Some((peer, greeting)) = greetings.next().await {
        let Some(Greeting { charter: Some(other), started: true }) = greeting else { continue };
        let own = peers.adopt(other.clone());
        if own.cluster == other.cluster || own.succeeds(&other) || other.succeeds(own) {
            return Ok(());
        }
        let (own, other) = (own.cluster, other.cluster);
        verdict = Err(StartError::FolderOfAnotherCluster {
            path: folder.path().to_owned(),
            own,
            peer: peer.to_owned(),
            other,
        });
    }
    verdict
}

impl Server {
    /// Returns once this process has an incarnation and its mirror shows that.
    pub(crate) async fn join(
        &self,
        founders: &[String],
        list: &[String],
    ) -> Result<Receipt, StartError> {
        loop {
            let attempt = Instant::now() + ATTEMPT;
            if let Some(joined) = self.try_to_join(founders, attempt).await? {
                return Ok(joined);
            }
            if Instant::now() >= attempt {
                match self.member.group().status().role {
                    shoal_replication::Role::Waiting(why) if why != Waiting::NoSeat => {
                        tracing::warn!("waiting: {why}")
                    }
                    _ => tracing::warn!("waiting for a majority of the catalog's members"),
                }
                if self.peers.charter().is_some() {
                    greet(&self.peers, &self.folder, &self.address, list).await?;
                }
            }
        }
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
        if self.folder.charter(&self.address)?.is_none() {
            let claim = || async { self.folder.claim(&self.address, charter, None) };
            once_disk_works(self.folder.path(), claim).await?;
        }
        let server = state.layout.server_at(&self.address);
        let command = match server {
            Some(server) => {
                let after = state.layout.servers[&server].incarnation;
                Command::Start { server, after, zone: self.zone.clone(), versions: Versions::own() }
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
            let state = self.mirror.wait_for(|state| state.layout.version > version).await;
            let addresses =
                Vec::from_iter(state.layout.roster().map(|(_, server)| server.address.clone()));
            if addresses != remembered {
                let (server, saved) = (self.clone(), addresses.clone());
                let saving = spawn_blocking(move || server.folder.remember_roster(&saved));
                if !matches!(saving.await, Ok(Ok(()))) {
                    sleep(ATTEMPT).await;
                    continue;
                }
            }
            (remembered, version) = (addresses, state.layout.version);
        }
    }

    /// Follows the format version that the cluster uses, and keeps it in the folder.
    pub(crate) async fn remember_version(self: Arc<Self>) {
        let mut remembered = self.folder.version().ok().flatten();
        loop {
            let state = self.mirror.wait_for(|state| state.layout.format > remembered).await;
            let version = state.layout.format.unwrap_or_default();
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
        let removed = |layout: &shoal_catalog::Layout| {
            layout.servers[&me.server].standing == Standing::Removed
        };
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
