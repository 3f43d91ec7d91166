//! A generated graph, any piece of which can be made without the rest.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::payments::Payments;
use crate::random::{Random, Shuffle, derive};
use crate::{Node, RowKind, Version, rmat};

/// How edges are distributed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    /// Accounts and merchants in regions, with one merchant that gets 0.5% of all edges.
    Payments,
    /// As `Payments`, but that merchant gets 5%. With 100 million edges it then has as many as it would
    /// in a `Payments` graph of a billion.
    Hub,
    /// Both ends uniform at random. No cache or partitioner can help.
    Flat,
    /// R-MAT with Graph500's parameters.
    Rmat,
}

impl Shape {
    const ALL: [Self; 4] = [Self::Payments, Self::Hub, Self::Flat, Self::Rmat];
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Payments => "payments",
            Self::Hub => "hub",
            Self::Flat => "flat",
            Self::Rmat => "rmat",
        })
    }
}

impl FromStr for Shape {
    type Err = SpecError;

    fn from_str(name: &str) -> Result<Self, SpecError> {
        let shape = Self::ALL.into_iter().find(|shape| shape.to_string() == name);
        shape.ok_or_else(|| SpecError::Shape(name.to_owned()))
    }
}

/// All that is needed to make a graph again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    /// How edges are distributed.
    pub shape: Shape,
    /// The number of nodes.
    pub nodes: u64,
    /// The number of edges, repeats included.
    pub edges: u64,
    /// Float32 features in a row.
    pub dim: u32,
    /// Chooses the ids, the edges and the order of both.
    pub seed: u64,
    /// What the rows look like.
    #[serde(default)]
    pub rows: RowKind,
}

impl Spec {
    const NODES: Range<u64> = Payments::MIN_NODES..u32::MAX as u64;
    const DIM: Range<u32> = 1..1 << 16;

    /// The width of one row.
    pub fn row_bytes(&self) -> usize {
        self.dim as usize * size_of::<f32>()
    }
}

/// Why a graph cannot be generated.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SpecError {
    /// No such shape.
    #[error("no generator is called `{0}`: choose payments, hub, flat or rmat")]
    Shape(String),
    /// Too few or too many nodes.
    #[error("cannot generate {0} nodes: choose a number in {range:?}", range = Spec::NODES)]
    Nodes(u64),
    /// Rows that are empty or too wide.
    #[error("cannot generate rows of {0} features: choose a number in {range:?}", range = Spec::DIM)]
    Dim(u32),
}

/// The separate random streams that are derived from the graph's seed.
#[derive(Clone, Copy)]
pub(crate) enum Key {
    Ids,
    NodeOrder,
    Edges,
    Payments,
    Writes,
    Timeline,
}

impl Key {
    pub(crate) fn of(self, spec: &Spec) -> u64 {
        derive(spec.seed, self as u64)
    }
}

#[derive(Clone, Debug)]
enum Model {
    Payments(Box<Payments>),
    Flat,
    Rmat,
}

/// A generated graph. It takes under 100 kB whatever its size.
#[derive(Clone, Debug)]
pub struct Graph {
    spec: Spec,
    model: Model,
    ids: Shuffle,
    node_order: Shuffle,
    edge_key: u64,
}

impl Graph {
    /// The graph that `spec` describes.
    pub fn new(spec: Spec) -> Result<Self, SpecError> {
        if !Spec::NODES.contains(&spec.nodes) {
            return Err(SpecError::Nodes(spec.nodes));
        }
        if !Spec::DIM.contains(&spec.dim) {
            return Err(SpecError::Dim(spec.dim));
        }
        let payments =
            |hub_share| Box::new(Payments::new(spec.nodes, hub_share, Key::Payments.of(&spec)));
        Ok(Self {
            spec,
            model: match spec.shape {
                Shape::Payments => Model::Payments(payments(0.005)),
                Shape::Hub => Model::Payments(payments(0.05)),
                Shape::Flat => Model::Flat,
                Shape::Rmat => Model::Rmat,
            },
            ids: Shuffle::new(1 << 63, Key::Ids.of(&spec)),
            node_order: Shuffle::new(spec.nodes, Key::NodeOrder.of(&spec)),
            edge_key: Key::Edges.of(&spec),
        })
    }

