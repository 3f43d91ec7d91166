//! What a round does with the servers' replies.
//!
//! A reply comes in *chunks* of a fixed number of nodes, and ends with a *report* of the epochs that
//! the server holds. Each method is about the call in flight on `server`. If one returns an error, the
//! server has broken the protocol, and the caller must close the connection and call [`Round::failed`].

use std::ops::Range;
use std::time::{Duration, Instant};

use shoal_protocol::frames::Malformed;
use shoal_protocol::reads::{Refusal, Report};
use shoal_protocol::{ClusterMap, Error, ServerId, majority};
use shoal_types::PartitionId;

use super::{Cause, Context, Goal, Round, Stop};
use crate::call::{Ask, Call};

/// If a replica that lacks the chosen epoch holds a round up for this long, the read falls back to that
/// replica's epoch.
const SETTLE_AFTER: Duration = Duration::from_millis(600);
/// An answer this long says something about its server's speed.
const LARGE_ANSWER_BYTES: usize = 256 << 10;

impl Round {
    /// Records that the call is alive, and has delivered `bytes` more of its answer.
    pub fn heard(&mut self, server: ServerId, bytes: usize) {
        let at = self.position(server);
        self.calls[at].heard(bytes, self.terms.waited);
    }

    /// The next chunk of a piece has come. Unless another replica was quicker, `take` is given the
    /// positions of its nodes. So it sees each chunk once, and each piece's chunks in order.
    pub fn chunk(
        &mut self,
        server: ServerId,
        partition: PartitionId,
        take: impl FnOnce(Range<usize>) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        let at = self.position(server);
        let ask = find(&mut self.calls[at], partition)?;
        if !ask.expects_chunks() {
            return Err(Malformed("a chunk too many"));
        }
        let nodes = ask.next..ask.nodes.end.min(ask.next + self.step.chunk_nodes);
        let done = &mut self.done[partition.index()];
        if nodes.start == *done {
            take(nodes.clone())?;
            *done = nodes.end;
            self.pieces_left -= usize::from(nodes.end == ask.nodes.end);
        }
        ask.next = nodes.end;
        Ok(())
    }

    /// Takes the report of any call that was `sent` after this read was asked for.
    pub fn overhear(&mut self, sent: Instant, report: &Report, cx: &Context) {
        self.terms.evidence.note(sent, report, cx.now);
        for report in report.witnesses.iter().filter_map(|it| it.report(cx.map)) {
            self.terms.evidence.note_relayed(sent, &report, cx.now);
        }
    }

    /// Fails unless the call asked about this partition.
    pub fn check_asked(
        &mut self,
        server: ServerId,
        partition: PartitionId,
    ) -> Result<(), Malformed> {
        let at = self.position(server);
        find(&mut self.calls[at], partition).map(drop)
    }

    /// The server will send nothing more of a piece.
    pub fn refused(
        &mut self,
        server: ServerId,
        partition: PartitionId,
        why: Refusal,
        cx: &mut Context,
    ) -> Result<(), Malformed> {
        let at = self.position(server);
        let late = self.calls[at].late;
        let ask = find(&mut self.calls[at], partition)?;
        if ask.expects_chunks() && !late {
            self.unassigned.push(partition);
        }
        ask.refused = true;
        match why {
            Refusal::Expired => self.fail(Error::expired(self.terms.epoch)),
            Refusal::Stopped => self.fail(Error::unavailable(format!("server {server} {why}"))),
            Refusal::NoFeatures(name) => self.fail(Error::no_features(&name, self.terms.epoch)),
            Refusal::TooLarge => self.fail(Error::too_large()),
            Refusal::Erased => self.fail(Error::Erased { ids: Vec::new() }),
            Refusal::NoRoom => {
                self.set_back(partition, server, Cause::Refused(why), cx.now);
                if self.lacks_room(partition, cx) {
                    self.fail(Error::no_room());
                }
            }
            // An id that the look-up did not find is the user's mistake, and fails the read. But if a
            // replica lacks a node whose handle was found, the replica is at fault, and the next arm
            // asks another.
            Refusal::Unknown(nodes)
                if nodes.first().is_some_and(|n| n.unlocated_id().is_some()) =>
            {
                if !self.left(partition).is_empty() {
                    self.done[partition.index()] = self.left(partition).end;
                    self.pieces_left -= 1;
                    self.unknown
                        .extend(nodes.iter().filter_map(|node| Some(node.unlocated_id()?.0)));
                }
            }
            why => {
                if why == Refusal::Behind {
                    cx.health.strike(server, cx.now);
                }
                self.set_back(partition, server, Cause::Refused(why), cx.now);
                // A single server that lacks the graph may belong to another cluster, which has reused
                // its address. So the graph is taken to be gone only if a majority of the replicas say
                // so.
                let replicas = cx.map.replicas(partition);
                let foreign = replicas.iter().filter(|&&replica| {
                    let setback = self.setbacks.get(&(partition, replica));
                    setback
                        .is_some_and(|setback| setback.why == Cause::Refused(Refusal::OtherGraph))
                });
                if foreign.count() >= majority(replicas.len()) {
                    self.fail(Error::other_history());
                }
            }
        }
        Ok(())
    }

