//! Waiting until servers say that they are ready.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use crate::{Error, Server, process};

/// How long to wait for a server. It is enough to open a large graph on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(25);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: u64 = 16 << 20;

/// Returns once every server is ready, or as soon as one has stopped.
pub(crate) fn wait(servers: &[&Server]) -> Result<(), Error> {
    let first = outcomes(servers.to_vec(), |_| Duration::ZERO).failures.into_iter().next();
    first.map_or(Ok(()), |(_, error)| Err(error))
}

/// What became of the servers that were waited for. One that is in neither list is still starting.
#[derive(Default)]
pub(crate) struct Outcomes {
    /// How many are ready.
    pub ready: usize,
    /// The id of each that has stopped or has taken too long, and the error that says so.
    pub failures: Vec<(usize, Error)>,
}

/// Waits until each server is ready or has stopped. Once one has stopped, the others get only the time
/// that `grace` gives, since they may be unable to get ready without it.
pub(crate) fn outcomes(mut waiting: Vec<&Server>, grace: impl Fn(&Server) -> Duration) -> Outcomes {
    let (patience_ends, mut outcomes) = (Instant::now() + PATIENCE, Outcomes::default());
    let mut until = patience_ends;
    while !waiting.is_empty() && Instant::now() < until {
        // Only the first server that is not ready is asked, so that a large cluster is not kept busy.
        let ready = waiting.iter().take_while(|server| is_ready(server)).count();
        outcomes.ready += waiting.drain(..ready).len();
        for server in waiting.extract_if(.., |server| process::has_ended(server.pid)) {
            let (id, log, tail) = (server.id, server.log.clone(), server.log_tail());
            outcomes.failures.push((id, Error::Stopped { id, log, tail }));
            until = until.min(Instant::now() + grace(server));
        }
        std::thread::sleep(POLL);
    }
    for server in waiting {
        if is_ready(server) {
            outcomes.ready += 1;
        } else if until == patience_ends {
            let (id, log, tail) = (server.id, server.log.clone(), server.log_tail());
            outcomes.failures.push((id, Error::NotReady { id, waited: PATIENCE, log, tail }));
        }
    }
    outcomes
}

fn is_ready(server: &Server) -> bool {
    matches!(http_get(&server.address, "/ready"), Ok((200, _)))
}

/// The status and body of a page of the local server at `address`, such as `/metrics`.
pub fn http_get(address: &str, path: &str) -> io::Result<(u16, String)> {
    let socket: SocketAddr = address.parse().map_err(io::Error::other)?;
    let mut stream = TcpStream::connect_timeout(&socket, HTTP_TIMEOUT)?;
    stream.set_read_timeout(Some(HTTP_TIMEOUT))?;
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n").as_bytes())?;
    let mut reply = String::new();
    stream.take(MAX_REPLY_BYTES).read_to_string(&mut reply)?;
    let parse = || {
        let (head, body) = reply.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    };
    parse().ok_or_else(|| io::Error::other(format!("{address} does not speak HTTP")))
}
