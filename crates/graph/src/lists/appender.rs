//! Appends written entries to the lists' tails.
//!
//! They come as a [`Record`], which holds what one epoch changed. A graph may be set to merge repeated
//! edges, so that a list has each neighbor only once. The repeats are then dropped here.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use foldhash::fast::RandomState;

use super::list::Place;
use super::tails::{Filled, Tails};
use super::{Lists, LiveStripe};
use crate::machine::prefetch_all;
use crate::record::Record;
use crate::time::ahead::NewEntries;
use crate::{Epoch, Handle, Repeats, Schema, mix};

/// Entries are appended in groups of this size, and the memory for a whole group is prefetched first.
const APPENDED_TOGETHER: usize = 256;

/// How many lists are searched for a repeat side by side.
const SEARCHES: usize = 32;

/// In a graph that merges repeated edges, each stripe has a hash set of the entries in its tails. The
/// set is split into this many smaller ones, so that growing one of them never takes long.
const SEEN_SHARDS: usize = 16;

/// The bytes that one entry takes in that set, including its share of the hash table's empty places.
const SEEN_BYTES: u64 = 20;

/// What only the writer needs to know of one stripe's tails.
struct Written {
    filled: Filled,
    /// The entries that are in the tails, if the graph merges repeated edges.
    seen: Vec<HashSet<(u32, Handle), RandomState>>,
}

/// Which of a stripe's sets has an entry. Another appender may take them over, so no hasher with a random state decides it.
fn shard_of(slot: u32, neighbor: Handle) -> usize {
    mix(neighbor.0 ^ u64::from(slot) << 32) as usize % SEEN_SHARDS
}

/// The single writer of some stripes' tails.
pub(crate) struct Appender {
    schema: Schema,
    pub lists: Arc<Lists>,
    /// The slots that it appends to. It skips entries for any other slot.
    slots: Range<u64>,
    /// The writer's own state for each stripe.
    written: Vec<Written>,
}

impl Appender {
    /// Gives each of `stripes` empty tails. The appender covers the slots from the first stripe's first
    /// up to `end`, or all later ones if that is `None`.
    pub fn new(schema: &Schema, stripes: Vec<super::stripe::Stripe>, end: Option<u32>) -> Self {
        let shards = if schema.repeats() == Repeats::Merge { SEEN_SHARDS } else { 0 };
        let written =
            || Written { filled: Filled::default(), seen: vec![HashSet::default(); shards] };
        let live =
            |stripe| LiveStripe { stripe: Arc::new(stripe), tails: Arc::new(Tails::new(schema)) };
        Self {
            schema: schema.clone(),
            slots: stripes[0].layout.first.into()..end.map_or(u64::MAX, u64::from),
            written: stripes.iter().map(|_| written()).collect(),
            lists: Arc::new(Lists::new(stripes.into_iter().map(live).collect())),
        }
    }

    /// Combines several appenders into one. Their stripes must be in order, and together cover all
    /// slots.
    pub fn join(shares: Vec<Self>) -> Self {
        let stripes = shares.iter().flat_map(|share| share.lists.stripes.clone()).collect();
        let (schema, lists) = (shares[0].schema.clone(), Arc::new(Lists::new(stripes)));
        let written = shares.into_iter().flat_map(|share| share.written).collect();
        Self { schema, lists, slots: 0..u64::MAX, written }
    }

    /// Replaces the stripes at `old` by those of `new`. Returns the writer's state for the replaced
    /// ones, so that the caller can free it after releasing its lock.
    pub fn replace(&mut self, old: Range<usize>, new: Self) -> impl Send + Sync + use<> {
        let lists = Arc::new(self.lists.replacing(old.clone(), &new.lists.stripes));
        self.lists = lists;
        self.written.splice(old, new.written).collect::<Vec<_>>()
    }

    /// Marks all the tails as damaged, so that the next scrub or merge fails.
    pub fn spoil(&mut self) {
        self.written.iter_mut().for_each(|written| written.filled.spoil());
    }

    /// How far each stripe's tails are filled.
    pub fn filled(&self) -> Arc<[Filled]> {
        self.written.iter().map(|written| written.filled).collect()
    }

    /// The memory that appended entries take. It is freed when compaction merges the tails into
    /// stripes.
    pub fn bytes(&self) -> u64 {
        let of_stripe = |(live, written): (&LiveStripe, &Written)| {
            let seen: usize = written.seen.iter().map(HashSet::capacity).sum();
            live.tails.bytes(&written.filled) + seen as u64 * SEEN_BYTES
        };
        self.lists.stripes.iter().zip(&self.written).map(of_stripe).sum()
    }

    /// Whether the tails that a record appends to can take entries of its epoch. One stripe's tails can
    /// span only a limited number of epochs.
    pub fn has_room(&self, record: &Record) -> bool {
        let new = &record.lists[self.schema.relation().table].appended;
        let is_full =
            |live: &LiveStripe| live.tails.stamp(record.epoch) >= super::tails::MOST_EPOCHS;
        !self.lists.stripes.iter().any(is_full)
            || !new
                .lists
                .iter()
                .any(|&slot| self.lacks(slot, record.epoch) && is_full(self.lists.find(slot).0))
    }

