//! One process's connections to the servers, shared by all of its reads.
//!
//! A connection (a *link*) carries one call at a time. A read *leases* one for each call, and reads the
//! answer on its own thread, straight into its own arrays. A server gets only a few connections,
//! however many batches are in flight: a call that finds them all in use waits, while its round sends
//! others.
//!
//! A handshake costs a server as much as many calls, so lateness must not lead to new connections. A small call that is
//! cancelled keeps its link. Each server may always be dialled once, and again when that connection has carried a call or
//! after a [pause](Backoff). Any other dial is paid from the process's [`Credit`].
//!
//! Every reply ends with a *report*, which names the server's Unix socket. If that name shows that the
//! server is on this host, all its later connections go there.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rustix::io::Errno;
use shoal_protocol::Names;
use shoal_protocol::reads::{LocalSocket, Pass};
use shoal_protocol::{ClusterMap, Dialer, ServerId};
use shoal_scheduler::{Credit, Location};

use super::backoff::Backoff;
use super::files;
use super::link::{Link, Listener};
use crate::process::lock;

/// The usual limit on connections to one server. With three, two batches can be receiving rows from it while
/// a third samples there.
pub const CONNECTIONS_PER_SERVER: usize = 3;
/// A process that has cores for more large batches than that [may have](Connections::allow_for) up to this many.
const MOST_PER_SERVER: usize = 8;
/// A lease that ends wakes this many reads, since one may have changed its plan. If it woke all, a process with many
/// threads would spend its time on that, and never catch up once it was behind.
const WOKEN: usize = 2;
/// A read that has waited this long for a connection may insist on an extra one.
pub const INSIST_AFTER: Duration = Duration::from_millis(250);

/// The connections to every server.
#[derive(Default)]
pub struct Connections {
    state: Mutex<State>,
    names: Names,
    pub credit: Arc<Credit>,
}

#[derive(Default)]
struct State {
    servers: HashMap<ServerId, Server>,
    /// How many connections are idle, on all servers.
    idle: usize,
    /// The most that may be idle.
    max_idle: usize,
    /// Counts the leases that have ended, so that a waiting read cannot miss one.
    leases_ended: u64,
    /// The reads that wait for a connection, the earliest first, each with the servers that it needs.
    waiting: Vec<(Thread, Vec<ServerId>)>,
    /// How many connections to one server are allowed beyond the usual.
    more: usize,
    searches: Backoff,
}

impl State {
    fn per_server(&self) -> usize {
        CONNECTIONS_PER_SERVER + self.more
    }
}

#[derive(Default)]
struct Server {
    /// Each with the time at which it was last used.
    idle: Vec<(Link, Instant)>,
    leased: usize,
    /// When a lease last ended.
    freed: Option<Instant>,
    dials: Backoff,
    /// Why its last call failed, if none has been answered since.
    failure: Option<String>,
    /// The Unix socket that the server last named with its pass, and the server's process if it opened.
    local_socket: Option<((LocalSocket, Pass), Option<Listener>)>,
}

/// How a lease gets its connection.
enum Source {
    Idle(Box<Link>),
    Dial,
    /// The server has none, and may not be dialled yet.
    Nowhere,
}

impl Server {
    fn is_local(&self) -> bool {
        self.local_socket.is_some_and(|(_, process)| process.is_some())
    }

    /// Whether it may be dialled now. If so, that is counted. A Unix socket needs no handshake.
    fn may_dial(&mut self, credit: &Credit) -> bool {
        self.is_local()
            || self.dials.allows(Instant::now())
            || (self.failure.is_none() && credit.spend())
    }

    /// Finds a connection for a call, if it may have `most`. Returns `None` if the call should wait for a lease to end.
    fn source(&mut self, most: usize, credit: &Credit) -> Option<Source> {
        let ready = |idle: &[(Link, Instant)]| idle.iter().rposition(|it| !it.0.is_behind());
        if ready(&self.idle).is_none() {
            self.idle.retain_mut(|(link, _)| link.catch_up().is_ok());
        }
        if let Some(at) = ready(&self.idle) {
            return Some(Source::Idle(self.idle.remove(at).0.into()));
        }
        if self.leased + self.idle.len() < most && self.may_dial(credit) {
            return Some(Source::Dial);
        }
        if let Some(at) = self.idle.iter().position(|it| it.0.is_hopeless())
            && self.dials.allows(Instant::now())
        {
            self.idle.remove(at);
            return Some(Source::Dial);
        }
        let hopeful = self.idle.iter().rposition(|it| !it.0.is_hopeless());
        match hopeful.or(self.idle.len().checked_sub(1)) {
            Some(at) => Some(Source::Idle(self.idle.remove(at).0.into())),
            None => (self.leased == 0).then_some(Source::Nowhere),
        }
    }

