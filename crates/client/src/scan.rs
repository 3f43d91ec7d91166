//! Reading all of an epoch, a partition and a page at a time.
//!
//! Each page is an ordinary read with its own deadline, so a scan fails over like a batch and holds
//! nothing on a server in between. No page is large, however long a list is. A scan that may outlast
//! the retention time needs its epoch pinned. It leaves out the nodes that have been erased, and may fail with
//! [`Error::Erased`] if more are erased meanwhile.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use shoal_protocol::reads::{MOST_ERASED, MOST_REMOVALS};
use shoal_protocol::version::Level;
use shoal_protocol::{Error, edge_data};
use shoal_types::dating::RemovalAhead;
use shoal_types::{Epoch, Handle, PartitionId, Schema, Time};

use crate::read::{Reader, Wanted};
use crate::{Call, Snapshot, Source};

/// The most rows or list entries, in bytes, and the most nodes that one page asks for.
const PAGE_BYTES: usize = 4 << 20;
const PAGE_NODES: usize = 16 << 10;

/// Some of a partition's nodes.
#[derive(Default)]
pub struct NodePage {
    /// Their ids.
    pub ids: Vec<i64>,
    /// A row for each, end to end.
    pub x: Vec<u8>,
    /// In a graph with times, a node is listed once for each version of its row, and this says from
    /// when each holds. It is [`Time::MIN`] for a row that was imported without a time.
    pub time: Vec<Time>,
    /// In a graph with times, whether each row is the first that its node has. A node's rows come
    /// oldest first, and only its first two can have the same time.
    pub is_first: Vec<bool>,
    /// With [`LastWrites`], the `row_time` of each row that waits, and for any other the latest among its node's others.
    /// It is [`Time::MIN`] if there is none.
    pub row_time: Vec<Time>,
    /// With [`LastWrites`], when each row's node was last active, or [`Time::MAX`] if it is never idle.
    pub last_active: Vec<Time>,
    /// With [`LastWrites`], this is set for each row that waits for the clock. It is the row's time if a slower feed creates its
    /// node sooner, or [`Time::MIN`] if the row is then left out.
    pub waits: Vec<Option<Time>>,
}

/// Makes a scan of a graph with times also read what decides how its nodes take later writes.
pub struct LastWrites {
    are_exact: AtomicBool,
    patience: Option<Duration>,
}

impl LastWrites {
    /// A replica forgets the replaced `row_time`s of earlier epochs when it is restarted. The scan waits
    /// for one that has not, for this long or else for its timeout.
    pub fn new(patience: Option<Duration>) -> Self {
        Self { are_exact: true.into(), patience }
    }

    /// Whether all that were read so far are known to be exact.
    pub fn are_exact(&self) -> bool {
        self.are_exact.load(Relaxed)
    }
}

/// A node whose place in [`Snapshot::ids`] has -1.
pub struct ErasedPlace {
    /// Its integer id.
    pub id: i64,
    /// As in [`Source::created`].
    pub created: Time,
    /// As in [`Source::community`].
    pub community: u32,
    /// The epoch that erased it, which may be before the snapshot's.
    pub erased: Epoch,
}

/// Some edges.
#[derive(Default)]
pub struct EdgePage {
    /// Where each starts.
    pub src: Vec<i64>,
    /// Where each ends.
    pub dst: Vec<i64>,
    /// Their times, if the graph has any.
    pub time: Vec<Time>,
    /// When each became known, if the graph has times.
    pub known_at: Vec<Time>,
    /// Their attributes, as little-endian float32.
    pub edge_attr: Vec<u8>,
    /// Their ids, if the graph has any.
    pub e_id: Vec<i64>,
    /// With [`Snapshot::edges_with_removed`], when each was removed, or [`Time::MAX`].
    pub removed_at: Option<Vec<Time>>,
}

impl Snapshot {
    /// A partition's nodes, in at least one page. The first error is the last item.
    pub fn nodes(&self, partition: PartitionId) -> impl Iterator<Item = Result<NodePage, Error>> {
        self.nodes_with(partition, None)
    }

