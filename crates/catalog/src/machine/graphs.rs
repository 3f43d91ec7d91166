//! Several named graphs in one cluster.
//!
//! Each graph has a whole [`Catalog`] of its own, with its own history, epochs, write keys, pins and
//! clock, and none knows of the others. One more catalog, the *root*, holds no graph. It decides the
//! roster and the graphs' names, and every change to its roster is copied into the others within the
//! same Raft entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shoal_protocol::history::HistoryId;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::limits::{MAX_GRAPHS, check_graph_name};
use shoal_protocol::status::EXPORT_PIN_PREFIX;
use shoal_types::names::NameTable;
use shoal_types::{Epoch, GraphId, Schema};

use super::inheriting::Inheritance;
use super::{Catalog, invalid};
use crate::renewals::Renewals;
use crate::{Command, Entry, Outcome, Refusal, State, States, Verdict};

/// The most listings of bookmarks that one entry answers. Every member makes each answer, of up to some
/// megabytes, whenever it applies the entry.
const MAX_LISTINGS: usize = 4;

/// One request to a cluster's catalogs. Like a [`Command`], it is safe to repeat.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// A command, and the graph that it is for. A command about the whole cluster needs no graph.
    Command(Option<GraphId>, Box<Command>),
    /// [`Command::BeginImport`] for the graph of this name, which is created if need be.
    BeginImport {
        /// The graph's name.
        name: String,
        /// The graph's schema, with a new id.
        schema: Box<Schema>,
        /// A hash of the input and of the options that shape the files.
        fingerprint: u64,
    },
    /// Deletes a graph.
    Drop {
        /// The graph's name.
        name: String,
        /// Chosen at random by the sender and kept in its retries, so that the order takes effect only
        /// once.
        nonce: u64,
        /// When to refuse.
        conditions: Conditions,
    },
    /// Exchanges the names of two graphs.
    Swap {
        /// Their names.
        names: [String; 2],
        /// Chosen at random by the sender and kept in its retries, so that the order takes effect only
        /// once.
        nonce: u64,
        /// When to refuse.
        conditions: Conditions,
    },
    /// Says that a graph was imported from an export of another.
    NoteCopy {
        /// The name of the imported graph.
        name: String,
        /// The graph that was exported. The cluster need not hold it.
        original: GraphId,
        /// The epoch that was exported.
        epoch: Epoch,
    },
    /// As [`Order::NoteCopy`], for an export that does not name its graph, as that of an earlier release
    /// does not.
    NoteUnnamedCopy {
        /// The name of the imported graph.
        name: String,
        /// The epoch that was exported.
        epoch: Epoch,
    },
    /// Makes the catalogs what these bytes say, and is alone in its entry. It is never proposed. It stands
    /// for an entry that was logged under other rules than today's, and must have the result that it had then.
    Become(Bytes),
}
shoal_wire::oneof! {
    Order {
        1: Command(1: a, 2: b), 2: BeginImport { 1: name, 2: schema, 3: fingerprint },
        3: Drop { 1: name, 2: nonce, 3: conditions }, 4: Swap { 1: names, 2: nonce, 3: conditions },
        5: NoteCopy { 1: name, 2: original, 3: epoch }, 6: NoteUnnamedCopy { 1: name, 2: epoch },
        15: Become(1: result),
    }
}

/// When a swap or a drop is to be refused.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The history that the operator saw under each name. If a name has another by now, the order is
    /// refused. So an order that arrives late cannot undo the one that was given in its place.
    pub histories: BTreeMap<String, HistoryId>,
    /// Whether to go ahead although a graph has writes that its renewed copy lacks.
    pub force: bool,
}
shoal_wire::message! { Conditions { 1: histories, 2: force } }

impl Order {
    /// A command that needs no graph.
    pub fn for_cluster(command: Command) -> Self {
        Self::Command(None, Box::new(command))
    }

    /// The command, if this is one.
    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Command(_, command) => Some(command),
            _ => None,
        }
    }

    /// The [rows](crate::Commit::rows) of the write that it commits, if any.
    pub fn rows(&self) -> u64 {
        self.command().and_then(Command::commit).map_or(0, |commit| commit.rows)
    }
}

/// The catalogs of a cluster, as a member holds them.
#[derive(Clone, Default)]
pub struct Catalogs {
    root: Catalog,
    graphs: BTreeMap<GraphId, Catalog>,
    renewals: Option<Renewals>,
}
shoal_wire::message! { Catalogs { 1: root, 2: graphs, 3: renewals } }

