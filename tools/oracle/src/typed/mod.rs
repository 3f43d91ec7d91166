//! What every batch of a graph with types should have been, from `docs/types.md` and `docs/draw.md`.
//!
//! It is used as [`timed`](crate::timed) is, and the graph may have times or not. Everything is named as a user
//! names it, and nothing depends on the order in which [`Rules`] lists it.

mod digest;
mod generated;
mod history;
mod removals;
mod rules;
mod sample;

pub use digest::{Digests, Edges, Nodes};
pub use history::{History, Write, WriteEdges, WriteNodes};
pub use removals::WriteRemovals;
pub use rules::{Group, Key, Relation, Rules};
pub use sample::{Batch, Oracle, Request};
