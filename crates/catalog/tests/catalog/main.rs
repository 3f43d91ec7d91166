//! The catalog, driven entry by entry.

mod commits;
mod feed;
mod forgetting;
mod import;
mod model;
mod moves;
mod placement;
mod repair;
mod rig;
mod safety;
