//! A simulation of many trainers reading from many servers, in one thread and from one seed.
//!
//! The trainers run the client's own state machines, from `shoal-scheduler`. Everything around those is
//! a model: servers with cores and a link, a catalog that commits epochs, and faults. Pieces have sizes
//! but no contents, so half a minute of 64 servers and 200 trainers takes a few seconds. Every read is
//! judged against what the servers really said, by code that shares nothing with the scheduler.
//!
//! It leaves out writes' load, TCP's behaviour under loss, and caches.
//!
//! | to change | look in |
//! | --- | --- |
//! | the machines, the batch and the load | `scenario`, `presets` |
//! | what a server answers, and when | `servers`, `calls` |
//! | what a trainer does, and what it costs | `trainer`, `reader`, `batch`, `barrier` |
//! | cores that a host's processes share | `cores` |
//! | the queue for turns | `giver` |
//! | the faults | `faults` |
//! | what counts as a wrong or late read | `judge` |

mod barrier;
mod batch;
mod calls;
mod clock;
mod cores;
mod faults;
mod giver;
mod judge;
mod outcome;
pub mod presets;
mod reader;
mod scenario;
mod servers;
mod trainer;
mod world;

pub use outcome::Outcome;
pub use scenario::Scenario;
pub use world::run;