impl Catalogs {
    /// The part that servers mirror.
    pub fn states(&self) -> States {
        let state = |catalog: &Catalog| Arc::new(catalog.state.clone());
        let graphs = self.graphs.iter().map(|(&id, catalog)| (id, state(catalog)));
        States { root: state(&self.root), graphs: graphs.collect() }
    }

    /// All the catalogs as bytes. The first buffer has everything but the keys of recent writes. The
    /// others hold those keys, in segments that never change, so later snapshots return the same
    /// buffers until their keys expire.
    pub fn snapshot(&mut self) -> Vec<Bytes> {
        let keys = Vec::from_iter(self.graphs.values_mut().flat_map(|graph| graph.keys.seal()));
        [shoal_wire::encode(self).into()].into_iter().chain(keys).collect()
    }

    /// The catalogs that gave this snapshot, unless it is malformed.
    pub fn from_snapshot(parts: &[Bytes]) -> Option<Self> {
        let (rest, keys) = parts.split_first()?;
        let mut all: Self = shoal_wire::decode(rest).ok()?;
        let mut keys = keys.iter().cloned();
        all.graphs.values_mut().try_for_each(|graph| graph.keys.attach(&mut keys))?;
        Some(all)
    }

    /// The root's state after a snapshot and these entries, as far as its revision, its leaders and the
    /// addresses on its roster go. That takes far less time and memory than applying the entries does.
    pub fn outline(
        snapshot: Option<&[Bytes]>,
        entries: impl Iterator<Item = Entry<Order>>,
    ) -> Option<State> {
        let mut root = match snapshot {
            Some(parts) => shoal_wire::Fields(parts.first()?).only(1).ok()?,
            None => Catalog::default(),
        };
        for Entry { elapsed, retention, leader, commands: orders } in entries {
            if let [Order::Become(result)] = &orders[..] {
                root = Self { root, ..Self::default() }.becoming(result).root;
                continue;
            }
            let joins = |it: &&Command| matches!(it, Command::Found { .. } | Command::Add { .. });
            let commands =
                orders.iter().filter_map(Order::command).filter(joins).cloned().collect();
            root.apply(&Entry { elapsed, retention, leader, commands });
        }
        Some(root.state)
    }

    /// Applies the next entry, and answers its orders in sequence.
    ///
    /// Changes to the roster are applied first, so that the entry's commits are checked against
    /// them. Changes of names come last.
    pub fn apply(&mut self, entry: Entry<Order>) -> Vec<Verdict> {
        let Entry { elapsed, retention, leader, commands: orders } = entry;
        if let [Order::Become(result)] = &orders[..] {
            *self = std::mem::take(self).becoming(result);
            return vec![Ok(Outcome::Done)];
        }
        self.root.apply(&Entry { elapsed, retention, leader, commands: Vec::new() });

        let mut verdicts = vec![Err(Refusal::NoGraph); orders.len()];
        let mut by_graph = BTreeMap::<GraphId, (Vec<usize>, Vec<Command>)>::new();
        let (mut naming, mut listings) = (Vec::new(), 0);
        for (at, order) in orders.into_iter().enumerate() {
            let is_listing = matches!(order.command(), Some(Command::ListBookmarks));
            listings += usize::from(is_listing);
            match order {
                _ if is_listing && listings > MAX_LISTINGS => {
                    let problem = "too many callers are listing bookmarks; try again";
                    verdicts[at] = Err(Refusal::Bookmark(problem.into()));
                }
                Order::Command(_, command) if is_for_cluster(&command) => {
                    verdicts[at] = self.change_cluster(&command);
                }
                Order::Command(Some(graph), command)
                    if matches!(*command, Command::CommitImport { .. })
                        && self.lacks_names(graph) =>
                {
                    verdicts[at] = invalid(
                        "the graph's string ids were dropped during its import; run it again",
                    );
                }
                Order::Command(graph, command) => {
                    if let Some((places, commands)) =
                        graph.map(|id| by_graph.entry(id).or_default())
                    {
                        places.push(at);
                        commands.push(*command);
                    }
                }
                order => naming.push((at, order)),
            }
        }
        if self.renewals.is_none() {
            let newest = self.graphs.iter().map(|(&id, graph)| (id, graph.state.newest()));
            self.renewals = Some(Renewals::after(newest));
        }
        let mut exports = Vec::new();
        for (id, graph) in &mut self.graphs {
            let (places, commands) = by_graph.remove(id).unwrap_or_default();
            let entry = Entry { elapsed, retention, leader, commands };
            let answers = graph.apply(&entry);
            if let Some(renewals) = &mut self.renewals {
                let answered = entry.commands.iter().zip(&answers);
                if let Some(epoch) = answered.filter_map(epoch_of_plain_write).max() {
                    renewals.note_plain_write(*id, epoch);
                }
            }
            exports.extend(entry.commands.iter().filter_map(epoch_of_export).map(|it| (*id, it)));
            places.into_iter().zip(answers).for_each(|(at, answer)| verdicts[at] = answer);
        }
        for (id, epoch) in exports {
            let empty = self.graphs.iter().filter(|(_, graph)| is_empty(graph)).map(|(&id, _)| id);
            if let Some(renewals) = &mut self.renewals {
                renewals.note_export(id, epoch, empty);
            }
        }
        self.forget_aborted_imports();
        for (at, order) in naming {
            verdicts[at] = self.change_names(order);
        }
        verdicts
    }

