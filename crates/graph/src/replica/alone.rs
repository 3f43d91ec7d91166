//! Saves that a replica orders for itself, and carries out at once.
//!
//! Its files then differ from its peers'. So a server saves alone only if it cannot wait for the log, and
//! later copies a peer's files. Benchmarks and tests of one replica have no log, and always save alone.

use super::Replica;
use super::orders::Order;
use super::round::Round;
use super::row_schedule::RowPolicy;
use super::saver::Pacer;
use super::work::Work;
use crate::StoreError;

type Pace<'a> = &'a mut dyn FnMut(u64);

impl Replica {
    /// Makes all that has been applied durable, and then does some work. Pending orders come first. If it
    /// fails, the replica goes on as before.
    pub fn save_alone(&self, work: Option<Work>, pace: Pace) -> Result<(), StoreError> {
        let (mut saver, pacer) = (self.saver.lock(), &mut Pacer::new(pace));
        let mut finish = || {
            while self.step(&mut saver, pacer)? {}
            Ok(())
        };
        finish()?;
        let wanted = self.wanted.load_full();
        let (horizon, pins) = (wanted.horizon(), wanted.pins().to_vec());
        self.enqueue(None, Order { horizon, pins, work, ..Order::default() });
        let saved = finish();
        let mut applier = self.applier.lock();
        let mut orders = self.orders.lock();
        if orders.front().is_some_and(|order| order.number.is_none())
            && let Some(failed) = orders.pop_front()
            && !failed.is_saved
        {
            applier.unordered_bytes += failed.unsaved_bytes;
            applier.unordered_rows_digest ^= failed.unsaved_rows_digest;
        }
        applier.release_freed();
        saved
    }

    /// Whether [`Replica::compact`] would free a useful amount of memory or disk.
    pub fn wants_compaction(&self) -> bool {
        self.wants_checkpoint()
            || self.wants_tidying()
            || self.due_rewrite(RowPolicy::default()).is_some()
    }

    /// Makes a checkpoint, tidies, and rewrites rows or strings if that is due. It seals no spans.
    pub fn compact(&self, pace: Pace) -> Result<(), StoreError> {
        self.save_alone(None, pace)?;
        self.tidy(pace)?;
        self.due_rewrite(RowPolicy::default())
            .map_or(Ok(()), |work| self.save_alone(Some(work), pace))
    }

    /// Merges a stripe or saves the nodes, if that is due.
    pub fn merge(&self, pace: Pace) -> Result<(), StoreError> {
        self.due_merge(false).map_or(Ok(()), |work| self.save_alone(Some(work), pace))
    }

    /// Makes a checkpoint, and does a whole [`Round`] of work.
    pub fn compact_fully(&self, pace: Pace) -> Result<(), StoreError> {
        let mut round = Round::default();
        self.save_alone(None, pace)?;
        while let Some(work) = round.next(self, pace) {
            match self.save_alone(Some(work), pace) {
                // The other work may free the memory.
                Ok(()) | Err(StoreError::NoMemory(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
