//! Restores a pinned epoch that is older than a base's checkpoints.
//!
//! Their files also hold later writes, which cannot be taken out. So each partition is read at the pin and written
//! afresh, as an import would write it. Every list keeps its order, so a seed gives the same batch.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use shoal_graph::{
    EdgeData, Epoch, Handle, Manifest, NodeId, PartitionId, Schema, SegmentWriter, TableId, Time,
    View,
};

const NODES_AT_ONCE: usize = 4096;

/// One partition's nodes of one type, in the order of their handles.
#[derive(Default)]
pub struct Nodes {
    handles: Vec<Handle>,
    ids: Vec<NodeId>,
    /// When each was last active.
    active: Vec<Time>,
}

/// A graph as of a pin. The nodes that were dropped by then leave no gaps, so the others may get new handles.
pub struct Rewound {
    pub schema: Schema,
    /// By partition and type.
    nodes: Vec<Vec<Nodes>>,
    /// Each partition's share of each type's directory.
    directories: Vec<Vec<Vec<(NodeId, Handle)>>>,
    /// By type and new handle.
    activity: Vec<Arc<Vec<Time>>>,
}

fn table(view: &View, table: TableId) -> Result<View> {
    view.of(table)?.context("the pin lacks one of its tables")
}

impl Rewound {
    /// A partition's clock, and its nodes of each type.
    pub fn census(view: &View, schema: &Schema) -> Result<(Time, Vec<Nodes>)> {
        let mut all = Vec::new();
        for of_type in schema.node_types.iter() {
            let (view, mut nodes, mut times) =
                (table(view, of_type.table)?, Nodes::default(), Vec::new());
            view.scan(0, usize::MAX, &mut nodes.handles)?;
            nodes.handles.retain(|it| it.blank_among().is_none());
            view.ids(&nodes.handles, &mut nodes.ids)?;
            if schema.drops_idle() {
                view.last_times(&nodes.handles, &mut times)?;
            }
            // Only the newest activity is known. The greatest time marks a node that is never idle.
            let by_then =
                |it: &[Time; 2]| if it[1] == Time::MAX { it[1] } else { it[1].min(view.clock()) };
            nodes.active = times.iter().map(by_then).collect();
            all.push(nodes);
        }
        Ok((view.clock(), all))
    }

    pub fn new(schema: &Schema, epoch: Epoch, census: Vec<(Time, Vec<Nodes>)>) -> Self {
        let (mut schema, owners) = (schema.as_import_of(epoch), schema.owners());
        schema.timed.iter_mut().for_each(|it| it.first_clock = census[0].0);
        let nodes = Vec::from_iter(census.into_iter().map(|it| it.1));
        let mut directories = vec![vec![Vec::new(); schema.node_types.len()]; nodes.len()];
        let mut activity = Vec::new();
        for (at, of_type) in Arc::make_mut(&mut schema.node_types).iter_mut().enumerate() {
            of_type.imported_nodes = nodes.iter().map(|it| it[at].ids.len() as u64).sum();
            let most = nodes.iter().map(|it| it[at].active.len()).max().unwrap_or(0);
            let mut active = vec![Time::MIN; most * nodes.len()];
            for (partition, own) in (0..).map(PartitionId).zip(&nodes) {
                for (row, &id) in own[at].ids.iter().enumerate() {
                    let handle = owners.handle(partition, row as u64);
                    directories[owners.shard_of(id).index()][at].push((id, handle));
                    own[at]
                        .active
                        .get(row)
                        .into_iter()
                        .for_each(|&it| active[handle.0 as usize] = it);
                }
            }
            activity.push(active.into());
        }
        Self { schema, nodes, directories, activity }
    }

    /// Writes a partition, as a view of the pin shows it, to `dir`.
    pub fn write(&self, view: &View, partition: PartitionId, dir: &Path) -> Result<Manifest> {
        let mut schema = self.schema.clone();
        schema.timed.iter_mut().for_each(|it| it.last_edge_ahead = Some(Time::MAX - 1));
        let mut writer = SegmentWriter::create(dir, &schema, partition)?;
        writer.seal_lists();
        for (at, of_type) in schema.node_types.iter().enumerate() {
            let most =
                self.nodes.iter().map(|it| it[at].ids.len()).max().unwrap_or(0) * self.nodes.len();
            writer.set_largest_handle_of(of_type.table, Handle(most.saturating_sub(1) as u64))?;
            let times = self.activity[at].clone();
            writer.set_activity_of(of_type.table, move |_, node| {
                times.get(node.0 as usize).copied()
            })?;
            let (nodes, mut created) = (&self.nodes[partition.index()][at], Vec::new());
            table(view, of_type.table)?.created(&nodes.handles, &mut created)?;
            for (&id, created) in nodes.ids.iter().zip(created) {
                writer.push_node_of(of_type.table, id, created)?;
            }
            for group in &of_type.groups {
                copy_rows(&table(view, group.table)?, nodes, group.table, &mut writer)?;
            }
            writer.write_directory_of(of_type.table, &self.directories[partition.index()][at])?;
        }
        let index = |table| schema.type_index(table).context("the schema lacks a type");
        for relation in schema.relations.iter() {
            let (view, source) = (table(view, relation.table)?, index(relation.source)?);
            let own = schema.only(relation.table).context("the schema lacks a relation")?;
            for &node in &self.nodes[partition.index()][index(relation.target)?].handles {
                let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
                view.list_all(
                    &[node],
                    (0, u32::MAX),
                    usize::MAX,
                    &mut Vec::new(),
                    &mut neighbors,
                    Some(&mut edges),
                )?;
                // A neighbor has no new handle only if it has been erased.
                let (mut kept, mut data) = (Vec::new(), EdgeData::default());
                for (at, &old) in
                    neighbors.iter().enumerate().filter(|it| it.1.blank_among().is_none())
                {
                    if let Some(new) = self.new_handle(source, old) {
                        kept.push(new);
                        data.push_from(&edges, at, &own);
                        data.removed_at.extend(edges.removed_at.get(at));
                    }
                }
                writer.push_list_of(relation.table, &kept, &data)?;
            }
        }
        Ok(writer.finish()?)
    }

    fn new_handle(&self, of_type: usize, old: Handle) -> Option<Handle> {
        let (owners, (partition, row)) = (self.schema.owners(), self.schema.owners().place(old));
        let handles = &self.nodes[partition.index()][of_type].handles;
        if handles.get(row as usize) == Some(&old) {
            return Some(old);
        }
        Some(owners.handle(partition, handles.binary_search(&old).ok()? as u64))
    }
}

fn copy_rows(view: &View, nodes: &Nodes, group: TableId, writer: &mut SegmentWriter) -> Result<()> {
    for (handles, ids) in nodes.handles.chunks(NODES_AT_ONCE).zip(nodes.ids.chunks(NODES_AT_ONCE)) {
        let mut last_times = Vec::new();
        view.last_times(handles, &mut last_times)?;
        for ((&node, &id), [given, _]) in handles.iter().zip(ids).zip(last_times) {
            let mut versions = Vec::new();
            view.row_versions(node, view.horizon(), |time, row| {
                versions.push((time, row.to_vec()))
            })?;
            writer.push_rows_of(group, id, versions.iter().map(|(time, row)| (*time, &row[..])))?;
            if versions.last().is_some_and(|last| given < last.0) {
                writer.set_row_time_of(group, given)?;
            }
        }
    }
    Ok(())
}