    fn becoming(mut self, result: &[u8]) -> Self {
        let (mut next, mut heirs): (Self, BTreeMap<GraphId, Inheritance>) =
            shoal_wire::decode(result).expect("it was applied once before it was stored");
        next.root.inherit(self.root, Inheritance::default());
        for (id, graph) in &mut next.graphs {
            let before = self.graphs.remove(id).unwrap_or_default();
            graph.inherit(before, heirs.remove(id).unwrap_or_default());
        }
        next
    }

    fn change_cluster(&mut self, command: &Command) -> Verdict {
        if let Command::SetStanding { server, standing } = *command {
            self.graphs
                .values()
                .try_for_each(|graph| graph.allows_standing(server, standing).map(drop))?;
        }
        if let (Command::Restore { nonce, .. }, Some(renewals)) = (command, &mut self.renewals)
            && self.root.decided.get(*nonce).is_none()
        {
            let newest = self.graphs.iter().map(|(&id, graph)| (id, graph.state.newest()));
            renewals.note_restore(&newest.collect());
        }
        let outcome = self.root.execute(command)?;
        for graph in self.graphs.values_mut() {
            if matches!(command, Command::Restore { .. }) {
                graph.execute(command)?;
            }
            graph.follow_roster(&self.root.state.layout);
        }
        Ok(outcome)
    }

    fn change_names(&mut self, order: Order) -> Verdict {
        let nonce = match &order {
            Order::BeginImport { schema, .. } => schema.graph.0,
            Order::Drop { nonce, .. } | Order::Swap { nonce, .. } => *nonce,
            Order::NoteCopy { name, original, epoch } => {
                return self.note_copy(name, *original, *epoch);
            }
            Order::NoteUnnamedCopy { name, epoch } => return self.note_unnamed_copy(name, *epoch),
            Order::Become(_) => return invalid("this order must be alone in its entry"),
            Order::Command(..) => unreachable!("commands change no names"),
        };
        if let Some(verdict) = self.root.decided.get(nonce) {
            return verdict;
        }
        let verdict = match order {
            Order::BeginImport { name, schema, fingerprint } => {
                self.begin_import(name, *schema, fingerprint)
            }
            Order::Drop { name, conditions, .. } => self.drop_graph(&name, &conditions),
            Order::Swap { names, conditions, .. } => self.swap(&names, &conditions),
            Order::Command(..)
            | Order::Become(_)
            | Order::NoteCopy { .. }
            | Order::NoteUnnamedCopy { .. } => {
                unreachable!("it has no nonce")
            }
        };
        if let Some(renewals) = &mut self.renewals {
            renewals.retain(|id| self.graphs.contains_key(id));
        }
        self.root.decided.note(nonce, verdict)
    }

