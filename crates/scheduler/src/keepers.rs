//! Says which replica is asked for a partition's old rows, when those do not all fit in memory.
//!
//! If reads were spread over a partition's replicas, each would keep the same rows in memory. So all clients ask
//! one replica, the partition's *keeper*, and a server gives its memory to the replicas that are being read. The
//! cluster then holds three times as many different rows. Any other replica answers if the keeper does not.

use std::collections::{BTreeMap, VecDeque};

use shoal_protocol::ServerId;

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
            for (&other, &next) in own.iter().flat_map(|it| placement[*it].iter().map(move |next| (it, next))) {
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
