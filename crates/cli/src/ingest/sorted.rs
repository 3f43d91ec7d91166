//! Sorts a group of files by time, in bounded memory, so that none of their records makes another late.
//!
//! Rows come before edges of the same time, and otherwise ties keep the order of the files. So the order is
//! the same in every run. To correct a time moves its record, which it must not do among those that are
//! written. Times that are plainly wrong are therefore refused here, before any of the group is written.
//!
//! Rows without times are dated as in one write with the edges. They come after the last edge, and
//! the first edge of each node brings that node's row along, in case the node is new.
//! But such a row is the [oldest](OldestRows) of a node that has dated rows too.

use std::time::SystemTime;

use anyhow::{Result, bail};
use shoal_client::Time;
use shoal_import::source::Tables;
use shoal_types::dating::Undated;
use shoal_types::{format_span, format_time};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::input::{PieceSource, Table, read_piece};
use super::names::Registrar;
use super::oldest::OldestRows;
use super::order::Placed;
use super::record::{NO_HINT, Record};
use super::scratch::{Cursor, Items, Scratch};
use super::target::Target;

/// A record in the scratch file. Its row or its attributes follow.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Head {
    /// What its table is sorted by.
    key: Time,
    /// When it became known, which is the least time for a row that has none.
    known_at: Time,
    time: Time,
    piece: u64,
    row: u64,
    nodes: [i64; 2],
    near: [i64; 2],
    e_id: i64,
}

pub struct SortedGroup {
    /// The rows and the edges.
    tables: [Items; 2],
    /// The rows that edges bring along, each after its [slot] and its placement hint.
    first_rows: Option<Items>,
    /// What dates the rows that come last.
    undated: Undated,
}

/// Where the row begins in an item of [`SortedGroup::first_rows`].
const ROW_AT: usize = 2 * size_of::<i64>();

/// A number for one end of the edge that has this place among the sorted edges.
fn slot(edge: i64, end: usize) -> i64 {
    2 * edge + end as i64
}

fn width(table: Table, schema: &Target) -> usize {
    size_of::<Head>() + if table == Table::Nodes { schema.row_bytes() } else { schema.attr_bytes() }
}

impl SortedGroup {
    /// Sorts a group, and notes in it where each piece ends. `clock` is the graph's.
    pub fn new(
        source: &Tables,
        schema: &Target,
        group: &mut Placed,
        clock: Time,
        registrar: Option<&Registrar>,
    ) -> Result<Self> {
        let oldest =
            group.group.rows_come_last.then(|| OldestRows::find(source, schema, group, registrar));
        let oldest = oldest.transpose()?.flatten();
        let sort = |table| sort(source, schema, group, table, oldest.as_ref());
        let tables = [sort(Table::Nodes)?, sort(Table::Edges)?];
        let first_rows = (group.group.rows_come_last && group.ends_with_edges())
            .then(|| first_rows(source, schema, group, &tables[1], registrar));
        let undated = Undated::ByLatest(Time::MIN);
        let mut sorted = Self { first_rows: first_rows.transpose()?, tables, undated };
        let rules = schema.graph_times.unwrap_or_default();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let Placed { group, sources, .. } = group;
        let place = |head: &Head| {
            let file =
                sources[head.piece as usize].file.as_ref().expect("the record was read from it");
            source.place(file.table == Table::Edges, file.chunks.start, head.row)
        };
        let (mut count, mut gap) = (0, None);
        let mut latest_own = group.latest_own.or(group.latest);
        // The last row of each piece that comes before the first gap in the times.
        let mut last_rows = vec![0; sources.len()];
        let mut ends = vec![0; sources.len()];
        sorted.merge(|_, head, _| {
            let (piece, before) = (head.piece as usize, group.latest.unwrap_or(clock).max(clock));
            count += 1;
            ends[piece] = count;
            group.latest = group.latest.max(Some(head.known_at));
            latest_own = latest_own.max(Some(head.time));
            let future = rules.check_future(head.known_at, now);
            if let (Err(problem), true) = (future, group.is_sorted) {
                bail!("{}: {problem}. Check its unit and its time zone", place(&head));
            }
            let is_gap = |&limit: &i64| before > Time::MIN && head.known_at.saturating_sub(before) > limit;
            gap = gap.or(rules.max_jump.filter(is_gap).map(|limit| (before, limit)));
            match gap {
                None => last_rows[piece] = last_rows[piece].max(head.row),
                Some((before, limit)) if head.row < last_rows[piece] => bail!(
                    "{}: the time {} is more than --max-jump ({}) after {}, and no record lies between. Check \
                     its unit. If the gap is real, ingest the records before it from files of their own, and \
                     then run `shoal clock --move-to`",
                    place(&head),
                    format_time(head.known_at, rules.unit),
                    format_span(limit, rules.unit),
                    format_time(before, rules.unit),
                ),
                Some(_) => {}
            }
            Ok(())
        })?;
        sorted.undated =
            Undated::beside(sorted.first_rows.as_ref().and(group.latest).as_slice(), &[]);
        // Without one of the files of nodes, the rows of another might be in another order.
        for (end, from) in ends.iter_mut().zip(&*sources) {
            *end = if oldest.is_some() && from.is_of(Table::Nodes) { count } else { *end };
        }
        group.latest_own = latest_own.filter(|_| latest_own < group.latest);
        // The records of deleted files are all written, so they come before any that is not.
        let deleted: u64 = group.pieces.iter().filter(|it| it.is_gone).map(|it| it.records).sum();
        for (piece, end) in group.pieces.iter_mut().zip(ends).filter(|it| !it.0.is_gone) {
            piece.end = deleted + end;
        }
        Ok(sorted)
    }

