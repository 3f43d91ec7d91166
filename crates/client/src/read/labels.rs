//! Numbering a batch's nodes in order of first appearance.

use foldhash::HashMap;
use shoal_graph::Handle;

/// How many nodes ahead the table is prefetched.
const AHEAD: usize = 16;

/// The nodes of a batch so far, and the way from a handle to its place among them.
#[derive(Default)]
pub struct Labels {
    nodes: Vec<Handle>,
    /// Open addressing, a power of two long: an index in the upper half of a slot, and its label
    /// plus one in the lower. Zero is empty.
    imported: Vec<u64>,
    written: HashMap<Handle, u32>,
}

impl Labels {
    pub fn clear(&mut self) {
        self.nodes.clear();
        self.imported.clear();
        self.written.clear();
    }

    pub fn nodes(&self) -> &[Handle] {
        &self.nodes
    }

    /// Appends the label of each of `nodes`, giving the next one to each that has none.
    pub fn label(&mut self, nodes: &[Handle], labels: &mut Vec<u32>) {
        self.reserve(nodes.len());
        labels.extend(nodes.iter().enumerate().map(|(at, &node)| {
            if let Some(ahead) = nodes.get(at + AHEAD) {
                prefetch_index::prefetch_index(&self.imported, self.home(ahead.0 as u32));
            }
            let next = self.nodes.len() as u32;
            let label = match node.index() {
                Some(index) => self.find_or_put(index, next),
                None => *self.written.entry(node).or_insert(next),
            };
            if label == next {
                self.nodes.push(node);
            }
            label
        }));
    }

    /// Makes the table large enough that it is at most two thirds full if all `more` are new.
    fn reserve(&mut self, more: usize) {
        let slots = ((self.nodes.len() + more) * 3 / 2 + 2).next_power_of_two();
        if slots > self.imported.len() {
            self.imported.clear();
            self.imported.resize(slots, 0);
            for label in 0..self.nodes.len() {
                if let Some(index) = self.nodes[label].index() {
                    self.find_or_put(index, label as u32);
                }
            }
        }
    }

    #[inline]
    fn home(&self, index: u32) -> usize {
        let hash = u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (u64::BITS - self.imported.len().trailing_zeros())) as usize
    }

    #[inline]
    fn find_or_put(&mut self, index: u32, label: u32) -> u32 {
        let mut at = self.home(index);
        loop {
            let slot = self.imported[at];
            if slot == 0 {
                self.imported[at] = u64::from(index) << 32 | u64::from(label + 1);
                return label;
            }
            if (slot >> 32) as u32 == index {
                return slot as u32 - 1;
            }
            at = (at + 1) & (self.imported.len() - 1);
        }
    }
}