    /// Removes the entries that are in their lists already, or earlier among the `new`. Those that
    /// are left must then be appended, as must the `revived`, which are ascending. Returns whether each was removed.
    pub fn drop_repeats(&mut self, new: &mut NewEntries, revived: &[usize]) -> Vec<bool> {
        let (mut is_old, all) = (self.in_stripes(new), std::mem::take(new));
        for (index, (&slot, &neighbor)) in all.lists.iter().zip(&all.neighbors).enumerate() {
            is_old[index] = is_old[index] || !self.see(slot, neighbor);
            is_old[index] &= revived.binary_search(&index).is_err();
            if !is_old[index] {
                new.lists.push(slot);
                new.neighbors.push(neighbor);
                new.edges.push_from(&all.edges, index, &self.schema);
            }
        }
        is_old
    }

    /// For each slot and neighbor, whether the list has that neighbor already. The graph must merge repeats.
    pub fn holds(&self, entries: impl Iterator<Item = (u32, Handle)>) -> Vec<bool> {
        let (lists, neighbors) = entries.unzip();
        let new = NewEntries { lists, neighbors, ..NewEntries::default() };
        let is_seen = |(&slot, &neighbor)| {
            self.written[self.lists.index_of(slot)].seen[shard_of(slot, neighbor)]
                .contains(&(slot, neighbor))
        };
        let in_tails = new.lists.iter().zip(&new.neighbors).map(is_seen);
        self.in_stripes(&new).into_iter().zip(in_tails).map(|(a, b)| a || b).collect()
    }

    /// Appends a record that has been applied before. This brings new tails up to date, when a replica
    /// is opened and when compaction has written new stripes. Entries that a stripe's files already
    /// include are skipped.
    pub fn replay(&mut self, record: &Record) {
        let new = &record.lists[self.schema.relation().table].appended;
        if self.schema.repeats() == Repeats::Merge {
            for (&slot, &neighbor) in new.lists.iter().zip(&new.neighbors) {
                if self.lacks(slot, record.epoch) {
                    self.see(slot, neighbor);
                }
            }
        }
        self.append(record);
    }

    pub fn append(&mut self, record: &Record) {
        let new = &record.lists[self.schema.relation().table].appended;
        let (lists, mut group) =
            (&*self.lists, Vec::with_capacity(new.lists.len().min(APPENDED_TOGETHER)));
        for (first, slots) in
            (0..).step_by(APPENDED_TOGETHER).zip(new.lists.chunks(APPENDED_TOGETHER))
        {
            lists.prefetch_places(slots.iter().copied().filter(|&it| self.lacks(it, record.epoch)));
            group.clear();
            for (index, &slot) in (first..).zip(slots).filter(|it| self.lacks(*it.1, record.epoch))
            {
                group.push((index, slot, lists.place(slot)));
            }
            prefetch_all(&group, |(.., place), fetch| fetch.add(Some(place.bounds.link)));
            prefetch_all(&group, |(.., place), fetch| fetch.add(Some(place.record())));
            prefetch_all(&group, |(.., place), fetch| fetch.add(place.tail().spine_word()));
            prefetch_all(&group, |(index, _, place), fetch| {
                place.tail().prefetch_end(new.edges.delay(*index) > 0, fetch);
            });
            for &(index, slot, Place { bounds, .. }) in &group {
                // An earlier entry of the group may have given the list its link.
                let (live, node) = lists.find(slot);
                let list = if Tails::has_link(bounds) { bounds } else { live.tails.unlisted(node) };
                live.tails.push(
                    &mut self.written[lists.index_of(slot)].filled,
                    (slot, node, list),
                    (record.epoch, new.neighbors[index]),
                    (&new.edges, index, &self.schema),
                );
            }
        }
    }

    /// Whether this appender must add an entry of `epoch` to a slot's tail. It must if the slot is in
    /// its range, and the slot's stripe was written before that epoch.
    #[inline(always)]
    fn lacks(&self, slot: u32, epoch: Epoch) -> bool {
        self.slots.contains(&slot.into()) && self.lists.find(slot).0.stripe.epoch() < epoch
    }

    /// Adds an entry to the set of those in the tails, and returns whether it was new.
    fn see(&mut self, slot: u32, neighbor: Handle) -> bool {
        let shard = shard_of(slot, neighbor);
        self.written[self.lists.index_of(slot)].seen[shard].insert((slot, neighbor))
    }

    /// For each new entry, whether the list's part in the stripe already has that neighbor.
    /// A group of binary searches take their steps in turn, so that their cache misses overlap.
    fn in_stripes(&self, new: &NewEntries) -> Vec<bool> {
        let (mut held, mut searches) = (vec![false; new.lists.len()], Vec::new());
        for (group, slots) in new.lists.chunks(SEARCHES).enumerate() {
            let places = slots.iter().map(|&slot| self.lists.find(slot));
            places.clone().for_each(|(live, node)| live.stripe.prefetch_positions(node));
            for (index, (live, node)) in (group * SEARCHES..).zip(places) {
                let positions = live.stripe.positions(node);
                live.stripe.prefetch_seek(&positions, true);
                searches.push((index, &*live.stripe, positions));
            }
            let mut is_first = true;
            while !searches.is_empty() {
                searches.retain_mut(|(index, stripe, positions)| {
                    held[*index] = stripe.seek(positions, is_first, new.neighbors[*index]);
                    stripe.prefetch_seek(positions, false);
                    positions.start < positions.end
                });
                is_first = false;
            }
        }
        held
    }
}
