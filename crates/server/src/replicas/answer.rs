//! Asks other servers about their replicas, and answers their questions about this server's.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::WriteId;
use shoal_graph::Epoch;
use shoal_graph::{FileEntry, Manifest, Pages, Part, Replica, Span};
use shoal_protocol::ServerId;
use shoal_protocol::history::Mark;
use shoal_types::{GraphId, Node, PartitionId};
use shoal_wire::Wire;
use tokio::time::Instant;

use super::Replicas;
use super::slot::Slot;
use super::staging::{distinct, import_digest};
use crate::budget::headroom::{Promise, Purpose};
use crate::parts::{PartName, SealedPart};
use crate::peers::messages::{
    Activity, Addressed, Compare, EndLoans, Fetch, Fetched, Fits, FoundPages, HoldLog, Lend,
    Locate, LocateActive, Located, Question, ReadPages, Request, Store, Stored, Superseded,
    Surveyed, Upload, decode, encode,
};
use crate::shortage::{Declined, Problem, Shortage};

/// A replica that has left an epoch unapplied for longer than this no longer counts towards a
/// write's majority. This is how slow replicas apply backpressure to writers.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// Looking up more ids than this would hold up the other tasks of the thread. For fewer, waking another
/// thread costs more than the look-up.
const INLINE_IDS: usize = 4096;
/// The memory that the answer takes for each id that is looked up.
const LOCATED_BYTES: usize = 48;

impl Replicas {
    /// Asks any server, this one included. It may never return: callers set their own limits.
    pub(crate) async fn ask<Q: Question>(
        &self,
        graph: GraphId,
        to: ServerId,
        question: Q,
    ) -> Result<Q::Answer, Problem> {
        self.ask_on(Q::LANE, graph, to, question).await
    }

    /// As [`Replicas::ask`], on another lane than the question's own.
    pub(crate) async fn ask_on<Q: Question>(
        &self,
        lane: crate::ports::Lane,
        graph: GraphId,
        to: ServerId,
        question: Q,
    ) -> Result<Q::Answer, Problem> {
        let question = Addressed { graph, to, request: question.into() };
        let answer = if to == self.ports.me.server {
            self.dispatch(question).await
        } else {
            let message = question.encode();
            drop(question);
            self.ports.peers.call(to, lane, message).await
        };
        self.read_answer::<Q>(to, answer)
    }

    /// Has this server answer a question, for a caller that is not a server.
    pub(crate) async fn ask_itself<Q: Question>(
        &self,
        graph: GraphId,
        question: Q,
    ) -> Result<Q::Answer, Problem> {
        self.ask(graph, self.ports.me.server, question).await
    }

    /// Decodes what a server has answered to a question of this kind.
    pub(crate) fn read_answer<Q: Question>(
        &self,
        server: ServerId,
        answer: Result<Bytes, Declined>,
    ) -> Result<Q::Answer, Problem> {
        let answer = answer.and_then(|bytes| match decode::<(Mark, Q::Answer)>(&bytes)? {
            (mark, _) if self.is_foreign(mark) => Err("it has another history".into()),
            (_, answer) => Ok(answer),
        });
        answer.map_err(|why| Problem { server, why })
    }

    /// Whether another server is known to follow another history. `mark` is its newest epoch, with what
    /// identifies the history that the epoch belongs to.
    fn is_foreign(&self, mark: Mark) -> bool {
        let state = self.ports.state();
        let (lineage, newest) = (&state.layout.lineage, state.newest());
        mark.epoch.min(newest) >= Epoch::IMPORT
            && (lineage.contradicts(mark) || lineage.has_passed_by(mark, newest))
    }

    /// Encodes an answer. It also says which history this server follows, so that a server from another
    /// history can reject it.
    fn reply(&self, answer: impl Wire) -> Bytes {
        encode(&(self.ports.state().mark(), answer))
    }

