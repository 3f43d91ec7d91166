//! The Raft transport. No message passes it unless it is [shown](super::past) to be of this member's history.
//!
//! A message names only the latest leaders. A receiver that knows no entry of theirs cannot tell, and has
//! the message sent again with all of them.
//!
//! A restore stops the old group in the same place: a member that is [held](Hold) drops every message.

use std::io;

use bytes::Bytes;
use futures::future::BoxFuture;
use shoal_protocol::proto::Envelope;
use shoal_replication::{ASTRAY, Transport};
use tonic::{Code, Status};

use super::hold::Hold;
use super::past::Past;
use super::peers::Peers;

/// Clones share the transport.
#[derive(Clone)]
pub(crate) struct Fence {
    pub(super) peers: Peers,
    pub(super) hold: Hold,
}

impl Fence {
    /// Wraps a Raft message for a receiver that may know of nothing after the revision `since`.
    pub fn seal(&self, message: Bytes, since: u64) -> Envelope {
        Envelope { past: self.peers.known().encode(since), ..self.peers.seal(message) }
    }

    /// Unwraps a Raft request.
    pub fn unseal(&self, envelope: Envelope) -> Result<Bytes, Status> {
        let past = Past::of(&envelope);
        let message = self.peers.unseal(envelope, false)?;
        self.hold.check()?;
        if self.peers.known().needs_more_than(&past?) {
            return Err(Status::out_of_range("the message names too few of the catalog's leaders"));
        }
        Ok(message)
    }

    async fn send(&self, address: &str, request: Bytes) -> Result<Bytes, Status> {
        self.hold.check()?;
        let mut client = self.peers.client(address)?;
        let reply = match client.raft(self.peers.seal(request.clone())).await {
            Err(status) if status.code() == Code::OutOfRange => {
                client.raft(self.seal(request, 0)).await
            }
            reply => reply,
        };
        let reply = reply.and_then(|reply| self.peers.unseal(reply.into_inner(), false));
        self.hold.check().and(self.peers.note_refusal(address, reply))
    }

    /// Whether a call to `address` has failed because that server is in another history of this cluster.
    async fn is_astray(&self, address: &str, failure: &Status) -> bool {
        if failure.code() != Code::FailedPrecondition {
            return failure.code() == Code::Aborted;
        }
        let theirs = self.peers.greet(address).await.and_then(|greeting| greeting.charter);
        theirs.zip(self.peers.charter()).is_some_and(|(theirs, own)| {
            theirs.cluster != own.cluster && theirs.has_the_origin_of(own)
        })
    }
}

impl Transport for Fence {
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        let (fence, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let failure = match fence.send(&address, request).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            let is_astray = fence.is_astray(&address, &failure).await;
            Err(io::Error::new(
                if is_astray { ASTRAY } else { io::ErrorKind::Other },
                failure.message(),
            ))
        })
    }
}
