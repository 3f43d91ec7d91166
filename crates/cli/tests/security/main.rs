//! Real servers with keys, against callers without the right, and against bytes that make no sense.
#![allow(clippy::unwrap_used)]

#[path = "../common/mod.rs"]
mod common;
mod hostile;
mod locked;
mod rights;
mod starting;
