//! The parts of a server that hold and answer for graph data, which start once it has an incarnation.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use shoal_catalog::Receipt;
use shoal_graph::Memory;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::proto::import_server::ImportServer;
use shoal_protocol::proto::replicas_server::ReplicasServer;
use shoal_protocol::proto::{WriteReply, WriteRequest};
use shoal_protocol::{Error, ServerId};
use shoal_types::Epoch;
use tokio::time::Instant;
use tonic::service::Routes;

use crate::admin::ReplicaReport;
use crate::catalog::{Mirror, Proposer};
use crate::gateway::{Gateway, choice};
use crate::keys::Keys;
use crate::reads::Reads;
use crate::replicas::holdings::Held;
use crate::replicas::line::{Answering, Lines};
use crate::replicas::live::Catalog;
use crate::replicas::{Ports, Replicas, Threads};

/// What those parts are given.
#[derive(Clone)]
pub(crate) struct Context {
    /// This server and this run of it.
    pub me: Receipt,
    /// The newest epoch when this run began. A replica answers nothing until it holds it.
    pub floor: Epoch,
    /// The data folder, of which `identity`, `roster` and `catalog/` are taken.
    pub data: PathBuf,
    /// It already shows this run.
    pub mirror: Mirror,
    pub proposer: Proposer,
    pub keys: Keys,
}

pub(crate) struct Serving {
    replicas: Arc<Replicas>,
    gateway: Arc<Gateway>,
    mirror: Mirror,
    reads: Reads,
    routes: axum::Router,
}

impl Serving {
    /// The parts, and their work, which goes on until it is dropped.
    pub async fn start(context: Context) -> io::Result<(Self, impl Future<Output = ()>)> {
        let Context { me, floor, data, mirror, proposer, keys } = context;
        let ports = Ports {
            me,
            catalog: Arc::new(Catalog { mirror: mirror.clone(), proposer }),
            peers: Arc::new(Lines::new(mirror.clone(), keys.dialer())),
            disk: Arc::new(Threads),
        };
        let (replicas, working) = Replicas::open(&data, floor, ports).await?;
        let peers = ReplicasServer::new(Answering(replicas.clone()));
        let routes = Routes::new(peers.max_decoding_message_size(MAX_MESSAGE_BYTES))
            .add_service(ImportServer::from_arc(replicas.clone()));
        let gateway = Arc::new(Gateway::new(replicas.clone()));
        let held = Held { replicas: replicas.clone(), mirror: mirror.clone() };
        let serving = Self {
            gateway,
            mirror,
            reads: Reads::start(Arc::new(held), keys, Memory::now().total_bytes)?,
            routes: routes.prepare().into_axum_router(),
            replicas,
        };
        Ok((serving, working))
    }

    /// The gRPC services of replicas and of the import.
    pub fn routes(&self) -> axum::Router {
        self.routes.clone()
    }

    pub fn reads(&self) -> &Reads {
        &self.reads
    }

    pub async fn write(&self, write: WriteRequest, deadline: Instant) -> Result<WriteReply, Error> {
        let ack = self.gateway.write(write, deadline).await?;
        let (history, mark) = (ack.mark.history.to_string(), ack.mark.to_string());
        Ok(WriteReply {
            history,
            mark,
            epoch: ack.epoch.0,
            position: ack.position.0,
            clock: ack.clock,
        })
    }

    /// Where writers should send their small writes, unless this server is too busy to advise that.
    pub fn next_gateway(&self) -> Option<ServerId> {
        let (leader, state) = (self.mirror.seats().borrow().leader.clone(), self.mirror.state());
        let leader = state.layout.roster().find(|(_, it)| Some(&it.address) == leader.as_ref());
        let leader = leader.map_or(self.replicas.ports().me.server, |(id, _)| id);
        (!self.gateway.is_busy()).then(|| choice::advise(&state, leader, rand::random()))
    }

    /// The bytes of disk that are kept free, and why writes are refused if too few are.
    pub fn disk_reserve(&self) -> (u64, Option<String>) {
        (self.replicas.headroom.reserve(), self.replicas.headroom.shortage())
    }

    /// Every replica that this server has or is building. It does not block.
    pub fn replicas(&self) -> Vec<ReplicaReport> {
        self.replicas.reports()
    }
}
