//! Runs a benchmark on one machine, with the servers, the importer and the roles as child
//! processes.

use std::ffi::OsStr;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use shoal_local::Cluster;
use shoal_workload::Spec;
use tempfile::TempDir;

use crate::{Access, Plan, conduct};

const POLL: Duration = Duration::from_millis(20);
/// The folder of the keys, in the temporary one.
const KEYS: &str = "keys";

/// Owns processes and a temporary folder, and removes them when it is cleared or dropped.
pub struct LocalRun {
    program: PathBuf,
    dir: PathBuf,
    access: Access,
    /// The roles, the servers and the folder, in the order in which they must be dropped. They are
    /// behind a lock so that the handler of Ctrl-C can drop them.
    owned: Mutex<(Children, Option<Cluster>, Option<TempDir>)>,
}

#[derive(Default)]
struct Children(Vec<Child>);

impl Drop for Children {
    fn drop(&mut self) {
        for child in &mut self.0 {
            // These fail only for a child that has already gone.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl LocalRun {
    /// Creates a new folder in `parent`, and starts no process yet. `program` is the `shoal`
    /// binary.
    pub fn new(program: PathBuf, parent: &Path) -> Result<Self> {
        let folder = std::fs::create_dir_all(parent)
            .and_then(|()| TempDir::with_prefix_in("shoal-bench-", parent))
            .with_context(|| {
                format!("cannot make a folder in {}: choose another --dir", parent.display())
            })?;
        let dir = folder.path().to_owned();
        let owned = Mutex::new((Children::default(), None, Some(folder)));
        Ok(Self { program, dir, access: Access::default(), owned })
    }

    /// Makes keys in the temporary folder, so that the cluster that is then started uses TLS.
    pub fn make_keys(&mut self) -> Result<()> {
        let keys = self.dir.join(KEYS);
        let made = Command::new(&self.program).args(["keys", "--out"]).arg(&keys).output()?;
        ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        let token = std::fs::read_to_string(keys.join("admin.token"))?.trim().to_owned();
        self.access = Access { token: Some(token), tls_ca: Some(keys.join("ca.pem")) };
        Ok(())
    }

    /// The temporary folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Starts servers, imports the graph with these further arguments, and gives the servers' addresses.
    pub fn start_cluster(
        &self,
        servers: u32,
        zones: u32,
        settings: Vec<String>,
        spec: &Spec,
        import: &[String],
    ) -> Result<String> {
        eprintln!("starting {servers} servers");
        let mut plan =
            shoal_local::Plan::new(&self.program, self.dir.join("cluster"), servers as usize);
        (plan.zones, plan.settings) = (zones as usize, settings);
        if self.access.tls_ca.is_some() {
            plan.settings.push(format!("--keys={}", self.dir.join(KEYS).join("server").display()));
        }
        let address = self.owned.lock().1.insert(Cluster::start(plan)?).address().to_owned();

        let Spec { shape, nodes, edges, dim, seed, rows } = spec;
        eprintln!("importing {nodes} nodes and {edges} edges");
        let graph = format!(
            "--generate {shape} --nodes {nodes} --edges {edges} --dim {dim} --seed {seed} --rows {rows}"
        );
        let arguments = format!("import --cluster {address} {graph}");
        self.spawn(arguments.split(' ').chain(import.iter().map(String::as_str)))?;
        self.wait().context("the import failed")?;
        Ok(address)
    }

    /// Conducts a run whose roles are all started here. They leave their logs in `logs`.
    pub fn perform(&self, plan: &Plan, logs: &Path) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string();
        let role = |name: &str, more: &[String]| {
            let words = ["bench", name, "--join", &address, "--logs"].map(OsStr::new);
            self.spawn(
                words.into_iter().chain([logs.as_os_str()]).chain(more.iter().map(OsStr::new)),
            )
        };
        let pids: Vec<String> = self
            .owned
            .lock()
            .1
            .iter()
            .flat_map(Cluster::servers)
            .map(|server| server.pid.to_string())
            .collect();
        let plan = Plan { watchers: u32::from(!pids.is_empty()), ..plan.clone() };
        (0..plan.trainers).try_for_each(|_| role("trainer", &[]))?;
        (0..plan.writers()).try_for_each(|_| role("writer", &[]))?;
        (0..plan.scorers()).try_for_each(|_| role("payments", &[]))?;
        (0..plan.watchers).try_for_each(|_| role("watcher", &pids))?;

        let conducted = conduct(&plan, &self.access, &listener, logs);
        drop(listener);
        // Wait for the roles even after a failure, so that the writers can save their logs.
        let ended = self.wait();
        conducted.and(ended)
    }

    /// Stops the servers, leaving the cores and the memory to the oracle.
    pub fn stop_cluster(&self) {
        self.owned.lock().1 = None;
    }

    /// Ends every process and removes the folder.
    pub fn clear(&self) {
        *self.owned.lock() = Default::default();
    }

    fn spawn(&self, arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Result<()> {
        let mut command = Command::new(&self.program);
        // A child's standard output goes to standard error, so that ours has only the report.
        command.args(arguments).env("TMPDIR", &self.dir).stdout(std::io::stderr());
        command.envs(self.access.token.iter().map(|token| ("SHOAL_TOKEN", token)));
        command.envs(self.access.tls_ca.iter().map(|path| ("SHOAL_TLS_CA", path)));
        // A child gets its own process group, so that Ctrl-C reaches only this process. Otherwise the
        // children would die first, and each would be reported as lost.
        command.stdin(Stdio::null()).process_group(0);
        self.owned.lock().0.0.push(shoal_local::spawn_owned(command)?);
        Ok(())
    }

    /// Waits for every child but the servers, without keeping the lock.
    fn wait(&self) -> Result<()> {
        let mut statuses = Vec::new();
        loop {
            let mut owned = self.owned.lock();
            let Some(child) = owned.0.0.last_mut() else { break };
            if let Some(status) = child.try_wait()? {
                statuses.push(status);
                owned.0.0.pop();
            } else {
                drop(owned);
                thread::sleep(POLL);
            }
        }
        ensure!(
            statuses.iter().all(|status| status.success()),
            "a process failed: see its output above"
        );
        Ok(())
    }
}
