//! Validates a write before any other server is asked about it.

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use shoal_catalog::{BookmarkMove, Digest, WriteTimes};
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::proto::{self, WriteRequest};
use shoal_types::{NodeId, Schema, Time};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::row_order::{RowOrder, check_sequence_times};
use super::times::Times;

/// A write that is well formed.
pub(crate) struct Write {
    key: String,
    call: u64,
    bookmark: Option<BookmarkMove>,
    /// The edges' `src`, then their `dst`, then the ids of the rows.
    ids: Vec<NodeId>,
    edges: usize,
    pub row_order: RowOrder,
    pub x: Bytes,
    pub times: Times,
    /// Whether a node that an edge names, and that neither exists nor has a row here, is created with a
    /// row of zeros.
    pub creates_missing: bool,
    /// The writer's placement hints. A hint names a node whose partition another node should share if
    /// it is new. The three lists are for the edges' `src`, for their `dst` and for the rows, and each
    /// is either empty or has one hint for each of those.
    near: [Vec<i64>; 3],
    /// Whether nodes that exist already keep their rows, so that the write's rows are used only for new
    /// nodes.
    pub keeps_rows: bool,
    pub ids_have_names: bool,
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
}

impl Name {
    pub fn key_digest(&self) -> Digest {
        Digest::of(self.key.as_bytes())
    }
}

impl Write {
    pub fn check(mut request: WriteRequest, schema: &Schema) -> Result<Self, Error> {
        if schema.is_typed() || !(request.nodes.is_empty() && request.edges.is_empty()) {
            return invalid("this release cannot write types or named features".into());
        }
        if schema.timed.is_some() {
            check_sequence_times(&request)?;
        }
        let times = Times::take(&mut request, schema)?;
        let WriteRequest {
            key,
            src,
            dst,
            ids: rows,
            x,
            bookmark,
            create_missing: creates_missing,
            near,
            src_near,
            dst_near,
            keep_rows: keeps_rows,
            ids_have_names,
            sequence,
            call,
            ..
        } = request;
        let bookmark = bookmark.map(check_bookmark).transpose()?;
        if key.is_empty() || key.len() > MAX_NAME_BYTES {
            return invalid(format!("a write's key must have from 1 to {MAX_NAME_BYTES} bytes"));
        }
        if src.len() != dst.len() {
            let (src, dst) = (src.len(), dst.len());
            return invalid(format!(
                "src has {src} ids and dst {dst}: give both ends of each edge"
            ));
        }
        if rows.len().checked_mul(schema.row_bytes()) != Some(x.len()) {
            return invalid(format!(
                "x has {} bytes for {} ids: give each a row of {} {:?} features",
                x.len(),
                rows.len(),
                schema.dim(),
                schema.dtype()
            ));
        }
        for (name, hints, ids) in
            [("src_near", &src_near, &src), ("dst_near", &dst_near, &dst), ("near", &near, &rows)]
        {
            if !hints.is_empty() && hints.len() != ids.len() {
                let (hints, ids) = (hints.len(), ids.len());
                return invalid(format!(
                    "{name} has {hints} values for {ids} ids: give each one, or -1"
                ));
            }
        }
        let ids: Vec<NodeId> =
            [&src, &dst, &rows].into_iter().flatten().map(|&id| NodeId(id)).collect();
        if let Some(id) = ids.iter().find(|id| id.0 < 0) {
            return invalid(format!("{id} is not a node's id: ids are never negative"));
        }
        let row_order = RowOrder::new(&ids, src.len(), &times.rows, sequence)?;
        Ok(Self {
            key,
            call,
            bookmark,
            ids,
            edges: src.len(),
            row_order,
            x,
            times,
            creates_missing,
            near: [src_near, dst_near, near],
            keeps_rows,
            ids_have_names,
            contents: OnceLock::new(),
        })
    }

    pub fn ids(&self) -> &[NodeId] {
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

    /// The placement hints. Each comes with the index in [`Write::ids`] of the node that it is for. The
    /// hints for rows come first, and then those for edges, in their order.
    pub fn hints(&self) -> impl Iterator<Item = (usize, NodeId)> {
        let [src, dst, rows] = &self.near;
        let of_edge = |edge| [(edge, src.get(edge)), (self.edges + edge, dst.get(edge))];
        let of_edges = (0..src.len().max(dst.len())).flat_map(of_edge);
        let all = self.rows().zip(rows.iter().map(Some)).chain(of_edges);
        all.filter_map(|(place, hint)| Some((place, NodeId(*hint.filter(|&&id| id >= 0)?))))
    }

    /// Records which of the nodes that have a row in this write are new. A new node's row may get
    /// another time than an existing node's.
    pub fn set_created(&mut self, created: &[NodeId]) {
        self.times.set_created(&self.ids, created, &self.row_order);
    }

    /// Whether it has a row that can create this node.
    pub fn has_row(&self, id: NodeId) -> bool {
        self.row_order.first_of(id).is_some()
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
    /// a row or an edge at that time or later.
    pub fn check_none_goes_idle(
        &self,
        schema: &Schema,
        active: impl Iterator<Item = Time>,
    ) -> Result<(), Error> {
        if self.row_order.edges_before.is_none() || !schema.drops_idle() {
            return Ok(());
        }
        let Some((first, clock)) = self.times.span_before_last() else { return Ok(()) };
        if active.fold(first, Time::min) < schema.horizon(clock) {
            return invalid("a node may go idle part way through this sequence: split it".into());
        }
        Ok(())
    }

    pub fn name(&self) -> Name {
        Name {
            key: self.key.clone(),
            call: self.call,
            contents: *self.contents.get_or_init(|| self.digest()),
            bookmark: self.bookmark.clone(),
            times: self.times.summary(),
        }
    }

    fn digest(&self) -> Digest {
        let mut hasher = Xxh3::new();
        hasher.update([self.edges as u64, self.ids.len() as u64].as_bytes());
        hasher.update(self.ids.as_bytes());
        hasher.update(&self.x);
        hasher.update(&[self.creates_missing.into(), self.keeps_rows.into()]);
        self.times.hash(&mut hasher);
        if let Some(edges_before) = &self.row_order.edges_before {
            hasher.update(b"sequence");
            hasher.update(edges_before.as_bytes());
        }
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
