//! The first contact with a cluster: asking the user's addresses for the *map*, which has the graph's
//! schema, the servers and the placement of replicas.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::frames::Malformed;
use shoal_protocol::hedging::Attempts;
use shoal_protocol::limits::{COMPANION_PREFIX, DEFAULT_GRAPH, check_graph_name};
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::{ClusterMap, Dialer, Error};
use shoal_types::Schema;

use super::link::{self, Link};
use super::pool::Connections;
use crate::options::{Deadline, Options};

/// How long to wait for the addresses already asked before asking one more.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(50);
/// If a map may be that of another cluster, which has reused an address, how long to wait for a better
/// one.
const SECOND_OPINION: Duration = Duration::from_secs(1);

/// Asks one address after another, without waiting long for any, until one has a graph.
///
/// Another cluster may have taken over one of the addresses. So a map that lists only a minority of the
/// given addresses is used only if no server offers one that lists more.
pub fn discover(
    addresses: &str,
    options: &Options,
    connections: &Connections,
    dialer: &Dialer,
    mut deadline: Deadline,
) -> Result<(Schema, ClusterMap), Error> {
    check_graph_name(&options.graph)?;
    let (graph, history, no_graph) = match options.companion_of {
        Some(owner) => {
            let problem =
                "lacks this graph's string ids: if it was dropped or restored, connect again";
            (COMPANION_PREFIX, Some(owner), problem.to_owned())
        }
        None => {
            let graph = options.graph.as_str();
            let problem = match graph {
                DEFAULT_GRAPH => {
                    "has no graph yet: run `shoal import`, or give the name of one".to_owned()
                }
                name => format!("has no graph named {name:?}: `shoal graphs` lists them"),
            };
            // A client that was given another client's `mark` looks for the graph by the history in it,
            // since the graph may have been renamed.
            (graph, options.mark.map(|mark| mark.history), problem)
        }
    };
    let mut addresses = parse(addresses)?;
    fastrand::shuffle(&mut addresses);
    let mut problems = vec!["did not answer".to_owned(); addresses.len()];
    let mut asking: Vec<(usize, Link)> = Vec::new();
    let mut attempts = Attempts::among(addresses.len(), NEXT_ADDRESS_AFTER, Instant::now());
    let patience = deadline.left() / 2;
    let mut doubtful: Option<(usize, Schema, ClusterMap)> = None;
    while !deadline.passed() {
        deadline.check_interrupted()?;
        if let Some(at) = attempts.next_in_turn(addresses.len(), Instant::now()) {
            match connections.dial(addresses[at], dialer) {
                Ok(mut link) => {
                    link.queue(&Request::Map(graph.to_owned(), history), |_| ());
                    asking.push((at, link));
                }
                Err(error) => {
                    problems[at] = error.to_string();
                    attempts.failed(at, Instant::now());
                }
            }
            continue;
        }
        let timeout = attempts.next_at().saturating_duration_since(Instant::now());
        let timeout = timeout.min(deadline.left());
        let ready = link::wait(asking.iter().map(|asked| &asked.1), timeout);
        for place in (0..asking.len()).rev().filter(|&place| ready[place]) {
            let (at, link) = &mut asking[place];
            problems[*at] = match reply(link) {
                Ok(None) => continue,
                Ok(Some(Reply::Map(map))) => match map.schema {
                    Some(_) if options.mark.is_some_and(|mark| map.lineage.is_short_of(mark)) => {
                        "lacks epochs that this client has seen: it lags, or was restored"
                            .to_owned()
                    }
                    Some(schema) if is_sound(&schema) => {
                        let known = map
                            .servers
                            .values()
                            .filter(|it| addresses.contains(&it.as_str()))
                            .count();
                        // If the map has none of the given addresses, the user must be calling the
                        // servers by other names, so that proves nothing.
                        if known == 0 || 2 * known > addresses.len() {
                            return Ok((schema, map));
                        }
                        if doubtful.as_ref().is_none_or(|best| best.0 < known) {
                            doubtful = Some((known, schema, map));
                        }
                        deadline = deadline.within(SECOND_OPINION.min(patience));
                        "may belong to another cluster".to_owned()
                    }
                    _ if map.version == 0 => "is still starting".to_owned(),
                    _ => no_graph.clone(),
                },
                Ok(Some(Reply::Rejected(why))) => return Err(Error::unavailable(why)),
                Ok(Some(Reply::Unauthorized(why))) => return Err(Error::Unauthorized(why)),
                Ok(Some(_)) => Malformed("not a map").to_string(),
                Err(error) => error.to_string(),
            };
            attempts.failed(asking.swap_remove(place).0, Instant::now());
        }
    }
    if let Some((_, schema, map)) = doubtful {
        return Ok((schema, map));
    }
    if problems.iter().all(|problem| *problem == no_graph) {
        return Err(Error::unavailable(format!("the cluster {no_graph}")));
    }
    let each = addresses.iter().zip(problems).map(|(address, why)| format!("{address}: {why}"));
    Err(Error::unavailable(format!(
        "no graph was found within {:?} ({}): check the addresses, and that the servers are running",
        deadline.timeout,
        each.take(8).collect::<Vec<_>>().join("; ")
    )))
}

fn parse(addresses: &str) -> Result<Vec<&str>, Error> {
    let is_host = |host: &str| !host.is_empty() && !host.contains('/');
    let checked = |address| match str::rsplit_once(address, ':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(address),
        _ => Err(Error::InvalidArgument(format!(
            "{address:?} is not an address: write host:port, with commas between several"
        ))),
    };
    addresses.split(',').map(str::trim).map(checked).collect()
}

fn reply(link: &mut Link) -> io::Result<Option<Reply>> {
    link.flush()?;
    link.receive()?;
    Ok(link.inbox.take()?.map(|(reply, _)| reply))
}

fn is_sound(schema: &Schema) -> bool {
    (1..=Schema::MAX_PARTITIONS).contains(&schema.partitions)
}
