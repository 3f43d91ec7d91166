//! The calls of a backup. It borrows a replica's files and fetches its parts as a peer does.

use std::sync::Arc;

use bytes::Bytes;
use shoal_catalog::{Command, WriteId};
use shoal_graph::Manifest;
use shoal_protocol::Error;
use shoal_protocol::history::Mark;
use shoal_protocol::proto::backup_server::Backup;
use shoal_protocol::proto::{
    AskBackupReply, AskBackupRequest, GiveBackReply, GiveBackRequest, LendReply, LendRequest,
    ReadPartsReply, ReadPartsRequest, ReadSpanReply, ReadSpanRequest, WorkerInput, WorkerOutput,
};
use shoal_types::{Epoch, GraphId, PartitionId};
use shoal_wire::Wire;
use tonic::{Request, Response, Status, Streaming, async_trait};

use super::deadline;
use crate::import_worker::Replies;
use crate::peers::messages::{
    self, EndLoans, Fetch, FoundPages, Lend, Question, ReadPages, encode,
};
use crate::replicas::Replicas;
use crate::server::Server;

#[async_trait]
impl Backup for Server {
    async fn ask(
        &self,
        request: Request<AskBackupRequest>,
    ) -> Result<Response<AskBackupReply>, Status> {
        let deadline = deadline(&request);
        let AskBackupRequest { graph, name, command } = request.into_inner();
        let root = self.proposer.newest_state(deadline).await?;
        if !root.layout.uses(15) {
            return Err(Error::InvalidArgument(
                "backups need format version 15: run `shoal upgrade`".into(),
            )
            .into());
        }
        let command @ (Command::ReadPage(_) | Command::ReadKeys(_) | Command::Resume(_)) =
            decode(&command)?
        else {
            return Err(Error::InvalidArgument("that is no command of a backup".into()).into());
        };
        let graph = match graph.map(GraphId) {
            None => *root.layout.names.get(&name).ok_or_else(|| Error::no_graph(&name))?,
            Some(id) if root.layout.names.values().any(|&it| it == id) => id,
            Some(_) => {
                let problem = "the graph has been dropped, or replaced by another import";
                return Err(Error::InvalidArgument(problem.into()).into());
            }
        };
        let outcome =
            self.proposer.for_graph(graph).propose(command, deadline).await.map_err(Error::from)?;
        let map = self.mirror.graph(graph).map_or(Bytes::new(), |it| encode(&*it.map()));
        Ok(Response::new(AskBackupReply { outcome: encode(&outcome), map }))
    }

    type WorkStream = Replies<WorkerOutput>;

    async fn work(
        &self,
        request: Request<Streaming<WorkerInput>>,
    ) -> Result<Response<Self::WorkStream>, Status> {
        let mut inputs = request.into_inner();
        let first = inputs.message().await?;
        let first = first.ok_or_else(|| Error::InvalidArgument("the call is empty".into()))?;
        Ok(Response::new(self.backup_workers.start(first, inputs, self.disk_reserve()?)?))
    }

    async fn lend(&self, request: Request<LendRequest>) -> Result<Response<LendReply>, Status> {
        let LendRequest { graph, partition, through } = request.into_inner();
        let (partition, through) = (PartitionId(partition), through.parse::<Mark>()?);
        let manifest = self.ask_replicas(graph, Lend { partition }).await?;
        let epoch =
            Manifest::decode(&manifest).map_err(|it| Status::internal(it.to_string()))?.epoch;
        let state = self.mirror.graph(GraphId(graph)).map(|it| it.state()).filter(|state| {
            let mut later = state.log.after(epoch).take_while(|it| it.epoch <= through.epoch);
            state.holds(through)
                && state.log.covers(partition, epoch)
                && !later.any(|it| it.changes(partition))
        });
        let state = state.ok_or_else(|| {
            Error::unavailable(format!(
                "partition {partition} has not saved epoch {} yet",
                through.epoch
            ))
        })?;
        Ok(Response::new(LendReply {
            manifest,
            mark: state.layout.lineage.mark(epoch.max(through.epoch)).to_string(),
        }))
    }

    async fn give_back(
        &self,
        request: Request<GiveBackRequest>,
    ) -> Result<Response<GiveBackReply>, Status> {
        let GiveBackRequest { graph, partition } = request.into_inner();
        self.ask_replicas(graph, EndLoans { partition: PartitionId(partition) }).await?;
        Ok(Response::new(GiveBackReply {}))
    }

    async fn read_span(
        &self,
        request: Request<ReadSpanRequest>,
    ) -> Result<Response<ReadSpanReply>, Status> {
        let ReadSpanRequest { graph, partition, file, span } = request.into_inner();
        let (partition, file) = (PartitionId(partition), decode(&file)?);
        let question = ReadPages { partition, file, span, first: 0, end: u32::MAX };
        let FoundPages { bytes, checksums } = self.ask_replicas(graph, question).await?;
        Ok(Response::new(ReadSpanReply { bytes, checksums }))
    }

    async fn read_parts(
        &self,
        request: Request<ReadPartsRequest>,
    ) -> Result<Response<ReadPartsReply>, Status> {
        let ReadPartsRequest { graph, partition, writes } = request.into_inner();
        let writes: Vec<WriteId> = decode(&writes)?;
        let question = Fetch {
            partition: PartitionId(partition),
            writes: writes.clone(),
            after: Epoch(0),
            enough: None,
        };
        let found = self.ask_replicas(graph, question).await?.parts.into_iter().zip(writes);
        let found = found.take_while(|((own, _), wanted)| own == wanted);
        let (parts, checksums): (Vec<_>, _) =
            found.map(|((_, part), _)| part.into_pieces()).unzip();
        if parts.is_empty() {
            return Err(Status::not_found(format!("it lacks a write to partition {partition}")));
        }
        Ok(Response::new(ReadPartsReply { parts, checksums }))
    }
}

impl Server {
    async fn ask_replicas<Q: Question>(&self, graph: u64, question: Q) -> Result<Q::Answer, Error> {
        let hosted = self.started()?.graphs.get(GraphId(graph));
        let replicas: Arc<Replicas> = hosted
            .ok_or_else(|| Error::unavailable("it does not have the graph"))?
            .replicas
            .clone();
        let answer = replicas.ask_itself(GraphId(graph), question).await;
        answer.map_err(|problem| Error::unavailable(problem.to_string()))
    }
}

fn decode<T: Wire>(bytes: &[u8]) -> Result<T, Error> {
    messages::decode(bytes)
        .map_err(|error| Error::InvalidArgument(format!("use the servers' release: {error}")))
}
