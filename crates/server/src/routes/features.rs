//! The calls that add and drop groups of features.

use shoal_catalog::{Command, GroupChange, Outcome};
use shoal_protocol::Error;
use shoal_protocol::proto::{self, ChangeFeaturesReply};
use shoal_types::{Column, ColumnSet, Dtype, GraphId};
use tokio::time::Instant;
use tonic::{Response, Status};

use crate::catalog::ProposeError;
use crate::server::Server;

/// The shape that a request gives to a new group.
pub(super) fn shape(
    dim: u32,
    dtype: &str,
    columns: Vec<proto::Column>,
) -> Result<(ColumnSet, Dtype), Error> {
    let known = Dtype::ALL.into_iter().find(|it| it.to_string() == dtype);
    let dtype = known
        .ok_or_else(|| Error::InvalidArgument(format!("{dtype:?} is not a type of feature")))?;
    if columns.is_empty() {
        return Ok((ColumnSet::unnamed(dim), dtype));
    }
    let columns =
        ColumnSet::of(columns.into_iter().map(|it| Column { name: it.name, width: it.width }));
    if columns.dim() != dim {
        return Err(Error::InvalidArgument(format!(
            "the widths of the columns do not add up to {dim}"
        )));
    }
    Ok((columns, dtype))
}

impl Server {
    /// Has the catalog change a group.
    pub(super) async fn change_features(
        &self,
        graph: GraphId,
        (node_type, name, change, nonce): (String, String, GroupChange, Option<u64>),
        known_version: Option<u64>,
        deadline: Instant,
    ) -> Result<Response<ChangeFeaturesReply>, Status> {
        let hosted = self.started()?.graphs.wait_for(graph, deadline).await?;
        if hosted.replicas.ports().catalog.named_graph().is_some() {
            return Err(
                Error::InvalidArgument("a table of string ids cannot be changed".into()).into()
            );
        }
        let nonce = nonce.unwrap_or_else(rand::random);
        let command = Command::ChangeFeatures { node_type, name, change, nonce, known_version };
        let catalog = self.proposer.for_graph(graph);
        let outcome = catalog.propose(command, deadline).await;
        match outcome.map_err(ProposeError::of_change)? {
            Outcome::Group(table, epoch) => {
                let schema = catalog.schema_for_reply(deadline).await;
                Ok(Response::new(ChangeFeaturesReply { epoch: epoch.0, table: table.0, schema }))
            }
            _ => Err(super::reused_nonce()),
        }
    }
}
