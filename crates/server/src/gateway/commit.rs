//! Has the catalog accept a write whose parts are durable.
//!
//! The commit lists the write's *unsettled* nodes: those that it may create, and those that may have been
//! dropped as idle by then. The catalog decides which of them exist. A command has room for some thousands of
//! nodes, so a large write sends most of them ahead.

use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::{Ack, Command, Commit, Listing, Outcome, Refusal};
use shoal_protocol::Error;
use shoal_types::{Epoch, PartitionId};
use tokio::time::{Instant, sleep, timeout_at};

use super::attempt::Attempt;
use super::erasing::NamesAny;
use super::split::Split;
use super::{Gateway, Job, RETRY};
use crate::catalog::ProposeError;

/// The most commands of one write that are in flight, which bounds the memory of their encodings.
const COMMANDS_AT_A_TIME: usize = 32;

/// What the catalog made of an attempt, unless the write has failed.
enum Verdict {
    Committed(Ack),
    /// The parts are too old, or no longer durable.
    StoreAgain,
    /// The nodes must be looked up again.
    LostRace,
    /// An erasure came first, and this server has heard of it.
    Erased,
}

impl Gateway {
    /// Stores and commits a write. It gives `None` if its nodes must be looked up again.
    pub(super) async fn store_and_commit(
        &self,
        job: &mut Job,
        split: &Split,
        names_any: NamesAny<'_>,
    ) -> Result<Option<Ack>, Error> {
        while job.outlasts_erasures(&self.ports().state(), names_any) {
            let mut attempt = self.store(job, split).await?;
            loop {
                match self.commit(job, split, &mut attempt).await? {
                    Verdict::Committed(ack) => return Ok(Some(ack)),
                    Verdict::LostRace => return Ok(None),
                    Verdict::Erased if job.outlasts_erasures(&self.ports().state(), names_any) => {}
                    Verdict::Erased | Verdict::StoreAgain => break,
                }
            }
        }
        Ok(None)
    }

    async fn commit(
        &self,
        job: &mut Job,
        split: &Split,
        attempt: &mut Attempt,
    ) -> Result<Verdict, Error> {
        let (name, deadline, state) = (&job.name, job.call.deadline, attempt.state.clone());
        self.reserve_at_members(job, attempt, split.unsettled().count()).await?;
        let commit = Commit {
            write: attempt.write,
            key: name.key_digest(),
            contents: name.contents,
            partitions: split.parts.keys().copied().collect(),
            receipts: attempt.receipts.clone(),
            layout: state.layout.version,
            active_since: split.active_since,
            edges: split.edges,
            rows: split.rows,
            urgent: self.traffic.is_urgent() || job.company.is_some(),
            express: super::express::is_on(),
            has_own_room: self.has_own_room(job),
            bookmark: name.bookmark.clone(),
            times: name.times,
            has_undated_rows: split.has_undated_rows,
            has_undated_edges: split.has_undated_edges,
            has_punctual_rows: job.rows.are_punctual(),
            removals: split.removals,
            has_undated_removals: split.has_undated_removals,
            erased: job.erased,
            erases: split.erases.clone(),
            lacks_strings: !job.unnamed.is_empty(),
            groups: split.row_tables.clone(),
            backfilled: name.backfilled,
        };
        let command = self.list(commit, split, deadline).await?;
        if let Some(place) = job.place.take() {
            place.leave(deadline).await;
        }
        job.rows.attempt = Some((attempt.write, split.with_rows.clone()));
        attempt.decided = None;
        let outcome = self.ports().catalog.propose(command, deadline).await;
        attempt.decided = match &outcome {
            // A write that is sent again is acknowledged with the epoch of its first commit.
            Ok(Outcome::Committed(ack)) if ack.epoch > state.newest() => Some(ack.epoch),
            Err(ProposeError::InDoubt(_)) => None,
            _ => Some(Epoch(0)),
        };
        let refusal = match outcome {
            Ok(Outcome::Committed(ack)) => {
                self.newcomers.lock().welcome(split.unsettled(), attempt.write, ack);
                return Ok(Verdict::Committed(ack));
            }
            Ok(other) => unreachable!("a commit was answered with {other:?}"),
            Err(ProposeError::Refused(refusal)) => refusal,
            Err(ProposeError::InDoubt(cause)) => {
                return Err(Error::WriteInDoubt { key: name.key.clone(), cause });
            }
            Err(error) => {
                return Err(Error::unavailable(format!("nothing was written: {error}")));
            }
        };
        let partitions = match &refusal {
            Refusal::KeyReused
            | Refusal::SwappedOut
            | Refusal::Bookmark(_)
            | Refusal::Time(_)
            | Refusal::NoMoreRows(_) => {
                return Err(Error::InvalidArgument(refusal.to_string()));
            }
            // A node may only have seemed to be in doubt, to a replica that was behind.
            Refusal::NodesChanged | Refusal::MayBeIdle(_) => return Ok(Verdict::LostRace),
            // The call that was withdrawn may be another one, so ask to have a new attempt admitted.
            Refusal::Withdrawn => {
                job.key_was_withdrawn = true;
                Vec::new()
            }
            &Refusal::Erased(epoch) => {
                let heard = self.ports().state_where(|state| state.newest() >= epoch);
                return timeout_at(deadline, heard)
                    .await
                    .map(|_| Verdict::Erased)
                    .map_err(|_| super::out_of_touch());
            }
            Refusal::Unnamed => return Err(self.allow_strings(job).await),
            Refusal::Fenced => Vec::new(),
            Refusal::NotDurable(weak) => weak.iter().copied().map(PartitionId).collect(),
            _ => return Err(Error::unavailable(refusal.to_string())),
        };
        // The catalog refused because of something that `state` does not show yet, so wait for a
        // newer state.
        let newer = timeout_at(deadline, self.ports().catalog.state_after(state.revision)).await;
        if newer.is_err() || Instant::now() + RETRY >= deadline {
            return Err(Error::Unavailable {
                partitions,
                message: refusal.to_string(),
                lack: None,
            });
        }
        sleep(RETRY).await;
        Ok(Verdict::StoreAgain)
    }

    /// Builds the command that commits a write, and sends ahead the unsettled nodes that do not fit in it.
    async fn list(
        &self,
        commit: Commit,
        split: &Split,
        deadline: Instant,
    ) -> Result<Command, Error> {
        let Some((last, pieces)) = split.pieces.split_last() else {
            return Ok(Command::Commit(commit));
        };
        let list = |(piece, nodes)| Command::List { write: commit.write, piece, nodes };
        self.propose_all((0..).zip(pieces.iter().cloned()).map(list).collect(), deadline).await?;
        let count = split.unsettled().count() as u64;
        Ok(Command::Settle(commit, Listing { nodes: last.clone(), count, looked: split.looked }))
    }

    /// Proposes commands that prepare a commit.
    pub(super) async fn propose_all(
        &self,
        commands: Vec<Command>,
        deadline: Instant,
    ) -> Result<Vec<Outcome>, Error> {
        let outcomes = stream::iter(commands).map(|it| self.ports().catalog.propose(it, deadline));
        let outcomes = outcomes.buffer_unordered(COMMANDS_AT_A_TIME).try_collect().await;
        outcomes.map_err(|error| Error::unavailable(format!("nothing was written: {error}")))
    }
}
