//! Asks every server for a report, and combines the answers into one status.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::{Command, Layout, Placement, Standing, State, readers, repair};
use shoal_protocol::status::{
    CatalogStatus, ClusterStatus, PartitionStatus, RelationStatus, ReplicaState, ReplicaStatus,
    ServerState, ServerStatus, TypeStatus,
};
use shoal_protocol::{ServerId, majority};
use shoal_types::{Epoch, GraphId, PartitionId};
use tokio::time::{Instant, timeout};

use super::Report;
use crate::catalog::wire::Request;
use crate::replicas::ReplicaReport;
use crate::server::Server;

/// How long the catalog has to answer, and then each server.
const PATIENCE: Duration = Duration::from_secs(1);
/// A replica cannot count an epoch that it has yet to apply, or from before it last sealed lists. Both soon pass.
const COUNT_ATTEMPTS: usize = 4;
/// A replica is not keeping up if it has yet to apply an epoch that was committed this long ago, or
/// if its server has not heard for this long whether there is such an epoch.
pub(super) const BEHIND: Duration = Duration::from_secs(3);

/// All that a status is made from.
#[derive(Clone)]
pub(crate) struct Survey {
    pub state: Arc<State>,
    majority: bool,
    lag: Option<Duration>,
    /// The roster or, if this server has never heard from the catalog, the list of servers that it was
    /// started with.
    servers: BTreeMap<ServerId, String>,
    /// The catalog's members according to the mirror, in case no leader answers.
    members: Vec<String>,
    leader: Option<String>,
    /// What to do, if this server has stopped because the cluster has two histories.
    pub histories: Option<String>,
    /// Each server's report, with the replicas of this graph alone.
    pub reports: BTreeMap<ServerId, Report>,
    full_reports: Arc<BTreeMap<ServerId, Report>>,
    /// The name and state of every graph of the cluster.
    pub graphs: Vec<(String, Arc<State>)>,
}

impl Server {
    /// Surveys the servers and one graph, which `choose` picks from the catalog's list of graphs. If it
    /// picks none, the survey covers the servers alone.
    pub(crate) async fn survey(&self, choose: impl Fn(&Layout) -> Option<GraphId>) -> Survey {
        self.survey_until(choose, |_| false).await
    }

    /// A graph's clock and feeds, if it has times and the catalog answers.
    pub(crate) async fn clock_of(
        &self,
        schema: &shoal_types::Schema,
    ) -> Option<shoal_protocol::status::ClockStatus> {
        let catalog = schema.timed.map(|_| self.proposer.for_graph(schema.graph))?;
        match catalog.propose(shoal_catalog::Command::ReadClock, Instant::now() + PATIENCE).await {
            Ok(shoal_catalog::Outcome::ClockStatus(clock)) => Some(clock),
            _ => None,
        }
    }

    /// A graph's state at the epoch of `state` or a later one, and the numbers of its nodes and edges then. It is `None`
    /// if some partition has no replica that can count that epoch. One is enough, so a silent server is not waited for.
    pub(crate) async fn count(
        &self,
        graph: GraphId,
        state: &State,
    ) -> Option<(Arc<State>, (u64, u64))> {
        for _ in 0..COUNT_ATTEMPTS {
            let mut uncounted =
                BTreeSet::from_iter((0..state.schema()?.partitions).map(PartitionId));
            let is_last = |(server, report): (ServerId, &Report)| {
                for replica in report.replicas.iter().filter(|it| it.graph == graph && it.serving) {
                    let is_placed = |it: &Placement| it.replicas.contains(&server);
                    if replica.has_counted(state.newest())
                        && state.placement(replica.partition).is_some_and(is_placed)
                    {
                        uncounted.remove(&replica.partition);
                    }
                }
                uncounted.is_empty()
            };
            let survey = self.survey_until(|_| Some(graph), is_last).await;
            let (epoch, partitions) = (survey.state.newest(), survey.status().partitions);
            let reports: Option<Vec<_>> =
                partitions.iter().map(|it| survey.foremost(it.id)).collect();
            if reports?.iter().all(|it| it.has_counted(epoch)) && epoch >= state.newest() {
                return survey.counts(&partitions).map(|counts| (survey.state.clone(), counts));
            }
        }
        None
    }

