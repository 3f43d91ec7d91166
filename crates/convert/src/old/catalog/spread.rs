//! Chooses the next replica to move, so that replicas end up evenly spread over servers and *zones*. A
//! zone is a group of machines that may fail together, such as a rack.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::old::catalog::placement::REPLICAS;
use crate::old::catalog::{Layout, Move, Placement, Standing};

/// One move of a replica.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub partition: PartitionId,
    /// The replica that is replaced, unless the partition has too few.
    pub from: Option<ServerId>,
    pub to: ServerId,
}

/// Placements, and the load that they put on each server once every move has finished.
pub struct Spread<'a> {
    layout: &'a Layout,
    placements: Vec<Placement>,
    replicas: BTreeMap<ServerId, isize>,
    /// How many partitions each two servers share. The smaller id comes first.
    shared: BTreeMap<(ServerId, ServerId), isize>,
    /// No server is given more replicas than this for the sake of zones.
    ceiling: isize,
}

impl<'a> Spread<'a> {
    pub fn new(layout: &'a Layout, placements: Vec<Placement>) -> Self {
        let serving = layout.roster().filter(|(_, server)| server.standing == Standing::Serving);
        let mean = (REPLICAS * placements.len()).div_ceil(serving.count().max(1));
        let (replicas, shared) = Default::default();
        let mut spread = Self { layout, placements, replicas, shared, ceiling: 2 * mean as isize };
        (0..spread.placements.len()).for_each(|index| spread.count(index, 1));
        spread
    }

    pub fn into_placements(self) -> Vec<Placement> {
        self.placements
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

    /// A move that separates two replicas in one zone, or else one that evens out the load.
    pub fn improve(&self, targets: &[ServerId]) -> Option<Step> {
        self.separate(targets).or_else(|| self.even_out(targets))
    }

    /// The move of a partition's replica to the target that suits it best.
    pub fn replace(
        &self,
        partition: PartitionId,
        from: Option<ServerId>,
        targets: &[ServerId],
    ) -> Option<Step> {
        let replicas = &self.placements[partition.index()].replicas;
        // Break ties towards the last server, since the first ones are usually the catalog's members
        // too.
        let targets = targets.iter().rev().copied().filter(|to| !replicas.contains(to));
        let to = targets.min_by_key(|&to| {
            let (is_full, load) = (self.load(to) >= self.ceiling, self.load(to));
            (is_full, self.in_zone_of(to, replicas, from), load, self.shared(to, replicas))
        })?;
        Some(Step { partition, from, to })
    }

    fn separate(&self, targets: &[ServerId]) -> Option<Step> {
        self.whole().find_map(|(partition, replicas)| {
            let crowding = |server, from| self.in_zone_of(server, replicas, Some(from));
            let crowded = replicas.iter().copied().filter(|&id| crowding(id, id) > 0);
            let from = crowded.max_by_key(|&id| self.load(id))?;
            self.replace(partition, Some(from), targets).filter(|step| {
                crowding(step.to, from) < crowding(from, from) && self.load(step.to) < self.ceiling
            })
        })
    }

    /// Finds a move from one server to another that has at least two replicas fewer.
    fn even_out(&self, targets: &[ServerId]) -> Option<Step> {
        let mut targets = targets.to_vec();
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
            self.load(from) >= self.load(to) + 2 && crowding(to) <= crowding(from)
        });
        // Take a replica from the most loaded server, of the partition whose other servers are the most
        // loaded too. Prefer not to move a partition's first replica, because trainers on that host may
        // be taking their seeds from it.
        let (partition, _, from) = allowed.min_by_key(|&(_, replicas, from)| {
            let idlest = replicas.iter().map(|&id| self.load(id)).min();
            let shared = self.shared(to, replicas);
            (Reverse(self.load(from)), Reverse(idlest), from == replicas[0], shared)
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

/// The same key for two servers in either order.
pub fn pair(one: ServerId, other: ServerId) -> (ServerId, ServerId) {
    (one.min(other), one.max(other))
}
