//! Reads and writes.

use shoal_client::{
    Call, Error, Source, Subgraphs, TimeRules, TypedBatch, TypedSample, Write, WriteEdges,
    WriteNodes,
};
use shoal_oracle::typed::{self, Digests, Edges, Nodes, Request};
use shoal_types::{Schema, TableId};

/// The name of the weight, in a graph that has one.
pub const WEIGHT: &str = "weight";

/// Asks for the batch of a request. `groups` are the tables of the request's own.
pub fn sample(
    source: &Source,
    request: &Request,
    groups: Vec<TableId>,
    call: &Call,
) -> Result<TypedBatch, Error> {
    let schema = source.client().known_schema();
    let &Request { seed, induced, time_window: window, last, just_before, .. } = request;
    let subgraphs = match request.input_time {
        [] if request.disjoint => Subgraphs::Disjoint,
        [] => Subgraphs::Shared,
        times => Subgraphs::AsOf(times, TimeRules { window, last, just_before }),
    };
    let all_ids = Vec::from_iter(request.seeds.iter().map(|it| it.1));
    let mut ids = &all_ids[..];
    let mut sample = TypedSample { seed, groups, subgraphs, induced, ..TypedSample::default() };
    sample.weight_attr = request.weight.map(|_| WEIGHT);
    for run in request.seeds.chunk_by(|a, b| a.0 == b.0) {
        let nodes = schema.type_named(run[0].0).map_err(Error::InvalidArgument)?;
        sample.seeds.extend(ids.split_off(..run.len()).map(|ids| (nodes.table, ids)));
    }
    for (key, fanouts) in &request.fanouts {
        let relation = schema.relation_named((*key).into()).map_err(Error::InvalidArgument)?;
        sample.fanouts.push((relation.table, fanouts));
    }
    source.sample_typed(&sample, call)
}

/// The digests that the oracle computes for a batch.
pub fn digests(batch: &TypedBatch, schema: &Schema) -> Digests {
    let mut digests = Digests::default();
    for (nodes, node_type) in batch.nodes.iter().zip(schema.node_types.iter()) {
        let (n_id, num_sampled_nodes) = (&nodes.n_id[..], &nodes.num_sampled_nodes[..]);
        let batch = nodes.batch.as_deref().unwrap_or_default();
        digests.add_nodes(&node_type.name, Nodes { n_id, batch, num_sampled_nodes });
        for (group, x) in &nodes.features {
            let name = schema.group_of(*group).map_or("", |group| &group.name);
            digests.add_rows([&node_type.name, name], n_id, x);
        }
    }
    for (edges, relation) in batch.edges.iter().zip(schema.relations.iter()) {
        let edges = Edges {
            edge_index: &edges.edge_index,
            num_sampled_edges: &edges.num_sampled_edges,
            time: edges.values.time.as_deref().unwrap_or_default(),
            attr: edges.values.edge_attr.as_deref().unwrap_or_default(),
            e_id: edges.values.e_id.as_deref().unwrap_or_default(),
        };
        digests.add_edges(schema.triple(relation).into(), edges);
    }
    digests
}

/// Hands `send` a write as the client takes it.
pub fn with_write<T>(write: &typed::Write, key: Option<&str>, send: impl FnOnce(&Write) -> T) -> T {
    let nodes = write.nodes.iter().map(|nodes| WriteNodes {
        node_type: nodes.node_type,
        ids: &nodes.ids,
        features: nodes.features.iter().map(|(name, x)| (*name, &x[..])).collect(),
        row_time: &nodes.row_time,
        ..WriteNodes::default()
    });
    let edges = write.edges.iter().map(
        |typed::WriteEdges { key, src, dst, time, attr, e_id, known_at }| WriteEdges {
            edge_type: (*key).into(),
            src,
            dst,
            time,
            edge_attr: attr,
            e_id,
            known_at,
            ..WriteEdges::default()
        },
    );
    let (nodes, edges) = (&Vec::from_iter(nodes), &Vec::from_iter(edges));
    let remove = &Vec::from_iter(write.remove.iter().map(
        |typed::WriteRemovals { key, src, dst, known_at }| shoal_client::Removals {
            edge_type: (*key).into(),
            src,
            dst,
            known_at,
            ..Default::default()
        },
    ));
    send(&Write { nodes, edges, remove, key, ..Write::default() })
}
