//! The memory that each step of a write takes at its gateway, and the room that the write holds at its
//! replicas.
//!
//! A write can grow to forty times its size on its way, mostly for the nodes that it creates. So before
//! each step, the gateway works out from the write's counts what the step will allocate, and gets a
//! [`Promise`] of that. The figures err on the high side.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::{State, WriteId};
use shoal_protocol::limits::{MEMORY_FULL, NEVER_FITS, NEW_NODES};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, GraphId, Handle, NodeId, Schema};
use tokio::time::{Instant, timeout};

use super::locate::IDS_AT_A_TIME;
use super::request::Write;
use super::resolved::Resolved;
use super::rounds::SENT_COPIES;
use super::split::Split;
use super::{Gateway, members};
use crate::budget::headroom::{BUSY, MEMORY, Promise, Shortage};
use crate::peers::messages::{Capacity, Release, Reserve};
use crate::replicas::Replicas;

/// How long a step waits for memory that other writes or feature rows have.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long other servers have to answer a question about their room.
pub(super) const ANSWER_TIME: Duration = Duration::from_secs(1);
/// The replicas are not told of the commit of parts that are smaller than this together. Applying them
/// frees their room, and a replica that does not keeps little, for a minute at most.
const LEAST_RELEASED_BYTES: usize = 16 << 10;
/// By this long after a commit, the replicas have heard of it, and the last of them has its parts.
const AFTER_COMMIT: Duration = Duration::from_secs(1);
/// The memory that each member of the catalog takes to settle one node of a write.
const SETTLING_BYTES: u64 = 128;
/// The members are not asked about less than this, which their reserves cover.
const LEAST_SETTLING_BYTES: u64 = 16 << 20;
/// The memory that splitting takes for each time that a write names a new node.
const UNBORN_BYTES: usize = 48;

/// How many edges, rows and new nodes a write has.
#[derive(Clone, Copy)]
pub(crate) struct Counts {
    pub edges: usize,
    pub rows: usize,
    /// How many nodes it is known to create.
    pub new_nodes: usize,
}

impl Counts {
    /// The memory that such a write of this `length` has at its gateway while it is split, if it creates no
    /// other node. Its ids have been copied and looked up by then, and its rows are still in its message.
    pub(super) fn least_bytes(self, schema: &Schema, length: usize) -> usize {
        let ids = 2 * self.edges + self.rows;
        let message = if self.rows > 0 { length } else { 0 };
        message
            + ids * (size_of::<NodeId>() + size_of::<Option<Handle>>())
            + self.new_nodes * (size_of::<NodeId>() + UNBORN_BYTES)
            + self.split_bytes(schema)
    }

    /// What splitting it takes, however often it names its new nodes.
    fn split_bytes(self, schema: &Schema) -> usize {
        let (ends, rows) = (2 * self.edges, self.rows);
        let entries = if schema.directed() { ends / 2 } else { ends };
        let data = schema.attr_bytes()
            + 8 * (usize::from(schema.timed.is_some()) + usize::from(schema.edge_ids()));
        entries * (56 + 3 * data)
            + rows * (48 + 3 * schema.row_bytes())
            + self.new_nodes * 200
            + if schema.drops_idle() { (ends + rows) * 80 } else { 0 }
    }
}

/// The memory of one step.
#[derive(Clone, Copy)]
pub(super) struct Step {
    /// What it allocates.
    takes: usize,
    /// What the write holds at least from its earlier steps.
    holds: usize,
}

impl Step {
    /// Checking a write of `bytes` copies its ids and its edges' attributes, and sorts its rows.
    pub fn check(request: &WriteRequest, bytes: usize) -> Self {
        let ends = request.src.len() + request.dst.len();
        Self { takes: 8 * ends + 64 * request.ids.len() + request.edge_attr.len(), holds: bytes }
    }