    /// Whether a read that has waited long may open one connection too many. If no lease has ended meanwhile, their
    /// threads may be frozen, and must not block the others for want of credit.
    fn may_add_one(&mut self, credit: &Credit) -> bool {
        let is_frozen = self.freed.is_none_or(|it| it.elapsed() >= INSIST_AFTER);
        (is_frozen && self.dials.allows(Instant::now())) || credit.spend()
    }
}

/// The right to one connection to a server. Dropping it closes the connection.
pub struct Lease<'a> {
    connections: &'a Connections,
    pub server: ServerId,
    /// `None` until it is opened, if there was no idle one.
    pub link: Option<Link>,
    /// Whether the link came from the idle pool. If so, a failure may only mean that the server has
    /// closed it meanwhile.
    pub reused: bool,
    /// Whether it may open a connection.
    may_dial: bool,
    /// Whether the link goes back to the pool.
    keep: bool,
}

impl Connections {
    /// Reserves a connection, unless all of the server's are in use. A read that has waited too
    /// long may `insist` on an extra one, so that a frozen thread cannot block the others. The
    /// extra connection is closed after use.
    pub fn lease(&self, server: ServerId, insist: bool) -> Option<Lease<'_>> {
        let mut state = lock(&self.state);
        let most = state.per_server();
        if !state.servers.contains_key(&server) {
            state.max_idle = files::room_for((state.servers.len() + 1) * most);
        }
        let entry = state.servers.entry(server).or_default();
        let idle_before = entry.idle.len();
        let source = match entry.leased < most {
            true => entry.source(most, &self.credit),
            false => (insist && entry.may_add_one(&self.credit)).then_some(Source::Dial),
        };
        entry.leased += usize::from(source.is_some());
        state.idle -= idle_before - entry.idle.len();
        let (link, may_dial) = match source? {
            Source::Idle(link) => (Some(*link), false),
            Source::Dial => (None, true),
            Source::Nowhere => (None, false),
        };
        let reused = link.is_some();
        Some(Lease { connections: self, server, link, reused, may_dial, keep: false })
    }

    /// Whether a read may now search for the cluster, for which it dials addresses that are not in the pool.
    pub fn may_search(&self) -> bool {
        lock(&self.state).searches.allows(Instant::now()) || self.credit.spend()
    }

    /// Lets so many large batches each have a call at every server. A batch holds its connections for as long as its
    /// thread takes to decrypt and place the rows, so with fewer, the other cores would wait.
    pub fn allow_for(&self, batches: usize) {
        let mut state = lock(&self.state);
        let more = batches.min(MOST_PER_SERVER).saturating_sub(CONNECTIONS_PER_SERVER);
        if std::mem::replace(&mut state.more, more) < more {
            let wanted = files::room_for(state.servers.len() * state.per_server());
            state.max_idle = state.max_idle.max(wanted);
        }
    }

    /// Makes room for the connections to this many servers, and says how many can be kept.
    pub fn capacity(&self, servers: usize) -> usize {
        let mut state = lock(&self.state);
        state.max_idle = files::room_for(servers * state.per_server());
        state.max_idle
    }

    /// How many reads have nothing to do but wait for a connection.
    pub fn crowd(&self) -> u32 {
        lock(&self.state).waiting.len() as u32
    }

    /// A number to pass to [`Connections::wait`]. Take it before asking for leases.
    pub fn leases_ended(&self) -> u64 {
        lock(&self.state).leases_ended
    }

    /// Blocks until a connection to one of these `servers` may be free, unless some lease has ended since
    /// `leases_ended` was taken.
    pub fn wait(&self, leases_ended: u64, servers: Vec<ServerId>, timeout: Duration) {
        let (mut state, own) = (lock(&self.state), thread::current());
        if state.leases_ended == leases_ended {
            state.waiting.push((own.clone(), servers));
            drop(state);
            thread::park_timeout(timeout);
            lock(&self.state).waiting.retain(|it| it.0.id() != own.id());
        }
    }

    /// Starts to connect to an address over the network.
    pub fn dial(&self, address: &str, dialer: &Dialer) -> io::Result<Link> {
        let peer = self.names.resolve(address)?;
        Link::open(peer, dialer).or_else(|error| {
            let is_out_of_files = Errno::from_io_error(&error) == Some(Errno::MFILE);
            if is_out_of_files && self.close_one_idle() {
                Link::open(peer, dialer)
            } else {
                Err(error)
            }
        })
    }

    /// The addresses that a name is known to have, besides the one that [`Connections::dial`] uses.
    pub fn further_addresses(&self, name: &str) -> impl Iterator<Item = String> + use<> {
        self.names.known(name).into_iter().skip(1).map(|it| it.to_string())
    }

    /// Whether an address is one of this host's own.
    pub fn is_of_this_host(&self, address: &str) -> io::Result<bool> {
        let bound = std::net::UdpSocket::bind((self.names.resolve(address)?.ip(), 0));
        Ok(!bound.is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable))
    }

    /// Tries the Unix socket that a report names, if it is new. Says where the server is.
    pub fn locate(&self, server: ServerId, local_socket: Option<(LocalSocket, Pass)>) -> Location {
        let Some(local_socket) = local_socket else { return Location::Remote };
        let known = lock(&self.state).servers.get(&server).and_then(|entry| entry.local_socket);
        let opens = match known {
            Some((known, process)) if known == local_socket => process.is_some(),
            _ => {
                let (link, process) = match Link::open_local(local_socket, None) {
                    Ok((mut link, process)) => {
                        // Until it has sent its greeting, the link takes one of the server's few places
                        // for strangers. A failure shows again when the link is used.
                        link.flush().ok();
                        (Some(link), Some(process))
                    }
                    Err(error) if is_elsewhere(&error) => (None, None),
                    // This process may be short of files just now. The next report tries again.
                    Err(_) => return Location::Unknown,
                };
                let (mut state, opens) = (lock(&self.state), link.is_some());
                let State { servers, idle, .. } = &mut *state;
                let entry = servers.entry(server).or_default();
                entry.local_socket = Some((local_socket, process));
                if let Some(link) = link {
                    *idle = *idle + 1 - entry.idle.len();
                    entry.idle = vec![(link, Instant::now())];
                }
                opens
            }
        };
        if opens { Location::Local } else { Location::Remote }
    }

    /// A new connection to a server, which is not part of the pool.
    pub fn open(&self, server: ServerId, map: &ClusterMap, dialer: &Dialer) -> io::Result<Link> {
        if let Some(link) = self.open_local(server) {
            return Ok(link);
        }
        let address = map.servers.get(&server);
        self.dial(address.ok_or_else(|| io::Error::other("it has left the cluster"))?, dialer)
    }

    /// Connects to the server's Unix socket again, if the same process still listens there.
    fn open_local(&self, server: ServerId) -> Option<Link> {
        let (local_socket, process) = lock(&self.state).servers.get(&server)?.local_socket?;
        let opened = Link::open_local(local_socket, Some(process?));
        if opened.as_ref().is_err_and(is_elsewhere) {
            // The server has given the name up, and will name another socket. The name is remembered,
            // since an earlier report with it may still arrive.
            let mut state = lock(&self.state);
            state.servers.entry(server).or_default().local_socket = Some((local_socket, None));
        }
        opened.ok().map(|(link, _)| link)
    }

    /// Closes the connections over the network that have been idle since `then`, or longer.
    pub fn close_idle_since(&self, then: Instant) {
        let mut state = lock(&self.state);
        for entry in state.servers.values_mut() {
            entry.idle.retain(|(link, used)| link.is_local() || *used > then);
        }
        state.idle = state.servers.values().map(|entry| entry.idle.len()).sum();
    }

    /// Closes an idle connection of the server that has the most, and says whether there was one.
    fn close_one_idle(&self) -> bool {
        let mut state = lock(&self.state);
        let most = state.servers.values_mut().max_by_key(|entry| entry.idle.len());
        let closed = most.and_then(|entry| entry.idle.pop()).is_some();
        state.idle -= usize::from(closed);
        closed
    }
}

