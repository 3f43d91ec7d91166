//! How the leader learns which servers answer.
//!
//! In a large cluster, greeting every server each second would take most of a small machine. So one *deputy* in each
//! group greets the rest. The leader itself greets all those for which no deputy vouches, so a server is never
//! taken to be silent on another's word.

use std::time::Duration;

use futures::future::join_all;
use shoal_catalog::Layout;
use shoal_protocol::ServerId;
use tokio::time::timeout;

use super::Peers;
use super::wire::Request;

/// The servers in a group. A cluster of up to two groups has no deputies.
const GROUP: usize = 32;
/// How long a deputy waits for its group. The leader waits half as long again for the deputy.
const PATIENCE: Duration = Duration::from_millis(400);

/// What a greeting has shown.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    Well,
    DiskFails,
    /// It answers calls, but its own do not reach the catalog.
    CutOff,
    Silent,
}

impl Peers {
    /// What is found of each server on the roster. No deputy is asked about a suspect, or is one.
    pub(super) async fn probe_all(
        &self,
        layout: &Layout,
        is_suspect: impl Fn(ServerId) -> bool,
    ) -> Vec<(ServerId, Finding)> {
        let has_deputies = layout.roster().nth(2 * GROUP).is_some();
        let roster = Vec::from_iter(layout.roster().map(|(id, _)| id));
        let directly = |servers: Vec<ServerId>| {
            join_all(servers.into_iter().map(async |id| (id, self.probe(layout, id).await)))
        };
        let by_deputy = async |group: Vec<ServerId>| {
            let Some(deputy) = group.last().and_then(|&it| layout.address(it)) else {
                return Vec::new();
            };
            let request = Request::Probe(group.clone());
            let answer = timeout(PATIENCE * 3 / 2, self.ask(deputy, &request)).await;
            let well: Vec<ServerId> = answer.ok().and_then(Result::ok).unwrap_or_default();
            let (well, others): (Vec<_>, _) = group.into_iter().partition(|it| well.contains(it));
            let well = well.into_iter().map(|id| (id, Finding::Well));
            directly(others).await.into_iter().chain(well).collect()
        };
        let (mut direct, mut groups) = (Vec::new(), Vec::new());
        for group in roster.chunks(GROUP) {
            let (trusted, suspects): (_, Vec<ServerId>) =
                group.iter().partition(|&&id| has_deputies && !is_suspect(id));
            direct.extend(suspects);
            groups.push(by_deputy(trusted));
        }
        let (direct, groups) = tokio::join!(directly(direct), join_all(groups));
        direct.into_iter().chain(groups.concat()).collect()
    }

    /// A deputy's answer: those of its group that are well.
    pub async fn vouch(&self, layout: &Layout, group: Vec<ServerId>) -> Vec<ServerId> {
        let probe = async |id| {
            (timeout(PATIENCE, self.probe(layout, id)).await == Ok(Finding::Well)).then_some(id)
        };
        join_all(group.into_iter().take(GROUP).map(probe)).await.into_iter().flatten().collect()
    }

    async fn probe(&self, layout: &Layout, server: ServerId) -> Finding {
        let Some(address) = layout.address(server) else { return Finding::Silent };
        let greeting = self.claim(address).await.filter(|greeting| {
            greeting.started && greeting.charter.as_ref().map(|it| it.cluster) == layout.cluster
        });
        match greeting {
            Some(greeting) if greeting.disk_fails => Finding::DiskFails,
            Some(greeting) if greeting.is_cut_off => Finding::CutOff,
            Some(_) => Finding::Well,
            None => Finding::Silent,
        }
    }
}
