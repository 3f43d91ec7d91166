//! The crate through its public interface, mostly against a plain model of a partition.
#![allow(clippy::unwrap_used)]

mod added_types;
mod archive;
mod carried;
mod concurrency;
mod damage;
mod drawing;
mod erasing;
#[cfg(target_os = "linux")]
mod flips;
mod hostile;
mod identical;
mod limits;
mod many_groups;
mod many_versions;
mod model;
mod parity;
#[cfg(target_os = "linux")]
mod quiet;
mod random_histories;
mod reclaiming;
mod removing;
mod row_memory;
mod row_times;
mod sealed;
mod sealed_lists;
mod tables;
mod upkeep;
mod waited;
mod weights;
mod window;
