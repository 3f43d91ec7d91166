//! A stripe's neighbors in memory, each with its time beside it if the graph has times.
//!
//! Reading a sampled entry costs a cache miss, and reading its time from a separate array would cost a
//! second one. So the files of neighbors and of times are interleaved as they are loaded. A time is
//! kept as its distance from the stripe's earliest, in as few bytes as the latest needs. An entry with
//! a time takes at least eight bytes, so that its neighbor can be read from its first eight and its
//! time from its last eight. Its id and attributes follow, if they are [few](are_inline).

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::array::{Entry, EntryArray, Packing, WORD_BYTES, are_inline};
use super::stripe::data_bytes;
use super::weights::{self, Column, Sum};
use crate::disk::loaded::Loaded;
use crate::{Schema, StoreError, Time};

pub(crate) struct Entries {
    memory: Arc<Loaded>,
    /// What has their ids and attributes, and the sums of their weights. It may be the same memory.
    values: Arc<Loaded>,
    value_bytes: usize,
    pub array: EntryArray,
    /// The latest of their times.
    pub latest: Option<Time>,
}

/// The bytes that an entry takes among others with times from `earliest` to `latest`.
fn timed_stride(width: usize, earliest: Time, latest: Time) -> usize {
    let time_bytes = (latest.abs_diff(earliest) | 1).ilog2() as usize / 8 + 1;
    WORD_BYTES.max(width + time_bytes)
}

/// Stores each neighbor with its time's distance from the `earliest`. Each store may reach into what follows, which is
/// written after it.
fn interleave(
    padded: &mut [u8],
    (neighbors, width): (Loaded, usize),
    (times, earliest): (Loaded, Time),
    stride: usize,
) {
    for (at, time) in times.numbers().iter().map(|it| Time::from_le_bytes(*it)).enumerate() {
        let entry = &mut padded[at * stride..][..2 * WORD_BYTES];
        entry[..WORD_BYTES].copy_from_slice(&neighbors.word_at(at * width).to_le_bytes());
        entry[width..][..WORD_BYTES].copy_from_slice(&time.abs_diff(earliest).to_le_bytes());
    }
}

/// Copies values of so many `bytes` to the start of each `stride`.
fn spread(to: &mut [u8], stride: usize, values: &[u8], bytes: usize) {
    let pairs = to.chunks_mut(stride).zip(values.chunks_exact(bytes.max(1)));
    match bytes {
        WORD_BYTES => pairs.for_each(|(to, it)| to[..WORD_BYTES].copy_from_slice(it)),
        _ => pairs.for_each(|(to, it)| to[..bytes].copy_from_slice(it)),
    }
}

#[inline(always)]
fn weights_in<'a>(values: &'a [u8], packing: &Packing, offset: usize) -> Column<'a> {
    let bytes = values.get(usize::from(packing.first_value) + offset..).unwrap_or_default();
    Column::plain(bytes, packing.value_stride)
}

impl Entries {
    /// Takes a column of neighbors of `width` bytes each, and one that is empty or has a time for each. `load_values` gives
    /// one with the id and attributes of each, and is called once the other two have been freed.
    pub fn new(
        (neighbors, width): (Loaded, usize),
        times: Loaded,
        load_values: impl FnOnce() -> Result<Loaded, StoreError>,
        (schema, dir): (&Schema, &Path),
    ) -> Result<Self, StoreError> {
        let (count, value_bytes) = (neighbors.bytes().len() / width, data_bytes(schema));
        let mut packing = Packing { value_stride: value_bytes, ..Packing::plain(width) };
        let all = || times.numbers().iter().map(|time| Time::from_le_bytes(*time));
        let span = all().map(|it| (it, it)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let (memory, values) = match span {
            None => (neighbors, Some(load_values()?)),
            Some((earliest, latest)) => {
                let (end, is_inline) = (timed_stride(width, earliest, latest), are_inline(schema));
                packing.stride = end + if is_inline { value_bytes } else { 0 };
                (packing.time_word, packing.origin) = ((end - WORD_BYTES) as u8, earliest);
                packing.time_shift = 8 * (WORD_BYTES - (end - width)) as u32;
                let (stride, mut values) = (packing.stride, Ok(None));
                let memory = Loaded::filled(count * stride, |padded| {
                    interleave(padded, (neighbors, width), (times, earliest), stride);
                    values = load_values().map(Some);
                    if is_inline && let Ok(Some(own)) = &values {
                        spread(&mut padded[end..], stride, own.bytes(), value_bytes);
                        (packing.first_value, packing.value_stride) = (end as u8, stride);
                        values = Ok(None);
                    }
                });
                (memory.map_err(StoreError::at(dir))?, values?)
            }
        };
        let share = |values: Loaded| {
            let Some(offset) = weights::offset(schema) else { return Ok(Arc::new(values)) };
            let summed = values.with_sums(count as u64, |it| weights_in(it, &packing, offset));
            summed.map(Arc::new).map_err(StoreError::at(dir))
        };
        let (memory, values) = match values {
            Some(values) => (Arc::new(memory), share(values)?),
            None => share(memory).map(|both| (both.clone(), both))?,
        };
        let array = EntryArray::new(&memory, &values, packing, span.unwrap_or((0, Time::MIN)));
        Ok(Self { memory, values, value_bytes, array, latest: span.map(|it| it.1) })
    }

    /// The memory of their ids and attributes, unless it is their own.
    fn other_memory(&self) -> Option<&Loaded> {
        (!Arc::ptr_eq(&self.memory, &self.values)).then_some(&self.values)
    }

    /// The id and attributes of the entry at a position.
    #[inline(always)]
    pub fn values(&self, position: u64) -> &[u8] {
        &self.array.values(position)[..self.value_bytes]
    }

    /// Those of a run of entries, in as few pieces as possible.
    pub fn all_values(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = &[u8]> {
        let is_joined = self.value_bytes == 0 || self.other_memory().is_some();
        let each = if is_joined { (end - start).max(1) as usize } else { 1 };
        (start..end).step_by(each).map(move |at| &self.array.values(at)[..each * self.value_bytes])
    }

    /// The weights that they have at this `offset` among their ids and attributes, and the sums of those.
    #[inline(always)]
    pub fn weights(&self, offset: usize) -> (Column<'_>, &[Sum]) {
        (weights_in(self.values.bytes(), &self.array.packing, offset), self.values.sums())
    }

    /// The bytes from one entry to the next.
    #[inline(always)]
    pub fn stride(&self) -> usize {
        self.array.packing.stride
    }

    /// The most that a neighbor and its time can take, in a graph with times, once entries up to `clock` have been added.
    pub fn stride_until(&self, clock: Time, width: usize) -> usize {
        match self.latest {
            Some(latest) => timed_stride(width, self.array.packing.origin, latest.max(clock)),
            None => timed_stride(width, Time::MIN, Time::MAX),
        }
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        (self.memory.bytes().len() / self.stride()) as u64
    }

    /// Whether they are unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.memory.is_intact() && self.other_memory().is_none_or(Loaded::is_intact)
    }

    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        self.memory.memory_bytes() + self.other_memory().map_or(0, Loaded::memory_bytes)
    }

