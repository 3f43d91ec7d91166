//! Makes a write's parts durable, with one call to each server and without waiting for the slowest.
//!
//! A partition is ready when a majority of its replicas has synced its part, and a majority is
//! keeping up with the log. The second condition is the backpressure on writers. It also applies to
//! partitions that the write touches without changing. A server is called again only while a
//! partition that is not ready needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use shoal_catalog::{Receipt, State, WriteId};
use shoal_protocol::{Error, ServerId, majority};
use shoal_types::{GraphId, PartitionId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::no_majority;
use super::rounds::Rounds;
use super::split::Split;
use crate::replicas::PartName;
use crate::replicas::messages::{Store, Stored};

/// How long calls may continue after a majority has answered. A replica that still lacks a part
/// fetches it later.
const LINGER: Duration = Duration::from_secs(1);
const FIRST_RETRY: Duration = Duration::from_millis(20);
const MAX_RETRY: Duration = Duration::from_millis(320);

/// One server's share in a write.
#[derive(Default)]
struct Holder {
    touched: Vec<PartitionId>,
    receipt: Option<Receipt>,
    keeping_up: Vec<PartitionId>,
    /// How long the next call to it waits.
    pause: Duration,
    problem: Option<String>,
}

/// Returns the receipts for a commit by `state`'s layout, or names the partitions that are not ready.
pub(super) async fn store(
    rounds: &Arc<Rounds<Store>>,
    state: &State,
    graph: GraphId,
    write: WriteId,
    split: &Split,
    deadline: Instant,
) -> Result<Vec<Receipt>, Error> {
    let mut holders: BTreeMap<ServerId, Holder> = BTreeMap::new();
    for &partition in &split.touched {
        for server in state.placement(partition).into_iter().flat_map(|placed| placed.holders()) {
            holders.entry(server).or_default().touched.push(partition);
        }
    }
    let call = |server, holder: &mut Holder| {
        // A server that has given its receipt is only asked whether it has caught up.
        let unsent = holder.touched.iter().filter(|_| holder.receipt.is_none());
        let named = |&partition| {
            Some((PartName { write, partition }, split.parts.get(&partition)?.clone()))
        };
        let parts = unsent.filter_map(named).collect();
        let (rounds, pause) = (rounds.clone(), holder.pause);
        holder.pause = (pause * 2).clamp(FIRST_RETRY, MAX_RETRY);
        async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (server, rounds.ask(graph, server, Store { parts }).await)
        }
    };
    let mut calls: FuturesUnordered<_> = holders.iter_mut().map(|(&s, h)| call(s, h)).collect();

    let mut waiting: BTreeSet<PartitionId> = split.touched.clone();
    while !waiting.is_empty() {
        let Ok(Some((server, answer))) = timeout_at(deadline, calls.next()).await else {
            let needed = holders.values().filter(|h| h.touched.iter().any(|p| waiting.contains(p)));
            let problem = needed.filter_map(|holder| holder.problem.clone()).next();
            return Err(no_majority(waiting.into_iter().collect(), problem));
        };
        holders.entry(server).and_modify(|holder| holder.hear(server, answer));
        for partition in &holders[&server].touched {
            if is_ready(state, split, &holders, *partition) {
                waiting.remove(partition);
            }
        }
        if let Some(holder) = holders.get_mut(&server)
            && holder.touched.iter().any(|p| waiting.contains(p) && !holder.keeping_up.contains(p))
        {
            calls.push(call(server, holder));
        }
    }
    if !calls.is_empty() {
        tokio::spawn(timeout(LINGER, calls.count()).map(drop));
    }
    Ok(holders.into_values().filter_map(|holder| holder.receipt).collect())
}

impl Holder {
    fn hear(&mut self, server: ServerId, answer: Result<Stored, String>) {
        match answer {
            Ok(Stored { receipt, keeping_up }) => {
                // Only the first answer came with parts. A later one may be from a later incarnation.
                self.receipt.get_or_insert(receipt);
                let is_behind = !self.touched.iter().all(|at| keeping_up.contains(at));
                self.problem =
                    is_behind.then(|| format!("server {server} is overloaded or catching up"));
                self.keeping_up = keeping_up;
            }
            Err(problem) => self.problem = Some(problem),
        }
    }
}

fn is_ready(
    state: &State,
    split: &Split,
    holders: &BTreeMap<ServerId, Holder>,
    partition: PartitionId,
) -> bool {
    let Some(placement) = state.placement(partition) else { return false };
    let keeps_up = |server: &&ServerId| holders[*server].keeping_up.contains(&partition);
    let is_synced = |server| holders[&server].receipt.is_some();
    placement.replicas.iter().filter(keeps_up).count() >= majority(placement.replicas.len())
        && (!split.parts.contains_key(&partition) || placement.is_durable(is_synced))
}
