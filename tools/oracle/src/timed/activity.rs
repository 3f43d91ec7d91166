//! The oracle's model of a graph that drops idle nodes, and whose writes create again any node that
//! they name.
//!
//! A dropped node has no edge in the window, so its neighbor list is the same whether or not it was
//! dropped. Only its features differ: a new edge creates it again with a row of zeros.

use std::iter::repeat;

use prefetch_index::prefetch_index;
use rustc_hash::FxHashMap;

use super::{History, Refused, Write};

/// The time of each node's latest row or edge.
pub struct Activity {
    latest: Vec<i64>,
    row_bytes: usize,
}

impl Activity {
    /// For a history that holds only its import.
    pub fn of(import: &History, row_bytes: usize) -> Self {
        let mut latest = vec![i64::MIN; import.ids.len()];
        for (ends, &time) in import.ends.iter().zip(&import.known_at) {
            ends.iter().for_each(|&end| latest[end as usize] = time.max(latest[end as usize]));
        }
        for row in &import.versions {
            latest[row.node as usize] = row.time.max(latest[row.node as usize]);
        }
        Self { latest, row_bytes }
    }

    /// Whether the node exists after all the writes so far.
    pub fn exists(&self, history: &History, id: i64) -> bool {
        self.is_active(history, history.number(id))
    }

    fn is_active(&self, history: &History, node: Option<u32>) -> bool {
        let horizon = history.eras.horizon(0, u64::MAX, history.clock());
        node.is_some_and(|node| self.latest[node as usize] >= horizon)
    }

    /// Adds a write that has `create_missing` set and leaves the times of its rows to the service.
    pub fn apply(
        &mut self,
        history: &mut History,
        epoch: u64,
        write: &Write,
    ) -> Result<(), Refused> {
        let arrival = history.clock();
        let mut first_edges = FxHashMap::default();
        let known = Vec::from_iter(write.ends().map(|(&id, _)| history.number(id)));
        known.iter().flatten().for_each(|&node| prefetch_index(&self.latest, node as usize));
        for ((&id, &time), &node) in write.ends().zip(&known) {
            if !self.is_active(history, node) {
                first_edges.entry(id).and_modify(|first| *first = time.min(*first)).or_insert(time);
            }
        }
        let last_edge = write.known().iter().copied().max().unwrap_or(arrival);
        let given = write.ids.iter().map(|&id| (id, first_edges.remove(&id).unwrap_or(last_edge)));
        let (mut ids, mut row_time): (Vec<_>, Vec<_>) = given.unzip();
        (ids, row_time) = ids.into_iter().zip(row_time).chain(first_edges).unzip();
        let mut x = write.x.to_vec();
        x.resize(ids.len() * self.row_bytes, 0);
        let first = history.versions.len();
        history.add(&Write { ids: &ids, x: &x, row_time: &row_time, ..*write }, false)?;
        for at in first..history.versions.len() {
            let node = history.versions[at].node;
            history.versions[at].is_rebirth =
                (node as usize) < self.latest.len() && !self.is_active(history, Some(node));
        }
        history.advance(None, epoch, write);

        self.latest.resize(history.ids.len(), i64::MIN);
        // A new node begins with its row, which also holds from the last edge.
        let touched = write.ends().chain(write.ids.iter().zip(repeat(&last_edge)));
        for ((&id, &time), node) in touched.zip(known.into_iter().chain(repeat(None))) {
            let node =
                node.or_else(|| history.number(id)).ok_or(Refused::UnknownNode(id))? as usize;
            self.latest[node] = self.latest[node].max(time).max(arrival);
        }
        Ok(())
    }
}
