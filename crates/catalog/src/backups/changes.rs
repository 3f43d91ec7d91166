//! The difference between two states of a map.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use super::Tracked;

/// The new value of each key that has changed, which is `None` if it was removed. The changes since an empty map
/// are the map itself.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Changes<K, V> {
    values: BTreeMap<K, Option<V>>,
}
shoal_wire::message! { Changes<K, V> where [K: Ord] { 1: values } }

impl<K, V> Default for Changes<K, V> {
    fn default() -> Self {
        Self { values: BTreeMap::new() }
    }
}

impl<K: Clone + Ord, V: Clone + PartialEq> Changes<K, V> {
    /// What has changed between this, which must be a whole map, and the entries `now`, which must be ascending.
    pub fn until(&self, now: impl IntoIterator<Item = (impl Borrow<K>, impl Borrow<V>)>) -> Self {
        let (mut old, mut values) = (self.values.iter().peekable(), BTreeMap::new());
        for (key, value) in now {
            let (key, value) = (key.borrow(), value.borrow());
            while let Some((gone, _)) = old.next_if(|(old, _)| *old < key) {
                values.insert(gone.clone(), None);
            }
            let was = old.next_if(|(old, _)| *old == key).and_then(|(_, was)| was.as_ref());
            if was != Some(value) {
                values.insert(key.clone(), Some(value.clone()));
            }
        }
        values.extend(old.map(|(gone, _)| (gone.clone(), None)));
        Self { values }
    }

    /// The same, by looking only at the keys that have been touched since the two were equal.
    pub fn until_tracked(&self, now: &Tracked<K, V>) -> Self {
        let Some(touched) = now.touched() else { return self.until(now.iter()) };
        let changed = touched.iter().filter(|&key| self.get(key) != now.get(key));
        Self { values: changed.map(|key| (key.clone(), now.get(key).cloned())).collect() }
    }

    /// Adds later changes. A map that `is_whole` need not remember what was removed.
    pub fn add(&mut self, later: Self, is_whole: bool) {
        for (key, value) in later.values {
            if is_whole && value.is_none() {
                self.values.remove(&key);
            } else {
                self.values.insert(key, value);
            }
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.values.get(key)?.as_ref()
    }

    /// Removes the entries of a whole map that are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(&K, &V) -> bool) {
        self.values.retain(|key, value| value.as_ref().is_some_and(|it| is_wanted(key, it)));
    }

    /// The entries of a whole map, ascending.
    pub fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.values.into_iter().filter_map(|(key, value)| Some((key, value?)))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(static COMPARISONS: Cell<usize> = const { Cell::new(0) });

    #[derive(Clone, Debug, Default)]
    struct Counted(u32);

    impl PartialEq for Counted {
        fn eq(&self, other: &Self) -> bool {
            COMPARISONS.set(COMPARISONS.get() + 1);
            self.0 == other.0
        }
    }

    #[test]
    fn only_the_keys_that_were_touched_are_compared_and_no_change_is_missed() {
        let mut map = Tracked::from_iter((0..1000).map(|it| (it, Counted(it))));
        let mut sum = Changes::<u32, Counted>::default().until_tracked(&map);
        for is_bypassed in [false, true] {
            map.track(true);
            map.value_mut(500).0 += 1;
            map.insert(2000, Counted(7));
            map.pop_through(&9).unwrap();
            if is_bypassed {
                map.remove(&600);
            }
            COMPARISONS.set(0);
            let changes = sum.until_tracked(&map);
            assert_eq!(COMPARISONS.get() <= 3, !is_bypassed);
            assert_eq!(changes, sum.until(map.iter()));
            sum.add(changes, true);
        }
    }

    #[test]
    fn changes_lead_from_any_map_to_any_other_also_when_they_are_added_and_encoded() {
        // Each of three keys is absent, zero or one.
        let map = |number: u32| {
            let digits = (0..3).map(|key| (key, number / 3_u32.pow(key) % 3));
            BTreeMap::from_iter(digits.filter(|&(_, digit)| digit < 2))
        };
        let whole = |number| Changes::<u32, u32>::default().until(map(number));
        for [a, b, c] in (0..27 * 27 * 27).map(|it| [it % 27, it / 27 % 27, it / 729]) {
            let (mut sum, mut both) = (whole(a), whole(a).until(map(b)));
            assert_eq!(both.values.is_empty(), a == b);
            both.add(whole(b).until(map(c)), false);
            sum.add(shoal_wire::decode(&shoal_wire::encode(&both)).unwrap(), true);
            assert_eq!(sum, whole(c));
        }
    }
}
