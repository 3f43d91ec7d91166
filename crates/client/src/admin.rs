//! An operator's calls: the cluster's status, and changes to its roster.
//!
//! They need only one server that answers, even if the cluster has no graph. Each is safe to repeat, so
//! servers are asked one after another, without waiting long for any, until one gives a good answer.

use std::time::Duration;

use shoal_protocol::hedging::Hedged;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
pub use shoal_protocol::proto::PlanRestoreReply as RestorePlan;
use shoal_protocol::proto::admin_client::AdminClient;
use shoal_protocol::proto::change_request::Change;
use shoal_protocol::proto::{
    ChangeRequest, DropRequest, PlanRestoreRequest, RestoreRequest, StatusRequest, SwapRequest,
    UpgradeRequest,
};
pub use shoal_protocol::status::*;
use shoal_protocol::{Channel, Dialer, Error, ServerId};
use tokio::time::{Instant, timeout_at};
use tonic::{Request, Status};

use crate::channels::Channels;
use crate::progress::never_connected;

const TIMEOUT: Duration = Duration::from_secs(10);
const NEXT_SERVER_AFTER: Duration = Duration::from_millis(500);
/// After an answer that is not good enough, how long to wait for a better one from another server.
const SECOND_OPINION: Duration = Duration::from_millis(1500);

/// A connection for an operator. Its calls block.
pub struct Admin {
    servers: Vec<(String, AdminClient<Channel>)>,
    channels: Channels,
}

impl Admin {
    /// Prepares to call the cluster at these addresses, separated by commas. Nothing is sent yet.
    pub fn new(addresses: &str, dialer: &Dialer) -> Result<Self, Error> {
        let channels = Channels::default();
        let dial = |address: &str| {
            let _inside = channels.runtime()?.enter();
            let client = AdminClient::new(channels.channel(dialer, address)?)
                .max_decoding_message_size(MAX_MESSAGE_BYTES);
            Ok((address.to_owned(), client))
        };
        let servers =
            addresses.split(',').map(str::trim).map(dial).collect::<Result<_, Error>>()?;
        Ok(Self { servers, channels })
    }

    /// The cluster's status, preferably from a server that can reach a majority of the catalog.
    pub fn status(&self) -> Result<ClusterStatus, Error> {
        self.status_of(None)
    }

