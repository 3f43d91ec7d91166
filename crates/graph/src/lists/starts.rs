//! Where each of a stripe's lists is: its start among the stripe's entries, and the number of its
//! [tail](super::tails). Both are in one word, the list's *link*.
//!
//! A node has a list for each relation, and most of those may be empty. If at least half of a stripe's are,
//! only the others are *listed* here, and two bits a node give each its *rank* among them. Otherwise all are
//! listed, and a node is its own rank, which saves a read.
//!
//! In a graph with a window, a listed list also has a [*cut*](super::cuts): one word that remembers how
//! many of its entries have left the window. It is next to the link, because a read needs both.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::cuts::{Cut, Ticks};
use crate::machine::SharedWords;
use crate::mix;

/// The low bits of a link hold the start, and the other 30 the number of the tail.
const START_BITS: u32 = 34;
/// The most entries that a stripe can have. They would take 64 GiB or more.
pub(super) const MOST_START: u64 = (1 << START_BITS) - 1;

/// The rank of a node whose list is not listed.
const UNLISTED: u32 = u32::MAX;

pub(crate) struct Starts {
    /// For each listed list, its link, followed by its cut if the graph has a window. A last link gives the
    /// end of the last list.
    words: SharedWords,
    /// How many words each list has in `words`.
    step: usize,
    listed: u32,
    /// For each 32 nodes, a bit for each that is listed, and above those the rank of the first such. It is
    /// empty if all are listed.
    ranks: Box<[u64]>,
    ticks: Ticks,
    /// The checksum of the starts and the ranks.
    checksum: u64,
}

/// The addresses of one list's link and of the next, which can be prefetched before they are read.
#[derive(Clone, Copy)]
pub(crate) struct Bounds<'a> {
    pub link: &'a AtomicU64,
    pub next: &'a AtomicU64,
}

impl<'a> Bounds<'a> {
    /// For a list that has no entries.
    #[inline(always)]
    pub fn none() -> Self {
        static NO_LINK: AtomicU64 = AtomicU64::new(0);
        Self::empty(&NO_LINK)
    }

    /// For a list that has no entry in the stripe.
    #[inline(always)]
    pub fn empty(link: &'a AtomicU64) -> Self {
        Self { link, next: link }
    }

    #[inline(always)]
    pub fn positions(self) -> Range<u64> {
        self.link.load(Relaxed) & MOST_START..self.next.load(Relaxed) & MOST_START
    }

    /// The number of the list's tail, or zero if it has none.
    #[inline(always)]
    pub fn tail(self) -> u64 {
        self.link.load(Acquire) >> START_BITS
    }

    /// Gives a list its tail. Only the appender may call this.
    pub fn set_tail(self, number: u64) {
        assert!(number <= u64::MAX >> START_BITS, "the tails were not merged in time");
        self.link.store(number << START_BITS | self.link.load(Relaxed), Release);
    }
}

/// Those of so many `nodes` that have their bit set. `bits` gives 32 at a time, from the node that it is given on.
pub(super) fn marked(
    nodes: u32,
    bits: impl Fn(u32) -> u32 + Clone,
) -> impl Iterator<Item = u32> + Clone {
    (0..nodes).step_by(32).flat_map(move |first| {
        let own = bits(first) & u32::MAX >> 32_u32.saturating_sub(nodes - first);
        let left = std::iter::successors(Some(own), |left| Some(left & left.wrapping_sub(1)));
        left.take(own.count_ones() as usize).map(move |left| first + left.trailing_zeros())
    })
}

impl Starts {
    /// `starts` gives each list's start and then the end of the last. `has_past` says whether a node has
    /// [earlier degrees](super::past), and so must be listed even if it has no entry. `ticks` is the coarse
    /// unit in which cuts store times, or `None` if the graph has no window and so needs no cuts.
    pub fn new(
        starts: &[[u8; 8]],
        has_past: impl Fn(u32) -> bool,
        ticks: Option<Ticks>,
    ) -> io::Result<Self> {
        let (step, nodes) = (1 + usize::from(ticks.is_some()), starts.len() as u32 - 1);
        let is_used =
            |node: u32| (starts[node as usize] != starts[node as usize + 1]) | has_past(node);
        let mut listed = 0;
        let mut ranks = Vec::from_iter((0..nodes).step_by(32).map(|first| {
            let own = first..nodes.min(first + 32);
            let bits = own.fold(0_u32, |bits, node| bits | u32::from(is_used(node)) << (node % 32));
            listed += bits.count_ones();
            u64::from(listed - bits.count_ones()) << 32 | u64::from(bits)
        }));
        if listed > nodes / 2 {
            (listed, ranks) = (nodes, Vec::new());
        }
        let words = SharedWords::new((listed as usize + 1) * step)?;
        let (ranks, ticks) = (ranks.into(), ticks.unwrap_or_default());
        let new = Self { words, step, listed, ranks, ticks, checksum: 0 };
        new.listed_and_end(nodes).enumerate().for_each(|(rank, node)| {
            new.words[rank * step].store(u64::from_le_bytes(starts[node as usize]), Relaxed);
        });
        Ok(Self { checksum: new.digest(), ..new })
    }

    /// The listed ones of the stripe's `nodes` in order, and then `nodes` itself.
    pub fn listed_and_end(&self, nodes: u32) -> impl Iterator<Item = u32> + Clone {
        marked(nodes, |first| self.listed_from(first)).chain([nodes])
    }

    /// A bit for each of 32 nodes that may be listed, from a multiple of 32 on.
    pub fn listed_from(&self, first: u32) -> u32 {
        self.rank_word(first).map_or(u32::MAX, |&word| word as u32)
    }

    /// Whether the starts are unchanged in memory. The tails check their own numbers.
    pub fn is_intact(&self) -> bool {
        self.digest() == self.checksum
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        (size_of_val(&*self.words) + size_of_val(&*self.ranks)) as u64
    }

    /// The rank of the stripe's `node`th list. It is beyond the last if that is not listed, as the list of a
    /// node that was created after the stripe never is.
    #[inline(always)]
    pub fn rank(&self, node: u32) -> u32 {
        if self.ranks.is_empty() {
            return node;
        }
        let (word, bit) = (self.ranks.get(node as usize / 32).unwrap_or(&0), 1 << (node % 32));
        let rank = (word >> 32) as u32 + (word & (bit - 1)).count_ones();
        if word & bit == 0 { UNLISTED } else { rank }
    }

    /// What [`Starts::rank`] reads. This does not read it.
    #[inline(always)]
    pub fn rank_word(&self, node: u32) -> Option<&u64> {
        self.ranks.get(node as usize / 32)
    }

    /// The bounds of a listed list.
    #[inline(always)]
    pub fn bounds(&self, rank: u32) -> Option<Bounds<'_>> {
        let first = rank as usize * self.step;
        match self.words.get(first..=first + self.step) {
            Some([link, .., next]) => Some(Bounds { link, next }),
            _ => None,
        }
    }

    /// The cut of a listed list, if the graph has a window.
    #[inline(always)]
    pub fn cut(&self, rank: u32) -> Option<Cut<'_>> {
        let word = self.words.get(2 * rank as usize + 1);
        let word = word.filter(|_| self.step == 2 && rank < self.listed)?;
        Some(Cut { word, ticks: self.ticks })
    }

    fn digest(&self) -> u64 {
        let starts = self.words.iter().step_by(self.step).map(|it| it.load(Relaxed) & MOST_START);
        let all = starts.chain(self.ranks.iter().copied());
        all.fold(0, |sum, word| sum.rotate_left(1).wrapping_add(mix(word)))
    }
}
