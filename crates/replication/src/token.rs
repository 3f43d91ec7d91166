//! Keeps an acknowledgement or a vote that its sender has since forgotten from completing a majority.
//!
//! Hearing from three of the other four members is not enough by itself. Suppose that member M
//! acknowledges an entry to the leader, restarts on an old disk, and asks the three other followers,
//! who do not have the entry yet. One of them then receives it, and the leader counts three copies
//! where only two exist. The same can happen to a vote.
//!
//! So every reply carries a *token*, a random number that the replying member keeps for each caller. A
//! member changes all its tokens when it restarts. When a starting member asks it for its state, it
//! also changes the tokens of every caller that the starting member could not reach.
//!
//! A caller that sees a new token may be holding a reply that its sender has forgotten. It therefore
//! counts no reply with that token until the entries that it had then are committed, or it has a higher
//! *ballot* than it knew then. A ballot is a Raft term and its candidate.

/// The random number that a member keeps for one caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Token(pub u64);
shoal_wire::newtype! { Token(u64) }

/// A caller's ballot and log length when it first saw a token. `B` is the type of ballots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FirstSeen<B> {
    /// The highest ballot that it knew.
    pub ballot: B,
    /// The length of its log.
    pub entries: u64,
}

impl<B: Ord> FirstSeen<B> {
    /// Whether a vote for `ballot` counts under this token.
    pub fn admits_vote(&self, ballot: &B) -> bool {
        *ballot > self.ballot
    }

    /// Whether an acknowledgement to the leader of `ballot` counts under this token, now that the
    /// first `committed` entries are committed.
    pub fn admits_acknowledgement(&self, ballot: &B, committed: u64) -> bool {
        self.admits_vote(ballot) || committed >= self.entries
    }
}
