//! The neighbor lists of one partition.
//!
//! The slots are divided into *stripes* of about 32 MiB. A stripe's lists lie end to end in immutable
//! columns, as they were at one epoch, and what was written since is in each list's *tail*. So a list
//! has at most two pieces, and a position leads to its entry by arithmetic. Compaction merges the tails
//! of one stripe at a time into new columns, and leaves out the entries that no readable epoch holds.
//!
//! In a graph with times, a list is in the order in which its edges became known. An entry's *time* here
//! is that `known_at`, and the time that the edge was written with is its *own time*. A list's older entries
//! are [`sealed`], and come before both of these pieces.
//!
//! | module | holds |
//! | --- | --- |
//! | `appender` | adding entries to the tails, and dropping repeated edges |
//! | `count`, `expiry` | counting the entries, and those that are in the window |
//! | `merge` | merging tails into stripes |
//! | `blanking` | leaving erased edges out of a merge |
//! | `sealing`, `sealed` | moving old entries into segments, which need not be in memory |
//! | `writer` | writing stripes, for an import or a merge |
//! | `list` | one node's list at one epoch |
//! | `stripe`, `past` | a stripe's columns, and its degrees at earlier epochs |
//! | `entries` | a stripe's neighbors and their times, side by side in memory |
//! | `late` | the own times of a stripe's late entries |
//! | `starts`, `cuts` | where each list and its tail are, and where the window was last found to begin in it |
//! | `tails` | the entries written since a stripe was made |
//! | `weights` | the weights of entries, and their running sums |
//! | `price` | what the lists take |
//! | `trimming`, `search` | finding times in many lists at once |
//! | `array` | the entries of a stripe or a segment, as reads find them in memory |

pub(crate) mod appender;
pub(crate) mod array;
mod blanking;
pub(crate) mod count;
pub(crate) mod cuts;
pub(crate) mod entries;
pub(crate) mod expiry;
pub(crate) mod late;
pub(crate) mod list;
pub(crate) mod merge;
mod past;
pub(crate) mod price;
pub(crate) mod sealed;
pub(crate) mod sealing;
pub(crate) mod search;
pub(crate) mod starts;
pub(crate) mod stripe;
pub(crate) mod tails;
pub(crate) mod trimming;
pub(crate) mod weights;
pub(crate) mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use self::list::{Place, Visit};
use self::stripe::Stripe;
use self::tails::{Filled, Tails};
use crate::machine::prefetch_all;
use crate::price::Owed;
use crate::{Schema, parallel};

/// Between one power of two and the next, the slots fall into `1 << BUCKET_BITS` buckets.
const BUCKET_BITS: u32 = 6;
const BUCKETS: usize = bucket_of(u32::MAX) + 1;

/// Slots are grouped into *buckets*, and a stripe is a run of whole buckets, so a small table leads
/// from a slot to its stripe. The first slots have a bucket each and later ones share wider and wider
/// buckets. That suits an import, which gives the first slots to the nodes with the longest lists.
#[inline(always)]
const fn bucket_of(slot: u32) -> usize {
    let shift = (slot | 1 << BUCKET_BITS).ilog2() - BUCKET_BITS;
    ((shift << BUCKET_BITS) + (slot >> shift)) as usize
}

/// Whether a stripe may begin at this slot.
pub(crate) fn begins_bucket(slot: u32) -> bool {
    slot == 0 || bucket_of(slot) != bucket_of(slot - 1)
}

/// A stripe, and what has been written to its lists since it was made.
#[derive(Clone)]
pub(crate) struct LiveStripe {
    pub stripe: Arc<Stripe>,
    pub tails: Arc<Tails>,
}

/// All the stripes, in order of slot. The last one also takes the nodes that are created later.
pub(crate) struct Lists {
    pub stripes: Vec<LiveStripe>,
    /// Whether any stripe has a late entry.
    pub has_late: bool,
    /// Whether any stripe leaves some of its nodes [unlisted](starts).
    has_ranks: bool,
    stripe_of_bucket: Box<[u16; BUCKETS]>,
}

impl Lists {
    /// The first stripe must begin at slot zero, and each of the others at a later bucket.
    pub fn new(stripes: Vec<LiveStripe>) -> Self {
        let mut stripe_of_bucket = Box::new([0; BUCKETS]);
        for (index, live) in stripes.iter().enumerate() {
            stripe_of_bucket[bucket_of(live.stripe.layout.first)..].fill(index as u16);
        }
        let has_late = stripes.iter().any(|live| live.stripe.late.count() > 0);
        let has_ranks = stripes.iter().any(|live| live.stripe.starts.rank_word(0).is_some());
        Self { stripes, has_late, has_ranks, stripe_of_bucket }
    }

