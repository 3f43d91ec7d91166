//! Plans the steps in which an [erasure](super::erasing) hides its edges.
//!
//! All the edges are traced before the first step. So the gateway knows what each server will need in all, and can refuse
//! the erasure whole. It also knows how many entries each spot has, and cuts the steps by those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use shoal_graph::{Erasure, Hiding, Spot, Trail};
use shoal_protocol::{Error, Full, Lack, Resource, ServerId};
use shoal_types::{Epoch, Handle, PartitionId, Schema, TableId, Time};
use tokio::time::{Instant, sleep, timeout_at};

use super::erasing::TOGETHER;
use super::{Gateway, RETRY, no_majority};
use crate::peers::messages::{Fits, Later, Trace, TraceLater};
use crate::shortage::Shortage;

/// One step hides about this many entries in a partition, whose writes wait meanwhile, and the second number in all.
const STEP_ENTRIES: (u64, u64) = (1 << 16, 1 << 18);
/// How long a trace waits for memory that other requests have.
const PATIENCE: Duration = Duration::from_secs(2);

/// The spots of one step in each partition, and the number of their entries.
pub(super) type Shares = BTreeMap<PartitionId, (Vec<Spot>, u64)>;

/// A [`Spot`] with the number of its entries, in as much memory.
#[derive(Clone, Copy)]
struct Counted {
    table: TableId,
    node: Handle,
    time: Time,
    entries: u32,
}

impl Counted {
    fn spot(&self) -> Spot {
        (self.table, self.node, self.time)
    }
}

pub(super) struct Plan {
    /// The spots that are left to hide in each partition. Once a trace has ended they are distinct and descending.
    spots: Vec<Vec<Counted>>,
    /// For each partition, the epoch whose entries those and the steps so far cover.
    traced: Vec<Epoch>,
    step: Erasure,
}

impl Plan {
    pub fn traced(&self, partition: PartitionId) -> Epoch {
        self.traced[partition.index()]
    }

    /// As [`Plan::next_step`], with a share for every partition.
    pub fn step_for_all(&mut self) -> Shares {
        let none = (0..self.spots.len() as u32).map(|it| (PartitionId(it), Default::default()));
        let mut shares = Shares::from_iter(none);
        shares.extend(self.next_step());
        shares
    }

    /// Whether a list is that of an erased node, and gets no holes.
    fn is_bare(&self, schema: &Schema, table: TableId, node: Handle) -> bool {
        self.step.is_lean
            && self.step.nodes.binary_search(&node).is_ok()
            && schema.relation_of(table).is_some_and(|it| it.target == self.step.table)
    }

    pub fn is_done(&self) -> bool {
        self.spots.iter().all(Vec::is_empty)
    }

    pub fn is_one_step(&self) -> bool {
        let each = self.spots.iter().map(|it| entries(it));
        each.clone().all(|it| it <= STEP_ENTRIES.0) && each.sum::<u64>() <= STEP_ENTRIES.1
    }

    /// Takes the spots of the next step, from the partitions that have most left.
    pub fn next_step(&mut self) -> Shares {
        let mut open = Vec::from_iter((0..).zip(&mut self.spots).filter(|it| !it.1.is_empty()));
        open.sort_by_key(|it| std::cmp::Reverse(it.1.len()));
        let (mut shares, mut all) = (Shares::new(), 0);
        for (partition, left) in open {
            let (mut spots, mut entries) = (Vec::new(), 0);
            while let Some(next) =
                left.pop_if(|_| entries < STEP_ENTRIES.0 && all + entries < STEP_ENTRIES.1)
            {
                spots.push(next.spot());
                entries += u64::from(next.entries);
            }
            all += entries;
            shares.extend((entries > 0).then_some((PartitionId(partition), (spots, entries))));
        }
        shares
    }

    fn bytes(&self) -> u64 {
        self.spots.iter().map(|it| (it.capacity() * size_of::<Counted>()) as u64).sum()
    }

    /// The memory that a replica of a partition keeps for good, that of its largest step, and that of its longest list's copy.
    fn needs(&self, schema: &Schema, partition: PartitionId) -> [u64; 3] {
        let (spots, mut hiding) = (&self.spots[partition.index()], Hiding::default());
        for list in spots.chunk_by(|a, b| (a.table, a.node) == (b.table, b.node)) {
            if let Some(relation) = schema.relation_of(list[0].table) {
                let is_bare = self.is_bare(schema, list[0].table, list[0].node);
                hiding.add(schema, relation, entries(list), is_bare);
            }
        }
        let fullest = spots.iter().map(|it| u64::from(it.entries)).max().unwrap_or(0);
        let step = entries(spots).min(STEP_ENTRIES.0 + fullest);
        [hiding.lasting_bytes, step * Hiding::STEP_BYTES, hiding.longest_bytes]
    }
}

