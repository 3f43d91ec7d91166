//! The leader's background work: founding the cluster, noticing silent servers, moving replicas and
//! changing the catalog's members.
//!
//! The catalog records when each server fell silent, so the wait before replacing it carries on
//! under the next leader. The catalog checks every command that a steward proposes, so the steward
//! of a deposed leader does no harm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use shoal_catalog::{ClusterId, Command, Layout, Order, Standing, State, repair};
use shoal_protocol::ServerId;
use shoal_replication::{Error, Role, Seat};
use shoal_types::GraphId;
use tokio::time::sleep;

use super::probes::Finding;
use super::{Member, Peers};

const ROUND: Duration = Duration::from_secs(1);
/// A server is silent once it has missed this many probes in a row. Counting probes and not seconds
/// keeps a leader that was itself paused from blaming everyone else.
const MISSES: u32 = 3;
/// A server is failing once it has said in this many probes in a row that it does not reach the catalog. All may say
/// so for a moment after an election.
const CUT_OFF: u32 = 10;
/// Another server is tried once this many attempts to give one a seat have failed.
const ATTEMPTS: u32 = 3;

/// For how many probes in a row a server has been silent, or cut off from the catalog.
#[derive(Default)]
struct Misses {
    silent: u32,
    cut_off: u32,
}

pub(crate) struct Steward {
    pub member: Member,
    pub peers: Peers,
    /// The addresses of the cluster's first servers, in case it is not founded yet.
    pub founders: Vec<String>,
    pub replace_after: Duration,
    /// The servers which say that they cannot write to their disks, or have long not reached the catalog.
    pub failing: Mutex<BTreeSet<ServerId>>,
}

impl Steward {
    /// Works whenever this server leads, for ever.
    pub async fn run(self) {
        tokio::join!(self.tend_servers(), self.tend_seats());
    }

    async fn tend_servers(&self) {
        let (mut misses, mut term) = (BTreeMap::new(), 0);
        loop {
            let (leading, state) = self.lead().await;
            if std::mem::replace(&mut term, leading) != leading {
                misses.clear();
            }
            if state.layout.cluster.is_none() {
                self.found().await;
            } else {
                self.decide(None, self.probe(&state.layout, &mut misses).await).await;
                let failing = self.failing.lock().clone();
                let plan = |state: &State| repair::plan(state, self.replace_after, &failing);
                self.decide(None, plan(&self.member.state().root)).await;
                let states = self.member.state();
                let repair = |(&id, state): (_, &Arc<State>)| self.decide(Some(id), plan(state));
                join_all(states.graphs.iter().map(repair)).await;
            }
            sleep(ROUND).await;
        }
    }

