//! Decides which replicas should move next.
//!
//! The leader calls this every second or so. It keeps no state between calls, so a new leader carries
//! on where the last one stopped. First come the partitions that have lost their majority, which wait
//! for only a hundredth of the usual time. Next come those that lack a replica, or have one on a
//! server that is *lost* (silent for too long) or *draining* (told by an operator to give up its
//! replicas). Then replicas are separated that share a *zone*, which is a group of machines that may
//! fail together. Last the load is evened out, which is how an added server gets its share. The places
//! that are left go to [readers](crate::readers).
//!
//! A server whose disk fails still answers, and cannot tell the catalog by itself. So the leader names
//! the servers that it has found to be *failing*, and they are given no replica and no seat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::placement::REPLICAS;
use crate::spread::{Spread, Step};
use crate::{Command, Layout, Standing, State, readers};

/// The number of catalog members, if the cluster has that many servers.
pub const SEATS: usize = 5;

/// The number of members where more would put half of them in one zone.
const FEWER_SEATS: usize = 3;

/// A server builds at most this many replicas at once to replace lost ones.
const MAX_RESTORING: usize = 2;

/// A move that only improves the placement goes only to a server that is building no other replica. So
/// a cluster that grows copies at most one replica to each new server at a time.
const MAX_IMPROVING: usize = 1;

/// The most moves that one plan begins.
const MAX_MOVES: usize = 64;

/// A move is cancelled once the server that is to get the replica has been silent this long. A shorter
/// silence may be only a restart. It is not waited out if the partition's writes would have to wait too.
const TARGET_PATIENCE: Duration = Duration::from_secs(30);

/// A partition without a majority stops every batch, so it waits for its servers this many times less long.
const URGENCY: u32 = 100;

/// Returns commands that bring the cluster nearer to having three replicas of every partition, evenly
/// spread.
pub fn plan(state: &State, replace_after: Duration, failing: &BTreeSet<ServerId>) -> Vec<Command> {
    let (layout, mut commands) = (&state.layout, give_up(state, replace_after));
    if state.newest() < Epoch::IMPORT {
        commands.extend(drain_import(layout, failing));
        return commands;
    }
    for (partition, placement) in (0..).map(PartitionId).zip(layout.placements()) {
        let Some(moving) = placement.moving else { continue };
        let target = &layout.servers[&moving.to];
        let gone =
            target.silent_since.is_some_and(|since| state.now.since(since) >= TARGET_PATIENCE);
        let is_unfit = target.short_of_space || failing.contains(&moving.to);
        let stops_writes =
            placement.is_stopped_by_move(|id| layout.servers[&id].silent_since.is_none());
        if gone || stops_writes || is_unfit || target.standing != Standing::Serving {
            commands.push(Command::CancelMove { partition, moving });
        }
    }
    let mut spread = Spread::new(layout, layout.placements().to_vec());
    let is_split = is_split(layout);
    let is_gone = |id| {
        let silent_since = layout.servers[&id].silent_since.filter(|_| !is_split);
        silent_since.is_some_and(|since| state.now.since(since) >= replace_after / URGENCY)
    };
    let before_moves = commands.len();
    for _ in 0..MAX_MOVES {
        let targets = spread.with_room(MAX_RESTORING, failing);
        let restoring =
            spread.revive(&targets, is_gone).or_else(|| spread.restore(&targets, failing));
        let improving = || spread.improve(&spread.with_room(MAX_IMPROVING, failing));
        let Some(step) = restoring.or_else(improving) else {
            break;
        };
        spread.begin(step, state.newest());
        let Step { partition, from, to } = step;
        commands.push(Command::BeginMove { partition, from, to });
    }
    // The next plan will know of the places that these moves take.
    if commands.len() == before_moves {
        commands.extend(readers::plan(layout, |id| failing.contains(&id)));
    }
    commands
}

/// Takes the partitions of an unfinished import off the servers that are being drained, which would
/// otherwise wait for an import that may never be finished.
fn drain_import(layout: &Layout, failing: &BTreeSet<ServerId>) -> Vec<Command> {
    let mut spread = Spread::new(layout, layout.placements().to_vec());
    let targets = spread.with_room(MAX_RESTORING, failing);
    let is_draining = |id: &&ServerId| layout.servers[id].standing == Standing::Draining;
    let placements = (0..).map(PartitionId).zip(layout.placements());
    let moves = placements.filter_map(|(partition, placement)| {
        let from = Some(*placement.replicas.iter().find(is_draining)?);
        let step = spread.replace(partition, from, &targets)?;
        spread.make(step);
        Some(Command::BeginMove { partition, from, to: step.to })
    });
    moves.take(MAX_MOVES).collect()
}

