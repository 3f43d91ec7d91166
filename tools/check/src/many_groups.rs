//! Checks that replicas keep few files, and the same ones, while many groups of features are written.
//!
//! A full disk or a restore may rightly leave a replica with other files than its peers. So this has a cluster of its
//! own, whose servers are only killed and restarted, each just after the graph has gained some groups.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use shoal_bridge::{Tables, with_write};
use shoal_client::{Call, Client, Options};
use shoal_graph::Manifest;
use shoal_local::{Cluster, Plan};
use shoal_oracle::typed::{Group, Relation, Rules, Write, WriteEdges, WriteNodes};
use shoal_types::{ColumnSet, Dtype};

const TYPES: [&str; 2] = ["account", "merchant"];
/// The groups that the first type gains before each restart.
const ADDED: [[&str; 4]; 3] = [["a", "b", "c", "d"], ["e", "f", "g", "h"], ["i", "j", "k", "l"]];
const NODES: usize = 10;
/// Every replica must carry out this many more orders after each change.
const ORDERS: u64 = 4;
const MOST_FILES_A_GROUP: usize = 10;
const PATIENCE: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(20);

struct Subject {
    cluster: Cluster,
    client: Client,
    /// The groups of the first type.
    groups: Vec<&'static str>,
    /// The manifests that any replica has had, by the last order that each has carried out.
    seen: BTreeMap<u64, Vec<Manifest>>,
    patience: Duration,
}

pub(crate) fn check(program: &Path, dir: &Path, slack: Duration) -> anyhow::Result<()> {
    let mut plan = Plan::new(program, dir.join("many-groups"), ADDED.len());
    // A write is saved once its epoch has expired, so this brings a checkpoint about every second.
    plan.settings = vec!["--retention".into(), "1s".into()];
    let (cluster, patience) = (Cluster::start(plan)?, PATIENCE + slack);
    import(cluster.address())?;
    cluster.wait_until_ready()?;
    let client =
        Client::connect(cluster.address(), Options { timeout: patience, ..Options::default() })?;
    let mut subject =
        Subject { cluster, client, groups: vec!["x"], seen: BTreeMap::new(), patience };
    for (server, names) in ADDED.into_iter().enumerate() {
        for name in names {
            subject.client.add_features(
                TYPES[0],
                name,
                ColumnSet::unnamed(1),
                Dtype::Int32,
                &Call::default(),
            )?;
            subject.groups.push(name);
        }
        subject.write_and_compare()?;
        subject.cluster.kill(server);
        subject.cluster.restart(server)?;
        subject.cluster.wait_until_ready()?;
        subject.write_and_compare()?;
    }
    Ok(())
}

fn import(address: &str) -> anyhow::Result<()> {
    let key = [TYPES[0], "pays", TYPES[1]];
    let group = |node_type| Group { node_type, name: "x", row_bytes: 4, epochs: Group::ALWAYS };
    let rules = Rules {
        types: TYPES.into(),
        relations: vec![Relation { key, ..Relation::default() }],
        groups: TYPES.map(group).into(),
        row_step: 1,
    };
    let edges = vec![WriteEdges { key, src: vec![0], dst: vec![0], ..WriteEdges::default() }];
    let tables = Tables::new(&rules, &[Write { edges, ..rows(&["x"]) }], |_| Dtype::Int32);
    let options = shoal_import::Options { partitions: Some(1), ..Default::default() };
    shoal_import::import(address, tables.input(), &options)
        .context("cannot import the graph")
        .map(drop)
}

/// A row for every node, in these groups of the first type, and in the second type's `x`.
fn rows(groups: &[&'static str]) -> Write {
    let of_type = |node_type, groups: &[&'static str]| WriteNodes {
        node_type,
        ids: (0..NODES as i64).collect(),
        features: groups.iter().map(|&name| (name, vec![rand::random(); 4 * NODES])).collect(),
        row_time: Vec::new(),
    };
    Write { nodes: vec![of_type(TYPES[0], groups), of_type(TYPES[1], &["x"])], ..Write::default() }
}

impl Subject {
    fn write_and_compare(&mut self) -> anyhow::Result<()> {
        let (aim, began) = (self.seen.keys().last().unwrap_or(&0) + ORDERS, Instant::now());
        loop {
            with_write(&rows(&self.groups), None, |write| {
                self.client.write(write, &Call::default())
            })?;
            let mut have_arrived = 0;
            for folder in replica_folders(self.cluster.dir())? {
                let manifest = Manifest::read(&folder)?;
                have_arrived += usize::from(manifest.save.last_done() >= aim);
                self.compare(manifest).with_context(|| folder.display().to_string())?;
            }
            if have_arrived == ADDED.len() {
                return Ok(());
            }
            ensure!(began.elapsed() < self.patience, "a replica has stopped saving");
            std::thread::sleep(PAUSE);
        }
    }

    fn compare(&mut self, manifest: Manifest) -> anyhow::Result<()> {
        let files = manifest.files.iter().filter(|it| it.name.starts_with("versions.")).count();
        let groups = self.groups.len() + 1;
        ensure!(files <= MOST_FILES_A_GROUP * groups, "{groups} groups have {files} files of rows");
        let seen = self.seen.entry(manifest.save.last_done()).or_default();
        match seen.iter().find(|it| it.save == manifest.save) {
            Some(other) => {
                ensure!(*other == manifest, "its files differ from a peer's at {:?}", manifest.save)
            }
            None => seen.push(manifest),
        }
        Ok(())
    }
}

/// The folder of each replica of a cluster: `SERVER/graphs/GRAPH/replicas/PARTITION/GENERATION`.
fn replica_folders(cluster: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut found = vec![cluster.to_owned()];
    for name in [".", "graphs", "replicas", "."] {
        for parent in std::mem::take(&mut found) {
            for entry in
                fs::read_dir(parent.join(name)).with_context(|| parent.display().to_string())?
            {
                let entry = entry?;
                found.extend(entry.file_type()?.is_dir().then(|| entry.path()));
            }
        }
    }
    Ok(found)
}
