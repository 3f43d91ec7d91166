//! The tasks that give each node a partition, from its edges alone.
//!
//! The usual multilevel scheme, with the finest level left on the workers' disks:
//!
//! 1. `cluster` goes through the lists a few times and lets each node join its neighbors' cluster.
//!    If that leaves too many clusters, `merge` joins whole ones.
//! 2. `coarse` samples the edges between clusters into a graph of bounded size, which METIS cuts.
//!    `order` lines the same clusters up, so that partitions can be divided into communities.
//! 3. `refine` goes through the lists again and moves single nodes, to cut fewer edges and to even out
//!    the three loads of `balance`: nodes, entries and expected reads.
//!
//! `sweep` makes the passes parallel without making them depend on the workers.

pub(crate) mod balance;
pub(crate) mod cluster;
pub(crate) mod coarse;
pub(crate) mod given;
pub(crate) mod merge;
mod muted;
mod order;
pub(crate) mod refine;
pub(crate) mod sweep;

pub(crate) use balance::Weights;
