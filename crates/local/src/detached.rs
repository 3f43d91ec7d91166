//! `shoal up` and `shoal down`: servers that keep running after the command has returned.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustix::process::Signal;

use crate::ready::Outcomes;
use crate::{Error, Layout, Server, ports, process, ready};

const DEFAULT_SERVERS: usize = 5;
const DEFAULT_PORT: u16 = 7400;
const NAME_FLAG: &str = "--cluster-name";

/// How long servers get to stop cleanly before they are killed, and then how long to wait for them to
/// end.
const GRACE: Duration = Duration::from_secs(15);
/// How long the other servers are waited for once one has failed to start.
const STRAGGLERS: Duration = Duration::from_secs(15);
/// The exit status of `shoal serve`, if it cannot start because its server has been removed from the cluster.
pub const REMOVED_STATUS: u8 = 3;
const POLL: Duration = Duration::from_millis(10);

/// The options of [`up`]. One that is left out keeps the value saved in the folder, or else the
/// default.
#[derive(Clone, Debug, Default)]
pub struct Up {
    /// How many servers.
    pub servers: Option<usize>,
    /// How many zones the servers are spread over.
    pub zones: Option<usize>,
    /// The first server's port; the others follow it.
    pub port: Option<u16>,
    /// How long a replaced epoch stays readable, as `shoal serve` takes it.
    pub retention: Option<String>,
    /// The absolute path of the servers' keys.
    pub keys: Option<String>,
}

/// A cluster whose servers are ready.
#[derive(Debug)]
pub struct Started {
    /// Where they are.
    pub layout: Layout,
    /// The ids of those that have been removed from the cluster, and so do not run.
    pub removed: Vec<usize>,
}

/// Starts whichever servers of the cluster in `dir` are not running, and returns when all are ready.
///
/// `program` is the `shoal` binary. If a server does not get ready, the error names it, and the others
/// are left running. Only a new cluster that could not be founded is stopped again.
pub fn up(program: &Path, dir: &Path, asked: &Up) -> Result<Started, Error> {
    let dir = &real_path(dir).map_err(Error::io("find", dir))?;
    let is_new = Layout::read(dir)?.is_none();
    let mut layout = lay_out(program, dir, asked)?;
    let mut stopped = Vec::new();
    for server in &mut layout.servers {
        match process::find(server) {
            Some(pid) => server.pid = pid,
            None => {
                let address = server.address.clone();
                TcpListener::bind(&address).map_err(|cause| Error::PortInUse { address, cause })?;
                stopped.push(server.id);
            }
        }
    }
    fs::create_dir_all(dir).map_err(Error::io("create", dir))?;
    // The layout is also written before the servers start, so that `down` finds them even if this
    // command is interrupted.
    layout.write(dir)?;
    let (mut children, mut errors) = (Vec::new(), BTreeMap::new());
    for id in stopped {
        let Server { command, log, .. } = &layout.servers[id];
        match process::command(command, log).and_then(process::spawn_detached) {
            Ok(child) => {
                layout.servers[id].pid = child.id();
                children.push(child);
            }
            Err(error) => drop(errors.insert(id, error)),
        }
    }
    layout.write(dir)?;

    let running = layout.servers.iter().filter(|server| !errors.contains_key(&server.id));
    let children = RefCell::new(children);
    let was_removed = |server: &Server| {
        let mut children = children.borrow_mut();
        let child = children.iter_mut().find(|child| child.id() == server.pid);
        child.and_then(|child| child.try_wait().ok()??.code()) == Some(REMOVED_STATUS.into())
    };
    let grace = |server: &Server| if was_removed(server) { ready::PATIENCE } else { STRAGGLERS };
    let Outcomes { ready, failures } = ready::outcomes(running.collect(), grace);
    let (removed, failures): (Vec<_>, Vec<_>) = failures.into_iter().partition(|(id, error)| {
        matches!(error, Error::Stopped { .. }) && was_removed(&layout.servers[*id])
    });
    errors.extend(failures);
    let Some((_, cause)) = errors.pop_first() else {
        return Ok(Started { layout, removed: removed.into_iter().map(|(id, _)| id).collect() });
    };
    if is_new && ready == 0 {
        for mut child in children.into_inner() {
            let _ = child.kill();
            let _ = child.wait();
        }
        return Err(cause);
    }
    let (servers, dir) = (layout.servers.len() - removed.len(), dir.to_owned());
    Err(Error::Partly { ready, servers, dir, cause: Box::new(cause) })
}