    /// What this graph was made from.
    pub fn spec(&self) -> &Spec {
        &self.spec
    }

    /// The ids of the nodes at these places in the file order, which is shuffled.
    pub fn node_ids(&self, places: Range<u64>) -> impl Iterator<Item = i64> {
        places.map(|place| self.id(Node(self.node_order.at(place))))
    }

    /// The rows that these nodes are imported with, one after another.
    pub fn rows(&self, ids: &[i64]) -> Vec<u8> {
        self.rows_at(ids, Version::IMPORTED)
    }

    pub(crate) fn rows_at(&self, ids: &[i64], version: Version) -> Vec<u8> {
        let mut rows = vec![0; ids.len() * self.spec.row_bytes()];
        for (&id, row) in ids.iter().zip(rows.chunks_exact_mut(self.spec.row_bytes())) {
            self.spec.rows.fill(id, version, row);
        }
        rows
    }

    /// The ids at both ends (`src`, `dst`) of the edges at these places in the file order.
    pub fn edge_ids(&self, places: Range<u64>) -> impl Iterator<Item = (i64, i64)> {
        places.map(|place| self.edge(place)).map(|(src, dst)| (self.id(src), self.id(dst)))
    }

    /// The edge at one place in the file order.
    #[inline]
    pub fn edge(&self, place: u64) -> (Node, Node) {
        self.draw_edge(&mut Random::new(self.edge_key, place))
    }

    #[inline]
    pub(crate) fn draw_edge(&self, random: &mut Random) -> (Node, Node) {
        match &self.model {
            Model::Payments(payments) => {
                let payer = payments.payer(random);
                (payer, payments.payee(payer, random))
            }
            Model::Flat => {
                (Node(random.below(self.spec.nodes)), Node(random.below(self.spec.nodes)))
            }
            Model::Rmat => rmat::edge(self.spec.nodes, random),
        }
    }

    /// Chooses the node that a newly written node pays. It is in the same region, if the graph has
    /// regions.
    pub(crate) fn draw_payee(&self, newcomer: Node, random: &mut Random) -> Node {
        match &self.model {
            Model::Payments(payments) => {
                payments.payee(Node(newcomer.0 % payments.accounts), random)
            }
            Model::Flat | Model::Rmat => self.draw_edge(random).1,
        }
    }

    /// A node's id: its number, scrambled over 63 bits.
    #[inline]
    pub fn id(&self, node: Node) -> i64 {
        self.ids.at(node.0) as i64
    }

    /// The generated node with this id, if there is one.
    #[inline]
    pub fn node(&self, id: i64) -> Option<Node> {
        let number = self.ids.place_of(u64::try_from(id).ok()?);
        (number < self.spec.nodes).then_some(Node(number))
    }

    /// Nodes below this number are accounts, from which seeds are taken. Without merchants, all are.
    pub fn accounts(&self) -> u64 {
        match &self.model {
            Model::Payments(payments) => payments.accounts,
            Model::Flat | Model::Rmat => self.spec.nodes,
        }
    }

    /// The region that the generator put a node in, counted from the largest. It is used to judge a
    /// partitioner.
    pub fn region(&self, node: Node) -> Option<usize> {
        match &self.model {
            Model::Payments(payments) => Some(payments.region(node)),
            Model::Flat | Model::Rmat => None,
        }
    }

    /// The merchant that gets about this many edges from all over the graph, or the nearest there
    /// is. Without merchants, the first node, which in R-MAT is the busiest.
    pub fn hub(&self, edges: u64) -> Node {
        match &self.model {
            Model::Payments(payments) => {
                payments.merchant_with(edges as f64 / self.spec.edges as f64)
            }
            Model::Flat | Model::Rmat => Node(0),
        }
    }
}
