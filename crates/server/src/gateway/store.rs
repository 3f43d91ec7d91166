//! Makes a write's parts durable, with one call to each server and without waiting for the slowest.
//!
//! A partition is ready when a majority of its replicas has synced its part, and a majority is keeping
//! up with the log. The second condition is the backpressure on writers. It also applies to a partition
//! that gets no part, if it owns one of the write's nodes or has its directory entry. A server is
//! called again only while a partition that is not ready needs it.
//!
//! The parts of a write that fails stay on disk for a minute, so a writer that keeps trying would fill
//! the servers that still have room. A write that needs a server whose disk or memory was full
//! therefore goes to the full servers first, and to the others only once enough of those have taken it.
//!
//! If a part cannot become durable because servers stay short of memory, the write is refused without
//! waiting for its deadline. If they are too small ever to take it, it is refused for good. It does wait
//! for full disks, unless its gateway is busy and other writes need its place.
//!
//! A server keeps room for the parts that it has stored. Writes that each have room on one server, and
//! wait for another's, would wait for ever. So such a write soon gives up, which frees its room.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shoal_catalog::{Command, Receipt, Receipts, State};
use shoal_protocol::{Error, ServerId, majority};
use shoal_types::PartitionId;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::attempt::Attempt;
use super::hopeless::CROWDED;
use super::split::Split;
use super::{Gateway, Job, no_majority};
use crate::parts::PartName;
use crate::peers::messages::{Store, Stored};
use crate::shortage::{Problem, Shortage};

/// How long calls may continue after a majority has answered. A replica that still lacks a part
/// fetches it later.
const LINGER: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(20);
const MAX_RETRY: Duration = Duration::from_millis(320);
/// A shortage of memory is believed once it has lasted this long. By then the server has measured its
/// memory again, so the shortage is not just its estimate of a burst of writes.
const LASTING_SHORTAGE: Duration = Duration::from_millis(550);
/// A write that has taken this long, as when it had to wait for its turn, believes a shortage at once.
const LONG_ENOUGH: Duration = Duration::from_millis(1500);
/// A write that holds room waits for a busy server for between this long and three times that. Writes
/// differ in it, so that one of those that block each other is left to go on.
const YIELD_AFTER: Duration = Duration::from_millis(300);

/// What one server has been sent of a write, and what it has answered.
#[derive(Default)]
struct Holder {
    touched: Vec<PartitionId>,
    receipt: Option<Receipt>,
    keeping_up: Vec<PartitionId>,
    /// How long the next call to it waits.
    pause: Duration,
    problem: Option<Problem>,
    /// Since when all its answers have been of this kind of shortage.
    short_since: Option<Instant>,
}

impl Gateway {
    /// Stores a write's parts under a new name. The error names the partitions without a majority.
    pub(super) async fn store(&self, job: &Job, split: &Split) -> Result<Attempt, Error> {
        let (Job { schema, name, .. }, deadline) = (job, job.call.deadline);
        self.laggards.check(&self.queue, job.bytes, &split.touched)?;
        if !split.pieces.is_empty() {
            self.check_members(schema.graph, deadline).await?;
        }
        let mut attempt = self.begin_attempt(schema.graph);
        if job.key_was_withdrawn {
            let admit =
                Command::Admit { key: name.key_digest(), call: name.call, write: attempt.write };
            self.ports().catalog.propose(admit, deadline).await?;
        }
        for (&partition, part) in &split.parts {
            for holder in attempt.state.placement(partition).into_iter().flat_map(|it| it.holders())
            {
                *attempt.held.entry(holder).or_default() += part.bytes().len();
            }
        }
        let storing = gather_receipts(self, job, &attempt, split);
        attempt.receipts = self.unless_hopeless(|| split.touched.iter().copied(), storing).await?;
        Ok(attempt)
    }
}

