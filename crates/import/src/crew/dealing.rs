//! Chooses the worker that builds each partition.
//!
//! A partition is built where one of its replicas will be, so that one copy of three need not cross the network.
//! But the import ends with its slowest builder. So a worker that has been slow so far gets fewer partitions, or none.

/// What each further partition adds to a worker's time, as a fraction of the first. One leaves some cores idle.
const FURTHER: f64 = 0.6;

/// Deals partitions among the `crew`, as many as possible to one of their own `targets`. `paces` has the time that each
/// worker has needed for the same work.
pub(super) fn builders(crew: &[String], paces: &[f64], targets: &[Vec<String>]) -> Vec<usize> {
    let own =
        |of: &Vec<String>| Vec::from_iter((0..crew.len()).filter(|&it| of.contains(&crew[it])));
    let mut deal = Deal {
        choices: targets.iter().map(own).collect(),
        most: limits(paces, targets.len()),
        hands: vec![Vec::new(); crew.len()],
    };
    let mut left = Vec::from_iter(0..targets.len());
    left.retain(|&partition| !deal.place(partition, &mut vec![false; crew.len()]));
    for partition in left {
        let with_room = (0..crew.len()).filter(|&it| deal.hands[it].len() < deal.most[it]);
        let worker = with_room.min_by_key(|&it| deal.hands[it].len()).expect("the limits add up");
        deal.hands[worker].push(partition);
    }
    let mut builders = vec![0; targets.len()];
    for (worker, hand) in deal.hands.iter().enumerate() {
        hand.iter().for_each(|&partition| builders[partition] = worker);
    }
    builders
}

/// The most partitions that each worker can build within the least time in which all get built.
fn limits(paces: &[f64], partitions: usize) -> Vec<usize> {
    let mut sorted = paces.to_vec();
    sorted.sort_by(f64::total_cmp);
    // Nobody counts as faster than the median, so that chance moves nothing.
    let usual = sorted[(sorted.len() - 1) / 2].max(f64::MIN_POSITIVE);
    let end = |worker: usize, earlier: usize| {
        paces[worker].max(usual) / usual * (1.0 + FURTHER * earlier as f64)
    };
    let (mut limits, mut last_end) = (vec![0; paces.len()], 0.0);
    for dealt in 0.. {
        let ends =
            limits.iter().enumerate().map(|(worker, &earlier)| (end(worker, earlier), worker));
        match ends.min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((end, worker)) if dealt < partitions || end <= last_end => {
                (limits[worker], last_end) = (limits[worker] + 1, end);
            }
            _ => break,
        }
    }
    limits
}

/// A matching of partitions to workers.
struct Deal {
    /// The workers that each partition may go to.
    choices: Vec<Vec<usize>>,
    /// For each worker, the most partitions that it may have, and those that it has.
    most: Vec<usize>,
    hands: Vec<Vec<usize>>,
}

impl Deal {
    /// Gives a partition to a worker that has not been `tried`, and moves others to make room if need be.
    fn place(&mut self, partition: usize, tried: &mut [bool]) -> bool {
        let mut choices = self.choices[partition].clone();
        choices.sort_by_key(|&worker| self.hands[worker].len());
        for worker in choices {
            let most = self.most[worker];
            if std::mem::replace(&mut tried[worker], true) {
                continue;
            } else if self.hands[worker].len() < most {
                self.hands[worker].push(partition);
                return true;
            } else if let Some(at) = (0..most).find(|&at| self.place(self.hands[worker][at], tried))
            {
                self.hands[worker][at] = partition;
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deal(crew: &str, paces: &[f64], targets: &[&str]) -> Vec<usize> {
        let names = |all: &str| Vec::from_iter(all.chars().map(String::from));
        builders(&names(crew), paces, &Vec::from_iter(targets.iter().map(|it| names(it))))
    }

    #[test]
    fn partitions_are_built_evenly_and_beside_a_replica() {
        assert_eq!(deal("abc", &[0.0; 3], &["abc", "ab", "a"]), [2, 1, 0]);
        assert_eq!(deal("abc", &[0.0; 3], &["bx", "bx", "xy"]), [1, 0, 2]);
        assert_eq!(deal("ab", &[0.0; 2], &["ab"; 4]), [0, 1, 0, 1]);
    }

    #[test]
    fn a_slow_worker_builds_less() {
        let counts = |paces: [f64; 4], partitions| {
            let builders = deal("abcd", &paces, &vec!["abcd"; partitions]);
            [0, 1, 2, 3].map(|worker| builders.iter().filter(|&&it| it == worker).count())
        };
        assert_eq!(counts([5.0, 10.0, 11.0, 15.0], 4), [1; 4]);
        assert_eq!(counts([10.0, 10.0, 10.0, 18.0], 4), [2, 1, 1, 0]);
        assert_eq!(counts([10.0, 10.0, 10.0, 20.0], 28), [8, 8, 8, 4]);
    }
}
