//! Turns, by which a cluster admits whole batches.
//!
//! Servers share their time among all the batches in flight. With too many, every batch is late, and none
//! is delivered. So a client whose batches are slow takes a *turn* before a batch's first round, and holds
//! it until the batch ends. Any server can give one, and gives only so many at once.
//!
//! A turn has a connection to itself. The client sends a [request](crate::reads::Request::Turn), and hears
//! its [`Standing`] until the turn is given. It ends the turn with a [`Verdict`], or by closing the
//! connection. No result depends on a turn, and servers answer a batch that has none.

use std::time::Duration;

/// How often a server tells a waiting client its standing.
pub const STANDING_EVERY: Duration = Duration::from_millis(500);

/// What a server says to a client that has asked for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The batch may start.
    Given,
    /// The batch must wait.
    Queued {
        /// Whether a batch that had its turn here has been delivered since the last standing.
        is_moving: bool,
    },
}
shoal_wire::oneof! { Standing { 1: Given, 2: Queued { 1: is_moving } } }

/// How a batch went, from which its server learns how many turns to give at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It took so little of its timeout that many more batches could be in flight.
    Quick,
    /// It took a fair part of its timeout, or as long as such a batch always takes.
    Fair,
    /// It was delivered, but other batches slowed it too much.
    Slow,
    /// It ran out of time.
    Late,
}
shoal_wire::oneof! { Verdict { 1: Quick, 2: Fair, 3: Slow, 4: Late } }
