//! Lets a writer take back a call that a silent gateway may still hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::old::catalog::{Digest, Refusal, Time, WriteId};

/// A withdrawal is kept for at least as long as the key of a committed write.
const LIFETIME: Duration = Duration::from_secs(65 * 60);
const MAX_KEYS: usize = 16_384;
/// The most withdrawn calls of one key, and the most admitted attempts.
const MAX_PER_KEY: usize = 32;

/// The withdrawn calls, by the digest of their key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Withdrawals(BTreeMap<[u8; 16], Withdrawn>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Withdrawn {
    /// When the latest of the calls was withdrawn.
    at: Time,
    calls: BTreeSet<u64>,
    /// The attempts that have been admitted, each with its call.
    admitted: Vec<(WriteId, u64)>,
}

impl Withdrawals {
    /// Withdraws a call whose key has not been committed.
    pub fn withdraw(&mut self, key: Digest, call: u64, now: Time) -> Result<(), Refusal> {
        self.0.retain(|_, withdrawn| now.since(withdrawn.at) <= LIFETIME);
        let has_room = match self.0.get(&key.0) {
            Some(withdrawn) => withdrawn.calls.len() < MAX_PER_KEY,
            None => self.0.len() < MAX_KEYS,
        };
        if !has_room {
            return Err(Refusal::Invalid("too many writes have been withdrawn".into()));
        }
        let withdrawn = self.0.entry(key.0).or_default();
        withdrawn.at = now;
        withdrawn.calls.insert(call);
        Ok(())
    }

    /// Lets one attempt of a call commit, for as long as that call is not withdrawn. Attempts that began
    /// before `fence` can no longer commit.
    pub fn admit(
        &mut self,
        key: Digest,
        call: u64,
        write: WriteId,
        fence: Time,
    ) -> Result<(), Refusal> {
        let Some(Withdrawn { calls, admitted, .. }) = self.0.get_mut(&key.0) else { return Ok(()) };
        admitted.retain(|(write, call)| write.begun >= fence && !calls.contains(call));
        if calls.contains(&call) || admitted.len() >= MAX_PER_KEY {
            return Err(Refusal::Withdrawn);
        }
        admitted.push((write, call));
        Ok(())
    }

    /// Refuses a commit that may belong to a withdrawn call.
    pub fn check(&self, key: Digest, write: WriteId) -> Result<(), Refusal> {
        let Some(Withdrawn { calls, admitted, .. }) = self.0.get(&key.0) else { return Ok(()) };
        let is_admitted = admitted.iter().any(|(it, call)| *it == write && !calls.contains(call));
        if is_admitted { Ok(()) } else { Err(Refusal::Withdrawn) }
    }
}
