//! Keeps one replica at the newest epoch.
//!
//! A follower applies the parts that the log of epochs names, in order, and never skips one. It
//! fetches and stores any part that this server lacks, so that there are three copies again. If no
//! peer has the part, the follower waits for as long as that takes, since a late replica is safe
//! and a wrong one is not. Each partition has its own follower, so one that waits delays no other.
//!
//! A [reader](super::reading) is sent no parts, and so fetches them all.
//!
//! Between the epochs, the log has orders to [save](super::saving). The follower hands each to the replica just
//! after its epoch, and carries it out itself if the replica's memory cannot wait.
//!
//! Only a bug can make a committed epoch impossible to apply. The follower then [halts](super::halt)
//! the replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{EpochRecord, Log, Save, SaveRecord, Sources, State, WriteId};
use shoal_graph::{ApplyError, Order, Replica, StoreError};
use shoal_protocol::ServerId;
use shoal_protocol::hedging::Hedged;
use shoal_types::{Epoch, Schema};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::slot::Slot;
use super::{Replicas, apply_epoch, halt};
use crate::budget::headroom::{Promise, Purpose, Shortage};
use crate::parts::{PartName, SealedPart};
use crate::peers::messages::Fetch;

/// Epochs are applied several at a time, in a *step*. No further epoch joins a step of this many parts.
const STEP_PARTS: usize = 1024;
/// How long to wait for a missing part before fetching it. A commit needs two replicas, so the
/// third's part is often about to arrive.
const THIRD_STORE: Duration = Duration::from_millis(25);
/// How long one peer may be silent before the next is asked too.
const FETCH_HEDGE: Duration = Duration::from_millis(100);
/// A reader that has had to ask another peer goes back to its place in the tree after this long.
const DETOUR: Duration = Duration::from_secs(3);
/// A reader keeps to a parent that is behind for this long, and for as long again for each reader above it. So
/// when a replica is slow, only those just below it turn to another, and not the whole branch.
const LOYALTY: Duration = Duration::from_millis(400);
/// Fetched parts are in about this many buffers at once, if two peers answer. No promise covers those, so together
/// they may take only as much as the replica may leave unsaved.
const FETCHED_COPIES: u64 = 6;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(100);
/// The pause after a part did not fit in memory. Each attempt reads or fetches it again.
const RETRY_FOR_ROOM: Duration = Duration::from_secs(1);
/// A replica that has this much unsaved, and no order, saves alone.
const MOST_UNSAVED_BYTES: u64 = 1 << 30;
/// So does one that has had no room for its next epoch for this long.
const ALONE_AFTER: Duration = Duration::from_secs(1);

const NO_ROOM: &str = "it falls behind until the server has room";

/// The next epochs that change a partition, each with its writes. The last is the epoch to stop at,
/// which may have none.
type Step = Vec<(Epoch, Vec<WriteId>)>;

pub(super) struct Follower<'a> {
    replicas: &'a Arc<Replicas>,
    slot: &'a Arc<Slot>,
    replica: Arc<Replica>,
    /// Fetched parts that could not be saved. They are applied from memory, so that reads stay fresh
    /// even when the disk is full.
    unsaved: BTreeMap<WriteId, SealedPart>,
    /// The bytes fetched since the disk or the memory became critically full.
    overdraft: u64,
    /// The peer that last had what was missing, and since when it has been asked first.
    helper: Option<(ServerId, Instant)>,
    /// Whom it asks, and the version of the layout that says so.
    sources: Option<(u64, Sources)>,
    /// The first part that it last lacked, and since when.
    lacking: Option<(WriteId, Instant)>,
    /// Whether a problem may have been noted for `shoal status` that applying the next epoch would
    /// clear.
    was_stuck: bool,
    /// The last epoch at which it found no room, and since when.
    without_room: Option<(Epoch, Instant)>,
}

impl<'a> Follower<'a> {
    pub fn new(replicas: &'a Arc<Replicas>, slot: &'a Arc<Slot>, replica: Arc<Replica>) -> Self {
        Self {
            replicas,
            slot,
            replica,
            unsaved: BTreeMap::new(),
            overdraft: 0,
            helper: None,
            sources: None,
            lacking: None,
            was_stuck: true,
            without_room: None,
        }
    }

