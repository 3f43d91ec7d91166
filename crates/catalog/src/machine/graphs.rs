//! Several named graphs in one cluster.
//!
//! Each graph has a whole [`Catalog`] of its own, with its own history, epochs, write keys, pins and
//! clock, and none knows of the others. One more catalog, the *root*, holds no graph. It decides the
//! roster and the graphs' names, and every change to its roster is copied into the others within the
//! same Raft entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use shoal_protocol::bookmarks::{PARENT, Parent};
use shoal_protocol::history::HistoryId;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::limits::{DEFAULT_GRAPH, MAX_GRAPHS, check_graph_name};
use shoal_protocol::status::EXPORT_PIN_PREFIX;
use shoal_protocol::version::Level;
use shoal_types::names::NameTable;
use shoal_types::{Addition, GraphId, Schema};

use super::inheriting::Inheritance;
use super::{Catalog, invalid};
use crate::{Command, Commit, Entry, Outcome, Refusal, State, States, Verdict};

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
        /// How many partitions fit on a server with room to spare.
        width: u32,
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
    /// Exchanges the names of two graphs. The one that goes out of service takes no more writes.
    Swap {
        /// Their names, of which the one that clients use comes first.
        names: [String; 2],
        /// Chosen at random by the sender and kept in its retries, so that the order takes effect only
        /// once.
        nonce: u64,
        /// When to refuse.
        conditions: Conditions,
    },
    /// Makes the catalogs what these bytes say, and is alone in its entry. It is never proposed. It stands
    /// for an entry that was logged under other rules than today's, and must have the result that it had then.
    Become(Bytes),
}
shoal_wire::oneof! {
    Order {
        1: Command(1: a, 2: b), 2: BeginImport { 1: name, 2: schema, 3: fingerprint, 4: width },
        3: Drop { 1: name, 2: nonce, 3: conditions }, 4: Swap { 1: names, 2: nonce, 3: conditions },
        15: Become(1: result),
    }
}

