//! The entries that reads pass over, because their edges were removed or their nodes erased.
//!
//! Such an entry stays where it is, since earlier epochs and times need it or its place. Its list gets a *hole*, which
//! says from which epoch and time on the entry is *hidden*. A list without holes takes no memory here.
//!
//! A hole's *rank* is the number of entries before it that have no hole. So a rank does not change when a merge
//! drops another hole with its entry, and the entry of rank `r` lies after all the holes whose ranks are at most `r`.
//!
//! Where entries leave a window, nobody knows how many came before. Ranks then count from an arbitrary start, and only
//! the distances between holes mean anything. A read finds the first hole of its range by that hole's time.
//!
//! `journal/removing.md` has the reasons for this layout.
//!
//! | module | holds |
//! | --- | --- |
//! | `table` | the holes of all of a stripe's lists, and their file |
//! | `change` | the holes that one epoch makes |
//! | `hidden` | which of a list's holes hide their entries from one read |
//! | `tree` | the same, without looking at each of many holes |
//! | `weighed` | the same again, for a draw by weight |

pub(crate) mod change;
pub(crate) mod hidden;
pub(crate) mod table;
mod tree;
pub(crate) mod weighed;

use std::ops::RangeInclusive;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use self::hidden::Derived;
use super::count::EntryCount;
use crate::{EdgeData, Epoch, Handle, Time};

/// The epoch of what has not happened.
pub(crate) const NEVER: Epoch = Epoch(u64::MAX);
/// The words before a list's columns: its checksum, its last epoch, its last time, and its number of holes.
const HEAD: usize = 4;
/// The words of a hole, and how many of them a relation without times needs.
const WORDS: usize = 7;
const UNTIMED_WORDS: usize = 4;
const KNOWN_AT: usize = 5;
const SELF_LOOP: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub rank: u64,
    /// The epoch that removed its edge, and the one that erased an end of that. One may be [`NEVER`].
    pub removed: Epoch,
    pub erased: Epoch,
    /// It means nothing once an end has been erased.
    pub neighbor: Handle,
    pub is_self_loop: bool,
    /// The clock at its removal.
    pub removed_at: Time,
    pub known_at: Time,
    /// How many entries before it have the same `known_at`.
    pub ties: u64,
}

impl Hole {
    /// The first epoch that has it.
    pub fn made(&self) -> Epoch {
        self.removed.min(self.erased)
    }

    /// The time from which it hides its entry at an epoch, if it does.
    #[inline(always)]
    pub fn hides_from(&self, epoch: Epoch) -> Option<Time> {
        let removed = (self.removed <= epoch).then_some(self.removed_at);
        if self.erased <= epoch { Some(Time::MIN) } else { removed }
    }

    pub fn count(&self) -> EntryCount {
        EntryCount { entries: 1, self_loops: self.is_self_loop.into() }
    }

    fn words(&self) -> [u64; WORDS] {
        let neighbor = self.neighbor.0 | if self.is_self_loop { SELF_LOOP } else { 0 };
        let [removed_at, known_at] = [self.removed_at, self.known_at].map(|it| it as u64);
        [self.rank, self.removed.0, self.erased.0, neighbor, removed_at, known_at, self.ties]
    }

    #[inline(always)]
    fn from_words(word: impl Fn(usize) -> Option<u64>) -> Self {
        let number = |at| word(at).unwrap_or(0);
        let time = |at| word(at).map_or(Time::MIN, |it| it as Time);
        Self {
            rank: number(0),
            removed: Epoch(number(1)),
            erased: Epoch(number(2)),
            neighbor: Handle(number(3) & !SELF_LOOP),
            is_self_loop: number(3) & SELF_LOOP != 0,
            removed_at: time(4),
            known_at: time(KNOWN_AT),
            ties: number(6),
        }
    }
}

/// The holes of the imported list of the node `own`.
pub(crate) fn imported(own: Handle, neighbors: &[Handle], edges: &EdgeData) -> Vec<Hole> {
    let removed = edges.removed_at.iter().enumerate().filter(|it| *it.1 < Time::MAX);
    let hole = |(before, (at, &removed_at)): (usize, (usize, _))| {
        let (neighbor, known_at) = (neighbors[at], edges.known()[at]);
        Hole {
            rank: (at - before) as u64,
            removed: Epoch::IMPORT,
            erased: NEVER,
            neighbor,
            is_self_loop: neighbor == own,
            removed_at,
            known_at,
            ties: (at - edges.known().partition_point(|&it| it < known_at)) as u64,
        }
    };
    removed.enumerate().map(hole).collect()
}

