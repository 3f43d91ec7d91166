//! Finds the entries of earlier epochs that an epoch's removals take.

use foldhash::HashSet;

use super::scan::Found;
use super::{ByHandles, Lasting, Removing, Taken, means};
use crate::removed::sieve::Sieve;
use crate::time::dates::FoundAhead;
use crate::{ReadError, Time};

impl Removing<'_> {
    /// It also fills in `lasting`, as far as these entries go.
    pub(super) fn take_stored(
        &self,
        removals: &ByHandles,
        lasting: &mut Lasting,
    ) -> Result<Vec<Taken>, ReadError> {
        let sought = || removals.keys().chain(lasting.keys());
        let sieve = Sieve::new(sought().count(), sought().map(|it| it.1));
        let of_removals = removals.iter().flat_map(|(&(slot, _), all)| {
            all.iter().map(move |(_, it)| (slot, it.time.unwrap_or(Time::MIN), it.known_at))
        });
        let times = of_removals.chain(lasting.keys().map(|it| (it.0, Time::MIN, Time::MAX)));
        let (scan, doubtful) = (self.scan(), HashSet::from_iter(lasting.keys().copied()));
        let searches = scan.searches(times)?;
        let is_sought = |slot, neighbor| {
            let key = (slot, neighbor);
            sieve.passes(neighbor) && (removals.contains_key(&key) || doubtful.contains(&key))
        };
        let (mut taken, mut numbers, mut ahead) = (Vec::new(), Vec::new(), FoundAhead::default());
        scan.find(&searches, is_sought, |found| {
            let Found { slot, node, number, neighbor, .. } = found;
            let dated = || self.view.known_by(self.lists, slot, Time::MAX, &mut ahead);
            let (position, known_at) = match self.is_dated().then(dated).flatten() {
                Some(list) => list.entry(number),
                None => (number, found.known_at.filter(|_| self.is_timed()).unwrap_or(Time::MIN)),
            };
            let own = (found.e_id, found.time);
            let taking = removals.get(&(slot, neighbor)).into_iter().flatten();
            let taking =
                taking.filter(|(_, it)| known_at <= it.known_at && means((it.e_id, it.time), own));
            let has_hole = || self.removed.by_commit.get(slot)?.at_position(position);
            if let Some(lasts) = lasting.get_mut(&(slot, neighbor)).filter(|_| has_hole().is_none())
            {
                *lasts = taking.clone().map(|it| it.0).min();
            }
            if let Some(removed_at) = taking.map(|it| it.1.known_at).min() {
                let (place, is_self_loop) = ((known_at, 0), node == neighbor);
                taken.push(Taken {
                    slot,
                    neighbor,
                    is_self_loop,
                    place,
                    position,
                    removed_at,
                    is_erased: false,
                });
                numbers.push(number);
            }
        })?;
        let horizon = self.view.horizon_of(self.lists);
        let earlier = Vec::from_iter(taken.iter().map(|it| (it.slot, horizon..it.place.0)));
        let earlier = self.view.count_known(self.lists, &earlier)?;
        for ((taken, number), earlier) in taken.iter_mut().zip(numbers).zip(earlier) {
            taken.place.1 = number - earlier;
        }
        Ok(taken)
    }
}
