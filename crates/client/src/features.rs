//! Adds and drops groups of features on a live graph, and finds out which it has.

use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::{Column, ColumnSet, Dtype, Epoch, Schema};

use crate::{Call, Client};

const REMEDY: &str = "Look at the graph's features to see whether the change was made";

impl Client {
    /// Adds a group to a type of node, which is "" in a graph without types. Its rows are zeros until they are
    /// written. Returns the first epoch that has it.
    pub fn add_features(
        &self,
        node_type: &str,
        name: &str,
        columns: ColumnSet,
        dtype: Dtype,
        call: &Call,
    ) -> Result<Epoch, Error> {
        let column = |it: &Column| proto::Column { name: it.name.clone(), width: it.width };
        let request = proto::AddFeaturesRequest {
            node_type: node_type.into(),
            name: name.into(),
            dim: columns.dim(),
            dtype: dtype.to_string(),
            columns: columns.named().iter().map(column).collect(),
            nonce: getrandom::u64().ok(),
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.add_features(request).await;
        let reply = self.cluster.change(self.deadline(call), request, REMEDY, send)?;
        self.newest_schema(call).map(|_| Epoch(reply.epoch))
    }

    /// Drops a group. Earlier epochs keep it. Returns the first epoch that does not have it.
    pub fn drop_features(&self, node_type: &str, name: &str, call: &Call) -> Result<Epoch, Error> {
        let (node_type, name) = (node_type.into(), name.into());
        let request = proto::DropFeaturesRequest { node_type, name, nonce: getrandom::u64().ok() };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.drop_features(request).await;
        let reply = self.cluster.change(self.deadline(call), request, REMEDY, send)?;
        self.newest_schema(call).map(|_| Epoch(reply.epoch))
    }

    /// The whole schema, with every group that was added or dropped before this call. It needs the catalog.
    pub fn newest_schema(&self, call: &Call) -> Result<Schema, Error> {
        let reply = self.ask_to_describe(proto::DescribeRequest { skip_counts: true }, call)?;
        let schema = shoal_wire::decode(&reply.schema)
            .map_err(|error| Error::unavailable(format!("a server sent no schema: {error}")))?;
        self.cluster.offer_schema(&schema);
        Ok(self.known_schema())
    }

    /// The whole schema, with the changes to its groups that this connection has heard of. Reads bring those.
    pub fn known_schema(&self) -> Schema {
        Schema::clone(&self.cluster.newest_schema.load())
    }
}
