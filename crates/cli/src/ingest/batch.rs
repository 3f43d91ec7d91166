//! Gathers records into one write, which stores exactly what writing them one at a time would.
//!
//! How many records share a write depends on how fast the input arrives, and that must not change what
//! is stored. Two rules see to this in a graph with times:
//!
//! A record that is written alone becomes known at its own time or at the graph's clock, whichever is later,
//! and the records before it have moved that clock. So within a write, each record is known from the latest
//! time so far in that write. Feeds may hold the clock back, so with those a record that is out of order begins a new write.
//!
//! The catalog refuses a record whose time is too far from the clock. Any record that it might refuse
//! is put first in a new write, where it is judged as if it had come alone.

use shoal_client::{Removals, Time, Timed, Write, WriteEdges, WriteNodes};
use shoal_types::Group;
use shoal_types::dating::known_at;

use super::record::{NO_HINT, Record};
use super::target::Target;

/// No further record joins a write of this size.
const WRITE_BYTES: usize = 1 << 20;

/// What decides how many records one write can hold.
#[derive(Clone, Copy, Default)]
pub struct Rules {
    pub timed: Option<Timed>,
    pub create_missing: bool,
    /// The graph's clock after the last write, once that is known.
    pub clock: Option<Time>,
    /// Whether feeds may keep the clock from following the records.
    pub has_feeds: bool,
    /// Whether the bookmark may have the digest of [whole](super::record::Digests::whole) records.
    pub digests_all: bool,
    /// The most records in a write. It is halved whenever a write is refused, until the record at fault
    /// is alone.
    pub most_records: usize,
}

/// Some consecutive records, as one write.
#[derive(Default)]
pub struct Batch {
    rules: Rules,
    src: Vec<i64>,
    dst: Vec<i64>,
    ids: Vec<i64>,
    x: Vec<u8>,
    time: Vec<Time>,
    edge_attr: Vec<u8>,
    e_id: Vec<i64>,
    row_time: Vec<Time>,
    known_at: Vec<Time>,
    row_known_at: Vec<Time>,
    edges_before: Vec<u32>,
    /// The placement hints for `src`, `dst` and `ids`. A hint names an existing node to store a new
    /// node beside.
    near: [Vec<i64>; 3],
    /// For each record that has a time of its own, that time and the one from which it is known.
    times: Vec<(Time, Time)>,
    /// How many of the rows came with an edge, only to create its node. Either all did, or none.
    first_rows: usize,
    /// See [`Write::rows_are_oldest`]. Either all are, or none.
    rows_are_oldest: bool,
}

impl Batch {
    pub fn new(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }

    pub fn records(&self) -> usize {
        self.src.len() + self.ids.len() - self.first_rows
    }

    /// The latest time of any of its records.
    pub fn latest(&self) -> Option<Time> {
        self.times.last().map(|&(_, given)| given)
    }

    /// Whether the record can be the next one of this write. The first record always can.
    pub fn takes(&self, record: &Record) -> bool {
        let bytes = size_of::<i64>() * (2 * self.src.len() + self.ids.len())
            + self.x.len()
            + self.edge_attr.len();
        let is_alike = match record {
            // Only removals may differ in whether they have a time.
            Record::Edge { time, .. }
                if !self.src.is_empty() && time.is_some() == self.time.is_empty() =>
            {
                false
            }
            // Either all of a write's edges say when they became known, or none do.
            // One that does not is given the latest time of this write. Alone it would get the graph's latest,
            // and without feeds that is the clock, to which the commit raises it.
            Record::Edge { .. } if record.known_at().is_none() => {
                self.times.is_empty() || (self.rules.clock.is_some() && !self.rules.has_feeds)
            }
            Record::Edge { first_rows, .. } => {
                first_rows.is_empty() || self.first_rows == self.ids.len()
            }
            Record::Row { is_first, .. } => {
                self.first_rows == 0 && *is_first == self.rows_are_oldest
            }
        };
        self.records() == 0
            || (self.records() < self.rules.most_records
                && bytes < WRITE_BYTES
                && is_alike
                && record.known_at().is_none_or(|time| self.takes_time(time)))
    }

    fn takes_time(&self, time: Time) -> bool {
        // Either all of a write's rows have times or none do. So if the records so far have no times,
        // and will get the clock's, a record with a time must begin a new write. It must also do so
        // while the clock is unknown, since the limits below cannot be checked.
        let (Some(latest), Some(clock), Some(timed)) =
            (self.latest(), self.rules.clock, self.rules.timed)
        else {
            return false;
        };
        Timed::is_valid(time)
            && (latest <= time || !self.rules.has_feeds)
            && timed.max_jump.is_none_or(|most| time.saturating_sub(clock) <= most)
            // With feeds the first record is the earliest, and so is the one that might be too late.
            && (self.rules.has_feeds
                || timed.max_late.is_none_or(|most| latest.max(clock).saturating_sub(time) <= most))
    }

    pub fn push(&mut self, record: &Record) {
        let given = record.known_at().map(|it| known_at(it, self.latest().unwrap_or(Time::MIN)));
        self.times.extend(record.known_at().zip(given));
        match record {
            Record::Edge { src, dst, attr, e_id, near, first_rows, .. } => {
                for (end, x) in first_rows {
                    self.push_row([*src, *dst][*end], x, near[*end], None, given);
                }
                self.first_rows += first_rows.len();
                self.near.iter_mut().zip(near).for_each(|(hints, &hint)| hints.push(hint));
                self.src.push(*src);
                self.dst.push(*dst);
                self.time.extend(record.time());
                self.known_at.extend(given.or(self.latest()));
                self.edge_attr.extend_from_slice(attr);
                self.e_id.extend(e_id);
            }
            Record::Row { id, x, near, time, is_first, .. } => {
                self.rows_are_oldest = *is_first;
                self.push_row(*id, x, *near, *time, given);
            }
        }
    }