    /// Passes on the records in order.
    pub fn read(&self, schema: &Target, mut each: impl FnMut(Record)) -> Result<()> {
        let (mut brought, mut edges) =
            (self.first_rows.as_ref().map(Items::cursor).transpose()?, 0);
        self.merge(|table, head, rest| {
            let Head { key, known_at, time, nodes: [src, dst], mut near, e_id, .. } = head;
            let known_at = match self.undated {
                Undated::ByEdges(last) if key == Time::MAX => last,
                _ => known_at,
            };
            let [time, known_at] = [time, known_at].map(|it| (it != Time::MIN).then_some(it));
            each(match table {
                Table::Nodes => Record::Row {
                    id: src,
                    x: rest.into(),
                    time,
                    known_at,
                    near: near[0],
                    is_first: known_at.is_none() && key != Time::MAX,
                },
                Table::Edges => {
                    let e_id = schema.edge_ids().then_some(e_id);
                    let mut first_rows = Vec::new();
                    for (end, near) in near.iter_mut().enumerate() {
                        let is_due = |it: &&mut Cursor| it.integer(0) == Some(slot(edges, end));
                        let Some(rows) = brought.as_mut().filter(is_due) else { continue };
                        *near = rows.integer(1).filter(|&it| it != NO_HINT).unwrap_or(*near);
                        first_rows.extend(rows.item().map(|it| (end, it[ROW_AT..].into())));
                        rows.advance()?;
                    }
                    edges += 1;
                    Record::Edge {
                        src,
                        dst,
                        time,
                        known_at,
                        attr: rest.into(),
                        e_id,
                        near,
                        first_rows,
                    }
                }
            });
            Ok(())
        })
    }

    fn merge(&self, mut each: impl FnMut(Table, Head, &[u8]) -> Result<()>) -> Result<()> {
        let mut tables = [self.tables[0].cursor()?, self.tables[1].cursor()?];
        loop {
            let next =
                |table| Some((table, Head::read_from_prefix(tables[table as usize].item()?).ok()?));
            let heads = [Table::Nodes, Table::Edges].into_iter().filter_map(next);
            let first = heads.min_by_key(|(_, (head, _))| (head.key == Time::MAX, head.known_at));
            let Some((table, (head, rest))) = first else { return Ok(()) };
            each(table, head, rest)?;
            tables[table as usize].advance()?;
        }
    }
}

