//! The kinds of number that name things.

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, FromBytes, IntoBytes, Immutable, KnownLayout)]
        #[repr(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

number! {
    /// The user's own name for a node. Never negative.
    NodeId(i64)
}
number! {
    /// One state of the whole graph. The import is the first, and each group of writes makes the next.
    Epoch(u64)
}
number! {
    /// A write's place in the order of all writes.
    Position(u64)
}
number! {
    /// One of a graph's partitions, counted from zero.
    PartitionId(u32)
}
number! {
    /// Drawn at random for each import, so that no file or cached row is taken for another graph's.
    GraphId(u64)
}
number! {
    /// Where a node lives, in a form that needs no look-up. Lists hold handles; users never see them.
    ///
    /// An imported node's is its *index*, `row * partitions + partition`, which fits in 32 bits. A
    /// written node's is its id with the top bit set, so nothing is allocated and two writers cannot
    /// disagree. [`Owners`](crate::Owners) takes a handle apart.
    Handle(u64)
}

/// A time, in the user's own unit.
pub type Time = i64;

impl Epoch {
    /// The epoch in which the imported graph appears.
    pub const IMPORT: Self = Self(1);

    /// The epoch that replaces this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl PartitionId {
    /// This partition's place in a table of all of them.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Handle {
    /// The largest index. The one value above it is left for encodings to mark a written node.
    pub const MAX_INDEX: u32 = u32::MAX - 1;
    const WRITTEN: u64 = 1 << 63;

    /// The handle of the imported node with this index.
    #[inline]
    pub fn imported(index: u32) -> Self {
        Self(u64::from(index))
    }

    /// The handle of a node that a write created.
    #[inline]
    pub fn written(id: NodeId) -> Self {
        Self(id.0 as u64 | Self::WRITTEN)
    }

    /// The index of an imported node.
    #[inline]
    pub fn index(self) -> Option<u32> {
        (self.0 <= u64::from(Self::MAX_INDEX)).then_some(self.0 as u32)
    }

    /// The id of a written node.
    #[inline]
    pub fn written_id(self) -> Option<NodeId> {
        (self.0 & Self::WRITTEN != 0).then_some(NodeId((self.0 & !Self::WRITTEN) as i64))
    }
}