    /// Follows the log until the replica can only be repaired by a copy, and returns the epoch that
    /// the copy must reach. It returns `None` if the replica is sound, but is to take a peer's files.
    pub async fn run(mut self) -> Option<Epoch> {
        let (mut retained, mut stop) = (None, Epoch(0));
        loop {
            if let Some(broken) = self.slot.halted() {
                self.replicas.keep_readable(&broken).await;
                return Some(broken.epoch);
            }
            if self.slot.saving.lock().model.is_some() {
                return None;
            }
            let state = self.replicas.ports.state();
            let applied = self.replica.applied();
            if !state.log.covers(self.slot.partition, applied) {
                return Some(applied.next());
            }
            // Take the oldest retained epoch (`state.horizon`) and the pins from the same state. The
            // catalog pins only retained epochs, so one that is pinned after this state is kept too.
            let retention = Some((state.horizon, state.layout.version));
            if retained != retention {
                retained = retention;
                self.replica.retain(state.horizon, &state.pinned());
            }
            let save = state.saves.after(self.slot.partition, self.replica.last_order());
            let is_reader = self.replicas.is_reader(&state, self.slot.partition);
            let last = if is_reader { stop } else { state.newest() };
            if let Some((record, save)) = save.filter(|(record, _)| record.epoch <= applied) {
                self.hand_over(record, save).await;
            } else if applied >= state.newest() {
                self.replicas.ports.catalog.state_after(state.revision).await;
            } else if applied >= last {
                stop = self.replicas.next_stop(self.slot, applied).await;
            } else if let Some(epoch) =
                self.advance(&state, save.map_or(last, |it| it.0.epoch.min(last))).await
            {
                return Some(epoch);
            }
        }
    }

    async fn hand_over(&self, record: &SaveRecord, save: &Save) {
        // A replica that leaves work undone keeps every write, and only ends up with other files.
        let work = shoal_wire::decode(&save.work).unwrap_or_else(|error| {
            tracing::error!(partition = %self.slot.partition, %error, "passing over unknown compaction");
            None
        });
        let order = Order {
            number: save.number,
            horizon: record.horizon,
            pins: record.pins.clone(),
            work,
            saves_former: record.saves_former,
        };
        let replica = self.replica.clone();
        self.replicas.ports.disk.run(move || replica.order(order)).await;
        self.replicas.wakers.wake_lanes();
    }

    /// Applies what it can of the next step, up to the epoch `last`, or else fetches the parts that it lacks. If only a copy of
    /// a peer's checkpoint can help, returns the epoch that the copy must reach.
    async fn advance(&mut self, state: &State, last: Epoch) -> Option<Epoch> {
        if let Err(problem) = self.replicas.lineage.record(state, &*self.replicas.ports.disk).await
        {
            self.was_stuck = true;
            self.slot.note(Some(problem));
            sleep(RETRY).await;
            return None;
        }
        let step = self.next_step(state, last);
        let (next, writes) = step.first()?;
        let is_reader = self.replicas.is_reader(state, self.slot.partition);
        if !self.await_parts(writes, is_reader).await {
            if self.is_overdrawn() {
                self.wait_for_room(RETRY).await;
                return None;
            }
            let checkpoint = self.fetch(state, &step).await?;
            return (checkpoint >= *next).then_some(*next);
        }
        if self.replicas.ports.catalog.named_graph().is_some_and(|graph| graph.drops_idle()) {
            self.replica.archive_names();
        }
        let (slot, replica) = (self.slot.clone(), self.replica.clone());
        let (replicas, mut unsaved) = (self.replicas.clone(), std::mem::take(&mut self.unsaved));
        let (log, schema) = (state.log.clone(), state.schema()?.clone());
        let job = move || {
            (apply(&replicas, &slot, &replica, &mut unsaved, (&log, &schema), &step), unsaved)
        };
        let result;
        (result, self.unsaved) = self.replicas.prepare(self.slot, job).await;
        match result {
            Ok(Some(Shortage::Busy | Shortage::Rows))
            | Err(ApplyError::Disk(StoreError::InUse)) => {}
            Ok(Some(_)) | Err(ApplyError::Disk(StoreError::NoMemory(_))) => {
                self.wait_for_room(RETRY_FOR_ROOM).await;
            }
            Ok(None) => {
                if std::mem::take(&mut self.was_stuck) {
                    self.slot.note(None);
                }
                return None;
            }
            Err(ApplyError::Disk(error @ StoreError::Io { .. })) => {
                self.slot.note(Some(error.to_string()));
            }
            Err(ApplyError::Disk(StoreError::Damaged(damage))) => {
                self.slot.condemn(&self.replica, &damage)
            }
            Err(ApplyError::Disk(error)) => {
                let path = self.replica.checkpoint().dir().to_owned();
                self.slot.condemn(
                    &self.replica,
                    &shoal_graph::Damage { path, problem: error.to_string() },
                );
            }
            Err(ApplyError::Bug(broken)) => {
                self.replicas.halt(self.slot, &self.replica, broken).await
            }
        }
        sleep(RETRY).await;
        None
    }

