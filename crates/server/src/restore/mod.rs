//! Restores a cluster whose catalog has lost a majority of its disks, and has the other servers follow.
//!
//! Any server can run a restore (`conduct`). It finds every server that anyone knows of, stops the old
//! Raft group, and only then asks how long their logs are (`survey`). The server with the longest log
//! asks the others what their replicas hold, and works out where each graph can go on (`choice`). It
//! makes itself the only member of a new Raft group, under a new cluster identity, so that no server of
//! the old history can talk to it (`decide`). The others are told of the new identity, or learn of it
//! when they *greet* a peer, which means asking it which cluster it belongs to. They give up their own
//! copies of the catalog, and join. The leader then adds members again. But servers that the restore did
//! not reach may have gone on taking writes, and then they do not follow it (`succession`).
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
mod last_write;
mod succession;
mod survey;
mod terms;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::ClusterId;
use shoal_types::GraphId;
use shoal_wire::Wire;
use tokio::time::{sleep, timeout};

pub(crate) use self::change::complete;
use self::decide::Brief;
use self::last_write::Uptime;
pub(crate) use self::last_write::encoded_uptime;
use self::terms::{Epochs, Terms};
use crate::StartError;
use crate::catalog::wire::{self, Request};
use crate::folder::{ClusterIdentity, Former, Pending, once_disk_works};
use crate::server::Server;

/// How long the server whose log was chosen waits for the others to be told, before it restarts.
const FOLLOWING: Duration = Duration::from_secs(3);
/// The delay before the process is replaced, so that the answer to `shoal restore` can be sent.
const FAREWELL: Duration = Duration::from_millis(200);

/// How often a server whose hold is sealed asks whether the restore has failed.
const SEAL_POLL: Duration = Duration::from_secs(1);
const ANOTHER_CATALOG: &str = "its cluster goes on from another catalog";
const INTERRUPTED: &str = "the restore was interrupted; try again";

/// What one server asks of another during a restore. A restore is named by a random number, which
/// becomes the id of the cluster. Each answer is a `Result`, whose error is a sentence about the
/// server that gave it.
pub(crate) enum Step {
    /// Keeps the server's member out of its Raft group for a while. The answer is `()`.
    Hold(u64),
    /// Extends that, unless it has ended. The answer is `()`.
    Renew(u64),
    /// Makes that last until the outcome is known to the server at this address, which is about to make
    /// the restore. The answer is `()`.
    Seal(u64, String),
    /// Ends the hold, since the restore has failed. The answer is `()`.
    Release(u64),
    /// The answer is an [`Account`](survey::Account).
    Account,
    /// The answer is an [`Inventory`](crate::replicas::Inventory) of a graph, without this many of the
    /// first parts.
    Inventory(GraphId, usize),
    /// Asks the server with the longest log to plan the restore, and perhaps to make it. The answer is a
    /// [`Decision`](decide::Decision).
    Decide(Brief),
    /// Asks whether the server has left a restore unmade. The answer is a `bool`.
    IsUnmade,
    /// Says that the restore is made, and gives the cluster's new identity. The answer is `()`.
    Follow(ClusterIdentity, Box<Terms>),
    /// The answer is a [`Stance`](succession::Stance).
    Stance,
    /// Says that this cluster has rejected the restore, whose graphs went on from these epochs. The
    /// answer is `()`.
    GiveUp(ClusterId, Epochs, ClusterIdentity),
    /// Holds the server for a while, and fails unless it is in this restore and has not gone beyond these
    /// epochs. The answer is the members' addresses as its log has them, which are none if it has no log.
    HoldIfUnused(ClusterId, Epochs),
}
shoal_wire::oneof! {
    Step {
        1: Hold(1: it), 2: Renew(1: it), 3: Seal(1: a, 2: b), 4: Release(1: it), 5: Account,
        6: Inventory(1: a, 2: b), 7: Decide(1: it), 8: IsUnmade, 9: Follow(1: a, 2: b), 10: Stance,
        11: GiveUp(1: a, 2: b, 3: c), 12: HoldIfUnused(1: a, 2: b),
    }
}

impl Server {
    /// The term and index at which this server's Raft log ends, if it has one.
    pub(crate) fn log_end(&self) -> Option<(u64, u64)> {
        self.member.group().last_entry().map(|(term, index)| (term, index.0))
    }

