//! Batches and rows at any epoch.
//!
//! Each step of a hop is a loop of its own over the whole frontier. Nearly every look-up misses the
//! cache, and short loops can prefetch.

use std::ops::Range;

use shoal_digest::digest_with;

use crate::history::Extent;
use crate::labels::label;
use crate::lists::{Entry, Lists, prefetched};
use crate::{Digest, History, Parts, RowHash, UnknownNode, positions};

/// A batch, with the hashes of its rows in place of `x`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The seeds, then the other nodes in order of first appearance.
    pub n_id: Vec<i64>,
    /// PyG's `edge_index`, row by row: first the positions of the sampled neighbors, then those of the
    /// nodes that they were sampled for.
    pub edge_index: Vec<i64>,
    /// One for each of `n_id`. Clear it to get the digest of a batch without features.
    pub rows: Vec<RowHash>,
    /// The number of seeds, and of the nodes first reached at each hop.
    pub num_sampled_nodes: Vec<usize>,
    /// The number of edges drawn at each hop.
    pub num_sampled_edges: Vec<usize>,
}

impl Batch {
    /// What [`digest`](crate::digest) gives for this batch.
    pub fn digest(&self) -> Digest {
        let Self { n_id, edge_index, rows, num_sampled_nodes, num_sampled_edges } = self;
        digest_with(&Parts { n_id, edge_index, x: &[], num_sampled_nodes, num_sampled_edges }, rows)
    }
}

/// A [`History`] arranged by node. It takes 4 bytes for each neighbor and 40 for each node.
pub struct Oracle {
    history: History,
    /// Each node's imported neighbors, by ascending id.
    imported: Lists,
    /// The numbers of each node's written edges, and of its written rows, ascending.
    written: Lists,
    rewritten: Lists,
}

/// A sampled neighbor: its index among the values of some [`Lists`], and its index among the hop's
/// edges.
struct Pick {
    place: usize,
    edge: usize,
}

impl Oracle {
    /// Sorts every list, on all cores.
    pub fn new(history: History) -> Self {
        let nodes = history.ids.len();
        // An edge is listed at `dst`, and unless it is directed or a loop, at `src` as well.
        let list = |(src, dst): (u32, u32), at_dst: u32, at_src: u32, entries: &mut Vec<Entry>| {
            entries.push(Entry { node: dst, value: at_dst });
            if !history.rules.directed && src != dst {
                entries.push(Entry { node: src, value: at_src });
            }
        };
        let imported = Lists::new(
            nodes,
            history
                .generator
                .as_ref()
                .map_or(history.imported_edges.len() as u64, |graph| graph.spec().edges),
            |edge, entries| {
                let (src, dst) = match history.generator.as_ref().map(|graph| graph.edge(edge)) {
                    Some((src, dst)) => (src.0 as u32, dst.0 as u32),
                    None => history.imported_edges[edge as usize],
                };
                list((src, dst), src, dst, entries);
            },
            |neighbor| history.ids[neighbor as usize],
        );
        let written = Lists::new(
            nodes,
            history.written_edges.len() as u64,
            |edge, entries| {
                list(history.written_edges[edge as usize], edge as u32, edge as u32, entries)
            },
            i64::from,
        );
        let rewritten = Lists::new(
            nodes,
            history.written_rows.len() as u64,
            |row, entries| {
                entries
                    .push(Entry { node: history.written_rows[row as usize].0, value: row as u32 })
            },
            i64::from,
        );
        Self { history, imported, written, rewritten }
    }

    /// The hashes of these nodes' rows at `epoch`, to compare with [`row_hashes`](crate::row_hashes).
    pub fn rows(&self, epoch: u64, ids: &[i64]) -> Result<Vec<RowHash>, UnknownNode> {
        let extent = self.history.at(epoch);
        Ok(self.rows_of(extent, &self.history.find(extent, ids)?))
    }

