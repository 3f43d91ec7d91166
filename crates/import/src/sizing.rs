//! Estimates a graph's size from its input, and so chooses the number of its partitions.

use shoal_partition::NamesPlan;
use shoal_partition::source::{EdgeColumns, Input};
use shoal_protocol::proto::SurveyReply;
use shoal_types::sizing;

/// Nodes that have no table are not counted yet, and are taken to have this many edges each.
const EDGES_A_NODE: u64 = 10;

pub(crate) fn partitions(survey: &SurveyReply, input: &Input<'_>) -> u32 {
    let choose = match input.relations.iter().any(|it| it.edges.shape().edge_data.time) {
        true => sizing::default_timed_partitions,
        false => sizing::default_partitions,
    };
    choose(survey.servers, survey.memory_bytes, graph_bytes(input))
}

pub(crate) fn partitions_of_names(survey: &SurveyReply, names: &NamesPlan<'_>) -> u32 {
    sizing::default_partitions(
        survey.servers,
        survey.memory_bytes,
        sizing::graph_bytes(names.size(), (0, 0)),
    )
}

pub(crate) fn graph_bytes(input: &Input<'_>) -> u64 {
    let of_nodes = input.node_types.iter().map(|it| {
        let own = input.relations.iter().filter(|own| [own.key[0], own.key[2]].contains(&it.name));
        let guess = own.map(|it| it.edges.shape().edges).sum::<u64>() / EDGES_A_NODE;
        let nodes = if it.nodes.are_nodes_implied() { guess } else { it.nodes.shape().nodes };
        sizing::graph_bytes((nodes, it.nodes.row_bytes() as u64), (0, 0))
    });
    let of_edges = input.relations.iter().map(|it| it.edges.shape()).map(|shape| {
        let EdgeColumns { time, attr_dim, ids, .. } = shape.edge_data;
        let edge_data_bytes = 8 * (u64::from(time) + u64::from(ids)) + 4 * u64::from(attr_dim);
        sizing::graph_bytes((0, 0), (shape.edges, edge_data_bytes))
    });
    of_nodes.chain(of_edges).sum()
}