    /// Each id gets an answer and a handle, and may be listed as missing or as close to idle.
    pub fn resolve(schema: &Schema, write: &Write, bytes: usize) -> Self {
        let (ids, each) = (write.ids().len(), if schema.drops_idle() { 176 } else { 64 });
        let takes = each * ids + 96 * ids.min(IDS_AT_A_TIME) + 160 * write.hints().count();
        Self { takes, holds: bytes }
    }

    /// Each new node gets a place in two hash tables, and a list of its neighbors.
    pub fn place(resolved: &Resolved, bytes: usize) -> Self {
        let takes = 160 * resolved.created.len() + 16 * unborn(resolved);
        Self { takes, holds: bytes + size_of_val(&resolved.found[..]) }
    }

    /// The parts are built and then encoded, to a buffer that is copied as it grows.
    pub fn split(schema: &Schema, write: &Write, resolved: &Resolved, bytes: usize) -> Self {
        let (edges, rows) = (write.src().len(), write.rows().len() + resolved.zero_rows);
        let takes = Counts { edges, rows, new_nodes: resolved.created.len() }.split_bytes(schema)
            + unborn(resolved) * UNBORN_BYTES
            + resolved.fading.len() * 48
            + if write.keeps_rows { edges * 48 } else { 0 };
        Self { takes, holds: bytes + size_of_val(&resolved.found[..]) }
    }

    /// The largest call that stores parts on another server. Each call [gets its own
    /// promise](super::rounds::Rounds::ask), so they go one after another if memory is short.
    pub fn store(state: &State, split: &Split, me: ServerId) -> Self {
        let mut sent = BTreeMap::new();
        for (&partition, part) in &split.parts {
            let holders = state.placement(partition).into_iter().flat_map(|it| it.holders());
            for holder in holders.filter(|&holder| holder != me) {
                *sent.entry(holder).or_default() += part.bytes().len();
            }
        }
        let takes = SENT_COPIES * sent.into_values().max().unwrap_or(0);
        Self { takes, holds: split.bytes() + size_of_val(&split.unsettled[..]) }
    }

    /// The nodes that the catalog must settle are copied to commands, and those are encoded.
    pub fn list(split: &Split) -> Self {
        let listed = size_of_val(&split.unsettled[..]);
        Self { takes: 2 * listed, holds: split.bytes() + listed }
    }
}

/// Adds to a refusal for lack of memory how many nodes the write creates. The client passes that on, so
/// that the next gateway can refuse the write unread.
pub(super) fn with_new_nodes(mut refusal: Error, count: usize) -> Error {
    if let Error::Unavailable { message, .. } = &mut refusal
        && message.contains(MEMORY_FULL)
        && count > 0
    {
        *message += &format!(" ({NEW_NODES}{count})");
    }
    refusal
}

/// How many of a write's ids name a node that it may create.
fn unborn(resolved: &Resolved) -> usize {
    resolved.found.iter().filter(|found| found.is_none()).count()
}

impl Gateway {
    /// Promises the memory for a step, or says why the write cannot go on.
    pub(super) async fn room_for(&self, step: Step, deadline: Instant) -> Result<Promise, Error> {
        let (budget, until) = (self.replicas.budget(), deadline.min(Instant::now() + PATIENCE));
        let shortage = match budget.promise(&self.ports().disk, step.takes as u64, until).await {
            Ok(promise) => return Ok(promise),
            Err(shortage) => shortage,
        };
        let (needed, most) = ((step.takes + step.holds) as u64, budget.headroom.most_memory());
        let never = (needed > most).then_some(Shortage::Never { name: MEMORY, needed, most });
        Err(self.explain(never.unwrap_or(shortage)).await)
    }

