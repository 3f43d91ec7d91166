//! Erases the string ids of erased nodes.
//!
//! They are the rows of another graph, and are erased from that afterwards. The catalog records that this is owed, so any
//! server can see to it. No node is created with such an id in between, or without its string afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Command, Digest, ErasureOrder, State};
use shoal_protocol::Error;
use shoal_types::{Epoch, Node, NodeId, Schema, TableId};
use tokio::time::{Instant, timeout, timeout_at};
use zerocopy::IntoBytes;

use super::{Gateway, Job, out_of_touch};

/// If the gateway of an erasure has failed, the servers see to its strings one after another, each this much later.
const TURN: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(30);

impl Gateway {
    fn names(&self) -> Result<Arc<Self>, Error> {
        let missing =
            || Error::unavailable("this server has not opened the graph's string ids: try another");
        self.names.lock().upgrade().ok_or_else(missing)
    }

    /// Refuses to create nodes whose strings have been erased since the writer looked them up.
    pub(super) async fn require_strings(
        &self,
        Job { schema, call, .. }: &Job,
        created: &[Node],
    ) -> Result<(), Error> {
        let is_named =
            |node: &&Node| schema.type_of(node.table).is_some_and(|it| it.names.is_some());
        let ids = Vec::from_iter(
            created.iter().filter(is_named).map(|it| Node { table: TableId::NODES, id: it.id }),
        );
        if ids.is_empty() || self.ports().catalog.named_graph().is_some() {
            return Ok(());
        }
        let is_owed = |state: &State| {
            let mut owed = state.layout.owed_strings().iter();
            owed.any(|(_, owed)| ids.iter().any(|it| owed.binary_search(&it.id).is_ok()))
        };
        let waited = timeout_at(call.deadline, self.ports().state_where(|it| !is_owed(it))).await;
        waited.map_err(|_| {
            Error::unavailable(
                "nothing was written: a string id of this write is being erased: try again",
            )
        })?;
        let table = self.names()?;
        let own = table.schema(true, call.deadline).await?;
        let answers = table
            .directory
            .locate(&own, &ids, table.ports().state().newest(), call.deadline)
            .await?;
        if answers.iter().all(Result::is_ok) { Ok(()) } else { Err(Error::unnamed()) }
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
            self.names()?.carry_out(&order, deadline).await?;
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
