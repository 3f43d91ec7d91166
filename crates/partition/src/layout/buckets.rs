//! Divides the partitions' rows into *buckets*. A bucket holds the records of a range of row numbers in one
//! partition, and is sorted by itself.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shoal_types::{Handle, Owners};

use crate::packed::Width;

/// The buckets for the nodes of one type.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Buckets {
    /// The row number after each bucket's last, partition after partition.
    ends: Vec<u32>,
    /// Each partition's first bucket, and then the number of buckets.
    firsts: Vec<usize>,
}

impl Buckets {
    /// `partitions` has the ends of each partition's buckets.
    pub fn new<'a>(partitions: impl Iterator<Item = &'a Vec<u32>>) -> Self {
        let (mut ends, mut firsts) = (Vec::new(), vec![0]);
        for own in partitions {
            ends.extend(own);
            firsts.push(ends.len());
        }
        Self { ends, firsts }
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// A node's bucket and its row number.
    #[inline]
    pub fn find(&self, owners: Owners, node: Handle) -> (usize, u32) {
        let (partition, row) = owners.place(node);
        let own = self.firsts[partition.index()]..self.firsts[partition.index() + 1];
        (own.start + self.ends[own].partition_point(|&end| u64::from(end) <= row), row as u32)
    }

    /// Each bucket of a partition, with its row numbers.
    pub fn of(&self, partition: u32) -> Vec<(usize, Range<u32>)> {
        let own = self.firsts[partition as usize]..self.firsts[partition as usize + 1];
        own.scan(0, |start, at| Some((at, std::mem::replace(start, self.ends[at])..self.ends[at])))
            .collect()
    }
}

/// Where the nodes are, as far as every worker must know that.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The width of a handle.
    pub handles: Width,
    pub types: Vec<TypeLayout>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TypeLayout {
    /// All of the type's handles are below this.
    pub handles: u64,
    /// The buckets for the nodes' rows, and those for their lists.
    pub rows: Buckets,
    pub lists: Buckets,
}

/// Splits a sequence of sizes into consecutive ranges that each sum to at most `limit`, and returns their ends. An
/// item larger than the limit gets a range of its own.
pub(super) fn ends(sizes: impl Iterator<Item = u64>, limit: u64) -> Vec<u32> {
    let (mut ends, mut sum) = (Vec::new(), 0);
    for (end, size) in (1..).zip(sizes) {
        sum += size;
        match ends.last_mut() {
            Some(last) if sum <= limit => *last = end,
            _ => {
                ends.push(end);
                sum = size;
            }
        }
    }
    ends
}
