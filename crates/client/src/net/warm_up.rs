//! Connecting to the servers before the first read.
//!
//! A job's trainers all start at once, and each handshake costs a server far more than a call does. If
//! the first batch had to wait for them, it would take the servers for slow and ask others, which would
//! only add handshakes. Here no read's deadline is running yet, and the client also learns which servers
//! are on its host. A server that cannot be reached is simply left to the first read that needs it.
//!
//! In a cluster with very many readers, a client uses only a few. It then connects to those, and to the servers
//! whose addresses are this host's.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use shoal_protocol::reads::{Reply, Report, Request};
use shoal_protocol::{ClusterMap, Dialer, Error, ServerId};

use super::link::{self, Link};
use super::pool::{Connections, Lease};
use crate::options::Deadline;

/// The warm-up ends when no server has shown a sign of life for this long.
const QUIET: Duration = Duration::from_millis(500);
/// Once most servers have answered, the rest get as long again as those took, and at least this.
const LEAST_GRACE: Duration = Duration::from_millis(30);
/// How often to check on host names that are still being looked up.
const LOOK_UP_TICK: Duration = Duration::from_millis(2);

/// Sends `request`, a read of no nodes, to every server that `is_wanted` or is on this host. Each replies with
/// just a report about itself, which is passed to `answered`.
pub fn warm_up(
    connections: &Connections,
    (map, dialer): (&ClusterMap, &Dialer),
    (request, is_wanted): (&Request, impl Fn(ServerId) -> bool),
    deadline: Deadline,
    mut answered: impl FnMut(&Report),
) -> Result<(), Error> {
    let servers = map.servers.keys().take(connections.capacity(map.servers.len()));
    let mut unopened: Vec<_> = servers.filter_map(|&it| connections.lease(it, false)).collect();
    fastrand::shuffle(&mut unopened);
    let (began, mut count, mut asking) = (Instant::now(), unopened.len(), Vec::<Lease>::new());
    let mut until = began + QUIET;
    while unopened.len() + asking.len() > 0 && Instant::now() < until.min(deadline.at) {
        deadline.check_interrupted()?;
        let mut progressed = false;
        for mut lease in std::mem::take(&mut unopened) {
            let is_needed = match is_wanted(lease.server) {
                true => Ok(true),
                false => connections.is_of_this_host(&map.servers[&lease.server]),
            };
            match is_needed.and_then(|is| is.then(|| lease.open(map, dialer)).transpose()) {
                Ok(Some(link)) => {
                    link.queue(request, |_| ());
                    asking.push(lease);
                    progressed = true;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => unopened.push(lease),
                Ok(None) => count -= 1,
                Err(_) => {}
            }
        }
        let tick = if unopened.is_empty() { Deadline::TICK } else { LOOK_UP_TICK };
        let timeout = until.min(deadline.at).saturating_duration_since(Instant::now()).min(tick);
        let ready = link::wait(asking.iter().filter_map(|lease| lease.link.as_ref()), timeout);
        for at in (0..ready.len()).rev().filter(|&at| ready[at]) {
            progressed = true;
            let Some(outcome) = asking[at].link.as_mut().and_then(|it| report(it).transpose())
            else {
                continue;
            };
            let lease = asking.swap_remove(at);
            if let Some(report) = outcome.ok().filter(|report| report.server == lease.server) {
                lease.answered();
                answered(&report);
            }
        }
        if progressed {
            let most_are_done = 2 * (unopened.len() + asking.len()) < count;
            let grace = if most_are_done { began.elapsed().max(LEAST_GRACE) } else { QUIET };
            until = Instant::now() + grace.min(QUIET);
        }
    }
    for mut lease in asking {
        if lease.link.as_mut().is_some_and(|link| link.withdraw() || link.disown()) {
            lease.give_back();
        }
    }
    Ok(())
}

fn report(link: &mut Link) -> io::Result<Option<Report>> {
    link.flush()?;
    link.receive()?;
    while let Some((reply, _)) = link.inbox.take()? {
        if let Reply::Done(report) = reply {
            return Ok(Some(report));
        }
    }
    Ok(None)
}
