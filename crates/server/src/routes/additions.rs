//! The calls that add types of node and relations.

use shoal_catalog::{Command, Outcome};
use shoal_protocol::Error;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::proto::{AddEdgeTypeRequest, AddNodeTypeRequest, ChangeFeaturesReply};
use shoal_protocol::version::Level;
use shoal_types::names::NameTable;
use shoal_types::{Addition, Epoch, GraphId, NewNodeType, NewRelation, Repeats};
use tokio::time::Instant;
use tonic::Status;

use super::features::shape;
use crate::catalog::ProposeError;
use crate::server::Server;

impl Server {
    pub(super) async fn add_nodes(
        &self,
        graph: GraphId,
        AddNodeTypeRequest { name, dim, dtype, columns, name_bytes, nonce }: AddNodeTypeRequest,
        deadline: Instant,
    ) -> Result<ChangeFeaturesReply, Status> {
        let (columns, dtype) =
            shape(dim, if dtype.is_empty() { "float32" } else { &dtype }, columns)?;
        self.require_additions(graph, deadline).await?;
        let names = name_bytes.map(|bytes| self.table_of_names(graph, bytes)).transpose()?;
        let addition = Addition::NodeType(NewNodeType { name, columns, dtype, names });
        self.propose_addition(graph, addition, nonce, deadline).await
    }

    pub(super) async fn add_relation(
        &self,
        graph: GraphId,
        request: AddEdgeTypeRequest,
        deadline: Instant,
    ) -> Result<ChangeFeaturesReply, Status> {
        let relation = NewRelation {
            key: (request.src_type, request.relation, request.dst_type),
            attributes: shape(request.edge_dim, "float32", request.columns)?.0,
            edge_ids: request.edge_ids,
            window: request.window,
            directed: request.directed,
            repeats: if request.merges_repeats { Repeats::Merge } else { Repeats::Keep },
            weight: request.weight,
        };
        self.require_additions(graph, deadline).await?;
        self.propose_addition(graph, Addition::Relation(relation), request.nonce, deadline).await
    }

    /// Brings the mirror up to date, and refuses while a member of the catalog might not be able to read the command.
    async fn require_additions(&self, graph: GraphId, deadline: Instant) -> Result<(), Error> {
        self.started()?;
        match self
            .proposer
            .for_graph(graph)
            .newest_state(deadline)
            .await?
            .layout
            .has(Level::ADDED_TYPES)
        {
            true => Ok(()),
            false => Err(Error::InvalidArgument(Level::ADDED_TYPES.refuse("adding a type"))),
        }
    }

    /// A graph's table of string ids, if that takes strings of so many bytes.
    fn table_of_names(&self, graph: GraphId, bytes: u32) -> Result<NameTable, Error> {
        let name = format!("{COMPANION_PREFIX}{}", self.mirror.name_of(graph).unwrap_or_default());
        let id = self.mirror.state().layout.names.get(&name).copied();
        let state = id.and_then(|it| self.mirror.graph(it)).map(|it| it.state());
        let table =
            state.filter(|it| it.newest() >= Epoch::IMPORT).and_then(|it| it.schema()?.names());
        match table {
            Some(table) if table.width >= bytes => Ok(table),
            Some(NameTable { width, .. }) => Err(Error::InvalidArgument(format!(
                "all types share one table of string ids, which takes up to {width} bytes for each, and not {bytes}"
            ))),
            None => Err(Error::InvalidArgument(
                "the graph has no table of string ids yet: add this type with `shoal add-type`"
                    .into(),
            )),
        }
    }

    async fn propose_addition(
        &self,
        graph: GraphId,
        addition: Addition,
        nonce: Option<u64>,
        deadline: Instant,
    ) -> Result<ChangeFeaturesReply, Status> {
        let command = Command::AddType { addition, nonce: nonce.unwrap_or_else(rand::random) };
        let catalog = self.proposer.for_graph(graph);
        match catalog.propose(command, deadline).await.map_err(ProposeError::of_change)? {
            Outcome::Group(table, epoch) => {
                let schema = catalog.schema_for_reply(deadline).await;
                Ok(ChangeFeaturesReply { epoch: epoch.0, table: table.0, schema })
            }
            _ => Err(super::reused_nonce()),
        }
    }
}
