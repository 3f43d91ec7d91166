//! Runs an import's tasks on the servers' machines.
//!
//! `hiring` decides which servers to use. Each starts a worker (`session`), to which the importer has a `link`. The workers
//! fetch each other's files as `peers`.
//!
//! `servers` takes them through each stage. `dealing` gives each worker its tasks, by the `paces` that the workers have
//! kept so far, and the `schedule` corrects that while the stage runs.

mod dealing;
pub(crate) mod hiring;
mod link;
mod messages;
mod paces;
mod peers;
mod schedule;
pub(crate) mod servers;
pub(crate) mod session;
