//! One immutable, sorted part of the [index](super::index) of what waits for the clock.

use std::hint::select_unpredictable;
use std::num::NonZero;
use std::ops::Range;

use crate::Time;
use crate::machine::{Subset, prefetch_all};

/// A bucket has about this many pointers.
const BUCKET_POINTERS: usize = 2;
/// Up to so many are gone through one by one, and not searched.
pub(crate) const FEW_POINTERS: usize = 32;
/// So many consecutive pointers share a note of which runs they are of.
const ZONE_POINTERS: usize = 256;

/// Says where a waiting item is. The order of a slot's pointers is that in which its items take effect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(C, packed(4))]
pub(crate) struct Pointer {
    /// The [`key_of`] its slot.
    pub key: u32,
    pub time: Time,
    /// The number of its run, and its place in that.
    pub run: u32,
    pub at: u32,
}

impl Pointer {
    /// A number that puts it in order among the pointers of other runs, or with other times.
    #[inline(always)]
    fn rank(&self) -> u128 {
        u128::from(self.key) << 96
            | u128::from((self.time ^ Time::MIN) as u64) << 32
            | u128::from(self.run)
    }
}

/// A number that no other slot has. Busy nodes have neighboring slots, and this spreads them over the buckets.
#[inline(always)]
pub(crate) fn key_of(slot: u32) -> u32 {
    slot.wrapping_mul(0x9E37_79B9)
}

/// The inverse of [`key_of`].
fn slot_of(key: u32) -> u32 {
    key.wrapping_mul(0x144C_BC89)
}

/// One of the equal ranges into which a level divides the keys.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Bucket {
    /// Where its pointers end.
    end: u32,
    /// A bit for each 32nd of the range, which is set if a pointer has a key there.
    filter: u32,
}

#[derive(PartialEq)]
pub(crate) struct Level {
    /// In order. There is at least one.
    pub pointers: Box<[Pointer]>,
    /// The first is empty, and belongs to no key.
    buckets: Box<[Bucket]>,
    /// The first and the last run of each zone.
    zones: Box<[[u32; 2]]>,
    /// The same for all pointers.
    pub runs: [u32; 2],
    pub latest: Time,
    pub least_slot: u32,
}

impl Level {
    /// The memory that each pointer takes, with its share of the buckets.
    pub const POINTER_BYTES: u64 =
        (size_of::<Pointer>() + size_of::<Bucket>() / BUCKET_POINTERS) as u64;

    /// Takes pointers that are in order. It is `None` if there are none.
    pub fn new(pointers: Vec<Pointer>) -> Option<Self> {
        let count = NonZero::new(pointers.len())?.get().div_ceil(BUCKET_POINTERS);
        let (mut buckets, mut zones) = (vec![Bucket::default(); count + 1], Vec::new());
        let (mut latest, mut last, mut filter) = (Time::MIN, 0, 0);
        for (first, zone) in (0..).step_by(ZONE_POINTERS).zip(pointers.chunks(ZONE_POINTERS)) {
            let mut runs = [u32::MAX, 0];
            for (end, &Pointer { key, time, run, .. }) in (first + 1..).zip(zone) {
                let (bucket, bit) = place(key, count);
                filter = select_unpredictable(bucket == last, filter, 0) | bit;
                (buckets[bucket], last) = (Bucket { end, filter }, bucket);
                (latest, runs) = (latest.max(time), cover(runs, [run; 2]));
            }
            zones.push(runs);
        }
        let mut end = 0;
        for bucket in &mut buckets {
            end = bucket.end.max(end);
            bucket.end = end;
        }
        let runs = zones.iter().copied().reduce(cover)?;
        let least_slot = pointers.iter().map(|it| slot_of(it.key)).min()?;
        let (pointers, buckets, zones) = (pointers.into(), buckets.into(), zones.into());
        Some(Self { pointers, buckets, zones, runs, latest, least_slot })
    }

    /// The places of those of up to `N` keys that it may have. It brings their pointers into the cache.
    #[inline(always)]
    pub fn fetch<const N: usize>(&self, keys: &[u32]) -> Subset<N> {
        let (mut are_here, mut here) = ([false; N], Subset::default());
        // This loop is short enough for its cache misses to overlap.
        are_here.iter_mut().zip(keys).for_each(|(is_here, &key)| *is_here = self.may_have(key));
        (0..keys.len()).for_each(|at| here.add_if(are_here[at], at));
        prefetch_all(here.iter(), |at, fetch| {
            let near = self.near(keys[at]);
            fetch.add(Some(&self.pointers[near.start].key));
            fetch.add(Some(&self.pointers[near.start.midpoint(near.end)].key));
            fetch.add(Some(&self.pointers[near.end - 1].at));
        });
        here
    }