    async fn tend_seats(&self) {
        let mut attempts = BTreeMap::new();
        loop {
            let (_, state) = self.lead().await;
            let moved =
                self.move_seat(&state.layout, &mut attempts).await.unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot change the catalog's members yet");
                    false
                });
            // The group's status shows a change a moment after it is made.
            sleep(if moved { ROUND / 10 } else { ROUND }).await;
        }
    }

    /// Waits until a majority confirms that this server leads, and gives the term and the state.
    async fn lead(&self) -> (u64, Arc<State>) {
        loop {
            let status = self.member.group().status();
            if status.role == Role::Leader && self.member.confirm().await.is_ok() {
                return (status.term, self.member.state().root.clone());
            }
            sleep(ROUND / 10).await;
            drop(self.member.group().watch().wait_for(|it| it.role == Role::Leader).await);
        }
    }

    async fn found(&self) {
        if let Some(charter) = self.peers.charter() {
            // The cluster exists, and its catalog is not in this Raft group, whose log holds nothing.
            tracing::warn!(cluster = %charter.cluster, "leaving a Raft group that was founded by mistake");
            return self.peers.leave_for(charter.clone());
        }
        let addresses = self.founders.clone();
        self.decide(None, vec![Command::Found { cluster: ClusterId(rand::random()), addresses }])
            .await;
    }

    /// Greets every server, and gives the commands that tell the catalog what has changed.
    async fn probe(
        &self,
        layout: &Layout,
        misses: &mut BTreeMap<ServerId, Misses>,
    ) -> Vec<Command> {
        let was_silent = |id| layout.servers[&id].silent_since.is_some();
        let is_suspect = |id| was_silent(id) || misses.get(&id).is_some_and(|it| it.silent > 0);
        let findings = self.peers.probe_all(layout, is_suspect).await;
        let (mut commands, mut failing) = (Vec::new(), BTreeSet::new());
        for (server, finding) in findings {
            let heard = finding != Finding::Silent;
            let Misses { silent, cut_off } = misses.entry(server).or_default();
            *silent = if heard { 0 } else { silent.saturating_add(1) };
            *cut_off = if finding == Finding::CutOff { cut_off.saturating_add(1) } else { 0 };
            failing
                .extend((finding == Finding::DiskFails || *cut_off >= CUT_OFF).then_some(server));
            let changed = if was_silent(server) { heard } else { *silent >= MISSES };
            if changed {
                commands.push(Command::SetSilent { server, silent: !heard });
            }
        }
        *self.failing.lock() = failing;
        commands
    }

    async fn decide(&self, graph: Option<GraphId>, commands: Vec<Command>) {
        let proposals = commands.into_iter().map(async |command| {
            match self.member.propose(Order::Command(graph, Box::new(command.clone()))).await {
                Ok(Ok(_)) => tracing::info!(?command, "the catalog decided"),
                failure => tracing::debug!(?command, ?failure, "the catalog did not decide"),
            }
        });
        join_all(proposals).await;
    }

    /// Makes one change towards the membership that the catalog should have, and returns whether
    /// one was needed. `attempts` counts the vain attempts to give each server a seat.
    async fn move_seat(
        &self,
        layout: &Layout,
        attempts: &mut BTreeMap<ServerId, u32>,
    ) -> Result<bool, Error> {
        let (group, seats) = (self.member.group(), self.member.group().status().seats);
        let id_of = |seat: &Seat| layout.server_at(&seat.address);
        let Some(members) = seats.iter().map(id_of).collect() else { return Ok(false) };
        let address = |id: ServerId| layout.servers[&id].address.as_str();
        let shunned = self.shunned(layout, &members, attempts);

        let mut learners = seats.iter().filter(|seat| !seat.voter).filter_map(id_of);
        if let Some(learner) = learners.find(|id| layout.servers[id].is_available()) {
            if shunned.contains(&learner) {
                group.remove(address(learner)).await?;
            } else {
                *attempts.entry(learner).or_default() += 1;
                group.promote(address(learner)).await?;
                attempts.remove(&learner);
            }
            return Ok(true);
        }
        let wanted = repair::seats(layout, &members, &shunned);
        let old = members.difference(&wanted).next().copied();
        let Some(&newcomer) = wanted.difference(&members).next() else {
            attempts.clear();
            // With nobody to take its seat, a drain may have nowhere to put the replicas either, and never end.
            let Some(old) = old.filter(|&id| !self.is_being_emptied(layout, id)).map(address)
            else {
                return Ok(false);
            };
            group.remove(old).await?;
            tracing::info!(old, "changed the catalog's members");
            return Ok(true);
        };
        let (old, new) = (old.map(address), address(newcomer));
        *attempts.entry(newcomer).or_default() += 1;
        match old {
            Some(old) => group.replace(old, new).await?,
            None => group.add_learner(new).await?,
        }
        attempts.remove(&newcomer);
        tracing::info!(old, new, "changed the catalog's members");
        Ok(true)
    }

    /// Whether a server is draining, and still holds a replica of some graph.
    fn is_being_emptied(&self, layout: &Layout, id: ServerId) -> bool {
        layout.servers[&id].standing == Standing::Draining
            && self.member.state().graphs.values().any(|it| it.layout.held_by(id).next().is_some())
    }

    /// The servers that should not be given a seat now. Those that have only been tried in vain get new
    /// attempts once no other is left.
    fn shunned(
        &self,
        layout: &Layout,
        members: &BTreeSet<ServerId>,
        attempts: &mut BTreeMap<ServerId, u32>,
    ) -> BTreeSet<ServerId> {
        let failing = self.failing.lock().clone();
        let tried = attempts.iter().filter(|&(_, &count)| count >= ATTEMPTS).map(|(&id, _)| id);
        let shunned = tried.chain(failing.iter().copied()).collect();
        if repair::spares(layout, members, &shunned).is_empty() {
            attempts.retain(|_, count| *count < ATTEMPTS);
            return failing;
        }
        shunned
    }
}