    /// The error for a write that this server lacks the memory to take. It is final only if no other
    /// server could take it either.
    pub(crate) async fn explain(&self, shortage: Shortage) -> Error {
        self.replicas.budget().headroom.note_refusal(&shortage);
        let problem = format!("nothing was written: server {}: {shortage}", self.ports().me.server);
        let (Shortage::Never { needed, .. }, state) = (shortage, self.ports().state()) else {
            return Error::unavailable(problem);
        };
        let Some(&Schema { graph, .. }) = state.schema() else {
            return Error::unavailable(problem);
        };
        let running = state.layout.roster().filter(|(_, server)| server.silent_since.is_none());
        let ask = |(id, _)| timeout(ANSWER_TIME, self.replicas.ask(graph, id, Capacity));
        let answers = join_all(Vec::from_iter(running.map(ask))).await;
        match answers.into_iter().all(|answer| matches!(answer, Ok(Ok(most)) if most < needed)) {
            true => Error::InvalidArgument(problem),
            false => Error::unavailable(format!("{problem}, or send it to a larger server")),
        }
    }
}

/// One attempt to store and commit a write. When it is dropped, it tells the replicas what became of
/// it, so that they keep no room for parts that will never be applied.
pub(super) struct Attempt {
    replicas: Arc<Replicas>,
    graph: GraphId,
    write: WriteId,
    holders: BTreeSet<ServerId>,
    is_small: bool,
    /// As [`Release::decided`], or `None` while a commit is in doubt.
    pub decided: Option<Epoch>,
}

impl Attempt {
    pub fn new(
        replicas: &Arc<Replicas>,
        state: &State,
        graph: GraphId,
        write: WriteId,
        split: &Split,
    ) -> Self {
        let placements = split.parts.keys().filter_map(|&it| state.placement(it));
        let holders = placements.flat_map(|placement| placement.holders()).collect();
        let is_small = split.bytes() < LEAST_RELEASED_BYTES;
        Self {
            replicas: replicas.clone(),
            graph,
            write,
            holders,
            is_small,
            decided: Some(Epoch(0)),
        }
    }

    /// Has the catalog's members keep the memory to settle this many of the write's nodes. Each of them
    /// must apply the catalog's log, so it cannot fall behind as a replica that lacks room does.
    pub async fn reserve_at_members(
        &mut self,
        state: &State,
        nodes: usize,
        deadline: Instant,
    ) -> Result<(), Error> {
        let question = Reserve { write: self.write, bytes: nodes as u64 * SETTLING_BYTES };
        if question.bytes <= LEAST_SETTLING_BYTES {
            return Ok(());
        }
        let members = members::running(&self.replicas, state);
        self.holders.extend(&members);
        // A member that has only just fallen silent must not use up the write's time.
        let patience = deadline.saturating_duration_since(Instant::now()) / 4;
        let ask = |id| timeout(patience, self.replicas.ask(self.graph, id, question));
        let answers = join_all(members.into_iter().map(ask)).await;
        let problems = Vec::from_iter(answers.into_iter().filter_map(|answer| answer.ok()?.err()));
        let refusal = |words| {
            problems.iter().find(|problem| problem.contains(words)).map(|it| members::refusal(it))
        };
        if let Some(problem) = refusal(NEVER_FITS) {
            return Err(Error::InvalidArgument(problem));
        }
        refusal(MEMORY_FULL)
            .or_else(|| refusal(BUSY))
            .map_or(Ok(()), |it| Err(Error::unavailable(it)))
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        let Some(decided) = self.decided.filter(|_| !self.holders.is_empty()) else { return };
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let (replicas, holders) = (self.replicas.clone(), std::mem::take(&mut self.holders));
        let (graph, release) = (self.graph, Release { write: self.write, decided });
        let is_small = self.is_small;
        runtime.spawn(async move {
            if decided > Epoch(0) {
                tokio::time::sleep(AFTER_COMMIT).await;
                // The acknowledgement may have been that of another copy of the write.
                if is_small && release.is_committed(&replicas.ports().state()) {
                    return;
                }
            }
            let calls = holders.iter().map(|&holder| replicas.ask(graph, holder, release));
            timeout(ANSWER_TIME, join_all(calls)).await.ok();
        });
    }
}
