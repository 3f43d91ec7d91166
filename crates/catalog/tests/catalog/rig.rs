//! A catalog with a founded cluster, and short ways to talk to it.

use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::ServerId;
use shoal_protocol::version::{Level, Versions};
use shoal_types::{Dtype, Epoch, GraphId, PartitionId, Schema};

pub const RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Rig {
    pub catalog: Catalog,
    writes: u64,
}

pub fn schema(graph: u64, partitions: u32) -> Schema {
    Schema::plain(GraphId(graph), partitions, 4, Dtype::Float32)
}

impl Rig {
    /// Every server has started once.
    pub fn founded(servers: u32) -> Self {
        Self::founded_by(servers, Versions::own())
    }

    /// The same, with a program that supports these `versions`.
    pub fn founded_by(servers: u32, versions: Versions) -> Self {
        let mut rig = Self { catalog: Catalog::default(), writes: 0 };
        let addresses = (0..servers).map(|id| format!("graph{id}:7400")).collect();
        rig.must(Command::Found { cluster: ClusterId(7), addresses });
        (0..servers).for_each(|id| rig.start_as(id, None, versions));
        rig
    }

    /// With as many partitions as servers, and eight at most, partition `p` is on servers `p`, `p + 1`
    /// and `p + 3`.
    pub fn imported(servers: u32, partitions: u32) -> Self {
        Self::founded(servers).with_graph(partitions)
    }

    pub fn with_graph(mut self, partitions: u32) -> Self {
        self.must(Command::BeginImport { schema: schema(1, partitions), fingerprint: 1, width: 0 });
        let servers = self.state().layout.servers.len() as u32;
        self.must(self.import(1, &Vec::from_iter(0..servers)));
        self
    }

    /// The commit of the import that was begun, which these servers have installed.
    pub fn import(&self, graph: u64, servers: &[u32]) -> Command {
        let partition = ImportedPartition {
            manifest: Digest::of(b"manifest"),
            receipts: self.receipts(servers),
            nodes: vec![10],
        };
        let partitions = vec![partition; self.state().layout.placements().len()];
        Command::CommitImport { graph: GraphId(graph), partitions, edges: 100 }
    }

    pub fn state(&self) -> &State {
        self.catalog.state()
    }

    pub fn entry(&mut self, elapsed: Duration, commands: Vec<Command>) -> Vec<Verdict> {
        self.catalog.apply(&Entry { elapsed, retention: RETENTION, leader: 0, commands })
    }

    pub fn send(&mut self, command: Command) -> Verdict {
        self.entry(Duration::ZERO, vec![command]).remove(0)
    }

    #[track_caller]
    pub fn must(&mut self, command: Command) -> Outcome {
        self.send(command).expect("the command is accepted")
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| drop(self.entry(Duration::from_secs(1), vec![])));
    }

    pub fn receipt(&self, server: u32) -> Receipt {
        let server = ServerId(server);
        Receipt { server, incarnation: self.state().layout.servers[&server].incarnation }
    }

    pub fn receipts(&self, servers: &[u32]) -> Vec<Receipt> {
        servers.iter().map(|&server| self.receipt(server)).collect()
    }

    pub fn restart(&mut self, server: u32) {
        let zone = self.state().layout.zone(ServerId(server)).map(str::to_owned);
        self.start_in(server, zone);
    }

    pub fn start_in(&mut self, server: u32, zone: Option<String>) {
        self.start_as(server, zone, Versions::own());
    }

    fn start_as(&mut self, server: u32, zone: Option<String>, versions: Versions) {
        let Receipt { server, incarnation } = self.receipt(server);
        let level = Level::own();
        self.must(Command::Start {
            server,
            after: incarnation,
            zone,
            versions,
            memory_bytes: 0,
            level,
        });
    }

    /// A new write to these partitions, which these servers have just stored.
    pub fn stored(&mut self, partitions: &[u32], servers: &[u32]) -> Commit {
        self.writes += 1;
        Commit {
            erased: Epoch(0),
            erases: None,
            lacks_strings: false,
            write: WriteId { begun: self.state().now, nonce: self.writes },
            key: u128::from(self.writes).into(),
            contents: Digest::of(b"contents"),
            partitions: partitions.iter().copied().map(PartitionId).collect(),
            receipts: self.receipts(servers).into_iter().collect(),
            layout: self.state().layout.version,
            active_since: i64::MAX,
            edges: 2,
            rows: 0,
            urgent: false,
            express: false,
            has_own_room: false,
            bookmark: None,
            times: None,
            groups: Vec::new(),
            backfilled: None,
            has_undated_rows: false,
            has_undated_edges: false,
            removals: 0,
            has_undated_removals: false,
            has_punctual_rows: false,
        }
    }

    pub fn commit(&mut self, commit: &Commit) -> Result<Ack, Refusal> {
        self.send(Command::Commit(commit.clone())).map(|outcome| match outcome {
            Outcome::Committed(ack) => ack,
            other => panic!("a commit gave {other:?}"),
        })
    }

    /// Commits a write that every holder has stored.
    pub fn write(&mut self, partition: u32) -> Epoch {
        let holders: Vec<u32> =
            self.placement(partition).holders().map(|server| server.0).collect();
        let commit = self.stored(&[partition], &holders);
        self.commit(&commit).expect("a stored write commits").epoch
    }

    pub fn placement(&self, partition: u32) -> &Placement {
        &self.state().layout.placements()[partition as usize]
    }

    pub fn replicas(&self, partition: u32) -> Vec<u32> {
        let mut replicas: Vec<u32> =
            self.placement(partition).replicas.iter().map(|server| server.0).collect();
        replicas.sort_unstable();
        replicas
    }

    pub fn checkpoint(&mut self, partition: u32, servers: &[u32], epoch: Epoch) {
        for by in self.receipts(servers) {
            self.must(Command::Checkpointed {
                by,
                checkpoints: vec![(PartitionId(partition), epoch)],
            });
        }
    }

    pub fn begin_move(&mut self, partition: u32, from: u32, to: u32) -> Verdict {
        self.send(Command::BeginMove {
            partition: PartitionId(partition),
            from: Some(ServerId(from)),
            to: ServerId(to),
        })
    }

    pub fn finish_move(&mut self, partition: u32, by: u32, durable: Epoch) -> Verdict {
        self.send(Command::FinishMove {
            by: self.receipt(by),
            partition: PartitionId(partition),
            durable,
        })
    }

    pub fn set_silent(&mut self, server: u32, silent: bool) {
        self.must(Command::SetSilent { server: ServerId(server), silent });
    }

    pub fn set_standing(&mut self, server: u32, standing: Standing) -> Verdict {
        self.send(Command::SetStanding { server: ServerId(server), standing })
    }

    /// How many replicas each server holds.
    pub fn loads(&self) -> Vec<usize> {
        let layout = &self.state().layout;
        layout.servers.keys().map(|&server| layout.held_by(server).count()).collect()
    }
}