    pub(crate) async fn take_step(&self, step: Step) -> Bytes {
        let (hold, done) = (self.member.hold(), Ok::<(), String>(()));
        let done_if =
            |is_done: bool, why: &str| wire::encode(&is_done.then_some(()).ok_or(why.to_owned()));
        match step {
            Step::Hold(restore) => done_if(hold.take(restore), "another restore is under way"),
            Step::Renew(restore) => done_if(hold.renew(restore), INTERRUPTED),
            Step::Seal(restore, maker) => wire::encode(&self.seal(restore, maker)),
            Step::Release(restore) => {
                self.release(restore);
                wire::encode(&done)
            }
            Step::Account => wire::encode(&self.account().await),
            Step::Inventory(graph, skip) => wire::encode(&self.inventory(graph, skip).await),
            Step::Decide(brief) => wire::encode(&self.decide(brief).await),
            Step::IsUnmade => wire::encode(&self.is_unmade().await),
            Step::Follow(charter, terms) => {
                let restore = charter.cluster.0;
                match self.peers.charter() {
                    Some(own) if charter.succeeds(own) => self.peers.leave_for(charter),
                    Some(_) => {}
                    // A server with an empty folder has no history to leave.
                    None => self.release(restore),
                }
                // Servers that return late must learn the terms even if the chosen server is lost.
                let terms = Terms { made: Uptime::now(), is_reported: true, ..*terms };
                self.folder.keep_terms([terms]).ok();
                wire::encode(&done)
            }
            Step::Stance => wire::encode(&self.stance().map_err(|error| error.to_string())),
            Step::HoldIfUnused(restore, kept) => {
                let members = self.hold_if_unused(restore, &kept).await;
                wire::encode(&members.map_err(|error| error.to_string()))
            }
            Step::GiveUp(restore, kept, old) => {
                let given_up = self.give_up(restore, kept, old).await;
                wire::encode(&given_up.map_err(|error| error.to_string()))
            }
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

    /// Has a server, which may be this one, take a step. The outer error means that no answer came.
    async fn ask_step<T: Wire>(
        &self,
        address: &str,
        step: Step,
        patience: Duration,
    ) -> Result<Result<T, String>, String> {
        let request = Request::Restore(wire::encode(&step));
        match timeout(patience, self.peers.ask::<Result<T, String>>(address, &request)).await {
            Ok(Ok(answer)) => Ok(answer.map_err(|why| format!("{address}: {why}"))),
            Ok(Err(unanswered)) => Err(unanswered.to_string()),
            Err(_) => Err(format!("{address}: it did not answer in {patience:?}")),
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
                match self.ask_step(maker, Step::IsUnmade, SEAL_POLL).await {
                    Ok(Ok(true)) => self.release(*restore),
                    _ => tracing::warn!(
                        "waiting to learn whether {maker} has made a restore: start that server, or \
                         if it is lost, run `shoal restore` again"
                    ),
                }
            }
            last = seal;
        }
    }

    /// Returns when the cluster has been restored, so that this process must restart in the new
    /// history.
    pub(crate) async fn change_of_history(&self) -> StartError {
        let (charter, reason) = tokio::select! {
            biased;
            () = self.restoring.notified() => {
                let is_told = timeout(FOLLOWING, self.peers.successor()).await.is_ok();
                sleep(FAREWELL).await;
                // Without this note the restore counts as in doubt, which is the safe side.
                if is_told {
                    self.folder.note_reported().ok();
                }
                return StartError::Restart("a new history begins from its copy of the catalog");
            }
            charter = self.peers.successor() => (Some(charter), ANOTHER_CATALOG),
            charter = self.accepted_restore() => (Some(charter), ANOTHER_CATALOG),
            () = self.member.divergence() => {
                (self.peers.charter().cloned(), "the other members have lost entries that it holds")
            }
        };
        // The disk may keep this process waiting for longer than a lease lasts.
        self.member.hold().close();
        let former = self.peers.charter().or(charter.as_ref()).map(Former::of);
        let discard = async || match charter.as_ref().zip(former.as_ref()) {
            Some((charter, former)) => {
                self.folder.claim(&self.address, charter, Some((Pending::Discard, former)))
            }
            None => Ok(()),
        };
        // The server that runs a restore is among those that follow it.
        let farewell = sleep(FAREWELL);
        let noted = once_disk_works(self.folder.path(), discard).await;
        farewell.await;
        noted.err().unwrap_or(StartError::Restart(reason))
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
