//! Gives each erasure one owner, and remembers the strings that may have to be erased again.

use std::sync::Arc;
use std::time::Duration;

use shoal_types::{NodeId, TableId};

use crate::{Digest, ErasureOrder, Erasures, Layout, Receipt, Time};

/// What a gateway tells the catalog about its erasures. These need `Level::OWNED_ERASURES`.
#[derive(Clone, Debug, PartialEq)]
pub enum Notice {
    /// Takes or renews the lease on the erasure with these contents. It is refused while another owner has that.
    Own(Digest, Owner),
    /// Gives it up.
    Release(Digest, Owner),
    /// The erased strings of some ids of a type, ascending, are about to be stored again for a write that creates their nodes.
    Revive(TableId, Arc<Vec<NodeId>>),
    /// The [`Revival`]s up to this time have been seen to.
    Settled(Time),
    /// A restore from disks has undone this erasure, but not that of its strings. The servers are to make it again.
    Redo(ErasureOrder),
}

/// One gateway's work on an erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Owner {
    /// The server.
    pub run: Receipt,
    /// It tells that server's calls apart.
    pub nonce: u64,
}

/// The right to work on an erasure. It ends once it has not been renewed for [`Lease::TERM`], or its server is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// Who has it.
    pub owner: Owner,
    /// When it was last renewed.
    pub renewed: Time,
}

/// Strings that may have been stored again for a write which has not been committed yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revival {
    /// When the writer was told to store them.
    pub at: Time,
    /// The type of the nodes.
    pub table: TableId,
    /// Those that no write has created since, ascending. There is at least one.
    pub ids: Arc<Vec<NodeId>>,
}
shoal_wire::oneof! {
    Notice { 1: Own(1: a, 2: b), 2: Release(1: a, 2: b), 3: Revive(1: a, 2: b), 4: Settled(1: it), 530: Redo(1: it) }
}
shoal_wire::message! {
    Owner { 1: run, 2: nonce }
    Lease { 1: owner, 2: renewed }
    Revival { 1: at, 2: table, 3: ids }
}

impl Lease {
    /// A server that runs keeps its lease through this long a stall.
    pub const TERM: Duration = Duration::from_secs(30);
}

impl Layout {
    /// Who owns the erasure with these contents at a time, if anyone does.
    pub fn owner_of(&self, contents: Digest, now: Time) -> Option<Owner> {
        let Erasures { leases, .. } = self.erasures.as_ref()?;
        let Lease { owner, renewed } = leases.iter().find(|it| it.0 == contents)?.1;
        let is_up =
            self.is_current(owner.run) && self.servers[&owner.run.server].silent_since.is_none();
        (is_up && now.since(renewed) < Lease::TERM).then_some(owner)
    }

    /// See [`Revival`]. They are in order of time.
    pub fn revivals(&self) -> &[Revival] {
        self.erasures.as_ref().map_or(&[], |it| &it.revivals)
    }
}