    /// Pauses for lack of memory or disk. If that lasts, the replica cannot get to the order that would free
    /// some, and so saves alone.
    async fn wait_for_room(&mut self, pause: Duration) {
        let (applied, now) = (self.replica.applied(), Instant::now());
        let since = self.without_room.filter(|it| it.0 == applied).map_or(now, |it| it.1);
        self.without_room = Some((applied, since));
        if now >= since + ALONE_AFTER {
            self.replicas.save_alone(self.slot).await;
            self.without_room = None;
        }
        self.was_stuck = true;
        self.slot.note(Some(NO_ROOM.to_owned()));
        sleep(pause).await;
    }

    fn next_step(&self, state: &State, last: Epoch) -> Step {
        let (mut step, mut parts) = (Step::new(), 0);
        for record in state.log.after(self.replica.applied()).take_while(|it| it.epoch <= last) {
            let writes: Vec<WriteId> = record.writes_to(self.slot.partition).collect();
            parts += writes.len();
            if record.changes(self.slot.partition) {
                step.push((record.epoch, writes));
            }
            if parts >= STEP_PARTS {
                return step;
            }
        }
        if step.last().is_none_or(|(epoch, _)| *epoch < last) {
            step.push((last, Vec::new()));
        }
        step
    }

    /// Whether the replica must stop fetching parts, because the disk or the memory is critically full.
    /// It may first fetch a little more, so that reads see the last writes from before the servers
    /// filled.
    fn is_overdrawn(&mut self) -> bool {
        let limit = self.replicas.headroom.overdraft_limit();
        if limit.is_none() {
            self.overdraft = 0;
        }
        limit.is_some_and(|limit| self.overdraft > limit)
    }

    fn has(&self, write: WriteId) -> bool {
        self.replicas.parts.contains(PartName { write, partition: self.slot.partition })
            || self.unsaved.contains_key(&write)
    }

    /// Whether these parts are here, or arrive in a moment. None is on its way to a reader.
    async fn await_parts(&self, writes: &[WriteId], is_reader: bool) -> bool {
        let are_here = || writes.iter().all(|&write| self.has(write));
        match is_reader {
            true => are_here(),
            false => timeout(THIRD_STORE, self.replicas.parts.until(are_here)).await.is_ok(),
        }
    }

