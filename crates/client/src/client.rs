//! The client, which remembers the newest epoch that it has seen so that its reads never go back.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shoal_protocol::{Error, ServerId};
use shoal_scheduler::Location;
use shoal_types::{Dtype, Epoch, Handle, PartitionId, Schema};

use crate::cluster::Cluster;
use crate::options::Deadline;
use crate::process::lock;
use crate::read::{Reader, Wanted, Workspaces};
use crate::{Batch, Call, HistoryId, Lag, Mark, Options, Rows, Sample, history};

/// How long a read may spend on making sure that a node is unknown.
const SECOND_LOOK: Duration = Duration::from_millis(500);

/// A connection to a cluster. Clones are the same client.
#[derive(Clone)]
pub struct Client {
    pub(crate) cluster: Arc<Cluster>,
    workspaces: Arc<Workspaces>,
    /// The newest epoch that this client has seen or written to.
    min_epoch: Arc<AtomicU64>,
    /// The type that rows are read in.
    dtype: Dtype,
}

impl Client {
    /// Connects through any one live server of a list such as `graph1:7400,graph2:7400`.
    pub fn connect(addresses: &str, options: Options) -> Result<Self, Error> {
        Self::connect_with(addresses, options, &Call::default())
    }

    /// [`Client::connect`], with a deadline of its own or a way to interrupt it.
    pub fn connect_with(addresses: &str, options: Options, call: &Call) -> Result<Self, Error> {
        let min_epoch = options.min_epoch.unwrap_or_default().max(Epoch::IMPORT);
        let deadline = Deadline::new(call, &options);
        let cluster = Arc::new(Cluster::connect(addresses, options, deadline)?);
        Ok(Self {
            dtype: cluster.schema.dtype,
            cluster,
            workspaces: Arc::default(),
            min_epoch: Arc::new(min_epoch.0.into()),
        })
    }

    /// A client that shares this one's connections, but keeps its own record of the newest epoch seen.
    /// That record starts from this client's.
    #[must_use]
    pub fn detached(&self) -> Self {
        Self { min_epoch: Arc::new(self.seen().0.into()), ..self.clone() }
    }

    /// The same client, reading its rows as `dtype`. So do its snapshots and loaders.
    ///
    /// The servers [convert](Dtype::convert) them, so narrower rows take less of the network and of the cache.
    #[must_use]
    pub fn with_dtype(&self, dtype: Dtype) -> Self {
        Self { dtype, ..self.clone() }
    }

    /// The type that this client reads its rows in.
    pub fn dtype(&self) -> Dtype {
        self.dtype
    }

    /// The shape of the graph.
    pub fn schema(&self) -> Schema {
        self.cluster.schema
    }

    /// The history that all of this client's epochs belong to.
    pub fn history(&self) -> HistoryId {
        self.mark().history
    }

    /// Fails unless `history` is this client's. Call it before using an epoch that was saved.
    pub fn check_history(&self, history: HistoryId) -> Result<(), Error> {
        history::check(history, self.history())
    }

    /// The newest epoch that this connection has seen, with what tells it from an epoch of the same
    /// number in another history. It is for another client's [`Options::mark`].
    pub fn mark(&self) -> Mark {
        self.cluster.seen.mark()
    }

    /// The servers in the roster, when this client last heard.
    pub fn servers(&self) -> Vec<ServerId> {
        self.cluster.map.load().servers.keys().copied().collect()
    }

    /// What this client was made with.
    pub fn options(&self) -> &Options {
        &self.cluster.options
    }

    /// The newest epoch that this client has seen or written to. No later read is older.
    pub fn seen(&self) -> Epoch {
        Epoch(self.min_epoch.load(Ordering::SeqCst))
    }

    /// Makes every later read at least as new as `epoch`.
    pub fn advance_to(&self, epoch: Epoch) {
        self.min_epoch.fetch_max(epoch.0, Ordering::SeqCst);
    }

    /// Samples a batch from the newest epoch.
    pub fn sample(&self, sample: &Sample, call: &Call) -> Result<Batch, Error> {
        self.read_newest(call, |reader, wanted| self.read_live(reader, sample, wanted))
    }

    /// Samples a batch and records its epoch as seen. It fails if the batch's lag is over `max_lag`.
    pub(crate) fn read_live(
        &self,
        reader: Reader,
        sample: &Sample,
        wanted: Wanted,
    ) -> Result<Batch, Error> {
        let batch = reader.sample(sample, wanted)?;
        self.hand_over(batch.epoch, batch.lag).map(|()| batch)
    }

