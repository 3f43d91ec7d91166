//! One read from start to end: which epoch it reads, and when it must start again.
//!
//! The caller of this crate (the *driver*) does two kinds of work for a read, each made of
//! [rounds](Read::begin): *locating* the user's ids, and *fetching* whatever the user wants at an
//! epoch. [`Read::advance`] says which comes next, and runs rounds of its own in between when it needs
//! to hear from more servers.
//!
//! ```text
//!  Locate ──> (all stale? hear a majority) ──> choose the epoch ──> Fetch ──> Finish
//!    ^                                               ^                │
//!    │                                               └── too few hold the epoch: an older one
//!    └── the epoch has expired, or its majority needs a server that has restarted since
//! ```

use std::time::{Duration, Instant};

use shoal_protocol::Error;
use shoal_types::{Epoch, PartitionId};

use crate::evidence::{Evidence, Witnesses};
use crate::lag::Lag;
use crate::round::{ColdStart, Context, Goal, Limits, Round, Stop, Terms};
use crate::step::Step;

/// A *witness* is a replica that has said that it holds the epoch. A partition needs two. If one of
/// them has restarted since that epoch, the read looks for another for at most this long, and then
/// starts again at a newer epoch.
const REPLACEMENT_WAIT: Duration = Duration::from_millis(500);

/// A read that has waited this long for a majority may have taken its epoch from a replica that was cut off.
const LONG_WAIT: Duration = Duration::from_secs(1);

/// Which epoch a read is for.
#[derive(Clone, Copy, Debug)]
pub enum Wanted {
    /// The newest epoch that the servers which answer all hold, leaving out any that are far behind. It
    /// is no older than this one.
    Newest(Epoch),
    /// This one.
    Exactly(Epoch),
}

/// What the driver is to do next. It then passes the outcome to [`Read::advance`].
#[derive(Debug)]
pub enum Next {
    /// Locate the user's ids, at [`Read::epoch`] or, if `or_newer`, at any later one.
    Locate {
        /// Whether servers may answer from a later epoch.
        or_newer: bool,
    },
    /// Run a round that the read has begun by itself. Its calls ask only which epochs the servers hold.
    Ask {
        /// Whether servers may answer from a later epoch.
        or_newer: bool,
    },
    /// Fetch all that the user wants, at [`Read::epoch`]. Any earlier result is void.
    Fetch,
    /// The read is over. If all is well, the last fetch's result is the answer.
    Finish(Result<(), Error>),
}

/// What the driver is doing at the read's request.
enum Phase {
    Starting,
    Locating,
    /// There was nothing to locate, so any one server is asked about the epoch.
    Probing,
    /// Every server that answered has a large lag, and may be cut off from the catalog. So a majority
    /// of each partition's replicas is asked for a newer epoch.
    Refreshing,
    Fetching,
    /// One replica said that a node is unknown. That is an answer too, and needs a majority.
    ConfirmingUnknown(Error),
    /// The majority that confirmed this answer includes a server that has restarted since the epoch, so
    /// the other replicas are asked to confirm it instead.
    ReplacingWitnesses(Result<(), Error>),
}

/// What a read has taken on for others.
#[must_use]
pub struct Burden {
    foreign: Vec<PartitionId>,
    deadline: Instant,
}

/// The state of one read.
pub struct Read {
    phase: Phase,
    wants_newest: bool,
    /// Whether it has started again because of a [missed epoch](Self::missed_epoch).
    has_caught_up: bool,
    /// Whether it waited long for a majority before it last chose its epoch.
    has_waited_long: bool,
    round: Round,
}

impl Read {
    /// A read of a graph that has this many partitions. `seed` fixes its random choices of replicas.
    pub fn new(partitions: usize, wanted: Wanted, limits: Limits, seed: u64, now: Instant) -> Self {
        let (Wanted::Newest(epoch) | Wanted::Exactly(epoch)) = wanted;
        let terms = Terms {
            rank: (limits.deadline, seed),
            epoch,
            min_epoch: epoch,
            limits,
            began: now,
            evidence: Evidence::new(partitions),
            random: fastrand::Rng::with_seed(seed),
            waited: Duration::ZERO,
            waited_for_majority: Duration::ZERO,
            slowest_call: Duration::ZERO,
            has_met_silence: false,
            is_batch: false,
            steps: 0,
            cold_start: None,
            denials: Vec::new(),
        };
        Self {
            phase: Phase::Starting,
            wants_newest: matches!(wanted, Wanted::Newest(_)),
            has_caught_up: false,
            has_waited_long: false,
            round: Round::new(terms, now),
        }
    }

