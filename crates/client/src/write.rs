//! Sends writes, and reads the bookmarks that writers keep with them.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shoal_protocol::bookmarks::FEEDS_PREFIX;
use shoal_protocol::limits::{GATEWAY_HEADER, MAP_HEADER, MAX_MESSAGE_BYTES};
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::status::ClockStatus;
use shoal_protocol::version::Level;
use shoal_protocol::{COUNTS_HEADER, Channel, Error, GRAPH_HEADER, MARK_HEADER, ServerId, proto};
use shoal_types::{Epoch, GraphId, Position, Time};
use tonic::Request;

use crate::control::Plan;
use crate::options::Deadline;
use crate::process::lock;
use crate::progress::Failed;
use crate::snapshot::checked_name;
use crate::write_router::Trip;
use crate::{Call, Client, Feeding, Mark, Removals, WriteEdges, WriteNodes};

/// The longest that a refusal is held back while its call is withdrawn.
const WITHDRAWAL: Duration = Duration::from_secs(2);

thread_local! {
    /// If this thread writes again before this moment, it spends most of its time waiting for
    /// acknowledgements. Its writes are then marked urgent, which makes the servers commit more often.
    static BUSY_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Edges and rows that appear together or not at all. Any of the arrays may be empty.
#[derive(Clone, Copy, Debug, Default)]
pub struct Write<'a> {
    /// Where each edge starts.
    pub src: &'a [i64],
    /// Where each edge ends.
    pub dst: &'a [i64],
    /// Nodes to create, or whose rows to replace. A node may have several rows if their times differ.
    pub ids: &'a [i64],
    /// One row for each of `ids`, end to end.
    pub x: &'a [u8],
    /// When each edge happened, if the graph has times.
    pub time: &'a [Time],
    /// Each edge's attributes as little-endian float32, end to end, if the graph has them.
    pub edge_attr: &'a [u8],
    /// Each edge's id, if the graph has them.
    pub e_id: &'a [i64],
    /// The time from which each row is valid. It may be left out even if the graph has times.
    pub row_time: &'a [Time],
    /// Optionally, when each edge became known, if that is later than its time, as it may be in an export.
    pub known_at: &'a [Time],
    /// The same for each row, with `edges_before`. [`Time::MIN`] then stands for no time, here and in `row_time`.
    pub row_known_at: &'a [Time],
    /// Creates each end of an edge that does not exist and is not among `ids`, with a row of zeros.
    pub create_missing: bool,
    /// Optional placement hints, one for each of `ids`. If the write creates that id, the new node
    /// goes in the same partition as the existing node named here. A negative or unknown hint is
    /// ignored.
    pub near: &'a [i64],
    /// Optional hints as in `near`, one for each of `src`, which place the nodes that `create_missing` makes.
    pub src_near: &'a [i64],
    /// The same for each of `dst`.
    pub dst_near: &'a [i64],
    /// Leaves the row of each of `ids` that exists already as it is.
    pub keep_rows: bool,
    /// Whether it fails with [`Error::Erased`] if it names ids that have been erased, and have no node.
    pub refuse_erased: bool,
    /// Promises that the string id of every node that this may create has been
    /// [registered](crate::Names::register). In a graph with string ids, only such a write can create
    /// nodes.
    pub ids_have_names: bool,
    /// For each row, how many of the write's edges come before it. This puts the edges and rows in one
    /// order, and the write then has the same effect as if each had been written by itself in that
    /// order.
    pub edges_before: Option<&'a [u32]>,
    /// With `edges_before`: its rows without a time are older than any that have one, and so keep none of those out.
    pub rows_are_oldest: bool,
    /// Nodes by type, or with named features. Their rows come after those of `ids`, in this order.
    pub nodes: &'a [WriteNodes<'a>],
    /// Edges by relation. They come after those of `src` and `dst`, in this order. A relation may be here
    /// more than once, and so may a type in `nodes`.
    pub edges: &'a [WriteEdges<'a>],
    /// Edges to remove. Removing what is not there does nothing.
    pub remove: &'a [Removals<'a>],
    /// The tables of the groups that the rows were encoded for. The write is refused if one of them has since been
    /// replaced by a group with another type or other columns. If the rows of the two have the same size, every
    /// write of the new group needs this.
    pub encoded_for: &'a [u32],
    /// The idempotency key, which makes the write safe to send again. One is generated if none is
    /// given.
    pub key: Option<&'a str>,
}