    fn begin_import(&mut self, name: String, schema: Schema, fingerprint: u64) -> Verdict {
        check_graph_name(&name).or_else(|error| invalid(error.to_string()))?;
        if self.is_left_over(&name, fingerprint) {
            let id = self.root.edit().names.remove(&name);
            self.graphs.retain(|&other, _| Some(other) != id);
        }
        let known = self.root.state.layout.names.get(&name).copied();
        if known.is_none() && self.graphs.len() >= MAX_GRAPHS {
            return invalid(format!("the cluster has {MAX_GRAPHS} graphs already; drop one first"));
        }
        let mut graph = known.and_then(|id| self.graphs.remove(&id)).unwrap_or_else(|| {
            let mut graph = Catalog { state: self.root.state.clone(), ..Catalog::default() };
            graph.edit().names.clear();
            graph
        });
        let verdict = graph.begin_import(schema, fingerprint);
        // The graph is filed again under its present id, which is a new one if this import replaced an
        // unfinished one.
        if let Some(id) = graph.state.schema().map(|schema| schema.graph) {
            self.graphs.insert(id, graph);
            if known != Some(id) {
                self.root.edit().names.insert(name, id);
                self.renewals.iter_mut().for_each(|it| it.note_import(id));
            }
        }
        verdict
    }

    /// Whether `name` is that of a table of other string ids, whose graph's import never finished. The
    /// table is imported first, and so may be complete although the graph is not.
    fn is_left_over(&self, name: &str, fingerprint: u64) -> bool {
        let Some(owner) = name.strip_prefix(COMPANION_PREFIX) else { return false };
        let table = self.named(name).ok().and_then(|it| it.state.layout.graph.as_ref());
        table.is_some_and(|table| table.fingerprint != fingerprint)
            && !self.named(owner).is_ok_and(|graph| graph.require_graph().is_ok())
    }

    /// A graph with string ids keeps the strings in a second, hidden graph, which is imported first.
    /// That one can still be dropped before the main import begins. This says whether an unfinished
    /// import has lost its strings in that way.
    fn lacks_names(&self, id: GraphId) -> bool {
        let layout = &self.root.state.layout;
        let unfinished = self.graphs.get(&id).filter(|graph| graph.require_graph().is_err());
        let Some(table) = unfinished.and_then(name_table) else {
            return false;
        };
        let holds_table =
            |it: &Catalog| it.require_graph().is_ok() && name_table(it) == Some(table);
        layout.names.iter().any(|(name, &named)| {
            named == id
                && !name.starts_with(COMPANION_PREFIX)
                && !self.named(&companion(name)).is_ok_and(holds_table)
        })
    }

    fn forget_aborted_imports(&mut self) {
        let before = self.graphs.len();
        self.graphs.retain(|_, graph| graph.state.schema().is_some());
        if self.graphs.len() < before {
            self.root.edit().names.retain(|_, id| self.graphs.contains_key(id));
        }
    }

    fn note_copy(&mut self, name: &str, original: GraphId, epoch: Epoch) -> Verdict {
        let copy = self.id_of(name)?;
        if let Some(renewals) = self.renewals.as_mut().filter(|_| original != copy) {
            renewals.note_copy(original, copy, epoch);
        }
        Ok(Outcome::Done)
    }

    fn note_unnamed_copy(&mut self, name: &str, epoch: Epoch) -> Verdict {
        let copy = self.id_of(name)?;
        if let Some(renewals) = &mut self.renewals {
            for &original in self.graphs.keys().filter(|&&id| id != copy) {
                renewals.presumptions.note_copy(original, copy, epoch);
            }
        }
        Ok(Outcome::Done)
    }

    /// Refuses if a name is no longer that of the graph which the operator meant.
    fn require_histories(&self, conditions: &Conditions) -> Result<(), Refusal> {
        for (name, &meant) in &conditions.histories {
            if self.named(name)?.state.layout.lineage.history() != meant {
                return invalid(format!(
                    "nothing was changed, since {name:?} has become the name of another graph or \
                     history meanwhile: see `shoal graphs`"
                ));
            }
        }
        Ok(())
    }

    /// Refuses if the graph `original` has writes that its renewed `copy` will never get.
    fn require_writes(&self, original: &str, copy: &str) -> Result<(), Refusal> {
        let ids = (self.id_of(original)?, self.id_of(copy)?);
        match self.renewals.as_ref().and_then(|it| it.missing(ids.0, ids.1)) {
            None => Ok(()),
            Some(epoch) => invalid(format!(
                "nothing was changed, since writes would be lost: {original:?} took writes without a \
                 bookmark after epoch {epoch}, or was imported with such writes, and nothing shows that {copy:?} has them. \
                 Stop those writers, and renew the graph again with the export's export.json as its \
                 bookmarks. If {copy:?} does have those writes, add --force"
            )),
        }
    }

