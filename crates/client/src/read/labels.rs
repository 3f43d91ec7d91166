//! Numbering a batch's nodes in order of first appearance.
//!
//! Whether a neighbor is new is as good as random, so the table is made to be used without a branch: a
//! bucket is one cache line, all of whose keys are compared at once.

use std::hint::select_unpredictable;
use std::sync::Arc;

use foldhash::HashMap;
use prefetch_index::prefetch_index;
use shoal_memory::fetch_ahead;
use shoal_protocol::Error;
use shoal_types::Handle;
use wide::u32x8;

use crate::Buffer;
use crate::buffer::{Pool, Writers};

/// How many nodes ahead the table is prefetched.
const AHEAD: usize = 64;
const WAYS: usize = 8;
/// If every neighbor were new, buckets would hold this many on average.
const MAX_LOAD: usize = 6;
/// Once a batch has reached the last one's size divided by this, it is assumed to be as large.
const LIKE_THE_LAST: usize = 8;

/// A bucket's keys, filled from the front, and then their labels. A key is an index plus one, and
/// zero means empty.
type Bucket = [[u32; WAYS]; 2];

/// The nodes of a batch so far, and a hash table from each handle to its position among them.
#[derive(Default)]
pub struct Labels {
    /// The first `count` are the batch's. The rest is room.
    nodes: Vec<Handle>,
    count: usize,
    imported: Option<Buffer<Bucket>>,
    written: HashMap<Handle, u32>,
    /// The room that this batch has asked for, and that the last one did.
    reserved: usize,
    last_reserved: usize,
}

impl Labels {
    pub fn clear(&mut self) {
        self.last_reserved = std::mem::take(&mut self.reserved);
        (self.count, self.imported) = (0, None);
        self.written.clear();
    }

    pub fn nodes(&self) -> &[Handle] {
        &self.nodes[..self.count]
    }

    /// Makes room to label this many `more`.
    pub fn reserve(&mut self, more: usize, pool: &Arc<Pool>) -> Result<(), Error> {
        let mut room = self.count + more + 1;
        self.reserved = self.reserved.max(room);
        if self.nodes.len() < room {
            self.nodes.resize(room, Handle::default());
        }
        if self.imported.as_ref().is_some_and(|table| room <= MAX_LOAD * table.len()) {
            return Ok(());
        }
        // Growing means putting every node in again.
        if LIKE_THE_LAST * room >= self.last_reserved {
            room = room.max(self.last_reserved + self.last_reserved / 16);
        }
        let table = self.imported.insert(pool.take(room.div_ceil(MAX_LOAD), Writers::Client)?);
        let table = &mut **table;
        table.fill(Bucket::default());
        for (at, node) in self.nodes[..self.count].iter().enumerate() {
            prefetch(table, self.nodes.get(at + AHEAD));
            if let Some(index) = node.index() {
                find_or_put(table, index, at as u32);
            }
        }
        Ok(())
    }

    /// Appends the label of each of `nodes`, giving the next one to each that has none.
    pub fn label(&mut self, nodes: &[Handle], labels: &mut Vec<u32>) {
        let table = &mut **self.imported.as_mut().expect("room was reserved");
        let (known, mut count, start) = (&mut self.nodes[..], self.count, labels.len());
        nodes.iter().take(AHEAD).for_each(|node| prefetch(table, Some(node)));
        labels.resize(start + nodes.len(), 0);
        for (at, (&node, label)) in nodes.iter().zip(&mut labels[start..]).enumerate() {
            prefetch(table, nodes.get(at + AHEAD));
            fetch_ahead(known, count);
            *label = match node.index() {
                Some(index) => find_or_put(table, index, count as u32),
                None => *self.written.entry(node).or_insert(count as u32),
            };
            known[count] = node;
            count += usize::from(*label == count as u32);
        }
        self.count = count;
    }
}

#[inline(always)]
fn home(table: &[Bucket], index: u32) -> usize {
    let hash = u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    ((hash * table.len() as u64) >> 32) as usize
}

#[inline(always)]
fn prefetch(table: &[Bucket], node: Option<&Handle>) {
    if let Some(node) = node {
        prefetch_index(table, home(table, node.0 as u32));
    }
}

#[inline(always)]
fn find_or_put(table: &mut [Bucket], index: u32, new_label: u32) -> u32 {
    let (key, mut at) = (index + 1, home(table, index));
    loop {
        let [keys, labels] = &mut table[at];
        let held = u32x8::new(*keys);
        let fits = (held.simd_eq(u32x8::splat(key)) | held.simd_eq(u32x8::splat(0))).to_bitmask();
        if fits != 0 {
            let way = fits.trailing_zeros() as usize % WAYS;
            labels[way] = select_unpredictable(keys[way] == 0, new_label, labels[way]);
            keys[way] = key;
            return labels[way];
        }
        at = (at + 1) % table.len();
    }
}
