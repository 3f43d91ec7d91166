//! The calls that any server can answer: survey, begin and commit.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_partition::Progress;
use shoal_protocol::limits::MAX_IMPORTED_BOOKMARKS;
use shoal_protocol::proto::import_client::ImportClient;
use shoal_protocol::proto::{
    BeginImportRequest, CommitImportRequest, ImportTargets, SetBookmarksRequest, SurveyReply,
    SurveyRequest,
};
use shoal_protocol::status::ClockStatus;
use shoal_protocol::{Channel, majority};
use shoal_types::{GraphId, PartitionId};
use tokio::runtime::Runtime;
use tonic::{Response, Status};

use crate::{Bookmarks, Error, Options, Partitions};

/// The timeout of a call. It is longer than a server takes to give up on the catalog or on a peer,
/// so that its error arrives.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Calls a cluster through whichever of its servers answers.
pub(crate) struct Cluster<'a> {
    pub options: &'a Options,
    pub progress: &'a dyn Progress,
    /// The addresses that the user gave, with the one that answered most recently first.
    addresses: Mutex<Vec<String>>,
    channels: Mutex<HashMap<String, Channel>>,
    pub runtime: Runtime,
}

/// Where an import's partitions go, and which have arrived.
pub(crate) struct Placement {
    pub graph: GraphId,
    pub committed: bool,
    pub partitions: Vec<ImportTargets>,
}

impl Placement {
    /// Whether any partition is now assigned to different servers than in `before`.
    pub fn has_moved_since(&self, before: &Self) -> bool {
        let mut pairs = self.partitions.iter().zip(&before.partitions);
        pairs.any(|(now, before)| now.addresses != before.addresses)
    }

    /// The partitions that too few replicas have received. `enough` turns a partition's number of
    /// replicas into the number that must have it.
    pub fn lacking(&self, enough: impl Fn(usize) -> usize) -> Vec<PartitionId> {
        let lacks = |targets: &ImportTargets| {
            targets.installed.iter().filter(|&&has| has).count() < enough(targets.addresses.len())
        };
        let numbered = (0..).map(PartitionId).zip(&self.partitions);
        numbered.filter(|(_, targets)| lacks(targets)).map(|(partition, _)| partition).collect()
    }
}

impl<'a> Cluster<'a> {
    pub fn new(
        addresses: &str,
        options: &'a Options,
        progress: &'a dyn Progress,
    ) -> Result<Self, Error> {
        let addresses = addresses.split(',').map(|address| address.trim().to_owned()).collect();
        let runtime = Runtime::new()
            .map_err(|cause| Error::Unavailable(format!("cannot start threads: {cause}")))?;
        let (addresses, channels) = (Mutex::new(addresses), Mutex::default());
        Ok(Self { options, progress, addresses, channels, runtime })
    }

    /// Must be called within the runtime.
    pub fn client(&self, address: &str) -> Result<ImportClient<Channel>, Error> {
        let mut channels = self.channels.lock();
        if !channels.contains_key(address) {
            let channel = self.options.dialer.bulk_channel(address);
            let channel = channel.map_err(|error| Error::Refused(error.to_string()))?;
            channels.insert(address.to_owned(), channel);
        }
        Ok(ImportClient::new(channels[address].clone()))
    }

    pub fn survey(&self) -> Result<SurveyReply, Error> {
        let request = SurveyRequest { name: self.options.graph.clone() };
        self.ask_any(async |mut client| client.survey(request.clone()).await)
    }

    /// Begins the import, or resumes it if it was begun before. An unfinished import of other input
    /// under the same name is discarded.
    pub fn begin(&self, plan: &dyn Partitions) -> Result<Placement, Error> {
        let schema = plan.schema();
        let encoded = shoal_wire::encode(&schema);
        let partitions = (0..schema.partitions).map(PartitionId);
        let request = BeginImportRequest {
            name: self.options.graph.clone(),
            schema: encoded.into(),
            fingerprint: plan.fingerprint(),
            partition_bytes: partitions.map(|it| plan.bytes(it)).max().unwrap_or(0),
        };
        let reply = self.ask_any(async |mut client| client.begin(request.clone()).await)?;
        if reply.partitions.len() != schema.partitions as usize {
            let problem = "the cluster's placement does not match the import's partitions";
            return Err(Error::Refused(format!(
                "{problem}: use the version of shoal that it runs"
            )));
        }
        let graph = GraphId(reply.graph);
        Ok(Placement { graph, committed: reply.committed, partitions: reply.partitions })
    }

