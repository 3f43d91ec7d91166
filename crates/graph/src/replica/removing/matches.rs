//! Counts the entries that a part's removals will take, before the part is stored.
//!
//! A removal without `e_id` takes all edges between its ends, so a part of a few bytes may need any amount of memory.

use std::sync::Arc;

use foldhash::HashSet;

use super::scan::Scan;
use crate::part::{Part, Removal};
use crate::removed::sieve::Sieve;
use crate::state::State;
use crate::{ReadError, Repeats, Time, View};

/// Lists with no more entries than this in all are not read. Each of their entries counts.
const UNREAD_ENTRIES: u64 = 1 << 12;

/// No fewer than the stored entries that those removals take which may take several. Blocks.
pub(in crate::replica) fn most_matches(state: &Arc<State>, part: &Part) -> u64 {
    let relations = state.lists.iter().enumerate();
    let repeating = relations.filter(|(_, it)| it.schema.repeats() != Repeats::Merge);
    let counts = repeating.filter_map(|(at, lists)| {
        let removals = &part.lists.get(lists.table())?.removals;
        let view = &View::for_removing(state.clone(), at);
        // A list that cannot be read will keep this replica from applying the part at all.
        count(&Scan { view, lists }, removals).ok()
    });
    counts.sum()
}

fn count(scan: &Scan, removals: &[Removal]) -> Result<u64, ReadError> {
    let named = Vec::from_iter(removals.iter().filter(|it| it.e_id.is_none()).filter_map(|it| {
        let (node, neighbor) = it.handles?;
        Some((scan.view.slot_of(node)?, neighbor, it.time.unwrap_or(Time::MIN)))
    }));
    // The commit may raise the time at which a removal became known.
    let searches = scan.searches(named.iter().map(|&(slot, _, since)| (slot, since, Time::MAX)))?;
    let entries = searches.iter().map(|it| it.entries.end - it.entries.start).sum();
    if entries <= UNREAD_ENTRIES {
        return Ok(entries);
    }
    let sieve = Sieve::new(named.len(), named.iter().map(|it| it.1));
    let (pairs, mut found) = (HashSet::from_iter(named.iter().map(|it| (it.0, it.1))), 0);
    scan.go_through(&searches, |search, _, neighbor| {
        found += u64::from(sieve.passes(neighbor) && pairs.contains(&(search.slot, neighbor)));
    })?;
    Ok(found)
}
