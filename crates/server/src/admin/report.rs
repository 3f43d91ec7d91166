//! One server's report on itself. The cluster's status is built from the reports of all servers.

use std::time::Duration;

use shoal_catalog::Receipt;
use shoal_protocol::version::Level;
use shoal_replication::Role;
use shoal_types::{Epoch, GraphId};
use tokio::time::{Instant, sleep};

use super::survey::BEHIND;
use crate::allocator::resident_bytes;
use crate::replicas::{PurgeReport, ReplicaReport};
use crate::server::Server;
use crate::vitals::{Cause, Vitals};

/// How long a report waits for this server's replicas to apply the newest epoch, so that the status
/// counts the nodes and edges of the last write.
const SETTLE: Duration = Duration::from_millis(200);
/// A server is not ready once it has heard from no majority of the catalog for this long. An election is far shorter.
const CUT_OFF: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Report {
    /// Whether the catalog has given it an incarnation.
    pub started: bool,
    /// If this server should be taking part in the catalog and is not, the reason.
    pub waiting: Option<String>,
    /// Each catalog member's address, and whether that member votes and keeps up. Only the leader fills
    /// this in.
    pub seats: Option<Vec<(String, bool)>>,
    pub replicas: Vec<ReplicaReport>,
    /// The process's resident memory, plus the size of the rows that are on disk only for lack of room.
    pub memory_bytes: u64,
    pub memory_limit_bytes: u64,
    pub free_bytes: u64,
    /// Writes are refused once the disk has no more than this many bytes free.
    pub reserve_bytes: u64,
    pub vitals: Vitals,
    /// The level of its program.
    pub level: Level,
    /// The start that this process is, once the catalog has recorded it. Programs of level 0 do not say.
    pub run: Option<Receipt>,
    /// For each graph.
    pub purges: Vec<(GraphId, PurgeReport)>,
}
shoal_wire::message! {
    Report {
        1: started, 2: waiting, 3: seats, 4: replicas, 5: memory_bytes, 6: memory_limit_bytes,
        7: free_bytes, 8: reserve_bytes, 9: vitals, 390: level, 391: run, 460: purges
    }
}

impl Server {
    pub(crate) fn report(&self) -> Report {
        let status = self.member.group().status();
        let waiting = self.member_waits().map(|why| why.to_string());
        let seats = status
            .seats
            .into_iter()
            .map(|seat| (seat.address, seat.voter && seat.keeping_up != Some(false)));
        let (reserve_bytes, shortage) =
            self.serving.get().map(|serving| serving.headroom()).unwrap_or_default();
        let mut vitals = self.vitals.lock().clone();
        let unopened = |error| Cause::Unopened.with(format!("it cannot open its graphs: {error}"));
        let unopened = self.opening_error.lock().clone().map(unopened);
        vitals.write_trouble = vitals.write_trouble.or(shortage).or(unopened);
        if let Some(trouble) = vitals.disk_trouble().filter(|_| self.folder.keeps_old_history()) {
            let hint = "its data folder keeps an old history in `lost-*`, which you may delete";
            vitals.write_trouble = Some(trouble.cause.with(format!("{trouble}; {hint}")));
        }
        let (resident, _) = resident_bytes().unwrap_or_default();
        let rows_on_disk = self.serving.get().map_or(0, |it| it.graphs.budget().lacking_bytes());
        Report {
            started: self.serving.get().is_some(),
            waiting,
            seats: (status.role == Role::Leader).then(|| seats.collect()),
            replicas: self.serving.get().map(|serving| serving.replicas()).unwrap_or_default(),
            memory_bytes: resident + rows_on_disk,
            memory_limit_bytes: crate::budget::memory_limit_bytes(),
            free_bytes: self.folder.free_bytes(),
            reserve_bytes,
            vitals,
            level: Level::own(),
            run: self.serving.get().map(|it| it.me),
            purges: (self.serving.get().iter().flat_map(|it| it.graphs.all()))
                .map(|it| (it.gateway.graph(), it.replicas.purge.lock().clone()))
                .collect(),
        }
    }

