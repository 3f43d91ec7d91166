//! Erases nodes, and keeps other writes from bringing them back.
//!
//! An erasure is a write with a part for every partition, since any may list the nodes as neighbors. Every other write
//! tells the catalog of the last erasure that its look-up knew, and is refused if there has been another. Unless that
//! concerns its own nodes, it is then committed again at once.
//!
//! String ids are the rows of another graph, and are erased from that afterwards. The catalog records that this is
//! owed, so any server can see to it. No node is created with such an id in between, or without its string afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use shoal_catalog::{Command, Digest, State, Unsettled};
use shoal_graph::Part;
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, UNNAMED};
use shoal_types::{Epoch, Handle, Node, NodeId, PartitionId, Schema, TableId, Time};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zerocopy::IntoBytes;

use super::commit::Verdict;
use super::request::{Name, Write};
use super::split::Split;
use super::superseded::WrittenRows;
use super::{Call, Gateway, Job, RETRY, no_majority, out_of_touch};
use crate::parts::SealedPart;
use crate::peers::messages::Lives;

/// How long one replica gets to tell an id's handles.
const LIVES_PATIENCE: Duration = Duration::from_secs(1);
/// Servers see to erased nodes' strings one after another, each this much later than the last.
const TURN: Duration = Duration::from_secs(1);
const STRINGS_TIMEOUT: Duration = Duration::from_secs(10);

impl Gateway {
    /// Erases some nodes of one type, and returns the epoch that does so. Under one `key` that happens only once.
    pub async fn erase(
        &self,
        node_type: &str,
        ids: Vec<NodeId>,
        key: String,
        deadline: Instant,
    ) -> Result<Epoch, Error> {
        self.require_format(13, "erasing", deadline).await?;
        let schema = self.schema(false, deadline).await?;
        let nodes = schema.type_named(node_type).map_err(Error::InvalidArgument)?;
        if self.ports().catalog.named_graph().is_some() {
            return Err(Error::InvalidArgument(super::HOLDS_NAMES.into()));
        }
        let contents = Digest::of(&[node_type.as_bytes(), ids.as_bytes()].concat());
        self.commit_erasure((nodes.table, ids, nodes.names.is_some()), (key, contents), deadline)
            .await
    }

    async fn commit_erasure(
        &self,
        (table, mut ids, are_named): (TableId, Vec<NodeId>, bool),
        (key, contents): (String, Digest),
        deadline: Instant,
    ) -> Result<Epoch, Error> {
        ids.sort_unstable();
        ids.dedup();
        let schema = self.schema(false, deadline).await?;
        let deadline = deadline.min(Instant::now() + super::LONGEST_WRITE);
        let mut job = Job {
            name: Name { key, call: 0, contents, bookmark: None, times: None },
            bytes: size_of_val(&ids[..]),
            call: Call { writer: 0, began: Instant::now(), deadline, priority: Default::default() },
            losses: Default::default(),
            rows: WrittenRows::of(&WriteRequest::default(), &schema),
            schema,
            key_was_withdrawn: false,
        };
        let nodes = Vec::from_iter(ids.iter().map(|&id| Node { table, id }));
        loop {
            let began = Instant::now();
            job.schema = self.schema(true, deadline).await?;
            let split =
                Split { erases: Some(are_named), ..self.split_erasure(&job, &nodes).await? };
            match self
                .store_and_commit(&mut job, &split, &|| Box::new(nodes.iter().copied()))
                .await?
            {
                Some(ack) => return Ok(ack.epoch),
                None => job.losses.note(began, deadline)?,
            }
        }
    }

    async fn split_erasure(
        &self,
        Job { schema, call, .. }: &Job,
        nodes: &[Node],
    ) -> Result<Split, Error> {
        let looked = self.ports().state().newest();
        let answers = self.directory.locate(schema, nodes, looked, call.deadline).await?;
        let unsettled = nodes.iter().zip(&answers).map(|(&Node { table, id }, answer)| Unsettled {
            table,
            id,
            unborn: None,
            found: answer.ok().map(|it| (it.handle, it.active)),
            is_refreshed: false,
        });
        let mut handles = BTreeSet::from_iter(answers.iter().flatten().map(|it| it.handle));
        handles
            .extend(self.lives(schema, nodes, looked, call.deadline).await?.iter().map(|it| it.1));
        let mut part = Part::default();
        let own = &mut part.nodes[nodes[0].table];
        own.erased = handles.into_iter().collect();
        own.erased_ids = nodes.iter().map(|it| it.id).collect();
        let (part, partitions) =
            (SealedPart::new(part.encode()), (0..schema.partitions).map(PartitionId));
        Ok(Split {
            parts: partitions.clone().map(|at| (at, part.clone())).collect(),
            pieces: vec![Arc::new(unsettled.collect())],
            looked,
            active_since: Time::MAX,
            ..Split::touching(partitions)
        })
    }

