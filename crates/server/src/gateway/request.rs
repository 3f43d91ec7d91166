//! Validates a write before any other server is asked about it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::OnceLock;

use shoal_catalog::{BookmarkMove, Digest, WriteTimes};
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::proto::{self, WriteRequest};
use shoal_types::{Group, Node, Schema, TableId, Time};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::removals::RemovalRun;
use super::row_order::RowOrder;
use super::runs::{EdgeRun, RowRun, Runs};
use super::times::Times;

/// A write that is well formed.
pub(crate) struct Write {
    key: String,
    call: u64,
    bookmark: Option<BookmarkMove>,
    /// The edges' `src`, then their `dst`, then the nodes of the rows.
    ids: Vec<Node>,
    edges: usize,
    pub edge_runs: Vec<EdgeRun>,
    pub row_runs: Vec<RowRun>,
    /// None is empty.
    pub removals: Vec<RemovalRun>,
    pub row_order: RowOrder,
    pub times: Times,
    /// Whether a node that an edge names, and that neither exists nor has a row here, is created with a
    /// row of zeros.
    pub creates_missing: bool,
    /// The writer's placement hints. A hint names a node whose partition another node should share if
    /// it is new. Each comes with the index in `ids` of the node that it is for. The hints for rows come first,
    /// and then those for edges, in their order.
    pub hints: Vec<(usize, Node)>,
    /// Whether nodes that exist already keep their rows, so that the write's rows are used only for new
    /// nodes.
    pub keeps_rows: bool,
    pub refuses_erased: bool,
    /// Whether it is refused unless it has been committed before.
    pub is_only_repeat: bool,
    pub ids_have_names: bool,
    /// Whether its rows are the past of a hidden group. They create no node, and move no clock.
    pub is_backfill: bool,
    /// Why it must be refused, unless it was committed while the graph had other groups.
    pub outdated: Option<String>,
    /// The digest of what the writer sent, once it has been computed.
    contents: OnceLock<Digest>,
}

/// What the catalog is told of a write. It recognizes a write that is sent again by the key that the
/// writer gave it, and by the digest of its contents.
#[derive(Clone)]
pub(crate) struct Name {
    pub key: String,
    /// The number by which the writer may withdraw this call, or zero.
    pub call: u64,
    pub contents: Digest,
    pub bookmark: Option<BookmarkMove>,
    pub times: Option<WriteTimes>,
    /// See [`Commit::backfilled`](shoal_catalog::Commit::backfilled).
    pub backfilled: Option<(Time, Time)>,
}

impl Name {
    pub fn key_digest(&self) -> Digest {
        Digest::of(self.key.as_bytes())
    }
}

impl Write {
    pub fn check(mut request: WriteRequest, schema: &Schema) -> Result<Self, Error> {
        let has_known = !request.row_known_at.is_empty()
            || request.nodes.iter().any(|it| !it.row_known_at.is_empty());
        if schema.timed.is_some()
            && request.sequence.is_none()
            && request.backfill.is_none()
            && has_known
        {
            return invalid("only a sequence can have row_known_at".into());
        }
        let mut runs = Runs::take(&mut request, schema)?;
        let check = |it| RemovalRun::check(it, schema, request.sequence.is_some());
        let removals: Result<Vec<_>, _> =
            std::mem::take(&mut request.remove).into_iter().map(check).collect();
        let mut removals = removals.map_err(Error::InvalidArgument)?;
        removals.retain(|it| it.len() > 0);
        let known_at = removals.iter().flat_map(RemovalRun::known_at).copied();
        let times = Times::take(&mut runs, known_at, request.sequence.as_ref(), schema);
        let Runs { edges: edge_runs, rows: row_runs, ids, near, ends_near, outdated, .. } = runs;
        let WriteRequest { key, bookmark, sequence, .. } = request;
        if let Some(sequence) = sequence.as_ref().filter(|_| schema.timed.is_some()) {
            times.check_sequence(&sequence.edges_before).map_err(Error::InvalidArgument)?;
        }
        let bookmark = bookmark.map(check_bookmark).transpose()?;
        if key.is_empty() || key.len() > MAX_NAME_BYTES {
            return invalid(format!("a write's key must have from 1 to {MAX_NAME_BYTES} bytes"));
        }
        let edges = edge_runs.last().map_or(0, |run| run.places.end);
        let [mut of_edges, of_dst] = ends_near;
        of_edges.extend(of_dst.into_iter().map(|(place, hint)| (edges + place, hint)));
        of_edges.sort_unstable_by_key(|&(at, _)| (at % edges, at));
        let of_rows = near.into_iter().map(|(place, hint)| (2 * edges + place, hint));
        Ok(Self {
            key,
            call: request.call,
            bookmark,
            row_order: RowOrder::new(&ids, (edges, &row_runs), &times.rows, sequence)?,
            ids,
            edges,
            edge_runs,
            row_runs,
            removals,
            times,
            creates_missing: request.create_missing && request.backfill.is_none(),
            hints: of_rows.chain(of_edges).collect(),
            keeps_rows: request.keep_rows,
            refuses_erased: request.refuse_erased,
            is_only_repeat: request.only_if_repeat,
            ids_have_names: request.ids_have_names,
            is_backfill: request.backfill.is_some(),
            outdated,
            contents: OnceLock::new(),
        })
    }

    pub fn ids(&self) -> &[Node] {
        &self.ids
    }

    /// Where in [`Write::ids`] the edges' `src` are.
    pub fn src(&self) -> Range<usize> {
        0..self.edges
    }

    pub fn dst(&self) -> Range<usize> {
        self.edges..2 * self.edges
    }

