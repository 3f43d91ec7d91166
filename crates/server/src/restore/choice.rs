//! Works out where each graph can go on, from one log of the catalog and from what the servers hold. It
//! does no I/O.
//!
//! The log only names writes. A partition can be brought to an epoch if some server has a checkpoint that
//! is no later, and some servers have the parts of all the writes in between. If the last epochs' parts
//! were only on disks that are lost, the graph goes on from before them: their commits are taken out of
//! the log. And if the log places a partition on other servers than those that hold it, as it does when
//! replicas have moved since the log ended, the placement is corrected.
//!
//! A graph may go back further than the table of its string ids. An erasure that only the table still has would leave nodes
//! without their strings, so the new history begins by making it again.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_catalog::{
    Catalogs, ClusterId, Command, Entry, ErasureOrder, Notice, Order, Outcome, Receipt, State,
    States, Verdict,
};
use shoal_protocol::history::{HistoryId, Lineage};
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::proto::RestoredGraph;
use shoal_protocol::version::Level;
use shoal_replication::{LogIndex, SavedLog};
use shoal_types::{Epoch, GraphId, PartitionId};

use crate::catalog::wire;
use crate::parts::PartName;
use crate::replicas::{Inventory, last_shared_epoch};

/// What one server holds of one graph.
pub(super) struct Stock {
    address: String,
    graph: GraphId,
    lineage: Option<Lineage>,
    checkpoints: Vec<(PartitionId, Epoch)>,
    parts: HashSet<PartName>,
}

impl Stock {
    pub fn new(address: String, graph: GraphId, inventory: Inventory) -> Self {
        let Inventory { lineage, checkpoints, parts } = inventory;
        Self { address, graph, lineage, checkpoints, parts: parts.into_iter().collect() }
    }
}

/// What the servers that answer hold.
pub(super) struct Findings {
    pub answering: Vec<String>,
    pub stocks: Vec<Stock>,
    /// Whether the replicas have gone on following the chosen log since it was read, as they do while a
    /// plan is made for a cluster that works.
    pub is_running: bool,
}

/// Where one graph goes on. The fields are those of [`RestoredGraph`].
pub(super) struct GraphOutcome {
    pub name: String,
    pub epoch: Epoch,
    logged_epoch: Epoch,
    unusable: Vec<PartitionId>,
    history: HistoryId,
}
shoal_wire::message! {
    GraphOutcome { 1: name, 2: epoch, 3: logged_epoch, 4: unusable, 5: history }
}

impl From<GraphOutcome> for RestoredGraph {
    fn from(graph: GraphOutcome) -> Self {
        Self {
            name: graph.name,
            epoch: graph.epoch.0,
            logged_epoch: graph.logged_epoch.0,
            unusable: graph.unusable.iter().map(|partition| partition.0).collect(),
            history: graph.history.to_string(),
        }
    }
}

/// The catalogs as they are at the end of a log.
pub(super) struct Replay {
    catalogs: Catalogs,
    /// The entry that made each epoch. The epochs in the log's snapshot have none.
    made_by: BTreeMap<(GraphId, Epoch), LogIndex>,
    /// The orders that were refused, each as its entry and its place in it.
    refused: BTreeSet<(LogIndex, usize)>,
    /// The erasures of nodes that have string ids, by their epochs.
    named_erasures: BTreeMap<(GraphId, Epoch), ErasureOrder>,
}

impl Replay {
    pub fn of(log: &mut SavedLog) -> Result<Self, String> {
        let catalogs = log.snapshot().map_or(Some(Catalogs::default()), Catalogs::from_snapshot);
        let mut catalogs = catalogs.ok_or("the snapshot of its catalog cannot be decoded")?;
        let newest = |catalogs: &Catalogs| {
            BTreeSet::from_iter(catalogs.states().graphs.iter().map(|(&id, it)| (id, it.newest())))
        };
        let (before, mut made_by, mut refused) =
            (newest(&catalogs), BTreeMap::new(), BTreeSet::new());
        let mut named_erasures = BTreeMap::new();
        for (index, entry) in log.commands() {
            let entry = decode(index, entry)?;
            let erasures = Vec::from_iter(entry.commands.iter().map(named_erasure));
            let verdicts = catalogs.apply(entry);
            let committed = |(erasure, verdict): (Option<_>, &Verdict)| match (erasure?, verdict) {
                ((graph, order), Ok(Outcome::Committed(ack))) => Some(((graph, ack.epoch), order)),
                _ => None,
            };
            named_erasures.extend(erasures.into_iter().zip(&verdicts).filter_map(committed));
            let verdicts = verdicts.into_iter().enumerate();
            refused.extend(verdicts.filter(|(_, it)| it.is_err()).map(|(at, _)| (index, at)));
            for &epoch in newest(&catalogs).difference(&before) {
                made_by.entry(epoch).or_insert(index);
            }
        }
        Ok(Self { catalogs, made_by, refused, named_erasures })
    }

