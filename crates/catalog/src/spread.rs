//! Chooses the next replica to move, so that replicas end up evenly spread over servers and *zones*. A
//! zone is a group of machines that may fail together, such as a rack.
//!
//! Three aims compete, in this order. A partition has three replicas on serving servers. They are in
//! different zones. Every server holds the same number, which is called its *load*. The second aim
//! gives way where it would give a server more than twice the mean load. That would happen to a server
//! that is alone in its zone, beside two large zones, since it would get a replica of every partition.
//!
//! All of this is about voters. A large cluster that has [readers](crate::readers) evens out its work with
//! those, and moves a voter for the sake of load only if its server has more than it has room for. So it
//! gains no pairs of servers whose loss stops reads as it grows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::placement::REPLICAS;
use crate::{Layout, Move, Placement, Standing, readers};

/// In a cluster of up to this many servers, almost any two share a partition however the voters lie.
const SMALL_CLUSTER: usize = 8;

/// Whether the voters of this many partitions are best kept on few servers.
pub(crate) fn gathers_voters(layout: &Layout, partitions: usize) -> bool {
    readers::are_wanted_for(layout, partitions.max(SMALL_CLUSTER))
}

/// One move of a replica.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Step {
    pub partition: PartitionId,
    /// The replica that is replaced, unless the partition has too few.
    pub from: Option<ServerId>,
    pub to: ServerId,
}

/// Placements, and the load that they put on each server once every move has finished.
pub(crate) struct Spread<'a> {
    layout: &'a Layout,
    placements: Vec<Placement>,
    replicas: BTreeMap<ServerId, isize>,
    /// How many partitions each two servers share. The smaller id comes first.
    shared: BTreeMap<(ServerId, ServerId), isize>,
    /// No server is given more replicas than this for the sake of zones.
    ceiling: isize,
    gathers_voters: bool,
}

impl<'a> Spread<'a> {
    pub fn new(layout: &'a Layout, placements: Vec<Placement>) -> Self {
        let serving = layout.roster().filter(|(_, server)| server.standing == Standing::Serving);
        let mean = (REPLICAS * placements.len()).div_ceil(serving.count().max(1));
        let (replicas, shared) = Default::default();
        let (ceiling, gathers_voters) =
            (2 * mean as isize, gathers_voters(layout, placements.len()));
        let mut spread = Self { layout, placements, replicas, shared, ceiling, gathers_voters };
        (0..spread.placements.len()).for_each(|index| spread.count(index, 1));
        spread
    }

    /// Has voters spread over all servers, even if that leaves none to readers.
    pub fn evenly(self) -> Self {
        Self { gathers_voters: false, ..self }
    }

    pub fn into_placements(self) -> Vec<Placement> {
        self.placements
    }

    /// The available servers that have disk and memory to spare, are not `failing`, and are building
    /// fewer replicas than `limit`.
    pub fn with_room(&self, limit: usize, failing: &BTreeSet<ServerId>) -> Vec<ServerId> {
        let mut building = BTreeMap::<ServerId, usize>::new();
        let copying = |it: &Placement| it.moving.filter(|moving| !is_ready_at(it, moving.to));
        for moving in self.placements.iter().filter_map(copying) {
            *building.entry(moving.to).or_default() += 1;
        }
        let available =
            self.layout.roster().filter(|(_, it)| it.is_available() && !it.short_of_space);
        let has_room = |id: &ServerId| building.get(id).is_none_or(|&count| count < limit);
        available.map(|(id, _)| id).filter(|id| has_room(id) && !failing.contains(id)).collect()
    }

    /// Records that a move has begun.
    pub fn begin(&mut self, Step { partition, from, to }: Step, since: Epoch) {
        self.count(partition.index(), -1);
        self.placements[partition.index()].moving = Some(Move { from, to, since });
        self.count(partition.index(), 1);
    }

    /// Makes a move at once, which is safe only while the partition holds no data.
    pub fn make(&mut self, step: Step) {
        self.begin(step, Epoch::default());
        self.placements[step.partition.index()].finish_move();
    }

