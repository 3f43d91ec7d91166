//! The gRPC calls: writes and pins, through any server that will take them.
//!
//! Every one of these calls is safe to repeat. So if a server fails or stays silent, the call is also
//! sent to another, until the first real answer or the deadline. Each of these is a *copy* of the call.
//! If a copy of a write or pin is never answered, the outcome is in doubt. So any server but the first
//! must answer a ping before it is sent such a copy. [`Progress`] decides when a call is no longer
//! worth another copy, and when it is over.
//!
//! Copies of writes must not add to an overload. So a server that is slow to answer one is asked whether it
//! has a backlog, and is waited for if it has. And unless a write is leaving a server that seems dead, each
//! further copy waits for the process's [`Budget`](shoal_protocol::hedging::Budget).

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_protocol::hedging::Attempts;
use shoal_protocol::priority::PRIORITY_HEADER;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, GRAPH_HEADER, MARK_HEADER, PATIENCE_HEADER, ServerId, proto};
use shoal_types::Epoch;
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status};

use crate::cluster::Cluster;
use crate::options::Deadline;
use crate::process::lock;
use crate::progress::{Failed, Kind, Progress};
use crate::route::Route;

/// The most servers that have an unanswered copy at a time.
const MAX_COPIES: usize = 5;
/// Each ping that stays unanswered halves the wait for the next, up to this many times. A whole zone may be silent.
const MAX_HALVINGS: usize = 4;
/// The server gets a deadline that is earlier than the caller's, by the time left divided by this, so
/// that its error arrives in time.
const REPLY_SHARE: u32 = 10;
/// A later copy of a write or pin always leaves this much time for the reply to come back, unless the
/// first copy left less.
const REPLY_TIME: Duration = Duration::from_millis(200);
/// How long a server may be silent about a small call before another is sent it.
const HEDGE_DELAY: Duration = Duration::from_millis(700);

/// How a call is to be sent.
#[derive(Clone, Copy)]
pub struct Plan {
    kind: Kind,
    /// How long a server may be silent before another is sent the same call.
    hedge_delay: Duration,
    /// The server to try first. Only a small write names one.
    gateway: Option<ServerId>,
}

impl Plan {
    /// The plan for a write of this size. Another server is not tried until the first has been silent
    /// for at least `patience`.
    pub fn write(
        is_conditional: bool,
        bytes: usize,
        patience: Duration,
        gateway: Option<ServerId>,
    ) -> Self {
        let hedge_delay = HEDGE_DELAY + Duration::from_millis(100) * (bytes >> 20) as u32;
        Self {
            kind: Kind::Write { is_conditional },
            hedge_delay: hedge_delay.max(patience),
            gateway,
        }
    }

    /// The plan for a change that may take this long.
    pub fn long_change(hedge_delay: Duration) -> Self {
        Self { kind: Kind::Change, hedge_delay, gateway: None }
    }

    fn small_call(kind: Kind, deadline: Deadline) -> Self {
        Self { kind, hedge_delay: HEDGE_DELAY.min(deadline.left() / 4), gateway: None }
    }
}

impl Cluster {
    /// Asks the catalog for the epoch of a pin, or for the newest.
    pub(crate) fn resolve(&self, pin: Option<String>, deadline: Deadline) -> Result<Epoch, Error> {
        let request = proto::ResolveRequest { pin, ago_ms: None };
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
        let reply = self.call(deadline, Plan::small_call(Kind::Question, deadline), request, send);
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
        match self.call(deadline, Plan::small_call(Kind::Change, deadline), request, send) {
            Ok(_) => Ok(()),
            Err(Failed { error: error @ Error::Unavailable { .. }, in_doubt: true }) => {
                let cause = format!("it changes the pin of that name; {error}");
                Err(Error::WriteInDoubt { key: name.to_owned(), cause })
            }
            Err(failed) => Err(failed.error),
        }
    }

