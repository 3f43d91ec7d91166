//! Binds a change to what its caller knows of the graph, so that it undoes no later one if it arrives late.

use shoal_protocol::{Error, OUTDATED_CHANGE, proto};

use crate::options::Deadline;
use crate::{Call, Client};

impl Client {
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