/// A change to a *bookmark*, which is a named value in which a writer records how far it has got in its
/// input. A bookmark that does not exist counts as empty.
#[derive(Clone, Copy, Debug)]
pub struct Bookmark<'a> {
    /// The bookmark's name.
    pub name: &'a str,
    /// What it must hold now.
    pub from: &'a [u8],
    /// What it is to hold: at most 256 bytes.
    pub to: &'a [u8],
}

impl Bookmark<'_> {
    pub(crate) fn encoded(&self) -> proto::BookmarkMove {
        let (from, to) = (self.from.to_vec().into(), self.to.to_vec().into());
        proto::BookmarkMove { name: self.name.into(), from, to }
    }
}

/// The acknowledgement that a write is durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The first epoch that holds it.
    pub epoch: Epoch,
    /// Its place in the order of all writes.
    pub position: Position,
    /// The graph's clock just before this write, if it has one. Nothing in the write became known
    /// earlier than this.
    pub clock: Option<Time>,
    /// How many of its edges, rows and removals had a time that was earlier than that.
    pub late: u64,
    /// How many of its rows were left out, because their nodes had rows with a later `row_time`. It is `None` if no
    /// replica can tell, as while one of the write's partitions is down.
    pub superseded: Option<u64>,
    /// Whether feeds have ever been declared, so that the clock may not have followed this write.
    pub has_feeds: bool,
}

/// Where a graph's writers were at one epoch.
pub struct Writers {
    /// It holds exactly the writes that have moved the bookmarks.
    pub epoch: Epoch,
    /// The value of each bookmark, by its name.
    pub bookmarks: BTreeMap<String, Vec<u8>>,
    /// The clock and the feeds, if the graph has times.
    pub clock: Option<ClockStatus>,
}

impl Client {
    /// Writes edges and rows. Every later read through this client holds them.
    pub fn write(&self, write: &Write, call: &Call) -> Result<Ack, Error> {
        self.send(write, (None, None), call)
    }

    /// Writes and moves a bookmark atomically. If the bookmark does not hold what is expected, the
    /// error is [`Error::InvalidArgument`].
    pub fn write_and_move(
        &self,
        write: &Write,
        bookmark: &Bookmark,
        call: &Call,
    ) -> Result<Ack, Error> {
        self.send(write, (Some(bookmark.encoded()), None), call)
    }

    /// What a bookmark holds, as of every write acknowledged before this call.
    pub fn bookmark(&self, name: &str, call: &Call) -> Result<Vec<u8>, Error> {
        self.bookmark_of(None, name, call)
    }

    /// The same in another graph of the cluster, if one is given. If that has been dropped, the error is
    /// [`Error::InvalidArgument`].
    pub fn bookmark_of(
        &self,
        graph: Option<GraphId>,
        name: &str,
        call: &Call,
    ) -> Result<Vec<u8>, Error> {
        let name = checked_name("a bookmark's name", name)?;
        let request = proto::ReadBookmarkRequest { name };
        self.cluster
            .ask(self.deadline(call), request, async |mut server, mut request| {
                let Some(other) = graph else { return server.read_bookmark(request).await };
                request.metadata_mut().insert(GRAPH_HEADER, other.0.into());
                request.metadata_mut().remove(MARK_HEADER);
                server.read_bookmark(request).await.map_err(|status| {
                    match Error::from_status(&status) {
                        Some(Error::OtherHistory(_)) => Error::no_graph(&other.to_string()).into(),
                        _ => status,
                    }
                })
            })
            .map(|reply| reply.value.into())
    }

    /// Every bookmark, and the epoch that holds exactly the writes that have moved them. It holds every
    /// write that was acknowledged before this call.
    pub fn bookmarks(&self, call: &Call) -> Result<(Epoch, BTreeMap<String, Vec<u8>>), Error> {
        self.writers(call).map(|it| (it.epoch, it.bookmarks))
    }

