//! The parts of a server that hold and answer for graph data, which start once it has an incarnation.

use std::io;
use std::net::TcpStream;
use std::path::PathBuf;

use shoal_catalog::{Receipt, Refusal};
use shoal_graph::Epoch;
use shoal_protocol::proto::{WriteReply, WriteRequest};
use shoal_protocol::{Dialer, Error};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;

use crate::admin::ReplicaReport;
use crate::catalog::{Mirror, Proposer};

/// What those parts are given.
#[derive(Clone)]
pub(crate) struct Context {
    /// This server and this run of it.
    pub me: Receipt,
    /// The newest epoch when this run began. A replica answers nothing until it holds it.
    pub floor: Epoch,
    /// The data folder, of which `identity` and `catalog/` are taken.
    pub data: PathBuf,
    /// It already shows this run.
    pub mirror: Mirror,
    pub proposer: Proposer,
    pub dialer: Dialer,
    /// Cancelled when the server stops.
    pub stop: CancellationToken,
}

pub(crate) struct Serving {
    routes: axum::Router,
}

impl Serving {
    pub async fn start(_context: Context) -> io::Result<Self> {
        Ok(Self { routes: Routes::default().prepare().into_axum_router() })
    }

    /// The gRPC services of replicas and of the import.
    pub fn routes(&self) -> axum::Router {
        self.routes.clone()
    }

    /// Takes over a reader's connection.
    pub fn read(&self, _stream: TcpStream) {}

    pub async fn write(
        &self,
        _write: WriteRequest,
        _deadline: Instant,
    ) -> Result<WriteReply, Error> {
        Err(Error::unavailable(Refusal::NoGraph.to_string()))
    }

    /// Every replica that this server has or is building. It does not block.
    pub fn replicas(&self) -> Vec<ReplicaReport> {
        Vec::new()
    }
}
