//! Binds a change to what its caller knows of the graph, so that it undoes no later one if it arrives late.

use shoal_protocol::{Error, OUTDATED_CHANGE, proto};
use shoal_types::{Epoch, Schema};

use crate::options::Deadline;
use crate::{Call, Client};

impl Client {
    /// Has later calls see a change that was made in `epoch`. A reply may lack the `schema`, which is then asked for.
    pub(crate) fn note_change(&self, epoch: u64, schema: &[u8], call: &Call) -> Epoch {
        match shoal_wire::decode::<Schema>(schema).ok().filter(|_| !schema.is_empty()) {
            Some(schema) => self.cluster.offer_schema(&schema),
            // The change has been made, so a failure must not say otherwise. The next read brings the schema.
            None => drop(self.newest_schema(call)),
        }
        self.advance_to(Epoch(epoch));
        Epoch(epoch)
    }

    /// Calls `send` with the version of the map that this client knows, and again with a newer one for as long as the
    /// cluster finds that outdated. Each call must use a new nonce.
    pub(crate) fn change_in_turn<T>(
        &self,
        call: &Call,
        send: impl Fn(Option<u64>, Deadline) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (deadline, mut version) = (self.deadline(call), self.cluster.map.load().version);
        loop {
            match send(Some(version), deadline) {
                Err(Error::InvalidArgument(why)) if why == OUTDATED_CHANGE => {}
                outcome => return outcome,
            }
            let rest = &Call { timeout: Some(deadline.left()), ..*call };
            version =
                self.ask_to_describe(proto::DescribeRequest { skip_counts: true }, rest)?.version;
        }
    }
}
