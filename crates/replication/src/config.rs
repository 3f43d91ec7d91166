//! A member's settings.

use std::time::Duration;

/// The settings of one member.
#[derive(Clone, Debug)]
pub struct Config {
    /// The address at which the other members reach this server. The group knows its members' places
    /// (*seats*) by these addresses.
    pub address: String,
    /// The addresses of the group's first members (its *founders*), which must be the same set on each
    /// of them. A server that is not among them waits until it is added.
    pub founders: Vec<String>,
    /// Other servers that may be members. They are asked if this member's files are too damaged to say.
    pub peers: Vec<String>,
    /// A snapshot is taken, and most of the log before it dropped, after this many entries, or sooner if
    /// they are large.
    pub snapshot_every_entries: u64,
    /// A snapshot replaces the log only this long after it was taken. So the commands of at least that
    /// time are in the [`SavedLog`](crate::SavedLog), where a restore can undo them.
    pub snapshot_delay: Duration,
    /// Measures the bytes of memory that are free. If it is given, a member that is short of them falls
    /// behind while the others go on committing commands without it.
    pub free_memory: Option<fn() -> u64>,
    /// Whether a member waits, as [`Waiting::Copies`](crate::Waiting::Copies), when every voter runs on a
    /// copy of its disk. The caller can then [found a new group](crate::SavedLog::refound), which no later
    /// member of the old one can mistake for its own. Otherwise the group goes on from the copies.
    pub waits_on_copies: bool,
    /// Whether a member that restarts as the only voter waits a moment for a call from others. Its disk
    /// may be an image from before they were seated, and it knows of nobody to ask.
    pub listens_when_alone: bool,
    /// Seeds the random member ids and election timeouts. It must differ at every start.
    pub seed: u64,
}

impl Config {
    /// The usual settings, with a random seed.
    pub fn new(address: impl Into<String>, founders: Vec<String>) -> Self {
        Self {
            address: address.into(),
            founders,
            peers: Vec::new(),
            snapshot_every_entries: 4096,
            snapshot_delay: Duration::ZERO,
            free_memory: None,
            waits_on_copies: false,
            listens_when_alone: false,
            seed: rand::random(),
        }
    }
}
