//! Erases nodes, and keeps other writes from bringing them back.
//!
//! The gateway first has the replicas *trace* the nodes' edges, which holds up no write. It then commits a write with a part for
//! every partition, which says where that has entries to hide. If those are many, earlier writes [hide](super::hiding) a bounded share each.
//!
//! Every other write tells the catalog of the last erasure that its look-up knew, and is refused if there has been another.
//! Unless that concerns its own nodes, it is then committed again at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use shoal_catalog::{Ack, Command, Digest, ErasingStep, ErasureOrder, Outcome, State, Unsettled};
use shoal_graph::{Erasure, Part};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::status::FeedState;
use shoal_protocol::version::Level;
use shoal_protocol::{Error, majority};
use shoal_types::{Epoch, Handle, Node, NodeId, PartitionId, Schema, TableId, Time};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zerocopy::IntoBytes;

use super::hiding::Shares;
use super::request::{Name, Write};
use super::split::Split;
use super::superseded::WrittenRows;
use super::{Call, Gateway, Job, RETRY, no_majority, out_of_touch};
use crate::parts::SealedPart;
use crate::peers::messages::{Lives, Question};

/// This many partitions are asked at a time.
pub(super) const TOGETHER: usize = 8;
/// How long a replica first gets to answer. It gets twice as long each time that all have been asked.
const PATIENCE: Duration = Duration::from_secs(2);
const ASK_CLOCK_EVERY: Duration = Duration::from_millis(100);

/// Whether a write names any of some ids, which are ascending. They are compared by id alone, since types share their strings.
pub(super) type NamesAny<'a> = &'a (dyn Fn(&[NodeId]) -> bool + Sync);

impl Gateway {
    /// Erases some nodes of one type, once the active feeds have reached the latest time. Returns an epoch that has
    /// that, and how many of the ids had a node.
    pub async fn erase(
        &self,
        (node_type, mut ids): (&str, Vec<NodeId>),
        key: String,
        deadline: Instant,
    ) -> Result<(Epoch, u64), Error> {
        self.require_level(Level::ERASURES, "erasing", deadline).await?;
        let schema = self.schema(true, deadline).await?;
        let nodes = schema.type_named(node_type).map_err(Error::InvalidArgument)?;
        if self.ports().catalog.named_graph().is_some() {
            return Err(Error::InvalidArgument(super::HOLDS_NAMES.into()));
        } else if schema.timed.is_some() && !ids.is_empty() {
            self.await_feeds(deadline).await?;
        }
        ids.sort_unstable();
        ids.dedup();
        let contents = Digest::of(&[node_type.as_bytes(), ids.as_bytes()].concat());
        let (table, are_named) = (nodes.table, nodes.names.is_some());
        let order = ErasureOrder { table, ids: Arc::new(ids), are_named, key, contents };
        let (epoch, found) = self.carry_out(&order, deadline).await?;
        self.erase_strings_through(epoch, deadline).await.map_err(halfway)?;
        Ok((epoch, found))
    }

    /// Waits until no active feed can have a record queued from before the latest time at this call.
    async fn await_feeds(&self, deadline: Instant) -> Result<(), Error> {
        let mut after = None;
        // A graph that was swapped out takes no record, and its feeds have gone on elsewhere.
        while self.ports().state().layout.swapped_out_at.is_none() {
            let Outcome::ClockStatus(clock) =
                self.ports().catalog.propose(Command::ReadClock, deadline).await?
            else {
                return Err(out_of_touch());
            };
            after = after.or(clock.latest);
            let mut active = clock.feeds.iter().filter(|it| it.state != FeedState::Idle);
            let Some(slow) = active.find(|it| it.reached.max(clock.time) < after) else {
                return Ok(());
            };
            if Instant::now() + 2 * ASK_CLOCK_EVERY >= deadline {
                return Err(Error::unavailable(format!(
                    "nothing was erased: the feed {:?} is behind, and may still have records of these nodes: try again once it \
                     has caught up or is idle, and see `shoal clock`",
                    slow.name
                )));
            }
            sleep(ASK_CLOCK_EVERY).await;
        }
        Ok(())
    }

