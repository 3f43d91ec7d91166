//! What every batch should have been.
//!
//! The oracle holds the whole graph in one process, with no partitions, handles, segments or caches,
//! and it is written from `docs/draw.md` and `docs/promises.md` alone. It depends on no crate of the
//! service, so that a mistake there cannot be repeated here by sharing it.
//!
//! Give a [`History`] the import and then each acknowledged write, in the order of their positions.
//! The [`Oracle`] made from it answers at any epoch, from any number of threads. It remembers a hash
//! of each row rather than its bytes, which is all that a [`digest`] needs.

mod digest;
mod draw;
mod history;
mod labels;
mod lists;
mod row_hash;
mod sample;

pub use digest::{Digest, Parts, digest};
pub use draw::positions;
pub use history::{History, Rules, UnknownNode, Write};
pub use row_hash::{RowHash, row_hashes};
pub use sample::{Batch, Oracle};
