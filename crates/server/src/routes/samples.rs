//! The calls `Sample` and `Features`: which graph they are about, and whether the caller may read it.

use std::time::Duration;

use shoal_client::{Call, Client};
use shoal_protocol::history::Mark;
use shoal_protocol::limits::DEFAULT_GRAPH;
use shoal_protocol::{Error, GRAPH_HEADER, GRAPH_NAME_HEADER};
use shoal_types::{Epoch, GraphId};
use tokio::time::{Instant, timeout};
use tonic::Request;

use super::{deadline, grant_of, priority_of};
use crate::samplers::Terms;
use crate::server::Server;

/// How long a read waits for the catalog to confirm a graph's name, before it asks the other servers.
const CONFIRMATION: Duration = Duration::from_millis(300);
/// A writer is acknowledged before most servers have heard of its epoch. A read waits this long for its own to hear.
const NEWS: Duration = Duration::from_millis(20);

impl Server {
    pub(super) async fn read<Q: Send + Sync + 'static, R: Send + 'static>(
        &self,
        request: Request<Q>,
        min_epoch: Epoch,
        answer: fn(&Client, &Q, &Call) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let (deadline, priority) = (deadline(&request), priority_of(&request)?);
        let ((mut headers, extensions, request), samplers) =
            (request.into_parts(), &self.started()?.samplers);
        let soon = deadline.min(Instant::now() + CONFIRMATION);
        let graph = match self.meant_graph(&headers, soon).await {
            Err(Error::Unavailable { .. }) => {
                if !headers.contains_key(GRAPH_HEADER) {
                    let name = headers.get(GRAPH_NAME_HEADER);
                    let name = name.map_or(DEFAULT_GRAPH, |it| it.to_str().unwrap_or_default());
                    let found = samplers.find(&self.address, name, deadline).await?;
                    headers.insert(GRAPH_HEADER, found.0.into());
                }
                self.meant_graph(&headers, deadline).await?
            }
            found => found?,
        };
        grant_of(&extensions).cover(|| self.mirror.name_of(graph))?;
        let known = self.mark_of(graph, min_epoch, deadline).await;
        let read = move |client: &Client, call: &Call| {
            known.map_or(Ok(()), |mark| client.advance_to_mark(mark))?;
            answer(client, &request, call)
        };
        let terms = Terms { priority, deadline, bytes: 0, reply: extensions.get().cloned() };
        samplers.read((&self.address, graph), terms, read).await
    }

    /// The mark of an epoch, if this server knows of it or does in a moment. A read of it then need not ask whether it
    /// exists, and can share its calls.
    async fn mark_of(&self, graph: GraphId, epoch: Epoch, deadline: Instant) -> Option<Mark> {
        let (mirror, now) = (self.mirror.graph(graph)?, Instant::now());
        let patience = NEWS.min(deadline.saturating_duration_since(now) / 8);
        let state = timeout(patience, mirror.wait_for(|it| it.newest() >= epoch)).await.ok()?;
        Some(state.layout.lineage.mark(epoch))
    }
}