impl Lease<'_> {
    /// The connection, which is opened now if there was no idle one.
    pub fn open(&mut self, map: &ClusterMap, dialer: &Dialer) -> io::Result<&mut Link> {
        let idle = self.link.take();
        self.reused &= idle.is_some();
        let link = match idle {
            Some(link) => link,
            None if self.may_dial => self.connections.open(self.server, map, dialer)?,
            None => {
                let failure = self.with_server(|it| it.failure.clone());
                return Err(io::Error::other(failure.unwrap_or("it has not answered".into())));
            }
        };
        Ok(self.link.insert(link))
    }

    /// Takes the connection out, so that the next call opens another, if the server may be dialled.
    pub fn replace_link(&mut self) -> Option<Link> {
        self.may_dial = self.with_server(|it| it.may_dial(&self.connections.credit));
        self.link.take_if(|_| self.may_dial)
    }

    /// Ends the lease of a call that was answered.
    pub fn answered(mut self) {
        if self.link.as_mut().is_some_and(|it| !std::mem::replace(&mut it.is_proved, true)) {
            self.with_server(|it| (it.dials, it.failure) = Default::default());
        }
        self.give_back();
    }

    /// Notes why a call has failed.
    pub fn failed(&self, why: &str) {
        self.with_server(|it| it.failure = Some(why.to_owned()));
    }

    fn with_server<T>(&self, act: impl FnOnce(&mut Server) -> T) -> T {
        act(lock(&self.connections.state).servers.entry(self.server).or_default())
    }

    /// Keeps the connection for another call. It must have none under way, or one that it has [disowned](Link::disown).
    pub fn give_back(mut self) {
        self.link.iter_mut().for_each(Link::shrink);
        self.keep = true;
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let mut state = lock(&self.connections.state);
        let (has_room, most) = (state.idle < state.max_idle, state.per_server());
        let entry = state.servers.entry(self.server).or_default();
        (entry.leased, entry.freed) = (entry.leased - 1, Some(Instant::now()));
        let is_local = entry.is_local();
        let wanted = |link: &mut Link| {
            self.keep
                && has_room
                && entry.leased + entry.idle.len() < most
                && (link.is_local() || !is_local)
        };
        if let Some(link) = self.link.take_if(wanted) {
            entry.idle.push((link, Instant::now()));
            state.idle += 1;
        }
        state.leases_ended += 1;
        let waiting = state.waiting.extract_if(.., |it| it.1.contains(&self.server));
        let woken = Vec::from_iter(waiting.take(WOKEN));
        drop(state);
        woken.iter().for_each(|it| it.0.unpark());
    }
}