    /// Changes the graph's clock or its feeds. If the outcome is not known, the error is
    /// [`Error::ChangeInDoubt`], with this `remedy`.
    pub(crate) fn change<Q: Clone, R>(
        &self,
        deadline: Deadline,
        request: Q,
        remedy: &str,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<R, Error> {
        self.change_by(Plan::small_call(Kind::Change, deadline), deadline, request, remedy, send)
    }

    /// As [`Cluster::change`], by any plan.
    pub(crate) fn change_by<Q: Clone, R>(
        &self,
        plan: Plan,
        deadline: Deadline,
        request: Q,
        remedy: &str,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<R, Error> {
        match self.call(deadline, plan, request, send) {
            Ok((_, reply)) => Ok(reply.into_inner()),
            Err(Failed { error: error @ Error::Unavailable { .. }, in_doubt: true }) => {
                Err(Error::change_in_doubt(error, remedy))
            }
            Err(failed) => Err(failed.error),
        }
    }

    /// Sends copies of a request until one succeeds. Gives the reply, and who sent it.
    pub(crate) fn call<Q: Clone, R>(
        &self,
        deadline: Deadline,
        Plan { kind, hedge_delay, gateway }: Plan,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<(ServerId, Response<R>), Failed> {
        let not_sent = |error| Failed { error, in_doubt: false };
        self.confirm_name(deadline).map_err(not_sent)?;
        let (process, mut map) = (self.process.get(), self.map.load_full());
        let allowed = deadline.left();
        let runtime = process.channels.runtime(self.options.priority).map_err(not_sent)?;
        let ping = async |server: ServerId, address: String| match process
            .channels
            .channel(&self.dialer, &address)
        {
            Ok(channel) => (server, channel.ping().await),
            Err(error) => (server, Err(error.into())),
        };
        let send_copy = async |server: ServerId, address: String| {
            let left = deadline.left();
            let request = self.addressed(request.clone(), left, server_time(kind, left, allowed));
            match process.channels.graph(&self.dialer, &address) {
                Ok(graph) => (server, send(graph, request).await),
                Err(error) => (server, Err(error.into())),
            }
        };
        let ask_about_backlog = async |server: ServerId, address: String| {
            let request =
                self.addressed(proto::BacklogRequest {}, deadline.left(), deadline.left());
            if let Ok(mut graph) = process.channels.graph(&self.dialer, &address)
                && graph.backlog(request).await.is_ok_and(|reply| reply.get_ref().is_moving)
            {
                lock(&process.router).note_backlog(server, Instant::now());
            }
        };
        let strike = |server| lock(&process.health).strike(server, Instant::now());

        let mut route = Route::new(&process, &map, gateway);
        let mut attempts = Attempts::new(hedge_delay, Instant::now());
        let mut progress = Progress::new(kind, map.servers.len(), Instant::now(), allowed);
        let (mut pings, mut copies) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut questions, mut payment) = (FuturesUnordered::new(), FuturesUnordered::new());
        let is_write = matches!(kind, Kind::Write { .. });
        let (mut has_looked_beyond, mut has_paid, mut paid_for) = (false, false, None);
        runtime.block_on(async {
            while !(deadline.passed() || progress.is_over(Instant::now())) {
                deadline.check_interrupted().map_err(not_sent)?;
                if !has_looked_beyond && self.look_beyond(&map, deadline) {
                    has_looked_beyond = true;
                    // The servers of the old map stay, since they may have a copy.
                    Arc::make_mut(&mut map).servers.extend(self.map.load().servers.clone());
                    route = Route::new(&process, &map, None);
                }
                let now = Instant::now();
                if route.is_left_behind() {
                    attempts.hurry(now);
                }
                if is_write && let Some(holder) = route.wait_for_backlog(&mut attempts, now) {
                    questions.push(ask_about_backlog(holder, map.servers[&holder].clone()));
                }
                let is_due = now >= attempts.next_at() && progress.wants_copy(now);
                let must_pay = is_write && is_due && !has_paid && route.must_pay(now);
                if !must_pay {
                    payment.clear();
                } else if payment.is_empty() {
                    progress.was_held_back = true;
                    payment.push(process.budget.spend());
                }
                let choose = |silent: &[ServerId]| {
                    silent
                        .iter()
                        .copied()
                        .filter(|_| !has_paid || gateway.is_none())
                        .for_each(strike);
                    let is_wanted = copies.len() < MAX_COPIES && progress.wants_copy(now);
                    let next = is_wanted.then(|| route.next(silent, now))??;
                    // The silence may mean that a firewall has forgotten this process's connections.
                    if !silent.is_empty() {
                        process.channels.renew(&map.servers[&next], deadline.began);
                    }
                    Some(next)
                };
                if !must_pay && let Some(server) = attempts.next(now, choose) {
                    paid_for = std::mem::take(&mut has_paid).then_some(server);
                    if (kind.is_change() && attempts.sent() > 1) || copies.len() > 1 {
                        attempts.hurry(now + hedge_delay / (1 << pings.len().min(MAX_HALVINGS)));
                        pings.push(ping(server, map.servers[&server].clone()));
                    } else {
                        progress.sent(server);
                        copies.push(send_copy(server, map.servers[&server].clone()));
                    }
                }

                let wake = deadline.at.min(now + Deadline::TICK);
                let wake = if must_pay { wake } else { wake.min(attempts.next_at()) };
                let (server, status) = tokio::select! {
                    Some((server, reply)) = copies.next() => match reply {
                        Ok(reply) => {
                            if is_write {
                                let is_busy = lock(&process.router).is_busy(server, Instant::now());
                                process.budget.earn(is_busy || paid_for == Some(server));
                            }
                            return Ok((server, reply));
                        }
                        Err(status) => (server, status),
                    },
                    Some((server, answer)) = pings.next() => match answer {
                        Ok(()) if copies.len() < MAX_COPIES && progress.wants_copy(Instant::now()) => {
                            attempts.heard_at(Instant::now());
                            progress.sent(server);
                            copies.push(send_copy(server, map.servers[&server].clone()));
                            continue;
                        }
                        Ok(()) => {
                            attempts.failed(server, Instant::now());
                            continue;
                        }
                        Err(status) => (server, status),
                    },
                    Some(()) = payment.next() => {
                        has_paid = true;
                        continue;
                    }
                    Some(()) = questions.next() => continue,
                    () = tokio::time::sleep_until(wake.into()) => continue,
                };
                let error = Error::from_status(&status);
                if error.is_none() {
                    strike(server);
                }
                route.failed(server, error.as_ref(), Instant::now());
                attempts.failed(server, Instant::now());
                let denials = progress.denials();
                progress.failed(server, &map.servers[&server], &status, Instant::now());
                if progress.denials() > denials {
                    attempts.hurry(Instant::now());
                }
            }
            Err(progress.conclude(attempts.sent(), deadline.timeout))
        })
    }

    /// Wraps a message in a request that names the graph and its history. The caller waits for as long as
    /// is `left`, and the server gives up after `patience`.
    fn addressed<Q>(&self, message: Q, left: Duration, patience: Duration) -> Request<Q> {
        let mut request = Request::new(message);
        request.set_timeout(left);
        if let Ok(patience) = format!("{}m", patience.as_millis()).parse() {
            request.metadata_mut().insert(PATIENCE_HEADER, patience);
        }
        request.metadata_mut().insert(GRAPH_HEADER, self.schema.graph.0.into());
        let priority = MetadataValue::from_static(self.options.priority.name());
        request.metadata_mut().insert(PRIORITY_HEADER, priority);
        if let Ok(mark) = self.seen.mark().to_string().parse() {
            request.metadata_mut().insert(MARK_HEADER, mark);
        }
        request
    }
}

/// The time that a server gets for a copy that is sent when `left` remains of the `allowed` time.
fn server_time(kind: Kind, left: Duration, allowed: Duration) -> Duration {
    let least = match kind.is_change() {
        true => REPLY_TIME.min(allowed / REPLY_SHARE).min(left / 2),
        false => Duration::ZERO,
    };
    left - least.max(left / REPLY_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_copy_of_a_write_has_as_long_to_be_refused_as_the_first() {
        let (write, ms) = (Kind::Write { is_conditional: false }, Duration::from_millis);
        for left in [2000, 1300, 600].map(ms) {
            assert_eq!(left - server_time(write, left, ms(2000)), ms(200));
        }
        assert_eq!(server_time(write, ms(100), ms(2000)), ms(50));
        assert_eq!(server_time(Kind::Question, ms(600), ms(2000)), ms(540));
    }
}
