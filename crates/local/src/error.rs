//! What can go wrong with a local cluster, each with its remedy.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Why a local cluster could not be started, changed or stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Error {
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("{} holds no cluster: give the --dir that `shoal up` was given", dir.display())]
    NoCluster { dir: PathBuf },
    #[error("{} is damaged ({cause}): restore it, or choose another --dir", path.display())]
    BadLayout { path: PathBuf, cause: serde_json::Error },
    #[error(
        "{} holds a cluster started with {flag} {held}, not {asked}: leave {flag} out to start it \
         again, or choose another --dir",
        dir.display()
    )]
    Differs { dir: PathBuf, flag: &'static str, held: usize, asked: usize },
    #[error("the servers in {} run with another {flag}: stop them with `shoal down` first", dir.display())]
    Running { dir: PathBuf, flag: &'static str },
    #[error("{servers} servers do not fit from port {port} up: choose a lower --port")]
    PortRange { port: u16, servers: usize },
    #[error("cannot listen on {address} ({cause}): stop what uses it, or choose another --port")]
    PortInUse { address: String, cause: io::Error },
    #[error("no loopback port is free: stop some other clusters")]
    NoFreePort,
    #[error("server {id} stopped before it was ready; {} ends:\n{tail}", log.display())]
    Stopped { id: usize, log: PathBuf, tail: String },
    #[error("server {id} was not ready after {waited:?}; {} ends:\n{tail}", log.display())]
    NotReady { id: usize, waited: Duration, log: PathBuf, tail: String },
    #[error(
        "{ready} of {servers} servers are ready. All that run are left running, until `shoal down --dir \
         {}`. But {cause}",
        dir.display()
    )]
    Partly { ready: usize, servers: usize, dir: PathBuf, cause: Box<Error> },
    #[error("server {id} (process {pid}) cannot be stopped: end it as the user who started it")]
    Unstoppable { id: usize, pid: u32 },
}

impl Error {
    /// For `map_err`: names what was being done, and to which path.
    pub(crate) fn io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        let path = path.to_owned();
        move |cause| Self::Io { action, path, cause }
    }
}
