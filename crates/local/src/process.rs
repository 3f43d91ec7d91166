//! Starting, finding and signalling servers' processes.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};

use rustix::process::{Pid, Signal};

use crate::{Error, Server};

/// The command of `server`, writing to its log, and out of the reach of the terminal's Ctrl-C.
pub(crate) fn command(server: &Server) -> Result<Command, Error> {
    let open = || fs::File::options().create(true).append(true).open(&server.log);
    let log = || open().map_err(Error::io("open", &server.log));
    let mut command = Command::new(&server.command[0]);
    command.args(&server.command[1..]);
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
pub(crate) fn wait_until_frozen(pid: u32) {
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
