//! An operator's calls: the cluster's status, and changes to its roster.
//!
//! They need only one server that answers, even if the cluster has no graph. Each is safe to repeat, so
//! servers are asked one after another, without waiting long for any, until one gives a good answer.
//! If a change gets none, and some server may have passed it on to the catalog, the error is
//! [`Error::ChangeInDoubt`].

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::select_ok;
use shoal_protocol::hedging::Hedged;
use shoal_protocol::history::AFTER_A_RESTORE_IN_DOUBT;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
pub use shoal_protocol::proto::PlanRestoreReply as RestorePlan;
use shoal_protocol::proto::admin_client::AdminClient;
use shoal_protocol::proto::change_request::Change;
use shoal_protocol::proto::{
    ChangeRequest, Conditions, DropRequest, PlanRestoreRequest, RestoreRequest, StatusRequest,
    SwapRequest, UpgradeRequest,
};
pub use shoal_protocol::status::*;
use shoal_protocol::version::Versions;
use shoal_protocol::{Channel, Dialer, Error, ServerId, majority};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{Request, Response, Status};

use crate::channels::Channels;
use crate::progress::{Failed, never_connected};

const TIMEOUT: Duration = Duration::from_secs(10);
/// To plan a restore, the servers read their logs and all their stored parts.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(600);
const NEXT_SERVER_AFTER: Duration = Duration::from_millis(500);
/// A longer list of addresses than can be asked in this time is first searched for a server that runs.
const SEARCH: Duration = Duration::from_secs(3);
/// After an answer that is not good enough, how long to wait for a better one from another server.
const SECOND_OPINION: Duration = Duration::from_millis(1500);
/// What to do about a change in doubt that does no harm if it is made twice.
const REPEAT: &str = "It is safe to run the command again";

/// A connection for an operator. Its calls block.
pub struct Admin {
    servers: Vec<(String, Channel)>,
    channels: Channels,
}

impl Admin {
    /// Prepares to call the cluster at these addresses, separated by commas. Nothing is sent yet.
    pub fn new(addresses: &str, dialer: &Dialer) -> Result<Self, Error> {
        let channels = Channels::default();
        let dial = |address: &str| {
            let _inside = channels.runtime(crate::Priority::Normal)?.enter();
            Ok((address.to_owned(), channels.channel(dialer, address)?))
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

    /// Deletes a graph and its files. Its clients get [`Error::OtherHistory`]. Without `force`, it is
    /// refused if the graph has a pin, or a write that no other graph is proved to have.
    pub fn drop_graph(&self, name: &str, force: bool) -> Result<(), Error> {
        let conditions = Some(self.conditions(&[name], force)?);
        let request = DropRequest { name: name.to_owned(), nonce: fastrand::u64(..), conditions };
        let ask = async |mut server: AdminClient<Channel>| {
            server.drop_graph(timed(request.clone())).await.map(drop)
        };
        self.make(ask, "Once the catalog has a majority, `shoal graphs` shows whether it is gone")
    }

    /// Exchanges the names of two graphs in one step. Clients stay with the graph that they have. Without
    /// `force`, it is refused if the first has a pin, or a write that the second is not proved to have.
    pub fn swap_graphs(&self, first: &str, second: &str, force: bool) -> Result<(), Error> {
        let conditions = self.conditions(&[first, second], force)?;
        let history = conditions.histories.get(second).map_or("of the other", String::as_str);
        let advice = format!(
            "A second swap would undo the first, and a drop might delete the wrong graph. Wait until the \
             catalog has a majority, and run `shoal graphs`: they were swapped if {first} has the history \
             {history}"
        );
        let (first, second, conditions) = (first.to_owned(), second.to_owned(), Some(conditions));
        let request = SwapRequest { first, second, nonce: fastrand::u64(..), conditions };
        let ask = async |mut server: AdminClient<Channel>| {
            server.swap_graphs(timed(request.clone())).await.map(drop)
        };
        self.make(ask, &advice)
    }

    /// Binds a swap or a drop to the graphs that have these names now.
    fn conditions(&self, names: &[&str], force: bool) -> Result<Conditions, Error> {
        let ClusterStatus { graphs: mut meant, format_version, .. } = self.status()?;
        if format_version.is_some_and(|it| it < Versions::own().oldest) {
            return Err(Error::InvalidArgument(Versions::own().refuse_cluster()));
        }
        meant.retain(|graph| names.contains(&graph.name.as_str()));
        let histories =
            meant.into_iter().filter_map(|graph| Some((graph.name, graph.history?))).collect();
        Ok(Conditions { histories, force })
    }

    /// Makes the cluster use the newest format version that every server supports.
    pub fn upgrade(&self) -> Result<(), Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            server.upgrade(timed(UpgradeRequest {})).await.map(drop)
        };
        self.make(ask, REPEAT)
    }

