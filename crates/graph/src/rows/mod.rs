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
//! [`RowStore`] is made of these parts. Each has its own state, and none knows of the store.
//!
//! | module | holds |
//! | --- | --- |
//! | `version` | which version answers a read, by epoch and by time |
//! | `index` | from a node's slot to its versions |
//! | `homes`, `places` | where a slot is in the index, if it has a place |
//! | `resting` | the versions of quiet nodes |
//! | `history` | a node's versions, in pages |
//! | `heap` | the memory of those pages, and when to give some of it back |
//! | `sealed` | the old versions, in files for each step of time |
//! | `arena` | the rows in memory, their checksums, and the limit on them |
//! | `file`, `files` | the format on disk, and which file has a version |
//! | `output` | the files that are being written, and how large they may be |
//! | `ledger` | which versions are unsaved or replaced, and how much of each file is in use |
//! | `garbage` | what waits for readers to finish before it is freed |
//! | `price` | what the rows take |
//! | `following` | which sealed rows stay, and loading the announced slices ahead |
//! | `heat` | how often each node is read |
//! | `cold` | what has yet to be loaded after a start |
//! | `packing` | when to give back the memory of a past peak |
//!
//! These modules use the parts together, and keep no state between calls to the store.
//!
//! | module | does |
//! | --- | --- |
//! | `import`, `store` | writing an import, opening the store, and appending rows |
//! | `loading` | building the index from the files, and how large it will be |
//! | `lease`, `search`, `gather` | finding many rows at once, and fetching those that are on disk |
//! | `residency` | loading, evicting, moving and scrubbing the rows in memory |
//! | `sleeping` | giving back the places of quiet nodes |
//! | `past` | the same for sealed rows |
//! | `sealing` | sealing steps, and deleting those that have left the window |
//! | `blanking` | writing files again without their erased rows |
//! | `compaction` | checkpoints, dropping expired versions, and rewriting sparse files |

mod arena;
mod blanking;
mod cold;
mod compaction;
mod file;
mod files;
mod following;
mod garbage;
mod gather;
mod heap;
mod heat;
mod history;
mod homes;
mod import;
mod index;
mod lease;
mod ledger;
mod loading;
mod output;
mod packing;
mod past;
mod places;
mod plan;
pub(crate) mod price;
mod residency;
mod resting;
mod rewrites;
mod sealed;
mod sealing;
mod search;
mod sleeping;
mod store;
mod version;

pub(crate) use blanking::IsErased;
pub(crate) use gather::{Gathered, Unstored, gathering_bytes};
pub(crate) use import::RowsWriter;
pub(crate) use lease::Lease;
pub(crate) use output::file_bytes;
pub use residency::RowMemory;
pub(crate) use store::{NewRow, RowStore};
