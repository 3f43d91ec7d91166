//! Estimates a graph's size from its input, and so chooses the number of its partitions.

use shoal_partition::source::{EdgeColumns, Shape};
use shoal_protocol::proto::SurveyReply;

/// About the memory for a node besides its row, and for an edge at both its ends besides its data.
const NODE_BYTES: u64 = 40;
const EDGE_BYTES: u64 = 8;

pub(crate) fn partitions(survey: &SurveyReply, shape: Shape) -> u32 {
    let row_bytes = shape.row_bytes() as u64;
    let EdgeColumns { time, attr_dim, ids, .. } = shape.edge_data;
    let edge_data_bytes = 2 * (4 * (u64::from(time) + u64::from(attr_dim)) + 8 * u64::from(ids));
    let bytes =
        shape.nodes * (NODE_BYTES + row_bytes) + shape.edges * (EDGE_BYTES + edge_data_bytes);
    shoal_types::default_partitions(survey.servers, survey.memory_bytes, bytes)
}
