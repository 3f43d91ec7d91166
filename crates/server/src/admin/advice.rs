//! What is wrong with a cluster, worst first, and what its operator should do.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shoal_catalog::Standing;
use shoal_protocol::status::{
    ClusterStatus, DaysLeft, PartitionStatus, ReplicaState, ServerState, ServerStatus,
};
use shoal_protocol::{ServerId, majority};
use shoal_replication::needed_for_a_start;

use super::survey::Survey;
use crate::vitals::Cause;

/// The status warns about a server that will be full within this many days.
const WARNING_DAYS: f64 = 14.0;

pub(super) fn status(survey: &Survey) -> ClusterStatus {
    let mut status = survey.status();
    status.problems = problems(&status, survey);
    let windowed = survey.state.schema().and_then(|it| it.shortest_window().and(it.timed));
    if let Some(timed) = windowed.filter(|_| survey.counts(&status.partitions).is_none()) {
        let nodes = ", and the count of nodes includes those that have been dropped";
        status.problems.push(format!(
            "a partition is down or behind, so the count of edges includes those that have left the window{}",
            if timed.drop_idle { nodes } else { "" }
        ));
    }
    status
}

fn problems(status: &ClusterStatus, survey: &Survey) -> Vec<String> {
    // All else follows from that, and the usual remedies would not help.
    if let Some(histories) = &survey.histories {
        return vec![histories.clone()];
    }
    let mut problems =
        Vec::from_iter((!status.catalog.majority).then(|| of_catalog(status, survey)));
    problems.extend(of_partitions(&status.partitions));
    problems.extend(of_moves(&status.partitions, survey));
    problems.extend(status.servers.iter().filter_map(|server| of_server(server, status, survey)));

    problems.extend(of_erasures(survey));
    problems.extend(of_purges(survey));
    problems.extend(of_unfinished_erasures(survey));
    problems.extend(of_zones(status, survey));
    problems.extend(of_growth(status, "memory", |days| days.memory));
    problems.extend(of_growth(status, "disk", |days| days.disk));

    if survey.lacks_members() {
        problems.push(
            "the catalog is still adding members; wait for that before stopping a server".into(),
        );
    }
    if let count @ 1.. = survey.short_of_replicas() {
        problems.push(format!(
            "{count} of the partitions have too few replicas; wait for more before stopping a server"
        ));
    }
    let seats = survey.seats();
    for (id, report) in &survey.reports {
        if let Some(trouble) = report.vitals.disk_trouble().filter(|it| it.cause != Cause::Unopened)
        {
            let first = if report.vitals.is_disk_slow() { "check it" } else { "free some space" };
            let remedy = format!("{first}, add servers, or `shoal server drain {id}`");
            problems.push(format!("server {id} cannot write to its disk ({trouble}): {remedy}"));
        }
        if let Some(trouble) = report.vitals.memory_trouble() {
            let remedy = "add memory or servers, drop a graph, or remove pins";
            problems.push(format!("server {id} refuses writes ({trouble}): {remedy}"));
        }
        match (seats.get(id), &report.waiting) {
            (Some(_), Some(why)) => problems.push(format!("server {id}: {why}")),
            (Some(false), None) if report.started => {
                problems.push(format!("server {id} is behind in the catalog"))
            }
            _ => {}
        }
        let troubles = report
            .replicas
            .iter()
            .filter_map(|replica| Some((replica.partition, replica.trouble.as_ref()?)));
        problems.extend(
            troubles.map(|(partition, trouble)| {
                format!("server {id}, partition {partition}: {trouble}")
            }),
        );
    }
    for (state, doing) in [
        (ReplicaState::Behind, "seconds behind; their servers may be overloaded or cut off"),
        (ReplicaState::CatchingUp, "catching up; wait for them before stopping another server"),
        (ReplicaState::Building, "being built on other servers"),
    ] {
        let replicas = status.partitions.iter().flat_map(|partition| &partition.replicas);
        let count = replicas.filter(|replica| replica.state == state).count();
        problems.extend((count > 0).then(|| format!("{count} of the replicas are {doing}")));
    }
    problems
}

/// The advice for a catalog that has lost its majority: which members to bring back, and how many of
/// them.
fn of_catalog(status: &ClusterStatus, survey: &Survey) -> String {
    let members = &status.catalog.members;
    let silent = Vec::from_iter(members.iter().filter(|id| !survey.reports.contains_key(id)));
    let voting = members.iter().filter_map(|id| survey.reports.get(id));
    let voting = voting.filter(|report| report.waiting.is_none()).count();
    // A member that was only paused or cut off votes as soon as it is back. One that restarts may have
    // an old disk, and must hear from enough other members before it votes. So more members may be
    // needed if they have to restart.
    let to_restart = needed_for_a_start(members.len()).saturating_sub(members.len() - silent.len());
    let to_resume = majority(members.len()).saturating_sub(voting).min(to_restart);
    let (names, some) = (listed(&silent), |count| match count == silent.len() {
        true => "all".to_owned(),
        false => format!("any {count}"),
    });
    let remedy = match (to_resume, to_restart) {
        (0, _) => "Enough of its members answer, so wait for an election, or check that they can reach each other".into(),
        _ if silent.len() == 1 => format!("Bring back server {names}"),
        _ if to_resume == to_restart => format!("Bring back {} of servers {names}", some(to_resume)),
        _ => format!(
            "Bring back {} of servers {names} if they are only paused or cut off, or {} if they have to be started again",
            some(to_resume),
            some(to_restart),
        ),
    };
    format!(
        "the catalog has no majority, so writes fail, reads stay at the last epoch, and this status may be \
         out of date. {remedy}"
    )
}

