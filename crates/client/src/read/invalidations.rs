//! Cache invalidation: telling the cache which rows have changed.
//!
//! Invalidations are piggybacked on the calls of a batch's last hop, which reach nearly every
//! partition. Only those still missing after that need a round of their own.

use shoal_cache::Cache;
use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{self};
use shoal_types::{Epoch, PartitionId, TableId};

/// A group's cache, and the partitions whose rows a request will look for in it.
pub struct Invalidations<'a> {
    pub group: TableId,
    pub cache: &'a Cache,
    /// In ascending order.
    pub partitions: &'a [PartitionId],
}

impl Invalidations<'_> {
    /// The most groups whose invalidations one call asks for. Any others get a round of their own.
    pub const MOST_IN_A_CALL: usize = 4;

    /// The epoch after which the cache needs a partition's invalidations, in order to be used at
    /// `epoch`. `None` if it has them all.
    pub fn unheard(&self, partition: PartitionId, epoch: Epoch) -> Option<Epoch> {
        self.partitions.binary_search(&partition).ok()?;
        let heard = self.cache.invalidated_through(partition);
        if heard.is_none() {
            self.cache.start_afresh(partition, epoch);
        }
        heard.filter(|&heard| heard < epoch)
    }

    /// Takes a server's answer to [`Invalidations::unheard`].
    pub fn hear(&self, partition: PartitionId, epoch: Epoch, body: &[u8]) -> Result<(), Malformed> {
        match reads::take_changes(body)? {
            Some(changed) => self.cache.invalidate(partition, epoch, &changed),
            None => self.cache.start_afresh(partition, epoch),
        }
        Ok(())
    }
}
