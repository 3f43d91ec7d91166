//! Keeps an old row from replacing a newer one.
//!
//! A row is *superseded*, and left out, if its node has had one that was given a later `row_time`. The latest
//! time that a node's rows were given is its *bar*. A version is stored with the time at which it became known,
//! and that of the newest is usually the bar too. So only the other bars are kept here: those of nodes whose
//! newest row was late, or was given no time.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use imbl::OrdMap;
use shoal_types::Position;

use crate::Time;

/// For how many writes the number of superseded rows is kept, to acknowledge them again. Writes that had
/// none take no place.
const COUNTED_WRITES: usize = 1 << 18;

/// A written row, as far as it matters here.
pub(crate) struct Claim {
    pub slot: u32,
    pub creates: bool,
    /// When it became known.
    pub known_at: Time,
    /// Its `row_time`, if it was given one.
    pub given: Option<Time>,
    pub write: Position,
}

/// What one epoch changed.
#[derive(Default, Hash)]
pub(crate) struct Changes {
    /// Each slot's new bar, or `None` if that is the time of its newest version again.
    bars: Vec<(u32, Option<Time>)>,
    /// The writes that had superseded rows, and how many.
    superseded: Vec<(Position, u64)>,
}
shoal_wire::message! { Changes { 1: bars, 2: superseded } }

impl Changes {
    pub fn count(&self) -> usize {
        self.bars.len() + self.superseded.len()
    }
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct RowTimes {
    bars: OrdMap<u32, Time>,
    superseded: OrdMap<Position, u64>,
    /// The digests of the items of both, combined by XOR.
    checksum: u64,
}

fn digest(item: impl Hash) -> u64 {
    FixedState::default().hash_one(item)
}

impl RowTimes {
    /// The memory that a bar or a count takes, in a tree whose nodes may be half empty.
    pub const ITEM_BYTES: u64 = 36;

    /// Says for each of an epoch's rows whether it is kept, and what that changes. Each comes with the time of
    /// its slot's newest version before the epoch.
    pub fn judge<'a>(&self, rows: impl Iterator<Item = (&'a Claim, Time)>) -> (Vec<bool>, Changes) {
        let (mut changes, mut nodes) = (Changes::default(), HashMap::default());
        let are_kept = Vec::from_iter(rows.map(|(row, newest)| {
            let before = || (self.bars.get(&row.slot).copied().unwrap_or(newest), newest);
            let (bar, newest) = nodes.entry(row.slot).or_insert_with(before);
            if row.creates {
                (*bar, *newest) = (Time::MIN, Time::MIN);
            }
            if row.given.unwrap_or(row.known_at) < *bar {
                match changes.superseded.last_mut().filter(|last| last.0 == row.write) {
                    Some((_, count)) => *count += 1,
                    None => changes.superseded.push((row.write, 1)),
                }
                return false;
            }
            (*bar, *newest) = (row.given.unwrap_or(*bar), row.known_at.max(*newest));
            true
        }));
        let bars =
            nodes.into_iter().map(|(slot, (bar, newest))| (slot, (bar != newest).then_some(bar)));
        changes.bars.extend(bars.filter(|(slot, bar)| self.bars.get(slot) != bar.as_ref()));
        changes.bars.sort_unstable();
        (are_kept, changes)
    }

    pub fn apply(&mut self, changes: &Changes) {
        for &(slot, bar) in &changes.bars {
            let old = match bar {
                Some(bar) => self.bars.insert(slot, bar),
                None => self.bars.remove(&slot),
            };
            old.into_iter().chain(bar).for_each(|bar| self.checksum ^= digest((slot, bar)));
        }
        for &(write, count) in &changes.superseded {
            self.superseded.insert(write, count);
            self.checksum ^= digest((write, count));
            if let Some(&oldest) = self.superseded.get_min()
                && self.superseded.len() > COUNTED_WRITES
            {
                self.superseded.remove(&oldest.0);
                self.checksum ^= digest(oldest);
            }
        }
    }

    /// The changes that make this of an empty one, in pieces of bounded size.
    pub fn pieces(&self) -> impl Iterator<Item = Changes> {
        const ITEMS: usize = 1 << 14;
        let mut bars = self.bars.iter().map(|(&slot, &bar)| (slot, Some(bar))).fuse();
        let mut counts = self.superseded.iter().map(|(&write, &count)| (write, count)).fuse();
        let next = move || Changes {
            bars: bars.by_ref().take(ITEMS).collect(),
            superseded: counts.by_ref().take(ITEMS).collect(),
        };
        std::iter::repeat_with(next).take_while(|piece| piece.count() > 0)
    }

    /// How many rows of a write were superseded.
    pub fn superseded(&self, write: Position) -> u64 {
        self.superseded.get(&write).copied().unwrap_or(0)
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        let digests = self.bars.iter().map(digest).chain(self.superseded.iter().map(digest));
        digests.fold(0, |sum, it| sum ^ it) == self.checksum
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.bars.len() + self.superseded.len()) as u64 * Self::ITEM_BYTES
    }
}
