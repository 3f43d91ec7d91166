//! Calls to other servers about the catalog. Each carries this cluster's identity, and this server's
//! [past](super::past).

use std::collections::{BTreeSet, HashMap};
use std::error::Error;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use shoal_catalog::{ClusterId, Cursors};
use shoal_protocol::proto::Envelope;
use shoal_protocol::proto::catalog_client::CatalogClient;
use shoal_protocol::version::{Level, Versions};
use shoal_protocol::{Channel, Dialer, Resends};
use shoal_wire::Wire;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tonic::Status;

use super::past::{Known, Past};
use super::wire::{self, Claim, Feed, Greeting, Request};
use crate::folder::ClusterIdentity;

const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection that has begun no call for this long is closed, once its calls have ended. Otherwise each
/// status, and each outage, would leave more of them behind.
const IDLE: Duration = Duration::from_secs(20);
/// How many of the servers that have claimed this one are remembered.
const MAX_CLAIMANTS: usize = 16;

/// This server's connections to others for calls about the catalog. Graph data travels on separate
/// ones. Clones share them.
#[derive(Clone)]
pub(crate) struct Peers {
    dialer: Dialer,
    /// This server's address.
    own: Arc<str>,
    /// The `--cluster-name`, which is empty if none was given.
    name: String,
    /// The format version that the cluster is known to use, or zero.
    version_in_use: Arc<AtomicU8>,
    level_in_use: Arc<AtomicU8>,
    charter: Arc<OnceLock<ClusterIdentity>>,
    /// The cluster that this server must leave its own for.
    successor: watch::Sender<Option<ClusterIdentity>>,
    known: Known,
    /// The address of a server that seems to be in another history of this cluster.
    news: watch::Sender<Option<String>>,
    /// Servers of this cluster that have claimed this one. With an empty folder, it may know no others.
    claimants: Arc<Mutex<BTreeSet<String>>>,
    channels: Arc<Mutex<Channels>>,
}

#[derive(Default)]
struct Channels {
    /// Those that have been used in this period of [`IDLE`], and those used only in the one before.
    recent: HashMap<String, Channel>,
    older: HashMap<String, Channel>,
    period_began: Option<Instant>,
}

/// Why a call brought no answer.
#[derive(Debug, thiserror::Error)]
#[error("{address}: {cause}")]
pub(crate) struct Unanswered {
    address: String,
    cause: String,
    /// False only if the request surely never left.
    pub maybe_sent: bool,
    /// Whether the call was refused because the two servers differ in their cluster or their format
    /// versions.
    is_refusal: bool,
}

/// What [`Peers::contact`] has found.
#[derive(PartialEq)]
pub enum Contact {
    Answers,
    /// It runs, and gave this reason why it does not work with this server.
    Refuses(String),
    Silent,
}

impl Peers {
    pub fn new(dialer: Dialer, own: &str, name: String) -> Self {
        let (version_in_use, charter, successor, news, claimants, channels) = Default::default();
        let (own, known) = (own.into(), Known::default());
        Self {
            dialer,
            own,
            name,
            version_in_use,
            level_in_use: Arc::default(),
            charter,
            successor,
            known,
            news,
            claimants,
            channels,
        }
    }

    /// A copy that uses separate connections to the same peers, and counts what those send again.
    pub fn apart(&self, resends: Resends) -> Self {
        Self {
            channels: Arc::default(),
            dialer: self.dialer.clone().counting(resends),
            ..self.clone()
        }
    }

    /// The identity of this server's cluster, once the server knows it.
    pub fn charter(&self) -> Option<&ClusterIdentity> {
        self.charter.get()
    }

    /// How far this server knows its history.
    pub fn known(&self) -> &Known {
        &self.known
    }

    /// Records which cluster this server belongs to, unless that is known already.
    pub fn adopt(&self, charter: ClusterIdentity) -> &ClusterIdentity {
        self.charter.get_or_init(|| charter)
    }

    /// Asks a server which cluster it belongs to, and whether it has started. `None` if it does not
    /// answer in a second.
    pub async fn greet(&self, address: &str) -> Option<Greeting> {
        self.greet_with(Bytes::new(), address).await
    }

    /// Finds out whether a server runs at `address`, and can work with this one.
    pub async fn contact(&self, address: &str) -> Contact {
        match timeout(GREETING_TIMEOUT, self.ask_anyone::<Greeting>(address, &Request::Hello)).await
        {
            Ok(Ok(_)) => Contact::Answers,
            Ok(Err(error)) if error.is_refusal => Contact::Refuses(error.to_string()),
            _ => Contact::Silent,
        }
    }

