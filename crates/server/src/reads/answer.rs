//! One call: it waits for memory, its request is read, and each [piece](super::piece) is answered. The
//! reply ends with a *report* of the epochs that this server holds.

use std::io;
use std::time::Instant;

use shoal_protocol::columns::Columns;
use shoal_protocol::frames::{self, Malformed};
use shoal_protocol::reads::{Read, Refusal, Reply, Report, Work};
use shoal_protocol::urgency::send_buffer_bytes;
use shoal_protocol::{ClusterMap, handles};
use shoal_types::{NodeId, Schema};

use super::call::Call;
use super::holdings::Holdings;
use super::piece::{EPOCH_WAIT, FLUSH_IN_PLACE_BYTES, Piece};
use super::shared::Buffers;
use super::{admission, older, sections};
use crate::meters::METERS;

/// A call for the rows of more nodes than this lets other calls go first.
const BULK_NODES: usize = 1024;

impl Call<'_> {
    /// Answers a request whose body has not been read yet. After an error the connection must close.
    pub async fn answer(mut self, body_bytes: usize) -> io::Result<()> {
        let (shared, read) = (self.shared, self.read);
        if read.pieces.len().max(read.changes_since.len() / 4) > Schema::MAX_PARTITIONS as usize {
            return Err(Malformed("too many pieces").into());
        }
        if repeats_a_partition(read) {
            return Err(Malformed("a partition with two pieces").into());
        }
        sections::check(read)?;
        let counted = shared.calls.enter();
        let nodes: usize = read.pieces.iter().map(|piece| piece.1 as usize).sum();
        let is_bulk = matches!(read.work, Work::Rows | Work::RowsInPlace) && nodes > BULK_NODES;
        self.stream.watch.set_bulk(is_bulk);

        let holdings = shared.graphs.holdings(read.graph);
        let newest_map = || holdings.as_ref().ok().map(|holdings| holdings.map());
        let sections_in =
            |map: &ClusterMap| sections::of(read, map.schema.as_ref().ok_or(Refusal::NotServing)?);
        let early = newest_map().map_or(Err(Refusal::NotServing), |map| sections_in(&map));
        if self.stream.is_local() {
            read.urgency.pace.inspect(|&pace| shared.host_pace.lock().observe(pace, self.began));
        } else if let Some(sections) = early.as_ref().ok().filter(|_| is_bulk) {
            let row_bytes = sections.iter().map(|it| it.row_bytes).sum::<usize>() / sections.len();
            let answer_bytes = nodes.saturating_mul(size_of::<NodeId>() + row_bytes);
            self.share = Some(shared.link.join(read.urgency, answer_bytes, self.began));
        } else {
            let calls = counted.others as usize + 1;
            self.stream.set_send_buffer(send_buffer_bytes(1.0 / calls as f64, calls, 0))?;
        }
        let bytes = admission::call_bytes(read, body_bytes, early.as_deref().unwrap_or_default());
        let priority = read.urgency.priority.unwrap_or_default();
        let admitted =
            shared.lines.enter(&shared.admission, priority, bytes, self.wait_limit()).await;
        let mut buffers = shared.take_buffers();
        let mut body = std::mem::take(&mut buffers.body);
        self.receive(&mut body, body_bytes, admitted.is_ok()).await?;
        let arrays = self.stream.take_files().into_iter().map(|file| shared.destinations.get(file));
        let arrays = arrays.collect::<io::Result<_>>()?;

        let until = self.began + read.patience.min(EPOCH_WAIT);
        let seen = shared.graphs.check_seen(read.graph, read.claim.seen, until).await;
        let is_roll_call = read.pieces.is_empty()
            && seen.is_ok()
            && newest_map().is_some_and(|map| map.tellers.contains(&shared.graphs.server()));
        let witnesses = match &holdings {
            Ok(holdings) if is_roll_call => holdings.call_roll(read.epoch).await,
            _ => Vec::new(),
        };
        let map = newest_map();
        if let Some(map) = &map
            && (map.version > read.map_version || map.lineage.last() != read.claim.last)
        {
            let map = older::map_for(read.level, (**map).clone());
            frames::put(&mut buffers.out, &Reply::Map(map), |_| ());
        }
        let graph = holdings.clone().and_then(|holdings| {
            let map = map.as_ref().ok_or(Refusal::NotServing)?;
            let schema = map.schema.as_ref().ok_or(Refusal::NotServing)?;
            let is_foreign =
                map.lineage.contradicts(read.claim.seen) || seen == Err(Refusal::OtherGraph);
            if is_foreign { Err(Refusal::OtherGraph) } else { Ok((holdings, schema)) }
        });
        let mut sections =
            early.or_else(|refusal| map.as_deref().map_or(Err(refusal), sections_in));
        sections::equip(sections.as_deref_mut().unwrap_or_default(), read, arrays)?;
        let mut rest = &body[..body_bytes.min(body.len())];
        let columns = match admitted {
            Ok(_) => Columns::new(&mut rest, read.per_node)?,
            Err(_) => Columns::default(),
        };
        for &(partition, count) in &read.pieces {
            let refusal = match (&admitted, &graph, &seen, &mut sections) {
                (Err(refusal), ..) | (_, Err(refusal), ..) | (.., Err(refusal), _) => {
                    Some(refusal.clone())
                }
                (.., Err(refusal)) => Some(refusal.clone()),
                (_, Ok((holdings, schema)), _, Ok(sections)) => {
                    sections::divide(sections, count as usize, &mut rest)?;
                    let Buffers { nodes, places, numbers, out, .. } = &mut buffers;
                    nodes.clear();
                    let place = (partition, schema.partitions);
                    handles::take_piece(&mut rest, place, count as usize, nodes)?;
                    places.clear();
                    if read.work == Work::RowsInPlace {
                        let sent = frames::take_array(&mut rest, count as usize)?;
                        places.extend(sent.iter().map(|place| u32::from_le_bytes(*place)));
                    }
                    let piece = Piece {
                        holdings: &**holdings,
                        partition,
                        schema,
                        sections,
                        nodes,
                        places,
                        columns: columns.take(&mut rest, count as usize, numbers)?,
                    };
                    piece.answer(&mut self, out).await?.err()
                }
            };
            if let Some(refusal) = refusal {
                METERS.refused(&refusal);
                frames::put(&mut buffers.out, &Reply::Refused(partition, refusal), |_| ());
            }
            // A piece without chunks can add to the reply too.
            if buffers.out.len() >= FLUSH_IN_PLACE_BYTES {
                self.flush(&mut buffers.out).await?;
            }
        }
        let report = self.report(graph.as_ref().ok().map(|graph| &*graph.0), counted.others);
        // The report may name an epoch that a new leader of the catalog committed during this call. The
        // client must know of that leader to tell which history the epoch is in, so it is sent the
        // newer cluster map first.
        if let Some((newer, map)) = newest_map().zip(map)
            && newer.lineage.last() != map.lineage.last()
        {
            let newer = older::map_for(read.level, (*newer).clone());
            frames::put(&mut buffers.out, &Reply::Map(newer), |_| ());
        }
        frames::put(&mut buffers.out, &Reply::Done(Report { witnesses, ..report }), |_| ());
        METERS.read(self.began.elapsed());
        self.flush(&mut buffers.out).await?;
        self.stream.watch.set_bulk(false);
        // Decide whether this connection is worth a thread of its own. A Unix socket is not, since it
        // carries few bytes. Nor is any while descriptors are short, since a connection that has a
        // thread cannot be closed to make room.
        let is_regular = !self.stream.is_local() && !shared.connections.is_crowded();
        self.stream.watch.set_regular(is_regular);
        shared.keep_buffers(Buffers { body, ..buffers });
        Ok(())
    }

    /// The report that ends a call. It lists no replicas if the client is reading another graph.
    fn report(&self, holdings: Option<&dyn Holdings>, busy: u32) -> Report {
        let held = holdings.map(Holdings::held).unwrap_or_default();
        let asked = |partition| self.read.pieces.iter().any(|piece| piece.0 == partition);
        let newest = held.iter().filter(|held| asked(held.0)).map(|held| held.1).min();
        let lag = |epoch| Some(holdings?.confirmed(epoch)?.elapsed());
        let (local_socket, pass) = self.shared.local_socket.lock().unzip();
        Report {
            server: self.shared.graphs.server(),
            lag: lag(self.read.epoch),
            newest_lag: newest.and_then(lag),
            newest,
            held,
            start_epoch: holdings.map(Holdings::start_epoch).unwrap_or_default(),
            witnesses: Vec::new(),
            busy,
            local_socket,
            host_pace: self.shared.host_pace.lock().at(Instant::now()),
            is_short_of_memory: holdings.is_some_and(Holdings::is_short_of_memory),
            pass: pass.map(|it| it.for_holder(self.stream.grant.holder)),
            disk_reads: self.disk_reads,
            has_old_rows_on_disk: holdings.is_some_and(Holdings::has_old_rows_on_disk),
            stands_in: holdings.map(Holdings::stands_in).unwrap_or_default(),
            is_loading_rows: holdings.is_some_and(Holdings::is_loading_rows),
            takes_tables: true,
        }
    }
}

/// A reply tells pieces apart by their partitions, so no correct client names one twice.
fn repeats_a_partition(read: &Read) -> bool {
    let mut partitions = Vec::from_iter(read.pieces.iter().map(|piece| piece.0));
    partitions.sort_unstable();
    partitions.windows(2).any(|pair| pair[0] == pair[1])
}
