//! The gRPC calls: writes and pins, through any server that will take them.
//!
//! Every one of these calls is safe to repeat. So a server that fails is followed by another, and
//! one that stays silent is joined by another, until the first real answer or the deadline.

use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Dialer, Error, GRAPH_HEADER, ServerId};
use tokio::runtime::Runtime;
use tonic::{Request, Response, Status};

use crate::Client;
use crate::options::Deadline;
use crate::process::lock;
use crate::route::Route;

/// The most servers that hold one call at a time.
const MAX_COPIES: usize = 5;
/// The pause after a failure doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(400));
/// A server is told a deadline earlier by this share, so that its reason arrives before ours passes.
const REPLY_SHARE: u32 = 10;

/// One process's gRPC connections, made when first needed.
#[derive(Default)]
pub struct Control {
    channels: Mutex<HashMap<String, Channel>>,
    runtime: OnceLock<std::io::Result<Runtime>>,
}

/// How long a server may be silent before another is sent the same call.
#[derive(Clone, Copy)]
pub struct Hedging(Duration);

impl Hedging {
    pub fn for_bytes(bytes: usize) -> Self {
        Self(Duration::from_millis(700) + Duration::from_millis(100) * (bytes >> 20) as u32)
    }

    pub fn at_least(self, silence: Duration) -> Self {
        Self(self.0.max(silence))
    }
}

/// A call that got no answer, or an error.
pub struct Failed {
    pub error: Error,
    /// Some copy of the call may have had its effect.
    pub in_doubt: bool,
}

impl Control {
    fn runtime(&self) -> Result<&Runtime, Error> {
        let runtime = self.runtime.get_or_init(|| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(1).thread_name("shoal-client").enable_all().build()
        });
        runtime.as_ref().map_err(|error| Error::unavailable(format!("no thread started: {error}")))
    }

    fn graph(&self, dialer: &Dialer, address: &str) -> Result<GraphClient<Channel>, Error> {
        let mut channels = lock(&self.channels);
        if !channels.contains_key(address) {
            channels.insert(address.to_owned(), dialer.channel(address)?);
        }
        Ok(GraphClient::new(channels[address].clone()).max_encoding_message_size(MAX_MESSAGE_BYTES))
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        // Waiting for the runtime's thread is not allowed inside another runtime.
        if let Some(Ok(runtime)) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl Client {
    /// A small call whose outcome, if unknown, is as good as a failure.
    pub(crate) fn ask<Q: Clone, R>(
        &self,
        deadline: Deadline,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<R, Error> {
        let hedging = Hedging(Hedging::for_bytes(0).0.min(deadline.left() / 4));
        let reply = self.call(deadline, hedging, None, request, send);
        reply.map(|(_, reply)| reply.into_inner()).map_err(|failed| failed.error)
    }

    /// Gives the reply, and who sent it. A write in the convoy names its `gateway`.
    pub(crate) fn call<Q: Clone, R>(
        &self,
        deadline: Deadline,
        Hedging(hedge_delay): Hedging,
        gateway: Option<ServerId>,
        request: Q,
        send: impl AsyncFn(GraphClient<Channel>, Request<Q>) -> Result<Response<R>, Status>,
    ) -> Result<(ServerId, Response<R>), Failed> {
        let process = self.cluster.process.get();
        let not_sent = |error| Failed { error, in_doubt: false };
        let runtime = process.control.runtime().map_err(not_sent)?;
        let map = self.cluster.map.load_full();
        let mut route = Route::new(&process, &map, gateway);
        let send_to = async |server: ServerId| {
            let mut request = Request::new(request.clone());
            request.set_timeout(deadline.left() - deadline.left() / REPLY_SHARE);
            request.metadata_mut().insert(GRAPH_HEADER, self.cluster.schema.graph.0.into());
            match process.control.graph(&self.cluster.dialer, &map.servers[&server]) {
                Ok(graph) => (server, send(graph, request).await),
                Err(error) => (server, Err(error.into())),
            }
        };
        runtime.block_on(async {
            let mut copies = FuturesUnordered::new();
            let mut holders: Vec<ServerId> = Vec::new();
            let (mut failures, allowed) = (Failures::default(), deadline.left());
            let (mut next_copy, mut pause) = (Instant::now(), PAUSES.0);
            while !deadline.passed() {
                deadline.check_interrupted().map_err(not_sent)?;
                let now = Instant::now();
                if route.is_left_behind() || now >= next_copy {
                    holders.iter().for_each(|&slow| lock(&process.health).strike(slow, now));
                    // A copy sent with no time to be answered could only add doubt.
                    let useful = !failures.any() || deadline.left() > allowed / 4;
                    if holders.len() < MAX_COPIES
                        && useful
                        && let Some(server) = route.next(&holders, now)
                    {
                        holders.push(server);
                        copies.push(send_to(server));
                    } else if holders.is_empty() {
                        break;
                    }
                    next_copy = now + hedge_delay;
                }
                let wake = next_copy.min(deadline.at).min(now + Deadline::TICK);
                let (server, status) = tokio::select! {
                    Some((server, reply)) = copies.next() => match reply {
                        Ok(reply) => return Ok((server, reply)),
                        Err(status) => (server, status),
                    },
                    () = tokio::time::sleep_until(wake.into()) => continue,
                };
                holders.retain(|&holder| holder != server);
                if Error::from_status(&status).is_none() {
                    lock(&process.health).strike(server, now);
                }
                if !failures.note(&map.servers[&server], &status) {
                    break;
                }
                next_copy = next_copy.min(Instant::now() + pause);
                pause = (2 * pause).min(PAUSES.1);
            }
            Err(failures.conclude(!holders.is_empty(), deadline))
        })
    }
}

/// What the copies of a call have come to so far.
#[derive(Default)]
struct Failures {
    /// The most telling error that a server sent.
    refusal: Option<Error>,
    /// The last failure on the way to or from a server.
    transport: Option<String>,
    in_doubt: bool,
}

impl Failures {
    fn any(&self) -> bool {
        self.refusal.is_some() || self.transport.is_some()
    }

    /// Says whether another try could go better.
    fn note(&mut self, address: &str, status: &Status) -> bool {
        match Error::from_status(status) {
            None => {
                self.in_doubt |= !never_connected(status);
                self.transport = Some(format!("{address}: {}", status.message()));
            }
            Some(Error::WriteInDoubt { cause, .. }) => {
                self.in_doubt = true;
                self.transport = Some(format!("{address}: {cause}"));
            }
            Some(Error::Unavailable { partitions, .. })
                if partitions.is_empty() && self.refusal.is_some() => {}
            Some(error @ Error::Unavailable { .. }) => self.refusal = Some(error),
            Some(error) => {
                self.refusal = Some(error);
                return false;
            }
        }
        true
    }

    fn conclude(self, unanswered: bool, deadline: Deadline) -> Failed {
        let error = self.refusal.unwrap_or_else(|| {
            let last = self.transport.map(|last| format!(" ({last})")).unwrap_or_default();
            Error::unavailable(format!(
                "no server answered within {:?}{last}: run `shoal status` to see why",
                deadline.timeout
            ))
        });
        Failed { error, in_doubt: self.in_doubt || unanswered }
    }
}

fn never_connected(status: &Status) -> bool {
    std::iter::successors(std::error::Error::source(status), |error| error.source())
        .any(|error| error.is::<tonic::ConnectError>())
}
