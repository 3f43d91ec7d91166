//! Splits a write into one part for each partition that it changes.
//!
//! A node that the write may create has no handle yet, so the parts refer to it by a placeholder, an
//! *unborn* handle. Another write may create the node first. The parts also say what to do in that
//! case, so they are right either way.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use shoal_catalog::Layout;
use shoal_catalog::{Listing, Unsettled};
use shoal_graph::{Part, RowTraits};
use shoal_protocol::Error;
use shoal_protocol::version::Level;
use shoal_types::dating::TIMELESS;
use shoal_types::{Epoch, Handle, Node, PartitionId, Schema, TableId, Time};

use super::placing::Placed;
use super::request::Write;
use super::resolved::Resolved;
use super::room::Reservation;
use super::runs::{EdgeRun, run_of, zero_row};
use super::{Gateway, Job};
use crate::parts::SealedPart;

/// A write, ready to be stored.
#[derive(Default)]
pub(super) struct Split {
    pub parts: BTreeMap<PartitionId, SealedPart>,
    /// The partitions that must have a majority of replicas up: those that own the write's nodes, or
    /// hold their entries in the directory.
    pub touched: BTreeSet<PartitionId>,
    /// The partitions whose parts have rows.
    pub with_rows: BTreeSet<PartitionId>,
    /// The tables for which the writer gave rows.
    pub row_tables: Vec<(TableId, bool)>,
    pub edges: u64,
    /// The rows that the writer gave.
    pub rows: u64,
    /// Whether it gave no time for one of its rows, and for one of its edges.
    pub has_undated_rows: bool,
    pub has_undated_edges: bool,
    pub removals: u64,
    pub has_undated_removals: bool,
    pub erases: Option<shoal_catalog::ErasingStep>,
    /// The nodes that it may create, and those that may be dropped as idle before its commit, in
    /// order. The catalog decides which of them exist. Each piece but the last fills a command.
    pub pieces: Vec<Arc<Vec<Unsettled>>>,
    /// Each unsettled node was looked up at this epoch or a later one.
    pub looked: Epoch,
    /// Every other node has had a row or an edge at this time or later.
    pub active_since: Time,
}

impl Gateway {
    /// This ends the write's reservation, since the later steps only send what it builds.
    pub(super) async fn split(
        &self,
        job: &Job,
        room: Reservation,
        Placed { write, resolved, homes }: Placed,
    ) -> Result<(Split, Write), Error> {
        let (schema, layout) = (job.schema.clone(), self.ports().state().layout.clone());
        let work = move || (Split::new(&schema, &write, resolved, &homes, &layout), write);
        self.compute(&room, job.bytes, job.call.deadline, work).await
    }
}

impl Split {
    /// `homes` has the partition of each node that the write may create. The replicas can find
    /// that it creates a node which has a handle already, because a faster feed has named that for a later time.
    fn new(
        schema: &Schema,
        write: &Write,
        resolved: Resolved,
        homes: &[PartitionId],
        layout: &Layout,
    ) -> Self {
        let uses_15 = layout.uses(15);
        let Resolved {
            found, created, zero_rows, fading, looked, active_since, removed_ends, ..
        } = resolved;
        let owners = schema.owners();
        let edges_follow_latest = write.times.edges_follow_latest();
        let (is_backfill, fills_first_steps) = (write.is_backfill, write.is_backfill && uses_15);
        let fills_steps_ahead = is_backfill && layout.has(Level::FIRST_ROWS_AHEAD);
        let empty = Part {
            is_backfill,
            fills_first_steps,
            fills_steps_ahead,
            edges_follow_latest,
            skips_hidden_rows: layout.has(Level::WHOLE_RECORDS) && !write.times.rows.is_empty(),
            undated_rows_bar: layout.has(Level::WHOLE_RECORDS)
                && !is_backfill
                && write.times.has_undated_rows()
                && !write.times.undated_rows_are_oldest,
            ..Part::default()
        };
        let mut parts = vec![empty; schema.partitions as usize];
        let mut unborn = HashMap::with_capacity(created.len());
        for (&node, &home) in created.iter().zip(homes) {
            let own = &mut parts[home.index()].nodes[node.table].created;
            let handle = Handle::unborn(home, own.len() as u32);
            own.push(node.id);
            parts[owners.shard_of(node.id).index()].nodes[node.table].named.push((node.id, handle));
            unborn.insert(node, handle);
        }
        let handle = |(found, id): (Option<Handle>, &Node)| found.unwrap_or_else(|| unborn[id]);
        let handles = &Vec::from_iter(found.into_iter().zip(write.ids()).map(handle));
        if schema.drops_idle() {
            note_edges(schema, write, handles, &mut parts);
        }
        let given = write.times.given_dates();
        write.edge_runs.iter().for_each(|run| add_edges(run, write, given, handles, &mut parts));
        add_zeros(schema, write, &created[created.len() - zero_rows..], &unborn, &mut parts);
        add_rows(schema, write, handles, &mut parts, uses_15);
        for run in &write.removals {
            run.split((schema, write.times.undated), (&removed_ends, &unborn), &mut parts);
        }

        let mut is_touched = Vec::from_iter(parts.iter().map(|part| !part.is_empty()));
        for id in write.removals.iter().flat_map(|run| run.ends()).flatten() {
            is_touched[owners.shard_of(id.id).index()] = true;
        }
        for (&id, &node) in write.ids().iter().zip(handles) {
            is_touched[owners.shard_of(id.id).index()] = true;
            is_touched[owners.of(node).index()] = true;
        }
        let partitions = || (0..schema.partitions).map(PartitionId);
        let only_fading = fading.keys().filter(|id| !unborn.contains_key(id));
        let mut unsettled = Vec::from_iter(
            created.iter().chain(only_fading).chain(&removed_ends.absent).map(|id| Unsettled {
                table: id.table,
                id: id.id,
                unborn: unborn.get(id).and_then(|node| node.unborn_place()),
                found: fading.get(id).map(|node| (node.handle, node.active)),
                is_refreshed: removed_ends.fading.binary_search(id).is_err(),
            }),
        );
        unsettled.sort_unstable_by_key(Unsettled::node);
        let (whole, rest) = unsettled.as_chunks::<{ Listing::COMMAND_NODES }>();
        let pieces = whole.iter().map(|it| &it[..]).chain([rest]).filter(|_| !unsettled.is_empty());
        let with_rows = partitions()
            .filter(|it| parts[it.index()].rows.values().any(|rows| !rows.nodes.is_empty()))
            .collect();
        let changed = partitions().zip(parts).filter(|(_, part)| !part.is_empty());
        Self {
            parts: changed.map(|(at, part)| (at, SealedPart::new(part.encode()))).collect(),
            touched: partitions().zip(is_touched).filter_map(|(at, is)| is.then_some(at)).collect(),
            with_rows,
            row_tables: write.row_tables(),
            edges: write.src().len() as u64,
            rows: write.rows().len() as u64,
            has_undated_rows: !write.is_backfill && write.times.has_undated_rows(),
            has_undated_edges: write.times.known().contains(&TIMELESS),
            removals: write.removal_count() as u64,
            has_undated_removals: write.removals.iter().any(|run| run.known_at().is_empty()),
            erases: None,
            pieces: pieces.map(|piece| Arc::new(piece.to_vec())).collect(),
            looked,
            active_since,
        }
    }

