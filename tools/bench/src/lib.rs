//! The reference workload, measured and checked.
//!
//! A run has one [conductor](conduct) and any number of [`roles`], each a process of its own on any
//! machine: trainers ask for batches, writers stream writes, watchers note what servers use. The
//! conductor gives them the [`Plan`], a common clock and the start of each phase. Each leaves a small
//! [log](logs), since seeds and writes can be made again from their numbers. Afterwards the oracle
//! recomputes every batch ([`check`]) and the logs become a [`Report`]. A run with a wrong batch, or
//! with writes that fell behind, has no number.
//!
//! [`LocalRun`] does all that on one machine. `docs/bench.md` defines the workload and every figure.

mod check;
pub mod command;
mod conductor;
mod dealer;
mod link;
mod local_run;
pub mod logs;
mod plan;
mod recompute;
mod report;
pub mod roles;
mod share;
pub mod tcp;
mod time;
mod timed;

pub use check::check;
pub use conductor::conduct;
pub use local_run::LocalRun;
pub use plan::{PhaseKind, Plan, SeedKind, Size, Writes};
pub use report::{Report, timeline};
pub use share::Share;
pub use time::Moment;
pub use timed::Timed;
