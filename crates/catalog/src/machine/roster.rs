//! Servers joining, starting, falling silent and leaving.

use shoal_protocol::ServerId;
use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::version::{Level, Versions};
use shoal_types::Epoch;

use super::{Catalog, invalid};
use crate::placement::REPLICAS;
use crate::{ClusterId, Incarnation, Layout, Outcome, Receipt, Refusal, Server, Standing, Verdict};

const MAX_SERVERS: usize = 4_096;

impl Catalog {
    pub(super) fn found(&mut self, cluster: ClusterId, addresses: &[String]) -> Verdict {
        if self.state.layout.cluster.is_none() {
            let layout = self.edit();
            layout.cluster = Some(cluster);
            layout.servers = (0..)
                .map(ServerId)
                .zip(addresses.iter().map(|address| newcomer(address)))
                .collect();
        }
        Ok(Outcome::Done)
    }

    pub(super) fn add(&mut self, address: &str) -> Verdict {
        let layout = &self.state.layout;
        if let Some(server) = layout.server_at(address) {
            self.set_standing(server, Standing::Serving)?;
            return Ok(Outcome::Added(server));
        }
        if layout.cluster.is_none() {
            return invalid("the cluster is not founded yet; start its founding servers first");
        }
        if layout.servers.len() >= MAX_SERVERS || address.len() > MAX_NAME_BYTES {
            return invalid(format!(
                "the roster takes {MAX_SERVERS} addresses, of {MAX_NAME_BYTES} bytes at most"
            ));
        }
        let server = ServerId(layout.servers.len() as _);
        // The server counts as silent until it starts, so that no replica is moved to a mistyped
        // address.
        let silent_since = Some(self.state.now);
        self.edit().servers.insert(server, Server { silent_since, ..newcomer(address) });
        Ok(Outcome::Added(server))
    }

    pub(super) fn start(
        &mut self,
        id: ServerId,
        after: Incarnation,
        zone: Option<&str>,
        (versions, level): (Versions, Level),
        memory_bytes: u64,
    ) -> Verdict {
        if zone.is_some_and(|zone| zone.is_empty() || zone.len() > MAX_NAME_BYTES) {
            return invalid(format!("a zone's name must have from 1 to {MAX_NAME_BYTES} bytes"));
        }
        let server = self.server(id)?;
        if server.standing == Standing::Removed {
            let address = &server.address;
            return invalid(format!(
                "server {id} was removed; run `shoal server add {address}` to let it in again"
            ));
        }
        self.require_current(Receipt { server: id, incarnation: after })?;
        let format = self.state.layout.format.unwrap_or(versions.newest);
        if !versions.contains(format) {
            return invalid(format!(
                "the cluster uses format version {format}, and this program supports {versions}; run a release that supports it"
            ));
        }
        let in_use = self.state.layout.level();
        if level < in_use {
            return invalid(format!(
                "the cluster uses {in_use}, and this program has {level}; run a release that supports it"
            ));
        }
        if self.edit().format.replace(format).is_none() && self.state.layout.uses(15) {
            self.use_level(level);
        }
        let incarnation = Incarnation(after.0 + 1);
        self.edit_server(id, |server| {
            server.incarnation = incarnation;
            server.versions = Some(versions);
            server.memory_bytes = memory_bytes;
            server.zone = zone.map(str::to_owned);
            hear(server);
        });
        // A server that starts may have an old or empty disk, so the checkpoints that it has reported
        // no longer count.
        self.state.layout.kept_by(id).for_each(|partition| self.checkpoints.forget(partition, id));
        Ok(Outcome::Started { incarnation, epoch: self.state.newest() })
    }

    /// Raises the format version to the newest that all servers support. A server that has never
    /// started does not block this, and is checked when it starts.
    pub(super) fn upgrade(&mut self) -> Verdict {
        let newest =
            self.state.layout.roster().filter_map(|(_, it)| Some(it.versions?.newest)).min();
        if newest > self.state.layout.format {
            self.edit().format = newest;
        }
        Ok(Outcome::Done)
    }

    pub(super) fn raise_level(&mut self, level: Level, runs: &[Receipt]) -> Verdict {
        let layout = &self.state.layout;
        let is_unseen = |&(server, it): &(ServerId, &Server)| {
            it.versions.is_some()
                && !runs.contains(&Receipt { server, incarnation: it.incarnation })
        };
        if let Some((_, Server { address, .. })) = layout.roster().find(is_unseen) {
            return invalid(format!("{address} has just restarted; run `shoal upgrade` again"));
        }
        if layout.uses(15) {
            self.use_level(level);
        }
        Ok(Outcome::Done)
    }

    /// Uses a level from the next epoch on, unless it is in use already.
    fn use_level(&mut self, level: Level) {
        if level > self.state.layout.level() {
            let newest = self.state.newest();
            let from = if newest < Epoch::IMPORT { newest } else { Epoch(newest.0 + 1) };
            self.edit().levels.resize(level.0.into(), from);
        }
    }

    pub(super) fn set_silent(&mut self, id: ServerId, silent: bool) -> Verdict {
        let now = self.state.now;
        match (self.server(id)?.silent_since, silent) {
            (None, true) => self.edit_server(id, |server| server.silent_since = Some(now)),
            (Some(_), false) => self.edit_server(id, hear),
            _ => {}
        }
        Ok(Outcome::Done)
    }

