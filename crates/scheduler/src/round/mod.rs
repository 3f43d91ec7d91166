//! One round: the same work on a piece of each partition, from whichever replicas answer first.
//!
//! With no faults, a round is one call to each server that it needs. A reply comes in *chunks* of a
//! fixed number of nodes, and ends with a *report* of the epochs that the server holds. A call is
//! *late* once it has been so slow that the round no longer counts on it. The *window* is the budget of
//! reply bytes that may be in flight.
//!
//! Every unfinished piece is in exactly one of three places: *unassigned*, in a *planned* call that
//! waits for room in the window or for a connection, or in a call in flight that is not late. When a
//! call fails, is refused or becomes late, what is left of its pieces is unassigned again, and so goes
//! to other replicas. That one rule covers both retrying and *hedging*, which is asking a second
//! replica while the first may still answer. A piece's chunks are taken in order from whichever call
//! delivers the next one, and a call that others have overtaken is cancelled.
//!
//! The round does no I/O: its caller, the *driver*, does. This file has the round's state and its main
//! loop. `dispatch` decides what to send, `backlog` keeps the choice of replicas open for what must
//! wait, `replies` takes what comes back, and `timeout` explains a round that ran out of time.

mod backlog;
mod dispatch;
mod lost;
mod narrowing;
mod replies;
mod roll_call;
mod timeout;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::reads::Refusal;
use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_types::{Epoch, PartitionId};

pub use self::lost::Lost;
use self::backlog::Backlog;
use self::roll_call::RollCall;
use crate::call::{Ask, Call};
use crate::evidence::{Evidence, Witnesses};
use crate::health::Health;
use crate::plan::Planned;
use crate::step::Step;
use crate::window::{Rank, WINDOW_BYTES};

/// The shortest and the longest pause before a replica that failed or refused is asked again. The pause
/// doubles each time.
const RETRY_AFTER: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(320));
/// When most calls have ended, one that has done less than this share of its work is late.
const CRAWLING: f32 = 0.5;
/// However long calls usually take, a call is late once it has been silent for the time that its read
/// has, divided by this. That leaves time to ask the other two replicas.
const HEDGES_IN_TIME: u32 = 4;
/// A call is not judged by its pace until it has used this share of its time.
const PACE_SHOWS_AFTER: f32 = 1.0 / 3.0;
/// If no better replica or no [credit](crate::Credit) is left, a call may be silent this many times longer than otherwise before it
/// is late. That never extends the wait beyond the duration given here.
const LAST_RESORT: (u32, Duration) = (16, Duration::from_secs(1));
/// A call that waits for a disk may be silent for at least this long, and this many times as long as recent ones
/// were. Another replica has less of the data in memory, and its disk is probably as busy.
const DISK_PATIENCE: (Duration, u32) = (Duration::from_secs(1), 4);
/// A round that is waiting for room in the window looks for it this often.
const YIELDING_TICK: Duration = Duration::from_millis(3);
/// A read is a *batch* if it has this many seeds, or if a later step has this many nodes. The seeds are the nodes
/// of its first two steps.
const BATCH_NODES: (usize, usize) = (128, 4096);

/// What the driver lends to the state machines each time that it calls them.
pub struct Context<'a> {
    /// The time.
    pub now: Instant,
    /// The client's newest map of which servers hold each partition.
    pub map: &'a ClusterMap,
    /// What all of the client's reads have learnt about the servers.
    pub health: &'a mut Health,
}

/// The time that a read has, and whether it may hedge.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// When it must end.
    pub deadline: Instant,
    /// The timeout as the user gave it, for error messages.
    pub timeout: Duration,
    /// Whether it asks a second replica when the first is slow.
    pub hedging: bool,
}

/// What a round wants its driver to do. It has at most one call in flight on each server.
#[derive(Debug)]
pub enum Action {
    /// Send a call, on the connection that was just taken for it.
    Send {
        /// Whom to call.
        server: ServerId,
        /// What to ask. A call that asks nothing still brings a report, and any newer map.
        asks: Vec<Ask>,
        /// Whether it repeats work that another call was given.
        is_hedge: bool,
    },
    /// Stop the call on this server. Tell the round nothing more about it.
    Cancel(ServerId),
    /// Wait at most this long for a reply or a free connection, then call [`Round::waited`].
    Wait(Duration),
    /// The round is over, and every call has ended or been cancelled.
    Finish(Result<(), Stop>),
}

