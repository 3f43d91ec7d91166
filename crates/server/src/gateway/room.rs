//! The memory that a write takes at its gateway.
//!
//! A write can grow to forty times its size on its way, mostly for the nodes that it creates. So it holds one
//! [`Reservation`] until its parts have been built. That is set from its [`Counts`] of edges and rows, and raised
//! once if the look-up finds new nodes. Each table says how large its sections of the parts are, and the rest of
//! the price is the gateway's own. The figures err on the high side.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_graph::{ListsPart, NodesPart, RowsPart};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, Resource};
use shoal_types::{Handle, Node, Schema, Time};
use tokio::time::{Instant, sleep, timeout};

use super::locate::IDS_AT_A_TIME;
use super::request::Write;
use super::resolved::Resolved;
use super::{Call, Gateway};
use crate::budget::headroom::Promise;
use crate::peers::messages::Fits;
use crate::shortage::{Problem, Shortage};

/// How long a write waits for memory that other writes or feature rows have.
const PATIENCE: Duration = Duration::from_secs(2);
/// A write that has been looked up waits for full memory until it is this old. Its writer would send a younger
/// one again, which would take another look-up.
const STAYS_FULL: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_millis(200);
/// How long other servers have to answer a question about their room.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(1);
/// A full gateway asks this many others whether they have room for a write, and waits this long for them.
const NEIGHBORS: usize = 4;
const NEIGHBORS_TIME: Duration = Duration::from_millis(250);

/// The parts are built, and then encoded to a buffer that is copied as it grows.
const PART_COPIES: usize = 3;
/// What the gateway keeps for each row to put them in order, and what its parts note of it besides the row.
const ROW_ORDER_BYTES: usize = 72;
const ROW_NOTE_BYTES: usize = 16;
/// A new node is in a few hash tables and lists.
const NEW_NODE_BYTES: usize = 128;
/// So is each mention of a new node, and each node that is close to idle.
const MENTION_BYTES: usize = 48;

/// The memory that has been promised to a write. Work on another thread holds a clone until it ends.
pub(super) type Reservation = Arc<Promise>;

/// How much a write has, as far as that is known.
#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    /// Its size as it was sent.
    pub(super) bytes: usize,
    edges: usize,
    rows: usize,
    hints: usize,
    /// The size of its parts' edges and rows, once it has been matched to the graph's tables.
    sections: Option<usize>,
    zero_rows: usize,
    zero_bytes: usize,
    new_nodes: usize,
    mentions: usize,
    /// The removals that it has, and those that its parts get.
    removals: usize,
    removal_copies: usize,
    is_resolved: bool,
}

/// The memory that a write has yet to allocate, and what it holds already.
#[derive(Clone, Copy)]
pub(super) struct Price {
    takes: u64,
    holds: u64,
    /// How much of `holds` came out of its reservation.
    spent: u64,
}

impl Price {
    pub fn total(self) -> u64 {
        self.takes + self.holds
    }
}

/// Checking a write of `bytes` copies its ids and its edges' attributes, and sorts its rows.
pub(super) fn to_check(request: &WriteRequest, bytes: usize) -> Price {
    let (edges, rows) = request.counts();
    let attrs = request.edges.iter().map(|it| &it.edge_attr).chain([&request.edge_attr]);
    let takes = (2 * edges + rows) * size_of::<Node>()
        + edges * size_of::<Time>()
        + rows * ROW_ORDER_BYTES
        + attrs.map(|it| it.len()).sum::<usize>();
    Price { takes: takes as u64, holds: bytes as u64, spent: 0 }
}

impl Counts {
    pub fn new(bytes: usize, edges: usize, rows: usize) -> Self {
        Self { bytes, edges, rows, ..Self::default() }
    }

    pub(super) fn of(write: &Write, bytes: usize, schema: &Schema) -> Self {
        let counts = Self::new(bytes, write.src().len(), write.rows().len());
        let mentions = if write.keeps_rows { counts.edges } else { 0 };
        let of_edges = write.edge_runs.iter().map(|run| {
            ListsPart::bytes_for(&run.schema, run.places.len())
                * (1 + usize::from(run.reverse.is_some()))
        });
        let of_rows = write.row_runs.iter().flat_map(|run| {
            run.tables
                .iter()
                .map(|(_, rows)| RowsPart::bytes_for(schema, run.places.len(), rows.len()))
        });
        let sections = Some(of_edges.chain(of_rows).sum());
        let (removals, hints) = (write.removal_count(), write.hints.len());
        Self { mentions, sections, hints, removals, removal_copies: 2 * removals, ..counts }
    }

    /// Adds the removals that every partition must be told of.
    pub(super) fn with_copies(self, write: &Write, resolved: &Resolved, schema: &Schema) -> Self {
        let extra = resolved.removed_ends.extra_copies(&write.removals, schema);
        Self { removal_copies: self.removal_copies.saturating_add(extra), ..self }
    }

    /// Adds what the look-up has found.
    pub(super) fn with(self, resolved: &Resolved) -> Self {
        let unborn = resolved.found.iter().filter(|found| found.is_none()).count();
        Self {
            zero_rows: resolved.zero_rows,
            zero_bytes: resolved.zero_bytes,
            new_nodes: resolved.created.len(),
            mentions: self.mentions + unborn + resolved.fading.len(),
            is_resolved: true,
            ..self
        }
    }