    /// As [`Peers::greet`], and tells the server that it is on this cluster's roster. The answer of a
    /// server that is in this cluster may lack the founders.
    pub async fn claim(&self, address: &str) -> Option<Greeting> {
        let Some(own) = self.charter() else { return self.greet(address).await };
        let claim = |charter, is_brief| {
            let (from, to) = (self.own.to_string(), address.to_owned());
            self.greet_with(wire::encode(&Some(Claim { from, to, charter, is_brief })), address)
        };
        let greeting = claim(own.without_founders(), true).await?;
        match greeting.charter.as_ref().is_some_and(|theirs| theirs.cluster == own.cluster) {
            true => Some(greeting),
            false => claim(own.clone(), false).await,
        }
    }

    /// The claim that came with a request, unless its sender has another `--cluster-name`.
    pub fn claim_in(&self, envelope: &Envelope) -> std::io::Result<Option<Claim>> {
        Ok(wire::decode::<Option<_>>(&envelope.claim)?.filter(|_| envelope.name == self.name))
    }

    /// Remembers a server of this cluster that has claimed this one.
    pub fn note_claimant(&self, address: String) {
        let mut claimants = self.claimants.lock();
        if claimants.len() >= MAX_CLAIMANTS && !claimants.contains(&address) {
            claimants.pop_first();
        }
        claimants.insert(address);
    }

    pub fn claimants(&self) -> BTreeSet<String> {
        self.claimants.lock().clone()
    }

    async fn greet_with(&self, claim: Bytes, address: &str) -> Option<Greeting> {
        let hello = Envelope { claim, ..self.seal_for_anyone(&Request::Hello) };
        let greeting = timeout(GREETING_TIMEOUT, self.call::<Greeting>(address, hello, true));
        let greeting = greeting.await.ok()?.inspect_err(|error| {
            if error.is_refusal {
                tracing::warn!("{error}");
            }
        });
        let greeting = greeting.ok()?;
        if let (Some(theirs), Some(own)) = (&greeting.charter, self.charter())
            && theirs.cluster != own.cluster
            && theirs.has_the_origin_of(own)
        {
            self.hear_of_another_history(address);
        }
        Some(greeting)
    }

    /// Notes that the server at `address` may be in another history of this cluster.
    pub fn hear_of_another_history(&self, address: &str) {
        self.news.send_replace(Some(address.to_owned()));
    }

    /// Passes on the outcome of a call to `address`, and notes if it shows another history.
    pub(super) fn note_refusal<T>(
        &self,
        address: &str,
        outcome: Result<T, Status>,
    ) -> Result<T, Status> {
        if outcome.as_ref().is_err_and(|status| status.code() == tonic::Code::Aborted) {
            self.hear_of_another_history(address);
        }
        outcome
    }

    /// Waits for what [`Peers::hear_of_another_history`] notes, and takes it.
    pub async fn news_of_another_history(&self) -> String {
        loop {
            drop(self.news.subscribe().wait_for(Option::is_some).await);
            if let Some(news) = self.news.send_replace(None) {
                return news;
            }
        }
    }

    /// Has this server leave its cluster for another: see [`Peers::successor`].
    pub fn leave_for(&self, charter: ClusterIdentity) {
        self.successor.send_replace(Some(charter));
    }

    /// Waits until this server must leave its cluster for another, and returns the identity of that
    /// one. Either its cluster was restored, or it was founded by mistake (see `claims`).
    pub async fn successor(&self) -> ClusterIdentity {
        let mut successors = self.successor.subscribe();
        let successor = successors.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        successor.expect("the sender is part of `self`")
    }

    /// Makes one call, with no timeout of its own. `T` must be the type of answer that is documented
    /// for this [`Request`].
    pub async fn ask<T: Wire>(&self, address: &str, request: &Request) -> Result<T, Unanswered> {
        self.call(address, self.seal(wire::encode(request)), false).await
    }

    /// As [`Peers::ask`], but the other server may be of another cluster, or of another history.
    pub async fn ask_anyone<T: Wire>(
        &self,
        address: &str,
        request: &Request,
    ) -> Result<T, Unanswered> {
        self.call(address, self.seal_for_anyone(request), true).await
    }

    fn seal_for_anyone(&self, request: &Request) -> Envelope {
        Envelope { cluster: None, past: Bytes::new(), ..self.seal(wire::encode(request)) }
    }

