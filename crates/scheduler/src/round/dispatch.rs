//! Decides which calls a round sends, and when.
//!
//! A round limits the bytes of replies that may be in flight to it. That budget is the
//! [*window*](crate::window), and a process's large reads share it. A call is *late* once it has been
//! so slow that the round no longer counts on it.

use std::time::Duration;

use shoal_protocol::{Error, ServerId};
use shoal_types::PartitionId;

use super::narrowing::narrow_to_keepers;
use super::{Action, Cause, Context, Goal, RETRY_AFTER, Round};
use crate::call::{Ask, Call};
use crate::evidence::Witnesses;
use crate::health::{FAVORITES, Location};
use crate::plan::{Candidate, Piece, Plan, Planned, SMALL_COST};
use crate::window::WINDOW_BYTES;

/// How often a round that is stuck asks some other server whether the replicas have moved.
pub const MAP_CHECK_EVERY: Duration = Duration::from_millis(200);
/// A call is counted as using as much of the window as its reply has bytes, within these bounds. The
/// lower one limits the number of small calls in flight. The upper one is about the most that a
/// server's send buffer lets one reply have in flight.
const CALL_BYTES: (usize, usize) = (32 << 10, 512 << 10);
/// Once this many readers have failed, refused or been late with a piece, it goes to the voters. Only those can show that
/// the read cannot succeed.
const READERS_TRIED: usize = 2;
/// A round is taken to be limited by CPU if it has been busy for this much longer than it has waited.
const SENDING_TIME: Duration = Duration::from_millis(5);

impl Round {
    /// Plans calls for the pieces that no call is fetching, and sends those that can go now.
    pub(super) fn dispatch(
        &mut self,
        cx: &mut Context,
        take_connection: &mut impl FnMut(ServerId) -> bool,
    ) -> Result<(), Error> {
        cx.health.taste.get_or_insert(self.terms.rank.1);
        self.reopen_plan(cx);
        self.send_planned(cx, take_connection);
        if cx.now < self.next_plan {
            return Ok(());
        }
        self.next_plan = cx.now + RETRY_AFTER.0;
        let awaits_teller = self.call_roll(cx, take_connection);
        if !self.unassigned.is_empty() {
            self.plan_pieces(cx);
            self.send_planned(cx, take_connection);
        }
        // Every reply says which epochs all of its server's replicas hold. So most confirmations of the
        // epoch come for free, and are planned only after the pieces have been sent.
        if self.planned.is_empty() {
            match self.goal {
                Goal::Answers => {}
                Goal::AnyReplica => self.plan_probe(cx),
                Goal::Majority(_) if awaits_teller => {}
                Goal::Majority(which) => {
                    if !self.plan_witnesses(cx) && which == Witnesses::Steady {
                        return Err(Error::unavailable("no other replica can confirm the epoch"));
                    }
                }
            }
            self.plan_map_check(cx);
            self.send_planned(cx, take_connection);
        }
        Ok(())
    }

    /// Reserves the part of the [window](crate::window) that this round wants, so that younger reads
    /// leave it free. A round that is limited by its own CPU reserves none, since it cannot keep the
    /// network link busy by itself.
    pub(super) fn claim_window(&self, cx: &mut Context) {
        if !self.is_large {
            return;
        }
        let waited = self.terms.waited - self.waited_before;
        let is_short_of_cpu = cx.now - self.began > 2 * waited + SENDING_TIME;
        let remote = self.planned.iter().filter(|planned| !planned.is_local);
        let planned: usize = remote.map(|it| it.cost.clamp(CALL_BYTES.0, CALL_BYTES.1)).sum();
        let bytes = if is_short_of_cpu { 0 } else { self.window_bytes() + planned };
        cx.health.window.claim(self.terms.rank, bytes, cx.now);
    }

    /// How much of the window the calls in flight take.
    fn window_bytes(&self) -> usize {
        self.calls.iter().filter(|call| !call.late).map(|call| call.window_bytes).sum()
    }

    /// Says that the present step may read sealed rows or lists. If old data does not fit in the servers' memory, each
    /// piece then goes to its partition's [keeper](crate::keepers).
    pub fn prefer_keepers(&mut self) {
        self.is_for_old_rows = true;
    }

    /// What the rest of a partition's piece costs its server.
    pub(super) fn cost_left(&self, partition: PartitionId) -> usize {
        self.left(partition).len() * self.step.node_cost
    }

    /// Gives each unassigned piece to a replica, if it has one that can be asked now.
    fn plan_pieces(&mut self, cx: &mut Context) {
        let mut unassigned = std::mem::take(&mut self.unassigned);
        unassigned.retain(|&partition| !self.left(partition).is_empty());
        let mut pieces = Vec::new();
        for partition in unassigned {
            let cost = self.cost_left(partition);
            match self.takers(partition, cost, cx) {
                candidates if candidates.is_empty() => self.unassigned.push(partition),
                candidates => pieces.push(Piece { partition, cost, candidates }),
            }
        }
        if self.is_for_old_rows {
            narrow_to_keepers(&mut pieces, cx.map, cx.health);
        }
        let mut plan = self.new_plan();
        plan.assign(pieces);
        self.planned = plan.into_calls().into();
    }

