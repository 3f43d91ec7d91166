//! The last stages, which write the partitions' files.
//!
//! A partition's files (its *segment*) need rows and lists in order of row number. So `rows`, `plain_lists` and
//! `entries` each first send their records to buckets, each for a range of one partition's rows. The partition's task
//! then sorts one bucket after another, and writes it.

pub(crate) mod entries;
mod list_writer;
pub(crate) mod plain_lists;
pub(crate) mod rows;
pub(crate) mod segment;
pub(crate) mod versions;
