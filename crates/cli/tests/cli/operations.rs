//! What an operator relies on: restarts that nobody notices, and metrics and alerts that tell the truth.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crate::common::*;
use rustix::process::{Pid, Signal, kill_process_group};
use shoal_check::{Machine, Switches};
use shoal_client::{Options, Sample};
use shoal_local::{Cluster, Plan, Port, http_get};
use tempfile::TempDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(path: &str) -> String {
    fs::read_to_string(format!("{ROOT}/{path}")).unwrap()
}

fn metrics(service: &Service, server: usize) -> String {
    http_get(&service.cluster.servers()[server].address, "/metrics").unwrap().1
}

/// The sum over all servers of the series whose lines begin like this.
fn total(service: &Service, series: &str) -> f64 {
    let pages = Vec::from_iter((0..service.cluster.servers().len()).map(|id| metrics(service, id)));
    let lines = pages.iter().flat_map(|page| page.lines()).filter(|line| line.starts_with(series));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
}

/// Every word of `text` that is a metric's name, without the endings that the page adds.
fn names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let stem = |name| {
        ["_total", "_bucket", "_sum", "_count"].into_iter().fold(name, str::trim_end_matches)
    };
    words.filter(|word| word.starts_with("shoal_")).map(stem).collect()
}

/// Says when it is dropped, which a panic does too.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn a_rolling_restart_fails_no_batch_and_no_write() {
    let mut service = Service::start(5);
    let (seeds, writer, done) =
        (service.graph.ids[..50].to_vec(), service.client(), AtomicBool::new(false));
    let sample =
        Sample { seeds: &seeds, fanouts: &[5, 5], seed: 1, features: true, ..Sample::default() };
    let readers = [true, false]
        .map(|same_host| service.client_with(Options { same_host, ..Options::default() }));
    let batches = std::thread::scope(|threads| {
        let readers = readers.each_ref().map(|reader| {
            threads.spawn(|| {
                let turns = (0..).take_while(|_| !done.load(Ordering::Relaxed));
                let batches = turns.map(|_: u32| reader.sample(&sample, &CALL).unwrap());
                let mut seen =
                    Vec::from_iter(batches.map(|batch| (batch.epoch, digest_of(&batch))));
                seen.dedup();
                seen
            })
        });
        let stop = Raise(&done);
        for server in 0..5 {
            assert!(service.cluster.terminate(server).unwrap().success());
            service.write(&writer, service.nth_write(2 * server));
            service.cluster.restart(server).unwrap();
            service.write(&writer, service.nth_write(2 * server + 1));
            service.wait_until_healthy();
        }
        drop(stop);
        readers.map(|reader| reader.join().unwrap())
    });
    let oracle = service.oracle();
    assert!(batches.iter().all(|epochs| epochs.len() >= 5), "a reader stood still");
    for (epoch, digest) in batches.into_iter().flatten() {
        assert_eq!(digest, oracle.sample(epoch.0, &seeds, sample.fanouts, 1).unwrap().digest());
    }
}

