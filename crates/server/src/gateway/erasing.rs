//! Erases nodes, and keeps other writes from bringing them back.
//!
//! The gateway first has the replicas *trace* the nodes' edges, which holds up no write. It then commits a write with a part for
//! every partition, which says where that has entries to hide. If those are many, earlier writes [hide](super::hiding) a bounded share each,
//! and then those that were written meanwhile, until the last step has few left.
//!
//! Every other write tells the catalog of the last erasure that its look-up knew, and is refused if there has been another.
//! Unless that concerns its own nodes, it is then committed again at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use shoal_catalog::{Ack, Command, Digest, ErasingStep, ErasureOrder, Outcome, State, Unsettled};
use shoal_graph::{Erasure, Part};
use shoal_protocol::proto::{EraseReply, EraseRequest, ErasureRoom, WriteRequest};
use shoal_protocol::status::FeedState;
use shoal_protocol::version::Level;
use shoal_protocol::{Error, majority};
use shoal_types::{Epoch, Handle, Node, NodeId, PartitionId, Schema, TableId, Time};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zerocopy::IntoBytes;

use super::hiding::{Plan, Shares};
use super::request::{Name, Write};
use super::split::Split;
use super::superseded::WrittenRows;
use super::{Call, Gateway, Job, RETRY, no_majority, out_of_touch};
use crate::parts::SealedPart;
use crate::peers::messages::{Ageless, CreatedBy, ErasedSince, Lives, Question};

/// This many partitions are asked at a time.
pub(super) const TOGETHER: usize = 8;
/// How long a replica first gets to answer. It gets twice as long each time that all have been asked.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_CLOCK_EVERY: Duration = Duration::from_millis(100);
/// The longest wait for the feeds of a graph that none has written to since it was copied or restored. They may never come.
const UNUSED_FEEDS: Duration = Duration::from_secs(5);

/// Which of its ids an erasure leaves alone.
#[derive(Clone, Copy)]
pub(super) enum Spares {
    Nothing,
    /// Those that another has erased after this epoch. Any node that they have is a new one.
    ///
    /// If the call has waited for feeds, it also has the epoch and the latest time before that. A node that one of the records
    /// which it waited for has created is not spared.
    ErasedAfter(Epoch, Option<(Epoch, Time)>),
    /// Those that have a node, so that it erases only strings.
    Nodes,
}

/// Whether a write names any of some ids, which are ascending. They are compared by id alone, since types share their strings.
pub(super) type NamesAny<'a> = &'a (dyn Fn(&[NodeId]) -> bool + Sync);

