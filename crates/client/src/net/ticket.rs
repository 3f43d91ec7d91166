//! A batch's place in the queue for [turns](shoal_protocol::turns).
//!
//! It asks the giver, and the next server too if that is slow to answer. A server that fails or stays silent is passed
//! over for a while, so a dead giver costs a process one short wait.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::turns::{STANDING_EVERY, Standing, Terms, Verdict};
use shoal_protocol::version::Level;
use shoal_protocol::{ClusterMap, Priority, ServerId};
use shoal_scheduler::TurnLimit;

use super::link::{Link, wait};
use crate::process::lock;

/// A server that has answered is given up after this much silence.
const LONGEST_SILENCE: Duration = STANDING_EVERY.saturating_mul(4);
/// The next server is asked too after one standing's time, or the batch's timeout divided by this.
const NEXT_AFTER: u32 = 8;
/// A server is passed over for the first of these, and up to the second while it answers no reads either.
const PASSED_OVER_FOR: (Duration, Duration) = (Duration::from_secs(10), Duration::from_secs(60));
/// What a giver has learned holds for this long.
const LIMIT_KNOWN_FOR: Duration = Duration::from_secs(20);

/// What a process knows of the servers that give turns.
#[derive(Default)]
pub struct Givers(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// When each last failed or was silent.
    failed: HashMap<ServerId, Instant>,
    /// The connections of turns that have ended.
    idle: Vec<(ServerId, Link)>,
    /// The limit of the last turn, and when that was given.
    limit: Option<(u32, Instant)>,
}

pub struct Ticket<'a> {
    givers: &'a Givers,
    request: Request,
    next_after: Duration,
    /// Whether all clients ask the same server. Before that level, each takes any.
    is_shared: bool,
    /// In the order in which they were asked. Once the turn is given, there is one.
    asked: RefCell<Vec<Asked>>,
    /// When the giver was last told that the batch is alive.
    kept: Cell<Instant>,
}

struct Asked {
    server: ServerId,
    link: Link,
    /// When it last spoke, or was asked.
    heard: Instant,
    has_answered: bool,
}

impl Givers {
    /// A ticket for a batch of this shape and timeout. No server has been asked yet.
    pub fn ticket(
        &self,
        map: &ClusterMap,
        (shape, is_straggler): (u64, bool),
        timeout: Duration,
        priority: Priority,
    ) -> Ticket<'_> {
        let known = lock(&self.0).limit.filter(|it| it.1.elapsed() < LIMIT_KNOWN_FOR);
        // The limit that the process knows may be that of the other queue.
        let known = known.filter(|_| !is_straggler);
        let first_limit = known.map_or(TurnLimit::first(map.servers.len()), |it| it.0);
        let is_shared = map.level >= Level::SHARED_TURNS;
        let terms = is_shared.then_some(Terms { shape, first_limit, is_straggler });
        let request = Request::Turn { timeout, priority: Some(priority), terms };
        Ticket {
            givers: self,
            request,
            next_after: STANDING_EVERY.min(timeout / NEXT_AFTER),
            is_shared,
            asked: RefCell::default(),
            kept: Instant::now().into(),
        }
    }

    /// Gives the servers that have been passed over another chance, if that is due. `has_answered_within` says whether
    /// one has lately answered a read.
    pub fn review(&self, has_answered_within: impl Fn(ServerId, Duration) -> bool) {
        let (least, most) = PASSED_OVER_FOR;
        lock(&self.0).failed.retain(|&server, then| {
            then.elapsed() < if has_answered_within(server, least) { least } else { most }
        });
    }

    fn pass_over(&self, server: ServerId) {
        let mut known = lock(&self.0);
        known.failed.insert(server, Instant::now());
        known.idle.retain(|it| it.0 != server);
    }
}

