//! A model of what a cluster needs and what it can deliver. It only computes, and measures nothing.
//!
//! A [`Scenario`] gives the graph, the load and the machines. `batch` estimates the size of one
//! batch, `speed` how many batches a second each resource could sustain, and `memory` what a server
//! must hold. `history` does the same for a history that is on disk. `docs/planning.md` says
//! how the constants were fitted, and how far to trust them.

mod batch;
mod history;
mod layout;
mod memory;
mod scenario;
mod speed;

use serde::Serialize;

pub use self::batch::Batch;
pub use self::history::{History, Past};
pub use self::layout::Layout;
pub use self::memory::Memory;
pub use self::scenario::{Graph, Load, Machines, Network, Scenario};
pub use self::speed::{Ceiling, Resource, Speed};

/// What the model expects of a scenario.
#[derive(Clone, Debug, Serialize)]
pub struct Estimate {
    /// The partitions, and their copies.
    pub layout: Layout,
    /// The size of one batch, and the traffic that it causes.
    pub batch: Batch,
    /// The throughput, and the resource that limits it.
    pub speed: Speed,
    /// What a server holds, and how that grows.
    pub memory: Memory,
}

impl Scenario {
    /// Evaluates the model.
    pub fn estimate(&self) -> Estimate {
        let layout = Layout::of(self);
        let batch = Batch::of(self, &layout);
        let (speed, memory) = (Speed::of(self, &layout, &batch), Memory::of(self, &batch));
        Estimate { layout, batch, speed, memory }
    }
}
