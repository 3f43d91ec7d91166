//! What a graph with times keeps beside its nodes, lists and rows.
//!
//! | module | holds |
//! | --- | --- |
//! | `tables` | the tables of one type of node, and their files |
//! | `ahead`, `waitlist` | what has been committed ahead of the clock |
//! | `runs` | how both keep that, epoch by epoch |
//! | `index`, `level` | how reads find a node's part of it |
//! | `waited`, `moved` | the same on disk, for earlier epochs, once the clock has reached it |
//! | `row_times` | the times that rows were given |
//! | `dates` | when the edges of a relation without times became known |

pub(crate) mod ahead;
pub(crate) mod dates;
mod index;
pub(crate) mod level;
pub(crate) mod moved;
pub(crate) mod row_times;
pub(crate) mod runs;
pub(crate) mod tables;
pub(crate) mod waited;
pub(crate) mod waitlist;