    /// The nodes in all its `pieces`.
    pub fn unsettled(&self) -> impl Iterator<Item = &Unsettled> {
        self.pieces.iter().flat_map(|piece| piece.iter())
    }

    /// An empty write. Storing it only checks that these partitions have a majority of replicas up.
    pub fn touching(partitions: impl Iterator<Item = PartitionId>) -> Self {
        Self { touched: partitions.collect(), ..Self::default() }
    }
}

/// Lists each edge of a run at its `dst`, and at its `src` if the relation has a reverse or is undirected. `given` is
/// as from [`Times::given_dates`](super::times::Times::given_dates).
fn add_edges(run: &EdgeRun, write: &Write, given: &[Time], handles: &[Handle], parts: &mut [Part]) {
    let EdgeRun { schema, reverse, places, data } = run;
    let (owners, table, has_data) =
        (schema.owners(), schema.relation().table, schema.has_edge_data());
    let (sources, targets) =
        (&handles[write.src()][places.clone()], &handles[write.dst()][places.clone()]);
    let is_undirected = !schema.directed();
    for (edge, (&src, &dst)) in sources.iter().zip(targets).enumerate() {
        let (time, date) = (
            write.times.edges.get(places.start + edge),
            write.times.dates.get(places.start + edge),
        );
        let is_timeless = time == Some(&TIMELESS);
        let given = given.get(places.start + edge).filter(|_| is_timeless);
        let given = given.map(|&it| if it == TIMELESS { Time::MIN } else { it });
        let mut list = |table, node: Handle, (neighbor, ends): (Handle, Range<usize>)| {
            let part = &mut parts[owners.of(node).index()].lists[table];
            part.entries.push((node, neighbor));
            part.neighbor_ids
                .extend(date.map(|_| write.ids()[ends.start + places.start + edge].id));
            part.dates.extend(date.filter(|_| is_timeless));
            part.given_dates.extend(given);
            if has_data {
                part.edges.push_from(data, edge, schema);
            }
        };
        list(table, dst, (src, write.src()));
        if let Some(table) = reverse.or((is_undirected && src != dst).then_some(table)) {
            list(table, src, (dst, write.dst()));
        } else if let Some(&date) = date.filter(|_| !is_undirected) {
            let owner = &mut parts[owners.of(src).index()].nodes[schema.relation().source];
            let is_undated = is_timeless && given.is_none_or(|it| it == Time::MIN);
            (if is_undated { &mut owner.untimed_sources } else { &mut owner.sources })
                .push((src, date));
        }
    }
}

