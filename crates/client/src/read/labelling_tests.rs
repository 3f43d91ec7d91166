//! Compares the labelling and the edges' arrays with the plain way of making them, on made-up answers.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::{Error, edge_data, reads};
use shoal_types::{Dtype, Fanout, GraphId, Handle, Schema, Timed, mix};
use zerocopy::IntoBytes;

use super::draws::STRETCH;
use super::edges::Edges;
use super::labels::Labels;
use super::pieces::{Order, Pieces};
use super::subgraphs::Forest;
use crate::cores::Team;
use crate::options::Deadline;

const TYPES: usize = 3;
/// The source and the target of each.
const RELATIONS: [(usize, usize); 6] = [(0, 0), (0, 0), (0, 1), (0, 2), (1, 0), (2, 0)];
const HOPS: usize = 3;

#[derive(Clone, Copy)]
struct Case {
    seeds: usize,
    is_disjoint: bool,
    partitions: u32,
    /// How many nodes each type has, and the length of a long list.
    nodes: u64,
    long: usize,
    order: Order,
    threads: usize,
}

/// For each type, its nodes and their subgraphs. For each relation, `edge_index`, the times and the ids.
type Batch = (Vec<Vec<(Handle, u32)>>, Vec<[Vec<i64>; 3]>);

impl Case {
    /// What a node draws: each neighbor, with the time and the id of its edge. A few nodes are blanks.
    fn draw(&self, relation: usize, (node, subgraph): (Handle, u32)) -> Vec<(Handle, i64, i64)> {
        let key = mix(node.0 ^ mix(u64::from(subgraph) << 8 | relation as u64));
        let count = match key % 512 {
            0 if relation == 4 => self.long,
            1..30 => 9 + key as usize % 7,
            _ => (key >> 9) as usize % 6,
        };
        let edge = |it: u64| (Handle((it % self.nodes) << 20 | 5), (it >> 40) as i64, it as i64);
        Vec::from_iter((0..count as u64).map(|at| edge(mix(key + at))))
    }

    fn keeps(&self, node: Handle) -> bool {
        node.0 >> 20 != 3
    }

    fn seeds(&self) -> impl Iterator<Item = (usize, Handle)> {
        (0..self.seeds)
            .map(|at| (at * usize::from(self.is_disjoint), Handle((at as u64) << 20 | 5)))
    }

    fn plainly(&self) -> Batch {
        let (mut nodes, mut labels) = (vec![Vec::new(); TYPES], HashMap::new());
        nodes[0].extend(self.seeds().map(|(subgraph, seed)| (seed, subgraph as u32)));
        labels.extend(nodes[0].iter().zip(0..).map(|(&node, label)| ((0, node), label)));
        let (mut edges, mut starts) = (vec![Vec::new(); RELATIONS.len()], [0; TYPES]);
        for _ in 0..HOPS {
            let ends: [usize; TYPES] = std::array::from_fn(|at| nodes[at].len());
            for (relation, &(source, target)) in RELATIONS.iter().enumerate() {
                for label in starts[target]..ends[target] {
                    let node = nodes[target][label];
                    for (neighbor, time, id) in self.draw(relation, node) {
                        if self.keeps(neighbor) {
                            let own =
                                *labels.entry((source, (neighbor, node.1))).or_insert_with(|| {
                                    nodes[source].push((neighbor, node.1));
                                    nodes[source].len() as i64 - 1
                                });
                            edges[relation].push([own, label as i64, time, id]);
                        }
                    }
                }
            }
            starts = ends;
        }
        let arrays = |edges: Vec<[i64; 4]>| {
            let column = |at: usize| Vec::from_iter(edges.iter().map(|it| it[at]));
            [[column(0), column(1)].concat(), column(2), column(3)]
        };
        (nodes, edges.into_iter().map(arrays).collect())
    }
}

#[derive(Default)]
struct Scratch {
    forests: [Forest; TYPES],
    labels: [Labels; TYPES],
    relations: [Edges; RELATIONS.len()],
    pieces: Pieces,
}

impl Scratch {
    fn nodes(&self, case: &Case, at: usize) -> Vec<(Handle, u32)> {
        let (forest, labels) = (&self.forests[at], &self.labels[at]);
        match case.is_disjoint {
            true => forest.nodes().iter().copied().zip(forest.subgraph_of().to_vec()).collect(),
            false => labels.nodes().iter().map(|&it| (it, 0)).collect(),
        }
    }

