//! One call: each piece in chunks, then a report.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use shoal_graph::{ReadError, Rows, View};
use shoal_memory::{Destination, Matrix, fetch_ahead};
use shoal_protocol::frames::{self, Malformed};
use shoal_protocol::handles;
use shoal_protocol::limits::MAX_BATCH_EDGES;
use shoal_protocol::reads::{self, Read, Refusal, Reply, Report, Work};
use shoal_types::{Epoch, Fanout, Handle, NodeId, PartitionId, Schema};

use super::connection::KEPT_BYTES;
use super::{At, Reads};
use crate::monitoring::METERS;

/// A replica that is further behind than this says so, and the client tries another.
const EPOCH_WAIT: Duration = Duration::from_millis(250);
/// Chunks are gathered until there is this much to write: any one chunk of rows, or many of their ids.
const FLUSH_BYTES: usize = 28 << 10;
const FLUSH_IN_PLACE_BYTES: usize = 128 << 10;
/// With so many calls under way, no new batch is started here. With twice as many, none goes on.
/// Refusing a batch's first call wastes nothing, and refusing a later one wastes the rest.
const MAX_CALLS: u32 = 1024;
/// A write that is passing through counts for so many calls, since it waits that often on this server.
const CALLS_A_WRITE: u32 = 4;
/// The most unknown nodes that one refusal names.
const MAX_UNKNOWN: usize = 1 << 16;

/// A client that has missed more changes to a partition than this starts its cache afresh.
const MAX_CHANGES: usize = 1 << 18;

/// Rows that go into a client's array are checked so many at a time, in the first-level cache.
const STAGED_ROWS: usize = 16;

/// A connection's working memory, so that a call allocates nothing.
#[derive(Default)]
pub struct Scratch {
    nodes: Vec<Handle>,
    /// For [`Work::RowsInPlace`], where each node's row goes.
    places: Vec<u32>,
    out: Vec<u8>,
    answer: Answer,
}

/// One chunk's answer, before it is encoded.
#[derive(Default)]
struct Answer {
    ids: Vec<NodeId>,
    located: Vec<Option<Handle>>,
    counts: Vec<u32>,
    handles: Vec<Handle>,
    changes: Vec<(Handle, Epoch)>,
    staged: Vec<u8>,
}

/// What one chunk is about.
struct Chunk<'a, 'p> {
    nodes: &'a [Handle],
    /// Those of the whole piece, of which these nodes' come next.
    rows: &'a mut Rows<'p>,
    /// For [`Work::RowsInPlace`].
    places: &'a [u32],
    matrix: &'a Matrix<'a>,
}

impl Scratch {
    pub fn shrink(&mut self) {
        if self.out.capacity().max(size_of::<Handle>() * self.nodes.capacity()) > KEPT_BYTES {
            *self = Self::default();
        }
    }
}

pub struct Call<'a> {
    reads: &'a Reads,
    read: &'a Read,
    /// The array that came with the request.
    array: Option<&'a Destination>,
    scratch: &'a mut Scratch,
    began: Instant,
}

impl<'a> Call<'a> {
    pub fn new(
        reads: &'a Reads,
        read: &'a Read,
        array: Option<&'a Destination>,
        scratch: &'a mut Scratch,
    ) -> Self {
        Self { reads, read, array, scratch, began: Instant::now() }
    }

