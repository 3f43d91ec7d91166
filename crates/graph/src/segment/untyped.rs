//! Shorter calls for a graph that has one table of each kind.

use std::io;
use std::sync::Arc;

use super::writer::SegmentWriter;
use crate::{EdgeData, Handle, NodeId, Time};

impl SegmentWriter {
    /// See [`SegmentWriter::set_largest_handle_of`].
    pub fn set_largest_handle(&mut self, largest: Handle) -> io::Result<()> {
        self.set_largest_handle_of(self.schema.node_type().table, largest)
    }

    /// As [`SegmentWriter::set_activity_of`], with a time for every handle.
    pub fn set_activity(&mut self, times: Arc<Vec<Time>>) {
        self.nodes[0].activity = (0..).map(Handle).zip(times.iter().copied()).collect();
    }

    /// Adds the next node, with a row that is older than every edge.
    pub fn push_node(&mut self, id: NodeId, row: &[u8]) -> io::Result<()> {
        self.push_node_versions(id, [(Time::MIN, row)])
    }

    /// Adds the next node, with each version of its row and that version's time, oldest first. The node
    /// is created at the time of the first.
    pub fn push_node_versions<'a>(
        &mut self,
        id: NodeId,
        versions: impl IntoIterator<Item = (Time, &'a [u8])>,
    ) -> io::Result<()> {
        let mut versions = versions.into_iter().peekable();
        let created = versions.peek().map_or(Time::MIN, |first| first.0);
        self.push_node_of(self.schema.node_type().table, id, created)?;
        self.push_rows_of(self.schema.group().table, id, versions)
    }

    /// Adds the next node's list. `neighbors` has their handles, in the order of their ids.
    pub fn push_list(&mut self, neighbors: &[Handle]) -> io::Result<()> {
        self.push_list_with(neighbors, &EdgeData::default())
    }

    /// See [`SegmentWriter::push_list_of`].
    pub fn push_list_with(&mut self, neighbors: &[Handle], edges: &EdgeData) -> io::Result<()> {
        self.push_list_of(self.schema.relation().table, neighbors, edges)
    }

    /// See [`SegmentWriter::write_directory_of`].
    pub fn write_directory(&mut self, shard: &[(NodeId, Handle)]) -> io::Result<()> {
        self.write_directory_of(self.schema.node_type().table, shard)
    }
}
