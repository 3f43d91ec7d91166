//! Adds and drops groups of features on a live graph, and finds out which it has.

use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::{ColumnSet, Dtype, Epoch, Schema, Time};

use crate::write::random;
use crate::{Call, Client, Write, WriteNodes};

const REMEDY: &str = "Look at the graph's features to see whether the change was made";

/// How far the rows of a group's past come in order of time.
#[derive(Clone, Copy, PartialEq)]
enum Order<'a> {
    WithinNodes,
    /// With the name of the times' column.
    AcrossNodes(Option<&'a str>),
}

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
        let reply = self.add_group((node_type, name), (columns, dtype), None, call)?;
        Ok(Epoch(reply.epoch))
    }

    /// Begins a new group that has a past. Nobody can read it until [`FeatureImport::finish`]. It replaces any
    /// unfinished import of the same name, which [`Client::drop_features`] also removes.
    pub fn import_features(
        &self,
        node_type: &str,
        name: &str,
        columns: ColumnSet,
        dtype: Dtype,
        call: &Call,
    ) -> Result<FeatureImport, Error> {
        self.begin_import((node_type, name), (columns, dtype), Order::WithinNodes, call)
    }

    /// The same, if no call will have a row that is earlier than any of the calls before it. The servers then need
    /// no memory for the past, however long it is. The group remembers its `time_column`.
    pub fn import_features_in_order(
        &self,
        node_type: &str,
        name: &str,
        (columns, dtype): (ColumnSet, Dtype),
        time_column: Option<&str>,
        call: &Call,
    ) -> Result<FeatureImport, Error> {
        self.begin_import(
            (node_type, name),
            (columns, dtype),
            Order::AcrossNodes(time_column),
            call,
        )
    }

    fn begin_import(
        &self,
        (node_type, name): (&str, &str),
        shape: (ColumnSet, Dtype),
        order: Order<'_>,
        call: &Call,
    ) -> Result<FeatureImport, Error> {
        let table = self.add_group((node_type, name), shape, Some(order), call)?.table;
        Ok(FeatureImport {
            client: self.clone(),
            node_type: node_type.into(),
            name: name.into(),
            table,
        })
    }

    fn add_group(
        &self,
        (node_type, name): (&str, &str),
        (columns, dtype): (ColumnSet, Dtype),
        past: Option<Order<'_>>,
        call: &Call,
    ) -> Result<proto::ChangeFeaturesReply, Error> {
        let request = |known_version| proto::AddFeaturesRequest {
            node_type: node_type.into(),
            name: name.into(),
            dim: columns.dim(),
            dtype: dtype.to_string(),
            columns: crate::additions::columns_of(&columns),
            nonce: getrandom::u64().ok(),
            hidden: past.is_some(),
            known_version,
            in_order: matches!(past, Some(Order::AcrossNodes(_))),
            time_column: match past {
                Some(Order::AcrossNodes(name)) => name.map(str::to_owned),
                _ => None,
            },
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.add_features(request).await;
        let reply = self.change_in_turn(call, |version, deadline| {
            self.cluster.change(deadline, request(version), REMEDY, send)
        })?;
        self.note_change(reply.epoch, &reply.schema, call);
        Ok(reply)
    }

    /// Drops a group. Earlier epochs keep it. Returns the first epoch that does not have it.
    pub fn drop_features(&self, node_type: &str, name: &str, call: &Call) -> Result<Epoch, Error> {
        let request = |known_version| proto::DropFeaturesRequest {
            node_type: node_type.into(),
            name: name.into(),
            nonce: getrandom::u64().ok(),
            hidden: None,
            known_version,
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.drop_features(request).await;
        let reply = self.change_in_turn(call, |version, deadline| {
            self.cluster.change(deadline, request(version), REMEDY, send)
        })?;
        Ok(self.note_change(reply.epoch, &reply.schema, call))
    }

    /// The whole schema, with every table that was added or dropped before this call. It needs the catalog.
    pub fn newest_schema(&self, call: &Call) -> Result<Schema, Error> {
        let reply = self.ask_to_describe(proto::DescribeRequest { skip_counts: true }, call)?;
        let schema = shoal_wire::decode(&reply.schema)
            .map_err(|error| Error::unavailable(format!("a server sent no schema: {error}")))?;
        self.cluster.offer_schema(&schema);
        Ok(self.known_schema())
    }

    /// [`Schema::changed`] of the [known schema](Self::known_schema).
    pub fn schema_version(&self) -> Epoch {
        self.cluster.newest_schema.load().changed()
    }

    /// The whole schema, with the changes to its tables that this connection has heard of. Reads bring those.
    pub fn known_schema(&self) -> Schema {
        Schema::clone(&self.cluster.newest_schema.load())
    }
}

/// A group of features that is being given its past.
pub struct FeatureImport {
    client: Client,
    node_type: String,
    name: String,
    table: u32,
}

impl FeatureImport {
    /// Adds a row for each of `ids`, which must exist. Each holds from its time, or for all time if `times` is empty.
    /// A node's rows may be in any order within a call, but none may be older than one of an earlier call.
    pub fn write(
        &self,
        ids: &[i64],
        rows: &[u8],
        times: &[Time],
        call: &Call,
    ) -> Result<(), Error> {
        self.write_known_at(ids, rows, [times, &[]], call)
    }

    /// The same for rows that hold only from when they became known, which may be after their own time.
    pub fn write_known_at(
        &self,
        ids: &[i64],
        rows: &[u8],
        [row_time, row_known_at]: [&[Time]; 2],
        call: &Call,
    ) -> Result<(), Error> {
        let (node_type, features) = (&*self.node_type, vec![(&*self.name, rows)]);
        let nodes = &[WriteNodes {
            node_type,
            ids,
            features,
            row_time,
            row_known_at,
            ..WriteNodes::default()
        }];
        // Only the count shows that no row was left out, so the write is sent again until a replica gives it.
        let (key, deadline) = (format!("{:032x}", random()?), self.client.deadline(call));
        let write = Write { nodes, key: Some(&key), ..Write::default() };
        while !deadline.left().is_zero() {
            let call = Call { timeout: Some(deadline.left()), ..*call };
            match self.client.send(&write, (None, Some(self.table)), &call)?.superseded {
                Some(0) => return Ok(()),
                Some(late) => {
                    return Err(Error::InvalidArgument(format!(
                        "{late} rows came after later ones of their nodes, and were left out: sort them by time"
                    )));
                }
                None => {}
            }
        }
        let cause = "it is committed, but no replica has said whether all its rows were stored";
        Err(Error::WriteInDoubt { key, cause: cause.into() })
    }

    /// Drops what this import has written. It leaves alone any other group that has taken the name.
    pub fn abandon(&self, call: &Call) -> Result<Epoch, Error> {
        self.end(false, call)
    }

    /// Shows the group, with all that has been written. Returns the first epoch that has it.
    pub fn finish(&self, call: &Call) -> Result<Epoch, Error> {
        self.end(true, call)
    }

    fn end(&self, is_shown: bool, call: &Call) -> Result<Epoch, Error> {
        let (node_type, name, table) = (self.node_type.clone(), self.name.clone(), self.table);
        let request =
            proto::ShowFeaturesRequest { node_type, name, table, nonce: getrandom::u64().ok() };
        let send = async |mut graph: GraphClient<Channel>, request| match is_shown {
            true => graph.show_features(request).await,
            false => graph.abandon_features(request).await,
        };
        let reply =
            self.client.cluster.change(self.client.deadline(call), request, REMEDY, send)?;
        Ok(self.client.note_change(reply.epoch, &reply.schema, call))
    }
}
