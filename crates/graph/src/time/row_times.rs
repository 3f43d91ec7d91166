//! Keeps an old row from replacing a newer one.
//!
//! A row is *superseded*, and left out, if its node has had one that was given a later `row_time`. The latest
//! time that a node's rows were given is its *bar*. A version is stored with the time at which it became known,
//! and that of the newest is usually the bar too. So only the other bars are kept here: those of nodes whose
//! newest row was late, or was given no time. A node that was created without a row has no bar at all. Those may be
//! most of a graph, so each takes only a bit.

use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::FixedState;
use imbl::OrdMap;
use shoal_types::Position;

use crate::former::{Change, Former};
use crate::{Epoch, Time};

/// For how many writes the number of superseded rows is kept, to acknowledge them again. Writes that had
/// none take no place.
const COUNTED_WRITES: usize = 1 << 18;

/// A written row, as far as it matters here.
pub(crate) struct Claim {
    pub slot: u32,
    /// Whether the store has no row of its node.
    pub creates: bool,
    /// When it became known.
    pub known_at: Time,
    /// Its `row_time`, if it was given one. See [`RowsPart::given_row_times`](crate::RowsPart::given_row_times).
    pub given: Option<Time>,
    /// The default position stands for a write of an earlier epoch.
    pub write: Position,
    /// Whether it will [wait](crate::time::waitlist) for the clock if it is kept, and so changes nothing yet.
    pub waits: bool,
    /// Whether a row that became known later supersedes it too, as from format 13 on.
    pub keeps_order: bool,
}

/// What one epoch changed.
#[derive(Default, Hash)]
pub(crate) struct Changes {
    /// Each slot's new bar, or `None` if that is the time of its newest version again.
    bars: Vec<(u32, Option<Time>)>,
    /// The writes that had superseded rows, and how many.
    superseded: Vec<(Position, u64)>,
    /// Whole words of [`RowTimes::unbarred`]. Only a saved table has these.
    unbarred: Vec<(u32, u64)>,
}
shoal_wire::message! { Changes { 1: bars, 2: superseded, 3: unbarred } }

impl Changes {
    /// Counts one more superseded row for a write.
    pub fn count_superseded(&mut self, write: Position) {
        match self.superseded.binary_search_by_key(&write, |it| it.0) {
            Ok(at) => self.superseded[at].1 += 1,
            Err(at) => self.superseded.insert(at, (write, 1)),
        }
    }

    pub fn count(&self) -> usize {
        self.bars.len() + self.superseded.len() + self.unbarred.len()
    }
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct RowTimes {
    bars: OrdMap<u32, Time>,
    /// The slots whose bar is `Time::MIN`, as the words of a bitmap that are not zero.
    unbarred: OrdMap<u32, u64>,
    superseded: OrdMap<Position, u64>,
    /// The digests of the items of all three, combined by XOR.
    checksum: u64,
    /// [`Time::MAX`] stands for the time of the slot's newest version.
    pub former: Former,
}

fn digest(item: impl Hash) -> u64 {
    FixedState::default().hash_one(item)
}

impl RowTimes {
    /// The memory that a bar or a count takes, in a tree whose nodes may be half empty.
    pub const ITEM_BYTES: u64 = 36;
    /// What a written row may take: a bar, and the note of the one before it.
    pub const ROW_BYTES: u64 = Self::ITEM_BYTES + Former::ITEM_BYTES;

    /// Keeps only the counts of superseded rows, which a write that is sent again still needs.
    pub fn forget_bars(&mut self) {
        self.former = Former::default();
        if !(self.bars.is_empty() && self.unbarred.is_empty()) {
            let superseded = std::mem::take(self).superseded.into_iter().collect();
            self.apply(&Changes { superseded, ..Changes::default() });
        }
    }

    /// Says for each of an epoch's rows whether it is kept, and what that changes. Each comes with the time of
    /// its slot's newest version before the epoch.
    pub fn judge(&self, rows: impl Iterator<Item = (Claim, Time)>) -> (Vec<bool>, Changes) {
        let (mut changes, mut nodes) = (Changes::default(), HashMap::default());
        let are_kept = Vec::from_iter(rows.map(|(row, newest)| {
            if row.waits && row.creates {
                return true;
            }
            let before = || {
                let own = self.bar(row.slot);
                (own.unwrap_or(newest), newest, Position::default(), own)
            };
            let (bar, newest, last_write, _) = nodes.entry(row.slot).or_insert_with(before);
            if row.creates {
                (*bar, *newest) = (Time::MIN, Time::MIN);
            }
            if row.write != Position::default() {
                *last_write = row.write;
            }
            if row.given.unwrap_or(row.known_at) < *bar
                || (row.keeps_order && row.known_at < *newest)
            {
                changes.count_superseded(*last_write);
                return false;
            }
            if row.waits {
                return true;
            }
            *newest = row.known_at.max(*newest);
            *bar = if row.given == Some(Time::MAX) { *newest } else { row.given.unwrap_or(*bar) };
            true
        }));
        changes.bars.extend(nodes.into_iter().filter_map(|(slot, (bar, newest, _, before))| {
            let bar = (bar != newest).then_some(bar);
            (bar != before).then_some((slot, bar))
        }));
        changes.bars.sort_unstable();
        (are_kept, changes)
    }

