//! The stages that come first if the input has string ids, or a type of node that has no table. Such a type is
//! *implied*: its nodes are the ends of its edges.
//!
//! `mentions` sends each such id to the shard of the integer that it claims. In `settle`, the shards drop the repeats
//! and find the strings that claim the same integer. Each keeps its implied nodes, which later stages read as one slice
//! of a table, and its names, from which `table` builds the table of names.
//!
//! The edges between nodes that have a table are not read here. Their strings are only hashed, and the shard that
//! sorts an end compares a second hash with that of its node's name.

pub(crate) mod mentions;
pub(crate) mod placeholders;
pub(crate) mod settle;
pub(crate) mod table;
