//! Keeps a starting server from joining old disk images of a minority.
//!
//! A server without a seat has no log by which [`Seniority`](super::seniority::Seniority) could tell
//! histories apart. If it joined a catalog that has gone on from old images, it would delete replicas that
//! the others count on. But its folder says how many servers had joined the cluster, and who the members
//! were. So it takes its first feed from a catalog that knows of fewer servers only once most of those
//! members have turned out to be in such a catalog.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::folder::Census;

/// What a server remembers of its cluster from before it started.
pub(crate) struct Recollection {
    census: Option<Census>,
    /// The addresses at which a catalog with a majority has been found to know of fewer servers.
    fallen_back: Mutex<BTreeSet<String>>,
}

impl Recollection {
    pub fn new(census: Option<Census>) -> Self {
        Self { census, fallen_back: Mutex::default() }
    }

    /// The addresses of the catalog's members.
    pub fn members(&self) -> &[String] {
        self.census.as_ref().map_or(&[], |census| &census.members)
    }

    /// Whether to take a feed from the member at `address`, whose catalog knows of this many `servers`.
    pub fn admits(&self, address: &str, servers: Option<usize>, has_majority: bool) -> bool {
        let Some((census, servers)) = self.census.as_ref().zip(servers) else { return true };
        if servers >= census.servers {
            return true;
        }
        // A member without a majority may only be lagging.
        if !has_majority {
            return false;
        }
        let mut fallen_back = self.fallen_back.lock();
        if fallen_back.insert(address.to_owned()) {
            tracing::warn!(
                "{address} runs a catalog from before some servers joined, as after a start on an old \
                 disk image. This server joins it only if most of the members that it last knew do so \
                 too. If the others are lost for good, run `shoal restore`"
            );
        }
        let found = census.members.iter().filter(|it| fallen_back.contains(*it)).count();
        2 * found > census.members.len()
    }
}
