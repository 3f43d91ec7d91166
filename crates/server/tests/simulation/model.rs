//! What the graph must be at each epoch, worked out from the requests and the catalog's order alone.

use std::collections::BTreeMap;

use shoal_catalog::{Ack, Digest};
use shoal_protocol::proto::WriteRequest;
use shoal_types::{Epoch, Handle, Repeats, Schema};

/// The import has the nodes below this, in a ring. A node's id is its index.
pub const IMPORTED: i64 = 24;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Node {
    pub row: Vec<u8>,
    pub list: Vec<i64>,
}

pub struct Model {
    schema: Schema,
    /// Every write that was ever sent, by its key.
    pub sent: BTreeMap<Digest, WriteRequest>,
    pub superseded: std::collections::BTreeMap<shoal_types::Position, u64>,
    pub acks: BTreeMap<Digest, Ack>,
    /// The keys of the committed writes, in order.
    pub order: Vec<Digest>,
    /// The keys of those whose writers were told that nothing was written.
    pub refused: Vec<Digest>,
    /// The handle of each node, from the import or from the first replica that was seen to use it.
    pub handles: BTreeMap<i64, Handle>,
}

pub fn imported(id: i64) -> Handle {
    Handle::imported(id as u32)
}

impl Model {
    pub fn new(schema: Schema) -> Self {
        let (sent, acks, order, refused) = Default::default();
        let handles = (0..IMPORTED).map(|id| (id, imported(id))).collect();
        Self { superseded: Default::default(), schema, sent, acks, order, refused, handles }
    }

    /// A write of these edges and rows, whose key and rows no other write has.
    pub fn compose(&mut self, edges: &[(i64, i64)], ids: &[i64]) -> WriteRequest {
        let number = self.sent.len() as i64 + 1;
        let (src, dst) = edges.iter().copied().unzip();
        let x: Vec<u8> = ids.iter().flat_map(|id| (number << 32 | id).to_le_bytes()).collect();
        let key = format!("write {number}");
        let write = WriteRequest {
            key,
            time: self.schema.timed.map_or(Vec::new(), |_| vec![number; edges.len()]),
            src,
            dst,
            ids: ids.to_vec(),
            x: x.into(),
            ..WriteRequest::default()
        };
        self.sent.insert(Digest::of(write.key.as_bytes()), write.clone());
        write
    }

    /// Checks that a node has one handle wherever it is seen, and that no other node has it.
    pub fn see(&mut self, id: i64, handle: Handle) {
        match self.handles.insert(id, handle) {
            Some(known) => assert_eq!(known, handle, "node {id}"),
            None => assert_eq!(self.handles.values().filter(|&&it| it == handle).count(), 1),
        }
    }

    pub fn at(&self, epoch: Epoch) -> BTreeMap<i64, Node> {
        let imported = |id: i64| {
            let mut ends = [(id + IMPORTED - 1) % IMPORTED, (id + 1) % IMPORTED];
            let ends = &mut ends[..if self.schema.directed() { 1 } else { 2 }];
            ends.sort_unstable();
            let list = ends.to_vec();
            (id, Node { row: id.to_le_bytes().to_vec(), list })
        };
        let mut nodes: BTreeMap<i64, Node> = (0..IMPORTED).map(imported).collect();
        for key in self.order.iter().take_while(|key| self.acks[key].epoch <= epoch) {
            let write = &self.sent[key];
            for (&id, row) in write.ids.iter().zip(write.x.chunks(self.schema.row_bytes())) {
                nodes.entry(id).or_default().row = row.to_vec();
            }
            for (&src, &dst) in write.src.iter().zip(&write.dst) {
                let both = [(dst, src), (src, dst)];
                for &(node, other) in
                    &both[..if self.schema.directed() || src == dst { 1 } else { 2 }]
                {
                    let list = &mut nodes.get_mut(&node).expect("an edge's end exists").list;
                    if self.schema.repeats() == Repeats::Keep || !list.contains(&other) {
                        list.push(other);
                    }
                }
            }
        }
        nodes
    }
}
