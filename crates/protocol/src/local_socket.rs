//! The name of a server's Unix socket, which also says which host the server is on.
//!
//! Any process can listen under any free name, and a Unix socket has no TLS. So a client may trust a
//! name only on the server's own host, where the server holds it. A client learns the name from a server
//! whose certificate it has checked, and half of the name is a hash of that server's host.
//!
//! Even there, another process can take the name once the server has died. So a client never sends its
//! token to a Unix socket. It shows a [`Pass`], which is worth nothing once that socket has closed.

use std::{fmt, fs, io};

use ring::digest::{Context, SHA256};

use crate::access::Token;

/// A server's abstract Unix socket. Only a client on the same host can connect to it, and that
/// client must send the same greeting as over TCP, with its token or the socket's [`Pass`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalSocket {
    /// The high half is drawn at random each time that the socket is opened, and the low half is a hash
    /// of that and the host.
    pub number: u64,
    /// The user that the server runs as. A client refuses a socket of this name that another user
    /// owns.
    pub user: u32,
}
shoal_wire::message! { LocalSocket { 1: number, 2: user } }

impl LocalSocket {
    /// A socket on the calling thread's host.
    pub fn new(random: u32, user: u32) -> io::Result<Self> {
        let mut hash = Context::new(&SHA256);
        hash.update(&random.to_le_bytes());
        // Names of sockets, and numbers of users, mean the same to two processes only if they share a
        // running kernel and these namespaces of it.
        hash.update(&fs::read("/proc/sys/kernel/random/boot_id")?);
        for namespace in ["net", "user"] {
            match fs::read_link(format!("/proc/thread-self/ns/{namespace}")) {
                Ok(id) => hash.update(id.as_os_str().as_encoded_bytes()),
                // A kernel may be built without a kind of namespace.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        let host = *hash.finish().as_ref().first_chunk().expect("a hash has 32 bytes");
        let number = u64::from(random) << u32::BITS | u64::from(u32::from_le_bytes(host));
        Ok(Self { number, user })
    }

    /// Whether the socket's server is on the calling thread's host.
    pub fn is_on_this_host(self) -> io::Result<bool> {
        Ok(Self::new((self.number >> u32::BITS) as u32, self.user)? == self)
    }

    /// The socket's name.
    pub fn name(self) -> String {
        format!("shoal-reads-{:016x}", self.number)
    }
}

/// A random secret that gives the right to read through one [`LocalSocket`], for as long as that is open.
/// A server tells it to the readers that it has let in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Pass(pub u128);
shoal_wire::newtype! { Pass(u128) }

impl Pass {
    /// The pass for the `holder` of one token, which tells nothing of this one or of any other holder's.
    #[must_use]
    pub fn for_holder(self, holder: u64) -> Self {
        let mut hash = Context::new(&SHA256);
        hash.update(&self.0.to_le_bytes());
        hash.update(&holder.to_le_bytes());
        Self(u128::from_le_bytes(*hash.finish().as_ref().first_chunk().expect("it has 32 bytes")))
    }

    /// What a greeting has in place of the client's own token.
    pub fn token(self) -> Token {
        format!("{:032x}", self.0).parse().expect("hexadecimal digits make a token")
    }

    /// Whether a greeting's token is this pass. Comparing numbers, and not text, keeps the time that this
    /// takes from revealing how much of a guess was right.
    pub fn is_shown_by(self, token: &[u8]) -> bool {
        str::from_utf8(token).is_ok_and(|text| u128::from_str_radix(text, 16) == Ok(self.0))
    }
}

impl fmt::Debug for Pass {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pass(..)")
    }
}
