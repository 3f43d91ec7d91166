//! Faults that take the whole cluster back in time, and so end one history and begin another.
//!
//! The disks are copied while the load runs. The load then goes on writing, and those writes will be
//! lost. Once it has stopped, the copies are put back. If some server is not a catalog member, one such
//! server keeps its disk and its process. It has acknowledged writes that the copies lack, and no server
//! may give those up by itself. So the others must then stop, until `shoal restore` chooses them.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::Rng;
use rand::seq::SliceRandom;
use shoal_client::admin::Admin;
use shoal_client::{Call, Client, Options, Write};
use shoal_protocol::Dialer;
use shoal_types::Epoch;

use super::{Fault, Rig};
use crate::record::Service;

/// The longest that the load goes on after the disks are copied. It is long enough for some of the
/// epochs that will be lost to reach a checkpoint.
const LOST_SPELL: Duration = Duration::from_secs(8);
/// Servers that have stopped for a later history are watched for this long.
const STANDSTILL: Duration = Duration::from_secs(5);

/// A restore whose copies have been taken.
#[derive(Clone, Copy)]
pub struct PendingRestore {
    /// It is `None` if the graph is to be restored from its backup.
    fault: Option<Fault>,
    /// The server that keeps its disk and its process.
    spared: Option<usize>,
    /// The newest epoch in the copies.
    pub epoch: Epoch,
}

impl PendingRestore {
    pub(super) fn from_backup(epoch: Epoch) -> Self {
        Self { fault: None, spared: None, epoch }
    }

    /// Whether it is for [`Rig::restore_from_backup`].
    pub fn is_from_backup(self) -> bool {
        self.fault.is_none()
    }

    /// Whether the cluster can tell that it was restored, and so must give its history a new name. It
    /// cannot if whole disk images were put back, which looks like a restart, and `shoal restore` is not run.
    pub fn is_known(self) -> bool {
        self.fault != Some(Fault::ImagesPutBack) || self.spared.is_some()
    }
}

impl Rig<'_> {
    /// Copies every disk at one moment, and lets the load go on for a while.
    pub(super) fn copy_every_disk(&mut self, fault: Fault) -> anyhow::Result<PendingRestore> {
        self.recorder.phase("every disk is being copied", Service::Unknown);
        let no_writes = self.recorder.hold_writes();
        let epoch = self.admin.status()?.epoch;
        self.servers().for_each(|id| self.cluster.pause(id));
        self.machines.iter().try_for_each(|machine| machine.back_up())?;
        self.servers().for_each(|id| self.cluster.resume(id));
        drop(no_writes);
        self.recover()?;
        self.wait_for_writes()?;
        sleep(LOST_SPELL.mul_f64(self.random.random()));
        let spared = self.servers().find(|id| !self.status.members.contains(id));
        Ok(PendingRestore { fault: Some(fault), spared, epoch })
    }

    /// Puts the copies back, and waits for the cluster to be healthy in its new history. `node` is an
    /// imported one.
    pub fn restore(&mut self, pending: PendingRestore, node: i64) -> anyhow::Result<()> {
        let PendingRestore { fault, spared, .. } = pending;
        self.recorder.phase("the copies are put back", Service::Unknown);
        let mut members = self.status.members.clone();
        members.shuffle(&mut self.random);
        let restored = Vec::from_iter(self.servers().filter(|&id| Some(id) != spared));
        restored.iter().for_each(|&id| self.cluster.kill(id));
        for &id in &restored {
            if fault == Some(Fault::FoldersPutBack) {
                self.machines[id].wipe()?;
            }
            self.machines[id].roll_back()?;
        }
        if fault == Some(Fault::Restore) {
            members[..=members.len() / 2]
                .iter()
                .try_for_each(|&id| self.machines[id].lose_catalog())?;
        }
        let before = self.times_set_aside(spared);
        let said_before = spared.map(|id| self.times_named(&restored, id));
        restored.iter().try_for_each(|&id| self.cluster.restart(id))?;
        if fault == Some(Fault::Restore) {
            self.run_restore(None)?;
        } else if let Some(spared) = spared {
            self.wait_until("the restored servers to stop for the one with later writes", |rig| {
                Some(rig.times_named(&restored, spared)) > said_before
                    && !restored.iter().any(|&id| rig.is_ready(id))
            })?;
            self.demand_a_standstill(&restored, node)?;
            let is_intact = self.times_set_aside(Some(spared)) == before;
            ensure!(is_intact, "server {spared} gave up its later writes by itself");
            self.run_restore(Some(self.status.addresses[members[0]].clone()))?;
        }
        self.recover()?;
        let has_kept = spared.is_none() || self.times_set_aside(spared) > before;
        ensure!(has_kept, "the server with later writes did not set its files aside");
        Ok(())
    }

    pub(super) fn run_restore(&mut self, keep: Option<String>) -> anyhow::Result<()> {
        let mut plan = None;
        self.wait_until("every server to answer", |rig| {
            plan = rig.admin.plan_restore(keep.clone()).ok().filter(|plan| plan.silent.is_empty());
            plan.is_some()
        })?;
        Admin::restore(&plan.unwrap_or_default(), keep, &Dialer::from_environment()?)?;
        Ok(())
    }

    /// How many lines in the logs of the `restored` servers name the `rival` and the remedy.
    fn times_named(&self, restored: &[usize], rival: usize) -> usize {
        let rival = &self.status.addresses[rival];
        let count = |&id: &usize| {
            let log = fs::read(&self.cluster.servers()[id].log).unwrap_or_default();
            let explains = |line: &&str| line.contains(rival) && line.contains("shoal restore");
            String::from_utf8_lossy(&log).lines().filter(explains).count()
        };
        restored.iter().map(count).sum()
    }

    /// Demands that the `restored` servers stay out of service.
    fn demand_a_standstill(&self, restored: &[usize], node: i64) -> anyhow::Result<()> {
        let addresses = Vec::from_iter(restored.iter().map(|&id| &*self.status.addresses[id]));
        let (began, call, ids) = (Instant::now(), Call::default(), &[node]);
        while began.elapsed() < STANDSTILL {
            let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
            if let Ok(client) = Client::connect(&addresses.join(","), options) {
                let write = Write { src: ids, dst: ids, ..Write::default() };
                ensure!(client.features(ids, &call).is_err(), "a stopped history answered a read");
                ensure!(client.write(&write, &call).is_err(), "a stopped history took a write");
            }
            let ready = restored.iter().find(|&&id| self.is_ready(id));
            ensure!(ready.is_none(), "a stopped history went on by itself, at server {ready:?}");
            sleep(STANDSTILL / 25);
        }
        Ok(())
    }

    /// How many histories a server has left, each of which it keeps in a folder.
    fn times_set_aside(&self, id: Option<usize>) -> usize {
        let entries = id.and_then(|id| fs::read_dir(&self.cluster.servers()[id].data).ok());
        let names = entries.into_iter().flatten().flatten().map(|entry| entry.file_name());
        names.filter(|name| name.to_string_lossy().starts_with("lost-")).count()
    }
}