    /// A survey that waits for no more reports once `is_last` has accepted one.
    async fn survey_until(
        &self,
        choose: impl Fn(&Layout) -> Option<GraphId>,
        mut is_last: impl FnMut((ServerId, &Report)) -> bool,
    ) -> Survey {
        let majority = self.proposer.newest_state(Instant::now() + PATIENCE).await.is_ok();
        let chosen = choose(&self.mirror.state().layout);
        let mirror = chosen.and_then(|id| self.mirror.graph(id)).unwrap_or(self.mirror.clone());
        let state = mirror.state();
        let lag = mirror.confirmed(state.newest()).map(|asked| asked.elapsed());
        let graphs =
            self.mirror.graphs().into_iter().map(|(name, _, it)| (name, it.state())).collect();
        let seats = self.mirror.seats().borrow().clone();
        let mut servers = self.mirror.map().servers.clone();
        if servers.is_empty() {
            let founders = self.peers.charter().map_or(&seats.members, |charter| &charter.founders);
            servers = (0..).map(ServerId).zip(founders.iter().cloned()).collect();
        }
        let wanted = chosen.map(|id| (id, state.newest()));
        let request = Request::Report(wanted);
        let reports = servers.iter().map(|(&id, address)| {
            let report = timeout(PATIENCE, self.peers.ask::<Report>(address, &request));
            async move { Some((id, report.await.ok()?.ok()?)) }
        });
        let (mut asked, mut full_reports) = (FuturesUnordered::from_iter(reports), BTreeMap::new());
        while let Some(answer) = asked.next().await {
            let Some((id, report)) = answer else { continue };
            if is_last((id, full_reports.entry(id).or_insert(report))) {
                break;
            }
        }
        drop(asked);
        let full_reports = Arc::new(full_reports);
        let (leader, members) = (seats.leader.filter(|_| majority), seats.members);
        let reports = BTreeMap::new();
        let all = Survey {
            state,
            majority,
            lag,
            servers,
            members,
            leader,
            histories: self.trouble_with_histories(),
            reports,
            full_reports,
            graphs,
        };
        all.of_graph(all.state.clone())
    }
}

impl Survey {
    /// The same reports, as a survey of another graph, whose catalog state is `state`.
    pub fn of_graph(&self, state: Arc<State>) -> Self {
        let (graph, mut reports) =
            (state.schema().map(|it| it.graph), (*self.full_reports).clone());
        for report in reports.values_mut() {
            report.replicas.retain(|replica| Some(replica.graph) == graph);
        }
        Self { state, reports, ..self.clone() }
    }

