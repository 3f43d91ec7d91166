//! A sample of bounded size of the distinct values in a stream.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Keeps the `MOST` values with the least hashes. So it depends neither on the values' order nor on their repeats,
/// and has all of them if they are few.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Distinct<T, const MOST: usize> {
    values: BTreeMap<u64, T>,
    /// No value with a greater hash is kept.
    limit: u64,
}

impl<T, const MOST: usize> Default for Distinct<T, MOST> {
    fn default() -> Self {
        Self { values: BTreeMap::new(), limit: u64::MAX }
    }
}

impl<T, const MOST: usize> Distinct<T, MOST> {
    #[inline]
    pub fn add(&mut self, hash: u64, value: impl FnOnce() -> T) {
        if hash <= self.limit {
            self.values.entry(hash).or_insert_with(value);
            if self.values.len() > MOST {
                self.limit = self.values.pop_last().map_or(0, |it| it.0 - 1);
            }
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.limit = self.limit.min(other.limit);
        self.values.retain(|&hash, _| hash <= self.limit);
        other.values.into_iter().for_each(|(hash, value)| self.add(hash, || value));
    }

    pub fn values(&self) -> impl ExactSizeIterator<Item = &T> {
        self.values.values()
    }

    /// About how many distinct values the stream has had.
    pub fn count(&self) -> u64 {
        (self.values.len() as f64 * u64::MAX as f64 / self.limit as f64) as u64
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::mix;

    use super::*;

    #[test]
    fn a_sample_does_not_depend_on_how_the_stream_is_divided() {
        let of = |values: std::ops::Range<u64>| {
            let mut sample = Distinct::<u64, 256>::default();
            values.clone().chain(values).for_each(|it| sample.add(mix(it), || it));
            sample
        };
        assert_eq!(of(0..200).count(), 200);
        let (whole, mut parts) = (of(0..100_000), of(0..100));
        parts.merge(of(50..70_000));
        parts.merge(of(60_000..100_000));
        assert!(whole.values().eq(parts.values()) && whole.count() == parts.count());
        assert!((80_000..120_000).contains(&whole.count()));
    }
}
