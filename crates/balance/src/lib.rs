//! Deals each training step's seeds so that the slowest rank does not set the pace.
//!
//! Ranks that train together wait for each other after every batch. A rank on a host with a slow
//! link can only be helped by fetching less, so it gets fewer seeds, and the others get more.
//!
//! A balanced step has exactly the seeds that it would have had anyway: one batch from each rank's
//! share. [`Balancer`] decides how many of them each rank fetches, from the ranks' [`Report`]s on
//! earlier steps. [`pieces`] decides which: a slow rank keeps the start of its batch, and others take
//! the rest. So nothing is carried from one step to the next, and a checkpoint needs no record of
//! the deal.
//!
//! Nothing here does I/O or reads a clock. The PyTorch loaders and `shoal bench` each carry the
//! reports and the sizes between ranks in their own way.

mod balancer;
mod pieces;
mod sizes;

pub use balancer::{Balancer, Report};
pub use pieces::{Piece, Place, pieces};
pub use sizes::{bounds, sizes};
