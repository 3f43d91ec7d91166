//! The calls that erase nodes, and wait until they are gone.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_ERASED_IDS;
use shoal_protocol::proto::{AwaitErasureReply, AwaitErasureRequest, EraseReply, EraseRequest};
use shoal_types::{Epoch, GraphId};
use tokio::time::{Instant, timeout_at};

use crate::server::Server;

const LONGEST_WAIT: Duration = Duration::from_secs(1);

impl Server {
    pub(super) async fn erase_nodes(
        &self,
        graph: GraphId,
        request: EraseRequest,
        deadline: Instant,
    ) -> Result<EraseReply, Error> {
        let ids = &request.ids;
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
        match hosted.gateway.erase(request, deadline).await {
            Err(Error::WriteInDoubt { cause, .. }) => {
                Err(Error::change_in_doubt(cause, "Erase the same nodes again"))
            }
            outcome => outcome,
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
        let mut set_aside = Vec::new();
        if away.is_some() {
            let table = hosted.gateway.names().ok().map(|it| it.graph());
            let survey = self.survey(|_| None).await;
            for (&server, report) in &survey.reports {
                let purges = report.purges.iter().filter(|it| it.0 == graph || Some(it.0) == table);
                let address = survey.state.layout.address(server).unwrap_or_default();
                let folders = BTreeSet::from_iter(purges.flat_map(|it| &it.1.set_aside));
                set_aside.extend(folders.into_iter().map(|it| format!("{address}:{it}")));
            }
        }
        Ok(AwaitErasureReply {
            set_aside,
            finished: away.is_some(),
            away: away.unwrap_or_default(),
            strings: strings.map(|it| it.0),
        })
    }
}
