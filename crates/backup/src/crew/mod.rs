//! Gives each server its share of a backup or a restore.
//!
//! A server that has been told where backups are kept starts a *worker*, as it does for an import. The command hands
//! the workers [`Task`]s, each of which concerns only some partitions and can be done again by anyone. So whatever a
//! worker fails to do goes to another, and at last to the command itself. Without workers the command does it all.

mod link;
mod tasks;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use shoal_wire::Wire;

use self::link::Link;
pub use self::tasks::{Source, Task};
pub use self::worker::work;
use crate::cluster::Cluster;
use crate::store::Store;

/// A backup writes an object here for a moment, by which workers prove that they see the same store.
const PROBES: &str = "probes";
const HIRING: Duration = Duration::from_secs(5);
/// A task goes to this many workers before the command does it.
const ATTEMPTS: usize = 2;

pub struct Crew<'a> {
    cluster: Arc<Cluster>,
    store: Store,
    /// How many large tasks a worker does at once.
    jobs: usize,
    warn: &'a (dyn Fn(anyhow::Error) + Sync),
    /// By the address of their server.
    links: Mutex<BTreeMap<String, Arc<Link>>>,
}

impl<'a> Crew<'a> {
    pub fn new(
        cluster: Arc<Cluster>,
        store: Store,
        jobs: usize,
        warn: &'a (dyn Fn(anyhow::Error) + Sync),
    ) -> Self {
        Self { cluster, store, jobs, warn, links: Mutex::default() }
    }

    /// Starts a worker on each of these servers that has none, if it will. Each must be able to read the object
    /// `known`, or else one that is written for the purpose.
    pub async fn hire(&self, mut addresses: Vec<String>, known: Option<&str>) -> Result<()> {
        addresses.retain(|it| self.among(std::slice::from_ref(it)).is_none());
        let open =
            |address| tokio::time::timeout(HIRING, Link::open(&self.cluster, address, self.jobs));
        // A server that is down, or has no place for backups, is simply left out.
        let links = join_all(addresses.into_iter().map(open)).await;
        let links = Vec::from_iter(links.into_iter().flatten().flatten());
        if links.is_empty() {
            return Ok(());
        }
        let probe =
            known.map_or_else(|| format!("{PROBES}/{:016x}", rand::random::<u64>()), String::from);
        if known.is_none() {
            self.store.put_message(&probe, ()).await?;
        }
        let greet = async |link: Arc<Link>| {
            let greeting = &Task::Greet {
                address: link.address.clone(),
                location: self.store.location().into(),
                probe: probe.clone(),
                patience: self.store.patience(),
            };
            let greeted = tokio::time::timeout(HIRING, link.run::<()>(greeting)).await;
            match greeted.context("it cannot reach the store").flatten() {
                Ok(_) => drop(self.links.lock().insert(link.address.clone(), link)),
                Err(why) => (self.warn)(why.context(format!("{} takes no share", link.address))),
            }
        };
        join_all(links.into_iter().map(greet)).await;
        if known.is_none() { self.store.delete(&probe).await } else { Ok(()) }
    }

    /// Ends all workers, and so their tasks.
    pub fn dismiss(&self) {
        self.links.lock().clear();
    }

    /// How many workers there are.
    pub fn size(&self) -> usize {
        self.links.lock().values().filter(|it| it.is_alive()).count()
    }

    /// The first of these servers that has a worker.
    pub fn among(&self, addresses: &[String]) -> Option<String> {
        let links = self.links.lock();
        addresses.iter().find(|&it| links.get(it).is_some_and(|it| it.is_alive())).cloned()
    }

    /// Has a task done by the least busy worker, on one of the `preferred` servers if possible. `None` means that the
    /// caller must do it.
    pub async fn run<T: Wire>(&self, preferred: &[String], task: &Task) -> Option<T> {
        let mut tried = Vec::new();
        while tried.len() < ATTEMPTS {
            let turn = {
                let links = self.links.lock();
                let untried =
                    links.values().filter(|it| it.is_alive() && !tried.contains(&it.address));
                // A link is held by this table, and by each of its tasks.
                untried
                    .min_by_key(|it| (!preferred.contains(&it.address), Arc::strong_count(it)))?
                    .clone()
            };
            match turn.run(task).await {
                Ok((result, moved_bytes)) => {
                    self.store.count_elsewhere(moved_bytes);
                    return Some(result);
                }
                Err(why) => {
                    (self.warn)(why.context(format!("{} has not done its share", turn.address)))
                }
            }
            tried.push(turn.address.clone());
        }
        None
    }
}
