//! What a server is told when it starts.

use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use crate::StartError;
use crate::keys::Keys;

/// One server's settings. All but the first four should be the same on every machine.
#[derive(Clone, Debug)]
pub struct Config {
    /// The `host:port` to listen on.
    pub listen: String,
    /// Where others reach this server, if not at `listen`. It names the server in the roster.
    pub advertise: Option<String>,
    /// The folder that holds all its state.
    pub data: PathBuf,
    /// The rack or other group of machines that may fail together with this one.
    pub zone: Option<String>,
    /// The addresses of the servers that found the cluster. A server that is not among them joins their
    /// cluster.
    pub cluster: Vec<String>,
    /// If not empty, a new server joins only a cluster whose servers have the same name.
    pub cluster_name: String,
    /// How long an epoch stays readable after a newer one replaced it.
    pub retention: Duration,
    /// How long a server may be silent before what it holds is rebuilt elsewhere.
    pub replace_after: Duration,
    /// Whether the server may fill its spare memory with replicas that only serve reads.
    pub takes_readers: bool,
    /// The folders and URLs below which an import's worker may read its input.
    pub import_from: Vec<String>,
    /// The folders and URLs below which a backup's worker may write and read.
    pub backup_to: Vec<String>,
    /// The folder of certificates and tokens. Without it, whoever can connect can do anything.
    pub keys: Option<PathBuf>,
    /// Whether it may listen beyond loopback without keys.
    pub insecure: bool,
}

impl Config {
    /// Reads the keys, or checks that this socket may be served without any.
    pub(crate) fn load_keys(&self, bound: SocketAddr) -> Result<Keys, StartError> {
        match &self.keys {
            Some(folder) => Keys::load(folder),
            None if self.insecure || bound.ip().is_loopback() => Ok(Keys::default()),
            None => Err(StartError::Exposed(self.listen.clone())),
        }
    }

    /// Checks the addresses, and returns the one by which others know this server.
    pub(crate) fn address(&self) -> Result<String, StartError> {
        if self.cluster.is_empty() {
            return Err(StartError::Config(
                "the cluster's list is empty: give each server as host:port".into(),
            ));
        }
        for address in self.cluster.iter().chain(&self.advertise).chain([&self.listen]) {
            if port_of(address).is_none() {
                return Err(StartError::Config(format!(
                    "{address:?} is not an address: write it as host:port"
                )));
            }
        }
        if let Some(twice) =
            (1..self.cluster.len()).find(|&at| self.cluster[..at].contains(&self.cluster[at]))
        {
            let address = &self.cluster[twice];
            return Err(StartError::Config(format!(
                "the cluster's list has {address} twice: give each server once"
            )));
        }
        match &self.advertise {
            Some(address) => Ok(address.clone()),
            None if self.cluster.contains(&self.listen) => Ok(self.listen.clone()),
            None => self.find_in_list(),
        }
    }

    /// Finds the address in `cluster` that leads to `listen` under another name, such as this machine's
    /// host name. So the same command line can be used on every machine.
    fn find_in_list(&self) -> Result<String, StartError> {
        let own = resolve(&self.listen);
        let everywhere = own.iter().any(|own| own.ip().is_unspecified());
        let is_own = |socket: SocketAddr| {
            own.contains(&socket) || (everywhere && UdpSocket::bind((socket.ip(), 0)).is_ok())
        };
        let same_port =
            self.cluster.iter().filter(|address| port_of(address) == port_of(&self.listen));
        let found: Vec<_> =
            same_port.filter(|address| resolve(address).into_iter().any(is_own)).collect();
        match found[..] {
            [address] => Ok(address.clone()),
            [] if !everywhere => Ok(self.listen.clone()),
            _ => Err(StartError::Config(format!(
                "cannot tell at which address others reach {}: give it with --advertise",
                self.listen
            ))),
        }
    }
}

/// The port of a well-formed `host:port`.
pub(crate) fn port_of(address: &str) -> Option<u16> {
    let (host, port) = address.rsplit_once(':')?;
    let plain = |c: char| c.is_ascii_alphanumeric() || "-._:[]".contains(c);
    port.parse().ok().filter(|&port| port != 0 && !host.is_empty() && host.chars().all(plain))
}

fn resolve(address: &str) -> Vec<SocketAddr> {
    address.to_socket_addrs().into_iter().flatten().collect()
}