    pub fn states(&self) -> States {
        self.catalogs.states()
    }

    /// The epochs of a graph that the log can be taken back to, each with the first entry to undo.
    fn ways_back(&self, graph: GraphId) -> impl Iterator<Item = (Epoch, LogIndex)> {
        let first = self.states().graphs[&graph].layout.imported_epoch().next();
        let made = self.made_by.range((graph, first)..=(graph, Epoch(u64::MAX)));
        made.map(|(&(_, epoch), &index)| (Epoch(epoch.0 - 1), index))
    }

    /// The erasures that the graph of this `name` lacks in the restored `states`, and that are earlier than the last in
    /// its table of string ids there.
    fn half_undone(&self, name: &str, states: &States) -> Option<Vec<ErasureOrder>> {
        let names = &states.root.layout.names;
        let (&graph, &table) = (names.get(name)?, names.get(&format!("{COMPANION_PREFIX}{name}"))?);
        let last = self.made_by.get(&(table, states.graphs[&table].layout.erased()))?;
        let undone = (graph, states.graphs[&graph].newest().next())..=(graph, Epoch(u64::MAX));
        let is_earlier = |at| self.made_by.get(at).is_some_and(|it| it < last);
        // A type that was added in an epoch which is given up has gone with all its nodes.
        let has_type =
            |table| states.graphs[&graph].schema().is_some_and(|it| it.type_of(table).is_some());
        let undone =
            self.named_erasures.range(undone).filter(|it| is_earlier(it.0) && has_type(it.1.table));
        Some(undone.map(|it| it.1.clone()).collect())
    }
}

/// What an order erases, if it is the last step of erasing nodes that have string ids.
fn named_erasure(order: &Order) -> Option<(GraphId, ErasureOrder)> {
    let Order::Command(Some(graph), command) = order else { return None };
    let Command::Settle(commit, listing) = &**command else { return None };
    commit.erases.as_ref().filter(|it| it.is_last && it.are_named)?;
    let (table, ids) = (listing.nodes.first()?.table, listing.nodes.iter().map(|it| it.id));
    let (key, contents) = (format!("\0redone erasure {:?}", commit.write), commit.contents);
    Some((
        *graph,
        ErasureOrder { table, ids: Arc::new(ids.collect()), are_named: true, key, contents },
    ))
}

fn decode(index: LogIndex, entry: &[u8]) -> Result<Entry<Order>, String> {
    wire::decode(entry).map_err(|_| format!("entry {index} of its log cannot be decoded"))
}

/// The beginning of a new history.
pub(super) struct Choice {
    /// The old log, without the commits that are given up.
    pub log: SavedLog,
    /// The entries that follow it.
    pub entries: Vec<Bytes>,
    pub graphs: Vec<GraphOutcome>,
    /// The graphs that some server has replicas of, and that the log does not know.
    pub unknown_graphs: BTreeSet<GraphId>,
}

impl Choice {
    /// `cluster` is the cluster's new identity, and `overruled` is as in [`Command::Restore`].
    pub fn make(
        mut log: SavedLog,
        found: &Findings,
        cluster: ClusterId,
        overruled: BTreeMap<ClusterId, Vec<String>>,
    ) -> Result<Self, String> {
        let whole = Replay::of(&mut log)?;
        let logged = whole.states();
        undo_commits(&mut log, &whole, &entries_to_undo(&whole, found))?;
        let catalogs = Replay::of(&mut log)?.catalogs;
        let mut sequel = Sequel { catalogs, leader: cluster.0, entries: Vec::new() };
        sequel.add(None, vec![Command::Restore { cluster, overruled }]);

        let (states, mut graphs) = (sequel.catalogs.states(), Vec::new());
        for (name, id) in &states.root.layout.names {
            let state = &states.graphs[id];
            let has_level = state.layout.has(Level::OWNED_ERASURES);
            for order in whole.half_undone(name, &states).filter(|_| has_level).unwrap_or_default()
            {
                sequel.add(Some(*id), vec![Command::Erasing(Notice::Redo(order))]);
            }
            let supply = Supply::of(state, found);
            let is_unusable = |partition: &PartitionId| !sequel.place(&supply, *partition);
            if state.newest() >= Epoch::IMPORT {
                graphs.push(GraphOutcome {
                    name: name.clone(),
                    epoch: state.newest(),
                    logged_epoch: logged.graphs.get(id).map_or(state.newest(), |it| it.newest()),
                    unusable: supply.partitions().filter(is_unusable).collect(),
                    history: state.layout.lineage.history(),
                });
            }
        }
        graphs.sort_by_key(|graph| graph.name != "default");
        let held = found.stocks.iter().filter(|it| !it.checkpoints.is_empty()).map(|it| it.graph);
        let unknown_graphs = held.filter(|id| !states.graphs.contains_key(id)).collect();
        Ok(Self { log, entries: sequel.entries, graphs, unknown_graphs })
    }
}

