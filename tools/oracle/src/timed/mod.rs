//! What every batch of a graph with times or edge data should have been, from `docs/time.md` alone.
//!
//! Give a [`History`] the import and then each acknowledged write, in the order of their positions.
//! It works out the clock, and with it when each edge and row became known, and which rows are superseded.
//! The [`Oracle`] made from it answers at any epoch and as of any time.

mod activity;
mod history;
mod sample;

pub use activity::Activity;
pub use history::{History, Refused, Rules, Write};
pub use sample::{Batch, Oracle, Request};