    /// The status of the cluster, as if it held no other graph. Its list of problems is left empty.
    pub fn status(&self) -> ClusterStatus {
        let state = &self.state;
        let placements =
            state.layout.placements().iter().filter(|_| state.newest() >= Epoch::IMPORT);
        let partitions: Vec<_> = (0..)
            .map(PartitionId)
            .zip(placements)
            .map(|(id, placed)| self.partition(id, placed))
            .collect();
        let (nodes, edges) = self.counts(&partitions).unwrap_or((state.nodes, state.edges));
        let (node_types, edge_types) = self.types(&partitions, nodes).unwrap_or_default();
        let seats = self.seats();
        let serves = |replica: &ReplicaStatus| replica.state == ReplicaState::Serving;
        let replicas_well = partitions.iter().flat_map(|partition| &partition.replicas).all(serves);
        let all_take_writes =
            self.reports.values().all(|report| report.vitals.write_trouble.is_none());
        ClusterStatus {
            epoch: state.newest(),
            nodes,
            edges,
            healthy: self.majority
                && self.histories.is_none()
                && replicas_well
                && all_take_writes
                && state.layout.unpurged(state.layout.finished_erasure()).next().is_none()
                && self.short_of_replicas() == 0
                && !self.lacks_members()
                && seats.values().all(|&well| well),
            available: self.can_commit() && partitions.iter().all(|it| self.is_available(it)),
            problems: Vec::new(),
            lag: self.lag.map(|lag| lag.as_secs_f64()),
            horizon: state.horizon,
            pins: state.layout.pins.clone(),
            pin_bytes: state
                .layout
                .pins
                .iter()
                .map(|(name, &at)| (name.clone(), self.held_by(at)))
                .collect(),
            schema: state.schema().map(Into::into).filter(|_| !partitions.is_empty()),
            node_types,
            edge_types,
            clock: None,
            backup: state.backup_statuses().into_iter().next(),
            backups: state.backup_statuses(),
            format_version: state.layout.format,
            format_level: state.layout.level(),
            catalog: CatalogStatus {
                leader: self.leader.as_deref().and_then(|leader| self.server_at(leader)),
                members: seats.keys().copied().collect(),
                majority: self.majority,
            },
            servers: self.servers.iter().map(|(&id, address)| self.server(id, address)).collect(),
            unfinished_readers: match partitions.is_empty() {
                true => 0,
                false => readers::unfinished(&state.layout),
            },
            partitions,
            graph: None,
            graphs: Vec::new(),
        }
    }

    /// The command that raises the level to what every server has, if all have answered and that is higher.
    ///
    /// The servers are asked, because members of level 0 would not keep what a start said of its level. They cannot
    /// read this command either, so it is not proposed while one of them runs.
    pub fn raise_of_level(&self) -> Option<Command> {
        let started = self.state.layout.roster().filter(|(_, it)| it.versions.is_some());
        let reports: Vec<_> =
            started.map(|(id, _)| self.reports.get(&id)).collect::<Option<_>>()?;
        let runs = reports.iter().map(|it| it.run).collect::<Option<_>>()?;
        let level = reports.iter().map(|it| it.level).min()?;
        (level > self.state.layout.level()).then_some(Command::RaiseLevel { level, runs })
    }

    /// The members, and whether each is up, votes and keeps up.
    pub fn seats(&self) -> BTreeMap<ServerId, bool> {
        let leader =
            self.leader.as_deref().and_then(|leader| self.reports.get(&self.server_at(leader)?));
        let unknown =
            || self.members.iter().map(|address| (address.clone(), !self.majority)).collect();
        let seats = leader.and_then(|leader| leader.seats.clone()).unwrap_or_else(unknown);
        let takes_part = |id| {
            self.reports.get(&id).is_some_and(|report| report.started && report.waiting.is_none())
        };
        let seats = seats
            .iter()
            .filter_map(|(address, keeps_up)| Some((self.server_at(address)?, *keeps_up)));
        seats.map(|(id, keeps_up)| (id, keeps_up && takes_part(id))).collect()
    }

    /// Whether the catalog has fewer members than it could have. That is so for a moment after a
    /// restore.
    pub fn lacks_members(&self) -> bool {
        let members = self.seats().into_keys().collect();
        let wanted = repair::seats(&self.state.layout, &members, &BTreeSet::new());
        self.majority && wanted.len() > members.len()
    }

    /// How many partitions have fewer replicas than there are servers for, as while a cluster grows.
    pub fn short_of_replicas(&self) -> usize {
        let layout = &self.state.layout;
        let serving = layout.roster().filter(|(id, server)| {
            server.standing == Standing::Serving && self.reports.contains_key(id)
        });
        match self.state.newest() >= Epoch::IMPORT {
            true => repair::short_of_replicas(layout, serving.count()),
            false => 0,
        }
    }

    /// Whether the catalog has a majority, and one whose disks are fast enough for a write.
    fn can_commit(&self) -> bool {
        let seats = self.seats();
        let is_slow = |id| self.reports.get(id).is_some_and(|report| report.vitals.is_disk_slow());
        let slow = seats.keys().filter(|id| is_slow(id)).count();
        let silent = seats.keys().filter(|id| !self.reports.contains_key(id)).count();
        self.majority && (slow == 0 || seats.len() - slow - silent >= majority(seats.len()))
    }

