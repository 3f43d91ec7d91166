//! The parts of a server that hold and answer for graph data, which start once it has an incarnation.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use shoal_catalog::Receipt;
use shoal_graph::Memory;
use shoal_replication::Group;

use crate::budget::Budget;
use crate::budget::intake::Intake;
use crate::catalog::{Mirror, Proposer};
use crate::hosted::Graphs;
use crate::keys::Keys;
use crate::peers::line::Lines;
use crate::reads::Reads;
use crate::replicas::ReplicaReport;
use crate::replicas::answering::Answering;
use crate::samplers::Samplers;

/// What those parts are given.
#[derive(Clone)]
pub(crate) struct Context {
    /// This server and its incarnation.
    pub me: Receipt,
    /// The data folder. The graphs are kept in its subfolder `graphs/`.
    pub data: PathBuf,
    /// The server's copy of the catalog, which already shows this start of the server.
    pub mirror: Mirror,
    pub proposer: Proposer,
    pub keys: Keys,
    /// The server's end of the catalog's Raft group.
    pub group: Group,
    pub takes_readers: bool,
}

pub(crate) struct Serving {
    pub me: Receipt,
    pub graphs: Arc<Graphs>,
    pub intake: Intake,
    pub samplers: Samplers,
    reads: Reads,
    routes: axum::Router,
}

impl Serving {
    /// Starts the components, and returns them with a future that does their work until it is
    /// dropped.
    pub async fn start(context: Context) -> io::Result<(Self, impl Future<Output = ()>)> {
        let Context { me, data, mirror, proposer, keys, group, takes_readers } = context;
        let budget = Arc::new(Budget::beside(group, takes_readers));
        crate::budget::rivals::watch(&budget)?;
        let intake = Intake::new(budget.clone());
        let peers = Arc::new(Lines::new(mirror.clone(), keys.dialer(), intake.clone()));
        let samplers = Samplers::new(mirror.clone(), keys.clone(), budget.clone());
        let (graphs, working) =
            Graphs::open(me, &data, (mirror, proposer), peers, budget.clone()).await?;
        let asked = graphs.clone();
        let answering = Answering(Arc::new(move |id| Some(asked.get(id)?.replicas.clone())));
        let routes = answering.routes(intake.clone());
        let reads = Reads::start(graphs.clone(), keys, budget, Memory::now().total_bytes)?;
        Ok((Self { me, graphs, intake, samplers, reads, routes }, working))
    }

    /// The gRPC service through which other servers reach the replicas.
    pub fn routes(&self) -> axum::Router {
        self.routes.clone()
    }

    pub fn reads(&self) -> &Reads {
        &self.reads
    }

    /// The bytes of disk that are kept free, and why writes are refused if disk or memory is short.
    pub fn headroom(&self) -> (u64, Option<crate::vitals::Trouble>) {
        let headroom = self.graphs.headroom();
        headroom.map(|it| (it.disk_reserve(), it.shortage())).unwrap_or_default()
    }

    /// Every replica that this server has or is building. It does not block.
    pub fn replicas(&self) -> Vec<ReplicaReport> {
        self.graphs.all().iter().flat_map(|graph| graph.replicas.reports()).collect()
    }
}
