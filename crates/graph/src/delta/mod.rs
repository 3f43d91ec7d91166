//! What was written since the base, in memory.
//!
//! One thread appends and any number read, with no lock between them. That is possible because nothing
//! here is ever moved, changed or freed: everything carries its tick, a reader ignores what is later
//! than its own, and the delta goes as a whole when a fold has replaced it and its last reader is done.

pub(crate) mod lists;
pub(crate) mod pile;

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;

use self::lists::{Tails, TailsUsed};
use crate::disk::base::Base;
use crate::disk::changes::Changes;
use crate::disk::manifest::Tally;
use crate::machine::Words;
use crate::retention::Tick;
use crate::{Handle, NodeId, Repeats};

/// How many items ahead of an append its memory is asked for.
const AHEAD: usize = 16;

/// What a node costs in the hash table of created nodes, roughly.
const CREATED_BYTES: u64 = 64;

/// The set of entries is in this many pieces, so that growing it never rehashes much at once.
const SEEN_SHARDS: usize = 256;

pub(crate) struct Delta {
    pub tails: Tails,
    /// The slots of the nodes created since the base.
    slots: papaya::HashMap<NodeId, u32, RandomState>,
    /// Their ids, in order of creation.
    ids: Words,
    first_slot: u32,
}

impl Delta {
    pub fn slot_of(&self, id: NodeId) -> Option<u32> {
        self.slots.pin().get(&id).copied()
    }

    /// The id of a node created since the base.
    pub fn id_of(&self, slot: u32) -> NodeId {
        NodeId(self.ids.get((slot - self.first_slot).into()) as i64)
    }
}

/// The right to add to a delta, and what only its writer needs to know.
pub(crate) struct Appender {
    pub delta: Arc<Delta>,
    /// Of the base and the delta together.
    pub tally: Tally,
    base: Tally,
    used: TailsUsed,
    /// The delta's entries, if the graph merges repeats.
    seen: Vec<HashSet<(u32, Handle), RandomState>>,
    shard_hasher: RandomState,
}

impl Appender {
    /// Starts an empty delta above `base`.
    pub fn new(base: &Base) -> Self {
        let tally = base.layout.tally;
        let (tails, slots, ids) = Default::default();
        let shards = if base.schema.repeats == Repeats::Merge { SEEN_SHARDS } else { 0 };
        Self {
            delta: Arc::new(Delta { tails, slots, ids, first_slot: tally.nodes }),
            tally,
            base: tally,
            used: TailsUsed::default(),
            seen: vec![HashSet::default(); shards],
            shard_hasher: RandomState::default(),
        }
    }

    /// Whether an entry belongs in the delta, where it must then be put: false for a repeat to merge.
    #[inline]
    pub fn admit(&mut self, slot: u32, neighbor: Handle) -> bool {
        self.seen.is_empty() || {
            let shard = self.shard_hasher.hash_one((slot, neighbor)) as usize % SEEN_SHARDS;
            self.seen[shard].insert((slot, neighbor))
        }
    }

    /// Appends changes whose entries another appender admitted.
    pub fn replay(&mut self, changes: &Changes, tick: Tick) {
        for (&slot, &neighbor) in changes.lists.iter().zip(&changes.neighbors) {
            self.admit(slot, neighbor);
        }
        self.append(changes, tick);
    }

    pub fn append(&mut self, changes: &Changes, tick: Tick) {
        let (delta, tally) = (&*self.delta, &mut self.tally);
        for &id in &changes.created {
            delta.ids.set((tally.nodes - delta.first_slot).into(), id.0 as u64);
            delta.slots.pin().insert(id, tally.nodes);
            tally.nodes += 1;
        }
        let lists = &changes.lists;
        lists.iter().take(2 * AHEAD).for_each(|&slot| delta.tails.prefetch(slot));
        for (at, (&slot, &neighbor)) in lists.iter().zip(&changes.neighbors).enumerate() {
            if let Some(&later) = lists.get(at + 2 * AHEAD) {
                delta.tails.prefetch(later);
            }
            if let Some(&later) = lists.get(at + AHEAD) {
                delta.tails.of(later).prefetch_end();
            }
            delta.tails.push(&mut self.used, slot, tick, neighbor);
        }
        tally.entries += lists.len() as u64;
        tally.self_loops += u64::from(changes.self_loops);
    }

    /// The memory that grows with what is appended, and that a fold gives back.
    pub fn bytes(&self) -> u64 {
        let seen: usize = self.seen.iter().map(HashSet::capacity).sum();
        self.used.bytes()
            + seen as u64 * 20
            + u64::from(self.tally.nodes - self.base.nodes) * CREATED_BYTES
    }
}