    pub(super) fn set_short_of_space(&mut self, by: Receipt, short: bool) -> Verdict {
        self.require_current(by)?;
        if self.server(by.server)?.short_of_space != short {
            self.edit_server(by.server, |server| server.short_of_space = short);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn set_memory(&mut self, by: Receipt, bytes: u64) -> Verdict {
        self.require_current(by)?;
        self.edit_server(by.server, |server| server.memory_bytes = bytes);
        Ok(Outcome::Done)
    }

    pub(super) fn set_room_ahead(&mut self, by: Receipt, bytes: u64) -> Verdict {
        self.require_current(by)?;
        self.edit_server(by.server, |server| server.room_ahead = Some(bytes));
        Ok(Outcome::Done)
    }

    pub(super) fn set_standing(&mut self, id: ServerId, standing: Standing) -> Verdict {
        if self.allows_standing(id, standing)? {
            self.edit_server(id, |server| server.standing = standing);
        }
        Ok(Outcome::Done)
    }

    /// Checks whether a server's status may be changed to serving, lost, draining or removed. It
    /// refuses to declare lost a server that still answers, and to drain or remove one that this graph
    /// cannot do without. `false` means that there is nothing to change.
    pub(super) fn allows_standing(
        &self,
        id: ServerId,
        standing: Standing,
    ) -> Result<bool, Refusal> {
        let (server, layout) = (self.server(id)?, &self.state.layout);
        let others = layout
            .roster()
            .filter(|(other, server)| *other != id && server.standing == Standing::Serving);
        let others = others.count();
        let needed = layout
            .placements()
            .iter()
            .map(|placement| placement.future().count())
            .max()
            .unwrap_or(1);
        let held = layout.held_by(id).count();
        match standing {
            _ if server.standing == standing => return Ok(false),
            Standing::Lost | Standing::Draining if server.standing == Standing::Removed => {
                return Ok(false);
            }
            Standing::Lost if server.standing == Standing::Draining => return Ok(false),
            Standing::Lost if server.silent_since.is_none() => {
                return invalid(format!("server {id} still answers; stop it first, or drain it"));
            }
            Standing::Draining | Standing::Removed
                if others < needed.min(REPLICAS) && (held > 0 || others == 0) =>
            {
                return invalid(format!(
                    "without server {id}, {others} would be serving, and {needed} are needed; add a server first"
                ));
            }
            Standing::Removed if held > 0 => {
                return invalid(format!("server {id} still holds {held} replicas; drain it first"));
            }
            _ => {}
        }
        Ok(true)
    }

    /// Copies the roster, the format version and the level into this graph's catalog. Each graph has a catalog of
    /// its own, but those are decided in one further catalog for the whole cluster, the `root`.
    pub(super) fn follow_roster(&mut self, root: &Layout) {
        if self.state.layout.format != root.format {
            if root.uses(14) && !self.state.layout.uses(13) && self.state.newest() >= Epoch::IMPORT
            {
                self.edit().dated_from = Epoch(self.state.newest().0 + 1);
            }
            if root.uses(15) && self.is_swapped_out {
                // Earlier formats did not say when that was, for which the beginning of time stands.
                self.edit().swapped_out_at.get_or_insert_default();
            }
            self.edit().format = root.format;
        }
        self.use_level(root.level());
        for (&id, server) in &root.servers {
            let own = self.state.layout.servers.get(&id);
            let same_run = own.filter(|own| own.incarnation == server.incarnation);
            // Servers report this flag to each graph's catalog directly, so it is not copied from the
            // root. A restart clears it.
            let short_of_space = same_run.is_some_and(|own| own.short_of_space);
            // They report their memory, their places and their room ahead in the same way. The last two outlast a restart.
            let memory_bytes = same_run.unwrap_or(server).memory_bytes;
            let places = own.and_then(|own| own.places);
            let room_ahead = own.and_then(|own| own.room_ahead);
            let server =
                Server { short_of_space, memory_bytes, places, room_ahead, ..server.clone() };
            if own == Some(&server) {
                continue;
            }
            if same_run.is_none() {
                self.state.layout.kept_by(id).for_each(|held| self.checkpoints.forget(held, id));
            }
            self.edit().servers.insert(id, server);
        }
    }

    pub(super) fn server(&self, id: ServerId) -> Result<&Server, Refusal> {
        let server = self.state.layout.servers.get(&id);
        server.ok_or_else(|| {
            Refusal::Invalid(format!("there is no server {id}; `shoal status` lists them"))
        })
    }

    pub(super) fn require_current(&self, receipt: Receipt) -> Result<(), Refusal> {
        let incarnation = self.server(receipt.server)?.incarnation;
        if incarnation == receipt.incarnation {
            Ok(())
        } else {
            Err(Refusal::Superseded(incarnation))
        }
    }

    fn edit_server(&mut self, id: ServerId, change: impl FnOnce(&mut Server)) {
        self.edit().servers.entry(id).and_modify(change);
    }
}

fn newcomer(address: &str) -> Server {
    Server {
        address: address.to_owned(),
        zone: None,
        versions: None,
        incarnation: Incarnation(0),
        standing: Standing::Serving,
        silent_since: None,
        short_of_space: false,
        memory_bytes: 0,
        room_ahead: None,
        places: None,
    }
}

fn hear(server: &mut Server) {
    server.silent_since = None;
    if server.standing == Standing::Lost {
        server.standing = Standing::Serving;
    }
}