    /// As [`Snapshot::nodes`], but without features. Each node comes once, with the time of its creation.
    pub fn bare_nodes<'a>(
        &'a self,
        partition: PartitionId,
        last_writes: Option<&'a LastWrites>,
    ) -> impl Iterator<Item = Result<NodePage, Error>> {
        let mut scan = Scan { last_writes, ..Scan::new(self, partition, PAGE_NODES) };
        until_error(move || {
            let Some(nodes) = scan.next_nodes()? else { return Ok(None) };
            let ids = scan.reader().describe(self.epoch(), &nodes, false)?.0.to_vec();
            let has_times = self.client().schema().timed.is_some() && !ids.is_empty();
            let created = || Source::Snapshot(self.clone()).created(&ids, &Call::default());
            let time = if has_times { created()? } else { Vec::new() };
            let last = scan.last_writes(&nodes)?.into_iter();
            let waits = |until: Time| (until > Time::MIN).then_some(Time::MIN);
            let (row_time, last_active, waits) =
                last.map(|[_, active, until]| (Time::MIN, active, waits(until))).collect();
            let is_first = vec![true; time.len()];
            Ok(Some(NodePage { ids, x: Vec::new(), time, is_first, row_time, last_active, waits }))
        })
    }

    /// As [`Snapshot::nodes`], with the nodes' `last_writes` if those are wanted.
    pub fn nodes_with<'a>(
        &'a self,
        partition: PartitionId,
        last_writes: Option<&'a LastWrites>,
    ) -> impl Iterator<Item = Result<NodePage, Error>> {
        let size = PAGE_BYTES.div_ceil(self.client().schema().row_bytes().max(1)).min(PAGE_NODES);
        let mut scan = Scan { last_writes, ..Scan::new(self, partition, size) };
        let mut open = Vec::new();
        until_error(move || {
            if self.client().schema().timed.is_some() {
                return scan.next_versions(&mut open);
            }
            let Some(nodes) = scan.next_nodes()? else { return Ok(None) };
            let (ids, x) = scan.reader().describe(self.epoch(), &nodes, scan.has_rows())?;
            Ok(Some(NodePage { ids: ids.to_vec(), x: x.to_vec(), ..NodePage::default() }))
        })
    }

    /// One page of a partition's ids, beginning with its `from`th node. It is empty past the end. An erased node has -1 in its place.
    pub fn ids(&self, partition: PartitionId, from: u64, call: &Call) -> Result<Vec<i64>, Error> {
        check_partition(self, partition)?;
        let reader = || self.client().reader(call);
        let nodes = reader().scan(self.epoch(), partition, from, PAGE_NODES as u32)?;
        let kept = Vec::from_iter(nodes.iter().copied().filter(|it| !it.is_blank()));
        let mut ids = match reader().describe(self.epoch(), &kept, false) {
            // One has been erased since the scan, which now gives a blank for it.
            Err(Error::Erased { .. }) => return self.ids(partition, from, call),
            described => described?.0.to_vec().into_iter(),
        };
        Ok(nodes
            .iter()
            .map(|it| if it.is_blank() { -1 } else { ids.next().unwrap_or(-1) })
            .collect())
    }

    /// What is left of the nodes for which [`Snapshot::ids`] gives -1, in the same order. It is `None` if the cluster's
    /// upgrade is not finished, so that its servers may not be able to tell.
    pub fn erased_places(
        &self,
        partition: PartitionId,
        call: &Call,
    ) -> Result<Option<Vec<ErasedPlace>>, Error> {
        check_partition(self, partition)?;
        let (client, mut all, mut from) = (self.client(), Vec::new(), 0);
        if !client.has_level(Level::STEADY_LISTINGS, client.deadline(call)) {
            return Ok(None);
        }
        loop {
            let page = client.reader(call).erased_places(self.epoch(), partition, from)?;
            for &[node, id, created, erased] in &page {
                let community = client.schema().community_of(Handle(node as u64));
                all.push(ErasedPlace { id, created, community, erased: Epoch(erased as u64) });
                from = node as u64 + 1;
            }
            if page.len() < MOST_ERASED {
                return Ok(Some(all));
            }
        }
    }

    /// A partition's share of the edges, in at least one page. Every edge is in one partition's share.
    /// An undirected edge comes with its ends in either order. The first error is the last item.
    pub fn edges(&self, partition: PartitionId) -> impl Iterator<Item = Result<EdgePage, Error>> {
        self.edges_with_removed(partition, false)
    }

    /// As [`Snapshot::edges`]. If it `is_wanted`, a graph with times gives its removed edges too.
    pub fn edges_with_removed(
        &self,
        partition: PartitionId,
        is_wanted: bool,
    ) -> impl Iterator<Item = Result<EdgePage, Error>> {
        let mut scan =
            Scan::new(self, partition, page_entries(self.client().schema()).min(PAGE_NODES));
        until_error(move || scan.next_edges(is_wanted))
    }

    /// One page of a node's list in this snapshot's relation, after its first `from` entries, for a list that no batch could
    /// hold. It has `src`, `time` and `edge_attr`, and is empty past the end.
    pub fn neighbors(&self, id: i64, from: u64, call: &Call) -> Result<EdgePage, Error> {
        let (client, epoch, schema) = (self.client(), self.epoch(), self.client().schema());
        let node = client.reader(call).handles(&[id], Wanted::Exactly(epoch))?.value;
        let (partition, page) = (schema.owners().of(node[0]), (from, page_entries(schema) as u32));
        let entries = client.reader(call).lists(epoch, partition, &node, page, false)?;
        if entries.neighbors.iter().any(|it| it.is_blank()) {
            return Err(Error::Erased { ids: Vec::new() });
        }
        let of_sources = client.table(schema.relation().source)?;
        let src = of_sources.reader(call).describe(epoch, &entries.neighbors, false)?.0.to_vec();
        let [time, edge_attr, _] = entries.columns;
        let time = time.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect();
        Ok(EdgePage { src, time, edge_attr, ..EdgePage::default() })
    }

    /// The relation's removals that are ahead of the clock, in order. It is `None` if the relation has neither those, nor
    /// removed edges that an earlier time shows.
    pub fn removals_ahead(&self) -> Result<Option<BTreeSet<RemovalAhead>>, Error> {
        let (client, mut all) = (self.client(), None::<BTreeSet<_>>);
        if !client.has_level(Level::REMOVALS, client.deadline(&Call::default())) {
            return Ok(None);
        }
        for partition in (0..client.schema().partitions).map(PartitionId) {
            for from in (0..).step_by(MOST_REMOVALS) {
                let (has_past, page) =
                    client.reader(&Call::default()).removals(self.epoch(), partition, from)?;
                let removal = |&[dst, src, known_at, time, has_id, e_id]: &[i64; 6]| {
                    let (src, dst) = if client.schema().directed() {
                        (src, dst)
                    } else {
                        (src.min(dst), src.max(dst))
                    };
                    let (time, e_id) =
                        (Some(time).filter(|&it| it > Time::MIN), (has_id != 0).then_some(e_id));
                    RemovalAhead { known_at, src, dst, e_id, time }
                };
                if has_past {
                    all.get_or_insert_default().extend(page.iter().map(removal));
                }
                if page.len() < MOST_REMOVALS {
                    break;
                }
            }
        }
        Ok(all)
    }
}

