//! Restores a cluster whose catalog has lost a majority of its disks, and has the other servers follow.
//!
//! Any server can run a restore (`conduct`). It finds every server that anyone knows of, stops the old
//! Raft group, and only then asks how long their logs are (`survey`). The server with the longest log
//! asks the others what their replicas hold, and works out where each graph can go on (`choice`). It
//! makes itself the only member of a new Raft group, under a new cluster identity, so that no server of
//! the old history can talk to it (`decide`). The others are told of the new identity, or learn of it
//! when they *greet* a peer, which means asking it which cluster it belongs to. They give up their own
//! copies of the catalog, and join. The leader then adds members again. What happens when
//! a server meets another history than its own is in `meeting`.
//! If every member runs on a copy of its folder, the servers make a restore by themselves (`copies`).
//!
//! A server changes history by noting in its folder what has to be done, and then starting again as a
//! new process. Nothing of the old history stays in memory, and a crash on the way does no harm. The new
//! process first sets aside all the files of the old history (`change`), so that a wrong choice can be
//! made again. Replicas that hold lost epochs are dealt with in `replicas::lineage`.

mod change;
mod choice;
mod conduct;
mod copies;
mod decide;
mod meeting;
mod notes;
mod step;
mod survey;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

pub(crate) use self::change::complete;
use self::step::{INTERRUPTED, Step};
use crate::StartError;
use crate::catalog::wire;
use crate::folder::{Former, Pending, once_disk_works};
use crate::server::Server;

/// How long the server whose log was chosen waits for the others to be told, before it restarts.
const FOLLOWING: Duration = Duration::from_secs(3);
/// The delay before the process is replaced, so that the answer to `shoal restore` can be sent.
const FAREWELL: Duration = Duration::from_millis(200);

/// How often a server whose hold is sealed asks whether the restore has failed.
const SEAL_POLL: Duration = Duration::from_secs(1);

impl Server {
    pub(crate) async fn take_step(&self, step: Step) -> Bytes {
        let (hold, done) = (self.member.hold(), Ok::<(), String>(()));
        let done_if =
            |is_done: bool, why: &str| wire::encode(&is_done.then_some(()).ok_or(why.to_owned()));
        match step {
            Step::IsConcerned(with) => wire::encode(&done.and(Ok(self.is_concerned(with).await))),
            Step::Hold(restore) => done_if(hold.take(restore), "another restore is under way"),
            Step::Renew(restore) => done_if(hold.renew(restore), INTERRUPTED),
            Step::Seal(restore, maker) => wire::encode(&self.seal(restore, maker)),
            Step::Release(restore) => {
                self.release(restore);
                wire::encode(&done)
            }
            Step::Account => wire::encode(&self.account().await),
            Step::Inventory(cluster, graph, skip) => {
                wire::encode(&self.inventory(cluster, graph, skip).await)
            }
            Step::Decide(brief) => wire::encode(&self.decide(&brief).await),
            Step::IsUnmade => wire::encode(&self.is_unmade().await),
            Step::Follow(charter) => {
                let restore = charter.cluster.0;
                match self.peers.charter() {
                    Some(own) if charter.succeeds(own) => self.peers.leave_for(charter),
                    Some(_) => {}
                    // A server with an empty folder has no history to leave.
                    None => self.release(restore),
                }
                wire::encode(&done)
            }
            Step::Meet(other, holds) => wire::encode(&self.be_met(&other, holds).await),
            Step::Stop(rival) => wire::encode(&self.stop_for(*rival).await),
        }
    }

    /// Seals this server's hold, so that no restart ends it either.
    fn seal(&self, restore: u64, maker: String) -> Result<(), String> {
        if !self.member.hold().seal(restore, maker.clone()) {
            return Err(INTERRUPTED.to_owned());
        }
        let saved = self.folder.save_seal(Some((restore, maker)));
        saved.map_err(|error| format!("it cannot write to its folder: {error}"))
    }

    fn release(&self, restore: u64) {
        let hold = self.member.hold();
        hold.release(restore);
        // A seal that is left in the folder is found to be void after the next start.
        if hold.sealed_by().is_none() {
            self.folder.save_seal(None).ok();
        }
    }

    /// Releases a sealed hold if the server that was to make the restore says that it has not, for ever.
    /// If it has, this server learns of that like any other that was not told.
    pub(crate) async fn watch_seal(self: Arc<Self>) {
        let mut last = None;
        loop {
            sleep(SEAL_POLL).await;
            let seal = self.member.hold().sealed_by();
            // A restore that goes well is over before its seal is seen twice.
            if let Some((restore, maker)) = seal.as_ref().filter(|_| seal == last) {
                // A server that has started again in the new history does not answer this.
                let request = Step::IsUnmade.request();
                let answer = self.peers.ask::<Result<bool, String>>(maker, &request);
                match timeout(SEAL_POLL, answer).await {
                    Ok(Ok(Ok(true))) => self.release(*restore),
                    _ => tracing::warn!(
                        "waiting to learn whether {maker} has made a restore: start that server, or \
                         if it is lost, run `shoal restore` again"
                    ),
                }
            }
            last = seal;
        }
    }

    /// Returns when this process must restart in another history.
    pub(crate) async fn change_of_history(&self) -> StartError {
        let (charter, rival) = tokio::select! {
            biased;
            () = self.restoring.notified() => {
                timeout(FOLLOWING, self.peers.successor()).await.ok();
                sleep(FAREWELL).await;
                return StartError::Restart("a new history begins from its copy of the catalog");
            }
            charter = self.peers.successor() => (charter, None),
            found = self.meet_other_histories() => found,
        };
        // The disk may keep this process waiting for longer than a lease lasts.
        self.member.hold().close();
        let former = Former { rival, ..Former::of(self.peers.charter().unwrap_or(&charter)) };
        let discard =
            async || self.folder.claim(&self.address, &charter, Some((Pending::Discard, &former)));
        // The server that runs a restore is among those that follow it.
        let farewell = sleep(FAREWELL);
        let noted = once_disk_works(self.folder.path(), discard).await;
        farewell.await;
        noted.err().unwrap_or(StartError::Restart("its cluster goes on from another catalog"))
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
