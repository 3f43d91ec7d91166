//! Chooses each node's row number in its partition, and so its handle.
//!
//! Each type of node has its own row numbers. A row number says two things about a node, at no cost in storage.
//!
//! **Its community,** which is a closely connected part of its partition. A partition's nodes are
//! ordered so that neighbors are close, and that order is cut into communities of equal size. A node's
//! community is its row number modulo the number of communities.
//!
//! **How often it is read.** Within each community, rows are numbered by descending degree. So the rows
//! that batches read most come first in the partition, and a cache can tell from a handle whether its
//! row is worth keeping.
//!
//! In `enlist`, each shard sends its nodes to their partitions. Those `number` them, and the shards pass the
//! `handles` on to whoever needs them. `buckets` divides a partition's rows into ranges that fit in memory.

pub(crate) mod buckets;
pub(crate) mod enlist;
pub(crate) mod handles;
pub(crate) mod number;