/// The most list entries that one page asks for. It is fewer if edges have more data.
fn page_entries(schema: &Schema) -> usize {
    PAGE_BYTES.div_ceil(size_of::<u32>() + edge_data::widths(schema).iter().sum::<usize>())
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

/// The nodes whose rows may have more than `position` versions, each with its id.
struct OpenRows {
    nodes: Vec<(Handle, i64)>,
    position: usize,
}

struct Scan<'a> {
    snapshot: &'a Snapshot,
    partition: PartitionId,
    page_nodes: usize,
    /// How many nodes have been scanned so far, or `None` once all have been.
    scanned: Option<u64>,
    /// Groups of nodes whose lists may have more entries, each with how many have been read.
    open: Vec<(Vec<Handle>, u64)>,
    last_writes: Option<&'a LastWrites>,
}

impl<'a> Scan<'a> {
    fn new(snapshot: &'a Snapshot, partition: PartitionId, page_nodes: usize) -> Self {
        Self {
            snapshot,
            partition,
            page_nodes,
            scanned: Some(0),
            open: Vec::new(),
            last_writes: None,
        }
    }

    /// See [`Reader::last_writes`]. It is empty unless those are wanted.
    fn last_writes(&self, nodes: &[Handle]) -> Result<Vec<[Time; 3]>, Error> {
        let Some(wanted) = self.last_writes else { return Ok(Vec::new()) };
        let (epoch, is_exact) = (self.snapshot.epoch(), wanted.are_exact());
        let read = |is_exact| {
            let call = Call { timeout: wanted.patience.filter(|_| is_exact), ..Call::default() };
            self.snapshot.client().reader(&call).last_writes(epoch, self.partition, nodes, is_exact)
        };
        match read(is_exact) {
            Err(Error::Unavailable { .. }) if is_exact => {
                wanted.are_exact.store(false, Relaxed);
                read(false)
            }
            outcome => outcome,
        }
    }

