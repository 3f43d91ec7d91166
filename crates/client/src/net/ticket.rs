//! A batch's place in the servers' queues for [turns](shoal_protocol::turns).
//!
//! It waits at two servers, and takes the first turn that is given. So the queues stay about equally
//! long, and one dead server costs no time.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::Priority;
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::turns::{STANDING_EVERY, Standing, Verdict};

use super::link::{Link, wait};

const QUEUES: usize = 2;

pub struct Ticket {
    /// The connection to each server that was asked, and when that server last spoke or was asked.
    links: Vec<(Link, Instant)>,
    timeout: Duration,
    priority: Priority,
}

impl Ticket {
    /// A ticket for a batch that has this timeout. No server has been asked yet.
    pub fn new(timeout: Duration, priority: Priority) -> Self {
        Self { links: Vec::new(), timeout, priority }
    }

    /// Waits up to `patience` for a server to speak, and returns the best that any has said. `dial` connects
    /// to another server, in place of one that has failed or fallen silent.
    pub fn listen(
        &mut self,
        patience: Duration,
        mut dial: impl FnMut() -> Option<Link>,
    ) -> Option<Standing> {
        self.links.retain(|(_, heard)| heard.elapsed() < 4 * STANDING_EVERY);
        for mut link in (self.links.len()..QUEUES).filter_map(|_| dial()) {
            link.queue(
                &Request::Turn { timeout: self.timeout, priority: Some(self.priority) },
                |_| (),
            );
            self.links.push((link, Instant::now()));
        }
        let (ready, mut best) = (wait(self.links.iter().map(|it| &it.0), patience), None);
        for at in (0..ready.len()).rev().filter(|&at| ready[at]) {
            match receive(&mut self.links[at].0) {
                Ok(Some(Standing::Given)) => {
                    self.links = vec![self.links.swap_remove(at)];
                    return Some(Standing::Given);
                }
                Ok(Some(Standing::Queued { is_moving })) => {
                    self.links[at].1 = Instant::now();
                    best = best.max(Some(is_moving));
                }
                Ok(None) => {}
                Err(_) => drop(self.links.swap_remove(at)),
            }
        }
        best.map(|is_moving| Standing::Queued { is_moving })
    }

    /// Ends a turn that was given.
    pub fn end(self, verdict: Verdict) {
        for (mut link, _) in self.links {
            link.queue(&Request::EndTurn(verdict), |_| ());
            // The turn also ends as the connection closes.
            link.flush().ok();
        }
    }
}

/// The last standing that has arrived on a link.
fn receive(link: &mut Link) -> io::Result<Option<Standing>> {
    link.flush()?;
    link.receive()?;
    let mut last = None;
    while let Some((reply, _)) = link.inbox.take()? {
        let Reply::Turn(standing) = reply else { return Err(io::ErrorKind::InvalidData.into()) };
        last = Some(standing);
    }
    Ok(last)
}
