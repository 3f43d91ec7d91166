//! The processes that join a conductor. Each runs until the run is over, and leaves its log.

mod got;
mod machine;
mod pool;
mod python;
mod records;
mod scorer;
mod session;
mod trainer;
mod usage;
mod writer;

use std::path::Path;

use anyhow::Result;
pub use scorer::score;
pub use trainer::train;
pub use writer::write;

use crate::link::Role;
use crate::logs::Log;

/// Notes the CPU time and memory of these processes, which are servers on this machine.
pub fn watch(conductor: &str, pids: &[u32], logs: &Path) -> Result<()> {
    let session = session::Session::join(conductor, Role::Watcher, None)?;
    let mut usage = Vec::new();
    session.follow(|phase| {
        usage.push(usage::during(phase, &session, pids));
        0
    });
    Log::Watcher(session.part.rank, usage).save(session.part.plan.run, logs)
}
