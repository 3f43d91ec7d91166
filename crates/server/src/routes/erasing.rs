//! The calls that erase nodes, and wait until they are gone.

use std::time::Duration;

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_ERASED_IDS;
use shoal_protocol::proto::{AwaitErasureReply, AwaitErasureRequest, EraseReply, EraseRequest};
use shoal_types::{Epoch, GraphId, NodeId};
use tokio::time::{Instant, timeout_at};

use crate::server::Server;

const LONGEST_WAIT: Duration = Duration::from_secs(1);

impl Server {
    pub(super) async fn erase_nodes(
        &self,
        graph: GraphId,
        EraseRequest { r#type, ids, nonce }: EraseRequest,
        deadline: Instant,
    ) -> Result<EraseReply, Error> {
        if ids.len() > MAX_ERASED_IDS {
            return Err(Error::InvalidArgument(format!(
                "{} ids are over the limit of {MAX_ERASED_IDS}: split them",
                ids.len()
            )));
        } else if let Some(id) = ids.iter().find(|&&id| id < 0) {
            return Err(Error::InvalidArgument(format!(
                "{id} is not a node's id: ids are never negative"
            )));
        }
        let hosted = self.started()?.graphs.wait_for(graph, deadline).await?;
        let key = format!("\0erasure {}", nonce.unwrap_or_else(rand::random));
        let erasing =
            hosted.gateway.erase((&r#type, ids.into_iter().map(NodeId).collect()), key, deadline);
        match erasing.await {
            Ok((epoch, found)) => Ok(EraseReply { epoch: epoch.0, found }),
            Err(Error::WriteInDoubt { cause, .. }) => {
                Err(Error::change_in_doubt(cause, "Erase the same nodes again"))
            }
            Err(error) => Err(error),
        }
    }

    pub(super) async fn await_purge(
        &self,
        graph: GraphId,
        AwaitErasureRequest { epoch, strings }: AwaitErasureRequest,
        deadline: Instant,
    ) -> Result<AwaitErasureReply, Error> {
        let (hosted, mut strings) =
            (self.started()?.graphs.wait_for(graph, deadline).await?, strings.map(Epoch));
        let waiting = hosted.gateway.await_erasure(Epoch(epoch), &mut strings, deadline);
        let away = timeout_at(deadline.min(Instant::now() + LONGEST_WAIT), waiting)
            .await
            .ok()
            .transpose()?;
        Ok(AwaitErasureReply {
            finished: away.is_some(),
            away: away.unwrap_or_default(),
            strings: strings.map(|it| it.0),
        })
    }
}
