//! The calls that other servers make about the catalog.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use shoal_catalog::Cursors;
use shoal_protocol::proto::Envelope;
use shoal_protocol::proto::catalog_server::Catalog;
use tonic::{Response, Status};

use crate::catalog::Past;
use crate::catalog::wire::{self, Feed, Greeting, Request};
use crate::server::Server;

#[tonic::async_trait]
impl Catalog for Server {
    type FeedStream = BoxStream<'static, Result<Envelope, Status>>;

    async fn raft(&self, request: tonic::Request<Envelope>) -> Result<Response<Envelope>, Status> {
        self.member.answer(request.into_inner()).await.map(Response::new)
    }

    async fn feed(
        &self,
        request: tonic::Request<Envelope>,
    ) -> Result<Response<Self::FeedStream>, Status> {
        let past = Past::of(request.get_ref());
        let cursors: Cursors = wire::decode(&self.peers.unseal(request.into_inner(), false)?)?;
        let messages = self.member.feed(cursors.clone(), &past?).map(StreamExt::boxed);
        let messages = messages.or_else(|| self.mirror.feed(cursors).map(StreamExt::boxed));
        let messages = messages.unwrap_or_else(|| {
            let seats = self.mirror.seats().borrow().clone();
            stream::iter([Feed { seats, update: None, confirmed: None }]).boxed()
        });
        let peers = self.peers.clone();
        Ok(Response::new(messages.map(move |feed| Ok(peers.seal(wire::encode(&feed)))).boxed()))
    }

    async fn ask(&self, request: tonic::Request<Envelope>) -> Result<Response<Envelope>, Status> {
        let claim = self.peers.claim_in(request.get_ref());
        let request = self.peers.unseal(request.into_inner(), false)?;
        // A server of another format version is told so, and not that its claim is malformed.
        let claim = claim?;
        let is_alias = claim.as_ref().is_some_and(|claim| claim.to != self.address);
        let own = self.peers.charter().map(|charter| charter.cluster);
        let is_ours = claim.as_ref().is_some_and(|claim| Some(claim.charter.cluster) == own);
        if let Some(claim) = claim.filter(|claim| is_ours || !claim.is_brief) {
            self.heed(claim);
        }
        let reply = match wire::decode(&request)? {
            Request::Hello => wire::encode(&Greeting {
                charter: self.peers.charter().map(|charter| match is_ours {
                    true => charter.without_founders(),
                    false => charter.clone(),
                }),
                started: self.serving.get().is_some() && !is_alias,
                disk_fails: self.vitals.lock().is_disk_broken,
                is_cut_off: !self.proposer.has_majority(),
            }),
            Request::Probe(group) => {
                wire::encode(&self.peers.vouch(&self.mirror.state().layout, group).await)
            }
            Request::NextRound => wire::encode(&self.member.next_round().await),
            Request::Propose(command) => wire::encode(&self.member.propose(command).await),
            Request::Confirm => wire::encode(&self.member.confirm().await),
            Request::Reach(revision) => {
                self.mirror.wait_for(|state| state.revision >= revision).await;
                wire::encode(&())
            }
            Request::Fingerprints(at) => wire::encode(&self.member.fingerprints(at).await),
            Request::Restore(step) => self.take_step(wire::decode(&step)?).await,
            Request::IsRemoved(address) => wire::encode(&self.is_removed(&address).await),
            Request::HasLeft(cluster) => wire::encode(&self.folder.has_left(cluster)),
            Request::Report(epoch) => wire::encode(&self.report_at(epoch).await),
        };
        Ok(Response::new(self.peers.seal(reply)))
    }
}
