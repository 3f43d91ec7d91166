//! What a node and an entry of a list take, in a partition's files and on the way there.

use shoal_graph::SegmentWriter;

use crate::build::versions::Head;
use crate::edge_data::EntryFormat;
use crate::job::Job;
use crate::packed::Width;
use crate::sorter::RowSorter;

/// What the record of a row has besides its features, at most.
const RECORD_EXTRA_BYTES: u64 = (RowSorter::ROW_BYTES + size_of::<Head>()) as u64;

/// All sizes are in bytes.
pub(crate) struct Sizes {
    /// By type, a node and its first row in the files.
    pub node: Vec<u64>,
    /// By type, the record of that row.
    pub row_record: Vec<u64>,
    /// An entry in the files, and its record. With several relations, these are means over all edges.
    pub entry: f64,
    pub entry_record: u64,
}

impl Sizes {
    /// The size of the records of so many rows with times, whose features have these `bytes` together.
    pub fn of_records(rows: u64, bytes: u64) -> u64 {
        bytes + rows * RECORD_EXTRA_BYTES
    }

    pub fn of(job: &Job<'_>) -> Self {
        let schema = &job.outline.schema;
        let expected = |table, nodes, entries| {
            schema.only(table).map_or(0, |it| SegmentWriter::expected_bytes(&it, nodes, entries))
        };
        let (mut node, mut row_record) = (Vec::new(), Vec::new());
        for of_type in schema.node_types.iter() {
            let widths = || of_type.groups.iter().map(|it| it.row_bytes() as u64);
            let table = of_type.groups.first().map_or(of_type.table, |it| it.table);
            node.push(expected(table, 1, 0) + widths().skip(1).sum::<u64>());
            let extra =
                if job.is_timed() { RECORD_EXTRA_BYTES } else { RowSorter::ROW_BYTES as u64 };
            // Sorting takes eight bytes for each.
            row_record.push(widths().sum::<u64>() + extra + 8);
        }
        let (mut entry, mut entry_record, handles) = (0.0, 0.0, Width::below(1 << 32));
        for (relation, route) in job.outline.relations() {
            let shape = relation.edges.shape();
            let share = shape.edges as f64 / job.outline.input.size()[1].max(1) as f64;
            entry += share * expected(schema.relations[route.forward].table, 0, 1) as f64;
            entry_record += share * EntryFormat::of(shape.edge_data, handles).bytes() as f64;
        }
        let entry_record = if job.has_plain_lists() { 0 } else { entry_record as u64 };
        Self { node, row_record, entry, entry_record: entry_record + size_of::<u32>() as u64 }
    }
}
