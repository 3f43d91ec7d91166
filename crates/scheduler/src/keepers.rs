//! Says which replica is asked for a partition's old rows and lists, when those do not all fit in memory.
//!
//! If reads were spread over a partition's replicas, each would keep the same rows in memory. So all clients ask
//! one replica, the partition's *keeper*, and a server gives its memory to the replicas that are being read. The
//! cluster then holds three times as many different rows. Any other replica answers if the keeper does not.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

/// What a client knows of who should be asked for each partition's old data.
#[derive(Default)]
pub(crate) struct Duties {
    /// The placement for which the keepers and the deputies were worked out.
    placement: Vec<Vec<ServerId>>,
    keepers: Vec<Option<ServerId>>,
    deputies: Vec<Option<ServerId>>,
    /// The replicas that have said that they stand in for a keeper which has yet to load the data.
    stand_ins: BTreeSet<(PartitionId, ServerId)>,
}

impl Duties {
    pub fn follow(&mut self, placement: &[Vec<ServerId>]) {
        if self.placement != placement {
            (self.placement, self.keepers) = (placement.into(), keepers(placement));
            self.deputies = deputies(placement, &self.keepers);
        }
    }

    /// Records for which partitions a server now stands in.
    pub fn note(&mut self, server: ServerId, stands_in: &[PartitionId]) {
        self.stand_ins.retain(|it| it.1 != server);
        self.stand_ins.extend(stands_in.iter().map(|&it| (it, server)));
    }

    pub fn in_turn(&self, at: PartitionId) -> impl Iterator<Item = ServerId> {
        let (keeper, deputy) = (self.keepers[at.index()], self.deputies[at.index()]);
        // Two replicas may say so, if clients have turned to the third for a moment.
        let all = deputy.into_iter().chain(self.placement[at.index()].iter().copied());
        all.filter(move |&it| self.stand_ins.contains(&(at, it))).chain(keeper).chain(deputy)
    }
}

/// The deputy of each partition that has several replicas. Those of one keeper's partitions are spread over as many
/// peers as can be, so each needs little more memory when that is lost. No other partition changes hands.
pub fn deputies(
    placement: &[Vec<ServerId>],
    keepers: &[Option<ServerId>],
) -> Vec<Option<ServerId>> {
    let mut duties = BTreeMap::<_, Vec<usize>>::new();
    keepers.iter().enumerate().for_each(|(at, keeper)| duties.entry(keeper).or_default().push(at));
    let mut deputies = vec![None; placement.len()];
    for (&keeper, duty) in duties {
        let peers = |&at: &usize| {
            let (all, is_keeper) = (&placement[at], |it: &&ServerId| Some(**it) == keeper);
            let from_keeper = all.iter().cycle().skip_while(|it| !is_keeper(it)).take(all.len());
            Vec::from_iter(from_keeper.skip(1).copied())
        };
        let chosen = self::keepers(&Vec::from_iter(duty.iter().map(peers)));
        duty.into_iter().zip(chosen).for_each(|(at, deputy)| deputies[at] = deputy);
    }
    deputies
}

/// The keeper of each partition that has replicas. It depends only on the placement, and no server keeps more
/// partitions than it must.
pub fn keepers(placement: &[Vec<ServerId>]) -> Vec<Option<ServerId>> {
    let (mut keepers, mut kept) = (vec![None; placement.len()], BTreeMap::<_, Vec<usize>>::new());
    for (partition, replicas) in placement.iter().enumerate() {
        // For each server that could take one more, the partition that it would take. That may be the new one, or
        // one whose keeper takes another in its place.
        let mut takes = BTreeMap::from_iter(replicas.iter().map(|&server| (server, partition)));
        let (mut queue, mut best) = (VecDeque::from(replicas.clone()), None);
        while let Some(server) = queue.pop_front() {
            let own = kept.get(&server).map_or(&[][..], Vec::as_slice);
            if best.is_none_or(|(count, _)| own.len() < count) {
                best = Some((own.len(), server));
            }
            if own.is_empty() {
                break;
            }
            for (&other, &next) in
                own.iter().flat_map(|it| placement[*it].iter().map(move |next| (it, next)))
            {
                takes.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    other
                });
            }
        }
        let mut taker = best.map(|(_, server)| server);
        while let Some(server) = taker {
            let taken = takes[&server];
            kept.entry(server).or_default().push(taken);
            taker = keepers[taken].replace(server);
            taker.inspect(|&last| kept.entry(last).or_default().retain(|&it| it != taken));
        }
    }
    keepers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_keepers_partitions_are_divided_among_its_peers() {
        let on_ring =
            |servers: u32, at| Vec::from([0, 1, 2].map(|it| ServerId((at + it) % servers)));
        for (servers, each, most) in [(3, 2, 1), (3, 8, 4), (8, 4, 2), (64, 6, 3)] {
            let placement = Vec::from_iter((0..servers * each).map(|at| on_ring(servers, at)));
            let keepers = keepers(&placement);
            let mut taken = BTreeMap::<_, u32>::new();
            for (at, deputy) in deputies(&placement, &keepers).into_iter().enumerate() {
                assert!(deputy != keepers[at] && placement[at].contains(&deputy.unwrap()));
                *taken.entry((keepers[at], deputy)).or_default() += 1;
            }
            assert!(taken.values().all(|&count| count <= most), "{taken:?}");
        }
    }

    #[test]
    fn servers_that_hold_equally_many_replicas_keep_equally_many() {
        for (servers, each) in [(3, 1), (64, 1), (64, 3), (7, 20)] {
            let mut random = fastrand::Rng::with_seed(servers.into());
            let mut shuffled = || {
                let mut all = Vec::from_iter((0..servers * each).map(|at| ServerId(at % servers)));
                random.shuffle(&mut all);
                all
            };
            let [a, b, c] = [shuffled(), shuffled(), shuffled()];
            let placement = Vec::from_iter((0..a.len()).map(|at| {
                let mut replicas = vec![a[at], b[at], c[at]];
                replicas.sort_unstable();
                replicas.dedup();
                replicas
            }));
            let chosen = Vec::from_iter(keepers(&placement).into_iter().flatten());
            assert!(chosen.iter().zip(&placement).all(|(keeper, all)| all.contains(keeper)));
            let count = |server| chosen.iter().filter(|it| it.0 == server).count();
            assert!((0..servers).all(|server| count(server) == each as usize), "{chosen:?}");
        }
    }
}