    /// Finds out what a restore would do. It changes nothing.
    /// `keep` names a server whose history is to go on, if there are several.
    pub fn plan_restore(&self, keep: Option<String>) -> Result<RestorePlan, Error> {
        let probe = async |mut server: AdminClient<Channel>| {
            let request = PlanRestoreRequest { probe: true, ..Default::default() };
            server.plan_restore(timed(request)).await.map(|_| server)
        };
        let mut server = self.ask(probe, |_| true)?;
        let addresses = self.servers.iter().map(|(address, _)| address.clone()).collect();
        let plan = server.plan_restore(PlanRestoreRequest { addresses, probe: false, keep });
        self.await_restore(plan, |cause| Error::unavailable(format!("no plan was made: {cause}")))
    }

    /// Restores the cluster, which starts a new history, and returns what was done. The servers may
    /// then take some seconds to start again.
    ///
    /// Unlike the other calls it is sent only once. A second restore would tell where the first one's
    /// history had got to, and not where it began.
    pub fn restore(
        plan: &RestorePlan,
        keep: Option<String>,
        dialer: &Dialer,
    ) -> Result<RestorePlan, Error> {
        let admin = Self::new(&plan.server, dialer)?;
        let mut server = admin.client(0);
        let addresses = [&plan.answering[..], &plan.silent].concat();
        let restore = server.restore(RestoreRequest { addresses, keep });
        let in_doubt = |cause: &str| Error::change_in_doubt(cause, AFTER_A_RESTORE_IN_DOUBT);
        let reply = admin.await_restore(restore, in_doubt)?;
        Ok(reply.done.unwrap_or_else(|| plan.clone()))
    }

    fn await_restore<T>(
        &self,
        call: impl Future<Output = Result<Response<T>, Status>>,
        unanswered: impl Fn(&str) -> Error,
    ) -> Result<T, Error> {
        match self
            .channels
            .runtime(crate::Priority::Normal)?
            .block_on(async { timeout(RESTORE_TIMEOUT, call).await })
        {
            Ok(Ok(reply)) => Ok(reply.into_inner()),
            Ok(Err(status)) => {
                Err(Error::from_status(&status).unwrap_or_else(|| unanswered(status.message())))
            }
            Err(_) => Err(unanswered("the server is silent")),
        }
    }

    fn change(&self, change: &Change) -> Result<ServerId, Error> {
        let ask = async |mut server: AdminClient<Channel>| {
            let reply =
                server.change(timed(ChangeRequest { change: Some(change.clone()) })).await?;
            Ok(ServerId(reply.into_inner().server))
        };
        self.make(ask, REPEAT)
    }

    /// Makes a change. `advice` says what to do if its outcome is not known.
    fn make<T>(
        &self,
        ask: impl AsyncFn(AdminClient<Channel>) -> Result<T, Status>,
        advice: &str,
    ) -> Result<T, Error> {
        self.call(ask, |_| true).map_err(|Failed { error, in_doubt }| match in_doubt {
            true => Error::change_in_doubt(error.to_string(), advice),
            false => error,
        })
    }