    /// The epoch that calls are to ask for.
    pub fn epoch(&self) -> Epoch {
        self.round.terms.epoch
    }

    /// How far behind the writes that epoch may be.
    pub fn lag(&self) -> Lag {
        self.round.terms.evidence.lag
    }

    /// How long its rounds have waited for servers.
    pub fn waited(&self) -> Duration {
        self.round.terms.waited
    }

    /// Whether it has waited long for a majority, and its epoch may still lack writes from before it began. Replicas
    /// that have just come back may not know of those yet, so only the catalog can tell.
    pub fn may_lack_earlier_writes(&self, now: Instant) -> bool {
        let Terms { began, waited_for_majority, evidence, .. } = &self.round.terms;
        self.wants_newest
            && (self.has_waited_long || *waited_for_majority > LONG_WAIT)
            && evidence.lag.at(now) > now - *began
    }

    /// Reads this epoch in place of the one just chosen. If it is older than the read allows, the
    /// oldest allowed one is read. Call it only between [`Next::Fetch`] and the fetch's first round.
    pub fn prefer(&mut self, epoch: Epoch, now: Instant) {
        let terms = &mut self.round.terms;
        terms.epoch = epoch.max(terms.min_epoch);
        terms.evidence.choose(terms.epoch, now);
    }

    /// Notes that the answer depends on a partition, even if no round has a piece of it.
    pub fn touch(&mut self, partition: PartitionId) {
        self.round.terms.evidence.touch(partition);
    }

    /// Says that the next rounds also carry other reads' work, on these `partitions`. If this read does not depend on
    /// one of them, it must not fail for it, so those rounds get only half of its time. [`Read::unburden`] ends that.
    pub fn burden(
        &mut self,
        partitions: impl Iterator<Item = PartitionId>,
        now: Instant,
    ) -> Burden {
        let Terms { evidence, limits, .. } = &mut self.round.terms;
        let foreign = Vec::from_iter(partitions.filter(|&it| !evidence.is_touched(it)));
        let deadline = limits.deadline;
        if !foreign.is_empty() {
            limits.deadline -= deadline.saturating_duration_since(now) / 2;
        }
        Burden { foreign, deadline }
    }

    /// Why it has run out of time, if that will pass.
    pub fn cold_start(&self) -> Option<ColdStart> {
        self.round.terms.cold_start
    }

    /// Gives the read its own deadline again, and has it need no majority of the others' partitions.
    pub fn unburden(&mut self, Burden { foreign, deadline }: Burden) {
        (self.round.terms.limits.deadline, self.round.deadline) = (deadline, deadline);
        foreign.into_iter().for_each(|it| self.round.terms.evidence.untouch(it));
    }

    /// Begins a round, as part of locating or fetching.
    pub fn begin(&mut self, step: Step, now: Instant) {
        let goal = if step.confirm { Goal::Majority(Witnesses::Any) } else { Goal::Answers };
        let explores = matches!(self.phase, Phase::Locating);
        self.round.begin(step, goal, explores, now);
    }

    /// The round under way.
    pub fn round(&mut self) -> &mut Round {
        &mut self.round
    }

