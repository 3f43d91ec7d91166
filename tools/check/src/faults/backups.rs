//! A backup that follows the graph through every fault, and the loss of the graph, which is then restored from that.
//!
//! Each history has a store of its own. Every epoch that the status has shown for one must be among those that `--verify`
//! lists. A restore goes to one of them, and the judge then holds the new graph to the writes up to there.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::Rng;
use rand::seq::IteratorRandom;
use shoal_client::admin::Admin;
use shoal_protocol::Dialer;
use shoal_protocol::limits::DEFAULT_GRAPH;
use shoal_types::Epoch;

use super::{PendingRestore, Rig};
use crate::record::Service;

const POLL: Duration = Duration::from_millis(500);
/// The graph goes back to one of the last so many epochs that the status has shown.
const LAST_EPOCHS: usize = 3;

/// A running `shoal backup --follow`. It ends when this is dropped.
pub struct Follower {
    program: PathBuf,
    store: String,
    process: Child,
    /// Watches the status until the sender is dropped, and gives the epochs that it has shown.
    watcher: Option<(mpsc::Sender<()>, JoinHandle<BTreeSet<Epoch>>)>,
}

impl Follower {
    /// Its output goes to the file `log`.
    pub fn start(program: &Path, address: &str, store: String, log: &Path) -> Result<Self> {
        let (admin, log) = (Admin::new(address, &Dialer::from_environment()?)?, File::create(log)?);
        let process = Command::new(program)
            .args([
                "backup",
                "--cluster",
                address,
                "--to",
                &store,
                "--follow",
                "--base-every",
                "20s",
            ])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        let ((stop, stopped), own) =
            (mpsc::channel(), store.rsplit('/').next().unwrap_or_default().to_owned());
        let watcher = thread::spawn(move || {
            let (mut shown, mut goes_on) = (BTreeSet::new(), true);
            while goes_on {
                goes_on = stopped.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout);
                let all = admin.status().into_iter().flat_map(|it| it.backups);
                shown.extend(all.filter(|it| it.store.ends_with(&own)).map(|it| it.epoch));
            }
            shown
        });
        Ok(Self { program: program.into(), store, process, watcher: Some((stop, watcher)) })
    }

    /// Ends it, and returns the epochs that the status has shown, if they can all be restored.
    pub fn finish(&mut self) -> Result<BTreeSet<Epoch>> {
        let Some((stop, watcher)) = self.watcher.take() else { return Ok(BTreeSet::new()) };
        if let Some(status) = self.process.try_wait()? {
            return Err(anyhow!("the backup to {} ended with {status}", self.store));
        }
        self.process.kill().and_then(|()| self.process.wait())?;
        drop(stop);
        let shown =
            watcher.join().map_err(|_| anyhow!("the watcher of the backup has panicked"))?;
        if shown.is_empty() {
            return Ok(shown);
        }
        let said = self.run(&["backup", "--to", &self.store, "--verify"])?;
        let stretch = |line: &str| {
            let mut numbers =
                line.strip_prefix("Epochs ")?.split(' ').flat_map(str::parse).map(Epoch);
            Some(numbers.next()?..=numbers.next()?)
        };
        let listed = Vec::from_iter(said.lines().filter_map(stretch));
        let unlisted =
            Vec::from_iter(shown.iter().filter(|it| !listed.iter().any(|all| all.contains(it))));
        ensure!(
            unlisted.is_empty(),
            "the status showed the epochs {unlisted:?}, but the backup has only {listed:?}"
        );
        Ok(shown)
    }

    fn run(&self, words: &[&str]) -> Result<String> {
        let done = Command::new(&self.program).args(words).stdin(Stdio::null()).output()?;
        ensure!(
            done.status.success(),
            "`shoal {}` failed: {}",
            words.join(" "),
            String::from_utf8_lossy(&done.stderr)
        );
        Ok(String::from_utf8(done.stdout)?)
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        // It may have ended already.
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

impl Rig<'_> {
    /// Waits until the backup has the writes so far, ends it, and chooses the epoch that the graph is to go back to. Call
    /// [`Rig::restore_from_backup`] once the load has stopped.
    pub fn give_up_graph(&mut self, follower: &mut Follower) -> Result<PendingRestore> {
        self.recorder.next_fault("from-backup".into());
        self.wait_for_writes()?;
        let (newest, own) =
            (self.admin.status()?.epoch, follower.store.rsplit('/').next().unwrap_or_default());
        self.wait_until("the backup to catch up", |rig| {
            let mut all = rig.admin.status().into_iter().flat_map(|it| it.backups);
            all.any(|it| it.store.ends_with(own) && it.epoch >= newest)
        })?;
        let shown = follower.finish()?.into_iter().rev().take(LAST_EPOCHS);
        let epoch = shown.choose(&mut self.random).context("the status has shown no backup")?;
        // The load's clients must have seen epochs that the restore lacks.
        self.wait_for_writes()?;
        Ok(PendingRestore::from_backup(epoch))
    }

    /// Drops the graph, and restores it. Half of the time the cluster is then restored from its disks too, before any write.
    pub fn restore_from_backup(&mut self, follower: &Follower, epoch: Epoch) -> Result<()> {
        self.recorder.phase("the graph is restored from its backup", Service::Unknown);
        let (address, epoch) = (self.address().to_owned(), epoch.to_string());
        follower.run(&["drop", DEFAULT_GRAPH, "--cluster", &address, "--force"])?;
        follower.run(&[
            "restore",
            "--cluster",
            &address,
            "--from",
            &follower.store,
            "--epoch",
            &epoch,
        ])?;
        if self.random.random() {
            self.run_restore(None)?;
        }
        // The earlier copies of the disks are of the graph that was dropped.
        self.prepare()
    }
}
