//! One round of calls: the I/O around the scheduler's state machine.
//!
//! The scheduler says which [calls](super::call) to send and cancel, and how long to wait. This file does that, and
//! tells the scheduler what comes back. It decides nothing itself.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use shoal_protocol::limits::{MAX_BATCH_EDGES, MAX_BATCH_ROW_BYTES};
use shoal_protocol::reads::{MAX_REPLY_BYTES, Work};
use shoal_protocol::{Error, ServerId, edge_data};
use shoal_scheduler::{Action, Stop};

use super::Session;
use super::call::{Call, wait_for_any};
use crate::net::INSIST_AFTER;
use crate::options::Deadline;
use crate::read::task::{Sink, Task};

/// A round that is waiting both for replies and for a free connection looks for the latter this often, and less
/// often the more others are waiting, and the longer it has waited itself.
const LEASE_TICK: Duration = Duration::from_millis(1);

/// A round that lacks a majority asks whether the graph has been restored on other servers. It does so once,
/// when only the read's time divided by the first of these is left, or the second if that is less. Until
/// then the silent servers may still return, and such a restore may be given up.
const SUSPECT_RESTORE_WITH: (u32, Duration) = (3, Duration::from_secs(2));

impl Session<'_> {
    /// Runs a single round. A caller that `can_page` has another way to an answer that fits no server's memory.
    pub fn one_round(&mut self, task: &Task, can_page: bool, sink: &mut Sink) -> Result<(), Stop> {
        self.read.begin(task.step(&self.schema), Instant::now());
        if self.may_read_history(task) {
            self.read.round().prefer_keepers();
        }
        if can_page {
            self.read.round().allow_paging();
        }
        self.run(task, sink)
    }

    /// Runs a round that the scheduler has begun by itself, and whose calls ask only for reports.
    pub fn ask(&mut self, work: Work) -> Result<(), Stop> {
        let pieces = vec![Vec::new(); self.cluster.schema.partitions as usize];
        self.run(&Task::new(work, &pieces), &mut |_| Ok(()))
    }

    fn may_read_history(&self, task: &Task) -> bool {
        match task.work {
            Work::Draw { .. } => self.cluster.schema.timed.is_some(),
            work => {
                task.subgraphs.times.is_some() && matches!(work, Work::Rows | Work::RowsInPlace)
            }
        }
    }

    fn run(&mut self, task: &Task, sink: &mut Sink) -> Result<(), Stop> {
        let connections = &self.process.connections;
        let (mut calls, mut leases) = (Vec::<Call>::new(), VecDeque::new());
        // How long the round has been waiting for a connection since it last got one.
        let mut starved = Duration::ZERO;
        let mut has_looked_beyond = false;
        let last_part = (self.allowed / SUSPECT_RESTORE_WITH.0).min(SUSPECT_RESTORE_WITH.1);
        let mut may_suspect = true;
        self.map = self.cluster.map.load_full();
        loop {
            let (leases_ended, mut lacking) = (connections.leases_ended(), Vec::new());
            let mut take_connection = |server| {
                let lease = connections.lease(server, starved > INSIST_AFTER);
                lacking.extend(lease.is_none().then_some(server));
                lease.map(|lease| leases.push_back(lease)).is_some()
            };
            match self.schedule(|read, cx| read.round().poll(cx, &mut take_connection)) {
                Action::Send { server, asks, is_hedge } => {
                    let lease = leases.pop_front().filter(|lease| lease.server == server);
                    let lease = lease.expect("calls are sent in the order of their leases");
                    let mut call = Call::new(lease, asks, task.work);
                    self.stats.hedges += u64::from(is_hedge);
                    starved = Duration::ZERO;
                    match self.send(&mut call, task) {
                        Ok(()) => calls.push(call),
                        Err(error) => self.failed(call, &error),
                    }
                }
                Action::Cancel(server) => {
                    let at = calls.iter().position(|call| call.lease.server == server);
                    at.into_iter().for_each(|at| self.cancel(calls.swap_remove(at), task));
                }
                Action::Wait(_)
                    if !has_looked_beyond && self.cluster.look_beyond(&self.map, self.deadline) =>
                {
                    (self.map, has_looked_beyond) = (self.cluster.map.load_full(), true);
                }
                Action::Wait(_)
                    if may_suspect
                        && self.deadline.left() <= last_part
                        && self.has_checked_for_restore() =>
                {
                    may_suspect = false;
                }
                Action::Wait(_) if self.has_given_up_on_lost() => {}
                Action::Wait(timeout) => {
                    let lacks_connection = !lacking.is_empty();
                    let lacking = lacks_connection.then_some((leases_ended, lacking));
                    let (ready, waited) = self.wait(&mut calls, lacking, starved, timeout);
                    starved += if lacks_connection { waited } else { Duration::ZERO };
                    for at in (0..ready.len()).rev().filter(|&at| ready[at]) {
                        match self.receive(&mut calls[at], task, sink) {
                            Ok(None) => {}
                            Ok(Some(report)) => self.finished(calls.swap_remove(at), &report),
                            Err(error) => self.failed(calls.swap_remove(at), &error),
                        }
                    }
                    self.check_size(task, calls.iter().map(|call| call.pending_bytes).sum());
                    self.redial_forgotten(&mut calls, task, waited);
                    if let Err(interrupted) = self.check_interrupted() {
                        self.read.round().fail(interrupted);
                    }
                }
                Action::Finish(outcome) => return outcome,
            }
        }
    }

    /// If the round needs a lost partition, the read steps aside for others. Says whether that has ended the round.
    fn has_given_up_on_lost(&mut self) -> bool {
        let vigils = &self.process.admission.vigils;
        let suspects = vigils.suspects();
        let Some(lost) = self.schedule(|read, cx| read.round().lost_partition(&suspects, cx))
        else {
            return false;
        };
        if lost.is_gone {
            vigils.suspect(lost.partition);
        }
        let gives_up = self.step_aside.is_some_and(|goes_on| !goes_on(lost));
        if gives_up {
            self.schedule(|read, cx| read.round().give_up_on(lost.partition, cx));
        }
        gives_up
    }

    fn has_checked_for_restore(&mut self) -> bool {
        let outcome = self.cluster.check_not_restored(&self.map, self.deadline);
        outcome.map(|it| it.map_err(|error| self.read.round().fail(error))).is_some()
    }

    /// Waits until some calls can make progress, and returns them and the time waited. If the round
    /// is waiting for a connection, `lacking` has the pool's count of ended leases from before it asked for
    /// one, and the servers.
    fn wait(
        &mut self,
        calls: &mut [Call],
        lacking: Option<(u64, Vec<ServerId>)>,
        starved: Duration,
        timeout: Duration,
    ) -> (Vec<bool>, Duration) {
        let (before, mut timeout) = (Instant::now(), timeout.min(Deadline::TICK));
        let ready = match lacking {
            Some((leases_ended, servers)) if calls.is_empty() => {
                self.process.connections.wait(leases_ended, servers, timeout);
                Vec::new()
            }
            _ => {
                let tick =
                    |_| LEASE_TICK * (1 + self.process.connections.crowd() / 2) + starved / 8;
                timeout = lacking.map(tick).map_or(timeout, |tick| timeout.min(tick));
                wait_for_any(calls, timeout)
            }
        };
        // Any time beyond the timeout was this process not being scheduled, and is not the server's
        // fault.
        let waited = before.elapsed().min(timeout);
        self.read.round().waited(waited);
        (ready, waited)
    }

    /// Ends a round once all its answers together exceed the limits of a batch. The size of a sample
    /// that reaches nodes of high degree is not known in advance, and each server can only limit its
    /// own answer.
    ///
    /// `pending_bytes` are those of chunks that have not arrived whole. All the replicas of a partition
    /// may be sending the same one.
    fn check_size(&mut self, task: &Task, pending_bytes: usize) {
        if task.is_for_rows() {
            return;
        }
        self.most_drawn_bytes = self.most_drawn_bytes.max(self.taken_bytes + pending_bytes);
        let schemas = task.sections.iter().map(|it| &it.schema).chain([&self.schema]);
        let width: usize = schemas.map(|it| edge_data::widths(it).iter().sum()).max().unwrap_or(0);
        let most = MAX_REPLY_BYTES + (MAX_BATCH_EDGES * width).min(MAX_BATCH_ROW_BYTES);
        // A neighbor comes in four bytes, and takes about sixteen times that in a batch.
        let most = most.min(self.focus.memory_bytes / (64 + 4 * width) * (4 + width));
        let copies = || self.map.placement.iter().map(Vec::len).fold(1, usize::max);
        if self.taken_bytes + pending_bytes > most
            && self.taken_bytes + pending_bytes / copies() > most
        {
            self.read.round().fail(Error::too_large());
        }
    }
}