/// Adds a row of zeros for each of these nodes, which only an edge creates. It has the time of the node's first
/// edge that has one, or else of its first.
fn add_zeros(
    schema: &Schema,
    write: &Write,
    nodes: &[Node],
    unborn: &HashMap<Node, Handle>,
    parts: &mut [Part],
) {
    let (times, mut firsts) = (&write.times, vec![(TIMELESS, Time::MAX); nodes.len()]);
    let edges = times.edges.iter().copied().zip(times.dates.iter().copied());
    for (id, edge) in write.ids().iter().zip(edges.clone().chain(edges)) {
        if let Ok(at) = nodes.binary_search(id) {
            firsts[at] = firsts[at].min(edge);
        }
    }
    let follows_latest = times.edges_follow_latest();
    for (id, (time, date)) in nodes.iter().zip(firsts) {
        let (table, width) = zero_row(schema, id.table);
        let part = &mut parts[schema.owners().of(unborn[id]).index()].rows[table];
        let mut traits = RowTraits::ONLY_IF_NEW | RowTraits::ONLY_IF_FIRST;
        traits.set(RowTraits::FOLLOWS_LATEST, time == TIMELESS && follows_latest);
        part.nodes.push(unborn[id]);
        part.row_times.extend(schema.timed.map(|_| date));
        part.traits.extend(schema.timed.map(|_| traits));
        part.given_row_times.extend(times.row_time.first().map(|_| Time::MIN));
        part.rows.resize(part.rows.len() + width, 0);
        part.if_existing.push((unborn[id], None));
    }
}

/// Adds the rows that the writer gave.
///
/// If the graph drops idle nodes, the partition that has a node's directory entry is also told the time
/// of its row. That partition and the one that owns the node each decide by themselves when the node is
/// idle, so they must see exactly the same times. Otherwise the directory would go on giving out the
/// handle of a node that its owner has dropped.
fn add_rows(schema: &Schema, write: &Write, handles: &[Handle], parts: &mut [Part], uses_15: bool) {
    let (owners, Write { times, row_order, keeps_rows, .. }) = (schema.owners(), write);
    let (ids, handles) = (&write.ids()[write.rows()], &handles[write.rows()]);
    let is_new = |place: usize| handles[place].unborn_place().is_some();
    let traits = times.traits((write.ids(), row_order), is_new, uses_15);
    for place in row_order.places() {
        let (id, node, run) = (ids[place], handles[place], run_of(&write.row_runs, place));
        let owner = &mut parts[owners.of(node).index()];
        let mut add = |table, row: &[u8], only_if_new: bool| {
            let kept = if only_if_new { RowTraits::ONLY_IF_NEW } else { RowTraits::empty() };
            let section = &mut owner.rows[table];
            section.nodes.push(node);
            section.row_times.extend(times.rows.get(place));
            section.traits.extend(traits.get(place).map(|&it| it | kept));
            section.given_row_times.extend(times.row_time.get(place));
            section.rows.extend_from_slice(row);
            section.if_existing.extend((only_if_new && is_new(place)).then_some((node, None)));
        };
        // With times, a slower feed's write may turn out to create a node that has a handle already.
        let may_create = is_new(place) || schema.timed.is_some();
        let is_sent = !keeps_rows || (may_create && row_order.finds_no_node(id, place));
        for (table, rows) in run.tables.iter().filter(|_| is_sent) {
            let width = rows.len() / run.places.len();
            add(*table, &rows[(place - run.places.start) * width..][..width], *keeps_rows);
        }
        if !schema.drops_idle() {
            continue;
        } else if *keeps_rows {
            // A row that is left out is activity too, or the speed of feeds would decide. An empty one stands for it.
            add(id.table, &[], false);
        } else if write.is_backfill {
            owner.nodes[id.table].active_sources.push((node, times.rows[place]));
        }
        let shard = &mut parts[owners.shard_of(id.id).index()].nodes[id.table].active_ids;
        shard.push((id.id, times.rows[place]));
        if traits[place].contains(RowTraits::FOLLOWS_LATEST) && times.rows[place] != Time::MIN {
            shard.push((id.id, Time::MIN));
        }
    }
}

/// Tells the partition that has each node's directory entry the times of the node's edges, so that it
/// knows when the node is idle. The partition that owns the node sees those times in its neighbor
/// lists. But an edge that is listed only at its `dst` is not in a list of its `src`, and one without a time has
/// none there. So the owners of those ends are told here too.
fn note_edges(schema: &Schema, write: &Write, handles: &[Handle], parts: &mut [Part]) {
    let (owners, times) = (schema.owners(), &write.times.edges);
    for (&Node { table, id }, &time) in write.ids().iter().zip(times.iter().chain(times)) {
        parts[owners.shard_of(id).index()].nodes[table].active_ids.push((id, time));
    }
    for EdgeRun { schema, reverse, places, .. } in &write.edge_runs {
        let is_timeless = schema.timed.is_none();
        let is_one_way = schema.directed() && reverse.is_none();
        let ends = [(write.src(), is_timeless || is_one_way), (write.dst(), is_timeless)];
        for (ends, _) in ends.into_iter().filter(|it| it.1) {
            for edge in places.clone() {
                let (node, table) =
                    (handles[ends.start + edge], write.ids()[ends.start + edge].table);
                parts[owners.of(node).index()].nodes[table]
                    .active_sources
                    .push((node, times[edge]));
            }
        }
    }
}
