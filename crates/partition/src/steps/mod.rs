//! The importer's side of the stages: their order, and what is decided between them.
//!
//! Nothing here grows with the graph faster than the number of shards does.

pub(crate) mod census;
pub(crate) mod needs;
pub(crate) mod partitioning;
pub(crate) mod sorting;