    /// As [`Gateway::erase`], without the strings. It returns once a majority of every partition hides the nodes.
    pub(super) async fn carry_out(
        &self,
        order: &ErasureOrder,
        deadline: Instant,
    ) -> Result<(Epoch, u64), Error> {
        // A caller that has waited long asks a second server too.
        let _ = timeout_at(deadline, self.await_others(order)).await;
        let mut losses = super::losses::Losses::default();
        let mut has_hidden = self.ports().state().layout.is_erasing(order);
        let recall =
            Command::Recall { key: Digest::of(order.key.as_bytes()), contents: order.contents };
        let (epoch, found) = loop {
            let began = Instant::now();
            let schema = self.schema(true, deadline).await?;
            if let Outcome::Committed(Ack { epoch, .. }) =
                self.ports().catalog.propose(recall.clone(), deadline).await?
            {
                break (epoch, self.found_by(epoch, deadline).await.map_err(halfway)?);
            }
            let state = self.ports().state();
            match self.try_to_erase((order, &mut has_hidden), (schema, &state), deadline).await {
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
        (order, has_hidden): (&ErasureOrder, &mut bool),
        (schema, state): (Schema, &State),
        deadline: Instant,
    ) -> Result<Option<(Epoch, u64)>, Error> {
        let &ErasureOrder { table, ref ids, are_named, .. } = order;
        let (traced, mut erased) = (state.newest(), state.layout.erased());
        let lives = self.lives(&schema, (table, ids), traced, deadline).await?;
        // A string, or the rows of a node that was dropped as idle, may be there without a node.
        let has_nothing = lives.is_empty() && !are_named && !schema.drops_idle();
        if ids.is_empty() || (has_nothing && !*has_hidden) {
            return Ok(Some((erased.max(Epoch::IMPORT), 0)));
        }
        let nodes = Vec::from_iter(BTreeSet::from_iter(lives.iter().map(|it| it.1)));
        let step = Erasure {
            table,
            nodes: nodes.clone(),
            spots: Vec::new(),
            is_last: false,
            ids: Vec::new(),
            traced,
            entries: 0,
        };
        let mut plan = self.trace(&schema, &step, deadline).await?;
        if !*has_hidden {
            self.require_room(&schema, &plan, deadline).await?;
        }
        let is_kept = state.layout.has(Level::UNFINISHED_ERASURES);
        let early =
            ErasingStep { order: is_kept.then(|| order.clone().into()), ..Default::default() };
        let mut shares = plan.next_step();
        while !plan.is_done() {
            let key = format!("{} {}", order.key, rand::random::<u64>());
            let split = split(&schema, &step, shares, early.clone());
            let committing =
                self.commit_step((order, key), (&schema, &mut erased), &split, deadline);
            let Some(ack) = committing.await? else { return Ok(None) };
            *has_hidden = true;
            // The next step waits until this one has been applied, so that other writes get their turn.
            self.await_majorities(ack.epoch, deadline).await?;
            shares = plan.next_step();
        }
        drop(plan);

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
        let last =
            ErasingStep { is_last: true, found, nodes: nodes.len() as u64, are_named, order: None };
        let unsettled = ids.iter().zip(answers).map(|(&id, answer)| {
            let found = answer.ok().map(|it| (it.handle, it.active));
            Unsettled { table, id, unborn: None, found, is_refreshed: false }
        });
        let split =
            split(&schema, &Erasure { is_last: true, ids: ids.to_vec(), ..step }, shares, last);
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
            place: None,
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

/// The parts of one step. Only the last has one for every partition.
fn split(schema: &Schema, step: &Erasure, mut shares: Shares, erases: ErasingStep) -> Split {
    for partition in (0..schema.partitions).map(PartitionId).filter(|_| step.is_last) {
        shares.entry(partition).or_default();
    }
    let parts = BTreeMap::from_iter(shares.into_iter().map(|(partition, (spots, entries))| {
        let erasure = Some(Erasure { spots, entries, ..step.clone() });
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
