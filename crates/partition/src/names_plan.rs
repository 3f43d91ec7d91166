//! The table of names of a graph with string ids, which is imported as a graph of its own.

use shoal_graph::SegmentWriter;
use shoal_types::names::NameTable;
use shoal_types::{GraphId, PartitionId, Schema};
use xxhash_rust::xxh3::xxh3_64;

use crate::budget::Need;
use crate::ids::table::{Division, NamesBlueprint};
use crate::runner::Runner;
use crate::steps::needs::Needs;
use crate::task::Set;
use crate::worker::Stage;
use crate::{Built, Crew, Error, Progress, Site};

/// The most that the rows of one range of a partition's ids take.
const RANGE_BYTES: u64 = 32 << 20;

/// The names that the workers of a [`Plan`](crate::Plan) hold, from which the partitions of their table can be built.
#[derive(Clone, Copy)]
pub struct NamesPlan<'a> {
    pub(crate) site: &'a Site<'a>,
    pub(crate) crew: Option<&'a dyn Crew>,
    pub(crate) table: NameTable,
    pub(crate) names: u64,
    pub(crate) partitions: u32,
}

impl NamesPlan<'_> {
    /// By default the table has as many partitions as its graph.
    #[must_use]
    pub fn with_partitions(self, partitions: u32) -> Self {
        Self { partitions, ..self }
    }

    /// How many names there are, and the bytes of the row of each.
    pub fn size(&self) -> (u64, u64) {
        (self.names, self.table.width.into())
    }

    /// The table's shape, under the id that a cluster has given it.
    pub fn schema(&self, graph: GraphId) -> Schema {
        self.table.schema(graph, self.partitions, self.names)
    }

    /// See [`Plan::fingerprint`](crate::Plan::fingerprint).
    pub fn fingerprint(&self) -> u64 {
        xxh3_64(
            format!("{} {:?}", env!("CARGO_PKG_VERSION"), self.schema(GraphId::default()))
                .as_bytes(),
        )
    }

    /// About how large each partition's files are.
    pub fn bytes(&self) -> u64 {
        let names = self.names.div_ceil(self.partitions.into());
        SegmentWriter::expected_bytes(&self.schema(GraphId::default()), names, 0)
    }

    /// See [`Plan::build`](crate::Plan::build).
    pub fn build<E: From<Error> + Send>(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: impl Fn(Built<'_>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let runner = &mut Runner::new(self.site, self.crew, progress);
        let ranges = self.bytes().div_ceil(RANGE_BYTES).max(1) as u32;
        let stage = Stage::ScatterNames(Division { partitions: self.partitions, ranges });
        let mut counts = vec![0; self.partitions as usize];
        for shard in
            runner.afresh::<Vec<u64>>(stage, self.site.job.shards.all(), Needs::reading(0))?
        {
            counts.iter_mut().zip(shard).for_each(|(sum, more)| *sum += more);
        }
        let most = counts.into_iter().max().unwrap_or(0);
        let blueprint = NamesBlueprint {
            schema: shoal_wire::encode(&self.schema(graph)),
            table: self.table,
            ranges,
            handles: most * u64::from(self.partitions),
        };
        let need = Need { table_bytes: 32 * most, buffer_bytes: RANGE_BYTES, hub_bytes: 0 };
        let tasks = Vec::from_iter(partitions.iter().map(|it| it.0));
        runner.order((Stage::BuildNames(blueprint), need), &tasks, &deliver, |_, _| {})?;
        runner.spent.push(Set::NameRows);
        Ok(runner.delete_spent()?)
    }
}
