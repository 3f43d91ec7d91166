//! Runs many *trials*, several at once. A trial starts a local cluster, puts it under load, and injects
//! the faults that its random seed chooses.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;

use crate::trial::Trial;
use crate::{Fault, Run, Variant};

/// A trial for each of some seeds.
#[derive(Clone, Debug)]
pub struct Campaign {
    /// The `shoal` binary whose servers are tried.
    pub program: PathBuf,
    /// Each trial has a folder here, which is deleted unless it broke a promise.
    pub dir: PathBuf,
    /// The random seeds, one for each trial.
    pub seeds: Range<u64>,
    /// How many trials run at once.
    pub jobs: usize,
    /// The numbers of servers to try, each at least three. Successive seeds take them in turn.
    pub servers: Vec<usize>,
    /// The kinds of fault to choose from.
    pub kinds: Vec<Fault>,
    /// How many faults a trial has.
    pub faults: usize,
    /// What the graphs have.
    pub variant: Variant,
    /// Whether they have so few partitions that the servers hold readers.
    pub readers: bool,
    /// Whether their servers are in zones.
    pub zones: bool,
    /// Whether the graphs are restored from backups before the first fault.
    pub restored: bool,
    /// Where backups follow them to, if anywhere.
    pub backup_to: Option<String>,
    /// Extra time that is added to every time limit, for a machine too busy to meet them.
    pub slack: Duration,
}

impl Campaign {
    /// Runs every trial, and tells `finished` of each as it ends.
    pub fn run(&self, finished: impl Fn(&Run) + Sync) -> anyhow::Result<Vec<Run>> {
        let (seeds, runs) = (Mutex::new(self.seeds.clone()), Mutex::new(Vec::new()));
        let next_seed = || seeds.lock().next();
        thread::scope(|jobs| {
            for _ in 0..self.jobs {
                jobs.spawn(|| {
                    while let Some(seed) = next_seed() {
                        let run = self.try_seed(seed).inspect(&finished);
                        runs.lock().push((seed, run.with_context(|| format!("seed {seed}"))));
                    }
                });
            }
        });
        // Remove the folder if it is empty. If a failed trial's data is still in it, the folder stays.
        let _ = fs::remove_dir(&self.dir);
        let mut runs = runs.into_inner();
        runs.sort_by_key(|(seed, _)| *seed);
        runs.into_iter().map(|(_, run)| run).collect()
    }

    fn try_seed(&self, seed: u64) -> anyhow::Result<Run> {
        let dir = self.dir.join(format!("seed-{seed}"));
        ensure!(
            !dir.exists(),
            "{} is from an earlier run: delete it, or choose another --dir",
            dir.display()
        );
        let servers = self.servers[(seed % self.servers.len() as u64) as usize];
        let trial = Trial {
            program: &self.program,
            dir: &dir,
            seed,
            servers,
            kinds: &self.kinds,
            faults: self.faults,
            variant: self.variant,
            readers: self.readers,
            zones: self.zones,
            restored: self.restored,
            backup_to: self.backup_to.as_deref(),
            slack: self.slack,
        };
        let records = trial.run()?;
        let mut run = Run::of(&records[0], self.slack)?;
        for record in &records[1..] {
            run.add(Run::of(record, self.slack)?);
        }
        run.servers = Some(servers);
        if run.violations.is_empty() {
            fs::remove_dir_all(&dir)?;
        } else {
            records[0].save(&dir.join("record.json"))?;
            for (restores, record) in records.iter().enumerate().skip(1) {
                record.save(&dir.join(format!("record-after-restore-{restores}.json")))?;
            }
            run.kept = Some(dir);
        }
        Ok(run)
    }
}
