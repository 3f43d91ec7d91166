//! The terms in which each table says what it takes. The figures are in each table's own `price` module.

use std::iter::Sum;
use std::ops::{Add, Mul};

/// How much a partition holds, or a whole graph.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// The nodes that the import gave it.
    pub imported_nodes: u64,
    /// The nodes that writes have created.
    pub written_nodes: u64,
    /// The versions of rows, with each node's newest.
    pub versions: u64,
    /// The entries of its neighbor lists.
    pub entries: u64,
}

impl Counts {
    /// More than any partition holds. No part costs any replica more than it would cost one of this size.
    pub const UNKNOWN: Self =
        Self { imported_nodes: 1 << 32, written_nodes: 0, versions: 1 << 40, entries: 0 };

    pub(crate) fn nodes(self) -> u64 {
        self.imported_nodes + self.written_nodes
    }
}

/// The bytes that it takes to apply a part, to save it and to load it again. It errs on the high side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// The memory that stays in use, or [owed](Owed), after the part has been applied.
    pub lasting_memory: u64,
    /// The further memory that is in use while it is being applied.
    pub passing_memory: u64,
    /// The disk for its checkpoint and its first compaction, without the stored part itself.
    pub disk: u64,
}

impl Cost {
    pub(crate) const fn new(lasting_memory: u64, passing_memory: u64, disk: u64) -> Self {
        Self { lasting_memory, passing_memory, disk }
    }

    /// An item of this size in the epoch's record, of which a checkpoint or a restart holds two copies.
    pub(crate) const fn logged(bytes: u64) -> Self {
        Self::new(2 * bytes, 0, bytes)
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let lasting_memory = self.lasting_memory + other.lasting_memory;
        Self::new(
            lasting_memory,
            self.passing_memory + other.passing_memory,
            self.disk + other.disk,
        )
    }
}

impl Mul<u64> for Cost {
    type Output = Self;

    fn mul(self, count: u64) -> Self {
        Self::new(self.lasting_memory * count, self.passing_memory * count, self.disk * count)
    }
}

impl Sum for Cost {
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        costs.fold(Self::default(), Add::add)
    }
}

/// The bytes that a replica will need to save, compact and reload what it holds. They look free to the
/// kernel, but must not be given to further writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Owed {
    /// Of memory. It includes the rows that cannot be evicted until they have been saved.
    pub memory: u64,
    /// Of disk.
    pub disk: u64,
}

impl Add for Owed {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { memory: self.memory + other.memory, disk: self.disk + other.disk }
    }
}
