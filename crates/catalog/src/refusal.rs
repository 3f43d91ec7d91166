//! The reasons for which the catalog refuses a command.

use shoal_types::Epoch;

use crate::Incarnation;

/// Why a command changed nothing.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// Too few of the receipts still count: a server has restarted, or a replica has moved.
    #[error("partitions {0:?} are not on a majority of their replicas; store them again")]
    NotDurable(Vec<u32>),
    /// The write took too long between storing its parts and committing, so the parts may have been
    /// deleted.
    #[error("the write took too long between storing and committing; store it again")]
    Fenced,
    /// A node has been created or dropped since the gateway looked up the write's nodes, in a way that
    /// the write's parts do not allow for.
    #[error("the write's nodes have changed since they were looked up; look again")]
    NodesChanged,
    /// The partition has given out all its row numbers.
    #[error(
        "partition {0} can take no more nodes; export the graph and import it into more partitions"
    )]
    NoMoreRows(u32),
    /// A write with other contents has been committed under the same key.
    #[error("this key was already used for a write with other contents; use a new key")]
    KeyReused,
    /// The write's bookmark, which records how far its writer has read its input, does not have the
    /// expected value or would be one too many. A listing of bookmarks gets this if its entry has too
    /// many others, and may be sent again.
    #[error("{0}")]
    Bookmark(String),
    /// The write's times do not fit the graph's clock.
    #[error("{0}")]
    Time(String),
    /// There is no committed import.
    #[error("the cluster does not hold this graph; run `shoal import` first")]
    NoGraph,
    /// There is a committed import.
    #[error(
        "the cluster already holds a graph of this name; drop it, or give another with --graph"
    )]
    AlreadyImported,
    /// The epoch is older than the retention time allows, and is not pinned.
    #[error("epoch {0} is past retention and not pinned; use a newer one")]
    Expired(Epoch),
    /// The sending server has restarted since, and this is its present incarnation.
    #[error("the server has started again since")]
    Superseded(Incarnation),
    /// The command makes no sense, or no longer does.
    #[error("{0}")]
    Invalid(String),
    /// A call with this key has been withdrawn, and this attempt is not admitted as another call's.
    #[error("nothing was written: the writer has withdrawn a call with this key")]
    Withdrawn,
    /// Another graph has taken this one's name.
    #[error(
        "nothing was written, since this graph has been swapped out: connect again, to the graph that \
         now has its former name"
    )]
    SwappedOut,
    /// Too much has been written ahead of the graph's clock, which this feed holds back. The write may be
    /// sent again.
    #[error(
        "nothing was written: this write is far ahead of the feed {0:?}, and must wait until that catches \
         up or is idle: send it again, and see `shoal clock`"
    )]
    Ahead(String),
    /// The same, while no feed moves the clock.
    #[error(
        "nothing was written: too much is ahead of the graph's clock, which stands while every feed is idle: \
         send it again once a feed is back, or call set_feeds([]) if they are gone for good"
    )]
    FeedsAreIdle,
    /// Whether one of the write's nodes goes idle before it depends on what this slower feed has yet to write.
    #[error(
        "nothing was written: this write is ahead of the feed {0:?}, and one of its nodes may go idle in between, \
         so it must wait until that feed catches up or is idle: send it again, and see `shoal clock`"
    )]
    MayBeIdle(String),
    /// The write has rows for a group of features that has been dropped or shown since its gateway checked it.
    #[error(
        "nothing was written: the features named {0:?} have just been changed: send the write again"
    )]
    GroupChanged(String),
    /// This epoch is an erasure's, of which the write's gateway had not heard. The same attempt may be committed again.
    #[error("nothing was written: nodes have just been erased: send the write again")]
    Erased(Epoch),
    /// The replicas keep too many removals for the edges that this feed has yet to write.
    #[error(
        "nothing was written: too many removals are kept for the edges that the feed {0:?} has yet to write: send it \
         again once that has caught up, or call set_feeds without it if it is gone for good"
    )]
    RemovalsKept(String),
    /// The write would have been committed, if it had not [lacked strings](crate::Commit::lacks_strings).
    #[error("nothing was written: a string id of this write has been erased")]
    Unnamed,
}
shoal_wire::oneof! {
    Refusal {
        1: NotDurable(1: it), 2: Fenced, 3: NodesChanged, 4: NoMoreRows(1: it), 5: KeyReused,
        6: Bookmark(1: it), 7: Time(1: it), 8: NoGraph, 9: AlreadyImported, 10: Expired(1: it),
        11: Superseded(1: it), 12: Invalid(1: it), 13: Withdrawn, 25: SwappedOut, 20: Ahead(1: it),
        30: GroupChanged(1: it), 200: FeedsAreIdle, 201: MayBeIdle(1: it), 280: Erased(1: it),
        430: RemovalsKept(1: it),
        460: Unnamed,
    }
}