    /// The entry at a position. The position just after the last entry may be given too.
    #[inline(always)]
    pub fn at(&self, position: u64) -> Entry<'_> {
        self.array.entry(position as usize * self.stride())
    }

    /// The bytes of a run of entries, if they can be copied as they are into a file whose neighbors
    /// have this width.
    #[inline]
    pub fn as_in_file(&self, positions: Range<u64>, width: usize) -> Option<&[u8]> {
        let bytes = positions.start as usize * width..positions.end as usize * width;
        (self.latest.is_none() && self.stride() == width).then(|| &self.memory.bytes()[bytes])
    }

    /// Entries with these neighbors and times, and with so many attributes, which are made from the times.
    #[cfg(test)]
    pub(crate) fn of(entries: &[(u64, Time)], width: usize, attr_dim: u32) -> Self {
        let column = |bytes: Vec<u8>| {
            Loaded::filled(bytes.len(), |it| it[..bytes.len()].copy_from_slice(&bytes)).unwrap()
        };
        let neighbors = entries.iter().flat_map(|it| it.0.to_le_bytes().into_iter().take(width));
        let times = entries.iter().flat_map(|it| it.1.to_le_bytes());
        let values = entries.iter().flat_map(|it| tests::values_of(it.1, attr_dim));
        let mut schema = Schema::plain(crate::GraphId(1), 1, 0, crate::Dtype::Float32);
        schema.timed = Some(crate::Timed::default());
        let schema = schema.with_relation(|it| it.attributes = crate::ColumnSet::unnamed(attr_dim));
        let (neighbors, values) = (column(neighbors.collect()), column(values.collect()));
        Self::new(
            (neighbors, width),
            column(times.collect()),
            || Ok(values),
            (&schema, "".as_ref()),
        )
        .unwrap()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn values_of(time: Time, attr_dim: u32) -> impl Iterator<Item = u8> {
        (!time).to_le_bytes().into_iter().cycle().take(4 * attr_dim as usize)
    }

    proptest! {
        #[test]
        fn entries_come_back_at_any_width_and_any_range_of_times(
            entries in prop::collection::vec(any::<(u64, Time)>(), 0..40),
            width in 1..=8usize,
            shift in 0..64,
            attr_dim in 0..7u32,
        ) {
            let narrowed = |&(neighbor, time): &(u64, Time)| (neighbor >> (64 - 8 * width), time >> shift);
            let entries = Vec::from_iter(entries.iter().map(narrowed));
            let (packed, all) = (Entries::of(&entries, width, attr_dim), 0..entries.len() as u64);
            let values = Vec::from_iter(entries.iter().flat_map(|it| values_of(it.1, attr_dim)));
            prop_assert_eq!(&Vec::from_iter(packed.all_values(all.clone())).concat(), &values);
            prop_assert_eq!(&Vec::from_iter(all.clone().map(|at| packed.values(at))).concat(), &values);
            prop_assert!(packed.is_intact() && packed.count() == all.end);
            let read = all.map(|at| packed.at(at));
            prop_assert_eq!(Vec::from_iter(read.map(|it| (it.neighbor().0, it.time()))), entries);
        }
    }
}
