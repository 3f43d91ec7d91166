//! The public calls. Writes go to the gateway. Pins go to the catalog, and so do calls about bookmarks,
//! which record how far a writer has read its input.

use std::time::Duration;

use shoal_catalog::{Command, Digest, GroupChange, Outcome, Refusal, State};
use shoal_client::Client;
use shoal_protocol::access::Right;
use shoal_protocol::bookmarks::{WRITES_PREFIX, is_for_operators};
use shoal_protocol::history::Mark;
use shoal_protocol::limits::{
    DEFAULT_GRAPH, GATEWAY_HEADER, MAP_HEADER, MAX_FEEDS, MAX_NAME_BYTES,
};
use shoal_protocol::proto::graph_server::Graph;
use shoal_protocol::proto::{AddEdgeTypeRequest, AddNodeTypeRequest};
use shoal_protocol::proto::{
    AddFeaturesRequest, BacklogReply, BacklogRequest, ChangeFeaturesReply, ChangeRulesReply,
    ChangeRulesRequest, DescribeReply, DescribeRequest, DropFeaturesRequest, ListBookmarksReply,
    ListBookmarksRequest, MoveClockReply, MoveClockRequest, NoteRefusalReply, NoteRefusalRequest,
    PinReply, PinRequest, ReadBookmarkReply, ReadBookmarkRequest, ResolveReply, ResolveRequest,
    SetFeedsReply, SetFeedsRequest, ShowFeaturesRequest, UnpinReply, UnpinRequest, WithdrawReply,
    WithdrawRequest, WriteReply, WriteRequest,
};
use shoal_protocol::proto::{AwaitErasureReply, AwaitErasureRequest, EraseReply, EraseRequest};
use shoal_protocol::proto::{FeaturesReply, FeaturesRequest, SampleReply, SampleRequest};
use shoal_protocol::{Error, GRAPH_HEADER, GRAPH_NAME_HEADER, MARK_HEADER};
use shoal_types::{Epoch, GraphId, Relation, Repeats, TableId};
use tokio::time::{Instant, timeout};
use tonic::metadata::MetadataMap;
use tonic::{Request, Response, Status};

use super::{deadline, features, grant_of};
use crate::catalog::ProposeError;
use crate::gateway::future::refuse_future;
use crate::meters::METERS;
use crate::server::Server;

/// How long a call waits for the mirror to reach what its client has seen, before asking the leader.
const MIRROR_DELAY: Duration = Duration::from_millis(100);
const DEFAULT_IDLE_AFTER: Duration = Duration::from_secs(30);

/// Refuses a write that would change what a swap or a drop relies on, unless it comes from an operator.
fn guard_proof(request: &Request<WriteRequest>) -> Result<(), Error> {
    match request.get_ref().bookmark.as_ref().map(|it| &it.name) {
        Some(name)
            if is_for_operators(name) && grant_of(request.extensions()).right < Right::Admin =>
        {
            Err(Error::Unauthorized(format!(
                "swaps rely on the bookmark {name:?}, so moving it needs the admin right"
            )))
        }
        _ => Ok(()),
    }
}

#[tonic::async_trait]
impl Graph for Server {
    async fn write(&self, request: Request<WriteRequest>) -> Result<Response<WriteReply>, Status> {
        guard_proof(&request)?;
        let (graph, deadline) = self.target(&request).await?;
        let call = super::writes::call_of(&request, deadline)?;
        let (began, write) = (Instant::now(), request.into_inner());
        let edges = write.counts().0 + write.src_names.len();
        let edges = edges + write.edges.iter().map(|it| it.src_names.len()).sum::<usize>();
        let serving = self.started()?.graphs.wait_for(graph, deadline).await?;
        let answer = match super::strings::needs_strings(&write, &serving) {
            false => serving.write(write, call).await,
            true => Box::pin(self.write_with_strings((graph, &serving), write, call)).await,
        };
        METERS.wrote(&answer, edges, began.elapsed());
        let mut reply = Response::new(answer?);
        reply.metadata_mut().insert(GATEWAY_HEADER, serving.next_gateway().0.into());
        reply.metadata_mut().insert(MAP_HEADER, serving.map_version().into());
        Ok(reply)
    }