fn words_per_hole(is_timed: bool) -> usize {
    if is_timed { WORDS } else { UNTIMED_WORDS }
}

/// The holes of one list, in its order. There is at least one. They never change, and a clone is cheap.
///
/// They lie column by column in one allocation, so most reads need only its first cache line or two.
#[derive(Clone)]
pub(crate) struct Holes {
    words: Arc<[u64]>,
    /// Only if they are many.
    derived: Option<Arc<Derived>>,
}

impl Holes {
    /// The most memory that a hole takes, which is if its list has no other.
    pub const MOST_BYTES: u64 = 8 * (HEAD + WORDS) as u64 + Self::OVERHEAD_BYTES + 16;
    const OVERHEAD_BYTES: u64 = size_of::<Self>() as u64 + 24;

    pub fn new(holes: &[Hole], is_timed: bool) -> Option<Self> {
        let epochs = holes.iter().flat_map(|it| [it.removed, it.erased]);
        let epoch = epochs.filter(|&it| it != NEVER).max()?;
        let time = holes.iter().filter_map(|it| it.hides_from(epoch)).max()?;
        let mut words = Vec::with_capacity(HEAD + words_per_hole(is_timed) * holes.len());
        words.extend([0, epoch.0, time as u64, holes.len() as u64]);
        for column in 0..words_per_hole(is_timed) {
            words.extend(holes.iter().map(|it| it.words()[column]));
        }
        words[0] = xxh3_64(words[1..].as_bytes());
        Some(Self::from_words(words.into()))
    }

    fn from_words(words: Arc<[u64]>) -> Self {
        Self { derived: Derived::of(words[HEAD - 1] as usize), words }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.words[HEAD - 1] as usize
    }

    /// Two words that lie in the cache lines which a read needs first. This does not read them.
    #[inline(always)]
    pub fn first_words(&self) -> [&u64; 2] {
        [&self.words[1], &self.words[(self.words.len() - 1).min(HEAD + 5)]]
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> Hole {
        let len = self.len();
        Hole::from_words(|column| self.words.get(HEAD + column * len + at).copied())
    }

    /// A hole's position in its list, counted from where ranks are.
    #[inline(always)]
    pub fn position(&self, at: usize) -> u64 {
        self.ranks()[at] + at as u64
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Hole> + Clone {
        (0..self.len()).map(|at| self.get(at))
    }

    /// Those that an epoch had, as they were then.
    pub fn at(&self, epoch: Epoch) -> Vec<Hole> {
        let mut holes = Vec::new();
        for (at, mut hole) in self.iter().enumerate().filter(|(_, it)| it.made() <= epoch) {
            hole.rank += (at - holes.len()) as u64;
            match hole.erased <= epoch {
                true => hole.neighbor = Handle(0),
                false => hole.erased = NEVER,
            }
            holes.push(hole);
        }
        holes
    }

    /// How many are of entries that became known before a time.
    #[inline(always)]
    pub fn count_before(&self, time: Time) -> usize {
        match time {
            Time::MIN => 0,
            Time::MAX => self.len(),
            _ => self.column(KNOWN_AT).partition_point(|&known| (known as Time) < time),
        }
    }

    /// Whether any that became known at one of some `times` was erased by one of some `epochs`.
    pub fn has_erased(&self, times: RangeInclusive<Time>, epochs: &RangeInclusive<Epoch>) -> bool {
        let within =
            self.count_before(*times.start())..self.count_before(times.end().saturating_add(1));
        self.words[1] >= epochs.start().0
            && within.into_iter().any(|at| epochs.contains(&self.get(at).erased))
    }

    /// How many come before a position.
    pub fn count_below(&self, position: u64) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let at = usize::midpoint(low, high);
            (low, high) = if self.position(at) < position { (at + 1, high) } else { (low, at) };
        }
        low
    }

    /// Whether they are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.words[0] == xxh3_64(self.words[1..].as_bytes())
    }

    /// The memory that they take, with what reads may derive from them.
    fn bytes(&self) -> u64 {
        let derived = self.derived.as_ref().map_or(0, |_| Derived::bytes(self.len()));
        Self::OVERHEAD_BYTES + size_of_val(&*self.words) as u64 + derived
    }

    #[inline(always)]
    fn ranks(&self) -> &[u64] {
        self.column(0)
    }

    #[inline(always)]
    fn column(&self, column: usize) -> &[u64] {
        &self.words[HEAD + column * self.len()..][..self.len()]
    }

    /// Whether all of them hide their entries from a read.
    #[inline(always)]
    fn hide_all(&self, epoch: Epoch, until: Time) -> bool {
        (self.words[1] <= epoch.0) & (self.words[2] as Time <= until)
    }
}
