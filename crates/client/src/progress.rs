//! Tracks a gRPC call that has not succeeded so far, and decides whether to go on with it.
//!
//! The client may send *copies* of one call to several servers. The call is over once another copy
//! could not help, and every server that got one has answered or failed. A refusal may end it sooner.
//! But if another copy of a write might be accepted where this one was refused, the servers that have
//! one are waited for briefly, so that the outcome is known. This module does no I/O.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shoal_protocol::{Error, Full, Lack, Resource, ServerId, majority};
use tonic::Status;

/// Once a copy is refused, the others are waited for until this long after the call began. A silent
/// server may never answer, and it is better to tell the caller soon that the outcome is in doubt than
/// to use up the whole timeout.
const WAIT_FOR_CERTAINTY: Duration = Duration::from_millis(2100);
/// After a late refusal, the other copies still have this long. Gateways that waited for the same
/// election answer at nearly the same time.
const WAIT_AFTER_REFUSAL: Duration = Duration::from_millis(300);
/// If servers say that their memory is full, the client sends no copy once the call has lasted for the first
/// of these times, and none that is likely to be refused after the second.
const WAIT_FOR_MEMORY: Duration = Duration::from_millis(1500);
const REFUSED_WITHIN: Duration = Duration::from_secs(2);
/// A gateway that lacks the memory to take a write may speak only for itself, so this many are tried, or a
/// majority if that is fewer.
const FULL_GATEWAYS: usize = 3;

/// What a call does.
#[derive(Clone, Copy)]
pub enum Kind {
    /// It changes nothing.
    Question,
    /// It makes or removes a pin, or moves the graph's clock.
    Change,
    /// It writes edges or rows. It is *conditional* if it can be invalid now and valid a moment later,
    /// because that depends on a bookmark, on the graph's clock or on which nodes exist.
    Write { is_conditional: bool },
}

impl Kind {
    /// Whether one unanswered copy leaves the call's outcome in doubt.
    pub fn is_change(self) -> bool {
        !matches!(self, Self::Question)
    }

    /// Whether this refusal of one copy proves that no other copy has any effect.
    fn is_settled_by(self, refusal: &Error) -> bool {
        match (self, refusal) {
            // Another copy may yet succeed: the node may be created a moment later, and the write's
            // condition may come to hold. And a write that is too large now may have fitted just before.
            (Self::Write { .. }, Error::UnknownNode { .. } | Error::TooLarge(_)) => false,
            (Self::Write { is_conditional }, Error::InvalidArgument(_)) => !is_conditional,
            _ => true,
        }
    }
}

/// A call that got no answer, or an error.
pub struct Failed {
    pub error: Error,
    /// Some copy of the call may have had its effect.
    pub in_doubt: bool,
}

/// The copies of one call, and how they have failed.
pub struct Progress {
    kind: Kind,
    /// How many servers the cluster has.
    servers: usize,
    began: Instant,
    /// The time from `began` to the call's deadline.
    allowed: Duration,
    /// The servers that have been sent a copy and have not answered.
    holders: BTreeSet<ServerId>,
    /// The most informative error that a server has sent.
    refusal: Option<Error>,
    /// When `refusal` arrived, if it is one that a new copy would get too.
    refused_at: Option<Instant>,
    /// The last failure on the way to or from a server.
    transport: Option<String>,
    /// The addresses at which another graph or history answered. A single one proves nothing, since
    /// another cluster may have taken over that address.
    foreign: BTreeSet<String>,
    /// The servers that have refused the client's token. A single one's list of tokens may be out of
    /// date, so such a refusal counts only once a majority agrees.
    deniers: BTreeSet<ServerId>,
    /// The servers that have failed the call for lack of memory, their own or another's.
    full: BTreeSet<ServerId>,
    /// How often they have done so.
    times_full: u32,
    /// Whether a copy has had to wait for the budget.
    pub was_held_back: bool,
    /// Whether a copy that has failed may have had its effect all the same.
    in_doubt: bool,
}

impl Progress {
    pub fn new(kind: Kind, servers: usize, began: Instant, allowed: Duration) -> Self {
        let (holders, refusal, refused_at, transport, foreign, in_doubt) = Default::default();
        Self {
            kind,
            servers,
            began,
            allowed,
            holders,
            refusal,
            refused_at,
            transport,
            foreign,
            deniers: BTreeSet::new(),
            full: BTreeSet::new(),
            times_full: 0,
            was_held_back: false,
            in_doubt,
        }
    }

    /// How many servers have refused the client's token.
    pub fn denials(&self) -> usize {
        self.deniers.len()
    }