/// Why a read cannot go on as it was.
#[derive(Debug)]
pub enum Stop {
    /// It has failed.
    Failed(Error),
    /// Too few replicas hold the epoch, and enough may hold this older one.
    SettleFor(Epoch),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// What a round needs, besides the answers for its pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Goal {
    Answers,
    /// Confirmation of the epoch by a majority of the replicas of every partition that the read has
    /// touched.
    Majority(Witnesses),
    /// An answer from any one replica of any partition.
    AnyReplica,
}

/// Why a read ran out of time, if that will pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColdStart {
    /// A server that it still needed has lately said that it is loading its rows.
    OfServers,
    /// No majority was missing, and it was its process's first batch, with connections to open and an empty cache.
    OfClient,
}

/// What the rounds of one read have in common.
pub struct Terms {
    pub epoch: Epoch,
    /// The oldest epoch that the read may fall back to.
    pub min_epoch: Epoch,
    pub limits: Limits,
    /// When the read began.
    pub began: Instant,
    pub rank: Rank,
    pub evidence: Evidence,
    pub random: fastrand::Rng,
    /// The read's *idle clock*, which counts only the time that it has spent waiting. Servers are
    /// judged by this, so that they are not blamed for the client's own slowness.
    pub waited: Duration,
    /// The part of that time in which it had every answer, and lacked only a majority.
    pub waited_for_majority: Duration,
    /// How long it has waited for the slowest of its calls that have ended without a refusal.
    pub slowest_call: Duration,
    /// Whether a call has been late without sending a byte, so that more servers may have gone silent.
    pub has_met_silence: bool,
    /// Whether the read is large enough to wait for a [roll call](roll_call).
    pub is_batch: bool,
    /// How many steps with nodes it has begun.
    pub steps: usize,
    /// The servers that have refused the client's token.
    pub denials: Vec<ServerId>,
    /// Set if it has run out of time for a reason that will pass.
    pub cold_start: Option<ColdStart>,
}

impl Terms {
    /// The time that the read had when it began.
    fn allowed(&self) -> Duration {
        self.limits.deadline.saturating_duration_since(self.began)
    }

    /// How long a call may be silent before it is late. If the other replicas of its pieces have just
    /// been late too, they are probably all overloaded, and asking them the same again would make that
    /// worse.
    fn patience(&self, call: &Call, cx: &Context) -> Duration {
        if call.is_roll_call {
            return cx.health.roll_call.delay().min(self.allowed() / (2 * HEDGES_IN_TIME));
        }
        if !self.limits.hedging {
            return self.limits.timeout;
        }
        let usual = cx.health.hedge_delay();
        let at_disk = DISK_PATIENCE.0.max(DISK_PATIENCE.1 * cx.health.disk_silence);
        let usual = if call.is_at_disk { usual.max(at_disk) } else { usual };
        let patience = match is_last_resort(call, cx) {
            true => (usual * LAST_RESORT.0).min(LAST_RESORT.1).max(usual),
            false => usual,
        };
        patience.min(self.allowed() / HEDGES_IN_TIME)
    }

    /// Whether a call that goes on at its present pace will take more time than it has. The last step
    /// of a read has all the time that was left, and an earlier step has half of it.
    fn is_too_slow(&self, call: &Call, step: &Step, cx: &Context) -> bool {
        let left = self.limits.deadline.saturating_duration_since(call.sent);
        let time = if step.confirm { left } else { left / 2 };
        self.limits.hedging
            && call.age(self.waited) > time.mul_f32(call.progress().max(PACE_SHOWS_AFTER))
            && !is_last_resort(call, cx)
    }
}

/// Why this round is not asking a replica for a while, and until when.
struct Setback {
    why: Cause,
    pause: Duration,
    until: Instant,
}

#[derive(PartialEq, Eq)]
enum Cause {
    Refused(Refusal),
    Unreachable(String),
}

