//! One server on this machine: starting it, harming it, and measuring what it uses.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Result, bail};
use shoal_local::spawn_owned;

pub struct Server {
    pub id: usize,
    command: Vec<String>,
    data: PathBuf,
    process: Child,
}

/// In bytes. The memory is what the kernel counts.
pub struct Usage {
    resident: u64,
    /// The part of `resident` that is neither a file nor shared with a trainer.
    private: u64,
    disk: u64,
    /// The part of `disk` that holds the stored parts of writes.
    parts: u64,
}

impl Server {
    pub fn start(
        shoal: &Path,
        dir: &Path,
        addresses: &[String],
        id: usize,
        retention: Duration,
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
        Ok(Self { id, process: spawn(&command, &data)?, command, data })
    }

    pub fn kill(&mut self) -> Result<()> {
        self.process.kill()?;
        self.process.wait()?;
        Ok(())
    }

    pub fn restart(&mut self) -> Result<()> {
        self.process = spawn(&self.command, &self.data)?;
        Ok(())
    }

    /// Kills the server, perhaps wipes its disk, and starts it again. Returns the fault's name.
    pub fn harm(&mut self, wipes: bool) -> Result<&'static str> {
        self.kill()?;
        if wipes {
            fs::remove_dir_all(&self.data)?;
        }
        self.restart()?;
        Ok(if wipes { "wipe" } else { "kill" })
    }

    /// Fails if the server has stopped by itself.
    pub fn usage(&mut self) -> Result<Usage> {
        if let Some(status) = self.process.try_wait()? {
            bail!(
                "server {} stopped ({status}): see the log beside {}",
                self.id,
                self.data.display()
            );
        }
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id()))?;
        let kibibytes = |name| status.split_once(name)?.1.split_whitespace().next()?.parse().ok();
        let memory = |name| kibibytes(name).unwrap_or(0_u64) << 10;
        Ok(Usage {
            resident: memory("VmRSS:"),
            private: memory("RssAnon:"),
            disk: disk(&self.data),
            parts: parts(&self.data),
        })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // This fails only if the process has already gone.
        let _ = self.kill();
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{},{},{}", self.resident, self.private, self.disk, self.parts)
    }
}

fn spawn(words: &[String], data: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(data.with_extension("log"))?;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).stdout(log.try_clone()?).stderr(log);
    Ok(spawn_owned(command)?)
}

fn disk(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| disk(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

/// The bytes in every folder called `parts` under `path`.
fn parts(path: &Path) -> u64 {
    if path.ends_with("parts") {
        return disk(path);
    }
    fs::read_dir(path).into_iter().flatten().flatten().map(|entry| parts(&entry.path())).sum()
}
