//! Adds types of node and relations to a live graph.

use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::version::Level;
use shoal_protocol::{Channel, Error, proto};
use shoal_scheduler::Wanted;
use shoal_types::{Column, ColumnSet, Dtype, Epoch, NewRelation, Repeats, Schema};

use crate::options::Deadline;
use crate::{Call, Client};

const REMEDY: &str = "Look at the graph's types to see whether it was added";

/// The columns of a set, as a request has them.
pub(crate) fn columns_of(set: &ColumnSet) -> Vec<proto::Column> {
    let column = |it: &Column| proto::Column { name: it.name.clone(), width: it.width };
    set.named().iter().map(column).collect()
}

impl Client {
    /// Adds a type of node, whose group `x` has this shape. With `name_bytes` it has string ids, and the graph's table of
    /// those must exist and take so many bytes. Returns the first epoch that has it.
    pub fn add_node_type(
        &self,
        name: &str,
        (columns, dtype): (&ColumnSet, Dtype),
        name_bytes: Option<u32>,
        call: &Call,
    ) -> Result<Epoch, Error> {
        let request = proto::AddNodeTypeRequest {
            name: name.into(),
            dim: columns.dim(),
            dtype: dtype.to_string(),
            columns: columns_of(columns),
            name_bytes,
            nonce: getrandom::u64().ok(),
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.add_node_type(request).await;
        let reply = self.cluster.change(self.ready_to_add(call)?, request, REMEDY, send)?;
        Ok(self.note_change(reply.epoch, &reply.schema, call))
    }

    /// Adds a relation. Returns the first epoch that has it.
    pub fn add_edge_type(&self, relation: &NewRelation, call: &Call) -> Result<Epoch, Error> {
        let (src_type, name, dst_type) = relation.key.clone();
        let request = proto::AddEdgeTypeRequest {
            src_type,
            relation: name,
            dst_type,
            edge_dim: relation.attributes.dim(),
            columns: columns_of(&relation.attributes),
            edge_ids: relation.edge_ids,
            window: relation.window,
            directed: relation.directed,
            merges_repeats: relation.repeats == Repeats::Merge,
            weight: relation.weight.clone(),
            nonce: getrandom::u64().ok(),
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.add_edge_type(request).await;
        let reply = self.cluster.change(self.ready_to_add(call)?, request, REMEDY, send)?;
        Ok(self.note_change(reply.epoch, &reply.schema, call))
    }

    /// Fails unless the cluster uses a format in which types can be added.
    pub fn check_additions(&self, call: &Call) -> Result<(), Error> {
        self.ready_to_add(call).map(drop)
    }

    fn ready_to_add<'a>(&self, call: &Call<'a>) -> Result<Deadline<'a>, Error> {
        let deadline = self.deadline(call);
        if !self.has_level(Level::ADDED_TYPES, deadline) {
            self.catch_up(&deadline.rest())?;
            if !self.has_level(Level::ADDED_TYPES, deadline) {
                return Err(Error::InvalidArgument(Level::ADDED_TYPES.refuse("adding a type")));
            }
        }
        Ok(deadline)
    }

    /// The known schema if it `has` what a request names. Otherwise the catalog is asked for the newest.
    pub(crate) fn schema_that(
        &self,
        has: impl Fn(&Schema) -> bool,
        deadline: Deadline,
    ) -> Result<Schema, Error> {
        let known = || Some(self.known_schema()).filter(&has);
        // Any read brings the schema of its epoch, and needs no catalog.
        let probe = || self.reader_until(deadline.share(2)).probe(Wanted::Newest(self.seen()));
        let call = || Call { timeout: Some(deadline.left()), ..deadline.rest() };
        let found = known().or_else(|| probe().ok().and_then(|_| known()));
        found.map_or_else(|| self.newest_schema(&call()), Ok)
    }
}