    /// Notes that the caller can get a node's answer in pages. The round that has just begun then waits
    /// for no further replica, once a majority lacks the memory for it.
    pub fn allow_paging(&mut self) {
        self.can_page = true;
    }

    /// Whether to stop looking for a replica with the memory for what is left of a piece. After a
    /// majority has refused, the caller does better to ask for fewer nodes at a time. For a single node
    /// it cannot, so then the other replicas must have failed too, unless it can read pages.
    fn lacks_room(&self, partition: PartitionId, cx: &Context) -> bool {
        let replicas = cx.map.replicas(partition);
        let setbacks = replicas.iter().filter_map(|&it| self.setbacks.get(&(partition, it)));
        let refusals = setbacks.clone().filter(|it| it.why == Cause::Refused(Refusal::NoRoom));
        refusals.count() >= majority(replicas.len())
            && match self.left(partition).len() {
                0 => false,
                1 => self.can_page || setbacks.count() == replicas.len(),
                _ => true,
            }
    }

    /// The call has ended with this report, and its connection is free for another.
    pub fn finished(
        &mut self,
        server: ServerId,
        report: &Report,
        cx: &mut Context,
    ) -> Result<(), Malformed> {
        let at = self.position(server);
        if self.calls[at].asks.iter().any(Ask::expects_chunks) {
            return Err(Malformed("the call ended early"));
        }
        let call = self.calls.remove(at);
        self.calls_finished += usize::from(!call.is_roll_call);
        self.next_plan = cx.now;
        self.overhear(call.sent, report, cx);
        cx.health.heard_from(server, cx.now);
        if call.asks.iter().any(|ask| !ask.refused) {
            cx.health.served_at = Some(cx.now);
            self.terms.slowest_call = self.terms.slowest_call.max(call.age(self.terms.waited));
        }
        cx.health.note_old_rows(server, report.has_old_rows_on_disk);
        cx.health.duties.note(server, &report.stands_in);
        if self.is_for_old_rows && call.asks.iter().any(|ask| !ask.nodes.is_empty()) {
            cx.health.note_disk_reads(report.disk_reads);
        }
        if call.is_at_disk {
            // One chunk may need most of a call's reads.
            let idle = self.terms.waited;
            cx.health.observe_disk_silence(call.longest_silence(idle).max(call.age(idle) / 2));
        }
        cx.health.note_memory(server, report.is_short_of_memory);
        cx.health.note_loading(server, report.is_loading_rows, cx.now);
        cx.health.hosts.observe(server, report.host_pace, cx.now);
        if call.is_roll_call {
            // A server that is no longer a teller has sent the map that says who is.
            self.roll_call.is_answered |= cx.map.tellers.contains(&server);
            if !call.late {
                cx.health.answered(server, report.busy);
                cx.health.roll_call.observe(call.age(self.terms.waited));
            }
        } else if !call.late && call.asks.iter().all(|ask| !ask.refused) {
            cx.health.answered(server, report.busy);
            if !call.is_at_disk {
                cx.health.observe_silence(call.longest_silence(self.terms.waited));
            }
            if !call.is_at_disk
                && call.received_bytes >= LARGE_ANSWER_BYTES
                && call.window_bytes > 0
            {
                let byte_s = (cx.now - call.sent).as_secs_f32() / call.received_bytes as f32;
                cx.health.observe_speed(server, byte_s, cx.now);
            }
        }
        for &Ask { partition, refused, .. } in &call.asks {
            if refused {
                self.settle_if_held_up(partition, server, cx);
            } else if self.goal == Goal::AnyReplica {
                self.goal = Goal::Answers;
            } else if self.is_witness(partition, server) {
                self.setbacks.remove(&(partition, server));
            } else {
                self.set_back(partition, server, Cause::Refused(Refusal::NotServing), cx.now);
            }
        }
        Ok(())
    }

