//! What a data folder remembers of restores: their terms, a seal, and a restore that was turned down.
//!
//! Each is a small file of its own, which earlier releases ignore. Those in `catalog/` belong to one Raft
//! group, and go with it when the server changes history.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use serde_json::json;
use shoal_catalog::{ClusterId, States};
use shoal_types::{Epoch, GraphId};

use super::last_write::Uptime;
use crate::folder::{DataFolder, read_sealed, write_sealed};

const TERMS: &str = "restore";
const EARLIER_TERMS: &str = "restores";
const SEAL: &str = "seal";
const REJECTION: &str = "rejected";

/// The newest epoch of each graph.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Epochs(pub(super) BTreeMap<GraphId, Epoch>);
shoal_wire::newtype! { Epochs(BTreeMap<GraphId, Epoch>) }

impl Epochs {
    pub(super) fn of(states: &States) -> Self {
        Self(states.graphs.iter().map(|(&id, state)| (id, state.newest())).collect())
    }

    /// Whether there is a write or an import here that the other lacks.
    pub(super) fn exceed(&self, other: &Self) -> bool {
        self.0.iter().any(|(id, &epoch)| epoch > other.0.get(id).copied().unwrap_or(Epoch(0)))
    }
}

/// What a restore took into account, and what it kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The identity that it gave the cluster.
    pub restore: ClusterId,
    /// The identities that it ended: the cluster's last, and those of restores that were in doubt.
    pub replaces: Vec<ClusterId>,
    /// The servers whose holds it sealed.
    pub reached: Vec<String>,
    /// When it was made, on the clock of some machine that took part.
    pub(super) made: Uptime,
    /// The term and index at which the chosen log ended.
    pub log_end: (u64, u64),
    /// The epochs at the end of that log.
    pub weighed: Epochs,
    /// The epochs from which the graphs go on.
    pub kept: Epochs,
    /// Whether `shoal restore` got as far as to report it. Otherwise it ended in doubt.
    pub is_reported: bool,
    /// Whether the servers made it by themselves, so that no operator has agreed to lose any write.
    #[serde(default)]
    pub is_automatic: bool,
}
shoal_wire::message! {
    Terms {
        1: restore, 2: replaces, 3: reached, 4: made, 5: log_end, 6: weighed, 7: kept,
        8: is_reported, 9: is_automatic
    }
}

impl Terms {
    /// Saves them in the folder of the new Raft group.
    pub(super) fn save(&self, dir: &Path) -> io::Result<()> {
        write_sealed(&dir.join(TERMS), json!(self))
    }
}

/// A restore that this server will never follow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Rejection {
    pub restore: ClusterId,
    /// Whether the server had followed or made it, and then found that it had taken no write.
    pub is_given_up: bool,
}
shoal_wire::message! { Rejection { 1: restore, 2: is_given_up } }

impl DataFolder {
    /// The terms of the restores that this server has made or followed.
    pub(super) fn terms(&self) -> io::Result<Vec<Terms>> {
        let mut all: Vec<_> = read_sealed(&self.path().join(EARLIER_TERMS))?.unwrap_or_default();
        all.extend(read_sealed::<Terms>(&self.catalog().join(TERMS))?);
        Ok(all)
    }

    /// Keeps these terms, and all that the folder has, through any further change of history. A server
    /// may return that has missed several restores, and is judged by the first of them.
    pub(super) fn keep_terms(&self, terms: impl IntoIterator<Item = Terms>) -> io::Result<()> {
        let mut all = self.terms()?;
        all.extend(terms);
        all.sort_by_key(|it| (it.restore.0, !it.is_reported));
        all.dedup_by_key(|it| it.restore);
        write_sealed(&self.path().join(EARLIER_TERMS), json!(all))
    }

    /// Notes that the restore which this server has just made has been reported to the operator.
    pub(super) fn note_reported(&self) -> io::Result<()> {
        let next = self.next_catalog();
        let terms = read_sealed::<Terms>(&next.join(TERMS))?;
        terms.map_or(Ok(()), |terms| Terms { is_reported: true, ..terms }.save(&next))
    }

    pub(super) fn rejection(&self) -> io::Result<Option<Rejection>> {
        read_sealed(&self.path().join(REJECTION))
    }

    pub(super) fn reject(&self, rejection: Rejection) -> io::Result<()> {
        write_sealed(&self.path().join(REJECTION), json!(rejection))
    }

    /// The restore that has sealed this server's hold, and the address of the server that makes it.
    pub fn seal(&self) -> io::Result<Option<(u64, String)>> {
        read_sealed(&self.catalog().join(SEAL))
    }

    pub(super) fn save_seal(&self, seal: Option<(u64, String)>) -> io::Result<()> {
        let path = self.catalog().join(SEAL);
        match seal {
            Some(seal) => write_sealed(&path, json!(seal)),
            None if fs::exists(&path)? => fs::remove_file(path),
            None => Ok(()),
        }
    }
}
