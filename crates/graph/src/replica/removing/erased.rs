//! Finds the entries that a step of an erasure takes, at the spots that it has been given.

use super::scan::{Scan, Search};
use super::{Removing, Taken};
use crate::lists::count::EntryCount;
use crate::removed::sieve::Sieve;
use crate::time::dates::FoundAhead;
use crate::{Draw, Erasure, Fanout, Handle, ReadError, Spot, Subgraphs, Time};

/// This many spots are read together.
const TOGETHER: usize = 256;

impl Removing<'_> {
    /// It returns the entries that need no holes, too: those in the erased nodes' own lists without times.
    pub(super) fn take_erased(
        &self,
        (erasure, spots): (&Erasure, &[Spot]),
    ) -> Result<(Vec<Taken>, EntryCount), ReadError> {
        let (relation, horizon) = (self.lists.schema.relation(), self.view.horizon_of(self.lists));
        let sieve = Sieve::new(erasure.nodes.len(), erasure.nodes.iter().copied());
        let is_erased =
            |table, node| table == erasure.table && sieve.passes(node) && erasure.has(node);
        let is_taken = |node, neighbor| {
            is_erased(relation.target, node) || is_erased(relation.source, neighbor)
        };
        let spots = spots.iter().filter(|it| it.0 == relation.table && it.2 >= horizon);
        let spots = Vec::from_iter(
            spots.filter_map(|&(_, node, time)| Some((self.view.living_slot(node)?, node, time))),
        );

        let (mut taken, mut bare, mut ahead) =
            (Vec::new(), EntryCount::default(), FoundAhead::default());
        let entry = |(slot, node), neighbor, place: (Time, u64), position| Taken {
            slot,
            neighbor: Handle::MAX,
            is_self_loop: node == neighbor,
            place,
            position,
            removed_at: place.0,
            is_erased: true,
        };
        for spots in spots.chunks(TOGETHER) {
            let (nodes, times): (Vec<_>, Vec<_>) = spots.iter().map(|it| (it.1, it.2)).unzip();
            if self.is_timed() {
                let (seeds, mut counts, mut neighbors) =
                    (vec![0; nodes.len()], Vec::new(), Vec::new());
                let subgraphs =
                    Some(Subgraphs { seeds: &seeds, until: &times, window: Some(0), last: true });
                let draw = Draw { seed: 0, fanout: Fanout::ALL, limit: usize::MAX, subgraphs };
                self.view.draw_with(&nodes, draw, &mut counts, &mut neighbors, None)?;
                let places = spots
                    .iter()
                    .zip(counts)
                    .flat_map(|(it, count)| (0..count.into()).map(move |at| (it, at)));
                for ((&(slot, node, time), ties), neighbor) in places.zip(neighbors) {
                    taken.extend(
                        is_taken(node, neighbor)
                            .then(|| entry((slot, node), neighbor, (time, ties), 0)),
                    );
                }
                continue;
            }
            let mut degrees = Vec::new();
            self.view.degrees(&nodes, &mut degrees)?;
            let searches = spots.iter().zip(degrees).map(|(&(slot, node, _), degree)| Search {
                slot,
                node,
                entries: 0..degree,
            });
            Scan { view: self.view, lists: self.lists }.go_through(
                &Vec::from_iter(searches),
                |&Search { slot, node, .. }, number, neighbor| {
                    if !is_taken(node, neighbor) {
                        return;
                    }
                    let dated = self
                        .is_dated()
                        .then(|| self.view.known_by(self.lists, slot, Time::MAX, &mut ahead));
                    let (position, known_at) =
                        dated.flatten().map_or((number, Time::MIN), |it| it.entry(number));
                    let has_hole = || {
                        self.removed
                            .by_commit
                            .get(slot)
                            .is_some_and(|it| it.at_position(position).is_some())
                    };
                    match erasure.is_last && is_erased(relation.target, node) && !has_hole() {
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
        if self.is_dated() {
            let earlier = Vec::from_iter(taken.iter().map(|it| (it.slot, horizon..it.place.0)));
            let earlier = self.view.count_known(self.lists, &earlier)?;
            taken.iter_mut().zip(earlier).for_each(|(it, earlier)| it.place.1 -= earlier);
        }
        Ok((taken, bare))
    }
}
