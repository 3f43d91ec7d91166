//! Moves a whole graph between the model and real replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use shoal_graph::{EdgeData, SegmentWriter, View};
use shoal_types::{Handle, NodeId, PartitionId, Time};

use super::draw::IDS;
use super::model::{Entry, Graph, Visible};

/// Writes one partition of an import. A node's id is its index.
pub fn write_partition(graph: &Graph, partition: PartitionId, writer: &mut SegmentWriter) {
    let owners = graph.schema.owners();
    writer.set_activity(Arc::new(graph.nodes.values().map(|node| node.active).collect()));
    for (&id, node) in &graph.nodes {
        if owners.of(Handle::imported(id as u32)) != partition {
            continue;
        }
        let rows = node.rows.iter().map(|(time, row)| (*time, &row[..]));
        writer.push_node_versions(NodeId(id), rows).unwrap();
        let edges = EdgeData {
            times: node.list.iter().flat_map(|entry| entry.time).collect(),
            known_at: node.list.iter().flat_map(|entry| entry.known_at).collect(),
            attrs: node.list.iter().flat_map(|entry| entry.attrs.clone()).collect(),
            ids: node.list.iter().flat_map(|entry| entry.e_id).collect(),
        };
        let neighbors = Vec::from_iter(node.list.iter().map(|entry| Handle(entry.neighbor as u64)));
        writer.push_list_with(&neighbors, &edges).unwrap();
    }
    let ids = graph.nodes.keys().map(|&id| (NodeId(id), Handle(id as u64)));
    let shard = Vec::from_iter(ids.filter(|&(id, _)| owners.shard_of(id) == partition));
    writer.write_directory(&shard).unwrap();
}

/// Asserts that one view of each partition, in order, together hold exactly `graph`.
pub fn assert_holds(views: &[View], graph: &Graph) {
    let (owners, epoch) = (graph.schema.owners(), views[0].epoch());
    let owned = read_nodes(views, graph, IDS);
    let mut expected = graph.visible();
    for (&node, id) in &owned {
        let visible = read_node(&views[owners.of(node).index()], node, graph, &owned);
        assert_eq!(Some(visible), expected.remove(&id.0), "node {id} at epoch {epoch}");
    }
    assert!(expected.is_empty(), "epoch {epoch} lacks the nodes {:?}", expected.keys());
}

/// The nodes of the views' type, whose ids are below `limit`.
pub fn read_nodes(views: &[View], graph: &Graph, limit: i64) -> BTreeMap<Handle, NodeId> {
    let (owners, epoch) = (graph.schema.owners(), views[0].epoch());
    let mut owned = BTreeMap::new();
    for view in views {
        assert_eq!(view.clock(), graph.clock, "the clock at epoch {epoch}");
        let (mut handles, mut ids) = (Vec::new(), Vec::new());
        view.scan(0, usize::MAX, &mut handles).unwrap();
        view.ids(&handles, &mut ids).unwrap();
        owned.extend(handles.into_iter().zip(ids));
    }
    let locate = |id: NodeId| {
        let mut found = Vec::new();
        views[owners.shard_of(id).index()].locate(&[id], &mut found).unwrap();
        Some((found[0]?, id))
    };
    let listed = BTreeMap::from_iter((0..limit).map(NodeId).filter_map(locate));
    assert_eq!(listed, owned, "the directory and the owners disagree at epoch {epoch}");
    owned
}

pub fn read_list(
    view: &View,
    node: Handle,
    attr_bytes: usize,
    ids: &BTreeMap<Handle, NodeId>,
) -> Vec<Entry> {
    let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
    view.list_with(node, 0, usize::MAX, &mut neighbors, Some(&mut edges)).unwrap();
    let entry = |(at, neighbor): (usize, &Handle)| Entry {
        neighbor: ids[neighbor].0,
        time: edges.times.get(at).copied(),
        known_at: edges.known_at.get(at).copied(),
        attrs: edges.attrs[at * attr_bytes..][..attr_bytes].to_vec(),
        e_id: edges.ids.get(at).copied(),
    };
    neighbors.iter().enumerate().map(entry).collect()
}

fn read_node(view: &View, node: Handle, graph: &Graph, ids: &BTreeMap<Handle, NodeId>) -> Visible {
    let (times, mut rows) = (graph.readable_times(), Vec::new());
    let mut keep = |id: NodeId, row: &[u8]| {
        assert_eq!(id, ids[&node]);
        rows.push(row.to_vec());
    };
    view.rows_as_of(&vec![node; times.len()], &times).for_each(usize::MAX, &mut keep).unwrap();
    view.rows(&[node]).for_each(1, &mut keep).unwrap();

    let (mut created, mut versions) = (Vec::<Time>::new(), Vec::new());
    view.created(&[node], &mut created).unwrap();
    view.row_versions(node, view.horizon(), |time, row| versions.push((time, row.to_vec())))
        .unwrap();
    // Which versions a replica still has from before the window is its own affair, but whose is not.
    let own = &graph.nodes[&ids[&node].0].rows;
    let check_own = |time, row: &[u8]| {
        let (id, version) = (ids[&node], (time, row.to_vec()));
        assert!(own.contains(&version), "node {id} has another's row: {version:?}, not {own:?}");
    };
    view.row_versions(node, Time::MIN, check_own).unwrap();
    Visible {
        row: rows.pop().unwrap(),
        list: read_list(view, node, graph.schema.attr_bytes(), ids),
        as_of: rows,
        created: created[0].max(view.horizon()),
        versions,
    }
}