    /// Fetches the step's missing parts. If no peer has the first of them, returns the epoch of the
    /// peers' newest checkpoint.
    async fn fetch(&mut self, state: &State, step: &Step) -> Option<Epoch> {
        let (replicas, graph, partition) = (self.replicas, self.slot.graph, self.slot.partition);
        let writes = step.iter().flat_map(|(_, writes)| writes).copied();
        // The replica above a reader may itself be fetching these parts, and is worth waiting for.
        let is_reader = replicas.is_reader(state, partition);
        let (after, hedge) = match is_reader {
            true => (step.last()?.0, FETCH_HEDGE + Fetch::WAIT),
            false => (Epoch(0), FETCH_HEDGE),
        };
        let writes = writes.filter(|&w| !self.has(w)).collect();
        let enough = Some(replicas.budget.unsaved_bytes() / FETCHED_COPIES);
        let question = Fetch { partition, writes, after, enough };
        let first = *question.writes.first()?;
        self.sources.take_if(|it| it.0 != state.layout.version);
        let find = || (state.layout.version, replicas.sources_of(state, partition));
        let Sources { servers: mut peers, depth } = self.sources.get_or_insert_with(find).1.clone();
        let parent = peers.first().copied().filter(|_| depth > 0);
        // The catalog's time stands still while it has no leader.
        let since = self.lacking.filter(|it| it.0 == first).map_or_else(Instant::now, |it| it.1);
        self.lacking = Some((first, since));
        let age = state.log.record(step[0].0).map_or(Duration::MAX, |it| state.now.since(it.at));
        let is_loyal = age.max(since.elapsed()) < LOYALTY * (1 + depth as u32);
        let helper = self.helper.filter(|(_, since)| !is_reader || since.elapsed() < DETOUR);
        peers.sort_by_key(|&peer| Some(peer) != helper.map(|it| it.0));
        let ask = |peer| {
            let question = question.clone();
            async move { (peer, replicas.ask(graph, peer, question).await) }
        };
        let mut answers = Hedged::new(peers.into_iter().map(ask), hedge, FETCH_TIMEOUT);
        let (mut deadline, mut checkpoint) = (Instant::now() + FETCH_TIMEOUT, None);
        let (mut lacks_room, began) = (false, Instant::now());
        loop {
            let name = PartName { write: first, partition };
            let next = tokio::select! {
                biased;
                () = replicas.parts.until(|| replicas.parts.contains(name)) => return None,
                next = timeout_at(deadline, answers.next()) => next,
            };
            let Ok(Some((peer, answer))) = next else { break };
            let Ok(answer) = answer else {
                lacks_room |=
                    answer.is_err_and(|why| why.shortage().is_some_and(Shortage::is_of_memory));
                continue;
            };
            if answer.parts.first().is_some_and(|(write, _)| *write == first) {
                self.helper = helper.filter(|it| it.0 == peer).or(Some((peer, Instant::now())));
                self.keep(answer.parts, is_reader).await;
                return None;
            }
            if is_loyal && Some(peer) == parent && answer.checkpoint.is_some() {
                sleep_until(began + RETRY).await;
                return None;
            }
            // This peer lacks the part, but may have it in a moment. So wait only a little longer for a
            // silent peer, and then ask again.
            deadline = deadline.min(Instant::now() + FETCH_HEDGE * 10);
            checkpoint = checkpoint.max(answer.checkpoint);
        }
        let epoch = step[0].0;
        self.was_stuck = true;
        if lacks_room {
            self.wait_for_room(RETRY_FOR_ROOM).await;
            return None;
        }
        self.slot.note(Some(format!("waiting for a peer that has the writes of epoch {epoch}")));
        sleep(RETRY).await;
        checkpoint
    }

    async fn keep(&mut self, mut parts: Vec<(WriteId, SealedPart)>, is_reader: bool) {
        parts.retain(|(_, part)| part.is_intact());
        let partition = self.slot.partition;
        let named =
            parts.iter().map(|&(write, ref part)| (PartName { write, partition }, part.clone()));
        let bytes = parts.iter().map(|(_, part)| part.bytes().len() as u64).sum();
        self.overdraft += bytes;
        let is_kept = self.replicas.headroom.spend(bytes).is_ok()
            && ((is_reader && self.replicas.parts.put_soon(named.clone().collect()))
                || self.replicas.put(named.collect()).await.is_ok());
        if !is_kept {
            self.unsaved.extend(parts);
        }
    }
}

/// Applies a step, up to the first epoch that lacks a part, or for which there is a shortage of memory.
/// Blocks.
fn apply(
    replicas: &Replicas,
    slot: &Slot,
    replica: &Replica,
    unsaved: &mut BTreeMap<WriteId, SealedPart>,
    (log, schema): (&Log, &Schema),
    step: &Step,
) -> Result<Option<Shortage>, ApplyError> {
    replica.learn(schema)?;
    let name = |write| PartName { write, partition: slot.partition };
    for (epoch, writes) in step {
        if !writes.is_empty() {
            make_room(replicas, slot, replica)?;
        }
        let (sealed, room) = match read_parts(replicas, replica, unsaved, writes) {
            Ok(Some(read)) => read,
            Ok(None) => return Ok(None),
            Err(shortage) => return Ok(Some(shortage)),
        };
        let room_for_due = match promise_due(replicas, replica, log.record(*epoch)) {
            Ok(room) => room,
            Err(shortage) => return Ok(Some(shortage)),
        };
        match log.record(*epoch) {
            Some(record) => apply_epoch(replica, schema, record, sealed)?,
            // The log has been thinned of it, so it changes nothing here.
            None => halt::catching_panics(*epoch, || replica.apply(*epoch, []))?,
        }
        slot.wake_readers();
        unsaved.retain(|write, _| !writes.contains(write));
        drop((room, room_for_due));
        writes.iter().for_each(|&write| replicas.reserved.end(name(write)));
    }
    Ok(None)
}

