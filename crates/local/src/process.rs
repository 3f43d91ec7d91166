//! Starting, finding and signalling servers' processes.

use std::ffi::OsString;
use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};

use rustix::process::{Pid, Signal};

use crate::{Error, Server};

/// A server's process, which can be paused and ended. The kernel kills it when this process ends.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// Runs the command `words` with more environment variables, and appends its output to `log`.
    pub fn start(
        words: &[String],
        log: &Path,
        environment: &[(OsString, OsString)],
    ) -> Result<Self, Error> {
        let mut command = command(words, log)?;
        command.envs(environment.iter().cloned());
        spawn_owned(command).map(Self)
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Sends it a signal, unless it has ended.
    pub fn signal(&mut self, which: Signal) {
        // Once a child has been waited for, its pid may be reused by another process.
        if self.exit_status().is_none() {
            signal(self.pid(), which);
        }
    }

    /// Freezes it, and returns when all its threads have stopped. Its sockets stay open.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        wait_until_frozen(self.pid());
    }

    /// Wakes it from a pause.
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Waits until it has ended. It is woken first, so that it can act on a signal that it was sent.
    pub fn wait(&mut self) -> Option<ExitStatus> {
        self.resume();
        self.0.wait().ok()
    }

    /// Kills it without warning, and returns when it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.wait();
    }
}

/// The command `words`, writing to `log`, and out of the reach of the terminal's Ctrl-C.
pub(crate) fn command(words: &[String], log: &Path) -> Result<Command, Error> {
    let open = || fs::File::options().create(true).append(true).open(log);
    let log = || open().map_err(Error::io("open", log));
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    command.stdin(Stdio::null()).stdout(log()?).stderr(log()?).process_group(0);
    Ok(command)
}

/// Starts a process that outlives this one.
pub(crate) fn spawn_detached(mut command: Command) -> Result<Child, Error> {
    let program = PathBuf::from(command.get_program());
    command.spawn().map_err(Error::io("run", &program))
}

/// Starts a process that the kernel kills when this one ends, however it ends.
#[allow(unsafe_code)]
pub fn spawn_owned(mut command: Command) -> Result<Child, Error> {
    type Order = (Command, mpsc::SyncSender<Result<Child, Error>>);
    // The kernel kills a child when the *thread* that forked it ends, so all children are forked from
    // one thread that never does.
    static PARENT: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
        let (orders, queue) = mpsc::sync_channel::<Order>(0);
        std::thread::spawn(move || {
            for (command, reply) in queue {
                let _ = reply.send(spawn_detached(command));
            }
        });
        orders
    });
    let die_with_parent =
        || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(die_with_parent) };
    let program = PathBuf::from(command.get_program());
    let (reply, child) = mpsc::sync_channel(1);
    let _ = PARENT.send((command, reply));
    child.recv().map_err(io::Error::other).map_err(Error::io("run", &program))?
}

/// Sends a signal, and does nothing if the process has already exited.
pub(crate) fn signal(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _ = rustix::process::kill_process(pid, signal);
    }
}

/// The process that serves the data folder of `server`.
///
/// The recorded pid is not trusted: the server may have been started again by hand, and after a
/// reboot the number may belong to another process.
pub(crate) fn find(server: &Server) -> Option<u32> {
    let wanted =
        format!("\0serve\0--listen\0{}\0--data\0{}\0", server.address, server.data.display());
    fs::read_dir("/proc").ok()?.flatten().find_map(|entry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let words = fs::read(entry.path().join("cmdline")).ok()?;
        String::from_utf8_lossy(&words).contains(&wanted).then_some(pid)
    })
}

/// Whether a process, which need not be a child, has let go of its ports and files.
pub(crate) fn has_ended(pid: u32) -> bool {
    let Ok(status) = fs::read_to_string(format!("/proc/{pid}/status")) else { return true };
    status.contains("State:\tZ") && status.contains("Threads:\t1\n")
}

/// Returns when no thread of a process that was sent SIGSTOP runs any more, or after ten seconds.
fn wait_until_frozen(pid: u32) {
    let runs = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status"))
            .is_ok_and(|status| !status.contains("State:\tT") && !status.contains("State:\tZ"))
    };
    for _ in 0..10_000 {
        if !fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().any(runs) {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}
