//! The calls to the servers. Each asks another server if one is slow or fails.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use shoal_catalog::{Command, Outcome, WriteId};
use shoal_graph::{FileEntry, GraphId, Pages, PartitionId, Span};
use shoal_protocol::history::Mark;
use shoal_protocol::limits::MAX_PARTS_MESSAGE_BYTES;
use shoal_protocol::proto::backup_client::BackupClient;
use shoal_protocol::proto::{
    AskBackupRequest, GiveBackRequest, LendRequest, ReadPartsRequest, ReadSpanRequest,
};
use shoal_protocol::{Channel, ClusterMap, Dialer};
use shoal_wire::{decode, encode};
use tokio::time::timeout;
use tonic::{Code, Status};
use xxhash_rust::xxh3::xxh3_64;

use crate::persist::{CALL_TIMEOUT, HEDGE, Lacking, Refused, ask_any};

const GIVING_BACK: Duration = Duration::from_millis(100);

/// A partition of a graph.
pub type Place = (GraphId, PartitionId);

pub struct Cluster {
    given: Vec<String>,
    dialer: Dialer,
    patience: Duration,
    maps: Mutex<HashMap<GraphId, Arc<ClusterMap>>>,
    /// The servers of the last of those.
    roster: Mutex<Vec<String>>,
    /// A worker has no maps, and is told the servers of each partition.
    sources: Mutex<HashMap<Place, Vec<String>>>,
    channels: Mutex<HashMap<String, Channel>>,
    /// When each server last left a call to another. It is asked last for a while.
    passed_over: Mutex<HashMap<String, Instant>>,
}

impl Cluster {
    pub fn new(addresses: &str, dialer: Dialer, patience: Duration) -> Self {
        let given = addresses.split(',').map(|it| it.trim().to_owned()).collect();
        let (maps, roster, sources, channels, passed_over) = Default::default();
        Self { given, dialer, patience, maps, roster, sources, channels, passed_over }
    }

    /// Gives a command to the catalog of the graph with this id, or else with this name.
    pub async fn ask(
        &self,
        graph: Option<GraphId>,
        name: &str,
        command: &Command,
    ) -> Result<Outcome> {
        let request = &AskBackupRequest {
            graph: graph.map(|it| it.0),
            name: name.into(),
            command: encode(command).into(),
        };
        // An address may since have passed to another cluster, which would say that the graph has been dropped. So
        // once the roster is known, only a majority of that can refuse.
        let roster = BTreeSet::from_iter(self.roster.lock().iter().cloned());
        let others = self
            .given
            .iter()
            .filter(|it| graph.is_some() || roster.is_empty() || roster.contains(*it));
        let mut servers = Vec::from_iter(others.cloned());
        servers.extend(roster.iter().filter(|it| !self.given.contains(it)).cloned());
        let call = |address: &str, mut client: BackupClient<_>| {
            let may_refuse = roster.is_empty() || roster.contains(address);
            async move {
                match client.ask(request.clone()).await {
                    Err(status) if status.code() == Code::InvalidArgument && !may_refuse => {
                        Err(Status::unavailable(status.message()))
                    }
                    reply => Ok(reply?.into_inner()),
                }
            }
        };
        let reply = self.call_any(servers, (self.patience, roster.len() / 2 + 1), call).await?;
        let map: ClusterMap = decode(&reply.map)?;
        if let Some(graph) = map.schema.as_ref().map(|it| it.graph) {
            *self.roster.lock() = map.servers.values().cloned().collect();
            self.maps.lock().insert(graph, map.into());
        }
        Ok(decode(&reply.outcome)?)
    }

    /// Borrows a checkpoint that has all of a partition's writes up to a mark. Returns its manifest and its own mark.
    pub async fn lend(&self, place: Place, through: Mark) -> Result<(Bytes, Mark)> {
        let request =
            &LendRequest { graph: place.0.0, partition: place.1.0, through: through.to_string() };
        let call = |_: &str, mut client: BackupClient<_>| async move {
            Ok(client.lend(request.clone()).await?.into_inner())
        };
        let reply =
            self.call_any(self.replicas(place), (self.patience.max(CALL_TIMEOUT), 1), call).await?;
        Ok((reply.manifest, reply.mark.parse()?))
    }

    /// Ends the loans of a partition's checkpoints, which hold up its purges. If that fails, they run out by themselves.
    pub async fn give_back(&self, place: Place) {
        let request = GiveBackRequest { graph: place.0.0, partition: place.1.0 };
        let clients = self.replicas(place).into_iter().flat_map(|it| self.client(&it));
        let calls = clients.map(|mut it| {
            tokio::spawn(timeout(CALL_TIMEOUT, async move { it.give_back(request).await }))
        });
        // A silent server does not hold up the base.
        timeout(GIVING_BACK, join_all(calls)).await.ok();
    }