    /// Answers a message that another server gave to [`Peers::call`](crate::ports::Peers::call).
    pub async fn answer(self: &Arc<Self>, message: Bytes) -> Result<Bytes, Declined> {
        self.answer_within(message, None).await
    }

    /// As [`Replicas::answer`], for a message that holds `room` until it has been decoded.
    pub(super) async fn answer_within(
        self: &Arc<Self>,
        message: Bytes,
        room: Option<Promise>,
    ) -> Result<Bytes, Declined> {
        let question = Addressed::decode(&message)?;
        drop((message, room));
        match question.request {
            Request::Relay(relay) => Ok(self.reply(self.relay(relay).await?)),
            _ => self.dispatch(question).await,
        }
    }

    pub(super) async fn dispatch(
        &self,
        Addressed { graph, to, request }: Addressed,
    ) -> Result<Bytes, Declined> {
        if to != self.ports.me.server {
            return Err(
                format!("its address is answered by server {}", self.ports.me.server).into()
            );
        }
        if self.ports.state().schema().is_none_or(|schema| schema.graph != graph) {
            return Err("it has not heard of this graph".into());
        }
        Ok(match request {
            Request::Locate(question) => {
                let _room = self.room_to_locate(&question).await?;
                let answers = self.locate(question).await.into_iter();
                self.reply(Vec::from_iter(answers.map(|it| it.map(|(located, _)| located))))
            }
            Request::LocateActive(LocateActive(question)) => {
                let _room = self.room_to_locate(&question).await?;
                self.reply(self.locate(question).await)
            }
            Request::Store(question) => self.reply(self.store(question).await?),
            Request::Releases(question) => {
                question.attempts.into_iter().for_each(|attempt| self.release(attempt));
                self.reply(())
            }
            Request::Reserve(question) => self.reply(self.reserve_to_settle(question).await?),
            Request::RealTime(_) => self.reply(crate::ports::real_time()),
            Request::Superseded(question) => self.reply(self.superseded(question).await),
            Request::Fits(Fits { bytes, is_for_parts: true }) => {
                let check = self.budget.check_at_rest(&self.ports.disk, bytes, Purpose::Stored);
                self.reply(check.await?)
            }
            Request::Fits(Fits { bytes, .. }) => {
                self.reply(self.room(bytes as usize).await.map(drop)?)
            }
            Request::Turn(question) => {
                self.reply(self.budget.turns.lock().ask(graph, question, Instant::now())?)
            }
            Request::Fetch(question) => {
                if let Some(slot) = self.slot(question.partition) {
                    let are_here = || question.names().all(|name| self.parts.contains(name));
                    tokio::select! {
                        biased;
                        () = self.parts.until(are_here) => {}
                        _ = slot.serving_at(question.after, Instant::now() + Fetch::WAIT) => {}
                    }
                }
                let _room = self.room_to_fetch(&question).await?;
                self.reply(self.fetch(question).await)
            }
            Request::Lend(question) => self.reply(self.lend(&question)?),
            Request::IsTroubled(question) => {
                self.reply(self.slot(question.0).is_some_and(|slot| slot.is_troubled()))
            }
            Request::StandIn(question) => {
                let slot = self.slot(question.partition).filter(|it| it.has_history_on_disk());
                self.reply(slot.and_then(|it| it.audience.lock().answer(&question)))
            }
            Request::HoldLog(HoldLog { partition }) => {
                self.slot(partition).inspect(|slot| slot.hold_log());
                self.reply(())
            }
            Request::EndLoans(EndLoans { partition }) => {
                self.slot(partition).inspect(|slot| slot.shorten_loans());
                self.reply(())
            }
            Request::ReadPages(question) => self.reply(self.read_pages(question).await?),
            Request::Compare(Compare { partitions }) => {
                self.reply(Vec::from_iter(partitions.into_iter().map(|it| self.saved(it))))
            }
            Request::Relay(_) => return Err("a server is not its own relay".into()),
            Request::Collect(question) => self.reply(self.collect(question).await),
            Request::CallRoll(question) => self.reply(self.call_roll(question.0).await),
            Request::Testify(question) => self.reply(self.testify(question).await?),
            Request::Lives(question) => self.reply(self.lives(question).await),
            Request::Trace(question) => self.reply(self.trace(question).await?),
            Request::TraceLater(question) => self.reply(self.trace_later(question).await?),
            Request::Ageless(question) => self.reply(self.ageless(question).await),
            Request::CreatedBy(question) => self.reply(self.created_by(question).await),
            Request::ErasedSince(question) => self.reply(self.erased_since(question).await),
            Request::Tied(question) => self.reply(self.tied(question).await),
            Request::Losses(question) => self.reply(self.losses(question).await),
            Request::Survey(_) => self.reply(self.survey(graph).await),
        })
    }

