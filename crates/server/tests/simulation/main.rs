//! The write path, simulated on one thread from a seed.
//!
//! The gateways, the part stores, the replicas with their files, and the catalog's state machine are
//! the real ones. Time, the network, `fsync` and the catalog's consensus are made up here, so a run
//! takes milliseconds and repeats exactly. Raft has a simulation of its own.
//!
//! [`races`], [`repairs`] and [`room`] script the known dangers, and [`sweep`] fails each call on a file in turn.
//! [`random`] looks for the unknown dangers among faults, and
//! [`combinations`] among the options of graphs and writes. `SHOAL_SEEDS=17..18` replays one seed,
//! and `SHOAL_TRACE=1` prints what happens in it.

#![allow(clippy::unwrap_used)]

mod births;
mod calls;
mod catalog;
mod checks;
mod combinations;
mod disk;
mod feeds;
mod halts;
mod import;
mod model;
mod network;
mod overload;
mod races;
mod random;
mod relays;
mod repairs;
mod room;
mod saves;
mod seeds;
mod sharing;
mod space;
mod sweep;
mod world;
