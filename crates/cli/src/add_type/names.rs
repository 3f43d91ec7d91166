//! Gives a graph an empty table of string ids, which its first type with such ids needs.

use anyhow::{Context, Result};
use rayon::prelude::*;
use shoal_graph::SegmentWriter;
use shoal_import::partition::{Built, Progress, Silent};
use shoal_import::{Error, Options, Partitions};
use shoal_protocol::Dialer;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_types::names::NameTable;
use shoal_types::{GraphId, PartitionId, Schema, mix};

struct EmptyTable {
    table: NameTable,
    partitions: u32,
}

/// Imports the table for the graph of this name and this schema, unless an earlier attempt has left one.
pub fn import(addresses: &str, (name, schema): (&str, &Schema), width: u32) -> Result<()> {
    let (graph, dialer) = (format!("{COMPANION_PREFIX}{name}"), Dialer::from_environment()?);
    let options = Options { graph, dialer, ..Options::default() };
    if shoal_import::survey(addresses, &options, &Silent)?.committed {
        return Ok(());
    }
    let table =
        NameTable { digest: schema.graph.0, width: width.next_multiple_of(4), lacks_erased: false };
    let empty = EmptyTable { table, partitions: schema.partitions };
    shoal_import::install(addresses, &empty, &options, &Silent)
        .context("the graph's table of string ids could not be made")
}

impl Partitions for EmptyTable {
    fn schema(&self) -> Schema {
        self.table.schema(GraphId::default(), self.partitions, 0)
    }

    fn fingerprint(&self) -> u64 {
        mix(self.table.digest) ^ u64::from(self.table.width)
    }

    fn bytes(&self, _: PartitionId) -> u64 {
        SegmentWriter::expected_bytes(&self.schema(), 0, 0)
    }

    fn build(
        &self,
        graph: GraphId,
        partitions: &[PartitionId],
        _: &dyn Progress,
        deliver: &(dyn Fn(Built<'_>) -> Result<(), Error> + Sync),
    ) -> Result<(), Error> {
        let failed = |error| Error::Failed(format!("cannot write a temporary file: {error}"));
        partitions.par_iter().try_for_each(|&partition| {
            let dir = tempfile::tempdir().map_err(failed)?;
            let write = || {
                let schema = Schema { graph, ..self.schema() };
                let mut segment = SegmentWriter::create(dir.path(), &schema, partition)?;
                segment.write_directory(&[])?;
                segment.finish()
            };
            deliver(Built { dir: dir.path(), manifest: &write().map_err(failed)? })
        })
    }
}