    /// Fetches rows from the newest epoch. An id may be given more than once.
    pub fn features(&self, ids: &[i64], call: &Call) -> Result<Rows, Error> {
        let rows = self.read_newest(call, |reader, wanted| reader.features(ids, wanted))?;
        self.hand_over(rows.epoch, rows.lag).map(|()| rows)
    }

    /// The partition that owns each node.
    pub fn owner(&self, ids: &[i64], call: &Call) -> Result<Vec<PartitionId>, Error> {
        Ok(self.community(ids, call)?.into_iter().map(|(partition, _)| partition).collect())
    }

    /// The partition that owns each node, and the node's *community*, which is a closely connected
    /// group of nodes within that partition.
    pub fn community(&self, ids: &[i64], call: &Call) -> Result<Vec<(PartitionId, u32)>, Error> {
        let (epoch, nodes) =
            self.read_newest(call, |reader, wanted| reader.handles(ids, wanted))?;
        Ok(self.communities_of(epoch, nodes))
    }

    /// The partition and community of each node that a look-up found. Its `epoch` counts as seen.
    pub(crate) fn communities_of(
        &self,
        epoch: Epoch,
        nodes: Vec<Handle>,
    ) -> Vec<(PartitionId, u32)> {
        self.advance_to(epoch);
        let (schema, owners) = (self.schema(), self.schema().owners());
        nodes.into_iter().map(|node| (owners.of(node), schema.community_of(node))).collect()
    }

    /// The partitions that have a replica on this host, whose rows do not cross the network.
    pub fn local_partitions(&self) -> Vec<PartitionId> {
        let (map, process) = (self.cluster.map.load(), self.cluster.process.get());
        let health = lock(&process.health);
        let is_local = |&server: &ServerId| health.location(server) == Location::Local;
        let all = (0..self.schema().partitions).map(PartitionId);
        all.filter(|&partition| map.replicas(partition).iter().any(is_local)).collect()
    }

    /// Reads the newest epoch. A read may be a moment behind other clients' writes, which its `lag`
    /// reports. But an `UnknownNode` error has no lag, and callers treat it as final. So before
    /// returning one, this looks for the nodes in the catalog's newest epoch. If that cannot be
    /// done quickly, the first answer stands.
    pub(crate) fn read_newest<T>(
        &self,
        call: &Call,
        read: impl Fn(Reader, Wanted) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let deadline = self.deadline(call);
        let reader = |deadline| self.reader_until(deadline);
        let (ids, too_new) = match read(reader(deadline), Wanted::Newest(self.seen())) {
            Err(Error::UnknownNode { ids, too_new }) => (ids, too_new),
            outcome => return outcome,
        };
        let soon = deadline.within(SECOND_LOOK);
        let look = |newest| reader(soon).handles(&ids, Wanted::Newest(newest));
        match self.cluster.resolve(None, soon).and_then(look) {
            Ok((epoch, _)) => read(reader(deadline), Wanted::Newest(epoch.max(self.seen()))),
            Err(error @ (Error::UnknownNode { .. } | Error::Interrupted)) => Err(error),
            Err(_) => Err(Error::UnknownNode { ids, too_new }),
        }
    }

    pub(crate) fn deadline<'a>(&self, call: &Call<'a>) -> Deadline<'a> {
        Deadline::new(call, self.options())
    }

    pub(crate) fn reader<'a>(&'a self, call: &Call<'a>) -> Reader<'a> {
        self.reader_until(self.deadline(call))
    }

    pub(crate) fn reader_until<'a>(&'a self, deadline: Deadline<'a>) -> Reader<'a> {
        Reader::new(&self.cluster, &self.workspaces, self.dtype, deadline)
    }

    pub(crate) fn hand_over(&self, epoch: Epoch, lag: Lag) -> Result<(), Error> {
        let lag = lag.now();
        if let Some(max_lag) = self.options().max_lag.filter(|&max_lag| lag > max_lag) {
            return Err(Error::unavailable(format!(
                "epoch {epoch}, the newest that can be read, may lag the writes by {lag:.1?}, which \
                 is over max_lag ({max_lag:?}): run `shoal status` to see why"
            )));
        }
        self.advance_to(epoch);
        Ok(())
    }
}
