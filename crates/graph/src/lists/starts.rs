//! Where each of a stripe's lists starts among the stripe's entries.
//!
//! In a graph with a window, each list also has a [*cut*](super::cuts): one word that remembers how
//! many of its entries have left the window. It is stored next to the list's start, because a read
//! needs both.

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use super::cuts::{Cut, Ticks};
use crate::machine::SharedWords;
use crate::mix;

static NO_LIST: AtomicU64 = AtomicU64::new(0);

pub(crate) struct Starts {
    /// For each list, the position at which it starts, followed by its cut if the graph has a window. A
    /// last position gives the end of the last list.
    words: SharedWords,
    /// How many words each list has in `words`.
    step: usize,
    nodes: u32,
    ticks: Ticks,
    /// The checksum of the starts, without the cuts.
    checksum: u64,
}

/// The addresses of one list's start and end, which can be prefetched before they are read.
#[derive(Clone, Copy)]
pub(crate) struct Bounds<'a> {
    pub start: &'a AtomicU64,
    pub end: &'a AtomicU64,
}

impl Bounds<'_> {
    #[inline(always)]
    pub fn positions(self) -> Range<u64> {
        self.start.load(Relaxed)..self.end.load(Relaxed)
    }
}

fn checksum(starts: impl Iterator<Item = u64>) -> u64 {
    starts.fold(0, |sum, start| sum.rotate_left(1).wrapping_add(mix(start)))
}

impl Starts {
    /// `starts` gives each list's start and then the end of the last. `ticks` is the coarse unit in
    /// which cuts store times, or `None` if the graph has no window and so needs no cuts.
    pub fn new(
        starts: impl ExactSizeIterator<Item = u64> + Clone,
        ticks: Option<Ticks>,
    ) -> io::Result<Self> {
        let (step, nodes) = (1 + usize::from(ticks.is_some()), starts.len() as u32 - 1);
        let checksum = checksum(starts.clone());
        let words = SharedWords::new(starts.len() * step)?;
        words.iter().step_by(step).zip(starts).for_each(|(word, start)| word.store(start, Relaxed));
        Ok(Self { words, step, nodes, ticks: ticks.unwrap_or_default(), checksum })
    }

    /// Whether the starts are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        let starts = self.words.iter().step_by(self.step).map(|word| word.load(Relaxed));
        checksum(starts) == self.checksum
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    /// The bounds of the stripe's `node`th list. A node that was created after the stripe was written
    /// has an empty list.
    #[inline(always)]
    pub fn bounds(&self, node: u32) -> Bounds<'_> {
        let first = node as usize * self.step;
        match self.words.get(first..=first + self.step) {
            Some([start, .., end]) => Bounds { start, end },
            _ => Bounds { start: &NO_LIST, end: &NO_LIST },
        }
    }

    /// The cut of the stripe's `node`th list. There is none if the graph has no window, or if the node
    /// was created after the stripe was written.
    #[inline(always)]
    pub fn cut(&self, node: u32) -> Option<Cut<'_>> {
        let word = self.words.get(2 * node as usize + 1);
        Some(Cut { word: word.filter(|_| self.step == 2 && node < self.nodes)?, ticks: self.ticks })
    }
}
