//! A cluster owned by this process, which can kill, pause, wipe and restart its servers.

use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use rustix::process::Signal;

use crate::{Error, Layout, Port, Process, Server, ready};

/// What [`Cluster::start`] starts.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The `shoal` binary.
    pub program: PathBuf,
    /// Where the servers' data and logs go. It is created, and left in place afterwards.
    pub dir: PathBuf,
    /// How many servers.
    pub servers: usize,
    /// Server `i` is in zone `i % zones`. With zero, the servers have no zones.
    pub zones: usize,
    /// More arguments for `shoal serve`, such as `--retention 2s`.
    pub settings: Vec<String>,
    /// The address that each server advertises, if proxies stand in front of them. Otherwise empty.
    pub advertise: Vec<String>,
    /// Each server's limit on memory, as `ulimit -m` sets it.
    pub memory_bytes: Option<u64>,
}

impl Plan {
    /// Plain servers on free ports.
    pub fn new(program: impl Into<PathBuf>, dir: impl Into<PathBuf>, servers: usize) -> Self {
        let (settings, advertise, memory_bytes) = Default::default();
        Self {
            program: program.into(),
            dir: dir.into(),
            servers,
            zones: 0,
            settings,
            advertise,
            memory_bytes,
        }
    }
}

/// Running servers, named by id. They are killed when this is dropped or this process ends.
#[derive(Debug)]
pub struct Cluster {
    plan: Plan,
    layout: Layout,
    /// Each server's process, by id. It is `None` for a server that this process stopped.
    children: Vec<Option<Process>>,
    /// Each server's extra environment variables, by id.
    environments: Vec<Vec<(OsString, OsString)>>,
    ports: Vec<Port>,
}

impl Cluster {
    /// Starts the servers, and returns when all are ready.
    pub fn start(plan: Plan) -> Result<Self, Error> {
        let mut cluster = Self::stopped(plan)?;
        cluster.restart_all()?;
        Ok(cluster)
    }

    /// Plans the cluster's folders and reserves its ports, but starts no server.
    pub fn stopped(mut plan: Plan) -> Result<Self, Error> {
        fs::create_dir_all(&plan.dir).map_err(Error::io("create", &plan.dir))?;
        plan.dir = plan.dir.canonicalize().map_err(Error::io("find", &plan.dir))?;
        let ports = Port::reserve(plan.servers)?;
        let listen: Vec<_> = ports.iter().map(Port::address).collect();
        let advertise = if plan.advertise.is_empty() { &listen } else { &plan.advertise };
        let mut layout = Layout::new(&plan.program, &plan.dir, &listen, advertise, &plan.settings);
        layout.deal_into_zones(plan.zones);
        let children = layout.servers.iter().map(|_| None).collect();
        Ok(Self { plan, layout, children, environments: Vec::new(), ports })
    }

    /// Gives each server more environment variables, from its next start.
    pub fn set_environments(&mut self, by_id: Vec<Vec<(OsString, OsString)>>) {
        self.environments = by_id;
    }

    /// What clients connect to.
    pub fn address(&self) -> &str {
        &self.layout.address
    }

    /// The servers, by id.
    pub fn servers(&self) -> &[Server] {
        &self.layout.servers
    }

    /// The folder that holds it all.
    pub fn dir(&self) -> &Path {
        &self.plan.dir
    }

    /// A server's process, unless it was stopped from here.
    pub fn pid(&self, id: usize) -> Option<u32> {
        self.children[id].as_ref().map(Process::pid)
    }

    /// How a server ended, if it ended by itself.
    pub fn exit_status(&mut self, id: usize) -> Option<ExitStatus> {
        self.children[id].as_mut()?.exit_status()
    }

    /// Kills a server without warning, and returns when it is gone.
    pub fn kill(&mut self, id: usize) {
        self.children[id].take().iter_mut().for_each(Process::kill);
    }

    /// Kills every server at the same moment.
    pub fn kill_all(&mut self) {
        self.children.iter_mut().flatten().for_each(|child| child.signal(Signal::KILL));
        (0..self.children.len()).for_each(|id| self.kill(id));
    }

    /// Asks a server to stop, and returns how it ended.
    pub fn terminate(&mut self, id: usize) -> Option<ExitStatus> {
        let mut child = self.children[id].take()?;
        child.signal(Signal::TERM);
        child.wait()
    }

    /// Freezes a server, and returns when all its threads have stopped. Its sockets stay open.
    pub fn pause(&mut self, id: usize) {
        self.children[id].iter_mut().for_each(Process::pause);
    }

    /// Wakes a paused server.
    pub fn resume(&mut self, id: usize) {
        self.children[id].iter_mut().for_each(Process::resume);
    }

    /// Kills a server and deletes its data.
    pub fn wipe(&mut self, id: usize) -> Result<(), Error> {
        self.kill(id);
        let data = &self.layout.servers[id].data;
        match fs::remove_dir_all(data) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => {
                Err(Error::io("delete", data)(cause))
            }
            _ => Ok(()),
        }
    }

    /// Starts a server on the data that it has, after killing it if it runs. It is not yet ready.
    pub fn restart(&mut self, id: usize) -> Result<(), Error> {
        self.kill(id);
        let server = &mut self.layout.servers[id];
        let environment = self.environments.get(id).map_or(&[][..], Vec::as_slice);
        let limit = |bytes: u64| {
            ["sh".into(), "-c".into(), format!(r#"ulimit -Sm {} && exec "$0" "$@""#, bytes >> 10)]
        };
        let limit = self.plan.memory_bytes.into_iter().flat_map(limit);
        let command = Vec::from_iter(limit.chain(server.command.iter().cloned()));
        let child = Process::start(&command, &server.log, environment)?;
        server.pid = child.pid();
        self.children[id] = Some(child);
        self.layout.write(&self.plan.dir)
    }

    /// Starts one more server, which is not in the founding list, and gives its id. It is not yet ready.
    pub fn add(&mut self) -> Result<usize, Error> {
        let (id, port) = (self.children.len(), Port::reserve(1)?.remove(0));
        let (Plan { program, dir, settings, .. }, address) = (&self.plan, port.address());
        self.layout.add(program, dir, &address, &address, settings);
        self.layout.deal_into_zones(self.plan.zones);
        self.children.push(None);
        self.ports.push(port);
        self.restart(id).map(|()| id)
    }

    /// Kills whatever runs, starts every server, and returns when all are ready.
    pub fn restart_all(&mut self) -> Result<(), Error> {
        self.kill_all();
        (0..self.children.len()).try_for_each(|id| self.restart(id))?;
        self.wait_until_ready()
    }

    /// Returns when every server is ready, except those that this process stopped.
    pub fn wait_until_ready(&self) -> Result<(), Error> {
        let started = |server: &&Server| self.children[server.id].is_some();
        ready::wait(&self.layout.servers.iter().filter(started).collect::<Vec<_>>())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill_all();
        // A server may go on after one of its tasks has panicked, and no test must overlook that.
        for server in self
            .layout
            .servers
            .iter()
            .filter(|_| cfg!(debug_assertions) && !std::thread::panicking())
        {
            let log = fs::read_to_string(&server.log).unwrap_or_default();
            assert_eq!(log.lines().find(|line| line.contains("panicked at")), None);
        }
    }
}
