//! A list of numbers for each node, in one array, made by a parallel counting sort.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use prefetch_index::prefetch_index;
use rayon::prelude::*;

/// How many look-ups ahead memory is prefetched.
pub(crate) const AHEAD: usize = 24;
/// Items that one thread turns into entries at a time.
const CHUNK: u64 = 4096;
/// Up to this many entries, one thread sorts a run of lists.
const SORT_ALONE: usize = 1 << 16;

/// One number in one node's list.
pub(crate) struct Entry {
    pub(crate) node: u32,
    pub(crate) value: u32,
}

pub(crate) struct Lists {
    /// Node `n` has `values[bounds[n]..bounds[n + 1]]`.
    bounds: Vec<usize>,
    values: Vec<u32>,
}

impl Lists {
    /// Builds the lists from the entries that `items` give, and sorts each by `key`. Every item is
    /// generated twice, once to count and once to store, so the entries are never held in another form.
    pub(crate) fn new<K: Ord + Copy>(
        nodes: usize,
        items: u64,
        entries_of: impl Fn(u64, &mut Vec<Entry>) + Sync,
        key: impl Fn(u32) -> K + Sync,
    ) -> Self {
        let entries_of =
            |items: Range<u64>, entries: &mut _| items.for_each(|item| entries_of(item, entries));
        Self::of_lengths(&Self::lengths(nodes, items, entries_of), items, entries_of, key)
    }

    /// The first half of [`Lists::new`], which counts each node's entries. Here `entries_of` takes several items.
    pub(crate) fn lengths(
        nodes: usize,
        items: u64,
        entries_of: impl Fn(Range<u64>, &mut Vec<Entry>) + Sync,
    ) -> Vec<usize> {
        let lengths: Vec<AtomicUsize> = (0..nodes).map(|_| AtomicUsize::new(0)).collect();
        each_chunk(items, entries_of, |entries| {
            for (_, length) in prefetched(&lengths, entries, |entry| entry.node as usize) {
                length.fetch_add(1, Relaxed);
            }
        });
        lengths.into_iter().map(AtomicUsize::into_inner).collect()
    }

    /// The second half, which stores the entries and sorts them.
    pub(crate) fn of_lengths<K: Ord + Copy>(
        lengths: &[usize],
        items: u64,
        entries_of: impl Fn(Range<u64>, &mut Vec<Entry>) + Sync,
        key: impl Fn(u32) -> K + Sync,
    ) -> Self {
        // Each node's cursor begins at the start of its list, and moves to the end as the entries are stored.
        let (mut cursors, mut total) = (vec![AtomicUsize::new(0)], 0);
        cursors.extend(lengths.iter().map(|length| {
            total += length;
            AtomicUsize::new(total - length)
        }));
        let values: Vec<AtomicU32> =
            (0..total).into_par_iter().map(|_| AtomicU32::new(0)).collect();
        each_chunk(items, entries_of, |entries| {
            // This takes two loops, because an atomic addition would have to wait for the cache miss of
            // the store before it.
            let places: Vec<usize> = entries
                .iter()
                .map(|entry| cursors[entry.node as usize + 1].fetch_add(1, Relaxed))
                .collect();
            for (entry, place) in entries.iter().zip(places) {
                values[place].store(entry.value, Relaxed);
            }
        });

        let bounds: Vec<usize> = cursors.into_iter().map(AtomicUsize::into_inner).collect();
        let mut values: Vec<u32> = values.into_iter().map(AtomicU32::into_inner).collect();
        sort_each(&bounds, &mut values, &key);
        Self { bounds, values }
    }

    /// Where the lists of these nodes are among [`Lists::values`].
    pub(crate) fn spans<'a>(&'a self, nodes: &'a [u32]) -> impl Iterator<Item = Range<usize>> + 'a {
        let starts = prefetched(&self.bounds, nodes, |&node| node as usize);
        starts.map(|(&node, &start)| start..self.bounds[node as usize + 1])
    }

    /// The parts of those spans that are below `limit`, in lists that ascend by value.
    pub(crate) fn spans_below(&self, nodes: &[u32], limit: u32) -> Vec<Range<usize>> {
        let mut spans: Vec<_> = self.spans(nodes).collect();
        for at in 0..spans.len() {
            if let Some(later) = spans.get(at + AHEAD).filter(|later| !later.is_empty()) {
                prefetch_index(&self.values, later.start);
            }
            let below = self.values[spans[at].clone()].partition_point(|&value| value < limit);
            spans[at].end = spans[at].start + below;
        }
        spans
    }

    /// Prefetches for a loop over lists. `node(n)` is the node that the loop will reach `n` turns from
    /// now.
    #[inline]
    pub(crate) fn prefetch(&self, node: impl Fn(usize) -> Option<u32>) {
        node(AHEAD).inspect(|&node| prefetch_index(&self.bounds, node as usize));
        if let Some(list) = node(AHEAD / 2).map(|node| self.of(node)) {
            (0..4).for_each(|quarter| prefetch_index(list, list.len() * quarter / 4));
        }
    }

    /// One node's list.
    #[inline]
    pub(crate) fn of(&self, node: u32) -> &[u32] {
        &self.values[self.bounds[node as usize]..self.bounds[node as usize + 1]]
    }

    #[inline]
    pub(crate) fn values(&self) -> &[u32] {
        &self.values
    }
}

fn each_chunk(
    items: u64,
    entries_of: impl Fn(Range<u64>, &mut Vec<Entry>) + Sync,
    visit: impl Fn(&[Entry]) + Sync,
) {
    (0..items.div_ceil(CHUNK)).into_par_iter().for_each_init(Vec::new, |entries, chunk| {
        entries.clear();
        entries_of(chunk * CHUNK..items.min((chunk + 1) * CHUNK), entries);
        visit(entries);
    });
}

/// Each of `keys` with its element of `table`, which was prefetched.
pub(crate) fn prefetched<'a, K, T>(
    table: &'a [T],
    keys: &'a [K],
    place: impl Fn(&K) -> usize,
) -> impl Iterator<Item = (&'a K, &'a T)> {
    keys.iter().enumerate().map(move |(at, key)| {
        if let Some(later) = keys.get(at + AHEAD) {
            prefetch_index(table, place(later));
        }
        (key, &table[place(key)])
    })
}

fn sort_each<K: Ord + Copy>(
    bounds: &[usize],
    values: &mut [u32],
    key: &(impl Fn(u32) -> K + Sync),
) {
    let first = bounds[0];
    if values.len() > SORT_ALONE && bounds.len() > 2 {
        let middle = bounds.len() / 2;
        let (left, right) = values.split_at_mut(bounds[middle] - first);
        rayon::join(
            || sort_each(&bounds[..=middle], left, key),
            || sort_each(&bounds[middle..], right, key),
        );
        return;
    }
    let mut keyed: Vec<(K, u32)> = values.iter().map(|&value| (key(value), value)).collect();
    for ends in bounds.windows(2) {
        keyed[ends[0] - first..ends[1] - first].sort_unstable_by_key(|&(key, _)| key);
    }
    for (value, (_, sorted)) in values.iter_mut().zip(keyed) {
        *value = sorted;
    }
}
