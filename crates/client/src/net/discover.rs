//! The first contact with a cluster: asking the user's addresses for the *map*, which has the graph's
//! schema, the servers and the placement of replicas.
//!
//! A client stays with the graph that it finds, so it must not take the word of a server that has missed
//! a swap. A server therefore has the catalog's majority confirm the graphs' names before it answers. If
//! it cannot, it says so, and the client asks the rest of the roster too. [`Hearsay`] decides when
//! unconfirmed answers will do, so that clients can still connect while the catalog has no majority.
//! A client that has only a [guess](Proof::Guess) asks again before it writes, or hands over what it read.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::frames::Malformed;
use shoal_protocol::hedging::Attempts;
use shoal_protocol::limits::{COMPANION_PREFIX, DEFAULT_GRAPH, check_graph_name};
use shoal_protocol::reads::{Reply, Request, UnconfirmedMap};
use shoal_protocol::version::Level;
use shoal_protocol::{ClusterMap, Dialer, Error, ServerId, majority};
use shoal_types::Schema;

use super::link::{self, Link};
use super::pool::Connections;
use crate::options::{Deadline, Options};

/// How long to wait for the addresses already asked before asking one more.
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(50);
/// If a map may be that of another cluster, which has reused an address, how long to wait for a better
/// one.
const SECOND_OPINION: Duration = Duration::from_secs(1);

const SILENT: &str = "did not answer";
const UNCONFIRMED: &str = "cannot reach the catalog's majority, so it may have missed a swap";

/// How sure it is that a graph has the name that was asked for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Proof {
    /// The few servers that answered know of no second graph. But they may all have missed both its
    /// import and a swap.
    Guess,
    /// No swap that had returned before the question can have been missed.
    Certain,
}

/// The graph that a cluster has under a name.
pub struct Found {
    pub schema: Schema,
    pub map: ClusterMap,
    pub proof: Proof,
}

/// The answers of servers that could not have the graph's name confirmed.
#[derive(Default)]
struct Hearsay {
    servers: BTreeSet<ServerId>,
    newest: Option<UnconfirmedMap>,
    since: Option<Instant>,
}

impl Hearsay {
    /// Whether a map has the same graph as the answers so far, but in another history.
    fn is_at_odds_with(&self, other: &ClusterMap) -> bool {
        let graph = |map: &ClusterMap| map.schema.as_ref().map(|schema| schema.graph);
        let denies =
            |a: &ClusterMap, b: &ClusterMap| a.lineage.contradicts(b.lineage.mark(b.newest));
        let own = self.newest.as_ref().map(|it| &it.map).filter(|own| graph(own) == graph(other));
        own.is_some_and(|own| denies(own, other) || denies(other, own))
    }

    fn add(&mut self, answer: UnconfirmedMap) {
        self.since.get_or_insert_with(Instant::now);
        self.servers.insert(answer.server);
        if self.newest.as_ref().is_none_or(|newest| newest.revision < answer.revision) {
            self.newest = Some(answer);
        }
    }

    /// The newest answer, and how far it can be relied on. A majority of the catalog's members has heard
    /// of every swap that returned, so any half of them includes one that has. The other servers may all
    /// have missed it. Fewer make a guess if they know of no second graph, and the rest have had
    /// `patience` to answer.
    fn verdict(&self, patience: Duration) -> Option<(&ClusterMap, Proof)> {
        let UnconfirmedMap { map, members, is_only_graph, .. } = self.newest.as_ref()?;
        let heard = members.iter().filter(|member| self.servers.contains(member)).count();
        if heard > 0 && 2 * heard >= members.len() {
            return Some((map, Proof::Certain));
        }
        (*is_only_graph && self.since?.elapsed() >= patience).then_some((map, Proof::Guess))
    }
}

