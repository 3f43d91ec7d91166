//! Finds the entries that a step of an erasure takes, at the spots that it has been given.

use std::sync::Arc;

use super::Taken;
use super::scan::{Scan, Search};
use crate::lists::count::EntryCount;
use crate::removed::Removed;
use crate::removed::sieve::Sieve;
use crate::state::State;
use crate::time::dates::FoundAhead;
use crate::{Draw, Erasure, Fanout, ReadError, Spot, Subgraphs, Time, View};

/// This many spots are read together.
const TOGETHER: usize = 256;

/// Leaves only those of some spots that have entries which no earlier step has taken.
pub(in crate::replica) fn keep_unhidden(
    state: &Arc<State>,
    erasure: &Erasure,
    spots: &mut Vec<Spot>,
) -> Result<(), ReadError> {
    let mut all = std::mem::take(spots);
    all.sort_unstable();
    all.dedup();
    for (at, lists) in state.lists.iter().enumerate() {
        let view = &View::for_removing(state.clone(), at);
        let removed = &state.times[lists.of_type].removed[lists.table()];
        let (taken, _) = take(&Scan { view, lists }, removed, (erasure, &all))?;
        spots.extend(taken.iter().map(|it| {
            let time = lists.schema.timed.map_or(Time::MIN, |_| it.place.0);
            (lists.table(), state.nodes[lists.of_type].handle(it.slot), time)
        }));
    }
    spots.dedup();
    Ok(())
}

/// It leaves out what an earlier step has taken, and the [`own`](super::own) lists of a lean step. Of any other step it returns
/// the entries that need no holes, too: those in the erased nodes' own lists without times.
pub(super) fn take(
    scan @ &Scan { view, lists }: &Scan,
    removed: &Removed,
    (erasure, spots): (&Erasure, &[Spot]),
) -> Result<(Vec<Taken>, EntryCount), ReadError> {
    let (is_timed, is_dated) = (lists.schema.timed.is_some(), lists.schema.relation().is_untimed);
    let (relation, horizon) = (lists.schema.relation(), view.horizon_of(lists));
    let sieve = Sieve::new(erasure.nodes.len(), erasure.nodes.iter().copied());
    let is_erased = |table, node| table == erasure.table && sieve.passes(node) && erasure.has(node);
    let is_taken =
        |node, neighbor| is_erased(relation.target, node) || is_erased(relation.source, neighbor);
    let spots = spots.iter().filter(|it| it.0 == relation.table && it.2 >= horizon);
    let spots = spots.filter(|it| !(erasure.is_lean && is_erased(relation.target, it.1)));
    let spots = Vec::from_iter(
        spots.filter_map(|&(_, node, time)| Some((view.living_slot(node)?, node, time))),
    );

    let (mut taken, mut bare, mut ahead) =
        (Vec::new(), EntryCount::default(), FoundAhead::default());
    let entry = |(slot, node), neighbor, place: (Time, u64), position| Taken {
        slot,
        neighbor,
        is_self_loop: node == neighbor,
        place,
        position,
        removed_at: place.0,
        is_erased: true,
    };
    for spots in spots.chunks(TOGETHER) {
        let (nodes, times): (Vec<_>, Vec<_>) = spots.iter().map(|it| (it.1, it.2)).unzip();
        if is_timed {
            let (seeds, mut counts, mut neighbors) = (vec![0; nodes.len()], Vec::new(), Vec::new());
            let subgraphs =
                Some(Subgraphs { seeds: &seeds, until: &times, window: Some(0), last: true });
            let draw = Draw { seed: 0, fanout: Fanout::ALL, limit: usize::MAX, subgraphs };
            view.draw_with(&nodes, draw, &mut counts, &mut neighbors, None)?;
            let places = spots
                .iter()
                .zip(counts)
                .flat_map(|(it, count)| (0..count.into()).map(move |at| (it, at)));
            for ((&(slot, node, time), ties), neighbor) in places.zip(neighbors) {
                let holes = removed.by_time.get(slot);
                let hole = || holes.and_then(|it| Some(it.is_erased(it.at_place((time, ties))?)));
                taken.extend(
                    (is_taken(node, neighbor) && hole() != Some(true))
                        .then(|| entry((slot, node), neighbor, (time, ties), 0)),
                );
            }
            continue;
        }
        let mut degrees = Vec::new();
        view.degrees(&nodes, &mut degrees)?;
        let searches = spots.iter().zip(degrees).map(|(&(slot, node, _), degree)| Search {
            slot,
            node,
            entries: 0..degree,
        });
        scan.go_through(
            &Vec::from_iter(searches),
            |&Search { slot, node, .. }, number, neighbor| {
                if !is_taken(node, neighbor) {
                    return;
                }
                let (position, known_at) = scan.entry(slot, number, &mut ahead);
                let holes = removed.by_commit.get(slot);
                let hole = holes.and_then(|it| Some(it.is_erased(it.at_position(position)?)));
                match erasure.is_last && is_erased(relation.target, node) && hole.is_none() {
                    false if hole == Some(true) => {}
                    true => {
                        bare += EntryCount { entries: 1, self_loops: (node == neighbor).into() }
                    }
                    false => {
                        taken.push(entry((slot, node), neighbor, (known_at, number), position))
                    }
                }
            },
        )?;
    }
    if is_dated {
        let earlier = Vec::from_iter(taken.iter().map(|it| (it.slot, horizon..it.place.0)));
        let earlier = view.count_known(lists, &earlier)?;
        taken.iter_mut().zip(earlier).for_each(|(it, earlier)| it.place.1 -= earlier);
    }
    Ok((taken, bare))
}
