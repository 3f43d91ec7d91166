//! Gives the real service the typed graphs, writes and requests that the oracle is given.
//!
//! The oracle names everything, and the client numbers it. This crate translates, so that the oracle depends on
//! no part of the service, and the checker, the benchmark and the tests need not each do so.

mod calls;
mod input;

pub use calls::{WEIGHT, digests, sample, with_write};
pub use input::Tables;
