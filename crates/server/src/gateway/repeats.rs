//! Recognizes a write that is sent again after it was committed.
//!
//! Ordinarily the catalog does that when the gateway commits the write a second time. But a repeat may
//! never get that far: a disk may be full, a partition may have no majority, or its nodes may have been
//! dropped as idle. Its writer would then go on trying until the key had expired, and the write would be
//! applied twice. So the gateway asks the catalog about the key of any write that fails or is slow.
//!
//! A server that is overloaded or full may turn a write away before it has read the contents. It cannot
//! acknowledge that write, since the key may have been used for another. So it has the catalog keep the
//! key, and tells the writer to go on trying.

use std::time::Duration;

use shoal_catalog::{Ack, Command, Digest, Outcome, Refusal};
use shoal_protocol::Error;
use tokio::time::{Instant, sleep};

use super::Gateway;
use super::request::Name;
use crate::catalog::ProposeError;

/// The key of a write is looked up once it has taken this long, or half of its time. Waiting for the
/// write to fail would leave no time to ask, since most failures are timeouts.
const SLOW: Duration = Duration::from_secs(1);
/// The most writes that are being turned away and whose keys are looked up at one time, so that an
/// overload is not passed on to the catalog. A writer that keeps trying soon gets its turn.
pub(super) const MAX_LOOK_UPS: usize = 32;

impl Gateway {
    /// The error for a write of which only the `key` has been read, and which has met this `refusal`.
    pub(crate) async fn turn_away(&self, key: String, refusal: Error, deadline: Instant) -> Error {
        match self.is_committed(&key, deadline).await {
            Some(false) => refusal,
            Some(true) => {
                let cause = "a write with its key has been committed, but this server is too short of \
                             memory or too busy to compare the two";
                Error::WriteInDoubt { key, cause: cause.into() }
            }
            None if matches!(refusal, Error::Unavailable { .. }) => refusal,
            // A refusal for good needs the catalog's word that the write is not a repeat.
            None => Error::unavailable(refusal.to_string()),
        }
    }

    /// Whether a write with this key has been committed, if the catalog says so soon.
    pub(super) async fn is_committed(&self, key: &str, deadline: Instant) -> Option<bool> {
        let ask = Command::Prolong { key: Digest::of(key.as_bytes()) };
        let _turn = self.look_ups.try_acquire().ok()?;
        match self.ports().catalog.propose(ask, deadline.min(Instant::now() + SLOW)).await {
            Ok(Outcome::Done) => Some(false),
            Ok(_) | Err(ProposeError::Refused(Refusal::KeyReused)) => Some(true),
            Err(_) => None,
        }
    }

    /// The outcome of `attempt`, unless the write was committed before. It then gets its first
    /// acknowledgement.
    pub(super) async fn unless_committed(
        &self,
        name: &Name,
        attempt: impl Future<Output = Result<Ack, Error>>,
        deadline: Instant,
    ) -> Result<Ack, Error> {
        let recall_if_slow = async {
            sleep(SLOW.min(deadline.saturating_duration_since(Instant::now()) / 2)).await;
            self.recall(name, deadline).await
        };
        let error = tokio::select! {
            biased;
            outcome = attempt => match outcome {
                Err(error) if !matches!(error, Error::WriteInDoubt { .. }) => error,
                outcome => return outcome,
            },
            Ok(Some(ack)) = recall_if_slow => return Ok(ack),
        };
        match self.recall(name, deadline).await {
            Ok(Some(ack)) => Ok(ack),
            // A refusal for good needs the catalog's word that the write is not a repeat.
            Err(unknown) if !matches!(error, Error::Unavailable { .. }) => Err(unknown),
            _ => Err(error),
        }
    }

    /// The acknowledgement of this write, if the catalog has committed it.
    async fn recall(&self, name: &Name, deadline: Instant) -> Result<Option<Ack>, Error> {
        let recall = Command::Recall { key: name.key_digest(), contents: name.contents };
        Ok(match self.ports().catalog.propose(recall, deadline).await? {
            Outcome::Committed(ack) => Some(ack),
            _ => None,
        })
    }
}
