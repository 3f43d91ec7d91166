//! Each promise, against real processes. `faults.rs` tries them all at once, under load.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

#[path = "../common/mod.rs"]
mod common;

mod amnesia;
mod births;
mod durable;
mod forward;
mod layout;
mod one_epoch;
mod races;
mod readers;
mod tables;
mod teamwork;
mod traffic;
mod uniform;
mod uniform_types;
mod whole;
mod window;
mod writes;
