//! The catalog, driven entry by entry.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

mod backups;
mod births;
mod clock;
mod commits;
mod erasures;
mod feed;
mod forgetting;
mod graphs;
mod histories;
mod import;
mod late_changes;
mod marks;
mod model;
mod moves;
mod placement;
mod races;
mod readers;
mod repair;
mod rig;
mod safety;
mod thinning;
mod zones;
