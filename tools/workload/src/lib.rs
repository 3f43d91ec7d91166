//! Generated graphs, streams of writes and seeds.
//!
//! Everything here is a pure function of a seed and a number: edge `i`, write `n` of a stream, batch
//! `b` of a trainer. Nothing is stored, so any thread on any machine makes any piece of a graph of a
//! billion edges in a few kilobytes, and a log needs to hold only the numbers. Floating point goes
//! through `libm`, so that machines agree to the last bit.
//!
//! This crate depends on no part of the service.

mod graph;
mod node;
mod payments;
pub mod random;
mod rmat;
mod rows;
mod seeds;
mod timeline;
mod typed;
mod writes;

pub use graph::{Graph, Shape, Spec, SpecError};
pub use node::Node;
pub use rows::{RowKind, Version, fill_row};
pub use seeds::{Pool, Seeds};
pub use timeline::{EdgeData, RowVersions, Timeline};
pub use typed::{Typed, TypedEdges};
pub use writes::{Stream, Write, WriteMix};
