//! The crate through its public interface, mostly against a plain model of a partition.
#![allow(clippy::unwrap_used)]

mod model;
mod random_histories;