/// The calls of a read's current step.
pub struct Round {
    pub(crate) terms: Terms,
    step: Step,
    goal: Goal,
    /// Whether the round is small enough to try servers whose location is unknown, in order to find
    /// those on this host.
    explores: bool,
    /// Whether the caller can get one node's answer in pages, if it is too large.
    can_page: bool,
    /// See [`Round::prefer_keepers`].
    is_for_old_rows: bool,
    /// Whether it shares the window with other reads. A read's last step does, if it has more to fetch
    /// than the window holds.
    is_large: bool,
    /// Whether it has calls that are waiting for an older read to make room.
    is_yielding: bool,
    began: Instant,
    /// The idle clock when it began.
    waited_before: Duration,
    pub(crate) deadline: Instant,

    /// For each partition, for how many nodes of its piece the answer has come.
    done: Vec<usize>,
    /// For each partition, whether its piece has been sent to any replica.
    was_sent: Vec<bool>,
    pieces_left: usize,
    unassigned: Vec<PartitionId>,
    planned: VecDeque<Planned>,
    /// Set if the round has more to fetch than the window holds.
    backlog: Option<Backlog>,
    calls: Vec<Call>,
    calls_finished: usize,
    /// The partitions for which too few replicas had confirmed the epoch, when the round last checked.
    unconfirmed: Vec<PartitionId>,
    roll_call: RollCall,

    setbacks: HashMap<(PartitionId, ServerId), Setback>,
    /// The ids that servers have called unknown.
    unknown: Vec<i64>,
    /// Set when the round must end early.
    stop: Option<Stop>,
    /// When there may next be something to plan.
    next_plan: Instant,
    next_map_check: Instant,
    actions: VecDeque<Action>,
}

impl Round {
    /// A round that has nothing to do until it is begun.
    pub(crate) fn new(terms: Terms, now: Instant) -> Self {
        Self {
            deadline: terms.limits.deadline,
            terms,
            step: Step::empty(0),
            goal: Goal::Answers,
            explores: false,
            can_page: false,
            is_for_old_rows: false,
            is_large: false,
            is_yielding: false,
            began: now,
            waited_before: Duration::ZERO,
            done: Vec::new(),
            was_sent: Vec::new(),
            pieces_left: 0,
            unassigned: Vec::new(),
            planned: VecDeque::new(),
            backlog: None,
            calls: Vec::new(),
            calls_finished: 0,
            unconfirmed: Vec::new(),
            roll_call: RollCall::default(),
            setbacks: HashMap::default(),
            unknown: Vec::new(),
            stop: None,
            next_plan: now,
            next_map_check: now,
            actions: VecDeque::new(),
        }
    }

    pub(crate) fn begin(&mut self, step: Step, goal: Goal, explores: bool, now: Instant) {
        assert!(self.calls.is_empty() && self.actions.is_empty(), "the last round has not ended");
        let sizes = (0..).map(PartitionId).zip(&step.sizes);
        self.unassigned = sizes.filter_map(|(at, &size)| (size > 0).then_some(at)).collect();
        self.unassigned.iter().for_each(|&partition| self.terms.evidence.touch(partition));
        self.pieces_left = self.unassigned.len();
        (self.can_page, self.is_for_old_rows) = (false, false);
        (self.done, self.was_sent) = (vec![0; step.sizes.len()], vec![false; step.sizes.len()]);
        let nodes: usize = step.sizes.iter().sum();
        self.terms.steps += usize::from(nodes > 0);
        self.terms.is_batch |=
            nodes >= if self.terms.steps <= 2 { BATCH_NODES.0 } else { BATCH_NODES.1 };
        let bytes = nodes * step.node_bytes;
        (self.is_large, self.waited_before) =
            (step.confirm && bytes > WINDOW_BYTES, self.terms.waited);
        self.backlog = (bytes > WINDOW_BYTES && (step.confirm || crate::knob!("HOPS", 1.0) > 0.0)).then(Backlog::default);
        (self.step, self.goal, self.explores) = (step, goal, explores);
        (self.began, self.deadline) = (now, self.terms.limits.deadline);
        (self.next_plan, self.next_map_check) = (now, now + dispatch::MAP_CHECK_EVERY);
        (self.calls_finished, self.roll_call) = Default::default();
        self.planned.clear();
        self.unconfirmed.clear();
        self.setbacks.clear();
        self.unknown.clear();
    }

    pub(crate) fn end_by(&mut self, deadline: Instant) {
        self.deadline = self.deadline.min(deadline);
    }