    /// The batch that distinct `seeds` give at `epoch`.
    pub fn sample(
        &self,
        epoch: u64,
        seeds: &[i64],
        fanouts: &[i32],
        seed: u64,
    ) -> Result<Batch, UnknownNode> {
        let extent = self.history.at(epoch);
        let mut nodes = self.history.find(extent, seeds)?;
        let mut n_id = seeds.to_vec();
        let (mut neighbors, mut drawers) = (Vec::new(), Vec::new());
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![seeds.len()], Vec::new());

        let mut frontier = 0..nodes.len();
        for &fanout in fanouts {
            let drawn =
                self.hop(extent, &nodes, &n_id, frontier.clone(), (fanout, seed), &mut drawers);
            neighbors.reserve(drawn.len());
            label(&mut nodes, &drawn, |position| neighbors.push(i64::from(position)));
            frontier = frontier.end..nodes.len();
            let ids =
                prefetched(&self.history.ids, &nodes[frontier.clone()], |&node| node as usize);
            n_id.extend(ids.map(|(_, &id)| id));
            num_sampled_nodes.push(frontier.len());
            num_sampled_edges.push(drawn.len());
        }
        neighbors.append(&mut drawers);
        let rows = self.rows_of(extent, &nodes);
        Ok(Batch { n_id, edge_index: neighbors, rows, num_sampled_nodes, num_sampled_edges })
    }

    /// Samples the neighbors of `nodes[frontier]`. For each, the position of the node that it was
    /// sampled for is appended to `drawers`.
    fn hop(
        &self,
        extent: Extent,
        nodes: &[u32],
        n_id: &[i64],
        frontier: Range<usize>,
        (fanout, seed): (i32, u64),
        drawers: &mut Vec<i64>,
    ) -> Vec<u32> {
        let written = self.written.spans_below(&nodes[frontier.clone()], extent.written_edges);
        let lists = self.imported.spans(&nodes[frontier.clone()]).zip(written);
        let (first, mut drawn) = (drawers.len(), Vec::new());
        let (mut of_import, mut of_writes) = (Vec::new(), Vec::new());
        for (drawer, (imported, written)) in frontier.zip(lists) {
            positions(
                seed,
                n_id[drawer],
                (imported.len() + written.len()) as u64,
                fanout,
                &mut drawn,
            );
            for &position in &drawn {
                let (position, edge) = (position as usize, drawers.len() - first);
                match position.checked_sub(imported.len()) {
                    None => of_import.push(Pick { place: imported.start + position, edge }),
                    Some(beyond) => of_writes.push(Pick { place: written.start + beyond, edge }),
                }
                drawers.push(drawer as i64);
            }
        }

        let mut neighbors = vec![0; drawers.len() - first];
        for (pick, &neighbor) in prefetched(self.imported.values(), &of_import, |pick| pick.place) {
            neighbors[pick.edge] = neighbor;
        }
        let of_writes: Vec<_> =
            prefetched(self.written.values(), &of_writes, |pick| pick.place).collect();
        let ends =
            prefetched(&self.history.written_edges, &of_writes, |&(_, &number)| number as usize);
        for ((pick, _), &(src, dst)) in ends {
            let drawer = nodes[drawers[first + pick.edge] as usize];
            neighbors[pick.edge] = if dst == drawer { src } else { dst };
        }
        neighbors
    }

    fn rows_of(&self, extent: Extent, nodes: &[u32]) -> Vec<RowHash> {
        let first_rows = prefetched(&self.history.first_rows, nodes, |&node| node as usize);
        let mut rows: Vec<RowHash> = first_rows.map(|(_, &row)| row).collect();
        let spans = self.rewritten.spans_below(nodes, extent.written_rows).into_iter().enumerate();
        let latest: Vec<_> = spans
            .filter_map(|(at, span)| Some((at, self.rewritten.values()[span.last()?])))
            .collect();
        for (&(at, _), &(_, row)) in
            prefetched(&self.history.written_rows, &latest, |&(_, row)| row as usize)
        {
            rows[at] = row;
        }
        rows
    }
}
