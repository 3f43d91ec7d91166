//! An operator's commands, which move replicas and catalog members from one server to others.

use anyhow::ensure;
use shoal_protocol::{Error, ServerId};

use super::Rig;
use crate::record::Service;

/// With no more servers than a partition has replicas, there is nowhere to move one to.
const REPLICAS: usize = 3;

impl Rig<'_> {
    /// Moves every replica off a running server, and then adds the server again. If `stormy`, random
    /// faults hit all servers while the replicas move.
    pub(super) fn drain(&mut self, id: usize, stormy: bool) -> anyhow::Result<()> {
        self.recorder.phase(&format!("server {id} is drained"), Service::Full);
        let server = ServerId(id as u32);
        if self.servers().len() <= REPLICAS {
            let outcome = self.admin.drain(server);
            ensure!(
                matches!(outcome, Err(Error::InvalidArgument(_))),
                "a drain to nowhere: {outcome:?}"
            );
            return if stormy { self.storm() } else { Ok(()) };
        }
        self.wait_until("a drain to be accepted", |rig| rig.admin.drain(server).is_ok())?;
        if stormy {
            self.storm()?;
            self.undo_harm()?;
        }
        self.wait_until_emptied(server)?;
        let address = self.address().split(',').nth(id).unwrap_or_default().to_owned();
        self.wait_until("a server to be added", |rig| rig.admin.add(&address).is_ok())
    }

    /// Kills a server and has its replicas rebuilt on others. It is restarted afterwards, with files of
    /// replicas that it no longer holds.
    pub(super) fn replace(&mut self, id: usize) -> anyhow::Result<()> {
        self.recorder.phase(&format!("server {id} is dead, and replaced"), Service::Full);
        let server = ServerId(id as u32);
        self.cluster.kill(id);
        self.wait_until("a replacement to be accepted", |rig| rig.admin.replace(server).is_ok())?;
        self.wait_until_emptied(server)
    }

    fn wait_until_emptied(&mut self, id: ServerId) -> anyhow::Result<()> {
        self.wait_until("a server's replicas to move away", |rig| {
            let servers = rig.admin.status().map(|status| status.servers).unwrap_or_default();
            rig.servers().len() <= REPLICAS
                || servers.iter().any(|server| server.id == id && server.replicas == 0)
        })
    }
}
