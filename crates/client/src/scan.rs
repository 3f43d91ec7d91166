//! Reading all of an epoch, a partition and a page at a time.
//!
//! Each page is an ordinary read with its own deadline, so a scan fails over like a batch and holds
//! nothing on a server in between. No page is large, however long a list is. A scan that may outlast
//! the retention time needs its epoch pinned.

use shoal_protocol::Error;
use shoal_types::{Handle, PartitionId};

use crate::read::Reader;
use crate::{Buffer, Call, Snapshot};

/// The most rows, in bytes, and the most nodes and list entries that one page asks for.
const PAGE_BYTES: usize = 4 << 20;
const PAGE_NODES: usize = 16 << 10;
const PAGE_ENTRIES: usize = 1 << 20;

/// Some of a partition's nodes.
pub struct NodePage {
    /// Their ids.
    pub ids: Buffer<i64>,
    /// A row for each, end to end.
    pub x: Buffer<u8>,
}

/// Some edges.
pub struct EdgePage {
    /// Where each starts.
    pub src: Vec<i64>,
    /// Where each ends.
    pub dst: Vec<i64>,
}

impl Snapshot {
    /// A partition's nodes, in at least one page. The first error is the last item.
    pub fn nodes(&self, partition: PartitionId) -> impl Iterator<Item = Result<NodePage, Error>> {
        let size = PAGE_BYTES.div_ceil(self.client().schema().row_bytes().max(1)).min(PAGE_NODES);
        let mut scan = Scan::new(self, partition, size);
        until_error(move || {
            let Some(nodes) = scan.next_nodes()? else { return Ok(None) };
            let (ids, x) = scan.reader().describe(self.epoch(), &nodes, true)?;
            Ok(Some(NodePage { ids, x }))
        })
    }

    /// One page of a partition's ids, beginning with its `from`th node. It is empty past the end.
    pub fn ids(&self, partition: PartitionId, from: u64, call: &Call) -> Result<Vec<i64>, Error> {
        check_partition(self, partition)?;
        let reader = || self.client().reader(call);
        let nodes = reader().scan(self.epoch(), partition, from, PAGE_NODES as u32)?;
        Ok(reader().describe(self.epoch(), &nodes, false)?.0.to_vec())
    }

    /// A partition's share of the edges, in at least one page. Every edge is in one partition's share.
    /// An undirected edge comes with its ends in either order. The first error is the last item.
    pub fn edges(&self, partition: PartitionId) -> impl Iterator<Item = Result<EdgePage, Error>> {
        let mut scan = Scan::new(self, partition, PAGE_NODES);
        until_error(move || scan.next_edges())
    }
}

fn check_partition(snapshot: &Snapshot, partition: PartitionId) -> Result<(), Error> {
    if partition.0 >= snapshot.client().schema().partitions {
        return Err(Error::InvalidArgument(format!("there is no partition {partition}")));
    }
    Ok(())
}

fn until_error<T>(
    mut next: impl FnMut() -> Result<Option<T>, Error>,
) -> impl Iterator<Item = Result<T, Error>> {
    let mut has_failed = false;
    std::iter::from_fn(move || {
        (!has_failed).then(|| next().inspect_err(|_| has_failed = true).transpose())?
    })
}

struct Scan<'a> {
    snapshot: &'a Snapshot,
    partition: PartitionId,
    page_nodes: usize,
    /// How many nodes have been scanned, unless that is all of them.
    scanned: Option<u64>,
    /// The nodes whose lists may go on past `position`.
    open: Vec<Handle>,
    position: u64,
}

impl<'a> Scan<'a> {
    fn new(snapshot: &'a Snapshot, partition: PartitionId, page_nodes: usize) -> Self {
        Self { snapshot, partition, page_nodes, scanned: Some(0), open: Vec::new(), position: 0 }
    }

    fn reader(&self) -> Reader<'a> {
        self.snapshot.client().reader(&Call::default())
    }

    fn next_nodes(&mut self) -> Result<Option<Vec<Handle>>, Error> {
        let Some(from) = self.scanned else { return Ok(None) };
        check_partition(self.snapshot, self.partition)?;
        let limit = self.page_nodes as u32;
        let nodes = self.reader().scan(self.snapshot.epoch(), self.partition, from, limit)?;
        self.scanned = (nodes.len() == self.page_nodes).then_some(from + u64::from(limit));
        Ok(Some(nodes))
    }

    /// Reads the same stretch of every open list. As the short ones end, the stretch grows.
    fn next_edges(&mut self) -> Result<Option<EdgePage>, Error> {
        if self.open.is_empty() {
            let Some(nodes) = self.next_nodes()? else { return Ok(None) };
            (self.open, self.position) = (nodes, 0);
        }
        let (epoch, nodes) = (self.snapshot.epoch(), std::mem::take(&mut self.open));
        let limit = (PAGE_ENTRIES / nodes.len().max(1)) as u32;
        let entries = self.reader().lists(epoch, self.partition, &nodes, self.position, limit)?;
        self.position += u64::from(limit);

        let directed = self.snapshot.client().schema().directed;
        let (mut neighbors, mut ends, mut listed_at) =
            (entries.neighbors.iter(), nodes.clone(), vec![]);
        for (place, (&node, &count)) in nodes.iter().zip(&entries.counts).enumerate() {
            // An undirected edge is listed at both ends, and taken from the one with the lesser handle.
            for &neighbor in neighbors.by_ref().take(count as usize) {
                if directed || node <= neighbor {
                    ends.push(neighbor);
                    listed_at.push(place);
                }
            }
            self.open.extend((count == limit).then_some(node));
        }
        let (ids, _) = self.reader().describe(epoch, &ends, false)?;
        let dst = listed_at.into_iter().map(|place| ids[place]).collect();
        Ok(Some(EdgePage { src: ids[nodes.len()..].to_vec(), dst }))
    }
}