    /// The handles that some ids have in any epoch that can be read, up to one that is `at_least` this.
    async fn lives(
        &self,
        schema: &Schema,
        nodes: &[Node],
        at_least: Epoch,
        deadline: Instant,
    ) -> Result<Vec<(NodeId, Handle)>, Error> {
        let ask = |shard| async move {
            let nodes =
                Vec::from_iter(nodes.iter().copied().filter(|it| schema.shard_of(it.id) == shard));
            while Instant::now() < deadline {
                let state = self.ports().state();
                let mut servers = Vec::from_iter(
                    state.placement(shard).iter().flat_map(|it| it.replicas.clone()),
                );
                servers.sort_by_key(|it| state.layout.servers.get(it).map(|it| it.silent_since));
                for server in servers {
                    let question = Lives { shard, nodes: nodes.clone(), at_least };
                    let answer =
                        timeout(LIVES_PATIENCE, self.replicas.ask(schema.graph, server, question));
                    if let Ok(Ok(Some(lives))) = answer.await {
                        return Ok(lives.all);
                    }
                }
                sleep(RETRY).await;
            }
            Err(no_majority(vec![shard], None, ""))
        };
        let shards = BTreeSet::from_iter(nodes.iter().map(|it| schema.shard_of(it.id)));
        Ok(try_join_all(shards.into_iter().map(ask)).await?.concat())
    }

    /// Stores and commits a write that has these `nodes`. It gives `None` if they must be looked up again.
    pub(super) async fn store_and_commit<'a>(
        &self,
        job: &mut Job,
        split: &Split,
        nodes: &(dyn Fn() -> Box<dyn Iterator<Item = Node> + 'a> + Sync),
    ) -> Result<Option<shoal_catalog::Ack>, Error> {
        let mut attempt = self.store(job, split).await?;
        loop {
            if !job.outlasts_erasures(&self.ports().state(), nodes) {
                return Ok(None);
            }
            match self.commit(job, split, &mut attempt).await? {
                Verdict::Committed(ack) => return Ok(Some(ack)),
                Verdict::LostRace => return Ok(None),
                Verdict::StoreAgain => {
                    drop(attempt);
                    attempt = self.store(job, split).await?;
                }
                Verdict::Erased(epoch) => {
                    let heard = self.ports().state_where(|state| state.newest() >= epoch);
                    timeout_at(job.call.deadline, heard).await.map_err(|_| out_of_touch())?;
                }
            }
        }
    }

    /// Refuses to create nodes whose strings have been erased since the writer looked them up.
    pub(super) async fn require_names(
        &self,
        Job { schema, call, .. }: &Job,
        created: &[Node],
    ) -> Result<(), Error> {
        let is_named =
            |node: &&Node| schema.type_of(node.table).is_some_and(|it| it.names.is_some());
        let named = created.iter().filter(|_| schema.erased > Epoch(0)).filter(is_named);
        let ids = Vec::from_iter(named.map(|it| Node { table: TableId::NODES, id: it.id }));
        if ids.is_empty() || self.ports().catalog.named_graph().is_some() {
            return Ok(());
        }
        let is_owed = |state: &State| {
            let mut owed = state.layout.erasures.iter().flat_map(|it| &it.named);
            owed.any(|(_, owed)| ids.iter().any(|it| owed.binary_search(&it.id).is_ok()))
        };
        timeout_at(call.deadline, self.ports().state_where(|it| !is_owed(it))).await.map_err(
            |_| {
                Error::unavailable(
                    "nothing was written: a string id of this write is being erased: try again",
                )
            },
        )?;
        let table = self.names()?;
        let own = table.schema(true, call.deadline).await?;
        let answers =
            table.directory.locate(&own, &ids, table.ports().state().newest(), call.deadline);
        match answers.await?.iter().all(Result::is_ok) {
            true => Ok(()),
            false => Err(Error::InvalidArgument(format!(
                "nothing was written: {UNNAMED}: give the strings again"
            ))),
        }
    }

    fn names(&self) -> Result<Arc<Self>, Error> {
        let missing =
            || Error::unavailable("this server has not opened the graph's string ids: try another");
        self.names.lock().upgrade().ok_or_else(missing)
    }