    pub fn answer(mut self, mut body: &[u8], stream: &mut impl Write) -> io::Result<()> {
        if self.read.pieces.len().max(self.read.changes_since.len())
            > Schema::MAX_PARTITIONS as usize
        {
            return Err(Malformed("too many pieces").into());
        }
        let counted = self.reads.calls.enter();
        let starts = matches!(self.read.work, Work::Locate { .. });
        let overloaded = counted.others >= if starts { MAX_CALLS } else { 2 * MAX_CALLS };
        let map = self.reads.holdings.map();
        if map.version > self.read.map_version {
            frames::put(&mut self.scratch.out, &Reply::Map((*map).clone()), |_| ());
        }
        let schema = map.schema.filter(|schema| schema.graph == self.read.graph);
        for &(partition, count) in &self.read.pieces {
            self.scratch.nodes.clear();
            // Without the client's graph there is no telling its nodes, and they will be refused.
            let place = schema.map_or((PartitionId(0), 1), |schema| (partition, schema.partitions));
            handles::take_piece(&mut body, place, count as usize, &mut self.scratch.nodes)?;
            self.scratch.places.clear();
            if self.read.work == Work::RowsInPlace {
                let places = reads::take_array(&mut body, count as usize)?;
                self.scratch.places.extend(places.iter().map(|place| u32::from_le_bytes(*place)));
            }
            let refusal = match schema {
                _ if overloaded => Some(Refusal::Overloaded),
                Some(schema) => self.piece(partition, schema.row_bytes(), stream)?.err(),
                None if map.schema.is_some() => Some(Refusal::OtherGraph),
                None => Some(Refusal::NotServing),
            };
            if let Some(refusal) = refusal {
                METERS.refused(&refusal);
                frames::put(&mut self.scratch.out, &Reply::Refused(partition, refusal), |_| ());
            }
        }
        let report = self.report(schema.is_some(), counted.others);
        frames::put(&mut self.scratch.out, &Reply::Done(report), |_| ());
        METERS.read(self.began.elapsed());
        flush(&mut self.scratch.out, stream)
    }

    fn piece(
        &mut self,
        partition: PartitionId,
        row_bytes: usize,
        stream: &mut impl Write,
    ) -> io::Result<Result<(), Refusal>> {
        let Read { work, epoch, patience, .. } = *self.read;
        let at = match work {
            Work::Locate { or_newer: true } => At::AtLeast(epoch),
            _ => At::Exactly(epoch),
        };
        let holdings = &self.reads.holdings;
        let view = match holdings.view(partition, at, self.began + patience.min(EPOCH_WAIT)) {
            Ok(view) => view,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let Scratch { nodes, places, out, answer } = &mut *self.scratch;
        let matrix =
            &self.array.map_or(Matrix::new(&mut [], row_bytes), |array| array.matrix(row_bytes));
        if places.iter().copied().max().is_some_and(|place| place as usize >= matrix.rows()) {
            return Err(Malformed("a place outside the array").into());
        }
        if let Some(&(_, since)) = self.read.changes_since.iter().find(|one| one.0 == partition) {
            frames::put(out, &Reply::Changes(partition), |out| {
                answer.put_changes(&view, since, out)
            });
        }
        let mut places = places.chunks(work.chunk_nodes(row_bytes));
        let flush_bytes =
            if work == Work::RowsInPlace { FLUSH_IN_PLACE_BYTES } else { FLUSH_BYTES };
        let mut rows = view.rows(nodes);
        for chunk in nodes.chunks(work.chunk_nodes(row_bytes)) {
            let places = places.next().unwrap_or_default();
            let chunk = Chunk { nodes: chunk, rows: &mut rows, places, matrix };
            // Flushing before a chunk, not after, lets the last one travel with the report.
            if out.len() >= flush_bytes {
                flush(out, stream)?;
            }
            if self.began.elapsed() > patience {
                return Ok(Err(Refusal::Overloaded));
            }
            let head = Reply::Chunk(partition);
            match frames::try_put(out, &head, |out| answer.put(&view, work, chunk, out)) {
                Ok(()) => {}
                Err(ReadError::Unknown(_)) => return Ok(Err(unknown(&view, nodes))),
                Err(ReadError::TooLarge) => return Ok(Err(Refusal::TooLarge)),
                Err(ReadError::Damaged(damage)) => {
                    holdings.damaged(partition, &damage.to_string());
                    return Ok(Err(Refusal::NotServing));
                }
            }
        }
        Ok(Ok(()))
    }

    /// Says nothing of its replicas to a client that is reading another graph.
    fn report(&self, ours: bool, busy: u32) -> Report {
        let holdings = &self.reads.holdings;
        let held = if ours { holdings.held() } else { Vec::new() };
        let asked = |partition| self.read.pieces.iter().any(|piece| piece.0 == partition);
        let newest = held.iter().filter(|held| asked(held.0)).map(|held| held.1).min();
        let lag = |epoch| Some(holdings.confirmed(epoch).filter(|_| ours)?.elapsed());
        Report {
            server: holdings.server(),
            lag: lag(self.read.epoch),
            newest_lag: newest.and_then(lag),
            newest,
            held,
            floor: if ours { holdings.floor() } else { Default::default() },
            busy: busy + CALLS_A_WRITE * holdings.writes(),
            door: self.reads.door,
        }
    }
}

impl Answer {
    fn put_changes(&mut self, view: &View, since: Epoch, out: &mut Vec<u8>) {
        let Self { handles, changes, .. } = self;
        changes.clear();
        let known = view.changed_since(since, MAX_CHANGES, changes);
        handles.clear();
        handles.extend(changes.iter().map(|change| change.0));
        handles.sort_unstable();
        handles.dedup();
        reads::put_changes(out, known.then_some(handles));
    }

