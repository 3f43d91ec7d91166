//! The typed variant of the reference workload, as the oracle takes it.

use rayon::prelude::*;
use shoal_workload::{Typed, TypedEdges, Version};

use super::{Group, History, Relation, Request, Rules, Write, WriteEdges, WriteNodes};

/// The nodes or edges in one piece of the import, and how many pieces are made at a time.
const PIECE: u64 = 1 << 16;
const PIECES_AT_ONCE: usize = 64;

impl History {
    /// A generated graph.
    pub fn generated(graph: &Typed) -> Self {
        let group = |(at, node_type)| {
            let row_bytes = graph.dim(at) as usize * size_of::<f32>();
            Group { node_type, name: "x", row_bytes, epochs: Group::ALWAYS }
        };
        let rules = Rules {
            types: Typed::TYPES.into(),
            relations: Typed::RELATIONS.map(|key| Relation { key, ..Relation::default() }).into(),
            groups: Typed::TYPES.into_iter().enumerate().map(group).collect(),
            row_step: 1,
        };
        let types = (0..Typed::TYPES.len()).map(|at| (Some(at), graph.numbers(at)));
        let cuts = types.chain([(None, 0..graph.0.spec().edges)]).flat_map(|(node_type, all)| {
            all.clone()
                .step_by(PIECE as usize)
                .map(move |first| (node_type, first..all.end.min(first + PIECE)))
        });
        let cuts = Vec::from_iter(cuts);
        let pieces = cuts.chunks(PIECES_AT_ONCE).flat_map(|cuts| {
            let piece = |(node_type, range)| match node_type {
                Some(at) => {
                    let nodes = vec![nodes(graph, at, graph.ids(range), Version::IMPORTED)];
                    Write { nodes, edges: Vec::new() }
                }
                None => Write { nodes: Vec::new(), edges: edges(graph.edges(range)) },
            };
            cuts.par_iter().cloned().map(piece).collect::<Vec<_>>()
        });
        Self::imported(rules, pieces).expect("generated edges join generated nodes")
    }
}

impl Write {
    /// A generated write.
    pub fn generated(graph: &Typed, write: &shoal_workload::Write) -> Self {
        let (ends, ids) = graph.write(write);
        let types = ids.into_iter().enumerate().filter(|(_, ids)| !ids.is_empty());
        Self {
            nodes: types.map(|(at, ids)| nodes(graph, at, ids, write.version)).collect(),
            edges: edges(ends),
        }
    }
}

impl Request<'_> {
    /// The batch of some accounts in a generated graph, along every relation and with every group.
    pub fn generated(accounts: &[i64], fanouts: &[i32], seed: u64) -> Self {
        let relations = Typed::RELATIONS.into_iter().chain(Typed::REVERSES);
        Self {
            seeds: accounts.iter().map(|&id| (Typed::TYPES[0], id)).collect(),
            fanouts: relations.map(|key| (key, fanouts.to_vec())).collect(),
            groups: (0..Typed::TYPES.len()).collect(),
            seed,
            ..Self::default()
        }
    }
}

fn nodes(graph: &Typed, node_type: usize, ids: Vec<i64>, version: Version) -> WriteNodes {
    let features = vec![("x", graph.rows(node_type, &ids, version))];
    WriteNodes { node_type: Typed::TYPES[node_type], ids, features, row_time: Vec::new() }
}

fn edges(ends: TypedEdges) -> Vec<WriteEdges> {
    let relations = Typed::RELATIONS.into_iter().zip(ends).filter(|(_, ends)| !ends.0.is_empty());
    relations
        .map(|(key, (src, dst))| WriteEdges { key, src, dst, ..WriteEdges::default() })
        .collect()
}
