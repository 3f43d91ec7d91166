//! Answers one piece of a call, which is its nodes in one partition, in *chunks* of a fixed number of
//! nodes.
//!
//! A chunk is read from a *view* of the replica, and nothing that the replica replaces is freed while a
//! view is held. So no client may decide for how long that is. A view serves for one *stretch* of a few
//! thousand nodes, and is dropped before any long wait for the client or for memory. The next view is of
//! the same epoch, and so gives the same answers.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_graph::{ReadError, Rows, Subgraphs, View};
use shoal_protocol::columns::PieceColumns;
use shoal_protocol::frames::{self, Malformed};
use shoal_protocol::packing::Packer;
use shoal_protocol::reads::{Read, Refusal, Reply, Work};
use shoal_types::{Epoch, Handle, PartitionId, Schema, TableId, Time};

use super::admission::{self, Reservation};
use super::call::Call;
use super::chunk::{Answer, Chunk, unknown};
use super::holdings::{At, Holdings, PastRead};
use super::sections::{Section, view_of, widest};

/// A call waits this long for a replica to reach its epoch. After that it says that the replica is
/// behind, and the client tries another.
pub const EPOCH_WAIT: Duration = Duration::from_millis(250);
/// A stretch has as many whole chunks as fit in this many nodes.
const STRETCH_NODES: usize = 4096;
/// Once a stretch has lasted this long, it ends rather than wait for the client.
const STRETCH_TIME: Duration = Duration::from_millis(250);
/// Chunks are gathered while one more like the last would fit in the second size, which the kernel sends in one piece,
/// and at least until they have the first.
const FLUSH_BYTES: usize = 28 << 10;
const FLUSH_MOST_BYTES: usize = 63 << 10;
/// If the rows go straight into the client's array, a chunk has only their ids, and this size applies.
pub const FLUSH_IN_PLACE_BYTES: usize = 128 << 10;
/// A slow call sends what it has this often, so that its client does not take the server for dead.
const FLUSH_EVERY: Duration = Duration::from_millis(10);

/// What a call asks of one partition. Its `places` are as many as its `nodes`, or none.
pub struct Piece<'a> {
    pub holdings: &'a dyn Holdings,
    pub partition: PartitionId,
    pub schema: &'a Schema,
    pub sections: &'a [Section],
    pub nodes: &'a [Handle],
    pub places: &'a [u32],
    pub columns: PieceColumns<'a>,
}

/// How far a stretch has got among its rows.
struct Cursor<'v> {
    /// The section that it has reached, and that section's rows.
    rows: Option<(usize, Rows<'v>)>,
    /// Which of the piece's nodes the stretch has, and their times if the call has any.
    nodes: Range<usize>,
    times: &'v [Time],
}

/// Why a stretch ended.
enum End {
    /// All of its nodes have been answered.
    Done,
    /// The client is not taking the reply.
    Stalled,
    /// The next chunk has more neighbors than this, which is all that there was memory for.
    TooLarge(usize),
    Refused(Refusal),
}

