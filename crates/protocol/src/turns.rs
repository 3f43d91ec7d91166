//! Turns, by which a cluster admits whole batches.
//!
//! Servers share their time among all the batches in flight. With too many, every batch is late, and none
//! is delivered. So a client whose batches are slow takes a *turn* before a batch's first round, and holds
//! it until the batch ends.
//!
//! Any server can give turns, and gives only so many at once. All clients ask the same one, the *giver*, which is the first
//! in the roster that answers. So there is one queue, and one limit, which can be as low as the narrowest link needs.
//!
//! A turn has a connection to itself. The client sends a [request](crate::reads::Request::Turn), and hears
//! its [`Standing`] until the turn is given. It ends the turn with a [`Verdict`], or by closing the
//! connection. No result depends on a turn, and servers answer a batch that has none.

use std::time::Duration;

/// How often a server tells a waiting client its standing, and a client that has a turn says that it is alive.
pub const STANDING_EVERY: Duration = Duration::from_millis(500);
/// A batch should take at most this share of its timeout, which leaves the rest for faults.
const FAIR_SHARE: f32 = 1.0 / 3.0;
/// A batch that takes more than this share is slow, even if no batch like it has been faster.
const MOST_SHARE: f32 = 0.6;
/// No batch that took less than this is slow. A client with a tiny timeout must not throttle the others.
pub const ALWAYS_FAIR: Duration = Duration::from_millis(250);

/// How long a batch may take without being slow, given the `fastest` one like it. A batch that is slow by its size, or by
/// its trainer's link, gains nothing if others wait.
pub fn fair_time(timeout: Duration, fastest: Duration) -> Duration {
    let by_size = (2 * fastest).min(timeout.mul_f32(MOST_SHARE));
    timeout.mul_f32({ static V: std::sync::OnceLock<f32> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var("FAIR").map_or(FAIR_SHARE, |it| it.parse().unwrap())) }).max(ALWAYS_FAIR).max(by_size)
}

/// Whether a batch took so long that it is slow whatever its size.
pub fn straggles(took: Duration, timeout: Duration) -> bool {
    took > timeout.mul_f32(MOST_SHARE).max(ALWAYS_FAIR)
}

/// What a client tells the giver at [`Level::SHARED_TURNS`](crate::version::Level::SHARED_TURNS). With it, it promises to
/// [show that it is alive](crate::reads::Request::KeepTurn) after each standing, and while it has the turn. It may then ask
/// for its next turn on the same connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The same for batches that should take about equally long.
    pub shape: u64,
    /// The limit for a new giver to begin with. After another has failed, it is the one which that had learned.
    pub first_limit: u32,
    /// Whether the client's last batch [straggled](straggles). Such clients have a queue and a limit of their own, so that a job
    /// behind a narrow link does not hold up the others.
    pub is_straggler: bool,
}
shoal_wire::message! { Terms { 440: shape, 441: first_limit, 442: is_straggler } }

/// What a server says to a client that has asked for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The batch may start.
    Given {
        /// How many turns the server gives at once.
        limit: u32,
    },
    /// The batch must wait.
    Queued {
        /// Whether a batch that had its turn here has been delivered since the last standing.
        is_moving: bool,
    },
}
shoal_wire::oneof! { Standing { 1: Given { 440: limit }, 2: Queued { 1: is_moving } } }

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