/// Asks one address after another, without waiting long for any, until one has a graph with at
/// least the `needed` proof.
///
/// Another cluster may have taken over one of the addresses. So a map that lists only a minority of the
/// given addresses is used only if no server offers one that lists more.
pub fn discover(
    addresses: &str,
    options: &Options,
    connections: &Connections,
    dialer: &Dialer,
    needed: Proof,
    mut deadline: Deadline,
) -> Result<Found, Error> {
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
                    format!(
                        "has no graph named {graph:?}: run `shoal import`, or give a name that `shoal graphs` lists"
                    )
                }
                name => format!("has no graph named {name:?}: `shoal graphs` lists them"),
            };
            // A client that was given another client's `mark` looks for the graph by the history in it,
            // since the graph may have been renamed.
            (graph, options.mark.map(|mark| mark.history), problem)
        }
    };
    let given = parse(addresses)?;
    let mut addresses = Vec::from_iter(given.iter().map(|&address| address.to_owned()));
    fastrand::shuffle(&mut addresses);
    let mut problems = vec![SILENT.to_owned(); addresses.len()];
    let mut asking: Vec<(usize, Link)> = Vec::new();
    let mut attempts = Attempts::among(addresses.len(), NEXT_ADDRESS_AFTER, Instant::now());
    let second_opinion = SECOND_OPINION.min(deadline.left() / 2);
    let mut doubtful: Option<(usize, Schema, ClusterMap)> = None;
    let mut hearsay = Hearsay::default();
    let mut denials = BTreeSet::new();
    // The graph's schema if a map can be used, and otherwise why it cannot.
    let judge = |map: &ClusterMap| match map.schema.clone() {
        Some(_) if options.mark.is_some_and(|mark| map.lineage.is_short_of(mark)) => {
            Err("lacks epochs that this client has seen: it lags, or was restored".to_owned())
        }
        Some(schema) if schema.check().is_ok() => Ok(schema),
        _ if map.version == 0 => Err("is still starting".to_owned()),
        _ => Err(no_graph.clone()),
    };
    let known =
        |map: &ClusterMap| map.servers.values().filter(|it| given.contains(&it.as_str())).count();
    // If a map has none of the given addresses, the user must be calling the servers by other names, so
    // that proves nothing.
    let is_ours = |map: &ClusterMap| known(map) == 0 || 2 * known(map) > given.len();
    while !deadline.passed() {
        deadline.check_interrupted()?;
        if let Some((map, proof)) = hearsay.verdict(second_opinion)
            && proof >= needed
            && let Ok(schema) = judge(map)
            && is_ours(map)
        {
            return Ok(Found { schema, map: map.clone(), proof });
        }
        if let Some(at) = attempts.next_in_turn(addresses.len(), Instant::now()) {
            let dialled = connections.dial(&addresses[at], dialer);
            // One name may stand for all servers, as in Kubernetes.
            for address in connections.further_addresses(&addresses[at]) {
                if !addresses.contains(&address) {
                    addresses.push(address);
                    problems.push(SILENT.to_owned());
                }
            }
            match dialled {
                Ok(mut link) => {
                    link.queue(&Request::Map(graph.to_owned(), history, Level::own()), |_| ());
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
                // Whoever gives the addresses of one side of a fork gets that side.
                Ok(Some(Reply::Unconfirmed(answer)))
                    if hearsay.is_at_odds_with(&answer.map)
                        && !given.contains(&&*addresses[*at]) =>
                {
                    "is in another history".to_owned()
                }
                Ok(Some(Reply::Unconfirmed(answer))) => {
                    for address in answer.map.servers.values() {
                        if !addresses.contains(address) {
                            addresses.push(address.clone());
                            problems.push(SILENT.to_owned());
                        }
                    }
                    let problem = judge(&answer.map).err();
                    hearsay.add(answer);
                    problem.unwrap_or_else(|| UNCONFIRMED.to_owned())
                }
                Ok(Some(Reply::Map(map))) => match judge(&map) {
                    Ok(schema) if is_ours(&map) => {
                        return Ok(Found { schema, map, proof: Proof::Certain });
                    }
                    Ok(schema) => {
                        if doubtful.as_ref().is_none_or(|best| best.0 < known(&map)) {
                            doubtful = Some((known(&map), schema, map));
                        }
                        deadline = deadline.within(second_opinion);
                        "may belong to another cluster".to_owned()
                    }
                    // Only a client that has a graph already asks for certainty.
                    Err(why) if why == no_graph && needed == Proof::Certain && is_ours(&map) => {
                        return Err(Error::other_history());
                    }
                    Err(problem) => problem,
                },
                Err(why) if why.kind() == std::io::ErrorKind::Unsupported => {
                    return Err(Error::unavailable(why.to_string()));
                }
                // One server's list of tokens may be out of date.
                Ok(Some(Reply::Unauthorized(why))) => {
                    denials.insert(*at);
                    if denials.len() >= majority(addresses.len()) {
                        return Err(Error::Unauthorized(why));
                    }
                    why
                }
                Ok(Some(_)) => Malformed("not a map").to_string(),
                Err(error) => error.to_string(),
            };
            attempts.failed(asking.swap_remove(place).0, Instant::now());
        }
    }
    if let Some((_, schema, map)) = doubtful {
        return Ok(Found { schema, map, proof: Proof::Certain });
    }
    if let Some((map, proof)) = hearsay.verdict(Duration::ZERO)
        && proof >= needed
        && let Ok(schema) = judge(map)
    {
        return Ok(Found { schema, map: map.clone(), proof });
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

pub(super) fn reply(link: &mut Link) -> io::Result<Option<Reply>> {
    link.flush()?;
    link.receive()?;
    Ok(link.inbox.take()?.map(|(reply, _)| reply))
}
