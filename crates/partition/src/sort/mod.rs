//! The first stages, which check the input and sort it into shards.
//!
//! `nodes` sends every row's key to its shard, which numbers its nodes. `edges` sends both ends of every edge to
//! their shards, which sort them into `lists`. A shard that finds something wrong knows only an id, so `flaws`
//! reads a slice of the input again to name the file and the row.

pub(crate) mod edges;
mod ends;
pub(crate) mod flaws;
mod keys;
pub(crate) mod lists;
mod mirroring;
pub(crate) mod nodes;
pub(crate) mod places;
pub(crate) mod rows_alone;
