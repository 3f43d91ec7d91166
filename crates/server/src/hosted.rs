//! The replicas and the gateway that a server runs for each graph of its cluster.
//!
//! Each graph has a folder `graphs/ID` and tasks of its own, which know of no other graph. They share
//! the connections to other servers, the memory and the disk. A graph's folder is made when its import
//! begins, and deleted once the graph is known to have been dropped (see `graph_folders`).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Receipt, State};
use shoal_protocol::history::{HistoryId, Mark};
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::proto::{WriteReply, WriteRequest};
use shoal_protocol::reads::{Refusal, Reply, UnconfirmedMap};
use shoal_protocol::{ClusterMap, Error, ServerId};
use shoal_types::{GraphId, Timed};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, timeout, timeout_at};

use crate::budget::Budget;
use crate::budget::headroom::Headroom;
use crate::catalog::{Mirror, Proposer};
use crate::gateway::{Call, Gateway};
use crate::graph_folders::GraphFolders;
use crate::meters::METERS;
use crate::ports::live::Catalog;
use crate::ports::live::Threads;
use crate::ports::{Disk, Peers, Ports};
use crate::reads::{self, Holdings};
use crate::replicas::Replicas;
use crate::replicas::holdings::Held;

/// How soon a graph that could not be opened, or a folder that could not be deleted, is tried again.
const RETRY: Duration = Duration::from_secs(1);
/// How long a client that connects by a graph's name waits for the catalog to confirm the name.
const CONFIRMATION: Duration = Duration::from_millis(300);

/// How long a read waits for the mirror to reach what its client has seen, before the leader is asked.
const MIRROR_DELAY: Duration = Duration::from_millis(100);
/// A server that has not heard from the catalog's majority for this long is taken to be cut off from it.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// What a server runs for one graph.
pub(crate) struct Hosted {
    pub replicas: Arc<Replicas>,
    pub gateway: Arc<Gateway>,
    mirror: Mirror,
    holdings: Arc<Held>,
}

/// All the graphs that a server runs.
pub(crate) struct Graphs {
    me: Receipt,
    folders: GraphFolders,
    /// The mirror of the root catalog, which has the roster and the graphs' names. It already shows
    /// this process's incarnation.
    mirror: Mirror,
    proposer: Proposer,
    /// The server's main runtime. Calls to the catalog run there, and not on the threads of reads.
    runtime: Handle,
    peers: Arc<dyn Peers>,
    budget: Arc<Budget>,
    hosted: watch::Sender<BTreeMap<GraphId, Arc<Hosted>>>,
}

/// The tasks of the graphs. They end when this is dropped.
#[derive(Default)]
struct Tasks {
    running: JoinSet<()>,
    by_graph: BTreeMap<GraphId, AbortHandle>,
    /// The graphs that this process has seen dropped, and whose folders may still be there.
    dropped: BTreeSet<GraphId>,
    /// The graphs that have a folder and that the catalog has never known, as last logged.
    unknown: Vec<GraphId>,
}

impl Graphs {
    /// Opens the graphs that the mirror has. The future, which never ends, does their work and follows
    /// later imports and drops.
    pub async fn open(
        me: Receipt,
        data: &Path,
        (mirror, proposer): (Mirror, Proposer),
        peers: Arc<dyn Peers>,
        budget: Arc<Budget>,
    ) -> io::Result<(Arc<Self>, impl Future<Output = ()> + use<>)> {
        let (folders, hosted) = (GraphFolders::new(data), Default::default());
        let runtime = Handle::current();
        let graphs =
            Arc::new(Self { me, folders, mirror, proposer, runtime, peers, budget, hosted });
        let mut tasks = Tasks::default();
        graphs.open_new(&mut tasks).await?;
        Ok((graphs.clone(), graphs.run(tasks)))
    }

    /// The graph with this id, if it is open.
    pub fn get(&self, id: GraphId) -> Option<Arc<Hosted>> {
        self.hosted.borrow().get(&id).cloned()
    }

    /// Waits for a graph whose import may have begun only a moment ago.
    pub async fn wait_for(&self, id: GraphId, deadline: Instant) -> Result<Arc<Hosted>, Error> {
        let mut hosted = self.hosted.subscribe();
        drop(timeout_at(deadline, hosted.wait_for(|hosted| hosted.contains_key(&id))).await);
        self.get(id)
            .ok_or_else(|| Error::unavailable("this server does not have that graph or import"))
    }

    /// Every graph that is open.
    pub fn all(&self) -> Vec<Arc<Hosted>> {
        self.hosted.borrow().values().cloned().collect()
    }