/// Whether a Unix socket's failure to open means that its server is not on this host.
fn is_elsewhere(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, NotFound, PermissionDenied};
    matches!(error.kind(), ConnectionRefused | NotFound | PermissionDenied)
}

#[cfg(test)]
mod tests {
    use std::os::linux::net::SocketAddrExt;
    use std::os::unix::net::{SocketAddr, UnixListener};

    use super::*;

    #[test]
    fn a_server_gets_a_connection_for_each_large_batch_that_has_a_core_within_bounds() {
        let connections = Connections::default();
        for (batches, expected) in [(0, 3), (5, 5), (200, 8), (2, 3)] {
            connections.allow_for(batches);
            let leases = std::iter::from_fn(|| connections.lease(ServerId(1), false));
            assert_eq!(Vec::from_iter(leases.take(20)).len(), expected);
        }
    }

    #[test]
    fn a_server_that_answers_nothing_is_dialled_only_as_credit_and_pauses_allow() {
        let (connections, began) = (Connections::default(), Instant::now());
        let leases = (0..10_000).filter_map(|_| connections.lease(ServerId(1), true));
        let dials = leases.filter(|it| it.may_dial).count() as u128;
        assert!((33..=34 + began.elapsed().as_millis() / 20).contains(&dials), "{dials}");
    }

    #[test]
    fn a_lease_that_ends_wakes_only_the_first_reads_that_need_its_server() {
        let connections = Connections::default();
        let needs = [vec![2], vec![1, 2], vec![1], vec![1, 3]];
        let read = |ids: Vec<u32>| (thread::current(), ids.into_iter().map(ServerId).collect());
        lock(&connections.state).waiting = needs.map(read).into();
        drop(connections.lease(ServerId(1), false));
        let left = Vec::from_iter(lock(&connections.state).waiting.drain(..).map(|it| it.1));
        assert_eq!(left, [vec![ServerId(2)], vec![ServerId(1), ServerId(3)]]);
    }

    #[test]
    fn a_late_report_does_not_bring_back_a_name_that_its_server_gave_up() -> io::Result<()> {
        let (connections, server) = (Connections::default(), ServerId(1));
        let socket = LocalSocket::new(std::process::id(), rustix::process::geteuid().as_raw())?;
        let listen = || UnixListener::bind_addr(&SocketAddr::from_abstract_name(socket.name())?);
        let listener = listen()?;
        assert_eq!(connections.locate(server, Some((socket, Pass(1)))), Location::Local);
        drop(listener);
        assert!(connections.open_local(server).is_none());
        let _impostor = listen()?;
        assert_eq!(connections.locate(server, Some((socket, Pass(1)))), Location::Remote);
        Ok(())
    }
}