/// For each graph that must go back, the first entry whose commits it gives up. A graph goes on from the
/// epoch at which the most partitions are usable, and among those from the newest.
fn entries_to_undo(log: &Replay, found: &Findings) -> BTreeMap<GraphId, LogIndex> {
    let (states, mut undone) = (log.states(), BTreeMap::new());
    let names = &states.root.layout.names;
    // A graph's string ids are written to a hidden graph before their nodes are. So the hidden graph is
    // decided first, and its owner gives up at least the same entries.
    let mut in_order = Vec::from_iter(names);
    in_order.sort_by_key(|(name, _)| !name.starts_with(COMPANION_PREFIX));
    for (name, &id) in in_order {
        let state = &states.graphs[&id];
        let supply = Supply::of(state, found);
        let spans = Vec::from_iter(supply.partitions().map(|it| supply.spans(it, &supply.stocks)));
        let usable = |epoch| {
            let reaches = |&(first, last): &(Epoch, Epoch)| (first..=last).contains(&epoch);
            spans.iter().filter(|spans| spans.iter().any(reaches)).count()
        };
        let limit = names.get(&format!("{COMPANION_PREFIX}{name}")).and_then(|it| undone.get(it));
        let latest = log.ways_back(id).find(|(_, index)| limit.is_some_and(|limit| index >= limit));
        let latest = latest.map_or(state.newest(), |(epoch, _)| epoch);
        let options = log.ways_back(id).map(|(epoch, index)| (epoch, Some(index)));
        let options = options.chain([(state.newest(), None)]).filter(|(epoch, _)| *epoch <= latest);
        let best = options.max_by_key(|&(epoch, _)| (usable(epoch), epoch));
        undone.extend(best.and_then(|(_, index)| Some((id, index?))));
    }
    undone
}

/// Takes out of the log all that made the given-up epochs, and all that refers to them.
fn undo_commits(
    log: &mut SavedLog,
    whole: &Replay,
    from: &BTreeMap<GraphId, LogIndex>,
) -> Result<(), String> {
    use Command::{Checkpointed, Commit, MoveClock, Pin, Settle, Unpin};
    for (index, bytes) in log.commands().filter(|(index, _)| from.values().any(|it| it <= index)) {
        let stays = |(at, order): &(usize, Order)| match order {
            Order::Command(graph, command) => {
                let is_undone = graph.and_then(|id| from.get(&id)).is_some_and(|&it| it <= index);
                let is_of_epochs = matches!(
                    **command,
                    Commit(_)
                        | Settle(..)
                        | MoveClock(_)
                        | Checkpointed { .. }
                        | Command::Save { .. }
                        | Command::SetFeeds { .. }
                        | Command::ChangeFeatures { .. }
                        | Command::ChangeRules { .. }
                        | Command::AddType { .. }
                        | Command::Stalled { .. }
                        | Command::Retry { .. }
                        | Command::Purged { .. }
                        | Command::Unnamed(_)
                        | Command::Erasing(_)
                        | Pin { .. }
                        | Unpin { .. }
                );
                !(is_undone && is_of_epochs)
            }
            // A swap or a drop that was refused for the sake of an undone write must not succeed now.
            _ => !whole.refused.contains(&(index, *at)),
        };
        let mut entry = decode(index, bytes)?;
        let orders = entry.commands.into_iter().enumerate().filter(stays);
        entry.commands = orders.map(|(_, order)| order).collect();
        let cut_here = from.iter().filter(|&(_, &first)| first == index).map(|(&id, _)| Some(id));
        entry.commands.extend(cut_here.map(|id| Order::Command(id, Command::PauseFeeds.into())));
        *bytes = wire::encode(&entry);
    }
    Ok(())
}

/// What the servers hold of one graph, judged by one state of its catalog.
struct Supply<'a> {
    state: &'a State,
    stocks: Vec<&'a Stock>,
    found: &'a Findings,
}

impl<'a> Supply<'a> {
    fn of(state: &'a State, found: &'a Findings) -> Self {
        let graph = state.schema().map(|schema| schema.graph);
        let stocks = found.stocks.iter().filter(|stock| Some(stock.graph) == graph).collect();
        Self { state, stocks, found }
    }