/// Applying is much quicker than the tasks that save at a limited rate. So once a replica holds too much that is
/// unsaved or unmerged, it carries out its orders here first. That bounds the memory of catching up. Blocks.
fn make_room(replicas: &Replicas, slot: &Slot, replica: &Replica) -> Result<(), StoreError> {
    let is_full = || replica.unsaved_bytes() >= replicas.budget.unsaved_bytes();
    // A replica that is catching up meets orders that were spaced for its peers' memory, and can ask for no other.
    let cannot_reach_order = || {
        is_full()
            && replicas.ports.state().saves.after(slot.partition, replica.last_order()).is_some()
            && replicas.ports.disk.memory().is_nearly_gone()
    };
    // If merges fail, as on a full disk, applying goes on in memory.
    while is_full() || (replica.is_merge_overdue() && slot.saving.lock().failures == 0) {
        replicas.wakers.to_propose.notify_one();
        match replica.next_step().map_or(Ok(false), |_| replica.take_step(&mut |_| ())) {
            Ok(true) => free_saved(replica)?,
            Ok(false) if replica.unsaved_bytes() >= MOST_UNSAVED_BYTES || cannot_reach_order() => {
                replica.save_alone(None, &mut |_| ())?;
                free_saved(replica)?
            }
            Err(error) if is_full() => return Err(error),
            _ => break,
        }
    }
    Ok(())
}

fn free_saved(replica: &Replica) -> Result<(), StoreError> {
    replica.evict(replica.checkpointed());
    if replica.wants_tidying() { replica.tidy(&mut |_| ()) } else { Ok(()) }
}

/// Promises the memory to store what has waited for an epoch's clock. When a feed goes idle, that is all that the
/// others have ahead. Blocks.
fn promise_due(
    replicas: &Replicas,
    replica: &Replica,
    record: Option<&EpochRecord>,
) -> Result<Option<Promise>, Shortage> {
    let cost = record.and_then(|it| it.new_clock).map(|it| replica.cost_of_clock(it));
    let bytes = cost.map(|it| it.lasting_memory + it.passing_memory).filter(|&it| it > 0);
    let promise = |it| replicas.budget.promise_to_apply(Purpose::Due, &*replicas.ports.disk, it);
    bytes.map(promise).transpose()
}

/// Reads the parts of an epoch, and promises the memory to apply them. `None` means that one is
/// missing. Blocks.
fn read_parts(
    replicas: &Replicas,
    replica: &Replica,
    unsaved: &BTreeMap<WriteId, SealedPart>,
    writes: &[WriteId],
) -> Result<Option<(Vec<SealedPart>, Promise)>, Shortage> {
    let (store, partition) = (&replicas.parts, replica.partition());
    let promise =
        |bytes| replicas.budget.promise_to_apply(Purpose::Committed, &*replicas.ports.disk, bytes);
    let sizes = writes.iter().filter_map(|&write| store.size(PartName { write, partition }));
    let room_to_read = promise(sizes.sum::<usize>() as u64)?;
    let read =
        |&write| unsaved.get(&write).cloned().or_else(|| store.get(PartName { write, partition }));
    let Some(parts) = writes.iter().map(read).collect::<Option<Vec<_>>>() else { return Ok(None) };
    drop(room_to_read);
    // Each encoded part is freed once it has been decoded, so its memory is used twice.
    let further = |part: &SealedPart| {
        let cost = replica.cost_of(part.bytes());
        (cost.lasting_memory + cost.passing_memory).saturating_sub(part.bytes().len() as u64)
    };
    let room = promise(parts.iter().map(further).sum())?;
    Ok(Some((parts, room)))
}
