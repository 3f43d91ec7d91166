//! Which servers are on this host. Every report names a door; the ones that open are here.

use std::sync::Mutex;

use foldhash::HashMap;
use shoal_protocol::reads::Door;
use shoal_protocol::{Dialer, ServerId};

use super::link::Link;
use crate::process::lock;

/// The last door that each server named, if any, and whether it opened.
#[derive(Default)]
pub struct Doors(Mutex<HashMap<ServerId, (Option<Door>, bool)>>);

impl Doors {
    pub fn is_local(&self, server: ServerId) -> bool {
        lock(&self.0).get(&server).is_some_and(|known| known.1)
    }

    /// Whether there has been no report to tell where a server is.
    pub fn is_untried(&self, server: ServerId) -> bool {
        !lock(&self.0).contains_key(&server)
    }

    /// Takes the door that a report names, and tries it if it is new.
    pub fn learn(&self, server: ServerId, door: Option<Door>, dialer: &Dialer) {
        if lock(&self.0).get(&server).is_none_or(|known| known.0 != door) {
            let opens = door.is_some_and(|door| Link::open_local(door, dialer).is_ok());
            lock(&self.0).insert(server, (door, opens));
        }
    }

    /// A link through a server's door, if it is on this host.
    pub fn open(&self, server: ServerId, dialer: &Dialer) -> Option<Link> {
        let (door, _) = lock(&self.0).get(&server).copied().filter(|known| known.1)?;
        // The server may have started again. If so, its next report will name another door.
        let link = Link::open_local(door?, dialer).ok();
        if link.is_none() {
            lock(&self.0).remove(&server);
        }
        link
    }
}
