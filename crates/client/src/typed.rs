//! Reads and writes that name their tables: for graphs with types, and for named features.
//!
//! A table is named by its number, which the [schema](shoal_types::Schema) gives for its name. A [`Sample`](crate::Sample)
//! and a [`Batch`] are the case of one table of each kind.

use bytes::Bytes;
use shoal_protocol::proto;
use shoal_types::{Epoch, TableId, Time};

use crate::batch::{Batch, EdgeValues, Stats, Subgraphs};
use crate::buffer::Buffer;
use crate::freshness::{Answer, Lag};

/// A batch to sample.
#[derive(Clone, Debug, Default)]
pub struct TypedSample<'a> {
    /// The seed nodes, each list with its type. A type may come more than once. Subgraphs are numbered, and
    /// their times are given, through all the lists in this order.
    pub seeds: Vec<(TableId, &'a [i64])>,
    /// For each relation that is sampled, a fanout for each hop. All have the same number of hops.
    pub fanouts: Vec<(TableId, &'a [i32])>,
    /// The random seed of the sampling.
    pub seed: u64,
    /// The groups of features to fetch, of any types.
    pub groups: Vec<TableId>,
    /// Whether each seed gets a subgraph of its own, and as of which time.
    pub subgraphs: Subgraphs<'a>,
    /// Whether the batch has every edge among its nodes, in place of those that were sampled. The seeds must
    /// share one subgraph.
    pub induced: bool,
    /// The name of the weight that every sampled relation has, if neighbors are to be drawn in proportion to that.
    pub weight_attr: Option<&'a str>,
    /// Whether a seed that is unknown, or does not exist yet at its time, has zeros and no neighbors. It is off
    /// because a mistyped id would go unnoticed. Turn it on for scoring. See journal/scoring.md.
    pub zeros_for_missing: bool,
    /// Whether a snapshot's batch leaves out the nodes that have been erased since its epoch, in place of failing. It is
    /// off because the batch then has other bytes than it had. See journal/erasing.md.
    pub allow_erased: bool,
}

/// A sampled subgraph, exact at one epoch.
#[derive(Debug)]
pub struct TypedBatch {
    /// For every type of node, in the schema's order.
    pub nodes: Vec<BatchNodes>,
    /// For every relation, in the schema's order.
    pub edges: Vec<BatchEdges>,
    /// The epoch that held all of this.
    pub epoch: Epoch,
    /// The random seed of the sampling.
    pub seed: u64,
    /// With [`TypedSample::zeros_for_missing`], whether each seed is missing. It is empty if none is.
    pub missing: Vec<bool>,
    /// About how many nodes [`TypedSample::allow_erased`] has left out.
    pub erased: u64,
    /// How far behind the writes `epoch` is.
    pub lag: Lag,
    /// What it cost.
    pub stats: Stats,
}

/// A batch's nodes of one type. The fields are as in a [`Batch`].
#[derive(Debug)]
pub struct BatchNodes {
    /// The type.
    pub table: TableId,
    /// The seeds of this type, then the other nodes in order of first appearance.
    pub n_id: Buffer<i64>,
    /// Each of this type's groups that was asked for, with a row for each of `n_id`.
    pub features: Vec<(TableId, Buffer<u8>)>,
    /// If a device caches rows, how to assemble each of those groups, which then have only the rows that it lacks.
    pub assemblies: Vec<crate::Assembly>,
    /// If each seed has its own subgraph, the number of each node's.
    pub batch: Option<Buffer<i64>>,
    /// The number of seeds, and then the number of nodes that each hop was the first to reach.
    pub num_sampled_nodes: Vec<usize>,
}

/// A batch's edges of one relation. The fields are as in a [`Batch`].
#[derive(Debug)]
pub struct BatchEdges {
    /// The relation.
    pub table: TableId,
    /// Its first row has positions among the nodes of the relation's source, and its second among those of
    /// its target.
    pub edge_index: Buffer<i64>,
    /// The edges' times, attributes and ids.
    pub values: EdgeValues,
    /// The number of edges that each hop sampled. It is empty in an induced subgraph.
    pub num_sampled_edges: Vec<usize>,
}

impl TypedSample<'_> {
    /// How many seeds it has, of all types.
    pub fn seed_count(&self) -> usize {
        self.seeds.iter().map(|(_, ids)| ids.len()).sum()
    }
}

impl Answer for TypedBatch {
    fn freshness(&self) -> (Epoch, Lag) {
        (self.epoch, self.lag)
    }
}

impl TypedBatch {
    /// See [`Lag::now`].
    pub fn lag(&self) -> std::time::Duration {
        self.lag.now()
    }

