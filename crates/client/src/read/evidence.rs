//! What the servers have told one request: which epoch to read, who holds it, and how fresh it is.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::reads::Report;
use shoal_protocol::{ClusterMap, ServerId, majority};
use shoal_types::{Epoch, PartitionId};

use crate::Lag;

/// A server this much staler than another is left out of the choice of an epoch.
const STRAGGLING: Duration = Duration::from_millis(500);

/// Only answers to calls that this request sent count, which is what "while it ran" means in
/// promise 5.
#[derive(Default)]
pub struct Evidence {
    partitions: Vec<Heard>,
    /// The newest epoch that each answer offered.
    offers: Vec<Offer>,
    /// The greatest floor that each server has given.
    floors: HashMap<ServerId, Epoch>,
    /// Of the epoch being read.
    pub lag: Lag,
}

#[derive(Clone, Default)]
struct Heard {
    touched: bool,
    /// The newest epoch that each server has said that it holds.
    holders: Vec<(ServerId, Epoch)>,
}

struct Offer {
    server: ServerId,
    epoch: Epoch,
    lag: Lag,
}

impl Evidence {
    pub fn reset(&mut self, partitions: usize) {
        self.partitions.resize_with(partitions, Heard::default);
        for heard in &mut self.partitions {
            heard.touched = false;
            heard.holders.clear();
        }
        self.offers.clear();
        self.floors.clear();
        self.lag = Lag::default();
    }

    pub fn touch(&mut self, partition: PartitionId) {
        self.partitions[partition.index()].touched = true;
    }

    /// Takes the report that ended a call sent at `asked`.
    pub fn note(&mut self, asked: Instant, report: &Report) {
        let floor = self.floors.entry(report.server).or_default();
        *floor = report.floor.max(*floor);
        for &(partition, epoch) in &report.held {
            if let Some(heard) = self.partitions.get_mut(partition.index()) {
                heard.holders.retain(|holder| holder.0 != report.server);
                heard.holders.push((report.server, epoch));
            }
        }
        if let Some(epoch) = report.newest {
            let lag = Lag::reported(asked, report.newest_lag);
            self.offers.push(Offer { server: report.server, epoch, lag });
        }
        let lag = Lag::reported(asked, report.lag);
        if lag.now() < self.lag.now() {
            self.lag = lag;
        }
    }

    /// The newest epoch that `server` has said its replica of `partition` holds.
    pub fn held(&self, partition: PartitionId, server: ServerId) -> Option<Epoch> {
        let holders = &self.partitions[partition.index()].holders;
        holders.iter().find(|holder| holder.0 == server).map(|holder| holder.1)
    }

    /// How many more of a partition's replicas must say that they hold `epoch`.
    pub fn witnesses_missing(
        &self,
        map: &ClusterMap,
        partition: PartitionId,
        epoch: Epoch,
    ) -> usize {
        self.missing_among(map, partition, epoch, |_| true)
    }

    /// The epoch that must be read in place of `epoch`, if a majority for that one needs a server
    /// that has returned since. Such a server may have brought writes that the others still lack.
    pub fn floor_above(&self, map: &ClusterMap, epoch: Epoch) -> Option<Epoch> {
        let floor = self.floors.values().copied().max().filter(|&floor| floor > epoch)?;
        let mut partitions = (0..self.partitions.len() as u32).map(PartitionId);
        partitions.any(|at| self.steady_witnesses_missing(map, at, epoch) > 0).then_some(floor)
    }

    /// As [`Evidence::witnesses_missing`], without the servers that have returned since `epoch`.
    pub fn steady_witnesses_missing(
        &self,
        map: &ClusterMap,
        partition: PartitionId,
        epoch: Epoch,
    ) -> usize {
        self.missing_among(map, partition, epoch, |server| self.floors[&server] <= epoch)
    }

    /// What a majority lacks, if only the holders of `epoch` that `counts` accepts are witnesses.
    fn missing_among(
        &self,
        map: &ClusterMap,
        partition: PartitionId,
        epoch: Epoch,
        counts: impl Fn(ServerId) -> bool,
    ) -> usize {
        if !self.partitions[partition.index()].touched {
            return 0;
        }
        let replicas = map.replicas(partition);
        let holding =
            replicas.iter().filter(|&&server| self.held(partition, server) >= Some(epoch));
        majority(replicas.len()).saturating_sub(holding.filter(|&&server| counts(server)).count())
    }

    /// Whether every server that has answered might be a straggler.
    pub fn all_stale(&self) -> bool {
        self.least_lag() > 2 * STRAGGLING
    }

    /// The newest epoch that all who answered hold, so that nobody is waited for. Those far behind
    /// the rest are passed to `straggling`, and left out.
    pub fn widely_held(&self, mut straggling: impl FnMut(ServerId)) -> Option<Epoch> {
        let limit = self.least_lag().saturating_add(STRAGGLING);
        let newest = self.offers.iter().map(|offer| offer.epoch).max();
        let keeping_up = self.offers.iter().filter(|offer| {
            let keeps_up = offer.lag.now() <= limit || Some(offer.epoch) == newest;
            if !keeps_up {
                straggling(offer.server);
            }
            keeps_up
        });
        keeping_up.map(|offer| offer.epoch).min()
    }

    /// Starts on another epoch. What is known of an earlier one's lag holds for a later one too.
    pub fn choose(&mut self, epoch: Epoch) {
        let earlier = self.offers.iter().filter(|offer| offer.epoch <= epoch);
        self.lag = earlier.map(|offer| offer.lag).min_by_key(|lag| lag.now()).unwrap_or_default();
    }

    fn least_lag(&self) -> Duration {
        self.offers.iter().map(|offer| offer.lag.now()).min().unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_has_returned_moves_the_epoch_only_if_its_word_is_needed() {
        let map =
            ClusterMap { placement: vec![[0, 1, 2].map(ServerId).into()], ..Default::default() };
        let report = |server, held, floor| Report {
            server: ServerId(server),
            held: vec![(PartitionId(0), Epoch(held))],
            floor: Epoch(floor),
            ..Report::default()
        };
        let mut evidence = Evidence::default();
        evidence.reset(1);
        evidence.touch(PartitionId(0));
        evidence.note(Instant::now(), &report(0, 5, 1));
        evidence.note(Instant::now(), &report(1, 9, 9));
        assert_eq!(evidence.floor_above(&map, Epoch(5)), Some(Epoch(9)));
        evidence.note(Instant::now(), &report(2, 4, 1));
        assert_eq!(evidence.floor_above(&map, Epoch(5)), Some(Epoch(9)));
        evidence.note(Instant::now(), &report(2, 5, 1));
        assert_eq!(evidence.floor_above(&map, Epoch(5)), None);
    }
}
