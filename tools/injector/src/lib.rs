//! The fault injector that `shoal check`, the tests and the audit share.
//!
//! This crate knows how to cause each fault. Its callers decide which fault to cause, when, and what
//! service is owed meanwhile. The checker and the tests call it directly, and the audit sends it
//! [orders](command).
//!
//! Processes are killed and paused by [`shoal_local::Process`]. The module `disk` wipes, rolls back and
//! damages data folders, and `limits` lowers a process's resource limits.
//!
//! The other faults come in two kinds. [`Machine`] and [`Network`] imitate them with a preloaded library
//! and with proxies, so they need no root. The modules `kernel` and `router` have the kernel cause them,
//! which needs namespaces. journal/checker.md explains why neither kind can replace the other.

pub mod command;
mod disk;
mod kernel;
mod limits;
mod machine;
mod names;
mod network;
mod router;
mod synced_copy;

pub use limits::{MemoryLimit, private_bytes, set_limit};
pub use machine::{Flip, Machine, Switches};
pub use names::Names;
pub use network::{Host, Link, Network};

/// Runs a program to its end. If it fails, the error quotes what it printed.
fn run(command: &mut std::process::Command) -> std::io::Result<()> {
    let output = command.output()?;
    if output.status.success() {
        return Ok(());
    }
    let printed = String::from_utf8_lossy(&output.stderr);
    Err(std::io::Error::other(format!("{command:?} failed: {printed}")))
}
