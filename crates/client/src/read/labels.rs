//! Numbering a batch's nodes in order of first appearance.
//!
//! One table for a whole batch would take megabytes, and with every core busy each look-up would go to
//! memory. So a hop's neighbors are first dealt to their partitions. Each partition's are then looked up
//! by themselves, in a table that stays in the core's cache. A last pass goes through the neighbors in
//! their order and gives out the labels. This also leaves the nodes dealt, as the request for rows needs.
//!
//! Whether a neighbor is new is as good as random, so no pass branches on it.

use std::hint::select_unpredictable;

use foldhash::HashMap;
use prefetch_index::prefetch_index;
use shoal_memory::fetch_ahead;
use shoal_types::{Handle, Owners, PartitionId};
use wide::u32x8;

use super::pieces::Pieces;

/// How many nodes ahead the table is prefetched.
const AHEAD: usize = 16;
const WAYS: usize = 8;
/// If every neighbor were new, buckets would hold this many on average.
const MAX_LOAD: usize = 5;
/// Stands for a row that does not fit in 32 bits, and for an id that has not been located.
const WIDE: u32 = u32::MAX;
const UNLABELLED: u32 = u32::MAX;

/// One cache line, all of whose keys are compared at once. A key is a row plus one, and zero is none.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    keys: [u32; WAYS],
    /// Where each key's node stands in its partition's piece.
    positions: [u32; WAYS],
}

/// The nodes of a batch so far.
#[derive(Default)]
pub struct Labels {
    /// By partition, each node and its label, in the order of the labels.
    pub pieces: Pieces,
    count: usize,
    /// By partition, the rows that have been added and not yet labelled.
    added: Vec<Vec<u32>>,
    /// The handles that [`WIDE`] stands for there.
    added_wide: Vec<Vec<Handle>>,
    table: Vec<Bucket>,
    /// Where each wide node stands in its piece.
    wide_positions: HashMap<Handle, u32>,
}

impl Labels {
    pub fn clear(&mut self, partitions: u32) {
        self.pieces.deal(partitions, []);
        self.added.resize_with(partitions as usize, Vec::new);
        self.added.iter_mut().for_each(Vec::clear);
        self.added_wide.clear();
        self.added_wide.resize_with(partitions as usize, Vec::new);
        self.wide_positions.clear();
        self.count = 0;
    }

    /// How many nodes have a label.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Takes the next `nodes`, and appends to `labels` what [`Labels::finish`] will turn into theirs.
    pub fn add(&mut self, nodes: &[Handle], labels: &mut Vec<u32>) {
        let (owners, added) = (Owners::new(self.added.len() as u32), &mut self.added[..]);
        labels.extend(nodes.iter().map(|&node| {
            let (partition, row) = split(owners, node);
            if row == WIDE {
                self.added_wide[partition.index()].push(node);
            }
            let rows = &mut added[partition.index()];
            fetch_ahead(rows, rows.len());
            rows.push(row);
            partition.0
        }));
    }

    /// Labels the nodes that were added, giving the next label to each that has none. `labels` is all
    /// that [`Labels::add`] has appended since the last call.
    pub fn finish(&mut self, labels: &mut [u32]) {
        (0..self.added.len() as u32)
            .for_each(|partition| self.find_positions(PartitionId(partition)));
        let streams = self.added.iter().zip(&mut self.pieces.places);
        let mut streams: Vec<_> =
            streams.map(|(added, places)| (&added[..], &mut places[..])).collect();
        let mut count = self.count as u32;
        for at in 0..labels.len() {
            fetch_ahead(labels, at);
            let (positions, places) = &mut streams[labels[at] as usize];
            if let Some(&later) = positions.get(AHEAD) {
                fetch_ahead(positions, 0);
                prefetch_index(&**places, later as usize);
            }
            let position =
                *positions.split_off_first().expect("each node was added to its partition");
            let label = places[position as usize].min(count);
            (places[position as usize], labels[at]) = (label, label);
            count += u32::from(label == count);
        }
        self.count = count as usize;
        self.added.iter_mut().for_each(Vec::clear);
    }

    /// Extends `nodes`, which is by label, with those that have been labelled since it was last extended.
    pub fn list(&self, nodes: &mut Vec<Handle>) {
        let known = nodes.len();
        nodes.resize(self.count, Handle::default());
        for (piece, places) in self.pieces.nodes.iter().zip(&self.pieces.places) {
            let new =
                piece.iter().zip(places).rev().take_while(|(_, place)| **place as usize >= known);
            new.for_each(|(&node, &place)| nodes[place as usize] = node);
        }
    }