    /// Takes the outcome of what the driver was last told to do, or `Ok` at first.
    pub fn advance(&mut self, outcome: Result<(), Stop>, cx: &mut Context) -> Next {
        let evidence = &self.round.terms.evidence;
        match (std::mem::replace(&mut self.phase, Phase::Starting), outcome) {
            (_, Err(Stop::Failed(Error::Interrupted))) => Next::Finish(Err(Error::Interrupted)),
            (Phase::ReplacingWitnesses(answer), _) => {
                match evidence.start_epoch_above(cx.map, self.epoch()) {
                    Some(start_epoch) => self.start_at(start_epoch),
                    None => Next::Finish(answer),
                }
            }
            (_, Err(Stop::SettleFor(epoch))) => self.fetch_at(epoch, cx.now),
            // The chosen epoch has expired. It came from servers that are cut off, or this process was
            // asleep. The server that said so has newer epochs, so start again.
            (_, Err(Stop::Failed(Error::EpochExpired(_)))) if self.wants_newest => {
                self.start_at(self.epoch().next())
            }
            (Phase::Fetching, Err(Stop::Failed(unknown @ Error::UnknownNode { .. })))
                if self.wants_newest =>
            {
                self.ask(Phase::ConfirmingUnknown(unknown), Goal::Majority(Witnesses::Any), cx.now)
            }
            (_, Err(Stop::Failed(error))) => Next::Finish(Err(error)),
            (Phase::Starting, Ok(())) => self.start_at(self.epoch()),
            (Phase::Locating, Ok(())) if evidence.touched().next().is_none() => {
                self.ask(Phase::Probing, Goal::AnyReplica, cx.now)
            }
            (Phase::Locating | Phase::Probing, Ok(()))
                if self.wants_newest && evidence.all_stale(cx.now) =>
            {
                self.ask(Phase::Refreshing, Goal::Majority(Witnesses::Any), cx.now)
            }
            (Phase::Locating | Phase::Probing | Phase::Refreshing, Ok(())) => self.choose_epoch(cx),
            (Phase::Fetching, Ok(())) => self.conclude(Ok(()), cx),
            (Phase::ConfirmingUnknown(unknown), Ok(())) => self.conclude(Err(unknown), cx),
        }
    }

    fn start_at(&mut self, min_epoch: Epoch) -> Next {
        (self.round.terms.min_epoch, self.round.terms.epoch) = (min_epoch, min_epoch);
        self.phase = Phase::Locating;
        Next::Locate { or_newer: self.wants_newest }
    }

    fn choose_epoch(&mut self, cx: &mut Context) -> Next {
        if !self.wants_newest {
            self.phase = Phase::Fetching;
            return Next::Fetch;
        }
        let waited = std::mem::take(&mut self.round.terms.waited_for_majority);
        self.has_waited_long |= waited > LONG_WAIT;
        let evidence = &self.round.terms.evidence;
        // Servers that have just come back all seem stale, so their lags do not tell which has missed writes.
        let newest = match waited > LONG_WAIT {
            true => evidence.newest(),
            false => evidence.widely_held(cx.now, |server| cx.health.strike(server, cx.now)),
        };
        self.fetch_at(newest.unwrap_or_default(), cx.now)
    }

    fn fetch_at(&mut self, epoch: Epoch, now: Instant) -> Next {
        self.prefer(epoch, now);
        self.phase = Phase::Fetching;
        Next::Fetch
    }

    /// Finishes the read with this answer, unless one of the replicas that confirmed its epoch has
    /// restarted since. In that case the replicas that have not answered yet are asked to confirm it,
    /// which is far cheaper than starting again.
    fn conclude(&mut self, answer: Result<(), Error>, cx: &Context) -> Next {
        if let Some(newer) = self.missed_epoch(cx.now) {
            self.has_caught_up = true;
            return self.start_at(newer);
        }
        let evidence = &self.round.terms.evidence;
        if !self.wants_newest || evidence.start_epoch_above(cx.map, self.epoch()).is_none() {
            return Next::Finish(answer);
        }
        let next =
            self.ask(Phase::ReplacingWitnesses(answer), Goal::Majority(Witnesses::Steady), cx.now);
        // Wait only briefly. If a replica is silent the read must start again, and it needs time left
        // for that.
        let left = self.round.time_left(cx.now);
        self.round.end_by(cx.now + REPLACEMENT_WAIT.min(left / 4));
        next
    }

    /// A newer epoch that a long-awaited majority has offered, if it may have writes from before the read began, and
    /// there is time to read it.
    fn missed_epoch(&self, now: Instant) -> Option<Epoch> {
        let Terms { began, waited_for_majority, evidence, epoch, .. } = &self.round.terms;
        let work = (now - *began).saturating_sub(*waited_for_majority);
        let is_due = !self.has_caught_up
            && self.may_lack_earlier_writes(now)
            && self.round.time_left(now) > 2 * work + REPLACEMENT_WAIT;
        evidence.newest().filter(|newest| is_due && newest > epoch)
    }

    fn ask(&mut self, phase: Phase, goal: Goal, now: Instant) -> Next {
        let step = Step::empty(self.round.terms.evidence.partitions());
        self.round.begin(step, goal, true, now);
        self.phase = phase;
        Next::Ask { or_newer: self.wants_newest }
    }
}
