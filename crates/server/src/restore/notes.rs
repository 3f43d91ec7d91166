//! What a data folder remembers of its history, besides the catalog's log.
//!
//! Each note is a small file in `catalog/`, and so goes with the log when the server changes history.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use shoal_catalog::histories::Side;
use shoal_replication::durable::sync_parent;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::folder::{DataFolder, read_sealed, with_checksum, write_sealed};
use crate::server::Server;

const SEEN: &str = "seen";
const RIVAL: &str = "rival";
const SEAL: &str = "seal";

/// The least time from one note of what was seen to the next. The first change after a pause is noted at once.
const SPACING: Duration = Duration::from_millis(200);
/// How many leaders that note names.
const NOTED_LEADERS: usize = 64;

impl DataFolder {
    /// The history as the server's mirror last showed it, without the roster. A server that has no seat
    /// has no log, and knows only from this whether a catalog lacks writes that its replicas hold.
    pub fn seen(&self) -> io::Result<Option<Side>> {
        read_sealed(&self.catalog().join(SEEN))
    }

    /// The file is overwritten in place, which works on a full disk too.
    pub(super) fn note_seen(&self, side: &Side) -> io::Result<()> {
        let (path, contents) = (self.catalog().join(SEEN), with_checksum(json!(side)));
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(&path)?;
        if file.metadata()?.len() == 0 {
            sync_parent(&path)?;
        }
        file.write_all(contents.as_bytes())?;
        file.set_len(contents.len() as u64)?;
        file.sync_data()
    }

    /// The other history for which this server has stopped, if it has.
    pub fn rival(&self) -> io::Result<Option<Side>> {
        read_sealed(&self.catalog().join(RIVAL))
    }

    pub(super) fn note_rival(&self, rival: &Side) -> io::Result<()> {
        write_sealed(&self.catalog().join(RIVAL), json!(rival))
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

impl Server {
    /// Keeps [`DataFolder::seen`] up to date.
    pub(crate) async fn remember_history(self: Arc<Self>) {
        let (mut states, mut noted) = (self.mirror.watch(), None);
        while states.changed().await.is_ok() {
            let (root, members) = (self.mirror.state(), self.mirror.members());
            let news = Some((root.last_change, root.layout.leader(), members.clone()));
            if root.layout.cluster.is_none() || news == noted {
                continue;
            }
            let (trail, roster) = (root.trail(NOTED_LEADERS), Vec::new());
            let side = Side { trail, roster, ..root.side(&self.address, members) };
            let server = self.clone();
            let saved = spawn_blocking(move || server.folder.note_seen(&side)).await;
            noted = news.filter(|_| matches!(saved, Ok(Ok(()))));
            sleep(SPACING).await;
        }
    }
}
