//! Erases nodes.

use std::time::Duration;

use shoal_protocol::limits::MAX_ERASED_IDS;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::Epoch;

use crate::{Call, Client};

/// The most time that one call of an erasure takes, before it is made again.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// An erasure that has ended.
#[derive(Clone, Debug)]
pub struct Erasure {
    /// The first epoch whose draws do not count the nodes' edges.
    pub epoch: Epoch,
    /// The addresses of the servers that were not running. Each erases the nodes before it answers again.
    pub away: Vec<String>,
}

impl Client {
    /// Destroys some nodes of one type in every epoch, with their rows, their edges and their string ids. Ids that no
    /// node has are ignored. It returns once no running server's files hold anything that has been erased.
    pub fn erase(&self, node_type: &str, ids: &[i64], call: &Call) -> Result<Erasure, Error> {
        let deadline = self.deadline(call);
        let epoch = self.begin_erasing(node_type, ids, call)?;
        self.await_erasure(epoch, &Call { timeout: Some(deadline.left()), ..*call })
    }

    /// Waits until no running server's files hold anything that has been erased up to an epoch.
    pub fn await_erasure(&self, epoch: Epoch, call: &Call) -> Result<Erasure, Error> {
        let deadline = self.deadline(call);
        let mut request = proto::AwaitErasureRequest { epoch: epoch.0, strings: None };
        loop {
            let send = async |mut graph: GraphClient<Channel>, it| graph.await_erasure(it).await;
            match self.cluster.ask(deadline.within(CALL_TIMEOUT), request, send) {
                Ok(reply) if reply.finished => return Ok(Erasure { epoch, away: reply.away }),
                Ok(reply) => request.strings = reply.strings,
                Err(Error::Unavailable { .. }) => {}
                Err(error) => return Err(error),
            }
            if deadline.passed() {
                return Err(Error::ChangeInDoubt(format!(
                    "the nodes are hidden from epoch {epoch} on, but some servers still have them in their files. \
                     They go on erasing: erase the same nodes again to wait for them"
                )));
            }
        }
    }

    /// As [`Client::erase`], but returns as soon as the nodes are hidden, with the epoch that has hidden the last.
    pub fn begin_erasing(&self, node_type: &str, ids: &[i64], call: &Call) -> Result<Epoch, Error> {
        let (deadline, mut epoch) = (self.deadline(call), Epoch(0));
        self.require_format(13, "erasing", deadline)?;
        for ids in ids.chunks(MAX_ERASED_IDS).chain(ids.is_empty().then_some(ids)) {
            let (r#type, ids, nonce) = (node_type.to_owned(), ids.to_vec(), getrandom::u64().ok());
            let request = proto::EraseRequest { r#type, ids, nonce };
            let reply = loop {
                let send = async |mut graph: GraphClient<Channel>, it| graph.erase(it).await;
                let remedy = "It is safe to erase the same nodes again";
                match self.cluster.change(
                    deadline.within(CALL_TIMEOUT),
                    request.clone(),
                    remedy,
                    send,
                ) {
                    Err(Error::Unavailable { .. } | Error::ChangeInDoubt(_))
                        if !deadline.passed() =>
                    {
                        deadline.check_interrupted()?;
                        std::thread::sleep(deadline.left().min(CALL_TIMEOUT / 100));
                    }
                    Err(error @ Error::Unavailable { .. }) => {
                        return Err(Error::change_in_doubt(error, remedy));
                    }
                    reply => break reply?,
                }
            };
            shoal_wire::decode(&reply.schema).iter().for_each(|it| self.cluster.offer_schema(it));
            epoch = Epoch(reply.epoch);
            self.advance_to(epoch);
        }
        Ok(epoch)
    }
}
