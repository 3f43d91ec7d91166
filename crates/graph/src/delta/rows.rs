//! Which version of its row each node has, at the base's tick and since.
//!
//! A word for each node holds its current version and that version's tick, which answers most reads.
//! Each version written since the base links to the one that it replaced, and to one further back
//! (Myers's skew-binary jumps), so that a row rewritten in every epoch is searched in logarithmic time.

use crate::disk::history::Mark;
use crate::disk::rows::Version;
use crate::machine::Words;
use crate::retention::Tick;

/// A node's newest row.
#[derive(Clone, Copy)]
pub(crate) struct Current {
    /// When it was written.
    pub tick: Tick,
    pub version: Version,
}

pub(crate) struct RowIndex {
    /// By slot: `tick << 32 | version`.
    current: Words,
    /// For each version after the base's: `tick << 32 | replaced`, then `depth << 32 | jump`.
    links: Words,
    last_of_base: Version,
}

#[inline(always)]
fn halves(word: u64) -> (u32, u32) {
    ((word >> 32) as u32, word as u32)
}

#[inline(always)]
fn joined(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

impl RowIndex {
    pub const NODE_BYTES: u64 = 8;
    pub const VERSION_BYTES: u64 = 16;

    pub fn new(last_of_base: Version) -> Self {
        let (current, links) = Default::default();
        Self { current, links, last_of_base }
    }

    #[inline(always)]
    pub fn prefetch(&self, slot: u32) {
        self.current.prefetch(slot.into());
    }

    #[inline(always)]
    pub fn current(&self, slot: u32) -> Current {
        let (tick, version) = halves(self.current.get(slot.into()));
        Current { tick, version }
    }

    /// Prefetches the first step of [`RowIndex::back_to`].
    #[inline]
    pub fn prefetch_links(&self, version: Version) {
        if let Some(index) = version.checked_sub(self.last_of_base + 1) {
            self.links.prefetch(u64::from(index) * 2);
        }
    }

    /// Notes a row that the base holds.
    pub fn restore(&self, slot: u32, row: Current) {
        self.current.set(slot.into(), joined(row.tick, row.version));
    }

    /// Gives a node the next version. Its links are stored first, so whoever sees it can follow them.
    pub fn push(&self, slot: u32, row: Current) {
        let replaced = self.current(slot).version;
        let (depth, first) = self.jump(replaced);
        let (first_depth, second) = self.jump(first);
        let even = depth - first_depth == first_depth - self.jump(second).0;
        let at = u64::from(row.version - self.last_of_base - 1) * 2;
        self.links.set(at, joined(row.tick, replaced));
        self.links.set(at + 1, joined(depth + 1, if even { second } else { replaced }));
        self.restore(slot, row);
    }

    /// The version at `tick` of the node that has had `version` since, or at the base if that is later.
    pub fn back_to(&self, mut version: Version, tick: Tick) -> Version {
        let is_later = |version| self.mark(version).filter(|mark| mark.tick > tick);
        while let Some(mark) = is_later(version) {
            let (_, far) = self.jump(version);
            version = if is_later(far).is_some() { far } else { mark.before };
        }
        version
    }

    /// When a node's row was first written after `tick`, which is not before the base's.
    pub fn first_after(&self, slot: u32, tick: Tick) -> Option<Tick> {
        let newest = self.mark(self.current(slot).version);
        let marks = std::iter::successors(newest, |mark| self.mark(mark.before));
        marks.map(|mark| mark.tick).take_while(|&written| written > tick).last()
    }

    /// When a version was written and what it replaced, unless it is one of the base's.
    #[inline]
    pub fn mark(&self, version: Version) -> Option<Mark> {
        let index = version.checked_sub(self.last_of_base + 1)?;
        let (tick, before) = halves(self.links.get(u64::from(index) * 2));
        Some(Mark { tick, before })
    }

    /// A version's distance from the base, and where its jump leads.
    #[inline]
    fn jump(&self, version: Version) -> (u32, Version) {
        match version.checked_sub(self.last_of_base + 1) {
            Some(index) => halves(self.links.get(u64::from(index) * 2 + 1)),
            None => (0, version),
        }
    }
}
