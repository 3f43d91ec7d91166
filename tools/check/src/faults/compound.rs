//! Faults of several servers, in which some service may stop but no answer may be wrong.
//!
//! Each fault records *phases*, which tell the judge what [`Service`] clients are owed from then on. A
//! phase that expects less service than the one before is recorded before its fault begins. A phase
//! that requires calls to fail is recorded only after its fault has begun. So no call is judged by a
//! condition that did not hold while it ran.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use shoal_client::admin::ServerState;
use shoal_injector::{Host, Link, Switches};

use super::rig::IN_FLIGHT;
use super::{Fault, Rig};
use crate::load::WRITE_TIMEOUT;
use crate::record::Service;

/// The length of an outage. It is long enough for calls to begin and to time out within it.
const OUTAGE: Duration = WRITE_TIMEOUT.saturating_add(Duration::from_secs(3));
/// Long enough for an election, and for some writes after it.
const SPELL: Duration = Duration::from_secs(4);
/// With at least this many servers, the catalog survives losing two and can let one of them rejoin.
const SERVERS_TO_SPARE_TWO: usize = 5;
/// How many more acknowledged writes [`Rig::wait_for_writes`] waits for. They are the writes that a
/// fault then tries to make the cluster lose.
const BAIT: usize = 40;
const STORM_BLOWS: usize = 12;

