//! A replica's folder: immutable files, and a manifest that names them.
//!
//! `docs/storage.md` describes each kind of file. The modules that use a kind define its contents.

pub(crate) mod by_group;
pub(crate) mod companions;
pub(crate) mod descriptor;
mod entry;
pub(crate) mod folder;
pub(crate) mod items;
pub(crate) mod layout;
pub(crate) mod loaded;
pub(crate) mod log;
pub(crate) mod manifest;
mod pages;
mod parity;
pub(crate) mod precedence;
pub(crate) mod scattered;
pub(crate) mod scratch;
mod sections;
mod span;

pub use entry::FileEntry;
pub use manifest::{Manifest, SaveMark};
pub use pages::PAGE_BYTES;
pub use span::{Pages, Span};
