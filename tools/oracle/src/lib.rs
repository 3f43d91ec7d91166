//! Computes what every batch should have been, so that the service's answers can be checked.
//!
//! The oracle holds the whole graph in one process, with no partitions, handles, segments or
//! caches, and it is written from `docs/draw.md` and `docs/promises.md` alone. It shares no storage
//! or sampling code with the service, so that a mistake there is not repeated here.
//!
//! Give a [`History`] the import and then each acknowledged write, in the order of their positions.
//! The [`Oracle`] made from it answers at any epoch, from any number of threads. It remembers a
//! hash of each row rather than its bytes, which is all that a [`digest`] needs. [`timed`] does the
//! same for graphs with times or edge data, and [`typed`] for graphs with types and named features.

mod bars;
mod draw;
mod history;
mod labels;
mod lists;
mod rounding;
mod rule_changes;
mod sample;
mod streaming;
pub mod timed;
pub mod typed;

pub use draw::{positions, salt, subgraph_seed, weighted_positions};
pub use history::{History, Rules, UnknownNode, Write};
pub use rounding::rounded;
pub use rule_changes::NewRules;
pub use sample::{Batch, Oracle};
pub use shoal_digest::{Digest, Parts, RowHash, digest, row_hashes};
pub use streaming::{Question, Streaming};
