//! An import appears whole or not at all, and goes on after it or a server is killed.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use crate::common::{CALL, PATIENCE, SHOAL, assert_exact, eventually, shoal};
use shoal_client::{Client, Sample};
use shoal_generated::Generated;
use shoal_import::partition::{Progress, Step};
use shoal_import::{Error, Imported, Options, import, import_with_progress};
use shoal_local::{Cluster, Plan};
use shoal_oracle::{History, Oracle};
use shoal_protocol::status::ClusterStatus;
use shoal_workload::{Graph, Shape, Spec};
use tempfile::TempDir;

const PARTITIONS: u32 = 6;
const SPEC: Spec = Spec {
    shape: Shape::Payments,
    nodes: 5000,
    edges: 50_000,
    dim: 64,
    seed: 1,
    rows: shoal_workload::RowKind::Bits,
};

/// Three servers, each of which gets every partition.
struct Site {
    cluster: Mutex<Cluster>,
    address: String,
    dir: TempDir,
}

/// Calls a function at the start of each wave of partitions, with the wave's number.
struct EachWave<F>(Mutex<u32>, F);

impl<F: Fn(u32) + Sync> Progress for EachWave<F> {
    fn begin(&self, step: Step, _: u64) {
        if step == Step::Scatter {
            let mut wave = self.0.lock().unwrap();
            self.1(*wave);
            *wave += 1;
        }
    }
    fn advance(&self, _: u64) {}
    fn note(&self, _: &str) {}
}

fn source(seed: u64) -> Generated {
    Generated(Graph::new(Spec { seed, ..SPEC }).unwrap())
}

impl Site {
    fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let cluster = Cluster::start(Plan::new(SHOAL, dir.path().join("cluster"), 3)).unwrap();
        Self { address: cluster.address().to_owned(), cluster: Mutex::new(cluster), dir }
    }

    /// With so little disk that each partition is a wave.
    fn options(&self) -> Options {
        let mut options = Options { partitions: Some(PARTITIONS), ..Options::default() };
        (options.build.disk_bytes, options.build.scratch) =
            (Some(1), self.dir.path().join("scratch"));
        options
    }

    fn import_while(
        &self,
        options: &Options,
        fault: impl Fn(u32, &mut Cluster) + Sync,
    ) -> Result<Imported, Error> {
        let each = EachWave(Mutex::new(0), |wave| fault(wave, &mut self.cluster.lock().unwrap()));
        import_with_progress(&self.address, &source(SPEC.seed), options, &each)
    }

    fn import_share(&self, share: &str, seed: u64) -> Result<Imported, Error> {
        let options = Options { share: share.parse().unwrap(), ..self.options() };
        import(&self.address, &source(seed), &options)
    }

    fn status(&self) -> Option<ClusterStatus> {
        serde_json::from_slice(&shoal(&["status", "--json", "--cluster", &self.address]).stdout)
            .ok()
    }

    fn assert_shows_nothing(&self) {
        eventually("the cluster answers", || self.status().is_some());
        assert_eq!(self.status().map(|status| (status.epoch.0, status.nodes)), Some((0, 0)));
    }

    fn assert_shows_the_graph(&self) {
        eventually("every replica is there", || self.status().is_some_and(|status| status.healthy));
        let options = shoal_client::Options { timeout: PATIENCE, ..Default::default() };
        let (client, graph) =
            (Client::connect(&self.address, options).unwrap(), source(SPEC.seed).0);
        let seeds: Vec<_> = graph.node_ids(0..SPEC.nodes).collect();
        let sample =
            Sample { seeds: &seeds, fanouts: &[-1], seed: 0, features: true, ..Sample::default() };
        let batch = client.sample(&sample, &CALL).unwrap();
        assert_eq!(batch.epoch.0, 1);
        assert_exact(&Oracle::new(History::generated(&graph)), &sample, &batch);
        assert_eq!(self.dir.path().join("scratch").read_dir().unwrap().count(), 0);
    }
}

