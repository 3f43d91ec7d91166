//! The old versions of rows, *sealed* into files that never change: a few for each step of `--row-step`.
//!
//! A read as of a time sees the rows as they were at the start of that time's step. So of all the versions that
//! are replaced during one step, only one for each node can ever be read again. Once the graph's clock has passed
//! the step, those go into the step's files, in the order of their slots, and leave the [index](super::index).
//! A bitmap of the slots says which nodes the step has, and where.
//!
//! A version lies in the step in which it *ended*, and not in the one in which it began. So a node's row as of a
//! time is in the first step after that time that has the node. If no step has, it is in the index. A step whose
//! end has left the window holds nothing that anybody needs, and its files are deleted.
//!
//! | module | holds |
//! | --- | --- |
//! | `bitmap` | the slots of one step |
//! | `step` | one step's files, and the list of all steps on disk |
//! | `span` | the index of many short steps that were sealed as one |
//! | `steps` | all the steps as a reader sees them, and which of them has a row |
//! | `table` | which of one step's rows are in memory |
//! | `memory` | the frames of those rows, and how much they are read |
//! | `backlog` | how many versions wait to be sealed, and when that is worth doing |
//! | `focus` | which rows the announced slices of time need |

mod backlog;
mod bitmap;
mod focus;
mod memory;
mod span;
mod step;
mod steps;
mod table;

pub(super) use backlog::{Backlog, is_worth_sealing, least_span};
pub(super) use focus::{Extent, Focus, Followed};
pub(super) use memory::{Needs, Past, Work};
pub(super) use span::Span;
pub(super) use step::{Listing, NewSteps, SealedStep, StepWriter};
pub(super) use steps::Sealed;
pub(super) use table::{FrameTable, Near};
