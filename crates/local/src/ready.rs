//! Waiting until servers say that they are ready.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use crate::{Error, Server, process};

/// How long to wait for a server. It is enough to open a large graph on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(25);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REPLY_BYTES: u64 = 16 << 20;

/// Returns once every server is ready, or as soon as one has stopped.
pub(crate) fn wait(servers: &[&Server]) -> Result<(), Error> {
    let began = Instant::now();
    for server in servers {
        while !matches!(http_get(&server.address, "/ready"), Ok((200, _))) {
            if let Some(dead) = servers.iter().find(|server| process::has_ended(server.pid)) {
                return Err(Error::Stopped {
                    id: dead.id,
                    log: dead.log.clone(),
                    tail: dead.log_tail(),
                });
            }
            if began.elapsed() > PATIENCE {
                let (id, log, tail) = (server.id, server.log.clone(), server.log_tail());
                return Err(Error::NotReady { id, waited: PATIENCE, log, tail });
            }
            std::thread::sleep(POLL);
        }
    }
    Ok(())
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
