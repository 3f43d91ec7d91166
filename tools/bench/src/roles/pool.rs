//! Finds a trainer's *pool*, the accounts from which it takes its seeds. For most kinds of seeds, that
//! means asking the cluster.

use std::collections::BTreeSet;

use anyhow::Result;
use shoal_client::{Call, Client, Error, Sample, Source};
use shoal_workload::{Graph, Node, Pool};

use crate::SeedKind;
use crate::conductor::PATIENCE;
use crate::link::Part;

/// The most accounts that all trainers' pools together may list one by one. The lists are logged, and
/// this keeps them under 64 MB.
const MAX_LISTED: usize = 40_000_000;
const IDS_A_CALL: usize = 1 << 18;
/// With `--seeds hub`, each trainer's pool comes from a sample of at most this many of the merchant's
/// neighbors.
const HUB_ENTRIES: i32 = 200_000;

/// An account with this many edges in one window is almost sure to have an edge in every later window,
/// and so is never dropped as idle.
const BUSY_DEGREE: u64 = 30;

pub(super) fn find(part: &Part, graph: &Graph, client: &Client) -> Result<Pool> {
    let call = Call { timeout: Some(PATIENCE), ..Call::default() };
    let order = Pool::order(graph);
    if part.plan.seeds == SeedKind::Hub {
        let seeds = &[graph.id(graph.hub(part.plan.hub_edges))];
        let sample = Sample {
            seeds,
            fanouts: &[HUB_ENTRIES],
            seed: part.rank.into(),
            features: false,
            ..Sample::default()
        };
        let batch = client.sample(&sample, &call)?;
        let neighbors = batch.n_id[1..].iter().filter_map(|&id| graph.node(id));
        let accounts = neighbors.filter(|node| node.0 < graph.accounts());
        let places: BTreeSet<u32> = accounts.map(|node| order.place_of(node.0) as u32).collect();
        return Ok(Pool::of(places.into_iter().collect()));
    }

    // Trainers with the same home partition, or with none, each take a different share of the accounts,
    // so that no account is a seed twice in one pass.
    let home = part.homes[part.rank as usize];
    let alike = |homes: &[Option<u32>]| homes.iter().filter(|&&other| other == home).count() as u32;
    let share = Pool::share(graph, alike(&part.homes[..part.rank as usize]), alike(&part.homes));
    if part.plan.timed.is_some_and(|timed| timed.drops_idle()) {
        return busy_accounts(share, graph, client, &call);
    }
    let Some(home) = home else { return Ok(Pool::Range(share)) };

    let (limit, mut places) = (MAX_LISTED / part.homes.len(), Vec::new());
    for first in share.clone().step_by(IDS_A_CALL) {
        let asked = first..share.end.min(first + IDS_A_CALL as u64);
        let ids: Vec<i64> = asked.clone().map(|place| graph.id(Node(order.at(place)))).collect();
        let found = asked.zip(part.plan.at_accounts(client)?.community(&ids, &call)?);
        let at_home = found.filter(|(_, (owner, _))| owner.0 == home);
        places.extend(at_home.map(|(place, (_, community))| (community, place as u32)));
        if places.len() >= limit {
            places.truncate(limit);
            break;
        }
    }
    if part.plan.seeds != SeedKind::Community {
        return Ok(Pool::of(places.into_iter().map(|(_, place)| place).collect()));
    }
    places.sort_unstable();
    let communities = places.chunk_by(|a, b| a.0 == b.0);
    Ok(Pool::of_groups(communities.map(|same| same.iter().map(|&(_, place)| place).collect())))
}

/// Those accounts of a trainer's `share` that have enough edges not to be dropped as idle.
fn busy_accounts(
    share: std::ops::Range<u64>,
    graph: &Graph,
    client: &Client,
    call: &Call,
) -> Result<Pool> {
    let (order, source, mut busy) = (Pool::order(graph), Source::Live(client.clone()), Vec::new());
    for first in share.clone().step_by(IDS_A_CALL) {
        let mut places = Vec::from_iter(first..share.end.min(first + IDS_A_CALL as u64));
        let id = |&place: &u64| graph.id(Node(order.at(place)));
        let degrees = loop {
            match source.degrees(&Vec::from_iter(places.iter().map(id)), call) {
                Err(Error::UnknownNode { ids, .. }) => {
                    let unknown = BTreeSet::from_iter(ids);
                    places.retain(|place| !unknown.contains(&id(place)));
                }
                degrees => break degrees?,
            }
        };
        let found = places.into_iter().zip(degrees).filter(|&(_, degree)| degree >= BUSY_DEGREE);
        busy.extend(found.map(|(place, _)| place as u32));
    }
    Ok(Pool::of(busy))
}
