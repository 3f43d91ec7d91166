//! Restores a cluster whose catalog has lost a majority of its disks, and has the other servers follow.
//!
//! A restore makes the server with the longest log the only member of a new Raft group, under a new
//! cluster identity, so that no server of the old history can talk to it. Every other server learns of
//! the new identity when it *greets* a peer, which means asking it which cluster it belongs to. It then
//! deletes its own copy of the catalog, and joins. The leader then adds members again.
//!
//! A server changes history by noting in its folder what has to be done, and then starting again as a
//! new process. Nothing of the old history stays in memory, and a crash on the way does no harm.
//! Replicas that hold lost epochs are dealt with in `replicas::lineage`.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::{ClusterId, Command, Entry, Order};
use shoal_protocol::Error;
use shoal_protocol::proto::PlanRestoreReply;
use shoal_replication::Folder;
use tokio::time::{Instant, sleep, timeout};

use crate::StartError;
use crate::catalog::wire::{self, Request};
use crate::folder::{ClusterIdentity, DataFolder, Pending, once_disk_works};
use crate::server::Server;

/// How long other servers have to answer while a restore is planned.
const SURVEY: Duration = Duration::from_secs(2);
/// The delay before the process is replaced, so that the answer to `shoal restore` can be sent.
const FAREWELL: Duration = Duration::from_millis(200);

/// Completes the change of history that this server's previous process began, if it began one.
/// `charter` is the cluster's identity.
pub(crate) async fn complete(
    folder: &DataFolder,
    address: &str,
    charter: &ClusterIdentity,
    retention: Duration,
) -> io::Result<()> {
    match folder.pending() {
        None => return Ok(()),
        Some(Pending::Discard) => match std::fs::remove_dir_all(folder.catalog()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        },
        Some(Pending::Refound) => {
            let (nonce, cluster) = (charter.cluster.0, Some(charter.cluster));
            let commands = vec![Order::for_cluster(Command::Restore { nonce, cluster })];
            let entry = Entry { elapsed: Duration::ZERO, retention, leader: nonce, commands };
            let disk = Folder::open(folder.catalog())?;
            shoal_replication::refound(disk, address, wire::encode(&entry)).await?;
        }
    }
    folder.claim(address, charter, None)
}

impl Server {
    /// The term and index at which this server's Raft log ends, if it has one.
    pub(crate) fn log_end(&self) -> Option<(u64, u64)> {
        self.member.group().last_entry().map(|(term, index)| (term, index.0))
    }

    /// Asks every server how much of the catalog it has.
    pub(crate) async fn plan_restore(&self) -> Result<PlanRestoreReply, Error> {
        if self.folder.pending().is_some() {
            return Err(Error::unavailable(format!("{} is changing history", self.address)));
        }
        let ask = async |address: String| {
            let end = self.peers.ask::<Option<(u64, u64)>>(&address, &Request::LogEnd);
            (timeout(SURVEY, end).await.ok().and_then(Result::ok), address)
        };
        let (ends, newest) = tokio::join!(
            join_all(self.everyone().into_iter().map(ask)),
            self.proposer.newest_epoch(Instant::now() + SURVEY),
        );
        let logs = ends.iter().filter_map(|(end, address)| Some(((*end)??, address)));
        let (_, server) = logs.max().ok_or_else(|| {
            Error::InvalidArgument(
                "no server that answers has a copy of the catalog: put back a copy of a member's \
                 folder and start that server, or import into a new cluster"
                    .into(),
            )
        })?;
        let silent = ends.iter().filter(|(end, _)| end.is_none()).map(|(_, it)| it.clone());
        let silent: Vec<_> = silent.collect();
        // Keep the present Raft group only if every server answers. A silent one may hold the lost
        // history's log, with a later term. In the same group, it would win an election on its return
        // and undo the restore.
        let majority = newest.is_ok() && silent.is_empty();
        Ok(PlanRestoreReply { server: server.clone(), majority, silent })
    }

    /// Starts a new history: in the present Raft group if that has a `majority`, or else in a new one.
    pub(crate) async fn restore(&self, majority: bool, deadline: Instant) -> Result<(), Error> {
        if majority {
            let restore = Command::Restore { nonce: rand::random(), cluster: None };
            return self
                .proposer
                .propose(restore, deadline)
                .await
                .map(drop)
                .map_err(crate::catalog::ProposeError::of_change);
        }
        let Some(old) = self.peers.charter().filter(|_| self.log_end().is_some()) else {
            let problem = "has no copy of the catalog, or its folder has no `identity` file";
            return Err(Error::InvalidArgument(format!("{} {problem}", self.address)));
        };
        let charter = ClusterIdentity {
            cluster: ClusterId(rand::random()),
            founders: old.founders.clone(),
            predecessors: old.predecessors.iter().copied().chain([old.cluster]).collect(),
        };
        self.folder.claim(&self.address, &charter, Some(Pending::Refound)).map_err(|error| {
            Error::unavailable(format!("{} cannot write to its folder: {error}", self.address))
        })?;
        self.restoring.notify_one();
        Ok(())
    }

    /// Returns when the cluster has been restored, so that this process must restart in the new
    /// history.
    pub(crate) async fn change_of_history(&self) -> StartError {
        let (charter, reason) = tokio::select! {
            () = self.restoring.notified() => {
                sleep(FAREWELL).await;
                return StartError::Restart("a new history begins from its copy of the catalog");
            }
            charter = self.peers.successor() => (Some(charter), "its cluster goes on from another catalog"),
            () = self.member.divergence() => {
                (self.peers.charter().cloned(), "the other members have lost entries that it holds")
            }
        };
        let discard = async || match &charter {
            Some(charter) => self.folder.claim(&self.address, charter, Some(Pending::Discard)),
            None => Ok(()),
        };
        once_disk_works(self.folder.path(), discard)
            .await
            .err()
            .unwrap_or(StartError::Restart(reason))
    }

    /// The address of every server that this one knows of, with its own.
    pub(crate) fn everyone(&self) -> BTreeSet<String> {
        let mut addresses = BTreeSet::from_iter(self.contacts.iter().cloned());
        addresses.extend(self.mirror.map().servers.values().cloned());
        addresses.extend(self.peers.claimants());
        addresses.insert(self.address.clone());
        addresses
    }
}
