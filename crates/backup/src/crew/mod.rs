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
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use shoal_wire::Wire;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use self::link::Link;
pub use self::tasks::{Room, Source, Task};
pub use self::worker::work;
use crate::cluster::Cluster;
use crate::store::Store;

/// A backup writes an object here for a moment, by which workers prove that they see the same store.
const PROBES: &str = "probes";
/// How long a server has to start a worker, and how long that then has to reach the store.
const HIRING: Duration = Duration::from_secs(20);
/// A task goes to this many workers before the command does it.
const ATTEMPTS: usize = 2;
/// A worker's room is shared out in this many slices for each of its jobs.
const SLICES_A_JOB: u64 = 64;

pub struct Crew<'a> {
    cluster: Arc<Cluster>,
    store: Store,
    /// How many large tasks a worker does at once, if it has room.
    jobs: usize,
    warn: &'a (dyn Fn(anyhow::Error) + Sync),
    /// The object by which workers prove that they see the store. One that may not delete is left with only this one.
    probe: String,
    /// By the address of their server.
    members: Mutex<BTreeMap<String, Arc<Member>>>,
    /// Why each server was last left out. The same reason is not reported twice.
    excuses: Mutex<BTreeMap<String, String>>,
}

/// A worker that has reached the store.
struct Member {
    address: String,
    link: Link,
    room: Room,
    free_slices: Arc<Semaphore>,
}

impl<'a> Crew<'a> {
    pub fn new(
        cluster: Arc<Cluster>,
        store: Store,
        jobs: usize,
        warn: &'a (dyn Fn(anyhow::Error) + Sync),
    ) -> Self {
        let (members, excuses) = Default::default();
        let probe = format!("{PROBES}/{:016x}", rand::random::<u64>());
        Self { cluster, store, jobs: jobs.min(1 << 16), warn, probe, members, excuses }
    }

    /// Starts a worker on each of these servers that has none, if it will. Each must be able to read the object
    /// `known`, or else one that is written for the purpose.
    pub async fn hire(&self, mut addresses: Vec<String>, known: Option<&str>) -> Result<()> {
        addresses.retain(|it| !self.has(it));
        let open = async |address: String| {
            let link = timeout(HIRING, Link::open(&self.cluster, &address)).await.ok()?.ok()?;
            Some((address, link))
        };
        // A server that is down, or has no place for backups, is simply left out.
        let links =
            Vec::from_iter(join_all(addresses.into_iter().map(open)).await.into_iter().flatten());
        if links.is_empty() {
            return Ok(());
        }
        let probe = known.unwrap_or(&self.probe);
        if known.is_none() {
            self.store.put_message(probe, ()).await?;
        }
        join_all(links.into_iter().map(|(address, link)| self.greet(address, link, probe))).await;
        if known.is_none() {
            // A role for backups often may not delete.
            self.store.within(Duration::ZERO).delete(vec![probe.into()]).await.ok();
        }
        Ok(())
    }

    async fn greet(&self, address: String, link: Link, probe: &str) {
        let greeting = &Task::Greet {
            address: address.clone(),
            location: self.store.location().into(),
            probe: probe.into(),
            patience: self.store.patience(),
        };
        let greeted = timeout(HIRING, link.run(greeting)).await;
        match greeted.context("it cannot reach the store").flatten() {
            Ok((room, _)) => {
                let free_slices = Semaphore::new(self.jobs * SLICES_A_JOB as usize).into();
                let member = Member { address: address.clone(), link, room, free_slices };
                self.excuses.lock().remove(&address);
                self.members.lock().insert(address, member.into());
            }
            Err(why) => {
                let excuse = why.to_string();
                if self.excuses.lock().insert(address.clone(), excuse.clone()) != Some(excuse) {
                    (self.warn)(why.context(format!("{address} takes no share")));
                }
            }
        }
    }

    /// Ends all workers, and so their tasks.
    pub fn dismiss(&self) {
        self.members.lock().clear();
    }

    /// Whether this server has a worker.
    pub fn has(&self, address: &str) -> bool {
        self.members.lock().get(address).is_some_and(|it| it.link.is_alive())
    }

    /// Whether that worker has spoken within this time.
    pub fn has_heard(&self, address: &str, within: Duration) -> bool {
        self.members.lock().get(address).is_some_and(|it| it.link.has_spoken(within))
    }

    /// Has a task done by the first worker that has room for it. That is on one of the `near` servers, unless none of
    /// those can do it. `None` means that the caller must.
    pub async fn run<T: Wire>(&self, near: &[String], task: &Task) -> Option<T> {
        let mut tried = Vec::new();
        while tried.len() < ATTEMPTS {
            let (member, _slices) = self.turn(near, &tried, task.needs()).await?;
            // It may have ended while the task was waiting.
            if !member.link.is_alive() {
                continue;
            }
            match member.link.run(task).await {
                Ok((result, moved_bytes)) => {
                    self.store.count_elsewhere(moved_bytes);
                    return Some(result);
                }
                Err(why) => {
                    (self.warn)(why.context(format!("{} has not done its share", member.address)))
                }
            }
            tried.push(member.address.clone());
        }
        None
    }

    /// Waits until a worker that has not been `tried` has room for a task. A small task needs none, so that the log
    /// never waits for a base.
    async fn turn(
        &self,
        near: &[String],
        tried: &[String],
        needs: Option<Room>,
    ) -> Option<(Arc<Member>, Option<OwnedSemaphorePermit>)> {
        let all = self.jobs as u64 * SLICES_A_JOB;
        let slices =
            |it: &Member| needs.map_or(0, |own| own.slices_of(it.room, all).max(SLICES_A_JOB));
        let mut able = Vec::from_iter(self.members.lock().values().cloned());
        able.retain(|it| it.link.is_alive() && !tried.contains(&it.address) && slices(it) <= all);
        let place = |it: &Member| near.iter().position(|own| *own == it.address);
        if able.iter().any(|it| place(it).is_some()) {
            able.retain(|it| place(it).is_some());
        }
        able.sort_by_key(|it| place(it));
        let first = able.first()?.clone();
        if needs.is_none() {
            return Some((first, None));
        }
        able.sort_by_cached_key(|it| std::cmp::Reverse(it.free_slices.available_permits()));
        let waits =
            able.iter().map(|it| it.free_slices.clone().acquire_many_owned(slices(it) as u32));
        let (slices, at, _) = select_all(waits.map(Box::pin)).await;
        Some((able[at].clone(), slices.ok()))
    }
}