    fn push_row(
        &mut self,
        id: i64,
        x: &[u8],
        near: i64,
        time: Option<Time>,
        known_at: Option<Time>,
    ) {
        self.near[2].push(near);
        self.ids.push(id);
        self.x.extend_from_slice(x);
        if !self.times.is_empty() {
            self.row_time.push(time.unwrap_or(Time::MIN));
            self.row_known_at.push(known_at.unwrap_or(Time::MIN));
        }
        self.edges_before.push(self.src.len() as u32);
    }

    /// Calls `send` with the write of these records to the `target`'s tables.
    pub fn send<T>(&self, target: &Target, send: impl FnOnce(&Write) -> T) -> T {
        if self.records() == 0 {
            return send(&Write::default());
        }
        if target.removes() {
            let remove = &Vec::from_iter(self.removals(target));
            return send(&Write { remove, ids_have_names: true, ..Write::default() });
        }
        let has_rows = !self.ids.is_empty();
        let mut groups =
            Vec::from_iter(target.groups().iter().filter(|_| has_rows).map(|it| it.table.0));
        groups.sort_unstable();
        let whole = Write { encoded_for: &groups, ..self.write() };
        if !target.is_typed() && matches!(target.groups(), [only] if only.name == Group::DEFAULT) {
            return send(&whole);
        }
        let matrices = self.matrices(target);
        let nodes = &Vec::from_iter(self.nodes(target, &matrices).filter(|_| has_rows));
        if !target.is_typed() {
            return send(&Write {
                nodes,
                ids: &[],
                x: &[],
                near: &[],
                row_time: &[],
                row_known_at: &[],
                ..whole
            });
        }
        let Write { edges_before, create_missing, keep_rows, ids_have_names, encoded_for, .. } =
            whole;
        let rows_are_oldest = self.rows_are_oldest;
        let edges = &Vec::from_iter(self.edges(target));
        send(&Write {
            nodes,
            edges,
            edges_before,
            create_missing,
            keep_rows,
            rows_are_oldest,
            ids_have_names,
            encoded_for,
            ..Write::default()
        })
    }

    /// Its rows of each of the `target`'s groups.
    fn matrices(&self, target: &Target) -> Vec<Vec<u8>> {
        let mut matrices = vec![Vec::new(); target.groups().len()];
        for mut row in self.x.chunks(target.row_bytes().max(1)) {
            for (matrix, group) in matrices.iter_mut().zip(target.groups()) {
                matrix.extend(row.split_off(..group.row_bytes()).expect("a row has every group"));
            }
        }
        matrices
    }

    fn nodes<'a>(&'a self, target: &'a Target, matrices: &'a [Vec<u8>]) -> Option<WriteNodes<'a>> {
        let (node_type, Write { ids, near, row_time, row_known_at, .. }) =
            (target.node_type.as_deref()?, self.write());
        let features = target
            .groups()
            .iter()
            .zip(matrices)
            .map(|(it, rows)| (&it.name[..], &rows[..]))
            .collect();
        Some(WriteNodes { node_type, ids, features, row_time, row_known_at, near, near_type: "" })
    }

    fn edges<'a>(&'a self, target: &'a Target) -> Option<WriteEdges<'a>> {
        let edge_type = target.edge_type.as_ref()?.each_ref().map(String::as_str).into();
        let Write { src, dst, time, edge_attr, e_id, known_at, src_near, dst_near, .. } =
            self.write();
        let (near, near_types) = ([src_near, dst_near], [""; 2]);
        Some(WriteEdges { edge_type, src, dst, time, edge_attr, e_id, known_at, near, near_types })
    }

    fn removals<'a>(&'a self, target: &'a Target) -> Option<Removals<'a>> {
        let edge_type = target.edge_type.as_ref()?.each_ref().map(String::as_str).into();
        let Self { src, dst, e_id, time, known_at, .. } = self;
        Some(Removals { edge_type, src, dst, e_id, time, known_at })
    }

    /// The write for a graph that has one table of each kind.
    fn write(&self) -> Write<'_> {
        let Self { rules, src, dst, ids, x, time, edge_attr, e_id, row_time, .. } = self;
        let is_given = |hints: &[i64]| hints.iter().any(|&hint| hint != NO_HINT);
        let [src_near, dst_near, near] =
            self.near.each_ref().map(|hints| if is_given(hints) { &hints[..] } else { &[] });
        let sequence = Write {
            near,
            src_near,
            dst_near,
            src,
            dst,
            ids,
            x,
            time,
            edge_attr,
            e_id,
            row_time,
            edges_before: Some(&self.edges_before),
            known_at: if self.known_at == *time { &[] } else { &self.known_at },
            row_known_at: if self.row_known_at == *row_time && !row_time.contains(&Time::MIN) {
                &[]
            } else {
                &self.row_known_at
            },
            create_missing: rules.create_missing,
            keep_rows: self.first_rows > 0,
            rows_are_oldest: self.rows_are_oldest,
            ids_have_names: true,
            ..Write::default()
        };
        // A sequence is refused if a node may go idle within it, and one record cannot be split. So an edge and
        // the rows that it brings along are a plain write, which gives those rows the edge's time too.
        match self.records() == 1 && self.first_rows > 0 {
            true => Write { edges_before: None, row_time: &[], row_known_at: &[], ..sequence },
            false => sequence,
        }
    }

    /// How many of this write's records became known later than their own time, given that the graph's clock
    /// was at `clock` when it committed.
    pub fn count_late(&self, clock: Time) -> usize {
        self.times.iter().filter(|&&(own, given)| own < given.max(clock)).count()
    }
}