    /// The span of a file that begins at `offset`, from a replica in which all its pages match their checksums.
    pub async fn read_span(&self, place: Place, file: &FileEntry, offset: u64) -> Result<Vec<u8>> {
        let (graph, partition, span) = (place.0.0, place.1.0, offset / Span::BYTES);
        let request = &ReadSpanRequest { graph, partition, file: encode(file).into(), span };
        let call = |_: &str, mut client: BackupClient<_>| async move {
            let (reply, mut span) =
                (client.read_span(request.clone()).await?.into_inner(), Span::at(file, offset));
            span.add(0, Pages { bytes: reply.bytes.into(), checksums: reply.checksums.into() });
            let proven = span.lacking().is_none().then(|| span.finish().ok()).flatten();
            proven.ok_or_else(|| {
                Status::unavailable(format!("its file {} is gone or damaged", file.name))
            })
        };
        self.call_any(self.replicas(place), (HEDGE, 1), call).await
    }

    /// A partition's parts of these writes.
    pub async fn read_parts(&self, place: Place, writes: &[WriteId]) -> Result<Vec<Bytes>> {
        let mut parts = Vec::new();
        while parts.len() < writes.len() {
            let writes = encode(&writes[parts.len()..].to_vec()).into();
            let request = &ReadPartsRequest { graph: place.0.0, partition: place.1.0, writes };
            let call = |_: &str, mut client: BackupClient<_>| async move {
                let reply = client.read_parts(request.clone()).await?.into_inner();
                let are_intact = reply.parts.iter().map(|it| xxh3_64(it)).eq(reply.checksums);
                are_intact
                    .then_some(reply.parts)
                    .ok_or_else(|| Status::unavailable("a write is damaged"))
            };
            parts.extend(
                match self.call_any(self.replicas(place), (CALL_TIMEOUT, 1), call).await {
                    // The servers that a partition has moved from keep its earlier parts.
                    Err(error) if error.is::<Lacking>() => {
                        let all = self.servers(place.0);
                        self.call_any(all, (Duration::ZERO, 1), call).await.map_err(|_| error)?
                    }
                    found => found?,
                },
            );
        }
        Ok(parts)
    }

    /// Has a partition read from these servers from now on, in this order.
    pub fn read_from(&self, place: Place, servers: Vec<String>) {
        self.sources.lock().insert(place, servers);
    }

    /// The servers of the cluster that has this graph.
    pub fn servers(&self, graph: GraphId) -> Vec<String> {
        self.maps
            .lock()
            .get(&graph)
            .into_iter()
            .flat_map(|it| it.servers.values().cloned())
            .collect()
    }

    /// The servers that hold a partition. Each comes first for about as many.
    pub fn replicas(&self, (graph, partition): Place) -> Vec<String> {
        if let Some(servers) = self.sources.lock().get(&(graph, partition)) {
            return servers.clone();
        }
        let map = self.maps.lock().get(&graph).cloned().unwrap_or_default();
        let mut all = Vec::from_iter(
            map.replicas(partition).iter().filter_map(|it| map.servers.get(it).cloned()),
        );
        let first = partition.index() % all.len().max(1);
        all.rotate_left(first);
        all
    }

    async fn call_any<T, F: Future<Output = Result<T, Status>>>(
        &self,
        mut servers: Vec<String>,
        limits: (Duration, usize),
        call: impl Fn(&str, BackupClient<Channel>) -> F,
    ) -> Result<T> {
        servers.sort_by_cached_key(|address| {
            self.passed_over.lock().get(address).copied().filter(|at| at.elapsed() < CALL_TIMEOUT)
        });
        let (answer, silent) =
            ask_any(&servers, limits, |it| Ok(call(it, self.client(it)?))).await?;
        self.passed_over.lock().extend(silent.into_iter().map(|it| (it, Instant::now())));
        Ok(answer)
    }

    pub fn client(&self, address: &str) -> Result<BackupClient<Channel>> {
        let mut channels = self.channels.lock();
        if !channels.contains_key(address) {
            let channel =
                self.dialer.bulk_channel(address).map_err(|it| Refused(it.to_string()))?;
            channels.insert(address.into(), channel);
        }
        Ok(BackupClient::new(channels[address].clone())
            .max_decoding_message_size(MAX_PARTS_MESSAGE_BYTES))
    }
}
