//! What a cluster's folder holds: `cluster.json`, and a data folder and a log for each server.

use std::collections::BTreeSet;
use std::fs;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Error;

const FILE: &str = "cluster.json";

/// How much of a log's end is quoted in an error.
const TAIL_BYTES: i64 = 2000;

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    /// Every server's address, joined by commas: what clients connect to.
    pub address: String,
    /// In the order of their ids.
    pub servers: Vec<Server>,
}

/// One server of a [`Layout`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Server {
    /// Its name in `shoal status`.
    pub id: usize,
    /// Its process, when it was last started from here.
    pub pid: u32,
    /// Where it listens.
    pub address: String,
    /// The URL of its metrics.
    pub metrics: String,
    /// The folder that is its whole state.
    pub data: PathBuf,
    /// The command that runs it again, in the foreground.
    pub command: Vec<String>,
    /// Where its output goes.
    pub log: PathBuf,
}

impl Layout {
    /// Lays out, in the absolute path `dir`, servers that listen on `listen` and are known to each
    /// other as `advertise`. Each is also given `settings`.
    pub(crate) fn new(
        program: &Path,
        dir: &Path,
        listen: &[String],
        advertise: &[String],
        settings: &[String],
    ) -> Self {
        let mut layout = Self { address: advertise.join(","), servers: Vec::new() };
        for (listen, advertise) in listen.iter().zip(advertise) {
            layout.add(program, dir, listen, advertise, settings);
        }
        layout
    }

    /// Spreads the servers that have no zone yet over `zones` zones, which are named by their
    /// numbers.
    pub(crate) fn deal_into_zones(&mut self, zones: usize) {
        for server in self.servers.iter_mut().filter(|server| server.setting("--zone").is_none()) {
            let zone = server.id.checked_rem(zones);
            server.command.extend(zone.into_iter().flat_map(|z| ["--zone".into(), z.to_string()]));
        }
    }

    /// How many zones the servers are in. Zero if they have none.
    pub(crate) fn zones(&self) -> usize {
        BTreeSet::from_iter(self.servers.iter().filter_map(|server| server.setting("--zone"))).len()
    }

    /// Lays out the next server.
    pub(crate) fn add(
        &mut self,
        program: &Path,
        dir: &Path,
        listen: &str,
        advertise: &str,
        settings: &[String],
    ) {
        let id = self.servers.len();
        let data = dir.join(format!("server-{id}"));
        let mut command = vec![program.to_string_lossy().into_owned()];
        let folder = data.to_string_lossy();
        command.extend(
            ["serve", "--listen", listen, "--data", &folder, "--cluster", &self.address]
                .map(String::from),
        );
        if advertise != listen {
            command.extend(["--advertise", advertise].map(String::from));
        }
        command.extend_from_slice(settings);
        let (metrics, log) = (format!("http://{listen}/metrics"), data.with_extension("log"));
        self.servers.push(Server {
            id,
            pid: 0,
            address: listen.to_owned(),
            metrics,
            data,
            command,
            log,
        });
    }

    /// Reads the layout of the cluster in `dir`, if it holds one.
    pub fn read(dir: &Path) -> Result<Option<Self>, Error> {
        let path = dir.join(FILE);
        match fs::read(&path) {
            Ok(json) => serde_json::from_slice(&json)
                .map(Some)
                .map_err(|cause| Error::BadLayout { path, cause }),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            Err(cause) => Err(Error::Io { action: "read", path, cause }),
        }
    }

    /// Replaces `cluster.json` in one step, so that no reader sees half of it.
    pub(crate) fn write(&self, dir: &Path) -> Result<(), Error> {
        let (path, draft) = (dir.join(FILE), dir.join(FILE).with_extension("draft"));
        let write = || {
            fs::write(&draft, serde_json::to_string_pretty(self)? + "\n")?;
            fs::File::open(&draft)?.sync_all()?;
            fs::rename(&draft, &path)
        };
        write().map_err(Error::io("write", &path))
    }
}

impl Server {
    /// The value that follows `flag` in its command.
    pub(crate) fn setting(&self, flag: &str) -> Option<&str> {
        self.command.iter().skip_while(|word| *word != flag).nth(1).map(String::as_str)
    }

    /// The last lines of its log.
    pub fn log_tail(&self) -> String {
        let mut tail = Vec::new();
        if let Ok(mut log) = fs::File::open(&self.log) {
            // A log shorter than the tail refuses the seek, and is read whole.
            let _ = log.seek(SeekFrom::End(-TAIL_BYTES));
            let _ = log.read_to_end(&mut tail);
        }
        String::from_utf8_lossy(&tail).trim_end().to_owned()
    }
}
