//! The operator's requests that concern a cluster's graphs: a status that covers them all, dropping a
//! graph, and swapping two.

use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::{Conditions, Layout, Order};
use shoal_protocol::limits::{COMPANION_PREFIX, DEFAULT_GRAPH, MAX_NAME_BYTES};
use shoal_protocol::status::{ClusterStatus, GraphStatus};
use shoal_protocol::version::Level;
use shoal_protocol::{Error, proto};
use shoal_types::Epoch;
use tokio::time::{Instant, timeout};

use super::advice;
use crate::catalog::ProposeError;
use crate::catalog::wire::Request;
use crate::server::Server;

/// How long a drop or swap waits for each server to learn of it.
const HEARING: Duration = Duration::from_secs(1);

impl Server {
    /// The cluster's status. Its epoch, pins and partitions are those of the graph `name`. Without a
    /// name, they are those of the default graph, or of the first graph if there is no default. Its
    /// health, problems and figures for each server cover every graph.
    pub(crate) async fn status_of(&self, name: Option<&str>) -> Result<ClusterStatus, Error> {
        if name.is_some_and(|name| name.len() > MAX_NAME_BYTES) {
            return Err(Error::InvalidArgument("that is too long to be a graph's name".into()));
        }
        let choose = |layout: &Layout| {
            let first =
                || layout.names.iter().find(|(name, _)| !name.starts_with('.')).map(|it| it.1);
            let named = layout.names.get(name.unwrap_or(DEFAULT_GRAPH));
            named.or_else(|| first().filter(|_| name.is_none())).copied()
        };
        let survey = self.survey(choose).await;
        let (mut status, shown) =
            (advice::status(&survey), survey.state.schema().map(|it| it.graph));
        if let Some(name) = name.filter(|_| status.catalog.majority && shown.is_none()) {
            return Err(Error::no_graph(name));
        }
        if let Some(schema) = survey.state.schema().filter(|_| status.catalog.majority) {
            status.clock = self.clock_of(schema).await;
        }
        for (name, state) in &survey.graphs {
            let own = advice::status(&survey.of_graph(state.clone()));
            status.graphs.push(GraphStatus {
                name: name.clone(),
                history: own.schema.map(|_| state.mark().history.to_string()),
                epoch: own.epoch,
                nodes: own.nodes,
                edges: own.edges,
                dim: state.schema().map_or(0, |schema| schema.dim()),
                healthy: own.healthy,
            });
            if state.schema().map(|it| it.graph) == shown {
                status.graph = Some(name.clone());
            } else {
                include(&mut status, name, own);
            }
        }
        Ok(status)
    }

    /// Drops or swaps graphs. It returns once every server that answers has learned of the change, so
    /// that clients get the new names from them even if the catalog then loses its majority.
    pub(super) async fn change_names(
        &self,
        mut order: Order,
        deadline: Instant,
    ) -> Result<(), Error> {
        if let Order::Drop { name, .. } = &mut order {
            // An import or a restore begins with the string ids, and may have got no further.
            let state = self.proposer.newest_state(deadline).await?;
            let strings = format!("{COMPANION_PREFIX}{name}");
            let has = |name: &String| state.layout.names.contains_key(name);
            if !has(name) && has(&strings) {
                *name = strings;
            }
        }
        self.protect_string_ids(&order, deadline).await?;
        self.compare_ties(&mut order, deadline).await?;
        self.proposer.order(order, deadline).await.map_err(ProposeError::of_change)?;
        // The change has been made, so nothing that follows may be reported as a failure.
        let Ok(state) = self.proposer.newest_state(deadline).await else { return Ok(()) };
        let request = Request::Reach(state.revision);
        let tell = |address| timeout(HEARING, self.peers.ask::<()>(address, &request));
        join_all(state.layout.roster().map(|(_, server)| tell(&server.address))).await;
        Ok(())
    }

