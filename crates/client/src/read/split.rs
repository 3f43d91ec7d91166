//! Splits the batch of a [shuttle](super::shuttle) into those of its reads.
//!
//! Each node is in a subgraph of one read. A read's nodes and edges are already in the order that they would have had alone.

use std::sync::Arc;

use shoal_protocol::Error;
use shoal_types::Schema;

use super::missing::cut;
use crate::buffer::{Buffer, Element, Pool, Writers};
use crate::{BatchEdges, BatchNodes, EdgeValues, Stats, TypedBatch};

/// Which read each of some nodes or edges is for.
struct Owners {
    /// In order, a read and how many items in a row are its own.
    runs: Vec<(usize, usize)>,
    /// For each read, how many items it has in all, and how many of each hop.
    totals: Vec<usize>,
    by_hop: Vec<Vec<usize>>,
}

impl Owners {
    fn new(reads: usize, mut each: &[usize], hops: &[usize]) -> Self {
        let (mut runs, mut by_hop) = (Vec::new(), vec![vec![0; hops.len()]; reads]);
        for (hop, &count) in hops.iter().enumerate() {
            for run in each.split_off(..count).unwrap_or_default().chunk_by(usize::eq) {
                by_hop[run[0]][hop] += run.len();
                runs.push((run[0], run.len()));
            }
        }
        Self { runs, totals: by_hop.iter().map(|it| it.iter().sum()).collect(), by_hop }
    }

    /// Divides each of `columns`, which have equally many values for each item. A read gets its shares end to end.
    fn divide<T: Element>(
        &self,
        columns: &[&[T]],
        pool: &Arc<Pool>,
    ) -> Result<std::vec::IntoIter<Buffer<T>>, Error> {
        let width = columns[0].len().checked_div(self.totals.iter().sum()).unwrap_or(0);
        let take = |&count: &usize| pool.take(columns.len() * count * width, Writers::Client);
        let mut shares = self.totals.iter().map(take).collect::<Result<Vec<Buffer<T>>, _>>()?;
        let mut rooms = Vec::from_iter(shares.iter_mut().map(|it| &mut it[..]));
        for mut rest in columns.iter().copied() {
            for &(read, count) in &self.runs {
                let both =
                    rooms[read].split_off_mut(..count * width).zip(rest.split_off(..count * width));
                both.into_iter().for_each(|(room, values)| room.copy_from_slice(values));
            }
        }
        Ok(shares.into_iter())
    }

    /// The same for one column that a batch may lack.
    fn divide_any<T: Element>(
        &self,
        column: Option<&[T]>,
        pool: &Arc<Pool>,
    ) -> Result<std::vec::IntoIter<Buffer<T>>, Error> {
        column.map_or(Ok(Default::default()), |column| self.divide(&[column], pool))
    }
}

/// The batch of each read, given how many seeds each has and its random seed. Unless they `are_disjoint`, each has one subgraph.
pub fn split(
    whole: TypedBatch,
    (reads, are_disjoint): (&[(usize, u64)], bool),
    schema: &Schema,
    pool: &Arc<Pool>,
) -> Result<Vec<TypedBatch>, Error> {
    let TypedBatch { nodes, edges, epoch, seed: _, missing, erased: _, lag, stats } = whole;
    let subgraphs = Vec::from_iter(reads.iter().map(|it| if are_disjoint { it.0 } else { 1 }));
    let empty = |(&(_, seed), missing): (_, &[bool])| TypedBatch {
        nodes: vec![],
        edges: vec![],
        epoch,
        seed,
        missing: if missing.contains(&true) { missing.to_vec() } else { vec![] },
        lag,
        erased: 0,
        stats: Stats::default(),
    };
    let missing = cut(&missing, reads.iter().map(|it| it.0));
    let mut batches = Vec::from_iter(reads.iter().zip(missing).map(empty));
    batches[0].stats = stats;
    // For each subgraph, its read and its number there.
    let numbered = |(read, &count)| (0..count as i64).map(move |number| (read, number));
    let origins = Vec::from_iter(subgraphs.iter().enumerate().flat_map(numbered));

    // For each type, each node's read and its position there.
    let mut places = Vec::new();
    for BatchNodes { table, n_id, features, batch, num_sampled_nodes, assemblies: _ } in nodes {
        let origins = batch.iter().flat_map(|it| it.iter()).map(|&it| origins[it as usize]);
        let (reads, numbers): (Vec<usize>, Vec<i64>) = origins.unzip();
        let owners = Owners::new(batches.len(), &reads, &num_sampled_nodes);
        let mut numbers = owners.divide_any(are_disjoint.then_some(&numbers[..]), pool)?;
        let rows = features.iter().map(|(group, rows)| Ok((*group, owners.divide(&[rows], pool)?)));
        let (mut rows, ids) =
            (rows.collect::<Result<Vec<_>, Error>>()?, owners.divide(&[&n_id], pool)?);
        for ((own, n_id), num_sampled_nodes) in batches.iter_mut().zip(ids).zip(owners.by_hop) {
            let features = rows.iter_mut().filter_map(|it| Some((it.0, it.1.next()?))).collect();
            let (batch, assemblies) = (numbers.next(), Vec::new());
            own.nodes.push(BatchNodes {
                table,
                n_id,
                features,
                assemblies,
                batch,
                num_sampled_nodes,
            });
        }
        let mut counts = vec![0; batches.len()];
        let place = |read: usize| {
            counts[read] += 1;
            (read, counts[read] - 1)
        };
        places.push(Vec::<(usize, i64)>::from_iter(reads.into_iter().map(place)));
    }

    for (edges, relation) in edges.into_iter().zip(schema.relations.iter()) {
        let BatchEdges { table, edge_index, values, num_sampled_edges } = edges;
        let EdgeValues { time, edge_attr, e_id } = values;
        let (sources, targets) = edge_index.split_at(edge_index.len() / 2);
        let [(reads, sources), (_, targets)]: [(Vec<_>, Vec<_>); 2] =
            [(relation.source, sources), (relation.target, targets)].map(|(nodes, row)| {
                let places = &places[schema.type_index(nodes).unwrap_or(0)];
                row.iter().map(|&at| places[at as usize]).unzip()
            });
        let owners = Owners::new(batches.len(), &reads, &num_sampled_edges);
        let mut time = owners.divide_any(time.as_deref(), pool)?;
        let mut edge_attr = owners.divide_any(edge_attr.as_deref(), pool)?;
        let mut e_id = owners.divide_any(e_id.as_deref(), pool)?;
        let shares = owners.divide(&[&sources, &targets], pool)?.zip(owners.by_hop);
        for (own, (edge_index, num_sampled_edges)) in batches.iter_mut().zip(shares) {
            let values =
                EdgeValues { time: time.next(), edge_attr: edge_attr.next(), e_id: e_id.next() };
            own.edges.push(BatchEdges { table, edge_index, values, num_sampled_edges });
        }
    }
    Ok(batches)
}
