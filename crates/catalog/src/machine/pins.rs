//! Pins, which keep an epoch readable after its retention time.
//!
//! A retried call can arrive late, for example from a server that was paused. A late unpin would then
//! remove a newer pin of the same name. So each call carries a random nonce, and takes effect only once.

use std::collections::VecDeque;

use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_types::Epoch;

use super::{Catalog, invalid};
use crate::{Outcome, Refusal, Verdict};

const MAX_PINS: usize = 1_000;
const CALLS_REMEMBERED: usize = 4_096;

/// The nonces of the latest calls, each with the catalog's answer, oldest first.
#[derive(Clone, Default)]
pub(super) struct Decided(VecDeque<(u64, Verdict)>);
shoal_wire::newtype! { Decided(VecDeque<(u64, Verdict)>) }

impl Decided {
    /// The answer that the call with this nonce got, if it has been decided.
    pub(super) fn get(&self, nonce: u64) -> Option<Verdict> {
        self.0.iter().find(|(known, _)| *known == nonce).map(|(_, verdict)| verdict.clone())
    }

    /// Remembers an answer, and returns it.
    pub(super) fn note(&mut self, nonce: u64, verdict: Verdict) -> Verdict {
        if self.0.len() == CALLS_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((nonce, verdict.clone()));
        verdict
    }
}

impl Catalog {
    pub(super) fn once(
        &mut self,
        nonce: u64,
        decide: impl FnOnce(&mut Self) -> Verdict,
    ) -> Verdict {
        if let Some(verdict) = self.decided.get(nonce) {
            return verdict;
        }
        let verdict = decide(self);
        self.decided.note(nonce, verdict)
    }

    pub(super) fn pin(&mut self, name: &str, epoch: Epoch) -> Verdict {
        self.require_graph()?;
        let (pins, newest) = (&self.state.layout.pins, self.state.newest());
        match pins.get(name) {
            Some(&pinned) if pinned == epoch => return Ok(Outcome::Done),
            Some(pinned) => {
                return invalid(format!("{name:?} already pins epoch {pinned}; unpin it first"));
            }
            None => {}
        }
        if name.is_empty() || name.len() > MAX_NAME_BYTES {
            return invalid(format!("a pin's name must have from 1 to {MAX_NAME_BYTES} bytes"));
        }
        if pins.len() >= MAX_PINS {
            return invalid(format!("there are already {MAX_PINS} pins; unpin one first"));
        }
        if epoch < Epoch::IMPORT || epoch > newest {
            return invalid(format!("epoch {epoch} does not exist; the newest is {newest}"));
        }
        if self.state.is_expired(epoch) {
            return Err(Refusal::Expired(epoch));
        }
        self.edit().pins.insert(name.to_owned(), epoch);
        Ok(Outcome::Done)
    }

    pub(super) fn unpin(&mut self, name: &str) -> Verdict {
        if self.state.layout.pins.contains_key(name) {
            self.edit().pins.remove(name);
        }
        Ok(Outcome::Done)
    }
}
