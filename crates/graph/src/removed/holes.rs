//! The holes of one list.
//!
//! A hole's *rank* is the number of entries before it that have no hole. So the entry of rank `r` lies after all the holes
//! whose ranks are at most `r`.
//!
//! Where entries leave a window, nobody knows how many came before. Positions then count from an arbitrary start, and only
//! the distances between holes that were in one window mean anything. A read finds the first hole of its range by that hole's time.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use super::Place;
use super::table::Stored;
use super::tree::{LEAF, Tree, levels};
use super::weighed::Kept;
use crate::{Epoch, Handle, Time};

/// The words before a list's columns: its last epoch, its last time, and its number of holes.
const HEAD: usize = 3;
/// The columns. Holes by time have five, and the others three, of which the last has their neighbors.
const RANK: usize = 0;
const REMOVED: usize = 1;
const KNOWN_AT: usize = 2;
const REMOVED_AT: usize = 3;
const TIES: usize = 4;
const NEIGHBOR: usize = 2;
/// Holes by time have this column too, if any of them is of an erased edge.
const ERASED: usize = 5;
/// The epoch of what has not happened.
pub(crate) const NEVER: Epoch = Epoch(u64::MAX);
/// Each erasure puts a list's holes in another order. It has trees for this many of those, and other reads do without.
pub(super) const TREES: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Hole {
    pub position: u64,
    /// The epoch from which it hides its entry.
    pub removed: Epoch,
    /// A hole by time also has the time from which it does so. Later epochs give later times.
    pub removed_at: Time,
    pub place: Place,
    /// Any other has this instead.
    pub neighbor: Handle,
    /// The epoch from which a hole by time hides its entry as of any time, because its edge was erased. If the edge had not
    /// been removed before, `removed` is [`NEVER`].
    pub erased: Option<Epoch>,
}

impl Hole {
    /// The first epoch in which it hides its entry from any read.
    pub fn first_epoch(&self) -> Epoch {
        self.removed.min(self.erased.unwrap_or(NEVER))
    }

    /// Takes in another hole for the same entry, which an erasure has made.
    fn absorb(&mut self, other: Self) {
        if other.removed < self.removed {
            (self.removed, self.removed_at) = (other.removed, other.removed_at);
        }
        (self.neighbor, self.erased) = (other.neighbor, self.erased.or(other.erased));
    }
}
shoal_wire::message! { Hole { 1: position, 2: removed, 3: removed_at, 4: place, 5: neighbor, 1280: erased } }

/// The holes of one list, in its order. There is at least one. They never change, and a clone is cheap.
///
/// They lie column by column in one allocation, so most reads need only its first cache line or two.
#[derive(Clone)]
pub(crate) struct Holes {
    words: Arc<[u64]>,
    /// Only if they are many. Each is made by the first read that needs it.
    derived: Option<Arc<([OnceLock<Tree>; TREES], Kept)>>,
}

impl Holes {
    pub fn new(holes: &[Hole], is_timed: bool) -> Option<Self> {
        Self::of(holes.iter().copied(), is_timed)
    }

    /// The `old` ones with some `new` ones, which are in order. It takes no memory but that of the result.
    pub fn merged(old: Option<&Self>, new: &[Hole], is_timed: bool) -> Option<Self> {
        let mut old = old.into_iter().flat_map(Self::iter).peekable();
        let mut new = new.iter().copied().peekable();
        let next = move || {
            let end = new.peek().map_or(u64::MAX, |it| it.position);
            let mut hole = old.next_if(|it| it.position <= end).or_else(|| new.next())?;
            while let Some(other) = new.next_if(|it| it.position == hole.position) {
                hole.absorb(other);
            }
            Some(hole)
        };
        Self::of(std::iter::from_fn(next), is_timed)
    }

    fn of(holes: impl Iterator<Item = Hole> + Clone, is_timed: bool) -> Option<Self> {
        let (mut len, mut epoch, mut time, mut has_erased) = (0, None, Time::MIN, false);
        for hole in holes.clone() {
            (len, epoch) = (len + 1, epoch.max(Some(hole.erased.unwrap_or(hole.removed))));
            has_erased |= hole.erased.is_some();
            if is_timed && hole.erased.is_none() {
                time = time.max(hole.removed_at);
            }
        }
        let head = [epoch?.0, time as u64, len as u64];
        let columns = if is_timed { ERASED + usize::from(has_erased) } else { NEIGHBOR + 1 };
        let mut words = Arc::from_iter(std::iter::repeat_n(0, HEAD + columns * len));
        let (own_head, body) = Arc::<[u64]>::get_mut(&mut words)?.split_at_mut(HEAD);
        own_head.copy_from_slice(&head);
        for (at, hole) in holes.enumerate() {
            let mut set = |column: usize, word| body[column * len + at] = word;
            set(RANK, hole.position.wrapping_sub(at as u64));
            set(REMOVED, hole.removed.0);
            if !is_timed {
                set(NEIGHBOR, hole.neighbor.0);
                continue;
            }
            set(KNOWN_AT, hole.place.0 as u64);
            set(REMOVED_AT, hole.removed_at as u64);
            set(TIES, hole.place.1);
            if has_erased {
                set(ERASED, hole.erased.unwrap_or(NEVER).0);
            }
        }
        Some(Self { words, derived: (len > 2 * LEAF).then(Arc::default) })
    }

