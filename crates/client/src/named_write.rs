//! Sends a write whose nodes may be given by their string ids.

use std::time::Duration;

use futures::FutureExt;
use shoal_protocol::version::Level;
use shoal_protocol::{Error, proto};

use crate::options::Deadline;
use crate::{Ack, Bookmark, Call, Carrier, Client, Feeding, Write, write_with_strings};

/// The strings that stand in place of a [`Write`]'s lists of nodes. Each list has either those or integers.
#[derive(Default)]
pub struct Strings {
    /// For its own `ids`.
    pub ids: Vec<String>,
    /// For its own `src` and `dst`.
    pub ends: [Vec<String>; 2],
    /// For each of its `nodes`.
    pub nodes: Vec<Vec<String>>,
    /// For the `src` and the `dst` of each of its `edges`.
    pub edges: Vec<[Vec<String>; 2]>,
    /// The same for `remove`.
    pub remove: Vec<[Vec<String>; 2]>,
}

/// Carries a write on the calling thread.
struct Blocking<'a> {
    client: &'a Client,
    feeding: &'a Feeding,
    deadline: Deadline<'a>,
    has_key: bool,
}

impl Carrier for Blocking<'_> {
    type Ack = Ack;

    fn left(&self) -> Duration {
        self.deadline.left()
    }

    fn may_repeat(&self) -> bool {
        self.has_key && self.client.has_level(Level::OWNED_ERASURES, self.deadline)
    }

    async fn look_up<T>(
        &self,
        within: Duration,
        work: impl Fn(&Client, &Call) -> Result<T, Error>,
    ) -> Result<T, Error> {
        work(self.client, &Call { timeout: Some(within), ..self.deadline.rest() })
    }

    async fn send(&self, write: proto::WriteRequest) -> Result<Ack, Error> {
        self.client.send_request(write, self.feeding, self.deadline)
    }
}

impl Client {
    /// As [`Client::write`] or [`Client::write_and_move`]. In a type with string ids, a new node must be given by its string.
    pub fn write_named(
        &self,
        (write, strings): (&Write, Strings),
        bookmark: Option<&Bookmark>,
        call: &Call,
    ) -> Result<Ack, Error> {
        let deadline = self.deadline(call);
        if strings.remove.iter().any(|it| !it[0].is_empty()) {
            self.require_removals(deadline)?;
        }
        let feeding = &self.feeding(bookmark.map(|it| it.name));
        let mut request = self.request(write, (bookmark.map(Bookmark::encoded), None), deadline)?;
        if self.known_schema().names().is_none() {
            return self.send_request(request, feeding, deadline);
        }
        (request.names, [request.src_names, request.dst_names]) = (strings.ids, strings.ends);
        request.nodes.iter_mut().zip(strings.nodes).for_each(|(it, names)| it.names = names);
        for (it, ends) in request.edges.iter_mut().zip(strings.edges) {
            [it.src_names, it.dst_names] = ends;
        }
        for (it, ends) in request.remove.iter_mut().zip(strings.remove) {
            [it.src_names, it.dst_names] = ends;
        }
        // If its strings get no ids, the write is never sent, and no server sees its times.
        let times = request.times().copied().collect();
        let unsent = proto::WriteRequest {
            time: times,
            bookmark: request.bookmark.clone(),
            ..Default::default()
        };
        let carrier = Blocking { client: self, feeding, deadline, has_key: write.key.is_some() };
        let outcome = write_with_strings(&carrier, request).now_or_never();
        outcome
            .expect("the carrier blocks")
            .inspect_err(|it| self.note_failure(&unsent, feeding, it))
    }
}