    /// Plans calls to confirm the epoch, for the partitions that the calls in flight will not confirm.
    /// Returns whether there were enough replicas to ask.
    fn plan_witnesses(&mut self, cx: &Context) -> bool {
        self.update_unconfirmed(cx.map);
        let (mut plan, mut enough) = (self.new_plan(), true);
        for &partition in &self.unconfirmed {
            let is_coming = |&server: &ServerId| {
                !self.is_witness(partition, server) && self.call(server).is_some_and(|it| !it.late)
            };
            let mut coming: Vec<_> =
                cx.map.replicas(partition).iter().copied().filter(is_coming).collect();
            while coming.len() < self.witnesses_missing(partition, cx.map) {
                let is_new = |it| !coming.contains(&it) && !self.is_witness(partition, it);
                let candidates = self.candidates(partition, cx, is_new);
                let Some(server) = plan.ask_to_confirm(partition, &candidates) else {
                    enough = false;
                    break;
                };
                coming.push(server);
            }
        }
        self.planned = plan.into_calls().into();
        enough
    }

    /// Asks one replica of a random partition which epochs it holds. A read that has no ids to look up
    /// learns of an epoch in this way. Nothing is planned if such a call is under way or has just
    /// failed.
    fn plan_probe(&mut self, cx: &Context) {
        let just_failed = self.setbacks.values().any(|it| cx.now < it.until - it.pause / 2);
        if just_failed || self.calls.iter().any(|call| !call.late) {
            return;
        }
        let partition = PartitionId(self.terms.random.u32(..self.done.len() as u32));
        let (mut plan, candidates) = (self.new_plan(), self.candidates(partition, cx, |_| true));
        plan.ask_to_confirm(partition, &candidates);
        self.planned = plan.into_calls().into();
    }

    /// If no server is answering, the replicas may have moved. So this calls some other server, whose
    /// reply brings the new placement if there is one.
    fn plan_map_check(&mut self, cx: &Context) {
        let is_stuck = self.planned.is_empty() && self.calls.iter().all(|call| call.late);
        if is_stuck && cx.now >= self.next_map_check {
            self.next_map_check = cx.now + MAP_CHECK_EVERY;
            let servers = cx.map.servers.keys().copied();
            let free: Vec<_> = servers.filter(|&server| self.call(server).is_none()).collect();
            let check = |server| Planned { was_avoided: true, ..Planned::empty(server) };
            self.planned.extend(self.terms.random.choice(free).map(check));
        }
    }

    /// A plan that starts from the calls that are planned or in flight.
    fn new_plan(&mut self) -> Plan {
        let trusted = self.calls.iter().filter(|call| !call.late);
        let in_flight = trusted.map(|call| (call.server, call.nodes_left() * self.step.node_cost));
        Plan::new(self.planned.drain(..), in_flight, self.terms.random.fork())
    }

    /// The replicas that may be given a piece of this cost now.
    fn takers(&self, partition: PartitionId, cost: usize, cx: &Context) -> Vec<Candidate> {
        let voters = cx.map.replicas(partition);
        let readers = cx.map.answerers(partition).skip(voters.len());
        let has_teller = self.terms.is_batch && !cx.map.tellers.is_empty();
        // When many servers are slow or gone, the voters could not carry all the rows that those have left.
        let spares_voters = has_teller && !self.explores;
        let has_failed = |&server: &ServerId| match self.setbacks.get(&(partition, server)) {
            Some(setback) => !spares_voters || matches!(setback.why, Cause::Refused(_)),
            None => !spares_voters && self.call(server).is_some_and(|call| call.late),
        };
        if self.was_sent[partition.index()] && readers.filter(has_failed).count() >= READERS_TRIED {
            return self.candidates(partition, cx, |_| true);
        }
        let mut takers = self.among(cx.map.answerers(partition), partition, cx);
        // A whole zone may have gone silent. Finding another of its servers in every round would use up the
        // read's time, so the read keeps to those that have answered it.
        let is_wary = self.terms.has_met_silence && takers.len() > voters.len();
        let is_proved =
            |it: &Candidate| it.heard && !(spares_voters && voters.contains(&it.server));
        if is_wary && takers.iter().any(is_proved) {
            takers.retain(is_proved);
        }
        // A voter that takes a small piece confirms the epoch for free. But the epoch is chosen in the first
        // round, and must be one that the readers have.
        let seeks_witness = !self.explores && cost < SMALL_COST && !has_teller;
        for it in takers.iter_mut().filter(|it| has_teller || !voters.contains(&it.server)) {
            it.heard |= !self.explores;
        }
        if takers.len() > FAVORITES {
            let is_remote = |it: &Candidate| cx.health.location(it.server) != Location::Local;
            takers.sort_by_cached_key(|it| (is_remote(it), cx.health.rank(it.server)));
            let others = takers.split_off(FAVORITES).into_iter();
            takers.extend(others.filter(|it| seeks_witness && !it.heard));
        }
        takers
    }