/// Resolves a folder's path in the same way whether or not it exists yet, since servers are found
/// by that path.
fn real_path(dir: &Path) -> io::Result<PathBuf> {
    let dir = std::path::absolute(dir)?;
    match (dir.canonicalize(), dir.parent().zip(dir.file_name())) {
        (Err(_), Some((parent, name))) => Ok(real_path(parent)?.join(name)),
        (found, _) => found,
    }
}

/// The layout that `dir` holds, if any, reconciled with what was asked.
fn lay_out(program: &Path, dir: &Path, asked: &Up) -> Result<Layout, Error> {
    let held = Layout::read(dir)?;
    let first = held.as_ref().and_then(|held| held.servers.first());
    let settle = |flag, held: Option<usize>, asked: Option<usize>, default| match (held, asked) {
        (Some(held), Some(asked)) if held != asked => {
            Err(Error::Differs { dir: dir.to_owned(), flag, held, asked })
        }
        _ => Ok(held.or(asked).unwrap_or(default)),
    };
    let held_servers = held.as_ref().map(|held| held.servers.len());
    let servers = settle("--servers", held_servers, asked.servers, DEFAULT_SERVERS)?;
    let zones = asked.zones.map(|zones| zones.min(servers));
    let zones = settle("--zones", held.as_ref().map(Layout::zones), zones, 0)?;
    let held_port = first.and_then(|server| server.address.rsplit(':').next()?.parse().ok());
    let port =
        settle("--port", held_port, asked.port.map(usize::from), DEFAULT_PORT.into())? as u16;
    let addresses: Vec<_> = (port..=u16::MAX).take(servers).map(ports::address).collect();
    if addresses.len() < servers {
        return Err(Error::PortRange { port, servers });
    }
    let mut settings = Vec::new();
    for (flag, asked) in [("--retention", &asked.retention), ("--keys", &asked.keys)] {
        let before = first.and_then(|server| server.setting(flag));
        let value = asked.as_deref().or(before);
        let mut servers = held.iter().flat_map(|held| &held.servers);
        if value != before && servers.any(|server| process::find(server).is_some()) {
            return Err(Error::Running { dir: dir.to_owned(), flag });
        }
        settings.extend(value.into_iter().flat_map(|value| [flag, value]).map(String::from));
    }
    // The cluster's name keeps a new server from joining another cluster, which may have a stopped
    // server on the same port.
    let name = first.and_then(|server| server.setting(NAME_FLAG)).map(String::from);
    let name = name.unwrap_or_else(|| format!("{:016x}", RandomState::new().hash_one(dir)));
    settings.extend([NAME_FLAG.to_owned(), name]);
    let mut layout = Layout::new(program, dir, &addresses, &addresses, &settings);
    layout.deal_into_zones(zones);
    Ok(layout)
}

/// Stops the servers of the cluster in `dir`, and returns how many were running. Their data stays.
pub fn down(dir: &Path) -> Result<usize, Error> {
    let layout = Layout::read(dir)?.ok_or_else(|| Error::NoCluster { dir: dir.to_owned() })?;
    let with_pid = |server: &Server| Some((server.id, process::find(server)?));
    // The layout of a copied folder names the original's servers, until the copy has been started.
    let own = dir.canonicalize().ok();
    let is_own = |server: &&Server| {
        let home = server.data.parent().and_then(|home| home.canonicalize().ok());
        home.is_none() || home == own
    };
    let mut running: Vec<_> = layout.servers.iter().filter(is_own).filter_map(with_pid).collect();
    let count = running.len();
    for signal in [Signal::TERM, Signal::KILL] {
        for &(_, pid) in &running {
            process::signal(pid, signal);
            process::signal(pid, Signal::CONT);
        }
        let began = Instant::now();
        while !running.is_empty() && began.elapsed() < GRACE {
            std::thread::sleep(POLL);
            running.retain(|&(_, pid)| !process::has_ended(pid));
        }
    }
    running.first().map_or(Ok(count), |&(id, pid)| Err(Error::Unstoppable { id, pid }))
}
