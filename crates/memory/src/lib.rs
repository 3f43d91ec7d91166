//! Memory that processes on one host share, behind interfaces that need no `unsafe` to use.
//!
//! - An [`Array`] is a batch's feature matrix. A server on the same host maps it as a
//!   [`Destination`] and copies rows straight into their places.
//! - A [`Segment`] holds a cache that all of a host's trainers use.
//! - A [`Matrix`] copies rows in and out of either, while other processes may be doing the same.
//! - [`fetch_ahead`] keeps a loop over a long array from waiting for memory, and [`prefetch_all`]
//!   does the same for scattered accesses.
//! - [`Memory`] says how much memory this process may use, within its control groups.
//!
//! This works on Linux only. The system frees the memory when its last user exits, even by a crash.
#![allow(unsafe_code)]

mod ahead;
mod array;
mod copy;
mod limits;
mod mapping;
mod matrix;
mod prefetcher;
mod segment;
mod subset;

pub use ahead::{LaterRow, fetch_ahead, fetch_all, fetch_following, fetched_ahead};
pub use array::{Array, Destination, Region, handle_forks};
pub use copy::{fence as publish_rows, prefetch, prefetch_far};
pub use limits::{Memory, memory_bytes};
pub use mapping::HUGE_PAGE_BYTES;
pub use matrix::Matrix;
pub use prefetcher::{Prefetcher, fetch_each, prefetch_all};
pub use segment::Segment;
pub use subset::Subset;