    async fn call<T: Wire>(
        &self,
        address: &str,
        envelope: Envelope,
        greeting: bool,
    ) -> Result<T, Unanswered> {
        let answer = async {
            let reply = self.client(address)?.ask(envelope).await?.into_inner();
            Ok(wire::decode(&self.unseal(reply, greeting)?)?)
        };
        self.note_refusal(address, answer.await).map_err(|status| {
            let mut causes = std::iter::successors(status.source(), |&cause| cause.source());
            let maybe_sent = !causes.any(|cause| cause.is::<tonic::ConnectError>());
            Unanswered {
                address: address.to_owned(),
                cause: status.message().to_owned(),
                maybe_sent,
                is_refusal: status.code() == tonic::Code::FailedPrecondition,
            }
        })
    }

    /// Opens the stream of updates for a mirror. The stream ends at the first error.
    pub async fn feed(
        &self,
        address: &str,
        cursor: Cursors,
    ) -> Result<BoxStream<'static, Feed>, Status> {
        let (peers, envelope) = (self.clone(), self.seal(wire::encode(&cursor)));
        let messages = self.note_refusal(address, self.client(address)?.feed(envelope).await)?;
        let (messages, address) = (messages.into_inner(), address.to_owned());
        let open = move |message: Result<Envelope, Status>| {
            let body = peers.note_refusal(&address, peers.unseal(message.ok()?, false));
            wire::decode(&body.ok()?).ok()
        };
        Ok(messages.scan((), move |(), message| ready(open(message))).boxed())
    }

    /// From now on, talks only to servers that support this format version and this level, which the cluster uses, or
    /// later ones.
    pub fn require_version(&self, (version, level): (u8, Level)) {
        self.level_in_use.fetch_max(level.0, Ordering::Relaxed);
        self.version_in_use.fetch_max(version, Ordering::Relaxed);
    }

    fn versions(&self) -> Versions {
        let own = Versions::own();
        Versions { oldest: own.oldest.max(self.version_in_use.load(Ordering::Relaxed)), ..own }
    }

    pub fn seal(&self, body: Bytes) -> Envelope {
        let versions = self.versions();
        Envelope {
            oldest_version: versions.oldest.into(),
            newest_version: versions.newest.into(),
            cluster: self.charter().map(|charter| charter.cluster.0),
            body,
            name: self.name.clone(),
            past: self.known.encode(u64::MAX),
            claim: Bytes::new(),
            level: Level::own().0.into(),
        }
    }

    /// Takes a message out of its envelope, which says who sent it. It fails if the sender shares no
    /// format version with this server, or is from another cluster or history and the message is not a
    /// `greeting`.
    pub fn unseal(&self, envelope: Envelope, greeting: bool) -> Result<Bytes, Status> {
        let past = Past::of(&envelope);
        let Envelope { oldest_version, newest_version, cluster, body, name, level, .. } = envelope;
        let [oldest, newest] =
            [oldest_version, newest_version].map(|it| it.try_into().unwrap_or(u8::MAX));
        let (theirs, own) = (Versions { oldest, newest }, self.versions());
        if !theirs.overlaps(own) {
            let message =
                format!("a server with {theirs} met one that needs {own}; upgrade the older one");
            return Err(Status::failed_precondition(message));
        }
        let (theirs, own) =
            (Level::from_proto(level), Level(self.level_in_use.load(Ordering::Relaxed)));
        if theirs < own {
            let message =
                format!("a server with {theirs} met one that needs {own}; upgrade the older one");
            return Err(Status::failed_precondition(message));
        }
        match (cluster.map(ClusterId), self.charter()) {
            (Some(theirs), Some(own)) if theirs != own.cluster && !greeting => {
                Err(Status::failed_precondition(format!(
                    "a server of cluster {theirs} met one of cluster {}; check their lists and data folders",
                    own.cluster
                )))
            }
            (_, None) if !self.name.is_empty() && name != self.name => {
                Err(Status::failed_precondition(format!(
                    "a server of the cluster named {name:?} met a new one of {:?}",
                    self.name
                )))
            }
            _ if greeting => Ok(body),
            _ => self.known.check(&past?).map(|()| body),
        }
    }

    pub(super) fn client(&self, address: &str) -> Result<CatalogClient<Channel>, Status> {
        let mut channels = self.channels.lock();
        let Channels { recent, older, period_began } = &mut *channels;
        if period_began.is_none_or(|began| began.elapsed() >= IDLE) {
            (*older, *period_began) = (std::mem::take(recent), Some(Instant::now()));
        }
        if !recent.contains_key(address) {
            let channel = older.remove(address).map_or_else(|| self.dialer.channel(address), Ok)?;
            recent.insert(address.to_owned(), channel);
        }
        Ok(CatalogClient::new(recent[address].clone()).max_decoding_message_size(wire::MAX_BYTES))
    }
}
