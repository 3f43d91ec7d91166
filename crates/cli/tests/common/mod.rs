//! Real servers, a graph in them, and an oracle that is told of every acknowledged write.

#![allow(dead_code, clippy::unwrap_used, reason = "each test program uses a part of this")]

pub mod needs;

use std::process::{Command, Output};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use shoal_check::record::Contents;
use shoal_check::{Machine, Network};
use shoal_client::{Ack, Batch, Call, Client, Options, Sample};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_oracle::{History, Oracle, Parts, Rules, digest};
use shoal_protocol::Error;
use shoal_protocol::status::ClusterStatus;
use shoal_types::{Dtype, PartitionId};
use shoal_workload::{Graph, Shape, Spec};
use tempfile::TempDir;

pub const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");
pub const DIM: u32 = 4;
pub const ROW_BYTES: usize = 4 * DIM as usize;

/// For what must happen: long enough for two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(60);
/// For what must not.
pub const BRIEFLY: Call = Call { timeout: Some(Duration::from_secs(2)), interrupted: None };
/// Until this long after a write began, a client that has one gateway's refusal waits for another's answer.
pub const WAIT_FOR_CERTAINTY: Duration = Duration::from_millis(2100);

pub fn with_wait<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}
pub const CALL: Call = Call { timeout: None, interrupted: None };

/// A cluster that holds a graph, on machines whose power can be cut.
pub struct Service {
    pub cluster: Cluster,
    pub machines: Vec<Machine>,
    pub graph: Contents,
    acknowledged: Mutex<Vec<(Ack, Contents)>>,
    _dir: TempDir,
}

/// A small payments graph.
pub fn payments() -> Contents {
    let spec = Spec {
        shape: Shape::Payments,
        nodes: 1000,
        edges: 10_000,
        dim: DIM,
        seed: 1,
        rows: Default::default(),
    };
    let graph = Graph::new(spec).unwrap();
    let (src, dst) = graph.edge_ids(0..spec.edges).unzip();
    Contents { src, dst, ids: graph.node_ids(0..spec.nodes).collect(), version: 0 }
}

/// Unless the settings say otherwise, a partition that loses its majority stays lost until a server returns.
fn plan(dir: &TempDir, servers: usize, settings: &[&str]) -> Plan {
    let patient = ["--replace-after", "8h"];
    let patient = patient.iter().filter(|_| !settings.contains(&patient[0]));
    let settings = settings.iter().chain(patient).map(|&word| word.to_owned()).collect();
    Plan { settings, ..Plan::new(SHOAL, dir.path(), servers) }
}

impl Service {
    /// [`payments`] in as many partitions as servers.
    pub fn start(servers: usize) -> Self {
        Self::holding(payments(), servers, servers as u32, &[])
    }

    pub fn holding(graph: Contents, servers: usize, partitions: u32, settings: &[&str]) -> Self {
        let dir = TempDir::new().unwrap();
        let plan = plan(&dir, servers, settings);
        Self::running(Cluster::stopped(plan).unwrap(), dir, graph, partitions)
    }

    /// As [`Service::start`], with server `i` in zone `i % zones`.
    pub fn in_zones(servers: usize, zones: usize) -> Self {
        let dir = TempDir::new().unwrap();
        let plan = Plan { zones, ..plan(&dir, servers, &[]) };
        Self::running(Cluster::stopped(plan).unwrap(), dir, payments(), servers as u32)
    }

    /// As [`Service::start`], on links that can be cut.
    pub fn on_a_network(servers: usize) -> (Self, Network) {
        let dir = TempDir::new().unwrap();
        let (network, cluster) = Network::around(plan(&dir, servers, &[])).unwrap();
        (Self::running(cluster, dir, payments(), servers as u32), network)
    }

    fn running(mut cluster: Cluster, dir: TempDir, graph: Contents, partitions: u32) -> Self {
        let machines = Machine::under(&mut cluster).unwrap();
        cluster.restart_all().unwrap();

        let service = Self { cluster, machines, graph, acknowledged: Mutex::default(), _dir: dir };
        service.import(partitions);
        service
    }

    pub fn import(&self, partitions: u32) {
        let (Contents { src, dst, ids, .. }, x) = (self.graph.clone(), self.graph.rows(ROW_BYTES));
        let source = Memory { ids, x, dim: DIM, dtype: Dtype::Float32, src, dst };
        let options = shoal_import::Options { partitions: Some(partitions), ..Default::default() };
        shoal_import::import(self.cluster.address(), &source, &options).unwrap();
        self.wait_until_healthy();
    }

    pub fn client(&self) -> Client {
        self.client_with(Options::default())
    }

    pub fn client_with(&self, options: Options) -> Client {
        Client::connect(self.cluster.address(), Options { timeout: PATIENCE, ..options }).unwrap()
    }

    pub fn status(&self) -> Option<ClusterStatus> {
        serde_json::from_slice(
            &shoal(&["status", "--json", "--cluster", self.cluster.address()]).stdout,
        )
        .ok()
    }

    pub fn wait_until_healthy(&self) {
        self.cluster.wait_until_ready().unwrap();
        eventually("the cluster is healthy", || self.status().is_some_and(|status| status.healthy));
    }

