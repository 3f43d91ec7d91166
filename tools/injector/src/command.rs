//! `shoal-tools inject`, through which a program in another language starts servers and harms them.
//!
//! Each line of the input is one [`Order`] in JSON, such as `{"order": "kill", "servers": [0, 2]}`. Once
//! the order has taken effect, one line of output answers it, with `{"Ok": RESULT}` or `{"Err": "why"}`.
//! The servers are killed when the input ends.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::{Resource, Signal};
use serde::Deserialize;
use serde_json::{Value, json};
use shoal_local::Process;

use crate::kernel::{self, FailingCalls, FullDisk};
use crate::router::Router;
use crate::{Host, disk, set_limit};

/// One thing to do. Its result is `null` unless it says otherwise.
#[derive(Deserialize)]
#[serde(tag = "order", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each order's sentence covers its fields")]
pub enum Order {
    /// Runs a server's command, and appends its output to `log`.
    Start { server: usize, command: Vec<String>, log: PathBuf },
    /// Kills servers at the same moment, and waits until they are gone.
    Kill { servers: Vec<usize> },
    /// Asks a server to stop, and waits until it is gone.
    Terminate { server: usize },
    /// Freezes servers at the same moment, and waits until all their threads have stopped.
    Pause { servers: Vec<usize> },
    /// Wakes paused servers.
    Resume { servers: Vec<usize> },
    /// Returns each server that has ended by itself, with its exit code or minus its signal.
    Exits,

    /// Deletes a folder.
    Wipe { folder: PathBuf },
    /// Gives `target` the contents of `source`. Files that are in both keep their inodes, as if a disk
    /// image had been restored.
    CopyImage { source: PathBuf, target: PathBuf },
    /// Cuts a file short, unless a running server has just deleted it.
    Truncate { file: PathBuf, length: u64 },
    /// Flips the bits of a mask at each of some offsets in a file, unless a running server has just
    /// deleted the file.
    Flip { file: PathBuf, places: Vec<(u64, u8)> },
    /// Mounts a small disk, which can be filled.
    MountDisk { disk: PathBuf },
    /// Fills a disk that `MountDisk` made, and keeps it full.
    FillDisk { disk: PathBuf },
    /// Gives a full disk its room back.
    FreeDisk { disk: PathBuf },

    /// Sets one of a server's resource limits, where `null` is no limit. Returns the earlier limit.
    Limit { server: usize, resource: Limited, value: Option<u64> },
    /// Makes some of a server's system calls fail, by attaching strace. Returns whether strace was
    /// allowed to attach.
    FailCalls { server: usize, calls: String, error: String, log: PathBuf },
    /// Lets a server's system calls succeed again.
    AllowCalls { server: usize },
    /// Makes the machine's memory seem to be used up, by writing the file `fake` and mounting it over
    /// `/proc/meminfo`.
    HideMemory { fake: PathBuf },
    /// Shows the machine's memory as it is again.
    ShowMemory,

    /// Gives this many servers a network namespace each, behind a router, from their next start on.
    /// Returns their IP addresses.
    Route { servers: usize },
    /// Makes the router drop packets from `senders` to `receivers`, and with `both` also those that go
    /// back. A host is a server's id, or `"clients"`.
    Cut { senders: Vec<Host>, receivers: Vec<Host>, both: bool },
    /// Ends every cut.
    Heal,
}

/// What a resource limit applies to.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limited {
    /// Open files and sockets: `ulimit -n`.
    Descriptors,
    /// Memory that the kernel hands out: `ulimit -d`.
    Data,
    /// Resident memory: `ulimit -m`. Linux does not enforce it, but a server keeps to it.
    Resident,
}

/// Carries out orders until the input ends.
pub fn run() -> Result<()> {
    let mut injector = Injector::default();
    for line in io::stdin().lines() {
        let order = serde_json::from_str(&line?).context("that is not an order");
        let answer = order.and_then(|order| injector.obey(order));
        println!("{}", json!(answer.map_err(|error| format!("{error:#}"))));
    }
    Ok(())
}

/// The servers, and the faults that are still to be undone.
#[derive(Default)]
struct Injector {
    servers: BTreeMap<usize, Process>,
    router: Option<Router>,
    full_disks: BTreeMap<PathBuf, FullDisk>,
    failing_calls: BTreeMap<usize, FailingCalls>,
}

