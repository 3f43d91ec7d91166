//! Every timeout of the protocol, kept together because they depend on each other.
//!
//! Safety depends on none of them. A follower runs for election 0.8 to 1 s after it last heard from its
//! leader (it trusts the leader for `ELECTION_MAX`, and then waits for a random timeout), and only if a
//! majority has not heard from the leader either. So a busy machine can miss seven heartbeats in a row
//! without causing an election.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const HEARTBEAT: Duration = ms(100);
pub const ELECTION_MIN: Duration = ms(300);
pub const ELECTION_MAX: Duration = ms(500);

/// A leader that no majority answers for this long steps down, and a follower stops naming it. A
/// leader that can send but not receive would otherwise hold its followers for ever.
pub const SILENCE: Duration = ms(800);

/// One heartbeat is in flight to a follower at a time, so a lost one must be given up early.
pub const HEARTBEAT_CALL: Duration = ms(400);

/// The timeout of a call that the peer answers from memory.
pub const QUESTION_CALL: Duration = ms(600);

/// The timeout of a call that the peer answers after a write of `bytes`.
pub fn write_call(bytes: usize) -> Duration {
    ms(1500 + bytes as u64 / 256)
}

/// How long a member that has voted waits before it starts an election of its own, if storing the vote
/// took `write`. With fixed timeouts alone, slow disks would make every election interrupt the one
/// before.
pub fn election(write: Duration) -> Duration {
    (3 * write).min(ms(5000))
}

/// How long a leader that is stopping waits for its successor to take over. `PING` is how long the
/// successor waits to hear from the voters before it runs for election.
pub const HANDOVER: Duration = ms(1000);
pub const PING: Duration = ms(50);

/// How long a leader that another candidate of the same term has deposed waits to hear whom the others
/// follow.
pub const CANVASS: Duration = ms(150);

/// The pause between attempts at whatever a member is waiting for.
pub const RETRY: Duration = ms(100);

/// The pause between checks of something that seldom changes, such as a full disk or a lost seat.
pub const SLOW_RETRY: Duration = ms(1000);

/// A member without a leader for this long asks the others whether it has missed something.
pub const LEADERLESS: Duration = ms(2500);

/// How long a server that is configured as the only first member waits for a call before it creates a
/// group. If its group exists already, the other members start an election within that time.
pub const LISTENING: Duration = ms(1500);

/// How long a proposal or a read may take before its outcome is called unknown.
pub const DECISION: Duration = ms(3000);

/// How long a learner that keeps answering may take to catch up.
pub const CATCH_UP: Duration = ms(60_000);

/// The pause between checks of the files, which could otherwise be damaged without notice until the next start.
pub const SCRUB: Duration = ms(10_000);
