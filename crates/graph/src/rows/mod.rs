//! A partition's feature rows: every version that a read can still ask for, on disk and in memory.
//!
//! Rows are nearly all of a batch's bytes, so the store keeps them in memory that it manages itself. A row
//! is checked once, when it comes from disk, and is then lent to readers where it lies. A written row goes
//! into a new frame and the index is pointed at it, so no reader ever sees bytes change. Rows that do not
//! fit within the store's limit, and versions that only old epochs need, are read from disk on demand.
//!
//! Readers take no lock. Each holds a [`Lease`], and what the store stops using is reused only when all
//! older leases have ended. Everything that changes the store holds one mutex, for a few rows at a time.
//!
//! | module | holds |
//! | --- | --- |
//! | `version` | which version answers a read, by epoch and by time |
//! | `index` | from a node's slot to its versions |
//! | `file`, `import` | the format on disk, and writing an import |
//! | `store` | opening, appending, and the state that the next five share |
//! | `lease` | reading a frame, and when its memory can be reused |
//! | `gather` | finding many rows at once, and fetching those that are on disk |
//! | `residency` | which rows are in memory: warming, eviction and scrubbing |
//! | `packing` | giving back the memory of a past peak |
//! | `compaction` | checkpoints, dropping expired versions, and rewriting sparse files |

mod compaction;
mod file;
mod gather;
mod import;
mod index;
mod lease;
mod packing;
mod residency;
mod store;
mod version;

pub(crate) use gather::Gathered;
pub(crate) use import::RowsWriter;
pub(crate) use lease::Lease;
pub use residency::RowMemory;
pub(crate) use store::{NewRow, RowStore};
