//! The client, which remembers the newest epoch that it has seen so that its reads never go back.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use shoal_protocol::{Error, ServerId};
use shoal_scheduler::Location;
use shoal_types::{Dtype, Epoch, GraphId, Handle, PartitionId, Schema, TableId};

use crate::cluster::Cluster;
use crate::focus::Focus;
use crate::freshness::Answer;
use crate::net::{Proof, discover};
use crate::options::Deadline;
use crate::process::lock;
use crate::read::{Reader, Wanted, Workspaces};
use crate::{
    Batch, Call, HistoryId, Mark, Names, Options, Rows, Sample, TypedBatch, TypedSample, history,
};

/// How long a read may spend on making sure that a node is unknown.
const SECOND_LOOK: Duration = Duration::from_millis(500);

/// A connection to a cluster. Clones are the same client.
#[derive(Clone)]
pub struct Client {
    pub(crate) cluster: Arc<Cluster>,
    workspaces: Arc<Workspaces>,
    /// The newest epoch that this client has seen or written to.
    min_epoch: Arc<AtomicU64>,
    pub(crate) focus: Focus,
    /// The table of string ids, once a gRPC message has needed it.
    pub(crate) names: Arc<OnceLock<Names>>,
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
            focus: Focus {
                schema: cluster.schema.clone(),
                table: None,
                dtype: None,
                announcer: None,
                memory_bytes: usize::MAX,
            },
            cluster,
            workspaces: Arc::default(),
            names: Arc::default(),
            min_epoch: Arc::new(min_epoch.0.into()),
        })
    }

    /// The id of the graph that has the name in `options`. It fails rather than guess.
    pub fn find_graph(addresses: &str, options: &Options, call: &Call) -> Result<GraphId, Error> {
        let (dialer, deadline) = (options.dialer()?, Deadline::new(call, options));
        let found =
            discover(addresses, options, &Default::default(), &dialer, Proof::Certain, deadline);
        Ok(found?.schema.graph)
    }

    /// A client that shares this one's connections, but keeps its own record of the newest epoch seen.
    /// That record starts from this client's.
    #[must_use]
    pub fn detached(&self) -> Self {
        Self { min_epoch: Arc::new(self.seen().0.into()), ..self.clone() }
    }

    /// The same client, reading its rows of floats as `dtype`. So do its snapshots and loaders.
    ///
    /// The servers [convert](Dtype::convert) them, so narrower rows take less of the network and of the cache.
    #[must_use]
    pub fn with_dtype(&self, dtype: Dtype) -> Self {
        Self { focus: Focus { dtype: Some(dtype), ..self.focus.clone() }, ..self.clone() }
    }

    /// The same client, for one reader that will [announce](Self::announce) its slices of time.
    #[must_use]
    pub fn announcing(&self) -> Self {
        let announcer = Some(Arc::new(crate::announcing::Announcer::new()));
        Self { focus: Focus { announcer, ..self.focus.clone() }, ..self.clone() }
    }

    /// If it is [announcing](Self::announcing), its reads from now on tell the servers of these cursors. Servers whose
    /// history does not fit in memory then keep those times, and load the next ahead. No batch changes.
    pub fn announce(&self, cursors: Vec<shoal_types::TimeCursor>) {
        if let Some(announcer) = &self.focus.announcer {
            announcer.announce(cursors);
        }
    }

    /// The same client, whose reads fail as [too large](Error::too_large) before they take about this much memory.
    /// A quarter of it is for the rows.
    #[must_use]
    pub fn with_memory(&self, memory_bytes: usize) -> Self {
        Self { focus: Focus { memory_bytes, ..self.focus.clone() }, ..self.clone() }
    }

    /// The same client, whose reads that name no table are about this one. Its [schema](Self::schema) is what
    /// [that table sees](Schema::only).
    ///
    /// Ids are those of the table's type. A group gives the rows, and a relation the degrees and the edges.
    pub fn table(&self, table: TableId) -> Result<Self, Error> {
        Ok(Self {
            focus: self.focus.on(table, &self.cluster.newest_schema.load())?,
            ..self.clone()
        })
    }

    /// The same client, whose results use memory that no other client's ever do. That memory can thus be
    /// registered with a GPU.
    ///
    /// With a size for a cache on a device, each [`TypedBatch`] has only the rows which that lacks, and an [`Assembly`](crate::Assembly) for each group.
    #[must_use]
    pub fn with_own_buffers(&self, device_cache_bytes: Option<usize>) -> Self {
        Self {
            workspaces: Arc::new(Workspaces::with_own_buffers(device_cache_bytes)),
            ..self.clone()
        }
    }

    /// The type that this client reads its rows in.
    pub fn dtype(&self) -> Dtype {
        self.focus.read_as(self.schema().dtype())
    }

    /// The shape of the graph when the client connected. [`Client::known_schema`] has later tables too.
    pub fn schema(&self) -> &Schema {
        &self.focus.schema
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

    /// Fails unless this is known to be the graph of the name that was asked for. A client that could
    /// reach only a few servers as it connected does not know that at first. Reads and writes make sure
    /// by themselves, so this is needed only before the [mark](Self::mark) is given to another client.
    pub fn confirm_name(&self, call: &Call) -> Result<(), Error> {
        self.cluster.confirm_name(self.deadline(call))
    }

    /// Whether the name that this client was given is still its graph's, which it is not after a swap.
    pub fn has_its_name(&self, call: &Call) -> Result<bool, Error> {
        let options = Options { mark: None, ..self.options().clone() };
        let (addresses, process) = (self.addresses().join(","), self.cluster.process.get());
        let (connections, dialer) = (&process.connections, &self.cluster.dialer);
        let deadline = self.deadline(call);
        let found = discover(&addresses, &options, connections, dialer, Proof::Certain, deadline)?;
        Ok(found.schema.graph == self.cluster.schema.graph)
    }

    /// The last erasure that an answer must heed if it is handed over now. It asks the servers if no read has lately.
    pub fn erasure_to_heed(&self, call: &Call) -> Result<Epoch, Error> {
        self.reader(call).last_erasure(Wanted::Newest(Epoch::IMPORT))
    }

    /// Goes on with the graph that was found, although its name [could not be confirmed](Self::confirm_name).
    /// It is for rescuing a graph whose catalog is lost for good. Returns whether the name was in doubt.
    pub fn accept_unconfirmed_name(&self) -> bool {
        self.cluster.settle_name()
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

    /// As [`Client::advance_to`], for an epoch that came from elsewhere. One that does not exist is refused, since
    /// every later read would wait for it.
    pub fn reach(&self, epoch: Epoch, call: &Call) -> Result<(), Error> {
        let deadline = self.deadline(call);
        let probe = |deadline| self.reader_until(deadline).probe(Wanted::Newest(epoch));
        if epoch > self.seen().max(self.mark().epoch)
            && probe(deadline.share(2).within(SECOND_LOOK)).is_err()
        {
            // Replicas may lag, so only the catalog can say that an epoch does not exist.
            if let Some(newest) =
                self.cluster.resolve(None, deadline.share(2)).ok().filter(|&it| it < epoch)
            {
                let problem = format!("min_epoch is {epoch}, and the newest epoch is {newest}");
                return Err(Error::InvalidArgument(problem));
            }
            probe(deadline)?;
        }
        self.advance_to(epoch);
        Ok(())
    }

    /// Samples a batch from the newest epoch.
    pub fn sample(&self, sample: &Sample, call: &Call) -> Result<Batch, Error> {
        self.sample_typed(&self.typed(sample)?, call).map(TypedBatch::plain)
    }

    /// As [`Client::sample`], but with a loader's timeout, which does not run while the batch is only queued.
    pub fn sample_patiently(&self, sample: &Sample, call: &Call) -> Result<Batch, Error> {
        let (sample, deadline) = (self.typed(sample)?, self.deadline(call).patient());
        let read = |reader: Reader, wanted| reader.sample(&sample, wanted);
        self.read_newest_until(deadline, read).map(TypedBatch::plain)
    }

    /// Samples a batch of any types and groups from the newest epoch.
    pub fn sample_typed(&self, sample: &TypedSample, call: &Call) -> Result<TypedBatch, Error> {
        self.read_newest(call, |reader, wanted| reader.sample(sample, wanted))
    }

    /// Says which seeds of a type the next few dozen batches will have. On a graph of many partitions they are
    /// then looked up together. It makes no call, and no result depends on it.
    pub fn expect_seeds(&self, nodes: TableId, ids: impl Iterator<Item = i64>) {
        // A read of an epoch before an addition could not look up the new type's.
        let is_type =
            self.cluster.schema.node_types.iter().any(|it| it.table == nodes && it.added.is_none());
        if is_type && self.cluster.is_wide() {
            lock(&self.cluster.process.get().known_seeds).expect(nodes, ids);
        }
    }

    /// The request for a graph without types, with this client's group.
    pub(crate) fn typed<'a>(&self, sample: &Sample<'a>) -> Result<TypedSample<'a>, Error> {
        let Sample { seeds, fanouts, seed, features, subgraphs } = *sample;
        let schema = self.cluster.newest_schema.load();
        let nodes = schema.type_named("").map_err(Error::InvalidArgument)?.table;
        Ok(TypedSample {
            seeds: vec![(nodes, seeds)],
            fanouts: vec![(schema.relation().table, fanouts)],
            seed,
            groups: Vec::from_iter(features.then(|| self.focus.group(&schema)).transpose()?),
            subgraphs,
            ..TypedSample::default()
        })
    }

    /// Fetches rows from the newest epoch. An id may be given more than once.
    pub fn features(&self, ids: &[i64], call: &Call) -> Result<Rows, Error> {
        self.read_newest(call, |reader, wanted| reader.features(ids, wanted))
    }

    /// The partition that owns each node.
    pub fn owner(&self, ids: &[i64], call: &Call) -> Result<Vec<PartitionId>, Error> {
        Ok(self.community(ids, call)?.into_iter().map(|(partition, _)| partition).collect())
    }

    /// The partition that owns each node, and the node's *community*, which is a closely connected
    /// group of nodes within that partition.
    pub fn community(&self, ids: &[i64], call: &Call) -> Result<Vec<(PartitionId, u32)>, Error> {
        let nodes = self.read_newest(call, |reader, wanted| reader.handles(ids, wanted))?;
        Ok(self.communities_of(nodes.value))
    }

    /// The partition and community of each node that a look-up found.
    pub(crate) fn communities_of(&self, nodes: Vec<Handle>) -> Vec<(PartitionId, u32)> {
        let (schema, owners) = (self.schema(), self.schema().owners());
        nodes.into_iter().map(|node| (owners.of(node), schema.community_of(node))).collect()
    }

    /// The partitions that have a replica on this host, whose rows do not cross the network.
    pub fn local_partitions(&self) -> Vec<PartitionId> {
        let (map, process) = (self.cluster.map.load(), self.cluster.process.get());
        let health = lock(&process.health);
        let is_local = |server| health.location(server) == Location::Local;
        let all = (0..self.schema().partitions).map(PartitionId);
        all.filter(|&partition| map.answerers(partition).any(is_local)).collect()
    }

    /// Reads the newest epoch, and [hands over](Self::hand_over) the answer.
    ///
    /// A read may be a moment behind other clients' writes, which its `lag` reports. But callers treat an
    /// `UnknownNode` error as final. So before returning one, this looks for the nodes in the catalog's
    /// newest epoch. If that cannot be done quickly, the first answer stands, and the lag of what can be
    /// read is checked as that of any other answer.
    pub(crate) fn read_newest<T: Answer>(
        &self,
        call: &Call,
        read: impl Fn(Reader, Wanted) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.read_newest_until(self.deadline(call), read)
    }

    pub(crate) fn read_newest_until<T: Answer>(
        &self,
        deadline: Deadline,
        read: impl Fn(Reader, Wanted) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let reader = |deadline| self.reader_until(deadline);
        let (ids, too_new, node_type) = match read(reader(deadline), Wanted::Newest(self.seen())) {
            Err(Error::UnknownNode { ids, too_new, node_type, .. }) => (ids, too_new, node_type),
            outcome => return self.hand_over(outcome?),
        };
        let soon = deadline.within(SECOND_LOOK);
        let nodes =
            self.known_schema().type_named(&node_type).map_err(Error::InvalidArgument)?.table;
        let look = |newest| reader(soon).handles_of(&[(nodes, &ids)], Wanted::Newest(newest));
        match self.cluster.resolve(None, soon).and_then(look) {
            Ok(found) => self
                .hand_over(read(reader(deadline), Wanted::Newest(found.epoch.max(self.seen())))?),
            Err(error @ (Error::UnknownNode { .. } | Error::Interrupted)) => Err(error),
            Err(_) => {
                match reader(deadline).probe(Wanted::Newest(self.seen())) {
                    Ok(readable) => self.hand_over(readable).map(drop)?,
                    Err(error) if self.options().max_lag.is_some() => return Err(error),
                    Err(_) => {}
                }
                Err(Error::UnknownNode { ids, too_new, node_type, names: [].into() })
            }
        }
    }

    pub(crate) fn deadline<'a>(&self, call: &Call<'a>) -> Deadline<'a> {
        Deadline::new(call, self.options())
    }

    pub(crate) fn reader<'a>(&'a self, call: &Call<'a>) -> Reader<'a> {
        self.reader_until(self.deadline(call))
    }

    pub(crate) fn reader_until<'a>(&'a self, deadline: Deadline<'a>) -> Reader<'a> {
        Reader::new(&self.cluster, &self.workspaces, &self.focus, deadline)
    }

    /// The address of each server that this client knows of.
    pub fn addresses(&self) -> Vec<String> {
        self.cluster.map.load().servers.values().cloned().collect()
    }

    /// Lets an answer about the live graph through, unless its lag is over `max_lag`. Its epoch then counts
    /// as seen.
    pub(crate) fn hand_over<T: Answer>(&self, answer: T) -> Result<T, Error> {
        let (epoch, lag) = answer.freshness();
        let lag = lag.now();
        if let Some(max_lag) = self.options().max_lag.filter(|&max_lag| lag > max_lag) {
            return Err(Error::unavailable(format!(
                "epoch {epoch}, the newest that can be read, may lag the writes by {lag:.1?}, which \
                 is over max_lag ({max_lag:?}): run `shoal status` to see why, or connect again if the \
                 graph has been swapped out"
            )));
        }
        self.note_seen(epoch, lag);
        Ok(answer)
    }

    /// Records that the caller is getting an answer about the live graph.
    pub(crate) fn note_seen(&self, epoch: Epoch, lag: Duration) {
        self.options().on_lag.inspect(|tell| tell(lag));
        self.advance_to(epoch);
    }
}