    /// The memory that adding to them takes for a moment.
    pub fn copy_bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    /// Whether a hole is that of an erased edge.
    pub fn is_erased(&self, at: usize) -> bool {
        match self.is_timed() {
            true => self.erased(at) < NEVER,
            false => self.column(NEIGHBOR)[at] == Handle::MAX.0,
        }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.words[HEAD - 1] as usize
    }

    /// Words that lie in the cache lines which a read needs first. This does not read them.
    #[inline(always)]
    pub fn first_words(&self) -> [&u64; 3] {
        [0, 8, 16].map(|at| &self.words[at.min(self.words.len() - 1)])
    }

    #[inline(always)]
    fn is_timed(&self) -> bool {
        self.words.len() > HEAD + (NEIGHBOR + 1) * self.len()
    }

    /// The epoch and the time from which a hole hides its entry.
    #[inline(always)]
    pub fn hides_from(&self, at: usize) -> (Epoch, Time) {
        let time = self.words.get(HEAD + REMOVED_AT * self.len() + at);
        (Epoch(self.column(REMOVED)[at]), time.map_or(Time::MIN, |&it| it as Time))
    }

    #[inline(always)]
    pub fn position(&self, at: usize) -> u64 {
        self.ranks()[at] + at as u64
    }

    /// The epoch from which a hole hides its entry as of any time, or [`NEVER`].
    #[inline(always)]
    pub fn erased(&self, at: usize) -> Epoch {
        self.words.get(HEAD + ERASED * self.len() + at).map_or(NEVER, |&it| Epoch(it))
    }

    /// The place of a hole by time.
    #[inline(always)]
    pub fn place(&self, at: usize) -> Place {
        (self.column(KNOWN_AT)[at] as Time, self.column(TIES)[at])
    }

    pub fn iter(&self) -> impl Iterator<Item = Hole> + Clone {
        (0..self.len()).map(|at| {
            let (position, (removed, removed_at)) = (self.position(at), self.hides_from(at));
            let hole = Hole { position, removed, ..Hole::default() };
            match self.is_timed() {
                true => {
                    let erased = Some(self.erased(at)).filter(|&it| it < NEVER);
                    Hole { removed_at, place: self.place(at), erased, ..hole }
                }
                false => Hole { neighbor: Handle(self.column(NEIGHBOR)[at]), ..hole },
            }
        })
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

    /// How many come before a position.
    pub fn count_below(&self, position: u64) -> usize {
        self.count_while(|at| self.position(at) < position)
    }

    /// The hole at a position, if there is one.
    pub fn at_position(&self, position: u64) -> Option<usize> {
        Some(self.count_below(position))
            .filter(|&at| at < self.len() && self.position(at) == position)
    }

    /// The hole by time at a place, if there is one.
    pub fn at_place(&self, place: Place) -> Option<usize> {
        Some(self.count_while(|at| self.place(at) < place))
            .filter(|&at| at < self.len() && self.place(at) == place)
    }

    fn count_while(&self, is_before: impl Fn(usize) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let at = usize::midpoint(low, high);
            (low, high) = if is_before(at) { (at + 1, high) } else { (low, at) };
        }
        low
    }

    #[inline(always)]
    pub(super) fn ranks(&self) -> &[u64] {
        self.column(RANK)
    }

    #[inline(always)]
    fn column(&self, column: usize) -> &[u64] {
        &self.words[HEAD + column * self.len()..][..self.len()]
    }

    /// Whether all of them hide their entries from a read.
    #[inline(always)]
    pub(super) fn hide_all(&self, epoch: Epoch, until: Time) -> bool {
        (self.words[0] <= epoch.0) & (self.words[1] as Time <= until)
    }

    /// The tree for reads of an epoch. It is `None` if they are few.
    #[inline(always)]
    pub(super) fn tree(&self, epoch: Epoch) -> Option<&Tree> {
        let mut trees =
            self.derived.as_ref()?.0.iter().map(|it| it.get_or_init(|| Tree::new(self, epoch)));
        trees.find(|it| it.epochs.contains(&epoch))
    }

    /// What reads have found out about their weights. It is `None` if they are few.
    #[inline(always)]
    pub fn weights(&self) -> Option<&Kept> {
        self.derived.as_ref().map(|it| &it.1)
    }

    /// No checksum covers the tree, so this works it out anew.
    pub(super) fn has_right_tree(&self) -> bool {
        self.weights().inspect(|it| it.forget_if_damaged());
        let mut trees = self.derived.iter().flat_map(|it| &it.0).filter_map(OnceLock::get);
        trees.all(|it| *it == Tree::new(self, it.epochs.start))
    }
}

impl Hash for Holes {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.words.hash(hasher);
    }
}

impl Stored for Holes {
    fn bytes(&self) -> u64 {
        let tree = self.derived.as_ref().map_or(0, |_| 16 + 4 * levels(self.len()) as usize);
        (size_of::<Self>() + 24 + size_of_val(&*self.words) + tree * self.len()) as u64
    }
}
