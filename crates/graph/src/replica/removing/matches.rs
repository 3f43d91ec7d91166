//! Prices the entries that a part's removals or its erasure will take, before the part is stored.
//!
//! Any number of edges may share their ends and their `e_id`, so a part of a few bytes may need any amount of memory.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::means;
use super::scan::Scan;
use crate::part::{Part, Removal};
use crate::removed::Removed;
use crate::removed::sieve::Sieve;
use crate::state::State;
use crate::{Cost, Erasure, ReadError, Repeats, Replica, Time, View};

/// A replica remembers the prices of this many parts, each until it has logged the second number of further items.
const REMEMBERED: (usize, u64) = (1024, 1 << 15);

/// The prices of recent parts, so that their lists are not gone through again just before they are applied. Each has the
/// part's hash, and what had been logged.
#[derive(Default)]
pub(in crate::replica) struct Counted(Mutex<VecDeque<(u128, u64, Price)>>);

/// What a part costs, and the result of [`Replica::further_removed`].
type Price = (Cost, u64);

impl Counted {
    /// What the stored entries cost that an encoded part takes. It blocks if that [may remove many](Part::may_remove_many).
    pub fn cost_of_matches(&self, state: &Arc<State>, bytes: &[u8]) -> Cost {
        self.count(state, bytes).0
    }

    fn count(&self, state: &Arc<State>, bytes: &[u8]) -> Price {
        if !Part::may_remove_many(bytes) {
            return Default::default();
        }
        let hash = xxh3_128(bytes);
        let is_fresh = |it: &&(_, u64, _)| it.0 == hash && state.logged <= it.1 + REMEMBERED.1;
        if let Some(&(.., cost)) = self.0.lock().iter().rfind(is_fresh) {
            return cost;
        }
        let cost = match Part::decode(bytes) {
            Ok(Part { erasure: Some(erasure), .. }) => (of_erasure(state, &erasure), 0),
            Ok(part) => of_removals(state, &part),
            Err(_) => Default::default(),
        };
        let mut all = self.0.lock();
        if all.len() == REMEMBERED.0 {
            all.pop_front();
        }
        all.push_back((hash, state.logged, cost));
        cost
    }
}

impl Replica {
    /// How many entries the removals of an encoded part take, besides the first of each. It is zero for the removal of a
    /// single edge's ends, which no writer could split. It blocks if the part [may remove many](Part::may_remove_many).
    pub fn further_removed(&self, part: &[u8]) -> u64 {
        self.counted.count(&self.state.load_full(), part).1
    }
}

fn of_erasure(state: &Arc<State>, erasure: &Erasure) -> Cost {
    let (mut entries, mut copies) = (erasure.entries.max(erasure.spots.len() as u64), 0);
    for (at, lists) in state.lists.iter().enumerate() {
        let Some(removed) = state.times[lists.of_type].removed.get(lists.table()) else { continue };
        let view = View::for_removing(state.clone(), at);
        let nodes = erasure.spots.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).map(|it| it[0]);
        let is_own = |it| lists.schema.relation().target == erasure.table && erasure.has(it);
        let nodes = nodes.filter(|it| !(erasure.is_lean && is_own(it.1)));
        let slots =
            nodes.filter(|it| it.0 == lists.table()).filter_map(|it| view.living_slot(it.1));
        copies += slots.map(|it| removed.copy_bytes(it)).sum::<u64>();
        // The last step takes the neighbors out of the holes that the nodes' own lists have.
        if erasure.is_last && lists.schema.relation().target == erasure.table {
            let own = erasure.nodes.iter().filter_map(|&it| view.living_slot(it));
            for holes in own.filter_map(|it| removed.by_commit.get(it)) {
                entries += (0..holes.len()).filter(|&at| !holes.is_erased(at)).count() as u64;
            }
        }
    }
    Removed::MATCH_COST * entries + Cost::new(0, copies, 0)
}

fn of_removals(state: &Arc<State>, part: &Part) -> Price {
    let (mut all, mut named) = (0, 0);
    let costs = state.lists.iter().enumerate().filter_map(|(at, lists)| {
        let removals = &part.lists.get(lists.table())?.removals;
        let view = &View::for_removing(state.clone(), at);
        let slots =
            HashSet::from_iter(removals.iter().filter_map(|it| view.slot_of(it.handles?.0)));
        let removed = state.times[lists.of_type].removed.get(lists.table());
        let copies = slots.into_iter().filter_map(|it| Some(removed?.copy_bytes(it))).sum();
        let matches = match lists.schema.repeats() {
            Repeats::Merge => 0,
            // A list that cannot be read will keep this replica from applying the part at all.
            _ => count(&Scan { view, lists }, removals).unwrap_or(0),
        };
        (all, named) = (all + matches, named + removals.len());
        Some(Removed::MATCH_COST * matches + Cost::new(0, copies, 0))
    });
    // A part has such a removal once for each end.
    (costs.sum(), if named > 2 { all } else { 0 })
}

/// The stored entries that some removals take, besides the first of each.
fn count(scan: &Scan, removals: &[Removal]) -> Result<u64, ReadError> {
    let mut named = HashMap::<_, Vec<_>>::default();
    for removal in removals {
        let Some((node, neighbor)) = removal.handles else { continue };
        let Some(slot) = scan.view.slot_of(node) else { continue };
        named.entry((slot, neighbor)).or_default().push((removal.e_id, removal.time));
    }
    // The commit may raise the time at which a removal became known.
    let times = named.iter().flat_map(|(&(slot, _), all)| {
        all.iter().map(move |it| (slot, it.1.unwrap_or(Time::MIN), Time::MAX))
    });
    let (searches, mut found) = (scan.searches(times)?, 0_u64);
    let sieve = Sieve::new(named.len(), named.keys().map(|it| it.1));
    let is_named = |slot, neighbor| sieve.passes(neighbor) && named.contains_key(&(slot, neighbor));
    scan.find(&searches, is_named, |entry| {
        let mut given = named[&(entry.slot, entry.neighbor)].iter();
        found += u64::from(given.any(|&it| means(it, (entry.e_id, entry.time))));
    })?;
    Ok(found.saturating_sub(removals.len() as u64))
}
