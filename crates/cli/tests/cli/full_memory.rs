//! Servers whose neighbor lists outgrow their memory. Each is killed if it passes its limit.

use std::process::Output;
use std::time::{Duration, Instant};

use crate::common::*;
use rustix::process::Resource;
use shoal_check::MemoryLimit;
use shoal_client::{Call, Client, Options, Source, Write};
use shoal_injector::set_limit;
use shoal_local::{Cluster, Plan};
use shoal_protocol::Error;
use shoal_protocol::status::ClusterStatus;
use tempfile::TempDir;

const MEMORY_FULL: &str = "the memory is nearly full";

const LIMIT_BYTES: u64 = 256 << 20;
const NODES: i64 = 1000;
/// With this many attributes, the edges of one write take a megabyte in the lists.
const ATTRIBUTES: usize = 16;
const WRITE_EDGES: i64 = 7000;
const WINDOW: i64 = 1_000_000;

/// Three servers with little memory, and a graph with a window.
struct SmallServers {
    cluster: Cluster,
    limits: Vec<MemoryLimit>,
    client: Client,
    /// The time of every write. Edges that the clock has passed would be sealed, and leave memory.
    time: i64,
    key: u64,
    acknowledged: i64,
    _dir: TempDir,
}

impl SmallServers {
    fn start() -> Self {
        Self::with_nodes(NODES)
    }

    fn with_nodes(nodes: i64) -> Self {
        let dir = TempDir::new().unwrap();
        let mut plan = Plan::new(SHOAL, dir.path().join("cluster"), 3);
        plan.settings = vec!["--retention".into(), "1s".into()];
        let cluster = Cluster::start(plan).unwrap();

        let (edges, attributes) = (dir.path().join("edges.csv"), ",0".repeat(ATTRIBUTES));
        let names = String::from_iter((0..ATTRIBUTES).map(|column| format!(",a{column}")));
        let lines = String::from_iter((1..nodes).map(|id| format!("0,{id},0{attributes}\n")));
        std::fs::write(&edges, format!("src,dst,t{names}\n{lines}")).unwrap();
        let (edges, window) = (edges.to_str().unwrap(), WINDOW.to_string());
        let columns = ["--edges", edges, "--time", "t", "--edge-attr", "a*", "--window", &window];
        let imported = shoal(&[&["import", "--cluster", cluster.address()][..], &columns].concat());
        assert!(imported.status.success(), "{imported:?}");

        let options = Options { timeout: PATIENCE, ..Options::default() };
        let client = Client::connect(cluster.address(), options).unwrap();
        let limits = limit(&cluster);
        Self { cluster, limits, client, time: 1, key: 0, acknowledged: 0, _dir: dir }
    }

    /// Writes edges all over the graph, and sends them again until the outcome is known.
    fn write(&mut self) -> Result<(), Error> {
        self.write_through(&self.client.clone(), &BRIEFLY)
    }

    fn write_through(&mut self, client: &Client, call: &Call) -> Result<(), Error> {
        self.key += 1;
        let mut outcome = self.send(client, WRITE_EDGES, call);
        if matches!(outcome, Err(Error::WriteInDoubt { .. })) {
            self.assert_none_was_killed();
            outcome = self.send(&self.client, WRITE_EDGES, &CALL);
        }
        self.assert_none_was_killed();
        outcome.map(|()| self.acknowledged += 1)
    }

    /// Sends the write with the present key once.
    fn send(&self, client: &Client, edges: i64, call: &Call) -> Result<(), Error> {
        let ends = |step| Vec::from_iter((0..edges).map(|edge| (edge + step) % NODES));
        let write = Write {
            src: &ends(0),
            dst: &ends(1),
            time: &vec![self.time; edges as usize],
            edge_attr: &vec![1; edges as usize * ATTRIBUTES * 4],
            key: Some(&self.key.to_string()),
            ..Default::default()
        };
        client.write(&write, call).map(drop)
    }

    fn client_with(&self, timeout: Duration) -> Client {
        Client::connect(self.cluster.address(), Options { timeout, ..Options::default() }).unwrap()
    }

    fn fill_memory(&mut self) {
        // Compaction makes room for a few more writes after the first refusal.
        let mut refusals = 0;
        while refusals < 4 {
            let refusal = self.write().err().map(|error| error.to_string());
            refusals +=
                usize::from(refusal.is_some_and(|it| it.contains("the memory is nearly full")));
        }
    }

    /// Tells every server of a limit that it is far beyond. Filling memory stops once two of them are full.
    fn take_all_room(&mut self) {
        self.limits.drain(..).for_each(|limit| assert!(limit.lift() <= LIMIT_BYTES));
        for server in 0..3 {
            let pid = self.cluster.pid(server).unwrap();
            set_limit(pid, Resource::Rss, Some(LIMIT_BYTES / 8)).unwrap();
        }
        eventually("every server has noticed", || {
            let problems = self.status().map(|it| it.problems).unwrap_or_default();
            let has_none = format!("{MEMORY_FULL}: 0 MiB are free");
            problems.iter().filter(|problem| problem.contains(&has_none)).count() == 3
        });
    }

