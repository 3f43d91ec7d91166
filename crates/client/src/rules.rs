//! Changes the window and `--row-step` of a live graph.

use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::{Epoch, RuleChange};

use crate::{Call, Client};

impl Client {
    /// Makes a change, and returns an epoch that has it. Later reads through this client see it.
    pub fn change_rules(&self, change: &RuleChange, call: &Call) -> Result<Epoch, Error> {
        let request = |known_version| proto::ChangeRulesRequest {
            windows: change.windows.iter().map(|&(table, window)| (table.0, window)).collect(),
            row_step: change.row_step,
            may_shorten: change.may_shorten,
            nonce: getrandom::u64().ok(),
            known_version,
        };
        let send =
            async |mut graph: GraphClient<Channel>, request| graph.change_rules(request).await;
        let remedy = "It is safe to make the same change again";
        let reply = self.change_in_turn(call, |version, deadline| {
            self.cluster.change(deadline, request(version), remedy, send)
        })?;
        Ok(self.note_change(reply.epoch, &reply.schema, call))
    }
}
