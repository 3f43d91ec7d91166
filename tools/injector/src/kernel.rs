//! Full disks, failing system calls and a shortage of memory, as the kernel itself reports them.
//!
//! These need root, or a user namespace. Run them in a mount namespace of their own.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

use crate::run;

const DISK_SIZE: &str = "size=1g";
/// What is free on a disk just after it has been shrunk.
const LAST_BYTES: u64 = 4 << 20;
/// How often a full disk is filled again, since the server may have freed some blocks.
const REFILL: Duration = Duration::from_millis(500);
const MEMINFO: &str = "/proc/meminfo";

/// Mounts a small file system on a folder, so that a [`FullDisk`] can fill it.
pub fn mount_disk(disk: &Path) -> io::Result<()> {
    run(Command::new("mount").args(["-t", "tmpfs", "-o", DISK_SIZE, "disk"]).arg(disk))
}

fn resize(disk: &Path, size: &str) -> io::Result<()> {
    run(Command::new("mount").args(["-o", &format!("remount,{size}")]).arg(disk))
}

/// A disk on which another program takes every free block, and any that the server gives back.
pub struct FullDisk {
    disk: PathBuf,
    stop: Sender<()>,
    filler: JoinHandle<()>,
}

impl FullDisk {
    /// Shrinks and fills a disk that [`mount_disk`] made.
    pub fn begin(disk: &Path) -> io::Result<Self> {
        let blocks = rustix::fs::statvfs(disk)?;
        let used = (blocks.f_blocks - blocks.f_bfree) * blocks.f_frsize;
        let mut file = File::create(disk.join("fill"))?;
        resize(disk, &format!("size={}", used + LAST_BYTES))?;
        let (stop, stopped) = mpsc::channel();
        let filler = std::thread::spawn(move || {
            loop {
                while file.write_all(&[0; 64 << 10]).is_ok() {}
                if stopped.recv_timeout(REFILL) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        });
        Ok(Self { disk: disk.to_owned(), stop, filler })
    }

    /// Gives the disk its room back.
    pub fn end(self) -> io::Result<()> {
        drop(self.stop);
        self.filler.join().expect("the filler does not panic");
        resize(&self.disk, DISK_SIZE)?;
        fs::remove_file(self.disk.join("fill"))
    }
}

/// System calls of one process that strace makes fail, however the process makes them.
pub struct FailingCalls(Child);

impl FailingCalls {
    /// Makes `calls`, such as `fsync,fdatasync`, fail with `error`, such as `EIO`, and lists each
    /// failure in the file `log`. Returns `None` if strace is not allowed to attach.
    pub fn begin(pid: u32, calls: &str, error: &str, log: &Path) -> io::Result<Option<Self>> {
        let mut strace = Command::new("strace");
        strace.args(["-f", "-p", &pid.to_string(), &format!("-etrace={calls}")]);
        strace.args([&format!("-einject={calls}:error={error}"), "-o"]).arg(log);
        let mut failing = Self(strace.stderr(Stdio::piped()).spawn()?);
        let mut first_line = String::new();
        BufReader::new(failing.0.stderr.as_mut().expect("it is piped"))
            .read_line(&mut first_line)?;
        if first_line.contains("attached") {
            Ok(Some(failing))
        } else {
            failing.end().map(|()| None)
        }
    }

    /// Lets the calls succeed again.
    pub fn end(self) -> io::Result<()> {
        kill_process(Pid::from_child(&self.0), Signal::TERM)?;
        self.0.wait_with_output().map(drop)
    }
}

/// Makes the machine seem to have a megabyte of memory left, by mounting the file `fake` over
/// `/proc/meminfo`.
pub fn hide_memory(fake: &Path) -> io::Result<()> {
    let real = fs::read_to_string(MEMINFO)?;
    let lower =
        |line| if str::starts_with(line, "MemAvailable:") { "MemAvailable: 1000 kB" } else { line };
    fs::write(fake, Vec::from_iter(real.lines().map(lower)).join("\n") + "\n")?;
    run(Command::new("mount").arg("--bind").arg(fake).arg(MEMINFO))
}

/// Undoes [`hide_memory`].
pub fn show_memory() -> io::Result<()> {
    run(Command::new("umount").args(["--lazy", MEMINFO]))
}
