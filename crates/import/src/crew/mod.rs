//! Runs an import's tasks on the servers' machines.
//!
//! `hiring` decides which servers to use. Each starts a worker (`session`), to which the importer has a `link`.
//! `servers` deals each stage's tasks among those, and they fetch each other's files as `peers`. `dealing` says who
//! builds which partition.

mod dealing;
pub(crate) mod hiring;
mod link;
mod messages;
mod peers;
pub(crate) mod servers;
pub(crate) mod session;