    /// Whether it may have a key. It says so of about one in sixteen that it does not have.
    #[inline(always)]
    pub fn may_have(&self, key: u32) -> bool {
        let (bucket, bit) = place(key, self.buckets.len() - 1);
        self.buckets[bucket].filter & bit != 0
    }

    /// The places of the pointers in a key's bucket.
    #[inline(always)]
    pub fn near(&self, key: u32) -> Range<usize> {
        let bucket = place(key, self.buckets.len() - 1).0;
        self.buckets[bucket - 1].end as usize..self.buckets[bucket].end as usize
    }

    /// The places of a key's pointers that are later than `clock`, and not later than `until`.
    #[inline]
    pub fn find(&self, key: u32, clock: Time, until: Time) -> Range<usize> {
        let near = self.near(key);
        let count_by = |time| {
            self.pointers[near.clone()].partition_point(|it| (it.key, it.time) <= (key, time))
        };
        near.start + count_by(clock)..near.start + count_by(until.max(clock))
    }

    /// The last of a key's pointers that are later than `clock`, and are of the first `runs` runs.
    #[inline(always)]
    pub fn last(&self, key: u32, clock: Time, runs: u32) -> Option<Pointer> {
        let near = self.near(key);
        let places =
            if near.len() > FEW_POINTERS { self.find(key, clock, Time::MAX) } else { near };
        let is_wanted = |it: &Pointer| (it.key == key) & ({ it.time } > clock) & (it.run < runs);
        self.pointers[places].iter().copied().rfind(is_wanted)
    }

    /// Passes on those of some `places` whose pointers are of the first `runs` runs, in order.
    pub fn select(&self, mut places: Range<usize>, runs: u32, mut each: impl FnMut(Range<usize>)) {
        if self.runs[1] < runs {
            return each(places);
        }
        while !places.is_empty() {
            let zone = places.start / ZONE_POINTERS;
            let some = places.start..places.end.min((zone + 1) * ZONE_POINTERS);
            places.start = some.end;
            match self.zones[zone] {
                [_, last] if last < runs => each(some),
                [first, _] if first >= runs => {}
                _ => {
                    some.filter(|&at| self.pointers[at].run < runs).for_each(|at| each(at..at + 1))
                }
            }
        }
    }

    /// Its pointers and some `new` ones, which must be in order too.
    pub fn merged_with(&self, mut new: &[Pointer]) -> Vec<Pointer> {
        let (mut old, mut all) =
            (&*self.pointers, Vec::with_capacity(self.pointers.len() + new.len()));
        // Neither can run out within so many steps. A branch on which comes next would often be mispredicted.
        while let steps @ 1.. = old.len().min(new.len()) {
            let (mut from_old, mut from_new) = (0, 0);
            all.extend((0..steps).map(|_| {
                let is_old = old[from_old].rank() < new[from_new].rank();
                let next = select_unpredictable(is_old, &old[from_old], &new[from_new]);
                (from_old, from_new) =
                    (from_old + usize::from(is_old), from_new + usize::from(!is_old));
                *next
            }));
            (old, new) = (&old[from_old..], &new[from_new..]);
        }
        all.extend_from_slice(if old.is_empty() { new } else { old });
        all
    }

    /// Whether its pointers are in order, and all else agrees with them.
    pub fn is_consistent(&self) -> bool {
        self.pointers.is_sorted() && Self::new(self.pointers.to_vec()).as_ref() == Some(self)
    }
}

/// The number of a key's bucket among so many, counted from 1, and its bit in that bucket's filter.
#[inline(always)]
fn place(key: u32, buckets: usize) -> (usize, u32) {
    let scaled = u64::from(key) * buckets as u64;
    ((scaled >> 32) as usize + 1, 1 << (scaled as u32 >> 27))
}

fn cover(a: [u32; 2], b: [u32; 2]) -> [u32; 2] {
    [a[0].min(b[0]), a[1].max(b[1])]
}

/// Removes the pointers that are not later than `clock`, and returns them.
pub(super) fn take_reached(all: &mut Vec<Pointer>, clock: Time) -> Vec<Pointer> {
    let count = all.iter().filter(|it| { it.time } <= clock).count();
    // Each is written to both, since a branch would often be mispredicted.
    let (mut reached, mut taken) = (vec![Pointer::default(); count + 1], 0);
    for at in 0..if count == 0 { 0 } else { all.len() } {
        let pointer = all[at];
        (reached[taken], all[at - taken]) = (pointer, pointer);
        taken += usize::from({ pointer.time } <= clock);
    }
    all.truncate(all.len() - count);
    reached.truncate(count);
    reached
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_knows_its_least_slot() {
        let mut pointers = [u32::MAX, 70_001, 9_000_000]
            .map(|slot| Pointer { key: key_of(slot), ..Pointer::default() });
        pointers.sort_unstable();
        assert_eq!(Level::new(pointers.into()).unwrap().least_slot, 70_001);
    }
}
