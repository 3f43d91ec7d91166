//! Numbers a batch's nodes of one type in order of first appearance. A node's number is its *label*.

use std::sync::Arc;

use foldhash::HashMap;
use shoal_memory::{fetch_ahead, fetch_following};
use shoal_protocol::Error;
use shoal_types::Handle;

use super::buckets::{Bucket, MAX_LOAD, find_or_put, prefetch};
use super::draws::STRETCH;
use super::edges::Growth;
use crate::Buffer;
use crate::buffer::{Pool, Writers};
use crate::options::Deadline;

/// How many nodes ahead the table is prefetched.
const AHEAD: usize = 64;
/// Once a batch has reached the previous batch's size divided by this, the table grows straight to that
/// size.
const LIKE_THE_LAST: usize = 8;

/// The nodes of a batch so far, and a hash table from each handle to its position among them.
#[derive(Default)]
pub struct Labels {
    /// The first `count` are the batch's. The rest is room.
    nodes: Vec<Handle>,
    count: usize,
    table: Option<Buffer<Bucket>>,
    /// The labels of handles that are too wide for the table. Those are placeholders for seed nodes
    /// that the look-up did not find.
    others: HashMap<Handle, u32>,
    /// The most nodes that this batch has reserved room for, and the same for the batch before it.
    reserved: usize,
    last_reserved: usize,
}

impl Labels {
    /// Starts a batch that has only its seeds, which must be distinct.
    pub fn begin(&mut self, seeds: &[Handle], pool: &Arc<Pool>) -> Result<(), Error> {
        self.last_reserved = std::mem::take(&mut self.reserved);
        (self.count, self.table) = (0, None);
        self.others.clear();
        self.reserve(seeds.len(), pool)?;
        self.label(seeds, &mut vec![0; seeds.len()]);
        Ok(())
    }

    /// Labels what a hop has drawn along one relation, whose neighbors are of this type.
    pub fn grow(
        &mut self,
        Growth { frontier, draws, labels, .. }: &mut Growth,
        pool: &Arc<Pool>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        self.reserve(labels.len(), pool)?;
        let (mut labels, room) = (&mut **labels, &mut [Handle::default(); STRETCH]);
        draws.in_stretches(frontier.clone(), room, |neighbors| {
            self.label(
                neighbors,
                labels.split_off_mut(..neighbors.len()).expect("each has a label"),
            );
            deadline.check()
        })
    }

    /// The batch's nodes, by label.
    pub fn nodes(&self) -> &[Handle] {
        &self.nodes[..self.count]
    }

    /// Makes room to label this many `more`.
    fn reserve(&mut self, more: usize, pool: &Arc<Pool>) -> Result<(), Error> {
        let mut room = self.count + more + 1;
        self.reserved = self.reserved.max(room);
        if self.nodes.len() < room {
            self.nodes.resize(room, Handle::default());
        }
        if self.table.as_ref().is_some_and(|table| room <= MAX_LOAD * table.len()) {
            return Ok(());
        }
        // Growing means inserting every node again, so go straight to the last batch's size if this one
        // looks like it.
        if LIKE_THE_LAST * room >= self.last_reserved {
            room = room.max(self.last_reserved + self.last_reserved / 16);
        }
        let table = self.table.insert(pool.take(room.div_ceil(MAX_LOAD), Writers::Client)?);
        let table = &mut **table;
        table.fill(Bucket::default());
        for (at, &node) in self.nodes[..self.count].iter().enumerate() {
            prefetch(table, self.nodes.get(at + AHEAD));
            if node < Handle::MAX {
                find_or_put(table, node, at as u32);
            }
        }
        Ok(())
    }

    /// Writes the label of each of `nodes`, giving the next one to each that has none. The labels
    /// mean nothing once there are more nodes than a batch may have.
    fn label(&mut self, nodes: &[Handle], labels: &mut [u32]) {
        let table = &mut **self.table.as_mut().expect("room was reserved");
        let (known, mut count) = (&mut self.nodes[..], self.count);
        nodes.iter().take(AHEAD).for_each(|node| prefetch(table, Some(node)));
        fetch_following(labels);
        for (at, (&node, label)) in nodes.iter().zip(labels).enumerate() {
            prefetch(table, nodes.get(at + AHEAD));
            fetch_ahead(known, count);
            let is_new;
            (*label, is_new) = if node < Handle::MAX {
                find_or_put(table, node, count as u32)
            } else {
                let label = *self.others.entry(node).or_insert(count as u32);
                (label, label == count as u32)
            };
            known[count] = node;
            count += usize::from(is_new);
        }
        self.count = count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handles_that_differ_only_in_their_upper_bits_are_different_nodes() -> Result<(), Error> {
        let lows = [0, 1, u32::MAX - 1, u32::MAX].map(u64::from);
        let wide = (0..256).flat_map(|high| lows.map(|low| Handle(high << 32 | low)));
        let nodes = Vec::from_iter(wide.chain([Handle(u64::MAX)]));
        let (mut labels, mut given) = (Labels::default(), vec![0; 2 * nodes.len()]);
        for given in given.chunks_mut(nodes.len()) {
            labels.reserve(nodes.len(), &Arc::default())?;
            labels.label(&nodes, given);
        }
        assert_eq!(labels.nodes(), nodes);
        assert_eq!(given, Vec::from_iter(0..nodes.len() as u32).repeat(2));
        Ok(())
    }
}
