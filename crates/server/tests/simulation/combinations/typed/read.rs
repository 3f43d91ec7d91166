//! Moves a whole graph with types between the model and real replicas.

use std::collections::BTreeMap;

use shoal_graph::{EdgeData, SegmentWriter, View};
use shoal_types::{Handle, NodeId, PartitionId, TableId, Time};

use super::super::read::read_list;
use super::draw::IDS;
use super::model::Typed;

/// Writes one partition of an import that has no edges. A node's id is its index.
pub fn write_partition(graph: &Typed, partition: PartitionId, writer: &mut SegmentWriter) {
    let (schema, owners) = (&graph.base.schema, graph.base.schema.owners());
    for nodes in schema.node_types.iter() {
        let own = graph.nodes.iter().filter(|it| it.0.0 == nodes.table);
        let own = own.map(|(&(_, id), node)| (NodeId(id), Handle::imported(id as u32), node));
        for (id, _, node) in own.clone().filter(|it| owners.of(it.1) == partition) {
            writer.push_node_of(nodes.table, id, node.created).unwrap();
            for (&group, (_, versions)) in &node.groups {
                writer
                    .push_rows_of(group, id, versions.iter().map(|(time, row)| (*time, &row[..])))
                    .unwrap();
            }
            for relation in schema.relations.iter().filter(|it| it.target == nodes.table) {
                writer.push_list_of(relation.table, &[], &EdgeData::default()).unwrap();
            }
        }
        let shard = own.filter(|it| owners.shard_of(it.0) == partition).map(|it| (it.0, it.1));
        writer.write_directory_of(nodes.table, &Vec::from_iter(shard)).unwrap();
    }
}

/// Asserts that one view of each partition, in order, together hold exactly `graph`.
pub fn assert_holds(views: &[View], graph: &Typed) {
    let (schema, epoch) = (&graph.base.schema, views[0].epoch());
    let ids = BTreeMap::from_iter(
        schema.node_types.iter().map(|it| (it.table, nodes_of(views, graph, it.table))),
    );
    let found = ids
        .iter()
        .flat_map(|(&table, own)| own.iter().map(move |(&node, id)| ((table, id.0), node)));
    let found = BTreeMap::from_iter(found);
    assert_eq!(
        Vec::from_iter(found.keys()),
        Vec::from_iter(graph.nodes.keys()),
        "the nodes at epoch {epoch}"
    );

    let (times, row_step) = (graph.base.readable_times(), schema.timed.map_or(1, |it| it.row_step));
    for ((key, node), &handle) in graph.nodes.iter().zip(found.values()) {
        let view_of = |table| views[schema.owners().of(handle).index()].of(table).unwrap();
        let (mut created, horizon) = (Vec::new(), graph.base.horizon());
        view_of(key.0).unwrap().created(&[handle], &mut created).unwrap();
        assert_eq!(created[0].max(horizon), node.created.max(horizon), "{key:?} at epoch {epoch}");

        for relation in schema.relations.iter().filter(|it| it.target == key.0) {
            let list = read_list(
                &view_of(relation.table).unwrap(),
                handle,
                relation.attr_bytes(),
                &ids[&relation.source],
            );
            assert_eq!(
                list,
                graph.list(node, relation),
                "{key:?} in {} at epoch {epoch}",
                relation.table
            );
        }
        for group in &schema.type_of(key.0).unwrap().groups {
            let (view, mut rows) = (view_of(group.table), Vec::new());
            assert_eq!(
                view.is_some(),
                group.dropped.is_none(),
                "group {} at epoch {epoch}",
                group.table
            );
            let Some(view) = view else { continue };
            let mut keep = |id: NodeId, row: &[u8]| rows.push((id.0, row.to_vec()));
            view.rows_as_of(&vec![handle; times.len()], &times)
                .for_each(usize::MAX, &mut keep)
                .unwrap();
            view.rows(&[handle]).for_each(1, &mut keep).unwrap();
            let expected = times
                .iter()
                .chain([&Time::MAX])
                .map(|&time| (key.1, node.row(group, time, row_step)));
            assert_eq!(
                rows,
                Vec::from_iter(expected),
                "{key:?} in {} at epoch {epoch}, as of {times:?}",
                group.table
            );
        }
    }
}

/// The nodes of a type, on which the directory and the owners must agree.
fn nodes_of(views: &[View], graph: &Typed, table: TableId) -> BTreeMap<Handle, NodeId> {
    let views = Vec::from_iter(views.iter().map(|view| view.of(table).unwrap().unwrap()));
    super::super::read::read_nodes(&views, &graph.base, IDS)
}