    /// Whether another copy could still succeed. One that could not would only add doubt.
    pub fn wants_copy(&self, now: Instant) -> bool {
        let elapsed = now - self.began;
        let any_failed = self.refusal.is_some() || self.transport.is_some();
        let is_too_late = any_failed && elapsed >= self.allowed - self.allowed / 4;
        !(self.refused_at.is_some() || is_too_late || self.stays_full(elapsed))
    }

    /// Whether a partition's replicas lack the memory for the call, or enough gateways do, and it is time to say so.
    fn stays_full(&self, elapsed: Duration) -> bool {
        let Some(full) = self.refusal.as_ref().and_then(full_memory) else { return false };
        let next_refusal = elapsed + elapsed / self.times_full.max(1);
        let tried = self.full.union(&self.holders).count();
        (elapsed >= WAIT_FOR_MEMORY || next_refusal >= REFUSED_WITHIN)
            && (full.is_everywhere || self.speak_for_all(tried))
    }

    /// Whether this many gateways that lack memory are enough to give up.
    fn speak_for_all(&self, gateways: usize) -> bool {
        gateways >= FULL_GATEWAYS.min(majority(self.servers))
    }

    /// Whether there is nothing left to wait for.
    pub fn is_over(&self, now: Instant) -> bool {
        (self.holders.is_empty() && !self.wants_copy(now))
            || self.is_ended_by_refusal(now)
            || self.foreign.len() >= majority(self.servers)
    }

    /// Whether a refusal ends the call now. It does if the other copies cannot change the outcome, or
    /// have been waited for long enough.
    fn is_ended_by_refusal(&self, now: Instant) -> bool {
        let (Some(refusal), Some(at)) = (&self.refusal, self.refused_at) else { return false };
        let has_waited = now >= self.began + WAIT_FOR_CERTAINTY && now >= at + WAIT_AFTER_REFUSAL;
        self.in_doubt || self.kind.is_settled_by(refusal) || has_waited
    }

    /// Notes that a server is sent a copy.
    pub fn sent(&mut self, server: ServerId) {
        self.holders.insert(server);
    }

    /// Notes that a server has failed to answer its copy, or the ping that comes before a copy.
    pub fn failed(&mut self, server: ServerId, address: &str, status: &Status, now: Instant) {
        let had_copy = self.holders.remove(&server);
        let error = Error::from_status(status);
        let full = error.as_ref().and_then(full_memory);
        self.full.extend(full.map(|_| server));
        self.times_full += u32::from(full.is_some());
        // An earlier refusal for a passing cause must not hide that memory is full everywhere.
        let is_decisive =
            full.is_some_and(|it| it.is_everywhere || self.speak_for_all(self.full.len()));
        let has_cause = self.refusal.as_ref().is_some_and(|it| it.lack() != Some(Lack::Busy));
        match error {
            None => {
                self.in_doubt |= had_copy && !never_connected(status);
                self.transport = Some(format!("{address}: {}", status.message()));
            }
            Some(Error::WriteInDoubt { cause, .. } | Error::ChangeInDoubt(cause)) => {
                self.in_doubt = true;
                self.transport = Some(format!("{address}: {cause}"));
            }
            Some(error @ Error::OtherHistory(_)) => {
                self.foreign.insert(address.to_owned());
                self.refusal.get_or_insert(error);
            }
            Some(_) if self.refused_at.is_some() => {}
            Some(Error::Unauthorized(why)) => {
                self.deniers.insert(server);
                self.transport = Some(format!("{address}: {why}"));
                if self.deniers.len() >= majority(self.servers) {
                    (self.refusal, self.refused_at) = (Some(Error::Unauthorized(why)), Some(now));
                }
            }
            Some(Error::Unavailable { partitions, .. })
                if partitions.is_empty() && has_cause && !is_decisive => {}
            Some(error @ Error::Unavailable { .. }) => self.refusal = Some(error),
            Some(error) => (self.refusal, self.refused_at) = (Some(error), Some(now)),
        }
    }

    /// What the caller is told, after this many tries.
    pub fn conclude(self, tries: usize, timeout: Duration) -> Failed {
        let held_back = || Error::Unavailable {
            partitions: Vec::new(),
            message: format!(
                "the write was not sent within {timeout:?}, since its server is overloaded with writes: send it again later"
            ),
            lack: Some(Lack::Busy),
        };
        let refusal = self.refusal.or_else(|| (self.was_held_back && tries == 0).then(held_back));
        let error = refusal.unwrap_or_else(|| {
            let last = self.transport.map(|last| format!("; the last failure was at {last}"));
            Error::unavailable(format!(
                "no server answered within {timeout:?} (tries: {tries}{}): run `shoal status` to see why",
                last.unwrap_or_default()
            ))
        });
        Failed { error, in_doubt: self.in_doubt || !self.holders.is_empty() }
    }
}

