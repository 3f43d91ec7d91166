//! Divides the nodes into *shards*, by a hash of the id. A shard is the part of a graph that one task holds.

use std::ops::Range;

use shoal_types::mix;

/// How many shards a graph has. That depends on the graph's size alone, so no result depends on the workers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shards(u32);

impl Shards {
    /// Two shards have at least about this many edges between them. Every shard sends to every other, so
    /// with fewer the messages would be too small to be worth a read each. Thus both the number of shards
    /// and their size grow as the square root of the graph's.
    const ENDS_BETWEEN: u64 = 8192;
    /// But a shard has at most this many rows and ends, so that a few fit in the usual limit on memory together.
    const MAX_SIZE: u64 = 24 << 20;

    pub fn new([rows, edges]: [u64; 2]) -> Self {
        let size = rows + 2 * edges;
        let by_messages = 1 << (size / Self::ENDS_BETWEEN).isqrt().max(1).ilog2();
        let by_memory = size.div_ceil(Self::MAX_SIZE).next_power_of_two();
        Self(by_memory.max(by_messages).min(1 << u16::BITS) as u32)
    }

    pub fn count(self) -> usize {
        self.0 as usize
    }

    pub fn all(self) -> Range<u32> {
        0..self.0
    }

    #[inline]
    pub fn of(self, id: i64) -> usize {
        (((mix(id as u64) >> 32) * u64::from(self.0)) >> 32) as usize
    }

    /// Cuts the shards into at most this many ranges of about equal length.
    pub fn ranges(self, most: u64) -> impl Iterator<Item = Range<u32>> {
        let (all, count) = (u64::from(self.0), most.clamp(1, self.0.into()));
        (0..count).map(move |at| (all * at / count) as u32..(all * (at + 1) / count) as u32)
    }
}
