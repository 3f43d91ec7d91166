//! The reads that wait for a lost partition to return. Each such wait is a *vigil*.
//!
//! Those reads have left the [line](super::line) and the shuttles to others. Since they go on asking, they also spare
//! later reads the wait by which they found out that the partition is lost.

use std::collections::BTreeMap;
use std::sync::Mutex;

use shoal_types::PartitionId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::process::lock;

/// How many reads wait for each partition.
#[derive(Default)]
pub struct Vigils(Mutex<BTreeMap<PartitionId, usize>>);

/// One read's wait, until it is dropped.
pub struct Vigil<'a> {
    vigils: &'a Vigils,
    partition: PartitionId,
    _place: Option<SemaphorePermit<'a>>,
}

impl Vigils {
    pub fn partitions(&self) -> Vec<PartitionId> {
        lock(&self.0).keys().copied().collect()
    }

    /// Begins a wait, unless it needs one of some `places` and none is free.
    pub fn begin<'a>(
        &'a self,
        partition: PartitionId,
        places: Option<&'a Semaphore>,
    ) -> Option<Vigil<'a>> {
        let _place = places.map(Semaphore::try_acquire).transpose().ok()?;
        *lock(&self.0).entry(partition).or_default() += 1;
        Some(Vigil { vigils: self, partition, _place })
    }
}

impl Drop for Vigil<'_> {
    fn drop(&mut self) {
        lock(&self.vigils.0).retain(|&partition, reads| {
            *reads -= usize::from(partition == self.partition);
            *reads > 0
        });
    }
}