    /// There are none until the graph's import is committed.
    fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        let is_imported = self.state.newest() >= Epoch::IMPORT;
        (0..if is_imported { self.state.layout.placements().len() as u32 } else { 0 })
            .map(PartitionId)
    }

    /// The first and last epoch to which these servers together can bring each of their usable
    /// checkpoints of a partition.
    fn spans(&self, partition: PartitionId, stocks: &[&Stock]) -> Vec<(Epoch, Epoch)> {
        let (state, newest) = (self.state, self.state.newest());
        let mut checkpoints = BTreeSet::new();
        for stock in stocks {
            let shared = last_shared_epoch(stock.lineage.as_ref(), state);
            for &(_, epoch) in stock.checkpoints.iter().filter(|it| it.0 == partition) {
                let epoch = if self.found.is_running { epoch.min(newest) } else { epoch };
                if epoch <= shared && state.log.covers(partition, epoch) {
                    checkpoints.insert(epoch);
                }
            }
        }
        let is_held =
            |write| stocks.iter().any(|it| it.parts.contains(&PartName { write, partition }));
        let last = |first| {
            let gap = state.log.after(first).find(|it| !it.writes_to(partition).all(is_held));
            gap.map_or(newest, |record| Epoch(record.epoch.0 - 1))
        };
        checkpoints.into_iter().map(|first| (first, last(first))).collect()
    }

    /// The last epoch to which the servers at these addresses can bring a partition.
    fn reach(&self, partition: PartitionId, addresses: &[&str]) -> Option<Epoch> {
        let chosen = self.stocks.iter().copied().filter(|it| addresses.contains(&&*it.address));
        self.spans(partition, &Vec::from_iter(chosen)).into_iter().map(|(_, last)| last).max()
    }
}

/// The entries that a restore adds to the log, and the catalogs as those leave them.
struct Sequel {
    catalogs: Catalogs,
    leader: u64,
    entries: Vec<Bytes>,
}

impl Sequel {
    fn add(&mut self, graph: Option<GraphId>, commands: Vec<Command>) {
        let commands = commands.into_iter().map(|it| Order::Command(graph, Box::new(it))).collect();
        // No time passes in these entries, and no epoch expires.
        let (elapsed, retention) = (Duration::ZERO, Duration::MAX);
        let entry = Entry { elapsed, retention, leader: self.leader, commands };
        self.entries.push(wire::encode(&entry));
        self.catalogs.apply(entry);
    }

    /// Moves a partition to the servers that hold it, one at a time and for as long as that brings it
    /// further. Returns whether its replicas can reach the newest epoch.
    fn place(&mut self, supply: &Supply, partition: PartitionId) -> bool {
        let (layout, newest) = (&supply.state.layout, Some(supply.state.newest()));
        let placed = layout.placements()[partition.index()].replicas.iter();
        let mut replicas = Vec::from_iter(placed.filter_map(|&id| layout.address(id)));
        loop {
            let reach = supply.reach(partition, &replicas);
            if reach == newest {
                return true;
            }
            let swaps = supply
                .stocks
                .iter()
                .flat_map(|stock| (0..replicas.len()).map(move |at| (at, *stock)));
            let best = swaps.filter(|(_, to)| !replicas.contains(&&*to.address)).map(|(at, to)| {
                let mut swapped = replicas.clone();
                swapped[at] = &to.address;
                // A server that is silent may yet return with its replica, so it is the last to go.
                let answers = supply.found.answering.iter().any(|it| it == replicas[at]);
                ((supply.reach(partition, &swapped), answers), at, to)
            });
            match best.max_by_key(|(merit, ..)| *merit) {
                Some(((further, _), at, to)) if further > reach => {
                    self.move_replica(to.graph, partition, replicas[at], &to.address);
                    replicas[at] = &to.address;
                }
                _ => return false,
            }
        }
    }

    /// Records that a replica is at `to` in place of `from`, by the commands of an ordinary move.
    fn move_replica(&mut self, graph: GraphId, partition: PartitionId, from: &str, to: &str) {
        self.add(None, vec![Command::Add { address: to.to_owned() }]);
        let state = self.catalogs.states().graphs[&graph].clone();
        let layout = &state.layout;
        let Some(server) = layout.server_at(to) else { return };
        let by = Receipt { server, incarnation: layout.servers[&server].incarnation };
        let moving = layout.placements()[partition.index()].moving;
        let mut commands =
            Vec::from_iter(moving.map(|moving| Command::CancelMove { partition, moving }));
        commands.extend([
            Command::SetSilent { server, silent: false },
            Command::BeginMove { partition, from: layout.server_at(from), to: server },
            Command::FinishMove { by, partition, durable: state.newest() },
        ]);
        self.add(Some(graph), commands);
    }
}
