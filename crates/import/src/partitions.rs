//! What an import sends: partitions that are planned from tables, or that come from a backup.

use shoal_partition::{Built, NamesPlan, Plan, Progress};
use shoal_types::{GraphId, PartitionId, Schema};

use crate::Error;

/// A graph whose partitions can be built on demand.
pub trait Partitions {
    /// The graph's schema. Its id is ignored.
    fn schema(&self) -> Schema;
    /// Two graphs with the same fingerprint build the same files.
    fn fingerprint(&self) -> u64;
    /// About how large a partition's files are.
    fn bytes(&self, partition: PartitionId) -> u64;
    /// Is told before each round which servers are to get each partition.
    fn place(&self, _targets: Vec<Vec<String>>) {}
    /// Builds some partitions for the graph of this id, and delivers each.
    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error>;
}

impl Partitions for Plan<'_> {
    fn schema(&self) -> Schema {
        self.schema(GraphId::default())
    }

    fn fingerprint(&self) -> u64 {
        self.fingerprint()
    }

    fn bytes(&self, partition: PartitionId) -> u64 {
        self.bytes(partition)
    }

    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error> {
        self.build(graph, partitions, progress, deliver)
    }
}

impl Partitions for NamesPlan<'_> {
    fn schema(&self) -> Schema {
        self.schema(GraphId::default())
    }

    fn fingerprint(&self) -> u64 {
        self.fingerprint()
    }

    fn bytes(&self, _: PartitionId) -> u64 {
        self.bytes()
    }

    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error> {
        self.build(graph, partitions, progress, deliver)
    }
}