    /// The servers that hold each partition.
    pub fn placement(&self) -> Vec<Vec<usize>> {
        let partitions = self.status().unwrap().partitions.into_iter();
        partitions
            .map(|held| held.replicas.iter().map(|replica| replica.server.0 as usize).collect())
            .collect()
    }

    /// The partitions that have no majority without these servers.
    pub fn lost_without(&self, away: &[usize]) -> Vec<PartitionId> {
        let lost =
            |servers: &Vec<usize>| servers.iter().filter(|id| away.contains(id)).count() >= 2;
        (0..)
            .zip(self.placement())
            .filter(|(_, held)| lost(held))
            .map(|(id, _)| PartitionId(id))
            .collect()
    }

    /// Kills every server, and drops what they had not synced.
    pub fn cut_power(&mut self) {
        self.cluster.kill_all();
        self.machines.iter().for_each(|machine| machine.lose_power().unwrap());
    }

    /// The `n`th of a series of writes, each with edges and rows all over the graph, and a new node.
    pub fn nth_write(&self, n: usize) -> Contents {
        let pick = |from: usize| self.graph.ids.iter().copied().cycle().skip(from).take(40);
        let new = [n as i64];
        let (src, ids) = (pick(7 * n).chain(new).collect(), pick(n % 5).chain(new).collect());
        let dst = pick(n % 3).chain([self.graph.ids[0]]).collect();
        Contents { src, dst, ids, version: n as u64 + 1 }
    }

    /// Makes a write that must be acknowledged, and tells the oracle.
    pub fn write(&self, client: &Client, contents: Contents) -> Ack {
        let ack = send(client, &contents, &format!("test:{}", contents.version), &CALL).unwrap();
        self.note(ack, contents);
        ack
    }

    /// Tells the oracle of an acknowledged write.
    pub fn note(&self, ack: Ack, contents: Contents) {
        self.acknowledged.lock().unwrap().push((ack, contents));
    }

    pub fn oracle(&self) -> Oracle {
        fn plain<'a>(contents: &'a Contents, x: &'a [u8]) -> shoal_oracle::Write<'a> {
            shoal_oracle::Write { src: &contents.src, dst: &contents.dst, ids: &contents.ids, x }
        }
        let x = self.graph.rows(ROW_BYTES);
        let mut history = History::imported(&plain(&self.graph, &x), Rules::default()).unwrap();
        let mut writes = self.acknowledged.lock().unwrap();
        writes.sort_by_key(|(ack, _)| ack.position);
        for (ack, contents) in writes.iter() {
            history.apply(ack.epoch.0, &plain(contents, &contents.rows(ROW_BYTES))).unwrap();
        }
        Oracle::new(history)
    }

    /// Asserts that `client` finds every list and row as the acknowledged writes left it.
    pub fn assert_nothing_is_lost(&self, client: &Client) {
        let newest = self.acknowledged.lock().unwrap().iter().map(|(ack, _)| ack.epoch).max();
        newest.into_iter().for_each(|epoch| client.advance_to(epoch));
        let sample = Sample {
            seeds: &self.graph.ids,
            fanouts: &[-1],
            seed: 0,
            features: true,
            ..Sample::default()
        };
        assert_exact(&self.oracle(), &sample, &client.sample(&sample, &CALL).unwrap());
    }
}

pub fn send(client: &Client, contents: &Contents, key: &str, call: &Call) -> Result<Ack, Error> {
    let (Contents { src, dst, ids, .. }, x) = (contents, &contents.rows(ROW_BYTES));
    client.write(
        &shoal_client::Write { src, dst, ids, x, key: Some(key), ..Default::default() },
        call,
    )
}

/// Stands for every byte of a batch.
pub fn digest_of(batch: &Batch) -> shoal_oracle::Digest {
    digest(&Parts {
        n_id: &batch.n_id,
        edge_index: &batch.edge_index,
        x: batch.x.as_deref().unwrap_or_default(),
        num_sampled_nodes: &batch.num_sampled_nodes,
        num_sampled_edges: &batch.num_sampled_edges,
    })
}

/// Asserts that a batch, with its rows, is what its epoch held.
pub fn assert_exact(oracle: &Oracle, sample: &Sample, batch: &Batch) {
    let right = oracle.sample(batch.epoch.0, sample.seeds, sample.fanouts, sample.seed).unwrap();
    assert!(*batch.n_id == right.n_id, "wrong nodes at epoch {}", batch.epoch);
    assert!(*batch.edge_index == right.edge_index, "wrong edges at epoch {}", batch.epoch);
    assert!(digest_of(batch) == right.digest(), "wrong rows at epoch {}", batch.epoch);
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came to be that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn shoal(args: &[&str]) -> Output {
    Command::new(SHOAL).args(args).output().unwrap()
}

/// What a hand-made read must claim, on a cluster that has had one leader.
pub fn claim_of(client: &Client) -> shoal_protocol::history::Claim {
    let seen = client.mark();
    shoal_protocol::history::Claim { seen, branch: seen.branch, last: seen.branch }
}