impl Injector {
    fn obey(&mut self, order: Order) -> Result<Value> {
        match order {
            Order::Start { server, command, log } => {
                let enter = self.router.iter().flat_map(|router| router.enter(server));
                let command = Vec::from_iter(enter.chain(command));
                self.servers.insert(server, Process::start(&command, &log, &[])?);
            }
            Order::Kill { servers } => self.end(&servers, Signal::KILL)?,
            Order::Terminate { server } => self.end(&[server], Signal::TERM)?,
            Order::Pause { servers } => {
                self.each(&servers, |server| server.signal(Signal::STOP))?;
                self.each(&servers, Process::pause)?;
            }
            Order::Resume { servers } => self.each(&servers, Process::resume)?,
            Order::Exits => return Ok(json!(self.exits())),

            Order::Wipe { folder } => disk::wipe(&folder)?,
            Order::CopyImage { source, target } => disk::copy_image(&source, &target)?,
            Order::Truncate { file, length } => unless_deleted(disk::truncate(&file, length))?,
            Order::Flip { file, places } => unless_deleted(disk::flip(&file, &places))?,
            Order::MountDisk { disk } => kernel::mount_disk(&disk)?,
            Order::FillDisk { disk } => {
                self.full_disks.insert(disk.clone(), FullDisk::begin(&disk)?);
            }
            Order::FreeDisk { disk } => {
                self.full_disks.remove(&disk).context("that disk is not full")?.end()?;
            }

            Order::Limit { server, resource, value } => {
                let resource = match resource {
                    Limited::Descriptors => Resource::Nofile,
                    Limited::Data => Resource::Data,
                    Limited::Resident => Resource::Rss,
                };
                return Ok(json!(set_limit(self.server(server)?.pid(), resource, value)?));
            }
            Order::FailCalls { server, calls, error, log } => {
                let failing =
                    FailingCalls::begin(self.server(server)?.pid(), &calls, &error, &log)?;
                self.failing_calls.extend(failing.map(|failing| (server, failing)));
                return Ok(json!(self.failing_calls.contains_key(&server)));
            }
            Order::AllowCalls { server } => {
                self.failing_calls.remove(&server).map_or(Ok(()), FailingCalls::end)?;
            }
            Order::HideMemory { fake } => kernel::hide_memory(&fake)?,
            Order::ShowMemory => kernel::show_memory()?,

            Order::Route { servers } => {
                self.router = Some(Router::new(servers)?);
                return Ok((0..servers).map(Host::Server).map(Router::address).collect());
            }
            Order::Cut { senders, receivers, both } => {
                self.router()?.cut(&senders, &receivers, both)?;
            }
            Order::Heal => self.router()?.heal()?,
        }
        Ok(Value::Null)
    }

    fn server(&mut self, id: usize) -> Result<&mut Process> {
        self.servers.get_mut(&id).with_context(|| format!("server {id} has not been started"))
    }

    fn router(&mut self) -> Result<&mut Router> {
        self.router.as_mut().context("the servers are not behind a router")
    }

    fn each(&mut self, ids: &[usize], act: impl Fn(&mut Process)) -> Result<()> {
        ids.iter().try_for_each(|&id| self.server(id).map(&act))
    }

    fn end(&mut self, ids: &[usize], signal: Signal) -> Result<()> {
        self.each(ids, |server| server.signal(signal))?;
        for id in ids {
            self.servers.remove(id).and_then(|mut server| server.wait());
        }
        Ok(())
    }

    fn exits(&mut self) -> Vec<(usize, i32)> {
        let exit = |(&id, server): (&usize, &mut Process)| {
            let status = server.exit_status()?;
            Some((id, status.code().or(status.signal().map(|signal| -signal))?))
        };
        self.servers.iter_mut().filter_map(exit).collect()
    }
}

fn unless_deleted(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_pause_limit_and_kill_a_process() -> Result<()> {
        let (dir, mut injector) = (tempfile::tempdir()?, Injector::default());
        let mut send = |order: Value| injector.obey(serde_json::from_value(order)?);
        let script =
            format!("echo $$ >{0}/new; mv {0}/new {0}/pid; exec sleep 1000", dir.path().display());
        let (command, log) = (["sh", "-c", &script], dir.path().join("log"));
        send(json!({"order": "start", "server": 4, "command": command, "log": log}))?;
        while !dir.path().join("pid").exists() {
            assert_eq!(send(json!({"order": "exits"}))?, json!([]));
            std::thread::yield_now();
        }
        let pid = std::fs::read_to_string(dir.path().join("pid"))?;
        let status = || std::fs::read_to_string(format!("/proc/{}/status", pid.trim()));

        send(json!({"order": "pause", "servers": [4]}))?;
        assert!(status()?.contains("State:\tT"));
        let limit = json!({"order": "limit", "server": 4, "resource": "descriptors", "value": 3});
        assert_ne!(send(limit.clone())?, 3);
        assert_eq!(send(limit)?, 3);
        send(json!({"order": "kill", "servers": [4]}))?;
        assert!(status().is_err());
        assert!(send(json!({"order": "resume", "servers": [4]})).is_err());
        Ok(())
    }
}
