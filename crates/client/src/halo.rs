//! A server's halo: copies of rows or lists that other servers own, and that its own lists point to.
//!
//! It is chosen once, from the lists of the server's partitions, and then follows the owners' news. It
//! answers for the epochs of the last few seconds through which it has heard everything, and for any
//! other says that it holds nothing. So it is exact, and nobody waits for it.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{RwLock, RwLockReadGuard};
use std::time::Duration;

use foldhash::HashMap;
use shoal_graph::{Epoch, Fanout, Handle, NodeId, PartitionId, draw};
use shoal_protocol::Error;
use shoal_protocol::reads::Written;

use crate::read::Reader;
use crate::{Call, Client};

const FOLLOW_EVERY: Duration = Duration::from_millis(100);
/// It answers for the epochs since so many updates ago.
const UPDATES_KEPT: usize = 30;
const PAGE_NODES: usize = 1 << 14;
const PAGE_ENTRIES: usize = 1 << 20;
/// What a list costs beside its entries: its id, and finding it.
const LIST_BYTES: usize = 16;

/// What a halo holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// The rows that are pointed to most.
    Rows,
    /// The lists that are pointed to most for their length.
    BoundaryLists,
    /// The lists that are pointed to most.
    HubLists,
}

/// Empty until [`Halo::keep`] has filled it.
#[derive(Default)]
pub struct Halo(RwLock<Copies>, AtomicU64);

/// What a halo holds, and for which epochs.
#[derive(Default)]
pub struct Copies {
    /// The epoch of each recent update.
    heard: VecDeque<Epoch>,
    rows: HashMap<Handle, Row>,
    lists: HashMap<Handle, List>,
}

struct Row {
    id: NodeId,
    /// Oldest first. Each was the row from its first epoch until before its second.
    versions: Vec<(Epoch, Epoch, Box<[u8]>)>,
}

struct List {
    id: NodeId,
    entries: Vec<Handle>,
    /// When each of the last entries was written.
    written: VecDeque<Epoch>,
}

const OPEN: Epoch = Epoch(u64::MAX);

impl Copies {
    /// A node's id and row.
    pub fn row(&self, node: Handle, epoch: Epoch) -> Option<(NodeId, &[u8])> {
        let row = self.rows.get(&node)?;
        let version = row.versions.iter().find(|(from, until, _)| (*from..*until).contains(&epoch));
        Some((row.id, &version?.2))
    }

    /// Appends a node's draw, and says how many entries it has.
    pub fn draw(
        &self,
        node: Handle,
        (epoch, seed, fanout): (Epoch, u64, Fanout),
        positions: &mut Vec<u64>,
        out: &mut Vec<Handle>,
    ) -> Option<u32> {
        let list = self.lists.get(&node)?;
        let later = list.written.len() - list.written.partition_point(|&written| written <= epoch);
        positions.clear();
        draw::positions(seed, list.id, (list.entries.len() - later) as u64, fanout, positions);
        out.extend(positions.iter().map(|&position| list.entries[position as usize]));
        Some(positions.len() as u32)
    }
}

impl Halo {
    /// The newest epoch that it answers for.
    pub fn newest(&self) -> Option<Epoch> {
        Some(Epoch(self.1.load(Relaxed))).filter(|epoch| epoch.0 > 0)
    }