impl Ticket<'_> {
    /// Waits up to `patience` for a server to speak, and returns what it said. `dial` connects to one.
    pub fn listen(
        &mut self,
        map: &ClusterMap,
        patience: Duration,
        dial: impl FnOnce(ServerId) -> Option<Link>,
    ) -> Option<Standing> {
        if self
            .asked
            .get_mut()
            .iter()
            .all(|it| !it.has_answered && it.heard.elapsed() >= self.next_after)
        {
            self.ask_another(map, dial);
        }
        let (givers, asked) = (self.givers, self.asked.get_mut());
        let patience = if asked.is_empty() { Duration::ZERO } else { patience };
        let Some(at) = wait(asked.iter().map(|it| &it.link), patience).iter().position(|&it| it)
        else {
            for silent in asked.extract_if(.., |it| it.heard.elapsed() >= LONGEST_SILENCE) {
                givers.pass_over(silent.server);
            }
            return None;
        };
        let Ok(standing) = receive(&mut asked[at].link, self.is_shared) else {
            // A server closes a connection that has long been idle, or whose client was frozen.
            let failed = asked.remove(at);
            if !failed.link.is_proved {
                givers.pass_over(failed.server);
            }
            return None;
        };
        let standing = standing?;
        asked.truncate(at + 1);
        asked.drain(..at).for_each(|silent| givers.pass_over(silent.server));
        let own = &mut asked[0];
        (own.heard, own.has_answered, own.link.is_proved) = (Instant::now(), true, true);
        if let Standing::Given { limit } = standing {
            self.kept.set(own.heard);
            lock(&givers.0).limit = Some((limit, own.heard));
        }
        Some(standing)
    }

    fn ask_another(&mut self, map: &ClusterMap, dial: impl FnOnce(ServerId) -> Option<Link>) {
        let (asked, mut known) = (self.asked.get_mut(), lock(&self.givers.0));
        let unasked =
            map.servers.keys().filter(|&&server| asked.iter().all(|it| it.server != server));
        let rank = |server: &&ServerId| {
            (known.failed.get(server).copied(), if self.is_shared { 0 } else { fastrand::u32(..) })
        };
        let Some(&server) = unasked.min_by_key(rank) else { return };
        known.idle.retain(|it| it.0 == server);
        let idle = known.idle.pop().map(|it| it.1);
        drop(known);
        let Some(mut link) = idle.or_else(|| dial(server)) else {
            return self.givers.pass_over(server);
        };
        link.queue(&self.request, |_| ());
        asked.push(Asked { server, link, heard: Instant::now(), has_answered: false });
    }

    /// Leaves without a turn, and passes over the servers that have not answered.
    pub fn give_up(self) {
        let silent = self.asked.into_inner().into_iter().filter(|it| !it.has_answered);
        silent.for_each(|it| self.givers.pass_over(it.server));
    }

    /// Shows the giver that the batch is alive, if that is due.
    pub fn keep(&self) {
        if self.is_shared && self.kept.get().elapsed() >= STANDING_EVERY {
            self.kept.set(Instant::now());
            // The batch needs no turn to go on.
            self.asked.borrow_mut().retain_mut(|it| send(&mut it.link, &Request::KeepTurn).is_ok());
        }
    }

    /// Ends a turn that was given. It also ends if the ticket is dropped.
    pub fn end(self, verdict: Verdict) {
        for Asked { server, mut link, .. } in self.asked.into_inner() {
            let is_sent = send(&mut link, &Request::EndTurn(verdict)).is_ok() && !link.is_behind();
            if is_sent && self.is_shared {
                lock(&self.givers.0).idle.push((server, link));
            }
        }
    }
}

fn send(link: &mut Link, request: &Request) -> io::Result<()> {
    link.queue(request, |_| ());
    link.flush()
}

/// The last standing that has arrived on a link. The client may have promised to answer each that leaves it queued.
fn receive(link: &mut Link, must_answer: bool) -> io::Result<Option<Standing>> {
    link.flush()?;
    link.receive()?;
    let mut last = None;
    while let Some((reply, _)) = link.inbox.take()? {
        let Reply::Turn(standing) = reply else { return Err(io::ErrorKind::InvalidData.into()) };
        if must_answer && matches!(standing, Standing::Queued { .. }) {
            send(link, &Request::KeepTurn)?;
        }
        last = Some(standing);
    }
    Ok(last)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_giver_is_not_asked_by_the_next_batch() -> io::Result<()> {
        let silent = std::net::TcpListener::bind("127.0.0.1:0")?;
        let servers = (0..3).map(|id| (ServerId(id), String::new())).collect();
        let map = ClusterMap { servers, level: Level::SHARED_TURNS, ..ClusterMap::default() };
        let (givers, address, mut dialled) = (Givers::default(), silent.local_addr()?, Vec::new());
        for _ in 0..2 {
            let mut ticket = givers.ticket(&map, (0, false), Duration::MAX, Priority::Normal);
            ticket.listen(&map, Duration::ZERO, |server| {
                dialled.push(server.0);
                Link::open(address, &Default::default()).ok()
            });
            ticket.give_up();
        }
        assert_eq!(dialled, [0, 1]);
        Ok(())
    }

    #[test]
    fn all_clients_ask_the_servers_in_one_order() {
        let servers = (0..16).map(|id| (ServerId(id), String::new())).collect();
        let map = ClusterMap { servers, level: Level::SHARED_TURNS, ..ClusterMap::default() };
        let (givers, mut dialled) = (Givers::default(), Vec::new());
        for _ in 0..4 {
            let mut ticket = givers.ticket(&map, (0, false), Duration::MAX, Priority::Normal);
            ticket.listen(&map, Duration::ZERO, |server| {
                dialled.push(server.0);
                None
            });
        }
        assert_eq!(dialled, [0, 1, 2, 3]);
    }
}
