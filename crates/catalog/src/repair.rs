//! Deciding what should move next.
//!
//! The leader asks every second or so. Nothing is remembered between two askings, so a new leader
//! carries on where the last one stopped. First come the partitions that are short of a replica or
//! have one on a lost or draining server; only when none is does the load get evened out.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use crate::placement::{Load, REPLICAS};
use crate::{Command, Layout, Move, Placement, Standing, State};

/// The catalog's members, where there are that many servers.
pub const SEATS: usize = 5;

/// The most replicas that one server builds at once.
const MAX_INCOMING: usize = 2;

/// The most moves that one plan begins.
const MAX_MOVES: usize = 16;

/// How long a move waits for a silent target, which may only be restarting.
const TARGET_PATIENCE: Duration = Duration::from_secs(30);

/// The commands that bring the cluster nearer to three evenly spread replicas of everything.
pub fn plan(state: &State, replace_after: Duration) -> Vec<Command> {
    let mut commands = give_up(state, replace_after);
    if state.newest() < Epoch::IMPORT {
        return commands;
    }
    let layout = &state.layout;
    for (partition, placement) in numbered(layout.placements()) {
        let Some(moving) = placement.moving else { continue };
        let target = &layout.servers[&moving.to];
        let gone =
            target.silent_since.is_some_and(|since| state.now.since(since) >= TARGET_PATIENCE);
        if gone || target.standing != Standing::Serving {
            commands.push(Command::CancelMove { partition, moving });
        }
    }
    let mut planner = Planner { layout, placements: layout.placements().to_vec() };
    for _ in 0..MAX_MOVES {
        let load = Load::after(&planner.placements);
        let Some((partition, from, to)) =
            planner.restore(&load).or_else(|| planner.even_out(&load))
        else {
            break;
        };
        planner.placements[partition.index()].moving =
            Some(Move { from, to, since: state.newest() });
        commands.push(Command::BeginMove { partition, from, to });
    }
    commands
}

/// Who should be the catalog's members, given who is. It differs by one seat at most.
///
/// A lost member keeps its seat until another server can take it, so that it counts again if it
/// comes back. A draining one gives its seat up in any case.
pub fn seats(layout: &Layout, members: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
    let standing =
        |id: &ServerId| layout.servers.get(id).map_or(Standing::Removed, |server| server.standing);
    let mut spare =
        layout.roster().filter(|(id, server)| server.is_available() && !members.contains(id));
    let spare = spare.next().map(|(id, _)| id);
    let leaving = members.iter().find(|id| match standing(id) {
        Standing::Serving => false,
        Standing::Lost => spare.is_some() || members.len() > SEATS,
        Standing::Draining | Standing::Removed => spare.is_some() || members.len() > 1,
    });
    let leaving = leaving.or(members.iter().nth(SEATS));
    let mut seats: BTreeSet<ServerId> =
        members.iter().copied().filter(|id| Some(id) != leaving).collect();
    if seats.len() < SEATS {
        seats.extend(spare);
    }
    seats
}

/// Gives up the servers that have been silent too long, unless half are silent: that is a cut in the
/// network, and the rest have no room for what those hold.
fn give_up(state: &State, replace_after: Duration) -> Vec<Command> {
    let serving =
        || state.layout.roster().filter(|(_, server)| server.standing == Standing::Serving);
    let silent = || serving().filter_map(|(id, server)| Some((id, server.silent_since?)));
    if 2 * silent().count() >= serving().count() {
        return Vec::new();
    }
    let overdue = silent().filter(|&(_, since)| state.now.since(since) >= replace_after);
    overdue.map(|(server, _)| Command::SetStanding { server, standing: Standing::Lost }).collect()
}

/// A partition, the replica that it loses if any, and the one that it gains.
type Step = (PartitionId, Option<ServerId>, ServerId);

struct Planner<'a> {
    layout: &'a Layout,
    /// With the moves planned so far.
    placements: Vec<Placement>,
}

impl Planner<'_> {
    /// A move for a partition that is short of a replica, or soon will be.
    fn restore(&self, load: &Load) -> Option<Step> {
        let with_room = self.with_room();
        self.settled().find_map(|(partition, placement)| {
            let leaving = |id: &ServerId| self.layout.servers[id].standing != Standing::Serving;
            let silent = |id: &ServerId| self.layout.servers[id].silent_since.is_some();
            let from = placement.replicas.iter().copied().filter(leaving).max_by_key(silent);
            if from.is_none() && placement.replicas.len() >= REPLICAS {
                return None;
            }
            // Of equals the last, since the first servers have the catalog's work too.
            let to = load.best(with_room.iter().rev().copied(), &placement.replicas)?;
            Some((partition, from, to))
        })
    }

    /// A move from a server to one that has at least two replicas fewer. It touches only partitions
    /// whose replicas all answer.
    fn even_out(&self, load: &Load) -> Option<Step> {
        let to = self.with_room().into_iter().min_by_key(|&id| load.of(id))?;
        let whole = self.settled().filter(|(_, placement)| {
            !placement.is_held_by(to)
                && placement.replicas.iter().all(|id| self.layout.servers[id].is_available())
        });
        let choices = whole.flat_map(|(partition, placement)| {
            placement
                .replicas
                .iter()
                .map(move |&from| (partition, from, load.shared(to, &placement.replicas)))
        });
        let choices = choices.filter(|&(_, from, _)| load.of(from) >= load.of(to) + 2);
        let (partition, from, _) =
            choices.min_by_key(|&(_, from, shared)| (std::cmp::Reverse(load.of(from)), shared))?;
        Some((partition, Some(from), to))
    }

    fn settled(&self) -> impl Iterator<Item = (PartitionId, &Placement)> {
        numbered(&self.placements).filter(|(_, placement)| placement.moving.is_none())
    }

    /// The servers that can build another replica now.
    fn with_room(&self) -> Vec<ServerId> {
        let targets: Vec<ServerId> =
            self.placements.iter().filter_map(|placement| Some(placement.moving?.to)).collect();
        let available =
            self.layout.roster().filter(|(_, server)| server.is_available()).map(|(id, _)| id);
        available
            .filter(|id| targets.iter().filter(|&to| to == id).count() < MAX_INCOMING)
            .collect()
    }
}

fn numbered(placements: &[Placement]) -> impl Iterator<Item = (PartitionId, &Placement)> {
    (0..).map(PartitionId).zip(placements)
}