#[test]
fn a_killed_importer_goes_on_where_it_was() {
    let site = Site::start();
    let Spec { nodes, edges, dim, seed, .. } = SPEC;
    let mut command = Command::new(SHOAL);
    command.args(["import", "--cluster", &site.address, "--disk=1B", "--json", "--scratch"]);
    command.arg(site.dir.path().join("scratch")).arg("--generate=payments");
    command.args(format!("--nodes={nodes} --edges={edges} --dim={dim} --seed={seed}").split(' '));
    // Each is a wave of its own, so that the end is far off when the second has been sent.
    command.arg("--partitions=48");

    let mut first = command.stderr(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(first.stderr.as_mut().unwrap()).lines();
    lines.map(Result::unwrap).filter(|line| line.starts_with("building")).nth(1).unwrap();
    first.kill().and_then(|()| first.wait()).unwrap();
    site.assert_shows_nothing();

    let second = command.output().unwrap();
    let said = String::from_utf8(second.stderr).unwrap();
    assert!(second.status.success(), "{said}");
    assert!(!said.contains("reading") && !said.contains("partitioning"), "{said}");
    let report: serde_json::Value = serde_json::from_slice(&second.stdout).unwrap();
    assert!((1..=46).contains(&report["built"].as_u64().unwrap()), "{report}");
    site.assert_shows_the_graph();
}

#[test]
fn an_import_in_several_passes_says_which_it_is_in_and_how_many_are_left() {
    let site = Site::start();
    let passes = |more: &str| {
        let size = "--generate=payments --nodes=1000 --edges=5000 --dim=4 --partitions=3";
        let words = format!("import --cluster {} {size} {more}", site.address);
        let output = shoal(&Vec::from_iter(words.split(' ')));
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{said}");
        Vec::from_iter(said.lines().filter(|line| line.starts_with("pass ")).map(String::from))
    };
    let expected =
        [1, 2, 3].map(|it| format!("pass {it} of 3 (1 partition), {} left after it", 3 - it));
    assert_eq!(passes("--graph=several --disk=1B"), expected);
    assert!(passes("--graph=one --disk=1GB").is_empty());
}

#[test]
fn a_server_that_dies_is_left_behind_and_catches_up() {
    let site = Site::start();
    let kill = |wave, cluster: &mut Cluster| {
        if wave == 2 {
            cluster.kill(0);
        }
    };
    assert!(site.import_while(&site.options(), kill).unwrap().committed);
    site.cluster.lock().unwrap().restart(0).unwrap();
    site.assert_shows_the_graph();
}

#[test]
fn partitions_lost_with_disks_before_the_commit_are_sent_again() {
    let site = Site::start();
    let imported = site.import_while(&site.options(), |wave, cluster| {
        if wave == 2 || wave == 4 {
            let server = wave as usize / 2;
            cluster.wipe(server).and_then(|()| cluster.restart(server)).unwrap();
            eventually("it has its seat again", || site.status().is_some_and(|now| now.healthy));
        }
    });
    assert!(imported.unwrap().built > PARTITIONS as usize);
    site.assert_shows_the_graph();
}

#[test]
fn without_a_majority_it_stops_and_can_be_run_again() {
    let site = Site::start();
    let hasty = Options { patience: Duration::from_secs(5), ..site.options() };
    let stopped = site.import_while(&hasty, |wave, cluster| {
        if wave == 2 {
            cluster.kill(0);
            cluster.kill(2);
        }
    });
    assert!(matches!(stopped, Err(Error::Unavailable(_))), "{stopped:?}");
    site.cluster.lock().unwrap().restart_all().unwrap();
    site.assert_shows_nothing();
    assert!(site.import_share("1/1", SPEC.seed).unwrap().built < PARTITIONS as usize);
    site.assert_shows_the_graph();
}

#[test]
fn shares_make_one_graph_and_the_last_commits() {
    let site = Site::start();
    let first = site.import_share("2/3", SPEC.seed).unwrap();
    assert_eq!((first.committed, first.built), (false, 2));
    site.assert_shows_nothing();
    let others = std::thread::scope(|scope| {
        let site = &site;
        let run = |share| scope.spawn(move || site.import_share(share, SPEC.seed).unwrap());
        ["1/3", "3/3"].map(run).map(|thread| thread.join().unwrap())
    });
    assert!(others.iter().any(|share| share.committed));
    site.assert_shows_the_graph();
}

#[test]
fn another_graph_replaces_an_unfinished_import_but_not_a_finished_one() {
    let site = Site::start();
    assert!(!site.import_share("1/2", 99).unwrap().committed);
    assert_eq!(site.import_share("1/1", SPEC.seed).unwrap().built, PARTITIONS as usize);
    let refused = site.import_share("1/1", 99).unwrap_err().to_string();
    assert!(refused.contains("already holds a graph"), "{refused}");
    assert_eq!(site.import_share("1/1", SPEC.seed).unwrap().built, 0);
    site.assert_shows_the_graph();
}
