//! The identifiers and the time that the catalog uses.

use std::fmt;
use std::time::Duration;

use shoal_protocol::ServerId;

/// Drawn at random when a cluster is founded, so that servers and folders of two clusters are never mixed up.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct ClusterId(pub u64);
shoal_wire::newtype! { ClusterId(u64) }

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The number of times that a server has started. A server may lose its disk at any restart, so what it
/// stored under an earlier number is not relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Incarnation(pub u64);
shoal_wire::newtype! { Incarnation(u64) }

/// Catalog time, in microseconds. Each leader measures how long it has led, and this is the sum.
///
/// It stands still while there is no leader, and so never runs ahead of real time. Whatever is kept for
/// some catalog time is kept at least that long.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);
shoal_wire::newtype! { Time(u64) }

impl Time {
    /// The time `duration` later.
    #[must_use]
    pub(crate) fn after(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(micros(duration)))
    }

    /// The time `duration` earlier, or the beginning.
    #[must_use]
    pub fn before(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(micros(duration)))
    }

    /// How long after `earlier` this is.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

/// The name of one attempt to store a write. Together with a partition, it is the name of that
/// partition's part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId {
    /// The catalog time that the gateway knew when it began the attempt. The attempt must commit within
    /// a minute of this: see [`State::fence`](crate::State::fence).
    pub begun: Time,
    /// Made from the gateway's server id, its incarnation, a counter and the random number that the
    /// catalog's leader drew for its term, so that no two attempts share it.
    pub nonce: u64,
}
shoal_wire::message! { WriteId { 1: begun, 2: nonce } }

/// A 128-bit hash, which stands for a write's key, a write's contents or a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 16]);
shoal_wire::newtype! { Digest([u8; 16]) }

impl Digest {
    /// The digest of these bytes.
    pub fn of(bytes: &[u8]) -> Self {
        Self::from(xxhash_rust::xxh3::xxh3_128(bytes))
    }
}

impl From<u128> for Digest {
    fn from(hash: u128) -> Self {
        Self(hash.to_le_bytes())
    }
}

/// A server's confirmation that something is on its disk. It stops counting when that server restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Receipt {
    /// The server.
    pub server: ServerId,
    /// Which start of the server gave the confirmation.
    pub incarnation: Incarnation,
}
shoal_wire::message! { Receipt { 1: server, 2: incarnation } }