    /// Its copies, if they answer for this epoch.
    pub fn at(&self, epoch: Epoch) -> Option<RwLockReadGuard<'_, Copies>> {
        let copies = self.0.try_read().ok()?;
        (*copies.heard.front()?..=*copies.heard.back()?).contains(&epoch).then_some(copies)
    }

    /// Fills it for a server that holds these partitions, the first being its home, with a quarter as
    /// many bytes as they have. Then keeps it up to date until some news is lost.
    pub fn keep(
        &self,
        client: &Client,
        kind: Kind,
        held: &[PartitionId],
        applied: impl Fn() -> Epoch,
    ) -> Result<(), Error> {
        let call = Call { timeout: Some(Duration::from_secs(60)), ..Call::default() };
        let owners = Owners { reader: &|| client.reader(&call) };
        let mut epoch = applied();
        let (schema, mut own_bytes) = (client.schema(), 0);
        let mut pointed = HashMap::<Handle, u32>::default();
        for &partition in held {
            let nodes = (owners.reader)().scan(epoch, partition, 0, 1 << 24)?;
            own_bytes += nodes.len() * (size_of::<NodeId>() + schema.row_bytes());
            for nodes in nodes.chunks(PAGE_NODES) {
                for node in owners.lists(epoch, partition, nodes)?.into_iter().flatten() {
                    own_bytes += size_of::<u32>();
                    let counts = kind != Kind::Rows || partition == held[0];
                    if counts && !held.contains(&schema.owners().of(node)) {
                        *pointed.entry(node).or_default() += 1;
                    }
                }
            }
        }
        let (nodes, counts): (Vec<_>, Vec<_>) = pointed.into_iter().unzip();
        let bytes: Vec<usize> = match kind {
            Kind::Rows => vec![size_of::<NodeId>() + schema.row_bytes(); nodes.len()],
            _ => {
                let degrees = (owners.reader)().degrees(epoch, &nodes)?.into_iter();
                degrees.map(|degree| LIST_BYTES + size_of::<u32>() * degree as usize).collect()
            }
        };
        let worth = |at: usize| match kind {
            Kind::BoundaryLists => counts[at] as f32 / bytes[at] as f32,
            Kind::Rows | Kind::HubLists => counts[at] as f32,
        };
        let mut order: Vec<_> = (0..nodes.len()).collect();
        order
            .sort_unstable_by(|&a, &b| worth(b).total_cmp(&worth(a)).then(nodes[a].cmp(&nodes[b])));
        let mut room = own_bytes / 4;
        let fits = |&at: &usize| room.checked_sub(bytes[at]).map(|left| room = left).is_some();
        let chosen: Vec<_> = order.into_iter().filter(fits).map(|at| nodes[at]).collect();

        let mut copies = Copies { heard: [epoch].into(), ..Copies::default() };
        if kind == Kind::Rows {
            for (node, id, row) in owners.rows(epoch, &chosen)? {
                copies.rows.insert(node, Row { id, versions: vec![(epoch, OPEN, row)] });
            }
        } else {
            for partition in (0..schema.partitions).map(PartitionId) {
                let mine = chosen.iter().filter(|&&node| schema.owners().of(node) == partition);
                let nodes: Vec<_> = mine.copied().collect();
                let (ids, _) = (owners.reader)().describe(epoch, &nodes, false)?;
                let lists = owners.lists(epoch, partition, &nodes)?;
                for ((node, &id), entries) in nodes.into_iter().zip(ids.iter()).zip(lists) {
                    copies.lists.insert(node, List { id: NodeId(id), entries, written: [].into() });
                }
            }
        }
        *self.0.write().expect("no panic") = copies;

        loop {
            self.1.store(epoch.0, Relaxed);
            std::thread::sleep(FOLLOW_EVERY);
            let since = epoch;
            epoch = applied().max(since);
            if epoch > since {
                self.update(&owners, since, epoch, kind != Kind::Rows)?;
            }
        }
    }

    fn update(
        &self,
        owners: &Owners,
        since: Epoch,
        epoch: Epoch,
        lists: bool,
    ) -> Result<(), Error> {
        let news: Vec<Written> = (owners.reader)().written(since, epoch, lists)?;
        // The first and the last epoch in which each row was written.
        let mut rewritten = HashMap::<Handle, (Epoch, Epoch)>::default();
        let copies = self.0.read().expect("no panic");
        for written in news.iter().filter(|written| copies.rows.contains_key(&written.node)) {
            rewritten.entry(written.node).or_insert((written.epoch, epoch)).1 = written.epoch;
        }
        drop(copies);
        let rows = owners.rows(epoch, &rewritten.keys().copied().collect::<Vec<_>>())?;

        let Copies { heard, rows: held, lists } = &mut *self.0.write().expect("no panic");
        heard.push_back(epoch);
        heard.drain(..heard.len().saturating_sub(UPDATES_KEPT));
        for (node, _, row) in rows {
            let (first, last) = rewritten[&node];
            let versions = &mut held.get_mut(&node).expect("only held rows were fetched").versions;
            versions.last_mut().expect("a row has a version").1 = first;
            versions.retain(|version| version.1 > heard[0]);
            versions.push((last, OPEN, row));
        }
        for Written { node, neighbor, epoch } in news {
            if let Some(List { entries, written, .. }) = lists.get_mut(&node) {
                written.drain(..written.partition_point(|&written| written <= heard[0]));
                entries.push(neighbor);
                written.push_back(epoch);
            }
        }
        Ok(())
    }
}

/// The servers that own what a halo copies.
struct Owners<'a> {
    reader: &'a dyn Fn() -> Reader<'a>,
}

type Fetched = (Handle, NodeId, Box<[u8]>);

impl Owners<'_> {
    fn rows(&self, epoch: Epoch, nodes: &[Handle]) -> Result<Vec<Fetched>, Error> {
        if nodes.is_empty() {
            return Ok(Vec::new());
        }
        let (ids, x) = (self.reader)().describe(epoch, nodes, true)?;
        let rows = nodes.iter().zip(ids.iter()).zip(x.chunks(x.len() / nodes.len()));
        Ok(rows.map(|((&node, &id), row)| (node, NodeId(id), row.into())).collect())
    }

    fn lists(
        &self,
        epoch: Epoch,
        partition: PartitionId,
        nodes: &[Handle],
    ) -> Result<Vec<Vec<Handle>>, Error> {
        let mut lists = vec![Vec::new(); nodes.len()];
        let (mut open, mut from): (Vec<_>, u64) = ((0..nodes.len()).collect(), 0);
        while !open.is_empty() {
            let limit = PAGE_ENTRIES.div_ceil(open.len()) as u32;
            let asked: Vec<_> = open.iter().map(|&at| nodes[at]).collect();
            let page = (self.reader)().lists(epoch, partition, &asked, from, limit)?;
            let (mut counts, mut neighbors) = (page.counts.into_iter(), page.neighbors.into_iter());
            open.retain(|&at| {
                let count = counts.next().unwrap_or(0);
                lists[at].extend(neighbors.by_ref().take(count as usize));
                count == limit
            });
            from += u64::from(limit);
        }
        Ok(lists)
    }
}