    fn assert_none_was_killed(&self) {
        let killed = self.limits.iter().any(MemoryLimit::has_ended);
        assert!(!killed, "a server passed its limit after {} writes", self.acknowledged);
    }

    fn assert_every_write_is_read(&self) {
        let newest = Source::Live(self.client.clone());
        let degrees = newest.degrees(&Vec::from_iter(0..NODES), &CALL).unwrap();
        let entries: i64 = degrees.iter().map(|&degree| degree as i64).sum();
        assert_eq!(entries, 2 * (NODES - 1 + self.acknowledged * WRITE_EDGES));
    }

    fn run(&self, words: &str) -> Output {
        shoal(&Vec::from_iter(words.split(' ').chain(["--cluster", self.cluster.address()])))
    }

    fn status(&self) -> Option<ClusterStatus> {
        serde_json::from_slice(&self.run("status --json").stdout).ok()
    }
}

fn limit(cluster: &Cluster) -> Vec<MemoryLimit> {
    let impose = |server| MemoryLimit::impose(cluster.pid(server).unwrap(), LIMIT_BYTES).unwrap();
    (0..3).map(impose).collect()
}

#[test]
fn writes_are_refused_before_memory_is_full_and_go_on_once_edges_expire() {
    let mut servers = SmallServers::start();
    servers.fill_memory();
    assert!(servers.acknowledged > 50, "only {} MB fitted", servers.acknowledged);
    eventually("the status says so", || {
        let says_so = |problem: &String| problem.contains("the memory is nearly full");
        servers.write().is_err()
            && servers.status().is_some_and(|it| !it.healthy && it.problems.iter().any(says_so))
    });
    servers.assert_every_write_is_read();
    // The refusal does not wait for a deadline, even if there is none to speak of.
    let patient = servers.client_with(Duration::from_secs(3600));
    eventually("a patient writer is refused", || {
        servers.write_through(&patient, &CALL).is_err_and(|it| it.to_string().contains(MEMORY_FULL))
    });

    servers.limits.drain(..).for_each(|limit| assert!(limit.lift() <= LIMIT_BYTES));
    servers.cluster.kill_all();
    (0..3).for_each(|server| servers.cluster.restart(server).unwrap());
    servers.limits = limit(&servers.cluster);
    servers.cluster.wait_until_ready().unwrap();
    servers.assert_every_write_is_read();

    servers.time += 2 * WINDOW;
    servers.client.move_clock(servers.time, &CALL).unwrap();
    eventually("the cluster is healthy", || servers.status().is_some_and(|it| it.healthy));
    eventually("writes are accepted again", || servers.write().is_ok());
}

#[test]
fn a_paused_server_that_was_not_sent_the_write_leaves_no_doubt_about_its_refusal() {
    // These nodes alone take more than what is never refused.
    let mut servers = SmallServers::with_nodes(200_000);
    servers.fill_memory();
    servers.take_all_room();
    // A new client's first small write always goes to the same server. Only a pause of that one leaves doubt.
    let outcomes = [0, 1, 2].map(|paused| {
        let client = servers.client_with(PATIENCE);
        servers.key += 1;
        servers.cluster.pause(paused);
        let began = Instant::now();
        let error = servers.send(&client, 100, &CALL).unwrap_err();
        let took = began.elapsed();
        servers.cluster.resume(paused);
        (error, took)
    });
    // A gateway that waits for the paused server gives the same error, but only after half a minute.
    let is_refusal = |(error, took): &&(Error, Duration)| {
        matches!(error, Error::Unavailable { .. })
            && error.to_string().contains(MEMORY_FULL)
            && *took < PATIENCE / 2
    };
    assert!(outcomes.iter().filter(is_refusal).count() >= 2, "{outcomes:?}");
}

#[test]
fn a_second_graph_whose_nodes_do_not_fit_is_refused_and_the_first_takes_writes() {
    let mut servers = SmallServers::start();
    let import = |servers: &SmallServers, name: &str, nodes: u64| {
        let graph = format!("--generate payments --nodes {nodes} --edges 1000 --dim 1");
        servers.run(&format!("import --graph {name} --partitioner hash {graph}"))
    };
    // Each of its three partitions would fit by itself.
    let refused = import(&servers, "second", 7_000_000);
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("the memory is nearly full"), "{said}");
    servers.write().unwrap();

    assert!(servers.run("drop second").status.success());
    eventually("a smaller graph is accepted", || {
        import(&servers, "third", 1_750_000).status.success()
    });
    servers.write().unwrap();
    servers.assert_every_write_is_read();
}
