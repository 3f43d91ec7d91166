//! One node's list at one epoch: its entries in the stripe, and then those in its tail.

use std::ops::Range;

use super::LiveStripe;
use super::count::EntryCount;
use super::cuts::Cut;
use super::search::Search;
use super::starts::Bounds;
use super::stripe::Stripe;
use super::tails::{Filled, Tail, TailRecord};
use crate::machine::{Prefetcher, prefetch_all};
use crate::{Epoch, Handle, Time};

/// If a list has at most this many entries in the stripe, a search will probably continue into its
/// tail.
const SHORT_ENTRIES: u64 = 4;
/// A [walk](LiveStripe::walk) prefetches the tails of this many lists at a time.
const WALKED_TOGETHER: u32 = 256;

/// What a [walk](LiveStripe::walk) does with each tail.
#[derive(Clone, Copy)]
pub(crate) enum Visit {
    /// It counts the entries by their times.
    Count,
    /// It reads them all.
    Scan,
}

/// One node's neighbor list. Positions count from the first entry that is stored, even if that has left
/// the window.
#[derive(Clone, Copy)]
pub(crate) struct List<'a> {
    pub stripe: &'a Stripe,
    pub tail: Tail<'a>,
    /// Where it starts among the stripe's entries.
    pub start: u64,
    /// How many of its entries are in the stripe.
    pub in_stripe: u64,
    pub len: u64,
}

/// The address of one node's [link](super::starts), which leads to its entries in the stripe and to its
/// tail. Making one does not read it, so it can be prefetched first.
pub(crate) struct Place<'a> {
    live: &'a LiveStripe,
    pub rank: u32,
    pub bounds: Bounds<'a>,
}

impl LiveStripe {
    /// The place of the stripe's `node`th slot.
    #[inline(always)]
    pub fn place(&self, node: u32) -> Place<'_> {
        let rank = self.stripe.starts.rank(node);
        let bounds = self.stripe.starts.bounds(rank).unwrap_or_else(|| self.tails.unlisted(node));
        Place { live: self, rank, bounds }
    }

    /// Gives each of some `nodes` in turn, once the start of its tail has been prefetched. Tails lie in the order in
    /// which they were written, so a plain loop would wait twice for memory at each.
    #[inline(always)]
    pub fn walk(&self, nodes: Range<u32>, visit: Visit) -> impl Iterator<Item = u32> {
        let Range { start, end } = nodes;
        nodes.inspect(move |&node| {
            if (node - start).is_multiple_of(WALKED_TOGETHER) {
                self.prefetch_tails(node..end.min(node.saturating_add(WALKED_TOGETHER)), visit);
            }
        })
    }

    #[inline(never)]
    fn prefetch_tails(&self, nodes: Range<u32>, visit: Visit) {
        let lists = nodes.map(|node| self.place(node).bounds).filter(|list| list.tail() > 0);
        let mut records = Vec::with_capacity(WALKED_TOGETHER as usize);
        records.extend(lists.map(|list| self.tails.record(list)));
        prefetch_all(&records, |&record, fetch| fetch.add(Some(record)));
        prefetch_all(records, |record, fetch| {
            let tail = self.tails.with(record);
            match visit {
                Visit::Count => {
                    fetch.add(tail.entry_word(0));
                    fetch.add(tail.last_word());
                }
                Visit::Scan => tail.prefetch_start(fetch),
            }
        });
    }

    /// Whether the stripe and the tails of some of its `slots` are unchanged in memory. See
    /// [`Tails::is_intact`](super::tails::Tails::is_intact).
    pub fn is_intact(&self, slots: Range<u32>, epoch: Epoch, filled: &Filled) -> bool {
        let first = self.stripe.layout.first;
        let nodes = self.walk(slots.start - first..slots.end - first, Visit::Scan);
        let lists = nodes.map(|node| (first + node, self.place(node).bounds));
        self.stripe.is_intact() && self.tails.is_intact(lists, epoch, filled)
    }

    /// The list of the stripe's `node`th slot, at an epoch that can be read.
    #[inline(always)]
    pub fn list(&self, node: u32, epoch: Epoch) -> List<'_> {
        self.place(node).at(epoch)
    }

    /// The epoch of each entry of the `node`th list that was written after a retained epoch.
    #[inline]
    pub fn epochs_after(
        &self,
        node: u32,
        list: &List,
        epoch: Epoch,
    ) -> impl Iterator<Item = Epoch> {
        let (stripe, in_tail) =
            (&*self.stripe, list.tail.count_at(epoch)..list.len - list.in_stripe);
        let of_stripe = stripe.past.of(stripe.starts.rank(node)).after(epoch, &stripe.layout.kept);
        of_stripe.chain(in_tail.map(|position| self.tails.epoch(list.tail.address(position))))
    }

    /// Clears each [cut](super::cuts) that its list does not bear out. Cuts change as they are used, so
    /// no checksum covers them. The lists themselves must be intact.
    pub fn forget_wrong_cuts(&self) {
        for node in 0..self.stripe.layout.nodes {
            let Some(cut) = self.place(node).cut() else { continue };
            cut.forget_if_wrong(|position| {
                let list = self.place(node).newest();
                (position < list.len).then(|| list.time(position))
            });
        }
    }
}

