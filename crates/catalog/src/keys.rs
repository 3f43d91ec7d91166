//! The keys of recent writes, which make a write that is sent again apply once.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Ack, Digest, Refusal, Time};

/// The hour that is promised, and some slack.
const LIFETIME: Duration = Duration::from_secs(65 * 60);

/// A thousand writes a second for a lifetime, in about 400 MB. At the limit a write is refused,
/// since forgetting a key early could apply a write twice.
const MAX_KEYS: usize = 4_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Keys {
    /// The digest of the contents and the first acknowledgement, by the digest of the key.
    writes: HashMap<Digest, (Digest, Ack)>,
    /// The same keys, oldest first.
    ages: VecDeque<(Time, Digest)>,
}

impl Keys {
    /// The first acknowledgement of a write that has been committed before.
    pub(crate) fn recall(&self, key: Digest, contents: Digest) -> Result<Option<Ack>, Refusal> {
        match self.writes.get(&key) {
            Some(&(first, ack)) if first == contents => Ok(Some(ack)),
            Some(_) => Err(Refusal::KeyReused),
            None if self.writes.len() >= MAX_KEYS => Err(Refusal::TooManyKeys),
            None => Ok(None),
        }
    }

    pub(crate) fn remember(&mut self, key: Digest, contents: Digest, ack: Ack, now: Time) {
        self.writes.insert(key, (contents, ack));
        self.ages.push_back((now, key));
    }

    pub(crate) fn expire(&mut self, now: Time) {
        while let Some(&(_, key)) = self.ages.front().filter(|(at, _)| now.since(*at) > LIFETIME) {
            self.writes.remove(&key);
            self.ages.pop_front();
        }
    }
}