    async fn sample(
        &self,
        request: Request<SampleRequest>,
    ) -> Result<Response<SampleReply>, Status> {
        let least = Epoch(request.get_ref().min_epoch);
        Ok(Response::new(self.read(request, least, Client::answer_sample).await?))
    }

    async fn features(
        &self,
        request: Request<FeaturesRequest>,
    ) -> Result<Response<FeaturesReply>, Status> {
        let least = Epoch(request.get_ref().min_epoch);
        Ok(Response::new(self.read(request, least, Client::answer_features).await?))
    }

    async fn backlog(
        &self,
        request: Request<BacklogRequest>,
    ) -> Result<Response<BacklogReply>, Status> {
        let (graph, _) = self.target(&request).await?;
        let is_moving =
            self.started()?.graphs.get(graph).is_some_and(|it| it.gateway.has_backlog());
        Ok(Response::new(BacklogReply { is_moving }))
    }

    async fn withdraw(
        &self,
        request: Request<WithdrawRequest>,
    ) -> Result<Response<WithdrawReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let WithdrawRequest { key, call } = request.into_inner();
        if call == 0 {
            let problem = "a withdrawal needs a call's number".into();
            return Err(Error::InvalidArgument(problem).into());
        }
        let command = Command::Withdraw { key: Digest::of(checked(key)?.as_bytes()), call };
        self.proposer.for_graph(graph).propose(command, deadline).await.map_err(Error::from)?;
        Ok(Response::new(WithdrawReply {}))
    }

    async fn note_refusal(
        &self,
        request: Request<NoteRefusalRequest>,
    ) -> Result<Response<NoteRefusalReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let NoteRefusalRequest { earliest, latest, bookmark } = request.into_inner();
        let bookmark = bookmark.map(checked).transpose()?;
        let is_span =
            earliest <= latest && [earliest, latest].into_iter().all(shoal_types::Timed::is_valid);
        if !is_span && (bookmark.is_none() || [earliest, latest] != [i64::MIN; 2]) {
            let problem = format!("{earliest} to {latest} is not a span of time");
            return Err(Error::InvalidArgument(problem).into());
        }
        let gateway = &self.started()?.graphs.wait_for(graph, deadline).await?.gateway;
        if is_span {
            gateway.note_refusal(bookmark.as_deref(), earliest..=latest);
        }
        gateway.note_waiting(bookmark, deadline).await?;
        Ok(Response::new(NoteRefusalReply {}))
    }

    async fn read_bookmark(
        &self,
        request: Request<ReadBookmarkRequest>,
    ) -> Result<Response<ReadBookmarkReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let name = checked(request.into_inner().name)?;
        let outcome =
            self.proposer.for_graph(graph).propose(Command::ReadBookmark(name), deadline).await;
        match outcome.map_err(Error::from)? {
            Outcome::Bookmark(value) => {
                Ok(Response::new(ReadBookmarkReply { value: value.into() }))
            }
            other => unreachable!("a bookmark was answered with {other:?}"),
        }
    }

    async fn list_bookmarks(
        &self,
        request: Request<ListBookmarksRequest>,
    ) -> Result<Response<ListBookmarksReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let catalog = self.proposer.for_graph(graph);
        let listed = loop {
            match catalog.propose(Command::ListBookmarks, deadline).await {
                // Each entry of the catalog's log answers only a few listings.
                Err(ProposeError::Refused(Refusal::Bookmark(_))) => {}
                listed => break listed,
            }
        };
        match listed.map_err(Error::from)? {
            Outcome::Bookmarks(epoch, all) => {
                let all = all.into_iter().map(|(name, value)| (name, value.into()));
                let (writes, bookmarks) = all.partition(|it| it.0.starts_with(WRITES_PREFIX));
                Ok(Response::new(ListBookmarksReply { epoch: epoch.0, bookmarks, writes }))
            }
            other => unreachable!("a list of bookmarks was answered with {other:?}"),
        }
    }

    async fn move_clock(
        &self,
        request: Request<MoveClockRequest>,
    ) -> Result<Response<MoveClockReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let MoveClockRequest { to } = request.into_inner();
        if !shoal_types::Timed::is_valid(to) {
            return Err(Error::InvalidArgument(format!("{to} is not a time")).into());
        }
        let hosted = self.started()?.graphs.wait_for(graph, deadline).await?;
        if let Some(schema) = self.proposer.for_graph(graph).newest_state(deadline).await?.schema()
        {
            refuse_future(&hosted.replicas, schema, to).await?;
        }
        match self
            .proposer
            .for_graph(graph)
            .propose(Command::MoveClock(to), deadline)
            .await
            .map_err(ProposeError::of_change)?
        {
            Outcome::Clock(clock) => Ok(Response::new(MoveClockReply { clock })),
            other => unreachable!("a move of the clock was answered with {other:?}"),
        }
    }

    async fn set_feeds(
        &self,
        request: Request<SetFeedsRequest>,
    ) -> Result<Response<SetFeedsReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let SetFeedsRequest { names, idle_after_ms, nonce, known_version } = request.into_inner();
        let idle_after = idle_after_ms.map_or(DEFAULT_IDLE_AFTER, Duration::from_millis);
        if names.len() > MAX_FEEDS {
            return Err(
                Error::InvalidArgument(format!("a graph may have {MAX_FEEDS} feeds")).into()
            );
        }
        if idle_after.is_zero() {
            return Err(
                Error::InvalidArgument("idle_after must be at least a millisecond".into()).into()
            );
        }
        let names = names.into_iter().map(checked).collect::<Result<_, _>>()?;
        let command = Command::SetFeeds {
            names,
            idle_after,
            nonce: nonce.unwrap_or_else(rand::random),
            known_version,
        };
        let catalog = self.proposer.for_graph(graph);
        catalog.propose(command, deadline).await.map_err(ProposeError::of_change)?;
        Ok(Response::new(SetFeedsReply {}))
    }

    async fn add_features(
        &self,
        request: Request<AddFeaturesRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let AddFeaturesRequest {
            node_type,
            name,
            dim,
            dtype,
            columns,
            nonce,
            hidden,
            known_version,
            in_order,
            time_column,
        } = request.into_inner();
        let (columns, dtype) = features::shape(dim, &dtype, columns)?;
        let change = match hidden {
            true if in_order => {
                let state = self.proposer.for_graph(graph).newest_state(deadline).await?;
                GroupChange::HideInOrder(
                    columns,
                    dtype,
                    time_column.filter(|_| state.layout.uses(15)),
                )
            }
            true => GroupChange::Hide(columns, dtype),
            false => GroupChange::Add(columns, dtype),
        };
        self.change_features(graph, (node_type, name, change, nonce), known_version, deadline).await
    }

    async fn show_features(
        &self,
        request: Request<ShowFeaturesRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let ShowFeaturesRequest { node_type, name, table, nonce } = request.into_inner();
        let change = GroupChange::Show(TableId(table));
        self.change_features(graph, (node_type, name, change, nonce), None, deadline).await
    }

    async fn abandon_features(
        &self,
        request: Request<ShowFeaturesRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let ShowFeaturesRequest { node_type, name, table, nonce } = request.into_inner();
        let change = GroupChange::Abandon(TableId(table));
        self.change_features(graph, (node_type, name, change, nonce), None, deadline).await
    }

    async fn drop_features(
        &self,
        request: Request<DropFeaturesRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let DropFeaturesRequest { node_type, name, nonce, hidden, known_version } =
            request.into_inner();
        let change = hidden.map(TableId).map_or(GroupChange::Drop, GroupChange::Abandon);
        self.change_features(graph, (node_type, name, change, nonce), known_version, deadline).await
    }

    async fn erase(&self, request: Request<EraseRequest>) -> Result<Response<EraseReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        Ok(Response::new(self.erase_nodes(graph, request.into_inner(), deadline).await?))
    }

    async fn await_erasure(
        &self,
        request: Request<AwaitErasureRequest>,
    ) -> Result<Response<AwaitErasureReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        Ok(Response::new(self.await_purge(graph, request.into_inner(), deadline).await?))
    }

    async fn add_node_type(
        &self,
        request: Request<AddNodeTypeRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        self.add_nodes(graph, request.into_inner(), deadline).await.map(Response::new)
    }

    async fn add_edge_type(
        &self,
        request: Request<AddEdgeTypeRequest>,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        self.add_relation(graph, request.into_inner(), deadline).await.map(Response::new)
    }

    async fn change_rules(
        &self,
        request: Request<ChangeRulesRequest>,
    ) -> Result<Response<ChangeRulesReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let ChangeRulesRequest { windows, row_step, may_shorten, nonce, known_version } =
            request.into_inner();
        let catalog = self.proposer.for_graph(graph);
        let state = catalog.newest_state(deadline).await?;
        let mut windows = Vec::from_iter(windows.into_iter().map(|it| (TableId(it.0), it.1)));
        windows.sort_unstable();
        let change = shoal_types::RuleChange { windows, row_step, may_shorten };
        state
            .schema()
            .map_or(Ok(()), |it| it.check_reverses(&change))
            .map_err(Error::InvalidArgument)?;
        let command = Command::ChangeRules {
            change,
            nonce: nonce.unwrap_or_else(rand::random),
            known_version,
        };
        let epoch =
            match catalog.propose(command, deadline).await.map_err(ProposeError::of_change)? {
                Outcome::Rules(epoch) => epoch.0,
                _ => return Err(super::reused_nonce()),
            };
        let schema = catalog.schema_for_reply(deadline).await;
        Ok(Response::new(ChangeRulesReply { epoch, schema }))
    }

    async fn pin(&self, request: Request<PinRequest>) -> Result<Response<PinReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let PinRequest { name, epoch, nonce, known_version } = request.into_inner();
        let nonce = nonce.unwrap_or_else(rand::random);
        let command = Command::Pin {
            name: checked(name.clone())?,
            epoch: Epoch(epoch),
            nonce,
            known_version,
        };
        self.change_pin(graph, name, command, deadline).await?;
        Ok(Response::new(PinReply {}))
    }

    async fn unpin(&self, request: Request<UnpinRequest>) -> Result<Response<UnpinReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let UnpinRequest { name, nonce, known_version } = request.into_inner();
        let command = Command::Unpin {
            name: checked(name.clone())?,
            nonce: nonce.unwrap_or_else(rand::random),
            known_version,
        };
        self.change_pin(graph, name, command, deadline).await?;
        Ok(Response::new(UnpinReply {}))
    }

    async fn describe(
        &self,
        request: Request<DescribeRequest>,
    ) -> Result<Response<DescribeReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let state = self.proposer.for_graph(graph).newest_state(deadline).await?;
        let schema = state.schema().filter(|_| state.newest() >= Epoch::IMPORT);
        let schema = schema.ok_or_else(|| Error::unavailable(Refusal::NoGraph.to_string()))?;
        // The catalog counts all that was written. Only the replicas know how many repeated edges were
        // merged, and what has been removed or has left the window.
        let keeps_all = |it: &Relation| {
            it.repeats == Repeats::Keep && it.window.is_none() && !it.began_with_removals
        };
        let has_window = schema.timed.is_some_and(|timed| timed.window.is_some());
        let (state, (nodes, edges)) = match schema.relations.iter().all(keeps_all) {
            _ if request.get_ref().skip_counts => (state.clone(), (0, 0)),
            true if !has_window && !state.layout.has_removals => (state.clone(), (state.nodes, state.edges)),
            _ => self.count(graph, &state).await.ok_or_else(|| {
                Error::unavailable("a partition is down or behind, so the graph cannot be counted: see `shoal status`")
            })?,
        };
        let pins = state.layout.pins.iter().map(|(name, epoch)| (name.clone(), epoch.0)).collect();
        let schema = shoal_wire::encode(state.schema().unwrap_or(schema)).into();
        Ok(Response::new(DescribeReply {
            epoch: state.newest().0,
            nodes,
            edges,
            pins,
            schema,
            version: state.layout.version,
        }))
    }

    async fn resolve(
        &self,
        request: Request<ResolveRequest>,
    ) -> Result<Response<ResolveReply>, Status> {
        let (graph, deadline) = self.target(&request).await?;
        let ResolveRequest { pin, ago_ms } = request.into_inner();
        let epoch = match pin.map(checked).transpose()? {
            None if let Some(ago) = ago_ms.map(Duration::from_millis) => {
                let state = self.proposer.for_graph(graph).newest_state(deadline).await?;
                state.log.last_as_old_as(ago, state.now).max(Epoch::IMPORT).min(state.newest())
            }
            None => self.proposer.for_graph(graph).newest_epoch(deadline).await?,
            Some(name) => {
                let missing = || {
                    Error::InvalidArgument(format!(
                        "no pin is named {name:?}; `shoal status` lists the pins"
                    ))
                };
                *self
                    .proposer
                    .for_graph(graph)
                    .newest_state(deadline)
                    .await?
                    .layout
                    .pins
                    .get(&name)
                    .ok_or_else(missing)?
            }
        };
        if epoch < Epoch::IMPORT {
            return Err(Error::unavailable(Refusal::NoGraph.to_string()).into());
        }
        Ok(Response::new(ResolveReply { epoch: epoch.0 }))
    }
}