    /// Promises the memory for an answer. If there is none, the asker tries again or elsewhere.
    pub(super) async fn room(&self, bytes: usize) -> Result<Promise, Shortage> {
        self.budget.promise(&self.ports.disk, bytes as u64, Instant::now()).await
    }

    async fn room_to_locate(&self, Locate { shards }: &Locate) -> Result<Promise, Shortage> {
        let room = self.room(shards.iter().map(|(_, ids)| ids.len() * LOCATED_BYTES).sum()).await;
        if let Err(shortage @ Shortage::Busy) = &room {
            self.headroom.note_refusal(shortage);
        }
        room
    }

    /// The parts are read, encoded, and copied to the connection.
    async fn room_to_fetch(&self, question: &Fetch) -> Result<Promise, Shortage> {
        let size = |name| self.parts.size(name);
        let add = |sum, size| if sum < question.enough_bytes() { sum + size } else { sum };
        self.room(3 * question.names().filter_map(size).fold(0, add)).await
    }

    async fn locate(&self, Locate { shards }: Locate) -> Vec<Option<(Located, Activity)>> {
        let slots: Vec<_> = shards.iter().map(|(shard, _)| self.slot(*shard)).collect();
        let ids: usize = shards.iter().map(|(_, ids)| ids.len()).sum();
        let mut replicas = slots.iter().flatten().filter_map(|slot| slot.serving());
        let may_read =
            |replica: Arc<Replica>| replica.has_archive() || replica.node_memory()[1] > 0;
        let is_quick = ids <= INLINE_IDS && !replicas.any(may_read);
        let job = move || {
            let shards = slots.into_iter().zip(shards);
            shards.map(|(slot, (_, ids))| locate_in(&*slot?, &ids)).collect()
        };
        if is_quick { job() } else { self.ports.disk.run(job).await }
    }

    async fn superseded(&self, Superseded { parts }: Superseded) -> Vec<Option<u64>> {
        let until = Instant::now() + Superseded::WAIT;
        let count = |(partition, (epoch, write))| async move {
            let replica = self.slot(partition)?.serving_at(epoch, until).await?;
            (replica.applied() >= epoch).then(|| replica.superseded(write))?
        };
        futures::future::join_all(parts.into_iter().map(count)).await
    }

    async fn store(&self, Store { parts }: Store) -> Result<Stored, Declined> {
        for (name, part) in &parts {
            let replica = self.slot(name.partition).and_then(|slot| slot.replica());
            admit_rows(replica.map_or(0, |replica| replica.row_versions()), name.partition, part)?;
        }
        if !parts.is_empty() {
            self.reserve(&parts).await?;
            let names = Vec::from_iter(parts.iter().map(|&(name, _)| name));
            if let Err(problem) = self.put(parts).await {
                let lost = names.into_iter().filter(|&name| !self.parts.contains(name));
                lost.for_each(|name| self.reserved.end(name));
                return Err(problem);
            }
        }
        let slots = self.slots();
        let keeping_up = slots.iter().filter(|slot| self.is_keeping_up(slot));
        Ok(Stored { receipt: self.ports.me, keeping_up: keeping_up.map(|s| s.partition).collect() })
    }

