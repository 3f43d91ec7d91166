//! Several named graphs in one cluster.

use std::collections::BTreeMap;

use crate::old::history::HistoryId;
use crate::old::limits::COMPANION_PREFIX;
use crate::old::limits::EXPORT_PIN_PREFIX;
use crate::old::limits::{GUARDED_NAMES, GUARDED_SWAPS, REPLACED_NAMES};
use crate::old::limits::{MAX_GRAPHS, check_graph_name};
use crate::old::schema::NameTable;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, GraphId};

use super::{Catalog, invalid};
use crate::old::catalog::races::Arbiter;
use crate::old::catalog::renewals::Renewals;
use crate::old::catalog::{Command, Entry, Outcome, Refusal, Verdict};
use crate::old::schema::Schema;

/// The most listings of bookmarks that one entry answers. Every member makes each answer, of up to some
/// megabytes, whenever it applies the entry. Answers are no part of the state, so members of releases
/// that have no such limit still agree with the others.
const MAX_LISTINGS: usize = 4;

/// One request to a cluster's catalogs. Like a `Command`, it is safe to repeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// A command, and the graph that it is for. A command about the whole cluster needs no graph.
    Command(Option<GraphId>, Box<Command>),
    /// `Command::BeginImport` for the graph of this name, which is created if need be.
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
    },
    /// Exchanges the names of two graphs.
    Swap {
        /// Their names.
        names: [String; 2],
        /// Chosen at random by the sender and kept in its retries, so that the order takes effect only
        /// once.
        nonce: u64,
    },
    /// As `Order::Drop`, on these conditions. From format version 10.
    DropIf {
        /// The graph's name.
        name: String,
        /// As in `Order::Drop`.
        nonce: u64,
        /// When to refuse.
        conditions: Conditions,
    },
    /// As `Order::Swap`, on these conditions. From format version 10.
    SwapIf {
        /// Their names.
        names: [String; 2],
        /// As in `Order::Swap`.
        nonce: u64,
        /// When to refuse.
        conditions: Conditions,
    },
    /// Says that a graph was imported from an export of another. From format version 10.
    NoteCopy {
        /// The name of the imported graph.
        name: String,
        /// The graph that was exported. The cluster need not hold it.
        original: GraphId,
        /// The epoch that was exported.
        epoch: Epoch,
    },
    /// As `Order::NoteCopy`, for an export that does not name its graph, as that of an earlier release
    /// does not. From format version 10.
    NoteUnnamedCopy {
        /// The name of the imported graph.
        name: String,
        /// The epoch that was exported.
        epoch: Epoch,
    },
}

/// When a swap or a drop is to be refused.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// The history that the operator saw under each name. If a name has another by now, the order is
    /// refused. So an order that arrives late cannot undo the one that was given in its place.
    pub histories: BTreeMap<String, HistoryId>,
    /// Whether to go ahead although a graph has writes that its renewed copy lacks.
    pub force: bool,
}

impl Order {
    /// The command, if this is one.
    pub fn command(&self) -> Option<&Command> {
        match self {
            Self::Command(_, command) => Some(command),
            _ => None,
        }
    }
}

/// The catalogs of a cluster, as a member holds them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalogs {
    /// It comes first, so that it can be read from a snapshot without the rest.
    pub root: Catalog,
    pub graphs: BTreeMap<GraphId, Catalog>,
    /// There is none before format version 10, so a snapshot has it last, and only if there is one.
    #[serde(skip)]
    pub renewals: Option<Renewals>,
}

impl Catalogs {
    /// All the catalogs as bytes. The first buffer has everything but the keys of recent writes. The
    /// others hold those keys, in segments that never change, so later snapshots return the same
    /// buffers until their keys expire.
    #[cfg(test)]
    pub fn snapshot(&mut self) -> Vec<Bytes> {
        let keys = Vec::from_iter(self.graphs.values_mut().flat_map(|graph| graph.keys.seal()));
        let mut rest = postcard::to_stdvec(self).expect("the catalog is plain data");
        let arbiters = Vec::from_iter(self.graphs.values().map(|graph| &graph.arbiter));
        if arbiters.iter().any(|it| it.is_some()) || self.renewals.is_some() {
            rest = postcard::to_extend(&arbiters, rest).expect("an arbiter is plain data");
        }
        if let Some(renewals) = &self.renewals {
            let of_keys = self.graphs.values().map(|it| (&it.withdrawals, &it.keys.prolonged));
            let of_keys = Vec::from_iter(of_keys);
            let last = (renewals, of_keys, &renewals.presumptions);
            rest = postcard::to_extend(&last, rest).expect("these are plain data");
        }
        [rest.into()].into_iter().chain(keys).collect()
    }