    /// The voters that can be asked now.
    fn candidates(
        &self,
        partition: PartitionId,
        cx: &Context,
        wanted: impl Fn(ServerId) -> bool,
    ) -> Vec<Candidate> {
        let voters = cx.map.replicas(partition).iter().copied();
        self.among(voters.filter(|&server| wanted(server)), partition, cx)
    }

    /// Those of a partition's replicas that can be asked now.
    ///
    /// A server is *avoided* for a while after it has failed, been slow or fallen behind, and is a
    /// candidate only if all the others are avoided too. Even then, one whose last few calls were all
    /// silent *seems down*, and is a candidate only if all the others seem down too.
    fn among(
        &self,
        replicas: impl Iterator<Item = ServerId>,
        partition: PartitionId,
        cx: &Context,
    ) -> Vec<Candidate> {
        let has_readers = cx.map.readers.get(partition.index()).is_some_and(|it| !it.is_empty());
        let usable = replicas.filter(|&server| {
            self.setbacks.get(&(partition, server)).is_none_or(|it| cx.now >= it.until)
                && self.call(server).is_none_or(|call| !call.late && !call.is_roll_call)
        });
        let mut candidates = Vec::from_iter(usable.map(|server| Candidate {
            server,
            opinion: cx.health.opinion_among(server, has_readers, cx.now),
            heard: self.terms.evidence.has_heard(server),
        }));
        if candidates.iter().any(|it| !it.opinion.avoided) {
            candidates.retain(|it| !it.opinion.avoided);
        } else if candidates.iter().any(|it| !it.opinion.seems_down) {
            candidates.retain(|it| !it.opinion.seems_down);
        }
        // The client learns that a server is on this host only by calling it. So in a round that
        // `explores`, a server of unknown location is treated as local. Otherwise it would always lose
        // to one that is known to be.
        if self.explores && candidates.iter().any(|it| it.opinion.location == Location::Local) {
            for it in candidates.iter_mut().filter(|it| it.opinion.location == Location::Unknown) {
                it.opinion.location = Location::Local;
            }
        }
        candidates
    }

    /// Sends the planned calls for which there is room in the window, and a connection.
    fn send_planned(&mut self, cx: &Context, take_connection: &mut impl FnMut(ServerId) -> bool) {
        let room = match self.is_large {
            true => cx.health.window.room(self.terms.rank, cx.now),
            false => WINDOW_BYTES,
        };
        let (mut window_bytes, mut at) = (self.window_bytes(), 0);
        self.is_yielding = false;
        while let Some(planned) = self.planned.get(at) {
            let (server, call) = (planned.server, self.call(planned.server));
            // Calls to this host come first in a plan, and take none of the window. Older reads may
            // have claimed all of it, but `max(1)` still lets a round send a call when it has none in
            // flight. A call without pieces has a tiny reply, so their claims do not apply to it.
            let room = if planned.pieces.is_empty() { WINDOW_BYTES } else { room.max(1) };
            if window_bytes >= room && !planned.is_local {
                self.is_yielding = room < WINDOW_BYTES;
                break;
            }
            // The server may have failed this read, or another, since the call was planned.
            let has_failed = call.is_some_and(|call| call.late)
                || (!planned.was_avoided && cx.health.avoids(server, cx.now));
            if !has_failed && (call.is_some() || !take_connection(server)) {
                at += 1;
                continue;
            }
            let mut planned = self.planned.remove(at).expect("it was just looked at");
            if has_failed {
                self.unassigned.extend(planned.pieces);
                self.next_plan = cx.now;
            } else {
                self.hold_back_excess(&mut planned, cx);
                window_bytes += self.send(&planned, cx);
            }
        }
    }

    /// Has the caller of [`Round::poll`] send a planned call. Returns how much of the window the call
    /// takes.
    fn send(&mut self, planned: &Planned, cx: &Context) -> usize {
        // An earlier, slow call may have finished a piece meanwhile. The request for it is then empty,
        // which is harmless.
        let pieces = planned.pieces.iter().map(|&at| Ask::new(at, self.left(at)));
        let confirmations = planned.confirmations.iter().map(|&at| Ask::new(at, 0..0));
        let asks: Vec<_> = pieces.chain(confirmations).collect();
        let mut is_hedge = false;
        for partition in &planned.pieces {
            is_hedge |= std::mem::replace(&mut self.was_sent[partition.index()], true);
        }
        let mut call = Call::new(planned.server, asks.clone(), cx.now, self.terms.waited);
        call.is_at_disk = self.is_for_old_rows
            && !planned.pieces.is_empty()
            && cx.health.expects_disk(planned.server);
        if !planned.is_local {
            let bytes = call.nodes_left() * self.step.node_bytes;
            call.window_bytes = bytes.clamp(CALL_BYTES.0, CALL_BYTES.1);
        }
        let window_bytes = call.window_bytes;
        self.calls.push(call);
        self.actions.push_back(Action::Send { server: planned.server, asks, is_hedge });
        window_bytes
    }
}