    /// Replaces each of a partition's added rows by its position in the piece, which new nodes join.
    fn find_positions(&mut self, partition: PartitionId) {
        let owners = Owners::new(self.added.len() as u32);
        let (rows, piece) =
            (&mut self.added[partition.index()][..], &mut self.pieces.nodes[partition.index()]);
        if rows.is_empty() {
            return;
        }
        self.table.clear();
        self.table.resize((piece.len() + rows.len()).div_ceil(MAX_LOAD), Bucket::default());
        let table = &mut self.table[..];
        for (position, &node) in (0..).zip(&*piece) {
            match split(owners, node).1 {
                WIDE => {}
                row => drop(find_or_put(table, row, position)),
            }
        }

        let mut wide = self.added_wide[partition.index()].drain(..);
        // The piece grows a block at a time, so that no more of it is touched than it comes to need.
        let mut new = [Handle::default(); 256];
        for first in (0..rows.len()).step_by(new.len()) {
            let (known, mut count) = (piece.len() as u32, 0);
            for at in first..rows.len().min(first + new.len()) {
                fetch_ahead(rows, at);
                if let Some(&later) = rows.get(at + AHEAD) {
                    prefetch_index(&*table, home(table, later));
                }
                let (next, mut node) = (known + count, owners.handle(partition, rows[at].into()));
                rows[at] = match rows[at] {
                    WIDE => {
                        node = wide.next().expect("each wide node was kept");
                        *self.wide_positions.entry(node).or_insert(next)
                    }
                    row => find_or_put(table, row, next),
                };
                new[count as usize] = node;
                count += u32::from(rows[at] == next);
            }
            piece.extend_from_slice(&new[..count as usize]);
        }
        self.pieces.places[partition.index()].resize(piece.len(), UNLABELLED);
    }
}

/// A node's partition, and its row or [`WIDE`].
#[inline(always)]
fn split(owners: Owners, node: Handle) -> (PartitionId, u32) {
    if node > Handle::MAX {
        return (owners.of(node), WIDE);
    }
    let (partition, row) = owners.place(node);
    (partition, row.min(WIDE.into()) as u32)
}

#[inline(always)]
fn home(table: &[Bucket], row: u32) -> usize {
    ((u64::from(row.wrapping_mul(0x9e37_79b9)) * table.len() as u64) >> u32::BITS) as usize
}

#[inline(always)]
fn find_or_put(table: &mut [Bucket], row: u32, new_position: u32) -> u32 {
    let (key, mut at) = (row + 1, home(table, row));
    loop {
        let Bucket { keys, positions } = &mut table[at];
        let held = u32x8::new(*keys);
        let fits = (held.simd_eq(u32x8::splat(key)) | held.simd_eq(u32x8::splat(0))).to_bitmask();
        if fits != 0 {
            let way = fits.trailing_zeros() as usize % WAYS;
            positions[way] = select_unpredictable(keys[way] == 0, new_position, positions[way]);
            keys[way] = key;
            return positions[way];
        }
        at = (at + 1) % table.len();
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::NodeId;

    use super::*;

    #[test]
    fn labels_follow_first_appearance_for_any_kind_of_handle() {
        let (mut random, mut labels) = (fastrand::Rng::with_seed(1), Labels::default());
        for partitions in [1, 3, 64] {
            labels.clear(partitions);
            let (mut expected, mut listed) = (Vec::new(), Vec::new());
            for hop in [10, 0, 700, 3000] {
                let node = |_| match random.u8(..20) {
                    0 => Handle::unlocated(NodeId(random.i64(0..50))),
                    1 => Handle(Handle::MAX.0 - random.u64(..50)),
                    2 => Handle(u64::from(WIDE) * u64::from(partitions) - 25 + random.u64(..50)),
                    _ => Handle(random.u64(..2000)),
                };
                let (nodes, mut got): (Vec<_>, _) = ((0..hop).map(node).collect(), Vec::new());
                nodes.chunks(100).for_each(|nodes| labels.add(nodes, &mut got));
                labels.finish(&mut got);
                labels.list(&mut listed);
                for (node, label) in nodes.into_iter().zip(got) {
                    expected.extend((!expected.contains(&node)).then_some(node));
                    assert_eq!(expected[label as usize], node);
                }
                assert_eq!(listed, expected);
            }
        }
    }
}