async fn gather_receipts(
    gateway: &Gateway,
    job: &Job,
    attempt: &Attempt,
    split: &Split,
) -> Result<Receipts, Error> {
    let (rounds, known_full) = (&gateway.stores, &gateway.full);
    let (state, write, graph) = (&*attempt.state, attempt.write, job.schema.graph);
    let mut holders: BTreeMap<ServerId, Holder> = BTreeMap::new();
    for &partition in &split.touched {
        for server in state.placement(partition).into_iter().flat_map(|placed| placed.holders()) {
            holders.entry(server).or_default().touched.push(partition);
        }
    }
    let call = |server, holder: &mut Holder| {
        // A server that has given its receipt is only asked whether it has caught up.
        let unsent = holder.touched.iter().filter(|_| holder.receipt.is_none());
        let named = |&partition| {
            Some((PartName { write, partition }, split.parts.get(&partition)?.clone()))
        };
        let parts = unsent.filter_map(named).collect();
        let (rounds, pause) = (rounds.clone(), holder.pause);
        holder.pause = (pause * 2).clamp(FIRST_RETRY, MAX_RETRY);
        async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (server, rounds.ask(graph, server, Store { parts }).await)
        }
    };
    let mut full = known_full.lock().clone();
    let is_blocked = needs_any(state, split, &full);
    let (mut held_back, mut calls) = (Vec::new(), FuturesUnordered::new());
    for (&server, holder) in &mut holders {
        if is_blocked && !full.contains(&server) {
            held_back.push(server);
        } else {
            calls.push(call(server, holder));
        }
    }

    let patience =
        YIELD_AFTER + 2 * YIELD_AFTER * u32::from(xxh3_64(&write.nonce.to_le_bytes()) as u8) / 256;
    let mut waiting: BTreeSet<PartitionId> = split.touched.clone();
    let mut in_the_way = pin!(gateway.laggards.until_in_the_way(&gateway.queue, job.bytes).fuse());
    while !waiting.is_empty() {
        let next = tokio::select! {
            biased;
            next = timeout_at(job.call.deadline, calls.next()) => next,
            () = &mut in_the_way => {
                if !has_quicker_partition(state, &holders, &waiting) {
                    continue;
                }
                return Err(gateway.laggards.give_up(waiting));
            }
        };
        let Ok(Some((server, answer))) = next else {
            let needed = holders.values().filter(|h| h.touched.iter().any(|p| waiting.contains(p)));
            // A full disk or memory is named first, since waiting longer would not cure it.
            let worst = needed.filter(|it| it.problem.is_some()).min_by_key(|it| !it.is_full());
            let problem = worst.and_then(|holder| holder.problem.as_ref());
            return Err(no_majority(waiting.into_iter().collect(), problem, ""));
        };
        let Holder { touched, receipt, .. } = &holders[&server];
        let had_parts = receipt.is_none() && touched.iter().any(|p| split.parts.contains_key(p));
        let (has_stored, mut asks_all) = (answer.is_ok() && had_parts, false);
        holders.entry(server).and_modify(|holder| holder.hear(server, answer));
        let holder = &holders[&server];
        if holder.is_full() {
            known_full.lock().insert(server);
        } else if has_stored && full.remove(&server) {
            known_full.lock().remove(&server);
            asks_all = !needs_any(state, split, &full);
        }
        for partition in holder.touched.iter().filter(|&&it| is_ready(state, split, &holders, it)) {
            waiting.remove(partition);
        }
        // Fails if this server lacks room, and some part cannot become durable without those that do.
        let require = |lacks_room: &dyn Fn(&Holder) -> bool, remark| {
            let starved = lacks_room(holder).then(|| starved(state, split, &holders, lacks_room));
            let refusal = |partitions| no_majority(partitions, holder.problem.as_ref(), remark);
            starved.filter(|it| !it.is_empty()).map(refusal).map_or(Ok(()), Err)
        };
        if let (Some(problem), Err(_)) = (&holder.problem, require(&Holder::is_too_small, "")) {
            return Err(Error::TooLarge(format!("nothing was written: {problem}")));
        }
        if holder.has_lacked(Shortage::will_pass, patience)
            && holders.values().any(|it| it.receipt.is_some())
        {
            require(&|it| it.receipt.is_none() && it.problem.is_some(), "")?;
        }
        if holder.is_full() && gateway.queue.is_crowded() {
            require(&Holder::is_full, CROWDED)?;
        }
        let lasting =
            if job.call.began.elapsed() < LONG_ENOUGH { LASTING_SHORTAGE } else { Duration::ZERO };
        if holder.has_lacked(Shortage::is_of_memory, lasting) {
            require(&|it| it.has_lacked(Shortage::is_of_memory, lasting), "")?;
            // A server that was full may be silent now. The servers that were held back are then asked
            // too, since only their answers can show that the write cannot become durable.
            asks_all |= full.iter().filter_map(|it| holders.get(it)).any(Holder::is_silent);
        }
        if asks_all {
            for server in held_back.drain(..) {
                calls.extend(holders.get_mut(&server).map(|holder| call(server, holder)));
            }
        }
        if let Some(holder) = holders.get_mut(&server)
            && holder.touched.iter().any(|p| waiting.contains(p) && !holder.keeping_up.contains(p))
        {
            calls.push(call(server, holder));
        }
    }
    if !calls.is_empty() {
        tokio::spawn(timeout(LINGER, calls.count()).map(drop));
    }
    Ok(holders.into_values().filter_map(|holder| holder.receipt).collect())
}