    /// The price of a write that has been checked, from now until it has been split.
    pub(super) fn price(self, schema: &Schema) -> Price {
        let (ids, rows) =
            (2 * (self.edges + self.removals) + self.rows, self.rows + self.zero_rows);
        let estimate = || {
            let features = self.bytes.min(self.rows.saturating_mul(schema.row_bytes()));
            let edges = if schema.is_typed() {
                16 * self.edges
            } else {
                ListsPart::bytes_for(schema, self.edges)
            };
            edges + RowsPart::bytes_for(schema, self.rows, features)
        };
        let parts = self.sections.unwrap_or_else(estimate)
            + RowsPart::bytes_for(schema, self.zero_rows, self.zero_bytes)
            + NodesPart::bytes_for(schema, self.new_nodes, ids)
            + self.removal_copies * shoal_graph::Removal::BYTES;
        let to_split = PART_COPIES * parts
            + ids * size_of::<Handle>()
            + rows * ROW_NOTE_BYTES
            + self.new_nodes * NEW_NODE_BYTES
            + self.mentions * MENTION_BYTES;
        // Each id gets an answer, and may be listed as missing or as close to idle. Only its handle is kept.
        let to_resolve = ids * if schema.drops_idle() { 176 } else { 64 }
            + 96 * ids.min(IDS_AT_A_TIME)
            + 160 * (self.hints + 2 * self.removals);
        let handles = ids * size_of::<Option<Handle>>();
        // The rows stay in the message that brought them.
        let message = if self.rows > 0 { self.bytes } else { 0 };
        let checked = message + ids * size_of::<Node>();
        let (takes, spent) = match self.is_resolved {
            true => (to_split, handles),
            false => (to_resolve.max(handles + to_split), 0),
        };
        Price { takes: takes as u64, holds: (checked + spent) as u64, spent: spent as u64 }
    }
}

impl Gateway {
    /// Reserves a write's memory, or says why the write cannot go on.
    pub(super) async fn reserve(
        &self,
        price: Price,
        deadline: Instant,
    ) -> Result<Reservation, Error> {
        let until = deadline.min(Instant::now() + PATIENCE);
        match self.replicas.budget().promise(&self.ports().disk, price.takes, until).await {
            Ok(promise) => Ok(Arc::new(promise)),
            Err(shortage) => Err(self.explain(shortage, price.total()).await),
        }
    }

    /// Makes a reservation large enough for a higher price. It holds nothing while it waits, since two writes
    /// could otherwise each wait for the other's memory.
    pub(super) async fn raise(
        &self,
        room: Reservation,
        price: Price,
        call: Call,
    ) -> Result<Reservation, Error> {
        if price.takes + price.spent <= room.memory() {
            return Ok(room);
        }
        drop(room);
        loop {
            let room = self.reserve(price, call.deadline).await;
            let is_full =
                room.as_ref().is_err_and(|it| it.full().is_some_and(|it| it.is_everywhere));
            if !is_full
                || Instant::now() >= (call.began + STAYS_FULL).min(call.deadline - ASK_AGAIN)
            {
                return room;
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// The error for a write that needs this much memory in all, which this server lacks. It says whether other
    /// servers lack it too, so that a large write need not be read and looked up by each of them.
    pub(crate) async fn explain(&self, mut shortage: Shortage, needed: u64) -> Error {
        let (headroom, me) = (&self.replicas.budget().headroom, self.ports().me.server);
        if needed > headroom.most_memory() {
            shortage = Shortage::Never {
                resource: Resource::Memory,
                needed,
                most: headroom.most_memory(),
            };
        }
        headroom.note_refusal(&shortage);
        let message = format!("nothing was written: server {me}: {shortage}");
        match shortage {
            Shortage::Never { .. } => {
                let (asked, answers) = self.ask_others(needed, usize::MAX, ANSWER_TIME).await;
                let too_small =
                    answers.iter().filter(|it| matches!(it, Err(Shortage::Never { .. })));
                match too_small.count() == asked {
                    true => Error::TooLarge(message),
                    false => {
                        Error::unavailable(format!("{message}, or send it to a larger server"))
                    }
                }
            }
            Shortage::Full(..) => {
                let (asked, answers) = self.ask_others(needed, NEIGHBORS, NEIGHBORS_TIME).await;
                let are_full =
                    answers.iter().all(|it| it.as_ref().is_err_and(Shortage::is_of_memory));
                let lack = shortage.lack(are_full && 2 * answers.len() >= asked);
                Error::Unavailable { partitions: Vec::new(), message, lack }
            }
            _ => Error::Unavailable { partitions: Vec::new(), message, lack: shortage.lack(true) },
        }
    }

    /// Asks up to `most` running servers whether they have this much memory. Returns how many were asked, and
    /// the answers that came in time.
    async fn ask_others(
        &self,
        bytes: u64,
        most: usize,
        patience: Duration,
    ) -> (usize, Vec<Result<(), Shortage>>) {
        let (state, me) = (self.ports().state(), self.ports().me.server);
        let running =
            state.layout.roster().filter(|(id, it)| *id != me && it.silent_since.is_none());
        let mut others = Vec::from_iter(running.map(|(id, _)| id));
        others.sort_by_key(|id| id.0.wrapping_sub(me.0));
        others.truncate(most);
        let Some(&Schema { graph, .. }) = state.schema() else { return (others.len(), Vec::new()) };
        let ask = |&id| {
            timeout(patience, self.replicas.ask(graph, id, Fits { bytes, is_for_parts: false }))
        };
        let answers = join_all(Vec::from_iter(others.iter().map(ask))).await;
        let of_room = |answer: Result<(), Problem>| match answer {
            Ok(()) => Some(Ok(())),
            Err(problem) => problem.shortage().cloned().map(Err),
        };
        (others.len(), answers.into_iter().flatten().filter_map(of_room).collect())
    }
}
