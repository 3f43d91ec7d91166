//! Memory that processes on one host share, behind interfaces that need no `unsafe` to use.
//!
//! - An [`Array`] is a batch's matrix. A server on the same host maps it as a [`Destination`] and
//!   gathers rows straight into their places.
//! - A [`Segment`] holds a cache that all of a host's trainers use.
//! - A [`Matrix`] is how rows are copied in and out of either, while others may be doing the same.
//! - [`fetch_ahead`] keeps a loop over a long array from waiting for memory.
//! - [`Memory`] says how much memory this process may use, within its control groups.
//!
//! Linux only. The system frees all of it when its last user exits, however that happens.
#![allow(unsafe_code)]

mod ahead;
mod array;
mod copy;
mod limits;
mod mapping;
mod matrix;
mod segment;

pub use ahead::{fetch_ahead, fetched_ahead};
pub use array::{Array, Destination, Region};
pub use limits::{Memory, memory_bytes};
pub use mapping::HUGE_PAGE_BYTES;
pub use matrix::Matrix;
pub use segment::Segment;
