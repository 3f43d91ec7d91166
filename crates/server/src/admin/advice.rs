//! What is wrong with a cluster, worst first, and what its operator should do.

use std::collections::BTreeSet;

use shoal_catalog::Standing;
use shoal_protocol::majority;
use shoal_protocol::status::{
    ClusterStatus, DaysLeft, PartitionStatus, ReplicaState, ServerState, ServerStatus,
};

use super::survey::Survey;

/// The status warns about a server that will be full within this many days.
const WARNING_DAYS: f64 = 14.0;

/// The status of a survey's graph, with its problems.
pub(super) fn status(survey: &Survey) -> ClusterStatus {
    let mut status = survey.status();
    status.problems = problems(&status, survey);
    let drops_idle = status.schema.is_some_and(|schema| schema.drops_idle());
    if drops_idle && survey.counts(&status.partitions).is_none() {
        let problem = "a partition is down or behind, so the count of nodes includes those that have been dropped";
        status.problems.push(problem.into());
    }
    status
}

fn problems(status: &ClusterStatus, survey: &Survey) -> Vec<String> {
    let mut problems = Vec::new();
    if !status.catalog.majority {
        problems.push(format!(
            "the catalog has no majority, so writes fail, reads stay at the last epoch, and this status may be \
             out of date: bring back {} of its members ({})",
            majority(status.catalog.members.len()),
            listed(&status.catalog.members),
        ));
    }
    let stopped: Vec<_> = status
        .partitions
        .iter()
        .filter(|partition| !has_majority(partition))
        .map(|p| p.id)
        .collect();
    if !stopped.is_empty() {
        problems.push(format!(
            "these partitions have no majority, so whatever touches them fails: {}. Bring back one of their servers",
            listed(&stopped)
        ));
    }
    problems.extend(status.servers.iter().filter_map(|server| of_server(server, status)));

    problems.extend(of_zones(status, survey));
    problems.extend(of_growth(status, "memory", |days| days.memory));
    problems.extend(of_growth(status, "disk", |days| days.disk));

    if survey.lacks_members() {
        problems.push(
            "the catalog is still adding members; wait for that before stopping a server".into(),
        );
    }
    let seats = survey.seats();
    for (id, report) in &survey.reports {
        if let Some(trouble) = report.vitals.disk_trouble() {
            let remedy = format!("free some space, add servers, or `shoal server drain {id}`");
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

fn of_server(server: &ServerStatus, status: &ClusterStatus) -> Option<String> {
    let ServerStatus { id, address, .. } = server;
    let empty = server.replicas == 0 && !status.catalog.members.contains(id);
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

fn has_majority(partition: &PartitionStatus) -> bool {
    let count = |states: &[ReplicaState]| {
        partition.replicas.iter().filter(|replica| states.contains(&replica.state)).count()
    };
    let replicas = (partition.replicas.len() - count(&[ReplicaState::Building])).min(3);
    count(&[ReplicaState::Serving, ReplicaState::Behind]) >= majority(replicas)
}

fn listed(items: &[impl ToString]) -> String {
    const NAMED: usize = 16;
    let names = Vec::from_iter(items.iter().take(NAMED).map(ToString::to_string)).join(", ");
    match items.len().saturating_sub(NAMED) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}
