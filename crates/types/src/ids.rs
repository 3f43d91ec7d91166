//! The integer types that identify nodes, epochs, writes, partitions and graphs.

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
        shoal_wire::newtype! { $name($inner) }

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
    /// A graph's identity. It is drawn at random for each import, so that no file or cached row is
    /// mistaken for another graph's.
    GraphId(u64)
}
number! {
    /// Where a node lives, in a form that needs no look-up. Lists hold handles; users never see them.
    ///
    /// It is `row * partitions + partition`, which [`Owners`](crate::Owners) takes apart. The import numbers
    /// each partition's rows, and the catalog gives a written node the next one. A handle that fits in 32
    /// bits is also called an *index*.
    ///
    /// Values above [`Handle::MAX`] stand in for nodes whose handles are not known yet.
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
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Handle {
    /// How many bits a handle has, at most.
    pub const BITS: u32 = 40;
    /// The largest handle.
    pub const MAX: Self = Self((1 << Self::BITS) - 1);
    /// The largest index. The one value above it is left for encodings to mark a wider handle.
    pub const MAX_INDEX: u32 = u32::MAX - 1;
    const OF_ID: u64 = 1 << 63;
    const UNBORN: u64 = 1 << 62;
    const BLANK: u64 = 1 << 61;

    /// The handle with this index.
    #[inline]
    pub fn imported(index: u32) -> Self {
        Self(u64::from(index))
    }

    /// Stands in for the node with this id, until the directory has been asked where it lives.
    #[inline]
    pub fn unlocated(id: NodeId) -> Self {
        Self(id.0 as u64 | Self::OF_ID)
    }

    /// A placeholder for a node that a write creates, until the commit gives it a real handle. It is
    /// the `place`th new node of that write in the partition.
    pub fn unborn(partition: PartitionId, place: u32) -> Self {
        Self(Self::UNBORN | u64::from(partition.0) << 32 | u64::from(place))
    }

    /// The arguments of [`Handle::unborn`], if that made this handle.
    #[inline]
    pub fn unborn_place(self) -> Option<(PartitionId, u32)> {
        let partition = PartitionId(((self.0 ^ Self::UNBORN) >> 32) as u32);
        (self.0 >> 62 == 1).then_some((partition, self.0 as u32))
    }

    /// What a read gives in place of an erased node, if this many nodes of its type have been erased.
    pub fn blank(erased: usize) -> Self {
        Self(Self::BLANK | (erased as u64).min((Self::BLANK >> Self::BITS) - 1) << Self::BITS)
    }

    /// A [blank](Handle::blank) that also says which node it stands for.
    #[must_use]
    pub fn standing_for(self, node: Self) -> Self {
        Self(self.0 | node.0)
    }

    /// The argument of [`Handle::blank`], if that made this handle.
    #[inline]
    pub fn blank_among(self) -> Option<u64> {
        self.is_blank().then_some((self.0 ^ Self::BLANK) >> Self::BITS)
    }

    /// Whether it is a [blank](Handle::blank).
    #[inline]
    pub fn is_blank(self) -> bool {
        self.0 >> 61 == 1
    }

    /// The node that a blank [stands for](Handle::standing_for). Any other handle is its own.
    #[must_use]
    pub fn behind_blank(self) -> Self {
        if self.is_blank() { Self(self.0 & Self::MAX.0) } else { self }
    }

    /// The handle as an index, if it is small enough.
    #[inline]
    pub fn index(self) -> Option<u32> {
        (self.0 <= u64::from(Self::MAX_INDEX)).then_some(self.0 as u32)
    }

    /// The id that [`Handle::unlocated`] was given, if that made this handle.
    #[inline]
    pub fn unlocated_id(self) -> Option<NodeId> {
        (self.0 & Self::OF_ID != 0).then_some(NodeId((self.0 & !Self::OF_ID) as i64))
    }
}