/// When a swap or a drop is to be refused.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The history that the operator saw under each name. If a name has another by now, the order is
    /// refused. So an order that arrives late cannot undo the one that was given in its place.
    pub histories: BTreeMap<String, HistoryId>,
    /// Whether to go ahead although writes or pins may be lost.
    pub force: bool,
    /// Pairs of a graph and another whose replicas have not shown that it has lost the same edges to removals.
    pub unlike: Vec<(GraphId, GraphId)>,
}
shoal_wire::message! { Conditions { 1: histories, 2: force, 1530: unlike } }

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
}
shoal_wire::message! { Catalogs { 1: root, 2: graphs } }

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

    /// The root's state after a snapshot and these entries, as far as its revision and its leaders
    /// go. That takes far less time and memory than applying the entries does.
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
            root.apply(&Entry { elapsed, retention, leader, commands: Vec::new() });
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
                Order::Command(Some(graph), command) if self.lacks_names_for(graph, &command) => {
                    verdicts[at] =
                        invalid("the graph's table of string ids is gone: add the type again");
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
        for (&id, (_, commands)) in &by_graph {
            if commands.iter().any(|it| it.commit().is_some()) {
                self.follow_parent(id);
            }
        }
        let has_feeds = |it: &Catalog| u64::from(it.has_feeds());
        let with_feeds: u64 = self.graphs.values().map(has_feeds).sum();
        for (id, graph) in &mut self.graphs {
            graph.other_graphs_with_feeds = with_feeds - has_feeds(graph);
            let (places, commands) = by_graph.remove(id).unwrap_or_default();
            let entry = Entry { elapsed, retention, leader, commands };
            let (before, position) = (graph.state.newest(), graph.position);
            let answers = graph.apply(&entry);
            // An epoch in which only an idle feed has let the clock go on was acknowledged to nobody.
            if graph.position != position || entry.commands.iter().zip(&answers).any(is_change) {
                self.root.note_change();
            }
            let is_untraced = |(command, verdict): (&Command, &Verdict)| match verdict {
                Ok(Outcome::Committed(ack)) => {
                    ack.epoch > before && command.commit().is_some_and(Commit::leaves_no_trace)
                }
                Ok(Outcome::Group(_, epoch) | Outcome::Rules(epoch)) => *epoch > before,
                _ => false,
            };
            if entry.commands.iter().zip(&answers).any(is_untraced) {
                graph.bookmarks.note_write(&graph.state);
            }
            places.into_iter().zip(answers).for_each(|(at, answer)| verdicts[at] = answer);
        }
        self.forget_aborted_imports();
        for (at, order) in naming {
            let renames = matches!(order, Order::Drop { .. } | Order::Swap { .. });
            verdicts[at] = self.change_names(order);
            if renames && verdicts[at].is_ok() {
                self.root.note_change();
            }
        }
        self.graphs.values_mut().for_each(Catalog::tend_backups);
        verdicts
    }

    /// Lets a copy's clock go on without the feeds that its parent has left behind. See [`crate::clock`].
    fn follow_parent(&mut self, id: GraphId) {
        let left_behind = |copy: &Catalog| {
            let clock =
                copy.clock.as_ref().filter(|it| it.has_feeds() && copy.state.layout.uses(15))?;
            let Parent(parent, mark) = Parent::decode(copy.bookmarks.get(PARENT))?;
            let parent = self.graphs.get(&parent).filter(|it| it.state.holds(mark))?;
            let parents = parent.clock.as_ref().filter(|it| it.now() > clock.now())?;
            // The times of a copy in another unit cannot be compared with its parent's.
            let unit = |it: &Catalog| it.state.schema().and_then(|it| it.timed?.unit);
            let idle =
                clock.idle_in(parents, parent.state.now).filter(|_| unit(copy) == unit(parent));
            let same = idle.filter(|it| copy.bookmarks.get(it) == parent.bookmarks.get(it));
            Some((same.cloned().collect(), parents.now()))
        };
        if let Some((names, time)) = self.graphs.get(&id).and_then(left_behind)
            && let Some(clock) = self.graphs.get_mut(&id).and_then(|it| it.clock.as_mut())
        {
            clock.follow_parent(names, time);
        }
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
            Order::Become(_) => return invalid("this order must be alone in its entry"),
            Order::Command(..) => unreachable!("commands change no names"),
        };
        if let Some(verdict) = self.root.decided.get(nonce) {
            return verdict;
        }
        let verdict = match order {
            Order::BeginImport { name, schema, fingerprint, width } => {
                self.begin_import(name, *schema, fingerprint, width)
            }
            Order::Drop { name, conditions, .. } => self.drop_graph(&name, &conditions),
            Order::Swap { names, conditions, .. } => self.swap(&names, &conditions),
            Order::Command(..) | Order::Become(_) => unreachable!("it has no nonce"),
        };
        self.root.decided.note(nonce, verdict)
    }

    fn begin_import(
        &mut self,
        name: String,
        schema: Schema,
        fingerprint: u64,
        width: u32,
    ) -> Verdict {
        check_graph_name(&name).or_else(|error| invalid(error.to_string()))?;
        // A graph without strings would hide those that an unfinished import has left under its name.
        let hides_strings = self.root.state.layout.has(Level::CAREFUL_NAMES)
            && schema.names().is_none()
            && self.named(&companion(&name)).is_ok()
            && !self.named(&name).is_ok_and(|graph| graph.require_graph().is_ok());
        let left_over = self.is_left_over(&name, fingerprint).then(|| name.clone());
        for name in left_over.into_iter().chain(hides_strings.then(|| companion(&name))) {
            let id = self.root.edit().names.remove(&name);
            self.graphs.retain(|&other, _| Some(other) != id);
        }
        let known = self.root.state.layout.names.get(&name).copied();
        if known.is_none() && self.count_others(&name) >= MAX_GRAPHS {
            return invalid(format!("the cluster has {MAX_GRAPHS} graphs already; drop one first"));
        }
        let mut graph = known.and_then(|id| self.graphs.remove(&id)).unwrap_or_else(|| {
            let mut graph = Catalog { state: self.root.state.clone(), ..Catalog::default() };
            graph.begun = graph.state.revision;
            graph.edit().names.clear();
            graph.edit().overruled.clear();
            graph
        });
        let verdict = graph.begin_import(schema, fingerprint, width);
        // The graph is filed again under its present id, which is a new one if this import replaced an
        // unfinished one.
        if let Some(id) = graph.state.schema().map(|schema| schema.graph) {
            self.graphs.insert(id, graph);
            if known != Some(id) {
                self.root.edit().names.insert(name, id);
            }
        }
        verdict
    }

    /// How many graphs there are besides this one. From format version 13 on, a graph and its strings count as one.
    fn count_others(&self, name: &str) -> usize {
        fn owner(name: &str) -> &str {
            name.strip_prefix(COMPANION_PREFIX).unwrap_or(name)
        }
        let layout = &self.root.state.layout;
        if !layout.uses(13) {
            return self.graphs.len();
        }
        let others = layout.names.keys().map(|it| owner(it)).filter(|&it| it != owner(name));
        std::collections::BTreeSet::from_iter(others).len()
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
        let unfinished = self.graphs.get(&id).filter(|graph| graph.require_graph().is_err());
        unfinished.and_then(name_table).is_some_and(|table| self.lacks_table(id, table))
    }

    /// The same for a command that adds a type with string ids.
    fn lacks_names_for(&self, id: GraphId, command: &Command) -> bool {
        matches!(command, Command::AddType { addition: Addition::NodeType(nodes), .. }
            if nodes.names.is_some_and(|table| self.lacks_table(id, table)))
    }

    fn lacks_table(&self, id: GraphId, table: NameTable) -> bool {
        let layout = &self.root.state.layout;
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

    fn drop_graph(&mut self, name: &str, conditions: &Conditions) -> Verdict {
        let graph = self.named(name)?;
        self.require_histories(conditions)?;
        if !conditions.force && !name.starts_with(COMPANION_PREFIX) && graph.require_graph().is_ok()
        {
            let others = self.root.state.layout.names.iter().filter(|(other, _)| *other != name);
            let others = others.map(|(other, id)| (other.as_str(), &self.graphs[id]));
            // A graph that was swapped out cannot take over from one that is in service.
            let may_be_retired = graph.is_swapped_out || !graph.state.layout.uses(13);
            let serves =
                |it: &Catalog| it.require_graph().is_ok() && (may_be_retired || !it.is_swapped_out);
            graph.require_heir(name, others.filter(|(_, it)| serves(it)), &conditions.unlike)?;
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
        let is_ordered = self.root.state.layout.has(Level::CAREFUL_NAMES);
        if is_ordered && first == second {
            return invalid(format!("nothing was changed, since {first:?} is named twice"));
        }
        // The names may come in either order if that leaves no doubt about which is in service. The
        // default name leaves some if it is the newer graph's, since a copy gets that name unless told otherwise.
        let (one, other) = (self.named(first)?, self.named(second)?);
        let is_in_doubt = is_ordered
            && second == DEFAULT_GRAPH
            && one.is_swapped_out == other.is_swapped_out
            && one.begun < other.begun;
        let service =
            |it: &Catalog, name| (!it.is_swapped_out, name == DEFAULT_GRAPH && !is_in_doubt);
        let order = service(one, first).cmp(&service(other, second));
        let (live, next) = if order.is_lt() { (second, first) } else { (first, second) };
        let (old, new) = (self.named(live)?, self.named(next)?);
        if !conditions.force {
            if order.is_eq() && new.begun < old.begun {
                return invalid(format!(
                    "nothing was changed, since {next:?} is the older graph: give the name that clients \
                     use first. If that is {live:?}, add --force"
                ));
            }
            old.require_heir(live, [(next.as_str(), new)], &conditions.unlike)?;
            let parent = Parent::decode(new.bookmarks.get(PARENT)).map(|it| it.0);
            if is_in_doubt && parent != Some(self.id_of(live)?) {
                new.require_heir(next, [(live.as_str(), old)], &conditions.unlike)?;
            }
            if old.state.layout.uses(13) {
                let ((name, value), id) = (old.bequest(), self.id_of(next)?);
                self.graphs.entry(id).and_modify(|heir| heir.bookmarks.set(&name, value));
            }
        }
        for (id, is_swapped_out) in [(self.id_of(live)?, true), (self.id_of(next)?, false)] {
            let graph = self.graphs.get_mut(&id).expect("a name's graph exists");
            graph.is_swapped_out = is_swapped_out;
            if graph.state.layout.uses(15) {
                // It may have been out of service already, and then has lacked writes since that swap.
                let since = graph.state.layout.swapped_out_at.unwrap_or(graph.state.now);
                graph.edit().swapped_out_at = is_swapped_out.then_some(since);
            }
        }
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

/// Whether a command other than a write has [changed](crate::histories) its graph.
fn is_change((command, verdict): (&Command, &Verdict)) -> bool {
    verdict.is_ok()
        && match command {
            Command::Pin { name, .. } => !name.starts_with(EXPORT_PIN_PREFIX),
            Command::CommitImport { .. }
            | Command::MoveClock { .. }
            | Command::SetFeeds { .. }
            | Command::ChangeRules { .. }
            | Command::AddType { .. }
            | Command::ChangeFeatures { .. } => true,
            _ => false,
        }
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
            | Command::RaiseLevel { .. }
            | Command::SetSilent { .. }
            | Command::SetStanding { .. }
    )
}