impl Server {
    async fn change_pin(
        &self,
        graph: GraphId,
        name: String,
        command: Command,
        deadline: Instant,
    ) -> Result<(), Error> {
        match self.proposer.for_graph(graph).propose(command, deadline).await {
            Err(ProposeError::InDoubt(cause)) => Err(Error::WriteInDoubt { key: name, cause }),
            decided => Ok(decided.map(drop)?),
        }
    }

    /// The graph that a call is about, and the call's deadline, which includes the time to find it.
    async fn target<T>(&self, request: &Request<T>) -> Result<(GraphId, Instant), Error> {
        let deadline = deadline(request);
        let graph = self.meant_graph(request.metadata(), deadline).await?;
        grant_of(request.extensions()).cover(|| self.mirror.name_of(graph))?;
        Ok((graph, deadline))
    }

    /// The graph that a call is about. It refuses a client of another graph or history, such as one
    /// that was once served at this address.
    pub(super) async fn meant_graph(
        &self,
        headers: &MetadataMap,
        deadline: Instant,
    ) -> Result<GraphId, Error> {
        let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let (id, name) = (header(GRAPH_HEADER), header(GRAPH_NAME_HEADER).unwrap_or(DEFAULT_GRAPH));
        let mark = header(MARK_HEADER).map(str::parse::<Mark>).transpose()?;
        let find = |root: &State| {
            let id = id.map_or_else(
                || root.layout.names.get(name).copied(),
                |id| id.parse().ok().map(GraphId),
            )?;
            let state = self.mirror.graph(id)?.state();
            mark.is_none_or(|mark| state.holds(mark)).then_some(id)
        };
        let root = if id.is_none() {
            // The name may have been given to another graph while this server was paused or cut off.
            self.proposer.newest_names(deadline).await?
        } else {
            // The mirror is often a moment behind the client, so ask the catalog before refusing.
            match timeout(MIRROR_DELAY, self.mirror.wait_for(|root| find(root).is_some())).await {
                Ok(root) => root,
                Err(_) => self.proposer.newest_state(deadline).await?,
            }
        };
        find(&root).ok_or_else(|| match id.is_some() || mark.is_some() {
            true => Error::other_history(),
            false => Error::no_graph(name),
        })
    }
}

fn checked(name: String) -> Result<String, Error> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(Error::InvalidArgument(format!(
            "a name must have from 1 to {MAX_NAME_BYTES} bytes"
        )));
    }
    Ok(name)
}
