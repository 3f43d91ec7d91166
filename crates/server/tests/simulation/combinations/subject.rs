//! What a run needs of a model, which may be of a graph with types or without.

use shoal_graph::{SegmentWriter, View};
use shoal_protocol::proto::WriteRequest;
use shoal_types::{PartitionId, Time};

use super::model::Graph;
use super::read;

pub trait Subject: Clone {
    /// The graph's schema, clock, feeds and count of superseded rows.
    fn base(&self) -> &Graph;
    fn after(&self, write: &WriteRequest) -> Result<Self, &'static str>;
    fn move_clock(&mut self, to: Time);
    fn write_partition(&self, partition: PartitionId, writer: &mut SegmentWriter);
    /// Asserts that one view of each partition, in order, together hold exactly this graph.
    fn assert_held_by(&self, views: &[View]);
}

impl Subject for Graph {
    fn base(&self) -> &Graph {
        self
    }

    fn after(&self, write: &WriteRequest) -> Result<Self, &'static str> {
        self.after(write)
    }

    fn move_clock(&mut self, to: Time) {
        self.move_clock(to);
    }

    fn write_partition(&self, partition: PartitionId, writer: &mut SegmentWriter) {
        read::write_partition(self, partition, writer);
    }

    fn assert_held_by(&self, views: &[View]) {
        read::assert_holds(views, self);
    }
}