    /// Tells the catalog which of the graphs that might take over from one another are not shown to have had the same
    /// [ties](crate::gateway::ties).
    async fn compare_ties(&self, order: &mut Order, deadline: Instant) -> Result<(), Error> {
        let layout = self.proposer.newest_state(deadline).await?.layout.clone();
        let (pairs, conditions) = match order {
            Order::Swap { names: [a, b], conditions, .. } => {
                (vec![[&*a, &*b], [&*b, &*a]], conditions)
            }
            Order::Drop { name, conditions, .. } => {
                let name = &*name;
                let others = layout.names.keys().filter(|it| *it != name);
                (others.map(|it| [name, it]).collect(), conditions)
            }
            _ => return Ok(()),
        };
        if conditions.force || !layout.has(Level::WHOLE_RECORDS) {
            return Ok(());
        }
        // The rest of the time is for the order itself.
        let until = deadline - deadline.saturating_duration_since(Instant::now()) / 3;
        let unlike = |[name, heir]: [&String; 2]| {
            let [own, heir] = [name, heir].map(|it| {
                let (id, state) = self.mirror.named(it).map(|(id, it)| (id, it.state()))?;
                let is_timed = state.newest() >= Epoch::IMPORT && state.schema()?.timed.is_some();
                is_timed.then_some((id, state.layout.has_removals))
            });
            async move {
                let ((own, _), (heir, _)) = own.zip(heir).filter(|(a, b)| a.1 || b.1)?;
                let agree = async {
                    let graphs = &self.started()?.graphs;
                    let own = graphs.wait_for(own, until).await?;
                    own.gateway
                        .ties_agree_with(&graphs.wait_for(heir, until).await?.gateway, until)
                        .await
                };
                (agree.await != Ok(true)).then_some((own, heir))
            }
        };
        conditions.unlike =
            join_all(pairs.into_iter().map(unlike)).await.into_iter().flatten().collect();
        Ok(())
    }

    /// A graph's string ids are held in a hidden second graph, its companion. This refuses to drop or
    /// swap a companion on its own. The exception is a companion that an unfinished import left without
    /// its graph, which may be dropped. The catalog checks such a drop again, since an import may begin
    /// after this check.
    async fn protect_string_ids(&self, order: &Order, deadline: Instant) -> Result<(), Error> {
        let owner = match order {
            Order::Swap { names, .. } => {
                names.iter().find_map(|it| it.strip_prefix(COMPANION_PREFIX))
            }
            Order::Drop { name, .. } => name.strip_prefix(COMPANION_PREFIX),
            _ => None,
        };
        let Some(owner) = owner else { return Ok(()) };
        if matches!(order, Order::Drop { .. }) {
            self.proposer.newest_state(deadline).await?;
            let schema = self.mirror.named(owner).and_then(|(_, it)| it.state().schema().cloned());
            if schema.is_none_or(|schema| schema.names().is_none()) {
                return Ok(());
            }
        }
        Err(Error::InvalidArgument(format!(
            "{COMPANION_PREFIX}{owner} holds the string ids of the graph {owner}, and is dropped or \
             swapped only together with it: name {owner} instead"
        )))
    }
}

/// The conditions of a swap or a drop.
pub(super) fn conditions(given: Option<proto::Conditions>) -> Result<Conditions, Error> {
    let proto::Conditions { histories, force } = given.unwrap_or_default();
    let parse = |(name, history): (String, String)| Ok((name, history.parse()?));
    let histories = histories.into_iter().map(parse).collect::<Result<_, Error>>()?;
    Ok(Conditions { histories, force, unlike: Vec::new() })
}

/// Adds what another graph contributes to the cluster's status.
fn include(status: &mut ClusterStatus, name: &str, other: ClusterStatus) {
    status.healthy &= other.healthy;
    status.available &= other.available;
    for (server, other) in status.servers.iter_mut().zip(other.servers) {
        server.replicas += other.replicas;
        server.disk_bytes += other.disk_bytes;
        server.lag = server.lag.max(other.lag);
    }
    for problem in other.problems {
        if !status.problems.contains(&problem) {
            status.problems.push(format!("graph {name:?}: {problem}"));
        }
    }
}