    /// The batch of a graph without types, with the last of its groups.
    pub fn plain(self) -> Batch {
        let Self { mut nodes, mut edges, epoch, seed, lag, stats, .. } = self;
        let BatchNodes { n_id, mut features, batch, num_sampled_nodes, .. } = nodes.remove(0);
        let BatchEdges { edge_index, values: edges, num_sampled_edges, .. } = edges.remove(0);
        let x = features.pop().map(|(_, rows)| rows);
        Batch {
            n_id,
            edge_index,
            x,
            edges,
            batch,
            num_sampled_nodes,
            num_sampled_edges,
            epoch,
            seed,
            lag,
            stats,
        }
    }
}

/// Nodes of one type to create, or whose rows to replace. The fields are as in a [`Write`](crate::Write).
#[derive(Clone, Debug, Default)]
pub struct WriteNodes<'a> {
    /// The name of the type. It is empty in a graph without types.
    pub node_type: &'a str,
    /// The nodes.
    pub ids: &'a [i64],
    /// The name of each group that is written, with a row for each of `ids`. The other groups are left alone,
    /// and are zeros in a new node.
    pub features: Vec<(&'a str, &'a [u8])>,
    /// The time from which each node's rows are valid.
    pub row_time: &'a [Time],
    /// When they became known, in a sequence.
    pub row_known_at: &'a [Time],
    /// Placement hints, which name nodes of `near_type`.
    pub near: &'a [i64],
    /// The type of the hints, if it is not `node_type`.
    pub near_type: &'a str,
}

/// Edges of one relation. The fields are as in a [`Write`](crate::Write).
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteEdges<'a> {
    /// The names of the source type, the relation and the target type. They are empty in a graph without types.
    pub edge_type: (&'a str, &'a str, &'a str),
    /// Where each edge starts.
    pub src: &'a [i64],
    /// Where each edge ends.
    pub dst: &'a [i64],
    /// When each edge happened, if the relation has times.
    pub time: &'a [Time],
    /// Each edge's attributes.
    pub edge_attr: &'a [u8],
    /// Each edge's id.
    pub e_id: &'a [i64],
    /// When each edge became known.
    pub known_at: &'a [Time],
    /// Optional hints that place new nodes, one for each of `src` and one for each of `dst`.
    pub near: [&'a [i64]; 2],
    /// The types of the nodes in `near`. An empty one stands for that of the end itself.
    pub near_types: [&'a str; 2],
}

/// Edges of one relation that a write removes. Each of the last three columns may be empty.
#[derive(Clone, Copy, Debug, Default)]
pub struct Removals<'a> {
    /// As in [`WriteEdges`].
    pub edge_type: (&'a str, &'a str, &'a str),
    /// Where each edge starts. In an undirected graph, the ends match in either order.
    pub src: &'a [i64],
    /// Where each edge ends.
    pub dst: &'a [i64],
    /// Each edge's id. Without it, all edges between the two ends are removed.
    pub e_id: &'a [i64],
    /// When each edge was made. It saves a search of the earlier history.
    pub time: &'a [Time],
    /// When each removal became known. A graph with feeds needs it.
    pub known_at: &'a [Time],
}

impl Removals<'_> {
    pub(crate) fn encoded(&self) -> proto::Removals {
        let [src_type, relation, dst_type] = <[&str; 3]>::from(self.edge_type).map(str::to_owned);
        let [src, dst, e_id, time, known_at] =
            [self.src, self.dst, self.e_id, self.time, self.known_at].map(<[i64]>::to_vec);
        proto::Removals {
            src_type,
            relation,
            dst_type,
            src,
            dst,
            e_id,
            time,
            known_at,
            ..Default::default()
        }
    }
}

impl WriteNodes<'_> {
    pub(crate) fn encoded(&self) -> proto::Nodes {
        let group = |&(name, rows): &(&str, &[u8])| proto::Features {
            name: name.into(),
            rows: Bytes::copy_from_slice(rows),
        };
        proto::Nodes {
            r#type: self.node_type.into(),
            ids: self.ids.to_vec(),
            features: self.features.iter().map(group).collect(),
            row_time: self.row_time.to_vec(),
            row_known_at: self.row_known_at.to_vec(),
            near: self.near.to_vec(),
            near_type: self.near_type.into(),
            ..Default::default()
        }
    }
}

impl WriteEdges<'_> {
    pub(crate) fn encoded(&self) -> proto::Edges {
        let (src_type, relation, dst_type) = self.edge_type;
        proto::Edges {
            src_type: src_type.into(),
            relation: relation.into(),
            dst_type: dst_type.into(),
            src: self.src.to_vec(),
            dst: self.dst.to_vec(),
            time: self.time.to_vec(),
            edge_attr: Bytes::copy_from_slice(self.edge_attr),
            e_id: self.e_id.to_vec(),
            known_at: self.known_at.to_vec(),
            src_near: self.near[0].to_vec(),
            dst_near: self.near[1].to_vec(),
            src_near_type: self.near_types[0].into(),
            dst_near_type: self.near_types[1].into(),
            ..Default::default()
        }
    }
}