    pub(crate) async fn report_at(&self, wanted: Option<(GraphId, Epoch)>) -> Report {
        let deadline = Instant::now() + SETTLE;
        loop {
            for graph in self.serving.get().map(|it| it.graphs.all()).iter().flatten() {
                let _ = tokio::time::timeout_at(deadline, graph.replicas.recount()).await;
            }
            let report = self.report();
            let lacks = |it: &ReplicaReport| {
                wanted.is_some_and(|(graph, epoch)| it.graph == graph && it.applied < epoch)
            };
            let settled = !report.replicas.iter().any(|replica| replica.serving && lacks(replica));
            if settled || Instant::now() >= deadline {
                return self.with_lags(self.with_counts(report, wanted).await);
            }
            sleep(SETTLE / 10).await;
        }
    }

    /// Gives a graph's replicas their counts at the `wanted` epoch.
    async fn with_counts(&self, mut report: Report, wanted: Option<(GraphId, Epoch)>) -> Report {
        let Some((graph, epoch)) = wanted else { return report };
        let Some(hosted) = self.serving.get().and_then(|it| it.graphs.get(graph)) else {
            return report;
        };
        let sizes = tokio::time::timeout(SETTLE, hosted.replicas.sizes_at(epoch)).await;
        for (partition, size) in sizes.unwrap_or_default() {
            let is_meant = |it: &&mut ReplicaReport| (it.graph, it.partition) == (graph, partition);
            if let Some(own) = report.replicas.iter_mut().find(is_meant) {
                (own.nodes, own.edge_ends, own.are_counts_rough) =
                    (size.nodes, size.edge_ends, false);
                own.counts.iter_mut().zip(size.by_table).for_each(|(rough, exact)| *rough = exact);
            }
        }
        report
    }

    /// Adds the `lag` of a batch that is read from each replica. If this server has had no
    /// confirmation of a replica's epoch, all that is known is that the replica is behind.
    fn with_lags(&self, mut report: Report) -> Report {
        let confirmed = |it: &ReplicaReport| self.mirror.graph(it.graph)?.confirmed(it.applied);
        for replica in &mut report.replicas {
            replica.lag = confirmed(replica).map_or(BEHIND, |at| at.elapsed());
        }
        report
    }

    /// Why this server is not ready yet, if it is not. A rolling restart waits for this to be
    /// `None`.
    pub(crate) fn unreadiness(&self) -> Option<String> {
        if self.member.hold().stopped_for().is_some() {
            return self.trouble_with_histories();
        }
        let (state, report) = (self.mirror.state(), self.report());
        // A writer whose writes are too large must not be able to take the server out of service.
        let trouble = report.vitals.disk_trouble().filter(|it| it.cause != Cause::LargeWrite);
        if let Some(trouble) = trouble {
            return Some(format!("the disk takes no writes: {trouble}"));
        }
        let seated = self.mirror.seats().borrow().members.contains(&self.address);
        if let Some(why) = report.waiting.filter(|_| seated) {
            return Some(why);
        }
        let Some(me) = state.layout.server_at(&self.address).filter(|_| report.started) else {
            return Some("waiting for the catalog".into());
        };
        if self.mirror.confirmed(Epoch(u64::MAX)).is_some_and(|at| at.elapsed() > CUT_OFF) {
            return Some("no majority of the catalog answers, so writes fail".into());
        }
        self.mirror.graphs().into_iter().find_map(|(name, graph, mirror)| {
            let serves = |partition| {
                report
                    .replicas
                    .iter()
                    .any(|it| (it.graph, it.partition) == (graph, partition) && it.serving)
            };
            let (state, map) = (mirror.state(), mirror.map());
            if state.layout.purged_by(me) < state.layout.finished_erasure() {
                return Some(format!("erased nodes of graph {name:?} are still in its files"));
            }
            let mut own = state.layout.held_by(me).filter(|&it| map.replicas(it).contains(&me));
            let partition = own.find(|&partition| !serves(partition))?;
            Some(format!("partition {partition} of graph {name:?} is catching up"))
        })
    }
}
