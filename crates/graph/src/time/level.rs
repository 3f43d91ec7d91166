//! One immutable, sorted part of the [index](super::index) of what waits for the clock.

use std::ops::Range;

use crate::Time;

/// A bucket has about this many pointers.
const BUCKET_POINTERS: usize = 2;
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

/// A number that no other slot has. Busy nodes have neighboring slots, and this spreads them over the buckets.
#[inline(always)]
pub(crate) fn key_of(slot: u32) -> u32 {
    slot.wrapping_mul(0x9E37_79B9)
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
    pub earliest: Time,
    pub latest: Time,
}

impl Level {
    /// The memory that each pointer takes, with its share of the buckets.
    pub const POINTER_BYTES: u64 =
        (size_of::<Pointer>() + size_of::<Bucket>() / BUCKET_POINTERS) as u64;

    /// Takes pointers that are in order. It is `None` if there are none.
    pub fn new(pointers: Vec<Pointer>) -> Option<Self> {
        let (mut earliest, mut latest) = (pointers.first()?.time, Time::MIN);
        let count = pointers.len().div_ceil(BUCKET_POINTERS);
        let (mut buckets, mut zones) = (vec![Bucket::default(); count + 1], Vec::new());
        for (first, zone) in (0..).step_by(ZONE_POINTERS).zip(pointers.chunks(ZONE_POINTERS)) {
            let mut runs = [u32::MAX, 0];
            for (end, &Pointer { key, time, run, .. }) in (first + 1..).zip(zone) {
                let (bucket, bit) = place(key, count);
                buckets[bucket] = Bucket { end, filter: buckets[bucket].filter | bit };
                (earliest, latest) = (earliest.min(time), latest.max(time));
                runs = cover(runs, [run; 2]);
            }
            zones.push(runs);
        }
        let mut end = 0;
        for bucket in &mut buckets {
            end = bucket.end.max(end);
            bucket.end = end;
        }
        let runs = zones.iter().copied().reduce(cover)?;
        let (pointers, buckets, zones) = (pointers.into(), buckets.into(), zones.into());
        Some(Self { pointers, buckets, zones, runs, earliest, latest })
    }

    /// The bucket of a key. This does not read it.
    #[inline(always)]
    pub fn bucket(&self, key: u32) -> &Bucket {
        &self.buckets[place(key, self.buckets.len() - 1).0]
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

/// Puts together two series of pointers that are each in order. It is quickest if `new` is much the shorter.
pub(super) fn merge(mut old: &[Pointer], new: &[Pointer]) -> Vec<Pointer> {
    let mut all = Vec::with_capacity(old.len() + new.len());
    for pointer in new {
        let before;
        (before, old) = old.split_at(old.iter().take_while(|&it| it < pointer).count());
        all.extend_from_slice(before);
        all.push(*pointer);
    }
    all.extend_from_slice(old);
    all
}
