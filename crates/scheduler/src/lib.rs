//! The decisions of a read, as state machines without I/O.
//!
//! A read is a few steps: locate the seeds, sample each hop, fetch the rows. Each step asks the same
//! thing about a *piece* of each partition (the step's nodes that the partition owns), and is carried
//! out as one *round* of calls, with one call to each server that it needs. This crate decides which
//! replica gets which piece, when another replica is asked as well (*hedging*), which epoch is read,
//! and whether enough replicas have confirmed that epoch.
//!
//! It knows how many nodes a piece has, but never which. It opens no socket and reads no clock, and its
//! random numbers come from a seed. Its caller, the *driver*, tells it the time and what the servers
//! said, and does the [`Action`]s that it returns. The client is one driver, and the simulator is
//! another.
//!
//! | to change | look in |
//! | --- | --- |
//! | the choice of an epoch, and when a read starts again | `read`, `evidence` |
//! | sending, hedging, retrying and cancelling calls | `round`, `call` |
//! | how many hedges a process may send | `credit` |
//! | whether a batch waits for a turn, and how many are given | `pacing`, `turn_limit` |
//! | when a partition counts as lost | `round::lost` |
//! | having a teller confirm the epoch | `round::roll_call` |
//! | which replica gets a piece | `plan` |
//! | what a client remembers about servers between reads | `health` |
//! | sparing a host whose trainers are behind | `hosts` |
//! | which of a process's batches gets its link | `window` |
//! | the message of a read that ran out of time | `round::timeout` |

mod call;
mod credit;
mod evidence;
mod health;
mod hosts;
mod keepers;
mod lag;
mod pacing;
mod plan;
mod read;
mod round;
mod step;
mod turn_limit;
mod window;

pub use call::Ask;
pub use credit::Credit;
pub use health::{Health, Location};
pub use keepers::{deputies, keepers};
pub use lag::Lag;
pub use pacing::{Entry, Pacing};
pub use read::{Burden, Next, Read, Wanted};
pub use round::{Action, ColdStart, Context, Limits, Lost, Round, Stop};
pub use step::Step;
pub use turn_limit::{Ended, TurnLimit};

/// TEMPORARY
#[macro_export]
macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::OnceLock<f32> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var($n).map_or($d, |it| it.parse().unwrap())) }}; }