    /// As [`Admin::status`], with the epoch, pins and partitions of this graph.
    pub fn status_of(&self, graph: Option<&str>) -> Result<ClusterStatus, Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            let request = StatusRequest { graph: graph.map(str::to_owned) };
            let json = server.status(timed(request)).await?.into_inner().json;
            serde_json::from_str(&json)
                .map_err(|error| Status::internal(format!("an unreadable status: {error}")))
        };
        self.ask(ask, |status: &ClusterStatus| status.catalog.majority)
    }

    /// Puts an address on the roster, or lets a drained or removed server serve again.
    pub fn add(&self, address: &str) -> Result<ServerId, Error> {
        self.change(&Change::Add(address.to_owned()))
    }

    /// Begins to move a server's replicas and catalog membership to other servers.
    pub fn drain(&self, server: ServerId) -> Result<(), Error> {
        self.change(&Change::Drain(server.0)).map(drop)
    }

    /// Begins to rebuild a silent server's replicas and catalog membership on other servers.
    pub fn replace(&self, server: ServerId) -> Result<(), Error> {
        self.change(&Change::Replace(server.0)).map(drop)
    }

    /// Takes a server that holds nothing off the roster. If it runs, it stops.
    pub fn remove(&self, server: ServerId) -> Result<(), Error> {
        self.change(&Change::Remove(server.0)).map(drop)
    }

    /// Deletes a graph and its files. Its clients get [`Error::OtherHistory`].
    pub fn drop_graph(&self, name: &str) -> Result<(), Error> {
        let request = DropRequest { name: name.to_owned(), nonce: fastrand::u64(..) };
        let ask = async |mut server: AdminClient<Channel>| {
            server.drop_graph(timed(request.clone())).await.map(drop)
        };
        self.ask(ask, |()| true)
    }

    /// Exchanges the names of two graphs in one step. Clients stay with the graph that they have.
    pub fn swap_graphs(&self, first: &str, second: &str) -> Result<(), Error> {
        let (first, second) = (first.to_owned(), second.to_owned());
        let request = SwapRequest { first, second, nonce: fastrand::u64(..) };
        let ask = async |mut server: AdminClient<Channel>| {
            server.swap_graphs(timed(request.clone())).await.map(drop)
        };
        self.ask(ask, |()| true)
    }

    /// Makes the cluster use the newest format version that every server supports.
    pub fn upgrade(&self) -> Result<(), Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            server.upgrade(timed(UpgradeRequest {})).await.map(drop)
        };
        self.ask(ask, |()| true)
    }

    /// Finds the server from which a restore should start. It changes nothing.
    pub fn plan_restore(&self) -> Result<RestorePlan, Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            Ok(server.plan_restore(timed(PlanRestoreRequest {})).await?.into_inner())
        };
        self.ask(ask, |_| true)
    }

    /// Restores the cluster as planned, which starts a new history. The servers may then take some
    /// seconds to start again.
    pub fn restore(plan: &RestorePlan, dialer: &Dialer) -> Result<(), Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            server.restore(timed(RestoreRequest { majority: plan.majority })).await.map(drop)
        };
        Self::new(&plan.server, dialer)?.ask(ask, |()| true)
    }

    fn change(&self, change: &Change) -> Result<ServerId, Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            let reply =
                server.change(timed(ChangeRequest { change: Some(change.clone()) })).await?;
            Ok(ServerId(reply.into_inner().server))
        };
        self.ask(ask, |_| true)
    }

    /// Asks the servers in turn. Returns the first good answer, or else the first answer, or else the
    /// most informative error.
    fn ask<T>(
        &self,
        ask: impl AsyncFn(AdminClient<Channel>) -> Result<T, Status>,
        good: fn(&T) -> bool,
    ) -> Result<T, Error> {
        self.channels.runtime()?.block_on(async {
            let call = async |at: usize| (at, ask(self.servers[at].1.clone()).await);
            let ask_each = || (0..self.servers.len()).map(&call);
            let mut calls = Hedged::new(ask_each(), NEXT_SERVER_AFTER, TIMEOUT);
            // Each server is asked once, and once more if one hangs up, as it does when it restarts.
            let mut second_turn = Some(ask_each());
            let (mut deadline, mut answer, mut refusal) = (Instant::now() + TIMEOUT, None, None);
            let mut cause = "all are silent".to_owned();
            while let Ok(Some((at, reply))) = timeout_at(deadline, calls.next()).await {
                calls.failed();
                let address = &self.servers[at].0;
                match reply.map_err(|status| (Error::from_status(&status), status)) {
                    Ok(reply) if good(&reply) => return Ok(reply),
                    Ok(reply) => {
                        answer.get_or_insert(reply);
                        deadline = deadline.min(Instant::now() + SECOND_OPINION);
                    }
                    Err((Some(error @ Error::Unavailable { .. }), _)) => refusal = Some(error),
                    Err((Some(error), _)) => return Err(error),
                    Err((None, status)) => {
                        cause = format!("{address}: {}", status.message());
                        if !never_connected(&status) {
                            calls.extend(second_turn.take().into_iter().flatten());
                        }
                    }
                }
            }
            let silence = || {
                Error::unavailable(format!(
                    "no server answers ({cause}); check the addresses, and that the servers run"
                ))
            };
            answer.ok_or_else(|| refusal.unwrap_or_else(silence))
        })
    }
}

fn timed<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.set_timeout(TIMEOUT / 2);
    request
}
