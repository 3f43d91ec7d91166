//! Erases the string ids of erased nodes.
//!
//! They are the rows of another graph, and are erased from that afterwards. The catalog records that this is owed, so any
//! server can see to it. No node is created with such an id in between, or without its string afterwards.
//!
//! Writers leave erased strings out. A write that would create such a node goes to the catalog all the same, and only if that
//! finds nothing else wrong with it is the writer told to store them and to send it again. If no write then creates the nodes,
//! the servers erase those strings once more.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Digest, ErasureOrder, Notice, Revival, State};
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_ERASED_IDS;
use shoal_protocol::version::Level;
use shoal_types::{Epoch, GraphId, Node, NodeId, Schema, TableId};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zerocopy::IntoBytes;

use super::erasing::Spares;
use super::{Gateway, Job, out_of_touch};

/// If the gateway of an erasure has failed, the servers see to its strings one after another, each this much later.
const TURN: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(30);
/// A writer has this long to create the nodes whose strings it has stored again.
const REVIVAL: Duration = Duration::from_secs(10);

impl Gateway {
    /// Its graph, once that has a schema.
    pub(crate) fn graph(&self) -> GraphId {
        self.ports().state().schema().map_or(GraphId(0), |it| it.graph)
    }

    /// Whether any of its graph's types has string ids, as far as this server has heard.
    pub(crate) fn has_strings(&self) -> bool {
        self.ports().state().schema().is_some_and(|it| it.names().is_some())
    }

    pub(crate) fn names(&self) -> Result<Arc<Self>, Error> {
        let missing =
            || Error::unavailable("this server has not opened the graph's string ids: try another");
        self.names.lock().upgrade().ok_or_else(missing)
    }

    /// Those of the nodes that a write would create whose strings are erased, ascending.
    pub(super) async fn unnamed(
        &self,
        Job { schema, call, .. }: &Job,
        created: &[Node],
    ) -> Result<Vec<Node>, Error> {
        let is_named =
            |node: &&Node| schema.type_of(node.table).is_some_and(|it| it.names.is_some());
        let mut nodes = Vec::from_iter(created.iter().filter(is_named).copied());
        if nodes.is_empty() || self.ports().catalog.named_graph().is_some() {
            return Ok(Vec::new());
        }
        let is_owed = |state: &State| {
            let mut owed = state.layout.owed_strings().iter();
            owed.any(|(_, owed)| nodes.iter().any(|it| owed.binary_search(&it.id).is_ok()))
        };
        let waited = timeout_at(call.deadline, self.ports().state_where(|it| !is_owed(it))).await;
        waited.map_err(|_| {
            Error::unavailable(
                "nothing was written: a string id of this write is being erased: try again",
            )
        })?;
        let mut are_stored =
            self.are_stored(nodes.iter().map(|it| it.id), call.deadline).await?.into_iter();
        nodes.retain(|_| are_stored.next() == Some(false));
        nodes.sort_unstable();
        match nodes.is_empty() || self.ports().state().layout.has(Level::OWNED_ERASURES) {
            true => Ok(nodes),
            false => Err(Error::unnamed()),
        }
    }

    /// Whether each of some ids has a string.
    async fn are_stored(
        &self,
        ids: impl Iterator<Item = NodeId>,
        deadline: Instant,
    ) -> Result<Vec<bool>, Error> {
        let (table, ids) = (self.names()?, ids.map(|id| Node { table: TableId::NODES, id }));
        let (ids, schema) = (Vec::from_iter(ids), table.schema(true, deadline).await?);
        let newest = table.ports().state().newest();
        let answers = table.directory.locate(&schema, &ids, newest, deadline).await?;
        Ok(answers.iter().map(Result::is_ok).collect())
    }

    /// The error that has a writer store its erased strings again. The catalog hears of them first.
    pub(super) async fn allow_strings(&self, job: &Job) -> Error {
        let types = job.unnamed.chunk_by(|a, b| a.table == b.table);
        let notices = types.flat_map(|it| it.chunks(MAX_ERASED_IDS)).map(|nodes| {
            let ids = Arc::new(nodes.iter().map(|it| it.id).collect());
            Command::Erasing(Notice::Revive(nodes[0].table, ids))
        });
        self.propose_all(notices.collect(), job.call.deadline)
            .await
            .err()
            .unwrap_or_else(Error::unnamed)
    }

    /// Erases the strings that were stored again for a write which was then never committed, for ever.
    pub(crate) async fn settle_revivals(&self) {
        loop {
            let state = self.ports().state_where(|it| !it.layout.revivals().is_empty()).await;
            let at = state.layout.revivals()[0].at;
            sleep(
                (REVIVAL + TURN * self.place_in_line(&state)).saturating_sub(state.now.since(at)),
            )
            .await;
            let state = self.ports().state();
            let due = Vec::from_iter(state.layout.revivals().iter().filter(|it| it.at <= at));
            if let Err(error) = Box::pin(self.settle(&due)).await {
                tracing::warn!(%error, "cannot erase string ids yet");
            }
            sleep(TURN / 8).await;
        }
    }