    /// Appends the body of the chunk for these nodes.
    fn put(
        &mut self,
        view: &View,
        work: Work,
        Chunk { nodes, rows, places, matrix }: Chunk,
        out: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let Self { ids, located, counts, handles, staged, .. } = self;
        ids.clear();
        handles.clear();
        match work {
            Work::Locate { .. } => {
                located.clear();
                ids.extend(nodes.iter().map(|node| node.written_id().unwrap_or_default()));
                view.locate(ids, located)?;
                // Whether a written node exists depends on the epoch, which is not yet chosen.
                handles.extend(located.iter().zip(nodes).map(|(found, id)| found.unwrap_or(*id)));
                handles::put(out, handles);
            }
            Work::Draw { seed, fanout } => {
                counts.clear();
                view.draw(nodes, seed, fanout, MAX_BATCH_EDGES, counts, handles)?;
                reads::put_drawn(out, fanout, counts, handles);
            }
            Work::Ids => {
                view.ids(nodes, ids)?;
                out.extend(ids.iter().flat_map(|id| id.0.to_le_bytes()));
            }
            Work::Rows => rows.append(nodes.len(), out)?,
            Work::RowsInPlace => {
                for places in places.chunks(STAGED_ROWS) {
                    fetch_ahead(places, 0);
                    staged.clear();
                    rows.append(places.len(), staged)?;
                    let records = staged.chunks_exact(staged.len() / places.len());
                    for (&place, record) in places.iter().zip(records) {
                        let (id, row) = record.split_at(size_of::<NodeId>());
                        out.extend_from_slice(id);
                        matrix.put(place as usize, row);
                    }
                }
                matrix.publish();
            }
            Work::Scan { limit, .. } | Work::Lists { limit, .. }
                if nodes.len().saturating_mul(limit as usize) > MAX_BATCH_EDGES =>
            {
                return Err(ReadError::TooLarge);
            }
            Work::Scan { from, limit } => {
                view.scan(from, limit as usize, handles)?;
                reads::put_drawn(out, Fanout(limit), &[handles.len() as u32], handles);
            }
            Work::Lists { from, limit } => {
                counts.clear();
                for &node in nodes {
                    let before = handles.len();
                    view.list(node, from, limit as usize, handles)?;
                    counts.push((handles.len() - before) as u32);
                }
                reads::put_drawn(out, Fanout(limit), counts, handles);
            }
        }
        Ok(())
    }
}

/// Names every unknown node of a piece, so that the user can mend them all at once.
fn unknown(view: &View, nodes: &[Handle]) -> Refusal {
    let mut ids = Vec::new();
    let unknown = nodes.iter().copied().filter(|&node| {
        ids.clear();
        matches!(view.ids(&[node], &mut ids), Err(ReadError::Unknown(_)))
    });
    Refusal::Unknown(unknown.take(MAX_UNKNOWN).collect())
}

fn flush(out: &mut Vec<u8>, stream: &mut impl Write) -> io::Result<()> {
    METERS.sent_bytes.inc_by(out.len() as u64);
    stream.write_all(out)?;
    out.clear();
    Ok(())
}
