//! Converts a data folder of the format 8, 9 or 10 to format 11. No other crate knows of those formats.
//!
//! A server calls [`convert`] before it reads its folder. Each step reads old files, and gives their
//! replacements to `changes`, which puts all of them in place or none. Servers convert their folders at
//! different times and without talking to each other, so what a step makes must depend on nothing but what
//! it reads.
//!
//! | module | what it does |
//! | --- | --- |
//! | `folder` | decides whether a folder is old, and runs the steps |
//! | `changes` | replaces files atomically |
//! | `catalog` | converts a member's Raft log and snapshot |
//! | `graphs` | converts each graph's files |
//! | `replicas` | converts the manifests of a graph's replicas |
//! | `old` | has the types of the old formats, and the state machine that their logs were made for |

mod catalog;
mod changes;
mod created;
mod files;
mod folder;
mod graphs;
mod lineage;
mod old;
mod parts;
mod records;
mod replicas;

pub use folder::{convert, set_catalog_aside};
pub use old::raft::is_damaged_catalog;
pub use replicas::resume;
