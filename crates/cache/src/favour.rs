//! Lets a host's trainers agree on which group of features has most of the room for past rows.
//!
//! They must give their caches the same sizes in order to share them. New sizes also mean empty caches. So the choice is made
//! at the first request, and changes only once another would have saved more than the refill costs.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use shoal_memory::Segment;
use shoal_types::{TableId, mix};

/// Part of its name, so that it is never taken for a segment of another layout.
const LAYOUT: u64 = u64::from_le_bytes(*b"favour 1");
/// The lower bits of its word are the choice: 0 before the first, 1 for no group, or else 2 more than the group's number.
/// The upper bits are the *regret*, which is how many more kibibytes another choice would have saved.
const CHOICE_BITS: u32 = u32::BITS + 1;
const MOST_REGRET: u64 = u64::MAX >> CHOICE_BITS;
/// Another choice counts as better by what it saves beyond this many hundredths of what the present one does.
const MARGIN: u64 = 110;

/// Which group is favoured, if any.
pub struct Favour(Segment);

impl Favour {
    /// It is shared with this user's other processes that give the same `name`.
    pub fn open(name: Option<u64>) -> io::Result<Self> {
        let named = |name| Segment::named(mix(name ^ LAYOUT) | 1, 1, 0);
        name.map_or_else(|| Segment::private(1, 0), named).map(Self)
    }

    /// The present choice.
    pub fn group(&self) -> Option<TableId> {
        choice(self.word().load(Relaxed))
    }

    /// Notes how many bytes each choice would save of one request. A change of the choice costs `refill_bytes`.
    pub fn weigh(&self, savings: &[(Option<TableId>, u64)], refill_bytes: u64) {
        // Of equals, the first is taken.
        let best = |but: Option<Option<TableId>>| {
            savings.iter().filter(|it| Some(it.0) != but).rev().max_by_key(|it| it.1).copied()
        };
        let choose = |group: Option<TableId>| group.map_or(1, |it| u64::from(it.0) + 2);
        let next = |word: u64| {
            if word == 0 {
                return Some(choose(best(None)?.0));
            }
            let (present, (other, would_save)) = (choice(word), best(Some(choice(word)))?);
            // A group that the request does not read saves nothing.
            let saves = savings.iter().find(|it| it.0 == present).map_or(0, |it| it.1);
            let regret = ((word >> CHOICE_BITS) + (would_save >> 10))
                .saturating_sub((saves >> 10) * MARGIN / 100);
            Some(match regret > (refill_bytes >> 10).min(MOST_REGRET) {
                true => choose(other),
                false => regret << CHOICE_BITS | choose(present),
            })
        };
        self.word().fetch_update(Relaxed, Relaxed, next).ok();
    }

    fn word(&self) -> &AtomicU64 {
        &self.0.words()[0]
    }
}

fn choice(word: u64) -> Option<TableId> {
    (word % (1 << CHOICE_BITS)).checked_sub(2).and_then(|it| it.try_into().ok()).map(TableId)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;
    const GROUP: Option<TableId> = Some(TableId(7));

    #[test]
    fn trainers_share_the_first_choice_until_another_has_repaid_the_refill() -> io::Result<()> {
        let name = Some(std::process::id().into());
        let (one, other) = (Favour::open(name)?, Favour::open(name)?);
        one.weigh(&[(None, 10 * MB), (GROUP, 20 * MB)], 100 * MB);
        assert_eq!((other.group(), Favour::open(None)?.group()), (GROUP, None));

        // Neither a slightly better choice changes it, nor one that is better only now and then.
        (0..1000).for_each(|_| other.weigh(&[(None, 21 * MB), (GROUP, 20 * MB)], 100 * MB));
        for at in 0..1000 {
            other.weigh(&[(None, [10, 32][at % 2] * MB), (GROUP, 20 * MB)], 100 * MB);
        }
        assert_eq!(one.group(), GROUP);

        let weigh = |_: &u32| {
            other.weigh(&[(None, 32 * MB), (GROUP, 20 * MB)], 100 * MB);
            one.group() == GROUP
        };
        assert_eq!((0..100).take_while(weigh).count(), 9);
        Ok(())
    }
}