/// How many partitions have fewer replicas than a cluster of this many servers should give them.
pub fn short_of_replicas(layout: &Layout, servers: usize) -> usize {
    layout.placements().iter().filter(|it| it.replicas.len() < servers.min(REPLICAS)).count()
}

/// The servers that should be the catalog's members. The result differs from `members` by one
/// server at most.
///
/// A lost member stays until another server can replace it, so that it counts again if it comes
/// back. A draining one leaves in any case. Members are spread evenly over the zones.
pub fn seats(
    layout: &Layout,
    members: &BTreeSet<ServerId>,
    failing: &BTreeSet<ServerId>,
) -> BTreeSet<ServerId> {
    let (wanted, spares) = (seat_count(layout), spares(layout, members, failing));
    let standing =
        |id: &ServerId| layout.servers.get(id).map_or(Standing::Removed, |server| server.standing);
    let neighbors = |id: ServerId, seats: &BTreeSet<ServerId>| {
        seats.iter().filter(|&&seat| seat != id && layout.share_a_zone(id, seat)).count()
    };
    let best_spare = |seats: &BTreeSet<ServerId>| {
        spares.iter().copied().min_by_key(|&spare| neighbors(spare, seats))
    };

    let unfit = members.iter().find(|id| match standing(id) {
        Standing::Serving => false,
        Standing::Lost => !spares.is_empty() || members.len() > wanted,
        Standing::Draining | Standing::Removed => !spares.is_empty() || members.len() > 1,
    });
    // Rebalance members between zones only while all of them answer, since the change needs a
    // majority.
    let all_answer = members.iter().all(|id| layout.is_available(*id));
    let crowded = members.iter().max_by_key(|&&id| neighbors(id, members)).filter(|&&id| {
        let is_better = |spare| neighbors(spare, members) < neighbors(id, members);
        let can_do_better = members.len() > wanted
            || (members.len() == wanted && best_spare(members).is_some_and(is_better));
        members.len() > SEATS || (all_answer && can_do_better)
    });
    let leaving = unfit.or(crowded);
    let mut seats: BTreeSet<ServerId> =
        members.iter().copied().filter(|id| Some(id) != leaving).collect();
    if seats.len() < wanted {
        seats.extend(best_spare(&seats));
    }
    seats
}

/// The servers that could be given a seat.
pub fn spares(
    layout: &Layout,
    members: &BTreeSet<ServerId>,
    failing: &BTreeSet<ServerId>,
) -> Vec<ServerId> {
    let available = layout.roster().filter(|(_, server)| server.is_available()).map(|(id, _)| id);
    available.filter(|id| !members.contains(id) && !failing.contains(id)).collect()
}

/// The most members that the catalog should have.
///
/// With three zones, of which two have a single server, any four or five members have half or more in
/// the third. Its loss would stop the catalog, whereas three members survive the loss of any zone.
fn seat_count(layout: &Layout) -> usize {
    // A server without a zone fails alone. One that has yet to start counts as such while it is expected.
    let (mut zones, mut alone) = (BTreeMap::<&str, usize>::new(), 0);
    for (_, server) in layout.roster().filter(|(_, it)| it.standing == Standing::Serving) {
        match &server.zone {
            Some(zone) => *zones.entry(zone).or_default() += 1,
            None if server.incarnation.0 > 0 || server.is_available() => alone += 1,
            None => {}
        }
    }
    let shared = zones.values().filter(|&&servers| servers > 1).count();
    let is_lopsided = zones.len() + alone == FEWER_SEATS && shared == 1;
    if is_lopsided { FEWER_SEATS } else { SEATS }
}

/// Whether half or more of the servers are silent. That suggests a split network, and the rest would have
/// no room for their replicas. An address at which no server has ever started says nothing about that.
fn is_split(layout: &Layout) -> bool {
    let started = || layout.serving().filter(|(_, server)| server.incarnation.0 > 0);
    2 * started().filter(|(_, server)| server.silent_since.is_some()).count() >= started().count()
}

/// Declares lost the servers that have been silent too long, unless the network [seems split](is_split).
fn give_up(state: &State, replace_after: Duration) -> Vec<Command> {
    if is_split(&state.layout) {
        return Vec::new();
    }
    let silent = state.layout.serving().filter_map(|(id, server)| Some((id, server.silent_since?)));
    let overdue = silent.filter(|&(_, since)| state.now.since(since) >= replace_after);
    overdue.map(|(server, _)| Command::SetStanding { server, standing: Standing::Lost }).collect()
}