fn entries(spots: &[Counted]) -> u64 {
    spots.iter().map(|it| u64::from(it.entries)).sum()
}

/// Sorts some spots, and adds up those that are the same.
fn merge(spots: &mut Vec<Counted>) {
    spots.sort_unstable_by_key(|it| std::cmp::Reverse(it.spot()));
    spots.dedup_by(|next, kept| {
        let is_same = next.spot() == kept.spot();
        kept.entries = kept.entries.saturating_add(if is_same { next.entries } else { 0 });
        is_same
    });
}

impl Gateway {
    /// Has the replicas trace the edges of the nodes that a `step` names.
    pub(super) async fn trace(
        &self,
        schema: &Schema,
        step: &Erasure,
        deadline: Instant,
    ) -> Result<Plan, Error> {
        let (nodes, table, at_least) = (Arc::new(step.nodes.clone()), step.table, step.traced);
        let partitions = (0..schema.partitions).map(PartitionId).filter(|_| !nodes.is_empty());
        let mut open = VecDeque::from_iter(partitions.map(|it| (it, Trail::START)));
        let count = schema.partitions as usize;
        let mut plan = Plan {
            spots: vec![Vec::new(); count],
            traced: vec![at_least; count],
            step: step.clone(),
        };
        while !open.is_empty() {
            let questions = open.drain(..TOGETHER.min(open.len()));
            let questions = Vec::from_iter(questions.map(|(partition, from)| Trace {
                partition,
                table,
                nodes: nodes.clone(),
                from,
                at_least,
            }));
            let ask = |it: &Trace| self.ask_any(schema, it.partition, it.clone(), deadline);
            let answers = try_join_all(questions.iter().map(ask)).await?;
            for (question, (spots, next)) in questions.iter().zip(answers) {
                open.extend(next.map(|it| (question.partition, it)));
                self.add_to(&mut plan, schema, spots, deadline).await?;
            }
        }
        self.put_in_order(&mut plan, schema).await;
        Ok(plan)
    }

    /// Adds to a plan what has been written since it was traced. It returns false if a partition no longer knows.
    pub(super) async fn trace_later(
        &self,
        schema: &Schema,
        step: &Erasure,
        plan: &mut Plan,
        deadline: Instant,
    ) -> Result<bool, Error> {
        let (nodes, table) = (Arc::new(step.nodes.clone()), step.table);
        let (at_least, mut is_whole) = (self.ports().state().newest(), true);
        while is_whole && !nodes.is_empty() {
            let traced = (0..).map(PartitionId).zip(plan.traced.iter().copied());
            let questions = traced.filter(|it| it.1 < at_least).take(4 * TOGETHER);
            let questions = Vec::from_iter(questions.map(|(partition, since)| TraceLater {
                partition,
                table,
                nodes: nodes.clone(),
                since,
                at_least,
            }));
            if questions.is_empty() {
                break;
            }
            let ask = |it: &TraceLater| self.ask_any(schema, it.partition, it.clone(), deadline);
            let answers = try_join_all(questions.iter().map(ask)).await?;
            for (question, Later { spots, through }) in questions.iter().zip(answers) {
                is_whole &= through.is_some();
                plan.traced[question.partition.index()] = through.unwrap_or(question.since);
                self.add_to(plan, schema, spots, deadline).await?;
            }
        }
        self.put_in_order(plan, schema).await;
        Ok(is_whole)
    }

    async fn add_to(
        &self,
        plan: &mut Plan,
        schema: &Schema,
        spots: Vec<Spot>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (mut found, owners) = (BTreeMap::<_, Vec<_>>::new(), schema.owners());
        for (table, node, time) in spots {
            // The last step counts a bare list without times as a whole.
            if time > Time::MIN || !plan.is_bare(schema, table, node) {
                let spot = Counted { table, node, time, entries: 1 };
                found.entry(owners.of(node)).or_default().push(spot);
            }
        }
        for (partition, more) in found {
            self.add(&mut plan.spots[partition.index()], &more, deadline).await?;
        }
        Ok(())
    }

    async fn put_in_order(&self, plan: &mut Plan, schema: &Schema) {
        for at in 0..plan.spots.len() {
            let mut spots = std::mem::take(&mut plan.spots[at]);
            self.merge_aside(&mut spots).await;
            spots.shrink_to_fit();
            // The entries of one time in a bare list are counted together.
            let tied = spots.iter_mut().filter(|it| it.entries > 1);
            tied.filter(|it| plan.is_bare(schema, it.table, it.node)).for_each(|it| it.entries = 1);
            plan.spots[at] = spots;
        }
    }