impl<'a> Place<'a> {
    /// The list with all that has been written to it.
    #[inline(always)]
    pub fn newest(&self) -> List<'a> {
        self.newest_with(self.record())
    }

    /// Where the record of its tail is. This reads the link.
    #[inline(always)]
    pub fn record(&self) -> &'a TailRecord {
        self.live.tails.record(self.bounds)
    }

    /// The same for a read up to a time. It is that of an empty tail if the read can see nothing of any.
    #[inline(always)]
    pub fn record_until(&self, until: Time) -> &'a TailRecord {
        self.live.tails.record_until(self.bounds, until)
    }

    /// Its tail, as it is now.
    #[inline(always)]
    pub fn tail(&self) -> Tail<'a> {
        self.live.tails.of(self.bounds)
    }

    /// As [`Place::newest`], for a caller that has the [record](Place::record) already.
    #[inline(always)]
    pub fn newest_with(&self, record: &'a TailRecord) -> List<'a> {
        let (stripe, tail) = (&*self.live.stripe, self.live.tails.with(record));
        let Range { start, end } = self.bounds.positions();
        List { stripe, tail, start, in_stripe: end - start, len: end - start + tail.count() }
    }

    /// The list at an epoch that can be read.
    #[inline(always)]
    pub fn at(&self, epoch: Epoch) -> List<'a> {
        let list @ List { stripe, tail, in_stripe, .. } = self.newest();
        if epoch >= stripe.epoch() {
            return List { len: in_stripe + tail.count_at(epoch), ..list };
        }
        let len = stripe.past.of(self.rank).degree_at(epoch, &stripe.layout.kept, in_stripe);
        List { in_stripe: len, len, ..list }
    }

    /// The word that remembers where the graph's window begins in this list, if it has one.
    #[inline(always)]
    pub fn cut(&self) -> Option<Cut<'a>> {
        self.live.stripe.starts.cut(self.rank)
    }

    /// Prefetches the link.
    #[inline(always)]
    pub fn prefetch(&self, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(Some(self.bounds.link));
        fetch.add(Some(self.bounds.next));
    }

    /// If the list has grown since `epoch`, [`Place::at`] looks up its earlier length, which takes two
    /// dependent reads. For an epoch before the stripe was written, this prefetches the first, which is
    /// of the stripe's index of [earlier degrees](super::past). For a later epoch the first read is of
    /// a long tail's table of blocks, and the caller prefetches that.
    #[inline(always)]
    pub fn prefetch_growth_index(&self, epoch: Epoch, fetch: &mut Prefetcher<'_, 'a>) {
        if epoch < self.live.stripe.epoch() {
            self.live.stripe.past.prefetch(self.rank, fetch);
        }
    }

    /// Prefetches the second of the reads that [`Place::prefetch_growth_index`] describes, once the
    /// first has arrived.
    #[inline(always)]
    pub fn prefetch_growth(&self, epoch: Epoch, fetch: &mut Prefetcher<'_, 'a>) {
        match epoch < self.live.stripe.epoch() {
            true => self.live.stripe.past.prefetch_words(self.rank, fetch),
            false => fetch.add(self.newest().tail.last_word()),
        }
    }
}

