//! The calls of an import. Each finds its graph, and leaves the work to that graph's replicas.

use std::sync::Arc;

use shoal_catalog::{Command, Layout, Order, Outcome, Refusal, Standing};
use shoal_protocol::Error;
use shoal_protocol::limits::{MAX_IMPORTED_BOOKMARKS, MAX_NAME_BYTES};
use shoal_protocol::proto::import_server::Import;
use shoal_protocol::proto::{
    AbortImportReply, AbortImportRequest, BeginImportReply, BeginImportRequest, CommitImportReply,
    CommitImportRequest, FetchReply, FetchRequest, OfferReply, OfferRequest, SetBookmarksReply,
    SetBookmarksRequest, SurveyReply, SurveyRequest, UploadChunk, UploadReply, WorkerInput,
    WorkerOutput,
};
use shoal_types::{Epoch, GraphId, Schema, sizing};
use tokio::time::Instant;
use tonic::{Request, Response, Status, Streaming, async_trait};

use super::deadline;
use crate::catalog::ProposeError;
use crate::import_worker::Replies;
use crate::replicas::Replicas;
use crate::replicas::upload::{HEARING, next_chunk};
use crate::server::Server;

#[async_trait]
impl Import for Server {
    async fn survey(
        &self,
        request: Request<SurveyRequest>,
    ) -> Result<Response<SurveyReply>, Status> {
        self.started()?;
        // A server that is cut off from the catalog must not answer from its old mirror.
        let root = self.proposer.newest_state(deadline(&request)).await?;
        let state = self.mirror.named(&request.get_ref().name).map(|(_, graph)| graph.state());
        let up = root.layout.roster().map(|it| it.1).filter(|it| it.standing == Standing::Serving);
        let workers = if root.layout.uses(15) {
            up.map(|it| it.address.clone()).collect()
        } else {
            Vec::new()
        };
        Ok(Response::new(SurveyReply {
            workers,
            servers: root.layout.roster().count() as u32,
            memory_bytes: self.memory_for_readers(&root.layout),
            format: root.layout.format.unwrap_or_default().into(),
            level: root.layout.level().0.into(),
            fingerprint: state.as_ref().and_then(|it| Some(it.layout.graph.as_ref()?.fingerprint)),
            partitions: state.as_ref().and_then(|it| Some(it.schema()?.partitions)),
            committed: state.is_some_and(|state| state.newest() >= Epoch::IMPORT),
        }))
    }

    async fn begin(
        &self,
        request: Request<BeginImportRequest>,
    ) -> Result<Response<BeginImportReply>, Status> {
        self.started()?;
        let deadline = deadline(&request);
        let BeginImportRequest { name, schema, fingerprint, partition_bytes } =
            request.into_inner();
        let schema: Schema = shoal_wire::decode(&schema).map_err(|error| {
            Error::InvalidArgument(format!("import with the servers' release: {error}"))
        })?;
        schema.check().map_err(Error::InvalidArgument)?;
        let schema = Box::new(Schema { graph: GraphId(rand::random()), ..schema });
        let memory_bytes = self.memory_for_readers(&self.mirror.state().layout);
        let width = sizing::places(memory_bytes, partition_bytes);
        let order = Order::BeginImport { name, schema, fingerprint, width };
        let begun = self.proposer.order(order, deadline);
        let Outcome::Placed(graph) = begun.await.map_err(Error::from)? else {
            return Err(Status::internal("the catalog placed no graph"));
        };
        let replicas = self.importing(graph.schema.graph.0).await?;
        Ok(Response::new(replicas.targets(graph, deadline).await?))
    }

