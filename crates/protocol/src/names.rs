//! Looking up host names without blocking.
//!
//! The system's resolver can block for many seconds and cannot be interrupted. So each look-up runs on a
//! thread of its own, and a read that needs a name before it is known asks another replica meanwhile.
//! A name that has been found once keeps its addresses until a later look-up finds others.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use hyper_util::client::legacy::connect::dns::Name;
use tonic::codegen::{BoxFuture, Service};

/// A name is looked up again if a connection is opened this long after the last look-up ended.
const REFRESH_AFTER: Duration = Duration::from_secs(1);
/// The first look-up of a name is waited for this long, which is enough for a hosts file or a cache.
const FIRST_WAIT: Duration = Duration::from_millis(2);

/// A gRPC connection waits this long for a name's first look-up, and checks this often.
const CONNECTION_WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(2));
/// It tries at most this many addresses, which share its time to connect.
const ADDRESSES_TRIED: usize = 4;

/// The addresses of the names that one process has asked for. Clones share them.
#[derive(Clone, Debug)]
pub struct Names {
    shared: Arc<(Mutex<HashMap<String, Entry>>, Condvar)>,
    /// How many gRPC connections have looked up a name.
    connections: Arc<AtomicUsize>,
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

#[derive(Debug, Default)]
struct Entry {
    /// The last addresses that were found or, if none ever were, the last error.
    found: Option<Result<Vec<SocketAddr>, String>>,
    ended: Option<Instant>,
    under_way: bool,
}

impl Default for Names {
    fn default() -> Self {
        Self { shared: Arc::default(), connections: Arc::default(), look_up: ask_the_system }
    }
}

impl Names {
    /// The first address of `host:port`. The error is `WouldBlock` until its first look-up has ended.
    pub fn resolve(&self, name: &str) -> io::Result<SocketAddr> {
        self.all(name, FIRST_WAIT).map(|addresses| addresses[0])
    }

    /// The addresses of `host:port` that are known by now.
    pub fn known(&self, name: &str) -> Vec<SocketAddr> {
        self.all(name, Duration::ZERO).unwrap_or_default()
    }

    fn all(&self, name: &str, first_wait: Duration) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let mut entries = lock(&self.shared.0);
        let entry = entries.entry(name.to_owned()).or_default();
        if !entry.under_way && entry.ended.is_none_or(|at| at.elapsed() > REFRESH_AFTER) {
            match self.start(name) {
                Ok(()) => entry.under_way = true,
                Err(error) if entry.found.is_none() => return Err(error),
                Err(_) => {}
            }
            let unknown = |entries: &mut HashMap<String, Entry>| entries[name].found.is_none();
            let waited = self.shared.1.wait_timeout_while(entries, first_wait, unknown);
            entries = waited.unwrap_or_else(PoisonError::into_inner).0;
        }
        match entries[name].found.clone() {
            Some(found) => found.map_err(io::Error::other),
            None => {
                Err(io::Error::new(ErrorKind::WouldBlock, "the look-up of its name has no reply"))
            }
        }
    }

    fn start(&self, name: &str) -> io::Result<()> {
        let (shared, look_up, name) = (Arc::clone(&self.shared), self.look_up, name.to_owned());
        let work = move || {
            let found = look_up(&name).map_err(|error| error.to_string());
            let mut entries = lock(&shared.0);
            let entry = entries.entry(name).or_default();
            if found.is_ok() || !matches!(entry.found, Some(Ok(_))) {
                entry.found = Some(found);
            }
            (entry.ended, entry.under_way) = (Some(Instant::now()), false);
            shared.1.notify_all();
        };
        std::thread::Builder::new().name("shoal-names".into()).spawn(work).map(drop)
    }
}

/// How gRPC connections look up a host. They fill in the port themselves.
impl Service<Name> for Names {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<Self::Response, io::Error>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, host: Name) -> Self::Future {
        let (names, name, began) = (self.clone(), format!("{host}:0"), Instant::now());
        let turn = self.connections.fetch_add(1, Relaxed);
        Box::pin(async move {
            loop {
                match names.all(&name, FIRST_WAIT) {
                    Err(error)
                        if error.kind() == ErrorKind::WouldBlock
                            && began.elapsed() < CONNECTION_WAIT.0 => {}
                    found => return found.map(|all| some_of(all, turn).into_iter()),
                }
                tokio::time::sleep(CONNECTION_WAIT.1).await;
            }
        })
    }
}

/// The addresses that a gRPC connection tries. Each `turn` begins at another, in case one accepts and then hangs.
fn some_of(mut addresses: Vec<SocketAddr>, turn: usize) -> Vec<SocketAddr> {
    let first = turn % addresses.len();
    addresses.rotate_left(first);
    addresses.truncate(ADDRESSES_TRIED);
    addresses
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn ask_the_system(name: &str) -> io::Result<Vec<SocketAddr>> {
    let mut addresses = Vec::from_iter(name.to_socket_addrs()?);
    // A name such as `localhost` often has both an IPv4 and an IPv6 address. Prefer IPv4, which servers
    // listen on.
    if addresses.iter().any(SocketAddr::is_ipv4) {
        addresses.retain(SocketAddr::is_ipv4);
    }
    addresses.dedup();
    if addresses.is_empty() {
        Err(io::Error::other("the name has no address"))
    } else {
        Ok(addresses)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use super::*;

    fn when_known(names: &Names, name: &str) -> io::Result<SocketAddr> {
        loop {
            match names.resolve(name) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::yield_now(),
                known => return known,
            }
        }
    }

    #[test]
    fn a_look_up_that_never_ends_holds_up_nobody_and_is_started_once() {
        static STARTED: AtomicU32 = AtomicU32::new(0);
        let look_up = |name: &str| {
            if name == "silent:1" {
                STARTED.fetch_add(1, SeqCst);
                loop {
                    std::thread::park();
                }
            }
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], 1))])
        };
        let names = Names { look_up, ..Names::default() };
        for _ in 0..20 {
            assert_eq!(names.resolve("silent:1").unwrap_err().kind(), ErrorKind::WouldBlock);
        }
        assert_eq!(when_known(&names, "well:1").unwrap().port(), 1);
        assert!(STARTED.load(SeqCst) <= 1);
    }

    #[test]
    fn a_name_keeps_its_address_while_look_ups_fail_and_then_follows_a_move() {
        static LOOK_UPS: AtomicU32 = AtomicU32::new(0);
        let look_up = |_: &str| match LOOK_UPS.fetch_add(1, SeqCst) {
            0 => Ok(vec![SocketAddr::from(([127, 0, 0, 1], 1))]),
            1 => Err(io::Error::other("no name server")),
            _ => Ok(vec![SocketAddr::from(([127, 0, 0, 1], 2))]),
        };
        let names = Names { look_up, ..Names::default() };
        assert_eq!(when_known(&names, "moving:1").unwrap().port(), 1);
        while names.resolve("moving:1").unwrap().port() == 1 {
            lock(&names.shared.0).values_mut().for_each(|entry| entry.ended = None);
        }
    }
}
