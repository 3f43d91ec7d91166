//! The benchmark: it runs the reference workload, measures it and checks every batch.
//!
//! A run has one [conductor](conduct) and any number of [`roles`], each a process of its own on any
//! machine: trainers ask for batches, writers stream writes, and watchers record the servers' CPU time
//! and memory. The conductor gives them the [`Plan`], a common clock and the start of each phase. Each
//! leaves a [log](logs), which is small because seeds and writes can be generated again from their
//! numbers. Afterwards the oracle recomputes every batch ([`check()`]) and the logs become a [`Report`].
//! A run with a wrong batch, or with writes that fell behind, is invalid and reports no headline
//! throughput.
//!
//! [`LocalRun`] does all that on one machine. `docs/bench.md` defines the workload and every figure.

mod access;
mod check;
pub mod command;
mod conductor;
mod dealer;
mod feeds;
mod link;
mod local_run;
pub mod logs;
mod plan;
mod recompute;
mod report;
pub mod roles;
mod scorer;
mod scores;
mod share;
pub mod tcp;
mod time;
mod timed;

pub use access::Access;
pub use check::check;
pub use conductor::conduct;
pub use feeds::Feeds;
pub use local_run::LocalRun;
pub use plan::{PhaseKind, Plan, Scoring, SeedKind, Size, Writes};
pub use report::{Report, timeline};
pub use share::Share;
pub use time::Moment;
pub use timed::Timed;
