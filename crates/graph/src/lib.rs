//! One partition of a graph, readable at any retained epoch.
//!
//! This crate knows no socket, clock or runtime. What it holds is a pure function of an import and
//! the writes applied since, which is why every replica gives the same bytes.

pub mod draw;
mod ids;
mod schema;

pub use draw::Fanout;
pub use ids::{Epoch, GraphId, Handle, NodeId, PartitionId, Position};
pub use schema::{Dtype, Owners, Repeats, Schema};
