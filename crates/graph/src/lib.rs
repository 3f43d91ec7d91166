//! One partition of a graph, readable at any retained epoch.
//!
//! This crate knows no socket, clock or runtime. What it holds is a pure function of an import and
//! the writes applied since, which is why every replica gives the same bytes.
//!
//! A [`SegmentWriter`] builds a partition's files. A [`Replica`] opens them, applies [`Part`]s and
//! compacts. A [`View`] reads it at one epoch. Inside, dependencies point down this list:
//!
//! | module | holds |
//! | --- | --- |
//! | `replica` | opening, applying, checkpoints, and folds: everything that makes a new state |
//! | `view` | the read kernels |
//! | `state` | what readers see: a base, a delta, and how to look back through them |
//! | `rows` | every version of the feature rows, in managed memory and on disk |
//! | `delta` | in memory: what was written since the base, append-only and free of locks |
//! | `disk` | immutable files, each checked on every read |
//! | `machine` | checksums, prefetching and mappings: all of the `unsafe` |
//!
//! Four words are private to the crate. A *slot* is a node's number in its partition: imported nodes
//! by row, then written nodes in order of creation. A *version* is one of the rows that
//! a node has had. A *tick* is an epoch's number
//! among those that can still be read. A *fold* merges the delta into a new base.

#[cfg(target_endian = "big")]
compile_error!("Shoal's files are little-endian, and are read in place");

mod delta;
mod disk;
pub mod draw;
mod edge_data;
mod envelope;
mod error;
mod machine;
mod packed;
mod part;
mod replica;
mod retention;
mod rows;
mod state;
mod view;

pub use disk::{FileEntry, Manifest, SegmentWriter};
pub use edge_data::EdgeData;
pub use error::{Damage, DecodeError, ReadError, StoreError, ViewError};
pub use machine::Memory;
pub use part::Part;
pub use replica::{Checkpoint, Replica, Stats};
pub use rows::RowMemory;
pub use shoal_types::*;
pub use view::{Rows, View};