impl Gateway {
    /// Erases some nodes of one type, once the active feeds have passed the latest time.
    pub async fn erase(
        &self,
        request: EraseRequest,
        deadline: Instant,
    ) -> Result<EraseReply, Error> {
        let EraseRequest { r#type: node_type, ids, nonce, known_epoch, room } = request;
        self.require_level(Level::ERASURES, "erasing", deadline).await?;
        let (schema, state) = (self.schema(true, deadline).await?, self.ports().state());
        let nodes = schema.type_named(&node_type).map_err(Error::InvalidArgument)?;
        if self.ports().catalog.named_graph().is_some() {
            return Err(Error::InvalidArgument(super::HOLDS_NAMES.into()));
        }
        let ids = Vec::from_iter(BTreeSet::from_iter(ids.into_iter().map(NodeId)));
        let (table, are_named) = (nodes.table, nodes.names.is_some());
        if let Some(ErasureRoom { bytes }) = room {
            let lives = self.lives(&schema, (table, &ids), state.newest(), deadline).await?;
            let plan = self.trace(&schema, &first_step(table, &lives, &state), deadline).await?;
            let bytes = self.require_room(&schema, &plan, bytes, deadline).await?;
            return Ok(EraseReply { room: Some(ErasureRoom { bytes }), ..EraseReply::default() });
        }
        let awaited = match schema.timed.is_some() && !ids.is_empty() {
            true => self.await_feeds(deadline).await?.map(|latest| (state.newest(), latest)),
            false => None,
        };
        let contents = Digest::of(&[node_type.as_bytes(), ids.as_bytes()].concat());
        let key = format!("\0erasure {}", nonce.unwrap_or_else(rand::random));
        let order = ErasureOrder { table, ids: Arc::new(ids), are_named, key, contents };
        let known = known_epoch.map_or(state.newest(), Epoch);
        let (epoch, found) =
            self.carry_out(&order, Spares::ErasedAfter(known, awaited), deadline).await?;
        let rest = async {
            self.erase_strings_through(epoch, deadline).await?;
            let erased = self.erased_since(&schema, &order, known, deadline).await?;
            // Those that this very call has erased were not spared, whatever has been written since.
            let is_own = |it: &&(_, Epoch)| it.1 == epoch && found > 0;
            let ids = Vec::from_iter(erased.iter().filter(|it| !is_own(it)).map(|it| it.0));
            self.lives(&schema, (table, &ids), epoch, deadline).await
        };
        let spared = BTreeSet::from_iter(rest.await.map_err(halfway)?.into_iter().map(|it| it.0.0));
        // A swap after the erasure needs an heir that has had it too. One before it has no such proof.
        let is_swapped_out = self.ports().state().layout.swapped_out_at.is_some();
        if is_swapped_out && state.layout.swapped_out_at.is_none() {
            return Err(Error::swapped_while_erasing());
        }
        let spared = Vec::from_iter(spared);
        Ok(EraseReply { epoch: epoch.0, found, spared, room: None, is_swapped_out })
    }

    /// Those ids of an order that have been erased after an epoch, as far as this server has heard, and when first. Ascending.
    async fn erased_since(
        &self,
        schema: &Schema,
        ErasureOrder { table, ids, .. }: &ErasureOrder,
        since: Epoch,
        deadline: Instant,
    ) -> Result<Vec<(NodeId, Epoch)>, Error> {
        let layout = self.ports().state().layout.clone();
        let at_least = layout.erased();
        let Some(&id) =
            ids.first().filter(|_| since < at_least && layout.has(Level::OWNED_ERASURES))
        else {
            return Ok(Vec::new());
        };
        let partition = schema.shard_of(id);
        let question = ErasedSince { partition, table: *table, ids: ids.clone(), since, at_least };
        self.ask_any(schema, partition, question, deadline).await
    }

    /// Waits until no active feed can have a record queued whose time is the latest at this call, or earlier. Returns
    /// that time, if it had to wait.
    async fn await_feeds(&self, deadline: Instant) -> Result<Option<Time>, Error> {
        let (mut after, mut awaited, began) = (None, None, Instant::now());
        // A graph that was swapped out takes no record, and its feeds have gone on elsewhere.
        while self.ports().state().layout.swapped_out_at.is_none() {
            let Outcome::ClockStatus(clock) =
                self.ports().catalog.propose(Command::ReadClock, deadline).await?
            else {
                return Err(out_of_touch());
            };
            after = after.or(clock.latest);
            let patience = UNUSED_FEEDS.min(Duration::from_millis(clock.idle_after_ms));
            let mut active = clock.feeds.iter().filter(|it| it.state != FeedState::Idle);
            let slow = active.find(|it| after.is_some() && it.reached.max(clock.time) <= after);
            let Some(slow) = slow.filter(|_| !clock.is_unused || began.elapsed() < patience) else {
                break;
            };
            if Instant::now() + 2 * ASK_CLOCK_EVERY >= deadline {
                return Err(Error::unavailable(format!(
                    "nothing was erased: the feed {:?} has not passed the latest time, and may still have records of these \
                     nodes: try again once it has, or is idle, and see `shoal clock`",
                    slow.name
                )));
            }
            awaited = after;
            sleep(ASK_CLOCK_EVERY).await;
        }
        Ok(awaited)
    }

    /// As [`Gateway::erase`], without the strings. It returns once a majority of every partition hides the nodes, with an
    /// epoch that has that, and how many of the ids had a node.
    pub(super) async fn carry_out(
        &self,
        order: &ErasureOrder,
        spares: Spares,
        deadline: Instant,
    ) -> Result<(Epoch, u64), Error> {
        let mut losses = super::losses::Losses::default();
        let mut has_hidden = self.ports().state().layout.is_erasing(order);
        let recall =
            Command::Recall { key: Digest::of(order.key.as_bytes()), contents: order.contents };
        let (epoch, found) = loop {
            let began = Instant::now();
            let attempt = async {
                let schema = self.schema(true, deadline).await?;
                if let Outcome::Committed(Ack { epoch, .. }) =
                    self.ports().catalog.propose(recall.clone(), deadline).await?
                {
                    return Ok(Some((
                        epoch,
                        self.found_by(epoch, deadline).await.map_err(halfway)?,
                    )));
                }
                let state = self.ports().state();
                has_hidden |= state.layout.is_erasing(order);
                self.try_to_erase((order, spares, &mut has_hidden), (schema, &state), deadline)
                    .await
            };
            match self.as_owner(order, Box::pin(attempt), deadline).await.map(Option::flatten) {
                Ok(Some(outcome)) => break outcome,
                Ok(None) => {}
                Err(error) if has_hidden => return Err(halfway(error)),
                Err(error) => return Err(error),
            }
            losses.note(began, deadline).map_err(|it| if has_hidden { halfway(it) } else { it })?;
        };
        self.await_majorities(epoch, deadline).await.map(|()| (epoch, found))
    }

    /// How many of its ids the erasure of an epoch found.
    async fn found_by(&self, epoch: Epoch, deadline: Instant) -> Result<u64, Error> {
        let heard = timeout_at(deadline, self.ports().state_where(|it| it.newest() >= epoch)).await;
        let state = heard.map_err(|_| out_of_touch())?;
        Ok(state
            .log
            .record(epoch)
            .and_then(|it| it.writes.first()?.erased.as_ref())
            .map_or(0, |it| it.found))
    }

    /// It gives `None` if a write or another erasure has changed which nodes the ids have. It notes whether it
    /// `has_hidden` any edges. It erases the nodes that the ids have in a `state`.
    pub(super) async fn try_to_erase(
        &self,
        (order, spares, has_hidden): (&ErasureOrder, Spares, &mut bool),
        (schema, state): (Schema, &State),
        deadline: Instant,
    ) -> Result<Option<(Epoch, u64)>, Error> {
        let &ErasureOrder { table, are_named, .. } = order;
        let mut erased = state.layout.erased();
        let mut lives = self.lives(&schema, (table, &order.ids), state.newest(), deadline).await?;
        let spared = match spares {
            Spares::Nothing => BTreeSet::new(),
            Spares::ErasedAfter(known, awaited) => {
                let mut erased =
                    BTreeMap::from_iter(self.erased_since(&schema, order, known, deadline).await?);
                if let Some((arrival, latest)) = awaited {
                    let anew = lives.iter().filter(|it| erased.get(&it.0) > Some(&arrival));
                    let ask = |partition, nodes| CreatedBy {
                        partition,
                        table,
                        nodes,
                        latest,
                        at_least: state.newest(),
                    };
                    let queued = self
                        .ask_owners(&schema, anew.map(|it| it.1).collect(), ask, deadline)
                        .await?;
                    lives
                        .iter()
                        .filter(|it| queued.contains(&it.1))
                        .for_each(|it| _ = erased.remove(&it.0));
                }
                erased.into_keys().collect()
            }
            Spares::Nodes => lives.iter().map(|it| it.0).collect(),
        };
        lives.retain(|it| !spared.contains(&it.0));
        let ids =
            Arc::new(Vec::from_iter(order.ids.iter().copied().filter(|it| !spared.contains(it))));
        let (order, ids) = (&ErasureOrder { ids: ids.clone(), ..order.clone() }, &ids[..]);
        // A string, or the rows of a node that was dropped as idle, may be there without a node.
        let has_nothing = lives.is_empty() && !are_named && !schema.drops_idle();
        if ids.is_empty() || (has_nothing && !*has_hidden) {
            return Ok(Some((self.ports().state().layout.erased().max(Epoch::IMPORT), 0)));
        }
        let step = first_step(table, &lives, state);
        let ageless = self.ageless(&schema, &step, deadline).await?;
        let hiding = self.hide_edges((order, has_hidden), (&schema, &mut erased), &step, deadline);
        let Some(mut plan) = hiding.await? else { return Ok(None) };

        let (looked, listed) = (
            self.ports().state().newest(),
            Vec::from_iter(ids.iter().map(|&id| Node { table, id })),
        );
        let answers = self.directory.locate(&schema, &listed, looked, deadline).await?;
        // This is no earlier than that look-up, after which the catalog knows of any new node.
        let newest = self.ports().catalog.newest_epoch(deadline).await?;
        if !self.lives(&schema, (table, ids), newest, deadline).await?.is_subset(&lives) {
            return Ok(None);
        }
        let found = BTreeSet::from_iter(lives.iter().map(|it| it.0)).len() as u64;
        let last = ErasingStep {
            is_last: true,
            found,
            nodes: step.nodes.len() as u64,
            are_named,
            order: None,
        };
        let unsettled = ids.iter().zip(answers).map(|(&id, answer)| {
            let found = answer.ok().map(|it| (it.handle, it.active));
            Unsettled { table, id, unborn: None, found, is_refreshed: false }
        });
        let step = Erasure { is_last: true, ids: ids.to_vec(), ageless, ..step };
        let split = split(&step, plan.step_for_all(), &plan, last);
        let split = Split { pieces: vec![Arc::new(unsettled.collect())], looked, ..split };
        match self
            .commit_step((order, order.key.clone()), (&schema, &mut erased), &split, deadline)
            .await?
        {
            Some(ack) => {
                Ok(Some((ack.epoch, self.found_by(ack.epoch, deadline).await.map_err(halfway)?)))
            }
            None => Ok(None),
        }
    }

    /// See [`Erasure::ageless`]. No later write changes that, since it can only create a node sooner.
    async fn ageless(
        &self,
        schema: &Schema,
        step: &Erasure,
        deadline: Instant,
    ) -> Result<Vec<Handle>, Error> {
        let (table, at_least) = (step.table, step.traced);
        // A relation without times may be added later, but cannot have these nodes' edges.
        if !(step.is_lean && schema.relations.iter().any(|it| it.is_untimed && it.source == table))
        {
            return Ok(Vec::new());
        }
        let ask = |partition, nodes| Ageless { partition, table, nodes, at_least };
        Ok(Vec::from_iter(self.ask_owners(schema, step.nodes.clone(), ask, deadline).await?))
    }

    /// Asks each partition a `question` about its share of some nodes, and returns the nodes that they name.
    async fn ask_owners<Q: Question<Answer = Option<Vec<Handle>>> + Clone>(
        &self,
        schema: &Schema,
        nodes: Vec<Handle>,
        question: impl Fn(PartitionId, Vec<Handle>) -> Q,
        deadline: Instant,
    ) -> Result<BTreeSet<Handle>, Error> {
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        nodes.into_iter().for_each(|it| shares.entry(schema.owners().of(it)).or_default().push(it));
        let ask = |(partition, nodes)| {
            self.ask_any(schema, partition, question(partition, nodes), deadline)
        };
        let answers: Vec<_> =
            stream::iter(shares).map(ask).buffer_unordered(4 * TOGETHER).try_collect().await?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// Takes all the steps before the last, and returns what is left for that. It gives `None` as [`Gateway::try_to_erase`] does.
    async fn hide_edges(
        &self,
        (order, has_hidden): (&ErasureOrder, &mut bool),
        (schema, erased): (&Schema, &mut Epoch),
        step: &Erasure,
        deadline: Instant,
    ) -> Result<Option<Plan>, Error> {
        let mut plan = self.trace(schema, step, deadline).await?;
        if !*has_hidden && !plan.is_one_step() {
            self.require_room(schema, &plan, Vec::new(), deadline).await?;
        }
        let is_kept = self.ports().state().layout.has(Level::UNFINISHED_ERASURES);
        let early =
            ErasingStep { order: is_kept.then(|| order.clone().into()), ..Default::default() };
        let mut is_watched = false;
        loop {
            // Before it is lean, only the last step finds what has been written since the trace.
            let is_whole =
                !step.is_lean || self.trace_later(schema, step, &mut plan, deadline).await?;
            if is_whole && plan.is_one_step() {
                return Ok(Some(plan));
            }
            // The first step goes to every partition, and its replicas then watch for the nodes' later edges.
            let is_first = step.is_lean && !std::mem::replace(&mut is_watched, true);
            while is_first || (is_whole && !plan.is_done()) {
                let shares = if is_first { plan.step_for_all() } else { plan.next_step() };
                let key = format!("{} {}", order.key, rand::random::<u64>());
                let split = split(step, shares, &plan, early.clone());
                let committing = self.commit_step((order, key), (schema, erased), &split, deadline);
                let Some(ack) = committing.await? else { return Ok(None) };
                *has_hidden = true;
                // The next step waits until this one has been applied, so that other writes get their turn.
                self.await_majorities(ack.epoch, deadline).await?;
                // What was written before the watch began is only in the log, which may soon be cut.
                if is_first {
                    break;
                }
            }
            if !is_whole {
                drop(plan);
                let traced = self.ports().catalog.newest_epoch(deadline).await?;
                plan = self.trace(schema, &Erasure { traced, ..step.clone() }, deadline).await?;
            }
        }
    }

    /// `erased` is the last other erasure that is known not to concern it.
    async fn commit_step(
        &self,
        (order, key): (&ErasureOrder, String),
        (schema, erased): (&Schema, &mut Epoch),
        split: &Split,
        deadline: Instant,
    ) -> Result<Option<Ack>, Error> {
        let mut job = Job {
            name: Name {
                key,
                call: 0,
                contents: order.contents,
                bookmark: None,
                times: None,
                backfilled: None,
            },
            bytes: split.parts.values().map(|it| it.bytes().len()).sum(),
            call: Call { writer: 0, began: Instant::now(), deadline, priority: Default::default() },
            losses: Default::default(),
            rows: WrittenRows::of(&WriteRequest::default(), schema),
            schema: schema.clone(),
            key_was_withdrawn: false,
            erased: *erased,
            unnamed: Vec::new(),
            place: None,
            company: None,
        };
        job.call.limit();
        let names_any =
            |others: &[NodeId]| others.iter().any(|it| order.ids.binary_search(it).is_ok());
        let ack = self.store_and_commit(&mut job, split, &names_any).await?;
        *erased = job.erased;
        Ok(ack)
    }

    /// The handles that some ids of a type have had, up to an epoch that is `at_least` this.
    pub(super) async fn lives(
        &self,
        schema: &Schema,
        (table, ids): (TableId, &[NodeId]),
        at_least: Epoch,
        deadline: Instant,
    ) -> Result<BTreeSet<(NodeId, Handle)>, Error> {
        let mut shards = BTreeMap::<_, Vec<_>>::new();
        ids.iter().for_each(|&id| shards.entry(schema.shard_of(id)).or_default().push(id));
        let ask = |(shard, ids)| {
            self.ask_any(schema, shard, Lives { shard, table, ids, at_least }, deadline)
        };
        let answers: Vec<_> =
            stream::iter(shards).map(ask).buffer_unordered(4 * TOGETHER).try_collect().await?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// Asks a partition's replicas in turn, until one can answer.
    pub(super) async fn ask_any<T, Q: Question<Answer = Option<T>> + Clone>(
        &self,
        schema: &Schema,
        partition: PartitionId,
        question: Q,
        deadline: Instant,
    ) -> Result<T, Error> {
        let (mut patience, mut problem) = (PATIENCE, None);
        while Instant::now() < deadline {
            let state = self.ports().state();
            let mut servers =
                state.placement(partition).map(|it| it.replicas.clone()).unwrap_or_default();
            let first = partition.index() % servers.len().max(1);
            servers.rotate_left(first);
            servers.sort_by_key(|it| state.layout.servers.get(it).map(|it| it.silent_since));
            for server in servers {
                let asking = self.replicas.ask(schema.graph, server, question.clone());
                match timeout_at(deadline.min(Instant::now() + patience), asking).await {
                    Ok(Ok(Some(answer))) => return Ok(answer),
                    Ok(answer) => problem = answer.err().or(problem),
                    Err(_) => patience *= 2,
                }
            }
            sleep(RETRY).await;
        }
        Err(no_majority(vec![partition], problem.as_ref(), ""))
    }

    /// Waits until a majority of each partition's replicas has applied an epoch. Any read then hears of it.
    async fn await_majorities(&self, at_least: Epoch, deadline: Instant) -> Result<(), Error> {
        let Schema { graph, partitions, .. } = self.schema(false, deadline).await?;
        let wait = |shard| async move {
            while Instant::now() < deadline {
                let servers = self
                    .ports()
                    .state()
                    .placement(shard)
                    .map(|it| it.replicas.clone())
                    .unwrap_or_default();
                let ask = |&server| {
                    self.replicas.ask(
                        graph,
                        server,
                        Lives { shard, table: TableId::NODES, ids: Vec::new(), at_least },
                    )
                };
                let answers = FuturesUnordered::from_iter(servers.iter().map(ask));
                let holders = answers.filter(|it| std::future::ready(matches!(it, Ok(Some(_)))));
                if timeout(PATIENCE, holders.take(majority(servers.len())).count()).await
                    == Ok(majority(servers.len()))
                {
                    return Ok(());
                }
                sleep(RETRY).await;
            }
            let cause = format!("partition {shard} has no majority of replicas that keep up");
            Err(Error::change_in_doubt(cause, "Erase the same nodes again"))
        };
        stream::iter((0..partitions).map(PartitionId))
            .map(wait)
            .buffer_unordered(4 * TOGETHER)
            .try_collect()
            .await
    }

    /// Has the erasures up to an epoch purged, and waits for that. Returns the addresses of the servers that are away.
    pub(super) async fn await_purge(
        &self,
        epoch: Epoch,
        deadline: Instant,
    ) -> Result<Vec<String>, Error> {
        let state = self.ports().state_where(|it| it.newest() >= epoch).await;
        let epoch = epoch.min(state.layout.erased());
        if state.layout.purging().epoch < epoch {
            self.ports().catalog.propose(Command::Purge(epoch), deadline).await?;
        }
        let is_up = |state: &State, id| state.layout.servers[&id].silent_since.is_none();
        let is_over = |it: &State| {
            it.layout.finished_erasure() >= epoch
                && !it.layout.unpurged(epoch).any(|id| is_up(it, id))
        };
        let layout = &self.ports().state_where(is_over).await.layout;
        Ok(layout.unpurged(epoch).filter_map(|id| layout.address(id)).map(str::to_owned).collect())
    }
}

/// The error for an erasure of which some steps have been committed.
fn halfway(error: Error) -> Error {
    if !matches!(error, Error::Unavailable { .. } | Error::TooLarge(_)) {
        return error;
    }
    let cause = error.to_string().replace("nothing was written", "it was refused");
    let cause = cause.replace("nothing was erased", "it was refused");
    Error::change_in_doubt(
        format!("part of the erasure is done, and its next step failed ({cause})"),
        "Erase the same nodes again",
    )
}

/// A step that hides nothing yet, for the nodes that some ids of a type have in a `state`.
fn first_step(table: TableId, lives: &BTreeSet<(NodeId, Handle)>, state: &State) -> Erasure {
    Erasure {
        table,
        nodes: Vec::from_iter(BTreeSet::from_iter(lives.iter().map(|it| it.1))),
        spots: Vec::new(),
        is_last: false,
        ids: Vec::new(),
        traced: state.newest(),
        entries: 0,
        ageless: Vec::new(),
        is_lean: state.layout.has(Level::OWNED_ERASURES),
    }
}

/// The parts of one step.
fn split(step: &Erasure, shares: Shares, plan: &Plan, erases: ErasingStep) -> Split {
    let parts = BTreeMap::from_iter(shares.into_iter().map(|(partition, (spots, entries))| {
        let erasure =
            Some(Erasure { spots, entries, traced: plan.traced(partition), ..step.clone() });
        (partition, SealedPart::new(Part { erasure, ..Part::default() }.encode()))
    }));
    let touching = Split::touching(parts.keys().copied());
    Split { parts, erases: Some(erases), active_since: Time::MAX, ..touching }
}

impl Job {
    /// Takes note of the erasures since its look-up, unless any of them may concern its nodes.
    pub(super) fn outlasts_erasures(&mut self, state: &State, names_any: NamesAny) -> bool {
        let mut later = state.log.after(self.erased);
        while self.erased < state.layout.erased() {
            let Some(record) = later.next() else { return false };
            match record
                .writes
                .first()
                .and_then(|it| it.erased.as_ref())
                .filter(|it| !it.ids.is_empty())
            {
                Some(it) if it.before != self.erased || names_any(&it.ids) => return false,
                Some(_) => self.erased = record.epoch,
                None => {}
            }
        }
        true
    }
}

impl Write {
    /// See [`NamesAny`]. The ends of the edges that it removes count too.
    pub(super) fn names_any(&self, ids: &[NodeId]) -> bool {
        let mut nodes = self
            .ids()
            .iter()
            .copied()
            .chain(self.removals.iter().flat_map(|it| it.ends().flatten()));
        nodes.any(|node| ids.binary_search(&node.id).is_ok())
    }
}
