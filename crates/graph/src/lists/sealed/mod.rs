//! The old entries of a relation with times, which need not be in memory.
//!
//! The slots are divided into fixed ranges, the *shelves*. Each shelf is *sealed* up to some time: all earlier
//! entries of its lists are in immutable *segments*, each of which is one file for one range of times. So a list is
//! a *run* in each of its shelf's segments, then its part of a stripe, and then its tail. The order of its entries
//! does not change, so neither does any draw. A segment that has left the window is deleted.
//!
//! A stripe goes on holding a copy of what was sealed until its next merge, and readers skip that copy.
//!
//! An epoch has every entry that is earlier than its clock, and none that is later. So times alone nearly say what a
//! pin or a retained epoch sees of a segment. The exception is an entry that was written after that epoch, with
//! exactly its clock's time. Such an entry is *tied*, and carries the last epoch that lacks it.
//!
//! `journal/sealed-lists.md` has the reasons for this layout.
//!
//! | module | holds |
//! | --- | --- |
//! | `spool` | sealing the shelves of an import |
//! | `writer` | writing a shelf's files |
//! | `blanking` | writing a segment again without its erased edges |
//! | `rule` | when a shelf is sealed, and where its segments end |
//! | `slices` | which times of each shelf are in memory for the jobs that have announced them |
//! | `excerpt` | the copy in memory of such times |
//! | `residency` | which whole segments are in memory for other readers |
//! | `shelf` | the shelves, as readers find them |
//! | `cache` | single pages of the other segments |
//! | `segment` | one segment and its file |
//! | `tally` | counting a segment's entries that are in the window |
//! | `format` | the bytes of a page |
//! | `layout` | what the manifest says |

pub(crate) mod blanking;
pub(crate) mod cache;
pub(crate) mod excerpt;
pub(crate) mod format;
pub(crate) mod layout;
pub(crate) mod residency;
pub(crate) mod rule;
pub(crate) mod segment;
pub(crate) mod shelf;
pub(crate) mod slices;
pub(crate) mod spool;
mod tally;
pub(crate) mod writer;