    /// The partitions answer in turns, a chunk at a time.
    fn draw(
        &mut self,
        (case, schema): (&Case, &Schema),
        (relation, frontier): (usize, Range<usize>),
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let nodes = self.nodes(case, RELATIONS[relation].1);
        let handles = Vec::from_iter(nodes.iter().map(|it| it.0));
        self.pieces.clear(case.partitions);
        self.pieces.add_all((&handles, frontier.clone()), case.order, None, deadline)?;
        let chunks = self.pieces.places.iter().flat_map(|it| it.chunks(100).enumerate());
        let (mut chunks, draws) = (Vec::from_iter(chunks), &mut self.relations[relation].draws);
        chunks.sort_by_key(|it| it.0);
        draws.extend_to(frontier.end);
        for (_, places) in chunks {
            let lists =
                Vec::from_iter(places.iter().map(|&at| case.draw(relation, nodes[at as usize])));
            let counts = Vec::from_iter(lists.iter().map(|it| it.len() as u32));
            let (neighbors, times, ids): (Vec<_>, Vec<_>, Vec<_>) =
                lists.into_iter().flatten().collect();
            let mut body = Vec::new();
            reads::put_drawn(&mut body, Fanout::ALL, &counts, &neighbors, true);
            edge_data::put_short_times(&mut body, &times);
            body.extend(ids.as_bytes());
            if !ids.is_empty() {
                assert!(draws.take((&body[..5], places), Fanout::ALL, schema).is_err());
            }
            assert_eq!(draws.take((&body, places), Fanout::ALL, schema), Ok(&neighbors[..]));
        }
        draws.retain(frontier, schema, |node| case.keeps(node));
        Ok(())
    }

    fn sample(&mut self, case: &Case) -> Result<Batch, Error> {
        let call = crate::Call { timeout: Some(Duration::from_secs(3600)), interrupted: None };
        let (deadline, pool) = (&Deadline::new(&call, &crate::Options::default()), &Arc::default());
        let plain = Schema::plain(GraphId(1), case.partitions, 1, Dtype::Float32);
        let schema = &Schema { timed: Some(Timed::default()), ..plain }
            .with_relation(|it| it.edge_ids = true);
        self.relations.iter_mut().for_each(Edges::clear);
        for at in 0..TYPES {
            let seeds = || case.seeds().filter(|_| at == 0);
            self.forests[at].begin(case.seeds, seeds());
            self.labels[at].begin(&Vec::from_iter(seeds().map(|it| it.1)), pool)?;
        }
        let mut starts = [0; TYPES];
        for _ in 0..HOPS {
            let ends: [usize; TYPES] = std::array::from_fn(|at| self.nodes(case, at).len());
            for (relation, &(_, target)) in RELATIONS.iter().enumerate() {
                self.draw((case, schema), (relation, starts[target]..ends[target]), deadline)?;
            }
            for source in 0..TYPES {
                let own = self.relations.iter_mut().zip(RELATIONS).filter(|it| it.1.0 == source);
                let mut own =
                    Vec::from_iter(own.map(|(it, (_, at))| it.growth(at, starts[at]..ends[at])));
                let team = Team { threads: case.threads, deadline };
                match case.is_disjoint {
                    true => Forest::grow((&mut self.forests, source), &mut own, team)?,
                    false => own
                        .iter_mut()
                        .try_for_each(|it| self.labels[source].grow(it, pool, deadline))?,
                }
            }
            starts = ends;
        }
        let arrays = |edges: &Edges| {
            let (index, values) = edges.finish(schema, pool, deadline)?;
            Ok([Some(index), values.time, values.e_id].map(|it| it.expect("it has those").to_vec()))
        };
        let edges = self.relations.iter().map(arrays).collect::<Result<_, Error>>()?;
        Ok(((0..TYPES).map(|at| self.nodes(case, at)).collect(), edges))
    }
}

#[test]
fn one_workspace_gives_batch_after_batch_as_the_plain_way_does() -> Result<(), Error> {
    let (mut random, mut scratch, mut longest) =
        (fastrand::Rng::with_seed(1), Scratch::default(), 0);
    for round in 0..40 {
        let case = Case {
            seeds: [1, 3, 60][round % 3],
            is_disjoint: round % 4 != 0,
            partitions: [1, 7, 64][random.usize(..3)],
            nodes: [60, 3000, 1 << 19][random.usize(..3)],
            long: STRETCH - 20 + random.usize(..STRETCH + 40),
            order: if random.bool() { Order::Given } else { Order::ByRow },
            threads: random.usize(1..5),
        };
        let expected = case.plainly();
        assert!(scratch.sample(&case)? == expected, "round {round}");
        let lists = scratch.relations.iter().flat_map(|it| &it.draws.lists);
        longest = lists.map(|it| it.count as usize).fold(longest, usize::max);
    }
    assert!(longest > STRETCH);
    Ok(())
}
