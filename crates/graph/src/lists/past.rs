//! The degrees that a stripe's nodes had at the earlier epochs that can still be read.
//!
//! Lists only grow, so a list at an earlier epoch is a prefix of the stored one, and only its length is
//! needed. The readable epochs are all those from the *oldest retained epoch* on
//! (`Retention::horizon`), and any pinned ones before it. A node that has gained no entry since the
//! first readable epoch has nothing here. Any other has a run of 32-bit words. The first is the number
//! of *marks*, each of which gives the degree at one pin.
//!
//! The marks follow, of three words each: one for the pin's index among the stripe's pins, and two for
//! the degree. A pin has a mark only if the list grew between it and the next readable epoch.
//!
//! Last comes a word for each entry that was written after the oldest retained epoch, which says how
//! many epochs after.

use crate::Epoch;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::disk::loaded::Loaded;
use crate::error::StoreError;
use crate::machine::Prefetcher;
use crate::retention::Retention;

const MARK_WORDS: usize = 3;

type Word = [u8; 4];

pub(crate) struct Past {
    /// Where the words of each [listed](super::starts) list start, followed by where the last one's end.
    /// Empty if no list has any. The file has this for every node.
    starts: Loaded,
    words: Loaded,
}

/// How one node's list grew: its marks, and the epochs of its recent entries.
#[derive(Clone, Copy, Default)]
pub(crate) struct Growth<'a> {
    marks: &'a [[Word; MARK_WORDS]],
    recent: &'a [Word],
}

impl Past {
    pub fn new(starts: Loaded, words: Loaded) -> Self {
        Self { starts, words }
    }

    pub fn is_sound(&self, nodes: u32) -> bool {
        [0, nodes as usize + 1].contains(&self.starts.numbers::<8>().len())
    }

    /// Whether a list has any words.
    pub fn has(&self, rank: u32) -> bool {
        let starts = self.starts.numbers::<8>();
        starts.get(rank as usize) != starts.get(rank as usize + 1)
    }

    /// Keeps only these of the starts that the file has, so that a list is found by its rank.
    pub fn keep(&mut self, kept: impl Iterator<Item = u32> + Clone) -> std::io::Result<()> {
        let (all, count) = (self.starts.numbers::<8>(), kept.clone().count());
        if count < all.len() {
            self.starts = Loaded::filled(8 * count, |bytes| {
                let starts = bytes.as_chunks_mut().0.iter_mut();
                starts.zip(kept).for_each(|(start, node)| *start = all[node as usize]);
            })?;
        }
        Ok(())
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.starts.is_intact() && self.words.is_intact()
    }

    pub fn bytes(&self) -> u64 {
        (self.starts.bytes().len() + self.words.bytes().len()) as u64
    }

    #[inline(always)]
    pub fn prefetch<'a>(&'a self, rank: u32, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(self.starts.numbers::<8>().get(rank as usize));
    }

    /// Prefetches both ends of a node's words: pins are at one, and the newest epochs at the other.
    #[inline]
    pub fn prefetch_words<'a>(&'a self, rank: u32, fetch: &mut Prefetcher<'_, 'a>) {
        let ends = self.starts.numbers().get(rank as usize..rank as usize + 2).unwrap_or_default();
        for (end, back) in ends.iter().zip([0, 1]) {
            let word = u64::from_le_bytes(*end).wrapping_sub(back) as usize;
            fetch.add(self.words.bytes().get(word.wrapping_mul(size_of::<Word>())));
        }
    }

    #[inline]
    pub fn of(&self, rank: u32) -> Growth<'_> {
        let find = || {
            let ends = self.starts.numbers().get(rank as usize..rank as usize + 2)?;
            let [start, end] = [ends[0], ends[1]].map(|it| u64::from_le_bytes(it) as usize);
            let (count, words) = self.words.numbers().get(start..end)?.split_first()?;
            let (marks, recent) =
                words.split_at_checked(u32::from_le_bytes(*count) as usize * MARK_WORDS)?;
            Some(Growth { marks: marks.as_chunks().0, recent })
        };
        find().unwrap_or_default()
    }
}

impl<'a> Growth<'a> {
    /// The degree at one of the `kept` epochs, of a list that has `degree` entries in the stripe.
    #[inline]
    pub fn degree_at(self, epoch: Epoch, kept: &Retention, degree: u64) -> u64 {
        if epoch < kept.horizon() {
            let pin = kept.pins().partition_point(|&pin| pin < epoch) as u32;
            let mark = self.marks.partition_point(|mark| u32::from_le_bytes(mark[0]) < pin);
            if let Some(&[_, low, high]) = self.marks.get(mark) {
                let [low, high] = [low, high].map(|half| u64::from(u32::from_le_bytes(half)));
                return degree.min(high << 32 | low);
            }
        }
        degree.saturating_sub(self.after(epoch, kept).len() as u64)
    }

    /// The epoch of each entry that was written after both `epoch` and the oldest retained epoch of
    /// `kept`.
    #[inline]
    pub fn after(
        self,
        epoch: Epoch,
        kept: &Retention,
    ) -> impl ExactSizeIterator<Item = Epoch> + use<'a> {
        let horizon = kept.horizon();
        let epoch_of =
            move |word: &Word| Epoch(horizon.0.saturating_add(u32::from_le_bytes(*word).into()));
        // Most reads are of the newest epochs, and for those it is enough to look at the last entry.
        let first = match self.recent.last() {
            Some(last) if epoch_of(last) > epoch => {
                self.recent.partition_point(|word| epoch_of(word) <= epoch)
            }
            _ => self.recent.len(),
        };
        self.recent[first..].iter().map(epoch_of)
    }
}

/// Writes the earlier degrees of a stripe's nodes, one node after another.
pub(super) struct PastWriter {
    starts: FileWriter,
    words: FileWriter,
    /// How many nodes have been added so far, while none of them has had any words. Their starts are
    /// written only once one has, so that a stripe in which no list has grown needs no file.
    without: u64,
    word_count: u64,
}

impl PastWriter {
    pub fn new(set: &FileSet) -> Self {
        let (starts, words) = (set.create(Kind::PastStarts), set.create(Kind::PastDegrees));
        Self { starts, words, without: 0, word_count: 0 }
    }

    pub fn bytes(&self) -> u64 {
        self.word_count * size_of::<Word>() as u64
    }

    /// Adds the next node. `marks` has `(pin, degree)` for each mark, and `recent` says how many epochs
    /// after the oldest retained epoch each recent entry was written.
    #[inline]
    pub fn push(&mut self, marks: &[(u32, u64)], recent: &[u32]) -> Result<(), StoreError> {
        if !marks.is_empty() || !recent.is_empty() {
            if self.word_count == 0 {
                (0..=self.without).try_for_each(|_| self.starts.write(&0_u64.to_le_bytes()))?;
            }
            self.words.write(&(marks.len() as u32).to_le_bytes())?;
            for (pin, degree) in marks {
                self.words.write(&pin.to_le_bytes())?;
                self.words.write(&degree.to_le_bytes())?;
            }
            self.words.write(zerocopy::IntoBytes::as_bytes(recent))?;
            self.word_count += (1 + marks.len() * MARK_WORDS + recent.len()) as u64;
        }
        if self.word_count == 0 {
            self.without += 1;
            return Ok(());
        }
        self.starts.write(&self.word_count.to_le_bytes())
    }

    pub fn finish(self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.starts.finish(files)?;
        self.words.finish(files)
    }
}