fn full_memory(error: &Error) -> Option<Full> {
    error.full().filter(|full| full.resource == Resource::Memory)
}

pub(crate) fn never_connected(status: &Status) -> bool {
    std::iter::successors(std::error::Error::source(status), |error| error.source())
        .any(|error| error.is::<tonic::ConnectError>())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const FIRST: ServerId = ServerId(0);
    const SECOND: ServerId = ServerId(1);

    fn full(is_everywhere: bool) -> Status {
        let full = Full { resource: Resource::Memory, is_everywhere, clock_follows: false };
        let lack = Some(shoal_protocol::Lack::Full(full));
        Error::Unavailable { partitions: Vec::new(), message: String::new(), lack }.into()
    }

    /// A write that the first server has been sent.
    fn write(began: Instant) -> Progress {
        let mut progress = Progress::new(Kind::Write { is_conditional: false }, 3, began, HOUR);
        progress.sent(FIRST);
        progress
    }

    #[test]
    fn a_broken_connection_adds_doubt_only_if_it_carried_a_copy() {
        for has_copy in [false, true] {
            let now = Instant::now();
            let mut progress = write(now);
            progress.failed(FIRST, "first", &Error::unavailable("overloaded").into(), now);
            if has_copy {
                progress.sent(SECOND);
            }
            progress.failed(SECOND, "second", &Status::unknown("keep-alive timed out"), now);
            assert_eq!(progress.conclude(2, HOUR).in_doubt, has_copy);
        }
    }

    #[test]
    fn a_write_that_is_too_large_is_not_sent_again_and_waits_for_its_other_copy() {
        let (began, refusal) = (Instant::now(), Error::TooLarge(String::new()).into());
        let (mut progress, at) = (write(began), began + WAIT_AFTER_REFUSAL);
        progress.sent(SECOND);
        progress.failed(FIRST, "first", &refusal, at);
        assert!(!progress.wants_copy(at) && !progress.is_over(at));
        progress.failed(SECOND, "second", &refusal, at);
        assert!(progress.is_over(at) && !progress.conclude(2, HOUR).in_doubt);
    }

    #[test]
    fn while_memory_stays_full_a_write_waits_only_for_the_servers_that_hold_it() {
        let (began, full) = (Instant::now(), full(false));
        let (mut progress, later) = (write(began), began + WAIT_FOR_MEMORY);
        progress.failed(FIRST, "first", &full, began);
        assert!(progress.wants_copy(began) && !progress.is_over(began));
        progress.sent(SECOND);
        assert!(!progress.wants_copy(later) && !progress.is_over(later));
        progress.failed(SECOND, "second", &full, later);
        assert!(progress.is_over(later));
        assert!(!progress.conclude(2, HOUR).in_doubt);
    }

    #[test]
    fn one_gateway_that_is_slow_to_find_its_memory_full_does_not_end_a_write() {
        let (began, full) = (Instant::now(), full(false));
        let (mut progress, later) = (write(began), began + WAIT_FOR_MEMORY);
        progress.failed(FIRST, "first", &full, later);
        assert!(progress.wants_copy(later));
    }

    #[test]
    fn a_write_that_was_first_refused_as_overloaded_ends_once_enough_gateways_are_full() {
        let (began, full) = (Instant::now(), full(false));
        let (mut progress, later) = (write(began), began + WAIT_FOR_MEMORY);
        progress.failed(FIRST, "first", &Error::unavailable("overloaded").into(), began);
        for server in [SECOND, FIRST] {
            assert!(progress.wants_copy(later));
            progress.sent(server);
            progress.failed(server, "either", &full, later);
        }
        assert!(progress.is_over(later));
        assert!(progress.conclude(3, HOUR).error.full().is_some());
    }

    #[test]
    fn a_slow_refusal_that_speaks_for_all_gateways_is_not_followed_by_another() {
        let began = Instant::now();
        let (mut progress, later) = (write(began), began + REFUSED_WITHIN / 2);
        progress.failed(FIRST, "first", &full(true), later);
        assert!(progress.is_over(later));
    }

    #[test]
    fn the_words_of_a_refusal_decide_nothing() {
        let (began, words) =
            (Instant::now(), Error::unavailable("the memory is nearly full").into());
        let (mut progress, later) = (write(began), began + REFUSED_WITHIN);
        for server in [FIRST, SECOND] {
            progress.failed(server, "either", &words, later);
        }
        assert!(progress.wants_copy(later));
    }
}