    /// A move for a partition that lacks a replica, or has one on a server that has been given up as
    /// lost or is being drained.
    ///
    /// A replica does not go to a crowded zone because the servers of a better one are busy copying. It waits for
    /// them. If it still answers, it also waits for those that are silent but not yet given up.
    pub fn restore(&self, targets: &[ServerId], failing: &BTreeSet<ServerId>) -> Option<Step> {
        let server = |id: &ServerId| &self.layout.servers[id];
        self.at_rest().find_map(|(partition, replicas)| {
            let leaving = replicas.iter().filter(|id| server(id).standing != Standing::Serving);
            let from = leaving.max_by_key(|id| server(id).silent_since.is_some()).copied();
            if from.is_none() && replicas.len() >= REPLICAS {
                return None;
            }
            let step = self.replace(partition, from, targets)?;
            let crowding = |step: Step| self.in_zone_of(step.to, replicas, from);
            if crowding(step) == 0 {
                return Some(step);
            }
            let answers = from.is_some_and(|id| server(&id).silent_since.is_none());
            let awaited = self.layout.serving().filter(|(id, it)| {
                let may_return = answers && it.incarnation.0 > 0;
                (it.is_available() || may_return) && !it.short_of_space && !failing.contains(id)
            });
            let best = self.replace(partition, from, &Vec::from_iter(awaited.map(|(id, _)| id)))?;
            (crowding(step) <= crowding(best)).then_some(step)
        })
    }

    /// A move that gives a majority back to a partition whose voters are `gone`.
    pub fn revive(&self, targets: &[ServerId], gone: impl Fn(ServerId) -> bool) -> Option<Step> {
        self.at_rest().find_map(|(partition, replicas)| {
            let placement = &self.placements[partition.index()];
            let has_source = placement.keepers().any(|id| self.layout.is_available(id));
            let from = replicas.iter().copied().filter(|&id| gone(id));
            let from = from.min_by_key(|id| self.layout.servers[id].silent_since);
            let is_lost = !placement.is_durable(|id| !gone(id));
            self.replace(partition, from.filter(|_| is_lost && has_source).map(Some)?, targets)
        })
    }

    /// A move that separates two replicas in one zone, or else one that evens out the load.
    pub fn improve(&self, targets: &[ServerId]) -> Option<Step> {
        self.separate(targets).or_else(|| self.even_out(targets))
    }

    /// The move of a partition's replica to the target that suits it best. A reader of the partition has
    /// nothing to copy, and of those the best is one that votes beside the same servers already, or that
    /// can take the most of what `from` holds.
    pub fn replace(
        &self,
        partition: PartitionId,
        from: Option<ServerId>,
        targets: &[ServerId],
    ) -> Option<Step> {
        let placement = &self.placements[partition.index()];
        let replicas = &placement.replicas;
        // Break ties towards the last server, since the first ones are usually the catalog's members
        // too.
        let targets = targets.iter().rev().copied().filter(|to| !replicas.contains(to));
        let to = targets.min_by_key(|&to| {
            let (load, shared) = (self.load(to), self.shared(to, replicas));
            let leaves = |it: &&Placement| from.is_some_and(|from| it.replicas.contains(&from));
            let could_take =
                || self.placements.iter().filter(leaves).filter(|it| is_ready_at(it, to));
            let as_reader = is_ready_at(placement, to).then(|| (shared, could_take().count()));
            let is_full = load >= self.ceiling && as_reader.is_none();
            (is_full, self.in_zone_of(to, replicas, from), Reverse(as_reader), load, shared)
        })?;
        Some(Step { partition, from, to })
    }

    fn separate(&self, targets: &[ServerId]) -> Option<Step> {
        self.whole().find_map(|(partition, replicas)| {
            let crowding = |server, from| self.in_zone_of(server, replicas, Some(from));
            let crowded = replicas.iter().copied().filter(|&id| crowding(id, id) > 0);
            let from = crowded.max_by_key(|&id| self.load(id))?;
            self.replace(partition, Some(from), targets).filter(|step| {
                crowding(step.to, from) < crowding(from, from)
                    && (self.load(step.to) < self.ceiling
                        || is_ready_at(&self.placements[partition.index()], step.to))
            })
        })
    }

    /// Finds a move from one server to another that has at least two replicas fewer.
    fn even_out(&self, targets: &[ServerId]) -> Option<Step> {
        let mut targets = targets.to_vec();
        // While the emptiest servers are busy copying, one that has its share would only take replicas that
        // it must pass on to them later.
        if self.at_rest().count() < self.placements.len() {
            targets.retain(|&to| self.load(to) < self.ceiling / 2);
        }
        targets.sort_by_key(|&to| self.load(to));
        // If a zone's emptiest server can take nothing, then no other server of that zone can.
        let mut zones = BTreeSet::new();
        targets.retain(|&to| zones.insert(self.layout.zone(to)));
        targets.into_iter().find_map(|to| self.relieve_with(to))
    }

