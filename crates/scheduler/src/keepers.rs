//! Says which replica is asked for a partition's old rows and lists, when those do not all fit in memory.
//!
//! If reads were spread over a partition's replicas, each would keep the same rows in memory. So all clients ask
//! one replica, the partition's *keeper*, and a server gives its memory to the replicas that are being read. The
//! cluster then holds three times as many different rows. Any other replica answers if the keeper does not.

use std::collections::{BTreeMap, VecDeque};

use shoal_protocol::{ClusterMap, ServerId};

use crate::health::Health;
use crate::plan::{Candidate, Piece};

/// Leaves one candidate for each piece whose partition has old rows on disk: its keeper, or else its *deputy*. So one
/// replica takes over from a keeper that is down, and not both.
pub fn narrow_to_keepers(pieces: &mut [Piece], map: &ClusterMap, health: &Health) {
    let (mut all_keepers, mut all_deputies) = (None, None);
    for Piece { partition, candidates, .. } in pieces {
        let replicas = map.replicas(*partition);
        if !replicas.iter().any(|&server| health.has_old_rows_on_disk(server)) {
            continue;
        }
        let keepers = all_keepers.get_or_insert_with(|| keepers(&map.placement));
        let deputy = std::iter::once_with(|| {
            all_deputies.get_or_insert_with(|| deputies(&map.placement, keepers))[partition.index()]
        });
        let in_turn = [keepers[partition.index()]].into_iter().chain(deputy).flatten();
        let is_usable = |it: &&Candidate| !it.opinion.avoided;
        let mut usable = in_turn
            .chain(replicas.iter().copied())
            .filter_map(|it| candidates.iter().filter(is_usable).find(|one| one.server == it));
        if let Some(&chosen) = usable.next() {
            *candidates = vec![chosen];
        }
    }
}

/// The deputy of each partition that has several replicas. Those of one keeper's partitions are spread over as many
/// peers as can be, so each needs little more memory when that is lost. No other partition changes hands.
fn deputies(placement: &[Vec<ServerId>], keepers: &[Option<ServerId>]) -> Vec<Option<ServerId>> {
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
fn keepers(placement: &[Vec<ServerId>]) -> Vec<Option<ServerId>> {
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
    fn a_piece_goes_to_its_keeper_only_if_old_rows_are_on_disk_and_the_keeper_can_take_it() {
        let servers = [0, 1, 2].map(ServerId);
        let map = ClusterMap { placement: vec![servers.into(); 3], ..Default::default() };
        let mut health = Health::default();
        let chosen = |health: &Health, among: &[ServerId]| {
            let opinion = |server| health.opinion(server, std::time::Instant::now());
            let candidate = |&server| Candidate { server, opinion: opinion(server), heard: false };
            let mut pieces = [0, 1, 2].map(shoal_types::PartitionId).map(|partition| Piece {
                partition,
                cost: 1,
                candidates: among.iter().map(candidate).collect(),
            });
            narrow_to_keepers(&mut pieces, &map, health);
            pieces.map(|piece| Vec::from_iter(piece.candidates.iter().map(|it| it.server.0)))
        };
        assert_eq!(chosen(&health, &servers), [[0, 1, 2]; 3]);
        health.note_old_rows(servers[2], true);
        assert_eq!(chosen(&health, &servers), [[0], [1], [2]]);
        assert_eq!(chosen(&health, &servers[1..]), [[1], [1], [2]]);
    }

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