impl<'a> List<'a> {
    /// Whether it may hold entries that are later than an epoch.
    #[inline(always)]
    pub fn may_have_grown(&self, epoch: Epoch) -> bool {
        (epoch < self.stripe.epoch()) | self.tail.has_grown(epoch)
    }

    #[inline(always)]
    pub fn neighbor(&self, position: u64) -> Handle {
        match position.checked_sub(self.in_stripe) {
            None => self.stripe.neighbor(self.start + position),
            Some(in_tail) => self.tail.tails.neighbor(self.tail.address(in_tail)),
        }
    }

    /// Prefetches the time that a search from this position reads first.
    #[inline(always)]
    pub fn prefetch_first(&self, from: u64, fetch: &mut Prefetcher<'_, 'a>) {
        fetch.add(Some(self.stripe.entries.at(self.start + from.min(self.in_stripe)).last_byte()));
        if self.in_stripe <= from + SHORT_ENTRIES {
            fetch.add(self.tail.entry_word(from.saturating_sub(self.in_stripe)));
        }
    }

    /// The positions of its entries among those of the stripe.
    #[inline(always)]
    pub fn positions(&self) -> Range<u64> {
        self.start..self.start + self.in_stripe
    }

    /// The time of an entry, in a graph that has times.
    #[inline(always)]
    pub fn time(&self, position: u64) -> Time {
        match position.checked_sub(self.in_stripe) {
            None => self.stripe.entries.at(self.start + position).time(),
            Some(in_tail) => self.tail.tails.time(self.tail.address(in_tail)),
        }
    }

    /// Remembers in `cut`, for later reads, that this many of the list's entries have left the window.
    /// `clock` is the graph's clock at the epoch that was read.
    pub fn note_expired(&self, cut: Cut, expired: u64, clock: Time) {
        let before = expired.checked_sub(1).map(|last| self.time(last));
        // Whatever is written to the list later has at least the clock's time.
        cut.set(expired, before, if expired < self.len { self.time(expired) } else { clock });
    }

    /// Counts the entries at some positions, in the list of the node `own`.
    pub fn count(&self, positions: Range<u64>, own: Handle) -> EntryCount {
        let entries = positions.end.saturating_sub(positions.start);
        let self_loops = positions.filter(|&position| self.neighbor(position) == own).count();
        EntryCount { entries, self_loops: self_loops as u64 }
    }

    /// How many entries are earlier than `time`.
    #[inline]
    pub fn count_before(&self, time: Time) -> u64 {
        self.count_from(0, time)
    }

    /// The same, if those before the position `from` are known to be.
    #[inline]
    pub fn count_from(&self, from: u64, time: Time) -> u64 {
        if time == Time::MIN {
            return 0;
        }
        let mut search = self.search(from, time);
        while search.step() {}
        self.finish(&search)
    }

    /// Begins [`List::count_before`], for a caller that takes the steps of many searches in turn. The
    /// entries before the position `from` must be earlier than `time`.
    #[inline(always)]
    pub fn search(&self, from: u64, time: Time) -> Search<'a> {
        Search::near_start(
            &self.stripe.entries.array,
            self.start + from.min(self.in_stripe)..self.start + self.in_stripe,
            time,
        )
    }

    /// As [`List::search`], for a time that may be anywhere in the list. It reads no entry yet.
    #[inline(always)]
    pub fn search_all(&self, time: Time) -> Search<'a> {
        Search::new(&self.stripe.entries.array, self.positions(), time)
    }

    /// The result of a search that has taken all its steps. If every entry in the stripe was too early,
    /// this searches the tail too.
    #[inline(always)]
    pub fn finish(&self, search: &Search) -> u64 {
        self.count_in_tail_too(search.found() - self.start, search.bracket.time)
    }

    /// How many entries are earlier than `time`, given how many of those in the stripe are.
    #[inline(always)]
    pub fn count_in_tail_too(&self, in_stripe: u64, time: Time) -> u64 {
        let (mut low, mut high) = (in_stripe, self.len);
        if low < self.in_stripe || low == high || self.time(low) >= time {
            return low;
        }
        while low < high {
            let probe = low.midpoint(high);
            (low, high) = if self.time(probe) < time { (probe + 1, high) } else { (low, probe) };
        }
        low
    }
}
