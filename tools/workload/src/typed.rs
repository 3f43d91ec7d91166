//! The typed variant of a generated graph.
//!
//! It has the same nodes and edges, sorted into accounts and merchants, and into payments and transfers. There are
//! also a tenth as many devices as nodes, and a tenth as many more edges, from accounts to devices. A device is shared
//! by accounts of one region.

use std::ops::Range;

use crate::graph::Key;
use crate::random::Random;
use crate::{Graph, Node, Version, Write};

/// The nodes of the plain graph for each device, and its edges for each use of one.
const PER_DEVICE: u64 = 10;
/// Each account uses some of this many devices.
const NEARBY_DEVICES: u64 = 8;

/// For each of [`Typed::RELATIONS`], the ids of `src` and those of `dst`.
pub type TypedEdges = [(Vec<i64>, Vec<i64>); 3];

/// A generated graph with types. A type or a relation is named by its place in the lists below.
#[derive(Clone, Debug)]
pub struct Typed(pub Graph);

impl Typed {
    /// The types of node.
    pub const TYPES: [&str; 3] = ["account", "merchant", "device"];
    /// The relations, each of which has a reverse.
    pub const RELATIONS: [[&str; 3]; 3] = [
        ["account", "pays", "merchant"],
        ["account", "sends", "account"],
        ["account", "uses", "device"],
    ];
    /// Their reverses.
    pub const REVERSES: [[&str; 3]; 3] = [
        ["merchant", "rev_pays", "account"],
        ["account", "rev_sends", "account"],
        ["device", "rev_uses", "account"],
    ];

    /// The numbers of a type's nodes. Devices have the ids of the first accounts.
    pub fn numbers(&self, node_type: usize) -> Range<u64> {
        let (accounts, nodes) = (self.0.accounts(), self.0.spec().nodes);
        [0..accounts, accounts..nodes, 0..nodes / PER_DEVICE][node_type].clone()
    }

    /// The ids of the nodes with these numbers.
    pub fn ids(&self, numbers: Range<u64>) -> Vec<i64> {
        numbers.map(|number| self.0.id(Node(number))).collect()
    }

    /// The floats in a type's rows: all of the graph's, half or an eighth.
    pub fn dim(&self, node_type: usize) -> u32 {
        self.0.spec().dim.div_ceil([1, 2, 8][node_type])
    }

    /// The rows of some nodes of one type, one after another.
    pub fn rows(&self, node_type: usize, ids: &[i64], version: Version) -> Vec<u8> {
        let row_bytes = self.dim(node_type) as usize * size_of::<f32>();
        let mut rows = vec![0; ids.len() * row_bytes];
        for (&id, row) in ids.iter().zip(rows.chunks_exact_mut(row_bytes)) {
            self.0.spec().rows.fill(id ^ node_type as i64, version, row);
        }
        rows
    }

    /// The edges that stand for those at these places in the plain graph's file order.
    pub fn edges(&self, places: Range<u64>) -> TypedEdges {
        let mut edges = TypedEdges::default();
        for place in places {
            let (payer, payee) = self.0.edge(place);
            self.add(&mut edges, [payer, payee].map(|it| self.0.id(it)), self.is_merchant(payee));
            if place.is_multiple_of(PER_DEVICE) {
                self.add_use(&mut edges, payer, Random::new(!Key::Edges.of(self.0.spec()), place));
            }
        }
        edges
    }

    /// The edges of a write, and for each type the ids that get a row.
    pub fn write(&self, write: &Write) -> (TypedEdges, [Vec<i64>; 3]) {
        let is_merchant = |id: i64| self.0.node(id).is_some_and(|node| self.is_merchant(node));
        let mut edges = TypedEdges::default();
        for ((&src, &dst), place) in write.src.iter().zip(&write.dst).zip(0_u64..) {
            self.add(&mut edges, [src, dst], is_merchant(dst));
            if let Some(payer) = self.0.node(src).filter(|_| place.is_multiple_of(PER_DEVICE)) {
                self.add_use(&mut edges, payer, Random::new(write.version.0, place));
            }
        }
        let (merchants, accounts) = write.ids.iter().partition(|&&id| is_merchant(id));
        (edges, [accounts, merchants, Vec::new()])
    }

    fn is_merchant(&self, node: Node) -> bool {
        node.0 >= self.0.accounts()
    }

    fn add(&self, edges: &mut TypedEdges, [src, dst]: [i64; 2], to_merchant: bool) {
        edges[usize::from(!to_merchant)].extend([(src, dst)]);
    }

    fn add_use(&self, edges: &mut TypedEdges, account: Node, mut random: Random) {
        let devices = self.numbers(2).end;
        let device =
            (account.0 * devices / self.0.accounts() + random.below(NEARBY_DEVICES)) % devices;
        edges[2].extend([(self.0.id(account), self.0.id(Node(device)))]);
    }
}