    async fn settle(&self, revivals: &[&Revival]) -> Result<(), Error> {
        let deadline = Instant::now() + TIMEOUT;
        for &&Revival { table, ref ids, .. } in revivals {
            let are_stored = self.are_stored(ids.iter().copied(), deadline).await?;
            let ids = Vec::from_iter(ids.iter().zip(are_stored).filter(|it| it.1).map(|it| *it.0));
            if !ids.is_empty() {
                let key = format!("\0revival {}", rand::random::<u64>());
                let (contents, ids) = (Digest::of(ids.as_bytes()), Arc::new(ids));
                let order = ErasureOrder { table, ids, are_named: true, key, contents };
                let (epoch, _) = self.carry_out(&order, Spares::Nodes, deadline).await?;
                self.erase_strings_through(epoch, deadline).await?;
            }
        }
        if let Some(last) = revivals.last() {
            // Nobody waits for the purge of these strings, and it must not be put off.
            let purge = Command::Purge(Epoch(u64::MAX));
            self.names()?.ports().catalog.propose(purge, deadline).await?;
            let settled = Command::Erasing(Notice::Settled(last.at));
            self.ports().catalog.propose(settled, deadline).await?;
        }
        Ok(())
    }

    /// Erases the strings whenever they have been owed for a while, for ever.
    pub(crate) async fn erase_owed_strings(&self) {
        loop {
            let state = self.ports().state_where(|it| !it.layout.owed_strings().is_empty()).await;
            let epoch = state.layout.owed_strings()[0].0;
            let turn = TURN * self.place_in_line(&state);
            let is_done = self
                .ports()
                .state_where(|it| it.layout.owed_strings().iter().all(|it| it.0 > epoch));
            if timeout(turn, is_done).await.is_err()
                && let Err(error) =
                    self.erase_strings_through(epoch, Instant::now() + TIMEOUT).await
            {
                tracing::warn!(%error, "cannot erase string ids yet");
            }
        }
    }

    /// Erases the strings that are owed for the erasures up to an epoch.
    pub(super) async fn erase_strings_through(
        &self,
        through: Epoch,
        deadline: Instant,
    ) -> Result<(), Error> {
        let heard =
            timeout_at(deadline, self.ports().state_where(|it| it.newest() >= through)).await;
        let (state, schema) =
            (heard.map_err(|_| out_of_touch())?, self.schema(false, deadline).await?);
        for (epoch, owed) in state.layout.owed_strings().iter().filter(|it| it.0 <= through) {
            // All types share their strings, so one stays if a node of another type has it.
            let mut ids = BTreeSet::<NodeId>::from_iter(owed.iter().copied());
            for nodes in schema.node_types.iter().filter(|it| it.names.is_some()) {
                let lives = self.lives(&schema, (nodes.table, owed), *epoch, deadline).await?;
                ids.retain(|&id| {
                    lives.range((id, Default::default())..).next().is_none_or(|it| it.0 != id)
                });
            }
            // The key keeps a slow server from erasing a string that has been given again since.
            let contents = Digest::of(owed.as_bytes());
            let key = format!(
                "\0strings of erasure {epoch} {:x}",
                xxhash_rust::xxh3::xxh3_64(owed.as_bytes())
            );
            let order = ErasureOrder {
                table: TableId::NODES,
                ids: Arc::new(ids.into_iter().collect()),
                are_named: false,
                key,
                contents,
            };
            self.names()?.carry_out(&order, Spares::Nothing, deadline).await?;
            self.ports().catalog.propose(Command::Unnamed(*epoch), deadline).await?;
        }
        Ok(())
    }

    /// Waits until the erasures up to an epoch are finished, with those of their strings. Returns the addresses of the
    /// servers that are away. It sets `strings` to the epoch to wait for in their table, unless that is known.
    pub async fn await_erasure(
        &self,
        epoch: Epoch,
        strings: &mut Option<Epoch>,
        deadline: Instant,
    ) -> Result<Vec<String>, Error> {
        let is_owed = |state: &State| state.layout.owed_strings().iter().any(|it| it.0 <= epoch);
        let state = self.ports().state_where(|it| it.newest() >= epoch && !is_owed(it)).await;
        let Some(table) =
            state.schema().and_then(Schema::names).map(|_| self.names()).transpose()?
        else {
            return self.await_purge(epoch, deadline).await;
        };
        let of_table = match *strings {
            Some(epoch) => epoch,
            None => *strings.insert(table.ports().catalog.newest_epoch(deadline).await?),
        };
        let (own, others) = tokio::try_join!(
            self.await_purge(epoch, deadline),
            table.await_purge(of_table, deadline)
        )?;
        Ok(BTreeSet::from_iter(own.into_iter().chain(others)).into_iter().collect())
    }
}
