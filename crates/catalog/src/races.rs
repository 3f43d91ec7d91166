//! Settles two races: between writes that create the same node, and between a write and the dropping of
//! idle nodes.
//!
//! A gateway looks up a write's nodes some time before the commit. Meanwhile another write may create a
//! node that was missing. Or the clock may move on until a node that was found has no row or edge left
//! in the window, so that it is *idle* and is dropped. A large write on a busy graph meets both every
//! time, so it must not be refused for that. Instead, its gateway lists each node that may or may not
//! exist at the commit as [`Unsettled`], and stores parts that are right in either case. At the commit,
//! the [`Arbiter`] works out which of those nodes exist, and the log tells the replicas in a
//! [`Settlement`].
//!
//! The catalog holds no graph data. It needs only what the gateway saw, and the nodes that later
//! commits listed. Every write lists the nodes that it creates, so a node that was missing and has not
//! been listed since is still missing. Every write also lists the nodes that are close to going idle,
//! and says in [`Commit::active_since`](crate::Commit::active_since) how recently all its other nodes
//! were active. A node that looked safe to an earlier write is not in that write's list. From
//! `active_since`, the arbiter knows whether any write can have kept such a node alive without listing
//! it.
//!
//! A new node's edges are stored in the partition that the gateway chose for it, its *home*. So two
//! writes can both create a node only if they chose the same home. Writes at one gateway agree among
//! themselves. A write that is likely to meet others first *claims* its homes here. It learns of any
//! earlier choice, and later writes must follow its own.
//!
//! A write is refused if it chose another home, if a node that it cannot create has been dropped, or if
//! the arbiter cannot tell. Its gateway then looks up the nodes again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::limits::LONGEST_WRITE;
use shoal_protocol::version::Level;
use shoal_types::{
    Epoch, Handle, Node, NodeId, Owners, PartitionId, Settlement, TableId, is_alive,
};
use shoal_wire::{Malformed, Wire};

use crate::{Digest, State, Time, WriteId};

/// How long listed nodes are remembered: as long as a write may take, and much longer than the replica that
/// answered its look-up is ever expected to be behind.
const MEMORY: Duration = LONGEST_WRITE.saturating_add(Duration::from_secs(10));
/// The most nodes that are remembered. A write that looked up its nodes before a forgotten one was listed
/// must look them up again.
const MOST_IDS: usize = 1 << 22;
/// Any server may have to hold them, with a few copies. So beyond the first number, only one is remembered for
/// so many bytes of the smallest server's memory.
const LEAST_IDS: usize = 1 << 17;
const SERVER_BYTES_PER_ID: u64 = 512;
/// Few writes take longer than this. For those, each node must have the second number of bytes, so that a burst of
/// new nodes does not keep a fifth of a small server from its rows.
const SLOW_WRITES: (Duration, u64) = (Duration::from_secs(10), 4096);

/// A node that may or may not exist when a write is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsettled {
    /// Its type.
    pub table: TableId,
    /// Its id.
    pub id: NodeId,
    /// If the write is able to create the node, its parts refer to it by a [placeholder
    /// handle](Handle::unborn), since its row number is not known yet. The placeholder consists of
    /// these two: the node's home, and its index among the write's new nodes of its type there. Otherwise the parts
    /// use the handle in `found`.
    pub unborn: Option<(PartitionId, u32)>,
    /// What the gateway's look-up found, unless the node was missing: its handle, and the exact time of
    /// its latest row or edge.
    pub found: Option<(Handle, shoal_types::Time)>,
    /// Whether the write keeps it from being idle even if it exists already. It does not if it only removes edges of the node.
    pub is_refreshed: bool,
}

impl Unsettled {
    /// Its type and its id, by which lists of nodes are ordered.
    pub fn node(&self) -> Node {
        Node { table: self.table, id: self.id }
    }
}

/// Members hold millions of these in their logs, so lists of them are packed.
impl Wire for Unsettled {
    const IS_PACKED: bool = true;

    fn put(&self, out: &mut Vec<u8>) {
        (self.node(), self.unborn, self.found, self.is_refreshed).put_packed(out);
    }

    fn take(mut bytes: &[u8]) -> Result<Self, Malformed> {
        Self::take_packed(&mut bytes)
    }

    fn take_packed(bytes: &mut &[u8]) -> Result<Self, Malformed> {
        let (Node { table, id }, unborn, found, is_refreshed) = Wire::take_packed(bytes)?;
        Ok(Self { table, id, unborn, found, is_refreshed })
    }
}

