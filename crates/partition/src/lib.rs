//! Builds a graph's partitions from a stream of nodes and edges, in bounded memory. It knows
//! nothing of a cluster.
//!
//! Only tables of a few bytes a node are kept in memory. Edges and rows stay on disk, and are read
//! in order. `outline` says which tables the input becomes, and an import then passes through five modules:
//!
//! - `nodes` reads and checks every node, and numbers the nodes by type and then by ascending id. That
//!   number is a node's *rank*.
//! - `adjacency` reads and checks every edge, and sorts them on disk into a list for each rank. It holds
//!   the edges of all relations together, so the partitioner need not know of types.
//! - `assign` streams those lists a few times and gives each node a partition.
//! - `layout` numbers each partition's rows of each type by descending degree, which fixes the handles.
//! - `segments` sorts lists and rows by partition and row, and writes each partition's files.
//!
//! The first four make a [`Plan`], and by then every error in the input has been found. The fifth
//! can be run for any subset of the partitions. Times and other edge data are only checked at first
//! (`edge_data`), and `segments` reads the edges again to get them.
//!
//! The result depends only on the graph. The order of the input, the number of threads and the
//! limits on memory and disk change no byte of it. That is why an import can be resumed, or split
//! over machines. The files that a killed import leaves behind only save time.

mod activity;
mod adjacency;
mod assign;
mod buckets;
mod budget;
mod contents;
mod edge_data;
mod error;
mod layout;
mod more_rows;
mod nodes;
mod numbers;
mod options;
mod outline;
mod plan;
mod progress;
mod report;
mod scratch;
mod segments;
pub mod source;
mod spill;
mod tally;
mod time_options;
mod wave;
mod workers;

pub use contents::Contents;
pub use error::{Error, Result};
pub use options::{Balanced, Options, Partitioner};
pub use plan::Plan;
pub use progress::{Progress, Silent, Step};
pub use report::{Count, Hub, PartitionReport, Report};
pub use segments::Built;
pub use source::Span;
pub use tally::check_rows;
pub use time_options::TimeOptions;