    /// What is free of the server's disk and memory. It is measured only while there is a graph.
    pub fn headroom(&self) -> Option<&Headroom> {
        (!self.hosted.borrow().is_empty()).then_some(&self.budget.headroom)
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    async fn run(self: Arc<Self>, mut tasks: Tasks) {
        loop {
            let version = self.mirror.state().layout.version;
            self.close_dropped(&mut tasks).await;
            if let Err(error) = self.open_new(&mut tasks).await {
                tracing::error!(%error, "cannot open a graph's folder");
            }
            tokio::select! {
                Some(ended) = tasks.running.join_next() => {
                    if let Some(panic) = ended.err().and_then(|error| error.try_into_panic().ok()) {
                        std::panic::resume_unwind(panic);
                    }
                }
                _ = timeout(RETRY, self.mirror.wait_for(|state| state.layout.version != version)) => {}
            }
        }
    }

    async fn open_new(&self, tasks: &mut Tasks) -> io::Result<()> {
        for (_, id, mirror) in self.mirror.graphs() {
            if tasks.by_graph.contains_key(&id) {
                continue;
            }
            let (folders, root) = (self.folders.clone(), self.mirror.state());
            let data = disk().run(move || folders.create(id, &root)).await?;
            let (root, proposer) = (self.mirror.clone(), self.proposer.for_graph(id));
            let catalog = Catalog { mirror: mirror.clone(), root, proposer };
            let (catalog, peers) = (Arc::new(catalog), self.peers.clone());
            let ports = Ports { me: self.me, catalog, peers, disk: disk() };
            let (start_epoch, budget) = (mirror.state().newest(), self.budget.clone());
            let (replicas, working) = Replicas::open(&data, start_epoch, ports, budget).await?;
            let gateway = Arc::new(Gateway::new(replicas.clone()));
            let eraser = gateway.clone();
            let working = async move {
                tokio::join!(
                    working,
                    eraser.erase_owed_strings(),
                    eraser.finish_erasures(),
                    eraser.settle_revivals()
                )
                .0
            };
            tasks.by_graph.insert(id, tasks.running.spawn(working));
            let holdings = Arc::new(Held { replicas: replicas.clone(), mirror: mirror.clone() });
            let hosted = Hosted { gateway, replicas, mirror, holdings };
            self.hosted.send_modify(|all| drop(all.insert(id, Arc::new(hosted))));
        }
        let names = &self.mirror.state().layout.names;
        for (name, &id) in names {
            let table =
                names.get(&format!("{COMPANION_PREFIX}{name}")).and_then(|&id| self.get(id));
            if let Some((graph, table)) = self.get(id).zip(table) {
                *graph.gateway.names.lock() = Arc::downgrade(&table.gateway);
            }
        }
        Ok(())
    }

    /// Stops the graphs that the catalog no longer has, and deletes their folders.
    async fn close_dropped(&self, tasks: &mut Tasks) {
        let state = self.mirror.state();
        let layout = &state.layout;
        tasks.by_graph.retain(|id, task| {
            let exists = layout.names.values().any(|named| named == id);
            if !exists {
                task.abort();
                tasks.dropped.insert(*id);
                self.hosted.send_modify(|all| drop(all.remove(id)));
            }
            exists
        });
        let (folders, root, seen) = (self.folders.clone(), state.clone(), tasks.dropped.clone());
        let sort = move || {
            let mut absent = folders.list()?;
            absent.retain(|id| !root.layout.names.values().any(|named| named == id));
            let was_dropped = |id: &GraphId| seen.contains(id) || folders.has_existed(*id, &root);
            io::Result::Ok(absent.into_iter().partition(was_dropped))
        };
        let Ok::<(Vec<_>, Vec<_>), _>((dropped, unknown)) = disk().run(sort).await else { return };
        tasks.dropped.retain(|id| dropped.contains(id));
        for &id in unknown.iter().filter(|id| !tasks.unknown.contains(id)) {
            let folder = self.folders.of(id);
            tracing::warn!(folder = %folder.display(), "the catalog does not know this graph, whose files are kept until you delete them");
        }
        tasks.unknown = unknown;
        if !dropped.is_empty() && self.proposer.is_agreed(&state).await {
            let folders = self.folders.clone();
            disk().run(move || dropped.into_iter().for_each(|id| folders.delete(id))).await;
        }
    }
}

fn disk() -> Arc<dyn Disk> {
    Arc::new(Threads)
}

impl Graphs {
    /// The map of the graph with this history, or of its companion if `name` asks for that.
    fn map_of_history(&self, name: &str, history: HistoryId) -> Option<ClusterMap> {
        // Both look-ups use one copy of the list of graphs, so that two graphs cannot swap names
        // between them.
        let graphs = self.mirror.graphs();
        let owner = graphs.iter().find(|graph| graph.2.map().lineage.history() == history)?;
        let found = match name {
            COMPANION_PREFIX => graphs.iter().find(|it| it.0 == format!("{name}{}", owner.0))?,
            _ => owner,
        };
        Some(found.2.first_map())
    }