impl Holder {
    /// Whether it has neither stored the write nor said that it is full, as when it is paused or dead.
    fn is_silent(&self) -> bool {
        self.receipt.is_none() && !self.is_full()
    }

    fn shortage(&self) -> Option<&Shortage> {
        self.problem.as_ref()?.shortage()
    }

    fn is_full(&self) -> bool {
        matches!(self.shortage(), Some(Shortage::Full(..)))
    }

    fn is_too_small(&self) -> bool {
        matches!(self.shortage(), Some(Shortage::Never { .. } | Shortage::TooManyRemoved(_)))
    }

    /// Whether it has had a shortage of some `kind` for this long.
    fn has_lacked(&self, kind: fn(&Shortage) -> bool, time: Duration) -> bool {
        self.shortage().is_some_and(kind) && self.short_since.is_some_and(|it| it.elapsed() >= time)
    }

    fn hear(&mut self, server: ServerId, answer: Result<Stored, Problem>) {
        let kind = |shortage: &Shortage| (shortage.will_pass(), shortage.is_of_memory());
        let shortage = answer.as_ref().err().and_then(Problem::shortage);
        if shortage.map(kind) != self.shortage().map(kind) {
            self.short_since = Some(Instant::now());
        }
        match answer {
            Ok(Stored { receipt, keeping_up }) => {
                // Keep the first receipt, which was for the call that carried the parts. A later one
                // may come from a server that has restarted and lost them.
                self.receipt.get_or_insert(receipt);
                let is_behind = !self.touched.iter().all(|at| keeping_up.contains(at));
                self.problem = is_behind
                    .then(|| Problem { server, why: "it is overloaded or catching up".into() });
                self.keeping_up = keeping_up;
            }
            Err(problem) => self.problem = Some(problem),
        }
    }
}

/// The partitions whose parts cannot become durable without a server that `lacks_room`.
fn starved(
    state: &State,
    split: &Split,
    holders: &BTreeMap<ServerId, Holder>,
    lacks_room: &dyn Fn(&Holder) -> bool,
) -> Vec<PartitionId> {
    let has_room = |server| !lacks_room(&holders[&server]);
    let is_starved =
        |&it: &PartitionId| state.placement(it).is_some_and(|it| !it.is_durable(has_room));
    split.parts.keys().copied().filter(is_starved).collect()
}

/// Whether there is a partition that a write is not `waiting` for, and that can do without the servers which have
/// given it no receipt. Otherwise no write would fare better in its place.
fn has_quicker_partition(
    state: &State,
    holders: &BTreeMap<ServerId, Holder>,
    waiting: &BTreeSet<PartitionId>,
) -> bool {
    let is_quick = |server| holders.get(&server).is_none_or(|it| it.receipt.is_some());
    let mut placements = (0..).map(PartitionId).zip(state.layout.placements());
    // If no server has answered, all may be slow.
    holders.values().any(|it| it.receipt.is_some())
        && placements
            .any(|(partition, it)| !waiting.contains(&partition) && it.is_durable(is_quick))
}

/// Whether some part cannot become durable without one of these servers.
fn needs_any(state: &State, split: &Split, servers: &BTreeSet<ServerId>) -> bool {
    let mut placements = split.parts.keys().filter_map(|&partition| state.placement(partition));
    !servers.is_empty() && placements.any(|it| !it.is_durable(|server| !servers.contains(&server)))
}

fn is_ready(
    state: &State,
    split: &Split,
    holders: &BTreeMap<ServerId, Holder>,
    partition: PartitionId,
) -> bool {
    let Some(placement) = state.placement(partition) else { return false };
    let keeps_up = |server: &&ServerId| holders[*server].keeping_up.contains(&partition);
    let is_synced = |server| holders[&server].receipt.is_some();
    placement.replicas.iter().filter(keeps_up).count() >= majority(placement.replicas.len())
        && (!split.parts.contains_key(&partition) || placement.is_durable(is_synced))
}