    fn drop_graph(&mut self, name: &str, conditions: &Conditions) -> Verdict {
        let id = self.id_of(name)?;
        self.require_histories(conditions)?;
        if let Some(renewals) = self.renewals.as_ref().filter(|_| !conditions.force) {
            let names = self.root.state.layout.names.iter();
            let copies = names.filter(|(_, other)| renewals.is_successor(id, **other));
            // It is enough that one of them has the writes.
            copies
                .map(|(copy, _)| self.require_writes(name, copy))
                .reduce(Result::or)
                .transpose()?;
        }
        if let Some(owner) = name.strip_prefix(COMPANION_PREFIX)
            && self.named(owner).is_ok_and(|graph| name_table(graph).is_some())
        {
            return invalid(format!(
                "{name} holds the string ids of the graph {owner}: drop {owner} instead"
            ));
        }
        let names = &mut self.root.edit().names;
        for id in [name, &companion(name)].into_iter().filter_map(|name| names.remove(name)) {
            self.graphs.remove(&id);
        }
        Ok(Outcome::Done)
    }

    fn swap(&mut self, [first, second]: &[String; 2], conditions: &Conditions) -> Verdict {
        for name in [first, second] {
            if self.named(name)?.require_graph().is_err() {
                return invalid(format!("the import of graph {name:?} has not finished"));
            }
        }
        self.require_histories(conditions)?;
        if !conditions.force {
            self.require_writes(first, second)?;
            self.require_writes(second, first)?;
        }
        let newest = |name| Ok((self.id_of(name)?, self.named(name)?.state.newest()));
        let (one, other) = (newest(first)?, newest(second)?);
        self.renewals
            .iter_mut()
            .for_each(|renewals| renewals.note_swap(one, other, conditions.force));
        let names = &mut self.root.edit().names;
        for pair in [[first.clone(), second.clone()], [companion(first), companion(second)]] {
            let ids = [names.remove(&pair[1]), names.remove(&pair[0])];
            names.extend(pair.into_iter().zip(ids).filter_map(|(name, id)| Some((name, id?))));
        }
        Ok(Outcome::Done)
    }

    fn id_of(&self, name: &str) -> Result<GraphId, Refusal> {
        self.root.state.layout.names.get(name).copied().ok_or_else(|| no_graph(name))
    }

    fn named(&self, name: &str) -> Result<&Catalog, Refusal> {
        self.graphs.get(&self.id_of(name)?).ok_or_else(|| no_graph(name))
    }
}

fn no_graph(name: &str) -> Refusal {
    Refusal::Invalid(shoal_protocol::Error::no_graph(name).to_string())
}

/// The epoch of a command's write, if it was committed, holds any data and moves no bookmark.
fn epoch_of_plain_write((command, verdict): (&Command, &Verdict)) -> Option<Epoch> {
    let (Some(commit), Ok(Outcome::Committed(ack))) = (command.commit(), verdict) else {
        return None;
    };
    (commit.bookmark.is_none() && commit.partitions.iter().next().is_some()).then_some(ack.epoch)
}

/// The epoch that a command pins for an export.
fn epoch_of_export(command: &Command) -> Option<Epoch> {
    let Command::Pin { name, epoch, .. } = command else { return None };
    // A refused pin counts too. That is what becomes of it if a restore gives up the exported epoch.
    name.starts_with(EXPORT_PIN_PREFIX).then_some(*epoch)
}

/// Whether a graph was imported without nodes, and has taken no write.
fn is_empty(graph: &Catalog) -> bool {
    graph.state.newest() == Epoch::IMPORT
        && graph.state.schema().is_some_and(|it| it.imported_nodes() == 0)
}

fn name_table(graph: &Catalog) -> Option<NameTable> {
    graph.state.schema()?.names()
}

fn companion(name: &str) -> String {
    format!("{COMPANION_PREFIX}{name}")
}

/// Whether a command is about the whole cluster, whichever graph it was sent for.
fn is_for_cluster(command: &Command) -> bool {
    matches!(
        command,
        Command::Found { .. }
            | Command::Restore { .. }
            | Command::Add { .. }
            | Command::Start { .. }
            | Command::Upgrade
            | Command::SetSilent { .. }
            | Command::SetStanding { .. }
    )
}