    /// Syncs parts. They are copied to a buffer for that.
    pub(super) async fn put(&self, parts: Vec<(PartName, SealedPart)>) -> Result<(), Declined> {
        let _room = self.room(parts.iter().map(|(_, part)| part.bytes().len()).sum()).await?;
        Ok(self.parts.put(parts).await?)
    }

    pub(super) fn is_keeping_up(&self, slot: &Slot) -> bool {
        let Some(applied) = slot.serving().map(|replica| replica.applied()) else { return false };
        let state = self.ports.state();
        let oldest = state.log.after(applied).next();
        slot.halted().is_none()
            && state.log.covers(slot.partition, applied)
            && oldest.is_none_or(|record| state.now.since(record.at) <= MAX_BACKLOG)
    }

    async fn fetch(&self, question: Fetch) -> Fetched {
        let (store, partition) = (self.parts.clone(), question.partition);
        let mut parts = gather(&question, |name| store.get_queued(name));
        if parts.len() < question.writes.len() {
            parts = self.ports.disk.run(move || gather(&question, |name| store.get(name))).await;
        }
        let replica = self.slot(partition).and_then(|slot| slot.replica());
        Fetched { parts, checkpoint: replica.map(|replica| replica.checkpointed()) }
    }

    fn lend(&self, question: &Lend) -> Result<Bytes, Declined> {
        let checkpoint = self.slot(question.partition).and_then(|slot| slot.lend());
        Ok(checkpoint.ok_or("it has no replica of the partition")?.manifest().encode().into())
    }

    /// Looks for pages in every folder of the partition, since the peer may be at another step than this
    /// server, or this server's manifest may be lost.
    async fn read_pages(&self, question: ReadPages) -> Result<FoundPages, String> {
        let ReadPages { partition, file, span, first, end } = question;
        FileEntry::epoch_in(&file.name).ok_or("no replica has a file of that name")?;
        let slot = self.slot(partition).ok_or("it has no replica of the partition")?;
        let (lent, earlier) = (slot.lent(&file), self.earlier.folders(partition));
        let bytes = file.bytes.min(Span::BYTES);
        let job = move || {
            let mut span = Span::at(&file, span.saturating_mul(Span::BYTES));
            lent.iter().for_each(|checkpoint| span.add_folder(checkpoint.dir()));
            if span.lacking().is_some() {
                // A folder that cannot be listed has nothing to give this time, and the peer asks again.
                let generations = slot.home.generations().into_iter().flatten().map(|it| it.dir);
                let lent = Vec::from_iter(lent.map(|it| it.dir().to_owned()));
                let others = Vec::from_iter(generations.chain(earlier));
                let others = distinct(lent.iter().chain(&others), &file).skip(lent.len());
                others.for_each(|dir| span.add_folder(dir));
            }
            span.best(first as usize..end as usize)
        };
        let Pages { bytes, checksums } = self.ports.disk.behind_reads(bytes, job).await;
        Ok(FoundPages { bytes: bytes.into(), checksums: checksums.into() })
    }

    async fn survey(&self, graph: GraphId) -> Surveyed {
        let state = self.ports.state();
        let held = state.layout.held_by(self.ports.me.server);
        let dirs: Vec<(PartitionId, _)> =
            held.map(|partition| (partition, self.home(graph, partition).uploaded())).collect();
        let footprints = self.upload_footprints.clone();
        let read = move |(partition, dir): (_, std::path::PathBuf)| {
            let manifest = Manifest::read(&dir).ok()?;
            // A restart has forgotten this. An upload whose keys cannot be read will be copied from a peer,
            // and it must still be reported, since the importer is told that it need not send it.
            let _ = footprints.learn(&manifest, || manifest.needed_memory(&dir));
            Some((partition, manifest))
        };
        let job = move || Vec::from_iter(dirs.into_iter().filter_map(read));
        let mut uploads = Vec::new();
        for (partition, manifest) in self.ports.disk.run(job).await {
            // Committing the import makes this server load the partition, and its memory may have
            // filled up since the upload. So report only the uploads that still fit.
            if self.claim_for_upload(&manifest, 0).is_ok() {
                let ((nodes, edge_ends), manifest) =
                    (manifest.base_size(), import_digest(&manifest));
                uploads.push(Upload { partition, manifest, nodes, edge_ends });
            }
        }
        Surveyed { receipt: self.ports.me, uploads }
    }
}

