//! Runs load and faults, and checks the promises against what clients saw.
//!
//! The three parts share only the [`Record`]. `load` runs real clients with their caches, and
//! records what each call sent and got, and when. `faults` injects faults into real server
//! processes, and records when, and what service is still expected meanwhile. [`judge()`] reads only
//! the finished record, so it can also check one from a cluster on other machines, whose faults
//! came from outside.
//!
//! A seed fixes the graph, the order of faults and what each client asks. It cannot fix how
//! processes are scheduled, so a seed that failed may pass the next time. Keep the record of a
//! failure.

mod campaign;
pub mod command;
mod erasures;
mod faults;
mod judge;
mod load;
mod many_groups;
pub mod record;
mod report;
mod timed;
mod trial;
mod typed;
mod typed_ids;

pub use campaign::Campaign;
pub use faults::Fault;
pub use judge::{Figures, Promise, Verdict, Violation, judge};
pub use record::Record;
pub use report::{Report, Run};
pub use shoal_injector::{Host, Link, Machine, MemoryLimit, Network, Switches};
pub use trial::{Variant, observe};
