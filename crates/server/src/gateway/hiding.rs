//! Plans the steps in which an [erasure](super::erasing) hides its edges.
//!
//! All the edges are traced before the first step. So the gateway knows what each server will need in all, and can refuse
//! the erasure whole. It also knows how many entries each spot has, and cuts the steps by those.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use shoal_graph::{Erasure, Hiding, Spot, Trail};
use shoal_protocol::{Error, Full, Lack, Resource, ServerId};
use shoal_types::{Handle, PartitionId, Schema, TableId, Time};
use tokio::time::{Instant, timeout};

use super::Gateway;
use super::erasing::TOGETHER;
use super::room::ANSWER_TIME;
use crate::peers::messages::{Fits, Trace};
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

/// The spots that are left to hide in each partition. Once the trace has ended they are distinct and descending.
pub(super) struct Plan(Vec<Vec<Counted>>);

impl Plan {
    pub fn is_done(&self) -> bool {
        self.0.iter().all(Vec::is_empty)
    }

    /// Takes the spots of the next step, from the partitions that have most left.
    pub fn next_step(&mut self) -> Shares {
        let mut open = Vec::from_iter((0..).zip(&mut self.0).filter(|it| !it.1.is_empty()));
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
        self.0.iter().map(|it| (it.capacity() * size_of::<Counted>()) as u64).sum()
    }

    /// The memory that a replica of a partition keeps for good, that of its largest step, and that of its longest list's copy.
    fn needs(&self, schema: &Schema, partition: PartitionId) -> [u64; 3] {
        let (spots, mut hiding) = (&self.0[partition.index()], Hiding::default());
        let entries = |spots: &[Counted]| spots.iter().map(|it| u64::from(it.entries)).sum::<u64>();
        for list in spots.chunk_by(|a, b| (a.table, a.node) == (b.table, b.node)) {
            if let Some(relation) = schema.relation_of(list[0].table) {
                hiding.add(schema, relation, entries(list));
            }
        }
        let fullest = spots.iter().map(|it| u64::from(it.entries)).max().unwrap_or(0);
        let step = entries(spots).min(STEP_ENTRIES.0 + fullest);
        [hiding.lasting_bytes, step * Hiding::STEP_BYTES, hiding.longest_bytes]
    }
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
        let mut plan = Plan(vec![Vec::new(); schema.partitions as usize]);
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
            let (mut found, owners) = (BTreeMap::<_, Vec<_>>::new(), schema.owners());
            for (question, (spots, next)) in questions.iter().zip(answers) {
                open.extend(next.map(|it| (question.partition, it)));
                for (table, node, time) in spots {
                    let spot = Counted { table, node, time, entries: 1 };
                    found.entry(owners.of(node)).or_default().push(spot);
                }
            }
            for (partition, more) in found {
                self.add(&mut plan.0[partition.index()], &more, deadline).await?;
            }
        }
        for spots in &mut plan.0 {
            self.merge_aside(spots).await;
            spots.shrink_to_fit();
        }
        Ok(plan)
    }

    /// Adds to a partition's spots, within this server's budget.
    async fn add(
        &self,
        spots: &mut Vec<Counted>,
        more: &[Counted],
        deadline: Instant,
    ) -> Result<(), Error> {
        if spots.len() + more.len() > spots.capacity() {
            self.merge_aside(spots).await;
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

    /// Fails unless a majority of each partition's replicas has the memory for all of a plan. A server that does not
    /// answer is taken to have it.
    pub(super) async fn require_room(&self, schema: &Schema, plan: &Plan) -> Result<(), Error> {
        let (state, me) = (self.ports().state(), self.ports().me.server);
        let placed = (0..).map(PartitionId).zip(state.layout.placements());
        let placed = Vec::from_iter(placed.filter(|it| !plan.0[it.0.index()].is_empty()));
        let mut needs = BTreeMap::<_, [u64; 3]>::new();
        for &(partition, placement) in &placed {
            let [lasting, step, copy] = plan.needs(schema, partition);
            for server in placement.holders() {
                let all = needs.entry(server).or_default();
                *all = [all[0] + lasting, all[1] + step, all[2].max(copy)];
            }
        }
        let ask = async |server, needs: [u64; 3]| {
            let bytes = needs.iter().sum::<u64>() + if server == me { plan.bytes() } else { 0 };
            let asking =
                self.replicas.ask(schema.graph, server, Fits { bytes, is_for_parts: true });
            let problem = timeout(ANSWER_TIME, asking).await.ok()?.err()?;
            Some((server, problem.shortage().filter(|it| it.is_of_memory())?.clone()))
        };
        let answers = join_all(Vec::from_iter(needs.into_iter().map(|it| ask(it.0, it.1)))).await;
        let short = BTreeMap::from_iter(answers.into_iter().flatten());
        let starved = placed.iter().filter(|it| !it.1.is_durable(|it| !short.contains_key(&it)));
        let mut causes = starved.flat_map(|it| it.1.holders());
        causes.find_map(|it| Some(refusal(it, short.get(&it)?))).map_or(Ok(()), Err)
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
