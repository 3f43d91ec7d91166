//! A large map that remembers which of its keys have been touched, so that a [note](super::Note) need not compare the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use shoal_wire::{Field, Malformed, Wire};

/// It is used and encoded as a [`BTreeMap`]. Only its own methods keep track of the keys: after any other change, all count
/// as touched. So forgetting to use them costs time, and never a change.
#[derive(Debug)]
pub(crate) struct Tracked<K, V> {
    map: BTreeMap<K, V>,
    /// The keys whose values may have changed since [`Self::track`], if they are known.
    touched: Option<BTreeSet<K>>,
}

impl<K: Clone + Ord, V> Tracked<K, V> {
    /// Forgets which keys have been touched. Unless it `is_noted` as it is now, all count as touched until the next call.
    pub fn track(&mut self, is_noted: bool) {
        self.touched = is_noted.then(BTreeSet::new);
    }

    pub fn touched(&self) -> Option<&BTreeSet<K>> {
        self.touched.as_ref()
    }

    /// The value of a key, which is the default if it had none.
    pub fn value_mut(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.touch(&key);
        self.map.entry(key).or_default()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.touch(&key);
        self.map.insert(key, value)
    }

    /// Removes the first entry if its key is no greater than `last`, and returns its value.
    pub fn pop_through(&mut self, last: &K) -> Option<V> {
        let (key, value) = self.map.first_entry().filter(|it| it.key() <= last)?.remove_entry();
        self.touch(&key);
        Some(value)
    }

    fn touch(&mut self, key: &K) {
        self.touched.iter_mut().for_each(|all| _ = all.insert(key.clone()));
    }
}

impl<K, V> From<BTreeMap<K, V>> for Tracked<K, V> {
    fn from(map: BTreeMap<K, V>) -> Self {
        Self { map, touched: None }
    }
}

impl<K: Ord, V> FromIterator<(K, V)> for Tracked<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        BTreeMap::from_iter(entries).into()
    }
}

impl<K, V> Default for Tracked<K, V> {
    fn default() -> Self {
        BTreeMap::new().into()
    }
}

/// A clone may be put where another map was, so all its keys count as touched.
impl<K: Clone, V: Clone> Clone for Tracked<K, V> {
    fn clone(&self) -> Self {
        self.map.clone().into()
    }
}

impl<K: PartialEq, V: PartialEq> PartialEq for Tracked<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.map == other.map
    }
}

impl<K, V> Deref for Tracked<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.map
    }
}

impl<K, V> DerefMut for Tracked<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.touched = None;
        &mut self.map
    }
}

impl<K: Wire + Ord, V: Wire> Wire for Tracked<K, V> {
    fn put(&self, out: &mut Vec<u8>) {
        self.map.put(out);
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        BTreeMap::take(bytes).map(Self::from)
    }

    fn put_field(&self, tag: u32, out: &mut Vec<u8>) {
        self.map.put_field(tag, out);
    }

    fn merge_field(so_far: &mut Option<Self>, field: Field<'_>) -> Result<(), Malformed> {
        let mut map = so_far.take().map(|it| it.map);
        BTreeMap::merge_field(&mut map, field)?;
        *so_far = map.map(Self::from);
        Ok(())
    }
}
