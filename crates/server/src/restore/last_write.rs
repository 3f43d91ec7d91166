//! Remembers when this server last saw a write, to tell later whether that was before a restore or after.
//!
//! No two machines' clocks are compared, and the time of day is not read. The server that made a restore
//! knows how long ago that was, and this one knows how long ago its last write was. Each measures on the
//! clock that counts from its machine's start. So the measure outlasts a process, but not a reboot, and
//! the file that holds it need not be synced.
//!
//! The note is made a moment after the write is acknowledged. For writes that a member's log has and its
//! note lacks, the age is taken from when the log last grew, which the member records before it answers.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::json;
use shoal_catalog::ClusterId;
use shoal_protocol::suspension::since_boot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::terms::Epochs;
use crate::catalog::wire;
use crate::folder::{DataFolder, read_sealed, with_checksum};
use crate::server::Server;

const FILE: &str = "last-write";
/// The least time from one note to the next. The first write after a pause is noted at once.
const SPACING: Duration = Duration::from_millis(200);

/// A moment on the clock that counts from one start of one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Uptime {
    /// The kernel's random name for that start, if it could be read.
    pub boot: Option<String>,
    pub elapsed: Duration,
}
shoal_wire::message! { Uptime { 1: boot, 2: elapsed } }

impl Uptime {
    pub fn now() -> Self {
        static BOOT: LazyLock<Option<String>> =
            LazyLock::new(|| fs::read_to_string("/proc/sys/kernel/random/boot_id").ok());
        Self { boot: BOOT.clone(), elapsed: since_boot() }
    }

    /// The time since `earlier`, if both are on the same clock.
    pub fn since(&self, earlier: &Self) -> Option<Duration> {
        let is_same_clock = self.boot.is_some() && self.boot == earlier.boot;
        is_same_clock.then(|| self.elapsed.saturating_sub(earlier.elapsed))
    }
}

/// The present moment, for the catalog's log to record when it grows.
pub(crate) fn encoded_uptime() -> Bytes {
    wire::encode(&Some(Uptime::now()))
}

/// The newest epochs that a server has seen in a cluster, and when it first saw them.
#[derive(Serialize, Deserialize)]
pub(super) struct LastWrite {
    cluster: ClusterId,
    pub epochs: Epochs,
    pub seen: Uptime,
}

impl DataFolder {
    pub(super) fn last_write(&self, cluster: ClusterId) -> io::Result<Option<LastWrite>> {
        Ok(read_sealed::<LastWrite>(&self.path().join(FILE))?.filter(|it| it.cluster == cluster))
    }

    /// The file is overwritten in place, which works on a full disk too. If it is torn, it counts as
    /// missing.
    fn note_last_write(&self, write: &LastWrite) -> io::Result<()> {
        let (path, contents) = (self.path().join(FILE), with_checksum(json!(write)));
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
        file.write_all(contents.as_bytes())?;
        file.set_len(contents.len() as u64)
    }
}

impl Server {
    /// Keeps the folder's note of the last write up to date.
    pub(crate) async fn remember_last_write(self: Arc<Self>) {
        let (mut states, mut noted) = (self.mirror.watch(), None);
        while states.changed().await.is_ok() {
            let Some(cluster) = self.mirror.state().layout.cluster else { continue };
            let (server, epochs) = (self.clone(), self.mirrored_epochs());
            if noted.as_ref() == Some(&epochs) {
                continue;
            }
            let note = move || {
                // A restart shows the same epochs again, which are no new write.
                let last = server.folder.last_write(cluster).ok().flatten();
                if last.is_none_or(|it| it.epochs != epochs) {
                    let write = LastWrite { cluster, epochs: epochs.clone(), seen: Uptime::now() };
                    server.folder.note_last_write(&write).ok()?;
                }
                Some(epochs)
            };
            noted = spawn_blocking(note).await.ok().flatten();
            sleep(SPACING).await;
        }
    }
}
