//! The steps of a batch. The client coordinates them, and the servers that own the nodes do the
//! work.
//!
//! **Locate** looks up the seeds in the directory. The answers also say which epochs the servers hold,
//! and one is chosen.
//!
//! **Sample** runs once for each hop. The owners sample neighbors for the nodes first reached in
//! the previous hop, along every relation at once.
//!
//! **Fetch** gets each node's id and row once, from the cache or an owner, straight into the arrays
//! that the caller gets, in one round for all groups of features. It also confirms the epoch with a majority of each partition that the
//! batch touched.
//!
//! [`sample`] runs these steps for every kind of batch. The nodes are numbered by [`labels`], or by [`subgraphs`]
//! when each seed has a subgraph of its own. For a batch as of a time, [`past_rows`] adds a round to the fetch.
//!
//! Each step is a [task](task), which the [session](session) sends to the servers in one round of
//! calls. The calling thread does all of it, unless a [`crew`] shares the work, a [`convoy`] brings it some answers, or a [`shuttle`] all. The
//! `shoal-scheduler` crate decides which replicas are asked, and at which epoch.

mod additions;
mod buckets;
mod convoy;
mod crew;
mod depot;
mod device;
mod draws;
mod edges;
mod entries;
mod erased;
mod existing;
mod fetch;
mod filling;
mod hot;
mod hubs;
mod induced;
mod invalidations;
mod known_seeds;
#[cfg(test)]
mod labelling_tests;
mod labels;
mod listing;
mod missing;
mod numbers;
mod past_rows;
mod pieces;
mod plan;
mod reader;
mod relay;
mod rounds;
mod sample;
mod session;
mod shuttle;
mod split;
mod steps;
mod subgraphs;
mod tables;
mod task;
mod times;
mod trays;
mod turn;

pub use shoal_scheduler::Wanted;

pub use self::depot::Depot;
pub use self::device::Assembly;
pub use self::known_seeds::KnownSeeds;
pub use self::reader::{Reader, Workspaces};
pub use self::shuttle::Shuttles;