/// The nodes of one write that are [`Unsettled`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    /// The nodes, ascending. A large write [sends its first ones ahead](crate::Command::List),
    /// and those are left out here.
    pub nodes: Arc<Vec<Unsettled>>,
    /// How many there are, with those that were sent ahead.
    pub count: u64,
    /// Each of them was looked up at this epoch or a later one.
    pub looked: Epoch,
}
shoal_wire::message! { Listing { 1: nodes, 2: count, 3: looked } }

impl Listing {
    /// The most nodes that fit in one command.
    pub const COMMAND_NODES: usize = 1 << 13;
    /// The most nodes in one epoch that writes expected to create and that turn out to exist. The
    /// epoch's record lists them all, so this bounds its size.
    pub const MOST_EXISTING: usize = 1 << 18;
}

/// Nodes, ascending, each with the partition in which it is to be created.
pub type Homes = Vec<(Node, PartitionId)>;

/// What the arbiter remembers of a commit.
#[derive(Clone)]
struct Recent {
    epoch: Epoch,
    at: Time,
    /// The listed nodes that it created, or kept alive with a new row or edge, ascending.
    nodes: Arc<Vec<(Node, Handle)>>,
    /// The graph's clock before it. Each of `nodes` got a row or an edge at this time or later.
    clock: shoal_types::Time,
    /// Every node that the write named but did not list had a row or an edge at this time or later.
    active_since: shoal_types::Time,
}
shoal_wire::message! { Recent { 1: epoch, 2: at, 3: nodes, 4: clock, 5: active_since } }

#[derive(Clone)]
struct Claim {
    key: Digest,
    at: Time,
    homes: Arc<Homes>,
}
shoal_wire::message! { Claim { 1: key, 2: at, 3: homes } }

/// What a commit would do with its listed nodes.
#[derive(Default)]
pub(crate) struct Ruling {
    /// For each type of which it was ready to create a node.
    pub types: BTreeMap<TableId, Births>,
    /// Whether a node that the gateway found missing exists.
    pub was_overtaken: bool,
    /// Each listed node has had a row or an edge at this time or later. For a missing one that is the clock.
    pub active_since: shoal_types::Time,
    /// The listed nodes that get a row or an edge from it, each with its handle in the write's parts.
    active: Vec<(Node, Handle)>,
}

/// What a commit would do with the nodes of one type that it was ready to create.
#[derive(Default)]
pub(crate) struct Births {
    /// How many it creates in each partition that gets any, by ascending partition.
    pub counts: Vec<(PartitionId, u32)>,
    /// Those that exist. Each has its real handle, and the index in its placeholder.
    pub existing: Vec<(Handle, u32)>,
}

/// What the catalog remembers in order to settle races.
#[derive(Clone, Default)]
pub(crate) struct Arbiter {
    /// The listed nodes that large writes have sent ahead of their commits, by write and by the number
    /// of the command.
    pieces: imbl::OrdMap<(WriteId, u32), Arc<Vec<Unsettled>>>,
    /// The attempts that were refused here. A late copy of one must be refused too, even if the claim
    /// that it conflicted with has expired.
    refused: imbl::OrdSet<WriteId>,
    /// The recent commits, oldest first.
    recent: VecDeque<Recent>,
    recent_nodes: usize,
    /// The last epoch whose commits have been forgotten.
    forgotten: Epoch,
    /// The claims that are in force, oldest first. No two have different homes for one id.
    claims: VecDeque<Claim>,
}
shoal_wire::message! {
    Arbiter { 1: pieces, 2: refused, 3: recent, 4: recent_nodes, 5: forgotten, 6: claims }
}

impl Arbiter {
    pub fn add_piece(&mut self, write: WriteId, piece: u32, nodes: &Arc<Vec<Unsettled>>) {
        self.pieces.insert((write, piece), nodes.clone());
    }

    /// The nodes of a write that is being committed, with those that were sent ahead.
    pub fn complete(&mut self, write: WriteId, listing: &Listing) -> Vec<Unsettled> {
        let pieces = (0..).map_while(|piece| self.pieces.remove(&(write, piece)));
        let pieces = Vec::from_iter(pieces.chain([listing.nodes.clone()]));
        pieces.iter().flat_map(|piece| piece.iter().copied()).collect()
    }

