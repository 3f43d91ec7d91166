//! A local cluster on machines and a network that can fail, with the load that runs against it.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::bail;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use shoal_client::admin::Admin;
use shoal_injector::{Host, Link, Machine, Network, Switches};
use shoal_local::{Cluster, Plan};
use shoal_protocol::Dialer;

use super::status::Status;
use crate::load::Recorder;
use crate::record::Service;

/// A cluster that has not healed this long after a fault was undone counts as stuck.
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);

/// How long a signal, or bytes already past a proxy, may take to arrive.
pub(super) const IN_FLIGHT: Duration = Duration::from_millis(250);

/// The cluster, and the means to harm it.
pub struct Rig<'a> {
    pub(super) cluster: Cluster,
    pub(super) machines: Vec<Machine>,
    pub(super) network: Network,
    pub(super) recorder: &'a Recorder,
    pub(super) random: StdRng,
    /// The catalog's leader and members and the placement of replicas, as they were when the cluster
    /// was last healthy.
    pub(super) status: Status,
    pub(super) admin: Admin,
}

impl<'a> Rig<'a> {
    /// Starts the servers of `plan`, and returns when they are ready.
    pub fn start(plan: Plan, recorder: &'a Recorder, random: StdRng) -> anyhow::Result<Self> {
        let (network, mut cluster) = Network::around(plan)?;
        let machines = Machine::under(&mut cluster)?;
        cluster.restart_all()?;
        let (status, admin) =
            (Status::default(), Admin::new(cluster.address(), &Dialer::from_environment()?)?);
        Ok(Self { cluster, machines, network, recorder, random, status, admin })
    }

    /// The servers' addresses, as a client takes them.
    pub fn address(&self) -> &str {
        self.cluster.address()
    }

    /// The folder of each server.
    pub fn folders(&self) -> Vec<std::path::PathBuf> {
        self.cluster.servers().iter().map(|it| it.data.clone()).collect()
    }

    /// Waits until the cluster is healthy, and copies each disk, so that a later rollback can go a long
    /// way back.
    pub fn prepare(&mut self) -> anyhow::Result<()> {
        self.wait_until_healthy()?;
        self.servers().try_for_each(|id| self.back_up(id))?;
        self.recorder.phase("no fault", Service::Full);
        Ok(())
    }

    /// Undoes whatever is left of a fault, and waits for the cluster to heal.
    pub fn recover(&mut self) -> anyhow::Result<()> {
        self.undo_harm()?;
        self.recorder.avoid(Vec::new());
        self.wait_until_healthy()?;
        self.recorder.phase("healed", Service::Full);
        Ok(())
    }

    pub(super) fn undo_harm(&mut self) -> anyhow::Result<()> {
        self.network.heal();
        for id in self.servers() {
            self.machines[id].set(Switches::default())?;
            self.network.names.set_silent(id, false);
            self.cluster.resume(id);
            if self.cluster.pid(id).is_none() {
                self.cluster.restart(id)?;
            }
        }
        Ok(())
    }

    /// Notes every panic in the servers' logs, since a thread may die without its process.
    pub fn look_for_panics(&self) {
        for server in self.cluster.servers() {
            let log = fs::read(&server.log).unwrap_or_default();
            let log = String::from_utf8_lossy(&log);
            if let Some(at) = log.find("panicked at") {
                let lines: Vec<_> = log[at..].lines().take(2).collect();
                self.recorder.incident(format!("server {} {}", server.id, lines.join(" ")));
            }
        }
    }

    pub(super) fn servers(&self) -> std::ops::Range<usize> {
        0..self.machines.len()
    }

    /// Picks a server to harm: the catalog's leader if `leader` is set, and otherwise any other.
    pub(super) fn victim(&mut self, leader: bool) -> usize {
        let fits = |id: &usize| leader == (Some(*id) == self.status.leader);
        self.servers().filter(fits).choose(&mut self.random).unwrap_or_default()
    }

    /// Cuts these servers off from all other servers and from the clients, and repairs all other links.
    pub(super) fn cut_off(&self, servers: &[usize]) {
        let hosts: Vec<_> = servers.iter().copied().map(Host::Server).collect();
        self.network.spoil(Link::Cut, move |from, to| hosts.contains(&from) || hosts.contains(&to));
    }

    /// Copies a running server's disk, as a snapshot of its volume would.
    pub(super) fn back_up(&mut self, id: usize) -> anyhow::Result<()> {
        self.while_paused(id, |machine| machine.back_up())?;
        Ok(())
    }

    pub(super) fn while_paused<T>(&mut self, id: usize, act: impl FnOnce(&Machine) -> T) -> T {
        self.cluster.pause(id);
        let result = act(&self.machines[id]);
        self.cluster.resume(id);
        result
    }

    /// Waits until `done` returns true. A server that exits by itself meanwhile is recorded as an
    /// incident, and restarted.
    pub(super) fn wait_until(
        &mut self,
        what: &str,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> anyhow::Result<()> {
        let (began, patience) = (Instant::now(), PATIENCE + self.recorder.slack);
        while !done(self) {
            for id in self.servers() {
                if let Some(status) = self.cluster.exit_status(id) {
                    let log = self.cluster.servers()[id].log_tail();
                    let last = log.lines().last().unwrap_or_default();
                    self.recorder.incident(format!("server {id} ended with {status}: {last}"));
                    self.cluster.restart(id)?;
                }
            }
            if began.elapsed() > patience {
                let amiss = Status::if_settled(&self.admin).err().unwrap_or_default();
                bail!("after {patience:?}, still waiting for {what}: {amiss}");
            }
            sleep(POLL);
        }
        Ok(())
    }

    pub(super) fn is_ready(&self, id: usize) -> bool {
        matches!(shoal_local::http_get(&self.cluster.servers()[id].address, "/ready"), Ok((200, _)))
    }

    /// Waits until the cluster reports health twice in a row, since the first report may be from
    /// before the fault.
    fn wait_until_healthy(&mut self) -> anyhow::Result<()> {
        let mut running = 0;
        self.wait_until("the cluster to be healthy", |rig| {
            let status = Status::if_settled(&rig.admin);
            let healthy = status.is_ok() && rig.servers().all(|id| rig.is_ready(id));
            rig.status = status.unwrap_or_default();
            running = if healthy { running + 1 } else { 0 };
            running == 2
        })
    }
}
