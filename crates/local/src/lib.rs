//! A cluster of real server processes on one machine, talking over loopback.
//!
//! There are two ways to start one. [`up`] is for users, and leaves its servers running until
//! [`down`] is called. A [`Cluster`] is for tests, benchmarks and the checker: it ends with the
//! process that owns it, and can kill, pause and wipe its servers. Both keep the same [`Layout`] in
//! the same folder, and run the same `shoal serve` that runs on separate machines.

mod cluster;
mod detached;
mod error;
mod layout;
mod ports;
mod process;
mod ready;

pub use cluster::{Cluster, Plan};
pub use detached::{REMOVED_STATUS, Started, Up, down, up};
pub use error::Error;
pub use layout::{Layout, Server};
pub use ports::Port;
pub use process::{Process, spawn_owned};
pub use ready::http_get;