    /// Reserves the partitions that the write with this key chose for its new nodes, until it commits.
    /// Returns the nodes that must go elsewhere, because another write claimed or created them first.
    pub fn claim(
        &mut self,
        key: Digest,
        wanted: &Homes,
        looked: Epoch,
        owners: Owners,
        now: Time,
    ) -> Homes {
        // The write looked up its nodes too long ago, and will be refused. Its choices may contradict
        // nodes that exist, so they are not reserved.
        if looked < self.forgotten {
            return Homes::new();
        }
        let mut homes = wanted.clone();
        let listed = self.last_listed(wanted, |it| it.0, looked);
        for ((_, home), listed) in homes.iter_mut().zip(listed) {
            *home = listed.map_or(*home, |(node, _)| owners.of(node));
        }
        for claim in &self.claims {
            for_common(wanted, |it| it.0, &claim.homes, |at, home| homes[at].1 = home);
        }
        let changed = homes.iter().zip(wanted).filter(|(home, wanted)| home != wanted);
        let changed = changed.map(|(&home, _)| home).collect();
        self.claims.push_back(Claim { key, at: now, homes: Arc::new(homes) });
        changed
    }

    /// Drops the claims of a write that has been committed.
    pub fn release(&mut self, key: Digest) {
        if self.claims.iter().any(|claim| claim.key == key) {
            self.claims.retain(|claim| claim.key != key);
        }
    }

    /// Decides which of a write's nodes exist in the window from `horizon` to `clock`. `None` means that
    /// the gateway must look them up again.
    pub fn rule(
        &self,
        write: WriteId,
        nodes: &[Unsettled],
        looked: Epoch,
        (horizon, clock): (shoal_types::Time, shoal_types::Time),
        owners: Owners,
    ) -> Option<Ruling> {
        let mut ruling = Ruling { active_since: shoal_types::Time::MAX, ..Ruling::default() };
        if self.refused.contains(&write) {
            return None;
        } else if nodes.is_empty() {
            return Some(ruling);
        } else if looked < self.forgotten {
            return None;
        }
        let unlisted_since = self.since(looked).map(|it| it.active_since).min();
        let (mut births, mut counts) = (Homes::new(), BTreeMap::new());
        for (node, listed) in nodes.iter().zip(self.last_listed(nodes, Unsettled::node, looked)) {
            let fate = fate(node, listed, unlisted_since, horizon)?;
            let seen = listed.into_iter().chain(node.found).map(|it| it.1).max();
            let active = seen.filter(|_| matches!(fate, Fate::Exists(_))).unwrap_or(clock);
            ruling.active_since = ruling.active_since.min(active);
            let handle = match (fate, node.unborn) {
                (Fate::Exists(handle), None) if node.found?.0 == handle => {
                    node.is_refreshed.then_some(handle)
                }
                (Fate::Exists(handle), Some((home, place))) if owners.of(handle) == home => {
                    ruling.types.entry(node.table).or_default().existing.push((handle, place));
                    ruling.was_overtaken |= node.found.is_none();
                    node.is_refreshed.then_some(handle)
                }
                (Fate::Missing, Some((home, place))) => {
                    births.push((node.node(), home));
                    *counts.entry((node.table, home)).or_default() += 1;
                    Some(Handle::unborn(home, place))
                }
                // An end of an edge that the write would have removed.
                (Fate::Missing, None) if node.found.is_none() => None,
                _ => return None,
            };
            ruling.active.extend(handle.map(|handle| (node.node(), handle)));
        }
        let mut follows_claims = true;
        for claim in &self.claims {
            for_common(
                &births,
                |it| it.0,
                &claim.homes,
                |at, home| {
                    follows_claims &= births[at].1 == home;
                },
            );
        }
        for ((table, home), count) in counts {
            ruling.types.entry(table).or_default().counts.push((home, count));
        }
        for births in ruling.types.values_mut() {
            births.existing.sort_unstable_by_key(|&(node, place)| (owners.of(node), place));
        }
        follows_claims.then_some(ruling)
    }

    /// Makes the refusal of an attempt final.
    pub fn refuse(&mut self, write: WriteId) {
        self.refused.insert(write);
    }

    /// Carries out a ruling, and remembers the commit for later ones. `give_rows` returns the first row
    /// number that a type's new nodes get in each partition, and `clock` is the graph's clock before the
    /// write.
    pub fn settle(
        &mut self,
        Ruling { types, mut active, .. }: Ruling,
        mut give_rows: impl FnMut(TableId, &[(PartitionId, u32)]) -> Vec<(PartitionId, u64)>,
        owners: Owners,
        (epoch, at): (Epoch, Time),
        clock: shoal_types::Time,
        active_since: shoal_types::Time,
    ) -> Vec<Settlement> {
        let settlements =
            Vec::from_iter(types.into_iter().map(|(table, Births { counts, existing })| {
                Settlement { table, first_rows: give_rows(table, &counts), existing }
            }));
        for (node, handle) in &mut active {
            *handle = Settlement::of(&settlements, node.table).handle(*handle, owners);
        }
        if !active.is_empty() || active_since < shoal_types::Time::MAX {
            self.recent_nodes += active.len();
            let nodes = Arc::new(active);
            self.recent.push_back(Recent { epoch, at, nodes, clock, active_since });
        }
        settlements
    }

