//! A backup that follows the load, while its process is killed and its folder fails at random moments.
//!
//! In the end it is killed for good, in the midst of the load. To the store, that is the loss of the whole
//! cluster. The servers live a little longer only so that each writer learns the fate of its last write.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use shoal_types::Epoch;

use super::Rig;

/// A backup that follows may lack the writes of this long.
pub const MOST_LOST: Duration = Duration::from_secs(10);

/// `shoal backup --follow`, and the commands that read what it wrote.
pub struct Backup {
    program: PathBuf,
    address: String,
    location: String,
    dir: PathBuf,
    process: Option<Child>,
}

impl Backup {
    /// Prepares to back up to a URL or, if that is empty, to a folder in `dir`.
    pub fn new(program: &Path, address: &str, dir: &Path, url: &str) -> Result<Self> {
        let name = dir.file_name().unwrap_or_default().display();
        let location = if url.is_empty() {
            dir.join("backup").display().to_string()
        } else {
            format!("{url}/{name}")
        };
        fs::create_dir(dir.join("backup"))?;
        File::create(dir.join("no-folder"))?;
        Ok(Self {
            program: program.into(),
            address: address.into(),
            location,
            dir: dir.into(),
            process: None,
        })
    }

    fn restart(&mut self) -> Result<()> {
        self.kill()?;
        let log = File::options().append(true).create(true).open(self.dir.join("backup.log"))?;
        let mut command = Command::new(&self.program);
        command.args(["backup", "--follow", "--base-every", "15s", "--keep", "20s"]);
        command.args(["--cluster", &self.address, "--to", &self.location]);
        self.process = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    /// Fails if the process has ended by itself.
    pub fn kill(&mut self) -> Result<()> {
        let Some(mut process) = self.process.take() else { return Ok(()) };
        ensure!(process.try_wait()?.is_none(), "the backup ended by itself: see backup.log");
        process.kill()?;
        Ok(process.wait().map(drop)?)
    }

    /// Runs the backup and harms it, until `is_over`. It is then left running.
    pub fn harass(&mut self, is_over: &AtomicBool, random: &mut impl Rng) -> Result<()> {
        let folder = self.dir.join("backup");
        let exchange = || {
            renameat_with(
                CWD,
                &folder,
                CWD,
                folder.with_file_name("no-folder"),
                RenameFlags::EXCHANGE,
            )
        };
        self.restart()?;
        while !is_over.load(Relaxed) {
            let [calm, outage] =
                [6.0, 3.0].map(|most| Duration::from_secs_f64(random.random_range(0.0..most)));
            sleep(calm);
            if random.random() {
                self.kill()?;
                sleep(outage);
                self.restart()?;
            } else {
                exchange()?;
                sleep(outage);
                exchange()?;
            }
        }
        Ok(())
    }

    /// Verifies the backup, and returns its last run of epochs.
    pub fn verify(&self) -> Result<RangeInclusive<u64>> {
        let output = self.run(&["backup", "--verify", "--to", &self.location])?;
        let mut numbers = output.lines().last().unwrap_or_default().split(' ').flat_map(str::parse);
        numbers
            .next()
            .zip(numbers.next())
            .map(|(first, last)| first..=last)
            .context("the backup covers no epoch")
    }

    /// Restores an epoch to the cluster at `address`. It is named only if it is not the `last`.
    pub fn restore(&self, address: &str, epoch: Epoch, last: Epoch) -> Result<()> {
        let number = epoch.to_string();
        let words = ["restore", "--cluster", address, "--from", &self.location, "--epoch", &number];
        let output = self.run(&words[..if epoch == last { 5 } else { 7 }])?;
        ensure!(
            output.contains(&format!("epoch {epoch}:")),
            "a restore of epoch {epoch} said {output:?}"
        );
        Ok(())
    }

    fn run(&self, words: &[&str]) -> Result<String> {
        let output = Command::new(&self.program).args(words).output()?;
        ensure!(
            output.status.success(),
            "{words:?} failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}

impl Rig<'_> {
    /// Waits until the status says that the backup has caught up, and for a random while longer.
    pub fn let_backup_catch_up(&mut self) -> Result<()> {
        let began = Instant::now();
        self.wait_until("the backup to catch up", |rig| {
            let backup = rig.admin.status().ok().and_then(|status| status.backup);
            backup.is_some_and(|it| it.age < began.elapsed().min(MOST_LOST).as_secs_f64())
        })?;
        sleep(MOST_LOST.mul_f64(self.random.random_range(1.0..1.3)));
        Ok(())
    }
}
