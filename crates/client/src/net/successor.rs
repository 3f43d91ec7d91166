//! Finds out whether a graph has gone back to a backup on fewer servers than the client knows of.
//!
//! A read believes that its history is gone once a majority of a partition's replicas say so. But the
//! servers that joined after the backup may never answer again. So a read that cannot reach a majority asks
//! every server. It gives up only if the very same graph works in another history, and no server answers for
//! its own. A cluster that has merely taken over some addresses has no graph with the same id.

use std::time::{Duration, Instant};

use shoal_protocol::history::Mark;
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::version::Level;
use shoal_protocol::{ClusterMap, Dialer, Error};

use super::discover::reply;
use super::link::{self, Link};
use super::pool::Connections;
use crate::options::Deadline;

/// The most that passes between asking one server and the next. Usually one of the first answers for the
/// client's history, and then the others are spared.
const NEXT_SERVER_AFTER: Duration = Duration::from_millis(20);

/// Whether the graph of `map`, which has this `name`, has been restored, and no server still has `seen`.
pub fn has_successor(
    (name, map, seen): (&str, &ClusterMap, Mark),
    connections: &Connections,
    dialer: &Dialer,
    deadline: Deadline,
) -> Result<bool, Error> {
    let graph = |map: &ClusterMap| map.schema.clone().map(|schema| schema.graph);
    let request = Request::Map(name.to_owned(), Some(seen.history), Level::own());
    let mut unasked = Vec::from_iter(map.servers.values());
    fastrand::shuffle(&mut unasked);
    let pause = NEXT_SERVER_AFTER.min(deadline.left() / (2 * unasked.len().max(1) as u32));
    let (mut asking, mut next_at, mut is_found) = (Vec::<Link>::new(), Instant::now(), false);
    while !(deadline.passed() || (unasked.is_empty() && asking.is_empty())) {
        deadline.check_interrupted()?;
        if let Some(address) = unasked.pop_if(|_| asking.is_empty() || next_at <= Instant::now()) {
            if let Ok(mut link) = connections.dial(address, dialer) {
                link.queue(&request, |_| ());
                asking.push(link);
            }
            next_at = Instant::now() + pause;
            continue;
        }
        let ready = link::wait(asking.iter(), pause.min(deadline.left()));
        for at in (0..asking.len()).rev().filter(|&at| ready[at]) {
            let answer = match reply(&mut asking[at]) {
                Ok(None) => continue,
                Ok(Some(Reply::Map(theirs))) => Some((theirs, true)),
                Ok(Some(Reply::Unconfirmed(answer))) => Some((answer.map, false)),
                _ => None,
            };
            asking.swap_remove(at);
            match answer.filter(|(theirs, _)| graph(theirs) == graph(map)) {
                Some((theirs, _)) if !theirs.lineage.contradicts(seen) => return Ok(false),
                // Old disk images keep the history's name, and give way when the others return.
                Some((theirs, true)) if theirs.lineage.history() != seen.history => is_found = true,
                _ => {}
            }
        }
    }
    Ok(is_found && unasked.is_empty())
}