    /// Adds to a partition's spots, within this server's budget.
    async fn add(
        &self,
        spots: &mut Vec<Counted>,
        more: &[Counted],
        deadline: Instant,
    ) -> Result<(), Error> {
        if spots.len() + more.len() > spots.capacity() {
            // Few spots with times come up twice, so those are sorted only once.
            if more.iter().any(|it| it.time == Time::MIN) {
                self.merge_aside(spots).await;
            }
            let further = more.len() + spots.len() / 2;
            let bytes = ((spots.len() + further) * size_of::<Counted>()) as u64;
            let until = deadline.min(Instant::now() + PATIENCE);
            let room = self.replicas.budget().promise(&self.ports().disk, bytes, until).await;
            let _room = room.map_err(|it| refusal(self.ports().me.server, &it))?;
            spots.reserve_exact(further);
        }
        spots.extend_from_slice(more);
        Ok(())
    }

    async fn merge_aside(&self, spots: &mut Vec<Counted>) {
        let mut own = std::mem::take(spots);
        if !own.is_empty() {
            let job = move || {
                merge(&mut own);
                own
            };
            *spots = self.ports().disk.run(job).await;
        }
    }

    /// Fails unless a majority of each partition's replicas says that it has the memory for all of a plan, beside what
    /// `earlier` ones will keep in each partition. Returns those bytes with this plan's.
    pub(super) async fn require_room(
        &self,
        schema: &Schema,
        plan: &Plan,
        mut earlier: Vec<u64>,
        deadline: Instant,
    ) -> Result<Vec<u64>, Error> {
        /// Far more than any server has, and far from overflowing.
        const MOST_BYTES: u64 = 1 << 44;
        earlier.resize(plan.spots.len(), 0);
        let (state, me) = (self.ports().state(), self.ports().me.server);
        let (mut open, mut needs) = (Vec::new(), BTreeMap::<_, [u64; 3]>::new());
        let placed = (0..).map(PartitionId).zip(state.layout.placements());
        for ((partition, placement), kept) in placed.zip(&mut earlier) {
            let [lasting, step, copy] = plan.needs(schema, partition);
            *kept = MOST_BYTES.min(*kept) + lasting;
            open.extend((*kept > 0).then_some((partition, placement)));
            for server in placement.holders().filter(|_| *kept > 0) {
                let all = needs.entry(server).or_default();
                *all = [all[0] + *kept, all[1] + step, all[2].max(copy)];
            }
        }
        let ask = async |server, [lasting, step, copy]: [u64; 3]| {
            // The reserve grows with what a server holds, and writes go on meanwhile.
            let bytes =
                lasting + lasting / 4 + step + copy + u64::from(server == me) * plan.bytes();
            loop {
                let question = Fits { bytes, is_for_parts: true };
                match self.replicas.ask(schema.graph, server, question).await {
                    Ok(()) => return (server, None),
                    Err(problem) => match problem.shortage().filter(|it| it.is_of_memory()) {
                        Some(shortage) => return (server, Some(shortage.clone())),
                        None => sleep(RETRY).await,
                    },
                }
            }
        };
        let mut asking = FuturesUnordered::from_iter(needs.into_iter().map(|it| ask(it.0, it.1)));
        let mut answers = BTreeMap::new();
        while !open.is_empty() {
            let Ok(Some((server, shortage))) = timeout_at(deadline, asking.next()).await else {
                return Err(no_majority(open.iter().map(|it| it.0).collect(), None, ""));
            };
            answers.insert(server, shortage.clone());
            let may_have_room = |server| !matches!(answers.get(&server), Some(Some(_)));
            if let Some(shortage) = shortage
                && open.iter().any(|it| !it.1.is_durable(may_have_room))
            {
                return Err(refusal(server, &shortage));
            }
            open.retain(|it| !it.1.is_durable(|server| answers.get(&server) == Some(&None)));
        }
        Ok(earlier)
    }
}

/// The error for an erasure whose edges a server has no memory to hide.
fn refusal(server: ServerId, shortage: &Shortage) -> Error {
    let why = match shortage {
        Shortage::Never { needed, most, .. } => {
            format!("it needs {} MiB where {} MiB can be had", needed.div_ceil(1 << 20), most >> 20)
        }
        other => other.to_string(),
    };
    let full = Full { resource: Resource::Memory, is_everywhere: true, clock_follows: false };
    let lack = shortage.is_of_memory().then_some(Lack::Full(full));
    let message = format!(
        "nothing was erased: server {server} lacks the memory to hide so many edges ({why}): erase fewer nodes at a time, or \
         give it more memory"
    );
    Error::Unavailable { partitions: Vec::new(), message, lack }
}
