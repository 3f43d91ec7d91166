//! The gRPC calls: writes and pins, through any server that will take them.
//!
//! Every one of these calls is safe to repeat. So if a server fails or stays silent, the call is
//! also sent to another, until the first real answer or the deadline. If that answer is a refusal that
//! another copy of a write might not get, the other copies are waited for briefly, so that the outcome is known.
//! A copy that is never answered leaves the outcome in doubt, so a second server must answer a ping before it is sent one.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_protocol::limits::MEMORY_FULL;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, GRAPH_HEADER, MARK_HEADER, ServerId, majority, proto};
use shoal_scheduler::Attempts;
use shoal_types::Epoch;
use tonic::{Request, Response, Status};

use crate::cluster::Cluster;
use crate::options::Deadline;
use crate::process::lock;
use crate::route::Route;

/// The most servers that hold one call at a time.
const MAX_COPIES: usize = 5;
/// The server's deadline is earlier than the caller's by one part in this many, so that its error
/// arrives in time.
const REPLY_SHARE: u32 = 10;
/// A late copy of a change is left this long for its reply, unless the first copy had less.
const REPLY_TIME: Duration = Duration::from_millis(200);
/// Once a copy is refused, the others have until this long after the call began. A silent server may
/// never answer, and a caller is better served by an outcome in doubt than by its whole timeout spent.
const WAIT_FOR_CERTAINTY: Duration = Duration::from_millis(2100);
/// After a late refusal, the other copies still have this long. Gateways that waited for the same
/// election answer at nearly the same time.
const WAIT_AFTER_REFUSAL: Duration = Duration::from_millis(300);
/// While servers say that their memory is full, no further copy is sent this long after the call began.
const WAIT_FOR_MEMORY: Duration = Duration::from_millis(1500);

/// How long a server may be silent before another is sent the same call.
#[derive(Clone, Copy)]
pub struct Hedging {
    delay: Duration,
    /// Whether the call changes something, so that one unanswered copy leaves its outcome in doubt.
    is_change: bool,
}

impl Hedging {
    pub fn for_bytes(bytes: usize) -> Self {
        let delay = Duration::from_millis(700) + Duration::from_millis(100) * (bytes >> 20) as u32;
        Self { delay, is_change: true }
    }

    fn for_small_call(deadline: Deadline, is_change: bool) -> Self {
        Self { delay: Self::for_bytes(0).delay.min(deadline.left() / 4), is_change }
    }

    pub fn at_least(self, silence: Duration) -> Self {
        Self { delay: self.delay.max(silence), ..self }
    }

    /// The time that a server gets for a copy that is sent when `left` remains of the `allowed` time.
    fn server_time(self, left: Duration, allowed: Duration) -> Duration {
        let least = match self.is_change {
            true => REPLY_TIME.min(allowed / REPLY_SHARE).min(left / 2),
            false => Duration::ZERO,
        };
        left - least.max(left / REPLY_SHARE)
    }
}

/// A call that got no answer, or an error.
pub struct Failed {
    pub error: Error,
    /// Some copy of the call may have had its effect.
    pub in_doubt: bool,
}

impl Cluster {
    /// Asks the catalog for the epoch of a pin, or for the newest.
    pub(crate) fn resolve(&self, pin: Option<String>, deadline: Deadline) -> Result<Epoch, Error> {
        let request = proto::ResolveRequest { pin };
        self.ask(deadline, request, async |mut graph, request| graph.resolve(request).await)
            .map(|reply| Epoch(reply.epoch))
    }