    async fn set_bookmarks(
        &self,
        request: Request<SetBookmarksRequest>,
    ) -> Result<Response<SetBookmarksReply>, Status> {
        let deadline = deadline(&request);
        let SetBookmarksRequest { graph, bookmarks, clock } = request.into_inner();
        let mut bookmarks =
            Vec::from_iter(bookmarks.into_iter().map(|(name, to)| (name, to.to_vec())));
        bookmarks.sort_unstable();
        let is_legal = |(name, to): &(String, Vec<u8>)| {
            (1..=MAX_NAME_BYTES).contains(&name.len()) && to.len() <= MAX_NAME_BYTES
        };
        if bookmarks.len() > MAX_IMPORTED_BOOKMARKS || !bookmarks.iter().all(is_legal) {
            return Err(Error::InvalidArgument(format!(
                "a call takes {MAX_IMPORTED_BOOKMARKS} bookmarks, whose names and values have at most \
                 {MAX_NAME_BYTES} bytes"
            ))
            .into());
        }
        self.importing(graph).await?;
        let catalog = self.proposer.for_graph(GraphId(graph));
        let command = match clock.map(|it| shoal_wire::decode(&it)) {
            None => Command::ImportBookmarks(bookmarks),
            Some(Ok(clock)) => Command::ImportClock(clock),
            Some(Err(_)) => {
                return Err(Error::InvalidArgument("the feeds are malformed".into()).into());
            }
        };
        match catalog.propose(command, deadline).await {
            Ok(_) => Ok(Response::new(SetBookmarksReply { are_set: true })),
            Err(ProposeError::Refused(Refusal::AlreadyImported)) => {
                Ok(Response::new(SetBookmarksReply { are_set: false }))
            }
            Err(error) => Err(Error::from(error).into()),
        }
    }

    async fn offer(&self, request: Request<OfferRequest>) -> Result<Response<OfferReply>, Status> {
        let replicas = self.importing(request.get_ref().graph).await?;
        Ok(Response::new(replicas.offer(request.into_inner()).await?))
    }

    async fn upload(
        &self,
        request: Request<Streaming<UploadChunk>>,
    ) -> Result<Response<UploadReply>, Status> {
        let mut chunks = request.into_inner();
        let empty = || Error::InvalidArgument("the upload is empty".into());
        let first = next_chunk(&mut chunks).await?.ok_or_else(empty)?;
        self.importing(first.graph).await?.upload(first, chunks).await?;
        Ok(Response::new(UploadReply {}))
    }

    async fn commit(
        &self,
        request: Request<CommitImportRequest>,
    ) -> Result<Response<CommitImportReply>, Status> {
        let (graph, deadline) = (request.get_ref().graph, deadline(&request));
        self.importing(graph).await?.commit_import(GraphId(graph), deadline).await?;
        Ok(Response::new(CommitImportReply {}))
    }

    async fn abort(
        &self,
        request: Request<AbortImportRequest>,
    ) -> Result<Response<AbortImportReply>, Status> {
        let (graph, deadline) = (GraphId(request.get_ref().graph), deadline(&request));
        match self.proposer.for_graph(graph).propose(Command::AbortImport(graph), deadline).await {
            Ok(_) | Err(ProposeError::Refused(Refusal::NoGraph)) => {
                Ok(Response::new(AbortImportReply {}))
            }
            Err(error) => Err(Error::from(error).into()),
        }
    }

    type WorkStream = Replies<WorkerOutput>;

    async fn work(
        &self,
        request: Request<Streaming<WorkerInput>>,
    ) -> Result<Response<Self::WorkStream>, Status> {
        let (reserve, mut inputs) = (self.disk_reserve()?, request.into_inner());
        let first = inputs
            .message()
            .await?
            .ok_or_else(|| Error::InvalidArgument("no job was named".into()))?;
        Ok(Response::new(self.import_worker.start(first, inputs, reserve).await?))
    }

    type FetchStream = Replies<FetchReply>;

    async fn fetch(
        &self,
        request: Request<FetchRequest>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        Ok(Response::new(self.import_worker.fetch(request.into_inner()).await?))
    }
}

impl Server {
    /// Tells a worker's watcher how much disk the server keeps free.
    pub(super) fn disk_reserve(&self) -> Result<impl Fn() -> u64 + Send + Sync + use<>, Error> {
        let graphs = Arc::downgrade(&self.started()?.graphs);
        Ok(move || graphs.upgrade().and_then(|it| Some(it.headroom()?.disk_reserve())).unwrap_or(0))
    }

    /// The memory of the smallest server, or zero if servers take no readers.
    fn memory_for_readers(&self, layout: &Layout) -> u64 {
        layout.least_memory_bytes().filter(|_| self.takes_readers).unwrap_or(0)
    }

    /// The replicas of a graph whose import has been begun, perhaps through another server.
    async fn importing(&self, graph: u64) -> Result<Arc<Replicas>, Error> {
        let hosted =
            self.started()?.graphs.wait_for(GraphId(graph), Instant::now() + HEARING).await?;
        Ok(hosted.replicas.clone())
    }
}
