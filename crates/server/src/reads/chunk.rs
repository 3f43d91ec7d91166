//! Reads and encodes the answer for one *chunk*, which is a fixed number of a piece's nodes. It reads
//! from a *view*, which is one replica at one epoch. Nothing here waits.

use std::cell::RefCell;
use std::ops::Range;

use shoal_graph::{Draw, EdgeData, ReadError, Rows, Subgraphs, View};
use shoal_memory::{Destination, LaterRow, fetch_all};
use shoal_protocol::packing::{Packer, exponents};
use shoal_protocol::reads::{self, Refusal, Work};
use shoal_protocol::{edge_data, handles};
use shoal_types::{Dtype, Epoch, Fanout, Handle, NodeId, Schema, Time};
use zerocopy::IntoBytes;

use super::admission::{edge_weight, weight};

/// The most unknown nodes that one refusal names.
const MAX_UNKNOWN: usize = 1 << 16;
/// A client that has missed more changes to a partition than this starts its cache afresh.
const MAX_CHANGES: usize = 1 << 18;
/// A thread keeps buffers of this size between chunks.
const KEPT_BYTES: usize = 2 << 20;

/// One chunk's answer, before it is encoded.
#[derive(Default)]
pub struct Answer {
    ids: Vec<NodeId>,
    located: Vec<Option<Handle>>,
    counts: Vec<u32>,
    handles: Vec<Handle>,
    edges: EdgeData,
    changes: Vec<(Handle, Epoch)>,
    /// One row, converted to the type that the client wants, before it is packed or put in place.
    converted: Vec<u8>,
    /// A chunk's rows, before their exponents are coded.
    gathered: Vec<u8>,
}

/// What one chunk is about.
pub struct Chunk<'a, 'p> {
    pub nodes: &'a [Handle],
    /// A cursor over the rows of its section. It stands at this chunk's first node.
    pub rows: &'a mut Rows<'p>,
    /// For [`Work::RowsInPlace`], the position of each node's row in the client's array.
    pub places: &'a [u32],
    /// The client's array, and the width of its rows.
    pub array: Option<(&'a Destination, usize)>,
    /// The type that the client wants its rows in.
    pub dtype: Dtype,
    /// What packs the rows, if they are to be packed.
    pub packer: Option<Packer<'a>>,
    /// An answer with more neighbors than this fails with [`ReadError::TooLarge`].
    pub max_edges: usize,
    /// The random seed of each node's subgraph, and the time as of which it is read. Either column is
    /// empty if the call does not have it.
    pub subgraphs: Subgraphs<'a>,
    /// Whether a draw is by weight.
    pub by_weight: bool,
    pub schema: &'a Schema,
    /// Whether its table is a group of features.
    pub is_of_group: bool,
    /// Whether the call asks for the ends of versions.
    pub with_ends: bool,
    /// Whether its client takes wide blocks of handles.
    pub wide_blocks: bool,
    /// Whether it takes short times in the answer to a draw.
    pub short_times: bool,
    /// Whether it takes rows with coded exponents.
    pub coded_exponents: bool,
    /// Whether it knows that a scan has blanks for erased nodes.
    pub knows_blanks: bool,
    /// The epoch that the call asked for, which for a look-up may be earlier than the view's.
    pub asked_epoch: Epoch,
}

impl Answer {
    /// Calls `work` with this thread's buffers, and afterwards frees them if it made them large.
    pub fn with<T>(work: impl FnOnce(&mut Self) -> T) -> T {
        thread_local!(static ANSWER: RefCell<Answer> = RefCell::default());
        ANSWER.with_borrow_mut(|answer| {
            let outcome = work(answer);
            let Self { handles, edges, changes, .. } = &*answer;
            let words = handles.capacity()
                + edges.times.capacity()
                + edges.known_at.capacity()
                + edges.ids.capacity();
            let changes = changes.capacity() * size_of::<(Handle, Epoch)>();
            if words * size_of::<Handle>() + edges.attrs.capacity() + changes > KEPT_BYTES {
                *answer = Self::default();
            }
            outcome
        })
    }

    /// Appends the nodes whose rows have changed since an epoch.
    pub fn put_changes(&mut self, view: &View, since: Epoch, out: &mut Vec<u8>) {
        let Self { handles, changes, .. } = self;
        changes.clear();
        let known = view.changed_since(since, MAX_CHANGES, changes);
        handles.clear();
        handles.extend(changes.iter().map(|change| change.0));
        handles.sort_unstable();
        handles.dedup();
        reads::put_changes(out, known.then_some(handles));
    }