    /// Erases the strings of erased nodes whenever the catalog says that this is owed, for ever.
    pub(crate) async fn erase_strings(&self) {
        let owed = |state: &State| state.layout.erasures.as_ref()?.named.first().cloned();
        loop {
            let state = self.ports().state_where(|state| owed(state).is_some()).await;
            let (epoch, ids) = owed(&state).expect("that was awaited");
            let earlier = state
                .layout
                .roster()
                .filter(|(id, it)| it.is_available() && *id < self.ports().me.server);
            let is_done =
                self.ports().state_where(|state| owed(state).is_none_or(|it| it.0 != epoch));
            let mut is_done = std::pin::pin!(is_done);
            if timeout(TURN * earlier.count() as u32, &mut is_done).await.is_err() {
                if let Err(error) = self.erase_strings_of(epoch, &ids).await {
                    tracing::warn!(%error, "cannot erase string ids yet");
                }
                timeout(TURN, is_done).await.ok();
            }
        }
    }

    /// All types share their strings, so one stays if a node of another type has it.
    async fn erase_strings_of(&self, epoch: Epoch, ids: &[NodeId]) -> Result<(), Error> {
        let deadline = Instant::now() + STRINGS_TIMEOUT;
        let (schema, mut ids) =
            (self.schema(false, deadline).await?, BTreeSet::from_iter(ids.iter().copied()));
        let types = schema.node_types.iter().filter(|it| it.names.is_some()).map(|it| it.table);
        let nodes =
            Vec::from_iter(types.flat_map(|table| ids.iter().map(move |&id| Node { table, id })));
        for (id, _) in self.lives(&schema, &nodes, epoch, deadline).await? {
            ids.remove(&id);
        }
        // The key keeps a slow server from erasing a string that has been given again since.
        let key =
            format!("\0strings of erasure {}", self.ports().state().layout.lineage.mark(epoch));
        if !ids.is_empty() {
            let (nodes, contents) =
                ((TableId::NODES, ids.into_iter().collect(), false), Digest::of(key.as_bytes()));
            self.names()?.commit_erasure(nodes, (key, contents), deadline).await?;
        }
        Ok(self.ports().catalog.propose(Command::Unnamed(epoch), deadline).await.map(drop)?)
    }

    /// Waits until the erasures up to an epoch are finished, with those of their strings. Returns the addresses of the
    /// servers that are away. It sets `strings` to the epoch to wait for in their table, unless that is known.
    pub async fn await_erasure(
        &self,
        epoch: Epoch,
        strings: &mut Option<Epoch>,
        deadline: Instant,
    ) -> Result<Vec<String>, Error> {
        let is_owed = |state: &State| {
            state.layout.erasures.iter().flat_map(|it| &it.named).any(|it| it.0 <= epoch)
        };
        let state =
            self.ports().state_where(|state| state.newest() >= epoch && !is_owed(state)).await;
        let table = state.schema().and_then(Schema::names).map(|_| self.names()).transpose()?;
        if let Some(table) = table.as_ref().filter(|_| strings.is_none()) {
            *strings = Some(table.schema(true, deadline).await?.erased);
        }
        let mut away = BTreeSet::new();
        for (graph, epoch) in [(self, epoch)].into_iter().chain(table.as_deref().zip(*strings)) {
            let is_pending = |state: &State| {
                state.layout.erasures.iter().flat_map(|it| &it.pending).any(|it| it.epoch <= epoch)
            };
            let layout = &graph
                .ports()
                .state_where(|it| it.newest() >= epoch && !is_pending(it))
                .await
                .layout;
            let servers = layout.unpurged(epoch.min(layout.finished_erasure()));
            away.extend(servers.filter_map(|id| layout.address(id)).map(str::to_owned));
        }
        Ok(away.into_iter().collect())
    }
}

impl Job {
    /// Takes note of the erasures since its look-up, unless any of them may concern its `nodes`. They are compared by id
    /// alone, since types share their strings.
    fn outlasts_erasures<'a>(
        &mut self,
        state: &State,
        nodes: &dyn Fn() -> Box<dyn Iterator<Item = Node> + 'a>,
    ) -> bool {
        let (known, last) = (self.schema.erased, state.schema().map_or(Epoch(0), |it| it.erased));
        if last <= known {
            return true;
        }
        let writes = state.log.after(known).flat_map(|record| &record.writes);
        let erasures = Vec::from_iter(writes.filter_map(|it| it.erased.as_ref()));
        let ids = BTreeSet::from_iter(erasures.iter().flat_map(|it| &*it.1).map(|it| it.id));
        let is_whole = erasures.first().is_some_and(|it| it.0 == known);
        let is_spared = is_whole && !nodes().any(|node| ids.contains(&node.id));
        self.schema.erased = if is_spared { last } else { known };
        is_spared
    }
}

impl Write {
    /// Every node that it gives a row or an edge, or from which it removes one.
    pub(super) fn all_nodes(&self) -> Box<dyn Iterator<Item = Node> + '_> {
        Box::new(
            self.ids()
                .iter()
                .copied()
                .chain(self.removals.iter().flat_map(|it| it.ends().flatten())),
        )
    }
}