    /// Whether a majority of a partition's replicas keep up, and are on servers that accept writes.
    fn is_available(&self, partition: &PartitionStatus) -> bool {
        let works = |replica: &&ReplicaStatus| {
            replica.state == ReplicaState::Serving && self.takes_writes(replica.server)
        };
        partition.replicas.iter().filter(works).count() >= partition.majority()
            && !self.is_stopped_by_move(partition)
    }

    /// Whether a partition's writes wait for a server that a replica is being moved to.
    pub fn is_stopped_by_move(&self, partition: &PartitionStatus) -> bool {
        let placement = self.state.placement(partition.id);
        placement.is_some_and(|it| it.is_stopped_by_move(|server| self.takes_writes(server)))
    }

    fn takes_writes(&self, server: ServerId) -> bool {
        self.reports.get(&server).is_some_and(|report| report.vitals.write_trouble.is_none())
    }

    fn server_at(&self, address: &str) -> Option<ServerId> {
        self.servers.iter().find(|(_, known)| *known == address).map(|(&id, _)| id)
    }

    fn server(&self, id: ServerId, address: &str) -> ServerStatus {
        let report = self.reports.get(&id);
        let sum = |of: fn(&ReplicaReport) -> u64| {
            report.map_or(0, |report| report.replicas.iter().map(of).sum())
        };
        let serving = report.iter().flat_map(|it| &it.replicas).filter(|replica| replica.serving);
        let own_lag = self.lag.unwrap_or_default();
        let lag = serving.map(|replica| replica.lag.max(own_lag + self.backlog(replica))).max();
        ServerStatus {
            id,
            address: address.to_owned(),
            zone: self.state.layout.zone(id).map(str::to_owned),
            state: match report {
                Some(report) if report.started => ServerState::Up,
                Some(_) => ServerState::Starting,
                None => ServerState::Down,
            },
            standing: self
                .state
                .layout
                .servers
                .get(&id)
                .map_or(Standing::Serving, |server| server.standing),
            replicas: self.state.layout.held_by(id).count(),
            readers: self.state.layout.kept_by(id).count() - self.state.layout.held_by(id).count(),
            format_versions: self.state.layout.servers.get(&id).and_then(|it| it.versions),
            format_level: report.filter(|it| it.started).map(|it| it.level),
            cores_busy: report.map_or(0.0, |report| report.vitals.cores_busy),
            reads_per_s: report.map_or(0.0, |report| report.vitals.reads_per_s),
            memory_bytes: report.map_or(0, |report| report.memory_bytes),
            memory_limit_bytes: report.map_or(0, |report| report.memory_limit_bytes),
            disk_bytes: sum(|replica| replica.disk_bytes),
            free_bytes: report.map_or(0, |report| report.free_bytes),
            days_left: report.map(|report| report.vitals.days_left).unwrap_or_default(),
            lag: report.map_or(0.0, |_| lag.unwrap_or(own_lag).as_secs_f64()),
        }
    }

    fn partition(&self, id: PartitionId, placement: &Placement) -> PartitionStatus {
        let is_built = |server| match placement.is_held_by(server) {
            true => placement.replicas.contains(&server),
            false => placement.ready_readers().any(|reader| reader == server),
        };
        let replica = |server| {
            let report = self.replica(server, id);
            let state = match report {
                _ if !self.reports.contains_key(&server) => ReplicaState::Down,
                _ if !is_built(server) => ReplicaState::Building,
                Some(report) if report.serving && self.is_fresh(report) => ReplicaState::Serving,
                Some(report) if report.serving => ReplicaState::Behind,
                _ => ReplicaState::CatchingUp,
            };
            let epoch = report.map_or(Epoch(0), |report| report.applied);
            ReplicaStatus { server, state, epoch, copied: report.and_then(|report| report.copied) }
        };
        let (nodes, entries) =
            self.foremost(id).map_or((0, 0), |report| (report.nodes, report.entries));
        let mut replicas = Vec::from_iter(placement.keepers().map(replica));
        let readers = replicas.split_off(placement.holders().count());
        PartitionStatus { id, nodes, entries, replicas, readers }
    }

