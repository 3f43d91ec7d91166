//! From a stream of nodes and edges to an assignment and segments, in bounded memory.
//!
//! Only tables of a few bytes a node are kept in memory. Edges and rows stay on disk, and are read
//! in order. An import passes through the modules in this order:
//!
//! 1. `nodes` reads and checks every node, and numbers the nodes by ascending id: their *ranks*.
//! 2. `adjacency` reads and checks every edge, and sorts them on disk into a list for each rank.
//! 3. `assign` streams those lists a few times and gives each node a partition.
//! 4. `layout` numbers each partition's rows by descending degree, which fixes the handles.
//! 5. `segments` sorts lists and rows by partition and row, and writes one partition after another.
//!
//! Times and other edge data stay out of steps 2 to 4: `edge_data` only checks them in step 2, and
//! step 5 reads the edges again to fetch them.
//!
//! The first four make a [`Plan`], and have then found all that can be wrong with the input. The
//! fifth can be asked for any subset of the partitions.
//!
//! Every step is a pure function of the graph: the order of the input, the number of threads and the
//! limits on memory and disk change no byte of the result. That is all that resuming, and splitting
//! an import over machines, rest on. The files that a killed import leaves behind only save time.
//!
//! This crate knows nothing of a cluster.

mod adjacency;
mod assign;
mod buckets;
mod edge_data;
mod error;
mod layout;
mod nodes;
mod options;
mod plan;
mod progress;
mod report;
mod scratch;
mod segments;
pub mod source;
mod spill;
mod time_options;
mod workers;

pub use error::{Error, Result};
pub use options::{Balanced, Options, Partitioner};
pub use plan::Plan;
pub use progress::{Progress, Silent, Step};
pub use report::{Hub, PartitionReport, Report};
pub use segments::Built;
pub use time_options::{Span, TimeOptions};