    fn reader(&self) -> Reader<'a> {
        self.snapshot.client().reader(&Call::default())
    }

    fn has_rows(&self) -> bool {
        self.snapshot.client().schema().groups().next().is_some()
    }

    fn next_nodes(&mut self) -> Result<Option<Vec<Handle>>, Error> {
        let Some(from) = self.scanned else { return Ok(None) };
        check_partition(self.snapshot, self.partition)?;
        let limit = self.page_nodes as u32;
        let mut nodes = self.reader().scan(self.snapshot.epoch(), self.partition, from, limit)?;
        self.scanned = (nodes.len() == self.page_nodes).then_some(from + u64::from(limit));
        nodes.retain(|it| !it.is_blank());
        Ok(Some(nodes))
    }

    /// Reads the next versions of some of the nodes that have more, or else the first versions of new
    /// nodes.
    ///
    /// A server must count its way past the versions that it skips. So each request asks for as many
    /// versions as all the earlier ones together, and for correspondingly fewer nodes.
    fn next_versions(&mut self, open: &mut Vec<OpenRows>) -> Result<Option<NodePage>, Error> {
        let epoch = self.snapshot.epoch();
        let OpenRows { nodes: mut rest, position } = match open.pop() {
            Some(rows) => rows,
            None => {
                let Some(nodes) = self.next_nodes()? else { return Ok(None) };
                let (ids, _) = self.reader().describe(epoch, &nodes, false)?;
                OpenRows { nodes: nodes.into_iter().zip(ids.to_vec()).collect(), position: 0 }
            }
        };
        // Asking for two versions at first shows that most nodes have only one.
        let page_versions = 2 * self.page_nodes;
        let limit = position.clamp(2, page_versions);
        let asked = rest.split_off(rest.len().saturating_sub(page_versions / limit));
        open.extend((!rest.is_empty()).then_some(OpenRows { nodes: rest, position }));
        let nodes = Vec::from_iter(asked.iter().map(|&(node, _)| node));
        let versions = self.reader().versions(
            epoch,
            self.partition,
            &nodes,
            position as u64,
            limit as u32,
            self.last_writes.is_some(),
        )?;
        let last_writes = self.last_writes(&nodes)?;

        let record_bytes = versions.time_bytes + self.snapshot.client().schema().row_bytes();
        let mut records =
            versions.records.chunks_exact(record_bytes).map(|it| it.split_at(versions.time_bytes));
        let (mut page, mut nodes) = (NodePage::default(), Vec::new());
        for (at, (&(node, id), &count)) in asked.iter().zip(&versions.counts).enumerate() {
            for (place, (times, row)) in (position..).zip(records.by_ref().take(count as usize)) {
                let mut times = times.as_chunks().0.iter().copied().map(Time::from_le_bytes);
                page.ids.push(id);
                page.time.extend(times.next());
                let wait = times.next().zip(times.next()).filter(|it| it.1 != Time::MAX);
                page.is_first.push(place == 0);
                page.x.extend_from_slice(row);
                page.row_time.extend(last_writes.get(at).map(|it| wait.map_or(it[0], |own| own.0)));
                page.waits.extend(last_writes.get(at).map(|_| wait.map(|own| own.1)));
                page.last_active.extend(last_writes.get(at).map(|it| it[1]));
            }
            nodes.extend((count as usize == limit).then_some((node, id)));
        }
        open.extend((!nodes.is_empty()).then_some(OpenRows { nodes, position: position + limit }));
        Ok(Some(page))
    }

    /// Reads the next entries of some lists that have more. The longer those prove to be, the more is asked
    /// of fewer, so that a server need not read a page of its disk many times.
    fn next_edges(&mut self, with_removed: bool) -> Result<Option<EdgePage>, Error> {
        let (mut nodes, position) = match self.open.pop() {
            Some(open) => open,
            None => match self.next_nodes()? {
                Some(nodes) => (nodes, 0),
                None => return Ok(None),
            },
        };
        let (epoch, schema) = (self.snapshot.epoch(), self.snapshot.client().schema());
        let (room, mut open) = (page_entries(schema), Vec::new());
        let limit = (room / nodes.len().max(1)).max(8 * position as usize).min(room);
        let rest = nodes.split_off(nodes.len().min(room / limit));
        let limit = limit as u32;
        let entries =
            self.reader().lists(epoch, self.partition, &nodes, (position, limit), with_removed)?;

        let (widths, mut columns) = (edge_data::widths(schema), [const { Vec::new() }; 3]);
        let (mut neighbors, mut sources, mut listed_at) =
            (entries.neighbors.iter().enumerate(), vec![], vec![]);
        let (mut known_at, mut removed_at) = (Vec::new(), Vec::new());
        for (place, (&node, &count)) in nodes.iter().zip(&entries.counts).enumerate() {
            // An undirected edge is listed at both ends, and taken from the one with the lesser handle.
            for (entry, &neighbor) in neighbors.by_ref().take(count as usize) {
                if !neighbor.is_blank() && (schema.directed() || node <= neighbor) {
                    sources.push(neighbor);
                    listed_at.push(place);
                    known_at.extend(entries.known_at.get(entry));
                    removed_at.extend(entries.removed_at.get(entry));
                    for ((kept, all), width) in columns.iter_mut().zip(&entries.columns).zip(widths)
                    {
                        kept.extend_from_slice(&all[entry * width..][..width]);
                    }
                }
            }
            open.extend((count == limit).then_some(node));
        }
        let groups = [(rest, position), (open, position + u64::from(limit))];
        self.open.extend(groups.into_iter().filter(|it| !it.0.is_empty()));
        let (ids, _) = self.reader().describe(epoch, &nodes, false)?;
        let of_sources = self.snapshot.client().table(schema.relation().source)?;
        let (src, _) = of_sources.reader(&Call::default()).describe(epoch, &sources, false)?;
        let dst = listed_at.into_iter().map(|place| ids[place]).collect();
        let [time, edge_attr, e_id] = columns;
        let [time, e_id] = [time, e_id]
            .map(|bytes| bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect());
        let removed_at = with_removed.then_some(removed_at);
        Ok(Some(EdgePage { src: src.to_vec(), dst, time, known_at, edge_attr, e_id, removed_at }))
    }
}
