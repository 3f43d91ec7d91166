//! Reads the tables of an epoch as an export has them, and adds up what they hold.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use rayon::prelude::*;
use shoal_client::{
    At, Call, Client, EdgePage, Error, LastWrites, NodePage, PartitionId, Schema, Snapshot, Source,
    Time,
};
use shoal_import::partition::Contents;
use shoal_import::source::{EdgeData, EdgeRun, NodeRun, Place};
use shoal_protocol::bookmarks::EXPORTED_ORIGIN;

use super::typed::{self, Content, Part};

/// A scan of one table. Each partition must be read once.
pub struct Scan<'a> {
    /// The epoch as the table sees it.
    pub own: Snapshot,
    pub part: &'a Part<'a>,
    /// The earliest time that an exported row may have. Older rows are exported with this time.
    ///
    /// It matters only in a graph that drops idle nodes, where it is the horizon. A node with an old row
    /// may have been kept alive by edges that have since left the window, and so are not exported. If that
    /// row were ingested with its true time, the node would be dropped as idle before its next edge
    /// arrived. Changing the time affects no read, since reads from before the horizon are refused.
    earliest: Time,
    last_writes: Option<&'a LastWrites>,
    digest: AtomicU64,
}

impl<'a> Scan<'a> {
    /// A scan of each of the `parts` of an epoch that has this schema and this clock.
    pub fn all(
        snapshot: &Snapshot,
        (schema, clock): (&Schema, Option<Time>),
        parts: &'a [Part<'a>],
        last_writes: Option<&'a LastWrites>,
    ) -> Result<Vec<Self>> {
        let earliest =
            clock.filter(|_| schema.drops_idle()).map_or(Time::MIN, |it| schema.next_horizon(it));
        let scan = |part: &'a Part<'a>| {
            Ok(Self {
                own: snapshot.table(part.table())?,
                part,
                earliest,
                last_writes,
                digest: 0.into(),
            })
        };
        parts.iter().map(scan).collect()
    }

    pub fn nodes(&self, partition: PartitionId) -> impl Iterator<Item = Result<NodePage, Error>> {
        let pages: Box<dyn Iterator<Item = _>> = match self.part.content {
            Content::Nodes(_, None) => Box::new(self.own.bare_nodes(partition, self.last_writes)),
            _ => Box::new(self.own.nodes_with(partition, self.last_writes)),
        };
        pages.map(|page: Result<NodePage, Error>| {
            let mut page = page?;
            page.time.iter_mut().for_each(|time| *time = self.earliest.max(*time));
            page.last_active
                .iter_mut()
                .filter(|it| **it == Time::MAX)
                .for_each(|it| *it = Time::MIN);
            let NodePage { ids, x, time, is_first, row_time, last_active, waits } = &page;
            let run = NodeRun {
                time,
                is_first,
                row_time,
                last_active,
                waits,
                ..NodeRun::new(self.place(), ids, x)
            };
            self.digest.fetch_add(Contents::digest_rows(&run, x.len() / ids.len().max(1)), Relaxed);
            Ok(page)
        })
    }

    pub fn edges(&self, partition: PartitionId) -> impl Iterator<Item = Result<EdgePage, Error>> {
        self.own.edges(partition).inspect(|page| {
            let Ok(EdgePage { src, dst, time, known_at, edge_attr, e_id }) = page else { return };
            let [times, known_at, ids] = [time, known_at, e_id].map(Vec::clone);
            let data = &EdgeData { times, attrs: edge_attr.clone(), ids, known_at };
            let run = EdgeRun { place: self.place(), src, dst, data, near: [&[]; 2] };
            self.digest.fetch_add(
                Contents::digest_edges(&run, self.own.client().schema().directed()),
                Relaxed,
            );
        })
    }

    fn place(&self) -> Place<'_> {
        Place::new(&self.part.path, 0)
    }

    /// What a graph holds, once all its tables have been scanned.
    pub fn contents(all: &[Self], (schema, clock): (&Schema, Option<Time>)) -> Contents {
        let mut contents = Contents::of_schema(schema, clock);
        for Self { part, digest, .. } in all {
            match part.content {
                Content::Nodes(nodes, group) => {
                    let group = group.filter(|it| it.row_bytes() > 0).map(|it| &it.name[..]);
                    contents.add_rows(&nodes.name, group.as_slice(), digest.load(Relaxed));
                }
                Content::Edges(relation) => {
                    contents.add_edges(schema, relation, digest.load(Relaxed))
                }
            }
        }
        contents
    }
}

/// What an export of a graph would hold now. It reads the whole graph.
pub fn contents(client: &Client, call: &Call) -> Result<Contents> {
    let (epoch, bookmarks) = client.bookmarks(call)?;
    let (snapshot, schema) =
        (client.snapshot(At::Epoch(epoch), call)?, client.newest_schema(call)?.at(epoch));
    let clock = schema.timed.map(|_| Source::Snapshot(snapshot.clone()).clock(call)).transpose()?;
    // Only a cluster that uses format version 13 lists an origin.
    let last_writes =
        (clock.is_some() && bookmarks.contains_key(EXPORTED_ORIGIN)).then(|| LastWrites::new(None));
    let parts = typed::parts(&schema, epoch);
    let scans = Scan::all(&snapshot, (&schema, clock), &parts, last_writes.as_ref())?;
    scans.par_iter().try_for_each(|scan| {
        (0..schema.partitions).map(PartitionId).try_for_each(|partition| match scan.part.content {
            Content::Nodes(..) => scan.nodes(partition).try_for_each(|page| page.map(drop)),
            Content::Edges(_) => scan.edges(partition).try_for_each(|page| page.map(drop)),
        })
    })?;
    Ok(Scan::contents(&scans, (&schema, clock)))
}