    /// The same lists, with a run of stripes replaced by others for the same slots.
    pub fn replacing(&self, old: Range<usize>, new: &[LiveStripe]) -> Self {
        Self::new([&self.stripes[..old.start], new, &self.stripes[old.end..]].concat())
    }

    #[inline(always)]
    pub fn index_of(&self, slot: u32) -> usize {
        if self.stripes.len() == 1 { 0 } else { self.stripe_of_bucket[bucket_of(slot)].into() }
    }

    /// The stripe that holds a slot, and the slot's place in it.
    #[inline(always)]
    pub fn find(&self, slot: u32) -> (&LiveStripe, u32) {
        let live = &self.stripes[self.index_of(slot)];
        (live, slot - live.stripe.layout.first)
    }

    /// The addresses of what describes a slot's list.
    #[inline(always)]
    pub fn place(&self, slot: u32) -> Place<'_> {
        let (live, node) = self.find(slot);
        live.place(node)
    }

    /// The slots of a run of stripes. The last stripe has all that may yet be used.
    pub fn slots_of(&self, Range { start, end }: Range<usize>) -> Range<u32> {
        let first = |at: usize| self.stripes.get(at).map_or(u32::MAX, |it| it.stripe.layout.first);
        first(start)..first(end)
    }

    /// As [`LiveStripe::walk`], for the slots of any stripes.
    pub fn walk(
        &self,
        Range { start, end }: Range<u32>,
        visit: Visit,
    ) -> impl Iterator<Item = u32> {
        (self.index_of(start)..=self.index_of(end.saturating_sub(1))).flat_map(move |index| {
            let (live, next) = (&self.stripes[index], self.stripes.get(index + 1));
            let first = live.stripe.layout.first;
            let end = next.map_or(end, |next| end.min(next.stripe.layout.first));
            live.walk(start.max(first) - first..end - first, visit).map(move |node| first + node)
        })
    }

    /// For each stripe in order, what `look` makes of its lists that may have entries, among the first so many `slots`.
    /// It looks at a few stripes at once, if they are large.
    pub fn survey<T: Send>(
        &self,
        slots: u32,
        look: impl Fn(&mut dyn Iterator<Item = (u32, Place)>) -> T + Sync,
    ) -> impl Iterator<Item = T> {
        let of_stripe = move |&index: &usize| {
            let (live, Range { start, end }) =
                (&self.stripes[index], self.slots_of(index..index + 1));
            // A word of the tails' lines is for sixteen nodes.
            let half = |node| {
                live.tails.line_word(node).map_or(0, |it| it.load(Acquire).min(1) as u32 * 0xffff)
            };
            let bits = move |first| {
                live.stripe.starts.listed_from(first) | half(first) | half(first + 16) << 16
            };
            let nodes = starts::marked(end.min(slots).saturating_sub(start), bits);
            look(&mut nodes.map(move |node| (start + node, live.place(node))))
        };
        // A list takes about as long as reading this many bytes.
        let bytes = 64 * u64::from(slots);
        let together = parallel::threads_for(bytes);
        (0..self.stripes.len()).step_by(together).flat_map(move |first| {
            let stripes = Vec::from_iter((first..self.stripes.len()).take(together));
            parallel::map(&stripes, bytes, &of_stripe)
        })
    }

    /// Prefetches what [`Lists::place`] reads for a few hundred slots. That is nothing, unless most lists of some stripe
    /// are empty, as they are once they have been sealed.
    pub fn prefetch_places(&self, slots: impl Iterator<Item = u32>) {
        if !self.has_ranks {
            return;
        }
        prefetch_all(slots, |slot, fetch| {
            let (live, node) = self.find(slot);
            fetch.add(live.stripe.starts.rank_word(node));
            fetch.add(live.tails.line_word(node));
        });
    }

    /// What they have yet to take, if their tails are so `filled` and the table has this many `slots`.
    pub fn owed(&self, schema: &Schema, filled: &[Filled], slots: u32) -> Owed {
        let in_stripes: u32 = self.stripes.iter().map(|live| live.stripe.layout.nodes).sum();
        let blocks = self.stripes.iter().zip(filled).map(|(live, it)| live.tails.block_bytes(it));
        let entries = filled.iter().map(|it| it.entries).sum();
        price::owed(schema, entries, blocks.sum(), slots.saturating_sub(in_stripes).into())
    }

    /// The memory that the stripes take, without their tails.
    pub fn stripe_bytes(&self) -> u64 {
        self.stripes.iter().map(|live| live.stripe.memory_bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_follow_one_another_and_stay_narrow() {
        let mut first = 0;
        for slot in 1..1 << 20 {
            assert_eq!(bucket_of(slot), bucket_of(slot - 1) + usize::from(begins_bucket(slot)));
            first = if begins_bucket(slot) { slot } else { first };
            assert!(slot - first <= slot >> BUCKET_BITS);
        }
    }
}
