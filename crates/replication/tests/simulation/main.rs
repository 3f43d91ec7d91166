//! The real group on a simulated network, disks and clocks.
//!
//! `scenarios` holds the stories that the documents tell. `storm` draws faults from a seed: a few
//! dozen runs here, and `SHOAL_SEEDS=0..10000` for more, or `SHOAL_SEEDS=17..18` to replay one.
#![allow(clippy::unwrap_used)]

mod disk;
mod failover;
mod ledger;
mod network;
mod scenarios;
mod storm;
mod world;
