//! Loopback ports that stay free while a server is down, however many clusters run at once.
//!
//! Asking the kernel for any port is not enough: between a server's kill and its restart, another
//! cluster or an outgoing connection could take it. So ports come from below the range that the kernel
//! hands out. A cluster reserves a TCP port by holding the UDP port of the same number, and other
//! clusters respect that.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;

use crate::Error;

/// The ports below the kernel's range for outgoing connections. If that range leaves too few, this is
/// the range below Linux's default.
fn quiet_ports() -> Range<u16> {
    let kernels = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let first = kernels.ok().and_then(|range| range.split_whitespace().next()?.parse().ok());
    let end: u16 = first.filter(|first| (4096..32768).contains(first)).unwrap_or(32768);
    end / 2..end
}

/// A reservation of one TCP port on loopback, which lasts until this is dropped or the process
/// ends.
#[derive(Debug)]
pub struct Port {
    number: u16,
    _claim: UdpSocket,
}

impl Port {
    /// Claims `count` consecutive ports that nothing listens on.
    pub fn reserve(count: usize) -> Result<Vec<Self>, Error> {
        let ports = quiet_ports();
        let start = RandomState::new().hash_one(()) as usize % ports.len();
        let run_from = |first: u16| {
            let run: Vec<_> = (first..ports.end).take(count).map_while(Self::claim).collect();
            (run.len() == count).then_some(run)
        };
        let mut firsts = ports.clone().skip(start).chain(ports.clone().take(start));
        firsts.find_map(run_from).ok_or(Error::NoFreePort)
    }

    fn claim(number: u16) -> Option<Self> {
        let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        // Test by connecting rather than listening, because a child that another thread is starting
        // would inherit the listener.
        let unused = TcpStream::connect((Ipv4Addr::LOCALHOST, number)).is_err();
        unused.then_some(Self { number, _claim: claim })
    }

    /// Its number.
    pub fn number(&self) -> u16 {
        self.number
    }

    /// The address, as `host:port`.
    pub fn address(&self) -> String {
        address(self.number)
    }
}

pub(crate) fn address(port: u16) -> String {
    format!("{}:{port}", Ipv4Addr::LOCALHOST)
}