/// Names the partitions that have no majority, and the servers that would give them one.
fn of_partitions(partitions: &[PartitionStatus]) -> Option<String> {
    let answers = |state| matches!(state, ReplicaState::Serving | ReplicaState::Behind);
    let has_majority = |partition: &PartitionStatus| {
        partition.replicas.iter().filter(|it| answers(it.state)).count() >= partition.majority()
    };
    let stopped = Vec::from_iter(partitions.iter().filter(|partition| !has_majority(partition)));
    let remedy = match &servers_to_bring_back(&stopped)[..] {
        [] => "Their replicas are catching up".to_owned(),
        [one] => format!("Bringing back server {one} is enough for them"),
        several => format!("Bringing back servers {} is enough for them", listed(several)),
    };
    let names = listed(&Vec::from_iter(stopped.iter().map(|partition| partition.id)));
    (!stopped.is_empty()).then(|| {
        format!(
            "these partitions have no majority, so whatever touches them fails: {names}. {remedy}"
        )
    })
}

/// Names the partitions that have a majority of their replicas, but not of those that a move will leave.
fn of_moves(partitions: &[PartitionStatus], survey: &Survey) -> Option<String> {
    let stopped = partitions.iter().filter(|partition| survey.is_stopped_by_move(partition));
    let names = Vec::from_iter(stopped.map(|partition| partition.id));
    (!names.is_empty()).then(|| {
        format!(
            "writes to these partitions wait for a server that is to get a replica: {}. The catalog \
             is about to call off those moves",
            listed(&names)
        )
    })
}

/// Finds a set of down servers whose return gives each of these partitions a majority, and from which
/// none can be left out. A replica that is catching up counts towards the majority, since it will
/// recover by itself.
fn servers_to_bring_back(partitions: &[&PartitionStatus]) -> Vec<ServerId> {
    let mut partitions_of = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions {
        for replica in partition.replicas.iter().filter(|it| it.state == ReplicaState::Down) {
            partitions_of.entry(replica.server).or_default().push(partition);
        }
    }
    // Start with all the down servers, and try leaving each one out, beginning with those that help the
    // fewest partitions.
    let mut needed = BTreeSet::from_iter(partitions_of.keys().copied());
    let mut candidates = Vec::from_iter(partitions_of);
    candidates.sort_by_key(|(server, partitions)| (partitions.len(), Reverse(*server)));
    for (server, partitions) in candidates {
        let can_do_without = partitions.iter().all(|partition| {
            let left = partition.built().filter(|replica| {
                replica.state != ReplicaState::Down
                    || (replica.server != server && needed.contains(&replica.server))
            });
            left.count() >= partition.majority()
        });
        if can_do_without {
            needed.remove(&server);
        }
    }
    needed.into_iter().collect()
}

/// Names the server that will be the first to run out of a resource, if that is soon.
fn of_growth(
    status: &ClusterStatus,
    resource: &str,
    of: fn(DaysLeft) -> Option<f64>,
) -> Option<String> {
    let forecasts = status.servers.iter().filter_map(|it| Some((of(it.days_left)?, it.id)));
    let (days, id) = forecasts.min_by(|one, other| one.0.total_cmp(&other.0))?;
    let when =
        if days > 0.0 { format!("will be full in {days:.1} days") } else { "is full".into() };
    (days < WARNING_DAYS).then(|| {
        format!(
            "the {resource} of server {id} {when}: add servers, or remove pins that nobody needs"
        )
    })
}

/// Names the servers that were away during an erasure, and still have its nodes in their files.
fn of_erasures(survey: &Survey) -> Option<String> {
    let layout = &survey.state.layout;
    let servers = Vec::from_iter(layout.unpurged(layout.finished_erasure()));
    (!servers.is_empty()).then(|| {
        format!(
            "these servers have yet to take erased nodes out of their files: {}",
            listed(&servers)
        )
    })
}

/// Names what has long kept each server from ending a purge. It may be that of any graph, or of a graph's string ids.
fn of_purges(survey: &Survey) -> impl Iterator<Item = String> {
    survey.reports.iter().filter_map(|(server, report)| {
        let obstacle = report.purges.iter().find_map(|it| it.1.obstacle.as_ref())?;
        Some(format!("server {server} is still purging erased nodes: {obstacle}"))
    })
}

