//! The workers that an importer has hired.

use std::time::Instant;

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_partition::{Crew, Order};

use super::dealing::builders;
use super::link::Link;
use super::messages::{Failure, Request, Run};
use crate::Error;
use crate::cluster::{Cluster, Placement};

/// Task `n` of every stage runs on worker `n` modulo their number, unless it [builds](super::dealing) a partition.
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
    /// The seconds that each worker has needed for an even share of the stages so far.
    pub(super) paces: Mutex<Vec<f64>>,
    /// The servers whose workers have failed for good.
    pub(super) unfit: Mutex<Vec<String>>,
}

impl Servers<'_> {
    /// Says where the partitions that are built from now on go.
    pub fn deliver_to(&self, placement: &Placement) {
        let addresses = placement.partitions.iter().map(|it| it.addresses.clone());
        let targets = Vec::from_iter(addresses);
        *self.builders.lock() = builders(&self.addresses, &self.paces.lock(), &targets);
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
            let (start, share) =
                (Instant::now(), (left.len() * crew.len()) as f64 / tasks.len() as f64);
            let outcome = link.insist(self.cluster, &mut left, request, done).await;
            if tasks.len() >= crew.len() && !order.builds() && share > 0.0 {
                self.paces.lock()[own] += start.elapsed().as_secs_f64() / share;
            }
            let failure = outcome.err()?;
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
