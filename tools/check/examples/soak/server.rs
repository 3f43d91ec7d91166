//! One server on this machine: starting it, harming it, and measuring what it uses.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use shoal_injector::MemoryLimit;
use shoal_local::Process;

use crate::timetable::Fault;

pub struct Server {
    pub id: usize,
    command: Vec<String>,
    data: PathBuf,
    process: Process,
    memory_bytes: Option<u64>,
    limit: Option<MemoryLimit>,
    /// When its CPU time was last read, and how many ticks that was.
    sampled: (Instant, u64),
}

/// The columns that each sample of a server has. `private_bytes` is the part of the resident memory
/// that is neither a file nor shared with a trainer. The four columns after `disk_bytes` break it down
/// by kind of file. `busy_cores` is the mean since the last sample.
pub const USAGE_COLUMNS: &str =
    "memory_bytes,private_bytes,disk_bytes,parts_bytes,rows_bytes,lists_bytes,log_bytes,busy_cores";

/// For `parts_bytes`, `rows_bytes`, `lists_bytes` and `log_bytes`, the prefixes of the names of the
/// files and folders that each counts.
const DISK_KINDS: [&[&str]; 4] = [
    &["parts"],
    &["rows.", "versions.", "sealed"],
    &["starts.", "neighbors.", "edge-", "members.", "past-", "segment.", "tally.", "runs."],
    &["log."],
];

impl Server {
    pub fn start(
        shoal: &Path,
        dir: &Path,
        addresses: &[String],
        id: usize,
        retention: Duration,
        memory_bytes: Option<u64>,
    ) -> Result<Self> {
        let data = dir.join(format!("server-{id}"));
        let command = vec![
            shoal.display().to_string(),
            "serve".to_owned(),
            format!("--listen={}", addresses[id]),
            format!("--cluster={}", addresses.join(",")),
            format!("--data={}", data.display()),
            format!("--retention={}ms", retention.as_millis()),
        ];
        let (process, limit) = spawn(&command, &data, memory_bytes)?;
        Ok(Self { id, process, memory_bytes, limit, command, data, sampled: (Instant::now(), 0) })
    }

    pub fn kill(&mut self) {
        self.limit.take().map(MemoryLimit::lift);
        self.process.kill();
    }

    pub fn restart(&mut self) -> Result<()> {
        (self.process, self.limit) = spawn(&self.command, &self.data, self.memory_bytes)?;
        self.sampled = (Instant::now(), 0);
        Ok(())
    }

    /// Kills the server, perhaps wipes its disk, and starts it again.
    pub fn harm(&mut self, fault: Fault) -> Result<()> {
        self.kill();
        if fault == Fault::Wipe {
            fs::remove_dir_all(&self.data)?;
        }
        self.restart()
    }

    /// The values of [`USAGE_COLUMNS`]. Fails if the server has stopped by itself.
    pub fn usage(&mut self) -> Result<String> {
        if let Some(status) = self.process.exit_status() {
            bail!(
                "server {} stopped ({status}): see the log beside {}",
                self.id,
                self.data.display()
            );
        }
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.pid()))?;
        let kibibytes = |name| status.split_once(name)?.1.split_whitespace().next()?.parse().ok();
        let memory = |name| kibibytes(name).unwrap_or(0_u64) << 10;
        let (resident, private) = (memory("VmRSS:"), memory("RssAnon:"));
        let [parts, rows, lists, log] = DISK_KINDS.map(|names| disk_named(&self.data, names));

        let stat = procfs::process::Process::new(self.process.pid() as i32)?.stat()?;
        let ticks = stat.utime + stat.stime;
        let (since, before) = std::mem::replace(&mut self.sampled, (Instant::now(), ticks));
        let cpu_s = (ticks - before) as f64 / procfs::ticks_per_second() as f64;
        let (all, cores) = (disk_named(&self.data, &[""]), cpu_s / since.elapsed().as_secs_f64());
        Ok(format!("{resident},{private},{all},{parts},{rows},{lists},{log},{cores:.2}"))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

fn spawn(
    words: &[String],
    data: &Path,
    memory_bytes: Option<u64>,
) -> Result<(Process, Option<MemoryLimit>)> {
    let process = Process::start(words, &data.with_extension("log"), &[])?;
    let limit = memory_bytes.map(|bytes| MemoryLimit::impose(process.pid(), bytes)).transpose()?;
    Ok((process, limit))
}

/// The bytes in every file and folder under `path` whose name begins with one of `names`. A file counts once,
/// however many checkpoints have a link to it.
fn disk_named(path: &Path, names: &[&str]) -> u64 {
    let (mut files, mut folders) = (HashMap::new(), vec![(path.to_owned(), false)]);
    while let Some((folder, is_named)) = folders.pop() {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let is_named =
                is_named || names.iter().any(|it| name.to_string_lossy().starts_with(it));
            match entry.metadata() {
                Ok(it) if it.is_dir() => folders.push((entry.path(), is_named)),
                Ok(it) if is_named => drop(files.insert(it.ino(), it.len())),
                _ => {}
            }
        }
    }
    files.values().sum()
}