    /// Forgets old commits and claims, and the attempts that can no longer commit. Those are the ones
    /// that began before the state's `fence`.
    pub fn expire(&mut self, &State { now, fence, ref layout, .. }: &State) {
        let fitting = |age| {
            let is_slow = age > SLOW_WRITES.0 && layout.has(Level::SHORT_BURSTS);
            let each = if is_slow { SLOW_WRITES.1 } else { SERVER_BYTES_PER_ID };
            Some(layout.least_memory_bytes().filter(|_| layout.uses(12))? / each)
        };
        let are_too_many = |ids, age| {
            ids > MOST_IDS
                || (ids > LEAST_IDS && fitting(age).is_some_and(|most| ids as u64 > most))
        };
        while self.pieces.get_min().is_some_and(|((write, _), _)| write.begun < fence) {
            self.pieces = self.pieces.without_min().1;
        }
        while self.refused.get_min().is_some_and(|write| write.begun < fence) {
            self.refused.remove_min();
        }
        while let Some(oldest) = self.recent.front()
            && (now.since(oldest.at) > MEMORY
                || are_too_many(self.recent_nodes, now.since(oldest.at)))
        {
            self.recent_nodes -= oldest.nodes.len();
            self.forgotten = oldest.epoch;
            self.recent.pop_front();
        }
        let mut claimed: usize = self.claims.iter().map(|claim| claim.homes.len()).sum();
        while let Some(oldest) = self.claims.front()
            && (now.since(oldest.at) > MEMORY || claimed > MOST_IDS)
        {
            claimed -= oldest.homes.len();
            self.claims.pop_front();
        }
    }

    /// The commits after an epoch, newest first.
    fn since(&self, epoch: Epoch) -> impl Iterator<Item = &Recent> {
        self.recent.iter().rev().take_while(move |it| it.epoch > epoch)
    }

    /// For each of `nodes` that a commit after `looked` listed and gave a row or an edge: its handle in
    /// the last such commit, and a time no later than that row or edge.
    fn last_listed<T>(
        &self,
        nodes: &[T],
        id: impl Fn(&T) -> Node + Copy,
        looked: Epoch,
    ) -> Vec<Option<(Handle, shoal_types::Time)>> {
        let mut last = vec![None; nodes.len()];
        for recent in self.since(looked) {
            for_common(nodes, id, &recent.nodes, |at, handle| {
                last[at].get_or_insert((handle, recent.clock));
            });
        }
        last
    }
}

enum Fate {
    Exists(Handle),
    Missing,
}

/// Whether a node exists now, or `None` if that cannot be told. `listed` is what
/// [`Arbiter::last_listed`] found for the node, and `unlisted_since` is the least `active_since` of the
/// commits since the look-up.
fn fate(
    node: &Unsettled,
    listed: Option<(Handle, shoal_types::Time)>,
    unlisted_since: Option<shoal_types::Time>,
    horizon: shoal_types::Time,
) -> Option<Fate> {
    let mut sightings = listed.into_iter().chain(node.found);
    if let Some((handle, _)) = sightings.find(|&(_, active)| is_alive(active, horizon)) {
        return Some(Fate::Exists(handle));
    }
    // The node seems idle, but another write may have kept it alive without listing it. The first such
    // write saw the same latest row or edge as this gateway did, so its `active_since` is no later than
    // that. If no commit has such an `active_since`, the node is gone.
    let may_be_refreshed = |(_, active)| unlisted_since.is_some_and(|since| since <= active);
    (listed.is_none() && !node.found.is_some_and(may_be_refreshed)).then_some(Fate::Missing)
}

/// Joins two lists that are both sorted by node. For every node in both, calls `each` with its index in
/// `nodes` and its value in `table`.
fn for_common<T, V: Copy>(
    nodes: &[T],
    id: impl Fn(&T) -> Node,
    table: &[(Node, V)],
    mut each: impl FnMut(usize, V),
) {
    let (mut at, mut other) = (0, 0);
    while let (Some(node), Some(&(next, value))) = (nodes.get(at), table.get(other)) {
        match id(node).cmp(&next) {
            std::cmp::Ordering::Less => at += nodes[at..].partition_point(|it| id(it) < next),
            std::cmp::Ordering::Greater => {
                other += table[other..].partition_point(|it| it.0 < id(node));
            }
            std::cmp::Ordering::Equal => {
                each(at, value);
                (at, other) = (at + 1, other + 1);
            }
        }
    }
}
