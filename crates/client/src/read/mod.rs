//! A batch's pipeline: the client steers, and the owners compute.
//!
//! 1. **Locate** the seeds in the directory. The answers also say which epoch is widely held.
//! 2. For each hop, have the owners **draw** from the nodes first reached in the last one.
//! 3. **Fetch** each node's id and row, once, from the cache or an owner, straight into the arrays
//!    that the caller gets, and hear from a majority of every partition touched.
//!
//! When each seed has a subgraph of its own, [`subgraphs`] takes the place of step 2, and as of a time
//! [`past_rows`] adds a round to step 3.
//!
//! Each step is a [task](task), which the [session](session) has the servers do in one round of calls.
//! The calling thread does all of it, so nothing is handed between threads. Which replicas are asked,
//! and at which epoch, is up to the `shoal-scheduler` crate.

mod draws;
mod edge_values;
mod edges;
mod fetch;
mod labels;
mod listing;
mod news;
mod past_rows;
mod pieces;
mod reader;
mod session;
mod steps;
mod subgraphs;
mod task;
mod times;

pub use shoal_scheduler::Wanted;

pub use self::reader::{Reader, Workspaces};
