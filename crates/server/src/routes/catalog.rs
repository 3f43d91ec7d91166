//! The calls that other servers make about the catalog.

use std::time::Duration;

use shoal_protocol::proto::Envelope;
use shoal_protocol::proto::catalog_server::Catalog;
use tonic::{Response, Status};

use crate::catalog::wire::{self, Feed, Greeting, Request};
use crate::server::Server;

#[tonic::async_trait]
impl Catalog for Server {
    async fn raft(&self, request: tonic::Request<Envelope>) -> Result<Response<Envelope>, Status> {
        let reply =
            self.member.group().handle(self.peers.unseal(request.into_inner(), false)?).await;
        Ok(Response::new(self.peers.seal(reply)))
    }

    async fn ask(&self, request: tonic::Request<Envelope>) -> Result<Response<Envelope>, Status> {
        let reply = match wire::decode(&self.peers.unseal(request.into_inner(), false)?)? {
            Request::Hello => wire::encode(&Greeting {
                charter: self.peers.charter().cloned(),
                started: self.serving.get().is_some(),
            }),
            Request::Feed(cursor) => {
                wire::encode(&self.member.feed(cursor).await.unwrap_or_else(|| {
                    let seats = self.mirror.seats().borrow().clone();
                    Feed { seats, update: None, confirmed: None, held: Duration::ZERO }
                }))
            }
            Request::Propose(command) => wire::encode(&self.member.propose(command).await),
            Request::Confirm => wire::encode(&self.member.confirm().await),
            Request::Report(epoch) => wire::encode(&self.report_at(epoch).await),
        };
        Ok(Response::new(self.peers.seal(reply)))
    }
}
