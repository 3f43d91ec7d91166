//! What an operator asks: how the cluster is doing, and to add, drain, replace or remove a server.
//!
//! The server that is asked builds the status from its mirror and from a [`Report`] by every server
//! that answers. This works without a catalog majority, since an outage is when a status is needed
//! most.

mod advice;
mod graphs;
mod report;
mod survey;

pub(crate) use report::Report;
use shoal_catalog::{Command, Order, Outcome, Standing};
use shoal_protocol::proto::admin_server::Admin;
use shoal_protocol::proto::change_request::Change;
use shoal_protocol::proto::{
    ChangeReply, ChangeRequest, DropReply, DropRequest, PlanRestoreReply, PlanRestoreRequest,
    RestoreReply, RestoreRequest, StatusReply, StatusRequest, SwapReply, SwapRequest, UpgradeReply,
    UpgradeRequest,
};
use shoal_protocol::{Error, ServerId};
use tokio::time::Instant;
use tonic::{Request, Response, Status};

use crate::catalog::ProposeError;
use crate::catalog::wire::Greeting;
use crate::config::port_of;
use crate::routes::deadline;
use crate::server::Server;

#[tonic::async_trait]
impl Admin for Server {
    async fn status(
        &self,
        request: Request<StatusRequest>,
    ) -> Result<Response<StatusReply>, Status> {
        Ok(Response::new(StatusReply {
            json: self.status_as_json(request.get_ref().graph.as_deref()).await?,
        }))
    }

    async fn drop_graph(
        &self,
        request: Request<DropRequest>,
    ) -> Result<Response<DropReply>, Status> {
        let (deadline, DropRequest { name, nonce, conditions }) =
            (deadline(&request), request.into_inner());
        let order = Order::Drop { name, nonce, conditions: graphs::conditions(conditions)? };
        self.change_names(order, deadline).await?;
        Ok(Response::new(DropReply {}))
    }

    async fn swap_graphs(
        &self,
        request: Request<SwapRequest>,
    ) -> Result<Response<SwapReply>, Status> {
        let (deadline, SwapRequest { first, second, nonce, conditions }) =
            (deadline(&request), request.into_inner());
        let names = [first, second];
        let order = Order::Swap { names, nonce, conditions: graphs::conditions(conditions)? };
        self.change_names(order, deadline).await?;
        Ok(Response::new(SwapReply {}))
    }

    async fn change(
        &self,
        request: Request<ChangeRequest>,
    ) -> Result<Response<ChangeReply>, Status> {
        let deadline = deadline(&request);
        let server = match request.into_inner().change {
            Some(Change::Add(address)) => self.add(address, deadline).await,
            Some(Change::Drain(id)) => {
                self.set_standing(ServerId(id), Standing::Draining, deadline).await
            }
            Some(Change::Replace(id)) => {
                self.set_standing(ServerId(id), Standing::Lost, deadline).await
            }
            Some(Change::Remove(id)) => {
                self.set_standing(ServerId(id), Standing::Removed, deadline).await
            }
            None => Err(Error::InvalidArgument("name a change to make".into())),
        };
        Ok(Response::new(ChangeReply { server: server?.0 }))
    }

    async fn upgrade(
        &self,
        request: Request<UpgradeRequest>,
    ) -> Result<Response<UpgradeReply>, Status> {
        let deadline = deadline(&request);
        self.proposer.propose(Command::Upgrade, deadline).await.map_err(ProposeError::of_change)?;
        if let Some(raise) = self.survey(|_| None).await.raise_of_level() {
            self.proposer.propose(raise, deadline).await.map_err(ProposeError::of_change)?;
        }
        Ok(Response::new(UpgradeReply {}))
    }

    async fn plan_restore(
        &self,
        request: Request<PlanRestoreRequest>,
    ) -> Result<Response<PlanRestoreReply>, Status> {
        let PlanRestoreRequest { addresses, probe, keep } = request.into_inner();
        if probe {
            return Ok(Response::new(PlanRestoreReply::default()));
        }
        Ok(Response::new(Server::plan_restore(self, addresses, keep).await?))
    }

    async fn restore(
        &self,
        request: Request<RestoreRequest>,
    ) -> Result<Response<RestoreReply>, Status> {
        let RestoreRequest { addresses, keep } = request.into_inner();
        let done = Server::restore(self, addresses, keep).await?;
        Ok(Response::new(RestoreReply { done: Some(done) }))
    }
}

impl Server {
    pub(crate) async fn status_as_json(&self, graph: Option<&str>) -> Result<String, Error> {
        Ok(serde_json::to_string(&self.status_of(graph).await?).expect("a status is plain data"))
    }

    async fn add(&self, address: String, deadline: Instant) -> Result<ServerId, Error> {
        if port_of(&address).is_none() {
            return Err(Error::InvalidArgument(format!(
                "{address:?} is not an address: write it as host:port"
            )));
        }
        let layout = self.proposer.newest_state(deadline).await?.layout.clone();
        if layout.server_at(&address).is_none()
            && let Some(Greeting { charter: Some(theirs), started: true, .. }) =
                self.peers.greet(&address).await
            && Some(theirs.cluster) == layout.cluster
            // The server may have added itself just now.
            && self.proposer.newest_state(deadline).await?.layout.server_at(&address).is_none()
        {
            return Err(Error::InvalidArgument(format!(
                "the server at {address} is in the cluster already, under another address; give the \
                 address that `shoal status` shows for it"
            )));
        }
        match self
            .proposer
            .propose(Command::Add { address }, deadline)
            .await
            .map_err(ProposeError::of_change)?
        {
            Outcome::Added(server) => Ok(server),
            other => Err(Error::unavailable(format!("the catalog answered {other:?}; try again"))),
        }
    }

    async fn set_standing(
        &self,
        server: ServerId,
        standing: Standing,
        deadline: Instant,
    ) -> Result<ServerId, Error> {
        // A removed server stops, so it must have left the catalog's Raft group first.
        let state = self.proposer.newest_state(deadline).await?;
        let seated =
            |address| self.mirror.seats().borrow().members.iter().any(|member| member == address);
        if standing == Standing::Removed && state.layout.address(server).is_some_and(seated) {
            return Err(Error::InvalidArgument(format!(
                "server {server} is still a member of the catalog; drain it first"
            )));
        }
        self.proposer
            .propose(Command::SetStanding { server, standing }, deadline)
            .await
            .map_err(ProposeError::of_change)?;
        Ok(server)
    }
}
