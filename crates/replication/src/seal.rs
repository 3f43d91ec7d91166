//! Keeps an answer that its giver has since forgotten from completing a majority.
//!
//! Hearing three of the other four is not enough by itself. Say that M acknowledges an entry to
//! the leader, restarts on an old disk, and asks the three other followers, who have not got the
//! entry yet. One of them then gets it, and the leader counts three copies where there are two.
//! The same can happen to a vote.
//!
//! So every answer carries a *seal*, a number that the answerer keeps for the asker. A witness
//! breaks its seals for all whom the starting member could not hear, and a restart breaks them
//! all. An asker that meets a new seal may be holding a forgotten answer, and counts nothing under
//! that seal until all it had asked before is settled: by a newer ballot, or by being committed.

/// The answerer's number for one asker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Seal(pub u64);

/// How far an asker had got when it first saw a seal. `B` is the type of ballots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Sighting<B> {
    /// The highest ballot that it knew.
    pub ballot: B,
    /// The length of its log.
    pub entries: u64,
}

impl<B: Ord> Sighting<B> {
    /// Whether a vote for `ballot` counts under this seal.
    pub fn admits_vote(&self, ballot: &B) -> bool {
        *ballot > self.ballot
    }

    /// Whether an acknowledgement to the leader of `ballot` counts under this seal, now that the
    /// first `committed` entries are committed.
    pub fn admits_acknowledgement(&self, ballot: &B, committed: u64) -> bool {
        self.admits_vote(ballot) || committed >= self.entries
    }
}