    /// As [`Client::bookmarks`], with the feeds.
    pub fn writers(&self, call: &Call) -> Result<Writers, Error> {
        let request = proto::ListBookmarksRequest {};
        let reply = self.cluster.ask(self.deadline(call), request, async |graph, request| {
            graph.max_decoding_message_size(MAX_MESSAGE_BYTES).list_bookmarks(request).await
        })?;
        self.advance_to(Epoch(reply.epoch));
        let bookmarks = reply
            .bookmarks
            .into_iter()
            .chain(reply.writes)
            .map(|(name, value)| (name, value.into()));
        let (feeds, bookmarks): (BTreeMap<_, Vec<u8>>, _) =
            bookmarks.partition(|it| it.0.starts_with(FEEDS_PREFIX));
        let feeds = Vec::from_iter(feeds.into_values().flatten());
        let clock = (!feeds.is_empty()).then(|| shoal_wire::decode(&feeds)).transpose();
        let clock = clock.map_err(|error| Error::unavailable(error.to_string()))?;
        Ok(Writers { epoch: Epoch(reply.epoch), bookmarks, clock })
    }

    /// Moves the graph's clock forward to `to`, and says where it is. It needs an operator's rights.
    pub fn move_clock(&self, to: Time, call: &Call) -> Result<Time, Error> {
        let (request, remedy) =
            (proto::MoveClockRequest { to }, "It is safe to move the clock to the same time again");
        let send = async |mut graph: GraphClient<Channel>, request| graph.move_clock(request).await;
        let reply = self.cluster.change(self.deadline(call), request, remedy, send)?;
        self.catch_up(call).map(|()| reply.clock)
    }

    /// Declares the writers that are each in order of time, by the bookmarks under which they write. They
    /// replace any earlier ones. The graph's clock is then the least time that all have reached, leaving out
    /// those that have written nothing for `idle_after`.
    pub fn set_feeds(
        &self,
        names: &[impl AsRef<str>],
        idle_after: Duration,
        call: &Call,
    ) -> Result<(), Error> {
        let names = names.iter().map(|name| checked_name("a feed's name", name.as_ref()));
        let names: Vec<_> = names.collect::<Result<_, _>>()?;
        let request = |known_version| proto::SetFeedsRequest {
            names: names.clone(),
            idle_after_ms: Some(idle_after.as_millis().try_into().unwrap_or(u64::MAX)),
            nonce: getrandom::u64().ok(),
            known_version,
        };
        let remedy = "It is safe to set the same feeds again";
        let send = async |mut graph: GraphClient<Channel>, request| graph.set_feeds(request).await;
        self.change_in_turn(call, |version, deadline| {
            self.cluster.change(deadline, request(version), remedy, send)
        })?;
        self.catch_up(call).map_err(|error| match error {
            Error::Unavailable { .. } => Error::change_in_doubt(error, remedy),
            other => other,
        })
    }

