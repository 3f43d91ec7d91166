//! The workers that an importer has hired.

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_partition::{Crew, Order};

use super::link::Link;
use super::messages::{Failure, Request, Run};
use crate::Error;
use crate::cluster::{Cluster, Placement};

/// Task `n` of every stage runs on worker `n` modulo their number. But a partition is built where one of its replicas
/// will be, if that keeps the work even, so that one copy of three need not cross the network.
pub(crate) struct Servers<'a> {
    pub(super) cluster: &'a Cluster<'a>,
    pub(super) job: u64,
    pub(super) addresses: Vec<String>,
    pub(super) links: Mutex<Vec<Link>>,
    pub(super) cores: usize,
    pub(super) room_bytes: u64,
    /// See [`Run::targets`].
    pub(super) targets: Mutex<(u64, Vec<Vec<String>>)>,
    /// Which worker builds each of those partitions.
    pub(super) builders: Mutex<Vec<usize>>,
    /// The servers whose workers have failed for good.
    pub(super) unfit: Mutex<Vec<String>>,
}

impl Servers<'_> {
    /// Says where the partitions that are built from now on go.
    pub fn deliver_to(&self, placement: &Placement) {
        let addresses = placement.partitions.iter().map(|it| it.addresses.clone());
        let targets = Vec::from_iter(addresses);
        *self.builders.lock() = builders(&self.addresses, &targets);
        *self.targets.lock() = (placement.graph.0, targets);
    }

    /// Has the workers delete their files, and returns the servers that should not be asked again.
    pub fn dismiss(self) -> Vec<String> {
        self.tell_all(&Request::Leave);
        self.unfit.into_inner()
    }

    /// For requests that only free disk. The server of a worker that fails does that by itself in the end.
    pub(super) fn tell_all(&self, request: &Request) {
        let mut links = self.links.lock();
        let asking = links.iter_mut().map(|link| link.ask(self.cluster, request, |_, _| {}));
        self.cluster.runtime.block_on(join_all(asking));
    }
}

impl Crew for Servers<'_> {
    fn run(
        &self,
        order: &Order,
        tasks: &[u32],
        done: &(dyn Fn(u32, Vec<u8>) + Sync),
    ) -> shoal_partition::Result<()> {
        let (mut links, targets) = (self.links.lock(), &*self.targets.lock());
        let crew = &self.addresses;
        let running = links.iter_mut().enumerate().map(async |(own, link)| {
            let mut left = Vec::from_iter(
                tasks.iter().copied().filter(|&it| self.worker_of(order, it) == own),
            );
            let request = |tasks: &[u32]| {
                let (order, crew, targets) = (order.clone(), crew.clone(), targets.clone());
                Request::Run(Box::new(Run {
                    order,
                    tasks: tasks.to_vec(),
                    job: self.job,
                    crew,
                    own,
                    targets,
                }))
            };
            let failure = link.insist(self.cluster, &mut left, request, done).await.err()?;
            if let Failure::Unfit(_) = failure {
                self.unfit.lock().push(link.address.clone());
            }
            Some((left.first().copied(), &crew[own], failure))
        });
        let failures = self.cluster.runtime.block_on(join_all(running)).into_iter().flatten();
        // A worker that has failed makes others lose its files, so it is the cause.
        let first = failures
            .min_by_key(|(task, _, failure)| (!matches!(failure, Failure::Unfit(_)), *task));
        let Some((_, address, failure)) = first else { return Ok(()) };
        let other = |error: Error| shoal_partition::Error::Crew(Box::new(error));
        Err(match failure {
            Failure::Unfit(why) => {
                shoal_partition::Error::Lost(format!("the worker at {address} failed: {why}"))
            }
            Failure::Lost(why) => shoal_partition::Error::Lost(why),
            Failure::Unavailable(why) => other(Error::Unavailable(why)),
            Failure::Refused(why) => other(Error::Refused(why)),
            Failure::Full(why) => other(Error::Full(why)),
        })
    }

    fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn worker_of(&self, order: &Order, task: u32) -> usize {
        let builder = self.builders.lock().get(task as usize).copied().filter(|_| order.builds());
        builder.unwrap_or(task as usize % self.addresses.len())
    }
}

/// Deals partitions evenly among the `crew`, as many as possible to one of their own `targets`.
fn builders(crew: &[String], targets: &[Vec<String>]) -> Vec<usize> {
    let own =
        |of: &Vec<String>| Vec::from_iter((0..crew.len()).filter(|&it| of.contains(&crew[it])));
    let mut deal = Deal {
        choices: targets.iter().map(own).collect(),
        most: targets.len().div_ceil(crew.len()),
        hands: vec![Vec::new(); crew.len()],
    };
    let mut left = Vec::from_iter(0..targets.len());
    left.retain(|&partition| !deal.place(partition, &mut vec![false; crew.len()]));
    for partition in left {
        deal.hands
            .iter_mut()
            .min_by_key(|it| it.len())
            .into_iter()
            .for_each(|it| it.push(partition));
    }
    let mut builders = vec![0; targets.len()];
    for (worker, hand) in deal.hands.iter().enumerate() {
        hand.iter().for_each(|&partition| builders[partition] = worker);
    }
    builders
}

/// A matching of partitions to workers.
struct Deal {
    /// The workers that each partition may go to.
    choices: Vec<Vec<usize>>,
    most: usize,
    hands: Vec<Vec<usize>>,
}

impl Deal {
    /// Gives a partition to a worker that has not been `tried`, and moves others to make room if need be.
    fn place(&mut self, partition: usize, tried: &mut [bool]) -> bool {
        let mut choices = self.choices[partition].clone();
        choices.sort_by_key(|&worker| self.hands[worker].len());
        for worker in choices {
            if std::mem::replace(&mut tried[worker], true) {
                continue;
            } else if self.hands[worker].len() < self.most {
                self.hands[worker].push(partition);
                return true;
            } else if let Some(at) =
                (0..self.most).find(|&at| self.place(self.hands[worker][at], tried))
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

    #[test]
    fn partitions_are_built_evenly_and_beside_a_replica() {
        let deal = |crew: &str, targets: &[&str]| {
            let names = |all: &str| Vec::from_iter(all.chars().map(String::from));
            builders(&names(crew), &Vec::from_iter(targets.iter().map(|it| names(it))))
        };
        assert_eq!(deal("abc", &["abc", "ab", "a"]), [2, 1, 0]);
        assert_eq!(deal("abc", &["bx", "bx", "xy"]), [1, 0, 2]);
        assert_eq!(deal("ab", &["ab"; 4]), [0, 1, 0, 1]);
    }
}
