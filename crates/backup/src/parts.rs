//! Copies some partitions' parts of the writes in some epochs.

use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::EpochRecord;
use shoal_graph::{GraphId, PartitionId};
use tokio::task::{JoinSet, spawn_blocking};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoints::Copier;
use crate::cluster::Place;
use crate::objects::{Bundle, Extent, PARTS, Step, Stretch, pack};

const PARTITIONS_AT_ONCE: usize = 32;
/// No further partition joins a bundle of this size.
const BUNDLE_BYTES: usize = 8 << 20;

impl Copier {
    /// Stores bundles for the piece of the log that has this `revision`. Whoever does it again stores the same.
    pub async fn copy_parts(
        &self,
        (graph, partitions): (GraphId, &[PartitionId]),
        records: &[Arc<EpochRecord>],
        revision: u64,
    ) -> Result<Vec<Bundle>> {
        let changed = partitions.iter().filter(|&&it| records.iter().any(|own| own.changes(it)));
        let read = async |&partition| {
            let steps = self.read_steps((graph, partition), records).await?;
            anyhow::Ok((partition, spawn_blocking(move || pack(&steps)).await??))
        };
        let mut left = changed.clone().count();
        let mut reads = stream::iter(changed).map(read).buffered(PARTITIONS_AT_ONCE);
        let (mut puts, mut bytes, mut extents) = (JoinSet::new(), Vec::new(), Vec::new());
        while let Some((partition, packed)) = reads.try_next().await? {
            let range = bytes.len() as u64..(bytes.len() + packed.len()) as u64;
            extents.push(Extent { partition, range, checksum: xxh3_64(&packed) });
            bytes.extend(packed);
            left -= 1;
            if left == 0 || bytes.len() >= BUNDLE_BYTES {
                let name =
                    format!("{PARTS}/{}_{:016x}", Stretch::prefix(revision), xxh3_64(&bytes));
                let bundle = Bundle { name, extents: std::mem::take(&mut extents) };
                let (store, bytes) = (self.store.for_log(), std::mem::take(&mut bytes));
                puts.spawn(
                    async move { store.put(&bundle.name, bytes.into()).await.map(|()| bundle) },
                );
            }
        }
        puts.join_all().await.into_iter().collect()
    }

    async fn read_steps(&self, place: Place, records: &[Arc<EpochRecord>]) -> Result<Vec<Step>> {
        let partition = place.1;
        let writes = Vec::from_iter(records.iter().flat_map(|it| it.writes_to(partition)));
        let mut parts = self.cluster.read_parts(place, &writes).await?.into_iter();
        let step = |record: EpochRecord| Step {
            parts: parts.by_ref().take(record.writes.len()).collect(),
            record,
        };
        Ok(records.iter().filter_map(|it| narrowed(it, &[partition])).map(step).collect())
    }
}

/// An epoch with only its writes to some partitions, if it changes any of those.
pub fn narrowed(record: &EpochRecord, partitions: &[PartitionId]) -> Option<EpochRecord> {
    let own =
        record.writes.iter().filter(|it| partitions.iter().any(|&own| it.partitions.contains(own)));
    let narrow = EpochRecord { writes: own.cloned().collect(), ..*record };
    partitions.iter().any(|&it| narrow.changes(it)).then_some(narrow)
}
