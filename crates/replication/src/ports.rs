//! What a group needs from its user: a state machine to drive and a way to reach its peers.
//!
//! Both deal in opaque bytes, so this crate knows neither what is replicated nor over what.

use std::{fmt, io};

use bytes::Bytes;
use futures::future::BoxFuture;

/// The largest command that can be proposed.
pub const MAX_COMMAND_BYTES: usize = 2 << 20;

/// No request or response is larger than this. Snapshots travel in pieces.
pub const MAX_MESSAGE_BYTES: usize = 3 << 20;

/// The kind of error by which a [`Transport`] says that a server has gone on in another history of the group.
/// A starting member does not wait for such a server, just as for one that has lost its disk.
pub const ASTRAY: io::ErrorKind = io::ErrorKind::PermissionDenied;

/// The position of an entry in the group's log. Raft's own entries, such as changes of members, have
/// positions too, so the indexes that a [`StateMachine`] sees rise but have gaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogIndex(pub u64);

impl fmt::Display for LogIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What the group replicates. It lives in memory: the group stores the log and the snapshots, and
/// rebuilds it at every start.
///
/// It only ever sees committed commands, in order, but after a start it is behind until
/// [`Role::is_serving`](crate::Role::is_serving) is true. To read it, share its contents through a lock
/// or a watch channel.
pub trait StateMachine: Send + Sync + 'static {
    /// Applies one command and returns the reply for whoever proposed it. It must be a pure
    /// function of the state and the command.
    ///
    /// An error means that this member cannot do what the others may have done. The member then
    /// [halts](crate::Group::halt), and reports the error.
    fn apply(&mut self, index: LogIndex, command: &[u8]) -> io::Result<Bytes>;

    /// The whole state as of the last command applied, as one or more buffers, called its *parts*.
    ///
    /// The first part is written to disk every time. Each other part has a file of its own, which is
    /// not written again while later snapshots return the same buffer. So a large state that grows
    /// by appending can be saved without copying it.
    fn snapshot(&mut self) -> Vec<Bytes>;

    /// Replaces the state with a snapshot, which is never older than what was applied.
    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()>;

    /// Shows what the disk holds, before this member talks to any other: the snapshot, if there is one,
    /// and the commands after it that are known to be committed. The state must not change, since the
    /// same commands are applied later.
    fn preview(&self, _snapshot: Option<&[Bytes]>, _commands: &[Bytes]) {}
}

/// Carries one request to the [`Group::handle`](crate::Group::handle) of the server at an address,
/// and brings back what that returned.
///
/// It may lose, delay, repeat and reorder. It needs no timeouts or retries: the group drops the
/// future when it has waited long enough.
pub trait Transport: Send + Sync + 'static {
    /// Makes one call.
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>>;
}