    pub fn rows(&self) -> Range<usize> {
        2 * self.edges..self.ids.len()
    }

    pub fn removal_count(&self) -> usize {
        self.removals.iter().map(RemovalRun::len).sum()
    }

    /// The tables that it gives rows, ascending, each with whether it is a backfill.
    pub fn row_tables(&self) -> Vec<(TableId, bool)> {
        let tables = self.row_runs.iter().flat_map(|run| &run.tables).map(|it| it.0);
        BTreeSet::from_iter(tables).into_iter().map(|it| (it, self.is_backfill)).collect()
    }

    /// Whether it may create a node of this type. One that has string ids must have been given its own.
    pub fn may_create(&self, schema: &Schema, nodes: TableId) -> bool {
        self.ids_have_names || schema.type_of(nodes).is_some_and(|it| it.names.is_none())
    }

    /// Records which of the nodes that have a row in this write are new.
    pub fn set_created(&mut self, created: &[Node]) {
        self.times.set_created(&self.ids, created, &self.row_order);
    }

    /// Whether it has a row that can create this node.
    pub fn has_row(&self, id: Node) -> bool {
        !self.is_backfill && self.row_order.first_of(id).is_some()
    }

    /// Whether the row at this index in [`Write::ids`] is the one that would create its node.
    pub fn is_first_row(&self, place: usize) -> bool {
        self.row_order.first_of(self.ids[place]) == Some(place - self.rows().start)
    }

    /// A *sequence* is a write that stands for several records, and must have the same effect as
    /// writing them one by one. This refuses a sequence if, written one by one, one of its nodes might
    /// be dropped as idle between two records. The single write would keep that node.
    ///
    /// `active` has a time for each of the write's nodes. If the node exists at the commit, it has had
    /// a row or an edge at that time or later. No record counts as earlier than the `clock`.
    pub fn check_none_goes_idle(
        &self,
        schema: &Schema,
        clock: Time,
        active: impl Iterator<Item = Time>,
    ) -> Result<(), Error> {
        let order = self.row_order.edges_before.as_ref().filter(|_| schema.drops_idle());
        let Some((first, last)) = order.and_then(|it| self.times.span_before_last(it)) else {
            return Ok(());
        };
        if active.fold(first.max(clock), Time::min) < schema.next_horizon(last) {
            return invalid("a node may go idle part way through this sequence: split it".into());
        }
        Ok(())
    }

    pub fn name(&self) -> Name {
        let times = || self.times.rows.iter().copied().take_while(|_| self.is_backfill);
        Name {
            key: self.key.clone(),
            call: self.call,
            contents: *self.contents.get_or_init(|| self.digest()),
            bookmark: self.bookmark.clone(),
            times: self.times.summary().filter(|_| !self.is_backfill),
            backfilled: times().min().zip(times().max()),
        }
    }

    fn digest(&self) -> Digest {
        let mut hasher = Xxh3::new();
        hasher.update([self.edges as u64, self.ids.len() as u64].as_bytes());
        for nodes in self.ids.chunks(1 << 10) {
            hasher.update(Vec::from_iter(nodes.iter().map(|node| node.id)).as_bytes());
        }
        self.row_runs.iter().flat_map(|run| &run.tables).for_each(|(_, rows)| hasher.update(rows));
        hasher.update(&[self.creates_missing.into(), self.keeps_rows.into()]);
        let (data, times) = (|| self.edge_runs.iter().map(|run| &run.data), &self.times);
        for data in data() {
            [data.times.as_bytes(), &data.attrs, data.ids.as_bytes()]
                .iter()
                .for_each(|it| hasher.update(it));
        }
        hasher.update(times.row_time.as_bytes());
        data().for_each(|data| hasher.update(data.known_at.as_bytes()));
        if times.given != times.row_time {
            hasher.update(times.given.as_bytes());
        }
        // The runs of a graph's plain tables add nothing, so a write that is sent again after an upgrade is
        // still recognized.
        let of_edges = self.edge_runs.iter().map(|it| (it.schema.relation().table, it.places.end));
        for (table, end) in of_edges.filter(|&run| run != (TableId::LISTS, self.edges)) {
            hasher.update([table.0.into(), end as u64].as_bytes());
        }
        for RowRun { places, names, .. } in &self.row_runs {
            if self.is_backfill
                || places.len() < self.rows().len()
                || *names != ["", Group::DEFAULT]
            {
                hasher.update(format!("{names:?} {places:?} {}", self.is_backfill).as_bytes());
            }
        }
        if let Some(edges_before) = &self.row_order.edges_before {
            hasher.update(b"sequence");
            hasher.update(edges_before.as_bytes());
        }
        self.removals.iter().for_each(|run| run.hash(&mut hasher));
        for field in self.bookmark.iter().flat_map(|it| [it.name.as_bytes(), &it.from, &it.to]) {
            hasher.update(field);
            hasher.update(&(field.len() as u64).to_le_bytes());
        }
        hasher.digest128().into()
    }
}

fn check_bookmark(bookmark: proto::BookmarkMove) -> Result<BookmarkMove, Error> {
    let proto::BookmarkMove { name, from, to } = bookmark;
    if name.is_empty() || name.len().max(from.len()).max(to.len()) > MAX_NAME_BYTES {
        return invalid(format!(
            "a bookmark needs a name, and that and its values may have {MAX_NAME_BYTES} bytes each"
        ));
    }
    Ok(BookmarkMove { name, from: from.into(), to: to.into() })
}

fn invalid<T>(message: String) -> Result<T, Error> {
    Err(Error::InvalidArgument(message))
}