    /// The catalogs that gave this snapshot, unless it is malformed.
    pub fn from_snapshot(parts: &[Bytes]) -> Option<Self> {
        let (rest, keys) = parts.split_first()?;
        let (mut all, arbiters) = postcard::take_from_bytes::<Self>(rest).ok()?;
        if !arbiters.is_empty() {
            let (arbiters, rest) =
                postcard::take_from_bytes::<Vec<Option<Arbiter>>>(arbiters).ok()?;
            all.graphs.values_mut().zip(arbiters).for_each(|(graph, it)| graph.arbiter = it);
            if !rest.is_empty() {
                let ((mut renewals, of_keys), rest) =
                    postcard::take_from_bytes::<(Renewals, Vec<_>)>(rest).ok()?;
                if !rest.is_empty() {
                    renewals.presumptions = postcard::from_bytes(rest).ok()?;
                }
                all.renewals = Some(renewals);
                all.graphs
                    .values_mut()
                    .zip(of_keys)
                    .for_each(|(graph, it)| (graph.withdrawals, graph.keys.prolonged) = it);
            }
        }
        let mut keys = keys.iter().cloned();
        all.graphs.values_mut().try_for_each(|graph| graph.keys.attach(&mut keys))?;
        Some(all)
    }

    /// Applies the next entry, and answers its orders in sequence.
    ///
    /// Changes to the roster are applied first, so that the entry's commits are checked against
    /// them. Changes of names come last.
    pub fn apply(&mut self, entry: Entry<Order>) -> Vec<Verdict> {
        let Entry { elapsed, retention, leader, commands: orders } = entry;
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
        if self.renewals.is_none() && self.root.state.layout.uses(GUARDED_SWAPS) {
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
            Order::Drop { nonce, .. } | Order::DropIf { nonce, .. } => *nonce,
            Order::Swap { nonce, .. } | Order::SwapIf { nonce, .. } => *nonce,
            Order::NoteCopy { name, original, epoch } => {
                return self.note_copy(name, *original, *epoch);
            }
            Order::NoteUnnamedCopy { name, epoch } => return self.note_unnamed_copy(name, *epoch),
            Order::Command(..) => unreachable!("commands change no names"),
        };
        if let Some(verdict) = self.root.decided.get(nonce) {
            return verdict;
        }
        let verdict = match order {
            Order::BeginImport { name, schema, fingerprint } => {
                self.begin_import(name, *schema, fingerprint)
            }
            Order::Drop { name, .. } => self.drop_graph(&name, &Conditions::default()),
            Order::DropIf { name, conditions, .. } => self.drop_graph(&name, &conditions),
            Order::Swap { names, .. } => self.swap(&names, &Conditions::default()),
            Order::SwapIf { names, conditions, .. } => self.swap(&names, &conditions),
            Order::Command(..) | Order::NoteCopy { .. } | Order::NoteUnnamedCopy { .. } => {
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
        self.root.state.layout.uses(REPLACED_NAMES)
            && table.is_some_and(|table| table.fingerprint != fingerprint)
            && !self.named(owner).is_ok_and(|graph| graph.require_graph().is_ok())
    }

    /// A graph with string ids keeps the strings in a second, hidden graph, which is imported first.
    /// That one can still be dropped before the main import begins. This says whether an unfinished
    /// import has lost its strings in that way.
    fn lacks_names(&self, id: GraphId) -> bool {
        let layout = &self.root.state.layout;
        let unfinished = self.graphs.get(&id).filter(|graph| graph.require_graph().is_err());
        let Some(table) = unfinished.and_then(name_table).filter(|_| layout.uses(GUARDED_NAMES))
        else {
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
            && self.root.state.layout.uses(GUARDED_NAMES)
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
    Refusal::Invalid(format!("there is no graph {name:?}"))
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
        && graph.state.schema().is_some_and(|it| it.imported_nodes == 0)
}

fn name_table(graph: &Catalog) -> Option<NameTable> {
    graph.state.schema()?.names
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
