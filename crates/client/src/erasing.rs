//! Erases nodes. See docs/erasing.md.

use std::time::Duration;

use itertools::Itertools;
use shoal_protocol::bookmarks::all_of;
use shoal_protocol::limits::MAX_ERASED_IDS;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::version::Level;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::Epoch;

use crate::control::Plan;
use crate::options::Deadline;
use crate::read::Wanted;
use crate::{Call, Client, Options};

/// A server may be silent about an erasure for this long before another is asked.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);
/// The catalog's newest epoch stands for the beginning of a call only if it arrives this soon.
const BEGINNING: Duration = Duration::from_secs(1);
const REMEDY: &str = "It is safe to erase the same nodes again";

/// What an erasure has done.
#[derive(Clone, Debug, Default)]
pub struct Erasure {
    /// An epoch in which no list has the nodes' edges.
    pub epoch: Epoch,
    /// How many of the ids had a node.
    pub found: u64,
    /// The addresses of the servers that were not running. Each erases the nodes before it answers again.
    pub away: Vec<String>,
    /// The ids that another call erased after this one began, and that have been created anew. Those nodes are still there.
    pub spared: Vec<i64>,
    /// The folders that servers have set aside, each as `ADDRESS:PATH`. No server changes them, so they may have the nodes.
    pub set_aside: Vec<String>,
}

impl Client {
    /// Destroys some nodes of one type in every epoch, with their rows, their edges and their string ids. Ids that no
    /// node has are ignored. It returns once no running server's files hold anything that has been erased.
    pub fn erase(&self, node_type: &str, ids: &[i64], call: &Call) -> Result<Erasure, Error> {
        let deadline = self.deadline(call);
        let (mut erasure, heir) = self.hide_with_heir(node_type, ids, call)?;
        let heir = heir.as_ref().map(|it| (&it.0, it.1));
        for (client, epoch) in heir.into_iter().chain([(self, erasure.epoch)]) {
            let reply = client.await_purge(epoch, deadline)?;
            erasure.away = erasure.away.into_iter().chain(reply.away).unique().collect();
            erasure.set_aside =
                erasure.set_aside.into_iter().chain(reply.set_aside).unique().collect();
        }
        Ok(erasure)
    }

    /// As [`Client::erase`], but returns as soon as no read shows the nodes. The servers purge their files within a day.
    pub fn hide(&self, node_type: &str, ids: &[i64], call: &Call) -> Result<Erasure, Error> {
        self.hide_with_heir(node_type, ids, call).map(|it| it.0)
    }

    /// A caller that connected before a swap means the graph that has the name now, too. If there is such an heir, this
    /// also gives a client of it, and the epoch of the erasure there.
    fn hide_with_heir(
        &self,
        node_type: &str,
        ids: &[i64],
        call: &Call,
    ) -> Result<(Erasure, Option<(Self, Epoch)>), Error> {
        let deadline = self.deadline(call);
        let (mut erasure, is_swapped_out) = self.hide_here(node_type, ids, None, call)?;
        let follow = || {
            let heir = is_swapped_out.then(|| self.heir(deadline)).transpose()?.flatten();
            let Some(heir) = heir else { return Ok(None) };
            // A node that was erased there and created anew since the copy was made is not the one that this graph had.
            let since = Some(Epoch::IMPORT);
            Ok(Some((heir.hide_here(node_type, ids, since, &deadline.rest())?.0, heir)))
        };
        match follow() {
            Ok(None) => Ok((erasure, None)),
            Ok(Some((Erasure { epoch, found, spared, .. }, heir))) => {
                erasure.found = erasure.found.max(found);
                erasure.spared = erasure.spared.into_iter().chain(spared).unique().collect();
                Ok((erasure, Some((heir, epoch))))
            }
            Err(error @ Error::Unavailable { .. }) => Err(Error::change_in_doubt(
                format!(
                    "the nodes are hidden in this graph, but not in the one that took its name: {error}"
                ),
                REMEDY,
            )),
            Err(error) => Err(error),
        }
    }

