//! Building an imported partition, in memory that does not depend on its size.
//!
//! The [`writer`] has one stream for each table: of [`nodes`], of [`rows`] or of [`lists`].

mod lists;
mod nodes;
mod refusal;
mod rows;
mod untyped;
mod writer;

pub use writer::SegmentWriter;
