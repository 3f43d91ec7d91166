//! Sorts a group of files by time, in bounded memory, so that none of their records makes another late.
//!
//! Rows come before edges of the same time, and otherwise ties keep the order of the files. So the order is
//! the same in every run. To correct a time moves its record, which it must not do among those that are
//! written. Times that are plainly wrong are therefore refused here, before any of the group is written.

use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, bail};
use shoal_client::Time;
use shoal_import::source::Tables;
use shoal_types::{format_span, format_time};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::input::{Record, read_piece};
use super::order::{Placed, Table};
use super::target::Target;
use crate::sort::{BUFFER_BYTES, Sorted, Sorter};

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

/// The rows and the edges of a group, each in a scratch file.
pub struct SortedGroup([Sorted; 2]);

fn width(table: Table, schema: &Target) -> usize {
    size_of::<Head>() + if table == Table::Nodes { schema.row_bytes() } else { schema.attr_bytes() }
}

impl SortedGroup {
    /// Sorts a group, and notes in it where each piece ends. `clock` is the graph's.
    pub fn new(source: &Tables, schema: &Target, group: &mut Placed, clock: Time) -> Result<Self> {
        let sort = |table| sort(source, schema, group, table);
        let sorted = Self([sort(Table::Nodes)?, sort(Table::Edges)?]);
        let rules = schema.timed.unwrap_or_default();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let Placed { group, sources, .. } = group;
        let place = |head: &Head| {
            let file =
                sources[head.piece as usize].file.as_ref().expect("the record was read from it");
            source.place(file.table == Table::Edges, file.chunks.start, head.row)
        };
        let (mut count, mut gap) = (0, None);
        // The last row of each piece that comes before the first gap in the times.
        let mut last_rows = vec![0; sources.len()];
        let mut ends = vec![0; sources.len()];
        sorted.merge(schema, |_, head, _| {
            let (piece, before) = (head.piece as usize, group.latest.unwrap_or(clock).max(clock));
            count += 1;
            ends[piece] = count;
            group.latest = group.latest.max(Some(head.known_at));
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
        if sources.iter().all(|it| it.file.is_some()) {
            group.pieces.iter_mut().zip(ends).for_each(|(piece, end)| piece.end = end);
        }
        Ok(sorted)
    }

    /// Passes on the records in order.
    pub fn read(&self, schema: &Target, mut each: impl FnMut(Record)) -> Result<()> {
        self.merge(
            schema,
            |table, Head { known_at, time, nodes: [src, dst], near, e_id, .. }, rest| {
                let time = Some(time).filter(|&time| time != Time::MIN);
                each(match table {
                    Table::Nodes => Record::Row { id: src, x: rest.into(), time, near: near[0] },
                    Table::Edges => {
                        let e_id = schema.edge_ids().then_some(e_id);
                        Record::Edge {
                            src,
                            dst,
                            time,
                            known_at: Some(known_at),
                            attr: rest.into(),
                            e_id,
                            near,
                        }
                    }
                });
                Ok(())
            },
        )
    }

    fn merge(
        &self,
        schema: &Target,
        mut each: impl FnMut(Table, Head, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut tables = [self.0[0].share(0)?.fuse(), self.0[1].share(0)?.fuse()];
        // Each table's present page, and how much of it has been passed on.
        let mut pages = [(Vec::new(), 0), (Vec::new(), 0)];
        loop {
            for (table, page) in
                tables.iter_mut().zip(&mut pages).filter(|(_, it)| it.1 == it.0.len())
            {
                *page = (table.next().transpose()?.unwrap_or_default(), 0);
            }
            let next = |table| Some((table, Head::read_from_prefix(rest(&pages, table)).ok()?.0));
            let heads = [Table::Nodes, Table::Edges].into_iter().filter_map(next);
            let Some((table, head)) = heads.min_by_key(|(_, head)| head.known_at) else {
                return Ok(());
            };
            each(table, head, &rest(&pages, table)[size_of::<Head>()..width(table, schema)])?;
            pages[table as usize].1 += width(table, schema);
        }
    }
}

fn rest(pages: &[(Vec<u8>, usize); 2], table: Table) -> &[u8] {
    let (page, passed) = &pages[table as usize];
    &page[*passed..]
}

/// Sorts the records of one of a group's tables.
fn sort(source: &Tables, schema: &Target, placed: &Placed, table: Table) -> Result<Sorted> {
    let folder = std::env::temp_dir();
    let failed = || {
        anyhow!("cannot sort the records in {}: set TMPDIR to a folder with room", folder.display())
    };
    let sorter = Sorter::new(&folder, width(table, schema), BUFFER_BYTES)
        .with_context(failed)?
        .for_one_share();
    let (mut run, mut added) = (Vec::new(), Ok(()));
    for (piece, from) in (0..).zip(&placed.sources) {
        if from.file.as_ref().is_none_or(|file| file.table != table) || added.is_err() {
            continue;
        }
        let mut rows = from.rows.clone();
        read_piece(source, from, schema, |record| {
            let [time, known_at] =
                [record.time(), record.known_at()].map(|it| it.unwrap_or(Time::MIN));
            let (key, known_at) =
                if placed.group.is_sorted { (known_at, known_at) } else { (0, time) };
            let head = Head {
                key,
                known_at,
                time,
                piece,
                row: rows.next().unwrap_or(0),
                ..Head::default()
            };
            let (head, rest) = match record {
                Record::Row { id, x, near, .. } => {
                    (Head { nodes: [id; 2], near: [near; 2], ..head }, x)
                }
                Record::Edge { src, dst, attr, e_id, near, .. } => {
                    (Head { nodes: [src, dst], near, e_id: e_id.unwrap_or(0), ..head }, attr)
                }
            };
            run.extend_from_slice(head.as_bytes());
            run.extend_from_slice(&rest);
            if run.len() >= BUFFER_BYTES {
                added =
                    std::mem::replace(&mut added, Ok(())).and_then(|()| sorter.add_run(0, &run));
                run.clear();
            }
        })?;
    }
    added.and_then(|()| sorter.add_run(0, &run)).with_context(failed)?;
    Ok(sorter.finish(1))
}
