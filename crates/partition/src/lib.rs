//! Builds a graph's partitions from a stream of nodes and edges, in bounded memory. It knows
//! nothing of a cluster.
//!
//! An import is a sequence of *stages*, each of many *tasks*. A task holds one slice of the input, one *shard* of the
//! nodes or one partition, and passes records to the next stage's tasks in temporary files. The tasks run on
//! *workers*: this process, or a [`Crew`] of others. No process holds anything for every node.
//!
//! `outline` says which tables the input becomes, and the tasks are then in five modules:
//!
//! - `ids` gives string ids their integers, and finds the nodes of a type that has no table.
//! - `sort` reads and checks every node and edge, and gives each shard its nodes and their neighbors.
//! - `assign` goes through those lists a few times and gives each node a partition.
//! - `layout` numbers each partition's rows of each type by descending degree, which fixes the handles.
//! - `build` sorts lists and rows by partition and row, and writes each partition's files.
//!
//! `steps` and `plan` put the stages in order. The first four modules make a [`Plan`], and by then every error in
//! the input has been found. The fifth can be run for any subset of the partitions. Rows, times and other edge data
//! are only checked at first, and are read again to be built.
//!
//! The result depends only on the graph. The order of the input, the numbers of workers and threads, and the
//! limits on memory and disk change no byte of it. That is why any task can be run again, and why the files that a
//! killed import leaves behind only save time.

mod assign;
mod budget;
mod build;
mod contents;
mod edge_data;
mod effort;
mod error;
mod ids;
mod job;
mod layout;
mod names_plan;
mod options;
mod outline;
mod packed;
mod plan;
mod progress;
mod report;
mod runner;
mod sample;
mod scratch;
mod sets;
mod shards;
mod site;
mod sizes;
mod sort;
mod sorter;
pub mod source;
mod steps;
mod task;
mod threads;
mod time_options;
mod worker;

pub use build::segment::Built;
pub use contents::Contents;
pub use effort::{Effort, StageTime};
pub use error::{Error, Result};
pub use job::Job;
pub use names_plan::NamesPlan;
pub use options::{Balanced, Options, Partitioner};
pub use plan::Plan;
pub use progress::{Progress, Silent, Step};
pub use report::{Count, Hub, PartitionReport, Report};
pub use runner::{Chore, Crew, Done};
pub use scratch::Scratch;
pub use site::Site;
pub use sort::rows_alone::check_rows;
pub use source::Span;
pub use task::{Batch, FrameSink, Held, Peers};
pub use time_options::TimeOptions;
pub use worker::{Order, Shift, Worker};