/// Those of the parts that `get` gives, up to the limit on an answer's size.
fn gather(
    question: &Fetch,
    get: impl Fn(PartName) -> Option<SealedPart>,
) -> Vec<(WriteId, SealedPart)> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for name in question.names() {
        if bytes < question.enough_bytes()
            && let Some(part) = get(name)
        {
            bytes += part.bytes().len();
            parts.push((name.write, part));
        }
    }
    parts
}

/// Refuses a part with rows if its partition holds as many versions of rows as it may. The write then
/// gets no receipt, and so cannot be committed.
fn admit_rows(versions: u64, partition: PartitionId, part: &SealedPart) -> Result<(), String> {
    let has_rows = || {
        Part::decode(part.bytes())
            .is_ok_and(|part| part.rows.values().any(|it| !it.nodes.is_empty()))
    };
    if versions >= Replica::MAX_ROW_VERSIONS && has_rows() {
        return Err(format!(
            "partition {partition} holds {versions} versions of rows that cannot be sealed, and \
             takes no more: remove pins, or run `shoal upgrade` if that is due"
        ));
    }
    Ok(())
}

fn locate_in(slot: &Slot, ids: &[Node]) -> Option<(Located, Activity)> {
    let replica: Arc<Replica> = slot.serving()?;
    let view = replica.view(replica.applied()).ok()?;
    let (mut handles, mut times) = (Vec::with_capacity(ids.len()), Vec::with_capacity(ids.len()));
    for nodes in ids.chunk_by(|a, b| a.table == b.table) {
        let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
        let read = view.of(nodes[0].table).ok()??.locate_each(&ids, |found| {
            handles.push(found.map(|(handle, _)| handle));
            times.extend(found.map(|(_, active)| active));
        });
        read.inspect_err(|damage| slot.condemn(&replica, damage)).ok()?;
    }
    let active_since = times.iter().copied().fold(shoal_types::Time::MAX, Ord::min);
    let is_erased =
        |&at: &u32| handles[at as usize].is_none() && view.has_erased_id(ids[at as usize].id);
    let erased = (0..ids.len() as u32).filter(is_erased).collect();
    let has_removals =
        |&at: &u32| handles[at as usize].is_none() && view.keeps_removal_of(ids[at as usize]);
    let with_removals = (0..ids.len() as u32).filter(has_removals).collect();
    let (epoch, nodes) = (view.epoch(), view.stored_nodes());
    let located = Located { epoch, handles, active_since, erased, with_removals, nodes };
    Some((located, Activity { clock: view.clock(), times }))
}

#[cfg(test)]
mod tests {
    use shoal_types::Handle;

    use super::*;

    #[test]
    fn a_partition_that_is_full_of_row_versions_takes_edges_and_no_rows() {
        let edge = Part::from(shoal_graph::ListsPart {
            entries: vec![(Handle(0), Handle(1))],
            ..Default::default()
        });
        let mut row = edge.clone();
        row.rows[shoal_types::TableId::ROWS].nodes.push(Handle(0));
        let admits = |versions, part: &Part| {
            admit_rows(versions, PartitionId(0), &SealedPart::new(part.encode())).is_ok()
        };
        assert!(admits(Replica::MAX_ROW_VERSIONS - 1, &row));
        assert!(!admits(Replica::MAX_ROW_VERSIONS, &row));
        assert!(admits(Replica::MAX_ROW_VERSIONS, &edge));
    }
}