impl Piece<'_> {
    /// Appends the answer to `out`, and sends all but the last of it.
    pub async fn answer(
        &self,
        call: &mut Call<'_>,
        out: &mut Vec<u8>,
    ) -> io::Result<Result<(), Refusal>> {
        let (read, admission) = (call.read, &call.shared.admission);
        let mut view = match self.view(call).await {
            Ok(view) => Some(view),
            Err(refusal) => return Ok(Err(refusal)),
        };
        // A correct client checks its times against the graph's window first, so only a faulty one is
        // refused here. A draw checks them against its own relation's window.
        let horizon = view.as_ref().map_or(Time::MIN, View::horizon);
        if !matches!(read.work, Work::RowStarts | Work::Created | Work::Draw { .. })
            && self.columns.has_time_before(horizon)
        {
            return Ok(Err(Refusal::Expired));
        }
        if !self.sections.iter().all(|it| it.has_places(self.places)) {
            return Err(Malformed("a place outside the array").into());
        }
        for &(_, group, since) in read.changes_since.iter().filter(|one| one.0 == self.partition) {
            view = None;
            if let Err(refusal) = self.changes(call, (group, since), out).await? {
                return Ok(Err(refusal));
            }
        }
        if let Some(outlook) = &read.outlook {
            let sections = self.sections.iter().filter(|it| !it.nodes.is_empty());
            let reads = Vec::from_iter(sections.map(|it| (it.table, it.nodes.len())));
            self.holdings.expect(self.partition, outlook, read.per_node.window, &reads);
        }
        // How many neighbors the next chunk may have, if it has needed memory of its own.
        let mut large_draw: Option<(usize, Reservation)> = None;
        let (mut next, disk_reads) = (0, call.disk_reads);
        while next < self.nodes.len() {
            let view = match view.take() {
                Some(view) => view,
                None => match self.view(call).await {
                    Ok(view) => view,
                    Err(refusal) => return Ok(Err(refusal)),
                },
            };
            let max_edges = large_draw.as_ref().map(|large| large.0);
            match self.stretch(call, view, &mut next, max_edges, out).await? {
                End::Done => {
                    if let Some((_, reservation)) = large_draw.take() {
                        send_large(call, reservation, out).await?;
                    }
                }
                End::Stalled => call.flush(out).await?,
                End::TooLarge(edges) => {
                    // Waiting for more memory while holding some could deadlock.
                    drop(large_draw.take());
                    call.flush(out).await?;
                    let weights = self.sections.iter().map(|it| admission::edge_weight(&it.schema));
                    let weight = weights.max().unwrap_or(1);
                    match admission.larger_draw(edges, weight, call.wait_limit()).await {
                        Ok(larger) => large_draw = Some(larger),
                        Err(refusal) => return Ok(Err(refusal)),
                    }
                }
                End::Refused(refusal) => return Ok(Err(refusal)),
            }
        }
        if read.per_node.times
            && !self.nodes.is_empty()
            && matches!(read.work, Work::Draw { .. } | Work::Rows | Work::RowsInPlace)
        {
            let copy = |most| self.past_reads(read, most, call.disk_reads - disk_reads);
            self.holdings.answered_past(self.partition, &copy);
        }
        Ok(Ok(()))
    }

    /// What it has read of at `most` so many nodes. All its nodes took so many `disk_reads`.
    fn past_reads(&self, read: &Read, most: usize, disk_reads: u64) -> Vec<PastRead> {
        let share = |count: usize| count.min(count * most / self.nodes.len());
        let of = |Section { table, work, nodes, .. }: &Section| {
            let nodes = nodes.start..nodes.start + share(nodes.len());
            (*work != Work::Ids && !nodes.is_empty()).then(|| PastRead {
                table: *table,
                fanout: if let Work::Draw { fanout, .. } = work { Some(*fanout) } else { None },
                is_last: read.per_node.last,
                window: read.per_node.window,
                outlook: read.outlook.clone(),
                disk_reads: disk_reads * nodes.len() as u64 / self.nodes.len() as u64,
                nodes: self.nodes[nodes.clone()].into(),
                times: self.columns.times(nodes),
            })
        };
        self.sections.iter().filter_map(of).collect()
    }

    /// The replica at the call's epoch.
    async fn view(&self, call: &Call<'_>) -> Result<View, Refusal> {
        let Read { work, epoch, patience, claim, .. } = *call.read;
        let at = match work {
            Work::Locate { or_newer: true } if call.shared.graphs.is_stopped() => {
                return Err(Refusal::Stopped);
            }
            Work::Locate { or_newer: true } => At::AtLeast(epoch),
            _ => At::Exactly(epoch),
        };
        let until = call.began + patience.min(EPOCH_WAIT);
        let view = self.holdings.view(self.partition, at, until).await?;
        let map = self.holdings.map();
        // The client has been sent the call's schema, and works out the epoch's horizon from that and the clock.
        let rules = map.schema.as_ref().and_then(Schema::rules_changed);
        if map.lineage.mark(epoch).branch != claim.branch
            || view.applied() < call.read.erased
            // A batch has the types of its epoch, so the client must have been sent them too.
            || map.schema.as_ref().is_some_and(|it| it.grown() > self.schema.grown() && it.counts_at(epoch) != self.schema.counts_at(epoch))
            || (rules != self.schema.rules_changed() && matches!(work, Work::Created | Work::Clock))
        {
            return Err(Refusal::Behind);
        }
        Ok(view)
    }

    /// Answers one stretch of the nodes from index `next` on, and moves that index past them. If
    /// `max_edges` is given, the stretch is one chunk, which may have that many neighbors.
    async fn stretch(
        &self,
        call: &mut Call<'_>,
        view: View,
        next: &mut usize,
        max_edges: Option<usize>,
        out: &mut Vec<u8>,
    ) -> io::Result<End> {
        let Read { work, patience, .. } = *call.read;
        let views =
            match self.sections.iter().map(|it| it.view(&view)).collect::<Result<Vec<_>, _>>() {
                Ok(views) => views,
                Err(refusal) => return Ok(End::Refused(refusal)),
            };
        let (row_bytes, until) = (widest(self.sections), Instant::now() + STRETCH_TIME);
        let chunk_nodes = work.chunk_nodes(row_bytes);
        let chunks = if max_edges.is_some() { 1 } else { (STRETCH_NODES / chunk_nodes).max(1) };
        let stretch = *next..self.nodes.len().min(*next + chunks * chunk_nodes);
        let times = self.columns.times(stretch.clone());
        let mut cursor = Cursor { rows: None, nodes: stretch.clone(), times: &times };
        let head = match self.sections.iter().any(|it| it.usual.is_some()) {
            true => Reply::PackedChunk(self.partition),
            false => Reply::Chunk(self.partition),
        };
        let mut flush_bytes =
            if work == Work::RowsInPlace { FLUSH_IN_PLACE_BYTES } else { FLUSH_BYTES };
        while *next < stretch.end {
            // Flushing before a chunk, not after, lets the last one travel with the report.
            let is_due = out.len() >= flush_bytes
                || (!out.is_empty() && call.flushed.elapsed() >= FLUSH_EVERY);
            if is_due && !call.try_flush(out, until).await? {
                return Ok(End::Stalled);
            }
            call.share_thread().await?;
            if call.began.elapsed() > patience {
                return Ok(End::Refused(Refusal::Overloaded));
            }
            let range = *next..stretch.end.min(*next + chunk_nodes);
            let max_edges =
                max_edges.unwrap_or_else(|| admission::chunk_edges(self.sections, range.len()));
            let put = |out: &mut _| {
                self.put_chunk(call.read, (&views, &mut cursor), range.clone(), max_edges, out)
            };
            let before = out.len();
            let written = frames::try_put(out, &head, put);
            if work != Work::RowsInPlace {
                flush_bytes = FLUSH_MOST_BYTES.saturating_sub(out.len() - before).max(FLUSH_BYTES);
            }
            if let reads @ 1.. = shoal_graph::take_disk_reads() {
                call.disk_reads += reads;
                crate::meters::METERS.disk_reads.inc_by(reads);
            }
            let Err((at, error)) = written else {
                *next = range.end;
                continue;
            };
            return Ok(match error {
                ReadError::TooLarge => End::TooLarge(max_edges),
                ReadError::Unknown(_) => {
                    End::Refused(unknown(&views[at], &self.nodes[self.sections[at].nodes.clone()]))
                }
                ReadError::Erased => End::Refused(Refusal::Erased),
                ReadError::TimeExpired => End::Refused(Refusal::Expired),
                ReadError::Forgotten => End::Refused(Refusal::NotServing),
                // Such a reader shows this text, and could not read a new kind of refusal.
                ReadError::HasRemovals => End::Refused(Refusal::NoFeatures(
                    "(edges have been removed, so this read needs the servers' release)".into(),
                )),
                ReadError::Damaged(damage) => {
                    self.holdings.damaged(self.partition, &damage);
                    End::Refused(Refusal::NotServing)
                }
            });
        }
        Ok(End::Done)
    }

    /// Appends the body of the chunk for a `range` of the nodes, given each section's view and the cursor over the
    /// rows. An error comes with the section that met it.
    fn put_chunk<'v>(
        &'v self,
        read: &Read,
        (views, cursor): (&'v [View], &mut Cursor<'v>),
        range: Range<usize>,
        mut max_edges: usize,
        out: &mut Vec<u8>,
    ) -> Result<(), (usize, ReadError)> {
        let length_bytes = if self.sections.len() > 1 { size_of::<u32>() } else { 0 };
        for (at, section) in self.sections.iter().enumerate() {
            let Section { schema, work, nodes, dtype, usual, array, .. } = section;
            let range = range.start.max(nodes.start)..range.end.min(nodes.end);
            if range.is_empty() {
                continue;
            }
            let (first, end, times) = (cursor.nodes.start, cursor.nodes.end, cursor.times);
            let times_of = |own: Range<usize>| {
                times.get(own.start - first..own.end - first).unwrap_or_default()
            };
            let seeds = self.columns.seeds(range.clone(), work.seed());
            cursor.rows.take_if(|it| it.0 != at);
            let (_, rows) = cursor.rows.get_or_insert_with(|| {
                let own = range.start..nodes.end.min(end);
                match read.per_node.times {
                    true => (
                        at,
                        views[at]
                            .rows_as_of(&self.nodes[own.clone()], times_of(own))
                            .zeros_before_creation(read.per_node.zeros_before_creation),
                    ),
                    false => (at, views[at].rows(&self.nodes[own])),
                }
            });
            let chunk = Chunk {
                nodes: &self.nodes[range.clone()],
                rows: &mut *rows,
                places: self.places.get(range.clone()).unwrap_or_default(),
                array: array.as_deref().map(|array| (array, section.row_bytes)),
                dtype: *dtype,
                packer: usual.map(|at| Packer::new(&read.usual_rows[at].1, *dtype)),
                max_edges,
                subgraphs: Subgraphs {
                    seeds: &seeds,
                    until: times_of(range),
                    window: read.per_node.window,
                    last: read.per_node.last && schema.timed.is_some(),
                },
                by_weight: read.per_node.by_weight,
                schema,
                is_of_group: schema.group_of(section.table).is_some(),
                with_ends: read.per_node.ends,
                wide_blocks: read.per_node.wide_blocks,
                short_times: read.per_node.short_times,
                coded_exponents: read.per_node.coded_exponents,
                knows_blanks: super::older::knows_blanks(read),
                asked_epoch: read.epoch,
            };
            let start = out.len() + length_bytes;
            out.resize(start, 0);
            let put = Answer::with(|answer| answer.put(&views[at], *work, chunk, out));
            max_edges = max_edges.saturating_sub(put.map_err(|error| (at, error))?);
            let length = ((out.len() - start) as u32).to_le_bytes();
            out[start - length_bytes..start].copy_from_slice(&length[..length_bytes]);
        }
        Ok(())
    }

    /// Answers which of the partition's rows of a group have changed since an epoch.
    async fn changes(
        &self,
        call: &mut Call<'_>,
        since: (TableId, Epoch),
        out: &mut Vec<u8>,
    ) -> io::Result<Result<(), Refusal>> {
        call.share_thread().await?;
        let before = out.len();
        if let Err(refusal) = self.put_changes(call, since, out).await {
            return Ok(Err(refusal));
        }
        if out.len() <= admission::REPLY_BYTES {
            return Ok(Ok(()));
        }
        // A long list needs a reservation of its own, and is not held while the call waits for one.
        let bytes = 2 * out.len();
        out.truncate(before);
        out.shrink_to(2 * FLUSH_BYTES);
        let reservation = match call.shared.admission.large_reply(bytes, call.wait_limit()).await {
            Ok(reservation) => reservation,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let outcome = self.put_changes(call, since, out).await;
        send_large(call, reservation, out).await.map(|()| outcome)
    }

    async fn put_changes(
        &self,
        call: &Call<'_>,
        (group, since): (TableId, Epoch),
        out: &mut Vec<u8>,
    ) -> Result<(), Refusal> {
        self.schema.group_of(group).ok_or(Refusal::Behind)?;
        let view = view_of(&self.view(call).await?, group, self.schema)?;
        frames::put(out, &Reply::Changes(self.partition, group), |out| {
            Answer::with(|answer| answer.put_changes(&view, since, out));
        });
        Ok(())
    }
}

/// Sends a part of a reply that has a reservation of its own, and gives its memory back.
async fn send_large(
    call: &mut Call<'_>,
    mut reservation: Reservation<'_>,
    out: &mut Vec<u8>,
) -> io::Result<()> {
    reservation.allocated();
    call.flush(out).await?;
    out.shrink_to(2 * FLUSH_BYTES);
    Ok(())
}
