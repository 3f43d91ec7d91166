//! Estimates a graph's size from its input, and so chooses the number of its partitions.

use shoal_partition::source::{EdgeColumns, Shape};
use shoal_protocol::proto::SurveyReply;
use shoal_types::sizing;

pub(crate) fn partitions(survey: &SurveyReply, shape: Shape) -> u32 {
    let EdgeColumns { time, attr_dim, ids, .. } = shape.edge_data;
    let edge_data_bytes = 8 * (u64::from(time) + u64::from(ids)) + 4 * u64::from(attr_dim);
    let (nodes, edges) = ((shape.nodes, shape.row_bytes() as u64), (shape.edges, edge_data_bytes));
    sizing::default_partitions(
        survey.servers,
        survey.memory_bytes,
        sizing::graph_bytes(nodes, edges),
    )
}