    /// How long the round may still take.
    pub fn time_left(&self, now: Instant) -> Duration {
        self.deadline.saturating_duration_since(now)
    }

    /// Says what to do next. `take_connection` reserves a connection to a server for the call that is
    /// about to be sent, or says that all of them are in use.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        take_connection: &mut impl FnMut(ServerId) -> bool,
    ) -> Action {
        if let Some(action) = self.actions.pop_front() {
            return action;
        }
        self.review_calls(cx);
        // The driver hears of cancellations first, since they free connections and servers.
        if let Some(action) = self.actions.pop_front() {
            return action;
        }
        let mut outcome = self.outcome(cx);
        if outcome.is_none() {
            outcome = self.dispatch(cx, take_connection).err().map(|stop| Err(stop.into()));
            self.claim_window(cx);
        }
        if let Some(outcome) = outcome {
            cx.health.window.claim(self.terms.rank, 0, cx.now);
            self.actions.extend(self.calls.drain(..).map(|call| Action::Cancel(call.server)));
            self.actions.push_back(Action::Finish(outcome));
        }
        self.actions.pop_front().unwrap_or_else(|| {
            let trusted = self.calls.iter().filter(|call| !call.late);
            let until_late = |call: &Call| {
                self.terms.patience(call, cx).saturating_sub(call.silence(self.terms.waited))
            };
            let timer = self.next_plan.min(self.deadline).saturating_duration_since(cx.now);
            let timer = if self.is_yielding { timer.min(YIELDING_TICK) } else { timer };
            Action::Wait(trusted.map(until_late).fold(timer, Duration::min))
        })
    }

    /// Advances the idle clock by the time for which the driver has had nothing to do.
    pub fn waited(&mut self, idle: Duration) {
        self.terms.waited += idle;
        if self.pieces_left == 0 {
            self.terms.waited_for_majority += idle;
        }
    }

    /// Ends the round with an error that no other replica could avoid.
    pub fn fail(&mut self, error: Error) {
        self.stop = Some(error.into());
    }

    /// How the round ends, if it is to end now.
    fn outcome(&mut self, cx: &Context) -> Option<Result<(), Stop>> {
        if let Some(stop) = self.stop.take() {
            return Some(Err(stop));
        }
        let out_of_time = cx.now >= self.deadline;
        if !self.has_everything(cx.map) {
            let error = out_of_time.then(|| self.timeout_error(cx))?;
            return Some(Err(timeout::with_slow_disks(error, cx).into()));
        }
        // A call that has sent all its chunks is about to send its report, and is worth waiting for.
        if !out_of_time && self.calls.iter().any(Call::is_ending) {
            return None;
        }
        let ids = std::mem::take(&mut self.unknown);
        Some(if ids.is_empty() { Ok(()) } else { Err(Error::unknown(ids).into()) })
    }

    fn has_everything(&mut self, map: &ClusterMap) -> bool {
        self.pieces_left == 0 && self.goal != Goal::AnyReplica && {
            self.update_unconfirmed(map);
            self.unconfirmed.is_empty()
        }
    }

    /// Updates the list of unconfirmed partitions. It is rebuilt before being left empty, so that
    /// the final check uses the current map.
    fn update_unconfirmed(&mut self, map: &ClusterMap) {
        let mut unconfirmed = std::mem::take(&mut self.unconfirmed);
        let is_short = |partition: &PartitionId| self.witnesses_missing(*partition, map) > 0;
        unconfirmed.retain(is_short);
        if unconfirmed.is_empty() && matches!(self.goal, Goal::Majority(_)) {
            unconfirmed.extend(self.terms.evidence.touched().filter(is_short));
        }
        self.unconfirmed = unconfirmed;
    }

    /// How many more replicas must confirm the epoch (be its *witnesses*), for a partition that the
    /// read has touched.
    fn witnesses_missing(&self, partition: PartitionId, map: &ClusterMap) -> usize {
        match self.goal {
            // If a node is unknown, the read will fail, and so has no result to confirm.
            Goal::Majority(which) if self.unknown.is_empty() => {
                self.terms.evidence.witnesses_missing(map, partition, self.terms.epoch, which)
            }
            _ => 0,
        }
    }

    fn is_witness(&self, partition: PartitionId, server: ServerId) -> bool {
        self.terms.evidence.is_witness(partition, server, self.terms.epoch)
    }

    /// The nodes of a partition's piece whose answer has yet to come.
    fn left(&self, partition: PartitionId) -> Range<usize> {
        self.done[partition.index()]..self.step.sizes[partition.index()]
    }

    fn call(&self, server: ServerId) -> Option<&Call> {
        self.calls.iter().find(|call| call.server == server)
    }

    /// Stops counting on calls that are late, and cancels those that others have overtaken.
    fn review_calls(&mut self, cx: &mut Context) {
        let idle = self.terms.waited;
        let mostly_done = self.planned.is_empty() && self.calls_finished >= self.calls.len();
        let is_alone = self.pieces_left == 1;
        // If all the disks are silent, that is how long disks take.
        let silences =
            self.calls.iter().filter(|it| it.is_at_disk).map(|it| it.longest_silence(idle));
        if self.calls_finished == 0 && silences.clone().count() > 1 {
            cx.health.disk_silence = cx.health.disk_silence.max(silences.min().unwrap_or_default());
        }
        for call in self.calls.iter_mut().filter(|call| !call.late) {
            let hedge_delay = self.terms.patience(call, cx);
            let crawls =
                || mostly_done && call.age(idle) > 2 * hedge_delay && (call.progress() < CRAWLING || (crate::knob!("CRAWL", 0.0) > 0.0 && call.age(idle).as_secs_f32() * (1.0 / call.progress() - 1.0) > crate::knob!("CRAWL", 0.0) * hedge_delay.as_secs_f32()));
            // Until some call has ended, there is nothing but the deadline to compare this one with.
            // If no other disk has finished either, moving to one of them would only add to its reads.
            let may_gain = !call.is_at_disk || is_alone;
            let misses_deadline = || {
                self.calls_finished == 0 && may_gain && self.terms.is_too_slow(call, &self.step, cx)
            };
            if call.silence(idle) >= hedge_delay || crawls() || misses_deadline() {
                (call.late, self.next_plan) = (true, cx.now);
                if call.is_roll_call {
                    cx.health.roll_call.observe(call.silence(idle));
                    cx.health.hedged(call.server, call.silence(idle), cx.now);
                    continue;
                }
                self.terms.has_met_silence |= call.received_bytes == 0;
                let asks = call.asks.iter().filter(|ask| ask.expects_chunks());
                self.unassigned.extend(asks.map(|ask| ask.partition));
                // The silence of a server that seems to be down says nothing about how long the others
                // take. Nor is it a sign of overload, so an outage does not use up the credit.
                if !cx.health.opinion(call.server, cx.now).seems_down {
                    cx.health.credit.spend();
                    cx.health.observe_silence(call.longest_silence(idle));
                }
                cx.health.hedged(call.server, call.silence(idle), cx.now);
                if call.received_bytes > 0 {
                    cx.health.observe_pace(call.server, call.progress().recip(), cx.now);
                }
            }
        }
        let relieved = self.calls.iter().find(|it| it.is_relieved(&self.calls)).map(|it| it.server);
        let is_needless =
            |call: &mut Call| call.is_overtaken(&self.done) || relieved == Some(call.server);
        for call in self.calls.extract_if(.., is_needless) {
            self.actions.push_back(Action::Cancel(call.server));
            self.next_plan = cx.now;
        }
    }

    fn set_back(&mut self, partition: PartitionId, server: ServerId, why: Cause, now: Instant) {
        let last = self.setbacks.get(&(partition, server));
        let pause = last.map_or(RETRY_AFTER.0, |last| (2 * last.pause).min(RETRY_AFTER.1));
        self.setbacks.insert((partition, server), Setback { why, pause, until: now + pause });
        self.next_plan = now;
    }
}

/// Whether all the other replicas of a call's pieces have just been late or have failed, or the process cannot pay
/// for asking them.
fn is_last_resort(call: &Call, cx: &Context) -> bool {
    if !cx.health.credit.has_some() {
        return true;
    }
    let has_no_better_replica = |ask: &Ask| {
        let mut others = cx.map.answerers(ask.partition).filter(|&it| it != call.server);
        others.all(|it| cx.health.is_struggling(it, cx.now))
    };
    let mut asks = call.asks.iter().filter(|ask| ask.expects_chunks()).peekable();
    asks.peek().is_some() && asks.all(has_no_better_replica)
}