    /// Makes a small call that changes nothing, so that an unknown outcome is simply a failure.
    pub(crate) fn ask<Q: Clone, R>(
        &self,
        deadline: Deadline,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<R, Error> {
        let hedging = Hedging::for_small_call(deadline, false);
        let reply = self.call(deadline, hedging, None, |_| true, request, send);
        reply.map(|(_, reply)| reply.into_inner()).map_err(|failed| failed.error)
    }

    /// Makes or removes a pin. If the outcome is not known, the error is [`Error::WriteInDoubt`].
    pub(crate) fn change_pin<Q: Clone, R>(
        &self,
        deadline: Deadline,
        name: &str,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<(), Error> {
        let hedging = Hedging::for_small_call(deadline, true);
        match self.call(deadline, hedging, None, |_| true, request, send) {
            Ok(_) => Ok(()),
            Err(Failed { error: error @ Error::Unavailable { .. }, in_doubt: true }) => {
                let cause = format!("it changes the pin of that name; {error}");
                Err(Error::WriteInDoubt { key: name.to_owned(), cause })
            }
            Err(failed) => Err(failed.error),
        }
    }

    /// Gives the reply, and who sent it. A small write names the `gateway` to try first.
    /// `is_final` says whether a refusal of one copy proves that no other copy has any effect.
    pub(crate) fn call<Q: Clone, R>(
        &self,
        deadline: Deadline,
        hedging: Hedging,
        gateway: Option<ServerId>,
        is_final: impl Fn(&Error) -> bool,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<(ServerId, Response<R>), Failed> {
        let process = self.process.get();
        let not_sent = |error| Failed { error, in_doubt: false };
        let runtime = process.channels.runtime().map_err(not_sent)?;
        let map = self.map.load_full();
        let mut route = Route::new(&process, &map, gateway);
        let allowed = deadline.left();
        let outcome = RefCell::new(Outcome::default());
        let send_to = async |server: ServerId, is_first: bool| {
            if hedging.is_change && !is_first {
                if let Ok(channel) = process.channels.channel(&self.dialer, &map.servers[&server]) {
                    channel.ping().await;
                }
                if outcome.borrow().is_refused() {
                    return std::future::pending().await;
                }
            }
            outcome.borrow_mut().holders.insert(server);
            let mut request = Request::new(request.clone());
            request.set_timeout(hedging.server_time(deadline.left(), allowed));
            request.metadata_mut().insert(GRAPH_HEADER, self.schema.graph.0.into());
            if let Ok(mark) = self.seen.mark().to_string().parse() {
                request.metadata_mut().insert(MARK_HEADER, mark);
            }
            match process.channels.graph(&self.dialer, &map.servers[&server]) {
                Ok(graph) => (server, send(graph, request).await),
                Err(error) => (server, Err(error.into())),
            }
        };
        runtime.block_on(async {
            let mut copies = FuturesUnordered::new();
            let mut attempts = Attempts::new(hedging.delay, Instant::now());
            let began = Instant::now();
            while !(deadline.passed() || outcome.borrow().has_waited_enough(began)) {
                deadline.check_interrupted().map_err(not_sent)?;
                let now = Instant::now();
                if route.is_left_behind() {
                    attempts.hurry(now);
                }
                let is_due = now >= attempts.next_at();
                let choose = |silent: &[ServerId]| {
                    silent.iter().for_each(|&slow| lock(&process.health).strike(slow, now));
                    // A copy sent with no time to be answered could only add doubt.
                    let outcome = outcome.borrow();
                    let is_hopeless = outcome.is_refused()
                        || (outcome.is_memory_full() && now >= began + WAIT_FOR_MEMORY);
                    let useful =
                        !is_hopeless && (!outcome.any_failed() || deadline.left() > allowed / 4);
                    (silent.len() < MAX_COPIES && useful).then(|| route.next(silent, now))?
                };
                let is_first = attempts.sent() == 0;
                copies.extend(attempts.next(now, choose).map(|server| send_to(server, is_first)));
                if is_due && attempts.waiting().is_empty() {
                    break;
                }
                let wake = attempts.next_at().min(deadline.at).min(now + Deadline::TICK);
                let (server, status) = tokio::select! {
                    Some((server, reply)) = copies.next() => match reply {
                        Ok(reply) => return Ok((server, reply)),
                        Err(status) => (server, status),
                    },
                    () = tokio::time::sleep_until(wake.into()) => continue,
                };
                attempts.failed(server, Instant::now());
                if Error::from_status(&status).is_none() {
                    lock(&process.health).strike(server, now);
                }
                let mut outcome = outcome.borrow_mut();
                outcome.holders.remove(&server);
                outcome.note(&map.servers[&server], &status);
                let is_known = outcome.holders.is_empty()
                    || outcome.in_doubt
                    || outcome.refusal.as_ref().is_some_and(&is_final);
                if (outcome.is_refused() && is_known)
                    || outcome.foreign.len() >= majority(map.servers.len())
                {
                    break;
                }
            }
            Err(outcome.take().conclude(&attempts, deadline))
        })
    }
}

/// What is known of a call that has not succeeded so far.
#[derive(Default)]
struct Outcome {
    /// The servers that have been sent a copy and have not answered.
    holders: BTreeSet<ServerId>,
    /// The most telling error that a server sent.
    refusal: Option<Error>,
    /// The last failure on the way to or from a server.
    transport: Option<String>,
    /// The addresses at which another graph or history answers. One may merely have been reused.
    foreign: BTreeSet<String>,
    /// When `refusal` arrived, if it is one that a new attempt would get too.
    refused_at: Option<Instant>,
    in_doubt: bool,
}

impl Outcome {
    fn is_refused(&self) -> bool {
        self.refused_at.is_some()
    }

    /// Whether the call is refused, and the servers that still hold a copy have had their time.
    fn has_waited_enough(&self, began: Instant) -> bool {
        self.refused_at.is_some_and(|refused| {
            began.elapsed() >= WAIT_FOR_CERTAINTY && refused.elapsed() >= WAIT_AFTER_REFUSAL
        })
    }

    fn any_failed(&self) -> bool {
        self.refusal.is_some() || self.transport.is_some()
    }

    fn is_memory_full(&self) -> bool {
        self.refusal.as_ref().is_some_and(|error| error.to_string().contains(MEMORY_FULL))
    }

    fn note(&mut self, address: &str, status: &Status) {
        match Error::from_status(status) {
            None => {
                self.in_doubt |= !never_connected(status);
                self.transport = Some(format!("{address}: {}", status.message()));
            }
            Some(Error::WriteInDoubt { cause, .. }) => {
                self.in_doubt = true;
                self.transport = Some(format!("{address}: {cause}"));
            }
            Some(error @ Error::OtherHistory(_)) => {
                self.foreign.insert(address.to_owned());
                self.refusal.get_or_insert(error);
            }
            Some(_) if self.is_refused() => {}
            Some(Error::Unavailable { partitions, .. })
                if partitions.is_empty() && self.refusal.is_some() => {}
            Some(error @ Error::Unavailable { .. }) => self.refusal = Some(error),
            Some(error) => (self.refusal, self.refused_at) = (Some(error), Some(Instant::now())),
        }
    }

    fn conclude(self, attempts: &Attempts<ServerId>, deadline: Deadline) -> Failed {
        let error = self.refusal.unwrap_or_else(|| {
            let last = self
                .transport
                .map(|last| format!("; the last failure was at {last}"))
                .unwrap_or_default();
            Error::unavailable(format!(
                "no server answered within {:?} (tries: {}{last}): run `shoal status` to see why",
                deadline.timeout,
                attempts.sent()
            ))
        });
        Failed { error, in_doubt: self.in_doubt || !self.holders.is_empty() }
    }
}

pub(crate) fn never_connected(status: &Status) -> bool {
    std::iter::successors(std::error::Error::source(status), |error| error.source())
        .any(|error| error.is::<tonic::ConnectError>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_copy_of_a_write_has_as_long_to_be_refused_as_the_first() {
        let (write, ms) = (Hedging::for_bytes(0), Duration::from_millis);
        for left in [2000, 1300, 600].map(ms) {
            assert_eq!(left - write.server_time(left, ms(2000)), ms(200));
        }
        assert_eq!(write.server_time(ms(100), ms(2000)), ms(50));
        let question = Hedging { is_change: false, ..write };
        assert_eq!(question.server_time(ms(600), ms(2000)), ms(540));
    }
}
