//! The calls `Sample` and `Features`: which graph they are about, and whether the caller may read it.

use std::time::Duration;

use shoal_client::{Call, Client};
use shoal_protocol::limits::DEFAULT_GRAPH;
use shoal_protocol::{Error, GRAPH_HEADER, GRAPH_NAME_HEADER};
use tokio::time::Instant;
use tonic::Request;

use super::{deadline, grant_of, priority_of};
use crate::server::Server;

/// How long a read waits for the catalog to confirm a graph's name, before it asks the other servers.
const CONFIRMATION: Duration = Duration::from_millis(300);

impl Server {
    pub(super) async fn read<Q: Send + Sync + 'static, R: Send + 'static>(
        &self,
        request: Request<Q>,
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
        let read = move |client: &Client, call: &Call| answer(client, &request, call);
        samplers.read((&self.address, graph), (priority, deadline), read).await
    }
}