    /// The numbers of nodes and edges, as the replicas count them. Unlike the catalog, replicas know
    /// which edges were merged as repeats.
    pub fn counts(&self, partitions: &[PartitionStatus]) -> Option<(u64, u64)> {
        let (mut nodes, mut edge_ends) = (0, 0);
        for partition in partitions {
            let report = self.foremost(partition.id).filter(|report| self.keeps_up(report))?;
            (nodes, edge_ends) = (nodes + report.nodes, edge_ends + report.edge_ends);
        }
        Some((nodes, edge_ends / 2))
    }

    /// The graph's types and relations, once it is imported. `nodes` counts those of all types.
    fn types(
        &self,
        partitions: &[PartitionStatus],
        nodes: u64,
    ) -> Option<(Vec<TypeStatus>, Vec<RelationStatus>)> {
        let schema = self.state.schema().filter(|_| !partitions.is_empty())?;
        let count = |table| -> Option<u64> {
            let reports =
                partitions.iter().map(|it| self.foremost(it.id).filter(|it| self.keeps_up(it)));
            reports.map(|report| Some(report?.counts.iter().find(|it| it.0 == table)?.1)).sum()
        };
        let types = schema.node_types.iter().map(|it| TypeStatus {
            name: it.name.clone(),
            nodes: if schema.is_typed() { count(it.table) } else { Some(nodes) },
            features: it
                .live_groups()
                .map(|it| (it.name.clone(), it.columns.dim(), it.dtype))
                .collect(),
            hidden_features: it
                .groups
                .iter()
                .filter(|it| it.is_hidden())
                .map(|it| it.name.clone())
                .collect(),
        });
        let relations =
            schema.relations.iter().filter(|it| schema.is_typed() && it.reverse_of.is_none());
        let relations = relations.map(|it| RelationStatus {
            name: <[&str; 3]>::from(schema.triple(it)).map(str::to_owned),
            edges: count(it.table),
        });
        Some((types.collect(), relations.collect()))
    }

    /// The bytes that all replicas together keep for a pinned epoch.
    fn held_by(&self, pin: Epoch) -> u64 {
        let replicas = self.reports.values().flat_map(|report| &report.replicas);
        let held = replicas.flat_map(|replica| &replica.held_by_pins);
        held.filter(|&&(epoch, _)| epoch == pin).map(|(_, bytes)| bytes).sum()
    }

    /// Whether reads from a replica are up to date. Without a majority none can know that it is, which
    /// the status says of the catalog and not of each replica.
    fn is_fresh(&self, replica: &ReplicaReport) -> bool {
        self.keeps_up(replica) && (replica.lag < BEHIND || !self.majority)
    }

    fn keeps_up(&self, replica: &ReplicaReport) -> bool {
        self.backlog(replica) < BEHIND && self.state.log.covers(replica.partition, replica.applied)
    }

    /// The age of the oldest epoch that a replica has not applied.
    fn backlog(&self, replica: &ReplicaReport) -> Duration {
        let next = self.state.log.after(replica.applied).next();
        next.map_or(Duration::ZERO, |next| self.state.now.since(next.at))
    }

    /// A partition's serving replica that has counted the newest epoch, or else its most advanced.
    fn foremost(&self, partition: PartitionId) -> Option<&ReplicaReport> {
        let reports = self
            .state
            .placement(partition)?
            .holders()
            .filter_map(|server| self.replica(server, partition));
        reports
            .filter(|report| report.serving)
            .max_by_key(|it| (it.has_counted(self.state.newest()), it.applied))
    }

    fn replica(&self, server: ServerId, partition: PartitionId) -> Option<&ReplicaReport> {
        self.reports.get(&server)?.replicas.iter().find(|replica| replica.partition == partition)
    }
}
