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
//! | `replica` | opening, applying, checkpoints and compaction: everything that makes a new state |
//! | `segment` | writing an imported partition |
//! | `view` | sampling neighbors and reading rows at one epoch |
//! | `state` | the lists and the nodes, as readers see them |
//! | `archive` | the string ids of a graph that drops idle nodes, on disk |
//! | `rows` | every version of the feature rows, in managed memory and on disk |
//! | `lists` | the neighbor lists with their times and edge data, in stripes and sealed segments |
//! | `nodes` | the ids, the directory, and which nodes exist at each epoch |
//! | `time` | what waits for the clock, the times that rows were given, and when edges without times became known |
//! | `removed` | the entries that reads pass over, because their edges were removed |
//! | `erased` | the nodes that have been erased, and what is stored in place of their edges |
//! | `former` | the times of rows and of activity that earlier epochs had |
//! | `carried` | what an import takes of those from an export |
//! | `disk` | immutable files, the log of recent changes, and the manifest that names them |
//! | `part`, `record`, `sections` | what a write or an epoch changes, with a section for each table |
//! | `division`, `outlooks` | what deserves memory, and the slices of time that loaders have announced |
//! | `price` | the terms in which each table says what it takes |
//! | `narrow` | tables of numbers that take only the bytes in which they differ |
//! | `machine` | prefetching, and memory that grows without moving |
//!
//! Two words are private to the crate. A *slot* is where a replica keeps a node: an index into each of
//! its tables. A *version* is one of the rows that a node has had.

#[cfg(target_endian = "big")]
compile_error!("Shoal's files are little-endian, and are read in place");

mod archive;
mod carried;
mod disk;
mod division;
pub mod draw;
mod edge_data;
mod envelope;
mod erased;
mod error;
mod former;
mod lists;
mod machine;
mod narrow;
mod nodes;
mod outlooks;
mod packed;
mod parallel;
mod part;
mod pile;
mod price;
mod record;
mod removed;
mod replica;
mod retention;
mod rows;
mod sections;
mod segment;
mod state;
mod time;
mod view;

pub use disk::descriptor::{Permit, fit_descriptors};
pub use disk::scattered::{observe_disk_waits, take_disk_reads};
pub use disk::scratch::LOST_SCRATCH;
pub use disk::{FileEntry, Manifest, PAGE_BYTES, Pages, SaveMark, Span};
pub use division::{Claimant, Tier, Wishes, divide_memory};
pub use edge_data::EdgeData;
pub use error::{
    ApplyError, BrokenInvariant, Damage, DecodeError, ReadError, StoreError, ViewError,
};
pub use lists::price::ListHistory;
pub use machine::Memory;
pub use part::{Erasure, Hiding, ListsPart, NodesPart, Part, Removal, RowTraits, RowsPart, Spot};
pub use price::{Cost, Counts, Owed};
pub use record::{ListChanges, NodeChanges, Record};
pub use removed::changes::Pending as PendingRemoval;
pub use replica::{
    Checkpoint, ListMemory, MergeRoom, NextStep, Order, Replica, Round, RowJob, RowPolicy, Size,
    Stats, Work,
};
pub use rows::RowMemory;
pub use rows::price::History;
pub use sections::Sections;
pub use segment::SegmentWriter;
pub use shoal_types::*;
pub use time::ahead::NewEntries;
pub use time::waitlist::Wait;
pub use view::{Draw, ErasedPlace, Rows, Subgraphs, Trail, View};
/// TEMP
pub static VARIANT: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
