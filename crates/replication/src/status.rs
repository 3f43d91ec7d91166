//! What a server can say about its place in the group, and why it is waiting if it is.

use crate::LogIndex;

/// One server's view of the group. It may be out of date: only
/// [`Group::read_index`](crate::Group::read_index) proves anything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// This server's role.
    pub role: Role,
    /// The address of the member believed to lead.
    pub leader: Option<String>,
    /// Rises with every election, so no two leaderships have the same.
    pub term: u64,
    /// The voters and learners, by address.
    pub seats: Vec<Seat>,
    /// Whether it has tried to read its disk.
    pub has_tried_disk: bool,
    /// The last entry applied here.
    pub applied: LogIndex,
}

/// A voter or a learner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seat {
    /// Where it is reached.
    pub address: String,
    /// Whether it counts towards majorities.
    pub voter: bool,
    /// Whether it answered lately and holds nearly all of the log. Only the leader knows.
    pub keeping_up: Option<bool>,
}

/// A server's role in the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// It leads.
    Leader,
    /// It votes, and follows a leader or looks for one.
    Follower,
    /// It receives the log but does not vote.
    Learner,
    /// It takes no part.
    Waiting(Waiting),
}

impl Role {
    /// Whether this server has recovered whatever its disk may have forgotten, and takes part.
    pub fn is_serving(&self) -> bool {
        !matches!(self, Self::Waiting(_))
    }
}

/// Why a server takes no part in the group. It displays as a sentence for an operator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Waiting {
    /// It has no seat. That is normal for a server that has not been added, and is not one of the
    /// *founders*, the group's first members.
    #[error("this server holds no seat in the group")]
    NoSeat,
    /// The group does not exist yet, as far as this founder can tell.
    #[error(
        "a new group is founded only when all founders are up, and {} has not joined: start them, \
         all with the same founders",
        silent.join(", ")
    )]
    Founders {
        /// The founders that do not answer.
        silent: Vec<String>,
    },
    /// It has restarted, and cannot know that its disk is not an old copy.
    #[error(
        "this member has restarted and must hear from more of the others before it votes, in case \
         its disk is old; {} cannot be heard: bring them back",
        silent.join(", ")
    )]
    Members {
        /// The members that have not answered.
        silent: Vec<String>,
    },
    /// A majority of the members have lost their disks, or run on copies of them.
    #[error(
        "a majority of the catalog's members have lost their disks or run on copies, so \
         acknowledged writes may be lost: start every server, then run `shoal restore`"
    )]
    Restore,
    /// Every voter runs on a copy of its disk. See
    /// [`Config::waits_on_copies`](crate::Config::waits_on_copies).
    #[error(
        "every member of the catalog runs on a copy of its folder, so a new history is to begin; if \
         this lasts, see the servers' logs, or start every server and run `shoal restore`"
    )]
    Copies {
        /// The term and index at which the longest of the members' logs ends.
        log_end: (u64, u64),
        /// True for just one of the members.
        is_first: bool,
    },
    /// Its disk was empty or unreadable, so it is a new member, and must wait for a leader to give it a
    /// seat.
    #[error(
        "this server lost its disk and waits for a leader to seat it again, which needs a majority \
         of the members with their disks; if those are gone for good, run `shoal restore`"
    )]
    Reseating,
    /// It is reading its disk or copying what it missed.
    #[error("this member is catching up")]
    CatchingUp,
    /// It has started, and the group has had no leader since.
    #[error(
        "this member has started and waits for a leader, which needs a majority of the members"
    )]
    NoLeader,
    /// A write failed. It starts again by itself when the disk works.
    #[error("this member's disk failed ({0}): free some space or replace the disk")]
    Disk(String),
    /// Its state machine cannot be trusted to follow the log. This lasts until the process ends.
    #[error("this member has halted, because {0}")]
    Halted(String),
    /// It was shut down.
    #[error("this member has been shut down")]
    Stopped,
}
