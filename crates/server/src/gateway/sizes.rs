//! A gateway's estimate of the partitions' sizes, which keeps it from overfilling one with new nodes.

use shoal_types::PartitionId;

/// How many nodes each partition has, as the directory's latest answers to this gateway said.
#[derive(Default)]
pub(super) struct Sizes(Vec<Option<u64>>);

impl Sizes {
    pub fn hear(&mut self, partition: PartitionId, nodes: u64) {
        self.0.resize(self.0.len().max(partition.index() + 1), None);
        self.0[partition.index()] = Some(nodes);
    }

    /// A copy of the sizes for `partitions` partitions, with unknown ones set to the average.
    pub fn estimate(&self, partitions: u32) -> Vec<u64> {
        let heard = self.0.iter().flatten();
        let mean = heard.clone().sum::<u64>() / heard.count().max(1) as u64;
        let size = |partition| self.0.get(partition).copied().flatten().unwrap_or(mean);
        (0..partitions as usize).map(size).collect()
    }
}