    /// Like [`Cluster::begin`], but fails if another import has replaced this one.
    pub fn look_again(&self, plan: &dyn Partitions) -> Result<Placement, Error> {
        if self.survey()?.fingerprint.is_some_and(|theirs| theirs != plan.fingerprint()) {
            return Err(Error::Refused(
                "an import of other data, or with other options, has replaced this one. Run one at \
                 a time, and give every share the same input and options"
                    .into(),
            ));
        }
        self.begin(plan)
    }

    /// Gives an uncommitted graph its bookmarks. Returns whether the cluster could take them.
    pub fn set_bookmarks(&self, graph: GraphId, bookmarks: &Bookmarks) -> Result<bool, Error> {
        for some in Vec::from_iter(bookmarks).chunks(MAX_IMPORTED_BOOKMARKS) {
            let bookmarks = some.iter().map(|&(name, to)| (name.clone(), to.clone().into()));
            let request =
                SetBookmarksRequest { graph: graph.0, bookmarks: bookmarks.collect(), clock: None };
            let reply =
                self.ask_any(async |mut client| client.set_bookmarks(request.clone()).await)?;
            if !reply.are_set {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives an uncommitted graph the feeds of the one that was exported.
    pub fn set_feeds(&self, graph: GraphId, feeds: &ClockStatus) -> Result<(), Error> {
        let clock = Some(shoal_wire::encode(feeds).into());
        let request = SetBookmarksRequest { graph: graph.0, clock, ..Default::default() };
        self.ask_any(async |mut client| client.set_bookmarks(request.clone()).await).map(drop)
    }

    pub fn commit(&self, graph: GraphId) -> Result<(), Error> {
        let request = CommitImportRequest { graph: graph.0 };
        self.ask_once(&async |mut client| client.commit(request).await).map(drop)
    }

    /// Tries the servers in turn until one answers or the importer's `patience` has passed.
    fn ask_any<T>(&self, call: impl Call<T>) -> Result<T, Error> {
        let (start, mut told) = (Instant::now(), false);
        loop {
            match self.ask_once(&call) {
                Err(Error::Unavailable(cause)) if start.elapsed() < self.options.patience => {
                    if !std::mem::replace(&mut told, true) {
                        self.progress.note(&format!("waiting for the cluster ({cause})"));
                    }
                    std::thread::sleep(RETRY_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }

    /// Tries each server at most once.
    fn ask_once<T>(&self, call: &impl Call<T>) -> Result<T, Error> {
        let mut addresses = self.addresses.lock();
        let (mut untried, mut denials) = (addresses.len(), 0);
        loop {
            let address = &addresses[0];
            let mut outcome = self.runtime.block_on(async {
                answer(address, CALL_TIMEOUT, call(self.client(address)?)).await
            });
            // One server's list of tokens may be out of date.
            if let Err(Error::Unauthorized(why)) = &outcome {
                denials += 1;
                if denials < majority(addresses.len()) {
                    outcome = Err(Error::Unavailable(format!("{address}: {why}")));
                }
            }
            untried -= 1;
            if untried == 0 || !matches!(outcome, Err(Error::Unavailable(_))) {
                return outcome;
            }
            addresses.rotate_left(1);
        }
    }
}

trait Call<T>: AsyncFn(ImportClient<Channel>) -> Result<Response<T>, Status> {}
impl<T, F: AsyncFn(ImportClient<Channel>) -> Result<Response<T>, Status>> Call<T> for F {}

/// Waits for the reply to a call, up to a timeout.
pub(crate) async fn answer<T>(
    address: &str,
    timeout: Duration,
    call: impl Future<Output = Result<Response<T>, Status>>,
) -> Result<T, Error> {
    let late = |_| Status::deadline_exceeded(format!("no answer in {} s", timeout.as_secs()));
    let reply = tokio::time::timeout(timeout, call).await.map_err(late).flatten();
    reply.map(Response::into_inner).map_err(|status| Error::of_call(address, &status))
}