    /// Appends the body of the chunk for these nodes. Returns how much of `max_edges` it has used.
    pub fn put(
        &mut self,
        view: &View,
        work: Work,
        Chunk {
            nodes,
            rows,
            places,
            array,
            dtype,
            packer,
            max_edges: room,
            subgraphs,
            by_weight,
            schema,
            is_of_group,
            with_ends,
            wide_blocks,
            short_times,
            coded_exponents,
            knows_blanks,
            asked_epoch,
        }: Chunk,
        out: &mut Vec<u8>,
    ) -> Result<usize, ReadError> {
        let Self { ids, located, counts, handles, edges, converted, gathered, .. } = self;
        let max_edges = room / edge_weight(schema);
        ids.clear();
        handles.clear();
        edges.clear();
        match work {
            Work::Locate { or_newer } => {
                located.clear();
                ids.extend(nodes.iter().map(|node| node.unlocated_id().unwrap_or_default()));
                if or_newer {
                    view.locate_lasting(asked_epoch, ids, located)?;
                } else {
                    view.locate(ids, located)?;
                }
                handles.extend(located.iter().zip(nodes).map(|(found, id)| found.unwrap_or(*id)));
                handles::put(out, handles);
            }
            Work::Draw { seed, fanout } => {
                counts.clear();
                let subgraphs = Some(subgraphs).filter(|it| !it.seeds.is_empty());
                let (draw, edges) =
                    (Draw { seed, fanout, limit: max_edges, subgraphs }, Some(&mut *edges));
                let draw_with = if by_weight { View::draw_by_weight } else { View::draw_with };
                draw_with(
                    view,
                    nodes,
                    draw,
                    counts,
                    handles,
                    edges.filter(|_| schema.has_edge_data()),
                )?;
                reads::put_drawn(out, fanout, counts, handles, wide_blocks);
            }
            Work::Degrees => {
                let mut degrees = Vec::with_capacity(nodes.len());
                view.degrees(nodes, &mut degrees)?;
                out.extend(degrees.iter().flat_map(|degree| degree.to_le_bytes()));
            }
            Work::Ids => {
                view.ids(nodes, ids)?;
                out.extend(ids.iter().flat_map(|id| id.0.to_le_bytes()));
            }
            Work::Rows
                if coded_exponents
                    && packer.is_none()
                    && exponents::pays(dtype, schema.row_bytes_as(Some(dtype))) =>
            {
                converted.resize(schema.row_bytes_as(Some(dtype)), 0);
                let start = start_a_line(gathered, nodes.len() * converted.len());
                let stored = schema.dtype();
                if stored == dtype {
                    gather(rows, nodes.len(), ids, gathered)?;
                } else {
                    rows.for_each_prefetching(
                        nodes.len(),
                        #[inline(always)]
                        |id, row, later| {
                            ids.push(id);
                            stored.convert_with(row, dtype, converted, |it| later.fetch(it));
                            gathered.extend_from_slice(converted);
                        },
                    )?;
                }
                exponents::put_rows(out, ids, &gathered[start..]);
            }
            Work::Rows if schema.dtype() == dtype && packer.is_none() => {
                rows.append(nodes.len(), out)?
            }
            Work::Rows => {
                let stored = schema.dtype();
                converted.resize(schema.row_bytes_as(Some(dtype)), 0);
                rows.for_each_prefetching(
                    nodes.len(),
                    #[inline(always)]
                    |id, row, later| {
                        out.extend_from_slice(&id.0.to_le_bytes());
                        match &packer {
                            None => {
                                stored.convert_with(row, dtype, converted, |it| later.fetch(it));
                                out.extend_from_slice(converted);
                            }
                            Some(packer) if stored == dtype => packer.pack(row, later, out),
                            Some(packer) => {
                                stored.convert_with(row, dtype, converted, |it| later.fetch(it));
                                packer.pack(converted, LaterRow::default(), out);
                            }
                        }
                    },
                )?;
            }
            Work::RowsInPlace => {
                let Some((array, row_bytes)) = array else { return Ok(0) };
                let (matrix, stored) = (array.matrix(row_bytes), schema.dtype());
                converted.resize(row_bytes, 0);
                assert_eq!(places.len(), nodes.len());
                if stored == dtype {
                    put_in_place(rows, places, out, |at, row, later| {
                        matrix.put_before(at, row, later)
                    })?;
                } else {
                    put_in_place(rows, places, out, |at, row, later| {
                        stored.convert_with(row, dtype, converted, |it| later.fetch(it));
                        matrix.put(at, converted);
                    })?;
                }
            }
            Work::Scan { from, limit } => {
                let scan = if knows_blanks { View::scan } else { View::scan_closed_up };
                scan(view, from, (limit as usize).min(max_edges + 1), handles)?;
                within(max_edges, handles)?;
                reads::put_drawn(out, Fanout(limit), &[handles.len() as u32], handles, wide_blocks);
            }
            Work::Erased { from } => {
                for it in view.erased_places(Handle(from)).take(reads::MOST_ERASED) {
                    let all = [it.node.0 as i64, it.id.0, it.created, it.erased.0 as i64];
                    out.extend_from_slice(all.as_bytes());
                }
            }
            Work::Lists { knows_removals: false, .. } if view.has_removed_past() => {
                return Err(ReadError::HasRemovals);
            }
            Work::Lists { from, limit, with_removed: true, .. } => {
                counts.clear();
                let (nodes, mut removed_at) = ((nodes, subgraphs.until), Vec::new());
                let into = (&mut *counts, &mut *handles, &mut *edges);
                view.list_with_removed(nodes, (from, limit), max_edges, into, &mut removed_at)?;
                reads::put_drawn(out, Fanout(limit), counts, handles, wide_blocks);
                out.extend_from_slice(removed_at.as_bytes());
            }
            Work::Removals { from, limit } => {
                out.push(view.has_removed_past().into());
                let limit = (limit as usize).min(reads::MOST_REMOVALS);
                for it in view.pending_removals().skip(from as usize).take(limit) {
                    let (time, e_id) = (it.time.unwrap_or(Time::MIN), it.e_id.unwrap_or(0));
                    let all = [
                        it.ends.0.0,
                        it.ends.1.0,
                        it.known_at,
                        time,
                        it.e_id.is_some().into(),
                        e_id,
                    ];
                    out.extend_from_slice(all.as_bytes());
                }
            }
            Work::Lists { from, limit, with_removed: false, .. } => {
                counts.clear();
                let nodes = (nodes, subgraphs.until);
                view.list_as_of(nodes, (from, limit), max_edges, counts, handles, Some(edges))?;
                reads::put_drawn(out, Fanout(limit), counts, handles, wide_blocks);
            }
            Work::Created => {
                let mut times = vec![view.clock()];
                view.created(nodes, &mut times)?;
                // A client of format 12 would otherwise cache such a node's first row for its whole step.
                let unsettled =
                    times[1..].iter_mut().filter(|it| is_of_group && **it > view.clock());
                unsettled.for_each(|it| *it = Time::MAX);
                out.extend_from_slice(times.as_bytes());
            }
            Work::LastWrites { is_exact } => {
                let mut times = Vec::with_capacity(nodes.len());
                view.last_writes(nodes, is_exact, &mut times)?;
                out.extend_from_slice(times.as_bytes());
            }
            Work::RowStarts => {
                let mut ranges = Vec::with_capacity(nodes.len());
                view.row_ranges(&nodes[..subgraphs.until.len()], subgraphs.until, &mut ranges)?;
                let mut times = vec![view.clock()];
                view.created(&nodes[..ranges.len()], &mut times)?;
                let starts = times[1..].iter_mut().zip(&ranges);
                starts.for_each(|(created, range)| *created = *range.start().max(created));
                times.extend(ranges.iter().filter(|_| with_ends).map(|range| range.end()));
                out.extend_from_slice(times.as_bytes());
            }
            Work::Versions { from, limit, with_waits } => {
                let times = if with_waits { 3 } else { 1 };
                let room = room / weight(times * size_of::<Time>() + schema.row_bytes());
                put_versions(
                    view,
                    nodes,
                    (from..from.saturating_add(limit.into()), with_waits),
                    room,
                    (schema.dtype(), dtype),
                    out,
                )?;
            }
            Work::Clock => out.extend(view.clock().to_le_bytes()),
        }
        let EdgeData { times, attrs, ids, known_at } = &*edges;
        match work {
            Work::Draw { .. } if short_times => edge_data::put_short_times(out, times),
            _ => out.extend_from_slice(times.as_bytes()),
        }
        for column in [attrs, ids.as_bytes(), known_at.as_bytes()] {
            out.extend_from_slice(column);
        }
        Ok(handles.len() * edge_weight(schema))
    }
}

/// Appends the `wanted` versions of each node's row, unless they are more than `room` in all.
fn put_versions(
    view: &View,
    nodes: &[Handle],
    (wanted, with_waits): (Range<u64>, bool),
    room: usize,
    (stored, asked): (Dtype, Dtype),
    out: &mut Vec<u8>,
) -> Result<(), ReadError> {
    let mut total = 0;
    for &node in nodes {
        let (count_at, before) = (out.len(), total);
        out.extend(0u32.to_le_bytes());
        let (from, end) = (wanted.start as usize, wanted.end as usize);
        let wanted = from..end.min(from.saturating_add(room - total).saturating_add(1));
        let mut put = |times: &[Time], row: &[u8]| {
            total += 1;
            out.extend_from_slice(times.as_bytes());
            stored.convert_onto(row, asked, out);
        };
        if with_waits {
            view.exported_versions(node, wanted, |time, row, wait| {
                let wait = wait.map(|it| [it.given, it.if_older].map(|it| it.unwrap_or(Time::MIN)));
                let [given, if_older] = wait.unwrap_or([Time::MAX; 2]);
                put(&[time, given, if_older], row);
            })?;
        } else {
            view.some_row_versions(node, view.horizon(), wanted, |time, row| put(&[time], row))?;
        }
        if total > room {
            return Err(ReadError::TooLarge);
        }
        out[count_at..][..size_of::<u32>()]
            .copy_from_slice(&((total - before) as u32).to_le_bytes());
    }
    Ok(())
}

/// Appends the ids of the next `count` rows, and the rows as they are stored. Like the next function it keeps its loop apart
/// from all others, since the fewer instructions a row takes, the more of their cache misses overlap.
#[inline(never)]
fn gather(
    rows: &mut Rows,
    count: usize,
    ids: &mut Vec<NodeId>,
    out: &mut Vec<u8>,
) -> Result<(), ReadError> {
    rows.for_each_prefetching(
        count,
        #[inline(always)]
        |id, row, later| {
            ids.push(id);
            later.append(row, out);
        },
    )
}

/// Calls `put` with each of the `places` and the next row, and appends that row's id.
#[inline(never)]
fn put_in_place(
    rows: &mut Rows,
    places: &[u32],
    out: &mut Vec<u8>,
    mut put: impl FnMut(usize, &[u8], LaterRow),
) -> Result<(), ReadError> {
    let start = out.len();
    out.resize(start + places.len() * size_of::<NodeId>(), 0);
    fetch_all(places);
    let mut each = out[start..].as_chunks_mut().0.iter_mut().zip(places);
    rows.for_each_prefetching(
        places.len(),
        #[inline(always)]
        move |id, row, later| {
            let (own, &place) = each.next().expect("each node has a place");
            *own = id.0.to_le_bytes();
            put(place as usize, row, later);
        },
    )
}

/// Empties a buffer and pads it, so that the next so many `bytes` start a cache line. Returns the length of the padding.
fn start_a_line(buffer: &mut Vec<u8>, bytes: usize) -> usize {
    const LINE_BYTES: usize = 64;
    buffer.clear();
    buffer.reserve_exact(bytes + LINE_BYTES);
    buffer.resize(buffer.as_ptr().addr().wrapping_neg() % LINE_BYTES, 0);
    buffer.len()
}

fn within(max_edges: usize, handles: &[Handle]) -> Result<(), ReadError> {
    if handles.len() <= max_edges { Ok(()) } else { Err(ReadError::TooLarge) }
}

/// Names every unknown node of a piece, so that the user can correct them all at once.
pub fn unknown(view: &View, nodes: &[Handle]) -> Refusal {
    let mut ids = Vec::new();
    let unknown = nodes.iter().copied().filter(|&node| {
        ids.clear();
        matches!(view.ids(&[node], &mut ids), Err(ReadError::Unknown(_)))
    });
    Refusal::Unknown(unknown.take(MAX_UNKNOWN).collect())
}