impl Rig<'_> {
    pub(super) fn power_loss_all(&mut self) -> anyhow::Result<()> {
        self.recorder.phase("every server has lost power", Service::Unknown);
        self.cluster.kill_all();
        Ok(self.machines.iter().try_for_each(|machine| machine.lose_power())?)
    }

    pub(super) fn two_replicas_gone(&mut self, first: usize) -> anyhow::Result<()> {
        let [second, _] = self.peers_of(first);
        let (gone, how) = ([first, second], self.random.random_range(0..3));
        let name = format!("servers {gone:?} {}", ["killed", "paused", "cut off"][how]);
        let lost = self.status.lost_without(&gone);
        self.recorder.phase(&name, Service::Unknown);
        self.recorder.avoid(lost.clone());
        match how {
            0 => gone.iter().for_each(|&id| self.cluster.kill(id)),
            1 => gone.iter().for_each(|&id| self.cluster.pause(id)),
            _ => self.cut_off(&gone),
        }
        sleep(IN_FLIGHT);
        let catalog = self.status.has_catalog_without(&gone);
        self.recorder.phase(&name, Service::Without { lost, catalog, cut: how == 2 });
        sleep(OUTAGE);

        self.recorder.phase(&format!("server {first} returns"), Service::Unknown);
        self.recorder.avoid(Vec::new());
        if self.servers().len() >= SERVERS_TO_SPARE_TWO {
            match how {
                0 => self.cluster.restart(first)?,
                1 => self.cluster.resume(first),
                _ => self.cut_off(&[second]),
            }
            self.wait_until("the returned server to be ready", |rig| rig.is_ready(first))?;
            self.wait_for_writes()?;
            self.recorder.phase(&format!("server {second} is still away"), Service::Full);
            sleep(SPELL / 2);
        }
        Ok(())
    }

    pub(super) fn two_disks_fail(&mut self, first: usize) -> anyhow::Result<()> {
        let failing = [first, self.peers_of(first)[0]];
        let name = format!("servers {failing:?}");
        self.recorder.phase(&name, Service::Unknown);
        for id in failing {
            let fault = if self.random.random() { Fault::FullDisk } else { Fault::FailedFsync };
            self.switch(fault, id)?;
        }
        self.recorder.phase(&name, Service::Unwritable(self.status.lost_without(&failing)));
        sleep(SPELL);
        self.recorder.phase("the disks work again", Service::Unknown);
        Ok(())
    }

    /// Shrinks every disk until it is nearly full, and restarts one server. Writes may be refused. But
    /// reads must go on, and the catalog must still be able to record that the server is up.
    pub(super) fn disk_limit(&mut self, restarted: usize) -> anyhow::Result<()> {
        self.recorder.phase("the disks are nearly full", Service::Readable);
        for machine in &self.machines {
            // A server refuses writes unless a quarter of such a small disk is free. The largest of
            // these sizes leaves more than that, and the others less.
            let percent = *[100, 110, 125, 140].choose(&mut self.random).unwrap_or(&100);
            let disk_bytes = (machine.used_bytes() * percent / 100) as i64;
            machine.set(Switches { disk_bytes, ..Switches::default() })?;
        }
        sleep(SPELL);
        self.cluster.restart(restarted)?;
        self.wait_until("a server to start on nearly full disks", |rig| {
            let status = rig.admin.status().ok().filter(|status| status.catalog.majority);
            status.is_some_and(|status| status.servers[restarted].state == ServerState::Up)
        })?;
        sleep(SPELL / 2);
        self.recorder.phase("the disks have room again", Service::Readable);
        Ok(())
    }

    /// Cuts the catalog's leader, and in a large cluster one more server, off from the other servers.
    /// Clients still reach both sides, so the minority's replicas go on answering from an epoch that
    /// gets ever staler.
    pub(super) fn split(&mut self) {
        let leader = self.victim(true);
        let mut minority = vec![leader];
        if self.servers().len() >= SERVERS_TO_SPARE_TWO {
            minority.push(self.peers_of(leader)[0]);
        }
        self.recorder.phase(&format!("servers {minority:?} apart"), Service::Unknown);
        self.recorder.avoid(self.status.lost_without(&minority));
        self.network.spoil(Link::Cut, move |from, to| match (from, to) {
            (Host::Server(from), Host::Server(to)) => {
                minority.contains(&from) != minority.contains(&to)
            }
            _ => false,
        });
        sleep(OUTAGE);
    }

    pub(super) fn no_catalog(&mut self) {
        // Reads must succeed in this phase. But if a write were committed just before the cut, its
        // client could know of an epoch that never reaches the replicas, and its reads would rightly
        // fail. So writes are paused while the links are cut. `split` and `storm` cover cuts in the
        // middle of writes.
        let pause = self.recorder.hold_writes();
        sleep(SPELL / 2);
        self.recorder.phase("cutting", Service::Unknown);
        self.network.spoil(Link::Cut, |from, to| from != Host::Clients && to != Host::Clients);
        self.recorder.phase("no server reaches another", Service::ReadOnly);
        drop(pause);
        sleep(OUTAGE);
        self.recorder.phase("the links are back", Service::Unknown);
    }

    pub(super) fn partition_trap(&mut self, forgetful: usize) -> anyhow::Result<()> {
        let [ignorant, dead] = self.peers_of(forgetful);
        self.trap(&[ignorant], forgetful, &[dead])
    }

    pub(super) fn catalog_trap(&mut self) -> anyhow::Result<()> {
        let mut members = self.status.members.clone();
        members.shuffle(&mut self.random);
        let (ignorant, majority) = members.split_at((members.len() - 1) / 2);
        self.trap(ignorant, majority[0], &majority[1..])
    }

    /// Tries to make the cluster forget acknowledged writes. They are made while the `ignorant` servers
    /// are cut off. Then the `dead` servers die, `forgetful` returns with an old or empty disk, and the
    /// `ignorant` are reconnected. The live servers are now a majority, and none of them has the writes.
    fn trap(&mut self, ignorant: &[usize], forgetful: usize, dead: &[usize]) -> anyhow::Result<()> {
        self.back_up(forgetful)?;
        self.recorder.phase(&format!("servers {ignorant:?} cut off"), Service::Unknown);
        self.recorder.avoid(self.status.lost_without(ignorant));
        self.cut_off(ignorant);
        self.wait_for_writes()?;

        let away = [dead, &[forgetful]].concat();
        away.iter().for_each(|&id| self.cluster.kill(id));
        let (machine, wiped) = (&self.machines[forgetful], self.random.random_ratio(1, 3));
        if wiped {
            machine.wipe()?
        } else {
            machine.roll_back()?
        };
        // Drop what the dead servers had sent during the cut. Otherwise it would arrive late, and tell
        // the `ignorant` servers of the writes.
        self.network.reset_connections();
        sleep(IN_FLIGHT);
        let disk = if wiped { "an empty" } else { "an old" };
        let name = format!("servers {dead:?} dead, server {forgetful} back with {disk} disk");
        self.recorder.phase(&name, Service::Forgetful(self.status.lost_without(&away)));
        self.recorder.avoid(self.status.lost_without(dead));
        self.cluster.restart(forgetful)?;
        self.network.heal();
        sleep(OUTAGE);
        // No new phase is recorded before the caller restarts the dead servers. So a call that is still
        // waiting then is judged by this phase too, and must not get an epoch from before the writes.
        Ok(())
    }

    pub(super) fn storm(&mut self) -> anyhow::Result<()> {
        self.recorder.phase("any server", Service::Unknown);
        let count = self.servers().len();
        // At most one step of the storm wipes or rolls back a disk. An acknowledged write may be on
        // only two disks, so it could be lost for good if two were harmed.
        let amnesia = self.random.random_range(0..2 * STORM_BLOWS);
        for planned in 0..STORM_BLOWS {
            let id = self.random.random_range(0..count);
            match self.random.random_range(0..9) {
                _ if planned == amnesia => {
                    self.cluster.kill(id);
                    let machine = &self.machines[id];
                    if self.random.random() {
                        machine.wipe()?
                    } else {
                        machine.roll_back()?
                    };
                    self.cluster.restart(id)?;
                }
                0 => self.cluster.restart(id)?,
                1 => {
                    self.cluster.kill(id);
                    self.machines[id].lose_power()?;
                    self.cluster.restart(id)?;
                }
                2 => self.cluster.pause(id),
                3 => self.servers().for_each(|id| self.cluster.resume(id)),
                4 => self.network.heal(),
                5 => self.scramble_links(),
                6 => self.switch(Fault::FailedFsync, id)?,
                7 => {
                    self.machines.iter().try_for_each(|machine| machine.set(Switches::default()))?
                }
                _ => {
                    self.power_loss_all()?;
                    self.servers().try_for_each(|id| self.cluster.restart(id))?;
                }
            }
            sleep(Duration::from_millis(self.random.random_range(0..1200)));
        }
        Ok(())
    }

    fn scramble_links(&mut self) {
        let hosts = self.servers().len() + 1;
        let states = [Link::Sound, Link::Sound, Link::Sound, Link::Poor, Link::Cut];
        let state = |_| states[self.random.random_range(0..states.len())];
        let links: Vec<_> = (0..hosts * hosts).map(state).collect();
        let index = move |host| if let Host::Server(id) = host { id } else { hosts - 1 };
        self.network.set(move |from, to| links[index(from) * hosts + index(to)]);
    }

    /// Picks one of this server's partitions at random, and returns the servers of its other two
    /// replicas in random order.
    fn peers_of(&mut self, id: usize) -> [usize; 2] {
        let held = self.status.placement.iter().filter(|held| held.contains(&id));
        let held = held.choose(&mut self.random).into_iter().flatten().copied();
        let mut peers = [0; 2];
        peers.iter_mut().zip(held.filter(|&server| server != id)).for_each(|(peer, id)| *peer = id);
        peers.shuffle(&mut self.random);
        peers
    }

    pub(super) fn wait_for_writes(&mut self) -> anyhow::Result<()> {
        let enough = self.recorder.acknowledged() + BAIT;
        self.wait_until("writes to be acknowledged", |rig| rig.recorder.acknowledged() >= enough)
    }
}