    /// A slot's bar, unless that is the time of its newest version.
    pub fn bar(&self, slot: u32) -> Option<Time> {
        let is_unbarred = self.word(slot / u64::BITS) >> (slot % u64::BITS) & 1 == 1;
        if is_unbarred { Some(Time::MIN) } else { self.bars.get(&slot).copied() }
    }

    fn word(&self, at: u32) -> u64 {
        self.unbarred.get(&at).copied().unwrap_or(0)
    }

    fn set_word(&mut self, at: u32, word: u64) {
        let new = Some(word).filter(|&word| word != 0);
        let old = match new {
            Some(word) => self.unbarred.insert(at, word),
            None => self.unbarred.remove(&at),
        };
        old.into_iter().chain(new).for_each(|word| self.checksum ^= digest((word, at)));
    }

    /// Sets the bar of an imported node.
    pub fn import(&mut self, slot: u32, bar: Time) {
        self.apply(&Changes { bars: vec![(slot, Some(bar))], ..Changes::default() });
    }

    /// Applies an epoch's changes, and remembers what they replace.
    pub fn advance(&mut self, epoch: Epoch, changes: &Changes) {
        let mut former = std::mem::take(&mut self.former);
        self.replace(changes, |slot, before| {
            former.note(Change { slot, epoch, before: before.unwrap_or(Time::MAX) });
        });
        self.former = former;
    }

    pub fn apply(&mut self, changes: &Changes) {
        self.replace(changes, |_, _| ());
    }

    /// Applies changes, and gives `note` each slot that gets a bar or loses one, with what it had.
    fn replace(&mut self, changes: &Changes, mut note: impl FnMut(u32, Option<Time>)) {
        changes.unbarred.iter().for_each(|&(at, word)| self.set_word(at, word));
        for &(slot, bar) in &changes.bars {
            let (at, bit) = (slot / u64::BITS, 1 << (slot % u64::BITS));
            let was_unbarred = self.word(at) & bit != 0;
            if was_unbarred != (bar == Some(Time::MIN)) {
                self.set_word(at, self.word(at) ^ bit);
            }
            let bar = bar.filter(|&bar| bar != Time::MIN);
            let old = match bar {
                Some(bar) => self.bars.insert(slot, bar),
                None => self.bars.remove(&slot),
            };
            old.into_iter().chain(bar).for_each(|bar| self.checksum ^= digest((slot, bar)));
            note(slot, if was_unbarred { Some(Time::MIN) } else { old });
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
        let mut words = self.unbarred.iter().map(|(&at, &word)| (at, word)).fuse();
        let next = move || Changes {
            bars: bars.by_ref().take(ITEMS).collect(),
            superseded: counts.by_ref().take(ITEMS).collect(),
            unbarred: words.by_ref().take(ITEMS).collect(),
        };
        std::iter::repeat_with(next).take_while(|piece| piece.count() > 0)
    }

    /// How many rows of a write were superseded, unless that may have been forgotten. The oldest counts go first.
    pub fn superseded(&self, write: Position) -> Option<u64> {
        let oldest = self.superseded.get_min().filter(|_| self.superseded.len() >= COUNTED_WRITES);
        oldest
            .is_none_or(|it| it.0 <= write)
            .then(|| self.superseded.get(&write).copied().unwrap_or(0))
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        let digests = self.bars.iter().map(digest).chain(self.superseded.iter().map(digest));
        let words = self.unbarred.iter().map(|(at, word)| digest((word, at)));
        digests.chain(words).fold(0, |sum, it| sum ^ it) == self.checksum
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.bars.len() + self.unbarred.len() + self.superseded.len()) as u64 * Self::ITEM_BYTES
            + self.former.bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_is_forgotten_is_not_taken_for_zero() {
        let mut times = RowTimes::default();
        assert_eq!(times.superseded(Position(2)), Some(0));
        let superseded = Vec::from_iter((1..=360_000).map(|write| (Position(2 * write), 1)));
        times.apply(&Changes { superseded, ..Changes::default() });
        let oldest = 2 * (360_001 - COUNTED_WRITES as u64);
        let counts = [2, oldest - 2, oldest, oldest + 1].map(|it| times.superseded(Position(it)));
        assert_eq!(counts, [None, None, Some(1), Some(0)]);
    }

    #[test]
    fn nodes_without_a_bar_take_under_a_byte_each_and_survive_a_save() {
        let change = |bars| Changes { bars, ..Changes::default() };
        let (mut times, mut loaded) = (RowTimes::default(), RowTimes::default());
        times.apply(&change(Vec::from_iter((0..10_000).map(|slot| (slot, Some(Time::MIN))))));
        times.apply(&change(vec![(64, Some(5)), (65, None), (66, Some(7))]));
        times.apply(&change(vec![(66, Some(Time::MIN))]));
        times.pieces().for_each(|piece| loaded.apply(&piece));
        for it in [times, loaded] {
            let bars = [63, 64, 65, 66, 10_000].map(|slot| it.bar(slot));
            assert_eq!(bars, [Some(Time::MIN), Some(5), None, Some(Time::MIN), None]);
            assert!(it.is_intact() && it.bytes() < 10_000);
        }
    }
}