#[test]
fn metrics_count_what_clients_did_and_are_all_documented() {
    let service = Service::start(3);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    let write = service.nth_write(0);
    service.write(&client, write.clone());
    let to_nowhere =
        shoal_check::record::Contents { src: vec![5], dst: vec![6], ..Default::default() };
    send(&client, &to_nowhere, "to nowhere", &CALL).unwrap_err();
    service.assert_nothing_is_lost(&client);

    // A slow call is sent to a second server too, and may be counted by both.
    assert!(total(&service, r#"shoal_writes_total{outcome="acknowledged"}"#) >= 1.0);
    assert!(total(&service, r#"shoal_writes_total{outcome="invalid"}"#) >= 1.0);
    assert!(total(&service, "shoal_written_edges_total") >= write.src.len() as f64);
    assert!(total(&service, "shoal_sent_bytes_total") >= (1000 * ROW_BYTES) as f64);
    assert!(total(&service, "shoal_read_calls_total") >= 2.0);
    assert_eq!(total(&service, "shoal_replica_serving{"), 9.0);
    assert_eq!(total(&service, "shoal_damaged_replicas_total"), 0.0);

    // Only a graph with times and feeds has a clock's metrics, and only the leader shows them.
    let dir = TempDir::new().unwrap();
    let edges = dir.path().join("edges.csv");
    fs::write(&edges, "src,dst,t\n1,2,3\n").unwrap();
    let timed = ["--cluster", service.cluster.address(), "--graph", "timed"];
    let import = ["import", "--edges", edges.to_str().unwrap(), "--time", "t"];
    let backup = ["backup", "--to", dir.path().to_str().unwrap()];
    for command in [&import[..], &["clock", "--set-feeds", "payments"], &backup] {
        assert!(shoal(&[command, &timed].concat()).status.success());
    }
    let page = String::from_iter((0..3).map(|server| metrics(&service, server)));
    assert_eq!(names(&page), names(&read("docs/monitoring.md")));
    assert!(names(&read("deploy/alerts.yml")).is_subset(&names(&page)));
}

#[test]
fn a_full_disk_shows_even_on_an_idle_server_without_a_seat() {
    let service = Service::start(6);
    service.machines[5].set(Switches { disk_full: true, ..Switches::default() }).unwrap();
    eventually("the disk is missed", || total(&service, "shoal_disk_failing") == 1.0);
    let status = service.status().unwrap();
    let named = |problem: &String| problem.starts_with("server 5") && problem.contains("No space");
    assert!(!status.healthy && status.problems.iter().any(named), "{status:?}");
    service.machines[5].set(Switches::default()).unwrap();
    service.wait_until_healthy();
}

/// The guide's session, whose servers are stopped however it ends.
struct Session {
    shell: Child,
    dir: TempDir,
}

impl Drop for Session {
    fn drop(&mut self) {
        // An error means that the session left nothing running.
        kill_process_group(Pid::from_child(&self.shell), Signal::KILL).ok();
        self.shell.wait().unwrap();
        shoal(&["down", "--dir", self.dir.path().join("restored").to_str().unwrap()]);
    }
}

#[test]
fn the_operators_guide_runs_as_written() {
    let (dir, ports, guide) =
        (TempDir::new().unwrap(), Port::reserve(9).unwrap(), read("docs/operations.md"));
    let script: String =
        guide.split("```").filter_map(|block| block.strip_prefix("sh\n")).collect();
    let path = format!(
        "{}:{}",
        Path::new(SHOAL).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let output = fs::File::create(dir.path().join("output")).unwrap();
    let shell = Command::new("bash")
        .args(["-euc", &script.replace("7400", &ports[0].number().to_string())])
        .env("PATH", path)
        .current_dir(&dir)
        .stderr(output.try_clone().unwrap())
        .stdout(output)
        .process_group(0)
        .spawn();
    let mut session = Session { shell: shell.unwrap(), dir };
    let began = Instant::now();
    while session.shell.try_wait().unwrap().is_none() && began.elapsed() < 5 * PATIENCE {
        std::thread::sleep(PATIENCE / 600);
    }
    let output = fs::read_to_string(session.dir.path().join("output")).unwrap();
    assert!(session.shell.try_wait().unwrap().is_some_and(|end| end.success()), "{output}");
    let whole = "10,000 nodes, 100,000 edges, rows of 8 float32, 5 partitions";
    assert!(
        output
            .split_once("Restored at epoch")
            .is_some_and(|it| it.0.contains(whole) && it.1.contains(whole)),
        "{output}"
    );
}

/// A real Prometheus, on the configuration and the rules that are shipped.
struct Prometheus {
    process: Child,
    port: Port,
}

impl Prometheus {
    /// `dir` has the cluster's keys.
    fn watching(addresses: &str, dir: &TempDir) -> Self {
        let port = Port::reserve(1).unwrap().remove(0);
        let config = read("deploy/prometheus.yml")
            .replace("graph1:7400, graph2:7400, graph3:7400", addresses);
        fs::write(dir.path().join("prometheus.yml"), config).unwrap();
        fs::write(dir.path().join("alerts.yml"), read("deploy/alerts.yml")).unwrap();
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"])
            .arg(format!("--web.listen-address={}", port.address()))
            .current_dir(dir)
            .stderr(Stdio::null())
            .spawn();
        Self { process: process.expect("prometheus is installed"), port }
    }

    /// The values of one label among the series that a query gives.
    fn query(&self, query: &str, label: &str) -> BTreeSet<String> {
        let query: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let reply = http_get(&self.port.address(), &format!("/api/v1/query?query={query}"));
        let reply: serde_json::Value =
            serde_json::from_str(&reply.unwrap_or_default().1).unwrap_or_default();
        let series = reply["data"]["result"].as_array().into_iter().flatten();
        series.map(|series| series["metric"][label].as_str().unwrap().to_owned()).collect()
    }

    fn wait_until_firing(&self, alerts: &[&str]) {
        let firing = || self.query(r#"ALERTS{alertstate="firing"}"#, "alertname");
        eventually(&format!("just {alerts:?} fire"), || firing().iter().eq(alerts));
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
#[ignore = "needs Prometheus, and two minutes: make test-alerts"]
fn prometheus_raises_alerts_for_a_dead_server_and_for_lag_and_drops_them_again() {
    let dir = TempDir::new().unwrap();
    let keys = format!("{}/keys", dir.path().display());
    assert!(shoal(&["keys", "--out", &keys]).status.success());
    let mut plan = Plan::new(SHOAL, dir.path().join("cluster"), 3);
    plan.settings = vec!["--keys".into(), format!("{keys}/server")];
    let mut cluster = Cluster::stopped(plan).unwrap();
    let machines = Machine::under(&mut cluster).unwrap();
    cluster.restart_all().unwrap();
    let import = Command::new(SHOAL)
        .args(["import", "--cluster", cluster.address()])
        .args("--generate payments --nodes 1000 --edges 5000".split(' '))
        .env("SHOAL_TLS_CA", format!("{keys}/ca.pem"))
        .env("SHOAL_TOKEN", fs::read_to_string(format!("{keys}/admin.token")).unwrap().trim())
        .output();
    assert!(import.unwrap().status.success());

    let prometheus = Prometheus::watching(cluster.address(), &dir);
    eventually("all are scraped", || prometheus.query("shoal_ready == 1", "instance").len() == 3);
    assert!(prometheus.query("ALERTS", "alertname").is_empty());

    cluster.kill(0);
    prometheus.wait_until_firing(&["ShoalServerDown"]);
    let dead = prometheus.query(r#"ALERTS{alertname="ShoalServerDown"}"#, "instance");
    assert!(dead.iter().eq([&cluster.servers()[0].address]));

    cluster.kill(1);
    prometheus.wait_until_firing(&[
        "ShoalCatalogUnavailable",
        "ShoalLag",
        "ShoalPartitionUnavailable",
        "ShoalServerDown",
    ]);
    (0..2).for_each(|server| cluster.restart(server).unwrap());
    prometheus.wait_until_firing(&[]);

    machines[2].set(Switches { fsync_fails: true, ..Switches::default() }).unwrap();
    prometheus.wait_until_firing(&["ShoalDiskFailing"]);
}
