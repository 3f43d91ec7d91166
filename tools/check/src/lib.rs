//! Load, faults, and the promises checked against what clients saw.
//!
//! The three parts meet only in the [`Record`]. `load` runs real clients, caches and all, and notes
//! what each call sent and got, and when. `faults` does harm to real server processes, and notes when,
//! and what service is still owed meanwhile. [`judge`] reads the finished record and nothing else, so
//! it can as well be given one from a cluster on other machines, whose faults came from outside.
//!
//! A seed fixes the graph, the order of faults and what each client asks. It cannot fix how processes
//! are scheduled, so a failing seed makes a failure likely again, not certain: keep its record.

mod campaign;
pub mod command;
mod faults;
mod judge;
mod load;
pub mod record;
mod report;
mod timed;
mod trial;

pub use campaign::Campaign;
pub use faults::{Fault, Host, Link, Machine, MemoryLimit, Network, Switches};
pub use judge::{Figures, Promise, Verdict, Violation, judge};
pub use record::Record;
pub use report::{Report, Run};
pub use trial::observe;