    /// Whether the mirror is shown, by the deadline, to have everything that has been decided so far.
    async fn confirm_mirror(&self, deadline: Instant) -> bool {
        let proposer = self.proposer.clone();
        let confirming = self.runtime.spawn(async move { proposer.newest_names(deadline).await });
        matches!(confirming.await, Ok(Ok(_)))
    }
}

#[tonic::async_trait]
impl reads::Graphs for Graphs {
    fn server(&self) -> ServerId {
        self.me.server
    }

    async fn find_map(&self, name: &str, history: Option<HistoryId>) -> Reply {
        let of_history = || self.map_of_history(name, history?);
        if let Some(map) = of_history() {
            return Reply::Map(map);
        }
        let is_confirmed = self.confirm_mirror(Instant::now() + CONFIRMATION).await;
        let root = self.mirror.state();
        let named = || Some(self.mirror.graph(*root.layout.names.get(name)?)?.first_map());
        let map = of_history().or_else(named).unwrap_or_else(|| self.mirror.first_map());
        if is_confirmed {
            return Reply::Map(map);
        }
        let graphs = root.layout.names.keys().filter(|name| !name.starts_with(COMPANION_PREFIX));
        let (server, revision, is_only_graph) =
            (self.me.server, root.revision, graphs.count() == 1);
        let seated = self.mirror.seats().borrow().members.clone();
        let members = root.layout.roster().filter(|(_, it)| seated.contains(&it.address));
        let members = members.map(|(id, _)| id).collect();
        Reply::Unconfirmed(UnconfirmedMap { map, server, revision, members, is_only_graph })
    }

    async fn check_seen(
        &self,
        graph: GraphId,
        seen: Mark,
        until: std::time::Instant,
    ) -> Result<(), Refusal> {
        let mirror = self.mirror.graph(graph).ok_or(Refusal::OtherGraph)?;
        let has_reached = |state: &State| seen.epoch <= state.newest();
        let state = mirror.state();
        if !has_reached(&state) {
            // Either this server lags, or the disks went back to images. Only the catalog's majority can
            // say which. Reads go on without it, since the epochs that both histories hold are the same.
            if mirror.confirmed(state.newest()).is_none_or(|at| at.elapsed() > CUT_OFF_AFTER) {
                return Ok(());
            }
            let soon = (Instant::now() + MIRROR_DELAY).min(until.into());
            if timeout_at(soon, mirror.wait_for(has_reached)).await.is_err()
                && !self.confirm_mirror(until.into()).await
            {
                return Err(Refusal::Behind);
            }
        }
        let state = mirror.state();
        if state.holds(seen) { Ok(()) } else { Err(Refusal::OtherGraph) }
    }

    fn name_of(&self, graph: GraphId) -> Option<String> {
        self.mirror.name_of(graph).or_else(|| self.get(graph).map(|_| String::new()))
    }

    fn is_stopped(&self) -> bool {
        self.proposer.is_stopped()
    }

    fn holdings(&self, graph: GraphId) -> Result<Arc<dyn Holdings>, Refusal> {
        match self.get(graph) {
            Some(hosted) => Ok(hosted.holdings.clone()),
            None if self.mirror.graph(graph).is_some() => Err(Refusal::NotServing),
            None => Err(Refusal::OtherGraph),
        }
    }
}

impl Hosted {
    pub async fn write(&self, write: WriteRequest, call: Call) -> Result<WriteReply, Error> {
        // The reply counts the times that were earlier than the graph's clock. A write that is sent
        // again has the same times and is told the same clock, so it gets the same count.
        let times = Vec::from_iter(write.times().copied());
        let edges = write.edge_times().count();
        let removals = Some(write.removals() as u64);
        let (ack, superseded) = self.gateway.write(write, call).await?;
        if let Some(clock) = ack.clock {
            let unit = self.mirror.state().schema().and_then(|schema| schema.timed?.unit);
            METERS.wrote_times(&times[..edges], clock, unit, superseded.unwrap_or(0));
        }
        let (history, mark) = (ack.mark.history.to_string(), ack.mark.to_string());
        Ok(WriteReply {
            history,
            mark,
            epoch: ack.epoch.0,
            position: ack.position.0,
            clock: ack.clock,
            late: Timed::count_late(&times, ack.clock),
            superseded,
            removals,
            has_feeds: ack.has_feeds,
        })
    }

    /// Where writers should send their next small writes.
    pub fn next_gateway(&self) -> ServerId {
        let leader = self.mirror.seats().borrow().leader.clone();
        self.gateway.advise(leader.as_deref())
    }

    /// The version of the map that this server gives to the graph's clients.
    pub fn map_version(&self) -> u64 {
        self.mirror.map().version
    }
}
