//! A crowd of readers, on servers that can start no thread and may open only a few hundred files.

use std::io::Write;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_injector::{Switches, set_limit};
use shoal_protocol::frames;
use shoal_protocol::reads::Request;
use shoal_protocol::version::Level;

use super::Rig;
use crate::record::Service;

/// Each server's limit on descriptors, and how many readers connect to it at once.
const DESCRIPTORS: u64 = 512;
const READERS: usize = 600;
const STAY: Duration = Duration::from_secs(4);

impl Rig<'_> {
    /// Opens more connections to every server than it may have descriptors, and holds them for a while.
    /// The load's own reads and writes must go on as usual throughout.
    pub(super) fn crowd(&mut self) -> anyhow::Result<()> {
        self.recorder.phase("a crowd on every server", Service::Full);
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        self.limit_descriptors(Some(DESCRIPTORS))?;
        for machine in &self.machines {
            machine.set(Switches { no_threads: true, ..Switches::default() })?;
        }

        let mut request = frames::greeting(None);
        frames::put(&mut request, &Request::Map("default".into(), None, Level::own()), |_| ());
        let mut crowd = Vec::new();
        for server in self.cluster.servers().iter().cycle().take(READERS * self.machines.len()) {
            let mut reader = TcpStream::connect(&server.address)?;
            reader.write_all(&request)?;
            crowd.push(reader);
        }
        sleep(STAY);
        self.limit_descriptors(most)
    }

    fn limit_descriptors(&self, limit: Option<u64>) -> anyhow::Result<()> {
        for pid in self.servers().filter_map(|id| self.cluster.pid(id)) {
            set_limit(pid, Resource::Nofile, limit)?;
        }
        Ok(())
    }
}
