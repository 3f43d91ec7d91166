//! Gives each worker its tasks at the start of a stage.
//!
//! A task goes where its files are, and a partition is built where one of its replicas will be, so that one copy of three
//! need not cross the network. But a stage ends with its slowest worker. So one that has been slow gets less, or nothing.

use shoal_partition::Chore;

use super::paces::Load;

/// A task is moved only if it would then end this many times sooner, since its files must follow it.
pub(super) const MOVING: f64 = 1.25;
/// What each further partition adds to a worker's time, as a fraction of the first. One leaves some cores idle.
const FURTHER: f64 = 0.6;

/// The most of a stage's `tasks` that a worker takes on while the others can work. Their files fill its disk, of which the
/// import plans with two thirds.
pub(super) fn most_tasks(tasks: usize, workers: usize) -> usize {
    (3 * tasks).div_ceil(2 * workers)
}

/// Returns the worker of each chore, given each worker's [pace](super::paces::Paces::all) and `cores`.
pub(super) fn workers(chores: &[Chore], paces: &[f64], cores: &[usize]) -> Vec<usize> {
    let crew = 0..paces.len();
    let mut hands = vec![Vec::new(); crew.len()];
    for (at, chore) in chores.iter().enumerate() {
        hands[chore.home.unwrap_or(chore.number as usize % crew.len())].push(at);
    }
    let load =
        |hand: &[usize]| hand.iter().fold(Load::default(), |sum, &at| sum.with(chores[at].cost));
    let end = |worker: usize, load: Load| load.time(cores[worker]) * paces[worker];
    let mut loads = Vec::from_iter(hands.iter().map(|it| load(it)));
    let mut givers = Vec::from_iter(crew.clone().filter(|&it| !hands[it].is_empty()));
    givers.sort_by(|&a, &b| end(b, loads[b]).total_cmp(&end(a, loads[a])));
    let (most, mut last_end) = (most_tasks(chores.len(), crew.len()), 0.0);
    // This begins with the worker that would be last. No move can help a worker that ends before one which keeps its tasks.
    for giver in givers {
        hands[giver].sort_by(|&a, &b| chores[b].cost.total_cmp(&chores[a].cost));
        while let Some(&at) = hands[giver].last().filter(|_| end(giver, loads[giver]) > last_end) {
            let takers = crew.clone().filter(|&it| it != giver && hands[it].len() < most);
            let ends = takers.map(|it| (end(it, loads[it].with(chores[at].cost)), it));
            let best = ends.min_by(|a, b| a.0.total_cmp(&b.0));
            let Some((_, taker)) = best.filter(|it| it.0 * MOVING < end(giver, loads[giver]))
            else {
                break;
            };
            hands[giver].pop();
            hands[taker].push(at);
            (loads[giver], loads[taker]) = (load(&hands[giver]), load(&hands[taker]));
        }
        if !hands[giver].is_empty() {
            last_end = end(giver, loads[giver]).max(last_end);
        }
    }
    let mut workers = vec![0; chores.len()];
    for (worker, hand) in hands.iter().enumerate() {
        hand.iter().for_each(|&at| workers[at] = worker);
    }
    workers
}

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
    fn tasks_leave_a_slow_worker_and_one_that_has_a_hub_and_no_other() {
        let counts = |hub: f64, paces: [f64; 8]| {
            let cost = |number| if number == 0 { hub } else { 1.0 };
            let chore = |number| Chore { number, cost: cost(number), home: None };
            let workers = workers(&Vec::from_iter((0..32).map(chore)), &paces, &[4; 8]);
            std::array::from_fn::<_, 8, _>(|own| workers.iter().filter(|&&it| it == own).count())
        };
        assert_eq!(counts(1.0, [1.0, 1.1, 1.0, 1.5, 1.0, 1.0, 1.2, 1.0]), [4; 8]);
        assert_eq!(counts(1.0, [1.0, 1.0, 4.0, 1.0, 1.0, 1.0, 1.0, 1.0]), [5, 5, 0, 5, 5, 4, 4, 4]);
        assert_eq!(counts(10.0, [1.0; 8]), [1, 5, 5, 5, 4, 4, 4, 4]);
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
