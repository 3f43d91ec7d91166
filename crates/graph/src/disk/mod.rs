//! A replica's folder: immutable files, and a manifest that names them.
//!
//! The *base* is the partition at one epoch, with what it takes to look back from there. Beside it lie
//! the files of later checkpoints, which only add to it. `docs/storage.md` draws each file.
//!
//! Nothing read from a mapping is used unchecked: tables carry a CRC in every 64-byte line,
//! so damage is found by the read that would have served it.

pub(crate) mod base;
pub(crate) mod changes;
pub(crate) mod directory;
pub(crate) mod folder;
pub(crate) mod history;
pub(crate) mod lists;
pub(crate) mod manifest;
pub(crate) mod table;
mod writer;

pub use folder::FileEntry;
pub use manifest::Manifest;
pub use writer::SegmentWriter;