    /// The call's connection has failed, or could not be made. `blame` says why, unless the failure
    /// may mean only that the connection had been idle for too long.
    pub fn failed(&mut self, server: ServerId, blame: Option<&str>, cx: &mut Context) {
        // The call may have been cancelled already, by an action that the caller has yet to carry out.
        let Some(at) = self.calls.iter().position(|call| call.server == server) else { return };
        let call = self.calls.remove(at);
        self.next_plan = cx.now;
        if !call.late {
            let asks = call.asks.iter().filter(|ask| ask.expects_chunks());
            self.unassigned.extend(asks.map(|ask| ask.partition));
        }
        if let Some(why) = blame {
            cx.health.strike(server, cx.now);
            for ask in &call.asks {
                self.set_back(ask.partition, server, Cause::Unreachable(why.into()), cx.now);
            }
        }
    }

    /// The server has refused the client's token. One server's list of tokens may be out of date, so
    /// the read fails only if a majority of some partition's replicas refuse. The caller must then close
    /// the connection and call [`Round::failed`].
    pub fn denied(&mut self, server: ServerId, why: &str, map: &ClusterMap) {
        let denials = &mut self.terms.denials;
        denials.push(server);
        let is_barred = |ask: &Ask| {
            let replicas = map.replicas(ask.partition);
            replicas.iter().filter(|it| denials.contains(it)).count() >= majority(replicas.len())
        };
        if self.calls.iter().any(|call| call.server == server && call.asks.iter().any(is_barred)) {
            self.fail(Error::Unauthorized(why.to_owned()));
        }
    }

    /// Falls back to an older epoch, if a replica has stayed behind the chosen one and the others make
    /// no majority without it. That throws away all that the read has fetched, so it is not done while
    /// a majority could still confirm the epoch.
    fn settle_if_held_up(&mut self, partition: PartitionId, server: ServerId, cx: &Context) {
        let held = self.terms.evidence.held(partition, server);
        let held = held.filter(|held| (self.terms.min_epoch..self.terms.epoch).contains(held));
        let replicas = cx.map.replicas(partition);
        // A call that is late, so that other replicas have been asked too, does not rule its server
        // out, which may only be overloaded. It does if the server has long been silent, the round still
        // needs something from it, and there is time to fetch everything again.
        let is_lost = |call: &Call| {
            let has_done_its_part =
                self.is_witness(partition, call.server) && self.left(partition).is_empty();
            let silence = call.silence(self.terms.waited);
            let fetching_took = (cx.now - self.terms.began).saturating_sub(silence);
            call.late
                && silence >= SETTLE_AFTER
                && !has_done_its_part
                && self.time_left(cx.now) > 2 * fetching_took
        };
        let may_serve = |&&other: &&ServerId| {
            !self.setbacks.contains_key(&(partition, other))
                && !self.call(other).is_some_and(is_lost)
        };
        if let Some(epoch) = held
            && replicas.contains(&server)
            && replicas.iter().filter(may_serve).count() < majority(replicas.len())
            && cx.now - self.began > SETTLE_AFTER
            && (!self.left(partition).is_empty() || self.witnesses_missing(partition, cx.map) > 0)
        {
            self.stop.get_or_insert(Stop::SettleFor(epoch));
        }
    }

    fn position(&self, server: ServerId) -> usize {
        let at = self.calls.iter().position(|call| call.server == server);
        at.expect("the driver speaks only of calls in flight")
    }
}

fn find(call: &mut Call, partition: PartitionId) -> Result<&mut Ask, Malformed> {
    let ask = call.asks.iter_mut().find(|ask| ask.partition == partition);
    ask.ok_or(Malformed("an answer for a partition that was not asked about"))
}
