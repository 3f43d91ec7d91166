//! The `shoal` command, against real processes. These tests are one program, so that they are linked once.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

#[path = "../common/mod.rs"]
mod common;

mod bench;
mod crowds;
mod divergence;
mod faults;
mod full_memory;
mod halted;
mod import;
mod operations;
mod plan;
mod rebuilds;
mod roster;
mod round_trips;
mod same_host;
mod serve;
mod small_memory;
mod transfer;
mod turns;
mod up;
mod upgrade;
