//! Counts the TCP segments that the kernel has had to send again on some connections.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, Mutex, PoisonError};

/// The connections that a [`Dialer`](crate::Dialer::counting) has made, by the kernel's *cookie* for each. A descriptor
/// may have been closed and used again, but a cookie never is. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Resends(Arc<Mutex<BTreeMap<u64, RawFd>>>);

impl Resends {
    pub(crate) fn watch(&self, socket: &impl AsRawFd) {
        let mut sockets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        sockets.retain(|&known, &mut socket| cookie(socket) == Some(known));
        sockets.extend(cookie(socket.as_raw_fd()).map(|it| (it, socket.as_raw_fd())));
    }

    /// For each connection that is still open, its cookie and how many segments it has sent again.
    pub fn counts(&self) -> BTreeMap<u64, u32> {
        let sockets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let count = |(&known, &socket)| {
            let info: [u8; size_of::<libc::tcp_info>()] =
                option(socket, libc::IPPROTO_TCP, libc::TCP_INFO)?;
            let resent =
                info[std::mem::offset_of!(libc::tcp_info, tcpi_total_retrans)..].first_chunk()?;
            (cookie(socket) == Some(known)).then_some((known, u32::from_ne_bytes(*resent)))
        };
        sockets.iter().filter_map(count).collect()
    }
}

fn cookie(socket: RawFd) -> Option<u64> {
    option(socket, libc::SOL_SOCKET, libc::SO_COOKIE).map(u64::from_ne_bytes)
}

#[allow(unsafe_code)]
fn option<const BYTES: usize>(socket: RawFd, level: i32, name: i32) -> Option<[u8; BYTES]> {
    let (mut value, mut bytes) = ([0; BYTES], BYTES as libc::socklen_t);
    // SAFETY: it writes at most `bytes` to `value`, and changes nothing in whatever file has that number by now.
    let error =
        unsafe { libc::getsockopt(socket, level, name, value.as_mut_ptr().cast(), &raw mut bytes) };
    (error == 0).then_some(value)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_watched_connections_count_and_only_while_they_are_open() -> std::io::Result<()> {
        let (listener, resends) = (TcpListener::bind("127.0.0.1:0")?, Resends::default());
        let watched = TcpStream::connect(listener.local_addr()?)?;
        resends.watch(&watched);
        assert_eq!(resends.counts().len(), 1);
        drop(watched);
        let _with_its_number = TcpStream::connect(listener.local_addr()?)?;
        assert!(resends.counts().is_empty());
        Ok(())
    }
}
