//! Faults that take the whole cluster back in time, and so end one history and begin another.
//!
//! The disks are copied while the load runs. The load then goes on writing, and those writes will be
//! lost. Once it has stopped, the copies are put back. If some server is not a catalog member, one such
//! server keeps its disk and its process, and has to find out for itself that its epochs are gone.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use shoal_client::admin::Admin;
use shoal_protocol::Dialer;
use shoal_types::Epoch;

use super::{Fault, Rig};
use crate::record::Service;

/// The longest that the load goes on after the disks are copied. It is long enough for some of the
/// epochs that will be lost to reach a checkpoint.
const LOST_SPELL: Duration = Duration::from_secs(8);

/// A restore whose copies have been taken.
#[derive(Clone, Copy)]
pub struct PendingRestore {
    fault: Fault,
    /// The newest epoch in the copies.
    pub epoch: Epoch,
}

impl PendingRestore {
    /// Whether the cluster can tell that it was restored, and so must give its history a new name. It
    /// cannot if whole disk images were put back, which looks like a restart.
    pub fn is_known(self) -> bool {
        self.fault != Fault::ImagesPutBack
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
        Ok(PendingRestore { fault, epoch })
    }

    /// Puts the copies back, and waits for the cluster to be healthy in its new history.
    pub fn restore(&mut self, PendingRestore { fault, .. }: PendingRestore) -> anyhow::Result<()> {
        self.recorder.phase("the copies are put back", Service::Unknown);
        let mut members = self.status.members.clone();
        members.shuffle(&mut self.random);
        let spared = self.servers().find(|id| !members.contains(id));
        let restored = Vec::from_iter(self.servers().filter(|&id| Some(id) != spared));
        restored.iter().for_each(|&id| self.cluster.kill(id));
        for &id in &restored {
            if fault == Fault::FoldersPutBack {
                self.machines[id].wipe()?;
            }
            self.machines[id].roll_back()?;
        }
        if fault == Fault::Restore {
            members[..=members.len() / 2]
                .iter()
                .try_for_each(|&id| self.machines[id].lose_catalog())?;
        }
        restored.iter().try_for_each(|&id| self.cluster.restart(id))?;
        if fault == Fault::Restore {
            let mut plan = None;
            self.wait_until("every server to answer", |rig| {
                plan = rig.admin.plan_restore(None).ok().filter(|plan| plan.silent.is_empty());
                plan.is_some()
            })?;
            Admin::restore(&plan.unwrap_or_default(), None, &Dialer::from_environment()?)?;
        }
        self.recover()
    }
}
