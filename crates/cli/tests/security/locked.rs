//! A cluster with keys, and a graph in it.

use std::fs;
use std::path::{Path, PathBuf};

use shoal_check::record::Contents;
use shoal_client::{Client, Options, Sample};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_oracle::{History, Oracle, Rules};
use shoal_protocol::access::Right;
use shoal_protocol::{Dialer, Error};
use shoal_types::Dtype;
use tempfile::TempDir;

use crate::common::*;

/// A folder from `shoal keys`.
pub struct Keys(pub PathBuf);

impl Keys {
    pub fn make(out: &Path) -> Self {
        assert!(shoal(&["keys", "--out", out.to_str().unwrap()]).status.success());
        Self(out.to_owned())
    }

    pub fn authority(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    pub fn for_servers(&self) -> String {
        self.0.join("server").to_str().unwrap().to_owned()
    }

    pub fn token(&self, right: Right) -> String {
        let folder = if right == Right::Server { "server" } else { "." };
        fs::read_to_string(self.0.join(folder).join(format!("{right}.token"))).unwrap()
    }

    pub fn dialer(&self, token: Option<&str>) -> Dialer {
        Dialer::secure(token.map(|token| token.parse().unwrap()), &self.authority()).unwrap()
    }
}

pub struct Locked {
    pub cluster: Cluster,
    pub keys: Keys,
    pub graph: Contents,
    pub dir: TempDir,
}

impl Locked {
    /// Three servers that log everything.
    pub fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let keys = Keys::make(&dir.path().join("keys"));
        let mut plan = Plan::new(SHOAL, dir.path().join("cluster"), 3);
        plan.settings = vec!["--keys".into(), keys.for_servers()];
        let mut cluster = Cluster::stopped(plan).unwrap();
        cluster.set_environments(vec![vec![("SHOAL_LOG".into(), "debug,openraft=info".into())]; 3]);
        cluster.restart_all().unwrap();

        let graph = payments();
        let (Contents { src, dst, ids, .. }, x) = (graph.clone(), graph.rows(ROW_BYTES));
        let source = Memory { ids, x, dim: DIM, dtype: Dtype::Float32, src, dst };
        let dialer = keys.dialer(Some(&keys.token(Right::Admin)));
        let options = shoal_import::Options { dialer, ..Default::default() };
        shoal_import::import(cluster.address(), &source, &options).unwrap();
        Self { cluster, keys, graph, dir }
    }

    pub fn first(&self) -> &str {
        &self.cluster.servers()[0].address
    }

    pub fn connect(&self, token: Option<String>, same_host: bool) -> Result<Client, Error> {
        let (tls_ca, cache_bytes) = (Some(self.keys.authority()), Some(0));
        let options = Options {
            timeout: PATIENCE,
            token,
            tls_ca,
            same_host,
            cache_bytes,
            ..Options::default()
        };
        Client::connect(self.cluster.address(), options)
    }

    pub fn client(&self, right: Right, same_host: bool) -> Client {
        self.connect(Some(self.keys.token(right)), same_host).unwrap()
    }

    /// Asserts that every list and row of the import can be read, exactly.
    pub fn assert_serves(&self, client: &Client) {
        let (Contents { src, dst, ids, .. }, x) = (&self.graph, &self.graph.rows(ROW_BYTES));
        let imported = shoal_oracle::Write { src, dst, ids, x };
        let oracle = Oracle::new(History::imported(&imported, Rules::default()).unwrap());
        let sample =
            Sample { seeds: ids, fanouts: &[-1], seed: 0, features: true, ..Sample::default() };
        assert_exact(&oracle, &sample, &client.sample(&sample, &CALL).unwrap());
    }
}
