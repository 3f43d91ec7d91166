//! Reads the tables of an epoch as an export has them, and adds up what they hold.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use shoal_client::{EdgePage, Error, LastWrites, NodePage, PartitionId, Schema, Snapshot, Time};
use shoal_import::partition::Contents;
use shoal_import::source::{EdgeData, EdgeRun, NodeRun, Place};
use shoal_types::dating::RemovalAhead;

use super::typed::{Content, Part};

/// In nanoseconds since 1970. Every program that reads timestamps can hold it.
const YEAR_2200: i128 = 7_258_118_400 * 1_000_000_000;

/// A scan of one table. Each partition must be read once.
pub struct Scan<'a> {
    /// The epoch as the table sees it.
    pub own: Snapshot,
    pub part: &'a Part<'a>,
    /// The earliest time that an exported row may have. Older rows are exported with this time.
    ///
    /// It matters only in a graph that drops idle nodes, where it is the horizon. A node with an old row
    /// may have been kept alive by edges that have since left the window, and so are not exported.
    /// Changing the time affects no read, since reads from before the horizon are refused.
    earliest: Time,
    /// The last activity that an export gives a node which is never idle. Its edges without a time tell an import that, so
    /// it needs none, unless they may have been erased or left out.
    for_ever: Time,
    last_writes: Option<&'a LastWrites>,
    /// If it is of edges with times or dates, and some have been removed, the removals that are ahead of the clock.
    pub removals: Option<Vec<RemovalAhead>>,
    digest: AtomicU64,
    /// After this time, a first row of zeros without a `row_time` is *doubtful*. A copy takes it for no row, which is
    /// right for a group that was added. In one that was imported from a table of its own, it may bar earlier rows.
    doubtful_after: Time,
    has_met_doubtful_zeros: AtomicBool,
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
        let far = schema.timed.and_then(|it| it.unit?.at(YEAR_2200)).unwrap_or(Time::MAX / 2);
        let scan = |part: &'a Part<'a>| {
            let is_imported_apart = matches!(part.content, Content::Nodes(nodes, Some(group))
                if group.added.is_none() && nodes.groups[0].table != group.table);
            let own = snapshot.table(part.table())?;
            let has_past = clock.is_some() && matches!(part.content, Content::Edges(_));
            let removals = if has_past { own.removals_ahead()?.map(Vec::from_iter) } else { None };
            Ok(Self {
                doubtful_after: clock.filter(|_| is_imported_apart).unwrap_or(Time::MAX),
                has_met_doubtful_zeros: false.into(),
                own,
                part,
                earliest,
                for_ever: Time::MIN,
                last_writes,
                digest: Contents::digest_removals(removals.as_deref().unwrap_or_default()).into(),
                removals,
            })
        };
        let mut all = parts.iter().map(scan).collect::<Result<Vec<_>>>()?;
        let has_removed = |it: &Self| {
            it.removals.is_some() && matches!(it.part.content, Content::Edges(it) if it.is_untimed)
        };
        let may_lack_edges = snapshot.client().last_erasure().0 > 0 || all.iter().any(has_removed);
        if may_lack_edges && schema.drops_idle() {
            all.iter_mut().for_each(|it| it.for_ever = far);
        }
        Ok(all)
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
                .for_each(|it| *it = self.for_ever);
            let NodePage { ids, x, time, is_first, row_time, last_active, waits } = &page;
            let run = NodeRun {
                time,
                is_first,
                row_time,
                last_active,
                waits,
                ..NodeRun::new(self.place(), ids, x)
            };
            let row_bytes = x.len() / ids.len().max(1);
            self.digest.fetch_add(Contents::digest_rows(&run, row_bytes), Relaxed);
            let is_doubtful = |at: usize| {
                run.time_of(at) > self.doubtful_after
                    && is_first[at]
                    && (run.row_time_of(at), run.wait_of(at)) == (Time::MIN, None)
                    && x[at * row_bytes..][..row_bytes].iter().all(|&it| it == 0)
            };
            self.has_met_doubtful_zeros.fetch_or((0..ids.len()).any(is_doubtful), Relaxed);
            Ok(page)
        })
    }

    pub fn edges(&self, partition: PartitionId) -> impl Iterator<Item = Result<EdgePage, Error>> {
        let pages = self.own.edges_with_removed(partition, self.removals.is_some());
        pages.map(|page| page.map(without_unseen)).inspect(|page| {
            let Ok(EdgePage { src, dst, time, known_at, edge_attr, e_id, removed_at }) = page
            else {
                return;
            };
            let [times, known_at, ids] = [time, known_at, e_id].map(Vec::clone);
            let data = &EdgeData { times, attrs: edge_attr.clone(), ids, known_at };
            let removed_at = removed_at.as_deref().unwrap_or_default();
            let run = EdgeRun {
                removed_at,
                place: self.place(),
                src,
                dst,
                data,
                strings: [&[]; 2],
                near: [&[]; 2],
            };
            self.digest.fetch_add(
                Contents::digest_edges(&run, self.own.client().schema().directed()),
                Relaxed,
            );
        })
    }

    /// Whether a copy might take other rows than this graph does.
    pub fn has_met_doubtful_zeros(&self) -> bool {
        self.has_met_doubtful_zeros.load(Relaxed)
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

/// Leaves out the edges that were removed before the graph had a clock. No read has them, and no time could say so.
fn without_unseen(page: EdgePage) -> EdgePage {
    fn keep<T: Copy>(column: &[T], removed_at: &[Time]) -> Vec<T> {
        let records = column.chunks((column.len() / removed_at.len()).max(1)).zip(removed_at);
        records.filter(|it| *it.1 != Time::MIN).flat_map(|it| it.0).copied().collect()
    }
    let EdgePage { src, dst, time, known_at, edge_attr, e_id, removed_at } = &page;
    let Some(all) = removed_at.as_ref().filter(|it| it.contains(&Time::MIN)) else { return page };
    EdgePage {
        src: keep(src, all),
        dst: keep(dst, all),
        time: keep(time, all),
        known_at: keep(known_at, all),
        edge_attr: keep(edge_attr, all),
        e_id: keep(e_id, all),
        removed_at: Some(keep(all, all)),
    }
}
