//! One partition of a graph, readable at any retained epoch.
//!
//! This crate knows no socket, clock or runtime. What it holds is a pure function of an import and
//! the writes applied since, which is why every replica gives the same bytes.

mod api;
pub mod draw;
mod envelope;
mod error;
mod ids;
mod part;
mod schema;

pub use api::*;
pub use draw::Fanout;
pub use error::{Damage, DecodeError, ReadError, StoreError, ViewError};
pub use ids::{Epoch, GraphId, Handle, NodeId, PartitionId, Position};
pub use part::Part;
pub use schema::{Dtype, Owners, Repeats, Schema};