    /// The graph that has this client's name, if that is another. It fails unless a swap has proved that one to be a copy.
    fn heir(&self, deadline: Deadline) -> Result<Option<Self>, Error> {
        let options =
            Options { mark: None, min_epoch: None, cache_bytes: Some(0), ..self.options().clone() };
        let heir = Self::connect_with(&self.addresses().join(","), options, &deadline.rest())?;
        heir.confirm_name(&deadline.rest())?;
        let own = self.cluster.schema.graph;
        if heir.cluster.schema.graph == own {
            return Ok(None);
        } else if heir.bookmark(&all_of(own), &deadline.rest())?.is_empty() {
            return Err(Error::InvalidArgument(format!(
                "the nodes are hidden only in a graph that has been swapped out. {:?} is now the name of another, which is \
                 not proved to be its copy and may still have them: connect again, and erase them there too",
                self.options().graph
            )));
        }
        Ok(Some(heir))
    }

    /// Hides nodes in this graph alone, and says whether that has been swapped out. It spares those that have been erased and
    /// created anew `since` an epoch, or else since the call began.
    fn hide_here(
        &self,
        node_type: &str,
        ids: &[i64],
        since: Option<Epoch>,
        call: &Call,
    ) -> Result<(Erasure, bool), Error> {
        let (deadline, mut erasure, mut is_swapped_out) =
            (self.deadline(call), Erasure::default(), false);
        if !self.has_level(Level::ERASURES, deadline) {
            let problem = "this cluster cannot erase nodes yet: finish upgrading its servers, and see `shoal status`";
            return Err(Error::InvalidArgument(problem.into()));
        } else if let Some(id) = ids.iter().find(|&&id| id < 0) {
            return Err(Error::InvalidArgument(format!(
                "{id} is not a node's id: ids are never negative"
            )));
        }
        let mut ids = ids.to_vec();
        ids.sort_unstable();
        ids.dedup();
        let briefly = || deadline.within(BEGINNING.min(deadline.left() / 8));
        let has_name =
            || self.has_its_name(&Call { timeout: Some(briefly().left()), ..*call }).ok();
        // Without an answer, the epoch that this client knows is from before the call too.
        let newest = since.or_else(|| self.cluster.resolve(None, briefly()).ok());
        let had_name = has_name();
        let known = newest.unwrap_or_else(|| self.seen().max(self.last_erasure()));
        let request = |ids: &[i64], Epoch(known), room| proto::EraseRequest {
            r#type: node_type.into(),
            ids: ids.to_vec(),
            nonce: getrandom::u64().ok(),
            known_epoch: Some(known),
            room,
        };
        if ids.len() > MAX_ERASED_IDS && self.has_level(Level::OWNED_ERASURES, deadline) {
            let mut room = Some(proto::ErasureRoom::default());
            for ids in ids.chunks(MAX_ERASED_IDS) {
                room = match self.send_erasure(request(ids, known, room), false, deadline) {
                    Err(Error::ChangeInDoubt(_)) => {
                        let problem =
                            "nothing was erased: the servers did not count the edges in time";
                        return Err(Error::unavailable(problem));
                    }
                    reply => Some(reply?.room.unwrap_or_default()),
                };
            }
        }
        for ids in ids.chunks(MAX_ERASED_IDS).chain(ids.is_empty().then_some(&[][..])) {
            let mut reply =
                self.send_erasure(request(ids, known, None), erasure.epoch > Epoch(0), deadline)?;
            // This client may have missed an erasure from long before the call.
            if newest.is_none()
                && !reply.spared.is_empty()
                && let Some(later) = self.epoch_at_start(deadline).filter(|&it| it > known)
            {
                let again =
                    self.send_erasure(request(&reply.spared, later, None), true, deadline)?;
                reply = proto::EraseReply {
                    found: reply.found + again.found,
                    epoch: reply.epoch.max(again.epoch),
                    ..again
                };
            }
            erasure.epoch = erasure.epoch.max(Epoch(reply.epoch));
            erasure.found += reply.found;
            is_swapped_out |= reply.is_swapped_out;
            erasure.spared.extend(reply.spared);
            self.advance_to(erasure.epoch);
        }
        // A gateway notices a swap only during its own request, and this call may have made several.
        if had_name != Some(false) && has_name() == Some(false) {
            return Err(Error::swapped_while_erasing());
        }
        // The reply brings the map that has the erasure, which this client's loaders and snapshots then heed at once.
        match self.reader_until(deadline).probe(Wanted::Newest(erasure.epoch)) {
            Err(error @ Error::Unavailable { .. }) => Err(Error::change_in_doubt(error, REMEDY)),
            probed => probed.map(|_| (erasure, is_swapped_out)),
        }
    }

