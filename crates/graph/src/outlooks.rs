//! The slices of time that loaders have [announced](Outlook) to one replica.
//!
//! Each read renews its loader's outlook for the tables that it names. So the outlook of a job that has died, or
//! that has gone to another replica, soon expires.

use std::cmp::Reverse;
use std::ops::Range;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::{Outlook, TableId, Time, TimeCursor};

/// After this many ticks without a read, an outlook gives way to the others. After the second number it is forgotten.
const STALE_TICKS: u32 = 6;
const LAST_TICK: u32 = 60;
/// A count of reads fades to this share in each tick, so it halves in about ten seconds.
pub(crate) const FADING: f64 = 31.0 / 32.0;
/// The most outlooks that are kept, over all tables, and the most different cursors that count for one table.
const MOST_OUTLOOKS: usize = 1 << 14;
const MOST_CURSORS: usize = 128;

/// A cursor of one or more loaders.
#[derive(Clone, Debug)]
pub(crate) struct Announced {
    pub cursor: TimeCursor,
    /// How far back from its times it draws.
    pub window: Option<i64>,
    /// Its share of the reads that all of the table's cursors have lately made.
    pub share: f64,
    /// Whether its loaders have paused or ended.
    pub is_stale: bool,
    /// Whether it moves on several times a minute.
    pub is_quick: bool,
}

struct Entry {
    cursors: Vec<TimeCursor>,
    window: Option<i64>,
    /// The nodes that it has read, as that count fades.
    reads: f64,
    /// The same, halved in each tick.
    latest_reads: f64,
    idle_ticks: u32,
    pace: Pace,
}

/// How often a loader's cursors move on.
#[derive(Default)]
struct Pace {
    /// The start of its first cursor's slice at the last tick, and how often that has changed, as that count fades.
    start: Option<Time>,
    moves: f64,
}

impl Pace {
    fn tick(&mut self, cursors: &[TimeCursor]) {
        let start = cursors.first().map(|cursor| cursor.now.start);
        let has_moved =
            std::mem::replace(&mut self.start, start).is_some_and(|it| Some(it) != start);
        self.moves = FADING * self.moves + f64::from(has_moved);
    }
}

#[derive(Default)]
pub(crate) struct Outlooks(Mutex<HashMap<(TableId, u64), Entry>>);

impl Outlooks {
    /// Notes that a loader is reading so many `nodes` of a table.
    pub fn renew(&self, table: TableId, outlook: &Outlook, window: Option<i64>, nodes: usize) {
        let (entries, key) = (&mut *self.0.lock(), (table, outlook.loader));
        if entries.len() < MOST_OUTLOOKS || entries.contains_key(&key) {
            let new = || Entry {
                cursors: Vec::new(),
                window,
                reads: 0.0,
                latest_reads: 0.0,
                idle_ticks: 0,
                pace: Pace::default(),
            };
            let entry = entries.entry(key).or_insert_with(new);
            let cursors = outlook.cursors.iter().take(Outlook::MAX_CURSORS);
            entry.cursors.clear();
            entry.cursors.extend(cursors.filter(|it| !it.now.is_empty()).cloned());
            (entry.window, entry.idle_ticks) = (window, 0);
            entry.reads += nodes as f64;
            entry.latest_reads += nodes as f64;
        }
    }

    pub fn tick(&self) {
        self.0.lock().retain(|_, entry| {
            (entry.reads, entry.idle_ticks) = (FADING * entry.reads, entry.idle_ticks + 1);
            entry.latest_reads /= 2.0;
            entry.pace.tick(&entry.cursors);
            entry.idle_ticks < LAST_TICK
        });
    }

    /// How many nodes the loaders have read in about the last second, leaving out those that have paused or ended. It is
    /// `None` if no loader has been here lately.
    pub fn latest_reads(&self) -> Option<f64> {
        let of = |it: &Entry| if it.idle_ticks > STALE_TICKS { 0.0 } else { it.latest_reads };
        self.0.lock().values().map(of).reduce(|a, b| a + b)
    }

    /// A table's cursors, those with the best claim on memory first. Cursors that are about equally busy keep
    /// their order from one call to the next, so that they do not take memory from each other in turn.
    pub fn of(&self, table: TableId) -> Vec<Announced> {
        let mut all = Vec::new();
        for (_, entry) in self.0.lock().iter().filter(|it| it.0.0 == table) {
            let (share, is_stale) =
                (entry.reads / entry.cursors.len() as f64, entry.idle_ticks > STALE_TICKS);
            let (window, is_quick) = (entry.window, entry.pace.moves > 1.0);
            let of = |cursor| Announced { cursor, window, share, is_stale, is_quick };
            all.extend(entry.cursors.iter().cloned().map(of));
        }
        let place = |Announced { cursor: TimeCursor { now, next }, window, .. }: &Announced| {
            (now.start, now.end, next.start, next.end, *window)
        };
        all.sort_unstable_by_key(place);
        all.dedup_by(|later, kept| {
            let is_same = place(later) == place(kept);
            if is_same {
                kept.share += later.share;
                kept.is_quick |= later.is_quick;
                kept.is_stale &= later.is_stale;
            }
            is_same
        });
        let reads = all.iter().map(|it| it.share).sum::<f64>().max(1.0);
        let most = all.iter().map(|it| it.share).fold(0.0, f64::max);
        all.sort_by_key(|it| (it.is_stale, Reverse(8.0 * it.share >= most)));
        all.truncate(MOST_CURSORS);
        all.iter_mut().for_each(|it| it.share /= reads);
        all
    }
}

/// The same times in as few ranges as can be, in order.
pub(crate) fn merged(ranges: impl IntoIterator<Item = Range<Time>>) -> Vec<Range<Time>> {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
    ranges.sort_unstable_by_key(|it| it.start);
    ranges.dedup_by(|later, kept| {
        let is_joined = later.start <= kept.end;
        if is_joined {
            kept.end = kept.end.max(later.end);
        }
        is_joined
    });
    ranges
}

/// Whether the `outer` range has all of the `inner` one.
pub(crate) fn covers(outer: &Range<Time>, inner: &Range<Time>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

/// The times that are in both ranges.
pub(crate) fn overlap(one: &Range<Time>, other: &Range<Time>) -> Range<Time> {
    one.start.max(other.start)..one.end.min(other.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outlook_replaces_its_loaders_last_and_gives_way_before_it_expires() {
        let (outlooks, table) = (Outlooks::default(), TableId(1));
        let renew = |loader, day: Time, nodes| {
            let cursors = vec![TimeCursor { now: day..day + 1, next: 0..0 }];
            outlooks.renew(table, &Outlook { loader, cursors }, None, nodes);
        };
        let days = || Vec::from_iter(outlooks.of(table).iter().map(|it| it.cursor.now.start));
        for (loader, day, nodes) in [(1, 4, 500), (1, 5, 0), (2, 5, 500), (3, 2, 10), (4, 9, 900)] {
            renew(loader, day, nodes);
        }
        assert_eq!(days(), [5, 9, 2]);
        assert!(outlooks.of(TableId(2)).is_empty());
        for tick in 1..=LAST_TICK {
            renew(3, 2, 0);
            outlooks.tick();
            assert_eq!(days()[0] == 2, tick > STALE_TICKS);
        }
        assert_eq!(days(), [2]);
    }
}