/// Sorts the records of one of a group's tables.
fn sort(
    source: &Tables,
    schema: &Target,
    placed: &Placed,
    table: Table,
    oldest: Option<&OldestRows>,
) -> Result<Items> {
    let mut are_oldest =
        oldest.filter(|_| table == Table::Nodes).map(OldestRows::marks).transpose()?;
    let mut marked = Ok(());
    let mut scratch = Scratch::new(width(table, schema))?;
    for (piece, from) in (0..).zip(&placed.sources).filter(|it| it.1.is_of(table)) {
        let mut rows = from.rows.clone();
        read_piece(source, from, schema, |record| {
            let [time, known_at] =
                [record.time(), record.known_at()].map(|it| it.unwrap_or(Time::MIN));
            let (key, known_at) =
                if placed.group.is_sorted { (known_at, known_at) } else { (0, time) };
            let is_oldest = are_oldest.as_mut().and_then(Iterator::next).unwrap_or(Ok(false));
            let is_oldest = is_oldest.map_err(|error| marked = Err(error)) == Ok(true);
            // A record without any time may reflect all the others.
            let comes_last = match table {
                Table::Nodes => placed.group.rows_come_last && !is_oldest,
                Table::Edges => placed.group.is_sorted,
            };
            let key = if comes_last && known_at == Time::MIN { Time::MAX } else { key };
            let row = rows.next().unwrap_or(0);
            let head = Head { key, known_at, time, piece, row, ..Head::default() };
            let (head, rest, leads) = match record {
                Record::Row { id, x, near, is_first, .. } => {
                    (Head { nodes: [id; 2], near: [near; 2], ..head }, x, is_first)
                }
                Record::Edge { src, dst, attr, e_id, near, .. } => {
                    (Head { nodes: [src, dst], near, e_id: e_id.unwrap_or(0), ..head }, attr, false)
                }
            };
            scratch.add(&[head.as_bytes(), &rest], leads && placed.group.first_rows_lead);
        })?;
    }
    marked?;
    scratch.finish()
}

/// Pairs the first row of each node with the first of the sorted `edges` that ends at that node.
fn first_rows(
    source: &Tables,
    schema: &Target,
    placed: &Placed,
    edges: &Items,
    registrar: Option<&Registrar>,
) -> Result<Items> {
    const NUMBER: usize = size_of::<i64>();
    let node_of = |id| registrar.map_or(Ok(id), |it| it.likely_id(id));
    let (mut rows, mut named) = (Scratch::new(ROW_AT + schema.row_bytes())?, Ok(()));
    for from in &placed.sources {
        let Some(file) = from.file.as_ref().filter(|it| it.table == Table::Nodes) else { continue };
        // A fault among the edges has cut all rows off, and the edges before it still need theirs.
        let end = if from.rows.is_empty() { file.records } else { from.rows.end };
        let from = PieceSource::unread(file, from.rows.start..end, from.standing);
        read_piece(source, &from, schema, |record| {
            let Record::Row { id, x, near, known_at: None, .. } = record else { return };
            match node_of(id) {
                Ok(node) => rows.add(&[[node, near].as_bytes(), &x], false),
                Err(error) => named = Err(error),
            }
        })?;
    }
    named?;
    let (rows, mut ends) = (rows.finish()?, Scratch::new(2 * NUMBER)?);
    let (mut edges, mut edge) = (edges.cursor()?, 0);
    while let Some((head, _)) = edges.item().and_then(|it| Head::read_from_prefix(it).ok()) {
        for (end, id) in head.nodes.into_iter().enumerate().filter(|it| schema.ends_have_rows[it.0])
        {
            ends.add(&[[node_of(id)?, slot(edge, end)].as_bytes()], false);
        }
        edge += 1;
        edges.advance()?;
    }
    let (ends, mut by_edge) = (ends.finish()?, Scratch::new(ROW_AT + schema.row_bytes())?);
    let (mut rows, mut ends, mut previous) = (rows.cursor()?, ends.cursor()?, None);
    while let Some((node, row)) = rows.integer(0).zip(rows.item()) {
        while ends.integer(0).is_some_and(|end| end < node) {
            ends.advance()?;
        }
        let is_first = previous.replace(node) != Some(node);
        if let Some(end) = ends.item().filter(|_| is_first && ends.integer(0) == Some(node)) {
            by_edge.add(&[&end[NUMBER..], &row[NUMBER..]], false);
        }
        rows.advance()?;
    }
    by_edge.finish()
}