    /// An epoch from no later than the beginning of a call, if the catalog answers promptly.
    fn epoch_at_start(&self, deadline: Deadline) -> Option<Epoch> {
        const TRIES: usize = 5;
        (0..TRIES).find_map(|_| {
            let ago_ms = Some(deadline.began.elapsed().as_millis() as u64);
            let send = async |mut graph: GraphClient<Channel>, it| graph.resolve(it).await;
            let request = proto::ResolveRequest { pin: None, ago_ms };
            self.cluster
                .ask(deadline.within(BEGINNING), request, send)
                .ok()
                .map(|it| Epoch(it.epoch))
        })
    }

    /// Sends one request, again and again through passing faults. It `is_in_doubt` if an earlier one has erased anything.
    fn send_erasure(
        &self,
        request: proto::EraseRequest,
        mut is_in_doubt: bool,
        deadline: Deadline,
    ) -> Result<proto::EraseReply, Error> {
        loop {
            let send = async |mut graph: GraphClient<Channel>, it| graph.erase(it).await;
            let plan = Plan::long_change(PATIENCE.min(deadline.left() / 4));
            match self.cluster.change_by(plan, deadline, request.clone(), REMEDY, send) {
                // A lack of memory does not pass, and each try would trace all the edges again.
                Err(error @ (Error::Unavailable { .. } | Error::ChangeInDoubt(_)))
                    if deadline.left() > PATIENCE.max(deadline.timeout / 5)
                        && error.full().is_none() =>
                {
                    is_in_doubt |= matches!(error, Error::ChangeInDoubt(_));
                    deadline.check_interrupted()?;
                    std::thread::sleep(PAUSE);
                }
                Err(error @ Error::Unavailable { .. }) if is_in_doubt => {
                    return Err(Error::change_in_doubt(error, REMEDY));
                }
                reply => return reply,
            }
        }
    }

    /// As [`Client::last_erasure`], but it asks the cluster now. Without the catalog, it asks the replicas.
    pub fn newest_erasure(&self, call: &Call) -> Result<Epoch, Error> {
        let deadline = self.deadline(call);
        let newest = self.cluster.resolve(None, deadline.share(2)).unwrap_or(Epoch::IMPORT);
        self.reader_until(deadline).probe(Wanted::Newest(newest)).map(|_| self.last_erasure())
    }

    /// The last epoch that has erased nodes, as far as this client's reads have heard, or zero.
    pub fn last_erasure(&self) -> Epoch {
        self.cluster.erased()
    }

    /// Waits until no running server's files hold what has been erased up to an epoch.
    fn await_purge(
        &self,
        epoch: Epoch,
        deadline: Deadline,
    ) -> Result<proto::AwaitErasureReply, Error> {
        let mut request = proto::AwaitErasureRequest { epoch: epoch.0, strings: None };
        loop {
            let send = async |mut graph: GraphClient<Channel>, it| graph.await_erasure(it).await;
            match self.cluster.ask(deadline.within(PATIENCE), request, send) {
                Ok(reply) if reply.finished => return Ok(reply),
                Ok(reply) => request.strings = reply.strings,
                Err(Error::Unavailable { .. }) => std::thread::sleep(PAUSE.min(deadline.left())),
                Err(error) => return Err(error),
            }
            if deadline.passed() {
                return Err(Error::ChangeInDoubt(
                    "the nodes are hidden, but some servers still have them in their files, and go on erasing: erase the \
                     same nodes again to wait for that".into()));
            }
        }
    }
}
