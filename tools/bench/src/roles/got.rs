//! A batch that a trainer has got, and what it logs of it.

use shoal_client::{Batch, EdgeValues, Stats, TypedBatch};
use shoal_oracle::{Digest, Parts, digest};
use shoal_types::Schema;

use super::usage;
use crate::logs::Held;

#[allow(clippy::large_enum_variant, reason = "a trainer holds one at a time")]
pub(super) enum Got {
    Plain(Batch),
    Typed(TypedBatch),
}

impl Got {
    pub fn stats(&self) -> &Stats {
        match self {
            Self::Plain(batch) => &batch.stats,
            Self::Typed(batch) => &batch.stats,
        }
    }

    pub fn summary(&self, schema: &Schema, clock: i64) -> Held {
        let began = usage::of_this_thread();
        let (epoch, seed, lag, nodes, ends, digest) = match self {
            Self::Plain(it) => {
                (it.epoch, it.seed, it.lag(), it.n_id.len(), it.edge_index.len(), digest_of(it).0)
            }
            Self::Typed(it) => {
                let nodes = it.nodes.iter().map(|it| it.n_id.len()).sum();
                let ends = it.edges.iter().map(|it| it.edge_index.len()).sum();
                (it.epoch, it.seed, it.lag(), nodes, ends, shoal_bridge::digests(it, schema).whole)
            }
        };
        let &Stats {
            calls, bytes_received, bytes_sent, rows_from_cache, disk_reads, hedges, ..
        } = self.stats();
        let (epoch, nodes, edges) = (epoch.0, nodes as u64, ends as u64 / 2);
        Held {
            epoch,
            seed,
            clock,
            digest,
            digest_cpu: usage::of_this_thread() - began,
            lag,
            nodes,
            edges,
            calls,
            bytes_received,
            bytes_sent,
            rows_from_cache,
            disk_reads,
            hedges,
        }
    }
}

fn digest_of(batch: &Batch) -> Digest {
    let digest = digest(&Parts {
        n_id: &batch.n_id,
        edge_index: &batch.edge_index,
        x: batch.x.as_deref().unwrap_or_default(),
        num_sampled_nodes: &batch.num_sampled_nodes,
        num_sampled_edges: &batch.num_sampled_edges,
    });
    let EdgeValues { time: Some(time), edge_attr, e_id } = &batch.edges else { return digest };
    let [subgraphs, e_id] = [&batch.batch, e_id].map(|it| it.as_deref().unwrap_or_default());
    digest.with_edge_data(subgraphs, time, edge_attr.as_deref().unwrap_or_default(), e_id)
}
