//! The cluster as `shoal status --json` shows it to any operator.

use std::path::Path;
use std::process::Command;

use anyhow::Context;
use serde::Deserialize;
use shoal_graph::PartitionId;

#[derive(Debug, Default, Deserialize)]
pub struct Status {
    pub healthy: bool,
    pub catalog: Catalog,
    pub partitions: Vec<Partition>,
    /// All of it, for a message.
    #[serde(skip)]
    pub text: String,
}

#[derive(Debug, Default, Deserialize)]
pub struct Catalog {
    pub leader: Option<usize>,
    pub members: Vec<usize>,
}

#[derive(Debug, Deserialize)]
pub struct Partition {
    pub id: PartitionId,
    replicas: Vec<Replica>,
}

#[derive(Debug, Deserialize)]
struct Replica {
    server: usize,
}

impl Status {
    pub fn ask(program: &Path, address: &str) -> anyhow::Result<Self> {
        let output =
            Command::new(program).args(["status", "--json", "--cluster", address]).output()?;
        let complaint = || String::from_utf8_lossy(&output.stderr).into_owned();
        let json: serde_json::Value =
            serde_json::from_slice(&output.stdout).with_context(complaint)?;
        Ok(Self { text: json.to_string(), ..serde_json::from_value(json)? })
    }

    /// The partitions that have no majority without these servers.
    pub fn lost_without(&self, away: &[usize]) -> Vec<PartitionId> {
        let lost = |partition: &&Partition| {
            2 * partition.servers().filter(|server| !away.contains(server)).count()
                <= partition.replicas.len()
        };
        self.partitions.iter().filter(lost).map(|partition| partition.id).collect()
    }
}

impl Partition {
    pub fn servers(&self) -> impl Iterator<Item = usize> {
        self.replicas.iter().map(|replica| replica.server)
    }
}
