//! A `Write` with string ids, which the server's own client looks up.

use std::time::Duration;

use shoal_client::{Carrier, Client, write_with_strings};
use shoal_protocol::Error;
use shoal_protocol::bookmarks::is_partial_ingest;
use shoal_protocol::proto::{WriteReply, WriteRequest};
use shoal_types::GraphId;
use tokio::time::Instant;

use crate::gateway::Call;
use crate::hosted::Hosted;
use crate::samplers::Terms;
use crate::server::Server;

/// The most string ids in a write, and the memory that each takes while it is looked up.
const MOST_STRINGS: usize = 250_000;
const STRING_BYTES: usize = 1 << 10;
/// The same memory for an integer whose string is looked up.
const INTEGER_BYTES: usize = 1 << 8;

/// Whether a write has strings, or removes edges between integers that must be those of strings. Any other integer that has no
/// string is refused as an unknown node.
pub(super) fn needs_strings(write: &WriteRequest, hosted: &Hosted) -> bool {
    write.strings() > 0 || (unchecked_ends(write) > 0 && hosted.gateway.has_strings())
}

fn unchecked_ends(write: &WriteRequest) -> usize {
    let ends = write.remove.iter().map(|it| it.src.len() + it.dst.len());
    // The last release's ingest has looked up its strings, and does not say so.
    let is_ingest = write.bookmark.as_ref().is_some_and(|it| is_partial_ingest(&it.to));
    if write.ids_have_names || is_ingest { 0 } else { ends.sum() }
}

/// One such write.
struct Named<'a> {
    server: &'a Server,
    graph: GraphId,
    hosted: &'a Hosted,
    call: Call,
    /// The memory that its look-up takes.
    bytes: usize,
}

impl Carrier for Named<'_> {
    type Ack = WriteReply;

    fn left(&self) -> Duration {
        self.call.deadline.saturating_duration_since(Instant::now())
    }

    fn may_repeat(&self) -> bool {
        true
    }

    async fn look_up<T: Send + 'static>(
        &self,
        within: Duration,
        work: impl Fn(&Client, &shoal_client::Call) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let (priority, deadline) = (self.call.priority, Instant::now() + within);
        let terms = Terms { priority, deadline, bytes: self.bytes, reply: None };
        self.server.started()?.samplers.read((&self.server.address, self.graph), terms, work).await
    }

    async fn send(&self, write: WriteRequest) -> Result<WriteReply, Error> {
        Box::pin(self.hosted.write(write, self.call)).await
    }
}

impl Server {
    pub(super) async fn write_with_strings(
        &self,
        (graph, hosted): (GraphId, &Hosted),
        write: WriteRequest,
        call: Call,
    ) -> Result<WriteReply, Error> {
        let (strings, feed) = (write.strings(), write.bookmark.as_ref().map(|it| it.name.clone()));
        if strings > MOST_STRINGS {
            return Err(Error::InvalidArgument(format!(
                "a write of {strings} string ids is over the limit of {MOST_STRINGS}: split it"
            )));
        }
        let bytes = strings * STRING_BYTES + unchecked_ends(&write) * INTEGER_BYTES;
        let carrier = Named { server: self, graph, hosted, call, bytes };
        tokio::select! {
            biased;
            answer = write_with_strings(&carrier, write) => answer,
            never = hosted.gateway.keep_waiting(feed, call.deadline) => match never {},
        }
    }
}