/// Says so if an erasure has been stuck between two steps for longer than the servers take to go on with it.
fn of_unfinished_erasures(Survey { state, .. }: &Survey) -> Option<String> {
    let erasures = state.layout.erasures.as_ref()?;
    let nodes: usize = erasures.unfinished.iter().map(|it| it.ids.len()).sum();
    (nodes > 0 && state.now.since(erasures.stepped).as_secs() >= 30).then(|| {
        format!("an erasure of {nodes} nodes has hidden only some of their edges, and goes on once the servers have room")
    })
}

/// Names the zones whose loss would stop a partition or the catalog.
fn of_zones(status: &ClusterStatus, survey: &Survey) -> Option<String> {
    let layout = &survey.state.layout;
    let groups = layout.placements().iter().map(|placement| &placement.replicas);
    let mut vital = BTreeSet::new();
    for servers in groups.chain([&status.catalog.members]) {
        let left_without =
            |zone: &&str| servers.iter().filter(|&&id| layout.zone(id) != Some(*zone)).count();
        let zones = servers.iter().filter_map(|&id| layout.zone(id));
        vital.extend(zones.filter(|zone| left_without(zone) < majority(servers.len())));
    }
    (!vital.is_empty()).then(|| {
        format!(
            "the cluster would stop if one of these zones failed: {}. Unless replicas are moving \
             now, it needs three or more zones of similar size",
            listed(&Vec::from_iter(vital))
        )
    })
}

fn of_server(server: &ServerStatus, status: &ClusterStatus, survey: &Survey) -> Option<String> {
    let ServerStatus { id, address, .. } = server;
    let empty = server.replicas == 0 && !status.catalog.members.contains(id);
    let trouble = survey.reports.get(id).and_then(|report| report.vitals.disk_trouble());
    if let Some(trouble) = trouble.filter(|it| it.cause == Cause::Unopened) {
        return Some(format!(
            "server {id} ({address}) is starting, but {trouble}. It keeps trying: check its disk"
        ));
    }
    let advice = match (server.state, server.standing) {
        (_, Standing::Draining) if empty => {
            format!("is drained: `shoal server remove {id}` takes it off the roster")
        }
        (_, Standing::Draining) => "is being drained".to_owned(),
        (_, Standing::Lost) if empty => {
            format!("is lost, and has been replaced: start it, or `shoal server remove {id}`")
        }
        (_, Standing::Lost) => {
            "is lost; what it holds is rebuilt as far as other servers can take it".to_owned()
        }
        (ServerState::Down, _) if !status.catalog.majority => {
            "does not answer: start it".to_owned()
        }
        (ServerState::Down, _) => format!(
            "does not answer: start it, or `shoal server replace {id}` rebuilds it elsewhere now"
        ),
        (ServerState::Starting, _) => "is starting, and waits for the catalog".to_owned(),
        (ServerState::Up, _) => return None,
    };
    Some(format!("server {id} ({address}) {advice}"))
}

fn listed(items: &[impl ToString]) -> String {
    const NAMED: usize = 16;
    let names = Vec::from_iter(items.iter().take(NAMED).map(ToString::to_string)).join(", ");
    match items.len().saturating_sub(NAMED) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use shoal_protocol::status::ReplicaStatus;
    use shoal_types::{Epoch, PartitionId};

    use super::*;

    /// The advice for partitions on these servers, of which 0 and 1 are up and 2 is catching up.
    fn advice(placement: &[[u32; 3]]) -> String {
        let replica = |server| {
            let state = match server {
                0 | 1 => ReplicaState::Serving,
                2 => ReplicaState::CatchingUp,
                _ => ReplicaState::Down,
            };
            ReplicaStatus { server: ServerId(server), state, epoch: Epoch(1), copied: None }
        };
        let partitions =
            (0..).map(PartitionId).zip(placement).map(|(id, servers)| PartitionStatus {
                id,
                nodes: 0,
                entries: 0,
                replicas: servers.map(replica).into(),
                readers: Vec::new(),
            });
        of_partitions(&Vec::from_iter(partitions)).unwrap_or_default()
    }

    #[test]
    fn it_asks_for_only_the_servers_that_the_partitions_need() {
        assert_eq!(advice(&[[0, 1, 3]]), "");
        for (placement, expected) in [
            (&[[0, 2, 3]][..], "0. Their replicas are catching up"),
            (&[[0, 1, 3], [0, 3, 4], [1, 4, 5]], "1, 2. Bringing back server 4 is"),
            (&[[0, 3, 4], [1, 5, 6]], "servers 3, 5 is"),
            (&[[3, 4, 5], [0, 5, 6]], "servers 3, 5 is"),
        ] {
            assert!(advice(placement).contains(expected), "{}", advice(placement));
        }
    }
}