    /// The error that names every end of a write's edges that does not exist, of the type that `error` is about.
    fn all_unknown(
        &self,
        write: &proto::WriteRequest,
        error: &Error,
        deadline: Deadline,
    ) -> Option<Error> {
        let Error::UnknownNode { node_type, .. } = error else { return None };
        let rows = write.nodes.iter().filter(|it| it.r#type == **node_type).flat_map(|it| &it.ids);
        let given: HashSet<_> = rows.chain(&write.ids).collect();
        let ends =
            write.edges.iter().flat_map(|it| [(&it.src_type, &it.src), (&it.dst_type, &it.dst)]);
        let ends = ends.filter(|end| **end.0 == **node_type).flat_map(|end| end.1);
        let ends = ends.chain(&write.src).chain(&write.dst).filter(|id| !given.contains(id));
        let ends = Vec::from_iter(ends.copied().collect::<BTreeSet<_>>());
        let call = Call { timeout: Some(deadline.left()), ..Call::default() };
        let nodes = self.table(self.known_schema().type_named(node_type).ok()?.table).ok()?;
        nodes.owner(&ends, &call).err().filter(|error| matches!(error, Error::UnknownNode { .. }))
    }

    /// The level that the cluster was last known to use.
    pub fn level(&self) -> Level {
        self.cluster.map.load().level
    }

    /// Whether the cluster uses a level. If the map says no, it asks for a newer one.
    pub(crate) fn has_level(&self, level: Level, deadline: Deadline) -> bool {
        let has_level = || self.level() >= level;
        if !has_level() {
            let addresses = self.addresses();
            self.cluster
                .ask_for_map(&Vec::from_iter(addresses.iter().map(String::as_str)), deadline);
        }
        has_level()
    }

    /// Whether the catalog has promised that no copy of this call was or will be committed.
    fn withdraw(&self, key: &str, call: u64, deadline: Deadline) -> bool {
        let request = proto::WithdrawRequest { key: key.to_owned(), call };
        let withdraw =
            async |mut graph: GraphClient<Channel>, request| graph.withdraw(request).await;
        self.cluster.ask(deadline.within(WITHDRAWAL), request, withdraw).is_ok()
    }

    /// Sends a write, which may move a bookmark, or be the `backfill` of the hidden group in a table.
    pub(crate) fn send(
        &self,
        write: &Write,
        (bookmark, backfill): (Option<proto::BookmarkMove>, Option<u32>),
        call: &Call,
    ) -> Result<Ack, Error> {
        // The time that it takes to copy a large write counts too.
        let deadline = self.deadline(call);
        let request = self.request(write, (bookmark, backfill), deadline)?;
        let feeding = self.feeding(request.bookmark.as_ref().map(|it| &*it.name));
        self.send_request(request, &feeding, deadline)
    }

    /// A server without the level would ignore removals, and acknowledge the rest.
    pub(crate) fn require_removals(&self, deadline: Deadline) -> Result<(), Error> {
        if !self.has_level(Level::REMOVALS, deadline) {
            self.catch_up(&deadline.rest())?;
            if !self.has_level(Level::REMOVALS, deadline) {
                return Err(Error::InvalidArgument(Level::REMOVALS.refuse("removing edges")));
            }
        }
        Ok(())
    }

    /// The message for a write, which has a key in any case.
    pub(crate) fn request(
        &self,
        write: &Write,
        (bookmark, backfill): (Option<proto::BookmarkMove>, Option<u32>),
        deadline: Deadline,
    ) -> Result<proto::WriteRequest, Error> {
        if write.remove.iter().any(|it| !it.src.is_empty()) {
            self.require_removals(deadline)?;
        }
        let key = match write.key {
            Some(key) => checked_name("a key", key)?,
            None => format!("{:032x}", random()?),
        };
        Ok(proto::WriteRequest {
            key,
            src: write.src.to_vec(),
            dst: write.dst.to_vec(),
            ids: write.ids.to_vec(),
            x: Bytes::copy_from_slice(write.x),
            time: write.time.to_vec(),
            edge_attr: Bytes::copy_from_slice(write.edge_attr),
            e_id: write.e_id.to_vec(),
            row_time: write.row_time.to_vec(),
            known_at: write.known_at.to_vec(),
            row_known_at: write.row_known_at.to_vec(),
            create_missing: write.create_missing,
            near: write.near.to_vec(),
            src_near: write.src_near.to_vec(),
            dst_near: write.dst_near.to_vec(),
            keep_rows: write.keep_rows,
            refuse_erased: write.refuse_erased,
            ids_have_names: write.ids_have_names,
            nodes: write.nodes.iter().map(WriteNodes::encoded).collect(),
            edges: write.edges.iter().map(WriteEdges::encoded).collect(),
            remove: write.remove.iter().map(Removals::encoded).collect(),
            sequence: write.edges_before.map(|it| proto::Sequence {
                edges_before: it.to_vec(),
                known_at_dates_rows: true,
                undated_rows_are_oldest: write.rows_are_oldest,
            }),
            bookmark,
            backfill,
            encoded_for: write.encoded_for.to_vec(),
            urgent: BUSY_UNTIL.get().is_some_and(|until| Instant::now() < until),
            ..Default::default()
        })
    }

    /// Sends a write as one call, which may go through several servers.
    pub(crate) fn send_request(
        &self,
        request: proto::WriteRequest,
        feeding: &Feeding,
        deadline: Deadline,
    ) -> Result<Ack, Error> {
        let (key, number) = (request.key.clone(), random()? as u64 | 1);
        let request = &proto::WriteRequest { call: number, ..request };
        let bytes = request.checked_size()?;
        let (has_times, (edges, rows)) = (request.times().next().is_some(), request.counts());
        // A node that does not exist yet may need a string id, or a row of zeros that is one too many.
        let needs_nodes = request.create_missing
            || (self.cluster.schema.names().is_some() && !request.ids_have_names);
        let is_conditional = has_times
            || request.bookmark.is_some()
            || needs_nodes
            || !request.nodes.is_empty()
            || !request.remove.is_empty();
        // The write may be sent through a second server while the first still has it. The key keeps it
        // from being committed twice.
        let (process, sent) = (self.cluster.process.get(), Instant::now());
        let (planned, overdue) = {
            let mut router = lock(&process.router);
            router.begin(&self.cluster.map.load());
            (router.gateway(bytes), router.overdue_after())
        };
        let plan = Plan::write(is_conditional, bytes, overdue.min(deadline.timeout / 2), planned);
        let send = async |mut graph: GraphClient<Channel>,
                          mut request: Request<&proto::WriteRequest>| {
            if let Ok(counts) = format!("{edges},{rows}").parse() {
                request.metadata_mut().insert(COUNTS_HEADER, counts);
            }
            graph.write(request.map(Clone::clone)).await
        };
        let (acknowledged_by, reply) = self
            .cluster
            .call(deadline, plan, request, send)
            .map_err(|Failed { error, in_doubt }| match error {
                Error::WriteInDoubt { .. } | Error::Interrupted => error,
                // Every server refuses an invalid write that has no condition. After the other refusals
                // below, an attempt through another server that got no answer may yet be committed, unless
                // it can be withdrawn.
                Error::InvalidArgument(_) if !is_conditional => error,
                Error::Unavailable { .. }
                | Error::UnknownNode { .. }
                | Error::InvalidArgument(_)
                | Error::TooLarge(_)
                | Error::Unauthorized(_)
                    if in_doubt && !self.withdraw(&key, number, deadline) =>
                {
                    let cause = format!("one attempt got no answer, and another failed: {error}");
                    Error::WriteInDoubt { key, cause }
                }
                _ if error.may_lack_ids() && request.backfill.is_none() => {
                    self.all_unknown(request, &error, deadline).unwrap_or(error)
                }
                _ => error,
            })
            .inspect_err(|error| self.note_failure(request, feeding, error))?;
        let hint =
            reply.metadata().get(GATEWAY_HEADER).and_then(|id| id.to_str().ok()?.parse().ok());
        let trip =
            Trip { planned, acknowledged_by, hint: hint.map(ServerId), wait: sent.elapsed() };
        BUSY_UNTIL.set(Some(Instant::now() + trip.wait));
        lock(&process.router).note(trip, Instant::now());
        let map_version =
            reply.metadata().get(MAP_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        let reply = reply.into_inner();
        let mark: Mark = reply.mark.parse()?;
        self.check_history(mark.history)?;
        self.cluster.seen.note(mark);
        self.advance_to(Epoch(reply.epoch));
        self.cluster.hear_of_map(map_version.unwrap_or(0), deadline);
        // A server from before the levels always knows the count, and leaves out a count of 0.
        let is_old = reply.removals.is_none() && self.cluster.map.load().level == Level::default();
        Ok(Ack {
            epoch: Epoch(reply.epoch),
            position: Position(reply.position),
            clock: reply.clock,
            late: reply.late,
            superseded: reply.superseded.or(is_old.then_some(0)),
            has_feeds: reply.has_feeds,
        })
    }
}

/// A random number from the operating system. A generator in memory would give the same numbers on both
/// sides of a fork.
pub(crate) fn random() -> Result<u128, Error> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes)
        .map_err(|error| Error::unavailable(format!("no random number could be drawn: {error}")))?;
    Ok(u128::from_le_bytes(bytes))
}