    /// Asks a question, which changes nothing.
    fn ask<T>(
        &self,
        ask: impl AsyncFn(AdminClient<Channel>) -> Result<T, Status>,
        good: fn(&T) -> bool,
    ) -> Result<T, Error> {
        self.call(ask, good).map_err(|failed| failed.error)
    }

    fn client(&self, at: usize) -> AdminClient<Channel> {
        AdminClient::new(self.servers[at].1.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    /// The order in which to ask the servers. In a long list, that begins with one that answers a ping. The rest are
    /// shuffled, since neighbors in the list tend to fail together.
    async fn order(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.servers.len());
        let spacing = SEARCH / order.len() as u32;
        if spacing >= NEXT_SERVER_AFTER {
            return order;
        }
        fastrand::shuffle(&mut order[1..]);
        let ping = async |(place, at): (usize, usize)| {
            sleep(spacing * place as u32).await;
            self.servers[at].1.clone().ping().await.map(|()| place)
        };
        let pings = order.clone().into_iter().enumerate().map(|it| Box::pin(ping(it)));
        if let Ok(Ok((place, _))) = timeout(SEARCH + NEXT_SERVER_AFTER, select_ok(pings)).await {
            order.rotate_left(place);
        }
        order
    }

    /// Asks the servers in turn. Returns the first good answer, or else the first answer, or else the
    /// most informative error.
    fn call<T>(
        &self,
        ask: impl AsyncFn(AdminClient<Channel>) -> Result<T, Status>,
        good: fn(&T) -> bool,
    ) -> Result<T, Failed> {
        let certain = |error| Failed { error, in_doubt: false };
        self.channels.runtime(crate::Priority::Normal).map_err(certain)?.block_on(async {
            let mut deadline = Instant::now() + TIMEOUT;
            // The calls that were begun, apart from those that are known to have done nothing.
            let open = Cell::new(0);
            let call = async |at: usize| {
                open.set(open.get() + 1);
                let reply = ask(self.client(at)).await;
                open.set(open.get() - usize::from(reply.as_ref().is_err_and(did_nothing)));
                (at, reply)
            };
            let order = self.order().await;
            let ask_each = || order.iter().copied().map(&call);
            let mut calls = Hedged::new(ask_each(), NEXT_SERVER_AFTER, TIMEOUT);
            // Each server is asked once, and once more if one hangs up, as it does when it restarts.
            let mut second_turn = Some(ask_each());
            let (mut answer, mut refusal) = (None, None);
            let (mut cause, mut denials) = ("all are silent".to_owned(), BTreeSet::new());
            while let Ok(Some((at, reply))) = timeout_at(deadline, calls.next()).await {
                calls.failed();
                let address = &self.servers[at].0;
                match reply.map_err(|status| (Error::from_status(&status), status)) {
                    Ok(reply) if good(&reply) => return Ok(reply),
                    Ok(reply) => {
                        answer.get_or_insert(reply);
                        deadline = deadline.min(Instant::now() + SECOND_OPINION);
                    }
                    Err((
                        Some(error @ (Error::Unavailable { .. } | Error::ChangeInDoubt(_))),
                        _,
                    )) => refusal = Some(error),
                    // One server's list of tokens may be out of date.
                    Err((Some(error @ Error::Unauthorized(_)), _)) => {
                        denials.insert(at);
                        if denials.len() >= majority(self.servers.len()) {
                            return Err(certain(error));
                        }
                        refusal.get_or_insert(error);
                    }
                    Err((Some(error), _)) => return Err(certain(error)),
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
            answer.ok_or_else(|| Failed {
                error: refusal.unwrap_or_else(silence),
                in_doubt: open.get() > 0,
            })
        })
    }
}

/// Whether a call that failed in this way certainly had no effect.
fn did_nothing(status: &Status) -> bool {
    match Error::from_status(status) {
        Some(Error::ChangeInDoubt(_)) => false,
        Some(_) => true,
        None => never_connected(status),
    }
}

fn timed<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.set_timeout(TIMEOUT / 2);
    request
}
