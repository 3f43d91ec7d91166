//! A replica's folder: immutable files, and a manifest that names them.
//!
//! `docs/storage.md` describes each kind of file. The modules that use a kind define its contents.

pub(crate) mod folder;
pub(crate) mod layout;
pub(crate) mod loaded;
pub(crate) mod log;
pub(crate) mod manifest;
mod parity;
mod splice;

pub use folder::FileEntry;
pub use manifest::Manifest;
