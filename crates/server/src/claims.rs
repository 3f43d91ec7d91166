//! Keeps founders that have lost their folders from running a second cluster.
//!
//! A founder with an empty folder knows only its `--cluster` list, and the servers that hold the data
//! may have joined later. So those must find it. When a server greets another that is on its roster,
//! it adds a *claim*, which names itself and its cluster. The catalog's leader has every server claimed once
//! a second. While there is no majority, and so no leader, every server claims a few others at a time.
//!
//! A claim that comes before the founding stops it. But the other servers may all be down, and then
//! nothing tells the founders' start from that of a new cluster. So a claim that comes later undoes the
//! founding, provided that the new cluster has no graph: its servers restart in the old one. If it has
//! a graph, both clusters keep what they hold, and the log says so.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::IndexedRandom;
use shoal_catalog::Incarnation;
use shoal_catalog::repair::SEATS;
use tokio::time::sleep;

use crate::catalog::wire::Claim;
use crate::server::Server;

/// How many servers are called in one round, besides a founder. Nearly every such call needs a new
/// connection, so a server of a [large](LARGE_CLUSTER) cluster makes only one.
const CALLS_PER_ROUND: usize = 4;
const LARGE_CLUSTER: usize = 32;
/// The pause between rounds grows with the cluster, so that all servers together make no more than
/// about two hundred calls a second. More could keep the members from holding an election.
const PAUSE_PER_SERVER: Duration = Duration::from_millis(10);
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

impl Server {
    /// While no majority of the catalog answers, greets the other servers, and claims those that are on
    /// the roster. Their answers also show whether the cluster has been restored.
    pub(crate) async fn claim_others(self: Arc<Self>) {
        let saved = self.folder.roster();
        loop {
            let known = self.mirror.map().servers.len().max(saved.len());
            sleep(SHORTEST_PAUSE.max(PAUSE_PER_SERVER * known as u32)).await;
            if self.proposer.has_majority() {
                continue;
            }
            let layout = self.mirror.state().layout.clone();
            let is_on_roster = |address: &String| match layout.cluster {
                Some(_) => layout.roster().any(|(_, server)| server.address == *address),
                None => saved.contains(address),
            };
            // A new server that has yet to join speaks for no cluster.
            let has_joined = is_on_roster(&self.address);
            let call = async |address: String| match has_joined && is_on_roster(&address) {
                true => self.peers.claim(&address).await,
                false => self.peers.greet(&address).await,
            };
            join_all(self.next_to_call().into_iter().map(call)).await;
        }
    }

    /// A few other servers, drawn at random, and one of those that could found a cluster.
    fn next_to_call(&self) -> Vec<String> {
        let Some(charter) = self.peers.charter() else { return Vec::new() };
        let (everyone, random) = (self.everyone(), &mut rand::rng());
        let others = Vec::from_iter(everyone.into_iter().filter(|it| *it != self.address));
        let calls = if others.len() < LARGE_CLUSTER { CALLS_PER_ROUND } else { 1 };
        let mut next = Vec::from_iter(others.choose_multiple(random, calls).cloned());
        let founder = charter.founders[..charter.founders.len().min(SEATS)].choose(random);
        next.extend(founder.filter(|it| others.contains(it) && !next.contains(it)).cloned());
        next
    }

    /// Acts on another server's claim that this one is on its roster.
    pub(crate) fn heed(&self, Claim { from, charter, .. }: Claim) {
        if self.member.group().forgo_founding() {
            self.peers.adopt(charter.clone());
        }
        let Some(own) = self.peers.charter() else {
            // This server is in a Raft group, and normally learns its cluster from that. But the
            // founding may have been left half done, because other founders were claimed in time.
            let (group, status) = (self.member.group(), self.member.group().status());
            let is_outsider = status.seats.iter().all(|seat| seat.address != from);
            if group.is_new_founder() && status.leader.is_none() && is_outsider {
                self.peers.leave_for(charter);
            }
            return;
        };
        let layout = self.mirror.state().layout.clone();
        // A server that this catalog has never heard of may have joined after its disks' images were taken.
        let is_stranger = layout.cluster.is_some() && layout.server_at(&from).is_none();
        if charter.has_the_origin_of(own) && (charter.cluster != own.cluster || is_stranger) {
            self.peers.hear_of_another_history(&from);
        }
        if charter.cluster == own.cluster {
            return self.peers.note_claimant(from);
        }
        // A server that has run in this cluster, and now claims it for another, has the wrong folder.
        let has_run_here = layout
            .server_at(&from)
            .is_some_and(|server| layout.servers[&server].incarnation > Incarnation::default());
        if charter.has_the_origin_of(own) || layout.cluster != Some(own.cluster) || has_run_here {
            return;
        }
        let (own, other) = (own.cluster, charter.cluster);
        if layout.names.is_empty() && layout.predecessors.is_empty() {
            // Two clusters without a graph would otherwise take this server from each other for ever.
            if !self.folder.has_never_left(other) {
                return;
            }
            tracing::warn!(
                "{from} has this server on the roster of cluster {other}, so it leaves cluster \
                 {own}, which has no graph"
            );
            self.peers.leave_for(charter);
        } else {
            tracing::error!(
                "{from} has this server on the roster of cluster {other}, but it runs in cluster \
                 {own}, which is in use too; keep the folders of both, and run `shoal server remove` \
                 in the one that should do without this server"
            );
        }
    }
}