    fn relieve_with(&self, to: ServerId) -> Option<Step> {
        let partitions = self.whole().filter(|(_, replicas)| !replicas.contains(&to));
        let choices = partitions.flat_map(|(partition, replicas)| {
            replicas.iter().map(move |&from| (partition, replicas, from))
        });
        let allowed = choices.filter(|&(_, replicas, from)| {
            let crowding = |server| self.in_zone_of(server, replicas, Some(from));
            self.load(from) >= self.load(to) + 2
                && self.is_overloaded(from)
                && crowding(to) <= crowding(from)
        });
        // First take a replica whose fellows both share a partition with the target already, since that
        // makes no new pair of servers whose loss stops reads. Otherwise take one from the most loaded
        // server, of the partition whose other servers are the most loaded too. Prefer not to move a
        // partition's first replica, because trainers on that host may be taking their seeds from it.
        let (partition, _, from) = allowed.min_by_key(|&(_, replicas, from)| {
            let idlest = replicas.iter().map(|&id| self.load(id)).min();
            let shared = self.shared(to, replicas);
            let adds_pair = replicas.iter().any(|&id| id != from && self.shared(to, &[id]) == 0);
            let adds_pair = adds_pair && self.replicas.len() > SMALL_CLUSTER;
            // Begin with a copyset that no other target has begun to take apart.
            let together =
                replicas.iter().filter(|&&id| id != from).map(|&id| self.shared(from, &[id]));
            let together = together.min().filter(|_| self.replicas.len() > SMALL_CLUSTER);
            (
                adds_pair,
                Reverse(self.load(from)),
                Reverse(together),
                Reverse(idlest),
                from == replicas[0],
                shared,
            )
        })?;
        Some(Step { partition, from: Some(from), to })
    }

    /// The partitions that are not moving, with their replicas.
    fn at_rest(&self) -> impl Iterator<Item = (PartitionId, &[ServerId])> {
        let numbered = (0..).map(PartitionId).zip(&self.placements);
        let at_rest = numbered.filter(|(_, placement)| placement.moving.is_none());
        at_rest.map(|(partition, placement)| (partition, &placement.replicas[..]))
    }

    /// The partitions that are not moving and whose replicas all answer. Only these are moved just
    /// to improve the balance.
    fn whole(&self) -> impl Iterator<Item = (PartitionId, &[ServerId])> {
        let answers = |id: &ServerId| self.layout.is_available(*id);
        self.at_rest().filter(move |(_, replicas)| replicas.iter().all(answers))
    }

    fn load(&self, server: ServerId) -> isize {
        self.replicas.get(&server).copied().unwrap_or(0)
    }

    fn is_overloaded(&self, server: ServerId) -> bool {
        let places = self.layout.servers[&server].places.unwrap_or(0);
        !self.gathers_voters || self.load(server) > places as isize
    }

    fn shared(&self, server: ServerId, peers: &[ServerId]) -> isize {
        peers.iter().filter_map(|&peer| self.shared.get(&pair(server, peer))).sum()
    }

    /// How many of `replicas`, apart from the one that is `leaving`, are in this server's zone.
    fn in_zone_of(
        &self,
        server: ServerId,
        replicas: &[ServerId],
        leaving: Option<ServerId>,
    ) -> usize {
        let staying = replicas.iter().filter(|&&id| Some(id) != leaving);
        staying.filter(|&&id| self.layout.share_a_zone(server, id)).count()
    }

    /// Adds a partition's future replicas to the counts, or subtracts them if `change` is -1.
    fn count(&mut self, partition: usize, change: isize) {
        let replicas: Vec<ServerId> = self.placements[partition].future().collect();
        for (index, &server) in replicas.iter().enumerate() {
            *self.replicas.entry(server).or_default() += change;
            for &peer in &replicas[..index] {
                *self.shared.entry(pair(server, peer)).or_default() += change;
            }
        }
    }
}

fn is_ready_at(placement: &Placement, server: ServerId) -> bool {
    placement.ready_readers().any(|reader| reader == server)
}

/// The same key for two servers in either order.
pub(crate) fn pair(one: ServerId, other: ServerId) -> (ServerId, ServerId) {
    (one.min(other), one.max(other))
}
