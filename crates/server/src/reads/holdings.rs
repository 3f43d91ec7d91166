//! What reads need to know of the server that they run in.

use std::sync::Arc;
use std::time::Instant;

use shoal_graph::View;
use shoal_protocol::history::{HistoryId, Mark};
use shoal_protocol::reads::{Refusal, Reply, Witness};
use shoal_protocol::{ClusterMap, ServerId};
use shoal_types::{Epoch, Fanout, GraphId, Handle, Outlook, PartitionId, TableId, Time};

/// Which epoch a read will accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum At {
    /// This one.
    Exactly(Epoch),
    /// The newest epoch that the replica has, once that is at least this one.
    AtLeast(Epoch),
}

/// A read of one table as of some times, which another replica can repeat.
#[derive(Clone, Debug, Default)]
pub struct PastRead {
    /// A group of features, or a relation.
    pub table: TableId,
    /// For a relation, how many neighbors were drawn.
    pub fanout: Option<Fanout>,
    /// Whether the latest were drawn.
    pub is_last: bool,
    /// How far back they were drawn.
    pub window: Option<i64>,
    /// What its loader will read next.
    pub outlook: Option<Outlook>,
    /// The nodes.
    pub nodes: Vec<Handle>,
    /// The time of each.
    pub times: Vec<Time>,
    /// About how many reads of the disk it took.
    pub disk_reads: u64,
}
shoal_wire::message! {
    PastRead {
        1: table, 2: fanout, 3: is_last, 4: window, 5: outlook, 6: nodes, 7: times, 8: disk_reads
    }
}

/// A server's graphs, as reads see them.
#[tonic::async_trait]
pub trait Graphs: Send + Sync + 'static {
    /// This server.
    fn server(&self) -> ServerId;
    /// The newest map (schema, servers and placement) of the graph with this history, or else of the
    /// one of this name. It has no schema if there is no such graph. The reply is [`Reply::Map`], or
    /// [`Reply::Unconfirmed`] if the name may be another graph's by now.
    async fn find_map(&self, name: &str, history: Option<HistoryId>) -> Reply;
    /// Refuses a reader that has `seen` an epoch which the graph has lost, or may have lost. It waits no
    /// later than `until` to find out.
    async fn check_seen(&self, graph: GraphId, seen: Mark, until: Instant) -> Result<(), Refusal>;
    /// The name that a graph has now, if the server has that graph.
    fn name_of(&self, _: GraphId) -> Option<String> {
        Some(String::new())
    }
    /// Whether it refuses reads of the live graph, because the cluster has two histories.
    fn is_stopped(&self) -> bool {
        false
    }
    /// What the server holds of a graph, or why it cannot answer for it.
    fn holdings(&self, graph: GraphId) -> Result<Arc<dyn Holdings>, Refusal>;
}

/// What a server holds of one graph, as reads see it.
#[tonic::async_trait]
pub trait Holdings: Send + Sync + 'static {
    /// The newest map.
    fn map(&self) -> Arc<ClusterMap>;
    /// Each replica that has caught up and is serving, with the newest epoch that it has applied.
    fn held(&self) -> Vec<(PartitionId, Epoch)>;
    /// The newest epoch when this server started, or last opened a replica.
    fn start_epoch(&self) -> Epoch;
    /// What the voters say from now on, when they are asked whether they hold this epoch.
    async fn call_roll(&self, _: Epoch) -> Vec<Witness> {
        Vec::new()
    }
    /// A serving replica as it is at an epoch. Waits no later than `until` for the replica to reach
    /// that epoch.
    async fn view(&self, partition: PartitionId, at: At, until: Instant) -> Result<View, Refusal>;
    /// An instant such that no write acknowledged before it is missing from `epoch`.
    fn confirmed(&self, epoch: Epoch) -> Option<Instant>;
    /// Whether rows are being read from disk for lack of memory.
    fn is_short_of_memory(&self) -> bool;
    /// Whether some replica's sealed rows do not fit in memory.
    fn has_old_rows_on_disk(&self) -> bool;
    /// Whether some replica has yet to load the rows that it was opened with.
    fn is_loading_rows(&self) -> bool {
        false
    }
    /// Tells a replica what the loader that is reading these numbers of nodes of some tables will read next.
    fn expect(&self, _: PartitionId, _: &Outlook, _window: Option<i64>, _: &[(TableId, usize)]) {}
    /// Notes that a replica has answered for some times. `copy` gives those reads, cut to a number of nodes.
    fn answered_past(&self, _: PartitionId, _copy: &dyn Fn(usize) -> Vec<PastRead>) {}
    /// See [`Report::stands_in`](shoal_protocol::reads::Report::stands_in).
    fn stands_in(&self) -> Vec<PartitionId> {
        Vec::new()
    }
    /// Reports that a read met bytes that fail their checksum.
    fn damaged(&self, partition: PartitionId, damage: &shoal_graph::Damage);
}
